"""Examines the reports as they settle, and keeps the belief up to date with the sounds that they show."""

import math
from collections.abc import Iterator
from itertools import islice

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator import crowds, faults, volleys
from soundfix.calibrate.estimator.belief import Belief, Sound
from soundfix.calibrate.estimator.bursts import Burst, find_burst
from soundfix.calibrate.estimator.detections import Detections, Window
from soundfix.calibrate.estimator.fit import Fit, learn_laws, solve
from soundfix.calibrate.estimator.grid import Air
from soundfix.calibrate.estimator.groups import GroupFaults
from soundfix.calibrate.estimator.marginals import summarise
from soundfix.calibrate.estimator.newcomers import lend_marginals
from soundfix.calibrate.estimator.patches import Patch
from soundfix.calibrate.estimator.reboots import reboots_of
from soundfix.calibrate.estimator.rivals import is_no_bang, rival_log_odds
from soundfix.calibrate.estimator.search import Search, expected_speed_mps
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.known_sounds import NOTED
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.report import CHAINSAW_KIND
from soundfix.model.tables import joined

_MOST_AT_ONCE = 3  # So many sounds may be found in one window of one patch.
_TOGETHER_HALF_RANGES = 1.6  # Arrays within so many half ranges of each other may have heard one sound.
_OPEN_BEFORE_S, _OPEN_AFTER_S = 4.0, 8.0  # A report within these times of a sound's shots may be of it.
_MOST_RECALLED = 200  # moments, after a restart
_NOTED_SIGMAS = 4.0
_LEARNING_FITS, _LEARNING_PATCHES = 3, 2  # After a restart, so many of so many find the site's laws again.


class Estimator:
    """Its owner gives reports to `receipts` and `detections`, fits the former, and lays out the belief."""

    def __init__(self, belief: Belief, receipts: Receipts) -> None:
        self.belief, self.receipts, self.detections = belief, receipts, Detections(belief.options)
        self.crowds, self.told_speed_mps = crowds.Crowds(belief.options.crowds), 340.0
        self.is_mirrored = False
        """The directions have shown the ties to be the site's mirror image."""
        self.held = np.zeros(0, np.int64)
        """The arrays that may have been carried off. Their reports begin no search."""
        self._tests, self._search = np.zeros(0, NOTED), Search(receipts)
        self._budget_s, self._examined_s = 0.0, -math.inf
        self._groups = GroupFaults(belief, receipts)
        self._last_number = max((sound.number for sound in belief.sounds), default=0)

    def set_test_sounds(self, tests: Table) -> None:
        """Take `NOTED` rows. Each is a prior on the sound that it is, and is sought if that is not known."""
        for test in tests[~np.isin(tests, self._tests)]:
            self.detections.examine_again(test["from_s"], test["until_s"] + _OPEN_AFTER_S)
        if len(tests) or len(self._tests):
            self._tests, self.belief.placements["is_stale"] = tests, True
            for sound in self.belief.sounds:
                self._pin(sound)

    def recall(self, until_s: float, now_s: float, effort: Effort) -> None:
        """Pass over the reports that were examined before a restart, but note their newest bursts again."""
        detections, options, bursts = self.detections, self.belief.options, list[Burst]()
        detections.date(self.receipts)
        detections.mark_examined(is_old := detections.rows["received_s"] < until_s)
        rows = detections.rows[is_old & ~np.isnan(detections.rows["time_s"])]
        rows = rows[np.argsort(rows["time_s"], kind="stable")]
        times_s, count = rows["time_s"], options.groups.burst_hearers
        firsts = np.flatnonzero(times_s[count - 1 :] - times_s[: 1 - count] < options.groups.crossing_s)
        firsts = firsts[np.diff(times_s[firsts], prepend=-np.inf) > options.groups.crossing_s]
        for first in firsts[-_MOST_RECALLED:].tolist():
            time_s = float(times_s[first])
            for centre_m, _ in islice(
                self._neighbourhoods(rows[first : first + count], now_s), _MOST_AT_ONCE
            ):
                span_s = time_s - options.search.earliest_s, time_s + options.search.latest_s
                window = detections.window(self._patch(centre_m).arrays, *span_s, time_s, now_s)
                effort.spend(Task.JOINT_SOUND)
                bursts += filter(None, [self._near_burst(window, centre_m)])
        self._groups.recall([each for each in bursts if not self._would_pass_for_moves(each)])

    def examine(self, now_s: float, effort: Effort) -> bool:
        """Examine the reports that are due, until the round's budget is spent. Return whether it learned."""
        detections, options, has_learned = self.detections, self.belief.options.schedule, False
        earned_s = options.busy_share * (now_s - self._examined_s)
        self._budget_s, self._examined_s = min(self._budget_s + earned_s, options.saved_budget_s), now_s
        spent_s, most_s = effort.spent_s, effort.spent_s + min(self._budget_s, options.round_budget_s)
        detections.date(self.receipts)
        due = detections.due(now_s)
        arrays = detections.rows["array"][due]
        is_passed = self.crowds.are_resting(arrays, now_s) | np.isin(arrays, self.held)
        detections.mark_examined(due[is_passed])
        due = due[~is_passed]
        times_s, first = detections.rows["time_s"][due], 0
        while first < len(due) and effort.spent_s < most_s and not self.is_mirrored:
            stop = int(times_s.searchsorted(times_s[first] + options.group_s))
            has_learned |= self._examine_group(due[first:stop], most_s, now_s, effort)
            first = stop
        self._budget_s -= effort.spent_s - spent_s
        return has_learned

    def refresh(self, effort: Effort) -> None:
        """Fit every placement whose prior has changed since its last fit."""
        lend_marginals(self.belief)
        # The laws are the whole site's, so a few patches are enough to find them again.
        is_whole = len(self.belief.placements) <= self.belief.options.patch.most_arrays
        num_teachers = _LEARNING_PATCHES * (is_whole or self.belief.placements["is_stale"].mean() > 1 / 2)
        while len(stale_m := self.belief.placements["state"][self.belief.placements["is_stale"], :2]):
            patch = self._patch(stale_m[0])
            sounds = patch.belief.sounds
            for _ in range(_LEARNING_FITS if sounds and num_teachers > 0 else 0):
                learn_laws(patch.belief, solve(patch.belief, self.receipts, [(), ()], effort))
            schedule = [(), (), sounds] if sounds and num_teachers <= 0 else [sounds]
            self._commit(patch, solve(patch.belief, self.receipts, schedule, effort))
            num_teachers -= bool(sounds)

    def _patch(self, centre_m: Floats) -> Patch:
        placements = self.belief.placements
        unplaced = np.setdiff1d(
            list(self.receipts.heard), placements["array"][placements["until_s"] == np.inf]
        )
        return Patch(self.belief, centre_m, unplaced.astype(np.int64))

    def _examine_group(self, rows: Ints, most_s: float, now_s: float, effort: Effort) -> bool:
        """Examine some detections of one moment, ground by ground, until the effort reaches `most_s`."""
        detections, has_learned = self.detections, False
        seeds, is_left = detections.rows[rows], np.ones(len(rows), bool)
        detections.mark_examined(rows)
        for centre_m, is_own in self._neighbourhoods(seeds, now_s):
            if effort.spent_s >= most_s:
                detections.mark_unexamined(rows[is_left])
                break
            self.refresh(effort)
            patch, is_left = self._patch(centre_m), is_left & ~is_own
            first_s, last_s = np.sort(seeds["time_s"][is_own])[[0, -1]].tolist()
            if (sampled := self._sample(patch, (first_s, last_s), now_s, effort)) is not None:
                has_learned |= self._take_lesson(patch, sampled, effort)
            elif self.crowds.may_be_beginning(patch.arrays, first_s, now_s):
                detections.mark_unexamined(rows[is_own])
            else:
                has_learned |= self._examine(patch, (first_s, last_s), now_s, effort)
        return has_learned

    def _neighbourhoods(self, seeds: Table, now_s: float) -> Iterator[tuple[Floats, Mask]]:
        """Yield the middle of each cluster of reporting arrays that holds a seed, and its seeds."""
        belief, options = self.belief, self.belief.options
        # A verdict on links dates the reports again, so those of one round may have left their order.
        first_s, last_s = np.sort(seeds["time_s"])[[0, -1]].tolist()
        around = self.detections.between(first_s - options.search.latest_s, last_s + options.search.latest_s)
        if len(arrays := np.unique(around["array"])) < options.association.fewest_hearers:
            return
        # Arrays with no place are sought at their ties, or no burst could bring a whole group of them back.
        known = joined(
            belief.placements[belief.standing(first_s)], belief.ties[belief.ties["until_s"] == np.inf]
        )
        arrays, _, rows = np.intersect1d(arrays, known["array"], return_indices=True)
        places_m = known["state"][rows, :2]
        radius_m = _TOGETHER_HALF_RANGES * belief.learned.half_range_m
        clusters = KDTree(places_m).query_ball_point(places_m, radius_m)
        sizes = np.array([len(cluster) for cluster in clusters]) * np.isin(arrays, seeds["array"])
        is_one_patch = len(np.unique(belief.placements["array"])) <= options.patch.most_arrays
        while sizes.max(initial=0) >= options.association.fewest_hearers:
            cluster = np.array(clusters[sizes.argmax()])
            if self.crowds.are_resting(arrays[cluster], now_s).mean() < 1 / 2:
                yield places_m[cluster].mean(axis=0), is_one_patch | np.isin(seeds["array"], arrays[cluster])
            sizes[slice(None) if is_one_patch else cluster] = 0

    def _examine(self, patch: Patch, span_s: tuple[float, float], now_s: float, effort: Effort) -> bool:
        """Give the reports of a span to the sounds that they may be of, and then seek new sounds in them."""
        centre_m, has_learned, options = patch.centre_m, False, self.belief.options
        reopened = [
            sound
            for sound in patch.belief.sounds
            if span_s[1] > sound.time_s - _OPEN_BEFORE_S and span_s[0] < sound.last_s + _OPEN_AFTER_S
            if not sound.is_sampled
        ]
        num_hearers = {sound.number: len(sound.direct) for sound in reopened}
        if reopened := [sound for sound in reopened if self._reopen(patch, sound, now_s)]:
            fit = solve(patch.belief, self.receipts, [reopened, reopened], effort)
            if any(abs(len(sound.direct) - num_hearers[sound.number]) > 1 for sound in reopened):
                self._settle(patch, reopened, effort)
            else:
                self._commit(patch, fit)
            patch, has_learned = self._patch(centre_m), True
        search = options.search
        window = self.detections.window(
            patch.arrays, span_s[0] - search.earliest_s, span_s[1] + search.latest_s, sum(span_s) / 2, now_s
        )
        burst = self._near_burst(window, centre_m)
        air = Air(expected_speed_mps(self.belief, self.told_speed_mps), self.belief.learned.half_range_m)
        if burst and self._examine_again(self._groups.reread_steps(burst, air, effort)):
            return True
        for _ in range(_MOST_AT_ONCE):
            if not (believed := self._seek(patch, window, burst, span_s, effort)):
                break
            self._settle(believed[0], [believed[1]], effort)
            patch, has_learned = self._patch(centre_m), True
        self.belief.learned.thunder_s = patch.belief.learned.thunder_s
        if burst and self._would_pass_for_moves(burst):
            return has_learned
        if burst and self._examine_again(self._groups.mend(burst, patch.arrays, air, effort)):
            return True
        return has_learned or (burst is not None and bool(self.belief.placements["disputed_m"].any()))

    def _near_burst(self, window: Window, centre_m: Floats) -> Burst | None:
        """Return the window's burst, unless a far sound explains it. That is no evidence against the map."""
        belief, speed_mps = self.belief, expected_speed_mps(self.belief, self.told_speed_mps)
        burst = find_burst(window, centre_m, belief.options.groups)
        return burst and burst.unless_far(belief, self.receipts, speed_mps)

    def _would_pass_for_moves(self, burst: Burst) -> bool:
        """Return whether it is of two guns, among arrays whose reboots make a move easy to believe."""
        rebooted = reboots_of(self.receipts.runs)["array"]
        return bool(np.isin(burst.onsets["array"], rebooted).any()) and burst.is_of_two_guns(self.belief)

    def _examine_again(self, since_s: float) -> bool:
        """Do so from a time on, and return whether that is finite."""
        if since_s < math.inf:
            self.detections.date(self.receipts)
            self.detections.examine_again(since_s, math.inf)
        return since_s < math.inf

    def _sample(
        self, patch: Patch, span_s: tuple[float, float], now_s: float, effort: Effort
    ) -> list[Sound] | None:
        """Return some sounds of about this span if the patch is crowded then, or else None."""
        options = self.belief.options
        until_s = min(now_s, span_s[1] + options.crowds.span_s)
        from_s = min(span_s[0], until_s - options.crowds.span_s)
        count = int(np.isin(self.detections.between(from_s, until_s)["array"], patch.arrays).sum())
        if not self.crowds.may_hold(patch.arrays, count, now_s):
            return None
        window = self.detections.window(patch.arrays, from_s, until_s, span_s[0], now_s)
        return self.crowds.hear(patch.belief, window, self.told_speed_mps, effort)

    def _take_lesson(self, patch: Patch, sounds: list[Sound], effort: Effort) -> bool:
        """Fit a crowd's sounds together, and return whether there were any."""
        if not sounds:
            return False
        belief = patch.belief
        if faults.doubts_compasses(belief, sounds[0]):
            faults.drop_untested_compasses(belief)
        crowds.aim(belief, sounds)
        self._add(belief, sounds)
        learn_laws(belief, solve(belief, self.receipts, [(), sounds, ()], effort))
        crowds.set_aside(belief, self.crowds.take_absent(), sounds[0].time_s)
        self._settle(patch, sounds, effort)
        return True

    def _add(self, belief: Belief, sounds: list[Sound]) -> None:
        for sound in sounds:
            sound.number = self._last_number = self._last_number + 1
        belief.sounds = sorted([*belief.sounds, *sounds], key=lambda each: each.time_s)

    def _propose(
        self, patch: Patch, window: Window, span_s: tuple[float, float], effort: Effort
    ) -> Sound | None:
        """Return the window's likeliest new sound, if it is worth a joint fit."""
        options, tests = patch.belief.options, self._tests
        tests = tests[
            (tests["from_s"] < span_s[1]) & (tests["until_s"] > span_s[0] - options.search.earliest_s)
        ]
        # A crew's horn may be far quieter than a gun.
        for half_range_m in (
            patch.belief.learned.half_range_m,
            *options.reports.half_ranges_m[: len(tests) > 0],
        ):
            air = Air(self.told_speed_mps, half_range_m)
            if found := self._search.propose(patch, window, span_s, air, tests, effort):
                self._pin(sound := found.sound)
                is_rival = rival_log_odds(sound.kind, sound.time_s, found.reports, patch.belief) > 0
                return None if (is_rival or sound.kind == CHAINSAW_KIND) and sound.noted_m is None else sound
        return None

    def _seek(
        self, patch: Patch, window: Window, burst: Burst | None, span_s: tuple[float, float], effort: Effort
    ) -> tuple[Patch, Sound] | None:
        """Return the window's likeliest new sound and the patch that it was fitted in, if it is believed.

        Compasses are often all wrong alike, and a crew turns many arrays. So where most of the hearers point
        elsewhere, the sound is also weighed without their headings.
        """
        now_s, reboots = window.now_s, reboots_of(self.receipts.runs)
        if sound := self._propose(patch, window, span_s, effort):
            proposed = sound.copy()
        found = (patch, sound) if sound and self._try(patch, sound, now_s, effort) else None
        if sound and faults.doubts_compasses(self.belief, proposed):
            other, log_prior = self._patch(patch.centre_m), self.belief.options.faults.compasses_log_odds
            faults.drop_untested_compasses(other.belief)
        elif burst and faults.doubts_headings(patch.belief if found else self.belief, burst):
            faults.forget_headings((blind := self._patch(patch.centre_m)).belief, reboots)
            if not (timed := self._propose(blind, window, span_s, effort)):
                return found
            other, proposed = self._patch(patch.centre_m), timed
            log_prior = faults.turn_hearers(other.belief, proposed, reboots)
        else:
            return found
        least = (found[1].log_odds if found else 0.0) - log_prior
        is_better = (
            least < math.inf and self._try(other, proposed, now_s, effort) and proposed.log_odds > least
        )
        return (other, proposed) if is_better else found

    def _try(self, patch: Patch, sound: Sound, now_s: float, effort: Effort) -> bool:
        """Fit a proposed sound with the patch, and return whether it is believed."""
        belief = patch.belief
        self._add(belief, [sound])
        self._reopen(patch, sound, now_s)
        fit = solve(belief, self.receipts, [(), [sound], [sound]], effort)
        if sound.log_odds > 0 and self._reopen(patch, sound, now_s):
            fit = solve(belief, self.receipts, [[sound], [sound]], effort)
        is_rival = is_no_bang(sound, self._window(patch.arrays, sound, now_s), belief)
        if is_rival or sound.log_odds < belief.options.association.accepted_log_odds:
            return False
        learn_laws(belief, fit)
        return True

    def _settle(self, patch: Patch, fresh: list[Sound], effort: Effort) -> None:
        """Mend the arrays that the fresh sounds misfit, associate every sound again, and commit the patch."""
        belief = patch.belief
        self.is_mirrored = faults.looks_mirrored(belief)
        if faults.mend(belief, fresh, reboots_of(self.receipts.runs), effort):
            solve(belief, self.receipts, [(), ()], effort)
        self._commit(patch, solve(belief, self.receipts, [(), belief.sounds, ()], effort))

    def _commit(self, patch: Patch, fit: Fit) -> None:
        summarise(patch.belief, fit)
        fewest = self.belief.options.association.fewest_hearers
        patch.belief.sounds = [
            each for each in patch.belief.sounds if each.log_odds >= 0 and len(each.direct) >= fewest
        ]
        patch.commit()

    def _window(self, arrays: Ints, sound: Sound, now_s: float) -> Window:
        from_s, until_s = sound.time_s - _OPEN_BEFORE_S, sound.last_s + _OPEN_AFTER_S
        return self.detections.window(arrays, from_s, until_s, sound.time_s + 1, now_s)

    def _reopen(self, patch: Patch, sound: Sound, now_s: float) -> bool:
        """Seek further shots of a sound, and list its candidates again. Return whether there is news."""
        others, before = [each for each in patch.belief.sounds if each is not sound], sound.candidates
        has_shots, arrays = False, np.union1d(patch.arrays, sound.listening)
        while True:
            window = self._window(arrays, sound, now_s)
            gains_s = window.gains_s(sound.kind, others)
            if not volleys.add_shots(sound, window, gains_s, patch.belief):
                break
            has_shots = True
        volleys.renew_candidates(sound, window, gains_s, patch.belief)
        if has_shots or not volleys.are_alike(before, sound.candidates):
            return True
        sound.candidates = before
        return False

    def _pin(self, sound: Sound) -> None:
        """Give a sound the noted place of the test sound that it is, if any."""
        tests = self._tests[(self._tests["from_s"] < sound.time_s) & (sound.time_s < self._tests["until_s"])]
        blur_m = max(math.sqrt(np.trace(sound.covariance_m2) / 2), self.belief.options.search.cell_m / 2)
        sigmas = np.linalg.norm(tests["fix_m"] - sound.state[:2], axis=1) / np.hypot(
            tests["fix_sigma_m"], blur_m
        )
        if sigmas.min(initial=np.inf) < _NOTED_SIGMAS:
            test = tests[sigmas.argmin()]
            sound.noted_m = np.append(test["fix_m"], test["fix_sigma_m"])
            sound.log_rate = -math.log(
                math.tau * test["fix_sigma_m"] ** 2 * (test["until_s"] - test["from_s"])
            )
        elif sound.noted_m is not None:
            sound.noted_m, sound.log_rate = None, self.belief.options.search.log_rate(sound.kind)
