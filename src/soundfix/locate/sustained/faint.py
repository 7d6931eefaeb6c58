"""Chooses the seeds of faint runs, which few arrays hear and each reports only now and then.

A few seconds cannot tell such a run from as many birds. Half a minute can, where birds seldom keep to one
bearing for so long. A seed is steady if its array has done that, and the share of seeds that are is learned.
"""

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.holds import FREE, hold_on
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.timelines import heard_between, serial_at
from soundfix.locate.sustained.listen import is_loose
from soundfix.locate.sustained.seeds import BRIEF_S, LONG_S, is_repeat
from soundfix.model.report import GUNSHOT_KIND

FAINT_S = 30.0
"""An array that barely hears a saw reports it about five times in this long."""
# A seed is steady with this many earlier reports of its label from its bearing.
_STEADY_REPEATS = 2
# A steady tone's bearing wanders more than a bang's, so a repeat may be this many sigmas off.
_REPEAT_SIGMAS = 3.0
# The share of steady seeds follows about the last 300.
_SHARE_GAIN = 0.003
# An array's own sources last the span this many times as often as seeds are steady, since a source's first
# reports are not.
_LASTING_PER_STEADY = 2.0
# However fleeting the site's sources have been, this share of them is taken to last.
_LEAST_LASTING = 0.1


@kernel
def is_steady(memory: Memory, seed: Record) -> bool:
    """Return whether a seed is steady, unless its array has just had one that was."""
    if seed["kind"] == GUNSHOT_KIND:
        return False
    scratch, listener, repeats = memory.scratch, memory.listeners[seed["array"]], 0
    for place in heard_between(memory, listener, seed["time_s"] - FAINT_S, seed["time_s"] - BRIEF_S):
        serial = serial_at(memory, place)
        other = at(memory.heard, serial)
        if (
            hold_on(memory, serial) == FREE
            and is_loose(other, serial, seed["frame"])
            and other["family"] == seed["family"]
        ):
            unexplained = other["echo_hz"] + other["lasting_hz"] < other["clutter_hz"]
            repeats += unexplained and is_repeat(seed, other, _REPEAT_SIGMAS)
    scratch["steady_share"] += _SHARE_GAIN * ((repeats >= _STEADY_REPEATS) - scratch["steady_share"])
    if repeats < _STEADY_REPEATS or scratch["now_s"] < listener["steady_s"] + LONG_S:
        return False
    listener["steady_s"] = scratch["now_s"]
    return True


@kernel
def fleeting_share(scratch: Record) -> float:
    """Return the share of the arrays' own sources that do not last for FAINT_S."""
    return float(1 - min(max(_LASTING_PER_STEADY * scratch["steady_share"], _LEAST_LASTING), 1.0))
