"""Keeps the rule for a frame, before every epoch and between epochs, and answers each fault that it finds.

| Finding                                     | Answer                                                      |
|---------------------------------------------|-------------------------------------------------------------|
| A group was held to its frame, and is not   | It has changed. Its clocks are withdrawn, for the repairer. |
| The same, and it aligns somewhere else      | It and the arrays round it are found afresh.                |
| A group was never held, or soon fails again | It becomes a frame of its own, for the aligner.             |
| A region has begun to miss more sounds      | Its clocks are set against each other, or else withdrawn.   |
| New clocks do not cure that                 | Its ellipses are widened. If it recurs, it is found afresh. |
| A district misses sounds, and locates none  | Its clocks are withdrawn.                                   |
| A district hears many sounds off time       | Its clocks are withdrawn, and the arrays round it wait.     |
| A linked map locates what a frame cannot    | Its clocks are withdrawn.                                   |
| A district hears some sounds off time       | Its ellipses are widened for a while.                       |
| Residuals show a smooth bend                | Its ellipses are widened, and it is solved sooner.          |
| It is not repaired                          | Its placements are ended, and its arrays found afresh.      |
| It fails a third time                       | They are dropped, and found afresh from then on.            |

The arrays concerned stop being published at once. An answer that moves or renumbers placements waits until
no solve is running.
"""

from collections.abc import Sequence
from itertools import islice

import numpy as np

from soundfix.calibrate.clocks.repair.resync import Resync
from soundfix.calibrate.mapping.reassociate import unsettled_frames
from soundfix.calibrate.mapping.solve_scheduler import SolveScheduler
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import ClockState, WorkingMap
from soundfix.calibrate.tracking.plain_sounds import Tried
from soundfix.calibrate.validate.bending import Bending
from soundfix.calibrate.validate.bodies import rigid_bodies
from soundfix.calibrate.validate.findings import Banks, Findings, districts, filled
from soundfix.calibrate.validate.grouping import MIN_GROUP_ARRAYS
from soundfix.calibrate.validate.hit_rate_cusum import HitRateCusum, Slump
from soundfix.calibrate.validate.idleness import Idleness
from soundfix.calibrate.validate.record import Record
from soundfix.calibrate.validate.remedies import ONSET_MARGIN_S, UNREPAIRED_REPORTS, Remedies
from soundfix.calibrate.validate.ridges import Verdict, examine
from soundfix.calibrate.validate.screen import Screen
from soundfix.calibrate.validate.suspicion import Suspicion
from soundfix.calibrate.validate.trials import Window, apart_by_frame, hold_trials
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.tables import find_rows

# The short window is a quarter of a minute at peak. The long one shows a fault where few sounds cross it.
_SHORT_SOUNDS = 7
_LONG_SOUNDS = 42
# One look examines so many conflicts, and each waits for so many reports before its next turn.
_MOST_EXAMINED = 6
_EXAMINED_REPORTS = 10
_RIDGE_WEIGHT = 0.5  # what is left of the weight of an array's misses, each time that a ridge explains them
_STRAY_REPORTS = 5  # in a row; with fewer, an array beside a deaf district may be well
# A run of misses up to this long is usual. A district is deaf when its runs are this much longer in all. An
# array there that the repairer has set aside, or lately found somewhere else, counts as so many.
_USUAL_MISSES = 1.5
_DEAF_MISSES = 14.0
_MOVED_MISSES = 4.0
_MOVED_LATELY_S = 60.0
_GRAVE_NATS = 10.0  # on a shortfall of sounds; well districts, among ridges and camps too, reach about half
_ELSEWHERE = Reason.MOVED, Reason.TURNED, Reason.RESIDUALS
_EARLY_QUANTILE = 0.25  # of the times at which a district's arrays began to miss
# Shares of a slumped region's arrays that are steadily early or late. With fewer than the first, hardly a
# sound comes out double. One step leaves at most half so. With over the second, and no cure in new
# clocks, the map or its air is wrong.
_STEPPED_SHARE = 0.15
_MISPLACED_SHARE = 0.65
_UNCURED_NATS = 13.0  # These odds on a fault of the map widen the ellipses of such a region to about 30 m.
_UNBENDING_REPORTS = 45  # So many an array allow a solve without the priors from before a restart.
_LARGE_UNBENDING_REPORTS = 120  # A large map's quiet ground needs longer.


class Checker:
    """Holds the windows of trials, and the faults that are not repaired yet."""

    def __init__(
        self,
        working_map: WorkingMap,
        intake: Intake,
        evidence: SoundReservoir,
        solve_scheduler: SolveScheduler,
    ) -> None:
        self._solve_scheduler = solve_scheduler
        self._working_map = working_map
        self._intake = intake
        self._evidence = evidence
        self._record = Record(working_map)
        self._short, self._long = Window(_SHORT_SOUNDS), Window(_LONG_SOUNDS)
        self._slumps, self._reshaped, self._suspicion = HitRateCusum(), True, Suspicion(working_map)
        self._bending, self._bent_m = Bending(working_map), np.zeros(0)
        self._withdrawn_s = np.inf
        """When it last withdrew the clocks of a slump that new ones did not cure."""
        self.screened = Screen(working_map, intake)
        self.is_alert = False
        """Whether a fault is so likely that the next sounds should be heard without delay."""
        self._remedies = Remedies(
            working_map, intake, evidence, solve_scheduler, self._record, self._forget_fault
        )
        self._idleness = Idleness(working_map, intake, self._record, self._remedies)
        self._next_clock_id = working_map.next_id
        """The clocks from this id on are newer than the last check."""

    @property
    def is_mending(self) -> bool:
        """Whether it needs every sound, since its windows still hold those of a fault."""
        return self._record.is_mending()

    def screen(self, tried: Sequence[Tried], effort: Effort) -> bool:
        """Take the plain sounds of the tracker's rest. Return whether it should hear everything instead."""
        for heard, misses in tried:
            self._bending.note(heard)
            self.screened.note(heard, misses)
        if not any(len(heard.sounds) for heard, _ in tried):
            return False
        self._answer_bends()
        return self.screened.shows_fault(self._judged_ids(), self._miss_weights(), effort)

    def note(self, associations: Sequence[Association], effort: Effort) -> None:
        """Take what the tracker has settled in its turns."""
        for heard in associations:
            trusted = heard.trusted()
            self._add(trials := hold_trials(heard, trusted, self._working_map), effort)
            placements = self._working_map.placements
            self._slumps.add(
                trials, placements["region"][find_rows(placements["id"], trials["placement_id"])]
            )
            self._record.count_strays(heard, trusted)
            self._idleness.count(heard, trusted)
            self._bending.note(trusted)
        if any(len(heard.sounds) for heard in associations):
            self._answer_bends()

    def doubts_m(self) -> Floats:
        """Return, by placement, the error on each axis that faults which are not repaired yet may give it."""
        rows = self._working_map.arrays["placement"][: len(self._bent_m)]
        sigmas_m = self._suspicion.sigmas_m()
        np.maximum.at(sigmas_m, rows[rows != NO_ROW], self._bent_m[rows != NO_ROW])
        return sigmas_m

    def note_pass(self, heard: Association, trusted: Association, effort: Effort) -> None:
        """Take the sounds of a frame's last pass, in place of what its arrays heard with an earlier map."""
        self._forget(np.unique(heard.placements(self._working_map)))
        self._add(hold_trials(heard, trusted, self._working_map), effort)

    def note_solve(self) -> None:
        """Have the next check look at everything, since the map has a new shape."""
        self._reshaped = True

    def check(self, now_s: float, may_reshape: bool, effort: Effort) -> bool:
        """Find faults and answer them. Return whether the map has a new shape."""
        working_map, thorough = self._working_map, may_reshape and self._reshaped
        if thorough:
            self._reshaped = False
            self._find_bodies()
        if slump := self._slumps.take():
            self._answer_slump(slump, effort)
        was_alert = self.is_alert
        self.is_alert, nats = False, np.zeros(len(working_map.placements))
        for window in (self._short, self._long):
            may_wait = window is self._long and not (was_alert or self.is_alert)
            if window.is_due(thorough, may_wait) and (found := self._look(window, effort)):
                nats = np.maximum(nats, found.strain_nats())
                self.is_alert |= bool(found.shortfall_nats.max() > _GRAVE_NATS)
                self._answer(found, effort)
        self._suspicion.note(nats)
        self._idleness.doubt_frames(effort)
        reshaped = may_reshape and self._remedies.reshape(now_s)
        if may_reshape:
            self._remedies.release_solved()
        self._record.restate(
            working_map.placements["shown"] & ~working_map.placements["withheld"] & ~self.in_doubt()
        )
        self._next_clock_id = working_map.next_id
        return reshaped

    def in_doubt(self) -> Mask:
        """Return the placements that must not be published."""
        return self._remedies.in_doubt()

    def _is_judged(self) -> Mask:
        """What an array misses says nothing against its placements in a frame that it has left."""
        working_map = self._working_map
        stays = (
            working_map.frame_of_arrays()[working_map.placements["array"]]
            == working_map.frame_of_placements()
        )
        return np.asarray(stays & ~self._remedies.is_loose())

    def _add(self, trials: Table, effort: Effort) -> None:
        effort.spend(Task.TRIAL, len(trials))
        self._short.add(trials)
        self._long.add(trials)

    def _forget(self, rows: Ints) -> None:
        for window in (self._short, self._long):
            window.forget(self._working_map.placements["id"][rows])

    def _forget_fault(self, rows: Ints) -> None:
        self._forget(rows)
        self._slumps.call_off()

    def _judged_ids(self) -> Ints:
        """An open seam looks just like a crack, so placements that a pass is about to move are left out."""
        placements = self._working_map.placements
        moving = np.isin(self._working_map.frame_of_placements(), unsettled_frames(self._working_map))
        moving &= placements["awaits_pass"] | placements["withheld"]
        return np.asarray(placements["id"][~moving & self._is_judged()])

    def _miss_weights(self) -> Floats:
        return np.asarray(
            _RIDGE_WEIGHT ** self._record.entries["num_ridges"][self._working_map.placements["array"]]
        )

    def _look(self, window: Window, effort: Effort) -> Findings | None:
        placements, trials = self._working_map.placements, window.trials(self._judged_ids())
        effort.spend(Task.TRIAL, len(trials))
        row = find_rows(placements["id"], trials["placement_id"])
        places_m = apart_by_frame(placements["position_m"], self._working_map.frame_of_placements())
        return Findings(trials, row, places_m, self._miss_weights()) if len(trials) else None

    def _find_bodies(self) -> None:
        """Take out of each frame the shown placements that the kept sounds do not hold to its main body."""
        working_map = self._working_map
        self._evidence.prune(working_map)
        for frame in np.setdiff1d(working_map.frames(), unsettled_frames(working_map)):
            rows = np.flatnonzero((working_map.frame_of_placements() == frame) & ~self._remedies.is_loose())
            placements = working_map.placements[rows]
            body = rigid_bodies(
                placements, np.isin(placements["id"], self._record.proven_ids), self._evidence
            )
            sizes = np.bincount(body, placements["shown"] & (placements["until_s"] == np.inf), 1)
            for each in np.setdiff1d(np.flatnonzero(sizes > 1), sizes.argmax()):
                self._remedies.loosen(rows[body == each], Reason.DETACHED)

    def _answer_bends(self) -> None:
        """Only a new bend brings a solve forward, since one that a solve has left would outlast the next."""
        frames = self._working_map.frame_of_arrays()
        before_m = self._bent_m
        self._bent_m = self._bending.sigmas_m()
        # A bend makes residuals lean as a slight turn would, and a refit would carry it past the solve.
        self._working_map.excuse_symptoms(self._bent_m > 0)
        for frame in np.setdiff1d(frames[self._bent_m > 0], frames[np.flatnonzero(before_m)]).tolist():
            if frame in self._solve_scheduler.hastened_frames():
                continue
            if is_large(self._working_map):
                # Its priors and its kept sounds would hold the bend, so it is solved from new ones.
                self._evidence.forget_kept(frame)
                self._working_map.disinherit(self._working_map.frame_of_placements() == frame)
                self._solve_scheduler.refine_soon(frame, _LARGE_UNBENDING_REPORTS)
            else:
                self._solve_scheduler.refine_soon(frame, _UNBENDING_REPORTS)

    def _answer_slump(self, slump: Slump, effort: Effort) -> None:
        """Rain and birds cause slumps too, but leave no array's reports steadily early or late."""
        working_map = self._working_map
        arrays = self._remedies.arrays_of(
            np.flatnonzero(np.isin(working_map.placements["region"], slump.regions))
        )
        arrays = arrays[working_map.clock_states()[arrays] > ClockState.FRESH]
        changes = working_map.changes.table
        repaired = np.isin(changes["array"], arrays) & (changes["time_s"] > slump.since_s - ONSET_MARGIN_S)
        # Once the repairer is finding the steps one by one, a second try would only hide the rest from it.
        if len(arrays) < MIN_GROUP_ARRAYS or (slump.num_tries > 1 and repaired.sum() >= MIN_GROUP_ARRAYS):
            return
        found = Resync(arrays, slump.since_s, working_map, self._intake, effort)
        rows = working_map.arrays["placement"][arrays]
        if found.share_out() < _STEPPED_SHARE:
            return
        uncured_nats = np.where(np.isin(np.arange(len(working_map.placements)), rows), _UNCURED_NATS, 0.0)
        heard = Association.of(found.reports, found.draft, effort)
        trials = hold_trials(heard, heard.trusted(), found.draft)
        if slump.is_cured(trials[np.isin(trials["placement_id"], working_map.placements["id"][rows])]):
            found.adopt(self._evidence)
            self._forget(rows)
        elif self._record.num_failures(arrays) and slump.since_s > self._withdrawn_s:
            self._remedies.find_afresh(arrays, slump.since_s)
        elif found.share_out() > _MISPLACED_SHARE:
            self._remedies.withdraw(rows, slump.since_s, Reason.DOUBLED)
            self._withdrawn_s = float(found.reports["received_s"][-1])
            self._suspicion.note(uncured_nats)
        elif not self._slumps.put_back(slump):
            self._suspicion.note(uncured_nats)

    def _answer(self, found: Findings, effort: Effort) -> None:
        banks = self._examine_conflicts(found, effort)
        frames = self._working_map.frame_of_placements()
        group = found.groups(banks[Verdict.CRACK] + banks[Verdict.LAG])
        order = Verdict.RIDGE, Verdict.LAG, Verdict.CRACK
        verdicts = {group[side[0]]: verdict for verdict in order for each in banks[verdict] for side in each}
        for frame in np.unique(frames[found.row]).tolist():
            sizes = np.bincount(group[own := (frames == frame) & self._is_judged()])
            for each in np.setdiff1d(np.flatnonzero(sizes), sizes.argmax()):
                members = own & (group == each)
                if (verdict := verdicts.get(each)) == Verdict.CRACK:
                    self._answer_crack(found.cut(members, banks[Verdict.CRACK]), frame, effort)
                elif verdict == Verdict.LAG:
                    self._answer_group(members, Reason.DOUBLED, effort)
                elif verdict is None and found.is_severed(members):
                    self._answer_severance(members, own & (group == sizes.argmax()), found, effort)
                own &= ~members
            self._answer_deafness(own, found)
        self._answer_warp(found, effort)

    def _examine_conflicts(self, found: Findings, effort: Effort) -> dict[Verdict, list[Banks]]:
        working_map, entries = self._working_map, self._record.entries
        verdicts = {each: list[Banks]() for each in Verdict}
        num_new = (working_map.arrays["num_reports"] - entries["examined_reports"])[
            working_map.placements["array"]
        ]
        due = (banks for banks in found.conflicts() if np.median(num_new[banks.smaller]) >= _EXAMINED_REPORTS)
        for banks in islice(due, _MOST_EXAMINED):
            # The sounds from before a change bear the map out, and would make a new crack pass for a ridge.
            parted_s = found.parted_s(banks)
            verdicts[verdict := self._examine(banks, found, effort, parted_s)].append(banks)
            if verdict in (Verdict.RIDGE, Verdict.UNDECIDED, Verdict.UNKNOWN):
                arrays = self._remedies.arrays_of(np.concatenate(banks))
                entries["examined_reports"][arrays] = working_map.arrays["num_reports"][arrays]
                entries["num_ridges"][arrays] += verdict == Verdict.RIDGE
        return verdicts

    def _examine(self, banks: Banks, found: Findings, effort: Effort, since_s: float = -np.inf) -> Verdict:
        first_s = found.trials["time_s"][np.isin(found.row, np.concatenate(banks))].min(initial=np.inf)
        return examine(
            banks, self._intake.first_id_after(max(first_s, since_s)), self._working_map, self._intake, effort
        )

    def _answer_crack(self, rows: Ints, frame: int, effort: Effort) -> None:
        """A pass would join a group that has been moved by its old sounds too, and put it halfway.

        So it is found afresh by later sounds, and so is the ground round it, since the cut is only rough.
        """
        working_map, past = self._working_map, self._past(rows, effort)
        if (
            not past
            or (held_s := past.held_until_s(np.isin(np.arange(len(working_map.placements)), rows))) is None
        ):
            self._remedies.loosen(rows, Reason.DOUBLED)
            self._remedies.withhold_round(rows, frame)
            return
        self._remedies.find_afresh(np.flatnonzero(self._remedies.strained_by(rows, frame)), held_s)

    def _answer_severance(self, group: Mask, main: Mask, found: Findings, effort: Effort) -> None:
        """A ridge may cut a group off along most of its edge, and yet a pass may hold it."""
        if (verdict := self._examine(found.best_joint(group, main), found, effort)) == Verdict.RIDGE:
            self._record.entries["num_ridges"][self._remedies.arrays_of(found.rim(group))] += 1
        elif verdict != Verdict.UNDECIDED:
            self._answer_group(group, Reason.DETACHED, effort)

    def _answer_group(self, group: Mask, fault: Reason, effort: Effort) -> None:
        rows = np.flatnonzero(group)
        past = self._past(rows, effort)
        if past and (held_s := past.held_until_s(group)) is not None:
            if self._are_just_retimed(rows):
                self._forget(rows)
            else:
                self._remedies.withdraw(rows, held_s, fault)
        else:
            self._remedies.loosen(rows, fault)

    def _are_just_retimed(self, rows: Ints) -> bool:
        """Return whether most of these placements have clocks too new for their trials to judge."""
        clocks = self._working_map.arrays["clock"][self._remedies.arrays_of(rows)]
        ids = self._working_map.clocks["id"][clocks[clocks != NO_ROW]]
        return bool(2 * np.sum(ids >= self._next_clock_id) > len(clocks))

    def _past(self, rows: Ints, effort: Effort) -> Findings | None:
        """Return the long window, unless these placements have lately failed and so have no good past."""
        return (
            None
            if self._record.num_failures(self._remedies.arrays_of(rows))
            else self._look(self._long, effort)
        )

    def _answer_deafness(self, own: Mask, found: Findings) -> None:
        """Only a district's rim can miss sounds. Inside it none is located, so all reports are strays."""
        placements, (misses, first_s) = self._working_map.placements, found.missed_lately
        moved = placements["from_s"] > found.trials["time_s"].max() - _MOVED_LATELY_S
        first_s = np.where(moved, placements["from_s"], first_s)
        watched = self._working_map.arrays[placements["array"]]
        lately = watched["num_reports"] - watched["since_reports"] < UNREPAIRED_REPORTS
        moved |= np.isin(watched["reason"], _ELSEWHERE) & lately
        first_s = first_s.clip(max=found.trials["time_s"].max())
        doubt = own * np.where(moved, _MOVED_MISSES, (misses > 0) * (misses - _USUAL_MISSES))
        # A chance match ends a run of misses, but takes little from the odds of the whole window.
        grave = own & (misses > 0) & (found.shortfall_nats > _GRAVE_NATS)
        if doubt.clip(0).sum() < _DEAF_MISSES and not grave.any():
            return
        ailing = own & (self._record.entries["num_strays"][placements["array"]] >= _STRAY_REPORTS)
        district = districts(found.places_m, filled(found.places_m, ailing | (doubt > 0) | grave))
        for each in np.union1d(np.flatnonzero(np.bincount(district, doubt) >= _DEAF_MISSES), district[grave]):
            since_s = float(np.quantile(first_s[(district == each) & ((doubt > 0) | grave)], _EARLY_QUANTILE))
            deaf = (district == each) & ailing & self._is_busy(since_s)
            if deaf.sum() >= MIN_GROUP_ARRAYS:
                # A chance match ends a run of strays, so some arrays inside the district will seem well.
                deaf |= (district == each) & (doubt > 0)
                rows = np.flatnonzero(own & filled(found.places_m, filled(found.places_m, deaf)))
                self._remedies.withdraw(rows, since_s, Reason.UNEXPLAINED)
                # A new clock can absorb much of a wrong place, so only a solve clears the old placements.
                self._remedies.withhold_until_solved(
                    rows, int(self._working_map.frame_of_placements()[rows[0]])
                )

    def _answer_warp(self, found: Findings, effort: Effort) -> None:
        """Those that this look has already taken out are passed over."""
        working_map, frames = self._working_map, self._working_map.frame_of_placements()
        warped = found.warped() & (working_map.arrays["clock"][working_map.placements["array"]] != NO_ROW)
        warped &= ~self.in_doubt() & np.isin(np.arange(len(warped)), found.row)
        for frame in np.unique(frames[warped]).tolist():
            if len(rows := np.flatnonzero(warped & (frames == frame))) >= MIN_GROUP_ARRAYS:
                # A map keeps its shape by itself, so a sudden fault is first put down to the clocks.
                past = self._past(rows, effort)
                if past and (since_s := past.on_time_until_s(rows)) is not None:
                    self._remedies.withdraw(rows, since_s, Reason.DOUBLED)
                    continue
                since_s = float(found.trials["time_s"][np.isin(found.row, rows)].min())
                self._remedies.withdraw(rows, since_s, Reason.UNEXPLAINED)
                self._remedies.withhold_until_solved(rows, frame)
                self._remedies.withhold_round(rows, frame)

    def _is_busy(self, since_s: float) -> Mask:
        """Return the placements that have sent more since this time than their usual false reports."""
        placements = self._working_map.placements
        reports = self._intake.since(self._intake.first_id_after(since_s))
        sent = np.bincount(reports["array"], minlength=len(self._working_map.arrays))[placements["array"]]
        span_s = reports["received_s"].max(initial=since_s) - since_s
        return np.asarray(sent > placements["clutter_hz"] * span_s)
