"""True metres. Sounds give only distance over speed, so the speed must come from thermometers or a setting.

An untied frame's metres are those of dry air, or of the humidity that was set, at the thermometers' word,
along straight paths. No sound can check that. Damper air leaves the frame too small; warm thermometers and
long paths leave it too large. Ellipses allow for either, and ties correct both.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.model.acoustics import damp_speed_mps, humidity_sigma, speed_of_sound
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.location import SIGMAS_95

_PLAUSIBLE_C = (-45.0, 55.0)
_RISE_PER_C = 1 / (2 * 288.0)  # the relative rise in speed for each degree, at ordinary temperatures
# One thermometer's error, until there are enough to tell, and how many thermometers that guess is worth.
_THERMOMETER_SIGMA_C = 2.0
_PRIOR_THERMOMETERS = 3.0
# Sound instruments in one air differ by no more than this. The rest of their spread is heat from outside,
# which only ever adds, so its mean is taken to have a sigma of this many times its spread.
_INSTRUMENT_SIGMA_C = 1.25
_HEAT_PER_SPREAD = 1.4
_SHARED_SIGMA_C = 0.15  # what the thermometers of one solve get wrong together, and those of the next do not
# No frame's metres are surer than this, since a delay of 0.35% of every travel time shows in nothing.
_UNSEEN_DELAY_SIGMA = 0.0035 / SIGMAS_95
# Every fix shares the thermometers' error, so its worst case lies this far out, with room for a fix's own.
_WORST_SIGMAS = 2.0
# Night is this coolest share of the readings, by the hour. If the other hours read this much warmer against
# the speed of sound, the thermometers hang in the sun.
_HOUR_S = 3600.0
_NIGHT_SHARE = 0.33
_SUNLIT_C = 1.0
_SETTING_SIGMA_C = 1.5
_SAME_AIR_S = 300.0  # even a front changes the air little in this time
_OUTLIER_SIGMAS = 3.0
# Thermometers that are far from the rest may be the right ones if they are this share of all, or if they are
# this many and most of the rest read exactly alike, as stuck ones do.
_RIVAL_SHARE = 0.25
_RIVAL_THERMOMETERS = 3
SIGMAS_PER_MEDIAN = 1.48


class Scale(NamedTuple):
    factor: float
    """True metres for each of the frame's."""
    sigma: float


def assumed_speed(options: CalibratorOptions) -> tuple[float, float]:
    """Return the speed that a new frame starts with, and the relative error of its metres."""
    if options.speed_of_sound_mps is not None:
        return options.speed_of_sound_mps, _SETTING_SIGMA_C * _RISE_PER_C
    speed_mps, sigma_mps = speed_of_sound(options.temperature_c, options.humidity_percent)
    return (
        speed_mps,
        sigma_mps / speed_mps if options.temperature_c is None else _SETTING_SIGMA_C * _RISE_PER_C,
    )


def on_the_earth(scale_sigma: float, speed_mps: float, thermometer_error_c: float) -> float:
    """Return the error of a frame's metres against the ground's, given the part that can be measured."""
    warmth_sigma = thermometer_error_c * _RISE_PER_C / _WORST_SIGMAS
    return float(np.hypot(scale_sigma, max(warmth_sigma, _unseen_sigma(speed_mps))))


def beyond_the_unseen(delay_sigma: float, speed_mps: float) -> float:
    """Return what a sign of delay adds to the allowance that every frame has."""
    return float(np.sqrt(max(delay_sigma**2 - _unseen_sigma(speed_mps) ** 2, 0.0)))


def _unseen_sigma(speed_mps: float) -> float:
    """Damp and delay err in opposite ways, so an ellipse that reaches the greater covers any mix of them."""
    return max(humidity_sigma(speed_mps), _UNSEEN_DELAY_SIGMA)


def is_plausible(temperature_c: Floats) -> Mask:
    """Exactly 0 is what firmware sends for a field that it never set. A thermometer seldom stays there."""
    possible = (temperature_c > _PLAUSIBLE_C[0]) & (temperature_c < _PLAUSIBLE_C[1])
    return np.asarray(possible & (temperature_c != 0))


def measure_scale(
    array: Ints, time_s: Floats, temperature_c: Floats, speed_mps: Floats, humidity_percent: float = 0.0
) -> Scale | None:
    """Compare each report's thermometer with the speed, in the frame's metres, at which its sound came.

    A thermometer's error repeats, so each counts once, and a few that are far from the rest not at all.
    """
    read = is_plausible(temperature_c)
    if not read.any():
        return None
    array, temperature_c = array[read], temperature_c[read].astype(float)
    factors = damp_speed_mps(temperature_c, humidity_percent) / speed_mps[read]
    shaded = _shaded(array, time_s[read], temperature_c, factors)
    factors = means(array[shaded], factors[shaded])[0]
    off = np.abs(factors - np.median(factors))
    seen = SIGMAS_PER_MEDIAN * np.median(off)
    prior = _PRIOR_THERMOMETERS * (_THERMOMETER_SIGMA_C * _RISE_PER_C) ** 2
    spread = np.sqrt((prior + len(off) * seen**2) / (_PRIOR_THERMOMETERS + len(off)))
    agreed = off <= _OUTLIER_SIGMAS * spread
    heated = _HEAT_PER_SPREAD**2 * max(seen**2 - (_INSTRUMENT_SIGMA_C * _RISE_PER_C) ** 2, 0.0)
    variance = spread**2 / agreed.sum() + heated + (_SHARED_SIGMA_C * _RISE_PER_C) ** 2
    factor, readings_c = factors[agreed].mean(), means(array[shaded], temperature_c[shaded])[0].round(3)
    stuck = np.median(np.abs(readings_c - np.median(readings_c))) == 0
    if np.mean(~agreed) >= _RIVAL_SHARE or (stuck and np.sum(~agreed) >= _RIVAL_THERMOMETERS):
        variance += (np.median(np.abs(factors[~agreed] - factor)) / _WORST_SIGMAS) ** 2
    return Scale(float(factor), float(np.sqrt(variance)))


def assumed_scale(assumed: tuple[float, float], age_s: Floats, speed_mps: Floats) -> Scale | None:
    """Compare the speed that a frame was founded with, and its error, with that of its first reports.

    `age_s` is the frame's at each report. Its first few sounds can have sized it several per cent wrongly.
    """
    if not (early := age_s < _SAME_AIR_S).any():
        return None
    return Scale(assumed[0] / float(speed_mps[early].mean()), assumed[1])


def _shaded(array: Ints, time_s: Floats, temperature_c: Floats, factors: Floats) -> Mask:
    """A frame's metres do not change with the hour, so the sun shows as warm hours that ask for more.

    Hours are chosen by their readings. Choosing by their factors would pick out the errors in their speeds.
    """
    hour_c = means((time_s // _HOUR_S).astype(np.int64), temperature_c)[1]
    night: Mask = hour_c <= np.quantile(hour_c, _NIGHT_SHARE)
    # Each thermometer is compared with itself, since the hours may not have the same ones.
    contrast = night - means(array, night.astype(float))[1]
    sunlit = -contrast @ factors > _SUNLIT_C * _RISE_PER_C * (contrast @ contrast)
    return night | ~sunlit


def means(group: Ints, values: Floats) -> tuple[Floats, Floats]:
    """Return the mean of each group that occurs, and that of each value's own group."""
    index = np.unique(group, return_inverse=True)[1]
    by_group = np.bincount(index, values) / np.bincount(index)
    return by_group, by_group[index]
