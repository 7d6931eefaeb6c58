"""A beam search over which report, if any, each array has of one sound.

Each hypothesis is a Kalman filter over the times and azimuths of the arrays still to come, and over the
sound's x and y. It therefore keeps every correlation that the map and the sound's own unknowns cause.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator.laws import von_mises, wrapped
from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled

_IMPOSSIBLE = -1e9


class Choices(NamedTuple):
    """The candidates of array i are rows starts[i]:starts[i + 1]."""

    starts: Ints
    residuals: Floats
    noise: Floats
    """These two have a column for the time, and one for the azimuth."""
    log_aimed: Floats
    log_unaimed: Floats
    """The log odds of a direct report with a sound azimuth, and with a wild one, but for their densities."""
    log_none: Floats
    """By array: those of no direct report."""


class Hypotheses(NamedTuple):
    log_odds: Floats
    shifts_m: Floats
    covariances_m2: Floats
    rows: Ints
    """(hypotheses, arrays): the candidate that each takes, or NO_ROW."""


def search(covariance: Floats, choices: Choices, width: int, depth: float) -> Hypotheses:
    """`covariance` is of each array's time and azimuth, and then of x and y, before any of the reports."""
    choices = Choices._make(map(np.ascontiguousarray, choices))
    return Hypotheses(*_search(np.ascontiguousarray(covariance), choices, width, depth))


@compiled
def _search(prior: Floats, choices: Choices, width: int, depth: float) -> tuple[Floats, Floats, Floats, Ints]:
    num_arrays, size = len(choices.log_none), len(prior)
    covariances, means = prior.copy().reshape(1, size, size), np.zeros((1, size))
    log_odds, rows = np.zeros(1), np.zeros((1, num_arrays), np.int64)
    for array in range(num_arrays):
        branches = _branch(covariances, means, log_odds, choices, array)
        count, flat = branches.shape[1], branches.ravel()
        kept = np.argsort(-flat)[:width]
        kept = kept[flat[kept] > flat[kept[0]] - depth]
        size -= 2
        next_covariances, next_means = np.empty((len(kept), size, size)), np.empty((len(kept), size))
        rows = rows[kept // count]
        for child in range(len(kept)):
            parent, branch = divmod(kept[child], count)
            covariance, mean = covariances[parent].copy(), means[parent].copy()
            row = rows[child, array] = choices.starts[array] + (branch - 1) // 2 if branch else NO_ROW
            for part in range(2 - branch % 2 if branch else 0):
                error = choices.residuals[row, part] - mean[part]
                _update(covariance, mean, part, wrapped(error) if part else error, choices.noise[row, part])
            for one in range(size):
                next_means[child, one] = mean[one + 2]
                for other in range(size):
                    next_covariances[child, one, other] = covariance[one + 2, other + 2]
        covariances, means, log_odds = next_covariances, next_means, flat[kept]
    return log_odds, means, covariances, rows


@compiled
def _branch(covariances: Floats, means: Floats, log_odds: Floats, choices: Choices, array: int) -> Floats:
    """Return each hypothesis's odds with no report, and then with each by its time alone and with both."""
    first, stop = choices.starts[array], choices.starts[array + 1]
    branches = np.empty((len(log_odds), 1 + 2 * (stop - first)))
    for parent in range(len(log_odds)):
        covariance, mean = covariances[parent], means[parent]
        branches[parent, 0] = log_odds[parent] + choices.log_none[array]
        for row in range(first, stop):
            variance, error = covariance[0, 0] + choices.noise[row, 0], choices.residuals[row, 0] - mean[0]
            timed = log_odds[parent] - (error * error / variance + math.log(math.tau * variance)) / 2
            gain = covariance[0, 1] / variance
            spread = covariance[1, 1] - gain * covariance[0, 1] + choices.noise[row, 1]
            pointing = math.log(von_mises(choices.residuals[row, 1] - mean[1] - gain * error, spread))
            column = 1 + 2 * (row - first)
            branches[parent, column] = timed + choices.log_unaimed[row]
            branches[parent, column + 1] = timed + choices.log_aimed[row] + pointing
            for each in (column, column + 1):
                if not branches[parent, each] > _IMPOSSIBLE:
                    branches[parent, each] = _IMPOSSIBLE
    return branches


@compiled
def _update(covariance: Floats, mean: Floats, part: int, error: float, noise: float) -> None:
    column, variance = covariance[part].copy(), covariance[part, part] + noise
    for one in range(len(mean)):
        gain = column[one] / variance
        mean[one] += gain * error
        for other in range(len(mean)):
            covariance[one, other] -= gain * column[other]
