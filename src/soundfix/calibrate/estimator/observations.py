"""A patch's candidates as one table of observations, linearised about a state.

The state holds the placements, then the sounds, and then the clocks' terms. A *pair* is one sound at one
array. At most one candidate of a pair has any weight.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator import clock_errors
from soundfix.calibrate.estimator.belief import AZIMUTH, CANDIDATE, ELEVATION, TERMS, TIME, Belief
from soundfix.calibrate.estimator.laws import USUAL_SPEED_MPS, azimuth_variance, wrapped
from soundfix.calibrate.estimator.prediction import predict
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled
from soundfix.model.measurement import Sensing
from soundfix.model.report import GUNSHOT_KIND
from soundfix.model.tables import joined


class Linearised(NamedTuple):
    """Each field has a row for each observation, and three columns for what a report measures."""

    residuals: Floats
    """Reports less predictions; 0 where nothing was measured."""
    slopes: Floats
    """Of the predictions, by the unknowns that `Observations.index` names."""
    noise: Floats
    range_m: Floats


class Observations:
    """One row for each candidate whose array has a placement in the patch."""

    def __init__(self, patch: Belief, receipts: Receipts) -> None:
        self._patch, sounds, no_rows = patch, patch.sounds, np.zeros(0, np.int64)
        self._all = joined(np.zeros(0, CANDIDATE), *(sound.candidates for sound in sounds))
        sound = np.repeat(np.arange(len(sounds)), [len(each.candidates) for each in sounds]).astype(np.int64)
        errors = clock_errors.date(self._all, sound, receipts, patch.options.priors)
        rows = (patch.rows_at(each.candidates["array"], each.time_s) for each in sounds)
        placement = np.concatenate([no_rows, *rows])
        self._is_placed = placed = placement != NO_ROW
        self.candidates, self.sound, self.placement = self._all[placed], sound[placed], placement[placed]
        self.pair = np.unique(self.sound * len(patch.placements) + self.placement, return_inverse=True)[1]
        blurs_s = patch.options.reports.blur_sigma_s * np.array(
            [each.kind != GUNSHOT_KIND for each in sounds]
        )
        self.clock_slopes = errors.slopes[placed]
        self._added_noise_s2 = errors.noise_s2[placed] + blurs_s[self.sound] ** 2
        clocks, clock = np.unique(errors.clock[placed], return_inverse=True)
        terms, num_blocks = errors.slopes.shape[1], len(patch.placements) + len(sounds)
        self.num_clock_terms = terms * len(clocks)
        self.index = np.hstack(
            [
                TERMS * self.placement[:, None] + np.arange(TERMS),
                TERMS * (len(patch.placements) + self.sound[:, None]) + np.arange(TERMS),
                TERMS * num_blocks + terms * clock[:, None] + np.arange(terms),
            ]
        )
        own = self.candidates
        self.values = np.column_stack(
            [own["array_time_s"] - own["lead_s"], own["azimuth_rad"], own["elevation_rad"]]
        )
        self.is_measured = ~np.isnan(self.values)
        self.is_measured[:, ELEVATION] &= patch.placements["sensing"][self.placement] == Sensing.FULL
        self.values[~self.is_measured] = 0.0
        own["weight"] *= self.is_measured

    def linearised(self, state: Floats) -> Linearised:
        found = predict(state[self.index[:, :TERMS]], state[self.index[:, TERMS : 2 * TERMS]])
        by_clock = np.zeros((len(self.index), 3, self.clock_slopes.shape[1]))
        by_clock[:, TIME] = self.clock_slopes
        residuals = self.values - found.values
        residuals[:, TIME] -= np.vecdot(self.clock_slopes, state[self.index[:, 2 * TERMS :]])
        residuals[:, AZIMUTH] = wrapped(residuals[:, AZIMUTH])
        slopes = np.concatenate([found.by_placement, found.by_sound, by_clock], axis=2)
        noise = report_noise(self._patch, found.range_m, self.candidates["count"], self.values[:, ELEVATION])
        noise[:, TIME] += self._added_noise_s2
        return Linearised(residuals * self.is_measured, slopes, noise, found.range_m)

    def add_to(self, information: Floats, gradient: Floats, linearised: Linearised) -> None:
        """Add the weighted observations to the normal equations."""
        weights = np.ascontiguousarray(self.candidates["weight"])
        _accumulate(self.index, linearised.slopes, linearised.residuals, weights, information, gradient)

    def predicted_covariances(self, covariance: Floats, slopes: Floats) -> Floats:
        """Return (n, 3, 3): the covariance of each observation's prediction."""
        return np.asarray(slopes @ covariance[self.index[:, :, None], self.index[:, None]] @ slopes.mT)

    def are_taken(self) -> Mask:
        """Return the candidates whose first report is surer to be another sound's."""
        own, is_taken = self.candidates, np.zeros(len(self.candidates), bool)
        direct = np.flatnonzero(own["chance"] > 0.5)
        direct = direct[np.argsort(-own["chance"][direct], kind="stable")]
        holder, shot = np.nonzero(own["shot_ids"][direct] != NO_ROW)
        ids, first = np.unique(own["shot_ids"][direct[holder], shot], return_index=True)
        if len(ids):
            at = np.searchsorted(ids, own["id"]).clip(max=len(ids) - 1)
            is_taken = (ids[at] == own["id"]) & (self.sound[direct[holder[first]]][at] != self.sound)
        return is_taken

    def store(self) -> None:
        """Give the sounds their candidates back, with the new leads, chances and weights."""
        self._all[self._is_placed], first = self.candidates, 0
        for sound in self._patch.sounds:
            sound.candidates = self._all[first : (first := first + len(sound.candidates))].copy()


def report_noise(belief: Belief, range_m: Floats, count: Ints, elevation_rad: Floats) -> Floats:
    """Return (n, 3) variances of direct reports, each of which is the median of `count` shots'."""
    laws, learned = belief.options.reports, belief.learned
    near, steady = laws.near_variance_share, laws.steady_variance_share
    by_range = np.minimum(near + (1 - near) * (range_m / learned.half_range_m) ** 2, laws.most_variance_share)
    direction = learned.azimuth_sigma_rad**2 * by_range * (steady + (1 - steady) / count)
    direction += laws.least_direction_sigma_rad**2
    path_s2 = laws.path_wind_share**2 * belief.wind_variance_mps2() * (range_m / USUAL_SPEED_MPS**2) ** 2
    return np.column_stack(
        [
            learned.onset_sigma_s**2 + path_s2,
            azimuth_variance(direction, elevation_rad),
            laws.elevation_variance_ratio * direction,
        ]
    )


@compiled
def _accumulate(
    index: Ints, slopes: Floats, residuals: Floats, weights: Floats, information: Floats, gradient: Floats
) -> None:
    for row in range(len(index)):
        for part in range(3):
            if weights[row, part] == 0:
                continue
            for one in range(index.shape[1]):
                weighted = weights[row, part] * slopes[row, part, one]
                gradient[index[row, one]] += weighted * residuals[row, part]
                for other in range(index.shape[1]):
                    information[index[row, one], index[row, other]] += weighted * slopes[row, part, other]
