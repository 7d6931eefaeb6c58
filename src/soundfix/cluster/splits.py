"""What a node does about a history that differs from the other nodes', though it followed the same log.

It takes a copy of theirs, and sets its own archive aside. That may have the only copy of reports which it
acknowledged, so it then gives the site every report that the site lacks. Until that is done it shows a fault.
"""

import asyncio
import logging
import sqlite3
from pathlib import Path

from soundfix.cluster.errors import RETRY_AFTER_S, Overloaded, Unavailable
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import differing_archives, write_durably
from soundfix.cluster.giving_back import give_back
from soundfix.cluster.service import Service
from soundfix.cluster.serving.day_sums import ROUND_VALUE
from soundfix.cluster.serving.historian import CLIENT_PATIENCE_S
from soundfix.cluster.serving.intake import MAX_REQUEST_REPORTS
from soundfix.cluster.tasks import running
from soundfix.store.blocks import ArchiveDamaged
from soundfix.store.lacking import lacking_reports, unshared_ids

_DONE_FILE = "given-back"
_LOOK_EVERY_S = 1.0
_RETRY_S = 60.0

_logger = logging.getLogger(__name__)


class Splits:
    """One node's. Its work goes on after a restart, since the folder shows what is left to do."""

    def __init__(self, folder: NodeFolder) -> None:
        self._folder = folder
        self._wait_s = 0.0
        self.fault: str | None = None

    async def run(self, service: Service) -> None:
        """Work beside one service, until it is outvoted."""
        async with running(self._give_all_back(service)):
            while not service.agreement.outvoted_by:
                await service.rest.sleep(_LOOK_EVERY_S, _RETRY_S)
        # If each copy soon differed too, the archives that are set aside would otherwise fill the disk.
        await asyncio.sleep(self._wait_s)
        self._wait_s = 2 * self._wait_s + _RETRY_S
        self._folder.note_split(service.agreement.outvoted_by)

    async def _give_all_back(self, service: Service) -> None:
        for path in differing_archives(self._folder.path):
            self.fault = fault = f"its history differed, and it has yet to give back the reports in {path}"
            while not (done := path.with_name(_DONE_FILE)).exists():
                try:
                    count = await self._give_back(service, path)
                    await asyncio.to_thread(write_durably, done, b"")
                    _logger.warning("gave the site %d reports that only %s had", count, path)
                except (OSError, sqlite3.Error, ArchiveDamaged) as error:
                    self.fault = f"{fault}: {error}"
                    await asyncio.sleep(_RETRY_S)
        self.fault = None

    async def _give_back(self, service: Service, path: Path) -> int:
        steps, count = (
            await asyncio.to_thread(unshared_ids, path, self._folder.archive, MAX_REQUEST_REPORTS),
            0,
        )
        while True:
            try:
                while steps:
                    count += await self._submit(service, path, steps[0])
                    del steps[0]
                await service.barrier()
                if value := service.known_values(ROUND_VALUE).get(ROUND_VALUE):
                    await service.share_value(ROUND_VALUE, value)
                return count
            except (Unavailable, Overloaded):
                await asyncio.sleep(RETRY_AFTER_S)

    async def _submit(self, service: Service, path: Path, ids: range) -> int:
        await service.until_archived()
        lacking = await asyncio.to_thread(lacking_reports, path, ids, self._folder.archive, CLIENT_PATIENCE_S)
        await give_back(service, lacking)
        return len(lacking)
