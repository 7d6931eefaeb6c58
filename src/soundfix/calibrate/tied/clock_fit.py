"""Fits many clocks at once to their pooled receipts, each as a Gaussian process.

A clock's *lead* is its time less the receipt of a report with the median delay. Over time the lead is a
constant, a steady drift, a smooth swing as the crystal warms and cools through the day, and a slow random
walk of the drift. Times here are counted from each clock's newest receipt.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Floats, Ints
from soundfix.model.jit import compiled, inlined

_LEAD_SIGMA_S = 3.0  # Leads are counted from a rough guess, which is much nearer than this.
_SWING_TIME_S = 4 * 3600.0  # A daily sine wave turns through one radian in about this time.
_DAY_S = 86_400.0
# The swings that are tried, from a compensated crystal's to a bare one's in the sun.
_SWINGS_S = 0.005 * 2.2 ** np.arange(6)
_USUAL_SWING_S = 0.03
_SWING_LOG_SIGMA = 1.0  # Before any evidence, the swing may well be three times more or less than usual.
_LEAST_PRECISION = 1e-8  # A pool with less has no receipt that says anything.
_LEAST_STEP_PRECISION = 1e-6


class Crystals(NamedTuple):
    """How a site's clocks run. The defaults are wide, and only start the learning."""

    drift_sigma: float = 30e-6
    swing_s: float = _USUAL_SWING_S
    """The sigma of the daily swing, which is also that of one day's random walk."""

    @property
    def wander(self) -> float:
        """The `CLOCK.wander` that covers the swing for some hours after a fit."""
        return float(self.swing_s * np.sqrt(3 / _SWING_TIME_S**3))


class ClockFit:
    """The posterior of n clocks, given (n, pools) times, mean leads and precisions."""

    def __init__(self, crystals: Crystals, times_s: Floats, leads_s: Floats, precisions: Floats) -> None:
        self._crystals, self._pools = crystals, (times_s, leads_s, precisions)
        self._factors = _factorise(crystals, *(np.ascontiguousarray(each) for each in self._pools))

    def at(self, clocks: Ints, times_s: Floats) -> tuple[Floats, Floats]:
        """Return some clocks' leads at (n, k) times, and their (n, k, k) covariances."""
        return self._predict(clocks, times_s, is_joint=True)

    def each_at(self, times_s: Floats) -> tuple[Floats, Floats]:
        """Return all the clocks' leads at (n, k) times, and their (n, k) variances."""
        leads_s, variances_s2 = self._predict(np.arange(len(times_s)), times_s, is_joint=False)
        return leads_s, variances_s2[:, :, 0]

    def steps(self, edges: Ints) -> tuple[Floats, Floats]:
        """Return (n, edges): each clock's step after each of some pools, and the precision of that."""
        return _steps(self._factors, edges.astype(np.int64))

    def likeliest_swing_s(self, clocks: Ints) -> float:
        """Return the swing that a sample of the clocks shows, as the root of its posterior mean square."""
        pools = [each[clocks] for each in self._pools]
        fits = (ClockFit(self._crystals._replace(swing_s=float(swing_s)), *pools) for swing_s in _SWINGS_S)
        logs = np.array([fit._log_likelihood() for fit in fits])
        logs -= (np.log(_SWINGS_S / _USUAL_SWING_S) / _SWING_LOG_SIGMA) ** 2 / 2
        return float(np.sqrt(np.average(_SWINGS_S**2, weights=np.exp(logs - logs.max()))))

    def _predict(self, clocks: Ints, times_s: Floats, is_joint: bool) -> tuple[Floats, Floats]:
        return _predict(
            self._crystals, self._factors, clocks.astype(np.int64), np.ascontiguousarray(times_s), is_joint
        )

    def _log_likelihood(self) -> float:
        scales = np.diagonal(self._factors.lower, axis1=1, axis2=2)
        return float(-np.log(scales[scales > 0]).sum() - np.square(self._factors.white).sum() / 2)


class _Factors(NamedTuple):
    """By clock: the pools that have receipts, and the Cholesky factor of their covariance."""

    counts: Ints
    pools: Ints
    times_s: Floats
    lower: Floats
    white: Floats
    """The leads, divided by that factor."""


@inlined
def _covariance_s2(crystals: Crystals, one_s: float, other_s: float) -> float:
    """Return the prior covariance of a clock's lead between two times."""
    product_s2, nearer_s = one_s * other_s, min(abs(one_s), abs(other_s))
    walk = nearer_s * (3 * product_s2 - nearer_s**2) * (1 / (2 * _DAY_S**3)) if product_s2 > 0 else 0.0
    swing = math.exp((one_s - other_s) ** 2 * (-0.5 / _SWING_TIME_S**2))
    return _LEAD_SIGMA_S**2 + crystals.drift_sigma**2 * product_s2 + crystals.swing_s**2 * (swing + walk)


@inlined
def _divide(lower: Floats, values: Floats, count: int) -> None:
    """Solve a lower triangle in place, for (count, k) values."""
    for row in range(count):
        own = values[row]
        for earlier in range(row):
            factor, known = lower[row, earlier], values[earlier]
            for column in range(len(own)):
                own[column] -= factor * known[column]
        scale = 1 / lower[row, row]
        for column in range(len(own)):
            own[column] *= scale


@compiled
def _factorise(crystals: Crystals, times_s: Floats, leads_s: Floats, precisions: Floats) -> _Factors:
    count, width = times_s.shape
    counts, pools = np.zeros(count, np.int64), np.zeros((count, width), np.int64)
    kept_s, lowers, whites = (
        np.zeros((count, width)),
        np.zeros((count, width, width)),
        np.zeros((count, width)),
    )
    for clock in range(count):
        lower, white, own_s, row = lowers[clock], whites[clock], kept_s[clock], 0
        for pool in range(width):
            if not precisions[clock, pool] > _LEAST_PRECISION:
                continue
            pools[clock, row], own_s[row], new = pool, times_s[clock, pool], lower[row]
            left_s2 = _covariance_s2(crystals, own_s[row], own_s[row]) + 1 / precisions[clock, pool]
            lead_s = leads_s[clock, pool]
            for column in range(row):
                shared_s2, old = _covariance_s2(crystals, own_s[row], own_s[column]), lower[column]
                for earlier in range(column):
                    shared_s2 -= new[earlier] * old[earlier]
                new[column] = shared_s2 / old[column]
                left_s2, lead_s = left_s2 - new[column] ** 2, lead_s - new[column] * white[column]
            new[row] = math.sqrt(max(left_s2, 1 / precisions[clock, pool]))
            white[row] = lead_s / new[row]
            row += 1
        counts[clock] = row
    return _Factors(counts, pools, kept_s, lowers, whites)


@compiled
def _predict(
    crystals: Crystals, factors: _Factors, clocks: Ints, times_s: Floats, is_joint: bool
) -> tuple[Floats, Floats]:
    count, width = times_s.shape
    leads_s, covariances_s2 = np.zeros((count, width)), np.empty((count, width, width if is_joint else 1))
    shared = np.empty((factors.white.shape[1], width))
    for row in range(count):
        clock, wanted_s, size = clocks[row], times_s[row], factors.counts[clocks[row]]
        for pool in range(size):
            for one in range(width):
                shared[pool, one] = _covariance_s2(crystals, factors.times_s[clock, pool], wanted_s[one])
        _divide(factors.lower[clock], shared, size)
        for one in range(width):
            for pool in range(size):
                leads_s[row, one] += factors.white[clock, pool] * shared[pool, one]
            for other in range(0 if is_joint else one, one + 1):
                left_s2 = _covariance_s2(crystals, wanted_s[one], wanted_s[other])
                for pool in range(size):
                    left_s2 -= shared[pool, one] * shared[pool, other]
                if is_joint:
                    covariances_s2[row, other, one] = covariances_s2[row, one, other] = left_s2
                else:
                    covariances_s2[row, one, 0] = left_s2
    return leads_s, covariances_s2


@compiled
def _steps(factors: _Factors, edges: Ints) -> tuple[Floats, Floats]:
    shape, after = (len(factors.counts), len(edges)), np.empty((factors.white.shape[1], len(edges)))
    sums, precisions = np.zeros(shape), np.zeros(shape)
    for clock in range(len(factors.counts)):
        size = factors.counts[clock]
        for pool in range(size):
            for edge in range(len(edges)):
                after[pool, edge] = factors.pools[clock, pool] > edges[edge]
        _divide(factors.lower[clock], after, size)
        for pool in range(size):
            for edge in range(len(edges)):
                sums[clock, edge] += factors.white[clock, pool] * after[pool, edge]
                precisions[clock, edge] += after[pool, edge] ** 2
    precisions = np.maximum(precisions, _LEAST_STEP_PRECISION)
    return sums / precisions, precisions
