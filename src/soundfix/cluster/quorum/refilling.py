"""Replaces a node's archive, when it is damaged or too far behind the log, with a copy of another's."""

import asyncio
import contextlib
import errno
import logging
import math
import shutil
import sqlite3
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import aiohttp

from soundfix.cluster.files.folder import REFILL_PATIENCE_S, NodeFolder
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.quorum.channel import Peers, Progress
from soundfix.store.archive.checks import check_archive, read_newest
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.segments.files import folder_of, make_folder

_LOOK_FOR_COPY_S = 1.0
_MOST_BETWEEN_COPIES_S = 3600.0
_FULL_DISK_S = 60.0  # A disk that could not hold a copy is tried again then, or with more room.

_logger = logging.getLogger(__name__)


class Refiller:
    """`live_peers` gives the other nodes of this generation that answer."""

    def __init__(
        self,
        settings: Settings,
        folder: NodeFolder,
        peers: Peers,
        live_peers: Callable[[], Awaitable[dict[str, Progress]]],
    ) -> None:
        self._settings, self._folder, self._peers, self._live_peers = settings, folder, peers, live_peers
        # Where the archive being fetched ends, at the least.
        self.fetching: int | None = None
        self._copy: Path | None = None
        self._scratch = contextlib.ExitStack()
        # The room that was too little for the last copy, and when that showed.
        self._too_few_bytes, self._filled_s = 0, -math.inf

    @property
    def waiting_for(self) -> str | None:
        """What holds the node up, if that is a copy."""
        if self.fetching is not None:
            return "copying another node's archive"
        if time.monotonic() < self._filled_s + _FULL_DISK_S:
            return "its disk has no room for a copy of another node's archive"
        return None

    async def refill(self, cause: str) -> bool:
        """As `Backing.refill`."""
        try:
            if (copy := self._copy or await self._fetch(cause)) is not None:
                await asyncio.to_thread(self._folder.take_copy, copy)
            return copy is not None
        except (OSError, sqlite3.Error, ArchiveDamaged) as error:
            _logger.warning("could not put the copy in the archive's place: %r", error)
            return False
        finally:
            self._drop_copy()

    async def until_replaceable(self) -> None:
        """As `Backing.until_replaceable`."""
        wait_s = _LOOK_FOR_COPY_S
        while True:
            self._folder.note_if_deleted()
            if self._folder.damage and any(peer.archived for peer in (await self._live_peers()).values()):
                if await self._fetch(self._folder.damage):
                    return
                wait_s = min(2 * wait_s, _MOST_BETWEEN_COPIES_S)
            await asyncio.sleep(wait_s)

    def _drop_copy(self) -> None:
        self._copy = self.fetching = None
        self._folder.is_refilling = False
        self._scratch.close()

    async def _fetch(self, cause: str) -> Path | None:
        """Returns a sound copy of another node's SQLite file, which stays until `_drop_copy`."""
        free_bytes = shutil.disk_usage(self._folder.path).free
        if free_bytes <= self._too_few_bytes and time.monotonic() < self._filled_s + _FULL_DISK_S:
            return None
        live = await self._live_peers()
        ahead = [name for name in live if live[name].archived > self._folder.archived]
        for name in sorted(
            filter(self._folder.may_copy, ahead), key=lambda name: live[name].archived, reverse=True
        ):
            _logger.info("copying the archive of %s: %s", name, cause)
            self.fetching, self._folder.is_refilling = live[name].archived, True
            try:
                copy = self._scratch.enter_context(self._folder.scratch_file())
                await self._peers.fetch_archive(self._settings.node(name), copy)
                await asyncio.to_thread(self._check_copy, copy)
                self._copy, self._filled_s = copy, -math.inf
                return copy
            except (aiohttp.ClientError, OSError, sqlite3.Error, ArchiveDamaged) as error:
                _logger.warning("could not copy the archive of %s: %r", name, error)
                if isinstance(error, OSError) and error.errno == errno.ENOSPC:
                    self._too_few_bytes, self._filled_s = free_bytes, time.monotonic()
                    break
            finally:
                if self._copy is None:
                    self._drop_copy()
        return None

    def _check_copy(self, copy: Path) -> None:
        """Also fetches the few segments without which the node could not start."""
        check_archive(copy, whole=True, partial=True)
        make_folder(folder_of(self._folder.archive))
        with contextlib.closing(Archive(copy, REFILL_PATIENCE_S, self._folder.archive)) as archive:
            read_newest(archive)
