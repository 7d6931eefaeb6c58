"""A survey's ties as placements, in metres east and north of its middle."""

import math
from collections.abc import Sequence

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.publishing.georeference import sigmas_m
from soundfix.calibrate.solve.partition import partition
from soundfix.model import earth
from soundfix.model.arrays import Table
from soundfix.model.calibration import PLACEMENT, UNKNOWN_HEADING_RAD
from soundfix.model.tie import Tie

_HEIGHT_PER_HORIZONTAL = 2.0  # satellites are only ever overhead, so a fix is worse in height
_SHARED_SHARE = 0.5  # of a fix's error, since fixes of one day have one sky
# With no altitude an array may be this far above or below its neighbours, which lengthens its paths too.
_UNKNOWN_HEIGHT_M, _UNKNOWN_SLANT_M = 30.0, 2.0
# A compass among trees, and an array that hangs up to 30° askew.
_COMPASS_SIGMA_RAD, _HANGING_SIGMA_RAD = 0.12, 0.25
_SAME_SITE_M = 10_000.0  # within this, a changed survey keeps its origin


def newest_ties(ties: Sequence[Tie]) -> dict[str, Tie]:
    """Return each array's latest tie. One with a time holds from then if the array has an earlier one."""
    newest: dict[str, Tie] = {}
    for tie in sorted(ties, key=lambda tie: -math.inf if tie.time is None else tie.time):
        time_s = tie.time if tie.array in newest else None
        newest[tie.array] = Tie(
            tie.array, tie.lat, tie.lon, tie.accuracy_m, time_s, tie.alt_m, tie.heading_deg
        )
    return newest


def origin_of(ties: Sequence[Tie], before: tuple[float, float] | None) -> tuple[float, float]:
    """Return a point amid the ties, rounded so that it is no array's place."""
    lat, lon = (
        round(sorted(each)[len(ties) // 2], 2) for each in zip(*[(t.lat, t.lon) for t in ties], strict=True)
    )
    return before if before and math.hypot(*earth.projection(before)(lon, lat)) < _SAME_SITE_M else (lat, lon)


def lay_out(ties: Sequence[Tie], origin: tuple[float, float]) -> Table:
    """Return a `PLACEMENT` row for each tie, without its array."""
    rows, sigma_m = np.zeros(len(ties), PLACEMENT), sigmas_m(ties)
    lat, lon, from_s, alt_m, heading_deg = np.array(
        [(tie.lat, tie.lon, tie.time, tie.alt_m, tie.heading_deg) for tie in ties], float
    ).T
    xy_m, measured = np.column_stack(earth.projection(origin)(lon, lat)), ~np.isnan(alt_m)
    rows["position_m"][:, :2] = xy_m
    if measured.any():
        rows["position_m"][:, 2] = alt_m[measured][KDTree(xy_m[measured]).query(xy_m)[1]]
    rows["position_sigma_m"] = np.hypot(sigma_m, ~measured * _UNKNOWN_SLANT_M)
    rows["height_sigma_m"] = np.where(measured, _HEIGHT_PER_HORIZONTAL * sigma_m, _UNKNOWN_HEIGHT_M)
    rows["shared_covariance_m2"] = np.square(_SHARED_SHARE * sigma_m)[:, None, None] * np.eye(2)
    north_deg = [earth.true_north_deg(origin, tie.lat, tie.lon) for tie in ties]
    turn_deg = np.nan_to_num(90.0 - heading_deg - north_deg)
    rows["frame_from_array"] = Rotation.from_euler("z", turn_deg[:, None], degrees=True).as_matrix()
    rows["heading_sigma_rad"] = np.where(np.isnan(heading_deg), UNKNOWN_HEADING_RAD, _COMPASS_SIGMA_RAD)
    rows["tilt_sigma_rad"] = _HANGING_SIGMA_RAD
    rows["from_s"], rows["until_s"] = np.nan_to_num(from_s, nan=-np.inf), np.inf
    rows["region"] = partition(rows["position_m"])
    return rows
