"""Keeps a node's archive a moment behind its ledger, with all disk work off the event loop.

Invariant: synced_position <= stored.position <= ledger.state.position. A write that fails is tried
again unchanged, so a full disk loses nothing; meanwhile the node refuses new reports.
"""

import asyncio
import contextlib
import logging
import math
import sqlite3
import time
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Generic, NoReturn, TypeVar

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving import archive_work
from soundfix.cluster.serving.archive_work import in_snapshot
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.offloading import Offloaded
from soundfix.cluster.tasks import running
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.database import may_pass
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.tail import MOST_UNARCHIVED
from soundfix.store.log.rest import Rest
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import Changes
from soundfix.store.segments.files import SegmentAwaited, SegmentMissing
from soundfix.store.segments.ground import Cells

WRITE_EVERY_S = 0.5
# With only beats to store, a write just moves the position on so that the log can be trimmed.
_IDLE_WRITE_EVERY_S = 10.0
# The log keeps arrays' heartbeats safe meanwhile. A write costs the disk tens of pages however few it stores.
_RESTING_WRITE_EVERY_S = 120.0
_SYNC_EVERY_S = 1.0
# The core forgets what it published after some seconds, and expects the archive to have it by then.
_SLOW_DISK_S = 5.0
_TOO_SLOW = "this node's disk is too slow"
# Applying waits for the disk beyond this many bytes of records, which bounds memory. They are 5 s of the
# largest site's, whose writes may take a second on a full machine.
_MAX_UNSTORED_BYTES = 48 * 2**20
_MAX_WAITING_READS = 256
_WRITES_TIMED = 4
# A read or write that fails oddly leads to a check of the file, this often at the most.
_CHECK_EVERY_S = 60.0

_Resource = TypeVar("_Resource", Archive, ArchiveWriter)
_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class _Thread(Generic[_Resource]):
    """A connection, and the one thread that uses it."""

    def __init__(self, connection: Offloaded[_Resource]) -> None:
        self.connection: Offloaded[_Resource] = connection
        self._executor = ThreadPoolExecutor(1, "archive")

    async def call(
        self, work: Callable[..., _Result], *arguments: Any, may_move: bool = False, is_long: bool = False
    ) -> _Result:
        connection = self.connection
        run = connection.elsewhere if is_long else connection.anywhere if may_move else connection.here
        return await asyncio.get_running_loop().run_in_executor(self._executor, run, work, *arguments)

    def keep_helper(self) -> None:
        """Start its process now, and keep it."""
        self._executor.submit(self.connection.keep_helper)

    def stop(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    def close(self) -> None:
        self.stop()
        self.connection.close()


class Archiver:
    """Writes, syncs and reads one archive."""

    def __init__(self, path: Path, ledger: Ledger, metrics: Metrics, rest: Rest, has_peers: bool) -> None:
        self.path = path
        self.rest = rest
        self.stored = ledger.take_changes().state
        """The ledger's state as the archive has it."""
        self.on_stored: list[Callable[[], None]] = []
        self.dispute: Callable[[], str | None] = lambda: None
        """How what it stores differs from what the other nodes do, if it does."""
        self.cells: Cells | None = None
        """As for `ArchiveWriter.sort_by`."""
        self._ledger = ledger
        self._metrics = metrics
        self.synced_position = self.stored.position
        self._in_hand: Changes | None = None
        with contextlib.ExitStack() as files:

            def opened(connection: Offloaded[_Resource]) -> _Thread[_Resource]:
                return files.enter_context(contextlib.closing(_Thread(connection)))

            self._writer = opened(archive_work.open_writer(path, has_peers))
            self._writer.connection.resource.sync()
            # A backlog must not hold up a client that is resuming, and a long search must hold up neither.
            self._historian = opened(archive_work.open_historian(path))
            self._readers = {slow: opened(archive_work.open_reader(path, slow)) for slow in (False, True)}
            self._replayer = opened(archive_work.open_replayer(path))
            self._chores = opened(archive_work.open_sealer(path))
            self._files = files.pop_all()
        self._keeps_helpers = False
        self._written_checkpoints: dict[int, bytes] = {}
        """At first there are none, since an earlier release's have no rows of their own."""
        self._refusal: str | None = None
        self._writing_since_s = math.inf
        self._writes_s = deque([0.0], maxlen=_WRITES_TIMED)
        self._num_reading = 0
        self._news_position = 0
        self._unstored_bytes = 0
        self._wanted = asyncio.Event()
        self._written = asyncio.Condition()
        self._damage: ArchiveDamaged | None = None
        self._checked_s = -math.inf

    @property
    def failure(self) -> str | None:
        """Why the archive cannot be relied on, while that is so."""
        stuck = time.monotonic() - self._writing_since_s > _SLOW_DISK_S
        return self._refusal or self.dispute() or (_TOO_SLOW if stuck else None)

    @property
    def write_s(self) -> float:
        """How long each of the last few writes has taken, at the least. One stall does not move it."""
        return min(self._writes_s)

    @property
    def _is_large(self) -> bool:
        return len(self._ledger.roster.arrays) > archive_work.EARLY_HELPERS_ARRAYS

    def close(self) -> None:
        """End its processes, and release the file."""
        self._files.close()

    async def run(self) -> None:
        """Work until cancelled. Raises `SyncFailed`, or `ArchiveDamaged` once anything has met damage."""
        async with running(self._keep_syncing()):
            await self._keep_writing()

    def write_rest(self) -> None:
        """Once `run` has ended, store what is left, so that a backup of a stopped node is whole."""
        self._writer.stop()
        writer = self._writer.connection.resource
        with contextlib.suppress(sqlite3.Error, ArchiveDamaged):
            if self._in_hand is not None:  # Its write may have been cancelled before its thread began on it.
                archive_work.write_once(writer, self._in_hand, self.cells)
            writer.write(self._ledger.take_changes())

    def note(self, position: int, size: int) -> None:
        """Take note of an applied record that readers may ask about."""
        self._news_position = position
        self._unstored_bytes += size

    def hurry(self) -> None:
        """Write without the usual wait."""
        self._wanted.set()

    async def until_room(self) -> None:
        """Return once the archive is not too far behind."""
        while (
            self._unstored_bytes > _MAX_UNSTORED_BYTES
            or self._ledger.state.next_report_id > self.stored.next_report_id + MOST_UNARCHIVED
        ):
            await self._next_write()

    async def flush(self) -> None:
        """Return once the archive shows everything applied so far, or raise `Unavailable`."""
        position = self._news_position
        try:
            async with asyncio.timeout(_SLOW_DISK_S):
                while self.stored.position < position:
                    if self.failure:
                        raise Unavailable(self.failure)
                    await self._next_write()
        except TimeoutError:
            raise Unavailable(_TOO_SLOW) from None

    async def read(
        self, work: Callable[..., _Result], *arguments: Any, slow: bool = False, may_move: bool = False
    ) -> _Result:
        """Return `work(archive, *arguments)`, run in a thread on one moment of the archive.

        If it `may_move` to a process, its arguments and result may have to be pickled.
        """
        reader = self._readers[slow]
        return await self._read(lambda: reader.call(in_snapshot, work, arguments, may_move=may_move))

    async def search(self, work: Callable[..., _Result], *arguments: Any, is_long: bool = False) -> _Result:
        """Like `read`, for work that may be long. It may always move, and a large site's always does."""
        is_long = is_long or self._is_large
        return await self._read(
            lambda: self._historian.call(in_snapshot, work, arguments, may_move=True, is_long=is_long)
        )

    async def replay(self, work: Callable[..., _Result], *arguments: Any) -> _Result:
        """Like `search`, for the feed's past. Neither waits for the other."""
        return await self._read(lambda: self._replayer.call(in_snapshot, work, arguments, may_move=True))

    async def chore(self, work: Callable[..., _Result], *arguments: Any, may_move: bool = False) -> _Result:
        """Return `work(archive, *arguments)`, run where no client waits. See `read` for `may_move`."""
        return await self._chores.call(work, *arguments, may_move=may_move)

    async def change(self, work: Callable[..., _Result], *arguments: Any, may_move: bool = False) -> _Result:
        """Return `work(writer, *arguments)`, run between two writes. It must change no answer.

        If it `may_move` to the archivist, it may be done twice.
        """
        return await self._writer.call(work, *arguments, may_move=may_move)

    async def _read(self, begin: Callable[[], Awaitable[_Result]]) -> _Result:
        if self._num_reading >= _MAX_WAITING_READS:
            raise Unavailable("too many reads of history are waiting")
        self._num_reading += 1
        try:
            return await self._checking_if_odd(begin)
        except (SegmentAwaited, SegmentMissing) as error:
            raise Unavailable(str(error)) from error
        except ArchiveDamaged as damage:
            self._damage = damage
            self.hurry()
            raise Unavailable("this node's archive is damaged") from damage
        except (sqlite3.Error, OSError) as error:
            raise Unavailable(f"cannot read the archive: {error}") from error
        finally:
            self._num_reading -= 1

    async def _checking_if_odd(self, begin: Callable[[], Awaitable[_Result]]) -> _Result:
        try:
            return await begin()
        except sqlite3.Error as error:
            if not may_pass(error) and time.monotonic() > self._checked_s + _CHECK_EVERY_S:
                self._checked_s = time.monotonic()
                await asyncio.to_thread(check_archive, self.path)
            raise

    async def _next_write(self) -> None:
        async with self._written:
            self.hurry()
            await self._written.wait()

    async def _keep_writing(self) -> NoReturn:
        loop = asyncio.get_running_loop()
        written_s = loop.time()
        while True:
            await self.rest.wait(self._wanted, WRITE_EVERY_S, _RESTING_WRITE_EVERY_S)
            self._wanted.clear()
            if self._damage:
                raise self._damage
            if self._news_position > self.stored.position or loop.time() > written_s + _IDLE_WRITE_EVERY_S:
                size = self._unstored_bytes
                await self._write(self._ledger.take_changes(lends=True))
                self._unstored_bytes -= size
                written_s = loop.time()
            async with self._written:
                self._written.notify_all()

    async def _write(self, changes: Changes) -> None:
        self._in_hand, self._writing_since_s = changes, time.monotonic()
        while True:
            try:
                await self._checking_if_odd(lambda: self._try_writing(changes))
                break
            except sqlite3.OperationalError as error:
                if not self._refusal:
                    _logger.error("cannot write the archive, so reports are refused: %s", error)
                self._refusal = f"cannot write the archive: {error}"
                await asyncio.sleep(WRITE_EVERY_S)
        self._writes_s.append(took_s := time.monotonic() - self._writing_since_s)
        self._metrics.archive.observe(took_s)
        self.stored, self._refusal, self._writing_since_s = changes.state, None, math.inf
        self._in_hand, self._written_checkpoints = None, changes.state.checkpoints
        self._ledger.reports.forget(self.stored.least_checked_id)
        self._ledger.copies.forget(self.stored.position)
        for tell in self.on_stored:
            tell()

    async def _try_writing(self, changes: Changes) -> None:
        if self._is_large and not self._keeps_helpers:
            self._keeps_helpers = True
            self._writer.keep_helper()
            for thread in (self._chores, *self._readers.values()):
                thread.keep_helper()
        # Only the position can show whether a lost process has done a write.
        if changes.state.position > self.stored.position:
            news = changes.without_checkpoints(self._written_checkpoints)
            await self._writer.call(archive_work.write_once, news, self.cells, may_move=True)
        else:
            await self._writer.call(ArchiveWriter.write, changes)

    async def _keep_syncing(self) -> NoReturn:
        while True:
            await self.rest.sleep(_SYNC_EVERY_S)
            if (position := self.stored.position) > self.synced_position:
                await asyncio.to_thread(self._writer.connection.resource.sync)
                self.synced_position = position
