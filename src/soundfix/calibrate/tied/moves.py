"""Writes each step from one placement of an array to its next as a change, for the operator to see."""

import numpy as np

from soundfix.calibrate.estimator.laws import wrapped
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import CHANGE, NO_ROW, Reason, has_heading

_MOVED_SIGMAS = 3.0
_LEAST_MOVE_M = (
    20.0  # Two placements on one spot, fitted to different sounds, may be put nearly so far apart.
)
_LEAST_TURN_RAD = 0.3  # An unknown tilt changes a young heading by nearly so much.


def heading_rad(placements: Table) -> Floats:
    """Return how far each is turned about the vertical, anticlockwise."""
    turn = placements["frame_from_array"]
    return np.asarray(np.arctan2(turn[:, 1, 0] - turn[:, 0, 1], turn[:, 0, 0] + turn[:, 1, 1]))


def moves_of(placements: Table, earlier: Table) -> Table:
    """Return `CHANGE` rows, numbered as the `earlier` ones are. The placements are by array and time.

    An array that has left its place and has yet to be found has moved by no stated distance. If it is then
    found where and as it was, that row goes.
    """
    rows = np.flatnonzero(placements["until_s"] < np.inf)
    old, new = placements[rows], placements[np.minimum(rows + 1, len(placements) - 1)]
    is_found, changes = (
        (new["array"] == old["array"]) & (new["from_s"] >= old["until_s"]),
        np.zeros(len(rows), CHANGE),
    )
    moved_m = np.linalg.norm((new["position_m"] - old["position_m"])[:, :2], axis=1)
    doubt_m = _MOVED_SIGMAS * np.hypot(old["position_sigma_m"], new["position_sigma_m"])
    moved_m *= is_found & (moved_m > np.maximum(doubt_m, _LEAST_MOVE_M))
    turned_rad = np.abs(wrapped(heading_rad(new) - heading_rad(old)))
    turned_rad *= is_found & has_heading(old) & has_heading(new) & (turned_rad > _LEAST_TURN_RAD)
    has_left = ~is_found | (moved_m > 0)
    changes["array"], changes["time_s"], changes["first_id"] = old["array"], old["until_s"], NO_ROW
    changes["what"] = np.where(has_left, Reason.MOVED, Reason.TURNED)
    # Epochs are stored as differences, so the figures are rounded to keep them from changing with each fit.
    changes["moved_m"], changes["turned_rad"] = moved_m.round(), turned_rad.round(2)
    changes = changes[has_left | (turned_rad > 0)]
    known = dict(zip(earlier[["array", "time_s"]].tolist(), earlier["number"].tolist(), strict=True))
    changes["number"] = [known.get(key, 0) for key in changes[["array", "time_s"]].tolist()]
    fresh = changes["number"] == 0
    changes["number"][fresh] = earlier["number"].max(initial=0) + 1 + np.arange(fresh.sum())
    return np.sort(changes, order="number")
