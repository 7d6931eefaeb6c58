"""Firms up rough frames, pass by pass.

A pass hears a whole window of reports again with the map as it stands, and solves the map from what it
heard. The first pass of a linked frame takes the method's three steps. Passes are repeated after a merge,
and when many arrays have joined, since those bring sounds that could not be located before.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.mapping.plain_trial import try_on_plain_sounds
from soundfix.calibrate.mapping.refine import Refiner, Step
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.gate import confirm
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import (
    is_large,
    note_useful_shares,
    shares_round,
    useful_sample,
    with_square_ends,
    worth_seeking_again,
)
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.tracker import learn
from soundfix.calibrate.workers import Workers
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Refusal

NEW_FRAME_PASSES = 2  # the first matches sounds with a rough map, and the second with a sharp one
MIN_FRAME_ARRAYS = 4  # fewer cannot check each other
# A frame whose clocks the tracker has bent is read this far back, and for so many reports an array.
FOLLOWED_WINDOW_S = 3600.0
_FOLLOWED_WINDOW_REPORTS = 100
_CHEAP_PASS_REPORTS = 80_000  # a second of work; few sounds cross a thin strip, or come from beside a camp
_AREA_HALF_RANGES = 1.5  # an array hears few sounds from further off
_EARSHOT_HALF_RANGES = 1.0  # arrays further from a sound than this add little to it
_RETIMED_S = 0.5  # a sound that is heard again may be put this much later, and must not then be kept twice
_OUTCAST_SHARE = 0.3  # of the usual share of reports that are matched; below it a link was wrong
# A larger frame that has only gained arrays keeps its sigmas, unless this share of it waits to be shown.
_CHEAP_FRAME_ARRAYS = 150
_WAITING_SHARE = 0.02
_NEWCOMER_SHARE = 0.04  # of a frame; fewer newcomers seldom reach sounds that it could not locate
_MANY_WAITING = 32  # so many are worth a pass on the largest site too, once no more are being placed
_REST_RATIO = 10.0  # a young frame has a pass for even one newcomer, after resting this many times the last
# While this share of a frame is too rough to publish, it has a pass each time that its reports have grown
# by a share, within bounds for each array.
_WEAK_SHARE = 0.03
_WAIT_SHARE = 0.15
_WAIT_REPORTS = (6, 300)
# For so long a clock keeps to a straight line within about 2 ms, and so many reports take seconds to hear.
_YOUNG_S = 3600.0
_YOUNG_REPORTS = 400_000
_MAX_LESSON_REPORTS = 400_000  # more teach the noise laws nothing, and take 1 kB each
_LEARNED_REPORTS = 3000  # laws that rest on fewer are not left to the tracker, which learns none in a surge
# A frame that began at its ties is published after fewer reports an array than this. Its first laws are those
# of a rough map, and its passes follow each other too closely for the tracker to learn better ones.
_LEARNED_FRAME_REPORTS = 40
_RESAMPLED_GROWTH = 2.0  # A sample that should be larger by less than this factor will do for one pass.
_MAX_PASS_REPORTS = 1_200_000  # bounds a pass's memory; it is 60 an array on the largest site


@dataclass(frozen=True, slots=True)
class Area:
    """The ground round some arrays. Methods take any table with positions."""

    arrays: KDTree
    half_range_m: float

    @classmethod
    def around(cls, placements: Table, half_range_m: float) -> "Area":
        return cls(KDTree(placements["position_m"][:, :2]), half_range_m)

    def holds(self, sounds: Table) -> Mask:
        return self._within(sounds, _AREA_HALF_RANGES)

    def hears(self, placements: Table) -> Mask:
        return self._within(placements, _AREA_HALF_RANGES + _EARSHOT_HALF_RANGES)

    def _within(self, rows: Table, half_ranges: float) -> Mask:
        limit_m = half_ranges * self.half_range_m
        return np.asarray(
            self.arrays.query(rows["position_m"][:, :2], distance_upper_bound=limit_m)[0] < np.inf
        )


def unsettled_frames(working_map: WorkingMap) -> list[int]:
    """Return the frames that are new, or have a new seam, and are not yet through their passes."""
    due = (
        (frame, frame_state)
        for frame in working_map.frames()
        if (frame_state := working_map.frame_states[frame]).passes_due
    )
    return [
        frame
        for frame, frame_state in due
        if frame_state.seamed or not frame_state.refined_reports or frame_state.passes_due > 1
    ]


class Reassociator:
    """Runs the passes that frames are due."""

    def __init__(
        self,
        working_map: WorkingMap,
        intake: Intake,
        evidence: SoundReservoir,
        refiner: Refiner,
        workers: Workers,
        witness: Callable[[Association, Association, Effort], None],
    ) -> None:
        """`witness` is given the reports that a frame's last pass has heard, and its trusted sounds."""
        self._witness = witness
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._refiner, self._workers = refiner, workers
        self._rested_s = -np.inf

    @property
    def due(self) -> list[int]:
        """The frames that have passes to run."""
        return [
            frame for frame in self._working_map.frames() if self._working_map.frame_states[frame].passes_due
        ]

    def welcome_newcomers(self, now_s: float, registering: bool) -> None:
        """Call for a pass in each frame that has grown much, or where many arrays wait to be shown."""
        if self._refiner.busy:
            return  # a frame that was always due again by the end of its solve would never end its passes
        working_map = self._working_map
        for frame in working_map.frames():
            frame_state, members = working_map.frame_states[frame], working_map.members(frame)
            waiting = members[~working_map.placements["shown"][members]]
            wait = np.clip(_WAIT_SHARE * frame_state.refined_reports, *_WAIT_REPORTS)
            overdue = working_map.mean_reports(frame) > frame_state.refined_reports + wait
            grown = frame_state.num_newcomers > max(1, _NEWCOMER_SHARE * len(members))
            weak = len(waiting) > _WEAK_SHARE * len(members)
            if len(waiting) and frame_state.num_newcomers and self._is_young(frame):
                # On a slow site that rest brings hardly a sound, so a frame that is not cheap waits for some.
                grown |= now_s >= self._rested_s and (
                    len(members) <= _CHEAP_FRAME_ARRAYS
                    or working_map.mean_reports(frame) > (1 + _WAIT_SHARE) * frame_state.refined_reports
                )
            grown |= min(len(waiting), frame_state.num_newcomers) > _MANY_WAITING and not registering
            if is_large(working_map) and self._may_rest(frame, len(members) - len(waiting)):
                continue
            if not frame_state.passes_due and (grown or (overdue and weak)):
                working_map.call_for_passes(frame, 1, waiting)
                if weak and self._is_young(frame):
                    self._begin_again(frame)

    def _may_rest(self, frame: int, num_shown: int) -> bool:
        """Each pass solves the whole map, so for a few newcomers it waits until they have said more."""
        arrays, frame_state = self._working_map.arrays, self._working_map.frame_states[frame]
        is_nearly_whole = num_shown >= SAMPLING.whole_share * np.count_nonzero(arrays["num_reports"])
        if frame_state.num_newcomers > _NEWCOMER_SHARE * num_shown:
            return False
        growth = SAMPLING.whole_pass_growth if is_nearly_whole else SAMPLING.pass_growth
        wait = min(growth * frame_state.refined_reports, _WAIT_REPORTS[1])
        return self._working_map.mean_reports(frame) < frame_state.refined_reports + wait

    def _is_young(self, frame: int) -> bool:
        age_s = (
            self._working_map.arrays["last_received_s"].max()
            - self._working_map.frame_states[frame].founded_s
        )
        is_cheap = len(self._intake.reports) < _YOUNG_REPORTS and not is_large(self._working_map)
        return bool(age_s < _YOUNG_S and is_cheap)

    def _begin_again(self, frame: int) -> None:
        """Have the next pass hear all from the first report, and solve each unbroken clock as one line."""
        working_map = self._working_map
        frame_state = self._working_map.frame_states[frame]
        members = self._working_map.members(frame)
        clocks = working_map.arrays["clock"][working_map.placements["array"][members]]
        clocks = clocks[clocks != NO_ROW]
        only = np.bincount(working_map.clocks["array"])[working_map.clocks["array"][clocks]] == 1
        working_map.refit_clocks(clocks[only])
        working_map.call_for_passes(frame, 1, members)
        working_map.open_window(frame, self._intake.first_id_after(frame_state.founded_s - _YOUNG_S))

    def run_passes(self, now_s: float, settled_s: float, effort: Effort) -> list[Step]:
        """Run one pass of each frame that is due, on the sounds first received before `settled_s`."""
        steps: list[Step] = []
        for frame in self.due:
            frame_state = self._working_map.frame_states[frame]
            self._working_map.regroup(frame)
            self._drop(self._hear_again(frame, now_s, settled_s, effort), now_s)
            self._working_map.begin_pass(frame)
            assessed = not frame_state.passes_due and self._wants_sigmas(frame)
            taken = self._refiner.refine(frame, now_s, effort, rough=frame_state.rough, assessed=assessed)
            steps += (taken or []) if frame_state.rough else []
            self._working_map.end_pass(frame, was_solved=taken is not None)
            if self._refiner.busy:
                break
            if assessed and not frame_state.passes_due and is_large(self._working_map):
                self._confirm(frame, now_s, effort)
            self.follow_up(frame, now_s)
            self._working_map.examine_soon(worth_seeking_again(self._working_map))
        self._rested_s = now_s + _REST_RATIO * effort.spent_s
        return steps

    def refine(self, frame: int, now_s: float, effort: Effort) -> None:
        """Solve a frame from the sounds that are kept, without hearing any again."""
        self._refiner.refine(frame, now_s, effort)
        if not self._refiner.busy:
            self.follow_up(frame, now_s)

    def follow_up(self, frame: int, now_s: float) -> None:
        """After any solve: end the frame's passes, unless more are due."""
        if not self._working_map.frame_states[frame].passes_due:
            self._conclude(frame, now_s)

    def _confirm(self, frame: int, now_s: float, effort: Effort) -> None:
        """A sample has too few spots to confirm most placements, and a review of each would cost far more."""
        working_map, first_id = self._working_map, self._intake.first_id_after(now_s - FOLLOWED_WINDOW_S)
        reports = self._intake.of(working_map.frame_of_arrays() == frame, first_id)
        trial = try_on_plain_sounds(reports, SAMPLING.confirming_reports, working_map, effort)
        confirm(working_map, rows := np.flatnonzero(~trial.is_refuted), trial.num_spots[rows])
        # A blundered fix still fits the sounds from its sides. Its review seeks the right place nearby.
        rows = np.flatnonzero(trial.is_refuted & working_map.placements["provisional"])
        working_map.show(rows, np.zeros(len(rows), bool), np.full(len(rows), Refusal.UNHEARD))
        working_map.plan_review(working_map.placements["array"][rows], 1)

    def _wants_sigmas(self, frame: int) -> bool:
        working_map, frame_state = self._working_map, self._working_map.frame_states[frame]
        shown = working_map.placements["shown"][working_map.members(frame)]
        only_grown = frame_state.window_id is None and not frame_state.seamed
        cheap = len(shown) <= _CHEAP_FRAME_ARRAYS or (self._is_young(frame) and not shown.all())
        return not only_grown or cheap or np.sum(~shown) > min(_WAITING_SHARE * len(shown), _MANY_WAITING)

    def _area(self, frame: int) -> Area:
        working_map = self._working_map
        placements = working_map.placements[working_map.members(frame)]
        return Area.around(placements[placements["awaits_pass"]], working_map.half_range_m)

    def _window(self, frame: int, area: Area, now_s: float) -> Table:
        working_map = self._working_map
        intake = self._intake
        frame_state = self._working_map.frame_states[frame]
        listeners = working_map.frame_of_arrays() == frame
        listeners[listeners] = area.hears(working_map.placements[working_map.members(frame)])
        if is_large(working_map):
            first_id = frame_state.window_id
            first_id = intake.first_id_after(now_s - FOLLOWED_WINDOW_S) if first_id is None else first_id
            count = SAMPLING.rough_reports if frame_state.rough else SAMPLING.sharp_reports
            count = SAMPLING.later_reports if frame_state.refined_reports else count
            return useful_sample(intake.of(listeners, first_id), working_map, count)[-_MAX_PASS_REPORTS:]
        if frame_state.window_id is not None:
            return intake.of(listeners, frame_state.window_id, _MAX_PASS_REPORTS)
        count = max(_FOLLOWED_WINDOW_REPORTS * len(working_map.members(frame)), _CHEAP_PASS_REPORTS)
        first_id = intake.first_id_after(now_s - FOLLOWED_WINDOW_S)
        return intake.of(listeners, first_id, min(count, _MAX_PASS_REPORTS))

    def _associate(
        self, frame: int, area: Area, now_s: float, settled_s: float, effort: Effort
    ) -> Association:
        """Hear a window. A large map's sample is taken again, and larger, if little of it was of use."""
        working_map = self._working_map

        def settled(reports: Table) -> Association:
            heard = Association.of(reports, working_map, effort, self._workers)
            return heard.part(heard.settled(settled_s) & (heard.matches["clock"] != NO_ROW))

        heard = settled(reports := self._window(frame, area, now_s))
        if not is_large(working_map):
            return heard
        note_useful_shares(heard, working_map.placements["awaits_pass"], working_map)
        larger = self._window(frame, area, now_s)
        return settled(larger) if len(larger) > _RESAMPLED_GROWTH * len(reports) else heard

    def _hear_again(self, frame: int, now_s: float, settled_s: float, effort: Effort) -> Ints:
        """Replace the evidence of a window. Return the linked placements that it does not bear out."""
        working_map = self._working_map
        frame_state = self._working_map.frame_states[frame]
        area = self._area(frame)
        heard = association = self._associate(frame, area, now_s, settled_s, effort)
        sent = np.bincount(association.placements(working_map), minlength=len(working_map.placements))
        # In part of a frame, the sounds from outside would pass for clutter.
        whole = area.hears(working_map.placements[working_map.members(frame)]).all()
        most = (
            SAMPLING.lesson_reports * len(working_map.members(frame))
            if is_large(working_map)
            else _MAX_LESSON_REPORTS
        )
        lesson = association.part(np.arange(len(association.reports))[::-1] < most)
        if not len((association := association.trusted()).sounds):
            return np.zeros(0, np.int64)
        unlearned = frame_state.published is None or working_map.calibration.noise.evidence < _LEARNED_REPORTS
        unlearned |= frame_state.refined_reports < _LEARNED_FRAME_REPORTS
        if whole and unlearned and frame_state.window_id is not None:
            learn(with_square_ends(lesson) if is_large(working_map) else lesson, working_map, effort)
        matched = np.bincount(association.placements(working_map), minlength=len(working_map.placements))
        inside = association.part(area.holds(association.sounds)[association.matches["sound"]])
        self._evidence.forget_span(frame, float(association.sounds["time_s"][0]) - _RETIMED_S, area.holds)
        self._keep_evidence(inside)
        if frame_state.passes_due == 1:
            self._witness(heard, inside, effort)
        members = working_map.members(frame)
        usual = np.full(len(sent), matched.sum() / sent.sum())
        if is_large(working_map):
            usual[members] = np.minimum(shares_round(members, matched, sent, working_map), usual[members])
        outcast = matched < _OUTCAST_SHARE * usual * sent
        return np.asarray(
            members[outcast[members] & (working_map.placements["num_observations"][members] == 0)]
        )

    def _keep_evidence(self, inside: Association) -> None:
        working_map, evidence = self._working_map, self._evidence
        landmarks = inside.landmarks(working_map)
        evidence.weigh(landmarks)
        evidence.remember(landmarks, working_map)
        evidence.add(inside, landmarks, working_map, followed=False)

    def _conclude(self, frame: int, now_s: float) -> None:
        """Hand a frame to the tracker, or give its arrays back to the linker if none is sharp."""
        working_map = self._working_map
        working_map.end_passes(frame)
        own = working_map.frame_of_placements() == frame
        if not working_map.placements["shown"][own].any():
            self._drop(np.flatnonzero(own), now_s)
            self._evidence.forget_span(frame, -np.inf)

    def _drop(self, placements: Ints, now_s: float) -> None:
        self._working_map.drop(np.isin(np.arange(len(self._working_map.placements)), placements), now_s)
