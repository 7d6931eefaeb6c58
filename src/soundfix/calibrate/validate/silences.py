"""Tells the reboots in which nobody can have handled the arrays, by how long they were silent.

Taking an array down takes a person some minutes. So a power cut shows itself: neighbours are off at the same
time, and are back sooner than a crew could have gone round them.
"""

import numpy as np

from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import joined

_RESTART_S = 30.0  # nobody takes down even one array and hangs it back in less
_POWER_CUT_S = 1800.0  # a crew needs longer for five arrays that stand some hundred metres apart
_NEIGHBOURS = 8  # the ring round an array
_LEAST_ALIKE = 5  # of the array and that ring

_SILENCE = np.dtype([("heard_s", "f8"), ("from_s", "f8"), ("until_s", "f8")])


class Silences:
    """Keeps, for each array, the silence that ended with its last change of boot."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._rows = working_map, np.zeros(0, _SILENCE)

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows, heartbeats included, before the working map does."""
        rows, known = self._known(), reports["array"] < len(self._working_map.arrays)
        reports = reports if known.all() else reports.compress(known)
        arrays = reports["array"]
        other = reports["boot"] != self._working_map.arrays["boot"][arrays]
        np.maximum.at(heard_s := rows["heard_s"].copy(), arrays[~other], reports["received_s"][~other])
        rows["heard_s"] = heard_s
        changed, first = np.unique(arrays[other], return_index=True)
        rows["from_s"][changed] = rows["heard_s"][changed]
        rows["until_s"][changed] = reports["received_s"][other][first]

    def were_brief(self, arrays: Ints) -> Mask:
        """Return whether some placed arrays were off too briefly to have been handled."""
        rows, placed = self._known(), np.flatnonzero(self._working_map.arrays["placement"] != NO_ROW)
        own, near = rows[arrays], rows[self._working_map.nearest(arrays, placed, _NEIGHBOURS + 1)]
        alike = (near["from_s"] < own["until_s"][:, None]) & (near["until_s"] > own["from_s"][:, None])
        alike &= near["until_s"] - near["from_s"] < _POWER_CUT_S
        longest_s = np.where(alike.sum(axis=1) >= _LEAST_ALIKE, _POWER_CUT_S, _RESTART_S)
        return np.asarray(own["until_s"] - own["from_s"] < longest_s)

    def _known(self) -> Table:
        if (num_new := len(self._working_map.arrays) - len(self._rows)) > 0:
            unknown = np.array((-np.inf, -np.inf, np.inf), _SILENCE)
            self._rows = joined(self._rows, np.full(num_new, unknown))
        return self._rows
