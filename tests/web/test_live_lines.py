"""An operator can see which arrays have fallen silent, whether or not they have places."""

import json

import msgspec
import numpy as np

from soundfix.site.parts.checkpoint import Checkpoint
from tests.support.web.maps import NAMES, Axes, beat, calibration


def live(node):
    lines = map(json.loads, node.ask("GET", "/v1/calibration?live=true").body.splitlines())
    return {line["array"]: line for line in lines}


def judge(node, unreachable, overdue):
    bits = np.packbits(np.isin(np.arange(len(NAMES)), overdue)).tobytes()
    node.service._state.put_checkpoint(
        0, msgspec.msgpack.encode(Checkpoint(unreachable=unreachable, overdue=bits))
    )


def test_silent_arrays_are_listed_with_when_they_were_last_heard_before_there_is_any_map(node):
    beat(node)
    judge(node, [0], range(1, len(NAMES) - 2))
    lines = live(node)
    assert [lines[name]["state"] for name in NAMES] == ["silent", *["unconfirmed"] * 22, *["calibrating"] * 2]
    heard_s = {name: lines[name]["last_heard"] for name in NAMES[:-2]}
    assert node.ask("GET", "/v1/condition").json["silent"] == heard_s
    assert node.ask("GET", "/v1/calibration").body == b""


def test_a_calibrated_array_that_is_overdue_is_not_working_and_its_epoch_does_not_change(node):
    beat(node)
    node.calibrate(calibration(Axes("f1")))
    stored = node.ask("GET", "/v1/calibration").body
    judge(node, [], range(1, len(NAMES)))
    lines = live(node)
    assert lines[NAMES[0]]["state"] == "calibrated"
    assert {(lines[name]["state"], lines[name]["reason"]) for name in NAMES[1:]} == {("unconfirmed", "quiet")}
    assert all("x" in line for line in lines.values())
    assert node.ask("GET", "/v1/condition").json["working"] == 1
    assert node.ask("GET", "/v1/calibration").body == stored
    assert node.ask("GET", "/v1/calibration?live=true&epoch=1").status == 400


def test_a_tied_array_is_at_its_tie_at_once_until_it_has_a_place(node):
    beat(node)
    ties = f"array,lat,lon,time\n{NAMES[0]},54.2,-2,1700000000\n{NAMES[0]},54.1,-2,\nboxed,54.3,-2,"
    node.ask("POST", "/v1/ties", ties)
    lines = live(node)
    assert [(lines[name]["lat"], lines[name]["reason"]) for name in (NAMES[0], "boxed")] == [
        (54.2, "unlinked"),
        (54.3, "unheard"),
    ]
    assert lines["boxed"]["at_tie"] and 15 < lines["boxed"]["ellipse"]["semi_major_m"] < 20
    assert "lat" not in lines[NAMES[1]]
    node.calibrate(calibration(Axes("f1")))
    assert "x" in (line := live(node)[NAMES[0]]) and "at_tie" not in line
