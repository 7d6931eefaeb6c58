"""Parity for a sealed segment, from which a node with no peers rebuilds the sectors that its disk has lost.

The segment's sectors are dealt round a number of groups, and the parity of a group is the XOR of its sectors.
So one sector of each group can be rebuilt, and any unbroken run that is no longer than the parity itself.
A checksum of each sector shows which are lost. The parity lies in a file of its own, beside the segment.
"""

import contextlib
import os
import struct
import zlib
from pathlib import Path

import numpy as np

from soundfix.model.arrays import Table
from soundfix.store.database import Database
from soundfix.store.disk import replacing

_SECTOR_BYTES = 4096
_SECTORS_PER_GROUP = 32
# Flash memory loses whole pages of up to 64 kB, so a segment that is no larger is simply kept twice.
_FEWEST_GROUPS = 16
_SIZE = struct.Struct("<Q")
_CHECKSUM = np.dtype("<u4")


def keeps_parity(db: Database) -> bool:
    """Return whether this archive's segments are to have it."""
    return db.has("keeps_parity")


def set_keeps_parity(db: Database, is_kept: bool) -> None:
    """Say so in the archive, for whoever seals or checks a segment."""
    db.select(
        "CREATE TABLE IF NOT EXISTS keeps_parity (x)" if is_kept else "DROP TABLE IF EXISTS keeps_parity"
    )


def parity_path(segment: Path) -> Path:
    """Return where a segment's parity lies."""
    return segment.with_name(f"{segment.name}.parity")


def store_parity(segment: Path, data: bytes) -> None:
    """Write the parity of a segment's sound `data` durably, unless its file is right already."""
    sectors = _as_sectors(data, len(data))
    checksums = np.array(list(map(zlib.crc32, sectors)), _CHECKSUM)
    parity = _SIZE.pack(len(data)) + checksums.tobytes() + _xor_by_group(sectors).tobytes()[: len(data)]
    if _read_all_that_can_be(path := parity_path(segment)) != parity:
        with replacing(path) as file:
            file.write(parity)


def rebuilt(segment: Path) -> bytes | None:
    """Return a segment with its lost sectors rebuilt, or None if there is no parity. The caller checks it."""
    parity = _read_all_that_can_be(parity_path(segment))
    (size,) = _SIZE.unpack_from(parity.ljust(_SIZE.size, b"\0"))
    count = -(-size // _SECTOR_BYTES)
    start, num_groups = _SIZE.size + count * _CHECKSUM.itemsize, _num_groups(count)
    if not size or len(parity) != start + min(size, num_groups * _SECTOR_BYTES):
        return None
    sectors = _as_sectors(_read_all_that_can_be(segment), size)
    checksums = np.frombuffer(parity, _CHECKSUM, count, _SIZE.size)
    lost = np.flatnonzero(checksums != list(map(zlib.crc32, sectors)))
    sectors[lost] = 0
    remainders = _xor_by_group(sectors) ^ _as_sectors(parity[start:], num_groups * _SECTOR_BYTES)
    sectors[lost] = remainders[lost % num_groups]
    return sectors.tobytes()[:size]


def _num_groups(num_sectors: int) -> int:
    return max(min(num_sectors, _FEWEST_GROUPS), -(-num_sectors // _SECTORS_PER_GROUP))


def _as_sectors(data: bytes, size: int) -> Table:
    """Return (sectors, bytes) of the first `size` bytes, with zeros for any that are lacking."""
    padded = bytearray(data[:size].ljust(size + -size % _SECTOR_BYTES, b"\0"))
    return np.frombuffer(padded, np.uint8).reshape(-1, _SECTOR_BYTES)


def _xor_by_group(sectors: Table) -> Table:
    step = _num_groups(len(sectors))
    return np.stack([np.bitwise_xor.reduce(sectors[group::step]) for group in range(step)])


def _read_all_that_can_be(path: Path) -> bytes:
    """Return a file with zeros for each sector that the disk cannot read, and nothing if it will not open."""
    data = bytearray()
    with contextlib.suppress(OSError), open(path, "rb") as file:
        data = bytearray(os.fstat(file.fileno()).st_size)
        for start in range(0, len(data), _SECTOR_BYTES):
            with contextlib.suppress(OSError):
                os.preadv(file.fileno(), [memoryview(data)[start : start + _SECTOR_BYTES]], start)
    return bytes(data)
