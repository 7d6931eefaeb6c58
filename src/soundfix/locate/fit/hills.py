"""How far the ground may leave the plane through a source's arrays.

The site's roughness is measured where arrays stand, which is mostly on the easy ground. It says nothing of a
valley's sides, or of a cliff or a gorge between them. So the prior on a source's height has heavy tails.
They end only where a source would be too loud for any sound on the ground. A helicopter that hovers
cannot be told from a saw on a cliff, and gets lines at the place below it.
"""

import math

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.model.measurement import Sensing

# However high a hill is, it counts as this many sigmas from the plane.
_HILL_SIGMAS = 2.0


@kernel
def highest_hill_m(options: Record, track: Record) -> float:
    """Return how far from its plane the ground under a track or a run could be."""
    return math.sqrt(max((options["hill_reach"] * track["half_range_m"]) ** 2 - track["nearest_m"] ** 2, 0.0))


@kernel
def is_on_hill(track: Record, rise_m: float) -> bool:
    """Return whether a source with this rise, up or down, is off its plane but may be on the ground."""
    return bool(_HILL_SIGMAS**2 * track["ground_var"] < rise_m**2 < track["hill_m"] ** 2)


@kernel
def height_var_m2(track: Record, rise_m: float) -> float:
    """Return the variance of the prior that a source is on the ground, for a fit that has this rise."""
    return (rise_m / _HILL_SIGMAS) ** 2 if is_on_hill(track, rise_m) else float(track["ground_var"])


@kernel
def guess_rise_m(memory: Memory, track: Record) -> float:
    """Return the least rise of the hill that every member points to, or zero if they do not all.

    A robust fit that began on the plane would take their elevations for outliers, and stay there.
    """
    source, lowest_m, highest_m = track["source"], math.inf, -math.inf
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if not (heard["aimed"] and heard["sensing"] == Sensing.FULL):
            return 0.0
        level_m = math.hypot(source[0] - heard["x_m"], source[1] - heard["y_m"])
        slope = heard["toward_z"] / math.hypot(heard["toward_x"], heard["toward_y"])
        rise_m = heard["z_m"] + slope * level_m - track["ground_m"]
        lowest_m, highest_m = min(lowest_m, rise_m), max(highest_m, rise_m)
    rise_m = max(lowest_m, 0.0) + min(highest_m, 0.0)
    return float(rise_m) if is_on_hill(track, rise_m) else 0.0
