"""Tells routine versions and epochs, which only keep the clocks and the air fresh, from those with news."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.working_map import site_time_s
from soundfix.districts.compose import maps_of
from soundfix.districts.epochs import SiteEpoch
from soundfix.districts.excerpts import excerpt
from soundfix.districts.stitching.stitch import Stitch
from soundfix.districts.version import Version
from soundfix.model.arrays import Ints, Table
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


class Reading(NamedTuple):
    """An epoch, with the versions that one reader needs of it, by rising district."""

    epoch: SiteEpoch
    versions: Sequence[Version]


def is_routine_for(arrays: Ints, last: Reading, new: Reading) -> bool:
    """Return whether a reader of only these arrays can wait for an epoch, since its news is of others."""
    stitches = last.epoch.stitch, new.epoch.stitch
    if not last.epoch.plan == new.epoch.plan > 0 or stitches[0].frames != stitches[1].frames:
        return False
    return [each.district for each in last.versions] == [each.district for each in new.versions] and all(
        maps_of(old, stitches[0]) == maps_of(now, stitches[1])
        and _has_same_time(now, *stitches)
        and (old.serial == now.serial or _is_routine_among(arrays, old, now))
        for old, now in zip(last.versions, new.versions, strict=True)
    )


def _is_routine_among(arrays: Ints, last: Version, new: Version) -> bool:
    rows = np.flatnonzero(np.isin(last.arrays, arrays))
    is_alike = last.plan == new.plan and np.array_equal(last.arrays, new.arrays)
    return is_alike and is_routine(last.calibration, new.calibration, rows)


def _has_same_time(version: Version, last: Stitch, new: Stitch) -> bool:
    """A piece's clocks are those on its border, where a slope of time shows most."""
    for piece in version.pieces:
        was_s, is_s = (each.alignments[piece.key].site_clocks(piece)["offset_s"] for each in (last, new))
        if not (len(piece.clocks) and (np.abs(is_s - was_s) < _STEP_S).all()):
            return False
    return True


def is_routine(last: Calibration, new: Calibration, arrays: Ints | None = None) -> bool:
    """Return whether a large map from sounds has changed so little that its readers can wait for it.

    Given `arrays`, it speaks only of those.
    """
    if len(new.arrays) < SAMPLING.large_arrays or any(frame.is_surveyed for frame in new.frames):
        return False
    if arrays is not None:
        last, new = (
            excerpt(each, arrays, arrays, np.ones(len(each.placements), bool)) for each in (last, new)
        )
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
