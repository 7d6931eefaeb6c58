"""Keeps the newest bursts, and tries the faults of groups on each one that the map does not explain."""

import math

import numpy as np

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.bursts import Burst
from soundfix.calibrate.estimator.layouts import Layouts
from soundfix.calibrate.estimator.links import likeliest_change
from soundfix.calibrate.estimator.reboots import reboots_of
from soundfix.calibrate.estimator.rivals import rival_log_odds
from soundfix.calibrate.estimator.runs import likeliest_run, set_unexplained_aside, take_run
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Ints
from soundfix.model.report import GUNSHOT_KIND


class GroupFaults:
    """Give it each burst once the belief has been offered its sounds."""

    def __init__(self, belief: Belief, receipts: Receipts) -> None:
        self._belief, self._receipts, self._bursts = belief, receipts, list[Burst]()

    def mend(self, burst: Burst, arrays: Ints, speed_mps: float, effort: Effort) -> float:
        """Take any proposal that holds in a patch. Return from when reports must be examined again."""
        belief, options = self._belief, self._belief.options.groups
        if rival_log_odds(GUNSHOT_KIND, burst.time_s, burst.onsets, belief) > 0 or not (
            bursts := self._keep(burst)
        ):
            return math.inf
        sounds = burst.sounds_among(belief.sounds)
        is_explained = bool(sounds) and burst.share_of(sounds[0]) >= options.explained_share
        has_links = bool(self._receipts.runs["link_s"].any())
        if sounds and not belief.true_clocks and (has_links or not is_explained):
            # A burst that links have split is found as two sounds, and either may be the right one.
            changes = (likeliest_change(belief, self._receipts, burst, each, effort) for each in sounds[:2])
            change = max(filter(None, changes), key=lambda each: each.log_odds, default=None)
            if change and change.log_odds > 0:
                self._receipts.set_links(
                    change.runs, self._receipts.runs["link_s"][change.runs] + change.longer_s
                )
                belief.sounds = [sound for sound in belief.sounds if sound not in sounds]
                return float(burst.onsets["time_s"].min()) - options.burst_gap_s
        # On an even grid, arrays that each stand one place along explain their first sounds too.
        hearers = belief.placements[np.isin(belief.placements["array"], burst.onsets["array"])]
        is_young = 2 * (hearers["num_aimed"] < options.testing_sounds).sum() > len(hearers)
        if is_explained and not is_young and not hearers["disputed_m"].any():
            return math.inf
        reboots = reboots_of(self._receipts.runs)
        run = likeliest_run(belief, Layouts(belief, bursts, arrays, reboots, speed_mps), reboots, effort)
        belief.placements["disputed_m"][np.isin(belief.placements["array"], arrays)] = 0.0
        if run and run.log_odds > 0:
            return take_run(belief, run)
        if run and run.log_likelihood > options.disputing_log_odds:
            is_disputed = np.isin(
                belief.placements["array"], np.append(run.order.arrays[run.rows], hearers["array"])
            )
            belief.placements["disputed_m"][is_disputed] = run.shift_m
        if is_explained:
            return math.inf
        return (
            bursts[0].time_s - options.burst_gap_s
            if set_unexplained_aside(belief, bursts, reboots)
            else math.inf
        )

    def _keep(self, burst: Burst) -> list[Burst]:
        """Return the bursts of its ground, if it is a new one. A fuller view of the last takes its place."""
        options, reach_m = self._belief.options.groups, 2 * self._belief.options.search.radius_m
        near, far = list[Burst](), list[Burst]()
        for each in self._bursts:
            (near if math.dist(each.centre_m, burst.centre_m) < reach_m else far).append(each)
        if near and burst.time_s < near[-1].time_s + options.burst_gap_s:
            if abs(burst.time_s - near[-1].time_s) > options.crossing_s or len(burst.onsets) <= len(
                near[-1].onsets
            ):
                return []
            near.pop()
        near = [*near, burst][-options.most_bursts :]
        self._bursts = far + near
        return near
