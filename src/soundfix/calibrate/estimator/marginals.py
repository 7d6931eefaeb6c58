"""Summarises a patch's joint posterior array by array, for searches and for locators.

Those take each array's errors to be independent. So an array's *own* variance is that against its
neighbours, and what the correlations add to a fix is found by propagating the joint covariance through a
trial fix beside each array.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import ELEVATION, HEADING, HEIGHT, LAG, SPEED, TERMS, Belief
from soundfix.calibrate.estimator.fit import Fit
from soundfix.calibrate.estimator.gaussians import positive_part
from soundfix.calibrate.estimator.laws import USUAL_SPEED_MPS
from soundfix.calibrate.estimator.observations import report_noise
from soundfix.calibrate.estimator.prediction import predict
from soundfix.calibrate.estimator.seams import find_seam
from soundfix.calibrate.estimator.silences import absent_log_odds
from soundfix.model.arrays import Floats, Ints

_SOUND_SIGMA_M = 4.0  # The other arrays leave a sound's place about so uncertain.
_TRIAL_OFFSET_M = 100.0  # A trial fix stands so far from its array, away from the neighbours.
_TRIAL_SIGMAS = (1000.0, 1000.0, 20.0, 100.0)  # of its x, y, z and time, before any report


def summarise(patch: Belief, fit: Fit) -> None:
    """Fill in the estimates of the patch's placements, beside their states."""
    placements, count = patch.placements, len(patch.placements)
    states = placements["state"]
    # The last placement of each array stands for it.
    order = np.argsort(-placements["until_s"], kind="stable")
    present = order[np.unique(placements["array"][order], return_index=True)[1]]
    nearest = KDTree(states[present, :2]).query(
        states[:, :2], range(1, min(patch.options.patch.neighbours, len(present)) + 1)
    )
    neighbours = present[nearest[1]]
    mean_of = np.zeros((count, count))
    np.put_along_axis(mean_of, neighbours, 1 / neighbours.shape[1], axis=1)
    against = np.eye(count) - mean_of
    own = placements["variance"].copy()
    for term in (0, 1, HEIGHT, LAG):
        block = slice(term, TERMS * count, TERMS)
        own[:, term] = np.vecdot(against @ fit.covariance[block, block], against).clip(0)
    placements["own_variance"] = own
    placements["shared_m2"], placements["slope_variance"] = _inherited_m2(patch, fit, neighbours)
    placements["seam_chance"], placements["seam_m"] = find_seam(patch, fit)
    observed, rows = fit.observations.candidates, fit.observations.placement
    placements["num_direct"] = np.bincount(rows, observed["chance"] > 0.5, count)
    placements["num_aimed"] = np.bincount(rows, observed["aimed"] > 0.5, count)
    placements["tested_sigma_m"], placements["is_stale"] = _tested_sigmas_m(patch, fit), False
    placements["is_borrowed"] = False
    _note_offsets(patch, fit, against)
    _note_proofs(patch, fit)
    placements["absent_log_odds"] = absent_log_odds(patch)


def _note_proofs(patch: Belief, fit: Fit) -> None:
    """A report from elsewhere fits a sound's time by chance now and then, but seldom its bearing too."""
    observations, observed = fit.observations, fit.observations.candidates
    fits = np.where(np.isnan(observed["azimuth_rad"]), observed["chance"], observed["aimed"]) > 0.5
    times_s = np.array([sound.time_s for sound in patch.sounds])[observations.sound]
    rows = np.flatnonzero(fits)[np.argsort(times_s[fits], kind="stable")]
    patch.placements["proven_s"][observations.placement[rows]] = times_s[rows]
    patch.placements["proven_boot"][observations.placement[rows]] = observed["boot"][rows]


def _tested_sigmas_m(patch: Belief, fit: Fit) -> Floats:
    """With an unknown lag and heading, only the differences between a placement's reports test its tie."""
    observations, terms = fit.observations, [0, 1, HEADING, LAG]
    slopes, weights = fit.linearised.slopes[:, :2], observations.candidates["weight"][:, :2]
    doubts = _SOUND_SIGMA_M**2 * np.square(slopes[:, :, :2]).sum(axis=2)
    weighted = slopes[:, :, terms] * (weights / (1 + weights * doubts))[..., None]
    lag_sigma_s = patch.options.priors.true_lag_sigma_s if patch.true_clocks else 2 * patch.lag_sigma_s
    free_m = patch.options.priors.untied_sigma_m
    information = np.tile(
        np.diag(np.power([free_m, free_m, np.pi, lag_sigma_s], -2)), (len(patch.placements), 1, 1)
    )
    np.add.at(information, observations.placement, weighted.mT @ slopes[:, :, terms])
    return np.asarray(np.sqrt(np.linalg.eigvalsh(np.linalg.inv(information)[:, :2, :2])[:, 1]))


def _note_offsets(patch: Belief, fit: Fit, against: Floats) -> None:
    """Note each clock's offset at its newest direct report, from which later offsets are foretold."""
    placements, observations = patch.placements, fit.observations
    observed, count = observations.candidates, len(placements)
    rows = np.flatnonzero(observed["chance"] > 0.5)
    rows = rows[np.argsort(-observations.values[rows, 0], kind="stable")]
    sighted, first = np.unique(observations.placement[rows], return_index=True)
    rows = rows[first]
    slopes = np.zeros((count, 2, len(fit.state)))
    slopes[:, :, LAG : TERMS * count : TERMS] = against[:, None]
    terms = observations.index[rows, 2 * TERMS :]
    slopes[sighted[:, None], 1, terms] = observations.clock_slopes[rows]
    used = np.flatnonzero(slopes.any(axis=(0, 1)))
    slopes = slopes[:, :, used]
    spread = (slopes.reshape(2 * count, -1) @ fit.covariance[np.ix_(used, used)]).reshape(slopes.shape)
    placements["lag_offset_covariance_s2"] = spread @ slopes.mT
    placements["sighted_array_time_s"] = np.nan
    placements["sighted_array_time_s"][sighted] = observed["array_time_s"][rows]
    placements["sighted_boot"][sighted] = observed["boot"][rows]
    errors_s = np.vecdot(observations.clock_slopes[rows], fit.state[terms])
    placements["sighted_offset_s"][sighted] = (
        observed["lead_s"][rows] + errors_s + placements["state"][sighted, LAG]
    )


def _inherited_m2(patch: Belief, fit: Fit, neighbours: Ints) -> tuple[Floats, Floats]:
    """Return (n, 2, 2): the error that the map gives a fix by each placement, less that of own variances.

    What a gradient of the lags gives is left out too, since a sound's own times test that. Its variance
    comes second.
    """
    placements, (count, width) = patch.placements, neighbours.shape
    states, own = placements["state"], placements["own_variance"][neighbours]
    outward_m = states[:, :2] - states[neighbours, :2].mean(axis=1)
    bearings_rad = np.arctan2(outward_m[:, 1], outward_m[:, 0])
    trials = np.zeros((count, TERMS))
    trials[:, :3], trials[:, SPEED] = states[:, :3], USUAL_SPEED_MPS
    trials[:, :2] += _TRIAL_OFFSET_M * np.column_stack([np.cos(bearings_rad), np.sin(bearings_rad)])
    found = predict(states[neighbours.ravel()], np.repeat(trials, width, axis=0))
    noise = report_noise(patch, found.range_m, np.ones(count * width, np.int64), found.values[:, ELEVATION])
    by_placement = found.by_placement.reshape(count, width, 3, TERMS)
    weights = 1 / (noise.reshape(count, width, 3) + np.matvec(by_placement**2, own))
    weights[:, :, 1:] *= own[:, :, HEADING, None] < 1
    by_sound = found.by_sound[:, :, : len(_TRIAL_SIGMAS)].reshape(count, 3 * width, -1)
    weighted = by_sound.mT * weights.reshape(count, 1, -1)
    gains = np.linalg.solve(weighted @ by_sound + np.diag(np.power(_TRIAL_SIGMAS, -2.0)), weighted)[:, :2]
    slopes = np.einsum("nawp,nwpt->nawt", gains.reshape(count, 2, width, 3), by_placement).reshape(
        count, 2, -1
    )
    index = (TERMS * neighbours[:, :, None] + np.arange(TERMS)).reshape(count, -1)
    joint_m2 = slopes @ fit.covariance[index[:, :, None], index[:, None]] @ slopes.mT
    shared_m2 = positive_part(joint_m2 - slopes * own.reshape(count, 1, -1) @ slopes.mT)
    arms_m, lags = (
        states[neighbours, :2] - states[neighbours, :2].mean(axis=1, keepdims=True),
        index[:, LAG::TERMS],
    )
    # Arrays in a line show no gradient across it, so each axis counts by its arms.
    spreads_m2 = arms_m.mT @ arms_m
    tilts = arms_m.mT @ fit.covariance[lags[:, :, None], lags[:, None]] @ arms_m
    excess = np.trace(tilts, 0, 1, 2) - np.vecdot(own[:, :, LAG], np.vecdot(arms_m, arms_m))
    variances = excess.clip(0) / (np.square(spreads_m2).sum(axis=(1, 2)) + 1)
    shifts = slopes[:, :, LAG::TERMS] @ arms_m
    sloping_m2 = shifts @ shifts.mT
    # Sounds may have tied the gradient to other errors that cancel it.
    variances = np.minimum(variances, np.trace(shared_m2, 0, 1, 2) / (np.trace(sloping_m2, 0, 1, 2) + 1))
    return positive_part(shared_m2 - variances[:, None, None] * sloping_m2), variances
