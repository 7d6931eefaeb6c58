"""Reads whatever can still be read of a damaged archive."""

import contextlib
import heapq
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from soundfix.store.archive.reader import Archive
from soundfix.store.schema.blocks import ArchiveDamaged, verify
from soundfix.store.schema.mirrors import ESSENTIALS
from soundfix.store.schema.records import DeviceHints
from soundfix.store.schema.retention import Horizon, horizon_of
from soundfix.store.segments.directory import Directory, Role, Series, Unit
from soundfix.store.segments.reader import BlockReader, Segment, directory_key, tally_of


class _DamagedReader(BlockReader):
    """A directory has two copies and a tally. Any two of those that agree will do."""

    def directory(self, series: Series, *, sealed: bool = False) -> Directory:
        try:
            return super().directory(series, sealed=sealed)
        except ArchiveDamaged:
            entries = self.entries(key := directory_key(series, sealed), way="NOT INDEXED")
            for witness in (self.tally, lambda key: tally_of(self.entries(key))):
                with contextlib.suppress(ArchiveDamaged):
                    if witness(key) == tally_of(entries):
                        return Directory(entries)
            raise


class DamagedArchive(Archive):
    """Reads each table that is kept twice from whichever copy is sound."""

    def __init__(self, path: Path, segments_of: Path | None = None) -> None:
        super().__init__(path, 0, segments_of)
        self.blocks = _DamagedReader(self, self.blocks.files)

    def horizon(self) -> Horizon:
        """Return how much retention has deleted, without the index of the settings' keys."""
        return horizon_of(self.settings())

    def hints(self) -> list[DeviceHints]:
        """Return none if both copies are damaged, since the arrays' next reports bring them again."""
        with contextlib.suppress(ArchiveDamaged):
            return super().hints()
        return []

    def essential(self, table: str) -> list[Any]:
        """Return the rows of a table that is kept twice. A copy that has lost some gives way to the other."""
        if self.has(f"{table}_twin"):
            ways = ["NOT INDEXED", f"INDEXED BY {table}_twin"]
        else:  # The archive of an earlier release has one copy.
            ways = ["NOT INDEXED"] * (self.select(f"PRAGMA integrity_check({table})") == [("ok",)])
        copies = []
        for way in ways:
            with contextlib.suppress(ArchiveDamaged):
                rows = self.select(f"SELECT {ESSENTIALS[table]} FROM {table} {way} ORDER BY rowid")
                for *_, block in rows:
                    verify(block)
                copies.append(rows)
        if not copies:
            raise ArchiveDamaged(f"its {table} cannot be read")
        copies.sort(key=len)
        shortest, longest = copies[0], copies[-1]
        if list(filter(set(shortest).__contains__, longest)) != shortest:
            raise ArchiveDamaged(f"the two copies of its {table} differ")
        return longest

    def rows(self, table: str, *columns: str) -> Iterator[tuple[Any, ...] | None]:
        """Yield in order each row's columns, the first its key, and its block; None for a damaged one."""
        listed, names = dict[int, tuple[Any, ...]](), ", ".join(columns)
        indexes = {name for (name,) in self.select("SELECT name FROM sqlite_master")}
        # A walk ends at a damaged page, so each way of listing the rows is walked from both ends.
        for name, way in ((table, "NOT INDEXED"), (f"{table}_mirror", f"INDEXED BY {table}_mirror")):
            for order in ("ASC", "DESC") if name in indexes else ():
                with contextlib.suppress(ArchiveDamaged):
                    for row in self.scan(f"SELECT {names} FROM {table} {way} ORDER BY {columns[0]} {order}"):
                        listed[row[0]] = row
        for key in sorted(listed):
            try:
                rows = self.select(f"SELECT {names}, block FROM {table} WHERE {columns[0]} = ?", key)
                is_whole = bool(rows) and rows[0][:-1] == listed[key]
                if is_whole and rows[0][-1] != b"":
                    verify(rows[0][-1])
            except ArchiveDamaged:
                is_whole = False
            yield rows[0] if is_whole else None

    def sealed_segments(self, series: Series) -> Iterator[tuple[Unit, Segment | None]]:
        """Yield the catalogue in order, with each segment whose directory can be read."""
        for whole in self.blocks.directory(series, sealed=True).chosen():
            try:
                yield whole, self.blocks.sealed_segment(series, whole)
            except ArchiveDamaged:
                yield whole, None

    def sound_blocks(self, series: Series, *roles: Role) -> Iterator[tuple[Unit, bytes]]:
        """Yield in order the sound blocks, sealed or open, that have one of these roles."""

        def of(segment: Segment) -> Iterator[tuple[Unit, bytes]]:
            for unit in segment.directory.chosen():
                if unit.role in roles and (block := read_if_sound(segment, unit)):
                    yield unit, block

        sealed = (each for _, segment in self.sealed_segments(series) if segment for each in of(segment))
        yield from heapq.merge(sealed, of(self.blocks.open_segment(series)), key=lambda each: each[0].first)


def read_if_sound(segment: Segment, unit: Unit) -> bytes | None:
    """Return a block, unless it is damaged."""
    try:
        return segment.read(unit)
    except ArchiveDamaged:
        return None
