"""The archive's file, and reading it: one SQLite database that holds the ledger at one position.

Reports and lines lie in chunks of consecutive ids and cursors. A finished chunk is one block and never
changes; the open one is a few. Nothing here reads more than it is asked for, so a year of history slows
neither opening the file nor reading last night. An `Archive` belongs to one thread at a time.
"""

import bisect
import contextlib
import sqlite3
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
from cachetools import LRUCache

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.kinds import kind_key
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import recast
from soundfix.site.storage.repeats import among
from soundfix.store.blocks import ArchiveDamaged, join, unpack_table, unseal
from soundfix.store.copies import COPY
from soundfix.store.epochs import TABLES, StoredEpoch, Tables, is_widened, unpack_calibration, unpack_tables
from soundfix.store.late_index import chunks_that_may_hold
from soundfix.store.mirrors import ESSENTIALS, by_key, check_mirror, has_mirrors, mirrored
from soundfix.store.records import DeviceHints, Entry
from soundfix.store.state import PAGE_PREFIX, STORED_MARK, Setting, State
from soundfix.store.versions import check_format

APPLICATION_ID = int.from_bytes(b"SFix", "big")
# Long enough to compress well, and short enough to unpack in under a millisecond.
CHUNK_REPORTS = 4096
CHUNK_LINES = 256
# The grain of the index from a report's time to its chunk.
BUCKET_S = 16
_CACHED_CHUNKS = 32  # 10 MB of reports: a few minutes of an 800-array site at its peak
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
# These say nothing of what the file holds: there is no room, memory, descriptor or lock to be had just now.
_PASSING_CODES = (
    *(sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_NOMEM, sqlite3.SQLITE_CANTOPEN),
    *(sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_PROTOCOL, sqlite3.SQLITE_PERM),
)

_NO_EPOCH = StoredEpoch(0, 0.0, Calibration())

_Value = TypeVar("_Value")
_Number = TypeVar("_Number", int, Ints)


def connect(path: Path, mode: str = "rw") -> sqlite3.Connection:
    """Open an SQLite file, with no implicit transactions."""
    uri = f"{path.resolve().as_uri()}?mode={mode}"
    return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)


@contextlib.contextmanager
def naming_damage() -> Iterator[None]:
    """Raise `ArchiveDamaged` where SQLite finds its file corrupt."""
    try:
        yield
    except sqlite3.DatabaseError as error:
        if error_code(error) in _DAMAGE_CODES:
            raise ArchiveDamaged(str(error)) from error
        raise
    except UnicodeDecodeError as error:
        # Python fails to decode a message of SQLite's that quotes a damaged byte.
        raise ArchiveDamaged(error.object.decode(errors="replace")) from error


def error_code(error: Exception) -> int:
    """Return SQLite's primary result code, or 0."""
    return int(getattr(error, "sqlite_errorcode", 0)) & 0xFF


def may_pass(error: Exception) -> bool:
    """Return whether the same call may work later on the same file."""
    return error_code(error) in _PASSING_CODES


def as_json(values: object) -> str:
    """Return a list for `json_each`, which passes SQLite many values in one call."""
    return msgspec.json.encode(values).decode()


def unpack_reports_block(block: bytes) -> Table:
    """Return a block's `REPORT` rows."""
    return recast(unpack_table(block), REPORT)


def copies_key(owner: _Number, report_id: _Number) -> _Number:
    """Return the key of the block that has the copies of a sender's report."""
    return owner * 2**32 + report_id // CHUNK_REPORTS


def unpack_copies_block(block: bytes) -> Table:
    """Return a block's `COPY` rows."""
    return recast(unpack_table(block), COPY)


class Archive:
    """A reader. Each call sees the file as it was at one moment."""

    def __init__(self, path: Path) -> None:
        self._db = connect(path)
        self._db.create_function("kind_key", 1, kind_key, deterministic=True)
        self._reports: LRUCache[int, Table] = LRUCache(_CACHED_CHUNKS)
        self._lines: LRUCache[int, dict[int, Entry]] = LRUCache(_CACHED_CHUNKS)
        self._unpacked: dict[tuple[str, ...], tuple[int, Tables]] = {}
        self._last_epoch = _NO_EPOCH
        try:
            self._check_format()
        except BaseException:
            self._db.close()
            raise

    def _check_format(self) -> None:
        if self.select("PRAGMA application_id")[0][0] != APPLICATION_ID:
            raise ArchiveDamaged("the file is not a soundfix archive")
        check_format(self.select("PRAGMA user_version")[0][0], "the archive")

    def close(self) -> None:
        """Close the file."""
        self._db.close()

    def select(self, sql: str, *values: object) -> list[Any]:
        """Return the rows of one statement. One that names an index is checked against that index's copy."""
        with naming_damage():
            if (twin := mirrored(sql)) is None or not has_mirrors(self.select, twin):
                return self._db.execute(sql, values).fetchall()
            with contextlib.nullcontext() if self._db.in_transaction else self.snapshot():
                rows, again = (self._db.execute(each, values).fetchall() for each in (sql, twin))
        if rows != again and Counter(rows) != Counter(again):
            raise ArchiveDamaged("an index differs from its copy")
        return rows

    def scan(self, sql: str) -> Iterator[Any]:
        """Yield the rows of one statement, however many."""
        with naming_damage():
            yield from self._db.execute(sql)

    @contextlib.contextmanager
    def snapshot(self) -> Iterator[None]:
        """Make several calls see the same moment."""
        self._db.execute("BEGIN")
        try:
            yield
        finally:
            self._db.rollback()

    def state(self) -> State:
        """Return the ledger's state."""
        rows = self.essential("state")
        if len(rows) != 1:
            raise ArchiveDamaged("the state is missing")
        return unseal(rows[0][0], State)

    def roster(self) -> Roster:
        """Return the names of the arrays and kinds, and the arrays' gateways."""
        roster = Roster()
        for arrays, kinds in self._unseal_all("names", tuple[list[str], list[str]]):
            extend_roster(roster, arrays, kinds)
        for hints in self.hints():
            roster.gateways.update(hints.gateway)
        return roster

    def hints(self) -> list[DeviceHints]:
        """Return the changes of gateways and batteries, oldest first. An earlier release stored none."""
        has_table = self.select("SELECT 1 FROM sqlite_master WHERE name = 'hints'")
        return self._unseal_all("hints", DeviceHints) if has_table else []

    def settings(self) -> dict[str, Setting]:
        """Return every setting by its key, but for the pages."""
        return {setting.key: setting for setting in self._unseal_all("settings", Setting)}

    def _unseal_all(self, table: str, kind: type[_Value]) -> list[_Value]:
        return [unseal(block, kind) for (block,) in self.essential(table)]

    def essential(self, table: str) -> list[Any]:
        """Return the rows of one of the `ESSENTIALS`."""
        if table == "marks":
            check_mirror(self.select, table)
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

    def report_chunk(self, chunk: int) -> Table:
        """Return one chunk's reports. The caller must not change them."""
        table = self._reports.get(chunk)
        if table is None:
            blocks = self._blocks("reports", chunk, CHUNK_REPORTS)
            table = join([unpack_reports_block(block) for _, block in blocks], REPORT)
            if not np.array_equal(table["id"], chunk * CHUNK_REPORTS + np.arange(len(table))):
                raise ArchiveDamaged(f"chunk {chunk} of the reports has a hole")
            if len(table) == CHUNK_REPORTS:
                self._reports[chunk] = table
        return table

    def _blocks(self, table: str, chunk: int, size: int) -> list[tuple[int, bytes]]:
        sql = f"SELECT first, block FROM {table} WHERE first >= ? AND first < ? ORDER BY first"
        return self.select(sql, chunk * size, (chunk + 1) * size)

    def reports_by_id(self, first_id: int, stop_id: int) -> Table:
        """Return the reports with first_id <= id < stop_id, which must all have been stored."""
        pieces = []
        while first_id < stop_id:
            chunk, row = divmod(first_id, CHUNK_REPORTS)
            pieces.append(self.report_chunk(chunk)[row : row + stop_id - first_id])
            if not len(pieces[-1]):
                raise ArchiveDamaged(f"report {first_id} is missing")
            first_id += len(pieces[-1])
        return join(pieces, REPORT)

    def first_id_since(self, received_s: float, stop_id: int) -> int:
        """Return the id of the first report received at or after this time; `stop_id` if none before it."""

        def receipt_s(report_id: int) -> float:
            chunk, row = divmod(report_id, CHUNK_REPORTS)
            return float(self.report_chunk(chunk)["received_s"][row])

        return bisect.bisect_left(range(stop_id), received_s, key=receipt_s)

    def chunks_around(self, since_s: float, until_s: float) -> list[int]:
        """Return, in order, every chunk that may have a `received_s` or `array_time_s` in the range."""
        sql = f"""SELECT DISTINCT chunk FROM {by_key("report_times")}
            WHERE bucket > ? AND bucket <= ? ORDER BY chunk"""
        return [chunk for (chunk,) in self.select(sql, since_s / BUCKET_S - 1, until_s / BUCKET_S)]

    def holds(self, reports: Table) -> Mask:
        """Return which of these reports are stored."""
        return among(reports, self.repeated_by(reports))

    def repeated_by(self, reports: Table) -> Table:
        """Return the stored reports that these repeat."""
        chunks = map(self.report_chunk, chunks_that_may_hold(self.select, reports, BUCKET_S))
        return join([chunk[among(chunk, reports)] for chunk in chunks], REPORT)

    def copies(self, owner: int, first_id: int, stop_id: int) -> Iterator[Table]:
        """Yield in order the `COPY` rows of one sender's reports, by whole chunks that hold these ids."""
        if self.select("SELECT 1 FROM sqlite_master WHERE name = 'copies'"):
            first, last = copies_key(owner, first_id), copies_key(owner, stop_id - 1)
            check_mirror(self.select, "copies", first, last)
            for (block,) in self.scan(
                f"SELECT block FROM copies WHERE key BETWEEN {first} AND {last} ORDER BY key"
            ):
                yield unpack_copies_block(block)

    def copies_stop(self, owner: int, first_id: int, num_chunks: int) -> int:
        """Return the id at which a sender's copies go on after so many chunks of them, or 0 if they end."""
        if not self.select("SELECT 1 FROM sqlite_master WHERE name = 'copies'"):
            return 0
        sql = "SELECT key FROM copies WHERE key >= ? AND key < ? ORDER BY key LIMIT 1 OFFSET ?"
        found = self.select(sql, copies_key(owner, first_id), copies_key(owner + 1, 0), num_chunks)
        return int(found[0][0] - copies_key(owner, 0)) * CHUNK_REPORTS if found else 0

    def line_chunk(self, chunk: int) -> dict[int, Entry]:
        """Return one chunk's lines by cursor, in order."""
        entries = self._lines.get(chunk)
        if entries is None:
            entries = {}
            check_mirror(self.select, "lines", chunk * CHUNK_LINES, (chunk + 1) * CHUNK_LINES - 1)
            for first, block in self._blocks("lines", chunk, CHUNK_LINES):
                entries.update(enumerate(unseal(block, list[Entry]), first))
            if (chunk + 1) * CHUNK_LINES - 1 in entries:
                self._lines[chunk] = entries
        return entries

    def lines_before(self, cursor: int) -> list[Entry]:
        """Return the last lines before a cursor, in order: at most a chunk, and none only at the start."""
        for (first,) in self.select(
            "SELECT first FROM lines WHERE first < ? ORDER BY first DESC LIMIT 1", cursor
        ):
            return [entry for each, entry in self.line_chunk(first // CHUNK_LINES).items() if each < cursor]
        return []

    def entries(self, cursors: Iterable[int]) -> dict[int, Entry]:
        """Return the lines with these cursors, which must all have been stored."""
        found: dict[int, Entry] = {}
        chunk: dict[int, Entry] = {}
        for cursor in sorted(cursors):
            if cursor not in chunk:
                chunk = self.line_chunk(cursor // CHUNK_LINES)
                if cursor not in chunk:
                    raise ArchiveDamaged(f"line {cursor} is missing")
            found[cursor] = chunk[cursor]
        return found

    def epoch(self, number: int) -> StoredEpoch | None:
        """Return an epoch that has come into force, or was passed over. The caller must not change it."""
        if number == 0:
            return _NO_EPOCH
        if number != self._last_epoch.number:
            check_mirror(self.select, "epochs", number, number)
            sql = "SELECT published_s, block FROM epochs WHERE epoch = ? AND published_s NOT NULL"
            if not (rows := self.select(sql, number)):
                return None
            published_s, block = rows[0]
            # Every open map asks for the epoch in force again and again.
            self._last_epoch = StoredEpoch(number, published_s, self.calibration(number), is_widened(block))
        return self._last_epoch

    def calibration(self, epoch: int, tables: tuple[str, ...] = TABLES) -> Calibration:
        """Return a stored calibration with only these tables. Reading in order unpacks one block each."""
        if epoch == 0:
            return Calibration()
        sql = "SELECT epoch FROM epochs WHERE epoch <= ? AND key_frame ORDER BY epoch DESC LIMIT 1"
        key_frames = self.select(sql, epoch)
        first = key_frames[0][0] if key_frames else epoch
        check_mirror(self.select, "epochs", first, epoch)
        unpacked, base = self._unpacked.get(tables, (0, {}))
        first, base = (unpacked + 1, base) if first <= unpacked < epoch else (first, {})
        sql = "SELECT block FROM epochs WHERE epoch BETWEEN ? AND ? ORDER BY epoch"
        blocks = [block for (block,) in self.select(sql, first, epoch)]
        if not key_frames or len(blocks) != epoch - first + 1:
            raise ArchiveDamaged(f"epoch {epoch} is missing")
        self._unpacked[tables] = epoch, unpack_tables(blocks, base, tables)
        return unpack_calibration(blocks[-1], self._unpacked[tables][1])


def extend_roster(roster: Roster, arrays: Iterable[str], kinds: Iterable[str]) -> None:
    """Add names that another roster has gained, in its order."""
    for name in arrays:
        roster.arrays.add(name)
    for name in kinds:
        roster.kinds.add(name)
