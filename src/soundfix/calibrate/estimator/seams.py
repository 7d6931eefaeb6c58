"""Weighs, for each straight line across a patch, that the ties on one side of it share an offset.

A fit bends its map smoothly across such a seam, so no one tie looks wrong. But the ties' pulls on the fit
then add up on each side. The figures are in journal/young-maps.md.
"""

import math

import numpy as np
from scipy.special import expit, logsumexp

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.changes import from_distinct_spots
from soundfix.calibrate.estimator.fit import Fit
from soundfix.model.arrays import Floats
from soundfix.model.calibration import NO_ROW

_NORMALS = np.exp(1j * np.linspace(0, math.pi, 16, endpoint=False)).view(float).reshape(-1, 2)


def find_seam(patch: Belief, fit: Fit) -> tuple[float, Floats]:
    """Return the chance that there is a seam, and the offset across the likeliest."""
    options, placements = patch.options.priors, patch.placements
    tied = np.flatnonzero(placements["tie"] != NO_ROW)
    # All the sounds of one spot have the same detours, which may well differ between two sides.
    num_spots = len(from_distinct_spots(patch.sounds, patch))
    if num_spots < patch.options.faults.fewest_sounds or len(tied) < 2 * options.fewest_beside_seam:
        return 0.0, np.zeros(2)
    scores, information = fit.prior.place_scores(fit.state, fit.covariance)
    # Each line has the first so many ties along one normal on its near side.
    ranks = np.argsort(np.argsort(_NORMALS @ placements["prior_m"][tied, :2].T, kind="stable"))
    counts = np.arange(options.fewest_beside_seam, len(tied) - options.fewest_beside_seam + 1)
    sides = np.zeros((len(ranks) * len(counts), len(placements)))
    sides[:, tied] = (ranks[:, None] < counts[:, None]).reshape(-1, len(tied))
    scores = sides @ scores
    precisions = np.vecdot(sides @ information, sides).T + np.eye(2) / options.seam_sigma_m**2
    offsets_m = np.linalg.solve(precisions, scores[..., None])[..., 0]
    logs = (np.vecdot(offsets_m, scores) - np.linalg.slogdet(precisions * options.seam_sigma_m**2)[1]) / 2
    logs[np.linalg.norm(offsets_m, axis=1) < options.least_seam_m] = -np.inf
    log_odds = options.seam_log_odds + logsumexp(logs) - math.log(len(logs))
    return float(expit(log_odds)), offsets_m[logs.argmax()]
