"""A crew's phone on HTTPS loses no entry, and vouches for none wrongly, over a slow link and over none."""

import json
import time

from playwright.sync_api import expect

from tests.support.open_bugs import open_bug
from tests.support.web.map_page import PHONE, browser, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_alarm import live
from tests.support.web.map_page_edges import OPERATOR
from tests.support.web.map_page_links import go_offline, post, slow_down  # noqa: F401
from tests.support.web.map_page_truth import TIES, enter_tie, lose_answer
from tests.support.web.maps import NAMES, Axes, adopt, beat, shot
from tests.support.web.marks_ties_and_kinds import HEADER, tied, ties_file
from tests.support.web.scripted import region

# ruff: noqa: F811
HOLD_FIXES = "() => void (navigator.geolocation.getCurrentPosition = (give) => (window.giveFix = give))"


def give_fix(page, lat):
    page.evaluate("(latitude) => giveFix({ coords: { latitude, longitude: -2, accuracy: 6 } })", lat)


def stored_sounds(node):
    return [each["lat"] for each in node.ask("GET", "/v1/test-sounds").json["test_sounds"]]


def test_test_sounds_that_are_made_with_no_network_wait_for_it(post, visit):
    page = live(visit(post.url, "token=admin", **PHONE))
    go_offline(page)
    page.context.set_offline(False)
    page.tap("#tab-operator")
    expect(page.locator("#sound-here")).to_be_visible()
    page.evaluate(HOLD_FIXES)
    page.context.set_offline(True)
    for count, lat in enumerate([54.0011, 54.0022], 1):
        page.tap("#sound-here")
        give_fix(page, lat)
        expect(page.locator("#unsent-sounds .bad")).to_have_count(count)
    page.reload()
    expect(page.locator("#unsent-sounds li")).to_contain_text(["54.0011", "54.0022"])
    page.context.set_offline(False)
    slow_down(page)
    expect(page.locator("#unsent-sounds li")).to_have_count(0)
    assert stored_sounds(post) == [54.0011, 54.0022]


def test_a_refused_test_sound_returns_to_its_form(post, visit):
    page = visit(post.url, OPERATOR, **PHONE)
    page.fill("#sound-lat", "54.0x1")
    page.fill("#sound-lon", "-2")
    slow_down(page)
    page.tap("#sound-add")
    expect(page.locator("#sound-error")).to_contain_text("Not saved: `lat`")
    expect(page.locator("#sound-lat")).to_have_value("54.0x1")
    expect(page.locator("#unsent-sounds li")).to_have_count(0)


def test_a_test_sound_is_green_only_where_a_sound_was_located(post, visit):
    beat(post)
    adopt(post, axes := Axes("f1"))
    now_s = round(time.time())
    heard = {"boot": 1, "seq": 900, "time": now_s, "reliability": 0, "kind": "other"}
    post.ask("POST", "/v1/reports", "\n".join(json.dumps(heard | {"array": name}) for name in NAMES))
    # The first was located, though no report was received in its minute. The last was never made.
    post.publish(shot(post, axes, time=now_s - 100.0, heard_by=9), shot(post, axes, time=float(now_s)))
    made = [(*axes.degrees(400 + 600j), now_s - 100), (*axes.degrees(900 + 100j), now_s)]
    post.ask(
        "POST", "/v1/test-sounds", "lat,lon,time\n" + "\n".join("{},{},{}".format(*each) for each in made)
    )
    page = visit(post.url, OPERATOR, **PHONE)
    expect(page.locator("#sounds li")).to_contain_text(["not confirmed", "· heard by 9 arrays"])
    expect(page.locator("#sounds .good")).to_have_count(1)


def test_undo_takes_back_a_change_whose_answer_was_lost(post, visit):
    page = visit(post.url, OPERATOR, service_workers="block", ignore_https_errors=True, **PHONE)
    enter_tie(page, "a1")
    expect(page.locator("#tie-undo")).to_have_text("Undo: added a1")
    page.route(TIES, lose_answer, times=1)
    enter_tie(page, "a2", "54.02")
    expect(page.locator("#tie-error")).to_contain_text("Not sure")
    page.tap("#tie-add")
    expect(page.locator("#tie-undo")).to_have_text("Undo: added a2")
    page.tap("#tie-undo")
    expect(page.locator("#tie-done")).to_contain_text("Undone")
    assert tied(post) == ["a1"]


def test_a_late_fix_does_not_overwrite_typed_coordinates(post, visit):
    page = visit(post.url, OPERATOR, **PHONE)
    page.evaluate(HOLD_FIXES)
    page.tap("#tie-here")
    page.fill("#tie-lat", "54.0123")
    give_fix(page, 54.9)
    assert page.input_value("#tie-lat") == "54.0123"


def test_a_tie_that_drops_a_minus_sign_does_not_replace_the_right_one(node):
    node.ask("POST", "/v1/ties", HEADER + "a1,54.3121,-2.4713,8\na2,54.3187,-2.4652,8")
    answer = node.ask("POST", "/v1/ties", HEADER + "a1,54.3121,2.4713,8")
    assert answer.status == 400 and "minus sign" in answer.json["error"]


def test_the_panel_counts_tied_arrays_that_have_never_reported(post, visit):
    beat(post, ["a1"])
    post.ask("POST", "/v1/ties", ties_file("a1", "a2", "a3"))
    expect(visit(post.url, OPERATOR, **PHONE).locator("#figures")).to_contain_text("2more have a tie")


def test_an_array_opens_though_over_a_thousand_names_contain_its_own(post, visit):
    beat(post, ["7", *(f"{number}7" for number in range(1000, 2100))])
    page = visit(post.url, OPERATOR, **PHONE)
    page.fill("#array-search", "7")
    slow_down(page, 100)
    page.locator("#trouble button", has=page.get_by_text("7", exact=True)).tap()
    # The row's own line is shown at first. The card must outlast the site's answers.
    for _ in range(2):
        page.wait_for_event("requestfinished", lambda request: "/v1/arrays?search=7&" in request.url)
    expect(page.locator("#array-facts")).to_contain_text("Last heard")
    expect(page.locator("#array-name")).to_have_text("7")


def test_back_returns_to_the_place_in_the_list_after_a_reload_on_an_incident(post, visit):
    post.publish(*(post.line(20 * number, 100) for number in range(40)), regions=[region()])
    page = live(visit(post.url, **PHONE))
    rows(page).nth(30).tap()
    expect(page.locator("#facts")).to_contain_text("Incident")
    live(page).reload()
    expect(page.locator("#facts")).to_contain_text("Incident")
    live(page).tap("#back")
    expect(rows(page).nth(30)).to_be_in_viewport()


@open_bug("a test sound whose reports came late, and which is not located, is called unused")
def test_a_test_sound_whose_reports_came_late_is_not_called_unused(node):
    beat(node)
    adopt(node, axes := Axes("f1"))
    made_s, (lat, lon) = round(time.time()) - 100, axes.degrees(400 + 600j)
    heard = {"boot": 1, "seq": 900, "time": made_s, "reliability": 0, "kind": "other"}
    node.ask("POST", "/v1/reports", "\n".join(json.dumps(heard | {"array": name}) for name in NAMES))
    node.ask("POST", "/v1/test-sounds", f"lat,lon,time\n{lat},{lon},{made_s}\n")
    (judged,) = node.ask("GET", "/v1/test-sounds/unused").json["heard"]
    assert not judged["words"].startswith("not used")
