"""Decides which of its array's placements each tie is a fix of.

A tie's time decides, where sounds show where the array then stood. Where they do not, its distances from the
other ties do. They also overrule a time that they plainly refute. A tie that neither settles is held back.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.georeference.georeference import sigmas_m
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.tie import Tie

UNCONFIRMED = "its array may have been moved before it was taken, and no sound has placed the array since"
AMBIGUOUS = "its array was moved at about that time, and the other ties fit both places; take it again"

_JURY = 12  # a tie is checked against this many of its nearest
_AGREES_SIGMAS = 3.0
_CHECKING_TIES = 2  # one distance leaves a whole circle of places
_SAME_WAY_RAD = 0.25  # two maps give one array's heading to well within this
SHIFT_S = 30.0  # a placement's times move with its frame's clocks, when that is merged into another


class Pairs(NamedTuple):
    """Ties are given by their indices."""

    rows: Ints
    """(n, 2): a tie and a row of the map's placements. It has one in each frame that maps the same place."""
    held: list[tuple[int, str]]
    """Each tie that is held back, and why."""


def pair_ties(
    ties: Sequence[Tie], arrays: Sequence[int], working_map: WorkingMap, scale_sigmas: Floats
) -> Pairs:
    """`arrays` has each tie's array, or NO_ROW, and `scale_sigmas` each frame's relative error of scale."""
    pairing, held = _Pairing(ties, arrays, working_map, scale_sigmas), []
    plain = pairing.plain_rows()
    pairs = [np.column_stack([pairing.placed, plain])[plain != NO_ROW]]
    for index in pairing.placed[plain == NO_ROW].tolist():
        if isinstance(row := pairing.choose(index), str):
            held.append((index, row))
        else:
            pairs.append(np.array([(index, each) for each in (row, *pairing.same_places(index, row))]))
    rows = np.concatenate(pairs)
    return Pairs(rows[np.argsort(rows[:, 0], kind="stable")], held)


class _ByArray:
    """Some indices, each of which belongs to an array. Those of one array stay in their order."""

    def __init__(self, indices: Ints, arrays: Ints) -> None:
        order = np.argsort(arrays, kind="stable")
        self._indices, self._arrays = indices[order], arrays[order].astype(np.int64)

    def __getitem__(self, array: int) -> list[int]:
        first, stop = self._arrays.searchsorted([array, array + 1])
        return list(self._indices[first:stop].tolist())

    def only(self, arrays: Ints) -> Ints:
        """Return the index of each array that has just one, and NO_ROW for any other."""
        first, stop = self._arrays.searchsorted([arrays, arrays + 1])
        return np.where(stop - first == 1, np.append(self._indices, NO_ROW)[first], NO_ROW)


class _Pairing:
    """Rows are those of the working map's placements, and only shown ones count."""

    def __init__(
        self, ties: Sequence[Tie], arrays: Sequence[int], working_map: WorkingMap, scale_sigmas: Floats
    ) -> None:
        self._ties, self._arrays, self._working_map = ties, arrays, working_map
        self._placements, self._frames = working_map.placements, working_map.frame_of_placements()
        self._scale_sigmas, self._sigmas_m = scale_sigmas, sigmas_m(ties)
        shown, every = np.flatnonzero(self._placements["shown"]), np.array(arrays, np.int64)
        self._rows = _ByArray(shown, self._placements["array"][shown])
        """Oldest first."""
        self.placed: Ints = np.flatnonzero(np.isin(every, self._placements["array"][shown]))
        self._placed_arrays = every[self.placed]
        self._own = _ByArray(self.placed, self._placed_arrays)
        """Each array's ties."""

    @cached_property
    def _points_m(self) -> Floats:
        return earth.points_m([tie.lat for tie in self._ties], [tie.lon for tie in self._ties])

    @cached_property
    def _nearby(self) -> KDTree:
        return KDTree(self._points_m[self.placed])

    def plain_rows(self) -> Ints:
        """Return the row of each placed tie that needs no other tie to decide it, and NO_ROW for the rest.

        That is nearly every tie: its array has only ever stood in one place, and nothing suggests a move.
        """
        rows, gaps = self._rows.only(self._placed_arrays), self._working_map.gaps
        time_s = np.array([tie.time for tie in self._ties], np.float64)[self.placed]
        timed = np.flatnonzero(np.isfinite(time_s) & (rows != NO_ROW))
        row, array, time_s = rows[timed], self._placed_arrays[timed], time_s[timed]
        stood = self._placements["from_s"][row] - SHIFT_S <= time_s
        stood &= (time_s < self._placements["until_s"][row]) & ~np.isin(array, gaps.table["array"])
        is_steady = (self._working_map.arrays["clock"][array] != NO_ROW) & (self._own.only(array) != NO_ROW)
        rows[timed[~(stood & ((time_s <= gaps.heard_s[array]) | is_steady))]] = NO_ROW
        return rows

    def choose(self, index: int) -> int | str:
        """Return a tie's row, or why it has none."""
        row, array, time_s = self._likeliest(index), self._arrays[index], self._ties[index].time
        if isinstance(row, str) or time_s is None or time_s <= self._working_map.gaps.heard_s[array]:
            return row
        # A reboot shows only with the array's next report, which may come long after it was hung and tied.
        if not ((moved := self._departs(index, row)) or self._is_unheard(array, time_s)):
            return row
        jurors = {juror for juror, _, _ in self._jury(index, row)}
        borne_out = len(self._agreeing(index, row)) >= max(len(jurors) / 2, _CHECKING_TIES * moved)
        return row if borne_out else UNCONFIRMED

    def _departs(self, index: int, row: int) -> bool:
        """Whether an earlier tie of this row puts its array somewhere else."""
        times_s = {other: self._ties[other].time or 0.0 for other in self._own[self._arrays[index]]}
        return any(
            np.linalg.norm(self._points_m[index] - self._points_m[other])
            > _AGREES_SIGMAS * np.linalg.norm(self._sigmas_m[[index, other]])
            and self._likeliest(other) == row
            for other, time_s in times_s.items()
            if time_s < times_s[index]
        )

    def _likeliest(self, index: int) -> int | str:
        rows, (possible, likeliest) = self._rows[self._arrays[index]], self._by_time(index)
        if rows == possible == [likeliest]:
            return rows[0]
        support = {row: len(self._agreeing(index, row)) for row in rows}
        best = max(reversed(rows), key=support.__getitem__)
        if likeliest is not None:
            least = 1 if best in possible else _CHECKING_TIES
            return best if support[best] >= max(least, 2 * support[likeliest] + 1) else likeliest
        if len(possible) < 2:
            return best if support[best] >= _CHECKING_TIES else UNCONFIRMED
        rivals = [row for row in possible if row != best and support[row] == support[best]]
        if not support[best]:
            return possible[-1]
        return AMBIGUOUS if any(self._are_apart(index, best, row) for row in rivals) else best

    def same_places(self, index: int, row: int) -> list[int]:
        """Return the array's rows in other frames where it has the same ties round it, in the same ways."""
        found: dict[int, int] = {}
        for other in self._rows[self._arrays[index]]:
            if self._frames[other] != self._frames[row] and self._is_same_place(index, row, other):
                found.setdefault(int(self._frames[other]), other)
        return list(found.values())

    def _by_time(self, index: int) -> tuple[list[int], int | None]:
        """Return the rows that a tie's time allows, and the likeliest. There is none if it may be neither."""
        array, time_s, gaps = self._arrays[index], self._ties[index].time, self._working_map.gaps.table
        rows, placements = self._rows[array], self._placements
        if time_s is None:
            return rows, rows[0]
        for gap in gaps[(gaps["array"] == array) & (gaps["from_s"] < time_s) & (time_s < gaps["until_s"])]:
            since_s, until_s = gap["from_s"] - SHIFT_S, gap["until_s"] + SHIFT_S
            rows = [row for row in rows if placements["from_s"][row] <= until_s]
            rows = [row for row in rows if placements["until_s"][row] >= since_s]
            return rows, rows[-1] if len(rows) > 1 and gap["from_s"] < gap["rebooted_s"] <= time_s else None
        rows = [row for row in rows if placements["from_s"][row] - SHIFT_S <= time_s]
        rows = [row for row in rows if time_s < placements["until_s"][row]][:1]
        return rows, rows[0] if rows and not self._may_have_left(array, time_s) else None

    def _is_unheard(self, array: int, time_s: float) -> bool:
        """Whether an array has rebooted or begun to miss sounds, and has heard none since this time."""
        watched = self._working_map.arrays[array]
        lost = watched["clock"] == NO_ROW and watched["reason"] != Reason.CLOCK_STEPPED
        return bool(lost and time_s > self._working_map.gaps.heard_s[array])

    def _may_have_left(self, array: int, time_s: float) -> bool:
        """Whether an array had rebooted or begun to miss sounds by this time, and has heard none since."""
        watched, heard_s = self._working_map.arrays[array], self._working_map.gaps.heard_s[array]
        if not self._is_unheard(array, time_s):
            return False
        changes = self._working_map.changes.table
        times_s = changes["time_s"][(changes["array"] == array) & (changes["what"] == Reason.REBOOTED)]
        return watched["reason"] != Reason.REBOOTED or bool(((heard_s < times_s) & (times_s <= time_s)).any())

    def _jury(self, index: int, row: int) -> Iterator[tuple[int, int, bool]]:
        """Yield the nearest ties' arrays with each of their rows in this frame, and whether they agree."""
        frame = self._frames[row]
        apart_m, nearest = self._nearby.query(self._points_m[index], range(1, _JURY + 2))
        for distance_m, rank in zip(apart_m[apart_m < np.inf], nearest, strict=False):
            if (array := self._arrays[peer := self.placed[rank]]) == self._arrays[index]:
                continue
            for other in (each for each in self._rows[array] if self._frames[each] == frame):
                both = self._placements[[row, other]]
                variance_m2 = np.square([*self._sigmas_m[[index, peer]], *both["position_sigma_m"]]).sum()
                variance_m2 += np.trace(both["bending_covariance_m2"].sum(axis=0)) / 2
                variance_m2 += (self._scale_sigmas[frame] * distance_m) ** 2
                miss_m = self._distance_m(row, other) - distance_m
                yield array, other, bool(miss_m**2 < _AGREES_SIGMAS**2 * variance_m2)

    def _agreeing(self, index: int, row: int) -> dict[int, int]:
        """Return the arrays whose ties are as far from this tie as they stand from this row, and where."""
        return {array: other for array, other, agrees in self._jury(index, row) if agrees}

    def _are_apart(self, index: int, row: int, other: int) -> bool:
        if self._frames[row] != self._frames[other]:
            return not self._is_same_place(index, row, other)
        return bool(self._distance_m(row, other) > self._sigmas_m[index])

    def _is_same_place(self, index: int, row: int, other: int) -> bool:
        here, there = self._agreeing(index, row), self._agreeing(index, other)
        alike = sum(
            np.linalg.norm(self._ways(row, here[array]) - self._ways(other, there[array]), axis=1).max()
            < _SAME_WAY_RAD
            for array in here.keys() & there.keys()
        )
        return bool(2 * alike > len(here))

    def _ways(self, row: int, other: int) -> Floats:
        """Return (2, 3): the way from each of two placements to the other, in its array's own axes."""
        both = self._placements[[row, other]]
        toward_m = both["position_m"][::-1] - both["position_m"]
        ways = np.einsum("nij,ni->nj", both["frame_from_array"], toward_m)
        return np.asarray(ways / (np.linalg.norm(toward_m[0]) or 1.0))

    def _distance_m(self, row: int, other: int) -> float:
        positions_m = self._placements["position_m"]
        return float(np.linalg.norm(positions_m[row, :2] - positions_m[other, :2]))
