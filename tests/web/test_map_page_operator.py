"""The operator's view on a phone says what has happened, and sends nobody to the wrong place."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import gpxpy
import msgspec
import pytest
from playwright.sync_api import expect

from soundfix.model.calibration import Reason, Refusal, State
from soundfix.site.parts.checkpoint import Checkpoint
from tests.support.web.map_page import PHONE, browser, pixel_at_centre, pytestmark, visit  # noqa: F401
from tests.support.web.map_page_edges import OPERATOR
from tests.support.web.map_page_truth import enter_tie
from tests.support.web.maps import NAMES, Axes, beat, calibration
from tests.support.web.marks_ties_and_kinds import HEADER, command, tied
from tests.support.web.scripted import region, wait_for

# ruff: noqa: F811
FIRST, SECOND = "a1,54.01,-2,8\n", "a2,54.02,-2,8\n"


def upload(page, text):
    expect(page.locator("#tie-form")).to_be_visible()
    page.set_input_files("#tie-file", {"name": "t.csv", "mimeType": "text/csv", "buffer": text.encode()})
    expect(page.locator("#tie-done")).to_contain_text("Saved")


def to_visit(page):
    with page.expect_download() as download:
        page.select_option("#array-export", "gpx to-visit")
    return {each.name: each.description for each in gpxpy.parse(download.value.path().read_text()).waypoints}


def calibrate(node, arrays=(), state=State.SUSPECT, reason=Reason.RESIDUALS):
    beat(node)
    made = calibration(Axes("f1"))
    made.arrays["state"][list(arrays)], made.arrays["reason"][list(arrays)] = state, reason
    node.calibrate(made)


@pytest.mark.parametrize(
    ("own", "others", "said"),
    [
        (FIRST, FIRST, "Nothing was undone"),
        (FIRST, "a1,54.01,-2,3\n", "Nothing was undone"),
        (FIRST + SECOND, FIRST, "Partly undone: this removed a2."),
    ],
    ids=["same", "better", "partly"],
)
def test_undo_leaves_a_fix_that_another_has_entered_too_and_says_so(node, visit, own, others, said):
    crew = node.ask("POST", "/v1/tokens", json.dumps({"role": "admin", "label": "crew"})).json["token"]
    page = visit(node.url, OPERATOR, **PHONE)
    upload(page, HEADER + own)
    assert node.ask("POST", "/v1/ties", HEADER + others, token=crew).status == 200
    page.tap("#tie-undo")
    expect(page.locator("#tie-done")).to_contain_text(said)
    assert (tied(node), node.ask("GET", "/v1/ties").json["to_undo"]) == (["a1"], None)


def test_a_file_that_its_own_author_sent_twice_is_still_undone(node):
    for _ in range(2):
        node.ask("POST", "/v1/ties", HEADER + FIRST)
    assert node.ask("POST", "/v1/ties/undo", "{}").json["ties"] == []


def test_ignored_columns_are_named_and_saved_does_not_stay_above_not_saved(node, visit):
    page = visit(node.url, OPERATOR, **PHONE)
    upload(page, "array,lat,lon,wobble\na1,54.01,-2,8\n")
    expect(page.locator("#tie-done")).to_contain_text("ignored: wobble")
    expect(page.locator("#tie-done")).to_be_in_viewport()
    enter_tie(page, lat="north")
    expect(page.locator("#tie-error")).to_contain_text("Not saved")
    expect(page.locator("#tie-done")).to_be_hidden()


def test_the_file_of_those_to_visit_has_the_arrays_that_are_listed_as_silent(node, visit):
    calibrate(node)
    node.service._replica.ledger.last_heard["received_s"] -= 300
    page = visit(node.url, OPERATOR, **PHONE)
    expect(page.locator("#trouble li")).to_have_count(len(NAMES))
    assert to_visit(page).keys() == set(NAMES)


def test_a_test_sound_that_no_array_can_have_heard_says_why(node, visit):
    calibrate(node)
    (lat, lon), now_s = Axes("f1").degrees(400 + 600j), round(time.time())
    sounds = f"lat,lon,time\n{lat},{lon},{now_s}\n{lon},{lat},{now_s}\n{lat},{lon},{now_s - 365 * 86400}\n"
    assert node.ask("POST", "/v1/test-sounds", sounds).status == 200
    page = visit(node.url, OPERATOR, **PHONE)
    causes = [re.compile("not used: it is dated before"), re.compile("not used: .*swapped")]
    expect(page.locator("#sounds .bad")).to_have_text(causes)
    expect(page.locator("#sounds li")).to_have_count(3)
    assert page.locator("#sound-time").bounding_box()["width"] > 280


def test_the_time_of_a_tap_that_got_no_position_is_not_left_for_a_later_sound(node, visit):
    page = visit(node.url, OPERATOR, permissions=[], **PHONE)
    expect(page.locator("#sound-here")).to_be_visible()
    page.clock.install()
    page.tap("#sound-here")
    expect(page.locator("#sound-error")).to_contain_text("no position")
    page.clock.fast_forward("02:00")
    expect(page.locator("#sound-error")).to_contain_text("was not saved")
    expect(page.locator("#sound-time")).to_have_value("")


def test_an_array_that_may_have_moved_is_given_no_ellipse_and_opens_in_view(node, visit):
    calibrate(node, range(9))
    page = visit(node.url, OPERATOR, **PHONE)
    page.locator("#trouble button").first.tap()
    expect(page.locator("#array-facts")).to_contain_text("Not known, as it may have been moved")
    expect(page.locator("#array-facts")).to_be_in_viewport()
    with ThreadPoolExecutor() as pool:  # The browser's driver has this thread's event loop.
        printed = pool.submit(command, node, "arrays", "a0").result().output
    for said in (to_visit(page)["a0"], printed):
        assert "may have been moved" in said and "within" not in said


def test_no_line_gives_an_ellipse_for_an_array_that_may_have_moved(node):
    calibrate(node, [0])
    assert "ellipse" not in node.ask("GET", "/v1/arrays?state=suspect").json["arrays"][0]
    features = msgspec.json.decode(node.ask("GET", "/v1/arrays?format=geojson").body)["features"]
    shapes = [(each["properties"]["array"], each["properties"]["shape"]) for each in features]
    assert ("a0", "position") in shapes and ("a0", "ellipse") not in shapes and ("a1", "ellipse") in shapes


def test_a_rebooted_array_has_no_ellipse_once_its_reports_do_not_fit_its_place(node):
    beat(node)
    made = calibration(Axes("f1"))
    made.arrays["state"][:3] = State.CALIBRATING, State.SUSPECT, State.CALIBRATING
    made.arrays["reason"][:3], made.arrays["refusal"][0] = Reason.REBOOTED, Refusal.NO_MATCH
    node.calibrate(made)
    lines = {line["array"]: line for line in node.ask("GET", "/v1/arrays").json["arrays"]}
    assert ["ellipse" in lines[f"a{array}"] for array in range(3)] == [False, False, True]


def test_a_tapped_array_does_not_replace_the_name_in_a_half_typed_tie(node, visit):
    calibrate(node, [12])
    page = visit(node.url, OPERATOR, **PHONE)
    page.tap("#trouble button")
    wait_for(lambda: page.tap("#map") or page.input_value("#tie-array") == "a12")
    page.fill("#tie-array", "a3")
    page.fill("#array-search", "a")
    expect(page.locator("#array-name")).to_be_hidden()
    wait_for(lambda: page.tap("#map") or page.is_visible("#array-name"))
    assert page.input_value("#tie-array") == "a3"


def test_dead_arrays_are_not_called_in_use_nor_sent_a_horn(node, visit):
    calibrate(node, range(23), State.UNCONFIRMED, Reason.NONE)
    page = visit(node.url, OPERATOR, **PHONE)
    expect(page.locator("#needs")).to_contain_text("in use")
    node.service._state.put_checkpoint(0, msgspec.msgpack.encode(Checkpoint(unreachable=list(range(23)))))
    expect(page.locator("#needs")).to_contain_text("stopped reporting: 23")
    assert "in use" not in (advice := page.text_content("#needs"))
    assert max(map(int, re.findall(r"heard by about (\d+)", advice))) <= 2


def test_a_region_whose_ties_disagree_says_so_and_what_helps(node, visit):
    node.publish(regions=[msgspec.structs.replace(region(state="unconfirmed"), reason="ties")])
    advice = re.compile("ties disagree.*removes any wrong ties.*The arrays were moved")
    expect(visit(node.url, **PHONE).locator("#degraded")).to_contain_text(advice)


def test_a_start_whose_arrays_have_stopped_is_not_called_still_learning(node, visit):
    beat(node)
    unplaced = region("unplaced", "calibrating", frame=None, tied=False)
    node.publish(regions=[msgspec.structs.replace(unplaced, reason="quiet", bbox_m=None)])
    expect(visit(node.url, **PHONE).locator("#notice")).to_contain_text("has stalled")
