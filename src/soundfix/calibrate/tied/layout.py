"""A survey's ties as placements, in metres east and north of its middle."""

import math
from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.georeference.georeference import sigmas_m
from soundfix.calibrate.solve.partition import partition
from soundfix.calibrate.tied.altitudes import possible_m
from soundfix.model import earth
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import PLACEMENT, UNKNOWN_HEADING_RAD
from soundfix.model.tie import Tie

FEWEST_ARRAYS = 3
"""Fewer locate nothing."""
ORIGIN_DECIMALS = 2
"""A frame's origin is rounded to so many, in degrees."""

_ASTRAY = "it is over 10 km from the rest of the survey"
_REPLACED = "a later line puts this array somewhere else at the same time"
_REACH_M = 300e3  # from a site's middle; the projection is a thousandth too large there
_SAME_SIGMAS = 3.0
_HEIGHT_PER_HORIZONTAL = 2.0  # satellites are only ever overhead, so a fix is worse in height
SHARED_SHARE = 0.5  # of a fix's error, since fixes of one day have one sky
# With no altitude an array may be this far above or below its neighbours, which lengthens its paths too.
_UNKNOWN_HEIGHT_M = 30.0
_UNKNOWN_SLANT_M = 2.0
# A compass among trees, and an array that hangs up to 30° askew.
_COMPASS_SIGMA_RAD = 0.12
_HANGING_SIGMA_RAD = 0.25
_SAME_SITE_M = 10_000.0  # within this, a changed survey keeps its origin


class Stay(NamedTuple):
    """One placement of an array, by its newest tie."""

    tie: Tie
    from_s: float
    until_s: float = math.inf
    earlier: Tie | None = None
    """The array's tie from an earlier survey, unless the operator has said that it was moved since."""


def read_survey(ties: Sequence[Tie]) -> tuple[list[Stay], dict[Tie, str]]:
    """Return the placements that some ties give, each array's oldest first, and the causes against any.

    A dated tie begins a new placement, unless it is one more fix of the last.
    """
    causes = dict.fromkeys(compress(ties, _are_astray(ties)), _ASTRAY)
    stays: dict[str, list[Stay]] = {tie.array: [] for tie in ties}
    for tie in sorted((tie for tie in ties if tie not in causes), key=_time_s):
        if not (own := stays[tie.array]):
            own.append(Stay(tie, -math.inf))
        elif _time_s(tie) == _time_s((last := own[-1]).tie):
            own[-1] = last._replace(tie=tie)
            if not agree(tie, last.tie):
                causes[last.tie] = _REPLACED
        elif agree(tie, last.tie):
            own[-1] = last._replace(tie=tie, earlier=last.earlier or last.tie)
        else:
            own[-1:] = last._replace(until_s=_time_s(tie)), Stay(tie, _time_s(tie), earlier=last.tie)
        if tie.moved:
            own[-1] = own[-1]._replace(earlier=None)
    return [stay for own in stays.values() for stay in own], causes


def _time_s(tie: Tie) -> float:
    return -math.inf if tie.time is None else tie.time


def agree(one: Tie, other: Tie) -> bool:
    """Whether two ties may be of one place and heading."""
    apart_m = math.dist(*earth.points_m([one.lat, other.lat], [one.lon, other.lon]))
    turned_deg = 0.0
    if one.heading_deg is not None and other.heading_deg is not None:
        turned_deg = abs((one.heading_deg - other.heading_deg + 180) % 360 - 180)
    near = apart_m < _SAME_SIGMAS * math.hypot(*sigmas_m([one, other]))
    return near and math.radians(turned_deg) < _SAME_SIGMAS * math.sqrt(2) * _COMPASS_SIGMA_RAD


def _are_astray(ties: Sequence[Tie]) -> Mask:
    """Return the ties that lie beyond any site, or with too few others to locate a sound with."""
    if not ties:
        return np.zeros(0, bool)
    points_m = earth.points_m([tie.lat for tie in ties], [tie.lon for tie in ties])
    tree = KDTree(points_m)
    central_m = points_m[tree.query(np.median(points_m, axis=0))[1]]
    lonely = tree.query(points_m, [FEWEST_ARRAYS])[0][:, 0] > _SAME_SITE_M
    return np.asarray((lonely & ~lonely.all()) | (np.linalg.norm(points_m - central_m, axis=1) > _REACH_M))


def origin_of(ties: Sequence[Tie], before: tuple[float, float] | None) -> tuple[float, float]:
    """Return a point amid the ties, rounded so that it is no array's place."""
    lat, lon = (
        round(sorted(each)[len(ties) // 2], ORIGIN_DECIMALS)
        for each in zip(*[(t.lat, t.lon) for t in ties], strict=True)
    )
    return before if before and math.hypot(*earth.projection(before)(lon, lat)) < _SAME_SITE_M else (lat, lon)


def lay_out(stays: Sequence[Stay], origin: tuple[float, float]) -> tuple[Table, Mask]:
    """Return a `PLACEMENT` row for each, without its array, and which have their ties' altitudes."""
    ties = [stay.tie for stay in stays]
    rows, sigma_m = np.zeros(len(ties), PLACEMENT), sigmas_m(ties)
    lat, lon, alt_m, heading_deg = np.array(
        [(tie.lat, tie.lon, tie.alt_m, tie.heading_deg) for tie in ties], float
    ).T
    xy_m = np.column_stack(earth.projection(origin)(lon, lat))
    measured = ~np.isnan(possible_m(xy_m, alt_m, _HEIGHT_PER_HORIZONTAL * sigma_m))
    rows["position_m"][:, :2] = xy_m
    if measured.any():
        rows["position_m"][:, 2] = alt_m[measured][KDTree(xy_m[measured]).query(xy_m)[1]]
    rows["position_sigma_m"] = np.hypot(sigma_m, ~measured * _UNKNOWN_SLANT_M)
    rows["height_sigma_m"] = np.where(measured, _HEIGHT_PER_HORIZONTAL * sigma_m, _UNKNOWN_HEIGHT_M)
    rows["shared_covariance_m2"] = np.square(SHARED_SHARE * sigma_m)[:, None, None] * np.eye(2)
    north_deg = [earth.true_north_deg(origin, tie.lat, tie.lon) for tie in ties]
    turn_deg = np.nan_to_num(90.0 - heading_deg - north_deg)
    rows["frame_from_array"] = Rotation.from_euler("z", turn_deg[:, None], degrees=True).as_matrix()
    rows["heading_sigma_rad"] = np.where(np.isnan(heading_deg), UNKNOWN_HEADING_RAD, _COMPASS_SIGMA_RAD)
    rows["tilt_sigma_rad"] = _HANGING_SIGMA_RAD
    rows["from_s"], rows["until_s"] = np.array([(stay.from_s, stay.until_s) for stay in stays]).T
    rows["region"] = partition(rows["position_m"])
    return rows, measured
