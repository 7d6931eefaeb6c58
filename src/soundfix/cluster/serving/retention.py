"""Sets how long reports are kept, and on the leader's node writes the records that delete the older ones.

A marked incident's reports are first copied to settings of their own. The deletion counts only if no mark has
come since it was planned, and the limit is still the same. Otherwise it is planned again.
"""

import asyncio
import contextlib
import logging
import math
import sqlite3
import zlib
from collections.abc import Callable
from typing import NoReturn

import msgspec

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.writes import Caller, Change, write, write_once
from soundfix.formats.times import format_time
from soundfix.store.archive.growth import Room, measure_room
from soundfix.store.ledger.marks import MARK_PREFIX, marked_incidents
from soundfix.store.queries.deletion import plan_deletion
from soundfix.store.schema.blocks import ArchiveDamaged, pack_table
from soundfix.store.schema.records import GuardedPut
from soundfix.store.schema.retention import (
    DAYS_KEY,
    DELETED_EPOCHS_PREFIX,
    DELETED_VERSIONS_PREFIX,
    HORIZON_KEY,
    KEPT_PREFIX,
    SEEN_PREFIX,
    SET_PREFIX,
    Horizon,
    days_of,
    horizon_of,
)
from soundfix.store.segments.directory import DAY_S
from soundfix.store.segments.reports import CHUNK_REPORTS

_LOOK_EVERY_S = 60.0  # Also the time in which an admin can take back a mistyped limit.
_MEASURE_EVERY_S = 60.0
_FEW_DAYS = 14  # A disk that will be full sooner is a fault. A crew may need so long to reach the machine.
_SURE_AFTER_S = 3600.0  # A node shows that fault only once it has been so for this long, as a backlog passes.

_encode = msgspec.msgpack.encode
_logger = logging.getLogger(__name__)


class Retention:
    """Every coroutine may raise `Unavailable`."""

    def __init__(self, replica: Replica, metrics: Metrics, now_s: Callable[[], float]) -> None:
        self._replica, self._ledger, self._now_s = replica, replica.ledger, now_s
        self._room = Room(archive_bytes=0, free_bytes=0, bytes_a_day=0, days_until_full=None)
        self._short_s = 0.0
        metrics.gauge("archive_bytes", "The size of the whole archive", lambda: self._room.archive_bytes)
        metrics.gauge("disk_days_left", "Days until this node's disk is full", self._days_left)

    @property
    def days(self) -> int | None:
        """The limit. None keeps everything."""
        return days_of(self._ledger.settings)

    @property
    def horizon(self) -> Horizon:
        """How much has been deleted."""
        return horizon_of(self._ledger.settings)

    def fault(self) -> str | None:
        """Return a warning if the disk will soon be full."""
        if self._short_s < _SURE_AFTER_S:
            return None
        return f"its disk will be full in {self._days_left():.0f} days: see `soundfix retention`"

    async def room(self) -> Room:
        """Return the outlook for this node's disk."""
        self._room = await self._replica.archiver.read(measure_room, self.days, slow=True)
        return self._room

    async def limit(self, days: int | None, caller: Caller) -> None:
        """Set the limit."""
        value = None if days is None else _encode(days)

        def decide() -> Change | str:
            when = {f"{SET_PREFIX}{self._ledger.next_version(DAYS_KEY)}": _encode(self._now_s())}
            return DAYS_KEY if self.days == days else Change(DAYS_KEY, value, beside=when)

        await write(self._replica, caller, decide)

    async def keep_measuring(self) -> NoReturn:
        """Keep the metrics and the fault up to date."""
        while True:
            with contextlib.suppress(Unavailable):
                await self.room()
            self._short_s = (self._short_s + _MEASURE_EVERY_S) * (self._days_left() < _FEW_DAYS)
            await asyncio.sleep(_MEASURE_EVERY_S)

    async def keep_deleting(self) -> NoReturn:
        """Delete what is due, whenever a day has passed or the limit has changed."""
        done = None
        while True:
            version = self._ledger.setting(DAYS_KEY).version
            if self.days is not None and (due := (version, self._ledger.state.received_s // DAY_S)) != done:
                try:
                    await self._let_admin_reconsider(version)
                    while await self._delete(version):
                        pass
                    done = due
                except (Unavailable, OSError, sqlite3.Error, ArchiveDamaged) as error:
                    _logger.warning("old reports could not be deleted, and will be later: %s", error)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def _let_admin_reconsider(self, limit_version: int) -> None:
        """The wait's start is in the log, so that neither a new leader nor a restart begins it again."""
        key, now_s = f"{SEEN_PREFIX}{limit_version}", self._now_s()
        await write_once(self._replica, key, _encode(now_s))
        seen_s = msgspec.msgpack.decode(self._ledger.setting(key).value or _encode(now_s), type=float)
        await asyncio.sleep(_LOOK_EVERY_S - min(max(now_s - seen_s, 0.0), _LOOK_EVERY_S))

    def _days_left(self) -> float:
        return math.inf if self._room.days_until_full is None else self._room.days_until_full

    async def _delete(self, limit_version: int) -> bool:
        """Try one deletion, and return whether there may be more to do."""
        replica, ledger = self._replica, self._ledger
        if (days := self.days) is None or ledger.setting(DAYS_KEY).version != limit_version:
            return False
        version, marked = ledger.setting(HORIZON_KEY).version, marked_incidents(ledger.settings)
        counts = {MARK_PREFIX: ledger.num_settings(MARK_PREFIX)}
        await replica.archiver.flush()
        if (deletion := await replica.archiver.chore(plan_deletion, days, marked)) is None:
            return False
        for start in range(0, len(deletion.kept), CHUNK_REPORTS):
            block = pack_table(rows := deletion.kept[start : start + CHUNK_REPORTS])
            await write_once(replica, f"{KEPT_PREFIX}{rows['id'][0]}-{zlib.crc32(block):08x}", block)
        spans = {DELETED_EPOCHS_PREFIX: deletion.epochs, DELETED_VERSIONS_PREFIX: deletion.versions}
        beside = {f"{prefix}{version + 1}": _encode(own) for prefix, own in spans.items() if own}
        guards, value = {DAYS_KEY: limit_version}, _encode(deletion.horizon)
        put = GuardedPut(HORIZON_KEY, version, value, guards=guards, beside=beside, counts=counts)
        if (await replica.commit(put)).taken:
            _logger.info("deleted the reports from before %s", format_time(deletion.horizon.time_s))
        return True
