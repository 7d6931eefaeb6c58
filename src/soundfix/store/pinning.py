"""The index of events as it stood at an earlier cursor, so that all the pages of an answer have one order.

The index keeps only each event's newest revision. Those that have been revised since are read from the feed.
"""

import weakref

from cachetools import LRUCache

from soundfix.model.errors import InputError
from soundfix.model.ids import number_of
from soundfix.store.archive import CHUNK_LINES, Archive
from soundfix.store.records import decode_outline

_KEPT_CURSORS = 64
# Between two pages. They take some seconds to read, and are six hours of Fernmoor's peak.
_MOST_NEW_LINES = 2_000_000

_known: "weakref.WeakKeyDictionary[Archive, LRUCache[int, tuple[int, set[int]]]]" = (
    weakref.WeakKeyDictionary()
)


def last_cursor(archive: Archive) -> int:
    """Return that of the newest line."""
    rows = archive.select("SELECT first + count - 1 FROM lines ORDER BY first DESC LIMIT 1")
    return rows[0][0] if rows else 0


def revised_since(archive: Archive, cursor: int) -> set[int]:
    """Return the events that had a line by a cursor, and have had another since."""
    known = _known.setdefault(archive, LRUCache(_KEPT_CURSORS))
    read_to, revised = known.get(cursor, (cursor, set()))
    sql = "SELECT first, count FROM lines WHERE first > ? AND first + count - 1 > ? ORDER BY first LIMIT ?"
    blocks = archive.select(sql, read_to - CHUNK_LINES, read_to, 2 * _MOST_NEW_LINES // CHUNK_LINES)
    if sum(count for _, count in blocks) > _MOST_NEW_LINES:
        raise InputError("this page is from too long ago: ask for the first page again")
    for chunk in dict.fromkeys(first // CHUNK_LINES for first, _ in blocks):
        for number, entry in archive.line_chunk(chunk).items():
            if number > read_to and (event := number_of(decode_outline(entry.json).event)) <= cursor:
                revised.add(event)
    known[cursor] = max(last_cursor(archive), read_to), revised
    return revised
