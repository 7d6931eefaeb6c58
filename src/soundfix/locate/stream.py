"""The loop that takes reports one at a time, and meets deadlines between them."""

import math

import numpy as np

from soundfix.locate.associate.drafts import gain_by_joining
from soundfix.locate.associate.events import expire
from soundfix.locate.associate.evidence import place_of_array, window_s
from soundfix.locate.associate.following import take_told
from soundfix.locate.associate.intake import admit, read
from soundfix.locate.associate.search import search
from soundfix.locate.associate.tracks import adopt, check, follow_up, join, move_frame, set_aside
from soundfix.locate.beams import SEED_WAIT_S, next_sweep_s
from soundfix.locate.clutter.clutter_features import note_member
from soundfix.locate.clutter.clutter_rates import clear_strays, note_stray, sum_clutter
from soundfix.locate.coming import fetch_coming
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.ahead import TRACK_LINES, fetch_tracks
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.kernels.reference import by_reference
from soundfix.locate.state.deadlines import pop_deadline
from soundfix.locate.state.memory import LOOK_BACK_S, NOBODY, PROPOSALS_PER_STEP, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    expected_between,
    serial_at,
)
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled, compiled_whole

# A track may have moved this far, in time of travel, since it told its witnesses when to expect it.
_ANNOUNCED_SLACK_S = 0.6


@compiled_whole
def advance(
    scene: Scene, memory: Memory, reports: Table, clock_rows: Ints, times_s: Floats, first: int, now_s: float
) -> int:
    """Take the reports from `first` on, and then the deadlines up to `now_s`.

    Stop early if the proposals need emptying, a sweep is due or the rings want room. Return the next report
    to take, or one more than their number when all is done.
    """
    return _advance(by_reference(scene), by_reference(memory), reports, clock_rows, times_s, first, now_s)


@kernel
def _advance(
    scene: Scene, memory: Memory, reports: Table, clock_rows: Ints, times_s: Floats, first: int, now_s: float
) -> int:
    scratch, index = memory.scratch, first
    while scratch["num_proposed"] + PROPOSALS_PER_STEP <= len(memory.proposed):
        next_s = reports[index]["received_s"] if index < len(reports) else now_s
        if _is_line_due(memory, reports, index):
            take_told(scene, memory, memory.told[scratch["next_told"]])
            scratch["next_told"] += 1
        elif scratch["num_deadlines"] and memory.deadlines[0]["due_s"] <= min(next_s, scratch["sweep_s"]):
            scratch["now_s"] = max(scratch["now_s"], memory.deadlines[0]["due_s"])
            serial = pop_deadline(memory)
            if serial < 0:
                expire(memory, -serial)
            elif at(memory.tracks, serial)["serial"] == serial:
                check(scene, memory, at(memory.tracks, serial))
        elif scratch["sweep_s"] <= next_s and scratch["sweep_s"] < math.inf:
            scratch["now_s"] = max(scratch["now_s"], scratch["sweep_s"])
            break
        elif index < len(reports):
            scratch["now_s"] = max(scratch["now_s"], next_s)
            scratch["wants_room"] = _wants_room(memory)
            if scratch["wants_room"]:
                break
            fetch_coming(scene, memory, reports, clock_rows, times_s, index)
            serial = admit(scene, memory, reports[index], clock_rows[index], times_s[index])
            if serial != NOBODY:
                _explain(scene, memory, at(memory.heard, serial))
                scratch["sweep_s"] = min(scratch["sweep_s"], next_sweep_s(scratch["now_s"] + SEED_WAIT_S))
            index += 1
        else:
            return index + 1
    return index


@kernel
def _wants_room(memory: Memory) -> bool:
    """Return whether the rings should grow before the next report takes the slot of an earlier one."""
    serial = memory.scratch["last_heard"] + 1
    if len(memory.heard) >= memory.scratch["most_reports"] or at(memory.heard, serial)["serial"] == NOBODY:
        return False
    return bool(at(memory.reports, serial)["received_s"] > memory.scratch["now_s"] - LOOK_BACK_S)


@kernel
def _is_line_due(memory: Memory, reports: Table, index: int) -> bool:
    """Return whether a line that the locator has been told of comes before the report at `index`."""
    if memory.scratch["next_told"] == len(memory.told):
        return False
    after_id = memory.told[memory.scratch["next_told"]]["after_id"]
    return bool(index == len(reports) or after_id < reports[index]["id"])


@kernel
def _explain(scene: Scene, memory: Memory, heard: Record) -> None:
    """Give a new report to the track that explains it best; failing a firm one, look for a new sound."""
    serial, gain = _best_track(scene, memory, heard)
    track = at(memory.tracks, serial)
    changed = serial != NOBODY and join(scene, memory, track, heard, gain)
    if serial == NOBODY:
        note_stray(scene, memory, heard)
    else:
        note_member(memory, heard)
    if memory.scratch["following"]:
        return
    if gain < scene.options["firm_odds"] and heard["usable"] and search(scene, memory, heard):
        if memory.drafts[1]["odds"] >= scene.options["publish_odds"]:
            clear_strays(memory, memory.drafts[1])
        adopt(scene, memory, memory.drafts[1])
    if changed and track["serial"] == serial:
        follow_up(scene, memory, track, heard)


@kernel
def _best_track(scene: Scene, memory: Memory, heard: Record) -> tuple[int, float]:
    listener, time_s = memory.listeners[heard["array"]], heard["time_s"]
    best, best_gain, best_surplus = NOBODY, 0.0, 0.0
    span_s = _ANNOUNCED_SLACK_S + 8 * listener["clock_sigma_s"]
    places = expected_between(memory, listener, time_s - span_s, time_s + span_s)
    fetch_tracks(memory, places)
    for place in places:
        serial = serial_at(memory, place)
        track = at(memory.tracks, serial)
        if track["serial"] != serial or track["frame"] != heard["frame"]:
            continue
        if abs(arrival(track, heard)[1] - time_s) > window_s(track, listener):
            continue
        fetch(track, TRACK_LINES)
        gain = gain_by_joining(scene.laws, track, heard)
        surplus = gain - scene.options["join_odds"]
        if not surplus > best_surplus:
            continue
        rival = place_of_array(memory, track, heard["array"])
        if rival < track["count"]:
            surplus = min(surplus, gain - track["gains"][rival])
        if surplus > best_surplus:
            best, best_gain, best_surplus = serial, gain, surplus
    return best, best_gain


@compiled
def follow_rows(records: Table, placement_rows: Ints, placements: Table, steady: Mask) -> Ints:
    """Give reports, tracks or runs their placements' new rows and regions. Return those of unsteady arrays.

    One whose placement has gone gets the first, so that no kernel reads beyond a table.
    """
    unsteady, count = np.empty(len(records), np.int64), 0
    for slot in range(len(records)):
        record = records[slot]
        if record["serial"] != NOBODY:
            row = placement_rows[record["placement"]] if len(placement_rows) else NO_ROW
            record["placement"], record["region"] = max(row, 0), placements[row]["region"] if row >= 0 else 0
            unsteady[count] = slot
            count += row == NO_ROW or not steady[placements[row]["array"]]
    return unsteady[:count]


@compiled_whole
def read_again(scene: Scene, memory: Memory, slots: Ints, clock_rows: Ints, times_s: Floats) -> None:
    """Read the reports in these slots with a new calibration, and set aside any with no clock."""
    _read_again(by_reference(scene), by_reference(memory), slots, clock_rows, times_s)


@kernel
def _read_again(scene: Scene, memory: Memory, slots: Ints, clock_rows: Ints, times_s: Floats) -> None:
    for index in range(len(slots)):
        heard = memory.heard[slots[index]]
        if clock_rows[index] == NO_ROW:
            set_aside(memory, heard)
        else:
            read(scene, heard, memory.reports[slots[index]], clock_rows[index], times_s[index])
            sum_clutter(scene.laws, heard)
    for slot in slots:
        heard = memory.heard[slot]
        if heard["track"] != NOBODY:
            track = at(memory.tracks, heard["track"])
            track["region"], track["placement"] = heard["region"], heard["placement"]
            if track["frame"] != heard["frame"] and track["members"][0] == heard["serial"]:
                move_frame(scene, memory, track, heard["frame"])
            elif heard["frame"] != at(memory.heard, track["members"][0])["frame"]:
                set_aside(memory, heard)
