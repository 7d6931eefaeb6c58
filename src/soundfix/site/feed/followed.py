"""The arrays whose lines a core is told of. It may write of no other array's reports."""

from itertools import compress

import numpy as np

from soundfix.feed.history import LABEL_BYTES, Following, Revision, arrays_listed
from soundfix.model.arrays import Ints, Mask

NEVER = np.iinfo(np.int64).max


class Followed:
    """Arrays have the site's numbers. In each table by array, the last entry stands for all further ones."""

    def __init__(self) -> None:
        self.arrays: Mask | None = None
        """None stands for all."""
        self.mask = np.ones(1, np.bool_)
        """The same, but never None."""
        self.steady_from_id = 0
        """The core has been told of all the lines of every report that it has read from this one on."""
        self._from_ids = np.zeros(1, np.int64)

    def change(self, change: Following, next_report_id: int) -> tuple[float, bool]:
        """Return the share of its arrays that are new, and whether any has been lost."""
        self.arrays = arrays = change.arrays
        self.mask = mask = np.ones(1, np.bool_) if arrays is None else arrays
        numbers = np.arange(max(len(mask), len(self._from_ids)))
        from_ids, mask = self.from_ids(numbers), mask.take(numbers, mode="clip")
        gained, lost = mask & (from_ids == NEVER), ~mask & (from_ids != NEVER)
        from_ids[gained], from_ids[lost] = change.from_report_id, NEVER
        self._from_ids = from_ids
        if (gained | lost).any():
            self.steady_from_id = max(change.from_report_id, next_report_id)
        return float(gained.sum() / max(mask.sum(), 1)), bool(lost.any())

    def from_ids(self, arrays: Ints) -> Ints:
        """Return, for each array, the id from which the core has been told of all its reports' lines."""
        return self._from_ids.take(arrays, mode="clip")

    def report_ids(self, line: Revision) -> list[int]:
        """Return those of a line's reports that the core can use. Other ground's are dear to read."""
        if self.arrays is None or not line.labels:
            return line.report_ids
        return list(compress(line.report_ids, self.arrays.take(arrays_listed([line]), mode="clip")))

    def narrowed(self, lines: list[Revision]) -> list[Revision]:
        """Return some lines, with no reports left in those that list only other arrays'."""
        if self.arrays is None or not lines:
            return lines
        flags, kept, start = self.arrays.take(arrays_listed(lines), mode="clip").tobytes(), [], 0
        for line in lines:
            stop = start + len(line.labels) // LABEL_BYTES
            kept.append(line if start == stop or 1 in flags[start:stop] else Revision(line.location, []))
            start = stop
        return kept
