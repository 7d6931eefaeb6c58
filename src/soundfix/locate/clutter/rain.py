"""Whether a report was made in rain, and what an array's drops say of its silence.

Drops are the heartbeats of a downpour. Two that are numbered in a row prove that the array was running
between them, and that nothing which it sent meanwhile is lost or still on its way.
"""

from soundfix.locate.clutter.clutter_features import marks_for, perch_share
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.timelines import heard_between, serial_at

# Sounds are lost when arrays hear less than this share of their usual range, or are this often deaf.
_MASKED_REACH, _MASKING_HZ = 0.85, 1.0
# Dripping twigs are less than this share of the reports of rain.
_MOST_DRIPS = 0.45
UNKNOWN = -1


@kernel
def is_masked(heard: Record) -> bool:
    """Return whether a report's array was losing sounds, to a shorter range or to its dead time."""
    return bool(heard["reach"] < _MASKED_REACH or heard["district_surge_hz"] > _MASKING_HZ)


@kernel
def is_in_rain(memory: Memory, heard: Record) -> bool:
    masking = heard["district_surge_hz"] > 0 and is_masked(heard)
    return bool(masking and perch_share(marks_for(memory.scratch, heard)) < _MOST_DRIPS)


@kernel
def count_missing(memory: Memory, listener: Record, time_s: float) -> int:
    """Return how many of an array's reports are missing between the two about a time, or UNKNOWN."""
    place = heard_between(memory, listener, time_s, time_s).stop
    if not listener["heard"]["first"] < place < listener["heard"]["stop"]:
        return UNKNOWN
    earlier, later = serial_at(memory, place - 1), serial_at(memory, place)
    if at(memory.heard, earlier)["serial"] != earlier or at(memory.heard, later)["serial"] != later:
        return UNKNOWN
    before, after = at(memory.reports, earlier), at(memory.reports, later)
    if before["boot"] != after["boot"] or after["seq"] <= before["seq"]:
        return UNKNOWN
    return int(after["seq"] - before["seq"] - 1)
