"""An operator finds an array, and sees where it is now."""

import csv
import dataclasses
import io
import json
import time

import gpxpy
import numpy as np
import pytest
from playwright.sync_api import expect

from soundfix.model.calibration import CHANGE, Reason, State
from soundfix.simulator.truth import make_world, true_calibration
from tests.support.web.arrays import run
from tests.support.web.map_page import PHONE, browser, pixel_at_centre, visit  # noqa: F401
from tests.support.web.map_page import pytestmark as needs_browser
from tests.support.web.map_page_edges import OPERATOR
from tests.support.web.maps import GRID_M, NAMES, Axes, adopt, beat, calibration
from tests.support.web.scripted import wait_for

# ruff: noqa: F811
NEW = "=new--<a>"
MOVED_TO = "{:.5f}, {:.5f}".format(*Axes("f1").degrees(GRID_M[13] + 500))


@pytest.fixture
def site(node):
    """The array a13 has moved 500 m, a3 is silent, and one more has no place."""
    beat(node, [*NAMES, NEW])
    changes = np.zeros(1, CHANGE)
    changes[["array", "what", "time_s", "moved_m"]] = 13, Reason.MOVED, time.time() - 60, 500
    moved = calibration(Axes("f1"), grid_m=GRID_M + 500 * (np.arange(len(GRID_M)) == 13))
    moved.arrays["state"][3] = State.SILENT
    node.calibrate(dataclasses.replace(moved, changes=changes))
    return node


def test_pages_hold_each_matching_array_once(site):
    names, page = [], ""
    while page is not None:
        found = site.ask("GET", f"/v1/arrays?search=A1&limit=4&page={page}").json
        names, page = names + [line["array"] for line in found["arrays"]], found["next"]
    assert (names, found["total"]) == (sorted(name for name in NAMES if "a1" in name), 11)
    assert site.ask("GET", "/v1/arrays", token="viewer").status == 403
    assert "silent" in site.ask("GET", "/v1/arrays?state=dead").json["error"]


def test_the_command_shows_a_moved_array_s_present_place(site):
    shown = run(site, "arrays", "a13").stdout
    assert MOVED_TO in shown and "moved by 500 m" in shown and "Last heard" in shown
    listed = run(site, "arrays", "--state", "silent,calibrating").stdout.splitlines()
    assert [line.split()[:2] for line in listed[1:]] == [[NEW, "calibrating"], ["a3", "silent"]]
    assert "2 of 26. For more, add --after a0" in run(site, "arrays", "--limit", "2").stdout
    assert "no array has 'b7'" in run(site, "arrays", "b7").stderr


def test_arrays_are_exported_in_each_format(site):
    def export(form, *filters):
        return run(site, "export", "arrays", "--format", form, *filters).stdout.removeprefix("\ufeff")

    assert [each.name for each in gpxpy.parse(export("gpx", "--state", "silent,calibrating")).waypoints] == [
        "a3"
    ]
    rows = list(csv.DictReader(io.StringIO(export("csv"))))
    assert (len(rows), rows[0]["array"], rows[0]["last_heard"][-1]) == (26, f"'{NEW}", "Z")
    assert len(json.loads(export("geojson"))["features"]) == 2 * 25 + 1


def test_an_array_that_has_only_a_tie_is_found(node):
    node.ask("POST", "/v1/ties", "array,lat,lon,accuracy_m\nb1,54.01,-2,8\n")
    shown = run(node, "arrays", "b1").stdout
    assert "54.01000, -2.00000" in shown and "by its tie" in shown and "never" in shown
    assert len(gpxpy.parse(run(node, "export", "arrays", "--format", "gpx").stdout).waypoints) == 1


def test_a_page_has_the_same_lines_as_the_whole_epoch(node):
    world = make_world("grove", 1, duration_s=30)
    beat(node, world.roster.arrays.names)
    node.calibrate(true_calibration(world))
    whole = {
        line["array"]: line for line in map(json.loads, node.ask("GET", "/v1/calibration").body.splitlines())
    }
    found = node.ask("GET", "/v1/arrays?search=3").json["arrays"]
    assert len(found) > 5 and all(line.pop("last_heard") and line == whole[line["array"]] for line in found)


# The browser runs an event loop on this thread from here on, so the commands are tested above.
@needs_browser
def test_the_page_finds_an_array_and_gives_its_present_place(site, visit):
    page = visit(site.url, OPERATOR, **PHONE)
    page.fill("#array-search", "A13")
    expect(page.locator("#trouble li")).to_have_count(1)
    page.tap("#trouble button")
    for text in (MOVED_TO, "Moved by 500 m", "Last heard"):
        expect(page.locator("#array-facts")).to_contain_text(text)
    page.fill("#array-search", "")
    with page.expect_download() as download:
        page.select_option("#array-export", "gpx to-visit")
    assert [each.name for each in gpxpy.parse(download.value.path().read_text()).waypoints] == ["a3"]


@needs_browser
def test_the_page_lists_every_silent_array_with_when_it_was_last_heard(node, visit):
    beat(node, [f"a{number}" for number in range(130)])
    node.service._replica.ledger.last_heard["received_s"] -= 300
    page = visit(node.url, OPERATOR, **PHONE)
    page.tap("#more-arrays")
    expect(page.locator("#trouble li").filter(has_text="Last heard")).to_have_count(130)


@needs_browser
def test_an_array_is_drawn_at_its_tie_before_it_has_reported(node, visit):
    page = visit(node.url, OPERATOR, **PHONE)
    expect(page.locator("#trouble-count")).to_have_text("none")
    node.ask("POST", "/v1/ties", "array,lat,lon,accuracy_m\nb1,54.01,-2,8\n")
    expect(page.locator("#trouble")).to_contain_text("never reported")
    wait_for(lambda: pixel_at_centre(page)[3] > 200)


@needs_browser
def test_a_large_site_can_be_searched_while_its_arrays_are_being_loaded(node, visit):
    beat(node, [f"a{number}" for number in range(6000)])
    rows, columns = np.divmod(np.arange(6000), 80)
    adopt(node, Axes("f1"), grid_m=12 * (columns + 1j * rows))
    page, held = visit(node.url, "token=admin", service_workers="block", **PHONE), []
    page.route("**/v1/calibration?live=true", lambda route: held.append(route))
    page.tap("#tab-operator")
    expect(page.locator("#loading")).to_contain_text("0 of 6,000")
    page.fill("#array-search", "A599")
    expect(page.locator("#trouble li")).to_have_count(11)
    page.route("**/v1/arrays?format=*", lambda route: held.append(route))
    page.select_option("#array-export", "csv")
    expect(page.locator("#notice")).to_contain_text("Saving arrays.csv")
    with page.expect_download() as download:
        for route in held:
            route.continue_()
    assert len(download.value.path().read_text().splitlines()) == 1 + 11
    expect(page.locator("#loading")).to_be_hidden()
    expect(page.locator("#trouble li")).to_have_count(11)
    wait_for(lambda: pixel_at_centre(page)[3] > 200)
