"""Tells the bangs that a running saw makes by chance, when its reports are matched on their times alone.

Such a bang lies anywhere, so it would show true headings to be wrong. Whichever way an array faces, its
other reports of the saw point the same way as the one that was matched, and are left over.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.association import Association
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import joined

# An array's reports of one saw are this near in time and in direction.
_STREAM_S = 6.0
_STREAM_CHORD = 0.2
_STREAMED_SHARE = 0.5  # of a sound's reports


def without_chance_bangs(heard: Association, around: Table) -> Association:
    """Return the association without the sounds whose reports are mostly out of steady streams.

    `around` has the reports from just before and after it that no sound has been taken for.
    """
    reports, sound = heard.reports, heard.matches["sound"]
    others = joined(reports[sound == NO_ROW], around)
    tree = KDTree(_points(others[others["reliability"] > 0]))
    apart, _ = tree.query(_points(reports), p=np.inf, distance_upper_bound=1.0)
    chance = heard.mean(1.0 * ((reports["reliability"] > 0) & np.isfinite(apart))) > _STREAMED_SHARE
    return heard.part(~np.append(chance, False)[sound])


def _points(reports: Table) -> Floats:
    labels = 2.0 * np.column_stack([reports["array"], reports["kind"]])
    return np.column_stack([labels, reports["array_time_s"] / _STREAM_S, reports["doa"] / _STREAM_CHORD])
