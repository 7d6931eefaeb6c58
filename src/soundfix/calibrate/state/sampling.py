"""Bounds the work on a large map by its arrays, and not by its traffic or by how slow its machine is.

Each array gives only its newest reports. Neighbours report about as often, so they give the same sounds.
Quiet ground is then heard over a long time, and busy ground over a short one.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Table
from soundfix.model.tables import ranks

_NEIGHBOURS = 24  # About so many arrays hear one sound.
_QUIET_QUANTILE = (
    0.25  # The quieter of them set the time, since the others' reports may be of a saw or a bird.
)


def is_large(working_map: WorkingMap) -> bool:
    """Return whether a map has so many arrays that it samples their reports."""
    return bool(np.count_nonzero(working_map.arrays["num_reports"]) >= SAMPLING.large_arrays)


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
