"""A ranger's phone on HTTPS tells the truth over a slow link, and over none."""

import dataclasses
import json
import re
import time

import pytest
from playwright.sync_api import expect

from tests.support.web.map_page import PHONE, browser, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_alarm import live
from tests.support.web.map_page_links import go_offline, post, slow_down  # noqa: F401
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.marks_ties_and_kinds import incident, mark
from tests.support.web.scripted import region, wait_for

# ruff: noqa: F811
ROUGH = {"status": "delayed", "region": "unplaced", "frame": None, "region_bbox": (-2.0, 54.0, -1.98, 54.01)}
IS_CUT_SHORT = """(row, words) => {
    const [node, range] = [row.querySelector("small:last-child"), new Range()];
    range.setStart(node.firstChild, 0);
    range.setEnd(node.firstChild, node.textContent.indexOf(words) + words.length);
    return range.getBoundingClientRect().right > node.getBoundingClientRect().right;
}"""


def open_a_shot_in_a_section(node, visit):
    beat(node)
    adopt(node, axes := Axes("f1"))
    node.publish(shot(node, axes))
    page = live(visit(node.url, service_workers="block", **PHONE))
    page.select_option("#section", "South")
    expect(page.locator("#count")).to_have_text("1 incident")
    rows(page).tap()
    expect(page.locator("#coordinates")).to_have_value(place_by(axes))
    return page, dataclasses.replace(axes, shift_m=200)


def place_by(axes):
    return "{:.5f}, {:.5f}".format(*axes.degrees(400 + 600j))


def test_new_ties_move_a_shot_in_the_chosen_section(post, visit):
    page, corrected = open_a_shot_in_a_section(post, visit)
    slow_down(page)
    adopt(post, corrected)
    expect(page.locator("#coordinates")).to_have_value(place_by(corrected))
    live(page).tap("#back")
    expect(rows(page)).to_contain_text([place_by(corrected)])


@pytest.mark.parametrize(
    ("call", "fault"),
    [
        ("status", "no link"),
        ("restated", "refused"),
        ("restated", "slow"),
        (r"incidents\?", "no link"),
        ("incidents/", "refused"),
        ("marks", "no link"),
    ],
)
def test_the_page_is_not_live_while_any_of_its_requests_fails(post, visit, call, fault):
    page, corrected = open_a_shot_in_a_section(post, visit)
    calls, held = re.compile(f"/v1/{call}"), []
    faults = {
        "no link": lambda route: route.abort(),
        "refused": lambda route: route.fulfill(status=400, json={"error": "not today"}),
        "slow": lambda route: held.append(route),
    }
    page.route(calls, faults[fault])
    adopt(post, corrected)
    expect(page.locator("#lost")).to_contain_text("may have changed")
    expect(page.locator("#link")).to_have_text("Not live")
    for route in held:
        route.continue_()
    page.unroute(calls)
    expect(live(page).locator("#coordinates")).to_have_value(place_by(corrected))


@pytest.mark.parametrize("link", ["fast", "slow", "none"])
def test_a_second_tap_on_take_back_leaves_another_ranger_s_verdict(post, visit, link):
    (line,) = post.publish(post.line(), regions=[region()])
    mark(post, line, "confirmed", token="admin")
    false = mark(post, line, "false").json
    page = live(visit(post.url, f"token=viewer&incident={line.incident}", **PHONE))
    expect(page.locator("#take-back")).to_have_text("Take back False")
    if link == "slow":
        slow_down(page, 1500)
    page.context.set_offline(True) if link == "none" else None
    # The page's own timer spaces the taps, so they are a second apart however busy the machine is.
    page.evaluate("""async () => {
        for (const _ of [1, 2]) {
            document.getElementById("take-back").click();
            await new Promise((resolve) => setTimeout(resolve, 1000));
        }
    }""")
    page.context.set_offline(False)
    expect(page.locator("#unsent li")).to_have_count(0)
    found = incident(post, line)
    assert (found["verdict"], [each.get("ends") for each in found["marks"][2:]]) == (
        "confirmed",
        [false["time"]],
    )
    page.tap("#take-back")
    expect(page.locator("#facts")).to_contain_text("Verdict taken back")


def test_shots_with_no_position_stay_listed_however_many_sounds_follow(post, visit):
    post.publish(post.line(incident="i1", **ROUGH), post.line(status="delayed"), regions=[region()])
    post.publish(*(post.line(kind="chainsaw", incident="i3") for _ in range(210)))
    page = live(visit(post.url, **PHONE))
    listed = ["in region r1, not located", "Chainsaw ×210", "in the dashed area"]  # noqa: RUF001
    expect(rows(page)).to_contain_text(listed)
    go_offline(page)
    page.reload()
    expect(rows(page)).to_contain_text(listed)


@pytest.mark.parametrize("link", ["slow", "none"])
def test_a_shot_with_no_position_is_marked_like_any_other_and_has_nothing_to_copy(post, visit, link):
    page = live(visit(post.url, **PHONE))
    (first,) = post.publish(post.line(incident="i1", **ROUGH))
    expect(page.locator("#cue")).to_contain_text("no position yet")
    go_offline(page) if link == "none" else slow_down(page)
    page.tap("#cue-open")
    expect(page.locator("#copy")).to_be_disabled()
    expect(page.locator("#navigate")).to_be_hidden()
    page.tap("#verdicts [value=confirmed]")
    page.tap("#back")
    page.context.set_offline(False)
    expect(page.locator("#list .tag")).to_have_text(["delayed", "confirmed"])
    mark(post, first, "false", token="admin")
    expect(page.locator("#count")).to_have_text("0 incidents")
    post.publish(post.line(incident="i1", **ROUGH))
    expect(rows(page)).to_contain_text(["new since false"])
    assert "verdict" not in incident(post, first)


@pytest.mark.parametrize("num_shots", [1, 2])
def test_a_loaded_shot_with_no_position_leaves_no_row_when_it_joins_another_incident(post, visit, num_shots):
    lines = post.publish(*(post.line(incident="i1", **ROUGH) for _ in range(num_shots)))
    (other,) = post.publish(post.line(), regions=[region()])
    page = live(visit(post.url, **PHONE))
    expect(page.locator("#count")).to_have_text("2 incidents")
    placed = {"incident": other.incident, "frame": "f1", "region": "r1", "region_bbox": None}
    post.publish(*(post.line(revises=line, **placed) for line in lines))
    expect(page.locator("#count")).to_have_text("1 incident")


def test_a_saved_list_outlives_a_change_of_filters_and_says_what_it_is_of(post, visit):
    post.publish(post.line(time=time.time() - 1800), regions=[region()])
    page = live(visit(post.url, **PHONE))
    page.select_option("#section", "South")
    expect(page.locator("#count")).to_have_text("1 incident")
    saved = "caches.match('kept/shown').then((file) => file?.text())"
    wait_for(lambda: "section South" in (page.evaluate(saved) or ""))
    go_offline(page)
    page.select_option("#span", "600")
    page.reload()
    other = page.context.new_page()
    other.goto(post.url)
    for tab in (page, other):
        expect(rows(tab)).to_have_count(1)
        expect(tab.locator("#saved-as")).to_contain_text(
            "last hour, gunshot and chainsaw sounds, section South"
        )
    page.context.set_offline(False)
    expect(live(other).locator("#saved-as")).to_be_hidden()


def test_a_row_does_not_cut_its_caution_short(post, visit):
    post.publish(post.line(may_be="thunder"), regions=[region()])
    page = visit(post.url, **PHONE)
    expect(rows(page)).to_contain_text(["may be thunder"])
    assert not page.evaluate(f"({IS_CUT_SHORT})(document.querySelector('#list li'), 'may be thunder')")


def test_a_shot_that_was_fired_while_the_page_was_closed_raises_the_banner(post, visit):
    post.publish(post.line(kind="chainsaw"), regions=[region()])
    page = live(visit(post.url, **PHONE))
    page.goto("about:blank")
    post.publish(post.line())
    slow_down(tab := page.context.new_page(), 100)
    tab.goto(post.url)
    expect(tab.locator("#cue-open")).to_have_text(re.compile(r"^Gunshot, \d+ s ago$"))


def test_a_shot_with_no_position_is_not_hidden_by_the_located_incident_that_it_joins(post, visit):
    (first,) = post.publish(post.line(), regions=[region()])
    mark(post, first, "false")
    page = live(visit(post.url, **PHONE))
    expect(page.locator("#count")).to_have_text("0 incidents")
    post.publish(post.line(incident=first.incident, **ROUGH))
    for _ in range(2):
        expect(rows(page)).to_have_text([re.compile("new since false.*not all located", re.DOTALL)])
        page.reload()
    assert "verdict" not in incident(post, first)


def test_a_saw_stays_listed_while_it_is_heard_though_it_was_last_located_long_ago(post, visit):
    (first,) = post.publish(post.line(kind="chainsaw", time=time.time() - 7200), regions=[region()])
    post.publish(post.line(kind="chainsaw", incident=first.incident, **ROUGH))
    expect(rows(live(visit(post.url, **PHONE)))).to_contain_text(["not all located"])


def test_a_token_of_every_section_stays_signed_in_on_a_busy_site_with_no_ties(post, visit):
    def large_and_busy(route):
        script = route.fetch()
        route.fulfill(response=script, body=re.sub("(MOST_ARRAYS|BUSY_HZ) = ", r"\1 = -", script.text()))

    wish = json.dumps({"role": "viewer", "sections": ["North", "South"]})
    token = post.ask("POST", "/v1/tokens", wish).json["token"]
    post.publish(post.line(tied=False), regions=[region(tied=False)])
    page = live(visit(post.url, f"token={token}", service_workers="block", ignore_https_errors=True))
    page.route("**/focus.js", large_and_busy)
    with page.expect_response("**/v1/regions"):
        page.reload()
    expect(rows(live(page))).to_have_count(1)
    with page.expect_response("**/v1/incidents?*") as answer:
        page.select_option("#span", "86400")
    assert answer.value.status == 200
