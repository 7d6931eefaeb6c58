"""Searches that compiled code makes in rising numbers."""

from soundfix.model.arrays import Ints
from soundfix.model.jit import inlined


@inlined
def first_at_least(values: Ints, wanted: int, start: int, stop: int) -> int:
    """Return the first place from `start` whose value is at least the wanted one, or else `stop`."""
    while start < stop:
        middle = (start + stop) >> 1
        start, stop = (middle + 1, stop) if values[middle] < wanted else (start, middle)
    return start


@inlined
def first_near(values: Ints, wanted: int, guess: int) -> int:
    """Do the same among all the values, in steps that double from a guess. That reads little memory."""
    start, stop, step = min(max(guess, 0), len(values)), min(max(guess, 0), len(values)), 4
    while start > 0 and values[start - 1] >= wanted:
        start, stop, step = max(start - step, 0), start - 1, 2 * step
    while stop < len(values) and values[stop] < wanted:
        start, stop, step = stop + 1, min(stop + step, len(values)), 2 * step
    return first_at_least(values, wanted, start, stop)
