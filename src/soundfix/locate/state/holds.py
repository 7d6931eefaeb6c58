"""How surely each report is held, in one byte, so that a sieve can pass it over without fetching it.

Most reports belong to sounds that are well known, and most sieves want only the others. A hold may be
understated, which costs a fetch. It is never overstated, so it changes no answer.
"""

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, YOUNG, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.model.jit import inlined

FREE, HELD, OWNED, FIRM = range(4)
"""A report is in no track; in some track; in a named one that is not young; and in that with a firm gain."""


@inlined
def hold_on(memory: Memory, serial: int) -> int:
    """Return one of those for a report."""
    return int(at(memory.holds, serial))


@inlined
def set_hold(memory: Memory, serial: int, hold: int) -> None:
    """Set one of those for a report."""
    memory.holds[serial & (len(memory.holds) - 1)] = hold


@kernel
def claim(scene: Scene, memory: Memory, track: Record, heard: Record, gain: float) -> None:
    """Let a report know the track that has it among its members."""
    heard["track"], heard["gain"] = track["serial"], gain
    is_owned = track["count"] > YOUNG and track["number"] != NOBODY
    is_firm = heard["gain"] >= scene.options["firm_odds"]
    set_hold(memory, heard["serial"], (FIRM if is_firm else OWNED) if is_owned else HELD)


@kernel
def loosen(memory: Memory, track: Record) -> None:
    """Lower the holds of a track that has lost its name, or has become young again."""
    for k in range(track["count"]):
        set_hold(memory, track["members"][k], HELD)


@kernel
def unname(memory: Memory, track: Record) -> None:
    """Leave a track without a name."""
    track["number"] = NOBODY
    loosen(memory, track)
