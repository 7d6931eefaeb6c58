"""Whole numbers in few bytes. Each function takes a place in an array of bytes, and returns the next."""

import numpy as np
from numpy.typing import NDArray

from soundfix.compiler.words import WORD_BYTES, lowest_bit, word_at
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Ints
from soundfix.model.jit import inlined, inlined_unchecked

Bytes = NDArray[np.uint8]

MOST_VARINT_BYTES = 10
_TOP_BITS = 0x8080808080808080 - 2**64
_WIDEST_IN_A_WORD = 57  # A value so wide fits, wherever in a byte it begins.


@kernel
def put_varint(data: Bytes, at: int, value: int) -> int:
    """Write a number that is not negative, seven bits to a byte."""
    while value > 0x7F:
        data[at] = value & 0x7F | 0x80
        at, value = at + 1, value >> 7
    data[at] = value
    return at + 1


@inlined
def _has_word(data: Bytes, at: int) -> bool:
    return 0 <= at <= len(data) - WORD_BYTES


@inlined
def get_varint(data: Bytes, at: int) -> tuple[int, int]:
    """Return what `put_varint` wrote, and the next place."""
    # Lengths are hard to predict, so the usual ones are read with no branch for each byte.
    word = word_at(data, at) if _has_word(data, at) else -1
    ends = ~word & _TOP_BITS
    if ends:
        word &= ends ^ ends - 1
        word = word & 0x007F007F007F007F | word >> 1 & 0x3F803F803F803F80
        word = word & 0x00003FFF00003FFF | word >> 2 & 0x0FFFC0000FFFC000
        return word & 0x0FFFFFFF | word >> 4 & 0x00FFFFFFF0000000, at + (lowest_bit(ends) >> 3) + 1
    value = shift = 0
    while True:
        byte = int(data[at])
        value, at, shift = value | (byte & 0x7F) << shift, at + 1, shift + 7
        if byte <= 0x7F:
            return value, at


@kernel
def put_signed(data: Bytes, at: int, value: int) -> int:
    """Write a number of either sign, whose size is below 2**62."""
    return put_varint(data, at, value << 1 ^ value >> 63)


@inlined
def get_signed(data: Bytes, at: int) -> tuple[int, int]:
    """Return what `put_signed` wrote, and the next place."""
    value, at = get_varint(data, at)
    return value >> 1 ^ -(value & 1), at


@kernel
def put_column(data: Bytes, at: int, values: Ints) -> int:
    """Write the number of bits that the widest of some values needs, and then each in so many bits."""
    widest = width = 0
    for row in range(len(values)):
        widest |= int(values[row])
    while width < 64 and widest >> width:
        width += 1
    data[at], bit = width, 8 * (at + 1)
    for row in range(len(values)):
        done = 0
        while done < width:
            used = bit & 7
            count, kept = min(8 - used, width - done), int(data[bit >> 3]) if used else 0
            data[bit >> 3] = kept | (int(values[row]) >> done & (1 << count) - 1) << used
            done, bit = done + count, bit + count
    return bit + 7 >> 3


@kernel
def get_column(data: Bytes, at: int, values: Ints) -> int:
    """Fill `values` with what `put_column` wrote."""
    width, bit = int(data[at]), 8 * (at + 1)
    for row in range(len(values)):
        if width <= _WIDEST_IN_A_WORD and _has_word(data, bit >> 3):
            values[row], bit = word_at(data, bit >> 3) >> (bit & 7) & (1 << width) - 1, bit + width
            continue
        done = value = 0
        while done < width:
            count = min(8 - (bit & 7), width - done)
            value |= (int(data[bit >> 3]) >> (bit & 7) & (1 << count) - 1) << done
            done, bit = done + count, bit + count
        values[row] = value
    return bit + 7 >> 3


@kernel
def skip_column(data: Bytes, at: int, count: int) -> int:
    """Pass over a column of so many values."""
    return at + 1 + (int(data[at]) * count + 7 >> 3)


@kernel
def put_bytes(data: Bytes, at: int, source: Bytes, start: int, stop: int) -> int:
    """Write source[start:stop]."""
    if start < stop and not (0 <= at <= len(data) - (stop - start) and start >= 0 and stop <= len(source)):
        raise IndexError("index is out of bounds")
    _copy(data, at, source, start, stop - start)
    return at + stop - start


@inlined_unchecked
def _copy(data: Bytes, at: int, source: Bytes, start: int, count: int) -> None:
    for step in range(count):
        # An unsigned index needs no check for counting from the end, so many bytes are copied at once.
        data[np.uint64(at + step)] = source[np.uint64(start + step)]


@kernel
def has_bytes(data: Bytes, at: int, source: Bytes, start: int, stop: int) -> bool:
    """Return whether source[start:stop] stands at a place."""
    while start < stop and at < len(data) and data[at] == source[start]:
        at, start = at + 1, start + 1
    return start == stop
