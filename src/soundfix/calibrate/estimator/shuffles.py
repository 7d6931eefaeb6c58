"""Proposes that the arrays of a crew's round stand at each other's spots, in no order."""

import numpy as np
from scipy.optimize import linear_sum_assignment
from scipy.spatial.distance import cdist
from scipy.special import log_softmax, softmax

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.layouts import Layouts
from soundfix.calibrate.estimator.rearranging import Order, Run
from soundfix.calibrate.state.effort import Effort
from soundfix.model.arrays import Floats

_REFINEMENTS = 3


def shuffled_runs(
    belief: Belief, layouts: Layouts, crew: Order, present: Floats, effort: Effort
) -> list[Run]:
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
            min(total - stayed + options.shuffled_log_odds * (not goes_on), total - lost)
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
