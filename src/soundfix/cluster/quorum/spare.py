"""A single node's spare: an earlier copy of its archive's SQLite file, with the log kept from there on.

Whatever damages the archive's file, the node puts the spare in its place and applies the log again, as a node
of several does with a peer's copy. The spare is renewed once the log since it is as large as itself. So it
at most doubles what the log writes, and the archive's own writes cost nothing more. See journal/one-disk.md.

The spare counts only with all of the log since, so both are read before it is used, and once a day.
"""

import asyncio
import contextlib
import logging
import math
import shutil
import sqlite3
import time
from pathlib import Path
from typing import NamedTuple

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import EMBEDDED_LOG_FILE, SPARE_FILE
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import is_sqlite_file_sound
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import create_archive
from soundfix.store.log.rest import Rest
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.recovery.archive_files import export_state, read_state
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.retention import Horizon
from soundfix.store.schema.versions import NewerFormat
from soundfix.store.segments.files import folder_of, names_in

_QUICK_BYTES = 128 * 2**20  # A larger file is first copied while the node serves, and not before.
_SPACE_NEEDED = 2  # With less free space than so many copies take, reports have the better claim to it.
_LOOK_S, _RESTING_LOOK_S = 1.0, 60.0
_RETRY_S = 600.0  # A copy that fails has cost as much as one that works.
_CHECK_EVERY_S = 86_400.0
_FAULTS = (OSError, sqlite3.Error, ArchiveDamaged, NewerFormat)  # The last may be damage to a header.

_logger = logging.getLogger(__name__)


class _Reach(NamedTuple):
    position: int
    horizon: Horizon


def check_not_emptied(folder: NodeFolder) -> None:
    """Raise InputError if a node with no log has lost its archive too, and would start as a new site."""
    log, spare = folder.path / EMBEDDED_LOG_FILE, folder.path / SPARE_FILE
    if folder.archive.exists() or (log.exists() and log.stat().st_size):
        return
    if spare.exists() or names_in(folder_of(folder.archive)):
        raise _refusal(folder, "and its log are missing")


def _refusal(folder: NodeFolder, fault: str) -> InputError:
    of_spare = (
        "`soundfix backup FILE --incomplete` makes one of its spare, which may lack the newest reports and "
        "revocations. "
    ) * (folder.path / SPARE_FILE).exists()
    return InputError(
        f"{folder.archive} {fault}: restore the site from a backup. {of_spare}"
        f"To begin as a new site, move {folder.path} away"
    )


class Spare:
    """Lock the folder first."""

    def __init__(self, folder: NodeFolder, log: SqliteLog) -> None:
        self._folder, self._log, self._path = folder, log, folder.path / SPARE_FILE
        self._copying = asyncio.Lock()
        self._reach: _Reach | None = None
        self._logged_bytes = 0
        self._retry_s = 0.0
        self._checked_s = -math.inf
        self._is_doubted = False
        self._found_position = 0
        log.copies_end_at = lambda: (self.limit_trim(folder.synced), folder.synced)
        with contextlib.suppress(*_FAULTS):
            reach = _reach_of(self._path)
            self._reach, self._found_position = (
                reach if log.trimmed <= reach.position else None,
                reach.position,
            )

    def limit_trim(self, through: int) -> int:
        """Return how much of the log may go, given how much the archive has no need of."""
        return min(through, self._reach.position) if self._reach else through

    async def make_first(self) -> None:
        """See that there is one before anything is confirmed. The archive must not be open.

        Raises InputError where the next spare would have less than the last.
        """
        if self._found_position > await self._log.head():
            raise _refusal(self._folder, "and its log lack records that its spare has")
        if self._log.trimmed and not (self._reach or self._folder.archive.exists()):
            raise _refusal(self._folder, "is missing, and cannot be rebuilt")
        if not self._reach and self._folder.archive_bytes <= _QUICK_BYTES:
            if not self._folder.archive.exists():
                await asyncio.to_thread(create_archive, self._folder.archive)
            await self.renew_if_due()

    async def renew_if_due(self) -> None:
        """Note any damage that the copying meets. The last spare stays until the next has been checked."""
        async with self._copying:
            try:
                if time.monotonic() >= self._retry_s:
                    await self._check_if_due()
                    await asyncio.to_thread(self._renew_if_due)
            except _FAULTS as error:
                if isinstance(error, ArchiveDamaged):
                    self._folder.damage = str(error)
                _logger.warning("cannot renew the spare copy of the archive: %s", error)
                self._retry_s = time.monotonic() + _RETRY_S

    async def until_needed(self, rest: Rest) -> None:
        """Return once the archive is known to be damaged where the spare can mend it."""
        while True:
            while not self._folder.damage:
                await rest.sleep(_LOOK_S, _RESTING_LOOK_S)
                self._folder.note_if_deleted()
            with contextlib.suppress(*_FAULTS):
                if await self._is_needed() and await self._is_whole():
                    return
            await asyncio.sleep(_RETRY_S)

    async def refill(self, cause: str) -> bool:
        """Implement `Backing.refill`."""
        async with self._copying:
            try:
                if not (await self._is_needed() and await self._is_whole()):
                    return False
                with self._folder.scratch_file() as copy:
                    await asyncio.to_thread(shutil.copyfile, self._path, copy)
                    await asyncio.to_thread(self._folder.take_copy, copy)
            except _FAULTS as error:
                _logger.warning("could not put the spare in the archive's place: %r", error)
                return False
        _logger.error("the archive is being rebuilt from its spare (%s): the disk may be failing", cause)
        return True

    async def _is_needed(self) -> bool:
        def is_archive_of_use() -> bool:
            path = self._folder.archive
            return (
                path.exists()
                and is_sqlite_file_sound(path)
                and read_state(path).position >= self._log.trimmed
            )

        return bool(self._reach) and not await asyncio.to_thread(is_archive_of_use)

    async def _is_whole(self) -> bool:
        """Return whether the spare is sound, and the log can bring it up to date."""
        if not (self._reach and self._path.exists() and await self._log.has_all_after(self._reach.position)):
            return False
        return await asyncio.to_thread(is_sqlite_file_sound, self._path)

    async def _check_if_due(self) -> None:
        if self._reach and time.monotonic() >= self._checked_s + _CHECK_EVERY_S:
            self._checked_s = time.monotonic()
            if not await self._is_whole():
                _logger.error(
                    "the spare copy or its log is damaged, so it is made anew: the disk may be failing"
                )
                self._is_doubted = True

    def _renew_if_due(self) -> None:
        archive, logged_bytes = self._folder.archive, self._log.logged_bytes
        is_of_use = self._reach and self._reach.position >= self._log.trimmed and not self._is_doubted
        if self._reach and is_of_use and self._path.exists():
            is_short = logged_bytes - self._logged_bytes < self._path.stat().st_size
            # What retention deletes must leave the spare too, before the segments that it lists are gone.
            if is_short and _horizon_of(archive) == self._reach.horizon:
                return
        if shutil.disk_usage(archive).free < _SPACE_NEEDED * self._folder.archive_bytes:
            self._path.unlink(missing_ok=True)
            self._reach = None
            raise OSError("the disk has too little room")
        export_state(archive, self._path)
        self._reach, self._logged_bytes = _reach_of(self._path), logged_bytes
        self._checked_s, self._is_doubted = time.monotonic(), False


def _reach_of(path: Path) -> _Reach:
    return _Reach(read_state(path).position, _horizon_of(path))


def _horizon_of(path: Path) -> Horizon:
    with contextlib.closing(Archive(path)) as archive:
        return archive.horizon()
