"""The districts' plans and versions as blocks. A segment is a run of block numbers, of whichever chains."""

import zlib

import msgspec

from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.district_state import Link
from soundfix.store.segments.directory import Column, NewBlock, Role, Series, one_range
from soundfix.store.segments.reader import BlockReader
from soundfix.store.segments.writer import BlockWriter

SEGMENT_VERSIONS = 512
"""That is 15 to 60 MB, which another node can fetch while a client waits."""

decode_link = msgspec.msgpack.Decoder(Link).decode


def add_link(writer: BlockWriter, number: int, link: Link, stored_s: float) -> None:
    """Add the block with this number."""
    data, ranges = msgspec.msgpack.encode(link), {Column.STORED_S: one_range(stored_s, stored_s)}
    block = NewBlock(Role.ROWS, number, number + 1, data, ranges, zlib.crc32(data))
    writer.add(Series.VERSIONS, number // SEGMENT_VERSIONS, [block])


def read_link(reader: BlockReader, number: int) -> Link:
    """Return the block with this number."""
    for directory, read in reader.segments(Series.VERSIONS, lambda each: each.between(number, number + 1)):
        for unit in directory.chosen(directory.between(number, number + 1)):
            return decode_link(read(unit))
    raise ArchiveDamaged(f"block {number} of the districts' versions is missing")
