"""What is known of blocks, or of whole segments, without reading them. No I/O.

A directory lists *units*: the blocks of one segment, or the segments of the catalogue. For some columns it
gives each unit a few ranges that hold all of its values, as PostgreSQL's BRIN index does. A search reads only
the units whose ranges meet what it seeks.
"""

import enum
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from soundfix.model.arrays import Floats, Ints, Mask, Table

DAY_S = 86_400
"""No segment of reports or lines spans midnight, UTC, so that retention can delete whole days."""
END = 2**63 - 1
"""Past every id, cursor and epoch."""

_MIXER = np.uint64(0x9E3779B97F4A7C15)  # Any odd number with well-mixed bits would do.


class Series(enum.StrEnum):
    REPORTS = "reports"
    LINES = "lines"
    EPOCHS = "epochs"
    VERSIONS = "versions"


class Role(enum.IntEnum):
    """What a unit holds. The numbers are part of the format."""

    ROWS = 0
    """Consecutive reports or lines, or one epoch or version. In the catalogue, a whole segment."""
    TILE = 1
    """Those of a run of reports, or of a segment's index of lines, that are from one piece of ground."""
    INDEX = 2
    """The index of consecutive lines, or that of a segment's late reports."""
    GROUND = 3
    """Each array's cell, for the tiles of reports that follow."""


class Column(enum.IntEnum):
    """What a range is of. The numbers are part of the format."""

    SEGMENT = 0
    """A number that the blocks of one segment share. Each unit's entries begin with this one."""
    STORED_S = 1
    """The service's time of receipt or of publication."""
    ARRAY_TIME_S = 2
    LATE_TIME_S = 3
    """The `array_time_s` of reports that are in their segment's index of late reports."""
    CELL = 4
    EVENT = 5
    INCIDENT = 6
    TIME_US = 7
    FRAME = 8
    X = 9
    Y = 10
    LAT = 11
    LON = 12
    POSITION = 13
    """The log's, when a segment was sealed. It is 0 for one that is older than the log."""
    ARRAY = 14
    """Arrays are numbered as they first report, so this rules out the history from before an array."""
    SEMI_MAJOR_M = 15
    SOLVED_EPOCH = 16


ENTRY = np.dtype(
    [
        ("place", "<i8"),  # the unit's row in SQLite, or its offset in a segment's file
        ("first", "<i8"),
        ("stop", "<i8"),
        ("digest", "<u8"),
        ("size", "<i8"),  # in bytes
        ("crc", "<u4"),
        ("role", "<u2"),
        # The fields above are 0 in all but a unit's first entry.
        ("column", "<u2"),
        ("low", "<f8"),
        ("high", "<f8"),
    ]
)

Ranges = Mapping[Column, Floats]
"""For each column, (n, 2): the ends of ranges that rise and do not overlap. Both ends are inside."""


class Unit(NamedTuple):
    """The first entry of a block or a segment, which holds the numbers from `first` until `stop`."""

    place: int
    first: int
    stop: int
    digest: int
    size: int
    crc: int
    role: int
    column: int
    segment: float
    high: float


class NewBlock(NamedTuple):
    """A block, with all that a directory needs to know of it."""

    role: Role
    first: int
    stop: int
    data: bytes
    ranges: Ranges
    digest: int = 0
    """See `digest_of`."""


class Directory:
    """Every mask that it takes or gives has one item for each of its `units`."""

    def __init__(self, entries: Table) -> None:
        self.entries = entries
        begins_unit = entries["column"] == Column.SEGMENT
        self.units = entries.compress(begins_unit)
        self._owners = np.cumsum(begins_unit) - 1
        self._columns: dict[Column, tuple[Ints, Floats, Floats]] = {}

    def __len__(self) -> int:
        return len(self.units)

    def chosen(self, mask: Mask | None = None) -> list[Unit]:
        """Return some units, or all, in order of their first numbers."""
        units = self.units if mask is None else self.units.compress(mask)
        return sorted(map(Unit._make, units.tolist()), key=lambda unit: unit.first)

    def only(self, mask: Mask) -> "Directory":
        """Return the directory of some of the units."""
        return Directory(self.entries.compress(mask[self._owners]))

    def ranges(self, column: Column) -> tuple[Ints, Floats, Floats]:
        """Return the row in `units`, the low end and the high end of each range of a column."""
        if column not in self._columns:
            own = np.flatnonzero(self.entries["column"] == column)
            self._columns[column] = self._owners[own], self.entries["low"][own], self.entries["high"][own]
        return self._columns[column]

    def of_role(self, role: Role) -> Mask:
        """Return which units have this role."""
        return np.asarray(self.units["role"] == role)

    def between(self, first: int, stop: int) -> Mask:
        """Return which units have a number from `first` until `stop`."""
        return np.asarray((self.units["first"] < stop) & (self.units["stop"] > first))

    def holding(self, numbers: Ints) -> Mask:
        """Return which units have any of these numbers, which rise."""
        return np.asarray(
            numbers.searchsorted(self.units["first"]) < numbers.searchsorted(self.units["stop"])
        )

    def meeting(self, column: Column, lows: ArrayLike, highs: ArrayLike) -> Mask:
        """Return which units may have a value in any of these ranges, which rise and do not overlap."""
        rows, own_lows, own_highs = self.ranges(column)
        found = np.zeros(len(self), np.bool_)
        found[rows[np.searchsorted(highs, own_lows) < np.searchsorted(lows, own_highs, "right")]] = True
        return found


def entries_of(unit: Unit, ranges: Ranges) -> Table:
    """Return a unit's `ENTRY` rows."""
    rows = [(*[0] * 7, column, *ends) for column, own in ranges.items() for ends in own.tolist()]
    return np.array([tuple(unit), *rows], ENTRY)


def one_range(low: float, high: float) -> Floats:
    """Return the ranges of a column that has only this one."""
    return np.array([[low, high]], np.float64)


def cover(lows: Table, highs: Table, grain: float, most: int) -> Floats:
    """Return at most so many ranges that hold all of these. Gaps up to `grain`, and the narrowest, close."""
    if not len(lows):
        return np.zeros((0, 2))
    if (high := highs.max()) - (low := lows.min()) <= grain:
        return one_range(low, high)
    # With each side sorted by itself, a gap lies wherever a range begins after all earlier ones have ended.
    lows, highs = (np.sort(lows),) * 2 if lows is highs else (np.sort(lows), np.sort(highs))
    gaps = lows[1:] - highs[:-1]
    cuts = np.flatnonzero(gaps > grain)
    cuts = np.sort(cuts[np.argsort(-gaps[cuts], kind="stable")[: most - 1]])
    return np.column_stack([lows[np.append(0, cuts + 1)], highs[np.append(cuts, -1)]]).astype(np.float64)


def hashes_of(*columns: Table) -> Table:
    """Return 64 well-mixed bits for each row of some columns."""
    mixed = np.zeros(len(columns[0]), np.uint64)
    for column in columns:
        mixed += column.view(f"u{column.itemsize}")
        mixed *= _MIXER
        mixed ^= mixed >> np.uint64(32)
    return mixed


def digest_of(*columns: Table) -> int:
    """Return the sum of the rows' hashes.

    A segment's digest is the sum of its blocks', so it does not depend on where a node happened to cut those.
    It tells apart two histories that use the same numbers, as after a restore.
    """
    return int(hashes_of(*columns).sum())


def runs_of(values: Table) -> list[tuple[int, int]]:
    """Return the start and the stop of each run of equal values."""
    starts = [0, *(np.flatnonzero(values[1:] != values[:-1]) + 1).tolist()]
    return list(zip(starts, [*starts[1:], len(values)], strict=True)) if len(values) else []
