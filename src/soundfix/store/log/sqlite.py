"""The log of a single node, in one SQLite file.

One thread owns the connection. Appends that arrive during a commit share the next one, and its fsync.
Followers see a record only after that fsync, from memory when they keep up.
"""

import asyncio
import contextlib
import functools
import logging
import sqlite3
import zlib
from collections.abc import AsyncGenerator, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from soundfix.model.errors import InputError
from soundfix.store.database import error_code, may_pass
from soundfix.store.disk import sync_path
from soundfix.store.log.interface import Entry, Trimmed, Unavailable, check_size

_FORMAT = 1
# Bounds the memory of one batch for a follower that is catching up.
_READ_BYTES = 4 << 20
# A commit writes whole pages, each with a header. At the usual 4,096 bytes, each wears two of the disk's.
_PAGE_BYTES = 1024
_TRIMMED_AT_ONCE = 256  # Appends wait while records are deleted.
_SCHEMA = """
CREATE TABLE IF NOT EXISTS records (position INTEGER PRIMARY KEY, crc INTEGER NOT NULL, record BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS trimmed (id INTEGER PRIMARY KEY CHECK (id = 1), through INTEGER NOT NULL);
"""

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class LogDamaged(InputError):
    """Some of the log's records cannot be read."""

    def __init__(self, path: Path, position: int) -> None:
        super().__init__(
            f"the log {path} is damaged at position {position}. Move it away, which gives up only the "
            "records that the archive had yet to take in"
        )


class SqliteLog:
    """Implements `Log`. `archived` is how far the node's archive reaches: a new log carries on from there."""

    def __init__(self, path: Path, archived: int = 0) -> None:
        self._path = path
        self.trimmed = 0
        """The last position that has left it."""
        self.logged_bytes = 0
        """About what it held when it was opened, and all that has entered it since."""
        self.copies_end_at: Callable[[], Iterable[int]] = tuple
        """Where the archive and its spare end. To get past damage, the records up to either may go."""
        try:
            self._db = sqlite3.connect(path, check_same_thread=False)
            self._head = self._prepare(archived)
        except sqlite3.Error as error:
            raise InputError(f"cannot open the log {path}: {error}") from error
        self._thread = ThreadPoolExecutor(1, thread_name_prefix="sqlite-log")
        self._waiting: list[tuple[bytes, asyncio.Future[int]]] = []
        self._committer: asyncio.Task[None] | None = None
        self._newest: list[Entry] = []
        self._grown = asyncio.Event()
        self._closed = False

    async def append(self, record: bytes) -> int:
        check_size(record)
        position = asyncio.get_running_loop().create_future()
        self._waiting.append((record, position))
        if self._committer is None or self._committer.done():
            self._committer = asyncio.create_task(self._commit_waiting())
        return int(await position)

    async def follow(self, after: int) -> AsyncGenerator[list[Entry], None]:
        while True:
            while after >= self._head:
                await self._grown.wait()
            if self._newest and self._newest[0][0] == after + 1:
                batch = list(self._newest)
            else:
                batch = await self._in_thread(self._read, after)
            after = batch[-1][0]
            yield batch

    async def head(self) -> int:
        return self._head

    async def has_all_after(self, position: int) -> bool:
        """Reads every later record, to show that a copy of the archive at this position can catch up."""
        head = self._head
        with contextlib.suppress(Trimmed, LogDamaged):
            while position < head:
                position = (await self._in_thread(self._read, position))[-1][0]
            return position <= self._head
        return False

    async def trim(self, through: int) -> None:
        self._newest, through = [], min(through, self._head)
        try:
            while self.trimmed < through:
                step = functools.partial(self._delete, min(through, self.trimmed + _TRIMMED_AT_ONCE))
                await self._in_thread(self._past_damage, step, through)
            if through > 0:
                await self._in_thread(self._resize_pages)
        except (sqlite3.Error, OSError) as error:
            raise Unavailable(f"cannot trim the log: {error}") from error

    @property
    def connected(self) -> bool:
        return not self._closed

    async def close(self) -> None:
        self._closed = True
        if self._committer is not None:
            await self._committer
        await self._in_thread(self._db.close)
        self._thread.shutdown()

    async def _commit_waiting(self) -> None:
        while self._waiting:
            group, self._waiting = self._waiting, []
            entries = list(enumerate((record for record, _ in group), self._head + 1))
            try:
                await self._in_thread(
                    self._past_damage, functools.partial(self._insert, entries), self.trimmed
                )
            except (sqlite3.Error, OSError) as error:
                for _, answer in group:
                    if not answer.done():
                        answer.set_exception(Unavailable(f"cannot write the log: {error}"))
                continue
            self._head, self._newest = entries[-1][0], entries
            self.logged_bytes += sum(len(record) for _, record in entries)
            self._grown.set()
            self._grown = asyncio.Event()
            for (position, _), (_, answer) in zip(entries, group, strict=True):
                if not answer.done():
                    answer.set_result(position)

    async def _in_thread(self, work: Callable[..., _T], *args: object) -> _T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, *args)

    def _prepare(self, archived: int) -> int:
        """Creates what is missing, and returns the head."""
        # Opening an existing log writes nothing, not even shared memory, so it works on a full disk.
        self._db.executescript("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL")
        self._db.execute(
            "PRAGMA secure_delete = FAST"
        )  # Some builds would write every record again, as zeros.
        (found,) = self._db.execute("PRAGMA user_version").fetchone()
        if found == 0:
            self._db.executescript(f"PRAGMA page_size = {_PAGE_BYTES}")
            self._db.executescript(f"PRAGMA journal_mode = WAL; {_SCHEMA} PRAGMA user_version = {_FORMAT}")
        elif found != _FORMAT:
            raise InputError(f"the log {self._path} has format {found}; this version reads format {_FORMAT}")
        (head,) = self._db.execute(
            "SELECT coalesce((SELECT max(position) FROM records), (SELECT through FROM trimmed), 0)"
        ).fetchone()
        self.trimmed, self.logged_bytes = self._db.execute(
            """SELECT coalesce((SELECT through FROM trimmed), 0), (page_count - freelist_count) * page_size
            FROM pragma_page_count, pragma_freelist_count, pragma_page_size"""
        ).fetchone()
        if head < archived:
            self._delete(archived)
        return max(int(head), archived)

    def _insert(self, entries: list[Entry]) -> None:
        rows = [(position, zlib.crc32(record), record) for position, record in entries]
        with self._db:
            self._db.executemany("INSERT INTO records VALUES (?, ?, ?)", rows)

    def _delete(self, through: int) -> None:
        with self._db:
            self._db.execute("DELETE FROM records WHERE position <= ?", (through,))
            self._db.execute(
                "INSERT INTO trimmed VALUES (1, ?) "
                "ON CONFLICT (id) DO UPDATE SET through = max(through, excluded.through)",
                (through,),
            )
        self.trimmed = max(self.trimmed, through)

    def _past_damage(self, write: Callable[[], None], needs_after: int) -> None:
        try:
            write()
        except sqlite3.DatabaseError as error:
            if error_code(error) != sqlite3.SQLITE_CORRUPT:
                raise
            self._rewrite_most(needs_after)
            _logger.error("%s was damaged, and has been written anew: the disk may be failing", self._path)
            write()

    def _rewrite_most(self, needs_after: int) -> None:
        """Keeps as many records as can be read, and always those that the archive lacks."""
        *ends, last = sorted({needs_after, *(end for end in self.copies_end_at() if end > needs_after)})
        for through in ends:
            try:
                return self._rewrite_after(through)
            except sqlite3.DatabaseError as error:
                if error_code(error) != sqlite3.SQLITE_CORRUPT:
                    raise
        return self._rewrite_after(last)

    def _rewrite_after(self, through: int) -> None:
        """SQLite can neither free nor reuse a damaged page, so the later records move to a new file."""
        (draft := self._path.with_name(f"{self._path.name}.part")).unlink(missing_ok=True)
        with contextlib.closing(sqlite3.connect(draft)) as new:
            new.executescript(f"PRAGMA page_size = {_PAGE_BYTES}; {_SCHEMA} PRAGMA user_version = {_FORMAT}")
            with new:
                later = self._db.execute("SELECT * FROM records WHERE position > ?", (through,))
                new.executemany("INSERT INTO records VALUES (?, ?, ?)", later)
                new.execute("INSERT INTO trimmed VALUES (1, ?)", (through,))
            new.execute("PRAGMA journal_mode = WAL")
        sync_path(draft)
        # The old write-ahead file must be empty, or SQLite would apply it to the new file.
        self._db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        self._db.close()
        try:
            draft.rename(self._path)
            sync_path(self._path.parent)
        finally:
            logged_bytes, self._db = self.logged_bytes, sqlite3.connect(self._path, check_same_thread=False)
            self._prepare(0)
            self.logged_bytes = logged_bytes

    def _resize_pages(self) -> None:
        """Rewrites an earlier release's log. That is one transaction, which cannot be made in WAL mode."""
        if self._db.execute("PRAGMA page_size").fetchone() != (_PAGE_BYTES,):
            try:
                self._db.executescript(
                    f"PRAGMA journal_mode = TRUNCATE; PRAGMA page_size = {_PAGE_BYTES}; VACUUM"
                )
            finally:
                self._db.executescript("PRAGMA journal_mode = WAL")

    def _read(self, after: int) -> list[Entry]:
        batch: list[Entry] = []
        size = 0
        if after < self.trimmed:  # Damage to later records must not hide that the reader needs a later copy.
            raise Trimmed(f"position {after + 1} has left the log")
        query = "SELECT position, crc, record FROM records WHERE position > ? ORDER BY position"
        try:
            for position, crc, record in self._db.execute(query, (after,)):
                is_next = not batch or position == batch[-1][0] + 1
                if not (is_next and isinstance(record, bytes) and zlib.crc32(record) == crc):
                    raise LogDamaged(self._path, after + len(batch) + 1)
                batch.append((position, record))
                size += len(record)
                if size >= _READ_BYTES:
                    break
        except sqlite3.DatabaseError as error:
            if may_pass(error):
                raise
            raise LogDamaged(self._path, after + len(batch) + 1) from error
        if not batch or batch[0][0] != after + 1:
            raise Trimmed(f"position {after + 1} has left the log")
        return batch
