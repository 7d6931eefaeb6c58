"""Fits many clocks at once to their pooled receipts, each as a Gaussian process.

A clock's *lead* is its time less the receipt of a report with the median delay. Over time the lead is a
constant, a steady drift, a smooth swing as the crystal warms and cools through the day, and a slow random
walk of the drift. Times here are counted from each clock's newest receipt.
"""

from dataclasses import dataclass, replace

import numpy as np

from soundfix.model.arrays import Floats, Ints

_LEAD_SIGMA_S = 3.0  # Leads are counted from a rough guess, which is much nearer than this.
_SWING_TIME_S = 4 * 3600.0  # A daily sine wave turns through one radian in about this time.
_DAY_S = 86_400.0
# The swings that are tried, from a compensated crystal's to a bare one's in the sun.
_SWINGS_S = 0.005 * 2.2 ** np.arange(6)
_USUAL_SWING_S = 0.03
_SWING_LOG_SIGMA = 1.0  # Before any evidence, the swing may well be three times more or less than usual.
_EMPTY_VARIANCE_S2 = 1e8  # A pool with no receipt says nothing.


@dataclass(frozen=True, slots=True)
class Crystals:
    """How a site's clocks run. The defaults are wide, and only start the learning."""

    drift_sigma: float = 30e-6
    swing_s: float = _USUAL_SWING_S
    """The sigma of the daily swing, which is also that of one day's random walk."""

    @property
    def wander(self) -> float:
        """The `CLOCK.wander` that covers the swing for some hours after a fit."""
        return float(self.swing_s * np.sqrt(3 / _SWING_TIME_S**3))

    def covariance_s2(self, one_s: Floats, other_s: Floats) -> Floats:
        """Return (n, a, b): the prior covariance of each clock's lead between (n, a) and (n, b) times."""
        one_s, other_s = one_s[:, :, None], other_s[:, None, :]
        product_s2 = one_s * other_s
        nearer_s = np.minimum(np.abs(one_s), np.abs(other_s)) * (product_s2 > 0)
        walk = nearer_s * (3 * product_s2 - nearer_s**2) / (2 * _DAY_S**3)
        swing = np.exp(-(((one_s - other_s) / _SWING_TIME_S) ** 2) / 2)
        return np.asarray(
            _LEAD_SIGMA_S**2 + self.drift_sigma**2 * product_s2 + self.swing_s**2 * (swing + walk)
        )


class ClockFit:
    """The posterior of n clocks, given (n, pools) times, mean leads and precisions."""

    def __init__(self, crystals: Crystals, times_s: Floats, leads_s: Floats, precisions: Floats) -> None:
        self._crystals = crystals
        self._times_s = times_s
        self._leads_s = leads_s
        self._precisions = precisions
        noise_s2 = 1 / (precisions + 1 / _EMPTY_VARIANCE_S2)
        total_s2 = crystals.covariance_s2(times_s, times_s) + noise_s2[:, :, None] * np.eye(times_s.shape[1])
        self._whitening = np.linalg.inv(np.linalg.cholesky(total_s2))
        self._white = np.matvec(self._whitening, leads_s)

    def at(self, clocks: Ints | slice, times_s: Floats) -> tuple[Floats, Floats]:
        """Return some clocks' leads at (n, k) times, and their (n, k, k) covariances."""
        shared = self._whitening[clocks] @ self._crystals.covariance_s2(self._times_s[clocks], times_s)
        covariances_s2 = self._crystals.covariance_s2(times_s, times_s) - shared.mT @ shared
        return np.vecmat(self._white[clocks], shared), covariances_s2

    def likeliest_swing_s(self, clocks: Ints) -> float:
        """Return the swing that a sample of the clocks shows, as the root of its posterior mean square."""
        pools = self._times_s[clocks], self._leads_s[clocks], self._precisions[clocks]
        fits = (ClockFit(replace(self._crystals, swing_s=swing_s), *pools) for swing_s in _SWINGS_S)
        logs = np.array([fit._log_likelihood() for fit in fits])
        logs -= (np.log(_SWINGS_S / _USUAL_SWING_S) / _SWING_LOG_SIGMA) ** 2 / 2
        return float(np.sqrt(np.average(_SWINGS_S**2, weights=np.exp(logs - logs.max()))))

    def _log_likelihood(self) -> float:
        scales = np.diagonal(self._whitening, axis1=1, axis2=2)
        return float(np.log(scales).sum() - np.square(self._white).sum() / 2)
