"""Takes a report into memory: reads it with its clock and placement, and weighs what else it could be."""

import math

from soundfix.locate.associate.evidence import ECHO_WINDOW_S, echo_hz, repeat_hz
from soundfix.locate.associate.radio import note_delay
from soundfix.locate.associate.tracks import set_aside
from soundfix.locate.associate.volleys import note_gap, note_rounds
from soundfix.locate.beams import lasting_hz
from soundfix.locate.clutter.clutter_rates import surge_share, weigh_chance
from soundfix.locate.clutter.detectors import is_same_pulse, learn_dead_time, mark_retriggers, settle_reports
from soundfix.locate.clutter.misprints import may_be_misprinted, misprint_hz
from soundfix.locate.clutter.strays import stray_focus
from soundfix.locate.fit.measure import arrival, bearing_odds, note_direction
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import HORIZON_S, LEAST_RETENTION_S, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    expected_between,
    heard_between,
    note_heard,
    serial_at,
    time_at,
)
from soundfix.model.calibration import NO_ROW, has_heading
from soundfix.model.report import HEARTBEAT_KIND

# No detector tells apart more sounds than this. The burst allows for a backlog as long as the horizon.
_MOST_REPORTS_HZ, _LONGEST_BURST = 30.0, 200.0
# An unknown sound is less likely than a known one by this much, because no other array has shown it.
_UNSEEN_SHARE = 0.55
REPEAT_WINDOW_S = 8.0
"""A report may repeat those that its array has made within this time."""
# Near enough to turn an array's error of position into one of time.
_USUAL_SPEED_MPS = 340.0
# A track may have moved since it said when to expect it, so one that seems a little later is asked too.
_ECHO_SLACK_S = 0.1


@kernel
def admit(scene: Scene, memory: Memory, report: Record, clock_row: int, time_s: float) -> int:
    """Remember a report and return its serial, or count why it is turned away and return NOBODY."""
    scratch = memory.scratch
    if report["kind"] == HEARTBEAT_KIND:
        return NOBODY
    is_doubted = may_be_misprinted(memory, report)
    if report["array"] < len(memory.listeners):
        memory.listeners[report["array"]]["unread"] = clock_row == NO_ROW
    if clock_row == NO_ROW:
        scratch["uncovered"] += 1
        return NOBODY
    if not abs(scratch["now_s"] - time_s) <= HORIZON_S:
        scratch["untimely"] += 1
        return NOBODY
    listener, serial = memory.listeners[report["array"]], scratch["last_heard"] + 1
    if not _is_allowed(listener, scratch["now_s"]):
        scratch["flooding"] += 1
        return NOBODY
    heard = at(memory.heard, serial)
    if is_same_pulse(memory, report, time_s):
        scratch["doubled"] += 1
        return NOBODY
    kept_s = scratch["now_s"] - at(memory.reports, serial)["received_s"]
    if heard["serial"] != NOBODY and kept_s < LEAST_RETENTION_S:
        scratch["overloaded"] += 1
        return NOBODY
    set_aside(memory, heard)
    note_delay(scratch, scratch["now_s"] - time_s)
    memory.reports[serial & (len(memory.reports) - 1)] = report
    heard["serial"] = scratch["last_heard"] = serial
    heard["track"], heard["event"], heard["usable"] = NOBODY, NOBODY, True
    settle_reports(scene, memory, listener, time_s)
    heard["stray_focus"] = stray_focus(listener, report) if report["reliability"] > 0 else 1.0
    read(scene, heard, report, clock_row, time_s)
    heard["stray"] = heard["work"] = 0.0
    weigh_chance(scene, memory, heard)
    heard["echo_hz"] = heard["stray_focus"] * _expected_echoes_hz(scene, memory, heard)
    heard["repeat_hz"] = _expected_repeats_hz(memory, heard)
    heard["misprint_hz"] = misprint_hz(scratch, report, time_s) if is_doubted else 0.0
    heard["lasting_hz"] = lasting_hz(scene, memory, heard, NOBODY)
    learn_dead_time(scene.laws, memory, listener, time_s)
    mark_retriggers(scene, memory, heard)
    note_gap(scene, memory, heard)
    note_heard(memory, listener, time_s, serial)
    note_rounds(memory, heard)
    listener["clock_sigma_s"] = math.sqrt(heard["clock_var"] + heard["position_var"] / _USUAL_SPEED_MPS**2)
    return NOBODY if heard["retrigger"] else int(serial)


@kernel
def _is_allowed(listener: Record, now_s: float) -> bool:
    has_reported = listener["newest_s"] > -math.inf
    earned = _MOST_REPORTS_HZ * (now_s - listener["allowance_s"]) if has_reported else _LONGEST_BURST
    listener["allowance"], listener["allowance_s"] = (
        min(listener["allowance"] + earned, _LONGEST_BURST),
        now_s,
    )
    if listener["allowance"] < 1:
        return False
    listener["allowance"] -= 1
    return True


@kernel
def read(scene: Scene, heard: Record, report: Record, clock_row: int, time_s: float) -> None:
    """Fill in all that follows from the calibration."""
    clock, laws = scene.clocks[clock_row], scene.laws
    placement = scene.placements[clock["placement"]]
    heard["array"], heard["placement"], heard["region"] = (
        report["array"],
        clock["placement"],
        placement["region"],
    )
    heard["frame"] = scene.regions[placement["region"]]["frame"]
    heard["kind"], heard["family"] = report["kind"], laws["family"][report["kind"]]
    position = placement["position_m"]
    heard["x_m"], heard["y_m"], heard["z_m"], heard["time_s"] = position[0], position[1], position[2], time_s
    age_s = abs(report["array_time_s"] - clock["reference_array_time_s"])
    drifted_var = (clock["drift_sigma"] * age_s) ** 2 + clock["wander"] ** 2 * age_s**3 / 3
    heard["clock_var"] = clock["offset_sigma_s"] ** 2 + drifted_var
    heard["position_var"], heard["height_var"] = (
        placement["position_sigma_m"] ** 2,
        placement["height_sigma_m"] ** 2,
    )
    heard["range_scale"] = placement["range_scale"]
    heard["aimed"] = report["reliability"] > 0 and has_heading(placement)
    heard["cues"][0], heard["cues"][1] = (
        report["reliability"] if heard["aimed"] else math.nan,
        report["level_db"],
    )
    heard["usual_hz"] = placement["clutter_hz"] * heard["stray_focus"]
    note_direction(laws, heard, report, placement)


@kernel
def _expected_echoes_hz(scene: Scene, memory: Memory, heard: Record) -> float:
    listener, rate_hz = memory.listeners[heard["array"]], 0.0
    time_s = heard["time_s"]
    for place in expected_between(memory, listener, time_s - ECHO_WINDOW_S, time_s + _ECHO_SLACK_S):
        track = at(memory.tracks, serial_at(memory, place))
        if track["serial"] == serial_at(memory, place):
            range_m, arrival_s = arrival(track, heard)
            rate_hz += echo_hz(
                scene.laws, range_m / (track["half_range_m"] * heard["reach"]), time_s - arrival_s
            )
    return rate_hz


@kernel
def _expected_repeats_hz(memory: Memory, heard: Record) -> float:
    """Return the rate of clutter that would be as likely to give this report as its forerunners' sources."""
    listener, rate_hz = memory.listeners[heard["array"]], 0.0
    east, north, from_s = heard["east"], heard["north"], heard["time_s"] - REPEAT_WINDOW_S
    has_surged = listener["surged_s"] >= from_s
    for place in heard_between(memory, listener, from_s, math.inf):
        other = at(memory.heard, serial_at(memory, place))
        if other["retrigger"]:
            continue
        focus = 1.0
        if heard["aimed"] and other["aimed"]:
            other_east, other_north = other["east"], other["north"]
            variance = heard["bearing_var"] + other["bearing_var"]
            q = 2 * (1 - east * other_east - north * other_north) / variance
            focus = bearing_odds(q, variance)
        if has_surged:
            # What a surge repeats is in its own rate.
            focus *= 1 - other["stray"] * surge_share(other)
        rate_hz += repeat_hz(heard["time_s"] - time_at(memory, place)) * focus
    return _UNSEEN_SHARE * rate_hz
