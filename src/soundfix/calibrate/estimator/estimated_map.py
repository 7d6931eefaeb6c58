"""The map from ties as the estimator keeps it: reports and ties go in, and calibrations come out."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.epochs.straying import Straying
from soundfix.calibrate.estimator import crews, doubts, stored, tables
from soundfix.calibrate.estimator.absences import Absences
from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.detectors import Detectors
from soundfix.calibrate.estimator.estimator import Estimator
from soundfix.calibrate.estimator.options import EstimatorOptions
from soundfix.calibrate.estimator.rearranging import refute_ties
from soundfix.calibrate.estimator.reboots import reboots_of
from soundfix.calibrate.estimator.slips import Slips
from soundfix.calibrate.estimator.solutions import solutions_of
from soundfix.calibrate.estimator.survey import Survey
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied import known_sounds
from soundfix.calibrate.tied.habits import Habits
from soundfix.calibrate.tied.handedness import Handedness
from soundfix.calibrate.tied.links import link_delays_of
from soundfix.calibrate.tied.moves import moves_of
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.calibrate.tied.shared_names import SharedNames
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import (
    NO_ROW,
    UNKNOWN_HEADING_RAD,
    Calibration,
    Frame,
    Reason,
    State,
    are_unconfirmed,
    last_numbers,
)
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import HEARTBEAT_KIND, Roster
from soundfix.model.tie import Tie

_DEFAULTS = EstimatorOptions()
_CLOCK_OBSERVATIONS = 30  # An array's clock costs as much to fit as so many observations.
_UNCONFIRMED_SIGMA_M = 50.0  # An array that a rival layout puts so far away is not `calibrated`.
_UNREAD_S = 30.0  # An epoch may lack the sounds of so long before it.


class EstimatedMap:
    """Give it the ties and the reports, and call `update`."""

    def __init__(
        self,
        roster: Roster,
        previous: Calibration,
        options: CalibratorOptions,
        refuted: Iterable[int] = (),
        afresh: bool = False,
        constants: EstimatorOptions = _DEFAULTS,
    ) -> None:
        """Carry on from a map from ties, or follow any other with a new one. `refuted` is for `Survey`.

        To begin `afresh` is to keep only the frame of a map from ties, and nothing that it had learned.
        """
        self._hand = Handedness(previous, options.left_handed)
        previous = self._hand.resumed(previous) if is_from_ties(previous) else previous
        if afresh:
            previous = Calibration(
                previous.frames, last_numbers=last_numbers(previous), strayed_m=previous.strayed_m
            )
        self._roster, self._survey = roster, Survey(roster, previous, options, refuted)
        self._last = previous = previous if is_from_ties(previous) else Calibration()
        self.belief, self._receipts = (
            Belief.first(constants, options.true_clocks),
            Receipts(previous, options.true_clocks),
        )
        stored.resume(self.belief, previous)
        self._estimator, self._habits = Estimator(self.belief, self._receipts), Habits(options)
        self._detectors, self._straying = Detectors(previous, self._habits), Straying(previous)
        self._shared_names, self._absences = SharedNames(), Absences(previous)
        self._slips = Slips()
        self._test_sounds: Sequence[KnownSound] = ()
        self._read_s = float(previous.regions["air_time_s"].max(initial=-math.inf)) - _UNREAD_S
        """The reports of before this time were examined before a restart."""
        self._inherited, self._inherited_s = np.flatnonzero(are_unconfirmed(previous.arrays)), self._read_s
        self._waiting, self._queued = set[int](), np.zeros(0, np.int64)
        """The arrays that wait for an epoch to give them a clock, and those that the last gave none."""
        self._detecting = set[int]()
        """The arrays that have detected anything since the clocks were last fitted."""
        self._is_told, self._has_reports, self._has_learned = True, False, False
        self._published_s = self._fitted_s = -math.inf
        self._begun_s = self._learned_s = math.inf

    @property
    def placed(self) -> Ints:
        """The arrays that have a present place."""
        return np.flatnonzero(self._last.arrays["placement"] != NO_ROW)

    def has_had_crowds(self, since_s: float) -> bool:
        """Return whether the locator has told many sounds apart on some ground since about this time."""
        return self._estimator.crowds.last_rest_s > since_s

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""
        self._survey.set_ties(self._hand.read_ties(ties))
        self._is_told = True

    def set_test_sounds(self, sounds: Sequence[KnownSound]) -> None:
        """Replace the test sounds."""
        self._test_sounds, self._is_told = sounds, True

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows, without repeats and in order of id."""
        if len(reports):
            self.take_receipts(reports)
            self._waiting.update(np.intersect1d(reports["array"], self._queued).tolist())
            self._detecting.update(reports["array"][reports["kind"] != HEARTBEAT_KIND].tolist())
            self._shared_names.observe(reports)
            self._habits.observe(reports)
            self._estimator.detections.observe(self._hand.read_reports(reports))
            if not self._receipts.true_clocks:
                self._absences.observe(self._hand.read_reports(reports))

    def take_receipts(self, reports: Table) -> None:
        """Learn only clocks from some reports. Those of a new array may be older than others that it has."""
        self._waiting.update(self._receipts.observe(reports))
        self._has_reports = True

    def update(self, now_s: float, effort: Effort) -> Calibration | None:
        """Return a new calibration, if one is worth its epoch."""
        if not self._receipts.heard:
            return None
        estimator, belief, is_due = self._estimator, self.belief, self._is_due(now_s)
        if is_due or self._may_have_sound():
            self._refresh(now_s, effort)
        if not self._survey.frames:
            return None
        if self._absences.is_any_back:
            self._review_absences(now_s, effort)
        self._has_learned |= estimator.examine(now_s, effort)
        rows, num_suspects = estimator.detections.rows, len(self._slips.suspects)
        if len(slipped := self._slips.slipped(belief, rows, self._last, effort)):
            refute_ties(belief, slipped)
            estimator.crowds.forget()
        is_due |= len(self._slips.suspects) != num_suspects
        if estimator.is_mirrored:
            self._survey.set_ties(self._hand.reflect_ties())
            estimator.is_mirrored, self._is_told, is_due = False, True, True
            self._refresh(now_s, effort)
        self._detectors.count_strays(belief, estimator.detections, estimator.crowds, now_s)
        while estimator.crowds.lessons:
            self._detectors.learn_from(estimator.crowds.lessons.pop(0), belief)
        if self._detectors.has_lesson(belief, now_s):
            self._detectors.learn(
                belief, estimator.detections, self._calibration(now_s, effort), now_s, effort
            )
            self._has_learned = True
        if not (is_due or self._has_news(now_s)):
            return None
        self._refresh(now_s, effort)
        self._has_learned = self._has_reports = self._is_told = False
        self._learned_s = math.inf
        self._published_s, self._begun_s = now_s, min(self._begun_s, now_s)
        self._waiting, self._queued = set(), self._receipts.queued_arrays
        self._last = estimator.crowds.calibration = self._straying.noted(self._calibration(now_s, effort))
        return self._hand.published(self._last)

    def _may_have_sound(self) -> bool:
        """Return whether the detections since the clocks were last fitted are worth fitting them again."""
        if len(self._detecting) < self.belief.options.association.fewest_hearers:
            return False
        # Where receipts are frequent, the last fit will do for the few strays that meet by chance.
        return not self._receipts.are_frequent or self._estimator.detections.have_met(self._fitted_s)

    def _has_news(self, now_s: float) -> bool:
        """Return whether what it has learned calls for an epoch, which waits for a sound's solution."""
        options, sounds = self.belief.options.schedule, self.belief.sounds[-1:]
        self._learned_s = min(self._learned_s, now_s) if self._has_learned else math.inf
        is_coming = any(
            now_s < each.last_s + options.solved_after_s for each in sounds if not each.is_sampled
        )
        if is_coming and now_s < self._learned_s + options.solved_after_s:
            return False
        return self._has_learned and now_s - self._published_s >= options.learned_gap_s

    def _is_due(self, now_s: float) -> bool:
        """Return whether new ties, a new boot or the age of the clocks' lines call for an epoch."""
        options, waited_s = self.belief.options.schedule, now_s - self._published_s
        fewest = self.belief.options.association.fewest_hearers
        if self._is_told or self._receipts.true_clocks:
            return self._is_told or bool(self._waiting)
        # Young clocks sharpen quickly, so they are restated whenever their age has doubled.
        age_s = max(self._published_s - self._begun_s, options.young_gap_s)
        if self._has_reports and waited_s >= min(options.routine_gap_s, age_s):
            return True
        many = max(fewest, options.urgent_share * len(self._receipts.heard))
        is_urgent = waited_s >= options.urgent_gap_s and len(self._waiting) >= many
        return is_urgent or len(self._waiting & self._detecting) >= fewest

    def _refresh(self, now_s: float, effort: Effort) -> None:
        """Bring the clocks and the priors up to the newest reports and ties."""
        estimator, belief, receipts = self._estimator, self.belief, self._receipts
        receipts.fit(now_s)
        effort.spend(Task.SOLVE_OBSERVATION, _CLOCK_OBSERVATIONS * len(receipts.heard))
        self._detecting, self._fitted_s = set(), now_s
        estimator.told_speed_mps, belief.told_sigma_mps = self._habits.told_speed()
        belief.lag_sigma_s = receipts.first_lag_sigma_s
        is_new_frame = self._survey.lay_out(belief, receipts.heard)
        if len(belief.placements):
            self._habits.note_sensing(belief.placements)
            if len(reboots := reboots_of(receipts.runs)):
                crews.follow_crews(belief, reboots)
        if is_new_frame:
            belief.learned = Belief.first(belief.options, belief.true_clocks).learned
            estimator.detections.examine_again(-math.inf, math.inf)
        elif self._read_s > -math.inf:
            estimator.recall(self._read_s, now_s, effort)
        self._read_s = -math.inf
        if self._survey.withdrawn_s < math.inf:
            estimator.detections.examine_again(self._survey.withdrawn_s, math.inf)
        if self._is_told and self._survey.frames and (origin := self._survey.frames[0].origin_lat_lon):
            estimator.set_test_sounds(
                known_sounds.noted(() if self._hand.is_mirrored else self._test_sounds, origin)
            )

    def _review_absences(self, now_s: float, effort: Effort) -> None:
        """Keep the estimator from the arrays that may have been carried off, until sounds bear them out."""
        absences, estimator, own = self._absences, self._estimator, self.belief.placements
        absences.confirm(own["array"], crews.sighted_s(own))
        if not absences.has_reports:
            return
        settled_s = now_s - self.belief.options.schedule.settled_s
        if cleared := absences.review(self._calibration(now_s, effort), settled_s, effort):
            estimator.held = np.setdiff1d(estimator.held, list(cleared))
            estimator.detections.examine_again(min(cleared.values()), math.inf)
            self._has_learned = True

    def _add_doubts(self, placements: Table, now_s: float) -> tuple[Frame, Floats, Mask]:
        """Add what no sound has tested to `PLACEMENT` rows.

        Return the frame, the added covariances, and the placements that may have been left.
        """
        belief, (frame,) = self.belief, self._survey.frames
        if not len(placements) or not frame.origin_lat_lon:
            return frame, np.zeros((len(placements), 2, 2)), np.zeros(len(placements), bool)
        reboots = reboots_of(self._receipts.runs)
        visited = crews.are_visited(belief, reboots)
        shifts = doubts.doubts_of(belief, self._survey.stays, frame.origin_lat_lon, visited, now_s)
        disputes_m2 = doubts.disputes_m2(belief, self._slips.suspects)
        placements["shared_covariance_m2"] += shifts.covariance_m2 + disputes_m2
        placements["bending_covariance_m2"] += disputes_m2
        self._absences.mark(placements)
        self._estimator.held = placements["array"][is_held := placements["unproven"]]
        # An array that may face another way may also hang on another spot, so its tie is untested again.
        is_doubted = (crews.turn_chances(belief, reboots) > belief.options.faults.withheld_chance) & ~is_held
        placements["heading_sigma_rad"][is_doubted] = UNKNOWN_HEADING_RAD
        placements["provisional"][is_doubted], placements["num_observations"][is_doubted] = True, 0
        # A restart forgets which sounds an array missed, so a doubt lasts until a new sound bears it out.
        proven_s, added_m2 = belief.placements["proven_s"], shifts.covariance_m2 + disputes_m2
        is_doubted |= (
            np.isin(placements["array"], self._inherited) & (proven_s > 0) & (proven_s <= self._inherited_s)
        )
        is_doubted |= np.trace(added_m2, axis1=1, axis2=2) > _UNCONFIRMED_SIGMA_M**2
        return replace(frame, unconfirmed=shifts.unconfirmed), added_m2, is_doubted

    def _calibration(self, now_s: float, effort: Effort) -> Calibration:
        belief, receipts, survey = self.belief, self._receipts, self._survey
        self._estimator.refresh(effort)
        placements, clocks = tables.placements_of(belief, survey.regions), tables.clocks_of(belief, receipts)
        self._detectors.describe(placements)
        frame, doubts_m2, is_doubted = self._add_doubts(placements, now_s)
        arrays = tables.arrays_of(belief, receipts, clocks, is_doubted, len(self._roster.arrays))
        # A shared name stays in use. One device stands at the tie, and fits leave the other's reports out.
        shared = np.setdiff1d(self._shared_names.arrays, np.flatnonzero(arrays["state"] == State.SUSPECT))
        arrays["reason"][shared] = Reason.SHARED_NAME
        arrays["state"][shared[arrays["state"][shared] == State.CALIBRATED]] = State.UNCONFIRMED
        (ties, rejected), (sounds, sightings) = survey.verdicts(belief), stored.evidence_of(belief)
        return Calibration(
            (frame,),
            tables.regions_of(
                belief, int(survey.regions.max(initial=0)) + 1, self._estimator.told_speed_mps, now_s
            ),
            arrays,
            placements,
            clocks,
            self._detectors.noise(belief),
            rejected,
            moves_of(placements, self._last.changes),
            last_numbers=dict(survey.numbers),
            ties=ties,
            radio_delays_s=receipts.known_delays_s,
            lapsed_loans=survey.loans.lapsed,
            link_delays=link_delays_of(receipts.runs),
            kept_sounds=sounds,
            sightings=sightings,
            solutions=solutions_of(belief, clocks, doubts_m2, receipts.usual_delay_s, now_s),
        )
