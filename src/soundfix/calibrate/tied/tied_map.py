"""The map that starts from the ties: each array has a place, no heading, and a clock from its receipts.

It can locate a site's first shot by times alone. Each sound that it locates then sharpens the headings, the
clocks and the places of the arrays that heard it, and places those that have no tie. A tie's heading and true
clocks are only tighter priors. The evidence is kept in the epochs, and has no age limit.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.epochs.straying import Straying
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied import known_sounds, tables
from soundfix.calibrate.tied.absences import Absences
from soundfix.calibrate.tied.bursts import Burst, Bursts
from soundfix.calibrate.tied.checks import check_ties
from soundfix.calibrate.tied.crews import doubt_rehanging, visits_s
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.calibrate.tied.fit_stations import fit_stations
from soundfix.calibrate.tied.habits import Habits
from soundfix.calibrate.tied.handedness import Handedness, looks_mirrored
from soundfix.calibrate.tied.headings import contradicted_headings, doubted_headings, turn_chances
from soundfix.calibrate.tied.layout import FEWEST_ARRAYS
from soundfix.calibrate.tied.learner import Learner
from soundfix.calibrate.tied.links import link_delays_of, misread_steps
from soundfix.calibrate.tied.misfits import misfit_doubts_m
from soundfix.calibrate.tied.moves import moves_of
from soundfix.calibrate.tied.plan import Plan, is_from_ties
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.calibrate.tied.retrials import Maps, Retrials
from soundfix.calibrate.tied.review import SAME_BOOT_S, barely_heard_boots, unproven_boots
from soundfix.calibrate.tied.shared_names import SharedNames
from soundfix.calibrate.tied.tie_doubts import doubt_ties
from soundfix.calibrate.tied.tie_matching import Site, TieMatcher
from soundfix.calibrate.tied.unsteadiness import unsteadiness_s
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import (
    NO_ROW,
    UNKNOWN_HEADING_RAD,
    Calibration,
    Reason,
    State,
    has_heading,
    last_numbers,
)
from soundfix.model.known_sound import KnownSound
from soundfix.model.noise import Noise
from soundfix.model.report import HEARTBEAT_KIND, Roster
from soundfix.model.sightings import KEPT_SOUND, SIGHTING
from soundfix.model.tables import joined, recast
from soundfix.model.tie import Tie

_ROUTINE_GAP_S = 1700.0  # A clock's line stays good for half an hour.
_YOUNG_GAP_S = 10.0
_LEARNED_GAP_S = 5.0
_URGENT_SHARE = 0.1  # While this share of the arrays wait for a clock, epochs come every `_URGENT_GAP_S`.
_URGENT_GAP_S = 30.0
_STATION_OBSERVATIONS = 30  # A station's clock costs as much to fit as so many observations.
_FIRST_ONSET_SIGMAS_S = {"gunshot": 0.008, "chainsaw": 0.04}  # A shot's onset is sharp, and a saw's blurred.
_FIRST_ECHO_SHARE = 0.6  # Echoes are first taken to be as common as among cliffs. That only costs a wait.
_BURST_S = 5.0  # A sound was made within this time of the middle of its burst.


class TiedMap:
    """Give it the ties and the reports, and call `update`."""

    def __init__(
        self,
        roster: Roster,
        previous: Calibration,
        options: CalibratorOptions,
        refuted: Iterable[int] = (),
        afresh: bool = False,
    ) -> None:
        """Carry on from a map from ties, or follow any other with a new one. `refuted` is for `Plan`.

        To begin `afresh` is to keep only the frame of a map from ties, and nothing that it had learned.
        """
        self._hand = Handedness(previous, options.left_handed)
        previous = self._hand.resumed(previous) if is_from_ties(previous) else previous
        if afresh:
            previous = Calibration(
                previous.frames, last_numbers=last_numbers(previous), strayed_m=previous.strayed_m
            )
        self._roster, self._plan = roster, Plan(roster, previous, options, refuted)
        self._last = previous = previous if is_from_ties(previous) else Calibration()
        self._receipts, self._straying = Receipts(previous, options.true_clocks), Straying(previous)
        self._habits = Habits(options)
        self._evidence = Evidence(previous.noise if previous.frames and not afresh else _first_noise(roster))
        self._absences = Absences(previous)
        self._learner = Learner(self._evidence, self._plan, self._receipts, self._habits, self._absences)
        self._bursts, self._retrials, self._shared_names = Bursts(), Retrials(), SharedNames()
        self._matcher = TieMatcher()
        self._test_sounds: Sequence[KnownSound] = ()
        self._unread, self._waiting = list[Table](), set[int]()
        """The arrays that have begun a boot since the last epoch."""
        self._queued = np.zeros(0, np.int64)
        """Those whose clocks the last epoch withheld. Any receipt may settle one."""
        self._is_told = True
        """There are new ties or test sounds."""
        self._has_learned, self._published_s, self._begun_s = False, -math.inf, math.inf

    @property
    def placed(self) -> Ints:
        """The arrays that have a present place."""
        return np.flatnonzero(self._last.arrays["placement"] != NO_ROW)

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""
        self._plan.set_ties(self._hand.read_ties(ties))
        self._is_told = True

    def set_test_sounds(self, sounds: Sequence[KnownSound]) -> None:
        """Replace the test sounds."""
        self._test_sounds, self._is_told = sounds, True

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows, without repeats and in order of id."""
        if len(reports):
            self._waiting.update(self._receipts.observe(reports))
            self._waiting.update(np.intersect1d(reports["array"], self._queued).tolist())
            self._shared_names.observe(reports)
            self._learner.observe(read := self._hand.read_reports(reports))
            self._bursts.observe(read[read["kind"] != HEARTBEAT_KIND])
            self._unread.append(reports)
            if not self._receipts.true_clocks:
                self._absences.observe(reports)

    def update(self, now_s: float, effort: Effort) -> Calibration | None:
        """Return a new calibration, if one is worth its epoch."""
        if not self._receipts.heard:
            return None
        if is_due := self._is_due(now_s):
            self._refresh(now_s, effort)
        if has_lesson := self._learner.has_lesson(now_s):
            if self._unread and (self._waiting or not self._receipts.are_frequent):
                self._refresh(now_s, effort)
            unfit_ids = self._retry(now_s, effort)
            self._has_learned |= self._learner.learn(self._calibration(now_s), unfit_ids, now_s, effort)
        if (is_due or has_lesson) and self._test_sounds and self._evidence.stations["placed"].any():
            self._has_learned |= self._learner.use_test_sounds(self._calibration(now_s), now_s, effort)
        if self._has_learned and looks_mirrored(self._evidence):
            self._plan.set_ties(self._hand.reflect_ties())
            self._is_told = is_due = True
        if self._has_learned and (is_due or now_s - self._published_s >= _LEARNED_GAP_S):
            self._refresh(now_s, effort)
        elif not is_due:
            return None
        self._has_learned, self._published_s, self._waiting = False, now_s, set()
        self._begun_s, self._queued = min(self._begun_s, now_s), self._receipts.queued_arrays
        self._last = self._straying.noted(self._calibration(now_s))
        return self._hand.published(self._last)

    def _is_due(self, now_s: float) -> bool:
        """Return whether new ties, a new boot or the age of the clocks' lines call for an epoch."""
        waited_s, waiting = now_s - self._published_s, list(self._waiting)
        if self._is_told or self._receipts.true_clocks:
            return self._is_told or bool(waiting)
        # Young clocks sharpen quickly, so they are restated whenever their age has doubled.
        if self._unread and waited_s >= min(
            _ROUTINE_GAP_S, max(self._published_s - self._begun_s, _YOUNG_GAP_S)
        ):
            return True
        if waited_s >= _URGENT_GAP_S and len(waiting) >= max(
            FEWEST_ARRAYS, _URGENT_SHARE * len(self._receipts.heard)
        ):
            return True
        return bool(waiting) and np.isin(self._learner.unsettled["array"], waiting).sum() >= FEWEST_ARRAYS

    def _retry(self, now_s: float, effort: Effort) -> list[int]:
        """Take back what keeps the new bursts from being located. Return `Verdict.unfit_ids`."""
        evidence, receipts, learner = self._evidence, self._receipts, self._learner
        places_m = np.full(len(self._roster.arrays), np.nan, complex)
        places_m[evidence.stations["array"]] = evidence.stations["fix_m"][:, :2] @ [1, 1j]
        bursts = self._bursts.take(receipts.steady_runs, places_m, now_s - learner.settling_s())
        site = Site(evidence, self._plan.tied, receipts.steady_runs, self._habits.told_speed()[0])
        if matches := self._matcher.judge(bursts, site, effort):
            self._plan.rematch(evidence, matches, receipts.heard)
            self._absences.confirm(np.array([match.array for match in matches]))
            self._learn_again(self._matcher.bursts, now_s, effort)
            return []
        # A restart reads old reports again, and the map may rightly have changed since those.
        newest_s = evidence.sounds["time_s"].max(initial=-np.inf)
        if not (bursts := [burst for burst in bursts if burst.time_s > newest_s + _BURST_S]):
            return []
        for burst in bursts if receipts.runs["step_s"].any() else ():
            self._review_steps(burst, now_s, effort)
        boots_s = unproven_boots(evidence, receipts.runs)
        maps = Maps(
            learner.map_of(self._calibration(now_s), now_s).snapshot(),
            learner.map_of(self._by_ties_alone(now_s), now_s).snapshot(),
            receipts.first_lag_sigma_s,
        )
        verdict = self._retrials.judge(bursts, maps, np.array(list(boots_s), np.int64), effort)
        if verdict.lost:
            self._plan.start_again(evidence, _first_noise(self._roster))
            self._learn_again(verdict.lost, now_s, effort)
            return []
        turned = evidence.present_of(list(verdict.turned))
        evidence.stations["doubted_s"][turned] = bursts[-1].time_s - _BURST_S
        # Their fellows that only a sound or two have fitted would otherwise anchor a shifted map.
        fellows_s = barely_heard_boots(evidence, receipts.runs) if verdict.are_far else {}
        learner.set_moved_aside(fellows_s | {array: boots_s[array] for array in verdict.moved})
        self._has_learned |= bool(verdict.turned or verdict.moved)
        return verdict.unfit_ids

    def _review_steps(self, burst: Burst, now_s: float, effort: Effort) -> None:
        """Let a burst decide between slight steps of its hearers' clocks and changes of their links."""
        receipts = self._receipts
        present = receipts.present(len(self._roster.arrays))
        rows, links_s = misread_steps(burst, receipts.runs, present, self._calibration(now_s), effort)
        if len(rows):
            receipts.set_links(rows, links_s)
            self._refresh(now_s, effort)
            self._has_learned = True

    def _by_ties_alone(self, now_s: float) -> Calibration:
        """Return the map as it would be had no sound taught it anything."""
        evidence = Evidence(
            self._habits.with_rates(_first_noise(self._roster)), stations=self._plan.untaught()
        )
        evidence.spreads.lag_sigma_s = self._receipts.first_lag_sigma_s
        evidence.spreads.air_sigma_mps[0] = self._evidence.told_sigma_mps
        fit_stations(evidence, self._receipts, np.flatnonzero(evidence.stations["placed"]))
        return self._calibration(now_s, evidence)

    def _learn_again(self, lost: list[Burst], now_s: float, effort: Effort) -> None:
        """Have a map that was laid out anew learn first from the bursts that the old one got wrong."""
        reports = joined(self._learner.unsettled, *(burst.reports for burst in lost))
        self._learner = Learner(self._evidence, self._plan, self._receipts, self._habits, self._absences)
        self._learner.observe(reports[np.unique(reports["id"], return_index=True)[1]])
        self._retrials, self._is_told, self._has_learned = Retrials(), True, True
        self._refresh(now_s, effort)

    def _refresh(self, now_s: float, effort: Effort) -> None:
        """Bring the clocks and the stations up to the newest reports and ties."""
        evidence, habits = self._evidence, self._habits
        if self._unread:
            habits.observe(joined(*self._unread))
        self._receipts.fit(now_s)
        # No bearing can show whether a crew has touched an array that had no heading.
        stations, visited_s = evidence.stations, visits_s(evidence.stations, self._receipts.runs)
        for row in np.flatnonzero(~has_heading(stations) & (stations["from_s"] < visited_s - SAME_BOOT_S)):
            self._plan.note_change(int(stations["array"][row]), float(visited_s[row]))
        is_unfitted = self._plan.lay_out(evidence, self._receipts.heard)
        if self._is_told and (origin := self._plan.frames[0].origin_lat_lon):
            self._learner.tests = known_sounds.noted(
                () if self._hand.is_mirrored else self._test_sounds, origin
            )
        self._unread, self._is_told = [], False
        habits.count(now_s, 0, 0)
        evidence.noise, evidence.told_sigma_mps = habits.with_rates(evidence.noise), habits.told_speed()[1]
        if self._receipts.waits.sigma_s:
            evidence.spreads.lag_sigma_s = max(evidence.spreads.lag_sigma_s, self._receipts.first_lag_sigma_s)
        if is_unfitted or not len(evidence.sounds):
            evidence.spreads.lag_sigma_s = self._receipts.first_lag_sigma_s
            evidence.spreads.air_sigma_mps[0] = evidence.told_sigma_mps
        if len(placed := np.flatnonzero(evidence.stations["placed"])):
            habits.note_sensing(evidence.stations)
            if is_unfitted:
                self._learner.fit_all(effort)
            rows = fit_stations(evidence, self._receipts, placed)
            effort.spend(Task.SOLVE_OBSERVATION, len(rows) + _STATION_OBSERVATIONS * len(placed))

    def _calibration(self, now_s: float, evidence: Evidence | None = None) -> Calibration:
        evidence, receipts, plan = evidence or self._evidence, self._receipts, self._plan
        clocks, (ties, rejected) = (
            tables.clocks_of(evidence.stations, receipts, unsteadiness_s(evidence)),
            plan.verdicts(evidence.stations),
        )
        checks = check_ties(evidence, receipts.true_clocks)
        num_regions = int(plan.tied["region"].max(initial=0)) + 1
        arrays = tables.arrays_of(evidence.stations, receipts, clocks, len(self._roster.arrays), checks)
        # A shared name stays in use. One device stands at the tie, and fits leave the other's reports out.
        shared = np.setdiff1d(self._shared_names.arrays, np.flatnonzero(arrays["state"] == State.SUSPECT))
        arrays["reason"][shared] = Reason.SHARED_NAME
        arrays["state"][shared[arrays["state"][shared] == State.CALIBRATED]] = State.UNCONFIRMED
        misfits_m = misfit_doubts_m(evidence, self._matcher.contested)
        placements = tables.placements_of(evidence.stations, checks, misfits_m)
        chances = turn_chances(evidence, arrays["boot"], now_s)
        doubted = doubted_headings(evidence.stations, chances) | contradicted_headings(evidence)
        visited_s = visits_s(evidence.stations, receipts.runs)
        rehanging = doubt_rehanging(evidence, visited_s, np.maximum(doubted, chances), now_s)
        doubts = doubt_ties(evidence, rehanging, now_s)
        for name in ("shared_covariance_m2", "bending_covariance_m2"):
            placements[name] += np.multiply.outer(
                rehanging.untested_m2[evidence.stations["placed"]], np.eye(2)
            )
        placements["shared_covariance_m2"] += doubts.covariance_m2[evidence.stations["placed"]]
        doubted = doubted[evidence.stations["placed"]]
        self._absences.mark(placements)
        doubted &= ~placements["unproven"]
        placements["heading_sigma_rad"][doubted] = UNKNOWN_HEADING_RAD
        # An array that may face another way may also hang on another spot, so its tie is untested again.
        placements["provisional"][doubted], placements["num_observations"][doubted] = True, 0
        return Calibration(
            tuple(replace(frame, unconfirmed=doubts.unconfirmed) for frame in plan.frames),
            tables.regions_of(evidence, num_regions, self._habits.told_speed()[0], now_s),
            arrays,
            placements,
            clocks,
            evidence.noise,
            rejected,
            moves_of(evidence.stations, self._last.changes),
            last_numbers=dict(plan.numbers),
            ties=ties,
            radio_delays_s=receipts.known_delays_s,
            lapsed_loans=plan.lapsed_loans,
            link_delays=link_delays_of(receipts.runs),
            kept_sounds=recast(evidence.sounds, KEPT_SOUND),
            sightings=recast(evidence.seen, SIGHTING),
        )


def _first_noise(roster: Roster) -> Noise:
    noise = Noise(echo_share=_FIRST_ECHO_SHARE)
    for kind, sigma_s in _FIRST_ONSET_SIGMAS_S.items():
        noise.onset_sigma_s[roster.kinds.index[kind]] = sigma_s
    return noise
