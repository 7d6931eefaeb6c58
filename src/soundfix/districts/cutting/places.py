"""Where each array stands, as far as the map and the ties tell, in one space in which distances are metres.

A place on the Earth is a point from the Earth's centre. Each untied frame is a plane of its own, far from the
Earth and from the others, so that arrays whose distance is unknown never seem to be neighbours.
"""

import math
from collections.abc import Sequence

import numpy as np

from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW, Calibration, State
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

_SPACES_APART_M = 1e8  # This is many times the Earth's diameter.


def are_known(points_m: Floats) -> Mask:
    """Return which of (n, 3) points are places, and not NaN."""
    return np.asarray(np.isfinite(points_m[:, 0]))


def spaces(points_m: Floats) -> Ints:
    """Return 0 for a point on the Earth, a higher number for each untied frame, and -1 for no place."""
    return np.asarray(np.nan_to_num(np.rint(points_m[:, 2] / _SPACES_APART_M), nan=-1), np.int64)


def in_commonest_space(space: Ints) -> Mask:
    """Return which of some `spaces` are the one that most places are in."""
    return np.asarray(space == np.bincount(space[space >= 0], minlength=1).argmax())


def are_in_use(calibration: Calibration, num_arrays: int) -> Mask:
    """Return which arrays have a placement and a clock that nothing has put in doubt."""
    arrays = calibration.arrays[:num_arrays]
    in_use = (arrays["placement"] != NO_ROW) & (arrays["clock"] != NO_ROW)
    in_use &= ~np.isin(arrays["state"], (State.CALIBRATING, State.SUSPECT))
    return np.pad(in_use, (0, num_arrays - len(arrays)))


def mapped_points_m(calibration: Calibration, num_arrays: int) -> Floats:
    """Return (arrays, 3): each array's present placement, or NaN."""
    points_m = np.full((num_arrays, 3), np.nan)
    arrays = np.flatnonzero(calibration.arrays["placement"][:num_arrays] != NO_ROW)
    rows = calibration.arrays["placement"][arrays]
    frames = calibration.regions["frame"][calibration.placements["region"][rows]]
    for frame in np.unique(frames).tolist():
        x_m, y_m = calibration.placements["position_m"][rows[frames == frame], :2].T
        if origin := calibration.frames[frame].origin_lat_lon:
            lons, lats = earth.projection(origin)(x_m, y_m, inverse=True)
            found_m = earth.points_m(lats, lons)
        else:
            found_m = np.column_stack([x_m, y_m, np.full(len(x_m), (frame + 1) * _SPACES_APART_M)])
        points_m[arrays[frames == frame]] = found_m
    return points_m


class TiedPoints:
    """Each array's newest tie as a point. Nothing is worked out until it is asked for."""

    def __init__(self, roster: Roster, ties: Sequence[Tie] = ()) -> None:
        self._roster = roster
        self._ties = ties
        self._newest: dict[str, Tie] | None = None
        self._points_m: Floats = np.zeros((0, 3))

    def points_m(self) -> Floats:
        """Return (arrays, 3), with NaN for an array that has no tie."""
        if self._newest is None:
            in_order = sorted(self._ties, key=lambda tie: -math.inf if tie.time is None else tie.time)
            self._newest = {tie.array: tie for tie in in_order}
        if names := self._roster.arrays.names[len(self._points_m) :]:
            ties = {row: self._newest[name] for row, name in enumerate(names) if name in self._newest}
            added_m = np.full((len(names), 3), np.nan)
            added_m[list(ties)] = earth.points_m(
                [tie.lat for tie in ties.values()], [tie.lon for tie in ties.values()]
            )
            self._points_m = np.concatenate([self._points_m, added_m])
        return self._points_m
