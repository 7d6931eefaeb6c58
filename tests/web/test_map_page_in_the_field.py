"""The page after a reload, with no network, and under a crew's thumbs."""

import dataclasses
import json
import time

from playwright.sync_api import expect

from soundfix.model.calibration import Reason, State
from tests.support.web.map_page import PHONE, browser, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_alarm import live, reload_with_no_network, rung, secure  # noqa: F401
from tests.support.web.map_page_edges import OPERATOR
from tests.support.web.map_page_patrol import COUNT_TONES
from tests.support.web.maps import NAMES, Axes, beat, calibration
from tests.support.web.marks_ties_and_kinds import mark, ties_file
from tests.support.web.scripted import Node, degrees, region, wait_for

# ruff: noqa: F811
NOTE_OTHERS = """{
    const send = fetch;
    window.asked = [];
    fetch = (url) => (url.startsWith("http") ? new Promise(() => asked.push(url)) : send(url));
}"""
NOTE_TEXTS = """() => {
    const pens = CanvasRenderingContext2D.prototype, write = pens.fillText;
    window.texts = new Set();
    pens.fillText = function (text, ...place) { texts.add(text); return write.call(this, text, ...place); };
}"""


def test_a_shot_that_came_before_the_first_tap_rings_then(node, visit):
    page = live(visit(node.url, **PHONE))
    page.evaluate(COUNT_TONES)
    expect(page.locator("#unarmed")).to_be_visible()
    node.publish(node.line(), regions=[region()])
    expect(page.locator("#cue")).to_be_visible()
    page.tap("#unarmed")
    rung(page)
    expect(page.locator("#unarmed")).to_be_hidden()


def test_a_reload_tries_the_other_nodes_if_its_own_does_not_answer(node, relay, visit):
    other = relay.url
    page = visit(node.url, siblings=[other], **PHONE)
    status = node.ask("GET", "/v1/status").json | {"urls": [node.url, other]}
    page.route(f"{node.url}/v1/status", lambda route: route.fulfill(json=status))
    wait_for(lambda: other in page.evaluate("sessionStorage['soundfix-status'] ?? ''"))
    # This node's policy does not know the other, which the old page may ask too.
    page.evaluate(f"() => {NOTE_OTHERS}")
    page.route(f"{node.url}/v1/**", lambda route: route.abort())
    page.add_init_script(NOTE_OTHERS)
    page.reload()
    wait_for(lambda: f"{other}/v1/status" in page.evaluate("asked"))


def test_a_new_tab_with_no_network_shows_the_last_incidents_until_the_ranger_signs_out(secure, visit):
    node, relay = secure
    node.publish(node.line(), regions=[region()])
    page = live(visit(relay.url, **PHONE))
    wait_for(lambda: page.evaluate("caches.match('kept/shown').then(Boolean)"))
    reload_with_no_network(page, relay)
    (tab := page.context.new_page()).goto(f"{relay.url}/")
    expect(rows(tab)).to_have_count(1)
    expect(tab.locator("#lost")).to_contain_text("What you see is")
    tab.tap("#sign-out")
    expect(tab.locator("#sign-in")).to_be_visible()
    wait_for(lambda: not tab.evaluate("caches.match('kept/shown').then(Boolean)"))


def test_the_basemap_s_names_are_written(tmp_path, visit):
    line = {
        "type": "LineString",
        "coordinates": [degrees(x, 500)[::-1] for x in (0, 400, 900)],
    }
    river = {"type": "Feature", "geometry": line, "properties": {"name": "Mara"}}
    (path := tmp_path / "base.geojson").write_text(
        json.dumps({"type": "FeatureCollection", "features": [river]})
    )
    with Node(tmp_path, basemap_path=path) as node:
        node.publish(regions=[region()])
        page = live(visit(node.url, **PHONE))
        page.evaluate(NOTE_TEXTS)
        wait_for(lambda: page.evaluate("texts.has('Mara')"))


def test_a_reload_keeps_the_place_in_the_list(node, visit):
    node.publish(*(node.line(20 * n) for n in range(40)), regions=[region()])
    page = live(visit(node.url, **PHONE))
    expect(rows(page)).to_have_count(40)
    page.evaluate("document.getElementById('incidents').scrollTop = 900")
    page.reload()
    expect(page.locator("#incidents")).to_have_js_property("scrollTop", 900)


def test_a_colleague_s_note_shows_in_the_list_and_a_full_note_says_so(node, visit):
    (line,) = node.publish(node.line(), regions=[region()])
    mark(node, line, "seen", "two men, armed", token="admin", cursor="0")
    page = visit(node.url, **PHONE)
    expect(page.locator("#list .tag")).to_have_text(["note"])
    rows(page).tap()
    expect(page.locator("#last-note")).to_contain_text("two men, armed")
    expect(page.locator("#last-note")).to_be_in_viewport()
    page.locator("#note").press_sequentially("x" * 401)
    expect(page.locator("#note-full")).to_be_visible()


def test_a_search_lists_the_very_name_first_and_a_moved_array_stands_out(node, visit):
    beat(node)
    arrays = (made := calibration(Axes("f1"))).arrays.copy()
    arrays["state"][:2], arrays["reason"][:2] = State.CALIBRATING, (Reason.WEAK_GEOMETRY, Reason.MOVED)
    node.calibrate(dataclasses.replace(made, arrays=arrays))
    node.ask("POST", "/v1/ties", ties_file("ap1", "bp1", "p1"))
    page = visit(node.url, OPERATOR, **PHONE)
    expect(page.locator("#trouble .suspect b")).to_have_text([NAMES[1]])
    page.fill("#array-search", "p1")
    expect(page.locator("#trouble b")).to_have_text(["p1", "ap1", "bp1"])
    ties, form = (page.locator(each).bounding_box()["y"] for each in ("#ties", "#sound-form"))
    assert form < ties


def test_a_test_sound_that_was_removed_can_be_brought_back(node, visit):
    node.ask("POST", "/v1/test-sounds", f"lat,lon,time\n54.01,-2.01,{round(time.time())}\n")
    before = node.ask("GET", "/v1/test-sounds").json
    page = visit(node.url, OPERATOR, **PHONE)
    page.tap("#sounds button")
    wait_for(lambda: not node.ask("GET", "/v1/test-sounds").json["test_sounds"])
    page.tap("#sound-undo")
    expect(page.locator("#sound-undo")).to_be_hidden()
    assert node.ask("GET", "/v1/test-sounds").json == before


def test_a_cold_start_that_hears_sounds_does_not_ask_for_them(node):
    def advice():
        return node.ask("GET", "/v1/calibration/needs").json["summary"][0]

    beat(node)
    assert "There is no map yet" in advice()
    heard = {"boot": 1, "time": time.time(), "reliability": 0, "kind": "other"}
    lines = (json.dumps(heard | {"array": name, "seq": seq}) for name in NAMES for seq in range(900, 905))
    node.ask("POST", "/v1/reports", "\n".join(lines))
    wait_for(lambda: "The first map is being made" in advice())


def test_a_map_that_is_slow_to_paint_slides_under_a_drag_and_is_painted_afterwards(node, visit):
    node.publish(*(node.line(n % 40 * 25, n // 40 * 25) for n in range(5)), regions=[region()])
    page = live(visit(node.url))
    canvas = page.locator("#map > canvas")
    page.evaluate("""() => {
        const pens = CanvasRenderingContext2D.prototype, clear = pens.clearRect;
        pens.clearRect = function (...box) {
            for (const untilMs = performance.now() + 30; performance.now() < untilMs; );
            window.wasSlow = true;
            return clear.apply(this, box);
        };
    }""")
    wait_for(lambda: page.evaluate("window.wasSlow"))
    page.mouse.move(600, 300)
    page.mouse.down()
    page.mouse.move(620, 310)
    page.mouse.move(680, 340, steps=4)
    expect(canvas).not_to_have_css("translate", "none")
    page.mouse.up()
    expect(canvas).to_have_css("translate", "none")
