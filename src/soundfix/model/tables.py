"""Small tools for structured arrays."""

from typing import Any

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

_ROOM_FACTOR = 16


def extended(dtype: np.dtype[np.void], *fields: Any) -> np.dtype[np.void]:
    """Return the dtype with more fields."""
    return np.dtype([(name, dtype[name]) for name in dtype.names or ()] + list(fields), align=True)


def recast(table: Table, dtype: np.dtype[np.void]) -> Table:
    """Return a copy with another dtype: shared fields are kept, and the others are zero."""
    result = np.zeros(len(table), dtype)
    for name in dtype.names or ():
        if name in (table.dtype.names or ()):
            result[name] = table[name]
    return result


def widened(table: Table, size: int) -> Table:
    """Return a copy with zeros after it, up to this size. They take no memory until they are written."""
    result = np.zeros(size, table.dtype)
    result[: len(table)] = table
    return result


def joined(*tables: Table) -> Table:
    """Concatenate tables of one dtype, keeping its padding, and as fast as bytes are copied."""
    raw = np.dtype((np.void, tables[0].dtype.itemsize))
    return np.concatenate([table.view(raw) for table in tables]).view(tables[0].dtype)


def rows_of(table: Table, rows: Ints) -> Table:
    """Return `table[rows]`, as fast as bytes are copied."""
    if table.flags.c_contiguous:
        return table.take(rows)
    return table.view((np.void, table.dtype.itemsize)).take(rows).view(table.dtype)


def put_rows(table: Table, rows: Ints | slice, values: Table) -> None:
    """Do `table[rows] = values`, as fast as bytes are copied."""
    raw = np.dtype((np.void, table.dtype.itemsize))
    table.view(raw)[rows] = values.view(raw)


def renumbering(kept: Mask) -> Ints:
    """Return each row's index once only `kept` remain. Dropped rows, and NO_ROW itself, map to NO_ROW."""
    return np.append(np.where(kept, np.cumsum(kept) - 1, NO_ROW), NO_ROW)


def find_rows(ids: Ints, wanted: Ints) -> Ints:
    """Return where each wanted id first stands among the `ids`, which may be in any order, or NO_ROW."""
    if len(ids) and ids.min() >= 0 and (highest := int(ids.max())) < np.size(wanted):
        by_id = np.full(highest + 3, NO_ROW)
        by_id[ids[::-1] + 1] = np.arange(len(ids))[::-1]
        return by_id.take(wanted + 1, mode="clip")
    order = np.argsort(ids, kind="stable")
    rows = np.append(order, NO_ROW)[ids[order].searchsorted(wanted)]
    return np.where(np.append(ids, -1)[rows] == wanted, rows, NO_ROW)


def are_among(ids: Ints, others: Ints) -> Mask:
    """Return `np.isin` for ids that mostly rise. One ground's are sparse, which makes NumPy's own slow."""
    if not len(others):
        return np.zeros(len(ids), np.bool_)
    rising = np.sort(others, kind="stable")
    return np.asarray(rising.take(rising.searchsorted(ids), mode="clip") == ids)


def equal_pairs(keys: Ints, others: Ints) -> tuple[Ints, Ints]:
    """Return the rows of every pair of a key and an equal one among the others, in the order of the keys."""
    order = np.argsort(others, kind="stable")
    starts, stops = others[order].searchsorted([keys, keys + 1])
    counts = stops - starts
    ones = np.repeat(np.arange(len(keys)), counts)
    return ones, order[np.arange(len(ones)) + (stops - np.cumsum(counts))[ones]]


def stable_order(keys: Ints) -> Ints:
    """Return the stable `argsort` of some integers. NumPy's is much the fastest with those of 16 bits."""
    is_short = keys.dtype.kind == "i" and len(keys) and 0 <= keys.min() <= keys.max() < 2**16
    return np.argsort(keys.astype(np.uint16) if is_short else keys, kind="stable")


def ranks(groups: Ints) -> Ints:
    """Return, for each element, how many earlier ones are in its group."""
    order = stable_order(groups)
    starts = np.flatnonzero(np.diff(groups[order], prepend=groups[order[:1]] - 1))
    result = np.empty(len(groups), np.int64)
    result[order] = np.arange(len(groups)) - np.repeat(starts, np.diff(starts, append=len(groups)))
    return result


def counterparts(table: Table, others: Table) -> Ints:
    """Return, for each row, the row of the others with the same rank among its `array`'s, or NO_ROW."""
    order, counts = np.argsort(others["array"], kind="stable"), np.append(np.bincount(others["array"]), 0)
    arrays, rank = table["array"].clip(max=len(counts) - 1), ranks(table["array"])
    places = np.where(rank < counts[arrays], (np.cumsum(counts) - counts)[arrays] + rank, NO_ROW)
    return np.asarray(np.append(order, NO_ROW)[places])


class Recent:
    """The newest rows of a stream. Appending costs only what is appended, on average."""

    def __init__(self, dtype: np.dtype[np.void]) -> None:
        self._store = np.zeros(0, dtype)
        self._count = 0

    @property
    def rows(self) -> Table:
        """A view, good until the next `append`."""
        return self._store[: self._count]

    def append(self, rows: Table, capacity: int) -> None:
        """Add rows. At least the newest `capacity` are kept, and at most a quarter more."""
        if self._count + len(rows) > len(self._store):
            rows = rows[-capacity:]
            kept = self.rows[max(0, self._count + len(rows) - capacity) :]
            # Room takes no memory until it is written, and each move to a larger store writes new pages.
            size = min(_ROOM_FACTOR * (len(kept) + len(rows)), capacity + capacity // 4)
            if not 2 * len(self._store) // 3 <= size <= len(self._store):
                self._store = np.zeros(size, self._store.dtype)
            put_rows(self._store, slice(len(kept)), kept)
            self._count = len(kept)
        put_rows(self._store, slice(self._count, self._count + len(rows)), rows)
        self._count += len(rows)
