"""Several crews enter ties and test sounds at once, by command and from a phone, and none is lost."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from tests.support.web.map_page import CHROMIUM, PHONE, browser, visit  # noqa: F401
from tests.support.web.marks_ties_and_kinds import (
    HEADER,
    command,
    store_as_an_earlier_release,
    tied,
    ties_file,
)

OPERATOR = "token=admin&view=operator"
in_a_browser = pytest.mark.skipif(not CHROMIUM, reason="needs Chromium")


def add(node, text, query="", token="admin"):
    answer = node.ask("POST", f"/v1/ties?{query}", text, token=token)
    assert answer.status == 200, answer.body
    return answer.json


def another_admin(node):
    return node.ask("POST", "/v1/tokens", json.dumps({"role": "admin", "label": "crew two"})).json["token"]


def sounds(node):
    return node.ask("GET", "/v1/test-sounds").json["test_sounds"]


def test_an_upload_says_in_words_where_on_earth_its_ties_lie(node):
    said = command(node, "ties", "-", input="array,lat,lon\na1,-3.1,60.02\na2,-3.102,60.021\n").output
    assert "3.10° south of the equator and 60.02° east of Greenwich" in said


def test_one_crew_s_file_adds_to_another_s_and_a_file_sent_twice_adds_nothing(node):
    assert "Added: a1, a2." in command(node, "ties", "-", input=ties_file("a1", "a2")).output
    assert "Added: a3." in command(node, "ties", "-", input=ties_file("a2", "a3")).output
    assert "Nothing changed" in command(node, "ties", "-", input=ties_file("a1")).output
    assert tied(node) == ["a1", "a2", "a3"]
    assert "Removed or changed: a2." in command(node, "ties", "--remove", "a2").output
    assert "a2 has no tie" in command(node, "ties", "--remove", "a2").output
    assert tied(node) == ["a1", "a3"]


def test_files_that_are_added_at_the_same_moment_are_all_kept(node):
    names = [f"a{number}" for number in range(8)]
    with ThreadPoolExecutor(len(names)) as crews:
        list(crews.map(lambda name: add(node, ties_file(name)), names))
    assert sorted(tied(node)) == names


def test_an_undo_takes_back_its_own_author_s_changes_and_leaves_another_s(node):
    other = another_admin(node)
    for name, token in ("a1", "admin"), ("a2", "admin"), ("b3", other), ("a4", "admin"), ("b5", other):
        add(node, ties_file(name), token=token)
    node.ask("POST", "/v1/ties/undo", "{}", token=other)
    for name, left in ("a4", ["a1", "a2", "b3"]), ("a2", ["a1", "b3"]), ("a1", ["b3"]):
        assert f"Removed or changed: {name}." in command(node, "ties", "--undo").output
        assert tied(node) == left
    assert "no earlier set" in command(node, "ties", "--undo").output
    assert node.ask("POST", "/v1/ties/undo", "{}", token=other).json["ties"] == []


def test_an_undo_of_what_a_later_set_has_replaced_makes_no_version(node):
    add(node, ties_file("a1"))
    replaced = add(node, ties_file("a2"))["version"]
    last = node.ask("PUT", "/v1/ties", ties_file("a1", "b3"), token=another_admin(node)).json["version"]
    answer = node.ask("POST", "/v1/ties/undo", json.dumps({"version": replaced})).json
    assert (answer["version"], answer["changed"], answer["to_undo"]["added"]) == (last, False, ["a1"])
    assert "Removed or changed: a1." in command(node, "ties", "--undo").output
    assert tied(node) == ["b3"]


@pytest.mark.parametrize("wrong", ["-2.47,54.31", "54.31,2.47"], ids=["swapped", "sign dropped"])
def test_a_right_tie_is_taken_after_wrong_ones_and_replaces_only_its_own(node, wrong):
    add(node, HEADER + "".join(f"a{number},{wrong},8\n" for number in range(3)))
    answer = add(node, HEADER + "a1,54.31,-2.47,8\na9,54.32,-2.47,8")
    assert (answer["change"]["added"], answer["change"]["removed"]) == (["a1", "a9"], ["a1"])
    assert [tie["lon"] == -2.47 for tie in answer["ties"]] == [False, True, False, True]


def test_a_second_fix_of_an_array_is_kept_beside_the_first(node):
    add(node, HEADER + "a1,54.31,-2.47,8")
    assert len(add(node, HEADER + "a1,54.3101,-2.47,8")["ties"]) == 2


def test_the_word_that_arrays_were_moved_can_be_given_afterwards(node):
    dated = "array,lat,lon,time\na1,54.31,-2.47,1799150000\na2,54.32,-2.47,\n"
    add(node, dated)
    for _ in range(2):
        assert command(node, "ties", "--moved", "-", input=dated).exit_code == 0
    one, two = add(node, dated)["ties"]
    assert (one["moved"], one["time"], two["moved"]) == (True, 1799150000, True) and two["time"]


def test_a_reserve_s_ties_are_taken_and_one_more_costs_the_log_little(node):
    count, settings = 260_000, node.service._replica.ledger.settings
    rows = "".join(
        f"a{n},{-24 + n // 500 * 0.0025:.6f},{31 + n % 500 * 0.0027:.6f},8\n" for n in range(count)
    )
    assert add(node, HEADER + rows, "limit=0")["num_ties"] == count
    before = set(settings)
    answer = add(node, HEADER + "new,-24,31,8", "limit=2")
    assert [tie["array"] for tie in answer["ties"]] == [f"a{count - 1}", "new"]
    middle = node.ask("GET", "/v1/ties?array=a130000").json["ties"]
    node.ask("POST", "/v1/ties/remove?limit=0", json.dumps({"ties": middle}))
    assert sum(len(settings[key].value) for key in settings.keys() - before) < 200_000
    assert tied(node) == [*(f"a{n}" for n in range(count) if n != 130_000), "new"]
    history = node.ask("GET", "/v1/ties/history?limit=0").json["sets"]
    assert [each["change"]["removed"] for each in history] == [["a130000"], [], [], []]


def test_the_largest_set_of_an_earlier_release_is_added_to_and_brought_back(node):
    old = [{"array": f"{n:064}", "lat": 54 + n / 1e5, "lon": -2.0, "accuracy_m": 8.0} for n in range(5000)]
    store_as_an_earlier_release(node, "ties", old)
    assert add(node, ties_file("a1"))["num_ties"] == 5001
    command(node, "ties", "--restore", "1")
    assert tied(node) == [tie["array"] for tie in old]


def test_test_sounds_are_entered_listed_and_removed_by_command(node):
    file = "lat,lon,accuracy_m,time\n54.31,-2.47,6,2023-01-05T10:00:00Z\n"
    for _ in range(2):
        assert command(node, "test-sounds", "-", input=file).exit_code == 0
    assert command(node, "test-sounds", "--lat", "54°19.2'N", "--lon", "-2,46").exit_code == 0
    assert [(each["lat"], each["lon"], each["accuracy_m"]) for each in sounds(node)] == [
        (54.31, -2.47, 6),
        (54.32, -2.46, 10),
    ]
    first = command(node, "test-sounds").output.splitlines()[1].split()[0]
    assert "Removed the test sound at 54.31" in command(node, "test-sounds", "--remove", first).output
    assert "no test sound has the time" in command(node, "test-sounds", "--remove", first).output
    (left,) = sounds(node)
    assert abs(left["time"] - time.time()) < 600


def test_a_test_sound_that_is_yet_to_come_or_is_a_viewer_s_is_refused(node):
    file = "lat,lon,time\n54,-2,{}"
    assert "zone" in node.ask("POST", "/v1/test-sounds", file.format(time.time() + 3600)).json["error"]
    assert node.ask("POST", "/v1/test-sounds", file.format(time.time()), token="viewer").status == 403
    assert sounds(node) == []


@in_a_browser
def test_no_button_moves_as_the_panel_fills(node, visit):  # noqa: F811
    add(node, ties_file("a1", "a2", "a3"))
    page = visit(node.url, "token=admin", **PHONE)
    page.route("**/v1/overlay", lambda _: None)  # The answer is held back.
    with page.expect_request("**/v1/overlay"):
        page.tap("#tab-operator")
    expect(page.locator("#loading")).to_be_visible()
    buttons = page.locator("#operator form button:visible")
    tops = "all => Object.fromEntries(all.map((each) => [each.id, each.getBoundingClientRect().top]))"
    before = buttons.evaluate_all(tops)
    page.unroute_all()
    expect(page.locator("#ties li")).to_have_count(3)
    after = buttons.evaluate_all(tops)
    assert "sound-here" in after and before.items() <= after.items()


@in_a_browser
def test_a_phone_enters_a_test_sound_and_a_tie_at_its_own_position(node, visit):  # noqa: F811
    place = {"latitude": 54.31, "longitude": -2.47, "accuracy": 6.2}
    page = visit(node.url, OPERATOR, geolocation=place, permissions=["geolocation"], **PHONE)
    page.tap("#sound-here")
    expect(page.locator("#sounds li")).to_contain_text(["54.31000, -2.47000 ±7 m"])
    assert abs(sounds(node)[0]["time"] - time.time()) < 600
    page.fill("#tie-array", "a1")
    page.tap("#tie-here")
    expect(page.locator("#tie-lat")).to_have_value("54.3100000")
    page.tap("#tie-add")
    expect(page.locator("#tie-done")).to_have_text("Saved: added a1.")
    page.tap("#sounds button")
    expect(page.locator("#sounds li")).to_have_count(0)
    assert sounds(node) == []


@in_a_browser
def test_a_phone_that_gives_no_position_says_so_and_keeps_the_time_of_the_tap(node, visit):  # noqa: F811
    page = visit(node.url, OPERATOR, permissions=[], **PHONE)
    page.tap("#sound-here")
    expect(page.locator("#sound-error")).to_contain_text("no position")
    assert page.input_value("#sound-time") and sounds(node) == []


@in_a_browser
def test_the_page_takes_a_right_tie_after_swapped_ones(node, visit):  # noqa: F811
    add(node, HEADER + "a1,-2,54.01,8\na2,-2,54.02,8\na3,-2,54.03,8")
    page = visit(node.url, OPERATOR, **PHONE)
    for field, value in ("array", "a1"), ("lat", "54.01"), ("lon", "-2"):
        page.fill(f"#tie-{field}", value)
    page.tap("#tie-add")
    expect(page.locator("#tie-done")).to_have_text("Saved: added a1; removed a1.")
    assert [tie["lat"] for tie in node.ask("GET", "/v1/ties").json["ties"]] == [54.01, -2, -2]


@in_a_browser
def test_the_page_removes_one_of_two_like_rows(node, visit):  # noqa: F811
    node.ask("PUT", "/v1/ties", ties_file("a1", "a1", "a2"))
    page = visit(node.url, OPERATOR, **PHONE)
    page.locator("#ties button").first.tap()
    expect(page.locator("#tie-done")).to_have_text("Saved: removed a1.")
    expect(page.locator("#ties li b")).to_have_text(["a1", "a2"])
    assert tied(node) == ["a1", "a2"]


@in_a_browser
def test_neither_an_upload_nor_an_undo_loses_a_tie_that_another_page_added(node, visit):  # noqa: F811
    page = visit(node.url, OPERATOR, **PHONE)
    add(node, ties_file("b1"))
    file = {"name": "t.csv", "mimeType": "text/csv", "buffer": ties_file("a2", "a3").encode()}
    page.set_input_files("#tie-file", file)
    expect(page.locator("#tie-undo")).to_have_text("Undo: added a2, a3")
    add(node, ties_file("b4"))
    expect(page.locator("#ties li b")).to_have_text(["b1", "a2", "a3", "b4"])
    page.tap("#tie-undo")
    expect(page.locator("#tie-done")).to_have_text("Undone: added a2, a3.")
    assert tied(node) == ["b1", "b4"]


@in_a_browser
def test_the_page_says_that_the_arrays_were_moved(node, visit):  # noqa: F811
    page = visit(node.url, OPERATOR, **PHONE)
    expect(page.locator("#tie-moved")).to_have_css("opacity", "1")
    page.check("#tie-moved")
    page.set_input_files(
        "#tie-file", {"name": "t.csv", "mimeType": "text/csv", "buffer": ties_file("a1").encode()}
    )
    expect(page.locator("#tie-done")).to_have_text("Saved: added a1.")
    assert node.ask("GET", "/v1/ties").json["ties"][0]["moved"]
