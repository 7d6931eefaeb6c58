"""Compiled code that reads the usual strings and numbers of JSON, and gives up on any other.

The text must end with a zero byte. Each function takes a place in it and returns the next, or UNUSUAL.
"""

import math

import numpy as np

from soundfix.model.jit import inlined
from soundfix.model.name_table import Bytes

UNUSUAL = -1
SPACE, QUOTE, _BACKSLASH, _MINUS, _PLUS, _POINT, _ZERO, _NINE, _SMALL_E, _CAPITAL_E = b' "\\-+.09eE'
_MOST_DIGITS = 10**17  # One more digit still fits 63 bits.
_EXACT = 2**53
_POWERS_OF_TEN = np.array([float(10**power) for power in range(23)])  # A float holds these exactly.
_POWERS_OF_FIVE = np.array([5**power for power in range(27)])  # Twice any of these fits 63 bits.


@inlined
def skip_spaces(text: Bytes, at: int) -> int:
    """Pass over any spaces."""
    while text[at] == SPACE:
        at += 1
    return at


@inlined
def skip_string(text: Bytes, at: int) -> int:
    """Pass over a string that has no escapes."""
    if text[at] != QUOTE:
        return UNUSUAL
    at += 1
    while text[at] != QUOTE:
        if text[at] < SPACE or text[at] == _BACKSLASH:
            return UNUSUAL
        at += 1
    return at + 1


@inlined
def read_count(text: Bytes, at: int) -> tuple[int, int]:
    """Return a whole number with no sign, and the next place."""
    value, stop = _read_digits(text, at, 0)
    return value, UNUSUAL if stop > at + 1 and text[at] == _ZERO else stop


@inlined
def read_number(text: Bytes, at: int) -> tuple[float, int]:
    """Return the nearest float to a number, and the next place."""
    is_negative, power, is_whole = text[at] == _MINUS, 0, True
    digits, at = read_count(text, at + int(is_negative))
    if at != UNUSUAL and text[at] == _POINT:
        digits, stop = _read_digits(text, at + 1, digits)
        power, at, is_whole = at + 1 - stop, stop, False
    if at != UNUSUAL and (text[at] == _SMALL_E or text[at] == _CAPITAL_E):
        sign = text[at + 1]
        exponent, at = _read_digits(text, at + 1 + int(sign in (_MINUS, _PLUS)), 0)
        power, is_whole = power - exponent if sign == _MINUS else power + exponent, False
    if digits < _EXACT and abs(power) < len(_POWERS_OF_TEN):
        scale = _POWERS_OF_TEN[abs(power)]
        value = digits * scale if power > 0 else digits / scale
    elif digits and 0 <= -power < len(_POWERS_OF_FIVE):
        value = _divided(digits, -power)
    else:
        return 0.0, UNUSUAL
    return -value if is_negative and (digits or not is_whole) else value, at


@inlined
def _read_digits(text: Bytes, at: int, value: int) -> tuple[int, int]:
    start = at
    while _ZERO <= text[at] <= _NINE:
        if value >= _MOST_DIGITS:
            return 0, UNUSUAL
        value, at = 10 * value + (int(text[at]) - _ZERO), at + 1
    return value, at if at > start else UNUSUAL


@inlined
def _divided(digits: int, power: int) -> float:
    """Return digits / 10**power by long division. The last bit says if any is left, so it rounds once."""
    divisor = int(_POWERS_OF_FIVE[power])
    quotient, rest, shift = digits // divisor, digits % divisor, power + 1
    while quotient < 2 * _EXACT:
        bit = int(2 * rest >= divisor)
        quotient, rest, shift = 2 * quotient + bit, 2 * rest - bit * divisor, shift + 1
    return math.ldexp(float(2 * quotient + int(rest > 0)), -shift)
