"""The prior of where arrays stand: near their ties, unless a crew has rehung them since."""

import numpy as np

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.gaussians import correlation
from soundfix.model.arrays import Floats
from soundfix.model.calibration import NO_ROW
from soundfix.model.fix_error import SIGMAS_68, bias_sigma_m

_SAME_SPOT_SIGMA_M = 0.3  # An array that is hung again on its own tree is not exactly where it was.


def place_covariances_m2(patch: Belief) -> list[Floats]:
    """Return the covariance along one axis of the placements less their ties: plain, and then strained.

    A tie's error is Student's, so its variance is the one expected from where its array stands.
    """
    options, placements = patch.options.priors, patch.placements
    ties_m, is_tied = placements["prior_m"][:, :2], placements["tie"] != NO_ROW
    misses_m2 = (np.square(placements["state"][:, :2] - ties_m) + placements["own_variance"][:, :2]).sum(1)
    stated_m2 = (options.tie_margin * placements["prior_sigma_m"]) ** 2
    sigmas_m = np.sqrt((options.tie_dof * stated_m2 + misses_m2) / (options.tie_dof + 2))
    own = np.equal.outer(placements["spot"], placements["spot"]) * np.outer(sigmas_m, sigmas_m)
    bias_m = is_tied * bias_sigma_m(SIGMAS_68 * placements["prior_sigma_m"])
    field_m, scale_m = options.tie_field
    shared = 1 + (field_m / bias_sigma_m(np.inf)) ** 2 * correlation(ties_m, scale_m)
    plain = own + _SAME_SPOT_SIGMA_M**2 * np.eye(len(own)) + shared * np.outer(bias_m, bias_m)
    strain_m, scale_m = options.strain_field
    return [plain, plain + strain_m**2 * (1 + correlation(ties_m, scale_m)) / 2 * np.outer(is_tied, is_tied)]
