"""The prior of where arrays stand: near their ties, unless a crew has rehung them since."""

import numpy as np

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.gaussians import correlation
from soundfix.calibrate.estimator.options import PriorOptions
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.fix_error import SIGMAS_68, bias_sigma_m
from soundfix.model.tables import equal_pairs

_SAME_SPOT_SIGMA_M = 0.3  # An array that is hung again on its own tree is not exactly where it was.
_FIRST_REHUNG = 1.0  # The first guess of how far arrays are rehung counts as so many.


def place_covariances_m2(patch: Belief) -> list[Floats]:
    """Return the covariance along one axis of the placements less their ties: plain, and then strained.

    A tie's error is Student's, so its variance is the one expected from where its array stands.
    """
    options, placements = patch.options.priors, patch.placements
    ties_m, is_tied = placements["prior_m"][:, :2], placements["tie"] != NO_ROW
    stated_m2 = (options.tie_margin * placements["prior_sigma_m"]) ** 2
    misses_m2 = (np.square(placements["state"][:, :2] - ties_m) + placements["own_variance"][:, :2]).sum(1)
    signs, rounds_s = _rehangings(patch)
    # Only an array that hung there when its tie was taken shows how good that is.
    spots, is_witness = np.unique(placements["spot"], return_inverse=True)[1], signs == 0
    misses_m2 = np.bincount(spots, misses_m2 * is_witness)[spots]
    counts = np.bincount(spots, is_witness)[spots]
    misses_m2 = np.where(counts > 0, misses_m2 / counts.clip(1), 2 * stated_m2)
    sigmas_m = np.sqrt((options.tie_dof * stated_m2 + misses_m2) / (options.tie_dof + 2))
    own = np.equal.outer(placements["spot"], placements["spot"]) * np.outer(sigmas_m, sigmas_m)
    bias_m = is_tied * bias_sigma_m(SIGMAS_68 * placements["prior_sigma_m"])
    field_m, scale_m = options.tie_field
    shared = 1 + (field_m / bias_sigma_m(np.inf)) ** 2 * correlation(ties_m, scale_m)
    plain = own + _SAME_SPOT_SIGMA_M**2 * np.eye(len(own)) + shared * np.outer(bias_m, bias_m)
    if len(rows := np.flatnonzero(signs)):
        plain[np.ix_(rows, rows)] += _rehung_m2(placements[rows], signs[rows], rounds_s[rows], options)
    strain_m, scale_m = options.strain_field
    return [plain, plain + strain_m**2 * (1 + correlation(ties_m, scale_m)) / 2 * np.outer(is_tied, is_tied)]


def are_rehung(belief: Belief) -> Mask:
    """Return the placements that a crew has hung afresh since their ties were taken."""
    placements = belief.placements
    return np.asarray(placements["hung_s"] > placements["tied_s"] + belief.options.priors.visit_s)


def _rehangings(patch: Belief) -> tuple[Floats, Floats]:
    """Return 1 for each that was rehung after its tie, -1 for one that was before it, or 0; and when."""
    placements, is_later = patch.placements, are_rehung(patch)
    signs, rounds_s = is_later.astype(float), np.where(is_later, placements["hung_s"], 0.0)
    one, other = equal_pairs(placements["array"], placements["array"])
    old, new = placements[one], placements[other]
    is_earlier = (old["spot"] == new["spot"]) & (old["hung_s"] < new["hung_s"]) & ~is_later[other]
    signs[one[is_earlier]], rounds_s[one[is_earlier]] = -1.0, new["hung_s"][is_earlier]
    return signs, rounds_s


def _rehung_m2(placements: Table, signs: Floats, rounds_s: Floats, options: PriorOptions) -> Floats:
    """Each has a move of its own, whose size is learned from them all, and one that its round shares."""
    moves_m = signs[:, None] * (placements["state"][:, :2] - placements["prior_m"][:, :2])
    is_tested = placements["num_direct"] > 0
    moves_m -= is_tested @ moves_m / (is_tested.sum() + 1)
    squares_m2 = (np.square(moves_m) + placements["own_variance"][:, :2]).sum(axis=1)
    usual_m2 = (is_tested @ squares_m2 / 2 + _FIRST_REHUNG * options.rehung_sigma_m**2) / (
        is_tested.sum() + _FIRST_REHUNG
    )
    sigmas_m = np.sqrt(
        np.where(is_tested, (options.tie_dof * usual_m2 + squares_m2) / (options.tie_dof + 2), usual_m2)
    )
    is_same = np.equal.outer(placements["array"], placements["array"]) & np.equal.outer(rounds_s, rounds_s)
    shared_m2 = (
        options.crew_shift_sigma_m**2 * np.outer(signs, signs) * correlation(rounds_s, options.round_s)
    )
    return np.asarray(is_same * np.outer(sigmas_m, sigmas_m) + shared_m2)
