"""Tells the bangs that a running saw makes by chance, when its reports are matched on their times alone.

Such a bang lies anywhere, so it would show true headings to be wrong. Whichever way an array faces, its
other reports of the saw point the same way as the one that was matched, and are left over.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.association import Association
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, has_heading
from soundfix.model.report import GUNSHOT_KIND, Roster
from soundfix.model.tables import joined

STREAM_REPEATS = 3
"""A report that has so many like it is of a lasting source, whatever it is called."""

_SAW_KIND = Roster().kinds.index["chainsaw"]
# An array's reports of one saw are this near in time and in direction.
_STREAM_S = 6.0
_STREAM_CHORD = 0.2
_STREAMED_SHARE = 0.5  # of a sound's reports


def without_chance_bangs(heard: Association, around: Table) -> Association:
    """Return the association without the sounds whose reports are mostly out of steady streams.

    `around` has the reports from just before and after it that no sound has been taken for.
    """
    reports, sound = heard.reports, heard.matches["sound"]
    streamed = num_alike(reports, joined(reports[sound == NO_ROW], around)) > 0
    return heard.part(~np.append(heard.mean(streamed.astype(float)) > _STREAMED_SHARE, False)[sound])


def are_timers(heard: Association, around: Table, calibration: Calibration) -> Mask:
    """Return the sounds that may be only the phases of the timers by which arrays report a lasting source.

    Such a bang recurs with the timers, so it leaves no reports over. Headings would put it at its source.
    """
    reports, kinds = heard.reports, heard.sounds["kind"]
    repeats = num_alike(reports, joined(around, reports)) - 1
    placements = calibration.placements[calibration.clocks["placement"][heard.matches["clock"]]]
    least = np.append(np.where(kinds == _SAW_KIND, 1, STREAM_REPEATS), 0)[heard.matches["sound"]]
    streamed = heard.mean(1.0 * ((repeats >= least) & ~has_heading(placements))) > _STREAMED_SHARE
    return np.asarray(streamed & (kinds != GUNSHOT_KIND))


def num_alike(reports: Table, others: Table) -> Ints:
    """Return, for each report, how many of the `others` its array made about then from the same direction."""
    tree = KDTree(_points(others[others["reliability"] > 0]))
    counts = tree.query_ball_point(_points(reports), 1.0, p=np.inf, return_length=True)
    return np.asarray(counts * (reports["reliability"] > 0))


def _points(reports: Table) -> Floats:
    labels = 2.0 * np.column_stack([reports["array"], reports["kind"]])
    return np.column_stack([labels, reports["array_time_s"] / _STREAM_S, reports["doa"] / _STREAM_CHORD])
