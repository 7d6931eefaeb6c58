"""Sets of reports, each given as ranges of one array's ids. An array may have several ranges.

A table may have more columns than a `RANGE`. One that is being worked through is changed in place, and keeps
its finished rows as empty ranges.
"""

import zlib
from collections.abc import Callable
from enum import IntEnum

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.tables import extended, rows_of

RANGE = np.dtype([("array", "i8"), ("first_id", "i8"), ("last_id", "i8")])
STORED_DEBT = extended(RANGE, ("why", "i8"), ("due_s", "i8"))
"""Reports that are owed a look, `Why`, and since when they could have had it. That is 0 if not yet."""
SUSPECT = extended(RANGE, ("cursor", "i8"), ("is_gross", "i8"))
"""Reports that a wrong clock has read, whose lines up to a cursor have yet to be checked."""
LAST_ID = np.iinfo(np.int64).max

_MOST_RANGES = 16  # of one array; with more, the shortest gaps between them are closed


class Why(IntEnum):
    """Why a range is owed. One that is made of several has the least of their values."""

    CALIBRATED = 0
    """The map or the clocks have changed since. Such debts are long, and give way to the others once old."""
    MISSED = 1
    """The live locator passed over it, as in a fault."""
    LATE = 2
    """The same, but only for those of its reports that came late."""


def as_ranges(
    dtype: np.dtype[np.void], arrays: Ints, first_ids: Ints | int, last_ids: Ints | int, **columns: object
) -> Table:
    """Return a row for each of these arrays, which may repeat."""
    rows = np.zeros(len(arrays), dtype)
    for name, values in {"array": arrays, "first_id": first_ids, "last_id": last_ids, **columns}.items():
        rows[name] = values
    return rows


def unfinished(ranges: Table) -> Table:
    """Return the rows that are not empty."""
    return ranges.compress(ranges["first_id"] <= ranges["last_id"])


def finish(ranges: Table, chosen: Mask) -> None:
    """Make some rows empty."""
    ranges["first_id"][chosen], ranges["last_id"][chosen] = LAST_ID, -1


def within(ranges: Table, first_id: int, last_id: int) -> Table:
    """Return each row cut down to these ids."""
    cut = ranges.copy()
    cut["first_id"], cut["last_id"] = cut["first_id"].clip(first_id), cut["last_id"].clip(max=last_id)
    finish(cut, cut["first_id"] > cut["last_id"])
    return cut


def merged(ranges: Table, near_ids: Callable[[Ints], Ints | int] = np.zeros_like) -> Table:
    """Return the same reports in ranges that rise by array and id, and are over its `near_ids` apart.

    In each further column, a merged row has the least of the values that are not NaN.
    """
    if not len(ranges := unfinished(ranges)):
        return ranges
    ranges = rows_of(ranges, np.argsort(_keys(ranges["array"], ranges["first_id"]), kind="stable"))
    reach = np.maximum.accumulate(_keys(ranges["array"], ranges["last_id"]))
    gaps = np.where(reach.real[:-1] == ranges["array"][1:], ranges["first_id"][1:] - reach.imag[:-1], np.inf)
    gaps = np.append(np.inf, gaps)
    starts = np.flatnonzero(gaps - 1 > near_ids(ranges["array"]))
    if np.bincount(arrays := ranges["array"][starts]).max() > _MOST_RANGES:
        widest_first = np.lexsort((-gaps[starts], arrays))
        starts = np.sort(
            starts[widest_first][np.arange(len(arrays)) - arrays.searchsorted(arrays) < _MOST_RANGES]
        )
    found = rows_of(ranges, starts)
    for name in ranges.dtype.names or ():
        found[name] = (np.maximum if name == "last_id" else np.fmin).reduceat(ranges[name], starts)
    return found


def rows_holding(ranges: Table, arrays: Ints, ids: Ints) -> Ints:
    """Return the row that holds each of some reports, or -1. The ranges are in the order of `merged`."""
    if not len(rows := np.flatnonzero(ranges["first_id"] <= ranges["last_id"])):
        return np.full(len(ids), -1)
    starts = _keys(ranges["array"][rows], ranges["first_id"][rows])
    rows = rows[(starts.searchsorted(_keys(arrays, ids), "right") - 1).clip(0)]
    holds = (ranges["first_id"][rows] <= ids) & (ids <= ranges["last_id"][rows])
    return np.where(holds & (ranges["array"][rows] == arrays), rows, -1)


def in_ranges(reports: Table, ranges: Table) -> Mask:
    """Return which `REPORT` rows lie in some ranges that are in the order of `merged`."""
    return rows_holding(ranges, reports["array"], reports["id"]) >= 0


def shrink(ranges: Table, arrays: Ints, ids: Ints, next_id: int) -> None:
    """Cut `merged` ranges down to what holds these reports, and all from `next_id` on."""
    rows, rest = rows_holding(ranges, arrays, ids), within(ranges, next_id, LAST_ID)
    np.minimum.at(rest["first_id"], rows[rows >= 0], ids[rows >= 0])
    np.maximum.at(rest["last_id"], rows[rows >= 0], ids[rows >= 0])
    ranges[:] = rest


def next_held_id(ranges: Table, first_id: int) -> int:
    """Return the least id from this one on that any range holds, or `LAST_ID`."""
    return max(first_id, int(ranges["first_id"][ranges["last_id"] >= first_id].min(initial=LAST_ID)))


def pack_ranges(ranges: Table) -> bytes:
    """Return a table of whole numbers in a few bytes a row, if its arrays mostly rise."""
    columns = np.array([ranges[name] for name in ranges.dtype.names or ()], "<i8")
    columns[0] = np.diff(columns[0], prepend=0)
    return zlib.compress(columns.view(np.uint8).reshape(-1, 8).T.tobytes(), 1) if len(ranges) else b""


def unpack_ranges(packed: bytes, dtype: np.dtype[np.void]) -> Table:
    """Undo `pack_ranges`."""
    planes, names = (
        np.frombuffer(packed and zlib.decompress(packed), np.uint8).reshape(8, -1),
        dtype.names or (),
    )
    steps, first_ids, last_ids, *rest = np.frombuffer(planes.T.tobytes(), "<i8").reshape(len(names), -1)
    return as_ranges(dtype, np.cumsum(steps), first_ids, last_ids, **dict(zip(names[3:], rest, strict=True)))


def _keys(arrays: Ints, ids: Ints) -> np.typing.NDArray[np.complex128]:
    """NumPy orders complex numbers as pairs."""
    return np.asarray(arrays + 1j * ids)
