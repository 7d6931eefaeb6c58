"""How far sound from behind a ridge seems to come from its crest, and how the map deforms if that is wrong.

Taken for straight, such paths fit a ridge that is partly unfolded: the far slope swings up and outward, by up
to 100 m, and the residuals look well. So each direction is lowered by a share of the angle between its crest
and its sound. That share is learned, since wind, warm air and the canopy all bend sound too. It is never
known well, so the map's response to it goes into the ellipses. That response is largest on a steep slope
that only paths over one ridge hold to the rest.
"""

import numpy as np

from soundfix.calibrate.solve.system import System
from soundfix.model.arrays import Floats

# Crests are judged from a map's own points, so much of each angle is noise, and a regression on the angles
# finds only about one part in this many of the share.
_ATTENUATION = 3.0
_MEASURED_SIGMA = 0.07  # the prior of a change in that part: about the scatter of one solve's
# The share's sigma, at shares of 0 and 1. An unfolded map hides most of its crests, so its error may be three
# times what they account for. Lowering by the whole angle leaves up to one and a half times.
_SHARE_SIGMAS = 1.6, 0.8


def weigh_crests(system: System, tolerance: float) -> tuple[float, Floats]:
    """Return the share that a settled system's residuals ask for, and its step for a sigma of the share."""
    share = system.start.crest_share
    coupling, information, gradient = system.lower_directions()
    if not coupling.any():
        return share, coupling
    step = system.solve(coupling, tolerance, 0.0)
    information += float(coupling @ step)
    measured = share * information - gradient + share / _ATTENUATION / _MEASURED_SIGMA**2
    measured /= information + _MEASURED_SIGMA**-2
    sigma = float(np.interp(share, (0, 1), _SHARE_SIGMAS))
    return float(np.clip(_ATTENUATION * measured, 0.0, 1.0)), sigma * step
