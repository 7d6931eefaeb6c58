"""Weighs a report against its being another sound's, with a time that `model/unpadded_times.py` doubts.

A misprinted report points at a real sound, so three of them would make a twin just after it. Its direction
therefore proves nothing, and it counts only as far as its time fits. A right one still joins its sound.
"""

from soundfix.locate.associate.radio import odds_on_longer_delay
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory
from soundfix.model.unpadded_times import lack_zeros, note_fraction

# The loss of one zero makes a fraction ten times as large, so this share of it is the error.
_LATE_SHARE = 0.9
# A misprint falls within a second of its sound, and points at it ten times more closely than clutter does.
_MISPRINT_HZ = 10.0


@kernel
def may_be_misprinted(memory: Memory, report: Record) -> bool:
    """Learn from a report's time, and return whether it may have lost a zero.

    The whole site shows the habit long before one array can. After that, an array must show that it lacks it.
    """
    scratch = memory.scratch
    note_fraction(scratch["fractions"], report["array_time_s"])
    if report["array"] >= len(memory.listeners):
        return False
    fractions = memory.listeners[report["array"]]["fractions"]
    is_short = note_fraction(fractions, report["array_time_s"])
    scratch["has_misprints"] |= lack_zeros(fractions) | lack_zeros(scratch["fractions"])
    return bool(is_short and scratch["has_misprints"])


@kernel
def misprint_hz(scratch: Record, report: Record, time_s: float) -> float:
    """Return the rate of clutter that would be as likely to give such a report as a misprint is."""
    late_s = _LATE_SHARE * (report["array_time_s"] % 1)
    return _MISPRINT_HZ * odds_on_longer_delay(scratch, scratch["now_s"] - time_s, late_s)
