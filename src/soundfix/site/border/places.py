"""Knows one sound by its time and place, where two cells have located it from different arrays.

That happens when a cell begins to read some arrays in the middle of a sound, or has been cut off.
"""

import math

import msgspec

from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.location import Location
from soundfix.site.epoch import Epoch

_SAME_Q = 16.0  # in squared sigmas of both fixes
_SLACK_M = 20.0  # between two cells' maps
_SLACK_S = 0.1  # far arrays notice an onset late
_SPEED_MPS = 340.0
_LONGEST_APART_S = 0.5  # between two fixes of one sound, however vague they are


class Place(msgspec.Struct, array_like=True, frozen=True):
    """Where and when a bang was."""

    frame: str
    time_s: float
    x_m: float
    y_m: float
    covariance_m2: tuple[float, float, float]

    @classmethod
    def of(cls, proposal: Proposal, solved: Epoch) -> "Place | None":
        """Return None for a run, whose events all have one place, and for a sound with no fix."""
        if (fix := proposal.fix) is None or proposal.sort != Sort.BANG:
            return None
        frame = solved.region_frames[proposal.region].name
        return cls(frame, proposal.time_s, fix.x_m, fix.y_m, fix.covariance_m2)

    def agrees_with(self, line: Location) -> bool:
        """Return whether a line may be of the same bang."""
        apart_s = abs((line.time or 0.0) - self.time_s)
        if apart_s > _LONGEST_APART_S or line.frame != self.frame or line.sort or line.ellipse is None:
            return False
        x_m, y_m = (line.x or 0.0) - self.x_m, (line.y or 0.0) - self.y_m
        # A fix from one side trades distance for time.
        if apart_s > _SLACK_S + math.hypot(x_m, y_m) / _SPEED_MPS:
            return False
        xx, xy, yy = map(sum, zip(self.covariance_m2, line.ellipse.covariance(), strict=True))
        xx, yy = xx + _SLACK_M**2 / _SAME_Q, yy + _SLACK_M**2 / _SAME_Q
        return bool(yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m < _SAME_Q * (xx * yy - xy * xy))
