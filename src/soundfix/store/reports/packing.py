"""`REPORT` rows as the log holds them: about 27 bytes each, where a row in memory has 88.

A row is one byte of flags, and then these. A number takes seven bits a byte, the lowest first.

| Field | Form | Left out |
|---|---|---|
| `sender`, `kind` | A number each | If it is that of the row before |
| `array`, `boot`, `seq` | A number each | Never |
| `array_time_s` | Its bits, exclusive-or those of the record's time, as a number | Never |
| `age_s` | Its bits, as a number | If it is 0 |
| `doa` and `reliability` | The top three bytes of each | If all four are 0 |
| `level_db`, `temperature_c`, `duration_s` | The same | Each, if it is NaN |

Nothing is lost of a row that has been through `round_measurements`.
"""

import numpy as np
from numpy.typing import NDArray

from soundfix.feed.packed.integers import get_varint
from soundfix.model.arrays import Table
from soundfix.model.jit import brief, inlined
from soundfix.model.report import NUM_MEASUREMENTS, REPORT, REPORT_BITS

_NUM_DIRECTIONAL = 4
# The low four flags say which measurements follow: those of the direction, and then each of the others.
_HAS_AGE, _NEW_SENDER, _NEW_KIND = 16, 32, 64
_NAN_BITS = 0x7FC00000
_MOST_ROW_BYTES = 80

Bytes = NDArray[np.uint8]


@brief
def round_measurements(rows: Table) -> None:
    """Leave 16 significant bits of each, which is 0.001° of a direction. Times are kept exactly.

    The bits below that are noise, and would be a quarter of the archive.
    """
    for row in rows.view(REPORT_BITS):
        for column in range(NUM_MEASUREMENTS):
            row["measurements"][column] = row["measurements"][column] + 0x80 & 0xFFFFFF00


def pack_rows(rows: Table, near_s: float) -> bytes:
    """Return `REPORT` rows without their ids and receipts. Times near `near_s` take the least room."""
    packed = np.empty(len(rows) * _MOST_ROW_BYTES, np.uint8)
    return packed[: _pack(rows, near_s, packed)].tobytes()


def unpack_rows(packed: bytes, count: int, near_s: float) -> Table:
    """Return what `pack_rows` was given. Each row's `id` is its place among them."""
    rows = np.empty(count, REPORT)
    unpack_into(np.frombuffer(packed, np.uint8), near_s, rows)
    return rows


@brief
def _pack(rows: Table, near_s: float, packed: Bytes) -> int:
    near, at, sender, kind = np.float64(near_s).view(np.int64), 0, 0, 0
    for row in rows.view(REPORT_BITS):
        flags_at, flags, at = at, 0, at + 1
        if row["sender"] != sender:
            sender, flags, at = row["sender"], flags | _NEW_SENDER, _put(row["sender"], packed, at)
        if row["kind"] != kind:
            kind, flags, at = row["kind"], flags | _NEW_KIND, _put(row["kind"], packed, at)
        for number in (np.int64(row["array"]), row["boot"], row["seq"], row["array_time_s"] ^ near):
            at = _put(number, packed, at)
        if row["age_s"]:
            flags, at = flags | _HAS_AGE, _put(row["age_s"], packed, at)
        for column in range(NUM_MEASUREMENTS):
            if row["measurements"][column] != _absent(column):
                flags |= _flag_of(column)
        for column in range(NUM_MEASUREMENTS):
            if flags & _flag_of(column):
                for shift in range(8, 32, 8):
                    packed[at], at = row["measurements"][column] >> shift & 0xFF, at + 1
        packed[flags_at] = flags
    return at


@brief
def unpack_into(packed: Bytes, near_s: float, rows: Table) -> None:
    """Do as `unpack_rows`, filling every field of some rows."""
    near, at, sender, kind = np.float64(near_s).view(np.int64), 0, 0, 0
    for place, row in enumerate(rows.view(REPORT_BITS)):
        flags, at = packed[at], at + 1
        if flags & _NEW_SENDER:
            sender, at = get_varint(packed, at)
        if flags & _NEW_KIND:
            kind, at = get_varint(packed, at)
        row["id"], row["sender"], row["kind"] = place, sender, kind
        row["array"], at = get_varint(packed, at)
        row["boot"], at = get_varint(packed, at)
        row["seq"], at = get_varint(packed, at)
        time, at = get_varint(packed, at)
        row["array_time_s"], row["received_s"], row["age_s"] = time ^ near, 0.0, 0
        if flags & _HAS_AGE:
            row["age_s"], at = get_varint(packed, at)
        for column in range(NUM_MEASUREMENTS):
            bits = np.int64(_absent(column))
            if flags & _flag_of(column):
                bits = np.int64(0)
                for shift in range(8, 32, 8):
                    bits, at = bits | np.int64(packed[at]) << shift, at + 1
            row["measurements"][column] = bits


@inlined
def _flag_of(column: int) -> int:
    return 1 if column < _NUM_DIRECTIONAL else 2 << column - _NUM_DIRECTIONAL


@inlined
def _absent(column: int) -> int:
    return 0 if column < _NUM_DIRECTIONAL else _NAN_BITS


@inlined
def _put(number: np.int64, packed: Bytes, at: int) -> int:
    """Write a number, taken as unsigned, and return where the next begins."""
    rest = np.int64(number)
    while rest & ~0x7F:
        packed[at], rest, at = rest & 0x7F | 0x80, rest >> 7 & (1 << 57) - 1, at + 1
    packed[at] = rest
    return at + 1
