"""Keeps the newest bursts, and tries the faults of groups on each one that the map does not explain."""

import math

import numpy as np

from soundfix.calibrate.estimator.belief import LAG, Belief
from soundfix.calibrate.estimator.bursts import Burst, of_distinct_spots
from soundfix.calibrate.estimator.grid import Air
from soundfix.calibrate.estimator.layouts import Layouts
from soundfix.calibrate.estimator.links import misread_step
from soundfix.calibrate.estimator.rearranging import Run, forget, set_unexplained_aside, take_run
from soundfix.calibrate.estimator.reboots import reboots_of
from soundfix.calibrate.estimator.rivals import rival_log_odds
from soundfix.calibrate.estimator.runs import likeliest_run
from soundfix.calibrate.estimator.slow_links import sorted_links_s
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Ints
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import GUNSHOT_KIND


class GroupFaults:
    """Give it each burst once the belief has been offered its sounds."""

    def __init__(self, belief: Belief, receipts: Receipts) -> None:
        self._belief, self._receipts, self._bursts = belief, receipts, list[Burst]()

    def recall(self, bursts: list[Burst]) -> None:
        """Keep bursts that were judged before a restart, oldest first."""
        for burst in bursts:
            if rival_log_odds(GUNSHOT_KIND, burst.time_s, burst.onsets, self._belief) <= 0:
                self._keep(burst)

    def reread_steps(self, burst: Burst, air: Air, effort: Effort) -> float:
        """Give it a burst before its sounds are sought. Return from when reports must be examined again."""
        belief, receipts = self._belief, self._receipts
        if not receipts.runs["step_s"].any() or burst.sounds_among(belief.sounds):
            return math.inf
        if not (found := misread_step(belief, receipts, burst, air, effort)):
            return math.inf
        receipts.set_links(found.runs, found.links_s)
        since_s = min(found.since_s, burst.time_s - belief.options.groups.burst_gap_s)
        forget(belief, receipts.runs["array"][found.runs], np.full(len(found.runs), since_s))
        return since_s

    def mend(self, burst: Burst, arrays: Ints, air: Air, effort: Effort) -> float:
        """Take any proposal that holds in a patch. Return from when reports must be examined again."""
        belief, options = self._belief, self._belief.options.groups
        if rival_log_odds(GUNSHOT_KIND, burst.time_s, burst.onsets, belief) > 0:
            return math.inf
        if not (bursts := self._keep(burst)):
            return math.inf
        # One that was heard mostly beyond the patch says next to nothing of it.
        bursts = [each for each in bursts[:-1] if np.isin(each.onsets["array"], arrays).mean() > 1 / 2]
        bursts = [each.redated(self._receipts) for each in (*bursts, burst)]
        sounds, reboots = burst.sounds_among(belief.sounds), reboots_of(self._receipts.runs)
        share, first_s = burst.share_of(sounds[0]) if sounds else 0.0, bursts[0].time_s - options.burst_gap_s
        misfits = np.setdiff1d(burst.onsets["array"], sounds[0].direct["array"] if sounds else [])
        if (since_s := self._try_runs(bursts, misfits, arrays, air, effort)) < math.inf:
            return since_s
        may_be_links = share < options.whole_share or bool(self._receipts.runs["link_s"].any())
        # On a radio with time slots each array has a delay of its own, which its lag takes up.
        may_be_links &= not (belief.true_clocks or self._receipts.waits.sigma_s)
        if may_be_links and self._sort_links(bursts, arrays, air, effort):
            return first_s
        is_lost = share < options.explained_share
        return first_s if is_lost and set_unexplained_aside(belief, bursts, reboots) else math.inf

    def _try_runs(self, bursts: list[Burst], misfits: Ints, arrays: Ints, air: Air, effort: Effort) -> float:
        """Take or dispute the likeliest run. The `misfits` heard the newest burst, and fit no sound."""
        belief, options, burst = self._belief, self._belief.options.groups, bursts[-1]
        hearers = belief.placements[np.setdiff1d(belief.rows_at(burst.onsets["array"], burst.time_s), NO_ROW)]
        reboots, is_lost = (
            reboots_of(self._receipts.runs),
            len(misfits) > (1 - options.explained_share) * len(burst.onsets),
        )
        lately = reboots["array"][reboots["on_s"] > bursts[0].time_s - options.crew_gap_s]
        # Where most hearers have moved alike, it is those that have stayed that misfit.
        are_shuffled = len(misfits) > (1 - options.whole_share) * len(burst.onsets)
        are_shuffled |= bool(hearers["disputed_m"].any())
        are_shuffled &= bool(np.isin(burst.onsets["array"], lately).sum() >= options.shortest_run)

        def likeliest(tried: list[Burst]) -> Run | None:
            layouts = Layouts(belief, of_distinct_spots(tried), arrays, reboots, air.speed_mps)
            return likeliest_run(belief, layouts, reboots, are_shuffled, effort)

        has_unplaced = not np.isin(
            np.intersect1d(misfits, belief.ties["array"]), belief.placements["array"]
        ).all()
        if not (is_lost or are_shuffled or has_unplaced or hearers["disputed_m"].any()):
            # On an even grid, arrays that each stand one place along explain their first sounds too.
            if 2 * (hearers["num_aimed"] < options.testing_sounds).sum() <= len(hearers):
                return math.inf
            if len(bursts) > 1 and not (
                (run := likeliest([burst])) and run.log_likelihood > options.trying_log_odds
            ):
                return math.inf
        run = likeliest(bursts)
        belief.placements["disputed_m"][np.isin(belief.placements["array"], arrays)] = 0.0
        if run and run.log_odds > 0:
            return take_run(belief, run)
        if run and run.log_likelihood > options.disputing_log_odds:
            disputed = np.append(run.order.arrays[run.rows], hearers["array"])
            belief.placements["disputed_m"][np.isin(belief.placements["array"], disputed)] = run.shift_m
        return math.inf

    def _sort_links(self, bursts: list[Burst], arrays: Ints, air: Air, effort: Effort) -> bool:
        """Put each array behind the link that the bursts show. Return whether any has changed."""
        belief, runs = self._belief, self._receipts.runs
        links_s = sorted_links_s(belief, self._receipts, bursts, arrays, air, effort)
        if not len(rows := np.flatnonzero(links_s != runs["link_s"])):
            return False
        self._receipts.set_links(rows, links_s[rows])
        forget(belief, runs["array"][rows], runs["first_s"][rows] - runs["offset_s"][rows] - 1)
        # Their lags may have taken up part of the delay, so they are learned again.
        is_changed = np.isin(belief.placements["array"], runs["array"][rows])
        belief.placements["state"][is_changed, LAG], belief.placements["is_stale"][is_changed] = 0.0, True
        belief.learned.shares.pop("lag", None)
        return True

    def _keep(self, burst: Burst) -> list[Burst]:
        """Return the bursts of its ground, if it is a new one. A fuller view of an old one replaces that."""
        options, reach_m = self._belief.options.groups, 2 * self._belief.options.search.radius_m
        near, far = list[Burst](), list[Burst]()
        for each in self._bursts:
            (near if math.dist(each.centre_m, burst.centre_m) < reach_m else far).append(each)
        if near and burst.time_s < near[-1].time_s + options.burst_gap_s:
            # Clocks that were misread by seconds gave a partial view, whose time was wrong too.
            for at, each in enumerate(near):
                is_same = np.isin(each.onsets["id"], burst.onsets["id"]).any()
                is_same |= abs(burst.time_s - each.time_s) <= options.crossing_s
                if is_same and len(burst.onsets) > len(each.onsets):
                    near[at] = burst
                    break
        else:
            near = [*near, burst][-options.most_bursts :]
        self._bursts = far + near
        return near if near[-1] is burst else []
