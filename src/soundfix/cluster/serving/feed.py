"""The committed feed on one node: handed to listeners as it comes, and read from a cursor."""

import asyncio
import math
import re
from collections.abc import Callable, Sequence
from typing import Any, Protocol, TypeVar
from weakref import WeakValueDictionary

import numpy as np
from cachetools import LRUCache

from soundfix.cluster.errors import CursorGone, Unavailable
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.feed.packed.layout import STATUSES
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Ints
from soundfix.model.ids import number_of
from soundfix.model.location import RegionState
from soundfix.store.feed.stretch import Stretch, unpack
from soundfix.store.ledger.machine import Outcome
from soundfix.store.ledger.settings import TOKEN_PREFIX
from soundfix.store.queries.event_index import lines_of_events
from soundfix.store.queries.events import lines_with_earlier, revisions_of
from soundfix.store.queries.types import Line
from soundfix.store.schema.records import Put, Record
from soundfix.store.segments.files import SegmentAwaited

# Lines stay until both limits are passed, so that a late report's revision finds the earlier ones here, and a
# client that has lost its node finds all that it missed. The largest site's take 110 MB.
_RECENT_LINES, _RECENT_S = 32_768, 30.0
_CURSOR = re.compile(r"[0-9]{1,19}")
# Readers that are so near each other unpack a stretch and work out its columns once. That takes up to 12 MB.
_SHARED_LINES = 2**15
_LEAST_SHARED_LINES = 1024  # A shorter stretch counts as this many, since it keeps earlier revisions too.

_Result = TypeVar("_Result")


class Listener(Protocol):
    """Hears what is committed, in order, on the event loop. It must return quickly.

    It may raise only the `Unavailable` of a stretch whose earlier revisions this node has yet to fetch.
    """

    def lines(self, lines: Stretch) -> None:
        """The next lines of the feed."""

    def regions(self, regions: Sequence[RegionState]) -> None:
        """Every region's state, after any has changed."""

    def cut_off(self) -> None:
        """The node cannot go on serving: end every stream. The subscription itself goes on."""


class FeedTail:
    """The newest lines, and those who listen for more."""

    def __init__(self, replica: Replica, presence: Presence, metrics: Metrics) -> None:
        self.listeners: list[Listener] = []
        self.num_token_changes = 0
        self._replica = replica
        self._state = replica.ledger.state
        self._metrics = metrics
        self._presence = presence
        self._feed = replica.ledger.feed
        self.array_names = replica.ledger.array_names
        self._shared: LRUCache[tuple[int, int], Stretch] = LRUCache(
            _SHARED_LINES, lambda stretch: max(len(stretch), _LEAST_SHARED_LINES)
        )
        self._replay_turn, self._look_up_turn = asyncio.Lock(), asyncio.Lock()
        """Each keeps all but one of some reads out of the queue of the archive's other readers."""
        self._turns: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()
        self._untold: list[PackedLines] = []
        """They wait to be handed on together, since a stretch costs far more than its lines do."""
        replica.observers.append(self._observe)
        replica.cadence.tellers.append(self.tell_lines)

    @property
    def cursor(self) -> int:
        """The last line that listeners have been given. No reader is given a later one."""
        return untold[0].heads["cursor"].item(0) - 1 if (untold := self._untold) else self._state.cursor

    @property
    def forgotten(self) -> int:
        """Every line after this cursor is in memory, with no hole among them."""
        return self._feed.lines.forgotten

    def behind_s(self, cursor: int) -> float:
        """Return how much older the line after a cursor is than the newest, or NaN if it is not in memory."""
        if cursor < self.forgotten:
            return math.nan
        if cursor >= (last := self._state.cursor):
            return 0.0
        times_s = self._feed.lines.at(np.array([cursor + 1, last])).heads["published_s"]
        return float(times_s[1] - times_s[0])

    def resolve(self, text: str) -> int:
        """Return the place in the feed that a client's cursor names."""
        self.tell_lines()
        state = self._state
        if not _CURSOR.fullmatch(text):
            raise CursorGone("the cursor is not one that this service gave")
        cursor = int(text) or state.cursor_base
        if not state.cursor_base <= cursor <= state.cursor:
            raise CursorGone(
                "the cursor comes from another site, or from a history that a restore has replaced"
            )
        if any(start < cursor < stop for start, stop in state.gaps):
            raise CursorGone("the site was restored from a backup that is older than the cursor")
        if any(start < cursor < stop for start, stop in state.lost_lines):
            raise CursorGone("the site was restored from a backup that had lost the cursor's line to damage")
        return cursor

    async def lines_after(self, cursor: int, limit: int) -> Stretch:
        """Return the next lines; none only if there are none yet."""
        self.tell_lines()
        cursor, last = self._span(cursor, limit, self._state.cursor)
        if (stretch := self._shared.get((cursor, last))) is not None:
            return stretch
        if cursor >= min(last, self._feed.lines.forgotten):
            # The lines are copied, since a few of them would otherwise keep their whole page in memory.
            copy = PackedLines.join([self._feed.lines.between(cursor, last)])
            return self._share(cursor, self._stretch(copy))
        # Readers take turns at one place, so that all but the first find its lines here.
        async with self._turns.setdefault(cursor, asyncio.Lock()):
            if (stretch := self._shared.get((cursor, last))) is not None:
                return stretch
            cursor, last = self.archived_span(cursor, limit)
            revisions = await self.replay(lines_with_earlier, cursor, last)
            return self._share(cursor, Stretch.of(revisions, last - cursor, self.array_names))

    async def lines_at(self, cursors: Ints) -> Stretch:
        """Return some lines that are in memory. Earlier revisions that are not are read off the loop."""
        lines = self._feed.lines.at(cursors)
        parts, events, last = self._feed.lines.earlier(lines)
        if len(events):
            async with self._look_up_turn:
                archiver = self._replica.archiver
                parts.insert(0, await archiver.read(lines_of_events, events, last, may_move=True))
        return Stretch.of(PackedLines.join([*parts, lines]), len(lines), self.array_names)

    def archived_span(self, cursor: int, limit: int) -> tuple[int, int]:
        """Return the cursor before the archive's next lines, and the last one's. No hole is among them."""
        return self._span(cursor, limit, min(self._replica.archiver.stored.cursor, self.cursor))

    async def replay(self, work: Callable[..., _Result], *arguments: Any) -> _Result:
        """Do as `Archiver.replay`, for any number of callers."""
        async with self._replay_turn:
            return await self._replica.archiver.replay(work, *arguments)

    def _span(self, cursor: int, limit: int, last: int) -> tuple[int, int]:
        for start, stop in self._state.holes:
            if start <= cursor < stop:
                cursor = stop
            elif cursor < start:
                last = min(last, start)
        return cursor, max(min(last, cursor + limit), cursor)

    def _share(self, cursor: int, stretch: Stretch) -> Stretch:
        if 0 < len(stretch) <= _SHARED_LINES:
            self._shared[cursor, stretch.last_cursor] = stretch
        return stretch

    async def newest(self, event: str) -> Line | None:
        """Return an event's newest revision."""
        if lines := self._feed.lines.newest(number_of(event)):
            return unpack(lines, self.array_names)[0]
        revisions = await self._replica.archiver.read(revisions_of, [event])
        return revisions[event][-1] if event in revisions else None

    def _observe(self, record: Record, outcome: Outcome) -> None:
        is_token = isinstance(record, Put) and record.key.startswith(TOKEN_PREFIX)
        if is_token or outcome.regions is not None:
            self.tell_lines()
            self.num_token_changes += is_token
        if outcome.regions is not None:
            for listener in list(self.listeners):
                listener.regions(outcome.regions)
        if outcome.lines:
            self._untold.append(outcome.lines)

    def tell_lines(self) -> None:
        """Hand on the lines that have been applied since the last call."""
        if not (untold := self._untold):
            return
        first, last = (untold[end].heads["cursor"].item(end) for end in (0, -1))
        lines, self._untold = self._feed.lines.between(first - 1, last), []
        stretch, statuses = self._stretch(lines), lines.statuses().tobytes()
        for listener in list(self.listeners):
            try:
                listener.lines(stretch)
            except Exception as error:
                listener.cut_off()  # Its clients resume from their cursors, as once a segment has come.
                if not isinstance(error, Unavailable):
                    raise
        if self._presence.ready:
            self._metrics.delivery.observe(self._presence.now_s() - lines.heads["published_s"].item(0))
        for status in set(statuses):
            self._metrics.lines[STATUSES[status]] += statuses.count(status)
        self._forget()

    def _stretch(self, lines: PackedLines) -> Stretch:
        return Stretch(lines, self._with_earlier, self.array_names)

    def _with_earlier(self, lines: PackedLines) -> PackedLines:
        try:
            return self._feed.lines.with_earlier(lines)
        except SegmentAwaited as error:
            raise Unavailable(str(error)) from error

    def _forget(self) -> None:
        last = min(self._state.cursor - _RECENT_LINES, self._replica.archiver.stored.cursor)
        self._feed.lines.forget(last, self._state.published_s - _RECENT_S)
