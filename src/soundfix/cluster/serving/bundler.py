"""A node's records on their way into the log, several to an entry.

An entry costs every node and every etcd member about the same however little it holds. So a record that
is not urgent waits until a short gap has passed since the last entry, and those that come meanwhile join it.
"""

import asyncio
import math
import time
from collections.abc import Callable

from soundfix.cluster.errors import Unavailable
from soundfix.store.log import Log
from soundfix.store.records import PART_BYTES, encode_entry

GAP_S = 0.010

OnFailure = Callable[[Unavailable], None]


class Bundler:
    """Appends. Whether a record landed is learnt from following the log, and not from here."""

    def __init__(self, log: Log, gap_s: float) -> None:
        self._log = log
        self._gap_s = gap_s
        self._waiting: list[tuple[bytes, OnFailure | None]] = []
        self._size = 0
        self._sent_s = -math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._appends: set[asyncio.Task[None]] = set()

    def put(self, record: bytes, on_failure: OnFailure | None = None, *, urgent: bool = False) -> None:
        """Send an encoded record, now or within the gap."""
        if self._waiting and self._size + len(record) > PART_BYTES:
            self._send()
        self._waiting.append((record, on_failure))
        self._size += len(record)
        wait_s = self._sent_s + self._gap_s - time.monotonic()
        if urgent or wait_s <= 0:
            self._send()
        elif self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(wait_s, self._send)

    def close(self) -> None:
        """Give up whatever is still on its way."""
        for pending in (self._timer, *self._appends):
            if pending is not None:
                pending.cancel()

    def _send(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        append = asyncio.create_task(self._append(self._waiting))
        self._appends.add(append)
        append.add_done_callback(self._appends.discard)
        self._waiting, self._size, self._timer, self._sent_s = [], 0, None, time.monotonic()

    async def _append(self, records: list[tuple[bytes, OnFailure | None]]) -> None:
        try:
            await self._log.append(encode_entry([record for record, _ in records]))
        except Unavailable as error:
            for _, on_failure in records:
                if on_failure is not None:
                    on_failure(error)
