"""How often a node passes the log's news on to its cores and its clients.

Doing so costs about the same however little news there is. Usually it follows each entry at once. But the
largest site's entries fill up and leave early, and a node that is behind applies many in a row. Then it is
done only about as often as a busy site's entries are meant to come, so a node that is behind gains time.

Making a record of reports costs much the same however few it has, too. Where a busy site's writes are slow,
which mostly means that its machines are full, both are done only a few times in each round trip.
"""

import asyncio
import math
import time
from collections.abc import Callable
from typing import NoReturn

from soundfix.cluster.serving.bundler import BUSY_SPACING_S, RATE_MEMORY_S, spacing_s
from soundfix.cluster.serving.rates import Rate

_LEAST_GAP = 0.6  # Of the spacing. Entries that left evenly do not come quite so.
# With so many turns in a round trip, the wait for the next is a sixth of it on average.
_TURNS_A_ROUND_TRIP = 3
_LONGEST_GAP_S = 0.06


class Cadence:
    """`tellers` are called after every entry, or soon after it."""

    def __init__(self) -> None:
        self.tellers: list[Callable[[], None]] = []
        self.is_spaced = False
        """Whether the log's entries are kept apart at all. A single node's are not."""
        self.spacing_s = 0.0
        """How far apart they are kept, at the site's present load."""
        self.least_gap_s = 0.0
        """How far apart the node's own turns should be."""
        self._bytes = Rate(RATE_MEMORY_S)
        self._told_s = -math.inf
        self._is_owed = asyncio.Event()

    def note_entry(self, num_bytes: int, round_trip_s: float = 0.0) -> None:
        """Take note of an entry that has just been applied, and of how long writes have lately taken."""
        self._bytes.add(num_bytes)
        self.spacing_s = self.is_spaced * spacing_s(self._bytes.hz)
        slow_gap_s = min(round_trip_s / _TURNS_A_ROUND_TRIP, _LONGEST_GAP_S)
        self.least_gap_s = self.spacing_s * max(_LEAST_GAP, slow_gap_s / BUSY_SPACING_S)
        if time.monotonic() >= self._told_s + self.least_gap_s:
            self._tell()
        else:
            self._is_owed.set()

    async def run(self) -> NoReturn:
        """Pass on the news that no later entry does, until cancelled."""
        while True:
            await self._is_owed.wait()
            told_s = self._told_s
            await asyncio.sleep(
                told_s + self.least_gap_s + (1 - _LEAST_GAP) * self.spacing_s - time.monotonic()
            )
            if self._is_owed.is_set() and told_s == self._told_s:
                self._tell()

    def _tell(self) -> None:
        self._told_s = time.monotonic()
        self._is_owed.clear()
        for tell in self.tellers:
            tell()
