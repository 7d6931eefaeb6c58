"""Finds a split from before the ledger kept a digest, which may have left both sides with equal counts.

Release 0.6.0 could split only a site that had deleted reports. On such a site, each node that has all of
history reads it once, and shares through the log a checksum of each day's reports and their ids. Retention
deletes whole days, so sums that were made at different times can still be compared.
"""

import asyncio
import contextlib
import zlib
from collections.abc import Callable

import msgspec
import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.agreement import Agreement
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.writes import SERVICE_ITSELF, Change, write, write_once
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.settings import VALUE_PREFIX
from soundfix.store.schema.retention import horizon_of
from soundfix.store.segments.directory import DAY_S

ROUND_VALUE = "day-sums"
"""Names the id below which all nodes sum the reports. Writing it again makes them begin anew."""

_STOP_KEY = VALUE_PREFIX + ROUND_VALUE
_STEP_REPORTS = 2**16
_LOOK_EVERY_S, _RESTING_LOOK_EVERY_S = 2.0, 60.0

Sums = dict[int, int]


class _Shared(msgspec.Struct, frozen=True):
    round: tuple[int, int]
    """Sums from before a restore, or before a split was mended, may describe what no node has any more."""
    is_replica: bool
    sums: Sums


class DaySums:
    """One service's. If its sums lose to other nodes', it tells the `Agreement`."""

    def __init__(
        self,
        name: str,
        nodes: Callable[[], list[str]],
        num_replicas: int,
        replica: Replica,
        agreement: Agreement,
    ) -> None:
        self._name, self._nodes, self._num_replicas = name, nodes, num_replicas
        self._replica, self._ledger, self._agreement = replica, replica.ledger, agreement

    async def run(self, may_read: Callable[[], bool]) -> None:
        """Work until this node is outvoted."""
        shared = settled = None  # Sums from an earlier run may be those of an archive that has been replaced.
        while self._num_replicas > 1 and not self._agreement.outvoted_by:
            await self._replica.rest.sleep(_LOOK_EVERY_S, _RESTING_LOOK_EVERY_S)
            if settled == self._round() or not (horizon_of(self._ledger.settings).report_id and may_read()):
                continue
            await write_once(
                self._replica, _STOP_KEY, msgspec.msgpack.encode(self._ledger.state.next_report_id)
            )
            if self._name in (winners := self._winners()):
                settled = self._round()
            elif shared != (present := self._round()):
                await self._share(_Shared(present, self._agreement.is_replica(), await self._read_sums()))
                shared = present
            elif winners:
                self._agreement.yield_to(winners)

    def _round(self) -> tuple[int, int]:
        return self._ledger.setting(_STOP_KEY).version, self._ledger.state.floor_cursor

    async def _read_sums(self) -> Sums:
        ledger, archiver, sums = self._ledger, self._replica.archiver, Sums()
        await archiver.flush()
        stop_id = msgspec.msgpack.decode(ledger.setting(_STOP_KEY).value or b"", type=int)
        for first_id in range(horizon_of(ledger.settings).report_id, stop_id, _STEP_REPORTS):
            sums = await archiver.search(add_to_sums, sums, first_id, min(first_id + _STEP_REPORTS, stop_id))
        return sums

    async def _share(self, shared: _Shared) -> None:
        value = msgspec.msgpack.encode(shared)
        while self._ledger.setting(key := f"{_STOP_KEY}/{self._name}").value != value:
            with contextlib.suppress(Unavailable):
                await write(self._replica, SERVICE_ITSELF, lambda: Change(key, value))
                return
            await asyncio.sleep(_LOOK_EVERY_S)

    def _winners(self) -> set[str]:
        """Return the nodes that agree with most replicas. If all are heard and none do, the first counts."""
        values = {name: self._ledger.setting(f"{_STOP_KEY}/{name}").value for name in sorted(self._nodes())}
        shared = {
            name: msgspec.msgpack.decode(value, type=_Shared) for name, value in values.items() if value
        }
        shared = {name: each for name, each in shared.items() if each.round == self._round()}
        replicas = [name for name, each in shared.items() if each.is_replica]
        sides = [
            {name for name, each in shared.items() if self._agree(each.sums, shared[replica].sums)}
            for replica in replicas
        ]
        most = [side for side in sides if len(side.intersection(replicas)) > self._num_replicas // 2]
        return (most or sides)[0] if most or len(replicas) >= self._num_replicas else set()

    def _agree(self, one: Sums, other: Sums) -> bool:
        first_day = horizon_of(self._ledger.settings).time_s // DAY_S
        return all(one.get(day) == other.get(day) for day in {*one, *other} if day >= first_day)


def add_to_sums(archive: Archive, sums: Sums, first_id: int, stop_id: int) -> Sums:
    """Return the running checksums, by day of receipt, once they have taken in these reports."""
    rows, names, sums = archive.reports_by_id(first_id, stop_id), archive.array_names(), dict(sums)
    # The two sides of a split may have numbered their arrays differently.
    arrays, places = np.unique(rows["array"], return_inverse=True)
    named = np.array([zlib.crc32(names[array].encode()) for array in arrays.tolist()])[places]
    columns = rows["id"], named, rows["boot"], rows["seq"], rows["array_time_s"].view(np.int64)
    identities, days = np.column_stack(columns).astype("<i8"), (rows["received_s"] // DAY_S).astype(int)
    for day in np.unique(days).tolist():
        sums[day] = zlib.crc32(identities[days == day].tobytes(), sums.get(day, 0))
    return sums
