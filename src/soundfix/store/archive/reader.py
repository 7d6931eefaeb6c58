"""Reading the archive: an SQLite file that holds the ledger at one position, and the segments that it lists.

Nothing here reads more than it is asked for, so a year of history slows neither opening the archive nor
reading last night. A read is complete or it raises, whichever segments the node has.
"""

import bisect
import heapq
import itertools
import math
import operator
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache, partial
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from cachetools import LRUCache

from soundfix.districts.overview import Overview
from soundfix.feed.history import showing
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import recast, rows_of
from soundfix.site.storage.repeats import among
from soundfix.store.archive.districts import DistrictReader
from soundfix.store.database import Database, as_json
from soundfix.store.schema.blocks import ArchiveDamaged, join, unpack_table, unseal
from soundfix.store.schema.copies import COPY, merged
from soundfix.store.schema.epochs import (
    TABLES,
    StoredEpoch,
    Tables,
    is_widened,
    unpack_calibration,
    unpack_tables,
)
from soundfix.store.schema.mirrors import ESSENTIALS, check_mirror
from soundfix.store.schema.records import DeviceHints
from soundfix.store.schema.retention import HORIZON_KEY, KEPT_PREFIX, Horizon, decode_horizon
from soundfix.store.schema.state import PAGE_PREFIX, STORED_MARK, Setting, State
from soundfix.store.schema.state_rows import Outline, read_state
from soundfix.store.schema.versions import check_format
from soundfix.store.segments import reports as report_blocks
from soundfix.store.segments.directory import END, Column, Directory, Series
from soundfix.store.segments.epochs import key_frame_of, read_epochs
from soundfix.store.segments.files import SegmentFiles
from soundfix.store.segments.frozen import Frozen, has_frozen_tables
from soundfix.store.segments.lines import CHUNK_LINES, last_before, read_lines
from soundfix.store.segments.reader import BlockReader, Test
from soundfix.store.segments.reports import CHUNK_REPORTS, showing_times

APPLICATION_ID = int.from_bytes(b"SFix", "big")
_CACHED_LINE_CHUNKS = 128  # 5 MB: a few minutes of an 800-array site at its peak
_CHUNKS_AT_ONCE = 32  # Looking blocks up costs as much as unpacking a few, so it is done for many together.

_Value = TypeVar("_Value")
_Number = TypeVar("_Number", int, Ints)


SHARED_OWNER = 0
"""The blocks with this owner's keys have the copies of all but the first few senders, unless they are old."""


def copies_key(owner: _Number, report_id: _Number) -> _Number:
    """Return the key of the block that has the copies of a sender's report."""
    return owner * 2**32 + report_id // CHUNK_REPORTS


def unpack_copies_block(block: bytes) -> Table:
    """Return a block's `COPY` rows."""
    return recast(unpack_table(block), COPY)


class Archive(Database):
    """A reader, which belongs to one thread at a time. Each call sees the archive as it was at one moment.

    On a node that is fetching segments, a read waits for those that it needs. After `patience_s` it
    raises `SegmentAwaited`. With no patience at all, it does not ask for them, and raises `SegmentMissing`.
    A copy of just the SQLite file reads the `segments_of` the archive that it was made from.
    """

    def __init__(self, path: Path, patience_s: float = math.inf, segments_of: Path | None = None) -> None:
        super().__init__(path)
        self.blocks = BlockReader(self, SegmentFiles(segments_of or path, patience_s))
        self._unseal_state = lru_cache(1)(read_state)
        own = weakref.proxy(self)
        self.districts = DistrictReader(
            self.blocks, partial(Archive.shared_state, own), partial(Archive._uncut, own)
        )
        self._lines: LRUCache[int, dict[int, PackedLines]] = LRUCache(_CACHED_LINE_CHUNKS)
        """By chunk, and by the cursor of its first line: each block that has been read."""
        self._array_names: list[str] = []
        self._names_row = 0
        self._picker = report_blocks.Picker()
        self._unpacked: dict[tuple[str, ...], tuple[int, Tables]] = {}
        self._may_be_frozen = True
        try:
            self._check_format()
        except BaseException:
            self.close()
            raise

    def _check_format(self) -> None:
        if self.select("PRAGMA application_id")[0][0] != APPLICATION_ID:
            raise ArchiveDamaged("the file is not a soundfix archive")
        check_format(self.select("PRAGMA user_version")[0][0], "the archive")

    def close(self) -> None:
        """Close the files."""
        self.forget()  # Its parts refer to each other, so only a full collection would free them.
        self.blocks.files.close()
        super().close()

    def forget(self) -> None:
        """Drop the calibrations and lines that it has unpacked."""
        self.districts.forget()
        self._unpacked.clear()
        self._lines.clear()

    def frozen(self) -> Frozen | None:
        """Return an earlier release's tables, if the caller's snapshot still has them."""
        self._may_be_frozen = self._may_be_frozen and has_frozen_tables(self)
        return Frozen(self.blocks) if self._may_be_frozen else None

    def state(self) -> State:
        """Return the ledger's state."""
        return read_state(self._state_blocks())

    def shared_state(self) -> State:
        """Do the same for a caller that will not change it. A large site's takes 5 ms to unpack again."""
        return self._unseal_state(self._state_blocks())

    def outline(self) -> Outline:
        """Return a little of the state, with far less work."""
        for (block,) in self.select("SELECT block FROM state NOT INDEXED ORDER BY rowid LIMIT 1"):
            return unseal(block, Outline)
        raise ArchiveDamaged("the state is missing")

    def _state_blocks(self) -> tuple[bytes, ...]:
        return tuple(block for (block,) in self.essential("state"))

    def roster(self) -> Roster:
        """Return the names of the arrays and kinds, and the arrays' gateways."""
        roster = Roster()
        for hints in self.hints():  # First, so that a write in between leaves none for an unnamed array.
            roster.gateways.update(hints.gateway)
        for arrays, kinds in self._unseal_all("names", tuple[list[str], list[str]]):
            extend_roster(roster, arrays, kinds)
        return roster

    def hints(self) -> list[DeviceHints]:
        """Return the changes of gateways and batteries, oldest first. An earlier release stored none."""
        return self._unseal_all("hints", DeviceHints) if self.has("hints") else []

    def settings(self) -> dict[str, Setting]:
        """Return every setting by its key, but for the pages."""
        return {setting.key: setting for setting in self._unseal_all("settings", Setting)}

    def values_under(self, prefix: str) -> list[bytes]:
        """Return the values of the settings whose keys begin so, in the keys' order."""
        rows = self.select(
            "SELECT block FROM settings WHERE key BETWEEN ?1 AND ?1 || '~' ORDER BY key", prefix
        )
        return [value for (block,) in rows if (value := unseal(block, Setting).value)]

    def horizon(self) -> Horizon:
        """Return how much retention has deleted."""
        return decode_horizon(b"".join(self.values_under(HORIZON_KEY)))

    def _unseal_all(self, table: str, kind: type[_Value]) -> list[_Value]:
        return [unseal(block, kind) for (block,) in self.essential(table)]

    def essential(self, table: str) -> list[Any]:
        """Return the rows of one of the `ESSENTIALS`."""
        if table == "marks":
            check_mirror(self, table)
        where = f"WHERE ifnull(key, '') NOT GLOB '{PAGE_PREFIX}*'" if table == "settings" else ""
        return self.select(f"SELECT {ESSENTIALS[table]} FROM {table} NOT INDEXED {where} ORDER BY rowid")

    def page_numbers(self, prefix: str) -> list[int]:
        """Return, rising, the numbers that follow a prefix in the keys of pages."""
        keys = self.select("SELECT key FROM settings WHERE key GLOB ?", f"{prefix}*")
        return sorted(int(key.removeprefix(prefix)) for (key,) in keys)

    def pages(self, prefix: str, numbers: Iterable[int]) -> dict[int, bytes]:
        """Return those of these pages that are stored."""
        sql = "SELECT block FROM settings WHERE key IN (SELECT value FROM json_each(?))"
        blocks = self.select(sql, as_json([f"{prefix}{number}" for number in numbers]))
        pages = [unseal(block, Setting) for (block,) in blocks]
        return {int(page.key.removeprefix(prefix)): page.value for page in pages if page.value}

    def marks(self) -> tuple[int, Table | None]:
        """Return a report id, and each array's `STORED_MARK` from the reports below it."""
        for stop_id, block in self.essential("marks"):
            return stop_id, recast(unpack_table(block), STORED_MARK)
        return 0, None

    def reports_by_id(self, first_id: int, stop_id: int) -> Table:
        """Return the reports with first_id <= id < stop_id, which must all have been stored.

        One that retention has deleted is a row that `is_lost`.
        """
        if stop_id <= first_id:
            return np.zeros(0, REPORT)
        with self.snapshot():
            if len(rows := self.reports_of(None, first_id, stop_id)) == stop_id - first_id:
                return rows
            kept_id = min(max(self.horizon().report_id, first_id), stop_id)
        if len(rows := _with_ids(rows, kept_id, stop_id)) != stop_id - kept_id:
            raise ArchiveDamaged(f"a report from {kept_id} on is missing")
        return join([report_blocks.lost_rows(np.arange(first_id, kept_id), 0.0), rows], REPORT)

    def kept_reports(self) -> Table:
        """Return the deleted reports that marked incidents rest on."""
        return join(list(map(report_blocks.unpack_reports, self.values_under(KEPT_PREFIX))), REPORT)

    def reports_of(self, arrays: Ints | None, first_id: int, stop_id: int) -> Table:
        """Return the reports of these arrays, or of all, that there are with first_id <= id < stop_id."""
        return self._reports(
            lambda directory: directory.between(first_id, stop_id),
            lambda frozen: frozen.reports_between(first_id, stop_id),
            lambda rows: _with_ids(rows, first_id, stop_id),
            arrays,
        )

    def reports_around(
        self, since_s: float, until_s: float, stop_id: int, arrays: Ints | None = None
    ) -> Table:
        """Return the reports below an id whose `received_s` or `array_time_s` is in [since_s, until_s)."""
        lows_s, highs_s = np.array([[since_s], [until_s]])

        def test(directory: Directory) -> Mask:
            timely = directory.meeting(Column.STORED_S, lows_s, highs_s) | showing_times(
                lows_s, highs_s, directory
            )
            return timely & directory.between(0, stop_id)

        return self._reports(
            test,
            lambda frozen: frozen.reports_at(lows_s, highs_s),
            lambda rows: around(_with_ids(rows, 0, stop_id), since_s, until_s),
            arrays,
        )

    def reports_showing(
        self, spans_s: Floats, first_id: int, stop_id: int, arrays: Ints | None = None
    ) -> Table:
        """Return the reports in this range of ids that are `showing` a time in these spans."""
        lows_s, highs_s = spans_s.T
        return self._reports(
            lambda directory: (
                showing_times(lows_s, highs_s, directory) & directory.between(first_id, stop_id)
            ),
            lambda frozen: frozen.reports_at(lows_s, highs_s),
            lambda rows: _with_ids(rows.compress(showing(rows, spans_s)), first_id, stop_id),
            arrays,
        )

    def _reports(
        self,
        test: Test,
        read_frozen: Callable[[Frozen], Iterator[Table]],
        sift: Callable[[Table], Table],
        arrays: Ints | None,
    ) -> Table:
        with self.snapshot():
            old = read_frozen(frozen) if (frozen := self.frozen()) else ()
            if arrays is None:
                parts = list(map(sift, itertools.chain(old, report_blocks.read_blocks(self.blocks, test))))
            else:
                self._picker = self._picker.covering(arrays)
                on_their_ground = report_blocks.with_arrays(self.blocks, arrays)
                new = report_blocks.read_blocks(self.blocks, test, on_their_ground, self._picker)
                parts = list(map(sift, map(only_of(arrays), itertools.chain(old, new))))
        return report_blocks.in_order_of_id(parts)

    def first_id_since(self, received_s: float, stop_id: int) -> int:
        """Return the id of the first report that is kept of those received from a time on, or `stop_id`."""

        def receipt_s(report_id: int) -> float:
            return float(self.reports_by_id(report_id, report_id + 1)["received_s"][0])

        with self.snapshot():
            received_s = max(received_s, self.horizon().time_s)
            ids = frozen.numbers("reports", stop_id) if (frozen := self.frozen()) else range(0)
            if ids and receipt_s(ids[-1]) >= received_s:
                return ids[bisect.bisect_left(ids, received_s, key=receipt_s)]
            return report_blocks.first_id_since(self.blocks, received_s, stop_id)

    def receipts_s(self) -> Floats:
        """Return some times at which reports were received, with at least one of each day that has any."""
        with self.snapshot():
            old = list(frozen.last_receipts_s(self.horizon().report_id)) if (frozen := self.frozen()) else []
            directories = (self.blocks.directory(Series.REPORTS, sealed=sealed) for sealed in (False, True))
            return np.concatenate([old, *(each.ranges(Column.STORED_S)[1] for each in directories)])

    def first_id_of(self, arrays: Ints, first_id: int, stop_id: int) -> int:
        """Return an id from `first_id` to `stop_id`, such that these arrays have no report between."""
        with self.snapshot():
            if self.frozen():
                return first_id
            for sealed in (False, True):
                directory = self.blocks.directory(Series.REPORTS, sealed=sealed)
                may_have = directory.meeting(Column.ARRAY, [arrays.min(initial=2**31 - 1)], [np.inf])
                firsts = directory.units["first"][may_have & directory.between(first_id, stop_id)]
                stop_id = int(firsts.min(initial=stop_id))
        return max(first_id, stop_id)

    def holds(self, reports: Table) -> Mask:
        """Return which of these reports are stored."""
        return among(reports, self.repeated_by(reports))

    def repeated_by(self, reports: Table) -> Table:
        """Return the stored reports that these repeat."""
        with self.snapshot():
            times_s = reports["array_time_s"]
            old = frozen.reports_at(times_s, times_s) if (frozen := self.frozen()) else ()
            blocks = itertools.chain(old, report_blocks.read_possible_originals(self.blocks, reports))
            rows = join(list(map(only_of(reports["array"]), blocks)), REPORT)
        return rows.compress(among(rows, reports))

    def copies(self, owner: int, first_id: int, stop_id: int) -> Iterator[Table]:
        """Yield in order the `COPY` rows of one sender's reports, by whole chunks that hold these ids."""
        if not self.has("copies"):
            return
        both = (self._copies_blocks(each, first_id, stop_id) for each in (owner, SHARED_OWNER))
        for _, blocks in itertools.groupby(heapq.merge(*both), operator.itemgetter(0)):
            tables = [unpack_copies_block(block) for _, block in blocks]
            rows = tables[0] if len(tables) == 1 else merged(tables)
            if len(rows := rows.compress(rows["owner"] == owner)):
                yield rows

    def _copies_blocks(self, owner: int, first_id: int, stop_id: int) -> Iterator[tuple[int, bytes]]:
        """Yield the chunk and the block of each of an owner's keys."""
        first, last = copies_key(owner, first_id), copies_key(owner, stop_id - 1)
        check_mirror(self, "copies", first, last)
        chunk = f"key - {copies_key(owner, 0)}"
        yield from self.scan(
            f"SELECT {chunk}, block FROM copies WHERE key BETWEEN {first} AND {last} ORDER BY key"
        )

    def copies_stop(self, owner: int, first_id: int, num_chunks: int) -> int:
        """Return the id at which a sender's copies go on after so many chunks of them, or 0 if they end."""
        if not self.has("copies"):
            return 0
        sql = "SELECT key FROM copies WHERE key >= ? AND key < ? ORDER BY key LIMIT 1 OFFSET ?"
        stops = [
            int(key - copies_key(each, 0)) * CHUNK_REPORTS
            for each in (owner, SHARED_OWNER)
            for (key,) in self.select(sql, copies_key(each, first_id), copies_key(each + 1, 0), num_chunks)
        ]
        return min(stops, default=0)

    def last_cursor(self, before: int = END) -> int:
        """Return the cursor of the newest line, or of the last before another; 0 if there is none."""
        with self.snapshot():
            old = frozen.numbers("lines", before)[-1:] if (frozen := self.frozen()) else ()
            return max([last_before(self.blocks, before), *old])

    def lines_before(self, cursor: int) -> PackedLines:
        """Return the last lines before a cursor, in order: at most a chunk, and none only at the start."""
        last = self.last_cursor(cursor)
        blocks = self._read_lines(np.arange(last - last % CHUNK_LINES, last + 1))
        return PackedLines.join(
            [blocks[first][: last + 1 - first] for first in sorted(blocks) if first <= last]
        )

    def lines(self, cursors: Ints | Sequence[int]) -> PackedLines:
        """Return the lines with these cursors, in the same order. They must all have been stored."""
        wanted = left = np.unique(np.asarray(cursors, np.int64))
        parts = []
        while len(left):
            if (lines := self._lines_from(cursor := int(left[0]))) is None:
                self._read_lines(left[: left.searchsorted(cursor + _CHUNKS_AT_ONCE * CHUNK_LINES)])
                if (lines := self._lines_from(cursor)) is None:
                    raise ArchiveDamaged(f"line {cursor} is missing")
            count = left.searchsorted(cursor + len(lines))
            parts.append(lines.take(left[:count] - cursor))
            left = left[count:]
        return PackedLines.join(parts).take(wanted.searchsorted(cursors))

    def chunks_of(self, cursors: list[int]) -> Iterator[tuple[int, PackedLines]]:
        """Yield each of some rising cursors, which must have been stored, with all the lines of its chunk."""
        for start in range(0, len(cursors), _CHUNKS_AT_ONCE):
            chunks = np.array(some := cursors[start : start + _CHUNKS_AT_ONCE]) // CHUNK_LINES
            self._read_lines((chunks[:, None] * CHUNK_LINES + np.arange(CHUNK_LINES)).ravel())
            for cursor in some:
                if self._lines_from(cursor) is None:
                    raise ArchiveDamaged(f"line {cursor} is missing")
                blocks = self._lines[cursor // CHUNK_LINES]
                yield cursor, PackedLines.join([blocks[first] for first in sorted(blocks)])

    def array_names(self) -> Sequence[str]:
        """Return the roster's names of arrays, by which lines are written out. Only new ones are read."""
        sql = "SELECT rowid, block FROM names NOT INDEXED WHERE rowid > ? ORDER BY rowid"
        for row, block in self.select(sql, self._names_row):
            if row != self._names_row + 1:
                raise ArchiveDamaged("some names of arrays are missing")
            self._array_names += unseal(block, tuple[list[str], list[str]])[0]
            self._names_row = row
        return self._array_names

    def _lines_from(self, cursor: int) -> PackedLines | None:
        """Return a line and the rest of its block, if that is remembered."""
        for first, lines in self._lines.get(cursor // CHUNK_LINES, {}).items():
            if first <= cursor < first + len(lines):
                return lines[cursor - first :]
        return None

    def _read_lines(self, cursors: Ints) -> dict[int, PackedLines]:
        """Return by their first cursors the blocks that have any of these lines, and remember them."""
        with self.snapshot():
            old = frozen.lines(cursors) if (frozen := self.frozen()) else ()
            blocks = dict(itertools.chain(old, read_lines(self.blocks, cursors)))
        for first, lines in blocks.items():
            # The blocks of an unfinished chunk are merged as it grows, so this may replace several.
            known, own = self._lines.get(first // CHUNK_LINES, {}), range(first, first + len(lines))
            self._lines[first // CHUNK_LINES] = {at: known[at] for at in known if at not in own} | {
                first: lines
            }
        return blocks

    def epoch(self, number: int, arrays: Ints | None = None) -> StoredEpoch | None:
        """Return an epoch that has come into force, or was passed over. The caller must not change it.

        Given some arrays, it has only their districts.
        """
        with self.snapshot():
            if not self.has_published(number):
                return None
            published_s, widened = self.publication(number)
            return StoredEpoch(number, published_s, self.districts.around(number, arrays), widened)

    def has_published(self, epoch: int) -> bool:
        """Return whether an epoch is stored, and has come into force or was passed over."""
        check_mirror(self, "epochs", epoch, epoch)
        return not epoch or bool(
            self.select("SELECT 1 FROM epochs WHERE epoch = ? AND published_s NOT NULL", epoch)
        )

    def publication(self, epoch: int) -> tuple[float, bool]:
        """Return such an epoch's `published_s` and `widened`, as in `StoredEpoch`."""
        if not epoch:
            return 0.0, True
        rows = self.select("SELECT published_s FROM epochs WHERE epoch = ?", epoch)
        for (published_s,), block in zip(rows, read_epochs(self.blocks, epoch, epoch + 1), strict=False):
            return published_s, is_widened(block)
        raise ArchiveDamaged(f"epoch {epoch} is missing")

    def overview(self, epoch: int) -> Overview:
        """Return a stored epoch in brief."""
        return self.districts.overview(epoch)

    def epoch_at(self, time_s: float) -> int:
        """Return the last epoch that is kept of those that had come into force by a time, or 0."""

        def stored(number: int) -> tuple[int, float]:
            """Return the newest epoch up to a number, and when it came into force."""
            sql = "SELECT epoch, published_s FROM epochs WHERE epoch <= ? ORDER BY epoch DESC LIMIT 1"
            epoch, published_s = next(iter(self.select(sql, number)), (0, -math.inf))
            return epoch, math.inf if published_s is None else published_s

        with self.snapshot():
            numbers = range(1, stored(END)[0] + 1)
            return stored(bisect.bisect_right(numbers, time_s, key=lambda number: stored(number)[1]))[0]

    def calibration(self, epoch: int, tables: tuple[str, ...] = TABLES) -> Calibration:
        """Return a whole stored calibration, with only these tables. For less ground, see `districts`."""
        if self.districts.cut(epoch):
            return self.districts.of_districts(epoch, None, tables)
        return self._uncut(epoch, tables)

    def _uncut(self, epoch: int, tables: tuple[str, ...]) -> Calibration:
        """Reading in order unpacks one block each."""
        if epoch == 0:
            return Calibration()
        with self.snapshot():
            first = (key_frame := key_frame_of(self, epoch)) or epoch
            check_mirror(self, "epochs", first, epoch)
            unpacked, base = self._unpacked.get(tables, (0, {}))
            first, base = (unpacked + 1, base) if first <= unpacked < epoch else (first, {})
            blocks = read_epochs(self.blocks, first, epoch + 1)
        if not key_frame or len(blocks) != epoch - first + 1:
            raise ArchiveDamaged(f"epoch {epoch} is missing")
        self._unpacked[tables] = epoch, unpack_tables(blocks, base, tables)
        return unpack_calibration(blocks[-1], self._unpacked[tables][1])


def around(reports: Table, since_s: float, until_s: float) -> Table:
    """Return the reports whose `received_s` or `array_time_s` is in [since_s, until_s)."""
    received = (reports["received_s"] >= since_s) & (reports["received_s"] < until_s)
    heard = (reports["array_time_s"] >= since_s) & (reports["array_time_s"] < until_s)
    return reports.compress(received | heard)


def only_of(arrays: Ints) -> Callable[[Table], Table]:
    """Return what picks the reports of these arrays from any others."""
    is_wanted = np.append(np.bincount(arrays) > 0, False)
    return lambda rows: rows_of(rows, np.flatnonzero(is_wanted.take(rows["array"], mode="clip")))


def _with_ids(reports: Table, first_id: int, stop_id: int) -> Table:
    return reports[slice(*reports["id"].searchsorted([first_id, stop_id]))]


def extend_roster(roster: Roster, arrays: Iterable[str], kinds: Iterable[str]) -> None:
    """Add names that another roster has gained, in its order."""
    for name in arrays:
        roster.arrays.add(name)
    for name in kinds:
        roster.kinds.add(name)
