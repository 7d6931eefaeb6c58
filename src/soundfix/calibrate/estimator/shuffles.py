"""Proposes that the arrays of a crew's round stand at each other's spots, in no order."""

import math

import numpy as np
from scipy.optimize import linear_sum_assignment
from scipy.spatial.distance import cdist
from scipy.special import log_softmax, logsumexp, softmax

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

    def by_spot(places_m: Floats, fixes: Floats) -> Floats:
        return np.transpose(
            [layouts.log_likelihoods(laid_out(each), fixes, since_s)[rows] for each in places_m]
        )

    former_m, now_m = crew.targets["state"][:, :2], layouts.present_m[rows, -1]
    apart_m = np.nan_to_num(cdist(former_m, spots_m), nan=options.shuffled_m)
    log_priors = log_softmax(-apart_m / options.shuffled_m, axis=1)
    goes_on = (np.isnan(now_m[:, 0]) & ~np.isnan(former_m[:, 0])).sum() >= options.shortest_run
    # Arrays that were set aside have no place to beat, so each needs as many sounds as it would alone.
    fewest = belief.options.faults.fewest_sounds if goes_on else options.misfits_to_move
    spacing_m, runs = np.median(np.sort(cdist(spots_m, spots_m))[:, 2]), list[Run]()
    # The first fixes are by the other arrays alone, or with the whole round one spot to some side.
    for shift_m in spacing_m * np.array([(np.nan, np.nan), (1, 0), (-1, 0), (0, 1), (0, -1)]):
        fixes = layouts.locate(laid_out(former_m + shift_m), effort)
        for _ in range(_REFINEMENTS):
            logs = log_priors + by_spot(spots_m, fixes)
            own, spot = linear_sum_assignment(logs, maximize=True)
            targets = crew.targets.copy()
            targets["state"], targets[own] = np.nan, spots[spot]
            targets["state"][own[softmax(logs, axis=1)[own, spot] < 1 / 2]] = np.nan
            fixes = layouts.locate(layout_m := laid_out(targets["state"][:, :2]), effort)
        if not (evidence := layouts.evidence(layout_m, since_s, effort)):
            continue
        is_sure = softmax(logs, axis=1)[own, spot] > options.sure_chance
        is_sure &= (layouts.heard[rows] & is_later).sum(axis=1)[own] >= fewest
        targets["state"][own[~is_sure]] = np.nan
        is_there = (
            np.linalg.norm(targets["state"][:, :2] - now_m, axis=1) < belief.options.faults.same_place_m
        )
        changed = np.flatnonzero(~is_there & ~(np.isnan(now_m[:, 0]) & np.isnan(targets["state"][:, 0])))
        log_prior = log_priors[own, spot][
            (softmax(logs, axis=1)[own, spot] > 1 / 2) & layouts.has_heard[rows[own]] & np.isin(own, changed)
        ].sum()
        log_odds = evidence.total + log_prior + options.shuffled_log_odds * (not goes_on)
        log_odds += options.longer_run_log_odds
        if not goes_on:
            log_odds = min(log_odds, evidence.corroborated - options.burst_log_odds)
        if log_odds > 0 and not goes_on:
            # The other rival is that they hang in new places, for which those between the spots stand.
            between = [log_priors + by_spot(spots_m + each, fixes) for each in spacing_m / 2 * np.eye(2)]
            at_spots = logsumexp(logs, axis=1) + math.log(belief.options.faults.known_spot_share)
            at_spots -= logsumexp(between, axis=(0, 2), b=1 / len(between))
            has_heard = (layouts.heard[rows] & is_later).any(axis=1)
            log_odds = min(log_odds, at_spots @ has_heard + options.longer_run_log_odds)
        if np.isfinite(targets["state"][changed, 0]).any():
            runs.append(
                Run(
                    crew._replace(targets=targets),
                    changed,
                    log_odds,
                    evidence.total + log_prior,
                    layouts.shift_m(fixes, present),
                )
            )
    return runs
