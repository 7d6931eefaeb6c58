"""Finds the sounds that a settled map makes plain, for about a twentieth of what association costs.

A *plain* sound is one that many arrays reported where and when the map says. Its first report and one of a
neighbour give a place, and the other neighbours' reports then fit that or not. No rival is weighed, and
nothing is made of echoes, cracks or lasting sources. So the reports that are left say little of their arrays.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.compiler.small_matrices import add_multiple, invert
from soundfix.locate.batch import MATCH, SOUND
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s
from soundfix.model.jit import compiled, inlined
from soundfix.model.measurement import (
    aim,
    angle_by_sound,
    likeliest_direction,
    read_direction,
    student_weight,
    time_by_sound,
    trace,
    travel_s,
)
from soundfix.model.noise import RANGE_KNOTS, RELIABILITY_KNOTS
from soundfix.model.report import MAX_KINDS
from soundfix.model.tables import renumbering, rows_of
from soundfix.model.vectors import between, dot, top_of, turned, vector

# An array that stood nearer to a sound than its hearers did on average, and was reporting at that moment.
MISS = np.dtype([("sound", "i8"), ("array", "i8")])

_NEIGHBOURS = 40  # A sound is sought among so many arrays round the first that heard it.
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
_DOF = 4.0  # the tails of onset errors and of directions
_PAIR_RAD = 0.3  # Two bearings of one sound, which a rough range joins, agree this well.
_SLACK_S = 0.05  # A sound's first report may seem so much later than its second.
_NEAREST_M = 20.0  # Within this range, the slopes of a direction mean nothing.
_MOMENT_S = (
    4.0  # An array was reporting if it sent anything so near to a sound. Chance goes by that span too.
)
_SAME_WAY_RAD = 0.15
_STEP_M = 200.0  # One step of a fit is damped as if by a prior this wide.
_SURGE_NEIGHBOURS = 9
_LEFT_OVER = 0.6  # For each report of a plain sound, a crowd has up to so many echoes and reports of others.

_LISTENER = np.dtype(
    [
        ("position_m", "f8", 3),
        ("frame_from_array", "f8", (3, 3)),
        ("variance", "f8", 4),  # what the map adds to its time, azimuth and elevation; and that of its height
        ("direction_scale", "f8"),
        ("range_scale", "f8"),
        ("sensing", "i8"),
        ("region", "i8"),
        ("first", "i8"),  # its rows among the reports heard
        ("stop", "i8"),
        ("next", "i8"),  # the first of those that a sound may still have
    ],
    align=True,
)
_HEARD = np.dtype(
    [
        ("time_s", "f8"),
        ("doa", "f8", 3),  # in the frame
        ("bearing", "f8", 2),  # a unit vector, or zeros
        ("sigma_rad", "f8", 2),  # of azimuth and elevation, at the usual range
        ("row", "i8"),
        ("array", "i4"),
        ("kind", "i4"),
        ("taken", "?"),
    ],
    align=True,
)
_SOURCE = np.dtype(
    [
        ("state", "f8", 4),  # its place and its time
        ("covariance", "f8", (4, 4)),
        ("gradient", "f8", 4),
        ("ground_m", "f8"),
        ("ground_variance", "f8"),
        ("speed_mps", "f8"),
        ("wind_mps", "f8", 2),
        ("air_variance", "f8"),  # as a share of the speed
        ("kind", "i8"),
        ("count", "i8"),
        ("members", "i8", _NEIGHBOURS),  # rows of the reports heard
        ("num_missed", "i8"),
        ("missed", "i8", _NEIGHBOURS),  # by these arrays
    ],
    align=True,
)


class _Laws(NamedTuple):
    """The fields are as in `Noise`."""

    onset_sigma_s: Floats
    half_range_m: Floats
    onset_by_range: Floats
    lag_s: Floats
    direction_by_range: Floats
    azimuth_sigma_rad: Floats
    elevation_sigma_rad: Floats
    path_sigma_s_per_m: float
    ground_roughness: float


class _Row(NamedTuple):
    """One of a report's three measurements. The slopes are of its prediction, by the sound's state."""

    residual: float
    variance: float
    slopes: tuple[float, float, float, float]


class Tried(NamedTuple):
    """Plain sounds, and the `MISS` rows of those sounds."""

    heard: Association
    misses: Table

    def settled(self, received_s: float, excused: Mask) -> "Tried":
        """Return the sounds that had begun by this time, with only their reports. Some arrays are excused."""
        heard, misses = self
        chosen = heard.settled(received_s) & (heard.matches["sound"] != NO_ROW)
        numbers = renumbering(np.bincount(heard.matches["sound"][chosen], minlength=len(heard.sounds)) > 0)
        misses = misses.compress((numbers[misses["sound"]] != NO_ROW) & ~excused[misses["array"]])
        misses["sound"] = numbers[misses["sound"]]
        return Tried(heard.part(chosen), misses)


class PlainSounds:
    """Keeps each array's neighbours for as long as the map stays as it is."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._places = working_map, b""
        self._neighbours = np.zeros((0, _NEIGHBOURS), np.int64)
        """By array: itself and then the nearest others of its frame, filled up with NO_ROW."""

    def find(self, reports: Table) -> Tried:
        """Return the plain sounds among `REPORT` rows."""
        working_map, matches = self._working_map, np.zeros(len(reports), MATCH)
        matches["id"], matches["sound"] = reports["id"], NO_ROW
        clocks, time_s = working_map.read(reports)
        matches["clock"], matches["site_time_s"] = clocks, time_s
        rows = np.flatnonzero((clocks != NO_ROW) & (clocks == working_map.arrays["clock"][reports["array"]]))
        if not len(rows):
            return Tried(Association(reports, matches, np.zeros(0, SOUND)), np.zeros(0, MISS))
        rows, noise = rows[np.argsort(time_s[rows], kind="stable")], working_map.calibration.noise
        self._find_neighbours()
        laws = _Laws._make(np.asarray(getattr(noise, name), float)[()] for name in _Laws._fields)
        listeners = self._listeners(float(time_s[rows[-1]]))
        sounds, misses = _find(reports, rows, listeners, self._neighbours, working_map.regions, laws, matches)
        matches["surge_hz"] = self._surges_hz(reports, matches)[reports["array"]]
        return Tried(Association(reports, matches, sounds), misses)

    def _find_neighbours(self) -> None:
        working_map, rows = self._working_map, self._working_map.arrays["placement"]
        frames = working_map.frame_of_arrays()
        places = frames.tobytes() + working_map.placements["position_m"][rows].tobytes()
        if places != self._places:
            placed = np.flatnonzero(rows != NO_ROW)
            nearest = working_map.nearest(placed, placed, _NEIGHBOURS)
            nearest[frames[nearest] != frames[placed, None]] = NO_ROW
            self._places, self._neighbours = places, np.full((len(rows), _NEIGHBOURS), NO_ROW)
            self._neighbours[placed, : nearest.shape[1]] = nearest

    def _listeners(self, time_s: float) -> Table:
        working_map = self._working_map
        placements = rows_of(working_map.placements, working_map.arrays["placement"])
        clocks = rows_of(working_map.clocks, working_map.arrays["clock"])
        listeners = np.zeros(len(placements), _LISTENER)
        for name in ("position_m", "frame_from_array", "sensing", "region"):
            listeners[name] = placements[name]
        for name in ("direction_scale", "range_scale"):
            listeners[name] = np.where(placements[name], placements[name], 1.0)
        misplaced_s = placements["position_sigma_m"] / working_map.regions["speed_mps"][placements["region"]]
        sigma_s = np.hypot(clock_sigma_s(clocks, time_s + clocks["offset_s"]), misplaced_s)
        sigmas = (
            sigma_s,
            placements["heading_sigma_rad"],
            placements["tilt_sigma_rad"],
            placements["height_sigma_m"],
        )
        listeners["variance"] = np.column_stack(sigmas) ** 2
        return listeners

    def _surges_hz(self, reports: Table, matches: Table) -> Floats:
        """Return, by array, how far the strays of its neighbourhood are over their usual rate."""
        working_map = self._working_map
        counts = np.where(matches["sound"] == NO_ROW, 1.0, -_LEFT_OVER)
        strays = np.bincount(reports["array"], counts, len(working_map.arrays))
        usual_hz = working_map.placements["clutter_hz"][working_map.arrays["placement"]]
        excess_hz = strays / max(float(np.ptp(reports["received_s"])), _MOMENT_S) - usual_hz
        return np.asarray(
            np.append(excess_hz, 0.0)[self._neighbours[:, :_SURGE_NEIGHBOURS]].mean(axis=1).clip(0)
        )


@compiled
def _find(
    reports: Table,
    rows: Ints,
    listeners: Table,
    neighbours: Ints,
    regions: Table,
    laws: _Laws,
    matches: Table,
) -> tuple[Table, Table]:
    """`rows` are the usable reports, in order of time."""
    heard, order = np.zeros(len(rows), _HEARD), np.empty(len(rows), np.int64)
    _file(reports, rows, matches, laws, listeners, heard, order)
    sounds, misses = np.zeros(len(rows) // _LEAST_SUPPORT, SOUND), np.zeros(len(rows) + _NEIGHBOURS, MISS)
    source, votes = np.zeros(1, _SOURCE)[0], np.zeros(MAX_KINDS, np.int64)
    num_sounds = num_misses = 0
    for first in order:
        if heard[first]["taken"] or heard[first]["sigma_rad"][0] == np.inf:
            continue
        ring = neighbours[heard[first]["array"]]
        nats = _seek(int(first), ring, listeners, heard, regions, laws, source, votes)
        if nats >= _LEAST_NATS and num_misses <= len(rows):
            _take(source, num_sounds, listeners, heard, laws, matches)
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
    reports: Table, rows: Ints, matches: Table, laws: _Laws, listeners: Table, heard: Table, order: Ints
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
            x, y, _ = likeliest_direction(read_direction(doa, top, listener["sensing"]))
            level = math.sqrt(x * x + y * y + 1e-12)
            own["doa"][0], own["doa"][1], own["doa"][2] = doa
            own["bearing"][0], own["bearing"][1] = x / level, y / level
            share = report["reliability"] / RELIABILITY_KNOTS[-1]
            own["sigma_rad"][0] = listener["direction_scale"] * _at(laws.azimuth_sigma_rad, share)
            own["sigma_rad"][1] = listener["direction_scale"] * _at(laws.elevation_sigma_rad, share)


@inlined
def _at(values: Floats, share: float) -> float:
    """Return a law's value at this share of the way along its evenly spaced knots."""
    place = min(share, 1.0) * (len(values) - 1)
    knot = min(int(place), len(values) - 2)
    return float(values[knot] + (place - knot) * (values[knot + 1] - values[knot]))


@kernel
def _seek(
    first: int,
    ring: Ints,
    listeners: Table,
    heard: Table,
    regions: Table,
    laws: _Laws,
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
            _begin(source, own, air, laws, heard[first], range_m)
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
def _begin(source: Record, listener: Record, air: Record, laws: _Laws, first: Record, range_m: float) -> None:
    for a in range(2):
        source["state"][a] = listener["position_m"][a] + range_m * first["bearing"][a]
        source["wind_mps"][a] = air["wind_mps"][a]
    source["state"][2] = source["ground_m"] = listener["position_m"][2]
    source["ground_variance"] = (laws.ground_roughness * range_m) ** 2 + _NEAREST_M
    source["state"][3] = first["time_s"] - range_m / air["speed_mps"]
    source["speed_mps"], source["kind"] = air["speed_mps"], first["kind"]
    source["air_variance"] = (air["speed_sigma_mps"] ** 2 + air["wind_sigma_mps"] ** 2) / air[
        "speed_mps"
    ] ** 2


@kernel
def _grow(
    source: Record, ring: Ints, listeners: Table, heard: Table, laws: _Laws, first_s: float, votes: Ints
) -> bool:
    """Fit a sound and gather its reports in turn. Return whether it has enough of them."""
    _fit(source, listeners, heard, laws, _LENIENCIES[0])
    for turn in range(_MOST_GATHERINGS):
        size, least = (_NEIGHBOURS, _LEAST_SUPPORT) if turn else (_FIRST_RING, _LEAST_FIRST)
        count = source["count"]
        if not _gather(source, ring[:size], listeners, heard, laws, first_s) or source["count"] < least:
            return False
        for member in source["members"][: source["count"]]:
            votes[heard[member]["kind"]] += 1
            if votes[heard[member]["kind"]] > votes[source["kind"]]:
                source["kind"] = heard[member]["kind"]
        for member in source["members"][: source["count"]]:
            votes[heard[member]["kind"]] = 0
        for step in range(len(_LENIENCIES) - 1 if turn else 0, len(_LENIENCIES)):
            moved_m = _fit(source, listeners, heard, laws, _LENIENCIES[step])
        if turn and (moved_m < _STILL_M or source["count"] == count):
            break
    return True


@inlined
def _measure(source: Record, listener: Record, report: Record, laws: _Laws) -> tuple[float, _Row, _Row, _Row]:
    """Return a report's range from a sound, and its rows of time, azimuth and elevation."""
    path = trace(between(listener["position_m"], source["state"]), source["speed_mps"], source["wind_mps"])
    reach_m = laws.half_range_m[source["kind"]] * listener["range_scale"] * RANGE_KNOTS[-1]
    share, own = path.range_m / reach_m, listener["variance"]
    flight_s, by_place = travel_s(path), time_by_sound(path)
    variance = (laws.onset_sigma_s[source["kind"]] * _at(laws.onset_by_range, share)) ** 2 + own[0]
    variance += (laws.path_sigma_s_per_m * path.range_m) ** 2 + source["air_variance"] * flight_s**2
    variance += own[3] * by_place[2] ** 2
    time = _Row(
        report["time_s"] - source["state"][3] - flight_s - _at(laws.lag_s, share), variance, (*by_place, 1.0)
    )
    top = top_of(listener["frame_from_array"])
    seen = aim(path, read_direction(vector(report["doa"]), top, listener["sensing"]))
    factor = _at(laws.direction_by_range, share)
    azimuth = _Row(
        -seen.azimuth.error_rad,
        (factor * report["sigma_rad"][0]) ** 2 + own[1],
        (*angle_by_sound(path, seen.azimuth, _NEAREST_M), 0.0),
    )
    elevation = _Row(
        -seen.elevation.error_rad,
        ((factor * report["sigma_rad"][1]) ** 2 + own[2]) / seen.elevation_worth,
        (*angle_by_sound(path, seen.elevation, _NEAREST_M), 0.0),
    )
    return path.range_m, time, azimuth, elevation


@inlined
def _weight(row: _Row, leniency: float) -> float:
    return student_weight(row.residual**2 / row.variance / leniency, 1.0, _DOF) / row.variance


@inlined
def _spread(source: Record, row: _Row) -> float:
    """Return the variance that the sound's own error gives to a row's prediction."""
    total = 0.0
    for a in range(4):
        for b in range(4):
            total += row.slopes[a] * source["covariance"][a, b] * row.slopes[b]
    return total


@kernel
def _fit(source: Record, listeners: Table, heard: Table, laws: _Laws, leniency: float) -> float:
    """Take one robust Gauss-Newton step, and return its length on the level."""
    x_m, y_m = source["state"][0], source["state"][1]
    matrix, gradient = source["covariance"], source["gradient"]
    for a in range(4):
        gradient[a] = 0.0
        for b in range(4):
            matrix[a, b] = _STEP_M**-2 * (a == b)
    matrix[2, 2] = 1 / source["ground_variance"]
    gradient[2] = (source["ground_m"] - source["state"][2]) / source["ground_variance"]
    for member in source["members"][: source["count"]]:
        _, time, azimuth, elevation = _measure(source, listeners[heard[member]["array"]], heard[member], laws)
        for row in (time, azimuth, elevation):
            weight = _weight(row, leniency)
            add_multiple(gradient, weight * row.residual, row.slopes)
            for a in range(4):
                add_multiple(matrix[a], weight * row.slopes[a], row.slopes)
    invert(matrix, 4)
    for a in range(4):
        for b in range(4):
            source["state"][a] += matrix[a, b] * gradient[b]
    return math.hypot(source["state"][0] - x_m, source["state"][1] - y_m)


@kernel
def _gather(source: Record, ring: Ints, listeners: Table, heard: Table, laws: _Laws, first_s: float) -> bool:
    """Give a sound each array's report that fits it best. Return False if another sound has many of them."""
    source["count"] = num_taken = 0
    for array in ring:
        if array == NO_ROW:
            break
        listener, best, least = listeners[array], NO_ROW, 1 + _GATE_SIGMAS**2 / _DOF
        offset_m = between(listener["position_m"], source["state"])
        due_s = source["state"][3] + math.sqrt(dot(offset_m, offset_m)) / source["speed_mps"]
        for row in range(_first_after(listener, heard, first_s), listener["stop"]):
            if heard[row]["time_s"] > due_s + _WIDEST_GATE_S:
                break
            if heard[row]["time_s"] > due_s - _WIDEST_GATE_S:
                _, time, azimuth, _ = _measure(source, listener, heard[row], laws)
                misfit = 1 + time.residual**2 / (time.variance + _spread(source, time)) / _DOF
                misfit *= 1 + azimuth.residual**2 / (azimuth.variance + _spread(source, azimuth)) / _DOF
                if misfit < least:
                    best, least = row, misfit
        if best != NO_ROW and heard[best]["taken"]:
            num_taken += 1
        elif best != NO_ROW:
            source["members"][source["count"]] = best
            source["count"] += 1
    return bool(num_taken <= _MOST_TAKEN)


@kernel
def _log_odds(source: Record, ring: Ints, listeners: Table, heard: Table, laws: _Laws) -> float:
    """Weigh each report against the rate of its array's others, from any way and from the same way."""
    nats = reach_m = 0.0
    for member in source["members"][: source["count"]]:
        report = heard[member]
        listener = listeners[report["array"]]
        range_m, time, azimuth, _ = _measure(source, listener, report, laws)
        count = count_alike = 0
        for step, end in ((-1, listener["first"] - 1), (1, listener["stop"])):
            for row in range(member + step, end, step):
                if abs(heard[row]["time_s"] - report["time_s"]) > _MOMENT_S:
                    break
                bearing = heard[row]["bearing"]
                cosine = bearing[0] * report["bearing"][0] + bearing[1] * report["bearing"][1]
                count, count_alike = count + 1, count_alike + (cosine > math.cos(_SAME_WAY_RAD))
        odds = _density(time) * 2 * _MOMENT_S / (count + _MOMENT_S)
        if azimuth.variance < np.inf:
            chance = max(1 / (2 * math.pi), (count_alike - 1) / (count + _MOMENT_S) / (2 * _SAME_WAY_RAD))
            odds *= _density(azimuth) / chance
        nats, reach_m = nats + math.log(odds), reach_m + range_m / source["count"]
    if nats < _LEAST_NATS_EACH * source["count"]:
        return 0.0
    _list_misses(source, reach_m, ring, listeners, heard)
    return float(nats - _MISS_NATS * source["num_missed"])


@inlined
def _density(row: _Row) -> float:
    share = 1 / (1 + row.residual**2 / row.variance / _DOF)
    return 0.375 * share * share * math.sqrt(share / row.variance)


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
    if row > listener["first"] and heard[row - 1]["time_s"] > due_s - _MOMENT_S:
        # That report may be this sound's own, from an array that has changed.
        last, is_often_dead = heard[row - 1], row - _OFTEN_REPORTS >= listener["first"]
        is_often_dead = is_often_dead and heard[row - _OFTEN_REPORTS]["time_s"] > due_s - _OFTEN_S
        if last["time_s"] < due_s - _DEAD_S or not (last["taken"] or is_often_dead):
            return True
        ahead_m = last["bearing"][0] * offset_m[0] + last["bearing"][1] * offset_m[1]
        return bool(ahead_m > math.cos(_PAIR_RAD) * range_m)
    return bool(row < listener["stop"] and heard[row]["time_s"] < due_s + _MOMENT_S)


@kernel
def _take(source: Record, sound: int, listeners: Table, heard: Table, laws: _Laws, matches: Table) -> None:
    """Give a sound its reports for good, and fill in their matches."""
    for member in source["members"][: source["count"]]:
        report = heard[member]
        range_m, time, azimuth, elevation = _measure(source, listeners[report["array"]], report, laws)
        match, report["taken"] = matches[report["row"]], True
        match["sound"], match["range_m"] = sound, range_m
        for part, row in enumerate((time, azimuth, elevation)):
            match["residual"][part] = row.residual if row.variance < np.inf else 0.0
            match["sigma"][part] = math.sqrt(row.variance)
            match["leverage"][part] = _weight(row, 1.0) * _spread(source, row)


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
