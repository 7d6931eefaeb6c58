"""A file of fixes or of outlines is read rightly, or refused with the cause. Nothing is dropped unseen."""

import io
import zipfile

import pytest
import shapely

from soundfix.connectors.sections import read_sections
from soundfix.formats.known_sounds import parse_known_sounds
from soundfix.formats.outlines import read_polygons
from soundfix.formats.ties import parse_ties
from soundfix.model.errors import InputError
from soundfix.plan.ground import Ground
from tests.support.web.arrays import run
from tests.web.conftest import node  # noqa: F401


@pytest.mark.parametrize("letters", ["S,{},W", "south,{},West"])
@pytest.mark.parametrize(
    "headings", ["lat_dir,lon,lon_dir", "Lat hemisphere,lon,Lon hemisphere", ",lon,", "N/S,lon,W/E"]
)
def test_hemispheres_in_columns_of_their_own_give_the_signs(headings, letters):
    (tie,) = parse_ties(f"array,lat,{headings}\na1,12.5,{letters.format(70.1)}\n".encode())
    assert (tie.lat, tie.lon) == (-12.5, -70.1)


@pytest.mark.parametrize(
    "rows", ["a1,S,12.5,70.1,E", "a1,N,12.5,70.1,W\na2,N,12.6,70.1,W", "a1,N,12.5,70.1,O"]
)
def test_a_column_of_hemispheres_under_an_unknown_heading_is_refused(rows):
    with pytest.raises(InputError, match="is the hemisphere of"):
        parse_ties(f"array,lado,lat,lon,sentido\n{rows}\n".encode())


@pytest.mark.parametrize("note", ["7", "85", "oak", "e5"])
def test_a_column_with_no_heading_is_no_part_of_the_angle_before_it(note):
    (tie,) = parse_ties(f"array,lat,,lon,\na1,12.5,{note},70.1,{note}\n".encode())
    assert (tie.lat, tie.lon) == (12.5, 70.1)


def test_a_column_of_hemispheres_that_holds_something_else_is_refused():
    with pytest.raises(InputError, match="line 2: `lon_ref` is '7'"):
        parse_ties(b"array,lat,lon,lon_ref\na1,12.5,70.1,7\n")


def test_a_column_of_compass_points_beside_signed_angles_is_no_hemisphere():
    assert len(parse_ties(b"array,lat,lon,side\na1,12.5,-70.1,W\na2,12.6,-70.1,S\n")) == 2


@pytest.mark.parametrize(
    ("heading", "cell"), [("Time (UTC)", "2001-09-09 01:46:40"), ("timestamp", "2001-09-09T01:46:40Z")]
)
def test_other_headings_of_times_are_read(heading, cell):
    (sound,) = parse_known_sounds(f"lat,lon,{heading},time_accuracy\n1.5,2.5,{cell},600\n".encode())
    assert (sound.time, sound.time_accuracy_s) == (1e9, 600)


def test_an_accented_heading_of_accuracy_is_not_passed_over():
    with pytest.raises(InputError, match="`precision` is the fix's accuracy"):
        parse_ties("array,lat,lon,Précision\na1,1.5,2.5,45\n".encode())


@pytest.mark.parametrize("command", ["ties", "test-sounds"])
def test_the_commands_name_the_columns_that_were_ignored(node, tmp_path, command):  # noqa: F811
    (path := tmp_path / "fixes.csv").write_text("array,lat,lon,time,Höhe\na1,1.5,2.5,1e9,80\n")
    said = run(node, command, str(path)).stderr
    assert "were ignored" in said and "'Höhe'" in said and "'time'" not in said


def test_a_gpx_file_is_read_in_the_encoding_that_it_declares():
    text = '<?xml version="1.0" encoding="ISO-8859-1"?>'
    text += '<gpx><wpt lat="1.5" lon="2.5"><name>Río</name></wpt></gpx>'
    assert [
        tie.array for each in ("latin-1", "utf-8", "utf-16") for tie in parse_ties(text.encode(each))
    ] == ["Río"] * 3


def ring(side, west, east, south=-16.82, north=-16.78):
    corners = f"{west},{south} {east},{south} {east},{north} {west},{north} {west},{south}"
    return (
        f"<{side}BoundaryIs><LinearRing><coordinates>{corners}</coordinates></LinearRing></{side}BoundaryIs>"
    )


def kml(*rings, more=""):
    mark = f"<Placemark><name>Beat</name><Polygon>{''.join(rings)}</Polygon></Placemark>" * bool(rings)
    document = f'<Document xsi:schemaLocation="k">{mark}{more}</Document>'
    return f'\n<?xml version="1.0"?><kml xmlns="k">{document}</kml>'.encode()


LINK = "<NetworkLink><Link><href>layers/east%20block.kml</href></Link></NetworkLink>"


def test_every_layer_of_a_kmz_is_read():
    with zipfile.ZipFile(data := io.BytesIO(), "w") as archive:
        archive.writestr("doc.kml", kml(ring("outer", 1, 2), more=LINK))
        archive.writestr("layers/east block.kml", kml(ring("outer", 3, 4)))
        archive.writestr("__MACOSX/._doc.kml", b"\0\5\26\7")
    assert [outline.bounds[0] for _, outline in read_polygons(data.getvalue())] == [1, 3]


def test_a_link_to_a_file_of_the_same_name_outside_a_kmz_is_refused():
    link = LINK.replace("layers/east%20block", "../north/doc")
    with zipfile.ZipFile(data := io.BytesIO(), "w") as archive:
        archive.writestr("doc.kml", kml(ring("outer", 1, 2), more=link))
    with pytest.raises(InputError, match="north/doc"):
        read_polygons(data.getvalue())


def test_a_link_to_a_layer_that_is_not_there_is_refused():
    with pytest.raises(InputError, match="links to 'layers/east"):
        read_polygons(kml(ring("outer", 1, 2), more=LINK))


@pytest.mark.parametrize("turn", [0, 360])
def test_a_polygon_across_180_keeps_its_inside_and_its_lake(turn):
    data = kml(
        ring("outer", 179.98, -179.98 + turn), ring("inner", 179.995, -179.995 + turn, -16.805, -16.795)
    )
    beat = read_sections(data)["Beat"]
    assert [beat.is_within(10, -16.8, lon) for lon in (179.99, -179.99, 179.999, -179.999, 0.0)] == [
        1,
        1,
        0,
        0,
        0,
    ]
    ground = Ground.of([outline for _, outline in read_polygons(data)])
    assert ground.outline_m.area == pytest.approx(17.7e6, rel=0.01)
    assert not shapely.contains_xy(ground.outline_m, 50, 0)


def test_a_box_round_the_whole_world_is_no_strip_along_180():
    assert read_sections(kml(ring("outer", -179, 179, -80, 80)))["Beat"].is_within(0, 54.3, -2.4)
