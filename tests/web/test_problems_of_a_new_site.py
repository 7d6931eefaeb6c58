"""A site that is still not set up, long after its first report, says so among its problems."""

import json
import time

import pytest

from tests.support.web.maps import Axes, adopt, beat
from tests.support.web.marks_ties_and_kinds import ties_file
from tests.support.web.scripted import wait_for


@pytest.fixture
def make_overdue(monkeypatch):
    return lambda: monkeypatch.setattr("soundfix.connectors.problems.LONGEST_MAPPING_S", 0.0)


def titles(node):
    problems = node.ask("GET", "/v1/problems", token="viewer").json["problems"]
    return {each["key"]: each["title"] for each in problems}


def test_tied_arrays_that_have_never_reported_are_a_problem_until_they_do(node, make_overdue):
    beat(node, ["a1"])
    node.ask("POST", "/v1/ties", ties_file("a1", "a2", "a3"))
    assert "unheard" not in titles(node)
    make_overdue()
    wait_for(lambda: "unheard" in titles(node))
    assert titles(node)["unheard"] == "2 arrays tied but never heard from: `soundfix ties` names them"
    beat(node, ["a2", "a3"])
    assert "unheard" not in titles(node)


def test_many_reports_that_make_no_map_are_a_problem_until_there_is_one(node, make_overdue):
    beat(node)
    noise = {"array": "a1", "boot": 1, "time": time.time(), "reliability": 0, "kind": "other"}
    node.ask("POST", "/v1/reports", "\n".join(json.dumps(noise | {"seq": seq}) for seq in range(2, 200)))
    assert "map" not in titles(node)
    make_overdue()
    wait_for(lambda: "made no map" in titles(node).get("map", ""))
    adopt(node, Axes("f1"))
    assert "map" not in titles(node)
