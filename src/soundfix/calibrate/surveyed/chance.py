"""Tells the bangs that a running saw makes by chance, when its reports are matched on their times alone.

Such a bang lies anywhere, so it would show true headings to be wrong. Whichever way an array faces, its
other reports of the saw point the same way as the one that was matched, and are left over.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.hearing import Hearing
from soundfix.model.calibration import NO_ROW

_STREAM_S, _STREAM_CHORD = 6.0, 0.2  # an array's reports of one saw are this near in time and in direction
_STREAMED_SHARE = 0.5  # of a sound's reports


def without_chance_bangs(heard: Hearing) -> Hearing:
    """Return the hearing without the sounds whose reports are mostly out of steady streams."""
    reports, sound = heard.reports, heard.matches["sound"]
    labels = 2.0 * np.column_stack([reports["array"], reports["kind"]])
    points = np.column_stack([labels, reports["array_time_s"] / _STREAM_S, reports["doa"] / _STREAM_CHORD])
    aimed = reports["reliability"] > 0
    apart, _ = KDTree(points[aimed & (sound == NO_ROW)]).query(points, p=np.inf, distance_upper_bound=1.0)
    chance = heard.mean(1.0 * (aimed & np.isfinite(apart))) > _STREAMED_SHARE
    return heard.part(~np.append(chance, False)[sound])
