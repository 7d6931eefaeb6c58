"""A part's ground: the arrays that its core owns and reads, and the numbers by which the core knows them.

A core keeps many tables with a row for each array. It numbers only the arrays that it has had to read, so
that none of them grows with the site. An array keeps its *local* number when the ground changes.
"""

from dataclasses import replace
from functools import cached_property

import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.assignment import Assignment, share_of
from soundfix.districts.excerpts import excerpt
from soundfix.districts.plan import WHOLE_SITE
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.jit import brief
from soundfix.model.numbering import UNNUMBERED, Numbering, unknown_arrays
from soundfix.model.tables import joined
from soundfix.site.epochs.epoch import Epoch

WHOLE = share_of(WHOLE_SITE, 0, 0)
"""The assignment of a site's only part."""

_NEIGHBOURS = 12  # Any margin holds so many of an own array's nearest.
_SPARE_ARRAYS = 5000  # So many unused numbers cost little, however few arrays are read.


class Ground:
    """Immutable. That of a whole site has the site's own numbers, and translates nothing."""

    def __init__(self, assignment: Assignment = WHOLE, num_arrays: int = 0, earlier: "Ground | None" = None):
        """The site's roster has `num_arrays`. Those of an `earlier` ground keep their local numbers."""
        self.assignment, self.num_site_arrays = assignment, num_arrays
        self.is_whole: bool = len(assignment.own) == assignment.owns_from and (
            not earlier or earlier.is_whole
        )
        self.read_arrays: Ints | None = None
        """Those that it reads, rising and by the site's numbers; None if that is all."""
        self._numbering = Numbering()
        self._own = self._read = np.ones(1, np.bool_)
        """By local number. The last entry stands for all further ones."""
        if self.is_whole:
            return
        if earlier:
            self._numbering = Numbering(np.arange(num_arrays)) if earlier.is_whole else earlier._numbering
        self.read_arrays = assignment.read(num_arrays)
        self._numbering = self._numbering.extended(self.read_arrays)
        self._read = np.append(np.isin(self._numbering.arrays, self.read_arrays), False)
        self._own = self._read & np.append(assignment.owns(self._numbering.arrays), False)

    @property
    def part(self) -> int:
        """The part's number."""
        return self.assignment.district

    @property
    def site_numbers(self) -> Ints | None:
        """By local number; None if they are the same."""
        return None if self.is_whole else self._numbering.arrays

    @property
    def share(self) -> float:
        """The share of the site's arrays that it reads."""
        return 1.0 if self.read_arrays is None else (len(self.read_arrays) + 1) / (self.num_site_arrays + 1)

    @property
    def num_unread(self) -> int:
        """How many arrays have a local number, and are no longer read."""
        return 0 if self.read_arrays is None else len(self._numbering.arrays) - len(self.read_arrays)

    @cached_property
    def still_read(self) -> frozenset[int] | None:
        """The local numbers that it `reads`; None if none has become unread."""
        return frozenset(np.flatnonzero(self._read).tolist()) if self.num_unread else None

    @property
    def is_wasteful(self) -> bool:
        """Whether most of its local numbers are unused, so that the core should begin again with new ones."""
        return self.read_arrays is not None and self.num_unread > 2 * len(self.read_arrays) + _SPARE_ARRAYS

    @property
    def is_complete(self) -> bool:
        """Whether the roster had every array that the plan lists. Any further ones are new to the site."""
        listed = self.assignment.own, self.assignment.margin
        return self.is_whole or all(not len(each) or each[-1] < self.num_site_arrays for each in listed)

    def grown(self, num_arrays: int) -> "Ground":
        """Return it for a longer roster. It is the same object if none of the new arrays is read."""
        reads_more = not self.is_complete or num_arrays > self.assignment.owns_from
        if self.is_whole or num_arrays <= self.num_site_arrays or not reads_more:
            return self
        return Ground(self.assignment, num_arrays, self)

    def continues(self, earlier: "Ground") -> bool:
        """Return whether it differs from an earlier ground only by arrays that are new to the site."""
        return self is earlier or (self.assignment is earlier.assignment and earlier.is_complete)

    def owns(self, arrays: Ints) -> Mask:
        """Return which of some local numbers are of its own arrays."""
        return self._own.take(arrays, mode="clip")

    def reads(self, arrays: Ints) -> Mask:
        """Return which of some local numbers are of its own arrays or its margin."""
        return self._read.take(arrays, mode="clip")

    def local(self, arrays: Ints) -> Ints:
        """Return some arrays' local numbers. One that has none gets UNNUMBERED plus its site number."""
        if self.is_whole:
            return arrays
        numbers = self._numbering.of(arrays)
        return np.where(numbers == UNNUMBERED, numbers + arrays, numbers)

    def in_site(self, arrays: Ints) -> Ints:
        """Return the site's numbers for some that `local` gave."""
        if (numbers := self.site_numbers) is None:
            return arrays
        if len(arrays) and arrays.max() < len(numbers):
            return numbers.take(arrays)
        others = arrays - UNNUMBERED
        return np.where(others < 0, numbers.take(arrays, mode="clip"), others) if len(numbers) else others

    def mask(self, by_array: Mask) -> Mask:
        """Return a mask by local number, given one by the site's. Either may stop short."""
        return by_array if self.is_whole else self._numbering.mask(by_array, False)

    def renumbered(self, reports: Table) -> Table:
        """Return the site's `REPORT` rows in local numbers."""
        if not self.is_whole:
            reports = joined(reports)
            reports["array"] = self.local(reports["array"])
        return reports

    def select(self, reports: Table) -> Table:
        """Return those of the site's `REPORT` rows that it reads, in local numbers."""
        if self.is_whole:
            return reports
        return _renumbered(reports, self._read_numbers)

    @cached_property
    def _read_numbers(self) -> Ints:
        """By the site's number: the local one, or UNNUMBERED if it is not read."""
        numbers = self._numbering.of(np.arange(self._numbering.arrays.max(initial=-1) + 2))
        return np.where(self.reads(numbers), numbers, UNNUMBERED)

    def narrow(self, calibration: Calibration) -> Calibration:
        """Return the calibration of the arrays that it reads and can use, in local numbers."""
        if (used := self.read_arrays) is None:
            return calibration
        if self.assignment.owns_from != UNNUMBERED:
            used = np.setdiff1d(used, self._stranded(used, Epoch(0, calibration)), assume_unique=True)
        numbers = self._numbering.of(used)
        found = excerpt(calibration, used, numbers, np.ones(len(calibration.placements), np.bool_))
        arrays = unknown_arrays(len(self._numbering.arrays))
        arrays[numbers] = found.arrays
        return replace(found, arrays=arrays)

    def _stranded(self, read: Ints, epoch: Epoch) -> Ints:
        """Return the arrays that are its own by default, and have since been placed on another part's ground.

        It would locate that part's sounds a second time from them. So they are owed until a plan moves them.
        """
        calibration, placed = epoch.calibration, epoch.placed
        is_read = np.isin(placed, read, kind="table")
        regions = calibration.placements["region"][calibration.arrays["placement"][placed]]
        is_foreign = 2 * np.bincount(regions, is_read) < np.bincount(regions)
        rows = np.flatnonzero(is_foreign[regions] & self.assignment.owns(placed))
        if not len(rows) or len(placed) < _NEIGHBOURS:
            return placed[rows]
        _, nearest = KDTree(epoch.placed_ground_m).query(epoch.placed_ground_m[rows], _NEIGHBOURS)
        return np.asarray(placed[rows[~is_read[nearest].all(axis=1)]])


@brief
def _renumbered(reports: Table, numbers: Ints) -> Table:
    """Return the reports whose arrays have a number, with that. The last stands for all further arrays."""
    kept, count = np.empty_like(reports), 0
    for row in range(len(reports)):
        number = numbers[min(int(reports[row]["array"]), len(numbers) - 1)]
        kept[count] = reports[row]
        kept[count]["array"] = number
        count += number != UNNUMBERED
    return kept[:count]
