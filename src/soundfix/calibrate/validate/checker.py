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
from soundfix.calibrate.link.streams import MAX_REPORTS
from soundfix.calibrate.mapping.build_problem import SHOWN_OBSERVATIONS
from soundfix.calibrate.mapping.reassociate import Area, unsettled_frames
from soundfix.calibrate.mapping.solve_scheduler import SolveScheduler
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import ClockState, WorkingMap
from soundfix.calibrate.tracking.plain_sounds import Tried
from soundfix.calibrate.tracking.weather import swamped
from soundfix.calibrate.validate.bending import Bending
from soundfix.calibrate.validate.bodies import part, rigid_bodies
from soundfix.calibrate.validate.findings import Banks, Findings, districts, filled
from soundfix.calibrate.validate.grouping import MIN_GROUP_ARRAYS
from soundfix.calibrate.validate.hit_rate_cusum import HitRateCusum, Slump
from soundfix.calibrate.validate.record import Record
from soundfix.calibrate.validate.ridges import Verdict, examine
from soundfix.calibrate.validate.screen import Screen
from soundfix.calibrate.validate.second_opinion import Opinion, second_opinion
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
_ONSET_MARGIN_S = 4.0  # a change is dated by sounds some seconds apart, and tends to be dated early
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
# The strain round a cut reaches about two rings of arrays, or this share of the RMS radius of a larger group.
_STRAINED_M = 500.0
_STRAINED_RADII = 0.9
_UNREPAIRED_REPORTS = 40  # the repairer has tried an array's old place and the ground round it by then
_GRACE_REPORTS = 20  # So many must follow the finding, since a backlog brings the rest before any try.
_MOST_FAILURES = 3
_UNBENDING_REPORTS = 45  # So many an array allow a solve without the priors from before a restart.
_LARGE_UNBENDING_REPORTS = 120  # A large map's quiet ground needs longer.
# A frame is idle while under this share of its reports are explained. It gets a second opinion at so many
# reports an array, and each time that they have doubled, or have filled the linker's window anew.
_IDLE_SHARE = 0.1
_IDLE_REPORTS = 45
_SURE_REPORTS = 5  # a wrong map seldom matches so many by chance in a quiet round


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
        self._idle: dict[int, tuple[float, int, int]] = {}
        """By frame: since when it has been idle, its reports since, and how many an array must send."""
        self._next_clock_id = working_map.next_id
        """The clocks from this id on are newer than the last check."""
        self._loose: list[Ints] = []
        """The ids of each group of placements that is to be parted from its frame."""
        self._strained: dict[int, Ints] = {}
        """By frame: the ids of the placements round such groups and in deaf districts, until it is solved."""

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
            self._count_idleness(heard, trusted)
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
        self._doubt_idle_frames(effort)
        reshaped = may_reshape and self._reshape(now_s)
        if may_reshape:
            waiting = self._solve_scheduler.hastened_frames()
            self._strained = {frame: ids for frame, ids in self._strained.items() if frame in waiting}
        self._record.restate(
            working_map.placements["shown"] & ~working_map.placements["withheld"] & ~self.in_doubt()
        )
        self._next_clock_id = working_map.next_id
        return reshaped

    def in_doubt(self) -> Mask:
        """Return the placements that must not be published, although their frames still hold them."""
        strained = np.concatenate([[NO_ROW], *self._strained.values()])
        return self._is_loose() | np.isin(self._working_map.placements["id"], strained)

    def _is_loose(self) -> Mask:
        return np.isin(self._working_map.placements["id"], np.concatenate([[NO_ROW], *self._loose]))

    def _is_judged(self) -> Mask:
        """What an array misses says nothing against its placements in a frame that it has left."""
        working_map = self._working_map
        stays = (
            working_map.frame_of_arrays()[working_map.placements["array"]]
            == working_map.frame_of_placements()
        )
        return np.asarray(stays & ~self._is_loose())

    def _add(self, trials: Table, effort: Effort) -> None:
        effort.spend(Task.TRIAL, len(trials))
        self._short.add(trials)
        self._long.add(trials)

    def _forget(self, rows: Ints) -> None:
        for window in (self._short, self._long):
            window.forget(self._working_map.placements["id"][rows])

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
            rows = np.flatnonzero((working_map.frame_of_placements() == frame) & ~self._is_loose())
            placements = working_map.placements[rows]
            body = rigid_bodies(
                placements, np.isin(placements["id"], self._record.proven_ids), self._evidence
            )
            sizes = np.bincount(body, placements["shown"] & (placements["until_s"] == np.inf), 1)
            for each in np.setdiff1d(np.flatnonzero(sizes > 1), sizes.argmax()):
                self._loosen(rows[body == each], Reason.DETACHED)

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
        arrays = self._arrays_of(np.flatnonzero(np.isin(working_map.placements["region"], slump.regions)))
        arrays = arrays[working_map.clock_states()[arrays] > ClockState.FRESH]
        changes = working_map.changes.table
        repaired = np.isin(changes["array"], arrays) & (changes["time_s"] > slump.since_s - _ONSET_MARGIN_S)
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
            self._find_afresh(arrays, slump.since_s)
        elif found.share_out() > _MISPLACED_SHARE:
            self._withdraw(rows, slump.since_s, Reason.DOUBLED)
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
                arrays = self._arrays_of(np.concatenate(banks))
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
            self._loosen(rows, Reason.DOUBLED)
            self._withhold_round(rows, frame)
            return
        self._find_afresh(np.flatnonzero(self._strained_by(rows, frame)), held_s)

    def _find_afresh(self, arrays: Ints, changed_s: float) -> None:
        """End some arrays' placements, and have them sought by their next reports alone."""
        self._withdraw(self._working_map.arrays["placement"][arrays], changed_s, Reason.DOUBLED)
        self._working_map.unplace(arrays, changed_s, self._intake.last_id + 1, Reason.DOUBLED)

    def _answer_severance(self, group: Mask, main: Mask, found: Findings, effort: Effort) -> None:
        """A ridge may cut a group off along most of its edge, and yet a pass may hold it."""
        if (verdict := self._examine(found.best_joint(group, main), found, effort)) == Verdict.RIDGE:
            self._record.entries["num_ridges"][self._arrays_of(found.rim(group))] += 1
        elif verdict != Verdict.UNDECIDED:
            self._answer_group(group, Reason.DETACHED, effort)

    def _answer_group(self, group: Mask, fault: Reason, effort: Effort) -> None:
        rows = np.flatnonzero(group)
        past = self._past(rows, effort)
        if past and (held_s := past.held_until_s(group)) is not None:
            if self._are_just_retimed(rows):
                self._forget(rows)
            else:
                self._withdraw(rows, held_s, fault)
        else:
            self._loosen(rows, fault)

    def _are_just_retimed(self, rows: Ints) -> bool:
        """Return whether most of these placements have clocks too new for their trials to judge."""
        clocks = self._working_map.arrays["clock"][self._arrays_of(rows)]
        ids = self._working_map.clocks["id"][clocks[clocks != NO_ROW]]
        return bool(2 * np.sum(ids >= self._next_clock_id) > len(clocks))

    def _past(self, rows: Ints, effort: Effort) -> Findings | None:
        """Return the long window, unless these placements have lately failed and so have no good past."""
        return None if self._record.num_failures(self._arrays_of(rows)) else self._look(self._long, effort)

    def _answer_deafness(self, own: Mask, found: Findings) -> None:
        """Only a district's rim can miss sounds. Inside it none is located, so all reports are strays."""
        placements, (misses, first_s) = self._working_map.placements, found.missed_lately
        moved = placements["from_s"] > found.trials["time_s"].max() - _MOVED_LATELY_S
        first_s = np.where(moved, placements["from_s"], first_s)
        watched = self._working_map.arrays[placements["array"]]
        lately = watched["num_reports"] - watched["since_reports"] < _UNREPAIRED_REPORTS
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
                self._withdraw(rows, since_s, Reason.UNEXPLAINED)
                # A new clock can absorb much of a wrong place, so only a solve clears the old placements.
                self._withhold_until_solved(rows, int(self._working_map.frame_of_placements()[rows[0]]))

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
                    self._withdraw(rows, since_s, Reason.DOUBLED)
                    continue
                since_s = float(found.trials["time_s"][np.isin(found.row, rows)].min())
                self._withdraw(rows, since_s, Reason.UNEXPLAINED)
                self._withhold_until_solved(rows, frame)
                self._withhold_round(rows, frame)

    def _count_idleness(self, heard: Association, trusted: Association) -> None:
        frames, count = self._working_map.frame_of_arrays() + 1, len(self._working_map.frame_states) + 1
        calm = heard.reports[~swamped(heard, self._working_map)]
        sent, matched = (
            np.bincount(frames[each["array"]], minlength=count)[1:] for each in (calm, trusted.reports)
        )
        for frame in np.flatnonzero(sent).tolist():
            since_s, num_sent, wanted = self._idle.pop(frame, (calm["received_s"][0], 0, _IDLE_REPORTS))
            # On a large and quiet site, the false reports alone outnumber a sound's ten times over.
            clutter_hz = self._working_map.placements["clutter_hz"][self._working_map.members(frame)].sum()
            num_false = clutter_hz * np.ptp(calm["received_s"]) * (matched[frame] >= _SURE_REPORTS)
            if matched[frame] < _IDLE_SHARE * (sent[frame] - num_false):
                self._idle[frame] = since_s, num_sent + sent[frame], wanted

    def _doubt_idle_frames(self, effort: Effort) -> None:
        """Right places get one chance with new clocks, as after a step, before they count as a fault."""
        working_map, intake = self._working_map, self._intake
        for frame, (since_s, num_sent, wanted) in list(self._idle.items()):
            arrays = np.flatnonzero(
                (working_map.frame_of_arrays() == frame) & (working_map.arrays["clock"] != NO_ROW)
            )
            if not num_sent > wanted * len(arrays) > 0:
                continue
            self._idle[frame] = since_s, num_sent, wanted + min(wanted, MAX_REPORTS)
            first_id = intake.first_id_after(since_s)
            if (
                opinion := second_opinion(arrays, first_id, working_map, intake, effort)
            ) == Opinion.NOTHING_AGAINST:
                continue
            del self._idle[frame]
            if opinion == Opinion.MISTIMED and not self._record.num_failures(arrays):
                self._record.note_failure(arrays)
                intake.end_segments(arrays, since_s, first_id)
            else:
                self._withdraw(working_map.members(frame), since_s, Reason.UNEXPLAINED)

    def _is_busy(self, since_s: float) -> Mask:
        """Return the placements that have sent more since this time than their usual false reports."""
        placements = self._working_map.placements
        reports = self._intake.since(self._intake.first_id_after(since_s))
        sent = np.bincount(reports["array"], minlength=len(self._working_map.arrays))[placements["array"]]
        span_s = reports["received_s"].max(initial=since_s) - since_s
        return np.asarray(sent > placements["clutter_hz"] * span_s)

    def _take_out(self, rows: Ints, fault: Reason) -> Ints:
        self._record.note_failure(arrays := self._arrays_of(rows))
        self._record.note_fault(arrays, fault)
        self._forget(rows)
        self._slumps.call_off()
        # A map that has failed in one place may be bent in others, so what was inherited soon gives way.
        frames, placements = self._working_map.frame_of_placements(), self._working_map.placements
        inherited = placements["inherited"] & (frames == frames[rows[0]])
        self._working_map.restate_placements(inherited, num_observations=SHOWN_OBSERVATIONS)
        self._solve_scheduler.refine_soon(int(frames[rows[0]]))
        return arrays

    def _loosen(self, rows: Ints, fault: Reason) -> None:
        """Ended placements stay behind, since no sound could show them again in a new frame."""
        self._take_out(rows, fault)
        rows = rows[self._working_map.placements["until_s"][rows] == np.inf]
        self._loose.append(self._working_map.placements["id"][rows])

    def _strained_by(self, rows: Ints, frame: int) -> Mask:
        """Return, by array, whether it is of these placements or near them."""
        working_map = self._working_map
        radius_m = float(np.linalg.norm(working_map.placements["position_m"][rows, :2].std(axis=0)))
        near = working_map.arrays_near(self._arrays_of(rows), max(_STRAINED_M, _STRAINED_RADII * radius_m))
        return np.asarray(near & (working_map.frame_of_arrays() == frame))

    def _withhold_round(self, rows: Ints, frame: int) -> None:
        """A crack strains the map on both its banks, and a stretch has no sharp edge to be cut along."""
        working_map, near = self._working_map, self._strained_by(rows, frame)
        self._record.note_fault(np.flatnonzero(near), Reason.DOUBLED)
        self._withhold_until_solved(np.setdiff1d(working_map.arrays["placement"][near], rows), frame)

    def _withhold_until_solved(self, rows: Ints, frame: int) -> None:
        ids = self._working_map.placements["id"][rows]
        self._strained[frame] = np.union1d(self._strained.get(frame, ids), ids)

    def _withdraw(self, rows: Ints, changed_s: float, fault: Reason) -> None:
        working_map = self._working_map
        arrays = self._take_out(rows, fault)
        since_s = changed_s - _ONSET_MARGIN_S
        since_id = self._intake.first_id_after(changed_s + 2 * _ONSET_MARGIN_S)
        timed = arrays[working_map.arrays["clock"][arrays] != NO_ROW]
        self._intake.end_segments(timed, changed_s, since_id, fault)
        self._evidence.forget_reports(working_map.placements["id"][rows], since_s)
        # The sounds that they have located since would bear their old clocks out.
        area = Area.around(working_map.placements[rows], working_map.half_range_m)
        frame = working_map.frame_of_placements()[rows[0]]
        self._evidence.forget_landmarks(frame, lambda found: (found["time_s"] > since_s) & area.holds(found))

    def _reshape(self, now_s: float) -> bool:
        """Part the loose groups, and end what is past repair. Return whether there was any of either."""
        working_map, loose, self._loose = self._working_map, self._loose, []
        lost = (self._record.entries["fault"] != Reason.NONE) & (working_map.arrays["clock"] == NO_ROW)
        lost &= working_map.arrays["num_reports"] - working_map.arrays["since_reports"] >= _UNREPAIRED_REPORTS
        lost &= working_map.arrays["num_reports"] - self._record.entries["failed_reports"] >= _GRACE_REPORTS
        lost &= working_map.arrays["placement"] != NO_ROW
        dropped = np.isin(np.arange(len(working_map.placements)), working_map.arrays["placement"][lost])
        dropped &= ~working_map.placements["shown"]
        working_map.vacate(np.flatnonzero(lost))
        for rows in filter(
            len, (np.flatnonzero(np.isin(working_map.placements["id"], ids)) for ids in loose)
        ):
            part(rows, working_map, self._evidence, now_s)
            if hopeless := self._record.num_failures(self._arrays_of(rows)) >= _MOST_FAILURES:
                working_map.gaps.open(self._arrays_of(rows))
            dropped[rows] |= hopeless or len(rows) < MIN_GROUP_ARRAYS
        if dropped.any():
            working_map.drop(dropped, now_s)
        return bool(loose or lost.any())

    def _arrays_of(self, rows: Ints) -> Ints:
        """Return the arrays whose present placements are among these."""
        return np.flatnonzero(np.isin(self._working_map.arrays["placement"], rows))
