"""Decides whether arrays whose times have jumped against their receipts have stepped their clocks.

Clocks that step together agree with each other, and locate a second copy of every sound. So nothing misfits,
and only the receipts show it at once. A radio that has slowed shows the same, and must cost nothing. These
tell the two apart:

- Sounds that the other arrays locate. The suspects' reports fit them with the old clocks, or with a step.
- Proof. No radio delivers a report before its sound, or makes times go back while the counter goes on.
- Time, where there are no other arrays. A backlog drains, so a long delay that stays the same is a step.

A clock that has stepped is withdrawn at the step, and then sought like a rebooted one. Where many have
stepped alike the step is measured once for all, and one sound is enough to give each its clock back.
"""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree
from scipy.special import pdtrc

from soundfix.calibrate.clocks.filters.receipts import CLOCK_SIGMAS, reset_clocks
from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.clocks.receipts.radio_delay import LONGEST_LAG_S
from soundfix.calibrate.repair.resector import guess_of
from soundfix.calibrate.resect.case import Case
from soundfix.calibrate.resect.fit import EARSHOT
from soundfix.calibrate.resect.search import SAME_LAG_S, lags, pile_sizes
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import SHARED_DRIFT_SIGMA, WorkingMap, array_time_s, site_time_s
from soundfix.calibrate.tracking.plain_sounds import PlainSounds
from soundfix.calibrate.tracking.watch import MISFIT_ALARM
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason, clock_sigma_s

# So many suspects, each with another among its nearest, could locate a sound of their own.
_LEAST_GROUP = 3
_NEIGHBOURS = 12
_PROVEN_SHARE = 0.15  # of a group; steps go either way, and most leave no proof
# A common step needs so many votes, and so many times those for the old clocks. Chance gives one report in
# fifty a vote for any one step.
_STEP_VOTES = 6
_STEP_MARGIN = 3.0
# The largest of some hundred piles is no step unless it stands out so far from the votes within this of it.
_MOST_CHANCE, _BESIDE_S = 1e-6, 0.5
_ECHO_S = 0.2  # Echoes and vague onsets pile up within this of a right clock.
# So many votes acquit a suspect. One whose reports are too late to use needs more, and this share of its
# reports, since to take that delay for usual would stop live locating.
_ACQUITTING_VOTES = 2
_UNUSABLE_VOTES = 3
_UNUSABLE_SHARE = 0.3
_UNANIMOUS_SHARE = 0.4  # of the pairs near the receipts' step; chance makes about a quarter of them
# A run that nothing has decided in this time, and with a full vote's sounds, is a slow radio's. But it is a
# step if it is so late that the tracker cannot use it, and this share of the arrays that deliver have one.
_UNDECIDED_S = 60.0
_UNUSABLE_S = LONGEST_LAG_S
_WHOLE_SHARE = 0.75
_SOUNDED_SHARE = 0.25  # of such runs must have sounds in them, unless all are equally late
_UNHEARD_SIGMA_S = 0.02  # clocks that stepped alike by their receipts are allowed to differ by this much
_STRAGGLING_S = 60.0  # each clock steps when it next hears its time source, so a group's steps are spread
_SOUND_SPAN_S = 4.0  # a sound's first report is at most this long before any other
# At most so many reports of each array are associated, and so many vote.
_HEARD_REPORTS = 60
_VOTING_REPORTS = 20
_AMPLE_WITNESSES = 3000  # reports; a stall of the service brings so many, and their plain sounds are enough
# A service that is late makes suspects of most of a large map, just when it has no time to spare. With over
# this share of them late, a vote that finds no step is not held again for so long, and none is audited.
_SWAMPED_SHARE, _SWAMPED_REST_S = 0.1, 15.0
_VOTING_WORK = 6  # in the work of fitting one report


@dataclass(frozen=True, slots=True)
class _Step:
    """A step that a group of clocks has taken."""

    size_s: float = np.nan
    sigma_s: float = 0.0
    unanimous: bool = False
    """Hardly any of the group has taken another, so an array needs no sound of its own to be given it."""


@dataclass(frozen=True, slots=True, eq=False)
class _Votes:
    """Pairs of a suspect's report and a located sound that agree in direction."""

    for_old: Ints
    """By suspect: the pairs that agree with its old clock."""
    steps_s: Floats
    """The step of each pair that is near what the receipts say, and next its suspect."""
    voters: Ints
    needed: Floats
    """By suspect: the votes for its old clock that acquit it."""

    @property
    def acquitted(self) -> Mask:
        others = np.bincount(self.voters, minlength=len(self.for_old))
        return np.asarray((self.for_old >= self.needed) & (self.for_old > others))

    def count(self, step_s: float) -> Ints:
        """Return each suspect's votes for a step."""
        return np.bincount(
            self.voters[np.abs(self.steps_s - step_s) < SAME_LAG_S], minlength=len(self.for_old)
        )

    def common_step(self, shifts_s: Floats) -> _Step | None:
        """Return the step that most pairs agree on, if it is beyond doubt. `shifts_s` are by suspect."""
        if (sizes := pile_sizes(self.steps_s, SAME_LAG_S)).max(initial=0) < _STEP_VOTES:
            return None
        pile_s = self.steps_s[np.abs(self.steps_s - self.steps_s[sizes.argmax()]) < SAME_LAG_S]
        size_s, unanimous = float(np.median(pile_s)), len(pile_s) > _UNANIMOUS_SHARE * len(sizes)
        # On a large site some suspects are so by chance, and their old clocks say nothing of this step.
        if len(pile_s) < _STEP_MARGIN * self.for_old[np.abs(shifts_s - size_s) < abs(size_s) / 2].sum():
            return None
        # Fewer echoes pile up beside a right clock than fit it. But the voters were chosen for the largest
        # of many piles, which can outnumber their few other votes by chance, so it needs the full margin.
        own_old = self.for_old[self.count(size_s) > 0].sum()
        if len(pile_s) <= (_STEP_MARGIN * (own_old + 1) if abs(size_s) < _ECHO_S else own_old):
            return None
        # A backlog's reports have few votes for their old clocks, and on busy ground hundreds by chance.
        if size_s < -_UNUSABLE_S and self._chance_of(len(pile_s), size_s) > _MOST_CHANCE:
            return None
        return _Step(size_s, float(np.median(np.abs(pile_s - size_s))), unanimous)

    def _chance_of(self, count: int, step_s: float) -> float:
        """Return how likely so large a pile is, at a step round which the other votes lie this thickly."""
        # The thicker side counts, since the votes end abruptly where the receipts allow no more.
        before, _, after = np.histogram(
            self.steps_s - step_s, [-_BESIDE_S, -SAME_LAG_S, SAME_LAG_S, _BESIDE_S]
        )[0]
        return float(pdtrc(count - 1, max(before, after) * 2 * SAME_LAG_S / (_BESIDE_S - SAME_LAG_S)))


class StepFinder:
    """Acts on the runs that `Intake.jumps` has found."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._common, self._common_at_s = _Step(), -np.inf
        """The last step that a group took, and when its latest array took it."""
        self._whole_at_s = -np.inf
        """When the arrays first showed that the whole site had stepped, alike or not."""
        self._looked_s, self._plain_sounds = -np.inf, PlainSounds(working_map)
        self._swamped_until_s = -np.inf
        self._undecided = np.zeros(0, np.int64)
        """The arrays whose runs are firm, and are left to the tracker's sounds."""

    def find(self, effort: Effort) -> bool:
        """Return whether any clock was withdrawn."""
        working_map, jumps = self._working_map, self._intake.jumps
        running, timed = jumps.rows["score"] > 0, working_map.arrays["clock"] != NO_ROW
        self._restart_untimed(np.flatnonzero(running & ~timed))
        # Where site time is only a guess from a backlog, the first live deliveries are no step.
        guessed = working_map.are_unanchored()
        jumps.accept(np.flatnonzero(running & guessed))
        arrays = np.flatnonzero(running & timed & ~guessed & ~jumps.rows["queued"])
        early_s, error_s = self._earliness_s(arrays)
        firm = jumps.are_firm(arrays)
        explained = np.abs(early_s) < error_s + self._reach_s(jumps.shifts_s(arrays))
        jumps.accept(arrays[firm & explained])
        proven = (early_s > error_s + jumps.tolerance_s + working_map.radio.usual_s) | jumps.rows["reversed"][
            arrays
        ]
        arrays, firm, proven = arrays[~explained], firm[~explained], proven[~explained]
        following = self._follow_common_step(arrays)
        # A report that has the whole site's step is not one that was held up for just as long.
        sure = self._common.unanimous and self._common_at_s <= self._whole_at_s + _STRAGGLING_S
        proven |= following & sure & self._are_unusable(arrays)
        straggling = self._straggle(arrays, proven) & ~following
        grouped = (firm | straggling | self._leap_together(arrays, proven)) & ~following
        grouped[grouped] = self._have_company(arrays[grouped])
        # The other reports of a sound come within seconds. After that, only a new delivery adds anything.
        following &= jumps.rows["last_received_s"][arrays] > self._looked_s - _SOUND_SPAN_S
        grouped &= (jumps.rows["last_received_s"][arrays[grouped]] > self._looked_s - _SOUND_SPAN_S).any()
        self._looked_s = float(working_map.arrays["last_received_s"].max(initial=-np.inf))
        stepped = False
        if len(followers := arrays[following]):
            stepped = self._act(followers, proven[following], self._vote(followers, effort), self._common)
        may_wait = self._looked_s < self._swamped_until_s and (proven & grouped).sum() < _LEAST_GROUP
        if grouped.sum() >= _LEAST_GROUP and not may_wait:
            stepped |= self._try_group(arrays[grouped], proven[grouped] | straggling[grouped], effort)
            if not stepped and is_large(working_map) and len(arrays) > _SWAMPED_SHARE * timed.sum():
                self._swamped_until_s = self._looked_s + _SWAMPED_REST_S
        if len(stragglers := arrays[straggling & (jumps.rows["score"][arrays] > 0)]):
            stepped |= self._act(
                stragglers, np.ones(len(stragglers), bool), self._vote(stragglers, effort), _Step()
            )
        self._leave_undecided(arrays[firm & (jumps.rows["score"][arrays] > 0)])
        return stepped

    def take(self, reports: Table) -> None:
        """Carry some arrays' clocks on by the receipts of these reports, which came live after a step."""
        if not len(reports):
            return
        working_map, jumps, arrays = self._working_map, self._intake.jumps, reports["array"].astype(np.int64)
        ended, runs = working_map.arrays["clock"][arrays], jumps.rows[arrays]
        made_s = reports["received_s"] - working_map.radio.usual_s
        steps_s = reports["array_time_s"] - array_time_s(working_map.clocks[ended], made_s)
        running = jumps.are_in_runs(reports, self._intake.leads.tolerance_s)
        first_ids = np.where(running, runs["first_id"], reports["id"])
        shown_s = np.where(running, runs["first_array_time_s"], reports["array_time_s"])
        until_s = site_time_s(working_map.clocks[ended], shown_s - steps_s)
        self._end_segments(arrays, until_s, first_ids, first_ids, shown_s)
        working_map.step_clocks(ended, steps_s, working_map.radio.sigma_s)
        reset_clocks(reports, working_map)
        jumps.accept(arrays[running])
        for frame in np.unique(working_map.frame_of_arrays()[arrays]).tolist():
            self._evidence.forget_span(frame, float(np.median(until_s)) - _SOUND_SPAN_S)

    def _end_segments(
        self, arrays: Ints, until_s: Floats, since_ids: Ints, first_ids: Ints, shown_s: Floats
    ) -> None:
        """End some clocks at their steps. The last two arguments are of the next live reports."""
        self._intake.end_segments(arrays, until_s, since_ids)
        self._working_map.note_steps(arrays, shown_s)
        self._intake.leads.follow_steps(arrays, first_ids)

    def _are_unusable(self, arrays: Ints) -> Mask:
        """Return whose runs are so far out that the tracker passes them over."""
        return np.asarray(np.abs(self._intake.jumps.shifts_s(arrays)) > _UNUSABLE_S)

    def _acquit(self, arrays: Ints) -> None:
        """End some runs that sounds speak against. An unusable one must first have lasted."""
        rows = self._intake.jumps.rows[arrays]
        lasted = rows["last_received_s"] - rows["first_received_s"] > _UNDECIDED_S
        self._intake.jumps.accept(arrays[lasted | ~self._are_unusable(arrays)])

    def _straggle(self, arrays: Ints, proven: Mask) -> Mask:
        """Return whose runs are steps even without company, unless sounds acquit them.

        They have lasted, and are proven, or follow a silence in which the whole site stepped. Lateness is
        no proof, however steady: heartbeats that are uploaded in batches each wait just as long.
        """
        jumps = self._intake.jumps
        silent = jumps.rows["usual_received_s"][arrays] < self._whole_at_s + _STRAGGLING_S
        plain = (proven | silent) & self._are_unusable(arrays)
        return np.asarray(plain & jumps.have_lasted(arrays, _UNDECIDED_S / 2))

    def _reach_s(self, steps_s: Floats | float) -> Floats:
        """Return how far receipts may be from a step and still speak for it, and not for none."""
        return np.asarray(np.minimum(self._intake.jumps.tolerance_s, np.abs(steps_s) / 2))

    def _earliness_s(self, arrays: Ints) -> tuple[Floats, Floats]:
        """Return how much sooner than usual each run comes by its present clock, and that clock's error."""
        working_map, rows = self._working_map, self._intake.jumps.rows.take(arrays)
        clocks = working_map.clocks.take(working_map.arrays["clock"][arrays])
        shown_s = array_time_s(clocks, rows["last_received_s"])
        drifted_s = SHARED_DRIFT_SIGMA * (shown_s - clocks["reference_array_time_s"])
        sigma_s = np.hypot(clock_sigma_s(clocks, shown_s), drifted_s)
        early_s = rows["lead_s"] + working_map.radio.usual_s - (shown_s - rows["last_received_s"])
        return early_s, CLOCK_SIGMAS * sigma_s

    def _restart_untimed(self, arrays: Ints) -> None:
        """An array that has no clock yet is sought only by its reports since a step that is beyond doubt."""
        working_map, jumps = self._working_map, self._intake.jumps
        arrays = arrays[jumps.are_firm(arrays)]
        rows = jumps.rows[arrays]
        # A backlog that has caught up also jumps forward, but from a lead that never held for long.
        held = rows["usual_received_s"] - rows["usual_since_s"] > LONGEST_DELAY_S / 2
        shifts_s = self._intake.jumps.shifts_s(arrays)
        leapt = (np.abs(shifts_s) > _UNUSABLE_S) & np.where(shifts_s > 0, held, rows["reversed"])
        leapt |= (
            working_map.arrays["reason"][arrays] == Reason.CLOCK_STEPPED
        )  # it was withdrawn before a restart
        leapt &= rows["first_id"] > working_map.arrays["since_id"][arrays]
        self._begin_again(arrays[leapt], rows["first_id"][leapt], rows["first_array_time_s"][leapt])
        jumps.accept(arrays)
        holds, watched = self._intake.leads.holds, working_map.arrays
        moved = holds["stepped"] & self._intake.leads.steady & (watched["clock"] == NO_ROW)
        moved &= holds["first_id"] > watched["since_id"]
        shown_s = holds["first_received_s"] + holds["first_lead_s"]
        moved &= np.abs(shown_s - watched["stepped_array_time_s"]) > _UNDECIDED_S
        self._begin_again(np.flatnonzero(moved), holds["first_id"][moved], shown_s[moved])

    def _begin_again(self, arrays: Ints, first_ids: Ints, shown_s: Floats) -> None:
        """Note the first reports after the steps of arrays with no clocks, and end their receipt clocks."""
        if not len(arrays):
            return
        working_map, leads = self._working_map, self._intake.leads
        working_map.begin_again(arrays, first_ids, self._intake.since(int(first_ids.min())))
        working_map.note_steps(arrays, shown_s - _SOUND_SPAN_S)
        leads.follow_steps(arrays, first_ids)
        rows = np.flatnonzero(working_map.receipt_clocks() & np.isin(working_map.clocks["array"], arrays))
        holds = leads.holds[working_map.clocks["array"][rows]]
        # After a restart the step is seen again, and the receipt clock may already be of the run after it.
        former = np.abs(holds["lead_s"] - working_map.clocks["offset_s"][rows]) > _UNUSABLE_S / 2
        until_s = array_time_s(working_map.clocks[rows], holds["first_received_s"])
        working_map.end_clocks(rows[former], until_s[former])

    def _follow_common_step(self, arrays: Ints) -> Mask:
        """Return whose runs are of the last common step's size, and may have begun about when it did."""
        jumps = self._intake.jumps
        alike = np.abs(self._intake.jumps.shifts_s(arrays) - self._common.size_s) < self._reach_s(
            self._common.size_s
        )
        # In a quiet forest an array's next delivery may come hours later.
        return np.asarray(
            alike & (jumps.rows["usual_received_s"][arrays] < self._common_at_s + _STRAGGLING_S)
        )

    def _leap_together(self, arrays: Ints, proven: Mask) -> Mask:
        """One report can have a wild time, but several arrays' are not wild alike."""
        shifts_s = self._intake.jumps.shifts_s(arrays)
        leapt = proven & (np.abs(shifts_s) > LONGEST_DELAY_S)
        leapt[leapt] = pile_sizes(shifts_s[leapt], self._intake.jumps.tolerance_s) > _LEAST_GROUP
        return leapt

    def _have_company(self, suspects: Ints) -> Mask:
        if len(suspects) < _LEAST_GROUP:
            return np.zeros(len(suspects), bool)
        working_map, jumps = self._working_map, self._intake.jumps
        near = working_map.nearest(
            suspects, np.flatnonzero(working_map.arrays["clock"] != NO_ROW), _NEIGHBOURS
        )
        # Each is among its own nearest. On a large site, slight runs often come in pairs by chance.
        return np.asarray(np.isin(near, suspects).sum(axis=1) > 1 + jumps.are_slight(suspects))

    def _try_group(self, group: Ints, proven: Mask, effort: Effort) -> bool:
        """Find out whether a group has stepped, and by how much if they all have alike."""
        jumps = self._intake.jumps
        votes = self._vote(group, effort)
        shifts_s = self._intake.jumps.shifts_s(group)
        if (step := votes.common_step(shifts_s)) is None:
            rows, usual_s = jumps.rows[group], float(np.median(shifts_s))
            # Only an array that has kept its clock since before the runs began speaks against them.
            clock_ids = np.append(self._working_map.clocks["first_id"], np.inf)[
                self._working_map.arrays["clock"]
            ]
            kept = clock_ids < rows["first_id"].min()
            as_usual = (jumps.rows["usual_received_s"][kept] > np.median(rows["first_received_s"])).sum()
            whole = len(group) > _WHOLE_SHARE * (len(group) + as_usual)
            lasting = np.median(rows["last_received_s"] - rows["first_received_s"]) > _UNDECIDED_S / 2
            alike = np.mean(np.abs(shifts_s - usual_s) < jumps.tolerance_s) > _WHOLE_SHARE
            # Heartbeats that are uploaded in batches each wait as long as the last, but sounds do not.
            lasting &= alike or np.mean(rows["num_sounded"] > 0) > _SOUNDED_SHARE
            certain = proven.mean() > _PROVEN_SHARE or (whole and lasting and usual_s < -_UNUSABLE_S)
            if not certain or votes.acquitted.mean() > _PROVEN_SHARE:
                self._acquit(group[votes.acquitted])
                return False
            if whole:
                self._whole_at_s = float(np.median(rows["first_received_s"]))
            # With no other clocks to agree with, it does not matter that receipts tell the step roughly.
            step = _Step(usual_s, _UNHEARD_SIGMA_S, unanimous=True) if whole and alike else _Step()
            if whole:
                is_proven = bool(rows["reversed"].mean() > _PROVEN_SHARE)
                self._working_map.radio.shared_lags.follow(self._whole_at_s, -usual_s, proven=is_proven)
        return self._act(group, proven, votes, step)

    def _act(self, group: Ints, proven: Mask, votes: _Votes, step: _Step) -> bool:
        """Withdraw the clocks of a group that has stepped, and say whether there were any."""
        working_map, jumps = self._working_map, self._intake.jumps
        # Chance makes many slight runs, so only their sounds count against them. One delivery that is far
        # out may only have been held up.
        slight = jumps.are_slight(group)
        alike = votes.count(step.size_s) > votes.for_old + slight
        # A step that is too slight for receipts to show says nothing of a run that is far later.
        tolerance_s = jumps.tolerance_s
        apart = (abs(step.size_s) < tolerance_s) & (np.abs(jumps.shifts_s(group) - step.size_s) > tolerance_s)
        stepped = alike | ~slight & ~votes.acquitted & (proven | jumps.are_firm(group) & ~apart)
        self._acquit(group[votes.acquitted & ~stepped])
        if not stepped.any():
            return False
        # One that has not stepped alike after all matches nothing, and is audited.
        alike |= step.unanimous & (np.abs(jumps.shifts_s(group) - step.size_s) < self._reach_s(step.size_s))
        until_s = self._withdraw(group[stepped], alike[stepped], step)
        if np.isfinite(step.size_s):
            self._common, self._common_at_s = step, float(until_s.max())
        if stepped.sum() >= _LEAST_GROUP:
            # What these clocks have located since is a second copy, which would bear the old clocks out.
            for frame in np.unique(working_map.frame_of_arrays()[group[stepped]]).tolist():
                self._evidence.forget_span(frame, float(np.median(until_s)) - _SOUND_SPAN_S)
        return True

    def _withdraw(self, arrays: Ints, alike: Mask, step: _Step) -> Floats:
        """End some arrays' clocks at their steps, carry on those that stepped alike, and return the times."""
        working_map, rows = self._working_map, self._intake.jumps.rows[arrays]
        ended = working_map.arrays["clock"][arrays]
        steps_s = np.where(alike, step.size_s, self._intake.jumps.shifts_s(arrays))
        until_s = site_time_s(working_map.clocks[ended], rows["first_array_time_s"] - steps_s)
        # An array that was cut off stepped at some time in its silence, and its backlog lies on both sides.
        silences_s = (rows["first_received_s"] - rows["usual_received_s"]).clip(0)
        cut_off = alike & (silences_s > LONGEST_DELAY_S)
        if step is self._common:
            until_s[cut_off] = np.clip(self._common_at_s, until_s - silences_s, until_s)[cut_off]
        since_ids = np.where(cut_off, np.minimum(rows["usual_id"] + 1, rows["first_id"]), rows["first_id"])
        self._end_segments(arrays, until_s, since_ids, rows["first_id"], rows["first_array_time_s"])
        # If the step is longer than the silence, both clocks can cover all of it without a doubt.
        doubts_s = np.where(np.abs(steps_s) > silences_s, cut_off * silences_s, 0.0)
        working_map.step_clocks(ended[alike], step.size_s, step.sigma_s, doubts_s[alike])
        self._intake.jumps.accept(arrays)
        return until_s

    def _hear_others(self, group: Ints, effort: Effort) -> tuple[Table, Table]:
        """Return the reports of the runs near a group, and the sounds that the rest make meanwhile."""
        working_map, intake, jumps = self._working_map, self._intake, self._intake.jumps
        # If the radio is what is late, the runs' sounds were made that much earlier.
        began_s = jumps.rows["first_received_s"][group] + self._intake.jumps.shifts_s(group).clip(
            -_UNDECIDED_S, 0
        )
        near = working_map.arrays_near(group, EARSHOT * working_map.half_range_m) & (
            working_map.arrays["clock"] != NO_ROW
        )
        first_id = intake.first_id_after(float(began_s.min()) - _SOUND_SPAN_S)
        reports = intake.of(near, first_id, _HEARD_REPORTS * int(near.sum()))
        rows = jumps.rows[["score", "first_id", "usual_id"]][reports["array"]]
        in_run = (rows["score"] > 0) & (reports["id"] >= rows["first_id"])
        # Suspects would only bear each other out, by their backlogs or by a delay that they share.
        doubted = in_run | (rows["score"] > 0) & (reports["id"] > rows["usual_id"])
        late_s = reports["received_s"] - working_map.read(reports)[1]
        witnesses = reports[~doubted & (np.abs(late_s - working_map.radio.usual_s) < _UNUSABLE_S)]
        heard = (
            self._plain_sounds.find(witnesses).heard
            if is_large(working_map) and len(witnesses) > _AMPLE_WITNESSES
            else Association.of(witnesses, working_map, effort)
        )
        return reports[in_run], heard.trusted().landmarks(working_map)

    def _vote(self, group: Ints, effort: Effort) -> _Votes:
        working_map, tolerance_s = self._working_map, self._intake.jumps.tolerance_s
        reports, landmarks = self._hear_others(group, effort)
        effort.spend(Task.FIT_REPORT, _VOTING_WORK * len(group))
        reports = reports.take(np.argsort(reports["array"], kind="stable"))
        firsts, stops = np.searchsorted(reports["array"], [group, group + 1])
        tree, frames = KDTree(landmarks["position_m"][:, :2]), working_map.frame_of_arrays()
        for_old, steps_s = np.zeros(len(group), np.int64), []
        for k, (array, shift_s) in enumerate(
            zip(group.tolist(), self._intake.jumps.shifts_s(group), strict=True)
        ):
            watched = working_map.arrays[array]
            held = guess_of(
                working_map.placements[watched["placement"]], working_map.clocks[watched["clock"]]
            )
            near = landmarks[tree.query_ball_point(held.position_m[:2], EARSHOT * working_map.half_range_m)]
            own = reports[firsts[k] : stops[k]][-_VOTING_REPORTS:]
            case = Case(own, near[near["frame"] == frames[array]], 0.0)
            for_old[k] = np.count_nonzero(np.abs(lags(case, held)[0]) < SAME_LAG_S)
            lags_s = lags(case, held.stepped(shift_s))[0]
            own_s = shift_s + lags_s[np.abs(lags_s) < tolerance_s]
            steps_s.append(own_s[np.abs(own_s) > 2 * SAME_LAG_S])
        voters = np.repeat(np.arange(len(group)), [len(own_s) for own_s in steps_s])
        many = np.maximum(_UNUSABLE_VOTES, _UNUSABLE_SHARE * np.minimum(stops - firsts, _VOTING_REPORTS))
        needed = np.where(self._are_unusable(group), many, _ACQUITTING_VOTES)
        return _Votes(for_old, np.concatenate(steps_s), voters, needed)

    def _leave_undecided(self, suspects: Ints) -> None:
        """Leave some runs to the tracker's sounds, and end the usable ones that have lasted."""
        jumps, self._undecided = self._intake.jumps, suspects
        span_s = jumps.rows["last_received_s"][suspects] - jumps.rows["first_received_s"][suspects]
        heard = jumps.are_slight(suspects) | (jumps.rows["num_sounded"][suspects] >= _VOTING_REPORTS)
        ended = (span_s > _UNDECIDED_S) & heard & ~self._are_unusable(suspects)
        self._have_audited(suspects[ended])
        jumps.accept(suspects[ended])

    def call_for_audits(self) -> None:
        """Have each undecided run examined once. Call it when the tracker has heard the newest sounds."""
        self._have_audited(self._undecided[self._intake.jumps.rows["score"][self._undecided] > 0])

    def _have_audited(self, suspects: Ints) -> None:
        """A radio makes many slight runs, so one in which the old clock has matched a sound is spared."""
        if self._looked_s < self._swamped_until_s + _SWAMPED_REST_S:
            return
        working_map, jumps = self._working_map, self._intake.jumps
        is_borne_out = working_map.gaps.heard_s[suspects] > jumps.rows["first_received_s"][suspects]
        suspects = suspects[~jumps.rows["audited"][suspects] & ~(is_borne_out & jumps.are_slight(suspects))]
        watched = working_map.arrays[["misfit", "clock"]][suspects]
        new = suspects[(watched["misfit"] <= MISFIT_ALARM) & (watched["clock"] != NO_ROW)]
        working_map.suspect(new, 2 * MISFIT_ALARM, jumps.rows["first_id"][new])
        jumps.rows["audited"][suspects] = True
