"""What a phone's page keeps and forgets, and the warnings that it must not hide."""

import json
import re
import time

import pytest
from playwright.sync_api import expect

from soundfix.cluster.files.settings import SiteSettings
from soundfix.model.cautions import CAUTIONS
from tests.support.connectors.waking_the_right_ranger import ring
from tests.support.web.map_page import PHONE, browser, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_alarm import live, reload_with_no_network, secure  # noqa: F401
from tests.support.web.map_page_edges import notes
from tests.support.web.map_page_touch import exported, opened
from tests.support.web.map_page_truth import MARK, lose_answer, until
from tests.support.web.map_page_verdicts import hold_two_verdicts
from tests.support.web.scripted import Node, region

# ruff: noqa: F811


@pytest.fixture
def divided(tmp_path):
    """A node with two sections, and a token for the southern one."""
    rings = {"North": ring(0, 1000, 1000, 2000), "South": ring(0, 0, 1000, 1000)}
    shapes = {name: {"type": "Polygon", "coordinates": [corners]} for name, corners in rings.items()}
    features = [{"properties": {"name": name}, "geometry": shape} for name, shape in shapes.items()]
    (path := tmp_path / "sections.json").write_text(json.dumps({"features": features}))
    with Node(tmp_path, site=SiteSettings(sections=path)) as node:
        wish = {"role": "viewer", "label": "south post", "sections": ["South"]}
        yield node, "token=" + node.ask("POST", "/v1/tokens", json.dumps(wish)).json["token"]


def sign_in(page, token):
    page.fill("#token", token)
    page.press("#token", "Enter")
    live(page)


def test_signing_out_leaves_nothing_of_the_site_in_any_tab(node, visit):
    _, first = opened(node, visit)
    (second := first.context.new_page()).goto(node.url)
    live(second).reload()
    live(first).tap("#sign-out")
    for page in (first, second):
        expect(page.locator("#sign-in")).to_be_visible()
        assert page.evaluate("Object.keys(sessionStorage)") == []


def test_a_note_that_another_tab_s_signing_out_cut_short_is_saved_once(node, visit):
    line, first = opened(node, visit)
    (second := first.context.new_page()).goto(node.url)
    first.fill("#note", "tracks")
    live(second).tap("#sign-out")
    for page in (first, second):
        expect(page.locator("#sign-in")).to_be_visible()
    sign_in(first, "viewer")
    until(first, lambda: notes(node, line))
    expect(first.locator("#unsent li")).to_have_count(0)
    assert notes(node, line) == ["tracks"]


def test_a_note_that_was_stored_unanswered_is_not_offered_to_the_next_token(node, visit):
    line, page = opened(node, visit)
    page.route(MARK, lose_answer)
    page.fill("#note", "tracks")
    page.tap("#note-form button")
    until(page, lambda: notes(node, line))
    page.tap("#sign-out")
    sign_in(page, "admin")
    expect(page.locator("#unsent li")).to_have_count(0)
    assert notes(node, line) == ["tracks"]


def test_a_phone_whose_clock_is_slow_gives_the_true_age_with_no_network(secure, visit):
    node, relay = secure
    node.publish(node.line(), regions=[region()])
    page = live(visit(relay.url, **PHONE))
    page.add_init_script(
        "{ const now = Date.now, slowMs = localStorage.slowMs; Date.now = () => now() - slowMs; }"
    )
    page.evaluate("localStorage.slowMs = 5 * 3600000")
    page.reload()
    live(page).evaluate("localStorage.slowMs = 2 * 3600000")  # So three hours pass.
    reload_with_no_network(page, relay)
    expect(page.locator("#lost")).to_contain_text("3 h old")


def test_an_export_has_the_span_that_is_chosen_though_its_list_has_not_come(node, visit):
    _, new = node.publish(node.line(time=time.time() - 1800), node.line(), regions=[region()])
    page = live(visit(node.url, **PHONE))
    page.route(re.compile(r"/v1/incidents\?(?!.*format)"), lambda route: None)
    page.select_option("#span", "600")
    assert [row["incident"] for row in exported(page)] == [new.incident]


def test_a_saw_with_a_mislabelled_sound_is_not_exported_or_counted_as_other(node, visit):
    saw = node.line(kind="chainsaw", sort="lasting")
    *_, bird = node.publish(
        saw, node.line(kind="other", sort="lasting", incident=saw.incident), node.line(kind="bird")
    )
    page = visit(node.url, **PHONE)
    for chip in ("other", "gunshot", "chainsaw"):
        page.tap(f".chip.{chip}")
    assert [row["incident"] for row in exported(page)] == [bird.incident]
    page.tap("#summary-open")
    expect(page.locator("#summary-state")).to_contain_text("1 incident.")


def test_marks_that_wait_hide_no_other_warning(node, visit):
    lines = node.publish(
        *(node.line(x, tied=False) for x in (100, 900)), regions=[region(state="degraded", tied=False)]
    )
    page = visit(node.url, **PHONE)
    hold_two_verdicts(node, page, lines)
    for banner in ("#degraded", "#notice"):
        expect(page.locator(banner)).to_be_in_viewport(ratio=0.99)


def test_back_returns_to_the_row_that_was_opened(node, visit):
    lines = node.publish(*(node.line(time=time.time() - 60 - n) for n in range(45)), regions=[region()])
    page = live(visit(node.url, **PHONE))
    (row := page.locator(f"#list [data-id={lines[30].incident}]")).tap()
    node.publish(*(node.line() for _ in range(10)))
    expect(page).to_have_title("(10) soundfix")
    page.go_back()
    expect(row).to_be_in_viewport()


def test_the_summary_outlasts_a_reload_and_back_gives_the_list(divided, visit):
    node, token = divided
    node.publish(node.line(500, 1005))
    page = visit(node.url, token, **PHONE)
    live(page).tap("#summary-open")
    page.fill("#summary-from", "2020-01-01")
    page.reload()
    expect(page.locator("#summary-tables")).to_contain_text("Just outside")
    expect(page.locator("#summary-from")).to_have_value("2020-01-01")
    page.go_back()
    expect(rows(page)).to_be_visible()


def test_a_sound_that_proves_to_be_in_another_section_is_not_called_withdrawn(divided, visit):
    node, token = divided
    (shot,) = node.publish(node.line(500, 500))
    page = visit(node.url, token, **PHONE)
    rows(live(page)).tap()
    node.publish(node.line(500, 1500, revises=shot))
    expect(page.locator("#detail-title")).to_have_text("In another section")
    page.tap("#back")
    expect(page.locator("#count")).to_have_text("0 incidents")


def test_a_late_summary_does_not_make_a_sound_of_another_section_unknown(node, visit):
    status = visit(node.url).evaluate("""async () => {
        const store = new (await import("/static/store.js")).Store();
        const summary = { incident: "i1", status: "located", cursor: "1", events: 1, last_event: "e1" };
        const line = { incident: "i1", status: "retracted", cursor: "2", event: "e1", revision: 2 };
        store.addSummary(summary);
        store.addLine({ ...line, elsewhere: true });
        store.addSummary(summary, true);
        store.dropSummary("i1");
        return store.unplaced.get("i1").status;
    }""")
    assert status == "elsewhere"


def test_a_position_carries_every_caution_wherever_it_is_shown(node, visit):
    page = live(visit(node.url, **PHONE))
    listed = page.evaluate("import('/static/cautions.js').then(({ CAUTIONS }) => CAUTIONS)")
    assert [(tuple(each["fields"]), each["brief"], each.get("value")) for each in listed] == [
        (each.fields, each.brief, each.value) for each in CAUTIONS
    ]
    raised = [each for each in CAUTIONS if each.value in (None, "thunder")]
    node.publish(node.line(**{each.fields[0]: each.value or True for each in raised}))
    briefs = re.compile(".*".join(each.brief for each in raised), re.IGNORECASE)
    for place in ("#cue", "#list"):
        expect(page.locator(place)).to_contain_text(briefs)
    page.tap("#cue-open")
    expect(page.locator("#cautions")).to_contain_text(briefs)


def test_a_shot_with_no_position_carries_its_doubt_too(node, visit):
    page = live(visit(node.url, **PHONE))
    node.publish(node.line(status="delayed", frame=None, region="unplaced", incident="i1", may_be="distant"))
    for shown in ("#cue", "#list"):
        expect(page.locator(shown)).to_contain_text("may be far off")
    page.tap("#cue-open")
    expect(page.locator("#cautions")).to_contain_text("May be far off")


def test_a_vague_fix_of_the_phone_gives_no_bearing(node, visit):
    (line,) = node.publish(node.line(), regions=[region()])
    place = {"latitude": line.lat + 0.0018, "longitude": line.lon, "accuracy": 3000}
    page = live(visit(node.url, geolocation=place, permissions=["geolocation"], **PHONE))
    page.tap("#me")
    rows(page).tap()
    expect(page.locator("#way")).to_have_text("Within 3.2 km, but your phone's fix is good only to 3.0 km")


def test_a_row_keeps_the_keyboard_s_focus_as_its_age_changes(node, visit):
    node.publish(node.line(), regions=[region()])
    row = live(visit(node.url)).locator("#list button")
    before = row.evaluate(
        "() => (row = document.querySelector('#list button'), row.focus(), row.textContent)"
    )
    expect(row).not_to_have_text(before)
    expect(row).to_be_focused()


def test_the_narrowest_phone_shows_the_whole_longitude(node, visit):
    node.publish(node.line(lat=-33.88888, lon=-170.88888))
    page = visit(node.url, **PHONE | {"viewport": {"width": 320, "height": 640}})
    rows(page).tap()
    expect(field := page.locator("#coordinates")).to_have_value("-33.88888, -170.88888")
    assert field.evaluate("(field) => field.scrollWidth <= field.clientWidth")


def test_the_legend_leaves_the_map_s_buttons_clear(node, visit):
    page = visit(node.url, "token=admin&view=operator", viewport={"width": 1280, "height": 720})
    expect(page.locator("#legend")).to_contain_text("Suspect")
    legend, tools = (page.locator(each).bounding_box() for each in ("#legend", "#map-tools"))
    assert legend["x"] + legend["width"] <= tools["x"]
