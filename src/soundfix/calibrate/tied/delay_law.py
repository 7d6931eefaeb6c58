"""How long reports take over a site's radio, learned from the reports themselves.

The law is a mixture of Gaussians, which can follow both the sharp edge of the fastest deliveries and a long
tail of slow ones. Receipts cannot show a delay that all reports share, so a delay here is always counted from
the law's median.
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from scipy.special import ndtr

from soundfix.model.arrays import Floats, Ints

# The first guess, for a radio whose middle half of delays spans one second: a skewed hump and a late tail.
_FIRST_SHARES = (0.25, 0.35, 0.25, 0.1, 0.05)
_FIRST_MEANS_S = (-0.55, -0.07, 0.6, 3.0, 30.0)
_FIRST_SIGMAS_S = (0.35, 0.45, 0.7, 1.7, 15.0)
_LEAST_SIGMA_S = 0.002  # Receipts are stamped to about a millisecond.
_LEAST_SHARE = 0.005  # No part of the law dies out, since the radio may change.
_WILD_SIGMA_S = 600.0  # A backlog may be late by any time, and must not widen the law's own parts.
_WILD_SHARE = 0.003
_FITTING_STEPS = 3  # Each fit goes on from the last, so a few steps of expectation-maximisation will do.
_SCATTER_LOG_SIGMA = 0.4  # One array's delays may well be spread half as much again as another's.
_MOST_SCORE = 10.0  # No one receipt says more than this of its array's scatter.
_GRID_SIGMAS = np.linspace(-4.0, 4.0, 33)


@dataclass(frozen=True, eq=False)
class DelayLaw:
    """Each field has one entry for each Gaussian."""

    shares: Floats
    means_s: Floats
    sigmas_s: Floats

    @classmethod
    def guess(cls, spread_s: float) -> "DelayLaw":
        """Return a usual law whose middle half of delays spans this long."""
        sigmas_s = np.maximum(spread_s * np.array(_FIRST_SIGMAS_S), _LEAST_SIGMA_S)
        return cls(np.array(_FIRST_SHARES), spread_s * np.array(_FIRST_MEANS_S), sigmas_s)

    def refitted(self, delays_s: Floats) -> "DelayLaw":
        """Return a law that fits these delays better."""
        law = self
        for _ in range(_FITTING_STEPS):
            chances = law._chances(delays_s)
            counts = chances.sum(axis=0) + 1.0
            means_s = (delays_s @ chances + law.means_s) / counts
            squares_s2 = (chances * (delays_s[:, None] - means_s) ** 2).sum(axis=0) + law.sigmas_s**2
            shares = np.maximum(counts / counts.sum(), _LEAST_SHARE)
            sigmas_s = np.maximum(np.sqrt(squares_s2 / counts), _LEAST_SIGMA_S)
            law = DelayLaw(shares / shares.sum(), means_s, sigmas_s)
        return replace(law, means_s=law.means_s - law.quantile_s(0.5))

    def rescaled(self, log_scatters: Floats, arrays: Ints, delays_s: Floats) -> Floats:
        """Return the logarithms of the arrays' own scatters, moved toward what these delays show.

        Each delay has been divided by its array's scatter. This is one step of Fisher scoring.
        """
        precisions = self._chances(delays_s) / self.sigmas_s**2
        scores = (precisions * (delays_s[:, None] - self.means_s)).sum(axis=1) * delays_s - 1
        scores = scores.clip(-_MOST_SCORE, _MOST_SCORE)
        scores -= scores.mean()
        prior, size = _SCATTER_LOG_SIGMA**-2, len(log_scatters)
        information = np.bincount(arrays, minlength=size) * max(float(scores.var()), 1.0) + prior
        steps = (np.bincount(arrays, scores, size) - prior * log_scatters) / information
        return np.asarray(log_scatters + steps.clip(-_SCATTER_LOG_SIGMA, _SCATTER_LOG_SIGMA))

    def weigh(self, delays_s: Floats) -> tuple[Floats, Floats]:
        """Return what each receipt is worth, as a precision, and the delay that it most likely had."""
        precisions = self._chances(delays_s) / self.sigmas_s**2
        total = precisions.sum(axis=1) + _WILD_SIGMA_S**-2
        return total * self.efficiency, precisions @ self.means_s / total

    def quantile_s(self, share: float) -> float:
        """Return the delay within which this share of the reports come."""
        return float(np.interp(share, *self._quantiles))

    @property
    def fastest_s(self) -> float:
        """The delay of about the fastest fiftieth. It is extrapolated, as wide Gaussians blur that edge."""
        return 1.5 * self.quantile_s(0.1) - 0.5 * self.quantile_s(0.5)

    @property
    def spread_s(self) -> float:
        """The time that the middle half of the delays spans."""
        return self.quantile_s(0.75) - self.quantile_s(0.25)

    def _chances(self, delays_s: Floats) -> Floats:
        """Return (n, parts): the chance that each delay is from each Gaussian. The rest is a backlog's."""
        # Each Gaussian's column is kept contiguous, which makes the sums over them several times as fast.
        sigmas = (delays_s - self.means_s[:, None]).T / self.sigmas_s
        densities = self.shares / self.sigmas_s * np.exp(-np.minimum(sigmas**2, 400.0) / 2)
        return np.asarray(densities / (densities.sum(axis=1, keepdims=True) + _WILD_SHARE / _WILD_SIGMA_S))

    @cached_property
    def _grid_s(self) -> Floats:
        return np.asarray((self.means_s[:, None] + self.sigmas_s[:, None] * _GRID_SIGMAS).ravel())

    @cached_property
    def _quantiles(self) -> tuple[Floats, Floats]:
        delays_s = np.sort(self._grid_s)
        return ndtr((delays_s[:, None] - self.means_s) / self.sigmas_s) @ self.shares, delays_s

    @cached_property
    def efficiency(self) -> float:
        """The law's Fisher information, over what it would be if each delay's Gaussian were known."""
        mass = np.outer(self.shares, np.exp(-(_GRID_SIGMAS**2) / 2)).ravel()
        precisions = self._chances(self._grid_s) / self.sigmas_s**2
        scores = (precisions * (self._grid_s[:, None] - self.means_s)).sum(axis=1)
        return float(mass @ scores**2 / (mass @ precisions.sum(axis=1)))
