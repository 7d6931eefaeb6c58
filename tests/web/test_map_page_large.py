"""The map page on a site that is too large to follow whole."""

import re
import time

import pytest
from playwright.sync_api import expect

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.model.location import RegionState
from tests.support.districts.drawn import ORIGIN, DrawnSite
from tests.support.store.cut_sites import CutStore
from tests.support.web.map_page import browser, pytestmark, rows, visit  # noqa: F401
from tests.support.web.site_of_districts import serve

LAT, LON = ORIGIN
FAR_DEG = 0.5


@pytest.fixture
def large(tmp_path):
    """A strip of 26,000 arrays, 160 km from east to west."""
    store = CutStore(tmp_path / ARCHIVE_FILE).lay_out(DrawnSite(13, 1, 2000, 30, 1.0, 1), time.time() - 9)
    with serve(store) as node:
        node.epoch = 1
        states = [
            RegionState(
                region=f"r{number}", state="healthy", reachable=1.0, arrays=200, published=0.0, frame="f1",
                bbox_m=(0, 0, 1, 1), bbox=(lon - 0.05, LAT - 0.05, lon + 0.05, LAT + 0.05),
            )
            for number, lon in enumerate((LON - FAR_DEG, LON, LON + FAR_DEG))
        ]  # fmt: skip
        node.publish(regions=states)
        yield node


def test_a_quiet_site_shows_every_shot_and_the_arrays_of_one_square(large, visit):  # noqa: F811
    page = visit(large.url, "token=admin")
    expect(page.locator("#link")).to_have_text("Live")
    large.publish(*(large.line(lat=LAT, lon=LON + east_deg) for east_deg in (0, FAR_DEG)))
    expect(rows(page)).to_have_count(2)
    with page.expect_request("**/v1/calibration?*") as asked:
        page.click("#tab-operator")
    assert 3000 < len(large.ask("GET", asked.value.url.removeprefix(large.url)).body.splitlines()) < 5000
    expect(page.locator("#notice")).to_contain_text("dashed square")
    page.fill("#array-search", "2599")
    expect(page.locator("#trouble-count")).to_have_text("13 arrays")


def test_a_busy_site_shows_the_shots_under_the_middle_of_the_map(large, visit):  # noqa: F811
    def always_busy(route):
        route.fulfill(
            response=(script := route.fetch()), body=script.text().replace("BUSY_HZ = ", "BUSY_HZ = -")
        )

    large.publish(large.line(lat=LAT, lon=LON), large.line(lat=LAT, lon=LON + FAR_DEG, kind="chainsaw"))
    page = visit(large.url, service_workers="block")
    expect(rows(page)).to_have_count(2)
    page.route("**/focus.js", always_busy)
    page.reload()
    expect(page.locator("#notice")).to_contain_text("dashed square")
    expect(rows(page)).to_have_text([re.compile("Gunshot")])
    view = page.locator("#map").bounding_box()
    middle_x, middle_y = view["x"] + view["width"] / 2, view["y"] + view["height"] / 2
    page.mouse.move(middle_x + 0.45 * view["width"], middle_y)
    page.mouse.down()
    page.mouse.move(middle_x, middle_y, steps=5)
    page.wait_for_timeout(200)  # A map that is let go while it moves glides on.
    page.mouse.up()
    expect(rows(page)).to_have_text([re.compile("Chainsaw")])
    large.publish(*(large.line(lat=LAT, lon=LON + east_deg) for east_deg in (0, FAR_DEG)))
    expect(rows(page)).to_have_text([re.compile("Gunshot"), re.compile("Chainsaw")])
