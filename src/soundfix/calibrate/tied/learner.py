"""Locates the new reports with the map as it stands, and has the map learn from their sounds."""

import math
from dataclasses import replace

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tied import known_sounds, lessons
from soundfix.calibrate.tied.absences import Absences
from soundfix.calibrate.tied.adjust import adjust
from soundfix.calibrate.tied.chance import STREAM_REPEATS, are_timers, num_alike, without_chance_bangs
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.calibrate.tied.habits import Habits
from soundfix.calibrate.tied.misses import Misses, Silences
from soundfix.calibrate.tied.plan import Plan
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.calibrate.tied.review import find_changes, relocate, unproven_boots
from soundfix.calibrate.tied.slips import UNAIMED_COST, Slips
from soundfix.calibrate.tied.slow_links import SlowLinks
from soundfix.calibrate.tied.surroundings import Surroundings
from soundfix.calibrate.tied.unsteadiness import note_twins
from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.locate.batch import Sounds
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, Calibration, has_heading
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.model.tables import joined

_LESSON_GAP_S = 8.0
_SETTLED_S = 5.0  # A sound's reports have come this long after its first, and the radio's slow delay more.
_SLOW_SHARE = 0.9
_LONGEST_SETTLING_S = 18.0  # Rounds grow rare 20 s after a sound.
_MOST_REPORTS = 6000  # Matching on times alone is costly.
_MOST_UNFIT_SHARE = 0.25
_LATE_S = 60.0  # A report that came later than this after its sound was not learned from.
_RENEWED_WEIGHT = 0.3  # The sightings of a station that has changed get at least this say.
_SOUNDS_FOR_GROUND = 30  # Until so many have shown the heights, the ground keeps its first laws.
_ARRAY_LAWS = ("direction_scale", "range_scale", "clutter_hz")
_GROUND_LAWS = ("ground_slope", "ground_roughness")
# The fit learns these itself, since it knows the errors of the clocks better than a locator does.
_TIMING_LAWS = ("onset_sigma_s", "onset_by_range", "lag_s", "path_sigma_s_per_m", "late_share", "late_s")


class Learner:
    """Give it every report."""

    def __init__(
        self, evidence: Evidence, plan: Plan, receipts: Receipts, habits: Habits, absences: Absences
    ) -> None:
        self._absences = absences
        self._evidence, self._plan, self._receipts, self._habits = evidence, plan, receipts, habits
        self.unsettled = self._unmatched = np.zeros(0, REPORT)
        """The reports that have yet to be matched."""
        self._slips, self._misses, self._lesson_s = Slips(), Misses(), -math.inf
        self.tests = np.zeros(0, known_sounds.NOTED)
        self._surroundings, self._silences = Surroundings(), Silences()
        self._slow_links = SlowLinks(evidence, receipts)

    def observe(self, reports: Table) -> None:
        if self._surroundings.begun_s == -math.inf:
            self._surroundings.begun_s = float(reports["received_s"][0])
        self._silences.observe(reports)
        if len(sounded := reports[reports["kind"] != HEARTBEAT_KIND]):
            self.unsettled = joined(self.unsettled, sounded)[-_MOST_REPORTS:]

    def has_lesson(self, now_s: float) -> bool:
        """Return whether some reports have settled that may be of a sound. Lone strays are only counted."""
        reports = self.unsettled
        if not len(reports) or now_s - self._lesson_s < _LESSON_GAP_S:
            return False
        if not (settled := reports["received_s"] < now_s - self.settling_s()).any():
            return False
        if self._may_hold_sound(reports):
            return True
        self._habits.count(now_s, int(settled.sum()), 0)
        self._pass_over(reports[settled])
        self.unsettled = reports[~settled]
        return False

    def learn(self, calibration: Calibration, unfit_ids: list[int], now_s: float, effort: Effort) -> bool:
        """Match the settled reports by the map as it stands. Return whether it has learned anything.

        A sound that rests much on the reports with `unfit_ids` teaches nothing.
        """
        self._lesson_s = now_s
        if not len(calibration.clocks):
            self.unsettled = self.unsettled[self.unsettled["received_s"] >= now_s - self.settling_s()]
            return False
        working_map = self.map_of(calibration, now_s)
        self.unsettled, waiting, has_cleared = self._absences.sift(
            self.unsettled, working_map, now_s - self.settling_s(), effort
        )
        has_learned = bool(len(self.unsettled)) and self._learn(
            working_map, calibration, unfit_ids, now_s, effort
        )
        self.unsettled = np.sort(joined(self.unsettled, waiting), order="id")
        return has_learned or has_cleared

    def _learn(
        self,
        working_map: WorkingMap,
        calibration: Calibration,
        unfit_ids: list[int],
        now_s: float,
        effort: Effort,
    ) -> bool:
        evidence = self._evidence
        unaimed = 1 - float(has_heading(working_map.placements).mean())
        effort.spend(Task.ASSOCIATE_REPORT, UNAIMED_COST * len(self.unsettled) * unaimed)
        association = Association.of(self.unsettled, working_map, effort)
        done = lessons.with_echoes(association, association.settled(now_s - self.settling_s()))
        around = joined(
            self._unmatched, association.reports[~done & (association.matches["sound"] == NO_ROW)]
        )
        sure, surging = self._surroundings.judge(
            association, calibration, now_s - self.settling_s() + _SETTLED_S
        )
        unfit = np.isin(association.reports["id"], unfit_ids)
        sure &= association.mean(unfit.astype(float)) <= _MOST_UNFIT_SHARE
        sure &= ~are_timers(association, self._unmatched, calibration)
        sure &= ~lessons.are_guesses(association.sounds)
        self.unsettled, settled = association.reports[~done], association.part(done)
        believed = done & np.append(sure, True)[association.matches["sound"]]
        heard = without_chance_bangs(association.part(believed), around)
        self._surroundings.note(settled, heard.trusted())
        # A saw's reports keep step with each other for minutes, so they are no independent witnesses.
        self._slips.observe(
            settled.part(num_alike(settled.reports, joined(around, settled.reports)) <= STREAM_REPEATS)
        )
        free = (heard.matches["sound"] == NO_ROW) & ~heard.matches["lasting"]
        strays = free & ~heard.matches["echo"] & (heard.matches["clock"] != NO_ROW)
        self._habits.count(now_s, int(strays.sum()), len(heard.sounds))
        self._pass_over(settled.reports[~np.isin(settled.reports["id"], heard.reports["id"][~free])])
        trusted = np.isin(heard.sounds["time_s"], heard.trusted().sounds["time_s"])
        if trusted.any():
            if (sure & ~surging).mean() > 1 / 2:
                self._learn_noise(heard, calibration)
            self._absences.confirm(heard.trusted().reports["array"])
        # Only vague clocks let the shots of a volley mix.
        disputes_m = lessons.disputes_m(heard, trusted, calibration) * (not self._receipts.true_clocks)
        kept = lessons.worth_keeping(evidence, heard.sounds, trusted & (disputes_m == 0))
        for row in np.flatnonzero(disputes_m):
            hearers = evidence.present_of(heard.reports["array"][heard.matches["sound"] == row])
            evidence.stations["disputed_m"][hearers] = disputes_m[row]
        has_changed = self._set_misplaced_aside(heard, kept, working_map, effort)
        has_changed |= self._set_deaf_aside(heard, kept, now_s)
        if kept.any():
            self._slow_links.note(heard.sounds[kept], association, calibration.regions["speed_mps"][0])
            delay_s = self._receipts.usual_delay_s
            sounds, sound = lessons.as_evidence(heard, kept, calibration.regions, delay_s)
            self._add(sounds, heard.reports, sound, free, association.sounds, effort)
            if not self._receipts.true_clocks and self._slow_links.sort():
                self.fit_all(effort)
        note_twins(evidence, heard.trusted())
        return has_changed or bool(trusted.any())

    def use_test_sounds(self, calibration: Calibration, now_s: float, effort: Effort) -> bool:
        """Pin the test sounds that have been located, and seek the others. Return whether any is news."""
        evidence, tests = self._evidence, self.tests[self.tests["from_s"] < now_s]
        changed, missing = known_sounds.pin(evidence.sounds, tests)
        if len(changed):
            self._adjust(self._hearers(changed), changed[:0], effort)
        is_news, region = bool(len(changed)), calibration.regions[0]
        air_mps = np.array([region["speed_mps"], *region["wind_mps"]])
        for test in missing[
            missing["until_s"] < self.unsettled["received_s"].min(initial=now_s) - _SETTLED_S
        ]:
            received_s = self._unmatched["received_s"]
            during = (received_s > test["from_s"]) & (received_s < test["until_s"] + _LATE_S)
            reports = self._unmatched[during]
            if len(reports) and len(
                sounds := known_sounds.hear(evidence, self._receipts.steady_runs, test, reports, air_mps)
            ):
                self._unmatched, is_news = self._unmatched[~during], True
                unmatched = np.full(len(reports), NO_ROW)
                self._add(sounds, reports, unmatched, unmatched == NO_ROW, sounds[:0], effort)
        return is_news

    def fit_all(self, effort: Effort) -> None:
        """Fit every station and sound again."""
        evidence = self._evidence
        self._adjust(np.arange(len(evidence.stations)), np.arange(len(evidence.sounds)), effort)

    def _may_hold_sound(self, reports: Table) -> bool:
        """Return whether enough arrays for a sound have delivered within the time that one takes."""
        stops = np.searchsorted(reports["received_s"], reports["received_s"] + self.settling_s())
        starts = np.flatnonzero(stops - np.arange(len(reports)) >= lessons.LEAST_SUPPORT)
        return any(
            len(set(reports["array"][start : stops[start]].tolist())) >= lessons.LEAST_SUPPORT
            for start in starts
        )

    def map_of(self, calibration: Calibration, now_s: float) -> WorkingMap:
        """Return a calibration as reports are matched by it."""
        working_map = WorkingMap.resume(calibration)
        # A heading that no sound has borne out may be wrong, and would then keep every sound from showing it.
        unheard = working_map.placements["num_observations"] == 0
        working_map.restate_placements(unheard, heading_sigma_rad=UNKNOWN_HEADING_RAD)
        if self._receipts.true_clocks:
            working_map.restate_clocks(slice(None), reference_array_time_s=now_s, updated_array_time_s=now_s)
        return working_map

    def _learn_noise(self, heard: Association, calibration: Calibration) -> None:
        evidence = self._evidence
        learned = learn_noise(heard.reports, Sounds(heard.sounds, heard.matches), calibration)
        held = _TIMING_LAWS + _GROUND_LAWS * (len(evidence.sounds) < _SOUNDS_FOR_GROUND)
        noise = replace(learned.noise, **{name: getattr(evidence.noise, name) for name in held})
        evidence.noise = self._habits.with_rates(noise)
        for name in _ARRAY_LAWS:
            evidence.stations[name][evidence.stations["placed"]] = learned.placements[name]

    def settling_s(self) -> float:
        """Return how long after a sound's first report the others have come."""
        receipts = self._receipts
        slow_s = (
            0.0 if receipts.true_clocks else receipts.law.quantile_s(_SLOW_SHARE) + receipts.usual_delay_s
        )
        return min(_SETTLED_S + slow_s, _LONGEST_SETTLING_S)

    def _pass_over(self, reports: Table) -> None:
        """Keep reports that no sound explains, since a crew may yet enter the test sound that made them."""
        self._unmatched = joined(self._unmatched, reports)[-_MOST_REPORTS:]

    def _set_misplaced_aside(
        self, heard: Association, tried: Mask, working_map: WorkingMap, effort: Effort
    ) -> bool:
        """Take out of use the arrays that miss the sounds round them, or whose ties have slipped a row."""
        evidence, tied, placements = self._evidence, self._plan.tied, working_map.placements
        arrays = self._slips.slipped(tied[tied["until_s"] == np.inf], working_map.snapshot(), effort)
        if (tried := tried & lessons.are_from_new_spots(evidence, heard.sounds)).any():
            range_m = float(evidence.noise.half_range_m[heard.sounds["kind"][tried]].min())
            missing = self._misses.misplaced(
                heard, tried, placements[placements["until_s"] == np.inf], range_m
            )
            arrays = np.append(arrays, missing)
        rows = evidence.present_of(arrays)
        if rows.any():
            evidence.set_aside(rows)
        return bool(rows.any())

    def _set_deaf_aside(self, heard: Association, tried: Mask, now_s: float) -> bool:
        """Take out of use the arrays that go on sending, but report none of the sounds round them."""
        if not tried.any():
            return False
        evidence, runs = self._evidence, self._receipts.runs
        boots_s = unproven_boots(evidence, runs)
        deaf = self._silences.deaf(heard, tried, evidence, list(boots_s), now_s)
        self.set_moved_aside({array: boots_s.get(array, since_s) for array, since_s in deaf.items()})
        return bool(deaf)

    def set_moved_aside(self, moved_s: dict[int, float]) -> None:
        """End some arrays' stations at these times. Sounds must find the next, even at the same place."""
        if moved_s:
            for array, time_s in moved_s.items():
                self._plan.note_change(array, time_s)
            self._plan.lay_out(self._evidence, self._receipts.heard)
            self._evidence.set_aside(self._evidence.present_of(list(moved_s)))

    def _add(
        self, sounds: Table, reports: Table, sound: Ints, free: Mask, others: Table, effort: Effort
    ) -> None:
        """Add sounds as `lessons.sightings` takes them. Fit their hearers, and see to those that misfit."""
        evidence = self._evidence
        sounds["told_speed_mps"] = self._habits.told_speed()[0]
        evidence.add(
            sounds,
            lessons.sightings(evidence, self._receipts.steady_runs, reports, sounds, sound, free, others),
        )
        new = np.flatnonzero(np.isin(evidence.sounds["time_s"], sounds["time_s"]))
        self._adjust(hearers := self._hearers(new), new, effort)
        changed = relocate(evidence, hearers, effort)
        arrays = evidence.stations["array"][changed].tolist()
        for array, time_s in find_changes(evidence, np.setdiff1d(hearers, changed), self._receipts.runs):
            self._plan.note_change(array, time_s)
            arrays.append(array)
        if arrays:
            self._plan.lay_out(evidence, self._receipts.heard)
            own = np.isin(evidence.seen["array"], arrays)
            evidence.seen["weight"][own] = evidence.seen["weight"][own].clip(_RENEWED_WEIGHT)
            self._adjust(np.flatnonzero(np.isin(evidence.stations["array"], arrays)), new[:0], effort)

    def _hearers(self, sounds: Ints) -> Ints:
        seen = self._evidence.seen
        return np.unique(seen["station"][np.isin(seen["sound"], sounds)])

    def _adjust(self, stations: Ints, new: Ints, effort: Effort) -> None:
        adjust(self._evidence, self._receipts, stations, new, self._plan.compasses_rad, effort)
