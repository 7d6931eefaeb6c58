"""Reads from the archive the lines that concern some arrays. Only those become Python objects."""

import math

import numpy as np
from cachetools import LRUCache

from soundfix.feed.history import Page, Revision
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Ints, Mask
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.event_index import standing
from soundfix.store.queries.events import as_revisions, revisions_between, rows_between
from soundfix.store.segments.lines import CHUNK_LINES

_KEPT_CHUNKS = 4096  # The largest site publishes so many in 48 s, and a part has 3 kB of each.
_CHUNKS_A_PAGE = 16  # Sifting so many takes about as long as decoding one.


class GroundLines:
    """For one thread. Each `arrays` is as in `Following`, and is never changed."""

    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._arrays: Mask | None = None
        self._chunks = LRUCache[int, tuple[int, PackedLines]](_KEPT_CHUNKS)
        """By chunk of the feed: the last cursor that was sifted, and the lines that concern the arrays.

        It also serves a reader of only some of them.
        """

    def events_between(
        self, since_s: float, until_s: float, cursor: int, arrays: Mask | None
    ) -> list[Revision]:
        """Implements `History.events_between`."""
        archive = self._archive
        if arrays is None or arrays.all():
            return [each for each in revisions_between(archive, since_s, until_s, cursor) if each.report_ids]
        with archive.snapshot():
            rows = rows_between(archive, since_s, until_s)
            if not len(rows := rows.compress(~rows["retracted"])):
                return []
            lines = self._sifted(rows["cursor"], arrays)
            rows = standing(archive, rows.compress(np.isin(rows["cursor"], lines.heads["cursor"])), cursor)
        return as_revisions(lines.take(np.flatnonzero(np.isin(lines.heads["cursor"], rows["cursor"]))))

    def page_before(self, cursor: int, arrays: Mask | None) -> Page:
        """Implements `History.page_before`."""
        parts, published_s = list[PackedLines](), -math.inf
        while cursor and len(parts) < _CHUNKS_A_PAGE and sum(map(len, parts)) < CHUNK_LINES // 2:
            lines = self._archive.lines_before(cursor)
            parts.append(lines.concerning(arrays))
            cursor, published_s = (
                lines.heads[["cursor", "published_s"]][0].item() if lines else (0, -math.inf)
            )
        return Page(as_revisions(PackedLines.join(parts[::-1])), cursor, published_s, arrays)

    def _sifted(self, cursors: Ints, arrays: Mask) -> PackedLines:
        """Return the lines that concern the arrays, among at least those with these cursors."""
        if self._arrays is None or not _is_within(arrays, self._arrays):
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


def _is_within(arrays: Mask, others: Mask) -> bool:
    if arrays is others:
        return True
    numbers = np.arange(max(len(arrays), len(others)))
    return not (arrays.take(numbers, mode="clip") & ~others.take(numbers, mode="clip")).any()
