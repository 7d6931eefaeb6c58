"""The Gaussian prior of a patch: ties, the ground, lags and the air.

Where a prior has several sizes, a fit uses their mean covariance, and their marginal likelihoods weigh them.
That is all that adapts the estimator to slopes, mountains, gales and lags that grow across a site.
"""

from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag
from scipy.special import softmax

from soundfix.calibrate.estimator.belief import (
    HEADING,
    HEIGHT,
    LAG,
    ORIGIN,
    SPEED,
    TERMS,
    TILT_X,
    TILT_Y,
    WIND_X,
    WIND_Y,
    Belief,
    wind_priors,
)
from soundfix.calibrate.estimator.gaussians import correlation, inverse
from soundfix.calibrate.estimator.laws import wrapped
from soundfix.calibrate.estimator.places import place_covariances_m2
from soundfix.model.arrays import Floats, Ints

_SAME_LINK_SHARE = 1e-3  # of a lag's variance, which differs between placements with one link
_UNKNOWN_LEVEL_M = 300.0  # Altitudes give the ground's level, so with them it has no prior of its own.


class _Block(NamedTuple):
    """Unknowns that are correlated with each other, and with no others."""

    unknowns: Ints
    mean: Floats
    covariances: list[Floats]
    name: str = ""
    shares: tuple[float, ...] = (1.0,)
    sharpness: float = 1.0
    """A factor on the precision of the reports, where they weigh the sizes."""


class Prior:
    """Over the placements' states, the sounds' states and then so many clock terms of unit variance."""

    def __init__(self, patch: Belief, num_clock_terms: int) -> None:
        self._patch, options, placements = patch, patch.options.priors, patch.placements
        by_placement = np.zeros((len(placements), TERMS))
        by_placement[:, [TILT_X, TILT_Y]] = options.tilt_sigma_rad**-2
        has_compass = ~np.isnan(placements["compass_rad"])
        sigmas_rad = np.where(has_compass, options.compass_sigma_rad, options.free_heading_sigma_rad)
        # A compass may be far out beside iron, so its error has heavy tails like a tie's.
        off_rad = np.nan_to_num(wrapped(placements["state"][:, HEADING] - placements["compass_rad"]))
        by_placement[:, HEADING] = self._precisions(off_rad, sigmas_rad)
        by_sound = np.zeros((len(patch.sounds), TERMS))
        by_sound[:, :2], by_sound[:, ORIGIN] = options.free_place_sigma_m**-2, options.free_time_sigma_s**-2
        self._mean = np.zeros(by_placement.size + by_sound.size + num_clock_terms)
        self._is_free = np.zeros(len(self._mean), bool)
        sounds = self._sound_index()
        self._is_free[np.add.outer(sounds, [0, 1, ORIGIN])] = True
        for row, sound in enumerate(patch.sounds):
            if sound.noted_m is not None:
                by_sound[row, :2], place = sound.noted_m[2] ** -2, slice(sounds[row], sounds[row] + 2)
                self._mean[place], self._is_free[place] = sound.noted_m[:2], False
        self.information = np.diag(np.concatenate([by_placement, by_sound, np.ones(num_clock_terms)], None))
        self._blocks = [self._places(), self._ground(), self._lags(), *self._air()]
        self._informations = [inverse(self._covariance(block)) for block in self._blocks]
        for block, information in zip(self._blocks, self._informations, strict=True):
            self.information[np.ix_(block.unknowns, block.unknowns)] = information
            self._mean[block.unknowns] = block.mean
            if block.name == "ground":
                # The ground has no known level, so its mean is the one that suits the present heights best.
                heights_m = np.append(placements["state"][:, HEIGHT], self._sound_states()[:, HEIGHT])
                self._mean[block.unknowns] += np.average(
                    heights_m - block.mean, weights=information.sum(axis=0)
                )
        self._altitudes = self._add_altitudes()

    def gradient(self, state: Floats) -> Floats:
        """Return the gradient of the log prior. An unknown with no prior is only held near where it is."""
        off = np.where(self._is_free, 0.0, self._mean - state)
        headings = self._placement_index() + HEADING
        off[headings] = np.nan_to_num(wrapped(self._patch.placements["compass_rad"] - state[headings]))
        gradient = self.information @ off
        index, precisions, altitudes_m = self._altitudes
        gradient[index] += precisions * (altitudes_m - self._mean[index])
        return np.asarray(gradient)

    def reweighed(self, state: Floats, covariance: Floats) -> dict[str, Floats]:
        """Return the posterior chances of each block's sizes, given the posterior under this prior."""
        shares = {}
        for block, prior in zip(self._blocks, self._informations, strict=True):
            if len(block.shares) > 1:
                posterior = inverse(covariance[np.ix_(block.unknowns, block.unknowns)])
                data, pull = posterior - prior, posterior @ (state - self._mean)[block.unknowns]
                data, pull = block.sharpness * data, block.sharpness * pull
                sizes = np.array(block.covariances)
                spreads = np.eye(len(pull)) + sizes @ data
                fits = np.linalg.solve(spreads, (sizes @ pull)[..., None])[..., 0] @ pull
                shares[block.name] = softmax(
                    np.log(block.shares) + (fits - np.linalg.slogdet(spreads)[1]) / 2
                )
        return shares

    def place_scores(self, state: Floats, covariance: Floats) -> tuple[Floats, Floats]:
        """Return the (n, 2) slope of the log evidence by each tie's place, and its (2, 2, n, n) curvature."""
        (unknowns, mean_m, *_), prior, count = (
            self._blocks[0],
            self._informations[0],
            len(self._patch.placements),
        )
        information = prior - prior @ covariance[np.ix_(unknowns, unknowns)] @ prior
        scores = prior @ (state[unknowns] - mean_m)
        return scores.reshape(2, count).T, information.reshape(2, count, 2, count).transpose(0, 2, 1, 3)

    def _precisions(self, misses: Floats, sigmas: Floats) -> Floats:
        """Return the weights of a survey's readings that miss by so much, under their heavy tails."""
        dof = self._patch.options.priors.tie_dof
        return np.asarray((dof + 1) / (dof * sigmas**2 + misses**2))

    def _placement_index(self) -> Ints:
        return TERMS * np.arange(len(self._patch.placements))

    def _sound_index(self) -> Ints:
        return TERMS * (len(self._patch.placements) + np.arange(len(self._patch.sounds)))

    def _sound_states(self) -> Floats:
        return np.reshape([sound.state for sound in self._patch.sounds], (-1, TERMS))

    def _covariance(self, block: _Block) -> Floats:
        return np.tensordot(self._patch.learned.shares.get(block.name, block.shares), block.covariances, 1)

    def _places(self) -> _Block:
        options = self._patch.options.priors
        return _Block(
            np.append(self._placement_index(), self._placement_index() + 1),
            self._patch.placements["prior_m"][:, :2].T.ravel(),
            [block_diag(each, each) for each in place_covariances_m2(self._patch)],
            "ties",
            (1 - options.strain_share, options.strain_share),
        )

    def _ground(self) -> _Block:
        options, placements = self._patch.options.priors, self._patch.placements
        xy_m = np.vstack([placements["state"][:, :2], self._sound_states()[:, :2]])
        xy_m -= placements["state"][:, :2].mean(axis=0)
        hills, mountains = (
            sum(sigma_m**2 * correlation(xy_m, scale_m) for sigma_m, scale_m in fields)
            for fields in (options.hills, options.mountains)
        )
        has_altitudes = not np.isnan(placements["prior_m"][:, HEIGHT]).all()
        level = hills + options.height_sigma_m**2 * np.eye(len(xy_m)) + _UNKNOWN_LEVEL_M**2 * has_altitudes
        sloping = level + options.slope_sigma**2 * xy_m @ xy_m.T
        mean_m = np.repeat([options.hanging_m, 0.0], [len(placements), len(self._patch.sounds)])
        index = np.append(self._placement_index(), self._sound_index()) + HEIGHT
        return _Block(index, mean_m, [level, sloping, sloping + mountains], "ground", options.ground_shares)

    def _add_altitudes(self) -> tuple[Ints, Floats, Floats]:
        """An altitude measures its spot's height once, however many placements stand there."""
        options, placements = self._patch.options.priors, self._patch.placements
        rows = np.unique(placements["spot"], return_index=True)[1]
        rows = rows[~np.isnan(placements["prior_m"][rows, HEIGHT])]
        altitudes_m = placements["prior_m"][rows, HEIGHT]
        sigmas_m = options.altitude_per_horizontal * placements["prior_sigma_m"][rows]
        index = TERMS * rows + HEIGHT
        precisions = self._precisions(placements["state"][rows, HEIGHT] - altitudes_m, sigmas_m)
        self.information[index, index] += precisions
        return index, precisions, altitudes_m

    def _lags(self) -> _Block:
        options, placements = self._patch.options.priors, self._patch.placements
        index, mean_s = self._placement_index() + LAG, placements["usual_lag_s"]
        own = np.equal.outer(placements["link"], placements["link"]) + _SAME_LINK_SHARE * np.eye(len(index))
        if self._patch.true_clocks:
            return _Block(index, mean_s, [options.true_lag_sigma_s**2 * own])
        fields = np.array(
            [correlation(placements["prior_m"][:, :2], each) for each in options.lag_field_scales_m]
        )
        # No report shows a lag that all share, and the widest field would date every sound by a wild guess.
        centred = np.eye(len(index)) - 1 / len(index)
        fields[-1] = centred @ fields[-1] @ centred
        fields_s2 = np.tensordot(np.square(options.lag_field_sigmas_s), fields, 1)
        covariances = [own_s**2 * own + each for own_s, each in product(options.own_lag_sigmas_s, fields_s2)]
        misfits = np.log(np.divide(options.own_lag_sigmas_s, options.own_lag_share * self._patch.lag_sigma_s))
        shares = np.outer(
            softmax(-((misfits / options.own_lag_log_sigma) ** 2) / 2), options.lag_field_shares
        ).ravel()
        return _Block(index, mean_s, covariances, "lag", tuple(shares))

    def _air(self) -> Iterator[_Block]:
        if not (sounds := self._patch.sounds):
            return
        options, index = self._patch.options.priors, self._sound_index()
        weather, own = correlation(self._sound_states()[:, ORIGIN], options.weather_s), np.eye(len(sounds))
        speeds = self._patch.told_sigma_mps**2 + options.speed_swing_mps**2 * weather
        told_mps = np.array([sound.told_speed_mps for sound in sounds])
        yield _Block(index + SPEED, told_mps, [speeds + options.speed_sigma_mps**2 * own])
        times_s = self._sound_states()[:, ORIGIN]
        winds, shares = wind_priors(options, times_s, float(times_s.max()))
        unknowns = np.append(index + WIND_X, index + WIND_Y)
        winds = [block_diag(each, each) for each in winds]
        yield _Block(unknowns, np.zeros(len(unknowns)), winds, "wind", shares, options.wind_sharpness)
