"""Associates a large window in slices, so that memory is bounded and workers can share the job.

A wide site is cut into strips of ground, and a small one into spans of time. The cuts depend only on the
reports, so the answer does not depend on the workers. A sound belongs to the slice in which it was made,
and no report is in two sounds.
"""

import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.workers import InProcess, Workers, processes_for
from soundfix.locate.batch import BATCH_OPTIONS, MATCH, SOUND, Sounds, associate
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal
from soundfix.locate.sustained.handover import NO_RUNS
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex
from soundfix.model.tables import joined, renumbering

SLICE_REPORTS = 450_000  # about 200 MB while they are associated
_SHARED_REPORTS = 30_000  # fewer take less time than sending the calibration to the workers
# A slice also reads the sounds around it, whose echoes it must know, and the far reports of its own.
_MARGIN_S = 6.0
_MARGIN_HALF_RANGES = 2.0
_NARROWEST_MARGINS = 4.0  # in a narrower slice, the margins would be over a third of the work

_Job = tuple[Table, Calibration, Mask, LocatorOptions, Table]


class _Axis(NamedTuple):
    """A direction in which to cut."""

    reports: Floats
    """Where each report lies on it; NaN for one with no clock."""
    of_sounds: Callable[[Table], Floats]
    margin: float

    def most_slices(self) -> int:
        extent = np.nanmax(self.reports) - np.nanmin(self.reports)
        return max(1, int(extent / (_NARROWEST_MARGINS * self.margin)))

    def spans(self, count: int) -> list[tuple[float, float]]:
        cuts = np.nanquantile(self.reports, np.arange(1, count) / count).tolist()
        return list(itertools.pairwise([-math.inf, *cuts, math.inf]))


def associate_in_slices(
    reports: Table,
    calibration: Calibration,
    workers: Workers | None,
    slice_reports: int = SLICE_REPORTS,
    options: LocatorOptions = BATCH_OPTIONS,
    earlier: Table = NO_RUNS,
    reachable: Mask | None = None,
) -> Sounds:
    """Return what `associate` would, but for a few sounds at the cuts.

    With any `workers` the cuts are the same. With none, there are only as many as memory calls for.
    """
    sharers = processes_for(len(calibration.arrays)) if workers and len(reports) > _SHARED_REPORTS else 1
    workers = workers or InProcess()
    if (wanted := sharers * math.ceil(len(reports) / (sharers * slice_reports))) <= 1:
        return associate(reports, calibration, reachable, options, earlier)
    matches = np.zeros(len(reports), MATCH)
    matches["id"], matches["sound"] = reports["id"], NO_ROW
    clocks = ClockIndex(calibration.clocks)
    matches["clock"], matches["site_time_s"] = clocks.read(np.ascontiguousarray(reports))
    if not (covered := matches["clock"] != NO_ROW).any():
        return associate(reports, calibration, reachable, options, earlier)
    axis = max(_axes(matches, calibration), key=lambda axis: min(wanted, axis.most_slices()))
    spans = axis.spans(min(wanted, axis.most_slices()))
    read = [_within(axis.reports, low - axis.margin, high + axis.margin) for low, high in spans]
    reachable = np.bincount(reports["array"][covered]) > 0 if reachable is None else reachable
    workers.host([(reports.compress(rows), calibration, reachable, options, earlier) for rows in read])
    parts = workers.call(_associate, [()] * len(read))
    workers.host([])

    end_s = np.nanmax(matches["site_time_s"])
    sounds: list[Table] = []
    runs: list[Proposal] = []
    sounding: list[Table] = []
    for span, rows, part in zip(spans, map(np.flatnonzero, read), parts, strict=True):
        sound, free = part.matches["sound"].copy(), matches["sound"][rows] == NO_ROW
        own = np.append(_within(axis.of_sounds(part.sounds), *span), False)
        own[sound[~free]] = False  # a sound at the cut that the slice before has already found
        taken = own[sound] | free & (sound == NO_ROW) & _within(axis.reports[rows], *span)
        part.matches["sound"] = np.where(own[sound], renumbering(own)[sound] + sum(map(len, sounds)), NO_ROW)
        matches[rows[taken]] = part.matches.compress(taken)
        sounds.append(part.sounds[own[:-1]])
        runs += itertools.compress(part.runs, _within(axis.of_sounds(_as_sounds(part.runs)), *span))
        states = np.zeros(len(part.sounding), SOUND)
        states["time_s"], states["position_m"] = end_s, part.sounding["state"][:, :3]
        sounding.append(part.sounding[_within(axis.of_sounds(states), *span)])
    return replace(_in_order(joined(*sounds), matches), runs=runs, sounding=joined(*sounding))


def _as_sounds(events: Sequence[Proposal]) -> Table:
    sounds = np.zeros(len(events), SOUND)
    sounds["time_s"] = [event.time_s for event in events]
    sounds["position_m"][:, 0] = [event.fix.x_m for event in events if event.fix]
    return sounds


def _axes(matches: Table, calibration: Calibration) -> tuple[_Axis, _Axis]:
    x_m = calibration.placements["position_m"][:, 0][calibration.clocks["placement"]]
    margin_m = _MARGIN_HALF_RANGES * float(calibration.noise.half_range_m.max())
    times_s = np.where(matches["clock"] == NO_ROW, np.nan, matches["site_time_s"])
    return (
        _Axis(np.append(x_m, np.nan)[matches["clock"]], lambda sounds: sounds["position_m"][:, 0], margin_m),
        _Axis(times_s, lambda sounds: sounds["time_s"], _MARGIN_S),
    )


def _in_order(sounds: Table, matches: Table) -> Sounds:
    order = np.argsort(sounds["time_s"], kind="stable")
    matches["sound"] = np.append(np.argsort(order), NO_ROW)[matches["sound"]]
    return Sounds(sounds.take(order), matches)


def _within(values: Floats, low: float, high: float) -> Mask:
    return (low <= values) & (values < high)


def _associate(job: _Job) -> Sounds:
    return associate(*job)
