"""Foretells a clock's offset from its receipts, its placement's lag, and its newest direct report."""

import numpy as np

from soundfix.calibrate.estimator.belief import LAG
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Ints, Table

_MOST_CORRECTION_SIGMAS = 6.0  # A report whose offset is farther from its run's lead was of another run.
_LEAST_VARIANCE_S2 = 1e-12


def foretell(
    receipts: Receipts, runs: Ints, placements: Table, array_times_s: Floats
) -> tuple[Floats, Floats]:
    """Return n runs' offsets at (n, k) times, in one placement each, and their (n, k, k) covariances."""
    sighted_s, lags_s = placements["sighted_array_time_s"], placements["state"][:, LAG]
    is_sighted = ~np.isnan(sighted_s) & (placements["sighted_boot"] == receipts.runs["boot"][runs])
    times_s = np.column_stack([array_times_s, np.where(is_sighted, sighted_s, array_times_s[:, 0])])
    leads_s, covariances_s2, is_exact = receipts.posterior(runs, times_s)
    errors_s = placements["sighted_offset_s"] - lags_s - leads_s[:, -1]
    variances_s2 = covariances_s2[:, -1, -1] + _LEAST_VARIANCE_S2
    is_sighted &= is_exact[:, -1] & (errors_s**2 < _MOST_CORRECTION_SIGMAS**2 * variances_s2)
    gains = is_sighted[:, None] * covariances_s2[:, :-1, -1] / variances_s2[:, None]
    offsets_s = leads_s[:, :-1] + lags_s[:, None] + gains * errors_s[:, None]
    slopes = np.stack([1 - gains, gains], axis=2)
    unexplained_s2 = covariances_s2[:, :-1, :-1] - gains[:, :, None] * covariances_s2[:, None, -1, :-1]
    return offsets_s, unexplained_s2 + slopes @ placements["lag_offset_covariance_s2"] @ slopes.mT
