"""Grows a plain sound from each free report and a neighbour's, and weighs it against chance."""

import math

import numpy as np

from soundfix.calibrate.tracking.plain_fit import (
    DOF,
    HEARD,
    NEIGHBOURS,
    SOURCE,
    Laws,
    angle_rows,
    begin_sound,
    density,
    fit_sound,
    law_at,
    measure,
    path_to,
    spread,
    take_reports,
    time_row,
)
from soundfix.locate.batch import SOUND
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled_whole, inlined
from soundfix.model.measurement import (
    likeliest_direction,
    read_direction,
)
from soundfix.model.noise import RELIABILITY_KNOTS
from soundfix.model.report import MAX_KINDS
from soundfix.model.vectors import between, dot, top_of, turned, vector

# An array that stood nearer to a sound than its hearers did on average, and was reporting at that moment.
MISS = np.dtype([("sound", "i8"), ("array", "i8")])

_PARTNERS = 7  # Its second report is sought among so many.
_FIRST_RING = 12  # With under the next number of hearers among so many, it is given up.
_LEAST_FIRST = 4
_LEAST_SUPPORT = 5
_MOST_TAKEN = 2  # With more of its reports in other sounds, it is a copy of one.
_MOST_GATHERINGS = 5
_STILL_M = 2.0  # A sound that has moved less would gather the same reports again.
_LENIENCIES = (25.0, 5.0, 1.0)  # While its place is rough, a misfit must be so many times larger to be wild.
# A hearer gives about six, and half of that beside a saw. With less, the sound is often misplaced.
_LEAST_NATS = 24.0
_LEAST_NATS_EACH = 4.0
_MISS_NATS = 2.5  # A well array hears nine in ten of the near sounds, unless it is still deaf from the last.
_DEAD_S = 0.25
_OFTEN_REPORTS, _OFTEN_S = 4, 2.0  # An array that has just sent so many in so long is often deaf.
_GATE_SIGMAS = 8.0  # of one measurement. So wide a gate shows a slight step or turn.
_WIDEST_GATE_S = 0.2
_PAIR_RAD = 0.3  # Two bearings of one sound, which a rough range joins, agree this well.
_SLACK_S = 0.05  # A sound's first report may seem so much later than its second.
MOMENT_S = 4.0  # An array was reporting if it sent anything so near to a sound. Chance goes by it too.
_SAME_WAY_RAD = 0.15


@compiled_whole
def find_sounds(
    reports: Table,
    rows: Ints,
    listeners: Table,
    neighbours: Ints,
    regions: Table,
    laws: Laws,
    matches: Table,
) -> tuple[Table, Table]:
    """`rows` are the usable reports, in order of time."""
    heard, order = np.zeros(len(rows), HEARD), np.empty(len(rows), np.int64)
    _file(reports, rows, matches, laws, listeners, heard, order)
    sounds, misses = np.zeros(len(rows) // _LEAST_SUPPORT, SOUND), np.zeros(len(rows) + NEIGHBOURS, MISS)
    source, votes = np.zeros(1, SOURCE)[0], np.zeros(MAX_KINDS, np.int64)
    num_sounds = num_misses = 0
    for first in order:
        if heard[first]["taken"] or heard[first]["sigma_rad"][0] == np.inf:
            continue
        ring = neighbours[heard[first]["array"]]
        nats = _seek(int(first), ring, listeners, heard, regions, laws, source, votes)
        if nats >= _LEAST_NATS and num_misses <= len(rows):
            take_reports(source, num_sounds, listeners, heard, laws, matches)
            sound = sounds[num_sounds]
            sound["time_s"], sound["kind"], sound["log_odds"] = source["state"][3], source["kind"], nats
            sound["region"], sound["support"] = listeners[ring[0]]["region"], source["count"]
            for a in range(3):
                sound["position_m"][a] = source["state"][a]
            for a in range(4):
                sound["covariance_m2"][a // 2, a % 2] = source["covariance"][a // 2, a % 2]
            for array in source["missed"][: source["num_missed"]]:
                misses[num_misses]["sound"], misses[num_misses]["array"] = num_sounds, array
                num_misses += 1
            num_sounds += 1
    return sounds[:num_sounds], misses[:num_misses]


@kernel
def _file(
    reports: Table, rows: Ints, matches: Table, laws: Laws, listeners: Table, heard: Table, order: Ints
) -> None:
    """Put the reports in order of array and then of time. `order` gets their new rows, in order of time."""
    for row in rows:
        listeners[reports[row]["array"]]["next"] += 1
    count = 0
    for listener in listeners:
        listener["first"] = listener["stop"] = count
        count, listener["next"] = count + listener["next"], count
    for k in range(len(rows)):
        report = reports[rows[k]]
        listener = listeners[report["array"]]
        own, order[k] = heard[listener["stop"]], listener["stop"]
        listener["stop"] += 1
        own["time_s"], own["row"] = matches[rows[k]]["site_time_s"], rows[k]
        own["array"], own["kind"] = report["array"], report["kind"]
        own["sigma_rad"][0] = own["sigma_rad"][1] = np.inf
        if report["reliability"] > 0:
            doa = turned(listener["frame_from_array"], vector(report["doa"]))
            top = top_of(listener["frame_from_array"])
            reading = read_direction(doa, top, listener["sensing"])
            x, y, _ = likeliest_direction(reading)
            level = math.sqrt(x * x + y * y + 1e-12)
            own["doa"][0], own["doa"][1], own["doa"][2] = doa
            own["across"][0], own["across"][1], own["across"][2] = reading.across
            own["bearing"][0], own["bearing"][1] = x / level, y / level
            share = report["reliability"] / RELIABILITY_KNOTS[-1]
            own["sigma_rad"][0] = listener["direction_scale"] * law_at(laws.azimuth_sigma_rad, share)
            own["sigma_rad"][1] = listener["direction_scale"] * law_at(laws.elevation_sigma_rad, share)


@kernel
def _seek(
    first: int,
    ring: Ints,
    listeners: Table,
    heard: Table,
    regions: Table,
    laws: Laws,
    source: Record,
    votes: Ints,
) -> float:
    """Seek a sound that this report was the first of. Return the log odds on it, and leave it in `source`."""
    own, time_s = listeners[ring[0]], heard[first]["time_s"]
    air, (east, north) = regions[own["region"]], heard[first]["bearing"]
    for array in ring[1 : 1 + _PARTNERS]:
        if array == NO_ROW:
            break
        other = listeners[array]
        x_m, y_m, _ = between(own["position_m"], other["position_m"])
        for second in range(_first_after(other, heard, time_s), other["stop"]):
            lag_m = (heard[second]["time_s"] - time_s) * air["speed_mps"]
            if lag_m > 0 and lag_m**2 >= x_m**2 + y_m**2:
                break
            # Along the first report's bearing, one place is further from the second array by this lag.
            range_m = (x_m**2 + y_m**2 - lag_m**2) / (2 * (east * x_m + north * y_m + lag_m))
            if heard[second]["taken"] or not 0 < range_m < laws.half_range_m[heard[first]["kind"]]:
                continue
            other_east, other_north = heard[second]["bearing"]
            ahead_m = other_east * (range_m * east - x_m) + other_north * (range_m * north - y_m)
            if not ahead_m > math.cos(_PAIR_RAD) * (range_m + lag_m):
                continue
            begin_sound(source, own, air, laws, heard[first], range_m)
            source["count"], source["members"][0], source["members"][1] = 2, first, second
            if _grow(source, ring, listeners, heard, laws, time_s, votes):
                return _log_odds(source, ring, listeners, heard, laws)
    return 0.0


@inlined
def _first_after(listener: Record, heard: Table, time_s: float) -> int:
    """Return an array's first report that may be of a sound first heard then. Those times must not fall."""
    while listener["next"] < listener["stop"] and heard[listener["next"]]["time_s"] < time_s - _SLACK_S:
        listener["next"] += 1
    return int(listener["next"])


@kernel
def _grow(
    source: Record, ring: Ints, listeners: Table, heard: Table, laws: Laws, first_s: float, votes: Ints
) -> bool:
    """Fit a sound and gather its reports in turn. Return whether it has enough of them."""
    fit_sound(source, listeners, heard, laws, _LENIENCIES[0])
    for turn in range(_MOST_GATHERINGS):
        size, least = (NEIGHBOURS, _LEAST_SUPPORT) if turn else (_FIRST_RING, _LEAST_FIRST)
        count = source["count"]
        if not _gather(source, ring[:size], least, listeners, heard, laws, first_s):
            return False
        for member in source["members"][: source["count"]]:
            votes[heard[member]["kind"]] += 1
            if votes[heard[member]["kind"]] > votes[source["kind"]]:
                source["kind"] = heard[member]["kind"]
        for member in source["members"][: source["count"]]:
            votes[heard[member]["kind"]] = 0
        for step in range(len(_LENIENCIES) - 1 if turn else 0, len(_LENIENCIES)):
            moved_m = fit_sound(source, listeners, heard, laws, _LENIENCIES[step])
        if turn and (moved_m < _STILL_M or source["count"] == count):
            break
    return True


@kernel
def _gather(
    source: Record, ring: Ints, fewest: int, listeners: Table, heard: Table, laws: Laws, first_s: float
) -> bool:
    """Give a sound each array's report that fits it best.

    Return False as soon as it cannot get so many, or another sound has many of them.
    """
    source["count"] = num_taken = 0
    for place in range(len(ring)):
        if ring[place] == NO_ROW or source["count"] + len(ring) - place < fewest:
            break
        best = _best_report(source, listeners[ring[place]], heard, laws, first_s)
        if best != NO_ROW and heard[best]["taken"]:
            num_taken += 1
            if num_taken > _MOST_TAKEN:
                return False
        elif best != NO_ROW:
            source["members"][source["count"]] = best
            source["count"] += 1
    return bool(source["count"] >= fewest)


@inlined
def _best_report(source: Record, listener: Record, heard: Table, laws: Laws, first_s: float) -> int:
    """Return the row of an array's report that fits a sound best, or NO_ROW if none is within the gate."""
    best, least = NO_ROW, 1 + _GATE_SIGMAS**2 / DOF
    offset_m = between(listener["position_m"], source["state"])
    due_s = source["state"][3] + math.sqrt(dot(offset_m, offset_m)) / source["speed_mps"]
    for row in range(_first_after(listener, heard, first_s), listener["stop"]):
        if heard[row]["time_s"] > due_s + _WIDEST_GATE_S:
            break
        if heard[row]["time_s"] > due_s - _WIDEST_GATE_S:
            misfit = _misfit(source, listener, heard[row], laws, least)
            if misfit < least:
                best, least = row, misfit
    return best


@inlined
def _misfit(source: Record, listener: Record, report: Record, laws: Laws, enough: float) -> float:
    """Return a report's misfit, or that of its time alone if that is `enough` to rule it out."""
    path, share = path_to(source, listener, laws)
    time = time_row(source, listener, report["time_s"], path, share, laws)
    misfit = 1 + time.residual**2 / (DOF * (time.variance + spread(source, time)))
    if misfit >= enough:
        return misfit
    azimuth, _ = angle_rows(listener, report, path, share, laws)
    return misfit * (1 + azimuth.residual**2 / (DOF * (azimuth.variance + spread(source, azimuth))))


@kernel
def _log_odds(source: Record, ring: Ints, listeners: Table, heard: Table, laws: Laws) -> float:
    """Weigh each report against the rate of its array's others, from any way and from the same way."""
    nats = reach_m = 0.0
    for member in source["members"][: source["count"]]:
        report = heard[member]
        listener = listeners[report["array"]]
        range_m, time, azimuth, _ = measure(source, listener, report, laws)
        count = count_alike = 0
        for step, end in ((-1, listener["first"] - 1), (1, listener["stop"])):
            for row in range(member + step, end, step):
                if abs(heard[row]["time_s"] - report["time_s"]) > MOMENT_S:
                    break
                bearing = heard[row]["bearing"]
                cosine = bearing[0] * report["bearing"][0] + bearing[1] * report["bearing"][1]
                count, count_alike = count + 1, count_alike + (cosine > math.cos(_SAME_WAY_RAD))
        odds = density(time) * 2 * MOMENT_S / (count + MOMENT_S)
        if azimuth.variance < np.inf:
            chance = max(1 / (2 * math.pi), (count_alike - 1) / (count + MOMENT_S) / (2 * _SAME_WAY_RAD))
            odds *= density(azimuth) / chance
        nats, reach_m = nats + math.log(odds), reach_m + range_m / source["count"]
    if nats < _LEAST_NATS_EACH * source["count"]:
        return 0.0
    _list_misses(source, reach_m, ring, listeners, heard)
    return float(nats - _MISS_NATS * source["num_missed"])


@inlined
def _is_tried(source: Record, listener: Record, heard: Table, reach_m: float) -> bool:
    """Return whether an array stood within reach of a sound, was reporting, and was not deaf from another."""
    offset_m = between(listener["position_m"], source["state"])
    range_m, row = math.sqrt(dot(offset_m, offset_m)), listener["next"]
    if range_m >= reach_m:
        return False
    due_s = source["state"][3] + range_m / source["speed_mps"]
    while row < listener["stop"] and heard[row]["time_s"] < due_s + _SLACK_S:
        row += 1
    if row > listener["first"] and heard[row - 1]["time_s"] > due_s - MOMENT_S:
        # That report may be this sound's own, from an array that has changed.
        last, is_often_dead = heard[row - 1], row - _OFTEN_REPORTS >= listener["first"]
        is_often_dead = is_often_dead and heard[row - _OFTEN_REPORTS]["time_s"] > due_s - _OFTEN_S
        if last["time_s"] < due_s - _DEAD_S or not (last["taken"] or is_often_dead):
            return True
        ahead_m = last["bearing"][0] * offset_m[0] + last["bearing"][1] * offset_m[1]
        return bool(ahead_m > math.cos(_PAIR_RAD) * range_m)
    return bool(row < listener["stop"] and heard[row]["time_s"] < due_s + MOMENT_S)


@kernel
def _list_misses(source: Record, reach_m: float, ring: Ints, listeners: Table, heard: Table) -> None:
    source["num_missed"] = 0
    for array in ring:
        if array != NO_ROW and _is_tried(source, listeners[array], heard, reach_m):
            is_member = False
            for member in source["members"][: source["count"]]:
                is_member |= heard[member]["array"] == array
            if not is_member:
                source["missed"][source["num_missed"]] = array
                source["num_missed"] += 1
