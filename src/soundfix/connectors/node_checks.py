"""What only a node itself can see going wrong: its disk, certificates, brokers, backups, processes and feed.

Each node shares what it finds through the log, so that any node can tell the operator.
"""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from soundfix.cluster.backup.backups import BACKUP_MARK_FILE
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.files.tls import lifetime_s, server_context
from soundfix.cluster.service import Service
from soundfix.connectors.ages import BEHIND_S, rough_age
from soundfix.formats.times import format_time
from soundfix.model.errors import InputError

PREFIX = "checks/"
"""With a node's name, the value that holds its `Findings`."""
_BROKER = "broker/"
_CHECK_EVERY_S = 10.0
_LEAST_FREE_BYTES = 2 << 30  # This much must be free, and a share of the archive's size besides:
_LEAST_FREE_SHARE = 0.25  # at a steady rate, that lasts a quarter of the site's age.
# Automatic renewal comes with a third of the life left, so a certificate with less than this has missed it.
_LAST_SHARE_OF_LIFE = 0.2
_CRASH_SHOWN_S = 86_400.0  # A process is restarted at once, but somebody should still read why it ended.
_MOST_WARNING_S = 30 * 86_400.0

_logger = logging.getLogger(__name__)


class Findings(msgspec.Struct):
    """One node's. Nothing in it changes from one check to the next unless a problem does."""

    since_s: float
    """When the node first checked."""
    backup_s: float = 0.0
    """When it was last backed up, if ever."""
    problems: dict[str, str] = {}
    """Each in words, by a key that is the same for as long as it lasts."""
    crashes: dict[str, float] = {}
    """As in `Metrics`. They are kept here so that a restart of the node does not hide them."""


class NodeChecks:
    """`silent_brokers` gives the names of those that the node is not subscribed to."""

    def __init__(
        self, settings: Settings, node: NodeSettings, silent_brokers: Callable[[], list[str]]
    ) -> None:
        self._settings, self._node, self._silent_brokers = settings, node, silent_brokers

    async def keep_checking(self, service: Service, oldest_stream_s: Callable[[], float]) -> None:
        """Work until cancelled. `oldest_stream_s` gives how far behind the node has left a feed stream."""
        while True:
            await asyncio.sleep(_CHECK_EVERY_S)
            with contextlib.suppress(Unavailable):
                if service.ready:
                    await self._share(service, oldest_stream_s())

    async def _share(self, service: Service, stream_s: float) -> None:
        key = PREFIX + service.name
        value = service.known_values(key).get(key)
        old = msgspec.msgpack.decode(value, type=Findings) if value else Findings(service.now_s())
        backup_s, problems = await asyncio.to_thread(self._check)
        for name in self._silent_brokers():
            problems[_BROKER + name] = f"{service.name} is not connected to the broker {name}"
        if stream_s >= BEHIND_S:
            problems["streams"] = (
                f"Feed clients of {service.name} are behind: the oldest has waited over "
                f"{rough_age(stream_s)} for its lines. Spread them over more nodes, or narrow their filters"
            )
        crashes = {
            worker: last
            for worker, last in (old.crashes | service.crashes).items()
            if last > time.time() - _CRASH_SHOWN_S
        }
        for worker, time_s in crashes.items():
            problems[f"crash/{worker}"] = (
                f"The {worker} on {service.name} crashed at {format_time(time_s)}: read its log"
            )
        for text in set(problems.values()).difference(old.problems.values()):
            _logger.warning("%s", text)
        if (
            new := msgspec.msgpack.encode(
                Findings(old.since_s, max(backup_s, old.backup_s), problems, crashes)
            )
        ) != value:
            await service.share_value(key, new)

    def _check(self) -> tuple[float, dict[str, str]]:
        """Return when the node was last backed up, and its problems."""
        settings, name, folder = self._settings, self._node.name, self._node.dir
        problems, mark, http, backup_s = {}, folder / BACKUP_MARK_FILE, settings.http, 0.0
        try:
            backup_s = mark.stat().st_mtime if mark.exists() else 0.0
            least_bytes = _LEAST_FREE_BYTES + _LEAST_FREE_SHARE * (folder / ARCHIVE_FILE).stat().st_size
            if shutil.disk_usage(folder).free < least_bytes:
                problems["disk"] = f"The disk of {name} has less than {least_bytes / 2**30:.0f} GiB free"
        except OSError as error:  # This must not hide the other problems.
            problems["folder"] = f"{name} cannot read its archive's folder: {error}"
        servers = (*settings.mqtt, *settings.alerts)
        authorities = [each.ca for each in servers]
        for path in filter(None, (http.certificate, *(each.certificate for each in servers), *authorities)):
            if cause := _fault_of(path, path in authorities):
                problems[f"certificate/{path.name}"] = f"The certificate {path.name} on {name} {cause}"
        try:
            if http.certificate:
                server_context(http.certificate, http.key)
        except InputError as error:
            problems["https"] = f"{name} still serves an earlier certificate, since it {error}"
        return backup_s, problems


def findings_of(service: Service) -> dict[str, Findings]:
    """Return them by node."""
    return {
        key.removeprefix(PREFIX): msgspec.msgpack.decode(value, type=Findings)
        for key, value in service.known_values(PREFIX).items()
    }


def unheard_brokers(service: Service) -> list[str]:
    """Return those that no running node is connected to."""
    findings = findings_of(service)
    running = [node.name for node in service.health() if node.alive or node.name == service.name]
    keys = [{*findings[name].problems} for name in running if name in findings]
    common = set.intersection(*keys) if keys else ()
    return sorted(key.removeprefix(_BROKER) for key in common if key.startswith(_BROKER))


def nodes_without(service: Service, broker: str) -> set[str]:
    """Return those that were not connected to a broker when they last checked."""
    return {name for name, each in findings_of(service).items() if _BROKER + broker in each.problems}


def _fault_of(certificate: Path, is_bundle: bool) -> str | None:
    try:
        start_s, end_s = lifetime_s(certificate, is_bundle)
    except (OSError, ValueError):
        return "cannot be read"
    is_ending = end_s - time.time() < min(_LAST_SHARE_OF_LIFE * (end_s - start_s), _MOST_WARNING_S)
    return f"is valid only until {format_time(end_s)}" if is_ending else None
