"""The page wakes a ranger, and gets him to the place."""

import json
import re

from playwright.sync_api import expect

from soundfix.cluster.files.settings import SiteSettings
from tests.support.connectors.waking_the_right_ranger import ring
from tests.support.web.map_page import PHONE, browser, pixel_at_centre, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_edges import RED
from tests.support.web.map_page_patrol import COUNT_TONES
from tests.support.web.scripted import Node, degrees, region, wait_for

# ruff: noqa: F811

RED_AT_AN_EDGE = """() => {
    const canvas = document.querySelector("#map > canvas");
    const { data } = canvas.getContext("2d").getImageData(canvas.width - 12, 0, 1, canvas.height);
    return data.some((value, index) => index % 4 === 0 && value === 255 && data[index + 1] === 107);
}"""


def test_a_new_shot_out_of_view_rings_and_is_pointed_to(node, visit):
    node.publish(node.line(100, 500), regions=[region()])
    page = visit(node.url, **PHONE)
    rows(page).tap()
    expect(page.locator("#alarm")).to_have_text("Alarm on")
    expect(page.locator("#cue")).to_be_hidden()
    page.evaluate(COUNT_TONES)
    _, shot = node.publish(node.line(kind="other"), node.line(900, 500))
    expect(page.locator("#cue-open")).to_have_text(re.compile(r"^Gunshot, \d+ s ago$"))
    assert (page.title(), page.evaluate("tones")) == ("(1) soundfix", 1)
    page.wait_for_function(RED_AT_AN_EDGE)
    page.tap("#cue-open")
    expect(page.locator("#facts")).to_contain_text(shot.incident)
    wait_for(lambda: pixel_at_centre(page) == RED)
    node.publish(node.line(901, 500, incident=shot.incident))
    expect(page.locator("#facts")).to_contain_text("2 over")
    expect(page.locator("#cue")).to_be_hidden()


def test_the_alarm_can_be_switched_off_for_good(node, visit):
    page = visit(node.url, **PHONE)
    for state in ("on", "off"):
        page.tap("#alarm")
        expect(page.locator("#alarm")).to_have_text(f"Alarm {state}")
    page.reload()
    expect(page.locator("#link")).to_have_text("Live")
    page.evaluate(COUNT_TONES)
    page.tap("#fit")
    node.publish(node.line())
    expect(page.locator("#cue")).to_be_visible()
    assert page.evaluate("tones") == 0


def test_a_ranger_is_told_how_far_and_which_way(node, visit):
    (line,) = node.publish(node.line(500, 500), regions=[region()])
    place = {"latitude": line.lat - 0.018, "longitude": line.lon}
    page = visit(node.url, geolocation=place, permissions=["geolocation"], **PHONE)
    page.tap("#me")
    rows(page).tap()
    expect(page.locator("#way")).to_have_text("2.0 km N (0° true)")
    page.context.set_geolocation({"latitude": line.lat, "longitude": line.lon + 0.003})
    expect(page.locator("#way")).to_have_text(re.compile(r"19\d m W \(270° true\)"))
    lat, lon = degrees(500, 500)
    assert page.get_attribute("#navigate", "href").startswith(f"geo:{lat},{lon};u=2")
    expect(page.locator("#legend")).to_contain_text("You")


def test_a_link_opens_an_old_incident_after_signing_in_and_back_gives_the_list(node, visit):
    old, _ = node.publish(node.line(100, 100, time=1.7e9), node.line(), regions=[region()])
    page = visit(node.url, f"incident={old.incident}", **PHONE)
    for _ in range(3):
        page.keyboard.press("Escape")
    page.fill("#token", "viewer")
    page.press("#token", "Enter")
    expect(page.locator("#facts")).to_contain_text(old.incident)
    wait_for(lambda: pixel_at_centre(page) == RED)
    page.go_back()
    expect(rows(page)).to_be_visible()
    page.go_forward()
    expect(page.locator("#facts")).to_contain_text(old.incident)


def test_a_reload_with_no_network_keeps_the_place_the_filters_and_the_incident(node, relay, visit):
    shot, _ = node.publish(node.line(100, 100), node.line(kind="chainsaw"), regions=[region()])
    page = visit(relay.url, **PHONE)
    page.tap(".chip.chainsaw")
    expect(rows(page)).to_have_count(1)
    rows(page).tap()
    wait_for(lambda: page.evaluate("caches.match('static/main.js').then(Boolean)"))
    relay.flowing.clear()
    page.reload()
    expect(page.locator("#lost")).to_contain_text("What you see is")
    expect(page.locator("#facts")).to_contain_text(shot.incident)
    wait_for(lambda: pixel_at_centre(page) == RED)
    page.go_back()
    expect(rows(page)).to_contain_text(["Gunshot"])
    expect(page.locator("#chainsaw")).not_to_be_checked()
    relay.flowing.set()
    expect(page.locator("#link")).to_have_text("Live")


def test_banners_leave_most_of_a_phone_s_map_in_view(node, relay, visit):
    reasons = ("unreachable", "deafened", "doubled")
    regions = [region(f"r{n}", "degraded", tied=False) for n in range(3)]
    node.publish(regions=[each.__replace__(reason=why) for each, why in zip(regions, reasons, strict=True)])
    page = visit(relay.url, **PHONE)
    expect(page.locator("#degraded")).to_be_visible()
    relay.flowing.clear()
    expect(page.locator("#lost")).to_be_visible()
    assert (
        page.locator("#banners").bounding_box()["height"] < page.locator("#map").bounding_box()["height"] / 3
    )
    expect(page.locator("#legend")).to_be_visible()
    relay.flowing.set()


def test_a_shot_with_no_place_yet_rings_and_gives_its_area_and_then_its_place(node, visit):
    page = visit(node.url, **PHONE)
    expect(page.locator("#link")).to_have_text("Live")
    rough = {
        "region": "unplaced",
        "frame": None,
        "incident": "iz",
        "region_bbox": (-2.01, 53.99, -1.98, 54.01),
    }
    (heard,) = node.publish(node.line(status="delayed", **rough))
    expect(rows(page)).to_contain_text(["in the dashed area"])
    page.tap("#cue-open")
    expect(page.locator("#detail-when")).to_contain_text("Its place is not known yet")
    bounds = {"time_earliest": heard.time - 600, "time_latest": heard.time, "region_bbox": None}
    node.publish(
        node.line(revises=heard, frame="f1", region="r1", unconfirmed=True, **bounds),
        regions=[region(state="unconfirmed")],
    )
    expect(page.locator("#facts")).to_contain_text("Not sure: between")
    expect(page.locator("#facts")).to_contain_text("sounds have not checked yet")
    expect(page.locator("#degraded")).to_contain_text("r1")


def test_a_ranger_can_keep_to_one_section(tmp_path, visit):
    rings = {"<b>North": ring(0, 1000, 1000, 2000), "South": ring(0, 0, 1000, 1000)}
    features = [
        {"properties": {"name": name}, "geometry": {"type": "Polygon", "coordinates": [corners]}}
        for name, corners in rings.items()
    ]
    (tmp_path / "sections.json").write_text(json.dumps({"features": features}))
    with Node(tmp_path, site=SiteSettings(sections=tmp_path / "sections.json")) as node:
        node.publish(node.line(500, 500), node.line(500, 1500), regions=[region(box_m=(0, 0, 1000, 2000))])
        page = visit(node.url)
        expect(page.locator("#map .section")).to_have_text(list(rings))
        expect(rows(page)).to_have_count(2)
        page.select_option("#section", "South")
        expect(rows(page)).to_have_count(1)
        page.reload()
        expect(page.locator("#link")).to_have_text("Live")
        node.publish(node.line(100, 1900), node.line(100, 100, kind="chainsaw"))
        expect(rows(page)).to_contain_text(["Chainsaw", "Gunshot"])
        expect(rows(page)).to_have_count(2)
