"""Each array's reports as a stream of times and bearings, ready to be compared with another's.

An array is levelled from the plane that its directions lie near, and its clock is centred on the time
of receipt where that says anything. Each report counts by its chance of being a lone sound, and not a bird's
or a saw's. Sounds from one spot also share the weight of a few, because a hundred of them constrain a pair of
arrays no more than one does.

Nothing says which side of that plane is up. So a stream is two *nodes*: 2 * stream as it stands, and
2 * stream + 1 turned over, with its bearings negated.
"""

import itertools
import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from soundfix.calibrate.link.jobs import MapJobs, run_jobs
from soundfix.calibrate.resect.level import fit_level, levelled
from soundfix.calibrate.resect.lone import LEAST_LONE, judge_lone, traits_of
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import compiled, inlined
from soundfix.model.measurement import Sensing
from soundfix.model.sensing import flattened, sensing_of_each
from soundfix.model.tables import joined, rows_of

# Fewer reports cannot tell a link from chance. More add cost and little else.
MIN_REPORTS = 8
MAX_REPORTS = 240
# They are picked from the time of the last so many lone sounds, so that neighbours keep the same sounds.
_SPAN_LONE_REPORTS = 200.0
# In the densest chorus, an array hears enough lone sounds for a link in this many reports.
_MAX_UNTHINNED = 10 * MAX_REPORTS
# Over a longer time a clock wanders from a straight line by more than an onset's error.
MAX_SPAN_S = 6 * 3600.0
# Reports from one spot agree in bearing to within two or three of their errors.
_SPOT_DEG = 7
# A spot's reports share the weight of this many, or of so many times the usual number in as wide a sector.
_SPOT_WEIGHT = 3.0
_USUAL_SECTORS = 1.5
# A sector's share of reports is drawn toward an even one, as if by this many.
_EVEN_REPORTS = 5.0
# A report this many median elevations from level is half as likely to be a direct sound.
_STRAY_ELEVATIONS = 3.0
_LEAST_STRAY_RAD = math.radians(1.0)
# The rate of lone sounds around a report is taken from this many on each side.
_RATE_REPORTS = 6
# The quicker half of a backlog's delays vary by half its length in time, and a live radio's by far less.
_BACKLOG_SHARE = 0.2
_LEAST_BACKLOG_S = 1.0  # behind a live delivery, for the promptest of an array's reports
# The median of so many newest times stands for the present, so that one absurd time cannot move it.
_PRESENT_REPORTS = 5
_STREAMS_A_JOB = 300  # about a thirtieth of a second of work

Singles = NDArray[np.float32]

PICK = np.dtype(
    [
        ("time_s", "f8"),  # array time less the stream's origin
        ("bearing_rad", "f4"),  # in the levelled array's frame
        ("elevation_rad", "f4"),  # NaN from a flat array
        ("weight", "f4"),  # 1 for a spot that has sounded little
        ("odds", "f4"),  # a pair's product is the odds of a match, against the chance of picks so dense
        ("lone", "f4"),  # the chance that it is no repeat of a source beside the array
        ("kind", "i4"),
    ],
    align=True,
)

STREAM = np.dtype(
    [
        ("array", "i4"),
        ("boot", "i8"),
        ("origin_array_time_s", "f8"),  # all origins are about the same instant, amid the picks
        ("level_from_array", "f8", (3, 3)),
        ("num_reports", "i8"),  # from the time of its first pick on
    ],
    align=True,
)


@dataclass(frozen=True, slots=True, eq=False)
class Picks:
    """`PICK` rows in runs: run k is rows[starts[k]:starts[k + 1]], in order of time and never empty."""

    rows: Table
    starts: Ints

    def __len__(self) -> int:
        return len(self.starts) - 1

    @property
    def run(self) -> Ints:
        """Each row's run."""
        return np.repeat(np.arange(len(self)), np.diff(self.starts))

    def of_nodes(self, nodes: Ints) -> "Picks":
        """Return a run for each node, from picks that have a run for each stream."""
        counts = np.diff(self.starts)[nodes // 2]
        rows = self.rows.take(ranges(self.starts[nodes // 2], counts))
        sign = np.repeat(1 - 2 * (nodes % 2), counts)
        rows["bearing_rad"] *= sign
        rows["elevation_rad"] *= sign
        return Picks(rows, starts_of(counts))


def starts_of(counts: Ints) -> Ints:
    """Return where runs of these lengths start, and where the last one ends."""
    return np.concatenate([[0], np.cumsum(counts)]).astype(np.int64)


def ranges(firsts: Ints, counts: Ints) -> Ints:
    """Return first, first + 1, ... for each count, joined."""
    return np.repeat(firsts - starts_of(counts)[:-1], counts) + np.arange(counts.sum())


def make_streams(reports: Table, map_jobs: MapJobs, leads_s: Floats | None = None) -> tuple[Table, Picks]:
    """Return a `STREAM` row and a run of picks for each array that has enough reports."""
    rows, starts = _usable_rows(reports)
    if not len(rows):
        return np.zeros(0, STREAM), Picks(np.zeros(0, PICK), np.zeros(1, np.int64))
    streams = np.zeros(len(starts) - 1, STREAM)
    for name in ("array", "boot"):
        streams[name] = reports[name][rows[starts[:-1]]]
    leads_s = None if leads_s is None else leads_s[streams["array"]]
    origins_s = _origins(reports["array_time_s"][rows], reports["received_s"][rows], starts, leads_s)

    def job(first: int) -> tuple[Table, Ints, Floats]:
        some = starts[first : first + _STREAMS_A_JOB + 1]
        return rows_of(reports, rows[some[0] : some[-1]]), some - some[0], origins_s[first:][: len(some) - 1]

    done = run_jobs(map_jobs, _pick_all, map(job, range(0, len(streams), _STREAMS_A_JOB)))
    levels, tables, lengths = zip(*done, strict=True)
    streams["level_from_array"], counts = np.concatenate(levels), np.concatenate(lengths)
    enough = counts >= MIN_REPORTS
    picks = joined(*tables).compress(np.repeat(enough, counts))
    first_s = np.full(len(streams), np.inf)
    first_s[enough] = picks["time_s"][starts_of(counts[enough])[:-1]] + origins_s[enough]
    is_within = reports["array_time_s"][rows] >= np.repeat(first_s, np.diff(starts))
    streams["num_reports"] = np.add.reduceat(is_within, starts[:-1], dtype=np.int64)
    middle_s = float(np.median(picks["time_s"])) if len(picks) else 0.0
    picks["time_s"] -= middle_s
    streams["origin_array_time_s"] = origins_s + middle_s
    return streams[enough], Picks(picks, starts_of(counts[enough]))


def _usable_rows(reports: Table) -> tuple[Ints, Ints]:
    """Return the rows that make streams, by array and then by time, and where each array's start."""
    rows = np.flatnonzero(reports["reliability"] > 0)
    rows = rows[np.argsort(reports["array"][rows], kind="stable")]
    counts = np.bincount(reports["array"][rows])
    chosen = _choose(reports["boot"][rows], reports["array_time_s"][rows], counts)
    return rows[chosen], starts_of(counts[counts > 0])


@compiled
def _choose(boot: Ints, time_s: Floats, counts: Ints) -> Ints:
    """Return the newest rows of each array's busiest boot, in order of time, one a millisecond at most.

    Rows are by array, and `counts` has how many each has. It is left with how many each keeps.
    """
    chosen, filled, stop = np.empty(len(boot), np.int64), 0, 0
    for array in range(len(counts)):
        stop += counts[array]
        first, before, counts[array] = stop - min(counts[array], _MAX_UNTHINNED), filled, 0
        if stop - first < MIN_REPORTS:
            continue
        busiest, count = _commonest(boot[first:stop]), 0
        rows, own_ms = np.empty(stop - first, np.int64), np.empty(stop - first)
        for row in range(first, stop):
            rows[count], own_ms[count] = row, np.rint(1000 * time_s[row])
            count += boot[row] == busiest
        present_ms, last_ms = _median(own_ms[max(count - _PRESENT_REPORTS, 0) : count]), -np.inf
        for k in _order(own_ms[:count]):
            if own_ms[k] > last_ms and abs(own_ms[k] - present_ms) <= 1000 * MAX_SPAN_S:
                chosen[filled], last_ms = rows[k], own_ms[k]
                filled += 1
        filled = filled if filled - before >= MIN_REPORTS else before
        counts[array] = filled - before
    return chosen[:filled]


@inlined
def _commonest(values: Ints) -> int:
    """Return the value that occurs most often. Of several, it is the greatest."""
    best, most = values[0], 0
    for k in range(len(values)):
        if k == 0 or values[k] != values[k - 1]:
            count = 0
            for other in range(k, len(values)):
                count += values[other] == values[k]
            if count > most or (count == most and values[k] > best):
                best, most = values[k], count
    return int(best)


@compiled
def _order(values: Floats) -> Ints:
    """Return the indices that sort some values, by insertion, since they are few or nearly in order."""
    order = np.empty(len(values), np.int64)
    for k in range(len(values)):
        place = k
        while place and values[order[place - 1]] > values[k]:
            order[place] = order[place - 1]
            place -= 1
        order[place] = k
    return order


@compiled
def _median(values: Floats) -> float:
    return float(np.median(values))


def _origins(time_s: Floats, received_s: Floats, starts: Ints, leads_s: Floats | None) -> Floats:
    """Return the time on each array's clock at one common instant, as well as receipt tells it.

    The least of `received - time` is a clock's error plus the radio's shortest delay. A backlog's
    delays are instead as varied as its times. Its array's live lead is used, or with none its clock is taken
    as it stands.
    """
    delay_s, firsts, lasts = received_s - time_s, starts[:-1], starts[1:] - 1
    for first, stop in itertools.pairwise(starts.tolist()):
        delay_s[first:stop].sort()
    least_s, usual_s = delay_s[firsts + 1], delay_s[firsts + np.diff(starts) // 2]
    prompt = usual_s - least_s < _BACKLOG_SHARE * (time_s[lasts] - time_s[firsts])
    if leads_s is not None:
        live = np.isfinite(leads_s) & (~prompt | (least_s + leads_s > _LEAST_BACKLOG_S))
        least_s, prompt = np.where(live, -leads_s, least_s), prompt | live
    behind_s = np.where(prompt, least_s - np.median(least_s[prompt]), 0.0) if prompt.any() else 0.0 * prompt
    return float(np.median(time_s[lasts] + behind_s)) - behind_s


def _pick_all(job: tuple[Table, Ints, Floats]) -> tuple[Floats, Table, Ints]:
    """Return some arrays' `level_from_array`, their picks, and how many each has."""
    reports, starts, origins_s = job
    doa, counts = reports["doa"].astype(np.float64), np.diff(starts)
    is_full = sensing_of_each(doa, np.repeat(np.arange(len(counts)), counts), len(counts)) == Sensing.FULL
    is_flat = np.repeat(~is_full, counts)
    doa[is_flat] = flattened(doa[is_flat])
    picks, levels, kept = np.zeros(len(doa), PICK), np.zeros((len(counts), 3, 3)), np.zeros(len(doa), bool)
    time_s, kind = reports["array_time_s"].copy(), np.unique(reports["kind"], return_inverse=True)[1]
    picks["time_s"], picks["kind"] = time_s - np.repeat(origins_s, counts), reports["kind"]
    _pick(starts, is_full, time_s, doa, traits_of(reports), kind, picks, levels, kept)
    picks["elevation_rad"][is_flat] = np.nan
    return levels, picks.compress(kept), np.add.reduceat(kept, starts[:-1], dtype=np.int64)


@compiled
def _pick(
    starts: Ints,
    is_full: Mask,
    time_s: Floats,
    doa: Floats,
    traits: Floats,
    kind: Ints,
    picks: Table,
    levels: Floats,
    kept: Mask,
) -> None:
    """Fill in the last three: the picks, each stream's `level_from_array`, and which picks to keep."""
    height = np.empty(len(picks))
    for stream in range(len(is_full)):
        first, stop = starts[stream], starts[stream + 1]
        turn = fit_level(doa[first:stop], is_full[stream])
        for row in range(3):
            for column in range(3):
                levels[stream, row, column] = turn[row, column]
        for i in range(first, stop):
            x, y, z = levelled(turn, doa, i)
            traits[i, 0] = picks[i]["bearing_rad"] = math.atan2(y, x)
            height[i], picks[i]["elevation_rad"] = abs(z), math.atan2(z, math.hypot(x, y))
        lone = judge_lone(time_s[first:stop], traits[first:stop], kind[first:stop])
        for i in range(first, stop):
            picks[i]["lone"] = lone[i - first]
        _weigh(picks[first:stop], kept[first:stop])
        stray_rad, total = _STRAY_ELEVATIONS * _median(height[first:stop]) + _LEAST_STRAY_RAD, 0.0
        for i in range(first, stop):
            total += _directness(picks[i], stray_rad)
        for i in range(first, stop):
            picks[i]["odds"] *= _directness(picks[i], stray_rad) * (stop - first) / total


@inlined
def _directness(pick: Table, stray_rad: float) -> float:
    return float(1 / (1 + (pick["elevation_rad"] / stray_rad) ** 2))


@compiled
def _weigh(picks: Table, kept: Mask) -> None:
    """Fill in one stream's weights and odds, and which picks to keep."""
    count, total = len(picks), 0.0
    around, spot, before = np.zeros(360), np.zeros(360), np.empty(count)
    for i in range(count):
        lone, degree = np.float64(picks[i]["lone"]), _degree(picks[i])
        before[i] = total = total + lone
        # A camp's sounds pass for repeats, yet they do match. So they fill a spot by over their lone share.
        filling = lone**0.3
        for each in range(degree - _SPOT_DEG, degree + _SPOT_DEG + 1):
            around[each % 360] += lone
            spot[each % 360] += filling
    full_spot, mean = max(_SPOT_WEIGHT, _USUAL_SECTORS * _median(spot)), total * (2 * _SPOT_DEG + 1) / 360
    first, last, worth = 0, 0, np.empty(count)
    for i in range(count):
        pick, degree = picks[i], _degree(picks[i])
        while first < count - 1 and before[first] < before[i] - _RATE_REPORTS:
            first += 1
        while last < count - 1 and before[last] < before[i] + _RATE_REPORTS:
            last += 1
        crowding = (around[degree] + _EVEN_REPORTS) / (mean + _EVEN_REPORTS)
        span_s = picks[last]["time_s"] - picks[first]["time_s"]
        density = (before[last] - before[first]) / span_s / math.tau * crowding
        pick["weight"], pick["odds"] = min(full_spot / spot[degree], 1.0), pick["lone"] * density**-0.5
        worth[i] = pick["lone"] * (before[i] > total - _SPAN_LONE_REPORTS)
    least = max(worth[_order(worth)[count - MAX_REPORTS]] if count > MAX_REPORTS else 0.0, LEAST_LONE)
    for i in range(count):
        kept[i] = worth[i] >= least


@inlined
def _degree(pick: Table) -> int:
    return math.floor(math.degrees(pick["bearing_rad"])) % 360
