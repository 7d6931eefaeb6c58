"""What a node does about a history that differs from the other nodes', though it followed the same log.

It takes a copy of theirs, and sets its own archive aside. That may have the only copy of reports which it
acknowledged, so it then gives the site every report that the site lacks. Until that is done it shows a fault.
It does the same with a history that a recovery has replaced, and also gives back what people changed there.
"""

import asyncio
import functools
import logging
from pathlib import Path

from soundfix.cluster.backup.stopped import read_survivors
from soundfix.cluster.errors import RETRY_AFTER_S, Overloaded, Unavailable
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import differing_archives, replaced_archives, write_durably
from soundfix.cluster.giving_back import take_parcel
from soundfix.cluster.handover import Handover, differing_steps, replaced_steps
from soundfix.cluster.replaced_changes import PendingChanges
from soundfix.cluster.replaced_histories import DONE_FILE, UNREADABLE, owed_archives
from soundfix.cluster.service import Service
from soundfix.cluster.serving.day_sums import ROUND_VALUE
from soundfix.cluster.tasks import keep_running, running
from soundfix.store.schema.blocks import ArchiveDamaged

_GIVEN = "gave the site %d reports and changes that only %s had"
_LOOK_EVERY_S = 1.0
_RETRY_S = 60.0

_logger = logging.getLogger(__name__)


class Splits:
    """One node's. Its work goes on after a restart, since the folder shows what is left to do."""

    def __init__(self, folder: NodeFolder) -> None:
        self._folder = folder
        self._wait_s = 0.0
        self._owing: str | None = None
        self._pending = PendingChanges(folder.archive)

    @property
    def fault(self) -> str | None:
        return self._owing or self._pending.fault()

    async def run(self, service: Service) -> None:
        """Work beside one service, until it is outvoted."""
        chores = (functools.partial(each, service) for each in (self._give_all_back, self._pending.run))
        async with running(*map(keep_running, chores)):
            while not service.agreement.outvoted_by:
                await service.rest.sleep(_LOOK_EVERY_S, _RETRY_S)
        # If each copy soon differed too, the archives that are set aside would otherwise fill the disk.
        await asyncio.sleep(self._wait_s)
        self._wait_s = 2 * self._wait_s + _RETRY_S
        self._folder.note_split(service.agreement.outvoted_by)

    async def _give_all_back(self, service: Service) -> None:
        folder = self._folder
        differing = [
            path for path in differing_archives(folder.path) if not path.with_name(DONE_FILE).exists()
        ]
        owed, replaced = dict.fromkeys(differing, "differed"), {}
        if any(not path.with_name(DONE_FILE).exists() for path in replaced_archives(folder.path)):
            while not (service.ready and folder.site):
                await asyncio.sleep(_LOOK_EVERY_S)
            replaced = await asyncio.to_thread(
                owed_archives, folder.path, folder.site, dict(service.settings)
            )
            owed |= dict.fromkeys(replaced, "was replaced")
        while owed:
            for path, cause in list(owed.items()):
                self._owing = f"its history {cause}, and it has yet to give back the reports in {path}"
                try:
                    count = await self._give_back(service, path, replaced.get(path))
                    await asyncio.to_thread(write_durably, path.with_name(DONE_FILE), b"")
                    _logger.log(logging.WARNING if count else logging.INFO, _GIVEN, count, path)
                    del owed[path]
                except UNREADABLE as error:
                    self._owing += f": {error}"
            await asyncio.sleep(_RETRY_S * bool(owed))
            owed = {path: cause for path, cause in owed.items() if path.exists()}
        self._owing = None

    async def _give_back(self, service: Service, path: Path, since_s: float | None) -> int:
        """Only a replaced history has a `since_s`. Damage is raised once all that can be read is given."""
        archive = self._folder.archive
        if since_s is None:
            handover = Handover(differing_steps(path, archive, dict(service.settings)))
        elif histories := await asyncio.to_thread(read_survivors, [path.parent]):
            handover = Handover(replaced_steps(histories[0], archive, since_s))
        else:
            raise ArchiveDamaged("it can no longer be read")
        while True:
            try:
                await handover.finish(functools.partial(take_parcel, service, archive))
                if handover.damage:
                    raise handover.damage
                await service.barrier()
                if since_s is None and (value := service.known_values(ROUND_VALUE).get(ROUND_VALUE)):
                    await service.share_value(ROUND_VALUE, value)
                return handover.count
            except (Unavailable, Overloaded):
                await asyncio.sleep(RETRY_AFTER_S)
