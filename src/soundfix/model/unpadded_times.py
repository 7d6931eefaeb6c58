"""Recognises firmware that prints a time's microseconds or milliseconds without their leading zeros.

`printf("%d.%d")` gives 12.05 s as 12.50000, so one time in ten is late by up to 0.9 s. Such firmware never
gives a fraction under 0.1. A late time is also *short*: it has fewer digits than the array's others. So has
a right one that ends in zero, and the two are about equally common. All other times are right.
"""

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.jit import inlined

# Sound firmware gives this many times in a row with no fraction under 0.1 once in ten million.
_TELLING_TIMES = 150
# An array that has given such a fraction is trusted for this many further times.
_TRUSTED_TIMES = 100
# The bits of `tenths` once every tenth of a second but the first has been seen. A timer does not get there.
_ALL_BUT_FIRST = 0b1111111110
_MILLISECOND_DIGITS, _MICROSECOND_DIGITS = 3, 6

# What some times have shown, of one array or of a whole site.
FRACTIONS = np.dtype(
    [
        ("count", "i4"),  # since the last fraction under 0.1, less _TRUSTED_TIMES if there was one
        ("tenths", "i2"),  # a bit for each first digit among those
        ("digits", "i2"),  # the most that any fraction has had
    ],
    align=True,
)


@inlined
def note_fraction(fractions: Table, time_s: float) -> bool:
    """Count a time. Return whether it is short, and nothing has lately shown that zeros are printed."""
    number, digits = int(time_s % 1 * 10**_MICROSECOND_DIGITS + 0.5), _MICROSECOND_DIGITS
    tenth = number // 10 ** (_MICROSECOND_DIGITS - 1)
    while digits and number % 10 == 0:
        number, digits = number // 10, digits - 1
    if not digits:
        return False
    most = fractions["digits"] = max(int(fractions["digits"]), digits)
    if tenth:
        fractions["count"] = min(int(fractions["count"]) + 1, _TELLING_TIMES)
        fractions["tenths"] |= 1 << tenth
    else:
        fractions["count"], fractions["tenths"] = -_TRUSTED_TIMES, 0
    return bool(
        fractions["count"] > 0 and digits < most and most in (_MILLISECOND_DIGITS, _MICROSECOND_DIGITS)
    )


@inlined
def lack_zeros(fractions: Table) -> Table:
    """Return, for one `FRACTIONS` row or for each of many, whether its times surely lack leading zeros."""
    shown: Table = (fractions["count"] == _TELLING_TIMES) & (fractions["tenths"] == _ALL_BUT_FIRST)
    # Times that are rounded to tenths have no such fraction either.
    shown &= fractions["digits"] > 1
    return shown
