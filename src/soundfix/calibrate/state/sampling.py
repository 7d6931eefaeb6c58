"""Bounds the work on a large map by its arrays, and not by its traffic or by how slow its machine is.

Each array gives only its newest reports. Neighbours report about as often, so they give the same sounds.
Quiet ground is then heard over a long time, and busy ground over a short one.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.sound_reservoir import spot_weights
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import NO_ROW, Refusal
from soundfix.model.tables import ranks

_USEFUL_SHARE = 0.4  # At least this share of the reports are usually of located sounds from distinct spots.
_MOST_DILUTION = 40.0  # This is that of the densest chorus.
_NEIGHBOURS = 24  # About so many arrays hear one sound.
_QUIET_QUANTILE = (
    0.25  # The quieter of them set the time, since the others' reports may be of a saw or a bird.
)


def is_large(working_map: WorkingMap) -> bool:
    """Return whether a map has so many arrays that it samples their reports."""
    return bool(np.count_nonzero(working_map.arrays["num_reports"]) >= SAMPLING.large_arrays)


def worth_seeking_again(working_map: WorkingMap) -> Mask:
    """Return the unplaced arrays to seek when a map gains sounds. Most are far from a large map's rim."""
    arrays = working_map.arrays
    is_far = is_large(working_map) & (arrays["refusal"] == Refusal.NO_MATCH)
    return np.asarray((arrays["placement"] == NO_ROW) & ~is_far)


def dilution(heard: Association, working_map: WorkingMap) -> float:
    """Return how many times the usual sample is needed, where birds, rain or a camp make most reports."""
    landmarks = (trusted := heard.trusted()).landmarks(working_map)
    num_useful = spot_weights(landmarks, landmarks) @ trusted.sounds["support"]
    return float(np.clip(_USEFUL_SHARE * len(heard.reports) / (num_useful + 1), 1.0, _MOST_DILUTION))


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


def newest_by_ground(reports: Table, working_map: WorkingMap, count: int) -> Table:
    """Return the `REPORT` rows of placed arrays from the time in which their ground made so many for each."""
    sent = np.bincount(reports["array"], minlength=1)
    if len(arrays := np.flatnonzero(sent)) < _NEIGHBOURS:
        return reports
    xy_m = working_map.placements["position_m"][working_map.arrays["placement"][arrays], :2]
    nearest = arrays[KDTree(xy_m).query(xy_m, _NEIGHBOURS)[1]]
    oldest = np.flatnonzero(ranks(reports["array"][::-1])[::-1] == count)
    first = np.zeros(len(sent))
    first[reports["array"][oldest]] = oldest
    first[arrays] = np.quantile(first[nearest], _QUIET_QUANTILE, axis=1)
    return reports.compress(np.arange(len(reports)) >= first[reports["array"]])
