"""The page on a phone: a tap does what the ranger meant, and no ranger undoes the word of another."""

import json
import re
import time

import pytest
from playwright.sync_api import expect

from tests.support.web.map_page import PHONE, browser, cut_off, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_edges import OPERATOR, notes
from tests.support.web.map_page_touch import POLLS, exported, opened
from tests.support.web.map_page_truth import MARK, until, words
from tests.support.web.maps import Axes, beat, calibration
from tests.support.web.marks_ties_and_kinds import incident, mark
from tests.support.web.scripted import region

# ruff: noqa: F811


def test_the_second_tap_of_a_double_tap_on_a_row_gives_no_verdict(node, visit):
    line, page = opened(node, visit)
    # The browser's own clock puts the second tap 200 ms after the first, however slow the machine is.
    under_the_finger = page.evaluate("""async () => {
        const detail = document.getElementById("detail"), pause = () => new Promise(requestAnimationFrame);
        const box = document.querySelector("#verdicts [value=false]").getBoundingClientRect();
        document.getElementById("back").click();
        await new Promise((resolve) => addEventListener("popstate", resolve));
        await pause();
        document.querySelector("#list button").click();
        const [guard] = detail.getAnimations();
        guard.currentTime = 200;
        return document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2).tagName;
    }""")
    assert under_the_finger != "BUTTON"
    page.tap("#verdicts [value=false]")
    until(page, lambda: words(node, line) == [("false", "")])


def test_a_row_stays_under_the_finger_while_others_come_and_go(node, visit):
    older, read, newer = node.publish(*(node.line(100 * n, 100) for n in (1, 2, 3)), regions=[region()])
    page = visit(node.url, **PHONE)
    expect(page.locator("#link")).to_have_text("Live")
    expect(rows(page)).to_have_count(3)
    top = f"document.querySelector('#list [data-id={read.incident}]').getBoundingClientRect().top"
    before = page.evaluate(top)
    node.publish(
        node.line(900, 900), node.line(status="delayed"), node.line(revises=newer, status="retracted")
    )
    expect(page.locator("#newer")).to_have_text("Show 2 new")
    expect(rows(page).first).to_have_text("No longer listed")
    assert page.evaluate(top) == before
    rows(page).nth(1).tap()
    expect(page.locator("#facts")).to_contain_text(read.incident)
    page.tap("#back")
    expect(rows(page)).to_have_count(4)
    assert rows(page).last.get_attribute("data-id") == older.incident


def test_seen_leaves_a_verdict_that_the_page_had_not_shown(node, visit):
    line, page = opened(node, visit)
    cut_off(page, POLLS)
    mark(node, line, "confirmed", token="admin")
    page.tap("#verdicts [value=seen]")
    until(page, lambda: len(words(node, line)) == 2)
    assert incident(node, line)["mark"]["verdict"] == "confirmed"
    page.tap("#back")
    assert [row["verdict"] for row in exported(page)] == ["confirmed"]


def test_a_prompt_verdict_that_would_overrule_an_unseen_one_waits_and_its_note_is_kept(node, visit):
    line, page = opened(node, visit)
    cut_off(page, POLLS)
    mark(node, line, "confirmed", token="admin")
    page.fill("#note", "a tyre burst")
    page.tap("#verdicts [value=false]")
    expect(page.locator("#unsent")).to_contain_text("marked it confirmed meanwhile")
    until(page, lambda: notes(node, line) == ["a tyre burst"])
    assert incident(node, line)["verdict"] == "confirmed"
    discard, send = page.locator("#unsent button").all()
    assert send.bounding_box()["x"] - discard.bounding_box()["x"] - discard.bounding_box()["width"] >= 24
    expect(send).to_have_css("color", "rgb(230, 239, 233)")
    discard.tap()
    expect(page.locator("#unsent li")).to_have_count(0)
    assert (incident(node, line)["verdict"], notes(node, line)) == ("confirmed", ["a tyre burst"])


def test_a_note_written_with_no_network_is_kept_beside_a_verdict_made_meanwhile(node, visit):
    line, page = opened(node, visit)
    page.route(MARK, lambda route: route.abort())
    page.fill("#note", "two men")
    page.tap("#verdicts [value=seen]")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    mark(node, line, "confirmed", token="admin")
    page.unroute(MARK)
    expect(page.locator("#unsent li")).to_have_count(0)
    assert (incident(node, line)["verdict"], notes(node, line)) == ("confirmed", ["two men"])


def test_the_same_note_can_be_saved_twice(node, visit):
    line, page = opened(node, visit)
    for _ in range(2):
        page.fill("#note", "another shot")
        page.tap("#note-form button")
    until(page, lambda: notes(node, line) == ["another shot"] * 2)


def test_a_false_that_was_tapped_by_mistake_can_be_taken_back(node, visit):
    line, page = opened(node, visit)
    page.tap("#verdicts [value=false]")
    page.tap("#take-back")
    expect(page.locator("#take-back")).to_be_hidden()
    assert incident(node, line)["verdict"] == "seen"
    page.tap("#back")
    expect(rows(page)).to_have_count(1)


def test_taking_back_a_false_does_not_end_a_confirmed_that_is_waiting(node, visit):
    line, page = opened(node, visit)
    mark(node, line, "false", token="admin")
    expect(page.locator("#take-back")).to_have_text("Take back False")
    page.route(MARK, lambda route: route.abort())
    page.tap("#verdicts [value=confirmed]")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    page.dispatch_event("#take-back", "click")
    page.unroute(MARK)
    until(page, lambda: not page.evaluate("Object.keys(localStorage).some((key) => key.includes('-mark/'))"))
    assert incident(node, line)["verdict"] == "confirmed"


def test_sending_anyway_overrules_only_the_verdict_that_the_banner_named(node, visit):
    line, page = opened(node, visit)
    mark(node, line, "confirmed", token="admin")
    expect(page.locator("#take-back")).to_have_text("Take back Confirmed")
    page.route(MARK, lambda route: route.abort())
    page.tap("#take-back")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    mark(node, line, "false", token="admin")
    expect(page.locator("#unsent")).to_contain_text("marked it false meanwhile")
    page.unroute(MARK)
    mark(node, line, "confirmed", token="admin")
    page.get_by_text("Send it anyway").tap()
    expect(page.locator("#unsent")).to_contain_text("marked it confirmed meanwhile")
    assert incident(node, line)["verdict"] == "confirmed"


def test_a_verdict_that_is_sent_anyway_follows_a_take_back_that_was_tapped_before(node, visit):
    line, page = opened(node, visit)
    page.route(MARK, lambda route: route.abort())
    page.tap("#verdicts [value=confirmed]")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    mark(node, line, "false", token="admin")
    expect(page.locator("#unsent")).to_contain_text("marked it false meanwhile")
    expect(page.locator("#take-back")).to_have_text("Take back False")
    page.tap("#take-back")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    page.get_by_text("Send it anyway").tap()
    expect(page.locator("#unsent .choices")).to_have_count(0)
    page.unroute(MARK)
    expect(page.locator("#unsent li")).to_have_count(0)
    assert incident(node, line)["verdict"] == "confirmed"


def test_another_ranger_s_mark_arrives_while_every_other_call_hangs(node, visit):
    line, page = opened(node, visit)
    expect(page.locator("#link")).to_have_text("Live")
    page.route(re.compile(r"/v1/(status|incidents|restated)"), lambda route: None)
    mark(node, line, "confirmed", token="admin")
    expect(page.locator("#facts")).to_contain_text("Confirmed")


def test_signing_out_signs_out_every_tab(node, visit):
    beat(node)
    node.calibrate(calibration(Axes("f1")))
    first = visit(node.url, OPERATOR, **PHONE)
    second = first.context.new_page()
    second.goto(f"{node.url}/#view=operator")
    expect(second.locator("#figures")).to_contain_text("25")
    first.tap("#sign-out")
    expect(second.locator("#sign-in")).to_be_visible()
    first.fill("#token", "viewer")
    first.press("#token", "Enter")
    expect(second.locator("#link")).to_have_text("Live")
    expect(second.locator("#operator")).to_be_hidden()
    expect(second.locator("#figures")).to_be_empty()


def test_a_note_that_was_being_typed_at_a_revocation_is_not_the_next_ranger_s(node, visit):
    north = node.ask("POST", "/v1/tokens", json.dumps({"role": "viewer", "label": "north post"})).json
    line, page = opened(node, visit, f"token={north['token']}")
    page.fill("#note", "blue van")
    assert node.ask("DELETE", f"/v1/tokens/{north['id']}").status < 300
    expect(page.locator("#sign-in-error")).to_contain_text("revoked. Not saved: 1 mark")
    page.fill("#token", "viewer")
    page.press("#token", "Enter")
    expect(page.locator("#unsent")).to_contain_text("that of north post")
    assert notes(node, line) == []
    page.tap("#unsent button:text('Send')")
    until(page, lambda: notes(node, line) == ["Written by north post: blue van"])


@pytest.mark.parametrize("span", ["3600", "custom"])
def test_an_export_has_what_the_page_shows(node, visit, span):
    lines = node.publish(*(node.line(time=time.time() - 60) for _ in range(3)), regions=[region()])
    mark(node, lines[0], "false")
    page = visit(node.url, **PHONE)
    page.select_option("#span", span)
    expect(page.locator("#count")).to_contain_text("2 incidents from" if span == "custom" else "2 incidents")
    lines += node.publish(node.line())
    expect(page.locator("#count")).to_contain_text("3 incidents")
    assert [row["incident"] for row in exported(page)] == [line.incident for line in lines[1:]]
    page.tap("label:has(#show-false)")
    expect(rows(page)).to_have_count(4)
    assert len(exported(page)) == 4
