"""Decides when arrays with known places vote on their headings, which needs far fewer sounds than linking."""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.link import LINKED
from soundfix.calibrate.link.headings import MOST_PICKS, NEIGHBOURS, orient_arrays
from soundfix.calibrate.link.streams import MIN_REPORTS
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.working_map import PLACED, WorkingMap
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import CLOCK, NO_ROW
from soundfix.model.tables import find_rows

# The first vote is held at so many reports from the median array, and another after each such share more.
_FIRST_REPORTS = 12
_PATIENCE = 0.35
# A large site's busy tracts would be islands that no sound joins, and a frame must be one body. So its first
# vote waits until nine arrays in ten have the first of these, or until half have the second.
_LARGE_FIRST_REPORTS = 10, 60
_LEAST_WANTING_SHARE = 0.1  # Each vote costs the map two passes, so fewer arrays are left to resection.
_SPAN_S = 600.0  # The vote knows of no drift, and two clocks part by some tens of milliseconds in this time.


class Known(NamedTuple):
    """What ties, or the map from ties, say of some arrays. Both tables are by rising `array`."""

    places: Table = np.zeros(0, PLACED)
    """Each with its tie, if it has one."""
    clocks: Table = np.zeros(0, CLOCK)


class TiedStart:
    """Owns the schedule of the votes."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake = working_map, intake
        self.known = Known()
        self._tried_at = np.zeros(0, np.int64)
        """By array: its number of reports at the last vote."""
        self._entered = np.zeros(0, np.int64)
        """The arrays that a vote has placed. One that sounds then dropped is not at its tie."""

    @property
    def is_gathering(self) -> bool:
        """Whether the first vote has yet to be held."""
        return len(self.known.places) > NEIGHBOURS and not len(self._tried_at)

    def forget(self) -> None:
        """Begin again, as if no vote had been held."""
        self._tried_at = self._entered = self._entered[:0]

    def vote(self, speed_mps: float, now_s: float, effort: Effort) -> tuple[Table, int]:
        """Return `LINKED` rows and the first report that they rest on, if a vote is due.

        The rows are of arrays that have never had a place, and of those that have a clock.
        """
        arrays, intake = self._working_map.arrays, self._intake
        if not self._is_due(wanting := self._wanting()):
            return np.zeros(0, LINKED), 0
        self._tried_at = arrays["num_reports"].copy()
        first_id = max(intake.first_id_after(now_s - _SPAN_S), int(arrays["since_id"][wanting].min()))
        reports = intake.of_present_runs(np.ones(len(arrays), bool), first_id)
        effort.spend(Task.HEADING_REPORT, np.bincount(reports["array"]).clip(max=MOST_PICKS).sum())
        rows = orient_arrays(reports, *self.known, speed_mps, intake.leads.leads_s(intake.leads.live))
        if (is_new := np.isin(rows["array"], wanting)).sum() <= NEIGHBOURS:
            return rows[:0], 0
        return rows[is_new | (arrays["clock"][rows["array"]] != NO_ROW)], first_id

    def note_entered(self, arrays: Ints) -> None:
        """Give some arrays' new placements their ties, which hold the rough map in shape."""
        places = self.known.places[find_rows(self.known.places["array"], arrays)]
        self._entered, rows = np.union1d(self._entered, arrays), self._working_map.arrays["placement"][arrays]
        self._working_map.restate_placements(
            rows, tie_lat_lon=places["tie_lat_lon"], tie_sigma_m=places["tie_sigma_m"]
        )

    def _wanting(self) -> Ints:
        known = self.known.places["array"][self.known.places["array"] < len(self._working_map.arrays)]
        return np.setdiff1d(known, np.append(self._working_map.placements["array"], self._entered))

    def _is_due(self, wanting: Ints) -> bool:
        arrays = self._working_map.arrays
        tried_at = np.pad(self._tried_at, (0, len(arrays) - len(self._tried_at)))
        sent, tried = (
            (count - arrays["since_reports"])[wanting].clip(0) for count in (arrays["num_reports"], tried_at)
        )
        if np.count_nonzero(sent >= MIN_REPORTS) <= max(
            NEIGHBOURS, _LEAST_WANTING_SHARE * len(self.known.places)
        ):
            return False
        if (
            is_large(self._working_map)
            and not self._working_map.frames()
            and (np.quantile(sent, [0.1, 0.5]) < _LARGE_FIRST_REPORTS).all()
        ):
            return False
        return bool(np.median(sent) >= max(_FIRST_REPORTS, (1 + _PATIENCE) * np.median(tried)))
