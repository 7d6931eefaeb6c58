"""The bytes that the archive holds: versioned, compressed and checksummed blocks.

A block is one byte of format version and a Zstandard frame with its checksum. A table is stored by
byte planes (the first byte of every row, then the second, and so on), each compressed by itself, so
that constant bytes cost nothing. It names its own fields, so fields can be added without a new version.
"""

import functools
import threading
from collections.abc import Sequence
from typing import TypeVar

import msgspec
import numpy as np
import zstandard

from soundfix.model.arrays import Ints, Table

_VERSION = b"\x01"
_LEVEL = 3  # Zstandard's default
# With fewer rows than this, a plane is too short to pay for an entropy table of its own.
_MIN_PLANE_ROWS = 256
_MIN_VIEWED_BYTES = 2**15  # A smaller table is copied sooner than NumPy makes a view of it.
# Planes that lie a multiple of this apart evict each other from the CPU's cache, so they are spaced out.
_ALIASING_BYTES = 1024
_CACHE_LINE_BYTES = 64
_LENGTH_BYTES = 4
_LAYOUTS_KEPT = 64

_Value = TypeVar("_Value")


class ArchiveDamaged(Exception):
    """Stored bytes are not what was written. The archive must be refilled from a peer or a backup."""


class OldBlockDamaged(ArchiveDamaged):
    """Only old history is lost: a read of it fails, and every other answer is right."""


class _Compressors(threading.local):
    """Making one takes as long as compressing a small block, so each thread keeps its own."""

    def __init__(self) -> None:
        self.usual = zstandard.ZstdCompressor(_LEVEL, write_checksum=True)
        # A plane of measurements repeats nothing but long runs. Seeking short matches costs time and space.
        runs_only = zstandard.ZstdCompressionParameters.from_level(
            1, min_match=7, hash_log=6, write_checksum=True
        )
        self.of_planes = zstandard.ZstdCompressor(compression_params=runs_only)


_compressors = _Compressors()


class _Layout(msgspec.Struct, array_like=True):
    fields: list[tuple[str, str, tuple[int, ...]]]
    rising: list[str]
    """Eight-byte columns that are stored as differences of their bit patterns from row to row."""


def seal(value: object) -> bytes:
    """Return a block that holds anything MessagePack can."""
    return _compress([msgspec.msgpack.encode(value)], _compressors.usual)


def unseal(block: bytes, kind: type[_Value]) -> _Value:
    """Return what `seal` was given."""
    return msgspec.msgpack.decode(_expand(block), type=kind)


def verify(block: bytes) -> None:
    """Raise `ArchiveDamaged` unless the block is as it was written."""
    _expand(block)


def pack_table(table: Table, rising: Sequence[str] = (), base: Table | None = None) -> bytes:
    """Return a table as a block. With a `base` of the same fields, only differences from it cost space."""
    packed = np.dtype(_fields_of(table.dtype))
    rows = join([table], packed) if table.dtype == packed else table.astype(packed)
    for name in rising:
        bits = rows[name].view(np.uint64)
        bits[1:] = np.diff(bits)
    _toggle(rows, base)
    return pack_planes(table.dtype, rising, np.ascontiguousarray(_bytes_of(rows).T))


@functools.lru_cache(_LAYOUTS_KEPT)
def _fields_of(dtype: np.dtype[np.void]) -> list[tuple[str, str, tuple[int, ...]]]:
    return [(name, dtype[name].base.str, dtype[name].shape) for name in dtype.names or ()]


def pack_planes(dtype: np.dtype[np.void], rising: Sequence[str], planes: Table) -> bytes:
    """Return the block of a table, given its byte planes with the `rising` columns as differences."""
    header = msgspec.msgpack.encode(_Layout(_fields_of(dtype), list(rising)))
    data, count = planes.reshape(-1).data, planes.shape[1]
    is_long = count >= _MIN_PLANE_ROWS
    body = [data[start : start + count] for start in range(0, len(data), count)] if is_long else [data]
    parts: list[bytes | memoryview] = [len(header).to_bytes(_LENGTH_BYTES, "little") + header, *body]
    return _compress(parts, _compressors.of_planes if rising and len(body) > 1 else _compressors.usual)


def unpack_table(block: bytes, base: Table | None = None) -> Table:
    """Return the table with the fields that it was stored with. See `recast`."""
    return unpack_run([block], base)


def unpack_run(blocks: Sequence[bytes], base: Table | None = None) -> Table:
    """Return the last of some tables, each packed on the one before. Only that one is put back into rows."""
    layout, planes = _planes_of(blocks[0])
    kept = planes.shape[1]
    for done, block in enumerate(blocks[1:], 1):
        next_layout, next_planes = _planes_of(block)
        if next_layout != layout or layout.rising:
            return unpack_run(blocks[done:], _rows_of(layout, planes, None if base is None else base[:kept]))
        shared = min(planes.shape[1], next_planes.shape[1])
        planes, kept = planes[:, :shared] ^ next_planes[:, :shared], min(kept, shared)
        if shared < next_planes.shape[1]:
            planes = np.hstack([planes, next_planes[:, shared:]])
    return _rows_of(layout, planes, None if base is None else base[:kept])


class Columns:
    """A block that has no base, for a reader of few of its rows. Making all of them costs twice as much."""

    def __init__(self, block: bytes) -> None:
        self._layout, self._planes = _planes_of(block)
        self._dtype = np.dtype(self._layout.fields)

    def column(self, name: str) -> Table:
        """Return one field of every row."""
        assert self._dtype.fields
        kind, start = self._dtype.fields[name][:2]
        values = np.column_stack(list(self._planes[start : start + kind.itemsize])).reshape(-1)
        return (np.cumsum(values.view(np.uint64)) if name in self._layout.rising else values).view(kind)

    def rows(self, rows: Ints) -> Table:
        """Return some rows."""
        found: Table = self._planes.take(rows, axis=1).T.copy().reshape(-1).view(self._dtype)
        for name in self._layout.rising:
            found[name] = self.column(name)[rows]
        return found


def _planes_of(block: bytes) -> tuple[_Layout, Table]:
    data = memoryview(_expand(block))
    body = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES], "little")
    layout, row_bytes = _read_layout(bytes(data[_LENGTH_BYTES:body]))
    return layout, np.frombuffer(data[body:], np.uint8).reshape(row_bytes, -1)


@functools.lru_cache(_LAYOUTS_KEPT)
def _read_layout(header: bytes) -> tuple[_Layout, int]:
    layout = msgspec.msgpack.decode(header, type=_Layout)
    return layout, np.dtype(layout.fields).itemsize


def _rows_of(layout: _Layout, planes: Table, base: Table | None) -> Table:
    if planes.shape[1] % _ALIASING_BYTES == 0:
        planes = np.hstack([planes, planes[:, :_CACHE_LINE_BYTES]])[:, : planes.shape[1]]
    rows: Table = planes.T.copy().reshape(-1).view(np.dtype(layout.fields))
    _toggle(rows, base)
    for name in layout.rising:
        bits = rows[name].view(np.uint64)
        bits[:] = np.cumsum(bits)
    return rows


def join(tables: Sequence[Table], dtype: np.dtype[np.void]) -> Table:
    """Return tables of one type end to end. NumPy's own way compares their fields, which is slower."""
    return np.frombuffer(bytearray().join(map(_buffer_of, tables)), dtype)


def _buffer_of(table: Table) -> bytes | memoryview:
    is_worth_a_view = table.nbytes >= _MIN_VIEWED_BYTES and table.flags.c_contiguous
    return table.view(np.uint8).data if is_worth_a_view else table.tobytes()


def _bytes_of(rows: Table) -> Table:
    return rows.view(np.uint8).reshape(len(rows), rows.dtype.itemsize)


def _toggle(rows: Table, base: Table | None) -> None:
    if base is not None:
        shared = min(len(rows), len(base))
        _bytes_of(rows)[:shared] ^= _bytes_of(base[:shared].astype(rows.dtype))


def _compress(parts: Sequence[bytes | memoryview], compressor: zstandard.ZstdCompressor) -> bytes:
    stream = compressor.compressobj(size=sum(map(len, parts)))
    pieces = [_VERSION]
    for part in parts:
        pieces += stream.compress(part), stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
    return b"".join([*pieces, stream.flush()])


def _expand(block: bytes) -> bytes:
    if not isinstance(block, bytes) or block[:1] != _VERSION:
        raise ArchiveDamaged("a block has an unknown format")
    stream = zstandard.ZstdDecompressor().decompressobj()
    try:
        data = stream.decompress(block[1:])
    except zstandard.ZstdError as error:
        if "not enough memory" in str(error):
            raise MemoryError(str(error)) from error
        raise ArchiveDamaged(f"a block fails its checksum: {error}") from error
    if not stream.eof:
        raise ArchiveDamaged("a block is cut short")
    return data
