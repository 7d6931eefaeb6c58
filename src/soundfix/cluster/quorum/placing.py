"""Which replica should lead etcd. It is a matter of speed alone.

Every write waits for the disk of etcd's leader, and for the event loop of its node, which gathers records.
And if the node that makes the feed fails with it, the takeover can only begin once the election is over, so
that the two stalls add up.
"""

import asyncio
import math
import os
import statistics
import time
from collections import deque
from collections.abc import Mapping
from pathlib import Path
from typing import NoReturn

import msgspec

from soundfix.cluster.processors import processor_times_s
from soundfix.store.log.rest import Rest
from soundfix.store.schema.records import CALIBRATOR, LEADER, SeatName

_PROBE_FILE = "disk-probe"
_PROBE_EVERY_S = 0.5
_RESTING_PROBE_EVERY_S = 600.0  # Each probe wears the disk by a page.
# Their median is moved by a slow spell of two seconds, and not by one slow write.
_PROBES = 7
# A disk is slow if it takes this many times as long as the best, and enough to matter to an acknowledgement.
_SLOW_RATIO = 3.0
_SLOW_S = 0.010
# An event loop is slow if it pauses for as long, and so many times as long as the median replica's. Gathering
# makes any loop a little slower.
_SLOW_LOOP_RATIO = 2.0
_SLOWEST_LOOP_RATIO = 3.0  # Most replicas may be slow, so the limit also follows the best one's.
# A machine is slow if its host takes so much more of its time than the best one's does, over this long.
_STOLEN_SHARE, _STOLEN_OVER_S = 0.12, 5.0
# Stands for a write that was refused.
_LONGEST_S = 60.0


class Burden(msgspec.Struct, frozen=True):
    """What speaks against a replica."""

    sync_s: float
    """How long its disk has lately taken to make a write durable."""
    seats: list[SeatName]
    pause_s: float = 0.0
    lags: bool = False
    """These are its node's `Lag.pause_s` and `Lag.sheds_gateways`."""
    stolen_share: float = 0.0
    """Of its processors' time, lately. etcd waits for that too, which its node's timers hardly show."""


LEAVING = Burden(math.inf, [], math.inf, lags=True, stolen_share=1.0)
"""That of a replica which is about to stop, or whose node is not ready."""


def better_place(own: Burden, others: Mapping[str, Burden]) -> str | None:
    """Returns the replica that should take over from the one that leads, if any."""
    burdens = own, *others.values()
    slow_s = max(_SLOW_S, _SLOW_RATIO * min(burden.sync_s for burden in burdens))
    usual_s, least_s = (
        statistics.median_low(pauses_s := [burden.pause_s for burden in burdens]),
        min(pauses_s),
    )
    slow_loop_s = max(_SLOW_S, min(_SLOW_LOOP_RATIO * usual_s, _SLOW_S + _SLOWEST_LOOP_RATIO * least_s))

    most_stolen = _STOLEN_SHARE + min(burden.stolen_share for burden in burdens)

    def weight(burden: Burden) -> tuple[bool, ...]:
        is_slow = burden.lags or burden.pause_s > slow_loop_s or burden.stolen_share > most_stolen
        return burden.sync_s > slow_s, is_slow, LEADER in burden.seats, CALIBRATOR in burden.seats

    ranks = [(weight(each), each.sync_s + each.pause_s, name) for name, each in others.items()]
    return min(ranks)[-1] if ranks and min(ranks)[0] < weight(own) else None


class StolenTime:
    """What a virtual machine's host has lately taken. It looks only when it is asked."""

    def __init__(self) -> None:
        self._share, self._looked_s, self._stolen_s = 0.0, time.monotonic(), _stolen_s()

    def share(self) -> float:
        """Return the share of all the time, so that a machine with little to do has a small one."""
        if (span_s := time.monotonic() - self._looked_s) > _PROBE_EVERY_S:
            before_s, self._stolen_s, self._looked_s = self._stolen_s, _stolen_s(), self._looked_s + span_s
            gain = 1 - math.exp(-span_s / _STOLEN_OVER_S)
            self._share += gain * (max(self._stolen_s - before_s, 0.0) / span_s - self._share)
        return self._share


def _stolen_s() -> float:
    return statistics.fmean(processor_times_s()["stolen"] or [0.0])


class DiskTimer:
    """Times a small durable write in a folder, again and again."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / _PROBE_FILE
        self._times_s = deque([0.0], maxlen=_PROBES)

    @property
    def sync_s(self) -> float:
        return statistics.median(self._times_s)

    @property
    def working_sync_s(self) -> float:
        """The same, or 0 for a disk that refuses writes, which no patience would help."""
        return self.sync_s if self.sync_s < _LONGEST_S / 2 else 0.0

    @property
    def is_quick(self) -> bool:
        return self.sync_s <= _SLOW_S

    async def run(self, rest: Rest) -> NoReturn:
        while True:
            self._times_s.append(took_s := await asyncio.to_thread(self._probe))
            # A probe's own time counts as part of the gap, or the slower a disk, the later that would show.
            gap_s = _PROBE_EVERY_S - took_s if took_s < _LONGEST_S else _PROBE_EVERY_S
            await rest.sleep(max(gap_s, 0.0), _RESTING_PROBE_EVERY_S)

    def _probe(self) -> float:
        started_s = time.monotonic()
        try:
            # It is overwritten in place, as etcd's log is, so that no metadata need be synced with it.
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
                file.write(b".")
                os.fdatasync(file)
        except OSError:
            return _LONGEST_S
        return time.monotonic() - started_s
