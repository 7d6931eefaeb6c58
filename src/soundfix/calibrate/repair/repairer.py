"""Keeps every array that has a placement in order: rebooted ones, and those that changed without saying so.

This module decides which arrays are worked on, and in which order. Clocks come first, since they are cheap
and a reboot is the commonest change. The rest share a budget, and each failure makes an array wait longer.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.clocks.repair.mass_reboot import has_interior, inherit_doubt, landmarks_round
from soundfix.calibrate.clocks.repair.receipt_clocks import STILL_IN_PLACE, last_lags_s
from soundfix.calibrate.clocks.repair.segment_repairs import SegmentRepairs
from soundfix.calibrate.repair.amend import Amender
from soundfix.calibrate.repair.audit import audit, recheck, review
from soundfix.calibrate.repair.handling import end_doubt
from soundfix.calibrate.repair.resector import CARRY_M, PLACEMENT_REPORTS, Resector, Sample
from soundfix.calibrate.resect.case import Case, Guess
from soundfix.calibrate.resect.fit import Fit, expected_matches
from soundfix.calibrate.stage_options import STAGES, SearchOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sound_reservoir import SoundReservoir, merged_landmarks
from soundfix.calibrate.state.working_map import PlacementState, WorkingMap
from soundfix.calibrate.tracking.watch import MISFIT_ALARM, leaning
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.tables import widened

# A clock is sought with at least the first number of reports, and at most the second.
_CLOCK_REPORTS = 3
_CLOCK_SEARCH_REPORTS = 40
_DEPTH_REPORTS = 250  # how far back an audit looks
_REVIEW_WAIT_REPORTS = (20, 160)  # a provisional placement waits for its reports to double, within these
_UNHEARD_SOUNDS = 12.0  # an array that was still in its place would have been timed by so many
_SEEK_REPORTS = 500  # so many are needed only where most sounds come from a few spots
# So many arrays waiting for clocks are a district. It is heard again this often in a round, and only until
# they have sent this many reports.
_DISTRICT = 4
_DISTRICT_RINGS = 4
_DISTRICT_REPORTS = 60
_LEISURE_S = 30.0  # for reviews, and for audits of residuals that only lean
_LONGEST_HOLD_UP_S = 3600.0  # A quiet site may take days to find a clock, and its time drifts meanwhile.


class Repairer:
    """Works on the arrays that are due."""

    def __init__(
        self,
        working_map: WorkingMap,
        intake: Intake,
        evidence: SoundReservoir,
        options: SearchOptions = STAGES.repair,
    ) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._amender = Amender(working_map, evidence)
        self.segments, self._options = SegmentRepairs(working_map, intake, evidence), options
        self._sought_reports = np.zeros(0, np.int64)
        """By array: its number of reports when its clock was last sought."""
        self._worked_s = -np.inf
        self._awaited_s = np.inf
        """Since when some clock has been awaited, or infinity."""
        self.behind = False
        """Whether the last round ran out of budget while it was still placing arrays."""

    @property
    def awaits_clocks(self) -> bool:
        """Whether an array that has just lost its clock, and is delivering, may soon get it back."""
        arrays = self._working_map.arrays
        delivering = self._intake.last_id - arrays["last_id"] < PLACEMENT_REPORTS * len(arrays)
        return bool((self._clockless() & delivering & (self._sent() < PLACEMENT_REPORTS)).any())

    def holds_up_frames(self, now_s: float) -> bool:
        """Return whether solves and checks of site time should wait for lost clocks."""
        self._awaited_s = min(self._awaited_s, now_s) if self.awaits_clocks else np.inf
        return self._awaited_s <= now_s < self._awaited_s + _LONGEST_HOLD_UP_S

    def find_steps(self, effort: Effort) -> bool:
        """Withdraw or repair the clocks that receipts show to have stepped. Return whether a round is due.

        It also is after a reboot, which need not wait for the next.
        """
        return self.segments.by_receipts.find(effort) or self.awaits_clocks

    def repair(self, newest: Table, now_s: float, effort: Effort) -> None:
        """`newest` holds landmarks that the evidence does not have yet."""
        self._intake.bar_shared_names(now_s)
        self.segments.by_twins.repair(effort)
        self.segments.by_receipts.call_for_audits()
        self._work_on_due(newest, now_s, effort)
        self.segments.complete(now_s, effort)

    def _work_on_due(self, newest: Table, now_s: float, effort: Effort) -> None:
        working_map, arrays, sent = self._working_map, self._working_map.arrays, self._sent()
        due, timed = arrays["num_reports"] >= arrays["due_reports"], arrays["clock"] != NO_ROW
        alarmed = due & timed & ((arrays["misfit"] > MISFIT_ALARM) | leaning(arrays).any(axis=1))
        self._plan_reviews()
        young = (
            timed
            & ~alarmed
            & (arrays["review_reports"] > 0)
            & (arrays["num_reports"] >= arrays["review_reports"])
        )
        assumed = (
            timed & (arrays["recheck_reports"] > 0) & (arrays["num_reports"] >= arrays["recheck_reports"])
        )
        # Rain makes a failed search wait for thousands of reports, but a clock's is cheap.
        self._sought_reports = widened(self._sought_reports, len(arrays))
        renewed = arrays["num_reports"] >= self._sought_reports + _CLOCK_SEARCH_REPORTS // 2
        renewed &= np.isin(arrays["reason"], STILL_IN_PLACE)
        lost = (due | renewed) & self._clockless() & (sent >= _CLOCK_REPORTS)
        self._sought_reports[lost] = arrays["num_reports"][lost]
        self.behind = False
        # A restart may leave no sounds to go by. Lost clocks then have their district's.
        if not len(self._evidence.landmarks):
            alarmed[:] = young[:] = assumed[:] = False
        # A large map always has a few arrays that can wait, and gathering their sounds is most of the cost.
        is_pressing = lost.any() or assumed.any() or (alarmed & (arrays["misfit"] > MISFIT_ALARM)).any()
        if is_large(working_map) and not is_pressing and now_s < self._worked_s + _LEISURE_S:
            return
        self._worked_s = now_s
        if not len(wanted := np.flatnonzero(alarmed | young | assumed | lost)):
            return
        depth = int(np.clip(3 * sent[lost].max(initial=0), _DEPTH_REPORTS, 2 * _SEEK_REPORTS))
        resector = Resector(
            wanted,
            working_map,
            self._intake,
            merged_landmarks(self._evidence.landmarks, newest),
            effort,
            depth,
        )
        clocks = arrays["clock"].copy()
        retimed = self._retime(np.flatnonzero(lost), resector)
        self._retime_together(retimed, effort)
        stop_s = effort.spent_s + self._options.budget_s + self._options.budget_s_per_array * len(arrays)
        num_placements = len(working_map.placements)
        # An array that shows no sign of a change waits for those that do.
        overdue = np.where(assumed & ~alarmed, -np.inf, arrays["num_reports"] - arrays["due_reports"])
        for array in wanted[np.argsort(-overdue[wanted], kind="stable")].tolist():
            if effort.spent_s > stop_s:
                self.behind = len(working_map.placements) > num_placements
            elif arrays["clock"][array] != clocks[array]:
                continue
            elif alarmed[array]:
                audit(array, working_map, resector, self._amender, effort)
            elif assumed[array]:
                recheck(array, working_map, resector, self._amender, effort)
            elif young[array]:
                review(array, working_map, resector, self._amender)
            elif arrays["clock"][array] == NO_ROW and due[array]:
                self._seek(array, resector)

    def _plan_reviews(self) -> None:
        arrays = self._working_map.arrays
        doubted = self._working_map.placement_states() == PlacementState.PROVISIONAL
        sent = arrays["num_reports"][unplanned := doubted & (arrays["review_reports"] == 0)]
        self._working_map.plan_review(unplanned, sent.clip(*_REVIEW_WAIT_REPORTS))

    def _sent(self) -> Ints:
        """Return, for each array without a clock, how many reports it has sent since it had one."""
        return np.asarray(self._working_map.arrays["num_reports"] - self._working_map.arrays["since_reports"])

    def _clockless(self) -> Mask:
        return np.asarray(
            (self._working_map.arrays["placement"] != NO_ROW) & (self._working_map.arrays["clock"] == NO_ROW)
        )

    def _retime(self, arrays: Ints, resector: Resector, shared_s: float = 0.0) -> bool:
        """Seek clocks for arrays that may well be where they were. Return whether any was found."""
        working_map = self._working_map
        frames = self._working_map.frame_of_arrays()
        live = self._intake.leads.live
        for array, lag_s in zip(arrays.tolist(), last_lags_s(arrays, working_map).tolist(), strict=True):
            if sample := resector.sample(array, working_map.arrays["since_id"][array], _CLOCK_SEARCH_REPORTS):
                placement = working_map.placements[working_map.arrays["placement"][array]]
                # The lag of its link may have ended with its clock.
                for each in [_less_late(sample, lag_s), sample] if lag_s else [sample]:
                    case = resector.case(each, frames[array], placement["position_m"]).part(each.run)
                    if isinstance(found := resector.search_clock(case, each, placement), Fit):
                        break
                if isinstance(found, Fit):
                    end_doubt(array, found, working_map, self._intake)
                    self._amender.retime(array, found)
                    continue
                working_map.note_refusal(array, found)
                judged = live[array] and working_map.arrays["reason"][array] in STILL_IN_PLACE
                if judged and _is_elsewhere(case, sample, placement):
                    working_map.note_refusal(array, found, Reason.RESIDUALS)
        retimed = arrays[working_map.arrays["clock"][arrays] != NO_ROW]
        inherit_doubt(retimed, shared_s, working_map)
        return len(retimed) > 0

    def _retime_together(self, begun: bool, effort: Effort) -> None:
        """Inside a district that rebooted together no sound was located. Each ring locates the next one's."""
        working_map, sent = self._working_map, self._sent()
        for _ in range(_DISTRICT_RINGS):
            waiting = np.flatnonzero(
                self._clockless() & (sent >= _CLOCK_REPORTS) & (sent < _DISTRICT_REPORTS)
            )
            waiting = waiting[self._intake.leads.live[waiting]]
            if len(waiting) < _DISTRICT or not (begun or has_interior(waiting, working_map)):
                return
            landmarks, shared_s = landmarks_round(waiting, working_map, self._intake, effort)
            resector = Resector(waiting, working_map, self._intake, landmarks, effort, _DEPTH_REPORTS)
            if not self._retime(waiting, resector, shared_s):
                return

    def _seek(self, array: int, resector: Resector) -> None:
        """Seek an array that has no clock: near its last placement, then everywhere."""
        working_map, watched = self._working_map, self._working_map.arrays[array]
        sent = int(watched["num_reports"] - watched["since_reports"])
        wait = 1 if sent < PLACEMENT_REPORTS else self._options.wait_reports(sent)
        working_map.postpone(array, wait)
        sample = resector.sample(array, watched["since_id"], _SEEK_REPORTS)
        if sample is None or sample.run_length < PLACEMENT_REPORTS:
            return
        placement = working_map.placements[watched["placement"]]
        areas: list[tuple[int, Floats | None]] = [
            (int(working_map.regions["frame"][placement["region"]]), placement["position_m"].copy())
        ]
        if sample.run_length >= 2 * PLACEMENT_REPORTS:
            areas += [(frame, None) for frame in working_map.frames()]
        searches = ((frame, resector.search(sample, frame, near_m, CARRY_M)) for frame, near_m in areas)
        self._amender.settle_first(array, searches)


def _less_late(sample: Sample, lag_s: float) -> Sample:
    """Return a sample as it would have come by a link without this lag."""
    reports = sample.reports.copy()
    reports["received_s"] -= lag_s
    return replace(sample, reports=reports, live_lead_s=sample.live_lead_s + lag_s)


def _is_elsewhere(run: Case, sample: Sample, placement: Table) -> bool:
    """Whether an array whose clock cannot be found has had ample sounds to find it by."""
    rough = Guess(placement["position_m"].copy(), np.eye(3), 0.0, sample.rough_offset_s, 0.0)
    return expected_matches(run, rough) > _UNHEARD_SOUNDS
