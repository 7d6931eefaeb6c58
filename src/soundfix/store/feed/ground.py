"""Reads from the archive the lines that concern some arrays. Only those become Python objects."""

import math

import numpy as np
from cachetools import LRUCache

from soundfix.feed.history import Page, Revision
from soundfix.feed.packed.lines import NO_LINES, PackedLines
from soundfix.model.arrays import Ints, Mask
from soundfix.store.archive.reader import Archive
from soundfix.store.feed.own_lines import OwnLines, are_lasting, is_within
from soundfix.store.queries.event_index import standing
from soundfix.store.queries.events import as_revisions, revisions_between, rows_between
from soundfix.store.segments.directory import END
from soundfix.store.segments.lines import CHUNK_LINES, to_microseconds

_KEPT_CHUNKS = 4096  # The largest site publishes so many in 48 s, and a part has 3 kB of each.
_CHUNKS_A_PAGE = 16  # Sifting so many takes about as long as decoding one.


class GroundLines:
    """For one thread. Each `arrays` is as in `Following`, and is never changed."""

    def __init__(self, archive: Archive, own: OwnLines | None = None) -> None:
        """What is among a core's `own` lines is not read from the archive."""
        self._archive, self._own = archive, own or OwnLines()
        self._arrays: Mask | None = None
        self._chunks = LRUCache[int, tuple[int, PackedLines]](_KEPT_CHUNKS)
        """By chunk of the feed: the last cursor that was sifted, and the lines that concern the arrays.

        It also serves a reader of only some of them.
        """

    def events_between(
        self, since_s: float, until_s: float, cursor: int, arrays: Mask | None, *, lasting: bool = False
    ) -> list[Revision]:
        """Implements `History.events_between`, or `lasting_between`."""
        archive, own = self._archive, self._own
        if arrays is None or arrays.all():
            return [each for each in revisions_between(archive, since_s, until_s, cursor) if each.report_ids]
        if not self._has_own(arrays):
            return as_revisions(self._archived(since_s, until_s, cursor, arrays, END, lasting))
        # For a span that adjoins them, this takes half as long as a search of the index, and is done once.
        while not own.read_back(archive, since_s, until_s):
            pass
        cursor = min(cursor, own.archived)
        earlier = self._archived(since_s, until_s, cursor, arrays, own.first, lasting)
        lines, rows = own.between(to_microseconds(since_s), to_microseconds(until_s), cursor, lasting=lasting)
        found = as_revisions(lines.take(np.flatnonzero(own.are_newest(rows, cursor))).concerning(arrays))
        # A line that does not number its arrays goes to every core, but the next of its event may not.
        if unsure := {int(each.location.cursor) for each in found if not each.labels}:
            sure = standing(archive, rows.compress(np.isin(rows["cursor"], list(unsure))), cursor)
            unsure.difference_update(sure["cursor"].tolist())
            found = [each for each in found if int(each.location.cursor) not in unsure]
        return as_revisions(earlier) + found

    def read_back(self, since_s: float) -> bool:
        """Implements `History.read_back`."""
        return self._own.read_back(self._archive, since_s)

    def page_before(self, cursor: int, arrays: Mask | None) -> Page:
        """Implements `History.page_before`."""
        if self._own.first < cursor <= self._own.archived + 1 and self._has_own(arrays):
            if own := self._own.before(cursor, CHUNK_LINES // 2):
                first, stamped_s = own.heads[["cursor", "published_s"]][0].item()
                return Page(as_revisions(own.concerning(arrays)), first, stamped_s, arrays)
            cursor = self._own.first
        parts, published_s = list[PackedLines](), -math.inf
        while cursor and len(parts) < _CHUNKS_A_PAGE and sum(map(len, parts)) < CHUNK_LINES // 2:
            lines = self._archive.lines_before(cursor)
            parts.append(lines.concerning(arrays))
            cursor, published_s = (
                lines.heads[["cursor", "published_s"]][0].item() if lines else (0, -math.inf)
            )
        return Page(as_revisions(PackedLines.join(parts[::-1])), cursor, published_s, arrays)

    def _has_own(self, arrays: Mask | None) -> bool:
        return arrays is not None and self._own.arrays is not None and is_within(arrays, self._own.arrays)

    def _archived(
        self, since_s: float, until_s: float, cursor: int, arrays: Mask, stop: int, lasting: bool
    ) -> PackedLines:
        """Return the lines of `events_between` that came before the cursor `stop`."""
        with self._archive.snapshot():
            rows = rows_between(self._archive, since_s, until_s, stop)
            if not len(rows := rows.compress(~rows["retracted"] & (are_lasting(rows) if lasting else True))):
                return NO_LINES
            lines = self._sifted(rows["cursor"], arrays)
            rows = standing(
                self._archive, rows.compress(np.isin(rows["cursor"], lines.heads["cursor"])), cursor
            )
        return lines.take(np.flatnonzero(np.isin(lines.heads["cursor"], rows["cursor"])))

    def _sifted(self, cursors: Ints, arrays: Mask) -> PackedLines:
        """Return the lines that concern the arrays, among at least those with these cursors."""
        if self._arrays is None or not is_within(arrays, self._arrays):
            self._arrays = arrays
            self._chunks.clear()
        cursors = np.sort(cursors)
        lasts, found = cursors[np.diff(cursors // CHUNK_LINES, append=-1) != 0].tolist(), {}
        for last in lasts:
            if (kept := self._chunks.get(last // CHUNK_LINES)) and kept[0] >= last:
                found[last] = kept[1]
        for last, lines in self._archive.chunks_of([last for last in lasts if last not in found]):
            found[last] = lines.concerning(self._arrays)
            self._chunks[last // CHUNK_LINES] = int(lines.heads["cursor"][-1]), found[last]
        sifted = PackedLines.join([found[last] for last in lasts])
        return sifted if arrays is self._arrays else sifted.concerning(arrays)
