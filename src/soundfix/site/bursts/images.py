"""Asks whether a burst with no position is the echo of a located shot, from a cliff or a wall of rock.

A face mirrors a shot, so its echo seems to come from a place behind it, at the very moment of the shot. That
moment gives the image's range from every array, and leaves only its direction to be found.
See journal/bugs/cliff-echo-opens-an-incident.md.
"""

import numpy as np

from soundfix.locate.any_source import places_m
from soundfix.model.arrays import Floats, Table
from soundfix.model.location import Location
from soundfix.site.bursts.readings import read_by_map
from soundfix.site.epochs.epoch import Epoch

_FEWEST_HEARERS, _MOST_REPORTS = 6, 100  # Fewer fit some image by chance.
_FITTING_SHARE = 0.75  # The rest of the hearers may have reported only a stray, or another face's echo.
# A report fits if it is within this length, this share of its way and so many sigmas, and points that way.
_FIT_M, _FIT_SHARE, _FIT_SIGMAS, _FIT_COSINE = 15.0, 0.01, 2.0, 0.9
_DIRECTIONS = np.exp(1j * np.radians(np.arange(360.0)))[:, None]
_RANGE_STEPS = 3


def is_echo_of(shot: Location, reports: Table, epoch: Epoch) -> bool:
    """Return whether a located shot's image explains most of some `REPORT` rows that the shot does not."""
    reports = reports[:_MOST_REPORTS]
    read = read_by_map(reports, epoch)
    read = read[np.array([frame.name == shot.frame for frame in epoch.region_frames], bool)[read["region"]]]
    ways_m = read["speed_mps"] * (read["time_s"] - (shot.time or 0.0))
    sigmas_m = np.hypot(read["speed_mps"] * read["clock_sigma_s"], read["position_sigma_m"])
    slack_m = _FIT_M + _FIT_SHARE * ways_m + _FIT_SIGMAS * sigmas_m
    detours_m = ways_m - np.abs(complex(shot.x or 0.0, shot.y or 0.0) - places_m(read))
    # A loud shot's line lacks the reports of its farthest hearers, which come among those of its echo.
    is_direct = np.abs(detours_m) < slack_m
    others = reports["array"][~np.isin(reports["id"], read["id"][is_direct])]
    wanted = max(_FEWEST_HEARERS, _FITTING_SHARE * len(np.unique(others)))
    if (is_late := ~is_direct & (detours_m > 0)).sum() < wanted:
        return False
    return _most_fitting(read[is_late], ways_m[is_late], slack_m[is_late]) >= wanted


def _most_fitting(read: Table, ways_m: Floats, slack_m: Floats) -> int:
    """Return how many arrays point to one place that is about these ways from them."""
    hearers_m = places_m(read)
    images_m = hearers_m.mean() + np.median(ways_m) * _DIRECTIONS
    for _ in range(_RANGE_STEPS):
        images_m += np.median(ways_m - np.abs(images_m - hearers_m), axis=1, keepdims=True) * _DIRECTIONS
    paths_m = images_m - hearers_m
    is_astray = np.cos(np.angle(paths_m) - read["bearing_rad"]) < _FIT_COSINE
    fits = (np.abs(ways_m - np.abs(paths_m)) < slack_m) & ~is_astray
    return len(np.unique(read["array"][fits[fits.sum(axis=1).argmax()]]))
