"""Judges each candidate by what everything else predicts of it, and sets its weight in the next fit.

That prediction is the *cavity*: the belief with the candidate's pair left out. A report therefore never
vouches for itself, however much the fit has bent to it.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator.belief import AZIMUTH, ELEVATION
from soundfix.calibrate.estimator.laws import heavy_tailed, heavy_von_mises, normal, tail_weight, wrapped
from soundfix.calibrate.estimator.observations import Linearised, Observations
from soundfix.calibrate.estimator.options import EstimatorOptions, ReportOptions
from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import NO_ROW

MOST_LEVERAGE = 1 - 1e-9
"""A report that alone fixes an unknown can still be taken out."""

_LEAST_WILD_DENSITY = 0.1
_MOST_DOUBTS = (1.0, 0.2, 0.2)  # in square seconds and square radians
_LEAST_CHANCE = 0.05


class Cavities(NamedTuple):
    """Each field has a row for each observation."""

    residuals: Floats
    variances: Floats
    """Of the prediction alone, without the report's noise."""
    elevation_ratio: Floats
    """The likelihood of the elevation if the azimuth is right, over that of a wild one."""
    held: Ints
    """The row of its pair that is in the fit, or NO_ROW."""
    held_weights: Floats


def leave_out(
    observations: Observations, fit: Linearised, covariance: Floats, laws: ReportOptions
) -> Cavities:
    """`fit` has the residuals at the posterior mean."""
    weights, pair = observations.candidates["weight"], observations.pair
    in_fit, held = weights.any(axis=1), np.full(len(pair), NO_ROW)
    held[pair[in_fit]] = np.flatnonzero(in_fit)
    held = held[pair]
    held_weights = weights[held] * (held != NO_ROW)[:, None]
    predicted = observations.predicted_covariances(covariance, fit.slopes)
    undo = np.linalg.inv(np.eye(3) - MOST_LEVERAGE * predicted * held_weights[:, None])
    residuals = fit.residuals + np.matvec(undo - np.eye(3), fit.residuals[held] * (held_weights > 0))
    residuals[:, AZIMUTH] = wrapped(residuals[:, AZIMUTH])
    variances = np.abs(np.einsum("nij,nji->ni", undo, predicted))
    wild = normal(observations.values[:, ELEVATION], laws.wild_elevation_sigma_rad**2).clip(
        _LEAST_WILD_DENSITY
    )
    ratio = heavy_tailed(residuals[:, ELEVATION], (variances + fit.noise)[:, ELEVATION]) / wild
    ratio = np.where(observations.is_measured[:, ELEVATION], ratio, 1.0)
    return Cavities(residuals, variances, laws.aimed_share * ratio + 1 - laws.aimed_share, held, held_weights)


def reweigh(
    observations: Observations, fit: Linearised, cavities: Cavities, options: EstimatorOptions
) -> None:
    """Keep each pair's likeliest candidate, with weights as in a probabilistic data association filter."""
    own, aimed_share = observations.candidates, options.reports.aimed_share
    order = np.lexsort((own["chance"], observations.pair))
    is_best = np.zeros(len(own), bool)
    is_best[order[np.diff(observations.pair[order], append=-1) != 0]] = True
    own["chance"] *= is_best & (own["chance"] > options.association.least_chance)
    residuals, variances = cavities.residuals, cavities.variances + fit.noise
    pointing = (
        aimed_share * cavities.elevation_ratio * heavy_von_mises(residuals[:, AZIMUTH], variances[:, AZIMUTH])
    )
    own["aimed"] = (
        own["chance"] * pointing / (pointing + 1 - aimed_share) * observations.is_measured[:, AZIMUTH]
    )
    level = own["aimed"] * (1 - (1 - aimed_share) / cavities.elevation_ratio)
    chances = np.column_stack([own["chance"], own["aimed"], level])
    doubts = (1 - chances) * np.minimum(cavities.variances + residuals**2, _MOST_DOUBTS)
    weights = chances / (fit.noise / tail_weight(residuals, variances) + doubts)
    own["weight"] = weights * observations.is_measured * (chances > _LEAST_CHANCE)
