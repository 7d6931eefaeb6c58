"""Fits one patch by Gauss-Newton, from its priors and its kept candidates alone."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.special import softmax

from soundfix.calibrate.estimator.association import Association
from soundfix.calibrate.estimator.belief import AZIMUTH, HEADING, TERMS, TILT_X, TIME, Belief, Sound
from soundfix.calibrate.estimator.cavities import Cavities, leave_out, reweigh
from soundfix.calibrate.estimator.gaussians import inverse_by_parts
from soundfix.calibrate.estimator.laws import heavy_tailed
from soundfix.calibrate.estimator.observations import Linearised, Observations
from soundfix.calibrate.estimator.priors import Prior
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats
from soundfix.model.report import GUNSHOT_KIND

_NOISE_FACTORS = np.exp(np.linspace(-0.3, 0.3, 7))  # One sound changes a learned sigma by no more than these.
_FIRST_SOUNDS = 2  # The first guess of the half range counts as so many sounds.
_LEAST_DENSITY = 1e-9


class Fit(NamedTuple):
    """The posterior of a patch."""

    state: Floats
    covariance: Floats
    prior: Prior
    observations: Observations
    linearised: Linearised
    cavities: Cavities


def solve(patch: Belief, receipts: Receipts, schedule: Sequence[Sequence[Sound]], effort: Effort) -> Fit:
    """Take a step for each entry of the schedule, and after it associate that entry's sounds afresh."""
    observations, options = Observations(patch, receipts), patch.options
    prior = Prior(patch, observations.num_clock_terms)
    blocks = np.vstack([patch.placements["state"], *(sound.state for sound in patch.sounds)])
    state = np.append(blocks, np.zeros(observations.num_clock_terms))
    # An array's angles, and a clock's terms, bear only on its own reports.
    angles = TERMS * np.arange(len(patch.placements))[:, None] + np.arange(TILT_X, HEADING + 1)
    triples = np.vstack([angles, np.arange(blocks.size, len(state)).reshape(-1, 3)])
    for sounds in schedule:
        linearised = observations.linearised(state)
        information, gradient = prior.information.copy(), prior.gradient(state)
        observations.add_to(information, gradient, linearised)
        covariance = inverse_by_parts(information, triples)
        step = covariance @ gradient
        # Reports are judged before the slopes change, so that taking one out again is exact.
        residuals = linearised.residuals - np.matvec(linearised.slopes, step[observations.index])
        linearised = linearised._replace(residuals=residuals * observations.is_measured)
        cavities = leave_out(observations, linearised, covariance, options.reports)
        association = Association(patch, observations, linearised, cavities, state + step, covariance)
        for sound in sounds:
            association.weigh(patch.sounds.index(sound), effort)
        reweigh(observations, linearised, cavities, options)
        moves = step[: blocks.size].reshape(-1, TERMS)
        moves /= np.maximum(np.abs(moves[:, :3]).max(axis=1, keepdims=True) / options.patch.longest_step_m, 1)
        state = state + step
        blocks = state[: blocks.size].reshape(-1, TERMS).copy()
        patch.placements["state"] = blocks[: len(patch.placements)]
        for sound, own in zip(patch.sounds, blocks[len(patch.placements) :], strict=True):
            sound.state = own
        effort.spend(Task.INVERT, len(state) ** 2 * (len(state) - triples.size))
        effort.spend(Task.JOINT_SOUND, len(patch.sounds) / TERMS + len(sounds))
    observations.store()
    patch.placements["variance"] = np.diag(covariance)[: blocks.size].reshape(-1, TERMS)[
        : len(patch.placements)
    ]
    return Fit(state, covariance, prior, observations, linearised, cavities)


def learn_laws(patch: Belief, fit: Fit) -> None:
    """Move the site's noise, its earshot and the sizes of its priors toward what a fit shows."""
    learned, laws, own = patch.learned, patch.options.reports, fit.observations.candidates

    def likeliest(part: int, chances: Floats, sigma: float, first_sigma: float) -> float:
        rows, factors = chances > 0.5, _NOISE_FACTORS[:, None]
        variances = fit.cavities.variances[rows, part] + fit.linearised.noise[rows, part] * factors**2
        logs = np.log(heavy_tailed(fit.cavities.residuals[rows, part], variances) + _LEAST_DENSITY).sum(
            axis=1
        )
        logs -= (np.log(_NOISE_FACTORS * sigma / first_sigma) / laws.learned_log_sigma) ** 2 / 2
        return sigma * float(softmax(logs) @ _NOISE_FACTORS)

    onset_sigma_s = likeliest(TIME, own["chance"], learned.onset_sigma_s, laws.onset_sigma_s)
    learned.onset_sigma_s = max(onset_sigma_s, laws.least_onset_sigma_s)
    learned.azimuth_sigma_rad = likeliest(
        AZIMUTH, own["aimed"], learned.azimuth_sigma_rad, laws.azimuth_sigma_rad
    )
    half_ranges_m = [laws.half_range_m] * _FIRST_SOUNDS + [
        sound.half_range_m for sound in patch.sounds if sound.kind == GUNSHOT_KIND
    ]
    learned.half_range_m = float(np.exp(np.log(half_ranges_m).mean()))
    learned.shares = learned.shares | fit.prior.reweighed(fit.state, fit.covariance)
