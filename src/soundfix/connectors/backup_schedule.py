"""Has one node store a backup whenever it is due, in a process of its own at the lowest priority.

The log says whose turn it is. Two nodes may overlap for a moment, which `stored` allows for.
"""

import asyncio
import contextlib
import logging
import secrets
import shutil
from pathlib import Path

import msgspec
from msgspec.structs import replace
from prometheus_client import Gauge

from soundfix.cluster.backup.encryption import CERTIFICATE_PREFIX
from soundfix.cluster.backup.stored import Outcome, store_and_prune
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.origin import TRIAL_KEY
from soundfix.cluster.files.settings import BackupSettings, NodeSettings, Settings
from soundfix.cluster.helpers import Helper
from soundfix.cluster.service import Service
from soundfix.formats.times import format_time

UPLOAD_FOLDER = "backup-upload"
"""In a node's folder. It has the copy of the SQLite file that is being uploaded."""
_KEY = "backups"
_LOOK_EVERY_S = 2.0
_RETRY_S, _SLOWEST_RETRY_S = 30.0, 900.0
_TRIES_PER_NODE = 3  # The fault may be the node's own, such as a full disk.
_LATE_SHARE, _LATE_S = 0.5, 60.0  # A backup may take this share of the interval, and this long besides.
_MOST_IDS = 5000  # They must fit in one value.
_NICENESS = 19

_logger = logging.getLogger(__name__)


class Progress(msgspec.Struct, frozen=True):
    """What the site has done for one history and one place. Times are by the service's clock."""

    scope: str
    node: str
    """Whose turn it is, for as long as that node runs."""
    every_s: float
    since_s: float
    newest_s: float = 0.0
    """The newest stored backup has all that was acknowledged before this."""
    ids: list[str] = []
    """Of the backups that the site has begun and not deleted. It deletes no others."""
    begun_s: float = 0.0
    """When the last of those was begun, if it is not stored yet."""
    failure: str = ""
    num_failures: int = 0
    retry_s: float = 0.0
    last_read: str = ""
    """The piece at which the last `read_back` ended."""
    decay: str = ""
    """The fault that it found."""

    def is_due(self, now_s: float) -> bool:
        """No wait is longer than the interval, so a time further off comes from a clock that was ahead."""
        wait_s = (self.retry_s or self.newest_s + self.every_s) - now_s
        return not 0 < wait_s <= self.every_s + _LATE_S

    def is_overdue(self, now_s: float) -> bool:
        return abs(now_s - (self.newest_s or self.since_s)) > (1 + _LATE_SHARE) * self.every_s + _LATE_S

    def problems(self, now_s: float) -> dict[str, str]:
        """Return each in words, by its key."""
        found = {"backup/failed": self.failure} if self.failure else {}
        if self.decay:
            found["backup/damaged"] = self.decay
        if self.is_overdue(now_s):
            newest = f"the newest is of {format_time(self.newest_s)}" if self.newest_s else "none is stored"
            found["backup/overdue"] = f"The scheduled backup is overdue: {newest}"
        return found


def progress_of(service: Service) -> Progress | None:
    """Return None if the site has no schedule."""
    value = service.known_values(_KEY).get(_KEY)
    return msgspec.msgpack.decode(value, type=Progress) if value else None


class BackupSchedule:
    """One service's part. Make it before the service runs."""

    def __init__(self, service: Service, settings: Settings, node: NodeSettings, site_dir: Path) -> None:
        self._service, self._backups, self._site_dir = service, settings.backups, site_dir
        self._folder = node.dir / UPLOAD_FOLDER
        # Any other node may come to take a replica's place.
        self._nodes = [each.name for each in sorted(settings.nodes, key=lambda each: not each.replica)]
        if not (backups := settings.backups):
            service.while_leading(self._forget)
            return
        is_reader = node.replica and not settings.embedded
        self._certificate = (
            identity_of(settings.keys, node.name).certificate.read_bytes() if is_reader else b""
        )

        def gauge(name: str, meaning: str) -> Gauge:
            return Gauge(f"soundfix_backup_{name}", meaning, registry=service.registry)

        gauge("timestamp_seconds", "When the newest scheduled backup was taken, or 0").set_function(
            lambda: self._progress(backups).newest_s
        )
        gauge("failing", "Whether the last try at a scheduled backup failed, or met damage").set_function(
            lambda: bool((progress := self._progress(backups)).failure or progress.decay)
        )
        gauge("overdue", "Whether the scheduled backup is overdue").set_function(
            lambda: self._progress(backups).is_overdue(service.now_s())
        )

    async def run(self) -> None:
        """Work until cancelled."""
        service = self._service
        while backups := self._backups:
            await asyncio.sleep(_LOOK_EVERY_S)
            if service.ready and service.has_setting(TRIAL_KEY):
                with contextlib.suppress(Unavailable):
                    await self._forget()
                    _logger.warning("this is a trial, so it makes no scheduled backups")
                    return
                continue
            progress = self._progress(backups)
            if service.ready and not progress.begun_s and self._folder.exists():
                await asyncio.to_thread(shutil.rmtree, self._folder, ignore_errors=True)
            with contextlib.suppress(Unavailable):
                await self._share_certificate()
                if service.ready and self._turn(progress) == service.name:
                    has_new_settings = progress != progress_of(service)
                    if has_new_settings or progress.is_due(service.now_s()):
                        await self._try(backups)

    async def _share_certificate(self) -> None:
        """Whichever node makes a backup then encrypts its secrets for this replica too."""
        service, name = self._service, CERTIFICATE_PREFIX + self._service.name
        if self._certificate and service.ready and service.known_values(name).get(name) != self._certificate:
            await service.share_value(name, self._certificate)

    async def _forget(self) -> None:
        if progress_of(self._service):
            await self._service.put_value(_KEY, None)

    def _progress(self, backups: BackupSettings) -> Progress:
        service, every_s = self._service, 3600 * backups.every_hours
        scope = f"{service.floor_cursor} {backups.endpoint} {backups.to}"
        if (progress := progress_of(service)) and progress.scope == scope:
            return replace(progress, every_s=every_s)
        return Progress(scope, self._nodes[0], every_s, service.now_s())

    def _turn(self, progress: Progress) -> str | None:
        """A node with a fault is asked last, but it is asked: a backup may be needed most then."""
        health = {each.name: each for each in self._service.health() if each.alive}
        running = [name for name in self._from(progress.node) if name in health]
        return min(running, key=lambda name: not health[name].ready, default=None)

    def _from(self, name: str) -> list[str]:
        first = self._nodes.index(name) if name in self._nodes else 0
        return self._nodes[first:] + self._nodes[:first]

    async def _share(self, progress: Progress) -> None:
        await self._service.share_value(_KEY, msgspec.msgpack.encode(progress))

    async def _try(self, backups: BackupSettings) -> None:
        service, seen = self._service, progress_of(self._service)
        await service.barrier()  # A node that was paused must not undo what another has done since.
        if progress_of(service) != seen:
            return
        progress = replace(self._progress(backups), node=service.name)
        if not progress.begun_s:
            ids = [*progress.ids[-_MOST_IDS:], secrets.token_hex(4)]
            progress = replace(progress, ids=ids, begun_s=service.now_s())
        await self._share(progress)
        task = backups, self._site_dir, service.name, self._folder, progress.ids, progress.last_read
        helper = Helper(store_and_prune, *task, niceness=_NICENESS)
        try:
            while not helper.pipe.poll():
                await asyncio.sleep(_LOOK_EVERY_S / 4)
                if progress_of(service) != progress:
                    return
            stored, ids, cause, read_back = helper.pipe.recv()
        except (EOFError, OSError):
            stored, ids, cause, read_back = Outcome(None, progress.ids, "its process ended")
        finally:
            helper.process.kill()
            await asyncio.to_thread(helper.close)
        await service.barrier()
        if progress_of(service) != progress:
            return
        if stored:
            _logger.info("stored the backup %s", stored)
            progress = replace(progress, ids=ids, newest_s=progress.begun_s, begun_s=0.0)
            progress = replace(progress, failure="", num_failures=0, retry_s=0.0)
        if read_back:
            progress = replace(progress, last_read=read_back.last, decay=read_back.fault)
            if read_back.fault:
                _logger.error("%s", read_back.fault)
        if cause and stored:
            progress = replace(progress, failure=f"Old backups cannot be deleted: {cause}")
        elif cause:
            count = progress.num_failures + 1
            progress = replace(
                progress,
                failure=f"The scheduled backup failed on {service.name}: {cause}",
                num_failures=count,
                retry_s=service.now_s() + min(count * _RETRY_S, _SLOWEST_RETRY_S, progress.every_s),
                node=(self._from(service.name) * 2)[count % _TRIES_PER_NODE == 0],
            )
        if cause:
            _logger.warning("%s", progress.failure)
        await self._share(progress)
