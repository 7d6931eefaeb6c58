"""Adds and removes open blocks and rows of the catalogue, within the caller's transaction."""

import zlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from soundfix.model.arrays import Table
from soundfix.store.database import as_json
from soundfix.store.segments.directory import Directory, NewBlock, Role, Series, Unit, entries_of
from soundfix.store.segments.reader import TALLY_MODULUS, BlockReader, directory_key, tally_of

TABLES = (
    *(
        f"TABLE IF NOT EXISTS open_{series} (place INTEGER PRIMARY KEY, block BLOB NOT NULL)"
        for series in Series
    ),
    "TABLE IF NOT EXISTS directories (place INTEGER PRIMARY KEY, key TEXT NOT NULL, entries BLOB NOT NULL)",
    "INDEX IF NOT EXISTS directories_twin ON directories (key, place, entries)",
    "TABLE IF NOT EXISTS tallies (key TEXT PRIMARY KEY, tally INTEGER NOT NULL) WITHOUT ROWID",
)


@dataclass(frozen=True, slots=True)
class Chunking:
    """How numbered items that come a few at a time are kept. No block spans a multiple of `size`."""

    series: Series
    role: Role
    size: int
    pack: Callable[[int, Any], NewBlock]
    """Takes the first item's number, and the items."""
    prepend: Callable[[bytes, Any], Any]
    """Gives the items of a block, followed by some more."""


def block_entries(block: NewBlock, segment: float) -> Table:
    """Return a new block's `ENTRY` rows, with no place yet."""
    size, crc = len(block.data), zlib.crc32(block.data)
    unit = Unit(0, block.first, block.stop, block.digest, size, crc, block.role, 0, segment, segment)
    return entries_of(unit, block.ranges)


class BlockWriter:
    """It writes through its reader's connection."""

    def __init__(self, reader: BlockReader) -> None:
        self.reader = reader
        self._db = reader.db.connection

    def add(self, series: Series, segment: int, blocks: list[NewBlock]) -> None:
        """Add open blocks to the segment with this number."""
        places = self.enter(series, False, [block_entries(block, segment) for block in blocks])
        rows = zip(places, (block.data for block in blocks), strict=True)
        self._db.executemany(f"INSERT INTO open_{series} VALUES (?, ?)", rows)

    def extend(self, chunking: Chunking, segment: int, first: int, items: Any) -> None:
        """Add items. They swallow the earlier blocks of their chunk, unless those are over twice as long.

        An unfinished chunk then has a logarithmic number of blocks, however slowly it fills.
        """
        size, (directory, read) = chunking.size, self.reader.open_segment(chunking.series)
        units, finishes, added = directory.units, first % size + len(items) >= size, first
        own = directory.of_role(chunking.role) & (units["low"] == segment)
        for unit in reversed(directory.chosen(own & directory.between(first - first % size, first))):
            if unit.stop != first or (unit.stop - unit.first > 2 * len(items) and not finishes):
                break
            first, items = unit.first, chunking.prepend(read(unit), items)
        if first < added:
            self.remove(chunking.series, False, directory.only(own & directory.between(first, added)))
        starts = [0, *range(size - first % size, len(items), size)]
        pieces = zip(starts, [*starts[1:], len(items)], strict=True)
        self.add(chunking.series, segment, [chunking.pack(first + at, items[at:stop]) for at, stop in pieces])

    def enter(self, series: Series, sealed: bool, units: list[Table]) -> range:
        """Add units to a directory, given the entries of each, and return their places."""
        key = directory_key(series, sealed)
        (last,) = self._db.execute("SELECT coalesce(max(place), 0) FROM directories").fetchone()
        places, rows = range(last + 1, last + 1 + len(units)), []
        for place, entries in zip(places, units, strict=True):
            entries["place"][0] = place
            rows.append((place, key, entries.tobytes()))
        self._db.executemany("INSERT INTO directories VALUES (?, ?, ?)", rows)
        self._count(key, sum(map(tally_of, units)))
        return places

    def remove(self, series: Series, sealed: bool, part: Directory) -> None:
        """Remove part of a directory, and any open blocks that it lists."""
        places = as_json(part.units["place"].tolist())
        for table in ("directories", f"open_{series}"):
            self._db.execute(f"DELETE FROM {table} WHERE place IN (SELECT value FROM json_each(?))", [places])
        self._count(directory_key(series, sealed), -tally_of(part.entries))

    def _count(self, key: str, change: int) -> None:
        tally = (self.reader.tally(key) + change) % TALLY_MODULUS
        self._db.execute("INSERT OR REPLACE INTO tallies VALUES (?, ?)", [key, tally])
