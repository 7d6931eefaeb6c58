"""Tries every placement of a map on its plain sounds, which costs a twentieth of a pass."""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.gate import count_spots
from soundfix.calibrate.state.sampling import newest_by_ground
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.plain_sounds import PlainSounds
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

_FITTING_SIGMAS = 2.5
# An array may miss or misfit so many plain sounds, and so many for each that it fits. One right array in a
# hundred exceeds that, and four in five of those that are over 120 m out.
_ALLOWED_MISSES, _MISSES_A_FIT = 1.5, 0.7


class PlainTrial(NamedTuple):
    """Each is by placement."""

    num_fitted: Ints
    num_spots: Floats
    """The distinct spots of the sounds that it fitted."""
    is_refuted: Mask


def try_on_plain_sounds(reports: Table, count: int, working_map: WorkingMap, effort: Effort) -> PlainTrial:
    """Use about the newest `count` of each array's `REPORT` rows. All are of arrays that have a place."""
    reports, size = newest_by_ground(reports, working_map, count), len(working_map.placements)
    effort.spend(Task.PLAIN_REPORT, len(reports))
    heard, misses = PlainSounds(working_map).find(reports)
    matches, rows = heard.matches, working_map.arrays["placement"][reports["array"]].astype(np.int64)
    fits = (np.abs(matches["residual"]) < _FITTING_SIGMAS * matches["sigma"])[:, :2].all(axis=1)
    failed = np.append(
        rows[~fits & (matches["sound"] != NO_ROW)], working_map.arrays["placement"][misses["array"]]
    )
    num_fitted, num_failed = (np.bincount(each, minlength=size) for each in (rows[fits], failed))
    paths_m = (
        heard.sounds["position_m"][matches["sound"][fits]] - working_map.placements["position_m"][rows[fits]]
    )
    is_refuted = num_failed > _ALLOWED_MISSES + _MISSES_A_FIT * num_fitted
    return PlainTrial(num_fitted, count_spots(paths_m, rows[fits], size), is_refuted)
