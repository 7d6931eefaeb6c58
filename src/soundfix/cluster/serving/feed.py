"""The committed feed on one node: handed to listeners as it comes, and read from a cursor.

Invariant: every line is in `_lines` or in the archive, and `_lines` ends at `cursor` with no gap.
"""

import re
from collections import Counter
from collections.abc import Sequence
from typing import Protocol

from soundfix.cluster.errors import CursorGone
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.model.location import Location, RegionState
from soundfix.store.archive import Archive
from soundfix.store.archive_events import lines_between, revisions_of
from soundfix.store.ledger import Outcome
from soundfix.store.queries import Line
from soundfix.store.records import Put, Record
from soundfix.store.settings import TOKEN_PREFIX
from soundfix.store.state import Committed

# Lines stay until both limits are passed, so that a late report's revision finds the earlier ones here.
_RECENT_LINES, _RECENT_S = 32_768, 12.0
_CURSOR = re.compile(r"[0-9]{1,19}")


class Listener(Protocol):
    """Hears what is committed, in order, on the event loop. It must return quickly and never raise."""

    def lines(self, lines: Sequence[Line]) -> None:
        """The next lines of the feed."""

    def regions(self, regions: Sequence[RegionState]) -> None:
        """Every region's state, after any has changed."""

    def cut_off(self) -> None:
        """The node has stopped being ready: end every stream. The subscription itself goes on."""


class FeedTail:
    """The newest lines, and those who listen for more."""

    def __init__(self, replica: Replica, presence: Presence, archive: Archive, metrics: Metrics) -> None:
        """`archive` is the event loop's own, for the rare revision of an event that has left memory."""
        self.listeners: list[Listener] = []
        self.num_token_changes = 0
        self._replica = replica
        self._state = replica.ledger.state
        self._archive = archive
        self._metrics = metrics
        self._presence = presence
        self._lines: dict[int, Line] = {}
        self._newest: dict[str, Line] = {}
        replica.observers.append(self._observe)

    def resolve(self, text: str) -> int:
        """Return the place in the feed that a client's cursor names."""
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

    async def lines_after(self, cursor: int, limit: int) -> list[Line]:
        """Return the next lines; none only if there are none yet."""
        last = self._state.cursor
        for start, stop in self._state.holes:
            if start <= cursor < stop:
                cursor = stop
            elif cursor < start:
                last = min(last, start)
        last = min(last, cursor + limit)
        if cursor >= last or cursor + 1 in self._lines:
            return [self._lines[number] for number in range(cursor + 1, last + 1)]
        archiver = self._replica.archiver
        return await archiver.read(lines_between, cursor, min(last, archiver.stored.cursor))

    async def newest(self, event: str) -> Line | None:
        """Return an event's newest revision."""
        if line := self._newest.get(event):
            return line
        revisions = await self._replica.archiver.read(revisions_of, [event])
        return revisions[event][-1] if event in revisions else None

    def _observe(self, record: Record, outcome: Outcome) -> None:
        self.num_token_changes += isinstance(record, Put) and record.key.startswith(TOKEN_PREFIX)
        if outcome.regions is not None:
            for listener in list(self.listeners):
                listener.regions(outcome.regions)
        if outcome.lines:
            lines = self._remember(outcome.lines)
            for listener in list(self.listeners):
                listener.lines(lines)
            if self._presence.ready:
                self._metrics.delivery.observe(self._presence.now_s() - lines[0].location.published)
            for status, count in Counter(line.location.status for line in lines).items():
                self._metrics.lines.labels(status).inc(count)
            self._forget()

    def _remember(self, committed: list[Committed]) -> list[Line]:
        revised = {line.location.event for line in committed if line.location.revision > 1}
        forgotten = revised.difference(self._newest)
        archived = revisions_of(self._archive, forgotten) if forgotten else {}
        lines = []
        for new in committed:
            event = new.location.event
            earlier: tuple[Location, ...]
            if previous := self._newest.get(event):
                earlier = (*previous.earlier, previous.location)
            else:
                earlier = tuple(line.location for line in archived.get(event, ()))
            line = Line.of(new.cursor, new.entry.json, new.location, earlier)
            self._lines[new.cursor] = self._newest[event] = line
            lines.append(line)
        return lines

    def _forget(self) -> None:
        last = min(self._state.cursor - _RECENT_LINES, self._replica.archiver.stored.cursor)
        for cursor in range(self._state.cursor - len(self._lines) + 1, last + 1):
            if self._lines[cursor].location.published > self._state.published_s - _RECENT_S:
                return
            line = self._lines.pop(cursor)
            if self._newest[line.location.event] is line:
                del self._newest[line.location.event]
