"""Keeps rain and birdsong out of what the calibration takes to be usual.

The locator follows a surge of false reports by itself, as a departure from the learned laws. If the laws
followed it too they would be wrong for long after it ended, since they are slow to learn and slow to forget.
"""

import numpy as np

from soundfix.calibrate.resect.lone import lone_shares
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Mask
from soundfix.model.calibration import NO_ROW

# An array was in a surge if this share of its reports were.
_SURGING_SHARE = 0.1
# At the usual density of arrays a sound has this many reports for each of its forerunners.
_REPORTS_PER_FORERUNNER = 10.0
# A song repeats, and its arrays are on average under this share as far off as those of the sounds that carry.
_SONG_LONE_SHARE = 0.3
_SONG_RANGE_SHARE = 0.6
# Those are at this quantile of the ground that sounds cover, which a chorus cannot fill.
_CARRYING_QUANTILE = 0.75
_MOST_SONG_REPORTS = 6  # where most reports are in sounds with more, there is no chorus


def calm_part(lesson: Association, working_map: WorkingMap) -> Association:
    """Return the reports of the arrays that had no surge, less the sounds that they share with the rest.

    Strays that rise with the traffic are no surge here. One that counts outnumbers the matched reports.
    """
    matches, arrays, count = lesson.matches, lesson.reports["array"], len(working_map.arrays)
    timed = matches["clock"] != NO_ROW
    if not matches["surge_hz"].any():
        return lesson
    array_s = max(float(np.ptp(matches["site_time_s"][timed])), 1.0) * len(np.unique(arrays[timed]))
    matched_hz = np.count_nonzero(matches["sound"] != NO_ROW) / array_s
    surging = matches["surge_hz"] > max(matched_hz, working_map.calibration.noise.clutter_hz)
    sent = np.bincount(arrays, minlength=count)
    wet = (np.bincount(arrays, surging, count) > _SURGING_SHARE * sent)[arrays]
    shared = np.zeros(len(lesson.sounds) + 1, bool)
    shared[matches["sound"][wet]] = True
    shared[NO_ROW] = False
    return lesson.part(~wet & ~shared[matches["sound"]])


def without_chorus(lesson: Association) -> Association:
    """Return a lesson without its songs and its repeating strays, if those outnumber the matched reports.

    A site that is switched on in birdsong has no calm to learn from, and no laws that show a surge.
    """
    reports, sound = lesson.reports, lesson.matches["sound"]
    strays = sound == NO_ROW
    support = lesson.sounds["support"]
    if strays.all() or support[support > _MOST_SONG_REPORTS].sum() > len(reports) / 2:
        return lesson
    lone, order = np.zeros(len(reports)), np.lexsort((reports["array_time_s"], reports["array"]))
    for rows in np.split(order, np.flatnonzero(np.diff(reports["array"][order])) + 1):
        lone[rows] = lone_shares(reports[rows])
    range_m = lesson.mean(lesson.matches["range_m"])
    ground = lesson.sounds["support"] * range_m**2
    carrying_m = np.quantile(range_m, _CARRYING_QUANTILE, weights=ground, method="inverted_cdf")
    songs = (lesson.mean(lone) < _SONG_LONE_SHARE) & (range_m < _SONG_RANGE_SHARE * carrying_m)
    # One stray is kept each time that their lone shares add up to a whole one.
    sampled = np.zeros(len(reports), bool)
    sampled[order] = np.diff(np.floor(np.cumsum((lone * strays)[order])), prepend=0) > 0
    matched = np.append(~songs, False)[sound]
    return lesson.part(matched | sampled) if np.sum(~matched & ~sampled) > matched.sum() else lesson


def swamped(association: Association, working_map: WorkingMap) -> Mask:
    """Return the reports made among more strays than a wrong map could cause by matching no sound."""
    sounds_hz = _REPORTS_PER_FORERUNNER * working_map.calibration.noise.forerunner_hz
    return np.asarray(association.matches["surge_hz"] > sounds_hz)
