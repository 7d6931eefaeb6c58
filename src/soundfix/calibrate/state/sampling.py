"""Bounds the work on a large map by its arrays, and not by its traffic or by how slow its machine is.

A report is *useful* if it is of a located sound, and a spot's repeats count for little. Each piece of ground
gives its newest reports, until they hold enough useful ones. Busy ground then gives seconds. Quiet ground
gives all that it has, since most of its reports are false, and so does ground with birds, rain or a camp.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.sound_reservoir import spot_weights
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Refusal
from soundfix.model.tables import ranks

_UNKNOWN_SHARE = 0.25  # So few of quiet ground's reports are useful, and most newcomers stand there.
_LEAST_SHARE = 0.01  # This is that of the densest chorus.
_LEAST_JUDGED_REPORTS = 10  # Fewer say too little of an array's share.
_NEIGHBOURS = 24  # About so many arrays hear one sound.
_QUIET_QUANTILE = 0.2  # The quieter of them set the time, since the others' reports may be a saw's.


def is_large(working_map: WorkingMap) -> bool:
    """Return whether a map has so many arrays that it samples their reports."""
    arrays = working_map.arrays
    return bool(
        np.sum((arrays["num_reports"] > 0) | (arrays["placement"] != NO_ROW)) >= SAMPLING.large_arrays
    )


def worth_seeking_again(working_map: WorkingMap) -> Mask:
    """Return the unplaced arrays to seek when a map gains sounds. Most are far from a large map's rim."""
    arrays = working_map.arrays
    is_far = is_large(working_map) & (arrays["refusal"] == Refusal.NO_MATCH)
    return np.asarray((arrays["placement"] == NO_ROW) & ~is_far)


def note_useful_shares(heard: Association, judged: Mask, working_map: WorkingMap) -> None:
    """Learn which share of the reports is useful, for those of some placements that were heard enough."""
    sent = np.bincount(heard.placements(working_map), minlength=len(judged))
    landmarks = (trusted := heard.trusted()).landmarks(working_map)
    weights = spot_weights(landmarks, landmarks)[trusted.matches["sound"]]
    useful = np.bincount(trusted.placements(working_map), weights, len(judged))
    rows = np.flatnonzero(judged & (sent >= _LEAST_JUDGED_REPORTS))
    working_map.restate_placements(rows, useful_share=(useful[rows] + _UNKNOWN_SHARE) / (sent[rows] + 1))


def shares_round(rows: Ints, matched: Ints, sent: Ints, working_map: WorkingMap) -> Floats:
    """Return the share of the reports that are matched round each of some placements of one frame."""
    nearest = rows[_nearest(rows, working_map)]
    return np.asarray(matched[nearest].sum(axis=1) / sent[nearest].sum(axis=1).clip(1))


def with_square_ends(heard: Association) -> Association:
    """Return a short stretch without its ragged ends, over which its rate of strays would seem low.

    It begins with a few late reports of earlier sounds, and its last sounds outlast its strays.
    """
    sound, time_s, received_s = (
        heard.matches["sound"],
        heard.matches["site_time_s"],
        heard.reports["received_s"],
    )
    is_outside = time_s > np.fmax.reduce(time_s[sound == NO_ROW], initial=-np.inf)
    if (is_outside | np.isnan(time_s)).all():
        return heard
    is_outside |= time_s < received_s.min() - np.nanmedian(received_s - time_s)
    return heard.part(~is_outside & ~np.isin(sound, sound[is_outside & (sound != NO_ROW)]))


def useful_sample(reports: Table, working_map: WorkingMap, num_useful: int) -> Table:
    """Return the newest `REPORT` rows of placed arrays, with about so many useful ones for each."""
    shares = working_map.placements["useful_share"][working_map.arrays["placement"]]
    counts = num_useful / np.where(shares > 0, shares, _UNKNOWN_SHARE).clip(_LEAST_SHARE)
    num_whole = SAMPLING.lesson_reports * int(np.count_nonzero(np.bincount(reports["array"])))
    return newest_by_ground(reports, working_map, counts.astype(np.int64), num_whole)


def newest_by_ground(
    reports: Table, working_map: WorkingMap, counts: Ints | int, num_whole: int = 0
) -> Table:
    """Return the `REPORT` rows of placed arrays from the time in which their ground made so many for each.

    `counts` is for all arrays, or by array. The last `num_whole` rows are returned in any case.
    """
    sent = np.bincount(reports["array"], minlength=len(working_map.arrays))
    if len(arrays := np.flatnonzero(sent)) < _NEIGHBOURS:
        return reports
    nearest = arrays[_nearest(working_map.arrays["placement"][arrays], working_map)]
    wanted = np.broadcast_to(counts, len(sent))[reports["array"]]
    oldest = np.flatnonzero(ranks(reports["array"][::-1])[::-1] == wanted)
    first = np.zeros(len(sent))
    first[reports["array"][oldest]] = oldest
    first[arrays] = np.quantile(first[nearest], _QUIET_QUANTILE, axis=1).clip(max=len(reports) - num_whole)
    return reports.compress(np.arange(len(reports)) >= first[reports["array"]])


def _nearest(rows: Ints, working_map: WorkingMap) -> Ints:
    """Return (rows, neighbours): indices of the nearest among some placements."""
    xy_m = working_map.placements["position_m"][rows, :2]
    return np.asarray(KDTree(xy_m).query(xy_m, range(1, min(_NEIGHBOURS, len(rows)) + 1))[1])
