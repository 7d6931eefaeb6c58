"""The chores of a running node's archive: sealing segments, converting old tables, and deleting files.

None is urgent. One that fails is tried again, and meanwhile the blocks stay where they are.
"""

import asyncio
import fcntl
import logging
import shutil
import sqlite3
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from soundfix.cluster.serving.archive_work import seal_next
from soundfix.cluster.serving.archiver import Archiver
from soundfix.cluster.tasks import running
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.disk import holding_lock
from soundfix.store.ledger.machine import Ledger
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.retention import HORIZON_KEY
from soundfix.store.segments.directory import Series
from soundfix.store.segments.files import delete_segment, folder_of, names_in, span_of
from soundfix.store.segments.ground import Cells, cells_of
from soundfix.store.segments.sealing import catalogue_of

GRACE_S = 600.0
"""A file is deleted this long after its segment. By then that is synced, and no read still goes by it."""

_SEAL_EVERY_S = 5.0  # The largest site completes a segment of reports in twice this time.
_RETRY_S = 60.0
_CONVERTING_REST = 2.0  # Conversion rests so many times as long as it works.
# SQLite keeps the room that converted rows leave until the last has gone, and puts new ones there meanwhile.
_CONVERTING_ROOM_BYTES = 2**30

_logger = logging.getLogger(__name__)


class Housekeeping:
    """Each chore sleeps until a write of the archive gives it something to do."""

    def __init__(self, archiver: Archiver, ledger: Ledger) -> None:
        self._archiver, self._ledger = archiver, ledger
        self._damaged: set[int] = set()
        self._stored = asyncio.Event()
        archiver.on_stored += [self._stored.set, self._stored.clear]

    async def run(self) -> None:
        """Work until cancelled."""
        archiver = self._archiver

        def ends() -> int:
            state = archiver.stored
            return state.next_report_id + state.cursor + state.stored_epoch + state.districts.last_block

        async with running(
            self._whenever(lambda: 0, self._convert),
            self._whenever(lambda: archiver.stored.districts.plan, self._find_cells),
            self._whenever(lambda: self._ledger.setting(HORIZON_KEY).version, self._delete),
        ):
            await self._whenever(ends, self._seal, _SEAL_EVERY_S)

    async def _whenever(
        self, watched: Callable[[], int], chore: Callable[[], Awaitable[None]], rest_s: float = 0.0
    ) -> NoReturn:
        while True:
            seen = watched()
            try:
                await chore()
            except (OSError, sqlite3.Error, ArchiveDamaged) as error:
                # Damage to old history must not stop new reports. A read or the daily check deals with it.
                _logger.warning("a chore of the archive failed, and will be tried again: %s", error)
                await asyncio.sleep(_RETRY_S)
                continue
            await asyncio.sleep(rest_s)
            while watched() == seen:
                await self._stored.wait()

    async def _seal(self) -> None:
        archiver = self._archiver
        while await archiver.chore(_may_grow):
            sealed, self._damaged = await archiver.chore(seal_next, self._damaged, may_move=True)
            if isinstance(sealed, ArchiveDamaged):
                raise sealed
            if sealed is None:
                return
            await archiver.change(ArchiveWriter.list_sealed, sealed, may_move=True)

    async def _convert(self) -> None:
        while True:
            if not await self._archiver.chore(_may_grow):
                raise OSError("the disk has too little room to convert more of an earlier release's history")
            began_s = time.monotonic()
            if not await self._archiver.change(ArchiveWriter.convert):
                return
            await asyncio.sleep(_CONVERTING_REST * (time.monotonic() - began_s))

    async def _find_cells(self) -> None:
        if self._archiver.stored.districts.plan:
            self._archiver.cells = await self._archiver.chore(_newest_cells)

    async def _delete(self) -> None:
        if self._ledger.setting(HORIZON_KEY).value:
            await asyncio.sleep(GRACE_S)
            await self._archiver.chore(delete_files)
            while await self._archiver.change(ArchiveWriter.delete_rows):
                pass


def delete_files(archive: Archive) -> None:
    """Delete the files that retention has done with. Raises `BlockingIOError` while a backup is being made.

    Any other file that the catalogue lacks stays: the SQLite file may be an old copy, or an empty one.
    """
    with archive.snapshot():
        horizon, listed = archive.horizon(), catalogue_of(archive.blocks)
    stops, folder = {Series.REPORTS: horizon.report_id, Series.EPOCHS: horizon.epoch}, folder_of(archive.path)
    stops[Series.VERSIONS] = horizon.version_block
    for name in names_in(folder).difference(listed):
        series, _, stop = span_of(name)
        if stop <= stops.get(series, 0):
            with holding_lock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB):
                delete_segment(folder / name)


def _may_grow(archive: Archive) -> bool:
    return not archive.frozen() or shutil.disk_usage(archive.path).free > _CONVERTING_ROOM_BYTES


def _newest_cells(archive: Archive) -> Cells:
    return cells_of(archive.districts.plan())
