"""Nothing that a ranger or an operator has entered is lost, and no filter hides what it should show."""

import asyncio
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import gpxpy
import pytest

from soundfix.model.tie import Tie
from soundfix.store.ledger.fix_sets import Register
from tests.support.web.marks_ties_and_kinds import (
    HEADER,
    command,
    exported,
    incident,
    mark,
    store_as_an_earlier_release,
    tied,
    ties_file,
)
from tests.support.web.scripted import region


def test_every_mark_is_kept_with_that_of_an_earlier_release(node):
    (line,) = node.publish(node.line())
    old = {"incident": line.incident, "verdict": "seen", "note": "old", "by": "post", "time": time.time()}
    store_as_an_earlier_release(node, f"mark/{line.incident}", old)
    assert incident(node, line)["mark"] == old
    notes = [f"note {number}" for number in range(12)]
    with ThreadPoolExecutor(len(notes)) as rangers:
        answers = list(rangers.map(lambda note: mark(node, line, "confirmed", note).json, notes))
    last = mark(node, line, "false").json
    assert mark(node, line, "false").json == last, "a request that is sent again is one mark"
    found = incident(node, line)
    assert (found["marks"][0], found["marks"][-1], found["mark"]) == (old, last, last)
    assert sorted(map(str, found["marks"][1:-1])) == sorted(map(str, answers))
    assert node.ask("GET", "/v1/marks").json["marks"] == found["marks"]


def test_a_mark_covers_only_the_sounds_that_came_before_it(node):
    (first,) = node.publish(node.line())
    mark(node, first, "false", "a backfire")
    node.publish(node.line(501, 500, revises=first))
    assert incident(node, first)["mark"]["verdict"] == exported(node)[0]["verdict"] == "false"
    seen = incident(node, first)["cursor"]
    # Its reports came late, so the second shot is the older by the clock.
    node.publish(node.line(incident=first.incident, time=first.time - 5))
    assert "mark" not in incident(node, first)
    (row,) = exported(node)
    assert row["verdict"] == "" and "a backfire" in row["marks"]
    mark(node, first, "false", "from a page that is behind", cursor=seen)
    assert "mark" not in incident(node, first)
    mark(node, first, "confirmed")
    assert incident(node, first)["mark"]["verdict"] == "confirmed"


def test_a_mark_of_an_earlier_release_does_not_hide_a_later_shot(node):
    (first,) = node.publish(node.line(time=1000.0))
    old = {"incident": first.incident, "verdict": "false", "note": "", "by": "", "time": 1010.0}
    store_as_an_earlier_release(node, f"mark/{first.incident}", old)
    node.publish(node.line(incident=first.incident, time=1020.0))
    assert (incident(node, first).get("mark"), incident(node, first)["marks"]) == (None, [old])


def test_a_mark_of_an_earlier_release_does_not_return_once_it_is_overruled(node):
    (first,) = node.publish(node.line(time=1000.0))
    old = {"incident": first.incident, "verdict": "false", "note": "", "by": "", "time": 1010.0}
    store_as_an_earlier_release(node, f"mark/{first.incident}", old)
    mark(node, first, "confirmed")
    node.publish(node.line(incident=first.incident, time=995.0))
    assert "mark" not in incident(node, first)


@pytest.mark.parametrize("form", ["csv", "gpx", "geojson"])
def test_marked_incidents_are_exported_with_every_note(node, form):
    (line,) = node.publish(node.line(), regions=[region()])
    mark(node, line, "confirmed", "two men & a <dog>")
    mark(node, line, "seen", token="admin")
    answer = node.ask("GET", f"/v1/incidents?format={form}")
    assert answer.status == 200
    text = answer.body.decode("utf-8-sig")
    text = gpxpy.parse(text).waypoints[0].description if form == "gpx" else text
    assert "two men & a <dog>" in text and "seen by first admin token" in text


def test_kinds_match_however_they_are_spelt(node):
    labels = ["gunshot", "Gunshot, gunfire", "Chainsaw", "Bird vocalization, bird call", "ÉLÉPHANT"]
    lines = node.publish(*(node.line(kind=label) for label in labels))
    for query, wanted in (
        ("Gunshot", labels[:2]),
        ("gunfire,CHAINSAW", labels[:3]),
        ("Bird+vocalization,+bird+call", labels[3:4]),
        ("%EF%BD%87unshot", labels[:2]),
        ("e%CC%81le%CC%81phant", labels[4:]),
        ("%C3%A9l%C3%A9phant", labels[4:]),
    ):
        assert [
            each["kind"] for each in node.follow(f"after=0&keepalive=0.2&kind={query}").until(lines[-1])
        ] == wanted
        for what in ("events", "incidents"):
            assert [each["kind"] for each in node.ask("GET", f"/v1/{what}?kind={query}").json[what]] == wanted
    assert [row["kind"] for row in exported(node, "except_kind=gunshot")] == labels[2:]
    assert len(command(node, "export", "events", "--kind", "Gunshot").stdout.splitlines()) == 3


def test_emptying_the_ties_must_be_meant(node):
    node.ask("PUT", "/v1/ties", ties_file("a1", "a2"))
    assert node.ask("PUT", "/v1/ties", HEADER).status == 400
    assert "--clear" in command(node, "ties", "--replace", "-", input=HEADER).output
    assert tied(node) == ["a1", "a2"]
    assert "a1, a2" in command(node, "ties", "--clear").output
    assert tied(node) == []
    command(node, "ties", "--undo")
    assert tied(node) == ["a1", "a2"]


@pytest.mark.parametrize(("path", "newest"), [("events", "may_repeat"), ("incidents", "possible_repeats")])
def test_a_csv_export_s_newest_column_is_its_last(node, path, newest):
    node.publish(node.line())
    header = node.ask("GET", f"/v1/{path}?format=csv").body.decode("utf-8-sig").splitlines()[0].split(",")
    assert [header.pop(), header.pop()] == ["source_db", "confidence"]
    assert path == "events" or header.pop() == "unlocated_events"
    assert header[-7:-2] == ["as_published_y", "as_published_z", "time_earliest", "time_latest", newest]
    assert header[-2:] == ["may_be", "steady_link_assumed"]


def test_undo_goes_back_one_change_at_a_time_to_the_ties_of_an_earlier_release(node):
    store_as_an_earlier_release(node, "ties", [{"array": "a0", "lat": 54.0, "lon": -2.0, "accuracy_m": 8.0}])
    sets = [["a0"], ["a1"], ["a1", "a2"], ["a1"]]
    for names in sets[1:]:
        assert command(node, "ties", "--replace", "-", input=ties_file(*names)).exit_code == 0
    for names in sets[-2::-1]:
        assert command(node, "ties", "--undo").exit_code == 0
        assert tied(node) == names
    assert "no earlier set" in command(node, "ties", "--undo").output
    rows = [line.split() for line in command(node, "ties", "--history").output.splitlines()[1:]]
    assert [row[0] for row in rows] == list("7654321")
    assert rows[4][2:] == ["first", "admin", "token", "2", "a2"]
    command(node, "ties", "--restore", "3")
    assert tied(node) == ["a1", "a2"]
    assert "no set of ties" in command(node, "ties", "--restore", "99").output


def test_undo_leaves_the_ties_of_another_token_with_the_same_label(node):
    north, south = (node.ask("POST", "/v1/tokens", '{"role":"admin"}').json["token"] for _ in range(2))
    for secret, names in (north, ["a0", "a1"]), (south, ["a1", "a2"]):
        rows = "".join(f"{name},54.00{name[1]},-2.0,8\n" for name in names)
        assert node.ask("POST", "/v1/ties", HEADER + rows, token=secret).status == 200
    assert node.ask("POST", "/v1/ties/undo", "{}", token=north).status == 200
    assert tied(node) == ["a1", "a2"]


def test_a_renewed_token_does_not_undo_past_its_forerunner_s_change(node):
    old, new = (node.ask("POST", "/v1/tokens", '{"role":"admin","label":"crew"}').json["token"] for _ in "ab")
    survey = node.service.ties.replace([Tie("a0", 54.0, -2.0, 8.0)], "crew")  # 0.6.0 kept only the label.
    asyncio.run_coroutine_threadsafe(survey, node._loop).result()
    assert node.ask("POST", "/v1/ties", HEADER + "a1,54.001,-2.0,8\n", token=old).status == 200
    assert node.ask("POST", "/v1/ties/undo", "{}", token=new).status == 400
    assert tied(node) == ["a0", "a1"]


def test_of_edits_made_from_one_version_only_one_is_taken(node):
    version = node.ask("PUT", "/v1/ties", ties_file("a0")).json["version"]
    names = [f"a{number}" for number in range(1, 9)]

    def add(name):
        return node.ask("PUT", f"/v1/ties?if_version={version}", ties_file("a0", name)).status

    with ThreadPoolExecutor(len(names)) as operators:
        statuses = list(operators.map(add, names))
    assert sorted(statuses) == [200] + [409] * 7
    winner = names[statuses.index(200)]
    assert add(winner) == 200, "a request that is sent again has already been done"
    history = node.ask("GET", "/v1/ties/history").json["sets"]
    assert [[tie["array"] for tie in each["ties"]] for each in history] == [["a0", winner], ["a0"], []]


@pytest.mark.parametrize("header", ["Marked-At", "Marks-Known"])
@pytest.mark.parametrize("text", ["1799149999310", "nan", "inf", "noon"])
def test_a_mark_s_times_must_be_in_seconds(node, header, text):
    (line,) = node.publish(node.line())
    path, headers = f"/v1/incidents/{line.incident}/mark", {"Marked-At": "1799149999", header: text}
    refused = node.ask("PUT", path, '{"verdict":"false"}', headers=headers)
    assert (refused.status, "in seconds" in refused.json["error"]) == (400, True)


def test_an_undo_that_another_change_overtakes_still_finds_its_set(node, monkeypatch):
    version = node.ask("POST", "/v1/ties", ties_file("a1")).json["version"]
    others, kept = [], Register.kept

    def overtaken(self, settings, wanted):
        """The set in force is replaced between the look for its copy and the look at the present one."""
        if others or threading.current_thread() is node._thread:
            return kept(self, settings, wanted)
        others.append("a2")
        node.ask("POST", "/v1/ties", ties_file(*others))
        return None

    monkeypatch.setattr(Register, "kept", overtaken)
    assert node.ask("POST", "/v1/ties/undo", json.dumps({"version": version})).status == 200
    assert tied(node) == others == ["a2"]
