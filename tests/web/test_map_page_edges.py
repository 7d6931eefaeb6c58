"""The page loses nothing that is entered in it, and says nothing that is false."""

import csv
import dataclasses
import json
import re
import time

import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

from soundfix.cluster.errors import Unavailable
from soundfix.model.calibration import CHANGE, Reason
from soundfix.model.kinds import kind_key
from soundfix.model.location import RegionReason
from soundfix.site.parts.checkpoint import Checkpoint
from tests.support.web.map_page import PHONE, browser, pixel_at_centre, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_edges import OPERATOR, PURPLE, RED, notes
from tests.support.web.maps import GRID_M, NAMES, Axes, adopt, beat, calibration, shot
from tests.support.web.marks_ties_and_kinds import incident, mark, tied, ties_file
from tests.support.web.scripted import region, wait_for

# ruff: noqa: F811


@pytest.mark.parametrize("leave", ["Enter", "Tab", "#back"])
def test_a_note_typed_after_a_verdict_is_kept_whatever_a_second_ranger_taps(node, visit, leave):
    (line,) = node.publish(node.line(), regions=[region()])
    first, second = visit(node.url, **PHONE), visit(node.url, "token=admin")
    for page in (first, second):
        rows(page).click()
    first.click("#verdicts [value=confirmed]")
    first.fill("#note", "two men")
    first.click(leave) if leave.startswith("#") else first.press("#note", leave)
    wait_for(lambda: notes(node, line) == ["two men"])
    assert incident(node, line)["mark"]["verdict"] == "confirmed"
    second.click("#verdicts [value=seen]")
    expect(second.locator("#marks")).to_contain_text("Seen")
    assert incident(node, line)["mark"]["verdict"] == "confirmed"
    assert [each["verdict"] for each in incident(node, line)["marks"]] == ["confirmed", "seen", "seen"]
    second.reload()
    expect(second.locator("#marks")).to_contain_text("two men")


def test_a_new_shot_at_a_spot_marked_false_shows(node, visit):
    (first,) = node.publish(node.line(), regions=[region()])
    page = visit(node.url)
    rows(page).click()
    page.click("#verdicts [value=false]")
    expect(page.locator("#facts")).to_contain_text("False")
    page.click("#back")
    expect(rows(page)).to_have_count(0)
    node.publish(node.line(incident=first.incident))
    for _ in range(2):
        expect(rows(page)).to_contain_text(["new since false"])
        page.reload()
    mark(node, first, "false")
    page.reload()
    expect(page.locator("#count")).to_have_text("0 incidents")


def test_the_list_and_its_export_have_the_kinds_that_are_ticked(node, visit):
    labels = ["Gunshot, gunfire", "gun_shot", "Machine gun", "Chainsaws", "other/gunshot", "bird"]
    node.publish(*(node.line(kind=label) for label in labels), regions=[region()])
    page, ticked = visit(node.url), {"gunshot", "chainsaw"}
    for chip in ("chainsaw", "other", "gunshot", "other"):
        page.click(f".chip.{chip}")
        ticked ^= {chip}
        wanted = [each for each in labels if kind_key(each).replace("bird", "other") in ticked]
        expect(rows(page)).to_have_count(len(wanted))
        with page.expect_download() as download:
            page.select_option("#export", "csv")
        with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
            assert [row["kind"] for row in csv.DictReader(file)] == wanted


def test_a_double_click_removes_one_tie_and_undo_brings_it_back(node, visit):
    survey = "array,lat,lon,accuracy_m,alt_m,heading_deg\n" + "".join(
        f"a{n},54.0{n},-2,8,{n},0\n" for n in range(4)
    )
    before = node.ask("PUT", "/v1/ties", survey).json["ties"]
    page = visit(node.url, OPERATOR)
    page.locator("#ties button").first.dblclick(delay=150)
    expect(page.locator("#ties li")).to_have_count(3)
    assert node.ask("GET", "/v1/ties").json["ties"] == before[1:]
    page.click("#tie-undo")
    expect(page.locator("#ties li")).to_have_count(4)
    assert node.ask("GET", "/v1/ties").json["ties"] == before


def test_edits_of_the_ties_cannot_cross(node, visit):
    node.ask("PUT", "/v1/ties", ties_file("a1", "a2", "a3"))
    page, overtaken = visit(node.url, OPERATOR), []

    def overtake(route):
        if route.request.method == "POST" and not overtaken:
            overtaken.append(node.ask("PUT", "/v1/ties", ties_file("a1", "a2", "a3", "a4")))
        route.continue_()

    page.route(re.compile(r"/v1/ties/remove"), overtake)
    expect(page.locator("#ties li")).to_have_count(3)
    page.eval_on_selector_all("#ties button", "(all) => all.slice(0, 2).forEach((each) => each.click())")
    expect(page.locator("#ties li b")).to_have_text(["a3", "a4"])
    assert overtaken
    page.set_input_files(
        "#tie-file", {"name": "t.csv", "mimeType": "text/csv", "buffer": ties_file().encode()}
    )
    expect(page.locator("#tie-error")).to_contain_text("no ties")
    assert tied(node) == ["a3", "a4"]


def test_a_vehicle_is_shown_where_it_was_last_heard(node, visit):
    (first,) = node.publish(node.line(100, 100, sort="moving"), regions=[region()])
    page = visit(node.url)
    expect(rows(page)).to_contain_text(["54.00100"])
    node.publish(node.line(100, 400, sort="moving", incident=first.incident))
    expect(rows(page)).to_contain_text(["54.00400"])


def test_an_incident_that_ages_out_of_the_span_is_not_called_withdrawn(node, visit):
    (line,) = node.publish(node.line(time=time.time() - 1800), regions=[region()])
    page = visit(node.url)
    rows(page).click()
    page.eval_on_selector("#span", "(span) => { span.value = '600'; span.onchange(); }")
    page.wait_for_timeout(1500)
    assert page.text_content("#detail-title") == "Gunshot"
    node.publish(node.line(revises=line, status="retracted"))
    expect(page.locator("#detail-title")).to_have_text("Withdrawn")


def test_after_tying_the_page_moves_to_the_earth_with_its_earlier_incidents(node, visit):
    untied, right = Axes("f1", None, 300, 1.0), Axes("f2")
    beat(node)
    adopt(node, untied)
    node.publish(shot(node, untied))
    page = visit(node.url)
    rows(page).click()
    expect(page.locator("#notice")).to_contain_text("Up is not north")
    adopt(node, right)
    expect(page.locator("#coordinates")).to_have_value("{:.5f}, {:.5f}".format(*right.degrees(400 + 600j)))
    expect(page.locator("#facts")).to_contain_text("first given as x ")
    expect(page.locator("#notice")).to_be_hidden()
    node.publish(node.line(500, 500, frame="f2"))
    wait_for(lambda: np.abs(np.subtract(pixel_at_centre(page), RED)).max() < 20)
    # A small correction leaves the frame its name.
    adopt(node, nudged := dataclasses.replace(right, shift_m=40))
    expect(page.locator("#coordinates")).to_have_value("{:.5f}, {:.5f}".format(*nudged.degrees(400 + 600j)))


def test_silent_arrays_show_and_their_outage_is_on_the_chart_after_a_reload(node, visit):
    beat(node)
    changes = np.zeros(1, CHANGE)
    changes[["array", "what", "time_s", "moved_m"]] = 3, Reason.MOVED, time.time(), 42.0
    node.calibrate(dataclasses.replace(calibration(Axes("f1")), changes=changes))
    page = visit(node.url, OPERATOR)
    expect(page.locator("#figures")).to_contain_text("25/25")
    expect(page.locator("#changes")).to_contain_text(re.compile("a3.*42 m"))
    node.service._state.put_checkpoint(0, msgspec.msgpack.encode(Checkpoint(unreachable=[0, 1])))
    expect(page.locator("#trouble li")).to_contain_text(["a0silent", "a1silent"])
    expect(page.locator("#figures")).to_contain_text("23/25")
    node.service._state.checkpoints = {}
    node.service._replica.ledger.last_heard["received_s"] -= 300
    expect(page.locator("#figures b").first).to_have_text("0/25")
    expect(page.locator("#trouble li")).to_have_count(25)
    for name in NAMES:
        report = {"array": name, "boot": 1, "seq": 2, "time": 0, "kind": "heartbeat"}
        node.ask("POST", "/v1/reports", json.dumps(report))
    page.reload()
    page.click("#tab-operator")
    expect(page.locator("#figures")).to_contain_text("25/25")
    heights = [float(y) for y in re.findall(r",([\d.]+)", page.get_attribute("#progress-line", "d"))]
    assert (heights[0], max(heights), heights[-1]) == (1, 69, 1)


def test_no_node_stays_green_once_the_site_has_lost_its_majority(node, visit, monkeypatch):
    async def cut_off():
        raise Unavailable("no majority")

    page = visit(node.url, OPERATOR)
    expect(page.locator("#nodes .good")).to_have_count(1)
    with monkeypatch.context() as outage:
        outage.setattr(node.service._replica, "barrier", cut_off)
        expect(page.locator("#nodes .good")).to_have_count(0)
        expect(page.locator("#stale")).to_contain_text("majority")
    expect(page.locator("#nodes .good")).to_have_count(1)


def test_a_hole_in_the_site_is_shaded_as_thin(node, visit):
    ring_m = 4000 * np.exp(2j * np.pi * np.arange(len(GRID_M)) / len(GRID_M)) + 500 + 500j
    beat(node)
    node.calibrate(calibration(Axes("f1", None), grid_m=ring_m))
    node.publish(regions=[region(box_m=(-3700, -3700, 4700, 4700), tied=False)])
    page = visit(node.url, OPERATOR)
    wait_for(lambda: np.abs(np.subtract(pixel_at_centre(page)[:3], PURPLE)).max() < 20)


def test_each_reason_for_a_degraded_region_has_words_of_its_own(node, visit):
    page, said = visit(node.url), set()
    for number, reason in enumerate(set(RegionReason) - {RegionReason.UNPLACED}):
        node.publish(regions=[msgspec.structs.replace(region(f"r{number}", "degraded"), reason=reason.value)])
        expect(page.locator("#degraded")).to_contain_text(f"in r{number}.")
        said.add(page.text_content("#degraded").split(" in r")[0])
    assert len(said) == len(RegionReason) - 1 and not any("(" in words for words in said)
