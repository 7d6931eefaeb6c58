"""A node's records on their way into the log, several to an entry.

An entry costs every node and every etcd member about the same however little it holds. So a record waits
until a short gap has passed since the last entry, and those that come meanwhile join it.

The gap follows the log's speed. It lasts until the lines that one entry causes are likely to be here, so that
they take the next reports along, and neither waits in etcd behind an entry that has only just left.
"""

import asyncio
import math
import statistics
import time
from collections import deque
from collections.abc import Callable

from soundfix.cluster.errors import Unavailable
from soundfix.store.log.interface import Log
from soundfix.store.schema.records import (
    Beat,
    DistrictPart,
    Feed,
    PackedReports,
    Record,
    encode_entry,
    kind_of,
)

# The gap in appends' usual times: one for the entry itself, and the rest for locating and the way here.
_APPENDS_PER_GAP = 2.3
# A shorter gap costs more CPU than its time is worth, and a longer one uses up an acknowledgement's 25 ms.
GAP_BOUNDS_S = (0.010, 0.018)
# How much of the gap each kind of record waits. The other kinds are rare, and go at once.
_SHARES: dict[type[Record], float] = {PackedReports: 1.0, Beat: 1.0, DistrictPart: 1.0, Feed: 0.5}
_APPENDS_TIMED = 15
# A large site always has lines waiting, so the gap alone would give it twice as many entries. They are
# this far apart, which is little beside its other waits. A slower log's are nearer in proportion.
BUSY_SPACING_S = 0.025
_BUSY_BYTES_PER_S = 250_000  # About 6,000 arrays at their peak.
RATE_MEMORY_S = 2.0
# Entries leave early rather than pass this on average, since each etcd member keeps its last 6,000 in memory.
# One may have a share of what earlier ones have left unused, so a large record seldom costs another entry.
_ENTRY_BYTES, _LARGEST_ENTRY_BYTES, _UNUSED_SHARE = 100_000, 250_000, 1 / 16
# Whenever the log stalls, all nodes give up relaying, and append for themselves. Every node must then apply
# all their entries. So each spaces its own further by this much for each node beyond the first few.
_DETOUR_SPACING_S = 0.005
_FEW_NODES = 5
# All of a site's districts together write no faster than this. After a new plan each writes a whole map.
_VERSIONS_BYTES_PER_S = 6e6

OnFailure = Callable[[Unavailable], None]


def spacing_s(bytes_per_s: float) -> float:
    """Return how far apart the entries of a log are, at least, that grows so fast."""
    return BUSY_SPACING_S * min(bytes_per_s / _BUSY_BYTES_PER_S, 1.0)


class Bundler:
    """Appends. Whether a record landed is learnt from following the log, and not from here."""

    def __init__(self, log: Log, gap_bounds_s: tuple[float, float], num_nodes: int = 1) -> None:
        self.on_append: Callable[[float], None] = lambda _: None
        """Is told how long each entry took."""
        self._log = log
        self._num_nodes = num_nodes
        self._next_turn_s = -math.inf
        self._gap_s = gap_bounds_s[0]
        self._gap_bounds_s = gap_bounds_s
        self._appends_s = deque[float](maxlen=_APPENDS_TIMED)
        self._waiting: list[tuple[bytes, OnFailure | None]] = []
        self._size, self._room = 0, float(_ENTRY_BYTES)
        """Of the next entry."""
        self._bytes_per_s = self._spacing_s = 0.0
        self._sent_s, self._due_s = -math.inf, math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._appends: set[asyncio.Task[None]] = set()

    def put(self, record: bytes, on_failure: OnFailure | None = None, is_detour: bool = False) -> None:
        """Send an encoded record, now or within its gap. It is a detour if another node should gather it."""
        if self._waiting and self._size + len(record) > self._room:
            self._send()
        self._waiting.append((record, on_failure))
        self._size += len(record)
        share = _SHARES.get(kind_of(record), 0.0) if self._gap_s else 0.0
        self._bytes_per_s += bool(share) * len(record) / RATE_MEMORY_S
        detour_s = is_detour * _DETOUR_SPACING_S * (self._num_nodes - _FEW_NODES)
        due_s = self._sent_s + (share and max(share * self._gap_s, self._spacing_s, detour_s))
        if (wait_s := due_s - time.monotonic()) <= 0:
            self._send()
        elif due_s < self._due_s:
            self._cancel_timer()
            self._due_s, self._timer = due_s, asyncio.get_running_loop().call_later(wait_s, self._send)

    async def until_turn(self, num_bytes: int) -> None:
        """Return once this node may write a piece of a district's version, by whichever way."""
        wait_s = max(self._next_turn_s - time.monotonic(), 0.0)
        self._next_turn_s = time.monotonic() + wait_s + num_bytes * self._num_nodes / _VERSIONS_BYTES_PER_S
        await asyncio.sleep(wait_s)

    def close(self) -> None:
        """Give up whatever is still on its way."""
        self._cancel_timer()
        for append in self._appends:
            append.cancel()

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._due_s, self._timer = math.inf, None

    def _send(self) -> None:
        self._cancel_timer()
        append = asyncio.create_task(self._append(self._waiting))
        self._appends.add(append)
        append.add_done_callback(self._appends.discard)
        self._bytes_per_s *= math.exp((self._sent_s - time.monotonic()) / RATE_MEMORY_S)
        self._spacing_s = spacing_s(self._bytes_per_s)
        room = self._room + _UNUSED_SHARE * (_ENTRY_BYTES - self._size)
        self._room = min(max(room, _ENTRY_BYTES), _LARGEST_ENTRY_BYTES)
        self._waiting, self._size, self._sent_s = [], 0, time.monotonic()

    async def _append(self, records: list[tuple[bytes, OnFailure | None]]) -> None:
        began_s = time.monotonic()
        try:
            await self._log.append(encode_entry([record for record, _ in records]))
        except Unavailable as error:
            for _, on_failure in records:
                if on_failure is not None:
                    on_failure(error)
            return
        self._appends_s.append(time.monotonic() - began_s)
        self.on_append(self._appends_s[-1])
        shortest_s, longest_s = self._gap_bounds_s
        self._gap_s = min(max(_APPENDS_PER_GAP * statistics.median(self._appends_s), shortest_s), longest_s)
