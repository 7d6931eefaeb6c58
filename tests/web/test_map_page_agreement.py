"""What the page shows is what was asked for, and agrees with what it exports."""

import dataclasses
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import gpxpy
import msgspec
import pytest
from playwright.sync_api import expect

from soundfix.model.calibration import Reason, State
from tests.support.web.map_page import PHONE, browser, cut_off, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_edges import OPERATOR
from tests.support.web.map_page_touch import exported
from tests.support.web.maps import GRID_M, NAMES, Axes, beat, calibration
from tests.support.web.marks_ties_and_kinds import command, incident, mark, ties_file
from tests.support.web.scripted import region

# ruff: noqa: F811


@pytest.mark.parametrize("verdict", ["false", "confirmed"])
def test_a_verdict_that_is_taken_back_leaves_another_ranger_s_in_force(node, visit, verdict):
    (line,) = node.publish(node.line(), regions=[region()])
    mark(node, line, "confirmed", token="admin")
    mark(node, line, verdict)
    page = visit(node.url, f"token=viewer&incident={line.incident}", **PHONE)
    expect(page.locator("#take-back")).to_have_text(f"Take back {verdict.title()}")
    page.tap("#take-back")
    expect(page.locator("#marks li")).to_have_count(3)
    expect(page.locator("#verdicts [aria-pressed=true]")).to_have_text("Confirmed")
    assert incident(node, line)["verdict"] == "confirmed"
    # A client that sends the same again, having lost the answer, takes back nothing more.
    mark(node, line, "seen", take_back=True)
    assert incident(node, line)["verdict"] == "confirmed"
    mark(node, line, "seen", token="admin", take_back=True)
    assert incident(node, line)["verdict"] == "seen"


def test_two_rangers_who_take_back_the_same_verdict_end_only_that(node):
    (line,) = node.publish(node.line(), regions=[region()])
    mark(node, line, "confirmed", token="admin")
    known = dict.fromkeys(["Marked-At", "Marks-Known"], str(mark(node, line, "false").json["time"]))
    for token in ("viewer", "admin"):
        body = json.dumps({"verdict": "seen", "take_back": True})
        path = f"/v1/incidents/{line.incident}/mark"
        assert node.ask("PUT", path, body, token=token, headers=known).status == 200
    assert incident(node, line)["verdict"] == "confirmed"


def test_the_summary_exports_what_it_counts_and_renews_its_counts(node, visit):
    old, _ = node.publish(node.line(time=time.time() - 5 * 86400), node.line(), regions=[region()])
    mark(node, old, "false")
    page = visit(node.url, **PHONE)
    page.tap("#summary-open")
    expect(page.locator("#summary-state")).to_contain_text("2 incidents")
    expect(page.locator("#span")).to_be_hidden()
    assert len(exported(page)) == 2
    node.publish(node.line())
    expect(page.locator("#summary-when")).to_contain_text("Counted")
    page.tap("#summary-again")
    expect(page.locator("#summary-state")).to_contain_text("3 incidents")
    page.tap("#summary-open")
    assert len(exported(page)) == 2


def test_a_span_that_cannot_be_loaded_lists_nothing_of_the_last(node, visit):
    node.publish(node.line(), regions=[region()])
    page = visit(node.url, **PHONE)
    expect(rows(page)).to_have_count(1)
    cut_off(page, calls := re.compile("/v1/incidents"))
    page.select_option("#span", "86400")
    expect(page.locator("#count")).to_contain_text("Waiting for the site")
    expect(rows(page)).to_have_count(0)
    page.unroute(calls)
    expect(rows(page)).to_have_count(1, timeout=30_000)


def test_a_row_that_was_followed_live_takes_the_service_s_place(node, visit):
    (first,) = node.publish(node.line(500, time=time.time() - 9), regions=[region()])
    page = visit(node.url, **PHONE)
    expect(rows(page)).to_have_count(1)
    with page.expect_response(re.compile(f"/v1/incidents/{first.incident}$"), timeout=30_000):
        node.publish(node.line(512, incident=first.incident, time=time.time() - 8))
    expect(rows(page)).to_contain_text(f"{incident(node, first)['lon']:.5f}")


def test_those_to_visit_include_moved_and_unheard_arrays_whatever_was_searched_for(node, visit):
    beat(node)
    arrays = (made := calibration(Axes("f1"))).arrays.copy()
    arrays["state"][:2], arrays["reason"][:2] = State.CALIBRATING, (Reason.MOVED, Reason.WEAK_GEOMETRY)
    node.calibrate(dataclasses.replace(made, arrays=arrays))
    node.ask("POST", "/v1/ties", ties_file("new1"))
    page = visit(node.url, OPERATOR, **PHONE)
    page.fill("#array-search", "nothing like this")
    with page.expect_download() as download:
        page.select_option("#array-export", "gpx to-visit")
    waypoints = gpxpy.parse(download.value.path().read_text()).waypoints
    assert {each.name for each in waypoints} == {NAMES[0], "new1"}


def test_the_word_that_arrays_were_moved_holds_for_one_change(node, visit):
    page = visit(node.url, OPERATOR, **PHONE)
    page.check("#tie-moved")
    for name in ("a1", "a2"):
        for field, value in (("array", name), ("lat", f"54.0123{name[1]}"), ("lon", "-2.01234")):
            page.fill(f"#tie-{field}", value)
        page.tap("#tie-add")
        expect(page.locator("#tie-done")).to_have_text(f"Saved: added {name}.")
    assert [bool(tie.get("moved")) for tie in node.ask("GET", "/v1/ties").json["ties"]] == [True, False]


def test_wrong_ties_are_not_called_a_lack_of_sounds(node):
    node.publish(regions=[msgspec.structs.replace(region(state="unconfirmed"), reason="ties")])
    titles = [each["title"] for each in node.ask("GET", "/v1/problems").json["problems"]]
    assert [each for each in titles if "unconfirmed" in each] == [
        "Positions may be wrong: 1 region unconfirmed (the ties disagree, or most arrays were rehung)"
    ]


def test_a_test_sound_says_how_many_arrays_heard_it(node, visit):
    beat(node)
    node.calibrate(calibration(Axes("f1")))
    (lat, lon), now_s = Axes("f1").degrees(400 + 600j), round(time.time())
    nearest = sorted(zip(abs(GRID_M - (400 + 600j)), NAMES, strict=True))[:5]
    heard = {"boot": 1, "seq": 900, "time": now_s, "reliability": 0, "kind": "other"}
    node.ask("POST", "/v1/reports", "\n".join(json.dumps(heard | {"array": name}) for _, name in nearest))
    node.ask("POST", "/v1/test-sounds", f"lat,lon,time\n{lat},{lon},{now_s - 600}\n{lat},{lon},{now_s}\n")
    said = ["not confirmed: perhaps heard by 5 arrays", "not used: no array near it"]
    page = visit(node.url, OPERATOR, **PHONE)
    expect(page.locator("#sounds li")).to_have_text([re.compile(each) for each in said])
    with ThreadPoolExecutor() as pool:  # The browser's driver has this thread's event loop.
        printed = " ".join(pool.submit(command, node, "test-sounds").result().output.split())
    assert all(each in printed for each in said)


@pytest.mark.parametrize("kinds", [("gunshot", "other"), ("chainsaw", "gunshot"), ("gunshot", "chainsaw")])
def test_an_incident_that_is_followed_live_has_the_kind_that_the_service_gives_it(node, visit, kinds):
    node.publish(regions=[region()])
    page = visit(node.url, **PHONE)
    expect(page.locator("#link")).to_have_text("Live")
    # The feed brings other kinds only once they are ticked.
    with page.expect_response(lambda answer: "/v1/feed" in answer.url and "kind=" not in answer.url):
        page.tap("label:has(#other)")
    cut_off(page, re.compile("/v1/incidents"))
    (first,) = node.publish(node.line(500, kind=kinds[0]))
    node.publish(node.line(560, kind=kinds[1], incident=first.incident))
    expect(rows(page)).to_contain_text([f"{incident(node, first)['kind'].title()} ×2"])  # noqa: RUF001
