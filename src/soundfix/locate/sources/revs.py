"""Bangs at the spot of a running saw: its own revs, or those of a second saw at the same tree.

The run's beams count against such a bang, since the run explains its directions. They are also the reason
to expect one there, and without that a rev would need twice the reports of any other sound.
"""

import math

from soundfix.locate.kernels.kernel import kernel
from soundfix.locate.state.memory import BEAMS, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene, label_odds
from soundfix.locate.sustained.workspace import STILL

# Sawyers who work together are about this far apart.
_CREW_M = 15.0


@kernel
def revs_hz_per_m2(scene: Scene, memory: Memory, array: int, family: int, x_m: float, y_m: float) -> float:
    """Return how often bangs are made at a point because of the still runs that an array hears.

    A batch expects none, so that onsets which agree by chance do not reach the calibration.
    """
    rate, listener = 0.0, memory.listeners[array]
    for beam in range(BEAMS if memory.scratch["streaming"] else 0):
        serial = listener["beam_runs"][beam]
        run = at(memory.runs, serial)
        if serial == NOBODY or run["serial"] != serial or not run["confirmed"]:
            continue
        known = run["state_covariance"]
        variance_m2 = (known[0, 0] + known[1, 1]) / 2 + _CREW_M**2
        q = ((x_m - run["state"][0]) ** 2 + (y_m - run["state"][1]) ** 2) / variance_m2
        density = 1 / (math.tau * variance_m2 * (1 + q / 4) ** 3)
        rate += density * math.exp(run["sort_odds"][STILL]) * label_odds(scene.laws, family, run["family"])
    return float(scene.options["revs_hz"] * rate)
