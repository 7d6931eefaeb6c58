import csv
import io
import json
import math

import gpxpy
import pytest
from pyproj import Proj
from shapely import Point, bounds, from_geojson, get_parts

from soundfix.formats.exports import EVENT_COLUMNS, FORMATS, INCIDENT_COLUMNS, flatten
from soundfix.site.feed.incidents import summarise
from tests.support.web.scripted import Author

AWKWARD = '=HYPERLINK("x"), <b>&\x01\n"é"'


def write(suffix, rows):
    form = FORMATS[suffix]
    return form.head(list(rows[0])) + form.between.join(map(form.item, rows)) + form.tail


def event(**fields):
    return flatten(Author().line(time=1799150000.25, **fields), EVENT_COLUMNS)


@pytest.mark.parametrize(("lat", "lon"), [(54.3, -2.4), (-17.0, 179.99999), (-17.0, -179.9999)])
def test_geojson_has_the_point_and_a_polygon_that_holds_the_ellipse(lat, lon):
    point, ellipse = from_geojson(write("geojson", [event(lat=lat, lon=lon)])).geoms
    assert (point.x, point.y) == (lon, lat)
    pieces = get_parts(ellipse)
    assert ellipse.is_valid and all(piece.exterior.is_ccw for piece in pieces)
    assert len(pieces) == (2 if abs(lon) > 179 else 1)
    assert all(-180 <= west < east <= min(west + 0.001, 180) for west, _, east, _ in bounds(pieces))
    local = Proj(proj="aeqd", lat_0=lat, lon_0=lon, datum="WGS84")

    def holds(range_m, azimuth_deg):
        east, north = (range_m * part(math.radians(azimuth_deg)) for part in (math.sin, math.cos))
        far_lon, far_lat = local(east, north, inverse=True)
        return ellipse.contains(Point(far_lon, far_lat))

    assert [holds(20, 30), holds(20.3, 30), holds(10, 120), holds(10.3, 120)] == [True, False, True, False]


def test_geojson_keeps_an_untied_event_without_a_geometry():
    (feature,) = json.loads(write("geojson", [event(tied=False, kind=AWKWARD)]))["features"]
    assert feature["geometry"] is None
    assert (feature["properties"]["x"], feature["properties"]["kind"]) == (500, AWKWARD)


def test_gpx_has_a_waypoint_for_each_place_on_earth():
    incident = flatten(summarise([Author().line(time=5.0)]), INCIDENT_COLUMNS)
    incident |= {"verdict": "seen", "note": AWKWARD}
    text = write("gpx", [event(), event(tied=False), incident])
    shot, marked = gpxpy.parse(text).waypoints
    assert (shot.latitude, shot.longitude, shot.time.timestamp()) == (54.005, -1.995, 1799150000.25)
    assert marked.description.endswith("seen; " + AWKWARD.replace("\x01", ""))
    assert shot.description == "95% within 20 m"
    assert "left out" in text


@pytest.mark.parametrize("kind", [AWKWARD, "+1", "-1", "@SUM(A1)", " =1", "\t1"])
def test_csv_keeps_text_from_being_a_formula_and_numbers_as_numbers(kind):
    (row,) = csv.DictReader(io.StringIO(write("csv", [event(kind=kind)]).removeprefix("\ufeff"), newline=""))
    assert row["kind"] == f"'{kind}"
    assert (row["lon"], row["semi_major_m"], row["time"]) == ("-1.995", "20.0", "2027-01-05T11:53:20.250Z")
