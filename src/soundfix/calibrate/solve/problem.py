"""What the geometry solvers take and give: one frame's unknowns and the evidence on them.

Conventions are those of `model.calibration`. Rows name each other by index. A row that no observation
touches is allowed, and only goes along with the frame. Every `*_sigma_*` of an unknown is a prior about
the value beside it: inf for none, 0 to hold it. Make tables with `blank`, which fills in the defaults.
"""

from dataclasses import dataclass, field

import numpy as np

from soundfix.model.arrays import Floats, Table

POSE = np.dtype(
    [
        ("position_m", "f8", 3),
        ("frame_from_array", "f8", (3, 3)),
        ("sensing", "i4"),
        ("region", "i4"),  # from `partition`; it shares out the work and does not change the answer
        ("gauge_weight", "f8"),  # its say in keeping the frame where it was; 0 for a newcomer
        ("position_sigma_m", "f8"),
        ("height_sigma_m", "f8"),
        ("heading_sigma_rad", "f8"),
        ("tilt_sigma_rad", "f8"),
        ("tie_m", "f8", 2),  # a phone's fix, east and north of any one origin
        ("tie_sigma_m", "f8"),
        ("spot", "i8"),  # above 0, and the same, for the poses of an array that was hung back near its spot
        ("temperature_c", "f8"),  # its thermometer's mean, or NaN
    ],
    align=True,
)

TIMEBASE = np.dtype(
    [
        ("pose", "i4"),
        ("reference_array_time_s", "f8"),
        ("offset_s", "f8"),
        ("drift", "f8"),
        ("offset_sigma_s", "f8"),
        ("drift_sigma", "f8"),
    ],
    align=True,
)

# The air over one area for a while. An error that all speeds share is an error of scale, which sound cannot
# see, so the sigmas say only how far one row may stray from the rest. A steady wind delays sound exactly as
# a slope across the clocks does, and is told from it only by how it turns the directions.
AIR = np.dtype(
    [
        ("speed_mps", "f8"),
        ("wind_mps", "f8", 2),
        ("speed_sigma_mps", "f8"),
        ("wind_sigma_mps", "f8"),
        ("period", "i8"),  # rows of one period are of the same time, and their speeds mostly stray together
    ],
    align=True,
)

SOUND = np.dtype(
    [
        ("position_m", "f8", 3),
        ("time_s", "f8"),
        ("air", "i4"),
        ("onset_sigma_s", "f4"),  # its kind's, as in `Noise`
    ],
    align=True,
)

# In any order, with at most one for each sound and pose. Sigmas are the scales of Student-t laws.
OBSERVATION = np.dtype(
    [
        ("sound", "i4"),
        ("clock", "i4"),
        ("array_time_s", "f8"),
        ("doa", "f4", 3),
        ("azimuth_sigma_rad", "f4"),  # inf, with the next, where there is no direction
        ("elevation_sigma_rad", "f4"),
        ("time_sigma_s", "f4"),  # inf to use the direction alone
    ],
    align=True,
)

# Predicted minus measured. NaN where the observation has no such part.
RESIDUAL = np.dtype(
    [
        ("azimuth_rad", "f4"),  # as an arc, about the array's top
        ("elevation_rad", "f4"),
        ("time_s", "f4"),
        # How much of each one's variance its own sound's fit absorbed: divide by sqrt(1 - leverage).
        ("leverage", "f4", 3),
    ],
    align=True,
)

NUM_LATENESS_TERMS = 3

_DEFAULTS = {
    "temperature_c": np.nan,
    "gauge_weight": 1.0,
    "speed_sigma_mps": 2.0,
    "wind_sigma_mps": 4.0,
    "onset_sigma_s": 0.0,
}


def blank(dtype: np.dtype[np.void], count: int) -> Table:
    """Return rows of one of this module's tables, with no priors and no measurements."""
    table = np.zeros(count, dtype)
    for name in dtype.names or ():
        table[name] = _DEFAULTS.get(name, np.inf if "sigma" in name else 0)
    if dtype == AIR:
        table["period"] = np.arange(count)
    return table


@dataclass(frozen=True, slots=True, eq=False)
class Problem:
    """One frame. With no prior on any position, the solvers keep it level and where it started."""

    poses: Table
    clocks: Table
    air: Table
    sounds: Table
    observations: Table
    direction_dof: float = 4.0
    time_dof: float = 4.0
    outdoors: bool = True
    """Sounds and arrays lie near one smooth ground, and most arrays are roughly upright."""
    lateness: Floats = field(default_factory=lambda: np.zeros(NUM_LATENESS_TERMS))
    """How late faint onsets and paths over ridges are. Learned; a solution's starts the next solve."""
    crest_share: float = 0.0
    """From 0 if a sound behind a ridge seems to come from where it is, to 1 if from the crest."""


@dataclass(frozen=True, slots=True, eq=False)
class Solution:
    """The outcome of one step."""

    fitted: Problem
    """The problem, row for row, with its unknowns solved. It can start another step."""
    residuals: Table
    """One `RESIDUAL` for each observation."""
    converged: bool
    num_iterations: int
    num_rounds: int
    """Exchanges with the regions inside the linear solves."""


@dataclass(frozen=True, slots=True, eq=False)
class Steps:
    """A calibration from a rough start, step by step."""

    directions: Solution
    timing: Solution
    joint: Solution


@dataclass(frozen=True, slots=True, eq=False)
class Uncertainty:
    """By pose and by clock, in the terms of `model.calibration`. Sigmas are against the neighbours."""

    position_sigma_m: Floats
    height_sigma_m: Floats
    heading_sigma_rad: Floats
    tilt_sigma_rad: Floats
    offset_sigma_s: Floats
    drift_sigma: Floats
    speed_sigma_mps: Floats
    """By row of air, against the frame's metres."""
    wind_sigma_mps: Floats
    bending_covariance_m2: Floats
    """(poses, 2, 2), with its margin: the error that noise leaves in the map's shape."""
    scale_sigma: float
    """The same in its scale, at a given speed of sound."""
    hidden_bow_m2: Floats
    """(poses,), on each axis. This and the next allow for what looks like geometry, whatever the noise."""
    hidden_scale_sigma: float
    crest_shift_m: Floats
    """(poses, 2): one sigma of how the map is deformed if `Problem.crest_share` is wrong."""
    crest_share: float
    """What the residuals say that it should be."""
