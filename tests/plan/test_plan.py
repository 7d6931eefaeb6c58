"""`soundfix plan`, and its forecast beside a replay."""

import json

import gpxpy
import numpy as np
import pytest
import shapely
from click.testing import CliRunner

from bench.plan_check import play
from soundfix.cli.main import main
from soundfix.formats.plans import parse_plan
from soundfix.plan.ground import Ground


def ring(lon, lat, radius_m):
    turns = np.linspace(0, 2 * np.pi, 60)
    reach = radius_m * (1 + 0.3 * np.cos(3 * turns)) / 111_000
    return np.column_stack(
        [lon + reach * np.cos(turns) / np.cos(np.radians(lat)), lat + reach * np.sin(turns)]
    )


OUTLINE = shapely.Polygon(ring(31.5, -24, 1300), [ring(31.5, -24, 250)])
GEOJSON = shapely.to_geojson(OUTLINE)


@pytest.fixture
def plan(tmp_path):
    def run(text, *options):
        (tmp_path / "boundary").write_text(text)
        return CliRunner().invoke(
            main, ["plan", str(tmp_path / "boundary"), "--out", str(tmp_path), *options]
        )

    return run


def made(folder):
    return parse_plan((folder / "plan.json").read_bytes())


def test_every_drop_point_is_on_the_trust_s_ground_and_kml_gives_the_same(plan, tmp_path):
    assert "Drop 70 arrays" in plan(GEOJSON, "--range", "700", "--arrays", "70").stdout
    drops = (tmp_path / "drops.gpx").read_text()
    points = gpxpy.parse(drops).waypoints
    assert len({point.name for point in points}) == 70
    assert all(OUTLINE.contains(shapely.Point(point.longitude, point.latitude)) for point in points)
    assert (tmp_path / "forecast.png").read_bytes().startswith(b"\x89PNG")
    outer, inner = (" ".join(f"{x!r},{y!r},0" for x, y in each.coords) for each in shapely.get_rings(OUTLINE))
    sides = "".join(
        f"<{side}BoundaryIs><LinearRing><coordinates>{text}</coordinates></LinearRing></{side}BoundaryIs>"
        for side, text in (("outer", outer), ("inner", inner))
    )
    plan(f"<kml><Placemark><Polygon>{sides}</Polygon></Placemark></kml>", "--range", "700", "--arrays", "70")
    assert (tmp_path / "drops.gpx").read_text() == drops


def test_a_wanted_accuracy_takes_about_the_fewest_arrays_that_give_it(plan, tmp_path):
    assert plan(GEOJSON, "--range", "700", "--accuracy", "40").exit_code == 0
    enough = made(tmp_path)
    assert enough.expected.most_semi_major_m <= 40 and enough.expected.gap_share <= 0.1
    plan(GEOJSON, "--range", "700", "--arrays", str(int(0.85 * len(enough.arrays))))
    fewer = made(tmp_path).expected
    assert fewer.gap_share > 0.1 or fewer.most_semi_major_m > 40


def test_islands_on_both_sides_of_the_date_line_are_one_site(plan, tmp_path):
    islands = shapely.MultiPolygon([shapely.Polygon(ring(lon, -16.8, 900)) for lon in (179.985, -179.985)])
    assert "holds 5." in plan(shapely.to_geojson(islands), "--range", "700", "--arrays", "60").stdout
    east = [point.longitude > 0 for point in gpxpy.parse((tmp_path / "drops.gpx").read_text()).waypoints]
    assert 25 <= sum(east) <= 35


@pytest.mark.parametrize(
    ("text", "options", "cause"),
    [
        ("a,b\n1,2", ["--arrays", "9"], "not GeoJSON"),
        (
            json.dumps({"type": "LineString", "coordinates": [[0, 0], [1, 1]]}),
            ["--arrays", "9"],
            "no polygon",
        ),
        (shapely.to_geojson(shapely.box(4e5, 6e6, 4.1e5, 6.1e6)), ["--arrays", "9"], "WGS 84"),
        (shapely.to_geojson(shapely.box(0, 0, 20, 20)), ["--arrays", "9"], "each site by itself"),
        (GEOJSON, [], "either --arrays or --accuracy"),
        (GEOJSON, ["--accuracy", "3"], "share an error"),
        (GEOJSON, ["--arrays", "90000"], "at most"),
    ],
)
def test_bad_input_is_refused_with_its_cause(plan, text, options, cause):
    result = plan(text, "--range", "700", *options)
    assert result.exit_code and cause in result.stderr


def test_the_forecast_is_near_what_a_replay_of_the_plan_gives(plan, tmp_path):
    plan(GEOJSON, "--range", "700", "--arrays", "60", "--sounds", "3")
    expected, found = made(tmp_path).expected, play(tmp_path / "plan.json", seeds=(1, 2), days=2)
    assert found["shots"] > 30
    assert abs(found["located"] - expected.located_share) < 0.1
    assert 0.5 < found["median_m"] / expected.median_semi_major_m < 2


def test_a_walk_finishes_one_block_before_it_crosses_to_the_other():
    blocks_m = shapely.union_all(shapely.box([0, 15_000], 0, [3000, 18_000], 3000))
    is_east = Ground((0.0, 0.0), blocks_m).spread(200)[:, 0] > 9000
    assert np.count_nonzero(np.diff(is_east)) == 1
