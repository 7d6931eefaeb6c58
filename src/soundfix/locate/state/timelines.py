"""Each array's two timelines: the reports that it has made, and the tracks that are due at it.

A timeline is a run of `Memory.entries` in order of time, so a place in it is an index into that table.
It slides along a block of the table. At the block's end it sheds what is stale and starts again, in a block
of the size that it then needs. So a quiet array takes a few entries, and a busy one some hundreds.
"""

import numpy as np

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import AWAITED, BLOCK_SIZES, LOOK_BACK_S, RECENT, Memory, at
from soundfix.model.jit import inlined

_NO_BLOCK = 0
_FULLEST = 0.8  # A timeline fills at most this share of a new block, so that it is seldom moved.


@kernel
def note_heard(memory: Memory, listener: Record, time_s: float, serial: int) -> None:
    """Add a report to its array's timeline."""
    span, block, entries = listener["heard"], listener["heard_block"], memory.entries
    if span["stop"] == block["stop"]:
        # A report settles only when its array makes another, which on a quiet site may be much later.
        while _begins_long_ago(memory, span) and not _is_kept(memory, entries[span["first"]]["serial"]):
            span["first"] += 1
        _move(memory, span, block)
    _insert(memory, span, RECENT, time_s, serial)
    listener["newest_s"] = max(listener["newest_s"], time_s)


@kernel
def note_expected(memory: Memory, listener: Record, time_s: float, serial: int) -> None:
    """Add a track to the timeline of an array that it reaches."""
    span, block = listener["expected"], listener["expected_block"]
    if span["stop"] == block["stop"]:
        while _begins_long_ago(memory, span):
            span["first"] += 1
        _move(memory, span, block)
    _insert(memory, span, AWAITED, time_s, serial)


@inlined
def heard_between(memory: Memory, listener: Record, from_s: float, until_s: float) -> range:
    """Return the places of an array's reports between two times."""
    if listener["newest_s"] < from_s:
        return range(np.intp(listener["heard"]["stop"]), np.intp(listener["heard"]["stop"]))
    return _between(memory, listener["heard"], from_s, until_s)


@inlined
def expected_between(memory: Memory, listener: Record, from_s: float, until_s: float) -> range:
    """Return the places of the tracks that are due at an array between two times."""
    return _between(memory, listener["expected"], from_s, until_s)


@inlined
def serial_at(memory: Memory, place: int) -> int:
    """Return the serial of the report or the track at a place in a timeline."""
    return int(memory.entries[np.uintp(place)]["serial"])


@inlined
def time_at(memory: Memory, place: int | np.intp) -> float:
    """Return the time of the report at a place in a timeline, or when the track there is due."""
    return float(memory.entries[np.uintp(place)]["time_s"])


@inlined
def _between(memory: Memory, span: Record, from_s: float, until_s: float) -> range:
    oldest, stop = np.intp(span["first"]), np.intp(span["stop"])
    while stop > oldest and time_at(memory, stop - 1) > until_s:
        stop -= 1
    first = stop
    while first > oldest and time_at(memory, first - 1) >= from_s:
        first -= 1
    return range(first, stop)


@kernel
def _insert(memory: Memory, span: Record, most: int, time_s: float, serial: int) -> None:
    entries, place = memory.entries, np.intp(span["stop"])
    span["first"], span["stop"] = max(span["first"], place + 1 - most), place + 1
    while place > span["first"] and time_at(memory, place - 1) > time_s:
        entries[place] = entries[place - 1]
        place -= 1
    entries[place]["time_s"], entries[place]["serial"] = time_s, serial


@kernel
def _begins_long_ago(memory: Memory, span: Record) -> bool:
    """Return whether a timeline's first two entries are both stale. A batch looks back over all of it."""
    if span["stop"] - span["first"] < 2 or not memory.scratch["streaming"]:
        return False
    return bool(time_at(memory, span["first"] + 1) < memory.scratch["now_s"] - LOOK_BACK_S)


@kernel
def _is_kept(memory: Memory, serial: int) -> bool:
    return bool(at(memory.heard, serial)["serial"] == serial)


@kernel
def _move(memory: Memory, span: Record, block: Record) -> None:
    """Move a timeline to the start of a block that has room for more. That may be its own."""
    count, size = span["stop"] - span["first"], 0
    while size + 1 < len(BLOCK_SIZES) and count > _FULLEST * BLOCK_SIZES[size]:
        size += 1
    old, old_size = block["stop"] - BLOCK_SIZES[block["size"]], block["size"]
    has_block = block["stop"] != _NO_BLOCK
    start = old if has_block and size == old_size else _take_block(memory, size)
    for k in range(count):
        memory.entries[start + k] = memory.entries[span["first"] + k]
    span["first"], span["stop"] = start, start + count
    block["stop"], block["size"] = start + BLOCK_SIZES[size], size
    if has_block and size != old_size:
        # The free blocks of each size are a stack, linked through their first entries.
        free = memory.scratch["free_blocks"]
        memory.entries[old]["serial"], free[old_size] = free[old_size], old


@kernel
def _take_block(memory: Memory, size: int) -> int:
    scratch, start = memory.scratch, memory.scratch["free_blocks"][size]
    if start != _NO_BLOCK:
        scratch["free_blocks"][size] = memory.entries[start]["serial"]
        return int(start)
    scratch["num_entries"] += BLOCK_SIZES[size]
    return int(scratch["num_entries"] - BLOCK_SIZES[size])
