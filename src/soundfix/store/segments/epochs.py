"""Epochs as blocks. A segment is a key frame, and the differences that follow it.

The table `epochs` has a row for each epoch. Its `block` is empty, unless format 1 or 2 wrote the row and it
has yet to be converted.
"""

import zlib

from soundfix.store.database import Database
from soundfix.store.segments.directory import Column, NewBlock, Role, Series, one_range
from soundfix.store.segments.reader import BlockReader
from soundfix.store.segments.writer import BlockWriter


def key_frame_of(db: Database, epoch: int) -> int:
    """Return the last key frame up to an epoch, or 0."""
    sql = "SELECT epoch FROM epochs WHERE epoch <= ? AND key_frame ORDER BY epoch DESC LIMIT 1"
    return int(next(iter(db.select(sql, epoch)), (0,))[0])


def add_epoch(writer: BlockWriter, epoch: int, data: bytes, stored_s: float) -> None:
    """Add the block of an epoch that has its row."""
    ranges = {Column.STORED_S: one_range(stored_s, stored_s)}
    block = NewBlock(Role.ROWS, epoch, epoch + 1, data, ranges, zlib.crc32(data))
    writer.add(Series.EPOCHS, key_frame_of(writer.reader.db, epoch), [block])


def read_epochs(reader: BlockReader, first: int, stop: int) -> list[bytes]:
    """Return in order the blocks that there are of these epochs."""
    sql = "SELECT epoch, block FROM epochs WHERE epoch >= ? AND epoch < ? AND length(block)"
    found = dict(reader.db.select(sql, first, stop))
    for directory, read in reader.segments(Series.EPOCHS, lambda each: each.between(first, stop)):
        found |= {unit.first: read(unit) for unit in directory.chosen(directory.between(first, stop))}
    return [found[epoch] for epoch in sorted(found)]
