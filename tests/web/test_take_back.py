"""A take-back ends the verdict that it names, and no other ranger's."""

import json

import pytest

from soundfix.store.ledger.marks import Mark, in_effect
from tests.support.web.marks_ties_and_kinds import incident, mark


def rangers(node, label):
    wish = json.dumps({"role": "viewer", "label": label})
    return [node.ask("POST", "/v1/tokens", wish).json["token"] for _ in range(2)]


@pytest.mark.parametrize("label", ["", "patrol"])
@pytest.mark.parametrize("second", ["false", "confirmed"])
def test_a_take_back_leaves_the_verdict_of_a_ranger_with_the_same_label(node, label, second):
    (line,), (one, other) = node.publish(node.line()), rangers(node, label)
    mark(node, line, "confirmed", token=one)
    mark(node, line, second, token=other)
    mark(node, line, "seen", token=other, take_back=True)
    assert incident(node, line)["verdict"] == "confirmed"


def test_a_take_back_that_names_its_verdict_can_be_repeated_at_any_time(node):
    (line,) = node.publish(node.line())
    mark(node, line, "confirmed", token="admin")
    named = {"take_back": True, "ends": mark(node, line, "false").json["time"]}
    first = mark(node, line, "seen", **named).json
    mark(node, line, "seen", "on my way", token="admin")
    assert mark(node, line, "seen", **named).json == first
    assert mark(node, line, "seen", "my mistake", **named).json["note"] == "my mistake"
    assert incident(node, line)["verdict"] == "confirmed"


def test_a_take_back_that_names_no_verdict_is_refused(node):
    (line,) = node.publish(node.line())
    seen_s, false_s = (mark(node, line, verdict).json["time"] for verdict in ("seen", "false"))
    for wish in ({"take_back": True, "ends": seen_s}, {"take_back": True, "ends": 0}, {"ends": false_s}):
        answer = mark(node, line, "seen", **wish)
        assert answer.status == 400 and "`ends`" in answer.json["error"]
    assert incident(node, line)["verdict"] == "false"


@pytest.mark.parametrize(
    ("label", "token", "is_ended"), [("", None, True), ("", "t1", False), ("Ada", "t1", True)]
)
def test_a_verdict_that_was_stored_without_a_token_is_told_by_its_label(label, token, is_ended):
    old = Mark("i1", "confirmed", "", label, 1.0, "1")
    false = Mark("i1", "false", "", label, 2.0, "1", token=token)
    back = Mark("i1", "seen", "", label, 3.0, "1", ends=2.0, token=token)
    assert (old not in in_effect([old, false, back])) == is_ended
