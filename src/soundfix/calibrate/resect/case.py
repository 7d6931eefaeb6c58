"""What a resection works on: one array's reports, the located sounds around it, and a guess at the array.

No report is ever matched to a sound for good. Each is weighed against every sound that could have caused
it, and against chance.
"""

from dataclasses import dataclass
from typing import NamedTuple, Self, TypeVar

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.model.measurement import Sensing
from soundfix.model.noise import RELIABILITY_KNOTS, Noise
from soundfix.model.sensing import flattened, sensing_of

# A well-supported sound. Tables of them are in order of time.
LANDMARK = np.dtype(
    [
        ("time_s", "f8"),
        ("position_m", "f8", 3),
        ("speed_mps", "f8"),
        ("wind_mps", "f8", 2),
        ("sigma_m", "f4"),  # along its worse horizontal axis
        ("onset_sigma_s", "f4"),
        ("half_range_m", "f4"),
        ("weight", "f4"),  # below 1 where sounds repeat, since a path's bias repeats with them
        ("frame", "i4"),
        ("region", "i4"),
    ],
    align=True,
)

HEARD = np.dtype(
    [
        ("array_time_s", "f8"),
        ("doa", "f8", 3),  # zeros when there is no direction
        ("sensing", "i8"),
        ("azimuth_sigma_rad", "f8"),
        ("elevation_sigma_rad", "f8"),
        ("clock_sigma_s", "f8"),  # how far its clock has wandered from the line through the newest reports
        ("chance_hz", "f8"),  # how often the array reports anything; per steradian, if it has a direction
    ],
    align=True,
)

# The order of a guess's eight unknowns: a shift, a small turn about the frame's axes, offset and drift.
NUM_UNKNOWNS = 8
POSITION = slice(0, 3)
TURN = slice(3, 6)
OFFSET = 6
DRIFT = 7

# However quiet the forest, a report follows its sound within about 2 s, wherever the array is.
_MIN_CHANCE_HZ = 0.5
_BURST_S = 2.0  # a volley's rate is counted this far each way
_DAY_S = 86_400.0  # a longer gap between two reports is a jump of the clock
HORIZON_RAD = 0.8
"""The width of the band of directions that sounds come from. A flat array's azimuths are spread over it."""
_SAME_WAY_RAD = 0.15  # two or three of a direction's errors
_EVEN_REPORTS = 10  # a few reports that agree in direction are no habit: this many are assumed to scatter
_STUCK_SHARE = 0.1  # of lone sounds; a working array has more, except in a chorus

_Times = TypeVar("_Times", float, Floats)


class Guess(NamedTuple):
    """An array's placement and clock, with the conventions of `model.calibration`."""

    position_m: Floats
    frame_from_array: Floats
    reference_array_time_s: float
    offset_s: float
    drift: float

    def site_time_s(self, array_time_s: _Times) -> _Times:
        return array_time_s - self.offset_s - self.drift * (array_time_s - self.reference_array_time_s)

    def about(self, array_time_s: float) -> Self:
        """Return the same clock with another reference."""
        offset_s = self.offset_s + self.drift * (array_time_s - self.reference_array_time_s)
        return self._replace(reference_array_time_s=array_time_s, offset_s=offset_s)

    def stepped(self, step_s: float) -> Self:
        """Return the same clock, set forward."""
        reference_s = self.reference_array_time_s + step_s
        return self._replace(reference_array_time_s=reference_s, offset_s=self.offset_s + step_s)


class RoughClock(NamedTuple):
    """An array's clock less the frame's, as far as times of receipt tell."""

    offset_s: float
    sigma_s: float


@dataclass(frozen=True, slots=True, eq=False)
class Case:
    """One array's `HEARD` rows, of one boot and in order of time, and one frame's `LANDMARK` rows."""

    heard: Table
    landmarks: Table
    path_sigma_s_per_m: float

    def part(self, rows: slice) -> "Case":
        return Case(self.heard[rows], self.landmarks, self.path_sigma_s_per_m)

    @property
    def middle_array_time_s(self) -> float:
        return float(self.heard["array_time_s"][len(self.heard) // 2])


def tabulate_heard(
    reports: Table, lone: Floats, noise: Noise, wander: float, *, may_be_stuck: bool = False
) -> Table:
    """Return `HEARD` rows for one array's reports, given the chance that each is of a lone sound.

    An array that seeks a place `may_be_stuck`. One that has a place has shown that it is not.
    """
    heard = np.zeros(len(reports), HEARD)
    time_s = heard["array_time_s"] = reports["array_time_s"]
    doa = heard["doa"] = reports["doa"]
    heard["clock_sigma_s"] = wander * np.sqrt(np.minimum(np.abs(time_s[-1] - time_s), _DAY_S) ** 3 / 3)
    aimed = reports["reliability"] > 0
    heard["azimuth_sigma_rad"] = np.interp(reports["reliability"], RELIABILITY_KNOTS, noise.azimuth_sigma_rad)
    heard["elevation_sigma_rad"] = np.interp(
        reports["reliability"], RELIABILITY_KNOTS, noise.elevation_sigma_rad
    )
    # Sounds come in bursts and from favourite spots, so chance is taken from the array's own habits.
    order = np.argsort(time_s)
    before = np.concatenate([[0.0], np.cumsum(lone[order])])
    first, stop = before[np.searchsorted(time_s[order], [time_s - _BURST_S, time_s + _BURST_S])]
    usual_hz = before[-1] / (np.ptp(time_s) + 2 * _BURST_S)
    rate_hz = np.maximum(np.maximum((stop - first - lone) / (2 * _BURST_S), usual_hz) / lone, _MIN_CHANCE_HZ)
    cell_sr = np.pi * _SAME_WAY_RAD**2
    if (sensing := sensing_of(doa)) != Sensing.FULL:
        doa, cell_sr = flattened(doa), 2 * _SAME_WAY_RAD * HORIZON_RAD
    same_way = (doa @ doa.T > np.cos(_SAME_WAY_RAD)) @ lone - lone
    # Where nearly all are repeats, the scattered ones weigh as little, or they would hide that habit.
    same_way /= before[-1] + _EVEN_REPORTS * (min(lone.mean() / _STUCK_SHARE, 1.0) if may_be_stuck else 1.0)
    density = np.maximum(same_way / cell_sr, 1 / (2 * np.pi * HORIZON_RAD))
    heard["sensing"] = sensing
    heard["chance_hz"] = rate_hz * np.where(aimed, density, 1.0)
    return heard


def sigmas(
    position_m: float = 0.0,
    height_m: float = 0.0,
    tilt_rad: float = 0.0,
    heading_rad: float = 0.0,
    offset_s: float = 0.0,
    drift: float = 0.0,
) -> Floats:
    """Return a sigma for each of the eight unknowns."""
    return np.array([position_m, position_m, height_m, tilt_rad, tilt_rad, heading_rad, offset_s, drift])
