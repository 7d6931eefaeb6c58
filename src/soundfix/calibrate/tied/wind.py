"""Foretells the wind from that of the newest sounds.

One sound shows its wind only to a few metres a second, so the site's usual wind is learned from many. But
weather lasts for hours, and a gale is several times as strong as the usual. A fix drifts about a metre for
each metre a second that is not allowed for.
"""

import numpy as np

from soundfix.calibrate.tied.evidence import Evidence
from soundfix.model.arrays import Floats

_MOST_SOUNDS = 20
_WEATHER_S = 2 * 86_400.0  # An older sound says nothing of how windy it is now,
_STEADY_S = 8 * 3600.0  # and the wind keeps its direction for about this long.
_ONE_WIND_S = 1800.0  # If all the sounds came within this time, their usual wind is the present one.
_GUST_SHARE = 0.25  # of its variance, which is new with every sound
_STRENGTHS = {1.0: 0.9, 2.0: 0.08, 4.0: 0.02}  # factors on the usual sigma, and the share of days with each


def present_wind_mps(evidence: Evidence, now_s: float) -> tuple[Floats, float]:
    """Return the wind that the next sound will have, and its sigma on each axis."""
    usual_mps, sounds = evidence.spreads.air_mps[1:], evidence.sounds[-_MOST_SOUNDS:]
    usual_mps2 = float(np.square(evidence.spreads.air_sigma_mps[1:]).mean())
    is_fitted = (sounds["air_precision"][:, 1:] > 0).all(axis=1)
    sounds = sounds[is_fitted & (np.abs(now_s - sounds["time_s"]) < _WEATHER_S)]
    if not len(sounds) or np.ptp(evidence.sounds["time_s"][-_MOST_SOUNDS:]) < _ONE_WIND_S:
        return usual_mps, usual_mps2**0.5
    times_s = np.append(sounds["time_s"], now_s)
    alike = (1 - _GUST_SHARE) * np.exp(-np.abs(times_s[:, None] - times_s) / _STEADY_S)
    np.fill_diagonal(alike, 1.0)
    # The axes are the strength, the wind's east and north parts, and the sounds.
    variances_mps2 = usual_mps2 * np.square(list(_STRENGTHS))[:, None]
    unusual_mps = (sounds["air_seen_mps"][:, 1:] - usual_mps).T
    noise_mps2 = np.eye(len(sounds)) / sounds["air_precision"].T[1:, None]
    precisions = np.linalg.inv(variances_mps2[..., None, None] * alike[:-1, :-1] + noise_mps2)
    shared_mps2, pulls = variances_mps2[..., None] * alike[-1, :-1], np.matvec(precisions, unusual_mps)
    logs = (np.linalg.slogdet(precisions)[1] - np.vecdot(pulls, unusual_mps)).sum(axis=1) / 2
    chances = np.exp(logs - logs.max()) * list(_STRENGTHS.values())
    means_mps = np.vecdot(shared_mps2, pulls)
    # The map takes up about half of an unusual wind, so the forecast may be out by as much again.
    variance_mps2 = np.average(variances_mps2 + means_mps**2, 0, chances).mean()
    return usual_mps + np.average(means_mps, 0, chances), float(np.sqrt(variance_mps2))
