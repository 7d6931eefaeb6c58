"""Tells repeated deliveries from new reports, in memory that is fixed for each array.

A delivery is a repeat if its array, boot, seq and time have all been seen before. Each array's last
few reports are kept whole. Of the older ones only marks remain: the latest time, the latest time of the
highest boot, and two gaps in which there is none. A report beyond a mark or in a gap cannot be among them.
What is left, a report from far back, is `UNSURE`, and the caller settles it against history with `among`.

The gaps are for a clock that goes back by years, whose every report would otherwise be unsure for good.

`COPIED` is a repeat of what another sender brought. No verdict but `UNSURE` is ever in doubt, so
the final answer does not depend on what happens to be in memory.
"""

import numpy as np
from numpy.typing import NDArray

from soundfix.compiler.prefetch import fetch_at
from soundfix.model.arrays import Table
from soundfix.model.jit import brief, inlined
from soundfix.model.tables import recast
from soundfix.store.mappings import Growing
from soundfix.store.schema.state import MARK

NEW, REPEAT, UNSURE, COPIED = 0, 1, 2, 3

# Over a minute of one array's reports at peak, which covers all but a radio's outages.
_KEPT = 64
# The n-th kept reports of so many arrays lie together, so one that has reported once takes little memory.
_BLOCK_ARRAYS = 16_384  # The rows of so many are more than a processor has small pages at hand for.
_AHEAD = 8  # So many rows take about as long as one miss of the cache.
_KEY = np.dtype([("array_time_s", "f8"), ("boot", "i8"), ("seq", "i8"), ("sender", "i4")])
_ARRAY = np.dtype([("everything", MARK), ("forgotten", MARK), ("num_noted", "i8"), ("highs", "i8")])
"""`highs` has a bit for each kept report, from the newest back: whether no earlier one had a later time."""
_LAST_BYTE, _LAST_KEY_BYTE = _ARRAY.itemsize - 1, _KEY.itemsize - 1  # A row may straddle lines of the cache.

RepeatTables = tuple[int, Table, Table]


class Repeats:
    """The recent reports of every array."""

    def __init__(self, marks: Table | None = None) -> None:
        """Start afresh, or from the `marks()` of an earlier one."""
        self._arrays, self._kept = Growing(_ARRAY), Growing(np.dtype((_KEY, (_KEPT, _BLOCK_ARRAYS))))
        self._num_arrays = 0
        if marks is not None:
            self._make_room(len(marks))
            for name in ("everything", "forgotten"):
                self._arrays.rows[name][: len(marks)] = recast(marks, MARK)

    def peek(self, reports: Table) -> NDArray[np.uint8]:
        """Return a verdict for each `REPORT` row. An `array` that was never noted may have any number."""
        verdicts = np.zeros(len(reports), np.uint8)
        sift(reports, self._num_arrays, self._arrays.rows, self._kept.rows, False, verdicts)
        return verdicts

    def note(self, reports: Table, num_arrays: int | None = None) -> NDArray[np.uint8]:
        """Like `peek`, but remember each row in turn, so that a later copy of it is not NEW."""
        self._make_room(int(reports["array"].max(initial=-1)) + 1 if num_arrays is None else num_arrays)
        verdicts = np.zeros(len(reports), np.uint8)
        sift(reports, self._num_arrays, self._arrays.rows, self._kept.rows, True, verdicts)
        return verdicts

    def tables(self, num_arrays: int) -> RepeatTables:
        """Return what `sift` needs to note reports of so many arrays. They last until the next call."""
        if num_arrays > self._num_arrays:
            self._make_room(num_arrays)
        return self._num_arrays, self._arrays.rows, self._kept.rows

    def marks(self, stop: int, first: int = 0) -> Table:
        """Return the high-water marks of everything noted, for the arrays with first <= number < stop."""
        self._make_room(stop)
        return self._arrays.rows["everything"][first:stop].copy()

    def _make_room(self, num_arrays: int) -> None:
        if num_arrays > self._num_arrays:
            self._arrays.make_room(num_arrays)
            self._kept.make_room(num_arrays // _BLOCK_ARRAYS + 1)
            if self._num_arrays <= _BLOCK_ARRAYS < num_arrays:
                self._arrays.prefer_huge_pages()
                self._kept.prefer_huge_pages()
            self._num_arrays = num_arrays


def split_new(reports: Table, verdicts: NDArray[np.uint8]) -> tuple[Table, Table]:
    """Return the rows that are NEW, and the others, both in order."""
    both = np.empty_like(reports)
    count = _split(reports, verdicts, both)
    return both[:count], both[count:]


@brief
def _split(reports: Table, verdicts: NDArray[np.uint8], both: Table) -> int:
    count = num_new = 0
    for is_new in (True, False):
        num_new = count
        for i in range(len(reports)):
            if (verdicts[i] == NEW) == is_new:
                both[count], count = reports[i], count + 1
    return num_new


@brief
def sift(
    reports: Table, num_arrays: int, arrays: Table, kept: Table, remember: bool, verdicts: NDArray[np.uint8]
) -> None:
    """Do as `Repeats.peek`, or as `note` if it is to `remember`. The verdicts must begin as NEW."""
    for i in range(-2 * _AHEAD if len(reports) else 0, len(reports)):
        _fetch_ahead(reports, i, num_arrays, arrays, kept)
        if i < 0:
            continue
        report = reports[i]
        array, boot, time_s = report["array"], report["boot"], report["array_time_s"]
        if not 0 <= array < num_arrays:
            continue
        own, block, column = arrays[array], array // _BLOCK_ARRAYS, array % _BLOCK_ARRAYS
        seq, num_noted = report["seq"], own["num_noted"]
        if not _beyond(own["everything"], boot, time_s):
            verdicts[i] = NEW if _beyond(own["forgotten"], boot, time_s) else UNSURE
            for back in range(min(num_noted, _KEPT)):
                key = kept[block, (num_noted - 1 - back) % _KEPT, column]
                if key["array_time_s"] == time_s and key["seq"] == seq and key["boot"] == boot:
                    is_own = report["sender"] == 0 or report["sender"] == key["sender"]
                    verdicts[i] = REPEAT if is_own else COPIED
                    break
                if key["array_time_s"] < time_s and own["highs"] >> back & 1:
                    break  # Each further key would miss the cache, and none can have this time.
        if remember and (verdicts[i] == NEW or verdicts[i] == UNSURE):
            key = kept[block, num_noted % _KEPT, column]
            if num_noted >= _KEPT:
                _raise_mark(own["forgotten"], key["boot"], key["array_time_s"])
            key["array_time_s"], key["boot"], key["seq"], key["sender"] = time_s, boot, seq, report["sender"]
            is_high = own["everything"]["count"] == 0 or time_s >= own["everything"]["time_s"]
            own["num_noted"], own["highs"] = num_noted + 1, own["highs"] << 1 | int(is_high)
            _raise_mark(own["everything"], boot, time_s)


@inlined
def _fetch_ahead(reports: Table, i: int, num_arrays: int, arrays: Table, kept: Table) -> None:
    """Begin to load the marks of a later row, and the next key of one whose marks have come by now."""
    array = reports[min(i + 2 * _AHEAD, len(reports) - 1)]["array"]
    if 0 <= array < num_arrays:
        for offset in (0, 64, 128, _LAST_BYTE):
            fetch_at(arrays[array], offset)
    array = reports[min(i + _AHEAD, len(reports) - 1)]["array"] if i + _AHEAD >= 0 else -1
    if 0 <= array < num_arrays:
        key = kept[array // _BLOCK_ARRAYS, arrays[array]["num_noted"] % _KEPT, array % _BLOCK_ARRAYS]
        fetch_at(key, 0)
        fetch_at(key, _LAST_KEY_BYTE)


@inlined
def _beyond(mark: np.void, boot: int, time_s: float) -> bool:
    if mark["count"] == 0 or time_s > mark["time_s"] or boot > mark["boot"]:
        return True
    for gap in range(2):
        if mark["gap_from_s"][gap] < time_s < mark["gap_until_s"][gap]:
            return True
    return bool(boot == mark["boot"] and time_s > mark["boot_time_s"])


@inlined
def _raise_mark(mark: np.void, boot: int, time_s: float) -> None:
    first = mark["count"] == 0
    from_s, until_s = mark["gap_from_s"], mark["gap_until_s"]
    for gap in range(2):
        if from_s[gap] < time_s < until_s[gap]:
            from_s[gap] = time_s
    if first:
        from_s[0], until_s[0] = -np.inf, time_s
    elif time_s - mark["time_s"] > until_s[1] - from_s[1]:
        from_s[1], until_s[1] = mark["time_s"], time_s
    if first or time_s > mark["time_s"]:
        mark["time_s"] = time_s
    if first or boot > mark["boot"] or (boot == mark["boot"] and time_s > mark["boot_time_s"]):
        mark["boot"], mark["boot_time_s"] = boot, time_s
    mark["count"] += 1
