"""Takes one sound's reports out of the belief, and weighs every way of putting them back.

An array may give a direct report, an echo or a crack in its place, or nothing. The sum over all the ways is
the Bayes factor of the sound against clutter. Their mixture gives its place and its ellipse, since the
covariance of the best way alone is too small wherever another way fits nearly as well.
"""

import math

import numpy as np
from scipy.spatial.distance import cdist
from scipy.special import log_softmax, logsumexp

from soundfix.calibrate.estimator import beam
from soundfix.calibrate.estimator.belief import AZIMUTH, HEIGHT, TERMS, TIME, Belief, Sound
from soundfix.calibrate.estimator.cavities import MOST_LEVERAGE, Cavities
from soundfix.calibrate.estimator.gaussians import positive_part
from soundfix.calibrate.estimator.laws import SHARP_FADE, detection
from soundfix.calibrate.estimator.observations import Linearised, Observations
from soundfix.calibrate.estimator.options import EstimatorOptions
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import GUNSHOT_KIND

_TAKEN_LOG_GAIN = -50.0
_MOST_LOG_GAIN = 300.0
_MOST_CHANCE = 0.999
_GUIDING_FADE = 0.2  # The beam is guided by a vague law of detection, since loudness is summed out later.
_OUTSIDE_FADE = 0.25


class Association:
    """Works on one fit of a patch. `fit` has the residuals at `state`."""

    def __init__(
        self,
        patch: Belief,
        observations: Observations,
        fit: Linearised,
        cavities: Cavities,
        state: Floats,
        covariance: Floats,
    ) -> None:
        self._patch, self._observations, self._fit, self._cavities = patch, observations, fit, cavities
        self._state, self._covariance = state, covariance
        gains = observations.candidates["log_gain"].clip(max=_MOST_LOG_GAIN)
        self._log_gains = np.where(observations.are_taken(), _TAKEN_LOG_GAIN, gains)

    def weigh(self, number: int, effort: Effort) -> None:
        """Set the odds, the place and the loudness of the patch's sound, and its candidates' chances."""
        observations, sound, options = self._observations, self._patch.sounds[number], self._patch.options
        rows = np.flatnonzero(observations.sound == number)
        rows = rows[np.lexsort((observations.pair[rows], self._fit.range_m[rows]))]
        starts = np.append(np.flatnonzero(np.diff(observations.pair[rows], prepend=-1)), len(rows))
        if len(starts) - 1 < options.association.fewest_hearers:
            sound.log_odds, observations.candidates["chance"][rows] = -math.inf, 0.0
            return
        held = self._cavities.held[firsts := rows[starts[:-1]]]
        pairs = np.where(held != NO_ROW, held, firsts)
        covariance, shifts = self._without(pairs)
        pair = np.repeat(np.arange(len(pairs)), np.diff(starts))
        heard = detection(self._fit.range_m[pairs], sound.half_range_m, _GUIDING_FADE)
        indirect = np.add.reduceat(self._indirect_ratios(rows), starts[:-1])
        log_none = np.log(1 - heard + heard * indirect)
        log_direct = self._log_gains[rows] + np.log(options.reports.direct_share * heard[pair])
        has_azimuth, aimed_share = observations.is_measured[rows, AZIMUTH], options.reports.aimed_share
        log_aimed = np.where(has_azimuth, np.log(aimed_share * self._cavities.elevation_ratio[rows]), -np.inf)
        choices = beam.Choices(
            starts,
            self._fit.residuals[rows, :2] - shifts[:-2].reshape(-1, 2)[pair],
            options.association.noise_factor * self._fit.noise[rows, :2],
            log_direct + log_aimed,
            log_direct + has_azimuth * math.log(1 - aimed_share),
            log_none,
        )
        found = beam.search(
            covariance, choices, options.association.beam_width, options.association.beam_log_odds
        )

        effort.spend(Task.BEAM_STEP, found.num_steps)
        first = observations.index[pairs[0], TERMS]
        places_m = self._state[first : first + 2] + shifts[-2:] + found.shifts_m
        is_direct = found.rows != NO_ROW
        log_odds = found.log_odds - np.where(is_direct, np.log(heard), log_none).sum(axis=1)
        log_odds = log_odds + self._log_detections(
            sound, observations.placement[pairs], places_m, is_direct, indirect
        )
        total = float(logsumexp(log_odds))
        joint = np.exp(log_odds - total)
        chances = joint.sum(axis=0)
        sound.half_range_m = float(joint.sum(axis=1) @ options.reports.half_ranges_m)
        sound.log_odds = total + self._log_prior(sound)
        sound.place_m = chances @ places_m
        arms_m = places_m - sound.place_m
        sound.covariance_m2 = np.tensordot(chances, found.covariances_m2, 1) + chances * arms_m.T @ arms_m
        taken = np.bincount(found.rows.ravel() + 1, np.repeat(chances, len(pairs)), len(rows) + 1)[1:]
        observations.candidates["chance"][rows] = np.minimum(taken, _MOST_CHANCE)

    def _without(self, pairs: Ints) -> tuple[Floats, Floats]:
        """Return the covariance and the shift of the times, azimuths, x and y, with these pairs left out."""
        count = len(pairs)
        index, column = np.unique(self._observations.index[pairs], return_inverse=True)
        slopes, column = np.zeros((3 * count + 2, len(index))), column.reshape(count, -1)
        slopes[np.arange(3 * count).reshape(count, 3, 1), column[:, None]] = self._fit.slopes[pairs]
        slopes[[-2, -1], column[0, TERMS : TERMS + 2]] = 1.0
        covariance = slopes @ self._covariance[np.ix_(index, index)] @ slopes.T
        weights = MOST_LEVERAGE * np.append(self._cavities.held_weights[pairs], [0.0, 0.0])
        covariance = np.linalg.solve(np.eye(len(weights)) - covariance * weights, covariance)
        shifts = -covariance @ (weights * np.append(self._fit.residuals[pairs], [0.0, 0.0]))
        kept = np.append(np.flatnonzero(np.arange(3 * count) % 3 <= AZIMUTH), [-2, -1])
        return (covariance + covariance.T)[np.ix_(kept, kept)] / 2, shifts[kept]

    def _indirect_ratios(self, rows: Ints) -> Floats:
        """Return the likelihood of each as an echo or a crack with no direct report, over that as clutter."""
        laws = self._patch.options.reports
        widths_s = np.sqrt(laws.indirect_s**2 + self._cavities.variances[rows, TIME])
        lateness = self._cavities.residuals[rows, TIME] / widths_s
        shares = (1 - laws.direct_share) * np.where(lateness > 0, laws.echo_share, 1 - laws.echo_share)
        return np.asarray(shares * np.exp(self._log_gains[rows] - np.abs(lateness)) / widths_s)

    def _log_detections(
        self, sound: Sound, hearers: Ints, places_m: Floats, is_direct: Mask, indirect: Floats
    ) -> Floats:
        """Return (loudnesses, hypotheses): how likely it is that just these arrays reported, from there."""
        patch, laws, options = self._patch, self._patch.options.reports, self._patch.options.association
        silent = np.setdiff1d(patch.rows_at(sound.listening, sound.time_s), np.append(hearers, NO_ROW))
        arrays_m = patch.placements["state"][np.append(hearers, silent), :3]
        ranges_m = np.hypot(cdist(places_m, arrays_m[:, :2]), arrays_m[:, HEIGHT] - sound.state[HEIGHT])
        half_ranges_m = np.array(laws.half_ranges_m, float)
        heard = detection(ranges_m, half_ranges_m[:, None, None], SHARP_FADE)
        chances, own = 1 - heard, heard[..., : len(hearers)]
        chances[..., : len(hearers)] = np.where(is_direct, own, 1 - own + own * indirect)
        is_shot = sound.kind == GUNSHOT_KIND and sound.noted_m is None
        log_sigma = laws.half_range_log_sigma if is_shot else laws.other_half_range_log_sigma
        loudness = np.log(half_ranges_m / patch.learned.half_range_m) / log_sigma
        among = detection(ranges_m.min(axis=1), options.among_arrays_m, _OUTSIDE_FADE) + options.outside_share
        return np.asarray(
            np.log(chances).sum(axis=2) + log_softmax(-(loudness**2) / 2)[:, None] + np.log(among)
        )

    def _log_prior(self, sound: Sound) -> float:
        """Return the odds of such a sound, over the density of the Gaussian that stood for them."""
        options = self._patch.options
        sigma_m = options.priors.free_place_sigma_m if sound.noted_m is None else float(sound.noted_m[2])
        volume = math.tau**1.5 * sigma_m**2 * options.priors.free_time_sigma_s
        return sound.log_rate + math.log(volume) + options.volleys.shot_log_odds * (len(sound.gaps_s) - 1)


def ellipse_covariance_m2(sound: Sound, options: EstimatorOptions) -> Floats:
    """Return the covariance to state for a sound. A fit that has yet to settle adds how far it would move."""
    unsettled_m = sound.place_m - sound.state[:2]
    bend_m = np.trace(sound.covariance_m2) / options.association.bend_m
    # The margin grows with the ellipse, and what it stands for is never less than a detour.
    margin_m2 = (options.association.ellipse_margin**2 - 1) * sound.covariance_m2
    margin_m2 += positive_part(options.reports.detour_sigma_m**2 * np.eye(2) - margin_m2)
    stated_m2 = sound.covariance_m2 + margin_m2 + bend_m**2 * np.eye(2)
    return np.asarray(stated_m2 + np.outer(unsettled_m, unsettled_m))
