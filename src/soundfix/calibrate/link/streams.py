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
from soundfix.calibrate.resect.level import levelling
from soundfix.calibrate.resect.lone import LEAST_LONE, lone_shares
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.measurement import Sensing
from soundfix.model.sensing import flattened, sensing_of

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
_SECTORS = (np.arange(360)[:, None] + np.arange(-_SPOT_DEG, _SPOT_DEG + 1)) % 360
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
_STREAMS_A_JOB = 100  # about a thirtieth of a second of work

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
    aimed = np.flatnonzero(reports["reliability"] > 0)
    aimed = aimed[np.argsort(reports["array"][aimed], kind="stable")]
    groups = np.split(aimed, np.flatnonzero(np.diff(reports["array"][aimed])) + 1)
    groups = [rows for group in groups if len(rows := _usable_rows(reports, group)) >= MIN_REPORTS]
    if not groups:
        return np.zeros(0, STREAM), Picks(np.zeros(0, PICK), np.zeros(1, np.int64))
    streams = np.zeros(len(groups), STREAM)
    for name in ("array", "boot"):
        streams[name] = reports[name][[rows[0] for rows in groups]]
    origins_s = _origins(reports, groups, None if leads_s is None else leads_s[streams["array"]])
    jobs = (
        [
            (reports.take(groups[k]), origins_s[k])
            for k in range(start, min(start + _STREAMS_A_JOB, len(groups)))
        ]
        for start in range(0, len(groups), _STREAMS_A_JOB)
    )
    levels, runs = zip(*itertools.chain.from_iterable(run_jobs(map_jobs, _pick_all, jobs)), strict=True)
    streams["level_from_array"] = levels
    counts = np.array([len(picks) for picks in runs])
    enough = counts >= MIN_REPORTS
    picks = np.concatenate(runs)[np.repeat(enough, counts)]
    middle_s = float(np.median(picks["time_s"])) if len(picks) else 0.0
    picks["time_s"] -= middle_s
    streams["origin_array_time_s"] = origins_s + middle_s
    return streams[enough], Picks(picks, starts_of(counts[enough]))


def _usable_rows(reports: Table, rows: Ints) -> Ints:
    """Return the newest rows of one array's busiest boot, in order of time, one a millisecond at most."""
    if len(rows) < MIN_REPORTS:
        return rows
    rows = rows[-_MAX_UNTHINNED:]
    boots, boot_of, counts = np.unique(reports["boot"][rows], return_inverse=True, return_counts=True)
    rows = rows[boot_of == len(boots) - 1 - np.argmax(counts[::-1])]
    present_s = np.median(reports["array_time_s"][rows[-_PRESENT_REPORTS:]])
    time_s, first = np.unique(reports["array_time_s"][rows].round(3), return_index=True)
    return np.asarray(rows[first[np.abs(time_s - present_s) <= MAX_SPAN_S]])


def _origins(reports: Table, groups: list[Ints], leads_s: Floats | None) -> Floats:
    """Return the time on each array's clock at one common instant, as well as receipt tells it.

    The least of `received - time` is a clock's error plus the radio's shortest delay. A backlog's
    delays are instead as varied as its times. Its array's live lead is used, or with none its clock is taken
    as it stands.
    """
    least_s, prompt = np.zeros(len(groups)), np.zeros(len(groups), np.bool_)
    for k, rows in enumerate(groups):
        time_s = reports["array_time_s"][rows]
        delay_s = np.sort(reports["received_s"][rows] - time_s)
        least_s[k] = delay_s[1]
        prompt[k] = delay_s[len(rows) // 2] - delay_s[1] < _BACKLOG_SHARE * (time_s[-1] - time_s[0])
    if leads_s is not None:
        live = np.isfinite(leads_s) & (~prompt | (least_s + leads_s > _LEAST_BACKLOG_S))
        least_s, prompt = np.where(live, -leads_s, least_s), prompt | live
    behind_s = np.where(prompt, least_s - np.median(least_s[prompt]), 0.0) if prompt.any() else 0.0 * prompt
    newest_s = reports["array_time_s"][[rows[-1] for rows in groups]]
    return float(np.median(newest_s + behind_s)) - behind_s


def _pick_all(job: list[tuple[Table, float]]) -> list[tuple[Floats, Table]]:
    return [_pick(reports, origin_s) for reports, origin_s in job]


def _pick(reports: Table, origin_s: float) -> tuple[Floats, Table]:
    """Return one array's `level_from_array` and its picks."""
    doa = reports["doa"].astype(np.float64)
    level_from_array, full = levelling(doa), sensing_of(doa) == Sensing.FULL
    x, y, z = level_from_array @ (doa if full else flattened(doa)).T
    picks = np.zeros(len(reports), PICK)
    picks["time_s"] = reports["array_time_s"] - origin_s
    picks["bearing_rad"] = np.arctan2(y, x)
    picks["elevation_rad"] = np.arctan2(z, np.hypot(x, y))
    picks["kind"] = reports["kind"]
    picks["lone"] = lone_shares(reports)
    kept = _weigh(picks)
    stray = picks["elevation_rad"] / (_STRAY_ELEVATIONS * np.median(np.abs(z)) + _LEAST_STRAY_RAD)
    direct = 1 / (1 + stray**2)
    picks["odds"] *= direct / direct.mean()
    picks["elevation_rad"] = picks["elevation_rad"] if full else np.nan
    return level_from_array, picks[kept]


def _weigh(picks: Table) -> Mask:
    """Fill in one stream's weights and odds, and return which picks to keep."""
    time_s, lone = picks["time_s"], picks["lone"].astype(np.float64)
    degree = np.floor(np.degrees(picks["bearing_rad"])).astype(np.int64) % 360
    # A camp's sounds pass for repeats, yet they do match. So they fill a spot by more than their lone share.
    around, spot = (np.bincount(degree, each, 360)[_SECTORS].sum(axis=1) for each in (lone, lone**0.3))
    picks["weight"] = np.minimum(max(_SPOT_WEIGHT, _USUAL_SECTORS * np.median(spot)) / spot[degree], 1.0)

    before = np.cumsum(lone)
    first, last = np.searchsorted(before[:-1], [before - _RATE_REPORTS, before + _RATE_REPORTS])
    crowding = (around[degree] + _EVEN_REPORTS) / (around.mean() + _EVEN_REPORTS)
    density = (before[last] - before[first]) / (time_s[last] - time_s[first]) / math.tau * crowding
    picks["odds"] = lone * density**-0.5
    worth = lone * (before > before[-1] - _SPAN_LONE_REPORTS)
    return np.asarray(worth >= max(np.sort(worth)[-MAX_REPORTS:][0], LEAST_LONE))
