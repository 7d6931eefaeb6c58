"""Notices thunderstorms, in which no bang is surely what detectors call it.

A peal needs no map to show. A good share of the arrays on some square kilometres report at once, and soon
stop, as they do not in rain, birdsong or an engine's noise. Its reports come from the sky, or many of them
are not called shots. See journal/what-else-a-line-may-be.md.
"""

import bisect
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND, HEARTBEAT_KIND
from soundfix.model.tables import joined
from soundfix.site.epochs.epoch import Epoch

_STEP_S = 5.0  # A peal passes over a cell in about this time.
_FLANK_STEPS = 4  # A rumble is over within so many steps.
RUMBLE_S = _FLANK_STEPS * _STEP_S
"""The sounds of one flash come within this time of its peal."""
_STORM_S = 600.0  # A storm is taken to go on for this long after a peal.
_CELL_M = 2500.0
_SKYWARD_SINE = 0.5
# A peal has so many hearers, this share of a cell's arrays, and so many times those before and after it.
_LEAST_HEARERS, _LEAST_SHARE, _LEAST_RISE = 6, 0.25, 4.0
_MOST_PEALS = 5000  # The backfill may come to a storm weeks later.

_SIGN = np.dtype([("step", "i8"), ("array", "i8"), ("is_skyward", "?")])


class Peal(NamedTuple):
    time_s: float
    first_array: int
    is_from_sky: bool
    """Any loud sound with another label than a shot's or a saw's makes a peal that is not."""


class Storms:
    """Times are the site's. It is shown reports, and then told up to when it has had them all."""

    def __init__(self) -> None:
        self._signs, self._unread = np.zeros(0, _SIGN), list[Table]()
        self._since_step = self._step = 0.0
        self._cells, self._cells_for = np.zeros(0, np.int64), (-1, 0)
        self._peals: list[Peal] = []
        """In order of time."""
        self._arrays: dict[Peal, Ints] = {}
        """Those of each peal's cell."""

    def begin(self, since_s: float) -> None:
        """Say that it has missed some arrays' reports until this time. They would seem to wake at once."""
        self._since_step = since_s // _STEP_S + 1

    def hear(self, reports: Table) -> None:
        """Take some `REPORT` rows."""
        self._unread.append(reports)

    def advance(self, now_s: float, epoch: Epoch) -> list[Peal]:
        """Return the peals that have newly ended."""
        if (step := now_s // _STEP_S) == self._step:
            return []
        unread, self._unread, self._step = self._unread, [], step
        signs = joined(self._signs, _signs_of(joined(*unread), epoch)) if unread else self._signs
        signs = signs.compress((signs["step"] >= self._since_step) & (signs["step"] <= step + 1))
        found = self._find(signs, epoch) if len(signs) >= _LEAST_HEARERS else []
        self._since_step = max(self._since_step, step - 2 * _FLANK_STEPS - 1)
        self._signs = signs.compress(signs["step"] >= self._since_step)
        return found

    def may_be_thunder(self, time_s: float, arrays: Callable[[], Ints], *, is_named: bool) -> bool:
        """Return whether these arrays heard a bang in a storm. One that `is_named` is a shot or a saw."""
        first = bisect.bisect(self._peals, (time_s - _STORM_S,))
        near = self._peals[first : bisect.bisect(self._peals, (time_s + RUMBLE_S,))]
        near = [peal for peal in near if is_named or peal.is_from_sky]
        return bool(near and np.isin(arrays(), np.concatenate([self._arrays[each] for each in near])).any())

    def _find(self, signs: Table, epoch: Epoch) -> list[Peal]:
        if self._cells_for[0] != epoch.number or self._cells_for[1] <= signs["array"].max():
            self._cells = _cells_of(epoch, max(len(epoch.calibration.arrays), int(signs["array"].max()) + 1))
            self._cells_for = epoch.number, len(self._cells)
        found, cells = [], self._cells
        first = int(max(self._since_step, signs["step"].min() - _FLANK_STEPS))
        stop = int(min(self._step, signs["step"].max() + 2))
        for is_from_sky, some in ((True, signs.compress(signs["is_skyward"])), (False, signs)):
            for step, cell in _peaks(some.compress(some["step"] < stop), cells, first, stop):
                arrays = np.flatnonzero(cells == cell)
                if (peal := Peal(step * _STEP_S, int(arrays[0]), is_from_sky)) not in self._arrays:
                    self._arrays[peal] = arrays
                    bisect.insort(self._peals, peal)
                    found.append(peal)
        while len(self._peals) > _MOST_PEALS:
            del self._arrays[self._peals.pop(0)]
        return found


def _signs_of(reports: Table, epoch: Epoch) -> Table:
    """Return a row for each report that may be of thunder."""
    kinds, is_skyward = reports["kind"], reports["doa"][:, 2] > _SKYWARD_SINE
    is_sign = (kinds != HEARTBEAT_KIND) & (kinds != CHAINSAW_KIND) & (is_skyward | (kinds != GUNSHOT_KIND))
    reports, signs = reports.compress(is_sign), np.zeros(np.count_nonzero(is_sign), _SIGN)
    time_s = np.fmin(epoch.clock_index.read(reports)[1], reports["received_s"] - reports["age_s"])
    signs["step"], signs["array"] = time_s // _STEP_S, reports["array"]
    signs["is_skyward"] = is_skyward[is_sign]
    return signs


def _cells_of(epoch: Epoch, num_arrays: int) -> Ints:
    """Number the cell of each array. Those with no place share one."""
    corners, ground_m = np.full(num_arrays, -1.0, complex), epoch.placed_ground_m
    corners[epoch.placed] = (ground_m - ground_m.min(axis=0, initial=np.inf)) // _CELL_M @ [1, 1j]
    return np.unique(corners, return_inverse=True)[1]


def _peaks(signs: Table, cells: Ints, first: int, stop: int) -> list[tuple[int, int]]:
    """Return the step and the cell of each peal that has begun and ended within a span of steps."""
    if len(signs) < _LEAST_HEARERS or stop <= first:
        return []
    sizes = np.bincount(cells)
    steps, arrays = np.divmod(np.unique((signs["step"] - first) * len(cells) + signs["array"]), len(cells))
    counts = np.bincount(steps * len(sizes) + cells[arrays], minlength=(stop - first) * len(sizes))
    counts, peaks = counts.reshape(-1, len(sizes)), []
    for step, cell in np.argwhere(counts[:-1] >= np.maximum(_LEAST_SHARE * sizes, _LEAST_HEARERS)).tolist():
        before, after = counts[max(step - _FLANK_STEPS, 0) : step], counts[step + 1 : step + 1 + _FLANK_STEPS]
        if len(before) == _FLANK_STEPS and counts[step, cell] >= _LEAST_RISE * max(
            np.median(before[:, cell]), after[:, cell].min()
        ):
            peaks.append((first + step, cell))
    return peaks
