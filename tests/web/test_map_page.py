"""The map page in headless Chromium. Each test also fails on a script error or an outside request."""

import contextlib
import csv
import dataclasses
import json
import time

import pytest
from playwright.sync_api import expect

from soundfix.model.calibration import Reason, State
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.web.siblings import ORIGINS
from tests.support.web.map_page import PHONE, browser, pixel_at_centre, pytestmark, rows, visit  # noqa: F401
from tests.support.web.scripted import Node, Relay, region, wait_for

# ruff: noqa: F811


@pytest.mark.parametrize("device", [{}, PHONE], ids=["desktop", "phone"])
def test_a_ranger_sees_a_new_shot_and_copies_and_marks_it(node, visit, device):
    node.publish(regions=[region()])
    page = visit(node.url, **device)
    expect(page.locator("#link")).to_have_text("Live")
    assert page.url == f"{node.url}/"
    expect(page.locator("#tabs")).to_be_hidden()
    (shot,) = node.publish(node.line(200, 300))
    node.publish(node.line(201, 300, incident=shot.incident), node.line(kind="other"))
    expect(rows(page)).to_contain_text(["Gunshot \N{MULTIPLICATION SIGN}2"])
    expect(rows(page)).to_have_count(1)
    rows(page).click()
    expect(page.locator("#coordinates")).to_have_value("54.00300, -1.99799")
    wait_for(lambda: pixel_at_centre(page) == [255, 107, 94, 255])
    page.click("#copy")
    page.press("#note", "Control+v")
    page.click("#verdicts [value=confirmed]")
    expect(page.locator("#facts")).to_contain_text("Confirmed")
    assert node.ask("GET", f"/v1/incidents/{shot.incident}").json["mark"]["note"] == "54.00300, -1.99799"
    assert page.evaluate("document.documentElement.scrollWidth") == page.viewport_size["width"]


def test_retractions_remove_incidents_whether_heard_live_or_loaded(node, visit):
    loaded, relabelled = node.publish(node.line(), node.line(800, 800), regions=[region()])
    page = visit(node.url)
    expect(page.locator("#link")).to_have_text("Live")
    (live,) = node.publish(node.line(100, 100))
    expect(rows(page)).to_have_count(3)
    retractions = [node.line(revises=line, status="retracted") for line in (loaded, live)]
    node.publish(*retractions, node.line(800, 800, revises=relabelled, kind="other", incident="iz"))
    expect(rows(page)).to_have_count(0)


def test_an_outage_shows_as_a_degraded_region_and_sounds_not_located_yet(node, visit):
    (early,) = node.publish(node.line(status="delayed"), regions=[region(state="degraded", tied=False)])
    page = visit(node.url)
    expect(page.locator("#degraded")).to_contain_text("r1")
    expect(rows(page)).to_contain_text(["not located yet"])
    node.publish(node.line(revises=early, tied=False, delayed=True), regions=[region(tied=False)])
    expect(rows(page)).to_contain_text(["x 500 m, y 500 m in f1"])
    expect(rows(page)).to_contain_text(["delayed"])
    expect(rows(page)).to_have_count(1)
    expect(page.locator("#degraded")).to_be_hidden()


def test_the_page_says_when_its_feed_falls_silent_and_then_catches_up(node, relay, visit):
    page = visit(relay.url)
    expect(page.locator("#link")).to_have_text("Live")
    relay.flowing.clear()
    node.publish(node.line())
    expect(page.locator("#lost")).to_contain_text(" s old")
    relay.flowing.set()
    expect(rows(page)).to_have_count(1)
    expect(page.locator("#lost")).to_be_hidden()


@pytest.fixture
def two_ways(tmp_path):
    """One node, listed both at a relay's address and at its own."""
    with Node(tmp_path, node_urls=["http://127.0.0.1"] * 2) as node, contextlib.closing(Relay(node)) as relay:
        node.app[ORIGINS][:] = relay.url, node.url
        yield node, relay


def test_the_page_goes_on_with_another_node_when_its_own_falls_silent(two_ways, visit):
    node, relay = two_ways
    page = visit(relay.url, siblings=[node.url])
    expect(page.locator("#link")).to_have_text("Live")
    relay.flowing.clear()
    (shot,) = node.publish(node.line())
    expect(rows(page)).to_have_count(1)
    rows(page).click()
    page.click("#verdicts [value=confirmed]")
    expect(page.locator("#facts")).to_contain_text("Confirmed")
    assert node.ask("GET", f"/v1/incidents/{shot.incident}").json["mark"]["verdict"] == "confirmed"
    relay.flowing.set()


def test_the_page_leaves_a_node_that_lags(two_ways, visit):
    node, relay = two_ways
    page = visit(relay.url, siblings=[node.url])
    expect(page.locator("#link")).to_have_text("Live")
    with page.expect_request(lambda request: request.url.startswith(f"{node.url}/v1/feed")):
        node.lag()
    node.publish(node.line())
    expect(rows(page)).to_have_count(1)


def test_a_feed_whose_cursor_has_expired_gives_up_none_of_the_page_s_other_calls(two_ways, visit):
    node, relay = two_ways
    page = visit(relay.url, siblings=[node.url])
    expect(page.locator("#link")).to_have_text("Live")
    outcome = page.evaluate("""async () => {
        const api = await import("/static/api.js?afresh");
        await api.status();
        const [realFetch, refusedTwice] = [fetch, Promise.withResolvers()];
        window.fetch = async (url, options) => {
          if (url.includes("after=expired")) return new Response("{}", { status: 410 });
          if (url.includes("limit=7")) await refusedTwice.promise;
          return realFetch(url, options);
        };
        const reload = api.get("events", { limit: 7 }).then(() => "answered", () => "given up");
        let count = 0;
        const feed = new api.Feed("expired", {}, { gone: () => ++count === 2 && refusedTwice.resolve() });
        return reload.finally(() => feed.stop());
    }""")
    assert outcome == "answered"


def test_a_page_that_came_through_a_proxy_sends_its_token_nowhere_else(two_ways, visit):
    node, relay = two_ways
    node.app[ORIGINS][0] = node.url
    page = visit(relay.url)
    expect(page.locator("#link")).to_have_text("Live")
    relay.flowing.clear()
    node.publish(node.line())
    expect(page.locator("#lost")).to_contain_text(" s old")
    relay.flowing.set()
    expect(rows(page)).to_have_count(1)


def test_last_nights_gunshots_are_found_and_exported(node, visit):
    midnight_s = time.time() // 86400 * 86400
    shot = node.line(time=midnight_s - 3600)
    node.publish(
        shot, node.line(time=midnight_s - 8 * 3600), node.line(time=midnight_s - 60, kind="chainsaw")
    )
    page = visit(node.url)
    page.select_option("#span", "night")
    expect(rows(page)).to_have_count(2)
    page.click(".chip.chainsaw")
    expect(rows(page)).to_have_count(1)
    with page.expect_download() as download:
        page.select_option("#export", "csv")
    with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
        assert [row["incident"] for row in csv.DictReader(file)] == [shot.incident]


def test_users_text_stays_text(node, visit):
    node.publish(node.line(kind="<img src=x>"))
    page = visit(node.url)
    page.click(".chip.other")
    expect(rows(page)).to_contain_text(["<img src=x>"])
    assert page.locator("aside img").count() == 0


def test_a_wrong_token_is_asked_for_again(node, visit):
    page = visit(node.url, "")
    for token, cause in (("nonsense", "unknown"), ("device", "device token")):
        page.fill("#token", token)
        page.press("#token", "Enter")
        expect(page.locator("#sign-in-error")).to_contain_text(cause)
    page.fill("#token", "admin")
    page.press("#token", "Enter")
    expect(page.locator("#tabs")).to_be_visible()


def test_an_operator_sees_why_an_array_is_suspect_and_enters_a_tie(node, visit):
    world = make_world("grove", 1, duration_s=30, num_arrays=12)
    names = world.roster.arrays.names
    beats = [{"array": name, "boot": 1, "seq": 1, "time": 0, "kind": "heartbeat"} for name in names]
    node.ask("POST", "/v1/reports", "\n".join(map(json.dumps, beats)))
    calibration = true_calibration(world)
    calibration.arrays[["state", "reason"]][0] = State.SUSPECT, Reason.MOVED
    node.calibrate(dataclasses.replace(calibration, rejected_ties=((1, "250 m from the others"),)))
    page = visit(node.url, "token=admin&view=operator")
    expect(page.locator("#figures")).to_contain_text("11/12")
    expect(page.locator("#trouble")).to_contain_text(f"{names[0]}suspectHas been moved")
    expect(page.locator("#nodes")).to_contain_text("n1ready")
    for field, value in {"array": names[1], "lat": "151,2", "lon": "-33.8", "accuracy": "8"}.items():
        page.fill(f"#tie-{field}", value)
    page.click("#tie-add")
    expect(page.locator("#tie-error")).to_contain_text("swapped")
    page.fill("#tie-lat", "54,3")
    page.click("#tie-add")
    expect(page.locator("#ties")).to_contain_text("set aside: 250 m from the others")
    assert [tie["lat"] for tie in node.ask("GET", "/v1/ties").json["ties"]] == [54.3]
    page.click("#ties button")
    expect(page.locator("#ties li")).to_have_count(0)


def test_a_basemap_is_drawn_under_a_tied_map(tmp_path, visit):
    track = {"type": "LineString", "coordinates": [[-2, 54], [-1.99, 54.01]]}
    features = [{"type": "Feature", "properties": None, "geometry": track}]
    (tmp_path / "map.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    with Node(tmp_path, tmp_path / "map.geojson") as node:
        node.publish(regions=[region()])
        page = visit(node.url)
        page.locator(".leaflet-overlay-pane canvas").wait_for()
        painted = "(c) => c.getContext('2d').getImageData(0, 0, c.width, c.height).data.some(Boolean)"
        wait_for(lambda: page.eval_on_selector(".leaflet-overlay-pane canvas", painted))


def test_a_phone_shows_the_whole_of_each_chosen_time(node, visit):
    page = visit(node.url, viewport={"width": 360, "height": 740})
    page.select_option("#span", "custom")
    for label in ("From", "Until"):
        expect(page.get_by_label(label, exact=True)).to_be_visible()
        assert page.get_by_label(label, exact=True).bounding_box()["width"] > 250
