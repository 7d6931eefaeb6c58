"""Finds and reads blocks, whether open or sealed. The caller holds a snapshot of the SQLite file.

SQLite has two directories for each series: that of its open blocks, and its catalogue. Each is some rows of
the table `directories`. A row of `tallies` has the sum of all their words, which shows a reader both that a
directory has changed and that it is damaged.
"""

import contextlib
import functools
import threading
from collections.abc import Callable, Hashable, Iterator
from typing import IO, NamedTuple, TypeVar

import numpy as np
from cachetools import LRUCache

from soundfix.model.arrays import Mask, Table
from soundfix.store.database import Database
from soundfix.store.schema.blocks import ArchiveDamaged, join
from soundfix.store.segments.directory import ENTRY, Directory, Series, Unit
from soundfix.store.segments.files import (
    SegmentAwaited,
    SegmentFiles,
    checked,
    name_of,
    read_block,
    read_directory,
    read_trailer,
    span_of,
)

TALLY_MODULUS = 2**63

_EMPTY = Directory(np.zeros(0, ENTRY))
_CHANGING_UNITS = 64  # A write replaces only blocks among the last so many.
_KEPT_DIRECTORIES = 64  # A full segment's takes 200 kB.
_KEPT_TABLE_BYTES = (
    16 * 2**20
)  # That is a second of the largest site's reports, or five minutes of 800 arrays'.

_Result = TypeVar("_Result")

Test = Callable[[Directory], Mask]
"""Says which units may have what is sought. It is put to the catalogue, and then to each segment's blocks."""


class Segment(NamedTuple):
    """A sealed segment, or all the open blocks of a series."""

    directory: Directory
    read: Callable[[Unit], bytes]


def directory_key(series: Series, sealed: bool) -> str:
    """Return a directory's name in SQLite."""
    return f"sealed {series}" if sealed else f"open {series}"


def tally_of(entries: Table) -> int:
    """Return the sum of some entries' words."""
    return int(entries.view(np.uint64).sum()) % TALLY_MODULUS


class KeptTables:
    """The blocks that were last unpacked. Readers of one archive may share it, from any threads."""

    def __init__(self, share: float = 1.0) -> None:
        """It has this share of a usual reader's room."""
        room = min(share, 1.0) * _KEPT_TABLE_BYTES
        self._tables = LRUCache[Hashable, Table](
            share * _KEPT_TABLE_BYTES, lambda each: min(_cost(each), room)
        )
        self._lock = threading.Lock()

    def get(self, key: Hashable, make: Callable[[], Table]) -> Table:
        """Return a table, which is kept for a while under its key."""
        with self._lock:
            table = self._tables.get(key)
        if table is None:
            table = make()
            with self._lock:
                self._tables[key] = table
        return table


class BlockReader:
    """It belongs to its connection's thread."""

    def __init__(self, db: Database, files: SegmentFiles) -> None:
        self.db = db
        self.files = files
        self._directories: dict[str, tuple[int, Directory]] = {}
        self._sealed: LRUCache[str, tuple[object, Directory]] = LRUCache(_KEPT_DIRECTORIES)
        self.kept = KeptTables()
        self._keys: LRUCache[Hashable, Table] = LRUCache(_KEPT_TABLE_BYTES, _cost)

    def directory(self, series: Series, *, sealed: bool = False) -> Directory:
        """Return the directory of a series' open blocks, or its catalogue."""
        if not (self._directories or self.db.has("tallies")):
            return _EMPTY
        key = directory_key(series, sealed)
        known, directory = self._directories.get(key, (None, _EMPTY))
        if (tally := self.tally(key)) != known:
            steady = directory.only(np.arange(len(directory)) < len(directory) - _CHANGING_UNITS)
            entries = join([steady.entries, self.entries(key, steady.units["place"].max(initial=0))], ENTRY)
            if tally_of(entries) != tally and tally_of(entries := self.entries(key)) != tally:
                raise ArchiveDamaged(f"the directory of the {key} fails its checksum")
            directory = Directory(entries)
        self._directories[key] = tally, directory
        return directory

    def lists(self, name: str) -> bool:
        """Return whether a segment is in the catalogue."""
        series, first, stop = span_of(name)
        with self.db.snapshot():
            catalogue = self.directory(series, sealed=True)
        return name in (name_of(series, unit) for unit in catalogue.chosen(catalogue.between(first, stop)))

    def tally(self, key: str) -> int:
        """Return what a directory's words must add up to."""
        return int(self.db.select("SELECT coalesce(max(tally), 0) FROM tallies WHERE key = ?", key)[0][0])

    def entries(self, key: str, after: int = 0, way: str = "INDEXED BY directories_twin") -> Table:
        """Return those of a directory's rows after this one, unchecked."""
        # They come as one value, since fetching each row would contend with the event loop for Python's lock.
        sql = f"""SELECT group_concat(hex(entries), '')
            FROM (SELECT entries FROM directories {way} WHERE key = ? AND place > ? ORDER BY place)"""
        data = bytes.fromhex(self.db.select(sql, key, int(after))[0][0] or "")
        return np.frombuffer(data, ENTRY, len(data) // ENTRY.itemsize)

    def open_segment(self, series: Series) -> Segment:
        """Return the open blocks of a series."""

        def read(unit: Unit) -> bytes:
            sql = f"SELECT max(block) FROM open_{series} WHERE place = ?"
            return checked(self.db.select(sql, unit.place)[0][0], unit)

        return Segment(self.directory(series), read)

    def sealed_segment(self, series: Series, whole: Unit) -> Segment:
        """Return a segment of the catalogue. Another node's file of it has the same rows in other blocks."""
        held = self.files.hold(name := name_of(series, whole))

        def look(file: IO[bytes]) -> tuple[object, Directory]:
            if (trailer := read_trailer(file)) != self._sealed.get(name, (None,))[0]:
                self._sealed[name] = trailer, read_directory(file, name)
            return self._sealed[name]

        def read(unit: Unit, file: IO[bytes]) -> bytes:
            if read_trailer(file) != trailer:
                raise SegmentAwaited(f"the segment {name} was replaced while it was being read")
            return read_block(file, unit)

        def use(work: Callable[[IO[bytes]], _Result]) -> _Result:
            # The file may be evicted meanwhile, and the one that is then fetched would have other blocks.
            nonlocal held
            if held is not None:
                with contextlib.suppress(OSError, ArchiveDamaged):
                    return work(held.file)
            result = self.files.use(name, work)
            held = self.files.hold(name)
            return result

        trailer, directory = use(look)
        return Segment(directory, lambda unit: use(functools.partial(read, unit)))

    def segments(self, series: Series, test: Test) -> Iterator[Segment]:
        """Yield the sealed segments that pass a test, in order, and then the open blocks."""
        if len(catalogue := self.directory(series, sealed=True)):
            for whole in catalogue.chosen(test(catalogue)):
                yield self.sealed_segment(series, whole)
        yield self.open_segment(series)

    def table(self, segment: Segment, unit: Unit, unpack: Callable[[bytes], Table]) -> Table:
        """Return a block unpacked. The caller must not change it."""
        return self.cached((unpack, unit.first, unit.stop, unit.crc), lambda: unpack(segment.read(unit)))

    def keys(self, segment: Segment, unit: Unit, make: Callable[[bytes], Table]) -> Table:
        """Return what `make` gives of a block. It is kept where no whole `table` crowds it out."""
        if (keys := self._keys.get(name := (make, unit.first, unit.stop, unit.crc))) is None:
            keys = self._keys[name] = make(segment.read(unit))
        return keys

    def cached(self, key: Hashable, make: Callable[[], Table]) -> Table:
        """Return a table, which is kept for a while under its key."""
        return self.kept.get(key, make)


def _cost(table: Table) -> int:
    return min(table.nbytes + 1024, _KEPT_TABLE_BYTES)
