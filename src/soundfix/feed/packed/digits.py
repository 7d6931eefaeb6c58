"""Compiled code that writes numbers and short texts, eight bytes at a time.

Each function takes a place in an array of bytes, and returns the next. It may spoil the eight bytes that
follow what it has written, so the array must have room for those.
"""

import numpy as np

from soundfix.compiler.words import WORD_BYTES, highest_bit, lowest_bit, set_word, word_at
from soundfix.feed.packed.integers import Bytes, put_bytes
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.jit import inlined

MINUS, POINT, ZERO, LETTER_A = b"-.0a"
_ZEROS = int.from_bytes(b"0" * WORD_BYTES)
_WORD = 10**WORD_BYTES  # Any number below this has its digits in one word.
_LAST_DIGIT = 1 << 8 * (WORD_BYTES - 1)
_TENS = 10 ** np.arange(WORD_BYTES + 1)
_POWERS_OF_36 = 36 ** np.arange(13)
_DIGITS_OF_36 = np.array(list(b"0123456789abcdefghijklmnopqrstuvwxyz"), np.uint8)


def word_of(text: bytes) -> int:
    """Return up to eight bytes as `put_word` takes them."""
    return int.from_bytes(text, "little", signed=True)


@inlined
def put_word(text: Bytes, at: int, word: int, size: int) -> int:
    """Write the first so many bytes of a word."""
    if not 0 <= at <= len(text) - WORD_BYTES:
        raise IndexError("no room for a word")
    set_word(text, at, np.int64(word))  # type: ignore[arg-type]
    return at + size


@inlined
def put_text(text: Bytes, at: int, source: Bytes, start: int, stop: int) -> int:
    """Write source[start:stop], which is usually short."""
    if not 0 <= start <= stop <= len(source) - WORD_BYTES:
        return put_bytes(text, at, source, start, stop)
    for done in range(0, stop - start, WORD_BYTES):
        put_word(text, at + done, word_at(source, start + done), WORD_BYTES)
    return at + stop - start


@inlined
def _spread(value: int) -> int:
    """Return the eight digits of a number below `_WORD`, one in each byte, with the first in the lowest."""
    # Each step divides all the parts at once, by multiplying: by 10,000, by 100 and by 10.
    high = value * 109_951_163 >> 40
    parts = high | value - 10_000 * high << 32
    high = parts * 10_486 >> 20 & 0x7F_0000_007F
    parts = high | parts - 100 * high << 16
    high = parts * 103 >> 10 & 0x000F_000F_000F_000F
    return high | parts - 10 * high << 8


@inlined
def _put_short(text: Bytes, at: int, value: int) -> int:
    digits = _spread(value)
    num_zeros = lowest_bit(digits | _LAST_DIGIT) >> 3
    return put_word(text, at, (digits | _ZEROS) >> 8 * num_zeros, WORD_BYTES - num_zeros)


@kernel
def _put_long(text: Bytes, at: int, value: int) -> int:
    high = value // _WORD
    if high < _WORD:
        at = _put_short(text, at, high)
    else:
        at = put_word(text, _put_short(text, at, high // _WORD), _spread(high % _WORD) | _ZEROS, WORD_BYTES)
    return put_word(text, at, _spread(value - high * _WORD) | _ZEROS, WORD_BYTES)


@inlined
def put_natural(text: Bytes, at: int, value: int) -> int:
    """Write a number that is not negative."""
    return _put_short(text, at, value) if value < _WORD else _put_long(text, at, value)


@inlined
def put_whole(text: Bytes, at: int, value: int) -> int:
    """Write any 64-bit number, even the least, which has no opposite."""
    if value >= 0:
        return put_natural(text, at, value)
    at, tens = put_word(text, at, MINUS, 1), -((value + 9) // 10)
    return _put_short(text, put_natural(text, at, tens) if tens else at, -(value + 10 * tens))


@inlined
def put_number(text: Bytes, at: int, value: int, decimals: int) -> int:
    """Write value / 10**decimals, with at most eight decimals. With any, at least one follows the point."""
    at, value = put_word(text, at, MINUS, int(value < 0)), abs(value)
    if decimals == 0:
        return put_natural(text, at, value)
    whole = value // _TENS[decimals]
    digits = _spread((value - whole * _TENS[decimals]) * _TENS[WORD_BYTES - decimals])
    at = put_word(text, put_natural(text, at, whole), POINT, 1)
    return put_word(text, at, digits | _ZEROS, (highest_bit(digits | 1) >> 3) + 1)


@kernel
def put_base_36(text: Bytes, at: int, value: int) -> int:
    """Write a number that is not negative, as ids spell it."""
    size = 1
    while size < len(_POWERS_OF_36) and value >= _POWERS_OF_36[size]:
        size += 1
    rest, base = np.uint64(value), np.uint64(36)  # Without a sign, dividing by a constant is one product.
    for place in range(at + size - 1, at - 1, -1):
        text[place], rest = _DIGITS_OF_36[rest % base], rest // base
    return at + size
