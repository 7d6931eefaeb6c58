"""Translates between a cell's own cursors and epochs and the site's, by the cuts in this node's root.

Every answer depends only on committed cuts, so it is the same on every node and for ever. Before a site is
divided, and for what cell 0 published before that, the two numberings are one.

Invariant: every segment is in `_recent` or in a finished chunk of the archive, and every change of epoch is
in `_changes` or in the archive.
"""

import asyncio
from collections import deque
from collections.abc import Iterator, Sequence

import msgspec
from cachetools import LRUCache

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.replica import Replica
from soundfix.model.ids import number_of
from soundfix.model.location import Location
from soundfix.site.pen import PROMISE_S
from soundfix.store import archive_cuts
from soundfix.store.archive import Archive
from soundfix.store.archive_cuts import ANY_CELL, CHUNK_SEGMENTS, Chunk, Numbering
from soundfix.store.cuts import START, EpochChange, Segment
from soundfix.store.ledger import Outcome
from soundfix.store.queries import Line
from soundfix.store.records import Cut, Record, cut_at_reports

# As long as a read waits for the barrier.
_CUT_TIMEOUT_S = 5.0
# Most revisions follow their event's first line within these few seconds of the largest site's feed.
_RECENT_CHUNKS = 8
_CACHED_CHUNKS = 32
_CACHED_EPOCHS = 4096
_CURSOR_FIELD = b',"cursor":'

_encode = msgspec.json.Encoder().encode


class Stamps:
    """A cell's cursor or epoch may be translated only once `until_cut` has returned for it."""

    def __init__(self, replica: Replica, archive: Archive) -> None:
        """`archive` is the event loop's own. A look-up that has left memory reads one small block."""
        self._state = replica.ledger.state
        self._archiver = replica.archiver
        self._archive = archive
        stored = self._state.site.num_segments if self._state.site else 0
        self._recent = deque([archive_cuts.read_chunk(archive, stored // CHUNK_SEGMENTS)])
        self._cached: LRUCache[int, Chunk] = LRUCache(_CACHED_CHUNKS)
        self._changes: deque[EpochChange] = deque()
        self._firsts: LRUCache[tuple[int, int], int] = LRUCache(_CACHED_EPOCHS)
        self._was_cut = asyncio.Event()
        replica.observers.append(self._observe)

    @property
    def epoch(self) -> int:
        """The site's epoch in force."""
        return (self._state.site or self._state).epoch

    @property
    def cursor(self) -> int:
        """The site's cursor at the last cut."""
        return (self._state.site or self._state).cursor

    async def until_cut(self, cell: int, cursor: int, epoch: int = 0) -> None:
        """Return once the cuts have reached a cell's own cursor and epoch. Raises `Unavailable`."""
        try:
            async with asyncio.timeout(_CUT_TIMEOUT_S):
                while not self.is_cut(cell, cursor, epoch):
                    await self._was_cut.wait()
        except TimeoutError:
            raise Unavailable(f"cell {cell} has lines that the site's feed has yet to take") from None

    def is_cut(self, cell: int, cursor: int, epoch: int = 0) -> bool:
        """Return whether the cuts have reached a cell's own cursor and epoch."""
        if (site := self._state.site) is None:
            return cell == 0
        cut_cursor, cut_epoch = site.cells.get(cell, START)
        return cursor <= cut_cursor and epoch <= cut_epoch

    def line(self, cell: int, line: Line) -> Line:
        """Return a cell's line as the site's feed has it. Its `earlier` revisions are left as they are."""
        if (segment := self._holding(cell, line.cursor)) is None:
            return line
        return self.stamped(segment, line.location, cut_at_reports(line.json)[1], line.earlier)

    def location(self, cell: int, location: Location) -> Location:
        """Return a cell's location as the site's feed has it."""
        segment = self._holding(cell, int(location.cursor))
        return self._restamp(segment, location) if segment else location

    def stamped(
        self, segment: Segment, location: Location, reports: bytes, earlier: tuple[Location, ...]
    ) -> Line:
        """Return a line of a known segment. `reports` is that field as `cut_at_reports` gives it."""
        location = self._restamp(segment, location)
        outline = _encode(location)
        end = outline.rindex(_CURSOR_FIELD)
        return Line(int(location.cursor), outline[:end] + reports + outline[end:], location, earlier, outline)

    def site_cursor(self, cell: int, cursor: int) -> tuple[int, float | None]:
        """Return the site's cursor and `published` for a cell's line. With None, the cell's time stands."""
        if (segment := self._holding(cell, cursor)) is None:
            return cursor, None
        return segment.site_after + cursor - segment.after, segment.published_s

    def local_cursor(self, cell: int, site_cursor: int) -> int:
        """Return the cell's own cursor at its last line up to the site's cursor; 0 if it had none."""
        site = self._state.site
        if site and (segment := self._last_before(cell, "site_after", site_cursor)):
            return min(segment.after + site_cursor - segment.site_after, segment.last)
        return min(site_cursor, site.divided_at[0] if site else site_cursor) if cell == 0 else 0

    def local_epochs(self, epoch: int) -> dict[int, int]:
        """Return each cell's own epoch in one of the site's. A cell that had none yet is left out."""
        undivided = min(epoch, self._state.site.divided_at[1]) if self._state.site else epoch
        return {0: undivided} | {change.cell: change.local for change in self._last_changes(epoch)}

    def epoch_published_s(self, epoch: int) -> float | None:
        """Return when an epoch came into force, or None if that was before the division."""
        return max((change.published_s for change in self._last_changes(epoch)), default=None)

    def directory_version(self, epoch: int) -> int:
        """Return the version of the directory of homes when an epoch came into force; 0 if undivided."""
        return max((change.directory for change in self._last_changes(epoch)), default=0)

    def site_epoch(self, cell: int, local: int) -> int:
        """Return the site's first epoch in which a cell's own is this or a later one."""
        site = self._state.site
        if site is None or (cell == 0 and local <= site.divided_at[1]):
            return local
        if (cell, local) not in self._firsts:
            unstored = (each.epoch for each in self._changes if each.cell == cell and each.local >= local)
            first = archive_cuts.first_epoch_from(self._archive, cell, local) or next(unstored, None)
            if first is None:
                raise Unavailable(f"cell {cell} has an epoch that the site has yet to take")
            self._firsts[cell, local] = first
        return self._firsts[cell, local]

    def segments_after(self, site_cursor: int) -> Iterator[Segment]:
        """Yield in order the segments with a line after the site's cursor. Use them up without waiting."""
        for chunk in reversed(self._recent):
            if chunk.segments and chunk.segments[0].site_after <= site_cursor:
                first = chunk.number
                break
        else:
            first = archive_cuts.find_chunk(self._archive, ANY_CELL, "site_after", site_cursor + 1) or 0
        for number in range(first, self._recent[-1].number + 1):
            yield from self._chunk(number).following(site_cursor)

    def _restamp(self, segment: Segment, location: Location) -> Location:
        cursor, solved, delayed = int(location.cursor), location.solved_epoch, location.delayed
        if solved is not None:
            solved = segment.epoch if solved == location.epoch else self._last_epoch(segment.cell, solved)
        if delayed is False:
            delayed = self._was_cut_late(segment, location)
        return msgspec.structs.replace(
            location,
            cursor=str(segment.site_after + cursor - segment.after),
            epoch=segment.epoch,
            solved_epoch=solved,
            published=segment.published_s,
            delayed=delayed,
        )

    def _last_epoch(self, cell: int, local: int) -> int:
        return self.site_epoch(cell, local + 1) - 1

    def _was_cut_late(self, segment: Segment, location: Location) -> bool:
        """Whether this line waited for its cut, or its event's first came out too long after the sound."""
        if segment.published_s - location.published > PROMISE_S:
            return True
        first = segment if location.revision == 1 else self._holding(segment.cell, number_of(location.event))
        return bool(first and location.time is not None and first.published_s - location.time > PROMISE_S)

    def _holding(self, cell: int, cursor: int) -> Segment | None:
        """Return the segment of a cell's line, or None if it is from before the division."""
        site = self._state.site
        if cell == 0 and (site is None or cursor <= site.divided_at[0]):
            return None
        segment = self._last_before(cell, "after", cursor)
        if segment is None or cursor > segment.last:
            raise Unavailable(f"cell {cell} has a line that the site's feed has yet to take")
        return segment

    def _last_before(self, cell: int, numbering: Numbering, cursor: int) -> Segment | None:
        for chunk in reversed(self._recent):
            if segment := chunk.last_before(cell, numbering, cursor):
                return segment
        number = archive_cuts.find_chunk(self._archive, cell, numbering, cursor)
        return None if number is None else self._chunk(number).last_before(cell, numbering, cursor)

    def _chunk(self, number: int) -> Chunk:
        if number >= self._recent[0].number:
            return self._recent[number - self._recent[0].number]
        if number not in self._cached:
            self._cached[number] = archive_cuts.read_chunk(self._archive, number)
        return self._cached[number]

    def _last_changes(self, epoch: int) -> list[EpochChange]:
        cells = self._state.site.cells if self._state.site else ()
        stored = (archive_cuts.last_change(self._archive, cell, epoch) for cell in cells)
        changes = (*filter(None, stored), *(change for change in self._changes if change.epoch <= epoch))
        return list({change.cell: change for change in changes}.values())

    def _observe(self, record: Record, outcome: Outcome) -> None:
        if isinstance(record, Cut) and outcome.taken:
            self._add(outcome.segments)
            self._changes += outcome.epoch_changes
            self._forget()
            self._was_cut.set()
            self._was_cut.clear()

    def _add(self, segments: Sequence[Segment]) -> None:
        for segment in segments:
            if len(self._recent[-1].segments) == CHUNK_SEGMENTS:
                self._recent.append(Chunk(self._recent[-1].number + 1))
            self._recent[-1].add(segment)

    def _forget(self) -> None:
        if (stored := self._archiver.stored.site) is None:
            return
        while self._changes and self._changes[0].epoch <= stored.epoch:
            self._changes.popleft()
        finished = stored.num_segments // CHUNK_SEGMENTS
        while len(self._recent) > _RECENT_CHUNKS and self._recent[0].number < finished:
            self._recent.popleft()
