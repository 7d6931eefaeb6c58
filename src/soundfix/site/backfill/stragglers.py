"""Says which reports could be of the same sound as a straggler, which is a late report among prompt ones.

A busy site has so many stragglers that nearly every report is near one. Few of those could share its sound,
and only they need be associated with it. The test is generous, because the locator has the last word.
"""

from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask

_SPEED_MPS = 340.0
_SPEED_SHARE = 0.1  # wind and temperature change the speed of sound by less than this
_ONSET_S = 0.12  # the onset of a blurred sound may be this late
_HEIGHT_M = 50.0  # heights and errors of position change the difference of two ranges by less than this
_BEARING_RAD = 0.3  # a bearing that is further out adds little to a sound's odds


class Arrivals(NamedTuple):
    """Some reports, as far as the test needs them."""

    ground_m: Floats
    """(n, 2): where each one's array stands."""
    time_s: Floats
    error_s: Floats
    """The most by which its clock may be out."""
    bearing: Floats
    """(n, 2): a unit vector toward its sound, or NaN if it has no useful bearing."""


def could_share_sound(arrivals: Arrivals, ones: Ints, others: Ints) -> Mask:
    """Return, for pairs of rows, whether some source fits the times and the bearings of both."""
    baseline_m = arrivals.ground_m[others] - arrivals.ground_m[ones]
    apart_m = np.hypot(*baseline_m.T)
    further_m = _SPEED_MPS * (arrivals.time_s[ones] - arrivals.time_s[others])
    slack_m = _SPEED_MPS * (_ONSET_S + arrivals.error_s[ones] + arrivals.error_s[others])
    slack_m += _HEIGHT_M + _SPEED_SHARE * np.abs(further_m)
    one, other = arrivals.bearing[ones], arrivals.bearing[others]
    # The baseline is the first range times its bearing less the second range times its own. Along the mean
    # bearing, that leaves the difference of the ranges, which the times give.
    both = one + other
    length = np.hypot(*both.T)
    misfit_m = np.abs(further_m * length**2 / 2 - np.vecdot(baseline_m, both))
    mistimed = misfit_m > 2 * slack_m + _BEARING_RAD * apart_m * np.maximum(length, 1.0)
    # The two rays meet if they leave the baseline on one side, and the second at the wider angle.
    first_rad, second_rad = (_angle_rad(baseline_m, bearing) for bearing in (one, other))
    first_size, second_size = np.abs(first_rad), np.abs(second_rad)
    off_line_rad = np.minimum(
        np.minimum(first_size, second_size), np.pi - np.maximum(first_size, second_size)
    )
    diverge = first_size > second_size + 2 * _BEARING_RAD
    diverge |= (first_rad * second_rad < 0) & (off_line_rad > _BEARING_RAD)
    return np.asarray((np.abs(further_m) <= apart_m + slack_m) & ~mistimed & ~diverge)


def _angle_rad(start: Floats, end: Floats) -> Floats:
    cross = start[:, 0] * end[:, 1] - start[:, 1] * end[:, 0]
    return np.asarray(np.arctan2(cross, np.vecdot(start, end)))
