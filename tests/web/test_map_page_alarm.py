"""A phone that says "Alarm on" rings for every new shot, whatever it shows or has been through."""

import re
import time

from playwright.sync_api import expect

from tests.support.web.map_page import PHONE, browser, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_alarm import arm, live, reload_with_no_network, rung, secure  # noqa: F401
from tests.support.web.marks_ties_and_kinds import mark
from tests.support.web.scripted import region

# ruff: noqa: F811
CALLS = re.compile("/v1/")


def show_the_past(page):
    page.select_option("#span", "custom")
    page.fill("#since", "2020-01-01T00:00")
    page.fill("#until", "2020-01-02T00:00")
    expect(page.locator("#count")).to_contain_text(re.compile("2020.* to .*2020"))


def test_a_page_that_shows_the_past_rings_and_opens_the_shot_without_listing_it(node, visit):
    page = visit(node.url, **PHONE)
    show_the_past(page)
    arm(page)
    (shot,) = node.publish(node.line())
    rung(page)
    page.tap("#cue-open")
    expect(page.locator("#facts")).to_contain_text(shot.incident)
    page.tap("#back")
    expect(page.locator("#count")).to_contain_text("0 incidents")
    node.publish(node.line(status="delayed"))
    page.tap("#cue-open")
    expect(rows(page).first).to_contain_text("not located yet")


def test_a_shot_rings_though_gunshots_are_not_listed(node, visit):
    node.publish(node.line())
    page = live(visit(node.url, **PHONE))
    with page.expect_request("**/v1/feed?*"):
        page.tap(".chip.gunshot")
    arm(page)
    node.publish(node.line())
    rung(page)


def test_each_shot_of_a_listed_incident_rings_and_is_cued_behind_the_operator_s_view(node, visit):
    (first,) = node.publish(node.line(), regions=[region()])
    page = visit(node.url, "token=admin", **PHONE)
    rows(page).tap()
    page.tap("#tab-operator")
    arm(page)
    for times in (1, 2):
        node.publish(node.line(incident=first.incident))
        rung(page, times)
    expect(page.locator("#cue")).to_contain_text("Gunshot")


def test_revisions_old_recordings_and_a_known_saw_do_not_ring(node, visit):
    shot, saw = node.publish(node.line(), node.line(kind="chainsaw"), regions=[region()])
    page = live(visit(node.url, **PHONE))
    arm(page)
    node.publish(
        node.line(505, revises=shot),
        node.line(time=time.time() - 7200),
        node.line(kind="chainsaw", incident=saw.incident),
    )
    expect(page.locator("#list")).to_contain_text("\N{MULTIPLICATION SIGN}2")
    assert (page.evaluate("tones"), page.title()) == (0, "soundfix")
    mark(node, saw, "false")
    expect(page.locator("#count")).to_have_text("1 incident")
    node.publish(node.line(kind="chainsaw", incident=saw.incident))
    rung(page)


def test_shots_fired_while_a_reloaded_page_had_no_network_ring_when_it_returns(secure, visit):
    node, relay = secure
    node.publish(node.line(), regions=[region()])
    page = live(visit(relay.url, **PHONE))
    reload_with_no_network(page, relay)
    arm(page)
    node.publish(node.line(100), node.line(900))
    relay.flowing.set()
    rung(page)
    expect(page.locator("#cue")).to_contain_text("and 1 more")


def test_a_page_that_has_never_reached_the_site_rings_for_the_shots_since_it_was_opened(node, visit):
    node.publish(node.line(published=time.time() - 60), regions=[region()])
    page = visit(node.url, "", **PHONE)
    page.route(CALLS, lambda route: route.abort())
    page.fill("#token", "viewer")
    page.press("#token", "Enter")
    expect(page.locator("#lost")).to_contain_text("Nothing has been loaded")
    arm(page)
    node.publish(node.line(100))
    page.unroute(CALLS)
    rung(page)
    expect(page).to_have_title("(1) soundfix")


def test_a_cue_outlasts_a_reload_and_goes_with_its_retraction(node, visit):
    page = live(visit(node.url, **PHONE))
    (shot,) = node.publish(node.line())
    expect(page.locator("#cue")).to_be_visible()
    page.reload()
    expect(live(page).locator("#cue")).to_be_visible()
    node.publish(node.line(revises=shot, status="retracted"))
    expect(page.locator("#cue")).to_be_hidden()


def test_the_alarm_is_not_called_on_once_the_phone_has_taken_its_sound_away(node, visit):
    page = live(visit(node.url, **PHONE))
    page.evaluate("""() => {
        const resume = AudioContext.prototype.resume;
        AudioContext.prototype.resume = function () { return resume.call(window.audio = this); };
    }""")
    arm(page)
    page.evaluate("audio.suspend()")
    expect(page.locator("#alarm")).to_have_text("Alarm off")
    page.tap("#alarm")
    expect(page.locator("#alarm")).to_have_text("Alarm on")
