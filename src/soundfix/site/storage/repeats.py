"""Tells repeated deliveries from new reports, in memory that is fixed for each array.

A delivery is a repeat if its array, boot, seq and time have all been seen before. Each array's last
few reports are kept whole. Of the older ones only marks remain: the latest time, the latest time of the
highest boot, and two gaps in which there is none. A report beyond a mark or in a gap cannot be among them.
What is left, a report from far back, is `UNSURE`, and the caller settles it against history with `among`.

The gaps are for a clock that goes back by years, whose every report would otherwise be unsure for good.

`NEW` and `REPEAT` are never wrong, so the final answer does not depend on what happens to be in memory.
"""

import numpy as np
from numpy.typing import NDArray

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.jit import compiled
from soundfix.model.tables import recast, widened

NEW, REPEAT, UNSURE = 0, 1, 2

# Over a minute of one array's reports at peak, which covers all but a radio's outages.
_KEPT = 64
_LEAST_ROOM = 1024  # arrays
_KEY = np.dtype([("boot", "i8"), ("seq", "i8"), ("array_time_s", "f8")])
MARK = np.dtype(
    [
        ("count", "i8"),
        ("time_s", "f8"),
        ("boot", "i8"),
        ("boot_time_s", "f8"),
        # Open spans with no report: before its first, and in its longest leap. Each shrinks from below.
        ("gap_from_s", "f8", 2),
        ("gap_until_s", "f8", 2),
    ]
)
IDENTITY = ["array", "boot", "seq", "array_time_s"]


class Repeats:
    """The recent reports of every array. One that has reported once touches one row of the large table."""

    def __init__(self, marks: Table | None = None) -> None:
        """Start afresh, or from the `marks()` of an earlier one."""
        self._all = np.zeros(0, MARK) if marks is None else recast(marks, MARK)
        self._forgotten = self._all.copy()
        self._kept = np.zeros((_KEPT, len(self._all)), _KEY)
        self._num_noted = np.zeros(len(self._all), np.int64)

    def peek(self, reports: Table) -> NDArray[np.uint8]:
        """Return NEW, REPEAT or UNSURE for each `REPORT` row. A negative `array` is one never seen."""
        return _sift(reports, self._kept, self._num_noted, self._forgotten, self._all, False)

    def note(self, reports: Table) -> NDArray[np.uint8]:
        """Like `peek`, but remember each row in turn, so that a later copy of it is not NEW."""
        self._make_room(int(reports["array"].max(initial=-1)) + 1)
        return _sift(reports, self._kept, self._num_noted, self._forgotten, self._all, True)

    def marks(self, num_arrays: int) -> Table:
        """Return the high-water marks of everything noted."""
        self._make_room(num_arrays)
        return self._all[:num_arrays].copy()

    def _make_room(self, num_arrays: int) -> None:
        if num_arrays > len(self._all):
            size = max(2 * num_arrays, _LEAST_ROOM)
            kept, self._kept = self._kept, np.zeros((_KEPT, size), _KEY)
            for slot in range(_KEPT):
                used = np.flatnonzero(self._num_noted > slot)
                self._kept[slot, used] = kept[slot, used]
            self._num_noted, self._forgotten, self._all = (
                widened(table, size) for table in (self._num_noted, self._forgotten, self._all)
            )


def among(reports: Table, others: Table) -> Mask:
    """Return which reports are repeats of any of the others."""
    near = others[np.isin(others["array_time_s"], reports["array_time_s"])]
    if not len(near):
        return np.zeros(len(reports), np.bool_)
    known = set(near[IDENTITY].tolist())
    return np.array([key in known for key in reports[IDENTITY].tolist()], np.bool_)


def first_copies(reports: Table) -> Mask:
    """Return which reports do not repeat an earlier row of the same table."""
    by_time = np.argsort(reports["array_time_s"])
    tied = np.flatnonzero(np.diff(reports["array_time_s"][by_time]) == 0)
    rows = np.union1d(by_time[tied], by_time[tied + 1])
    keys = [reports[name][rows] for name in ("seq", "boot", "array", "array_time_s")]
    order = np.lexsort(keys)
    repeat = np.logical_and.reduce([key[order[1:]] == key[order[:-1]] for key in keys])
    first = np.ones(len(reports), np.bool_)
    first[rows[order[1:][repeat]]] = False
    return first


@compiled
def _sift(
    reports: Table, kept: Table, num_noted: Ints, forgotten: Table, everything: Table, remember: bool
) -> NDArray[np.uint8]:
    verdicts = np.zeros(len(reports), np.uint8)
    for i in range(len(reports)):
        array, boot, seq = reports[i]["array"], reports[i]["boot"], reports[i]["seq"]
        time_s = reports[i]["array_time_s"]
        if not 0 <= array < len(num_noted):
            continue
        if not _beyond(everything, array, boot, time_s):
            verdicts[i] = NEW if _beyond(forgotten, array, boot, time_s) else UNSURE
            for k in range(min(num_noted[array], _KEPT)):
                key = kept[k, array]
                if key["array_time_s"] == time_s and key["seq"] == seq and key["boot"] == boot:
                    verdicts[i] = REPEAT
        if remember and verdicts[i] != REPEAT:
            slot = kept[num_noted[array] % _KEPT, array]
            if num_noted[array] >= _KEPT:
                _raise_mark(forgotten, array, slot["boot"], slot["array_time_s"])
            slot["boot"], slot["seq"], slot["array_time_s"] = boot, seq, time_s
            num_noted[array] += 1
            _raise_mark(everything, array, boot, time_s)
    return verdicts


@compiled
def _beyond(marks: Table, array: int, boot: int, time_s: float) -> bool:
    mark = marks[array]
    if mark["count"] == 0 or time_s > mark["time_s"] or boot > mark["boot"]:
        return True
    for gap in range(2):
        if mark["gap_from_s"][gap] < time_s < mark["gap_until_s"][gap]:
            return True
    return bool(boot == mark["boot"] and time_s > mark["boot_time_s"])


@compiled
def _raise_mark(marks: Table, array: int, boot: int, time_s: float) -> None:
    mark = marks[array]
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
