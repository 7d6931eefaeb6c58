"""A beam search over which report, if any, each array has of one sound.

Each hypothesis is a Kalman filter over the times and azimuths of the arrays still to come, and over the
sound's x and y. It therefore keeps every correlation that the map and the sound's own unknowns cause. Its
covariance is the prior less the square of a *column* for each measurement that it has taken, as in a Cholesky
factor. Hypotheses share their ancestors' columns, so none copies a matrix.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator.laws import von_mises, wrapped
from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled, inlined

_IMPOSSIBLE = -1e9
_FARTHEST_SIGMAS = 30.0  # No gain of a report makes up for a greater error.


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
    num_steps: int
    """The hypotheses that were kept, summed over the arrays."""


def search(covariance: Floats, choices: Choices, width: int, depth: float) -> Hypotheses:
    """`covariance` is of each array's time and azimuth, and then of x and y, before any of the reports."""
    choices = Choices._make(map(np.ascontiguousarray, choices))
    return Hypotheses(*_search(np.ascontiguousarray(covariance), choices, width, depth))


@compiled
def _search(
    prior: Floats, choices: Choices, width: int, depth: float
) -> tuple[Floats, Floats, Floats, Ints, int]:
    num_arrays, size, num_columns, num_steps = len(choices.log_none), len(prior), 0, 0
    columns, earlier = np.empty((2 * num_arrays * width, size)), np.empty(2 * num_arrays * width, np.int64)
    means, log_odds, rows = np.zeros((1, size)), np.zeros(1), np.zeros((1, num_arrays), np.int64)
    newest = np.full(1, NO_ROW)
    for array in range(num_arrays):
        at = 2 * array
        covariances = _covariances(prior, columns, earlier, newest, at)
        branches = _branch(covariances, means, log_odds, choices, array)
        count, flat = branches.shape[1], branches.ravel()
        kept = np.flatnonzero(flat > flat.max() - depth)
        kept = np.sort(kept[np.argsort(-flat[kept])[:width]]) if len(kept) > width else kept
        parents, times, azimuths, loaded = kept // count, np.empty(size), np.empty(size), NO_ROW
        rows, means, newest, log_odds = rows[parents], means[parents], newest[parents], flat[kept]
        for child in range(len(kept)):
            branch, mean = kept[child] % count, means[child, at:]
            row = rows[child, array] = choices.starts[array] + (branch - 1) // 2 if branch else NO_ROW
            if branch and parents[child] != loaded:
                loaded = parents[child]
                _load(prior, columns, earlier, newest[child], at, times[at:], azimuths[at:])
            for part in range(2 - branch % 2 if branch else 0):
                column, error = columns[num_columns, at:], choices.residuals[row, part] - mean[part]
                if part:
                    before = columns[num_columns - 1, at:]
                    _take(
                        azimuths[at:],
                        before,
                        before[1],
                        1,
                        wrapped(error),
                        choices.noise[row, 1],
                        column,
                        mean,
                    )
                else:
                    _take(times[at:], times[at:], 0.0, 0, error, choices.noise[row, 0], column, mean)
                earlier[num_columns], newest[child] = newest[child], num_columns
                num_columns += 1
        num_steps += len(kept)
    covariances = _covariances(prior, columns, earlier, newest, size - 2)
    return log_odds, means[:, size - 2 :].copy(), covariances, rows, num_steps


@compiled
def _covariances(prior: Floats, columns: Floats, earlier: Ints, newest: Ints, at: int) -> Floats:
    """Return (hypotheses, 2, 2): the covariance of two unknowns, from `at`."""
    found = np.empty((len(newest), 2, 2))
    for each in range(len(newest)):
        first, both, second, column = prior[at, at], prior[at, at + 1], prior[at + 1, at + 1], newest[each]
        while column != NO_ROW:
            one, other = columns[column, at], columns[column, at + 1]
            first, both, second = first - one * one, both - one * other, second - other * other
            column = earlier[column]
        found[each, 0, 0], found[each, 0, 1], found[each, 1, 0], found[each, 1, 1] = first, both, both, second
    return found


@inlined
def _load(
    prior: Floats, columns: Floats, earlier: Ints, newest: int, at: int, times: Floats, azimuths: Floats
) -> None:
    """Fill in one hypothesis's covariances of an array's time and azimuth with all that is to come."""
    for other in range(len(times)):
        times[other], azimuths[other] = prior[at, at + other], prior[at + 1, at + other]
    while newest != NO_ROW:
        column = columns[newest, at:]
        by_time, by_azimuth = column[0], column[1]
        for other in range(len(times)):
            times[other] -= by_time * column[other]
            azimuths[other] -= by_azimuth * column[other]
        newest = earlier[newest]


@inlined
def _take(
    loaded: Floats,
    before: Floats,
    share: float,
    part: int,
    error: float,
    noise: float,
    column: Floats,
    mean: Floats,
) -> None:
    """Fill in a measurement's column, from the `loaded` covariances less a `share` of the column `before`."""
    scale = 1 / math.sqrt(loaded[part] - share * before[part] + noise)
    for other in range(len(column)):
        column[other] = (loaded[other] - share * before[other]) * scale
        mean[other] += column[other] * scale * error


@compiled
def _branch(covariances: Floats, means: Floats, log_odds: Floats, choices: Choices, array: int) -> Floats:
    """Return each hypothesis's odds with no report, and then with each by its time alone and with both."""
    first, stop = choices.starts[array], choices.starts[array + 1]
    branches = np.empty((len(log_odds), 1 + 2 * (stop - first)))
    for parent in range(len(log_odds)):
        covariance, mean = covariances[parent], means[parent, 2 * array :]
        branches[parent, 0] = log_odds[parent] + choices.log_none[array]
        for row in range(first, stop):
            variance, error = covariance[0, 0] + choices.noise[row, 0], choices.residuals[row, 0] - mean[0]
            column = 1 + 2 * (row - first)
            branches[parent, column] = branches[parent, column + 1] = _IMPOSSIBLE
            if not error * error < _FARTHEST_SIGMAS**2 * variance:
                continue
            timed = log_odds[parent] - (error * error / variance + math.log(math.tau * variance)) / 2
            branches[parent, column] = timed + choices.log_unaimed[row]
            if choices.log_aimed[row] > _IMPOSSIBLE:
                gain = covariance[0, 1] / variance
                spread = covariance[1, 1] - gain * covariance[0, 1] + choices.noise[row, 1]
                pointing = math.log(von_mises(choices.residuals[row, 1] - mean[1] - gain * error, spread))
                branches[parent, column + 1] = timed + choices.log_aimed[row] + pointing
            for each in (column, column + 1):
                if not branches[parent, each] > _IMPOSSIBLE:
                    branches[parent, each] = _IMPOSSIBLE
    return branches
