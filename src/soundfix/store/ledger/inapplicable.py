"""A record whose applying fails through a defect, and not through the machine that applies it."""

import sqlite3
from typing import NamedTuple

from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.records import format_of
from soundfix.store.schema.versions import FORMAT
from soundfix.store.segments.files import SegmentAwaited

WHOLE_ENTRY = -1


class RecordId(NamedTuple):
    """An entry's `fingerprint`, and a place among its records, or `WHOLE_ENTRY` if it cannot be decoded."""

    position: int
    checksum: int
    place: int


class Inapplicable(Exception):
    """The ledger may have applied half of the record, so it must not be used again."""

    def __init__(self, record: RecordId, entry: bytes) -> None:
        super().__init__(f"a record at position {record.position} of the log cannot be applied")
        self.record, self.entry = record, entry


def is_defect(error: Exception, entry: bytes) -> bool:
    """Return whether every node should fail alike. Another release may have acknowledged its own entry."""
    is_local = isinstance(error, MemoryError | OSError | sqlite3.Error | ArchiveDamaged | SegmentAwaited)
    return not is_local and format_of(entry) == FORMAT
