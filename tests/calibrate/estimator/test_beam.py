"""A beam that is wide enough is the sum over every association, each with its joint Gaussian."""

from itertools import product

import numpy as np
import pytest
from scipy.special import logsumexp
from scipy.stats import multivariate_normal

from soundfix.calibrate.estimator.beam import Choices, search

NUM_ARRAYS = 4


def problem(seed):
    rng = np.random.default_rng(seed)
    spread = rng.normal(0, 1, (2 * NUM_ARRAYS + 2, 12)) * np.append([0.01] * 2 * NUM_ARRAYS, [5, 5])[:, None]
    count = 2 * NUM_ARRAYS
    return spread @ spread.T, Choices(
        np.arange(0, count + 1, 2),
        rng.normal(0, 0.03, (count, 2)),
        rng.uniform(1e-4, 4e-4, (count, 2)),
        rng.normal(-3, 1, count),
        rng.normal(-3, 1, count),
        rng.normal(-1, 1, NUM_ARRAYS),
    )


def enumerated(covariance, choices):
    """Yield each association's log odds, and its mean of x and y."""
    for picks in product([None, *product(range(2), range(1, 3))], repeat=NUM_ARRAYS):
        log_odds, index, errors, noise = 0.0, [], [], []
        for array, pick in enumerate(picks):
            if pick is None:
                log_odds += choices.log_none[array]
                continue
            row, parts = 2 * array + pick[0], pick[1]
            log_odds += choices.log_aimed[row] + np.log(2 * np.pi) if parts == 2 else choices.log_unaimed[row]
            index += range(2 * array, 2 * array + parts)
            errors += choices.residuals[row, :parts].tolist()
            noise += choices.noise[row, :parts].tolist()
        total = covariance[np.ix_(index, index)] + np.diag(noise)
        log_odds += multivariate_normal(cov=total).logpdf(errors) if index else 0.0
        yield log_odds, covariance[-2:, index] @ np.linalg.solve(total, errors)


@pytest.mark.parametrize("width, tolerance", [(1000, 0.01), (100, 0.1)])
@pytest.mark.parametrize("seed", range(3))
def test_the_odds_and_the_mixtures_mean_match_enumeration(seed, width, tolerance):
    covariance, choices = problem(seed)
    log_odds, means_m = (np.array(each) for each in zip(*enumerated(covariance, choices), strict=True))
    found = search(covariance, choices, width, 50.0)
    assert logsumexp(found.log_odds) == pytest.approx(logsumexp(log_odds), abs=tolerance)
    mean_m = np.average(found.shifts_m, 0, np.exp(found.log_odds))
    assert mean_m == pytest.approx(np.average(means_m, 0, np.exp(log_odds)), abs=10 * tolerance)
