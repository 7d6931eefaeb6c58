"""Says where sounds are routine: they are many, in fair weather and on sharp clocks.

Such sounds are nearly all of a busy core's load, and are spared the work that hardly ever changes their
lines. Anywhere else each sound has little evidence and there is time for all of it.
See journal/routine-sounds.md.
"""

from soundfix.locate.clutter.rain import is_in_rain
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene

ROUTINE_HZ_PER_KM2 = 0.05
"""This is a tenth of Fernmoor's peak."""


@kernel
def is_routine_at(scene: Scene, memory: Memory, heard: Record) -> bool:
    """Return whether sounds are routine about a report's array."""
    hz_per_km2 = memory.listeners[heard["array"]]["activity"] * scene.laws["sounds_hz_per_km2"]
    is_hard = scene.regions[heard["region"]]["by_receipts"] or is_in_rain(memory, heard)
    return bool(hz_per_km2 > ROUTINE_HZ_PER_KM2 and not is_hard)


@kernel
def is_routine(scene: Scene, memory: Memory, track: Record) -> bool:
    """Do the same for a track or a draft."""
    return is_routine_at(scene, memory, at(memory.heard, track["members"][0]))
