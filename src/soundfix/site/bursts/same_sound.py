"""Says whether some reports are of a located shot, where no clock can show it.

After an outage or a step of the clocks, the arrays that heard one shot may be dated minutes or years apart.
But their reports were delivered together, and they point at one spot. Had there been two shots at that spot,
the arrays round it would have reported both. So if each has reported only one, there was only one.
"""

import math

import numpy as np

from soundfix.feed.history import History
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import Location
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.bursts.readings import SURE_HEADING_RAD
from soundfix.site.bursts.search import LEAST_ARRAYS
from soundfix.site.epochs.epoch import Epoch

MOST_IDS_APART = 300
"""Among more reports than this at once, a shot's delivery shows nothing."""
TOGETHER_S = 4.0
"""The reports of one shot are received within this time of their median."""
_AROUND_S = 30.0  # A second shot's reports are sought this far to either side.
# A report points at a spot if it is within this angle of its ellipse, which counts for the next at most.
_AIM_RAD, _MOST_ELLIPSE_RAD = math.radians(12.0), math.radians(15.0)
_FARTHEST_M = 2500.0  # From further off, an array points at much else beside the spot.
_POINTING_SHARE = 0.75  # The others may have heard an echo, or have been turned since.
# Most arrays would report a second shot at the spot. A few hear echoes, or other shots that lie in line.
_MOST_TWICE_SHARE = 0.5


def delivered_round(reports: Table, history: History) -> Table:
    """Return the detections that were received about the same time as some `REPORT` rows."""
    ids, middle_s = reports["id"], np.median(reports["received_s"])
    near = history.reports_by_id(max(int(ids.min()) - MOST_IDS_APART, 0), int(ids.max()) + MOST_IDS_APART)
    is_near = np.abs(near["received_s"] - middle_s) < _AROUND_S
    return near.compress(is_near & (near["kind"] != HEARTBEAT_KIND))


def is_heard_once(line: Location, reports: Table, delivered: Table, epoch: Epoch) -> bool:
    """Return whether most arrays of some reports have delivered no other that points at a line's spot."""
    others = delivered[
        np.isin(delivered["array"], reports["array"]) & ~np.isin(delivered["id"], reports["id"])
    ]
    twice = others["array"][point_at(line, others, epoch) | (others["reliability"] == 0)]
    return bool(np.isin(reports["array"], twice).mean() < _MOST_TWICE_SHARE)


def are_of(line: Location, own: Table, reports: Table, delivered: Table, epoch: Epoch) -> bool:
    """Return whether some reports are of the shot that a line has located from its `own`."""
    arrays = np.concatenate([own["array"], reports["array"]])
    is_pointing = point_at(line, reports, epoch)
    return bool(
        len(np.unique(arrays)) == len(arrays)
        and abs(np.median(own["received_s"]) - np.median(reports["received_s"])) < TOGETHER_S
        and is_pointing.sum() >= max(min(LEAST_ARRAYS, len(reports)), _POINTING_SHARE * len(reports))
        and all(is_heard_once(line, each, delivered, epoch) for each in (own, reports))
    )


def point_at(line: Location, reports: Table, epoch: Epoch) -> Mask:
    """Return which `REPORT` rows point at a located line, from where their arrays now stand on its map."""
    assert line.ellipse and line.x is not None and line.y is not None
    calibration = epoch.calibration
    rows = np.append(calibration.arrays["placement"], NO_ROW).take(reports["array"], mode="clip")
    is_pointing = (rows != NO_ROW) & (reports["reliability"] > 0)
    placements, doa = calibration.placements[rows[is_pointing]], reports["doa"][is_pointing]
    paths_m = complex(line.x, line.y) - placements["position_m"][:, :2] @ [1, 1j]
    aims = np.matvec(placements["frame_from_array"], doa)[:, :2] @ [1, 1j]
    ellipse_rad = np.minimum(np.arctan2(line.ellipse.semi_major_m, np.abs(paths_m)), _MOST_ELLIPSE_RAD)
    is_on_map = np.array([frame.name == line.frame for frame in epoch.region_frames], np.bool_)
    is_pointing[is_pointing] = (
        is_on_map[placements["region"]]
        & (placements["heading_sigma_rad"] < SURE_HEADING_RAD)
        & (np.abs(paths_m) < _FARTHEST_M)
        & (np.abs(np.angle(paths_m * aims.conj())) < _AIM_RAD + ellipse_rad)
    )
    return np.asarray(is_pointing)
