"""Proposes that a run of arrays each stand at the next one's place, and lets the bursts accept or refuse it.

A survey whose names have slipped a row gives such a run in the order of its file. A crew that changes
batteries, and hangs each array on the next tree, gives one in the order of the reboots. A third proposal
puts arrays back at their own ties, which undoes what a map has wrongly learned.
"""

from collections.abc import Iterator

import numpy as np
from scipy.sparse.csgraph import connected_components
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.layouts import Layouts
from soundfix.calibrate.estimator.rearranging import Order, Run
from soundfix.calibrate.estimator.reboots import newest_of
from soundfix.calibrate.estimator.shuffles import shuffled_runs
from soundfix.calibrate.state.effort import Effort
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW

_REFINEMENTS = 3


def likeliest_run(
    belief: Belief, layouts: Layouts, reboots: Table, are_shuffled: bool, effort: Effort
) -> Run | None:
    """Return the run that the bursts favour most, with its odds against the present layout.

    If the arrays that have rebooted `are_shuffled`, they are tried in no order too.
    """
    places_m = layouts.present_m[~np.isnan(layouts.present_m[:, -1, 0]), -1]
    if (
        len(places_m) > 2
        and np.linalg.eigvalsh(np.cov(places_m.T))[0] < belief.options.groups.least_width_m**2
    ):
        return None
    present, runs = layouts.locate(layouts.present_m, effort), list[Run]()
    crew = _round(belief, layouts, reboots)
    if crew and are_shuffled:
        runs += shuffled_runs(belief, layouts, crew, present, effort)
    for order in (*_file_orders(belief, layouts), *(_crew_orders(belief, crew) if crew else ())):
        trial = _Trial(belief, layouts, order, present)
        # Where most arrays are in the run, only the whole order's layout puts the bursts near the truth.
        for fixes in (present, layouts.locate(trial.moved_m, effort)) if trial.is_change.any() else ():
            runs += trial.refined(fixes, effort)
    # If none is proven, the one that fits best is the one for ellipses to cover.
    return max(runs, key=lambda run: (max(run.log_odds, 0.0), run.log_likelihood), default=None)


class _Trial:
    """One order against the present layout, whose bursts are at the `present` fixes."""

    def __init__(self, belief: Belief, layouts: Layouts, order: Order, present: Floats) -> None:
        self._options, self._layouts, self._order = belief.options.groups, layouts, order
        self._rows = rows = layouts.arrays.searchsorted(order.arrays)
        self._since_s = np.full(len(layouts.arrays), -np.inf)
        self._since_s[rows] = order.since_s
        targets_m, now_m = order.targets["state"][:, :2], layouts.present_m[rows, -1]
        is_there = np.linalg.norm(targets_m - now_m, axis=1) < belief.options.faults.same_place_m
        self._has_moved = is_there & (order.targets["array"] != order.arrays)
        stays_lost = np.isnan(now_m[:, 0]) & (np.isnan(targets_m[:, 0]) | ~layouts.has_heard[rows])
        self.is_change = ~is_there & ~stays_lost
        is_taken = (cdist(targets_m, layouts.present_m[:, -1]) < belief.options.faults.same_place_m).any(
            axis=1
        )
        self._is_harmless = np.isnan(now_m[:, 0]) & ~is_taken
        """The rows whose change would take no array's place away."""
        is_moved = self.is_change[:, None] & (layouts.times_s > order.since_s[:, None])
        self.moved_m = layouts.present_m.copy()
        self.moved_m[rows] = np.where(is_moved[..., None], targets_m[:, None], layouts.present_m[rows])
        self._present, self._half_range_m = present, belief.learned.half_range_m

    def refined(self, fixes: Floats, effort: Effort) -> list[Run]:
        """Choose the run for the bursts' fixes and the fixes for the run, in turn."""
        layouts, layout_m, members = self._layouts, self._layouts.present_m, np.zeros(len(self._rows), bool)
        for _ in range(_REFINEMENTS):
            moved, stayed = (
                layouts.log_likelihoods(each, fixes, self._since_s)
                for each in (self.moved_m, layouts.present_m)
            )
            chances = _span_chances(
                (moved - stayed)[self._rows] + self._order.log_odds_each, self._options.end_log_odds
            )
            before, members = members, chances > 1 / 2
            if (members == before).all() or not (members & self.is_change).any():
                break
            layout_m = layouts.present_m.copy()
            layout_m[self._rows[members]] = self.moved_m[self._rows[members]]
            fixes = layouts.locate(layout_m, effort)
        # A run that has been proven needs little evidence to go on, and so does one that only fills gaps.
        goes_on = (members & self._has_moved).sum() >= self._options.shortest_run
        goes_on |= self._is_harmless[members & self.is_change].all()
        if not len(rows := np.flatnonzero(members & self.is_change)) or (
            len(rows) < self._options.shortest_run and not goes_on
        ):
            return []
        if not (evidence := layouts.evidence(layout_m, self._since_s, effort)):
            return []
        options, is_return = self._options, (self._order.targets["array"] == self._order.arrays)[rows].all()
        log_odds = min(evidence.total, evidence.corroborated + options.burst_log_odds)
        if goes_on:
            log_odds += options.longer_run_log_odds
        else:
            log_odds += options.return_log_odds if is_return else options.run_log_odds
        # An array that may or may not be in the run has no place until sounds decide.
        targets, rows = (
            self._order.targets.copy(),
            np.flatnonzero((chances > self._options.doubted_chance) & self.is_change),
        )
        rows = rows[self._can_return()[rows]]
        targets["state"][chances < self._options.sure_chance] = np.nan
        return [
            Run(
                self._order._replace(targets=targets),
                rows,
                log_odds,
                evidence.total,
                layouts.shift_m(fixes, self._present),
            )
        ]

    def _can_return(self) -> Mask:
        """A small outpost that was set aside would have no sounds by which to return."""
        now_m = self._layouts.present_m[self._rows, -1]
        group = connected_components(cdist(now_m, now_m) < self._half_range_m)[1]
        is_heard = np.bincount(group, self._layouts.has_heard[self._rows]) > 0
        is_ample = np.bincount(group) >= self._options.burst_hearers
        return np.asarray((is_heard | is_ample)[group] | np.isnan(now_m[:, 0]))


def _span_chances(gains: Floats, end_log_odds: float) -> Floats:
    """Return each row's chance of being in the run, over all runs of consecutive rows, given its log odds."""
    sums = np.append(0.0, np.cumsum(gains))
    sums[[0, -1]] += -end_log_odds, end_log_odds
    starts, stops = np.logaddexp.accumulate(-sums[:-1]), np.logaddexp.accumulate(sums[:0:-1])[::-1]
    return np.asarray(np.exp(starts + stops - np.logaddexp.reduce(starts + sums[1:])))


def _shifted(placements: Table, step: int) -> Table:
    """Return each row's next or previous one. The row at the end gets no place."""
    targets = np.roll(placements, -step)
    if step:
        targets["state"][-1 if step > 0 else 0] = np.nan
    return targets


def _file_orders(belief: Belief, layouts: Layouts) -> Iterator[Order]:
    ties = belief.ties[belief.ties["until_s"] == np.inf]
    is_near = np.isin(ties["array"], layouts.arrays) & (ties["array"] != NO_ROW)
    for step in (0, 1, -1) if is_near.any() else ():
        yield Order(
            ties["array"][is_near],
            _shifted(ties, step)[is_near],
            ties["from_s"][is_near],
            belief.options.groups.row_log_odds,
        )


def _round(belief: Belief, layouts: Layouts, reboots: Table) -> Order | None:
    """Return the last reboot of each array, back to the last long pause among them, and where each was."""
    options = belief.options.groups
    reboots = reboots[np.isin(reboots["array"], layouts.arrays) & (reboots["on_s"] < layouts.times_s[-1])]
    reboots = np.sort(newest_of(reboots, np.unique(reboots["array"])), order="on_s")
    pauses = np.flatnonzero(np.diff(reboots["on_s"], prepend=-np.inf) > options.crew_gap_s)
    if len(reboots := reboots[pauses.max(initial=0) :]) < options.shortest_run:
        return None
    rows = np.concatenate([belief.rows_at(each["array"][None], each["off_s"] - 2) for each in reboots])
    former = belief.placements[rows]
    former["state"][rows == NO_ROW] = np.nan
    return Order(reboots["array"], former, reboots["on_s"] - 1, options.crew_log_odds)


def _crew_orders(belief: Belief, crew: Order) -> Iterator[Order]:
    """A crew goes in the order of the reboots. If those came together, it may have gone in the file's."""
    in_turn, by_file = np.arange(len(crew.arrays)), np.argsort(crew.targets["tie"], kind="stable")
    for rows in (in_turn, by_file)[: 1 + (in_turn != by_file).any()]:
        for step in (1, -1):
            yield Order(
                crew.arrays[rows], _shifted(crew.targets[rows], step), crew.since_s[rows], crew.log_odds_each
            )
