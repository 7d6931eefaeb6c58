"""Tells a district's routine versions, which only keep its clocks and its air fresh, from those with news."""

import numpy as np

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.working_map import site_time_s
from soundfix.model.arrays import Table
from soundfix.model.calibration import Calibration

_SAME = {
    "arrays": ("boot", "clock", "placement"),
    "placements": ("array", "region", "from_s", "until_s", "handling", "unproven", "provisional"),
    "clocks": ("array", "boot", "placement", "from_array_time_s", "until_array_time_s", "first_id", "rough"),
    "regions": ("number", "frame", "fault"),
    "changes": ("number",),
}
# With less than these, a locator's sigmas still cover the last version's errors.
_MOVE_M = 3.0
_WIDENING = 1.3
_STEP_S = 0.015
_AIR_SIGMAS, _AIR_MPS = 2.0, 0.3


def is_routine(last: Calibration, new: Calibration) -> bool:
    """Return whether a large map from sounds has changed so little that its readers can wait for it."""
    if len(new.arrays) < SAMPLING.large_arrays or any(frame.is_surveyed for frame in new.frames):
        return False
    if last.frames != new.frames or not all(
        np.array_equal(getattr(last, table)[name], getattr(new, table)[name])
        for table, names in _SAME.items()
        for name in names
    ):
        return False
    moves_m = np.abs(new.placements["position_m"] - last.placements["position_m"])[:, :2]
    was_m2, is_m2 = (np.trace(each.placements["shared_covariance_m2"], 0, 1, 2) for each in (last, new))
    shown_s = new.clocks["reference_array_time_s"]
    steps_s = np.abs(site_time_s(new.clocks, shown_s) - site_time_s(last.clocks, shown_s))
    return bool(
        (moves_m < _MOVE_M).all()
        and (is_m2 < _WIDENING * was_m2 + 1).all()
        and (steps_s < _STEP_S).all()
        and _has_same_air(last.regions, new.regions)
    )


def _has_same_air(last: Table, new: Table) -> bool:
    speed_mps, wind_mps = (np.abs(new[name] - last[name]) for name in ("speed_mps", "wind_mps"))
    return bool(
        (speed_mps < _AIR_SIGMAS * last["speed_sigma_mps"] + _AIR_MPS).all()
        and (wind_mps.max(axis=1) < _AIR_SIGMAS * last["wind_sigma_mps"] + _AIR_MPS).all()
    )
