"""Where the air is warmer than elsewhere on the site, as the thermometers have it.

Air that is warmer on one side bends the map, in ways that keep its angles, so no sound shows it. One
thermometer says little, since its own error is greater than such differences. A few dozen together do.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.mapping.scale import SIGMAS_PER_MEDIAN, is_plausible, means
from soundfix.model.acoustics import dry_speed_mps
from soundfix.model.arrays import Floats, Ints, Table

# Sigmas of the speed, as shares of it. Patches of air this wide differ by a fifth of a degree.
_PATCH_SIGMA = 3.5e-4
_PATCH_M = 1500.0
_LAPSE_SIGMA_PER_M = 9e-6  # 5 °C a kilometre of height, of either sign: cold air also pools in valleys
_LEAST_READING_SIGMA = 5e-4  # 0.3 °C: no thermometer speaks better for the paths around it
_OUTLIER_SIGMAS = 2.5  # a thermometer in the sun counts as no further out than this
_NUM_NEAREST = 64  # about two patches each way, where a quarter of the arrays have a thermometer


def with_local_speeds(sounds: Table, period: Ints, reports: Table, pose: Ints, positions_m: Floats) -> Table:
    """Return `KEPT_SOUND` rows with the speed of their own place. Each period of time is judged alone.

    `reports` are the sounds' `KEPT_REPORT` rows, and `pose` is each one's row of `positions_m`.
    """
    read = is_plausible(reports["temperature_c"])
    sound, pose, local = reports["sound"][read], pose[read], sounds.copy()
    factors = dry_speed_mps(reports["temperature_c"][read].astype(float)) / sounds["speed_mps"][sound]
    for each in np.unique(period[sound]):
        made, heard = period == each, period[sound] == each
        thermometers_m, usual = positions_m[np.unique(pose[heard])], means(pose[heard], factors[heard])[0]
        local["speed_mps"][made] *= 1 + _excess_speed(thermometers_m, usual, sounds["position_m"][made])
    return local


def mean_readings(temperature_c: Floats, pose: Ints, num_poses: int) -> Floats:
    """Return each pose's mean temperature, or NaN."""
    read, mean_c = is_plausible(temperature_c), np.full(num_poses, np.nan)
    mean_c[np.unique(pose[read])] = means(pose[read], temperature_c[read])[0]
    return mean_c


def _excess_speed(thermometers_m: Floats, factors: Floats, places_m: Floats) -> Floats:
    """Return by what share sound is faster at each of (n, 3) places than it is at the usual thermometer.

    `factors` is each thermometer's speed of sound over the one that was assumed.
    """
    excess = factors / np.median(factors) - 1
    sigma = max(SIGMAS_PER_MEDIAN * float(np.median(np.abs(excess))), _LEAST_READING_SIGMA)
    excess = excess.clip(-_OUTLIER_SIGMAS * sigma, _OUTLIER_SIGMAS * sigma)
    excess -= excess.mean()
    height_m, rise_m = (each[:, 2] - thermometers_m[:, 2].mean() for each in (thermometers_m, places_m))
    lapse = height_m @ excess / (height_m @ height_m + (sigma / _LAPSE_SIGMA_PER_M) ** 2)
    ranks = range(1, min(_NUM_NEAREST, len(excess)) + 1)
    apart_m, nearest = KDTree(thermometers_m[:, :2]).query(places_m[:, :2], ranks)
    weights = np.exp(-((apart_m / _PATCH_M) ** 2) / 2)
    patches = np.vecdot(weights, (excess - lapse * height_m)[nearest])
    return np.asarray(lapse * rise_m + patches / (weights.sum(axis=1) + (sigma / _PATCH_SIGMA) ** 2))
