"""A roster's names as JSON strings, in tables that compiled code can search and copy from."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from soundfix.model.arrays import Ints
from soundfix.model.jit import brief, inlined
from soundfix.model.tables import widened

Bytes = NDArray[np.uint8]

ABSENT = -1
_LINE_END = ord("\n")
_MOST_PROBES = 32  # A name that finds no slot so near its own is left out, so no choice of names is slow.
_LEAST_SLOTS = 64
_START_BITS = 32

_encode_lines = msgspec.json.Encoder().encode_lines


class NameTable:
    """Follows a list of names that only grows."""

    def __init__(self, names: Sequence[str]) -> None:
        self._names, self._count = names, 0
        self.text: Bytes = np.zeros(0, np.uint8)
        """The names in their quotes, each on a line."""
        self.starts: Ints = np.zeros(1, np.int64)
        """Where each begins, and where the next will."""
        self.slots: Ints = np.full(_LEAST_SLOTS, ABSENT)
        """A hash table. A slot has a name's number, and below that its start."""
        self.catch_up()

    def __len__(self) -> int:
        return self._count

    def catch_up(self) -> None:
        """Take the names that the list has gained."""
        first, stop = self._count, len(self._names)
        if first == stop:
            return
        added, at = np.frombuffer(_encode_lines(self._names[first:]), np.uint8), self.starts.item(first)
        if at + len(added) > len(self.text):
            self.text = widened(self.text, 2 * (at + len(added)))
        self.text[at : at + len(added)] = added
        if 2 * stop > len(self.slots) or stop >= len(self.starts):
            self.slots, first = np.full(max(2 << stop.bit_length(), _LEAST_SLOTS), ABSENT), 0
            self.starts = np.zeros(len(self.slots) // 2 + 1, np.int64)
        _index(self.text, self.starts, self.slots, first, stop)
        self._count = stop


def hash_names(names: Sequence[str]) -> Ints:
    """Return `hash_of` each name as JSON spells it, without its quotes."""
    hashes = np.empty(len(names), np.int64)
    _hash_lines(np.frombuffer(bytearray(_encode_lines(names)), np.uint8), hashes)
    return hashes


@inlined
def hash_of(text: Bytes, start: int, stop: int) -> int:
    """Return the FNV-1a hash of text[start:stop]."""
    mixed = -0x340D631B7BDDDCDB
    for at in range(start, stop):
        mixed = (mixed ^ int(text[at])) * 0x100000001B3
    return mixed ^ mixed >> 32


@inlined
def number_of(given: Bytes, start: int, stop: int, text: Bytes, slots: Ints) -> int:
    """Return the number of the whole JSON string at given[start:stop], or ABSENT."""
    home = hash_of(given, start, stop)
    for probe in range(_MOST_PROBES):
        slot = int(slots[home + probe & len(slots) - 1])
        if slot == ABSENT:
            break
        at, own = start, slot & (1 << _START_BITS) - 1
        while at < stop and given[at] == text[own]:
            at, own = at + 1, own + 1
        if at == stop:
            return slot >> _START_BITS
    return ABSENT


@inlined
def _end_of_line(text: Bytes, at: int) -> int:
    while text[at] != _LINE_END:
        at += 1
    return at


@brief
def _index(text: Bytes, starts: Ints, slots: Ints, first: int, stop: int) -> None:
    for number in range(first, stop):
        start = starts[number]
        end = _end_of_line(text, start)
        starts[number + 1], home = end + 1, hash_of(text, start, end)
        for probe in range(_MOST_PROBES):
            if slots[home + probe & len(slots) - 1] == ABSENT:
                slots[home + probe & len(slots) - 1] = number << _START_BITS | start
                break


@brief
def _hash_lines(text: Bytes, hashes: Ints) -> None:
    start = 0
    for line in range(len(hashes)):
        end = _end_of_line(text, start)
        hashes[line], start = hash_of(text, start + 1, end - 1), end + 1
