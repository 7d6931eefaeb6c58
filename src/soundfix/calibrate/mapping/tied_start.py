"""Decides when arrays with known places vote on their headings, which needs far fewer sounds than linking."""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.link import LINKED
from soundfix.calibrate.link.headings import MOST_PICKS, NEIGHBOURS, are_sure, orient_arrays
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
# A large site's busy tracts would be islands that no sound joins, and a frame must be one body. Arrays also
# cost far more to add than to start with. So its votes give only drafts until this share of them has
# fitted so many plain sounds.
_READY_SHARE, _READY_SOUNDS = 0.9, 4
_STALLED_SHARE, _STALLED_GAIN = 0.6, 0.03  # The first will do once a vote gains less, as among many blunders.
_DRAFT_PATIENCE = 0.6
_NEARLY_READY_SHARE, _NEARLY_READY_PATIENCE = 0.86, 0.2  # The rest will not take so long.
_LONGEST_DRAFT_S = 150.0
# A smaller site's passes are cheap, so it only waits until this share has a heading, and for so long at most.
_SMALL_READY_SHARE, _SMALL_DRAFT_S = 0.7, 40.0
_LEAST_DRAFT_ARRAYS = 300  # Fewer have their whole ground within earshot of the busiest.
# A site that has been waiting for so long is slow, and gets no draft. Its vote waits until nine arrays in ten
# have the first of these, or until half have the second.
_LARGE_FIRST_REPORTS = 10, 60
_LEAST_WANTING_SHARE = 0.1  # Each vote costs the map two passes, so fewer arrays are left to resection.
_SPAN_S = 600.0  # The vote knows of no drift, and two clocks part by some tens of milliseconds in this time.


class Known(NamedTuple):
    """What ties, or the map from ties, say of some arrays. Both tables are by rising `array`."""

    places: Table = np.zeros(0, PLACED)
    """Each with its tie, if it has one."""
    clocks: Table = np.zeros(0, CLOCK)
    origin: tuple[float, float] | None = None


class TiedStart:
    """Owns the schedule of the votes."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake = working_map, intake
        self.known = Known()
        self._tried_at = np.zeros(0, np.int64)
        """By array: its number of reports at the last vote."""
        self._entered = np.zeros(0, np.int64)
        """The arrays that a vote has placed. One that sounds then dropped is not at its tie."""
        self._drafted = np.zeros(0, LINKED)
        """The last vote's rows, if they are only for a draft."""
        self._ready_share = 0.0

    @property
    def is_drafting(self) -> bool:
        """Whether the last vote was only for a draft, so that another is to come."""
        return bool(len(self._drafted) and len(self.known.places))

    @property
    def is_gathering(self) -> bool:
        """Whether the vote that begins the map has yet to be held."""
        return len(self.known.places) > NEIGHBOURS and (self.is_drafting or not len(self._tried_at))

    def forget(self) -> None:
        """Begin again, as if no vote had been held."""
        self._tried_at = self._entered = self._entered[:0]
        self._drafted, self._ready_share = self._drafted[:0], 0.0

    def vote(self, speed_mps: float, now_s: float, effort: Effort) -> tuple[Table, int]:
        """Return `LINKED` rows and the first report that they rest on, if a vote is due.

        The rows are of arrays that have never had a place, and of those that have a clock.
        """
        arrays, intake = self._working_map.arrays, self._intake
        # A first frame that was dropped whole had too few sounds, which says nothing against any one tie.
        if not self._working_map.frames():
            self._entered = self._entered[:0]
        if not len(wanting := self._wanting()):
            return np.zeros(0, LINKED), 0
        first_id = max(intake.first_id_after(now_s - _SPAN_S), int(arrays["since_id"][wanting].min()))
        is_first, waited_s = (
            not self._working_map.frames(),
            now_s - intake.since(first_id)["received_s"][:1].sum(),
        )
        longest_s = _LONGEST_DRAFT_S if is_large(self._working_map) else _SMALL_DRAFT_S
        may_draft = bool(is_first and len(wanting) >= _LEAST_DRAFT_ARRAYS and waited_s < longest_s)
        if not self._is_due(wanting, is_first and is_large(self._working_map), may_draft):
            return np.zeros(0, LINKED), 0
        self._tried_at = arrays["num_reports"].copy()
        reports = intake.of_present_runs(np.ones(len(arrays), bool), first_id)
        sure = are_sure(earlier := self._drafted)
        voting = np.delete(np.bincount(reports["array"], minlength=len(arrays)), earlier["array"][sure])
        effort.spend(Task.HEADING_REPORT, voting.clip(max=MOST_PICKS).sum())
        leads_s = intake.leads.leads_s(intake.leads.live)
        rows = orient_arrays(reports, self.known.places, self.known.clocks, speed_mps, leads_s, earlier[sure])
        is_new = np.isin(rows["array"], wanting)
        self._drafted = rows if may_draft and is_new.sum() > NEIGHBOURS else rows[:0]
        if is_new.sum() <= NEIGHBOURS:
            return rows[:0], 0
        return rows[is_new | (arrays["clock"][rows["array"]] != NO_ROW)], first_id

    def note_fits(self, num_fitted: Ints) -> None:
        """Take how many plain sounds each array of the last vote has fitted. With enough, drafting ends."""
        num_heard = np.count_nonzero(self._working_map.arrays["num_reports"][self._wanting()])
        before, self._ready_share = (
            self._ready_share,
            np.count_nonzero(num_fitted >= _READY_SOUNDS) / num_heard,
        )
        has_stalled = self._ready_share < before + _STALLED_GAIN
        is_ready = self._ready_share >= (_STALLED_SHARE if has_stalled else _READY_SHARE)
        if is_ready or (
            not is_large(self._working_map) and len(num_fitted) >= _SMALL_READY_SHARE * num_heard
        ):
            self._drafted = self._drafted[:0]

    def note_refuted(self, arrays: Ints) -> None:
        """Leave some arrays to resection, since they are not at their ties."""
        self._entered = np.union1d(self._entered, arrays)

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

    def _is_due(self, wanting: Ints, is_first_of_large: bool, may_draft: bool) -> bool:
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
            is_first_of_large
            and not may_draft
            and (np.quantile(sent, [0.1, 0.5]) < _LARGE_FIRST_REPORTS).all()
        ):
            return False
        patience = _NEARLY_READY_PATIENCE if self._ready_share > _NEARLY_READY_SHARE else _DRAFT_PATIENCE
        patience = patience * may_draft if self.is_drafting else _PATIENCE
        # A draft is for locating, so it goes by the busy ground, which has most of the sounds.
        usual = np.mean if may_draft else np.median
        return bool(usual(sent) >= max(_FIRST_REPORTS, (1 + patience) * usual(tried)))
