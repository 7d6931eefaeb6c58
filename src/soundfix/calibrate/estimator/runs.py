"""Proposes that a run of arrays each stand at the next one's place, and lets the bursts accept or refuse it.

A survey whose names have slipped a row gives such a run in the order of its file. A crew that changes
batteries, and hangs each array on the next tree, gives one in the order of the reboots. A third proposal
puts arrays back at their own ties, which undoes what a map has wrongly learned.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy.optimize import linear_sum_assignment
from scipy.sparse.csgraph import connected_components
from scipy.spatial.distance import cdist
from scipy.special import log_softmax, softmax

from soundfix.calibrate.estimator.belief import HEADING, HEIGHT, LAG, TILT_X, Belief, new_label
from soundfix.calibrate.estimator.bursts import Burst
from soundfix.calibrate.estimator.layouts import Layouts
from soundfix.calibrate.estimator.reboots import newest_of
from soundfix.calibrate.state.effort import Effort
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import joined

_REFINEMENTS = 3


class Order(NamedTuple):
    """Arrays in some order, and the placement that each would take from a time on. NaN marks no place."""

    arrays: Ints
    targets: Table
    since_s: Floats
    log_odds_each: float
    """In favour of one more array's being in the run."""


class Run(NamedTuple):
    order: Order
    rows: Ints
    """Those of the order that would change their places."""
    log_odds: float
    log_likelihood: float
    """The part of those odds that the bursts give."""
    shift_m: Floats
    """How far it moves the newest burst."""


def likeliest_run(
    belief: Belief, layouts: Layouts, reboots: Table, is_lost: bool, effort: Effort
) -> Run | None:
    """Return the run that the bursts favour most, with its odds against the present layout.

    Arrays are tried in no order too if the newest burst `is_lost`.
    """
    places_m = layouts.present_m[~np.isnan(layouts.present_m[:, -1, 0]), -1]
    if (
        len(places_m) > 2
        and np.linalg.eigvalsh(np.cov(places_m.T))[0] < belief.options.groups.least_width_m**2
    ):
        return None
    present, runs = layouts.locate(layouts.present_m, effort), list[Run]()
    crew = _round(belief, layouts, reboots)
    if crew and is_lost:
        runs += _shuffled(belief, layouts, crew, present, effort)
    for order in (*_file_orders(belief, layouts), *(_crew_orders(belief, crew) if crew else ())):
        trial = _Trial(belief, layouts, order, present)
        # Where most arrays are in the run, only the whole order's layout puts the bursts near the truth.
        for fixes in (present, layouts.locate(trial.moved_m, effort)) if trial.is_change.any() else ():
            runs += trial.refined(fixes, effort)
    return max(runs, key=lambda run: run.log_odds, default=None)


def take_run(belief: Belief, run: Run) -> float:
    """Move the run's arrays, and forget the sounds that rested on them. Return the time of the first move."""
    arrays, targets, since_s = (
        run.order.arrays[run.rows],
        run.order.targets[run.rows],
        run.order.since_s[run.rows],
    )
    for array, target, from_s in zip(arrays.tolist(), targets, since_s.tolist(), strict=True):
        placements, placement = belief.placements, np.array([target])
        own = placements["array"] == array
        earlier = np.flatnonzero(own & (placements["from_s"] < from_s))
        placements["until_s"][earlier] = np.minimum(placements["until_s"][earlier], from_s)
        placement["array"], placement["from_s"], placement["until_s"] = array, from_s, np.inf
        placement["hung_s"] = from_s
        placement["link"] = (
            placements["link"][earlier[-1]] if len(earlier) else new_label(placements, "link", array)
        )
        placement["state"][:, LAG] = placements["state"][earlier[-1], LAG] if len(earlier) else 0.0
        placement["state"][:, TILT_X : HEADING + 1], placement["compass_rad"] = 0.0, np.nan
        placement["sighted_array_time_s"], placement["num_direct"], placement["num_aimed"] = np.nan, 0, 0
        is_placed = ~np.isnan(placement["state"][:, 0])
        if is_placed.all() and np.isnan(placement["prior_m"][0, HEIGHT]):
            placement["state"][:, HEIGHT] = belief.ground_m(placement["state"][:, :2])
        belief.placements = joined(placements[~own | (placements["from_s"] < from_s)], placement[is_placed])
    # An array at the run's end may still stand where another has now been put, so it has no place.
    placements = belief.placements
    is_ousted = np.isin(placements["spot"], targets["spot"][~np.isnan(targets["state"][:, 0])])
    is_ousted &= ~np.isin(placements["array"], arrays) & (placements["until_s"] == np.inf)
    for row in np.flatnonzero(is_ousted).tolist():
        placements["until_s"][row] = since_s[targets["spot"] == placements["spot"][row]].max()
    belief.placements = placements[placements["from_s"] < placements["until_s"]]
    belief.placements = belief.placements[
        np.lexsort((belief.placements["from_s"], belief.placements["array"]))
    ]
    belief.placements["is_stale"] |= np.isin(belief.placements["array"], arrays)
    forget(belief, arrays, since_s)
    return float(since_s.min())


def refute_ties(belief: Belief, arrays: Ints) -> None:
    """Leave some arrays with no place since their newest ties. Those that the slip had ousted return."""
    ties = belief.ties[(belief.ties["until_s"] == np.inf) & (belief.ties["array"] != NO_ROW)]
    is_refuted = np.isin(ties["array"], arrays)
    ties["state"][is_refuted] = np.nan
    rows = np.flatnonzero(is_refuted | ~np.isin(ties["array"], belief.placements["array"]))
    take_run(belief, Run(Order(ties["array"], ties, ties["from_s"], 0.0), rows, 0.0, 0.0, np.zeros(2)))


def set_unexplained_aside(belief: Belief, bursts: list[Burst], reboots: Table) -> bool:
    """Set aside the arrays that have fitted no burst since they rebooted, if several have misfitted two.

    They have been moved in no known order. Sounds that their neighbours locate will place them again.
    """
    options, placements = belief.options.groups, belief.placements
    rows = np.flatnonzero(placements["until_s"] == np.inf)
    arrays, misfits, fits = placements["array"][rows], np.zeros(len(rows)), np.zeros(len(rows))
    on_s = np.array([reboots["on_s"][reboots["array"] == array].max(initial=-np.inf) for array in arrays])
    # One that sounds have placed since its reboot has been found again.
    on_s[
        (on_s - 2 <= placements["from_s"][rows]) & (placements["spot"][rows] != placements["spot"][rows - 1])
    ] = np.inf
    for burst in bursts:
        is_explained = any(
            burst.share_of(each) >= options.explained_share for each in burst.sounds_among(belief.sounds)
        )
        has_heard = np.isin(arrays, burst.onsets["array"]) & (burst.time_s > on_s)
        misfits, fits = misfits + has_heard * (not is_explained), fits + has_heard * is_explained
    if (is_moved := (misfits >= options.misfits_to_move) & (fits == 0)).sum() < options.smallest_group:
        return False
    placements["until_s"][rows[is_moved]], placements["is_stale"][rows[is_moved]] = on_s[is_moved] - 1, True
    forget(belief, arrays[is_moved], on_s[is_moved])
    return True


def forget(belief: Belief, arrays: Ints, since_s: Floats) -> None:
    """Drop the sounds that rest on some arrays after their times."""
    sounds = belief.sounds
    belief.sounds = [
        each for each in sounds if not np.isin(each.direct["array"], arrays[since_s < each.time_s]).any()
    ]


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
        is_moved = self.is_change[:, None] & (layouts.times_s > order.since_s[:, None])
        self.moved_m = layouts.present_m.copy()
        self.moved_m[rows] = np.where(is_moved[..., None], targets_m[:, None], layouts.present_m[rows])
        # A small outpost that was set aside would have no sounds by which to return.
        group = connected_components(cdist(now_m, now_m) < belief.learned.half_range_m)[1]
        is_heard = np.bincount(group, layouts.has_heard[rows]) > 0
        self._can_return = (is_heard | (np.bincount(group) >= self._options.burst_hearers))[group]
        self._can_return |= np.isnan(now_m[:, 0])
        self._present_m = present[-1, :2]
        self._present = layouts.log_likelihoods(layouts.present_m, present, self._since_s).sum()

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
        # A run that has been proven needs little evidence to go on.
        goes_on = (members & self._has_moved).sum() >= self._options.shortest_run
        goes_on |= np.isnan(layouts.present_m[self._rows[members & self.is_change], -1]).all()
        if not len(rows := np.flatnonzero(members & self.is_change)) or (
            len(rows) < self._options.shortest_run and not goes_on
        ):
            return []
        # Of two layouts that both misfit a burst, as they do thunder, the better proves nothing.
        if layouts.timed_share(layout_m, fixes) < self._options.explained_share:
            return []
        evidence = float(layouts.log_likelihoods(layout_m, fixes, self._since_s).sum() - self._present)
        # One burst may be of thunder or of two guns, so alone it must say twice as much.
        is_alone = (layouts.times_s > self._order.since_s[rows].min()).sum() < 2
        log_prior = (
            self._options.longer_run_log_odds if goes_on else self._options.run_log_odds * (1 + is_alone)
        )
        # An array that may or may not be in the run has no place until sounds decide.
        targets, rows = (
            self._order.targets.copy(),
            np.flatnonzero((chances > self._options.doubted_chance) & self.is_change),
        )
        rows = rows[self._can_return[rows]]
        targets["state"][chances < self._options.sure_chance] = np.nan
        return [
            Run(
                self._order._replace(targets=targets),
                rows,
                evidence + log_prior,
                evidence,
                fixes[-1, :2] - self._present_m,
            )
        ]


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


def _shuffled(belief: Belief, layouts: Layouts, crew: Order, present: Floats, effort: Effort) -> list[Run]:
    """Give each array of a round any of its spots. The bursts' places and the spots are chosen in turn."""
    options, spots = belief.options.groups, crew.targets[~np.isnan(crew.targets["state"][:, 0])]
    rows, spots_m = layouts.arrays.searchsorted(crew.arrays), spots["state"][:, :2]
    since_s = np.full(len(layouts.arrays), -np.inf)
    since_s[rows] = crew.since_s
    is_later = layouts.times_s > since_s[rows, None]
    if len(spots) < options.smallest_group or is_later.any(axis=0).sum() < options.misfits_to_move:
        return []

    def laid_out(places_m: Floats) -> Floats:
        layout_m = layouts.present_m.copy()
        layout_m[rows] = np.where(is_later[..., None], places_m[..., None, :], layout_m[rows])
        return layout_m

    former_m, now_m = crew.targets["state"][:, :2], layouts.present_m[rows, -1]
    apart_m = np.nan_to_num(cdist(former_m, spots_m), nan=options.shuffled_m)
    log_priors = log_softmax(-apart_m / options.shuffled_m, axis=1)
    stayed = layouts.log_likelihoods(layouts.present_m, present, since_s).sum()
    lost_m = laid_out(np.nan * former_m)
    lost = layouts.log_likelihoods(lost_m, layouts.locate(lost_m, effort), since_s).sum()
    spacing_m, runs = np.median(np.sort(cdist(spots_m, spots_m))[:, 2]), list[Run]()
    # The first fixes are by the other arrays alone, or with the whole round one spot to some side.
    for shift_m in spacing_m * np.array([(np.nan, np.nan), (1, 0), (-1, 0), (0, 1), (0, -1)]):
        fixes = layouts.locate(laid_out(former_m + shift_m), effort)
        for _ in range(_REFINEMENTS):
            logs = log_priors + np.transpose(
                [layouts.log_likelihoods(laid_out(each), fixes, since_s)[rows] for each in spots_m]
            )
            own, spot = linear_sum_assignment(logs, maximize=True)
            targets = crew.targets.copy()
            targets["state"], targets[own] = np.nan, spots[spot]
            targets["state"][own[softmax(logs, axis=1)[own, spot] < 1 / 2]] = np.nan
            fixes = layouts.locate(layout_m := laid_out(targets["state"][:, :2]), effort)
        if layouts.timed_share(layout_m, fixes) < options.explained_share:
            continue
        total = float(layouts.log_likelihoods(layout_m, fixes, since_s).sum())
        is_sure = softmax(logs, axis=1)[own, spot] > options.sure_chance
        is_sure &= (layouts.heard[rows] & is_later).sum(axis=1)[own] >= options.misfits_to_move
        targets["state"][own[~is_sure]] = np.nan
        is_there = (
            np.linalg.norm(targets["state"][:, :2] - now_m, axis=1) < belief.options.faults.same_place_m
        )
        changed = np.flatnonzero(~is_there & ~(np.isnan(now_m[:, 0]) & np.isnan(targets["state"][:, 0])))
        total += log_priors[own, spot][
            (softmax(logs, axis=1)[own, spot] > 1 / 2) & layouts.has_heard[rows[own]] & np.isin(own, changed)
        ].sum()
        goes_on = np.isnan(now_m[:, 0]).sum() >= options.shortest_run
        # The other rival is that they were moved to new places, where they would fit any burst a little.
        log_odds = (
            min(total - stayed + options.run_log_odds * (not goes_on), total - lost)
            + options.longer_run_log_odds
        )
        if np.isfinite(targets["state"][changed, 0]).any():
            runs.append(
                Run(
                    crew._replace(targets=targets),
                    changed,
                    log_odds,
                    log_odds,
                    fixes[-1, :2] - present[-1, :2],
                )
            )
    return runs
