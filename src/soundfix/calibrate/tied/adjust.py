"""Fits the stations round some new evidence, the sounds that they have heard, and the laws of the site."""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.errors import reweigh
from soundfix.calibrate.tied.evidence import TIME, Evidence, Spreads
from soundfix.calibrate.tied.fit_jointly import fit_jointly, patches, seek_seam
from soundfix.calibrate.tied.fit_sounds import fit_sounds
from soundfix.calibrate.tied.fit_stations import fit_stations
from soundfix.calibrate.tied.headings import choose_headings
from soundfix.calibrate.tied.lags import choose_lags
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Ints
from soundfix.model.noise import Noise

_SWEEPS = 3  # Later sounds and every epoch go on from here, so the fit need not converge at once.
_NEW_SOUND_STEPS = 4
_JOINT_STEPS = 4
# One sound's hearers fit in so many patches. A busy site takes the others in turn, and more after a restart.
_MOST_PATCHES, _MOST_FIRST_PATCHES = 2, 16
_SETTLED_M = 20.0  # Over a shorter step the errors are nearly linear, so another would add little.
_LEAST_LAG_SIGMA_S = 0.005
_FIRST_LAGS = 0.5  # The first guess of the lags' sigma counts as so many arrays.
_AIR_SOUNDS = 60  # The air is that of so many of the newest sounds.
_FIRST_AIRS = 3.0  # The first guess of its sigmas counts as so many sounds.
_AIR_STEPS = 4
_FIRST_TIMES = 40.0  # The first guess of the timing noise counts as so many sightings.
_DOF = 4.0


def adjust(
    evidence: Evidence, receipts: Receipts, stations: Ints, new: Ints, compasses_rad: Floats, effort: Effort
) -> None:
    """Fit these stations and all their sounds. The `new` sounds have not been fitted yet."""
    seen, stations = evidence.seen, stations[evidence.stations["placed"][stations]]
    if not len(stations):
        return
    sounds = np.unique(seen["sound"][np.isin(seen["station"], stations)])
    fit_stations(evidence, receipts, stations)
    for _ in range(_NEW_SOUND_STEPS * bool(len(new))):
        reweigh(
            seen, np.flatnonzero(np.isin(seen["sound"], new) & evidence.stations["placed"][seen["station"]])
        )
        fit_sounds(evidence, new)
    for sweep in range(_SWEEPS):
        if sweep != 1:
            if len(sounds) and not receipts.true_clocks:
                choose_lags(evidence, stations)
                fit_stations(evidence, receipts, stations)
            choose_headings(evidence, stations, compasses_rad)
        reweigh(seen, fit_stations(evidence, receipts, stations))
        reweigh(seen, rows := fit_sounds(evidence, sounds))
        if not receipts.true_clocks:
            _learn_lags(evidence, receipts)
        effort.spend(Task.SOLVE_OBSERVATION, 4 * len(rows))
    most = _MOST_FIRST_PATCHES if len(new) == len(evidence.sounds) else _MOST_PATCHES
    for patch in patches(evidence.stations, np.intersect1d(stations, seen["station"]), most):
        _fit_patch(evidence, receipts, patch, effort)
    _learn_air(evidence)
    _learn_timing(evidence)


def _fit_patch(evidence: Evidence, receipts: Receipts, patch: Ints, effort: Effort) -> None:
    """Take joint steps until they are short, and judge the sightings again after each."""
    # The learned spread of the lags includes the field's, so it only bounds what is each station's own.
    lag_sigma_s = min(evidence.spreads.lag_sigma_s, receipts.first_lag_sigma_s)
    for _ in range(_JOINT_STEPS):
        moved_m = fit_jointly(evidence, patch, lag_sigma_s)
        rows = fit_stations(evidence, receipts, patch)
        reweigh(evidence.seen, fit_sounds(evidence, np.unique(evidence.seen["sound"][rows])))
        effort.spend(Task.SOLVE_OBSERVATION, 8 * len(rows) + len(patch) ** 2)
        if moved_m < _SETTLED_M:
            break
    seek_seam(evidence, patch, lag_sigma_s)


def _learn_lags(evidence: Evidence, receipts: Receipts) -> None:
    stations, before_s2 = evidence.stations[evidence.stations["placed"]], evidence.spreads.lag_sigma_s**2
    known = (1 - stations["lag_variance_s2"] / stations["lag_prior_s2"].clip(1e-12)).clip(0) * (
        stations["lag_prior_s2"] > 0
    )
    squares_s2 = stations["lag_s"] ** 2 * (_DOF + 1) / (_DOF + stations["lag_s"] ** 2 / before_s2)
    variance_s2 = (squares_s2.sum() + _FIRST_LAGS * receipts.first_lag_sigma_s**2) / (
        known.sum() + _FIRST_LAGS
    )
    evidence.spreads.lag_sigma_s = max(float(np.sqrt(variance_s2)), _LEAST_LAG_SIGMA_S)


def _learn_air(evidence: Evidence) -> None:
    """Learn the usual air and its spread, from each sound's air as its own sightings alone would give it."""
    sounds, spreads = evidence.sounds[-_AIR_SOUNDS:], evidence.spreads
    first_mps2 = np.square([evidence.told_sigma_mps, *Spreads().air_sigma_mps[1:]])
    precisions, spread_mps2 = sounds["air_precision"], first_mps2 / 2
    for _ in range(_AIR_STEPS):
        weights = precisions / (1 + precisions * spread_mps2)
        usual_mps2 = 1 / (weights.sum(axis=0) + 2 / first_mps2)
        usual_mps = (weights * sounds["air_seen_mps"]).sum(axis=0) * usual_mps2
        known = weights * spread_mps2
        squares_mps2 = np.square(known * (sounds["air_seen_mps"] - usual_mps)).sum(axis=0)
        spread_mps2 = (squares_mps2 + _FIRST_AIRS * first_mps2 / 2) / (known.sum(axis=0) + _FIRST_AIRS)
    spreads.air_mps, spreads.air_sigma_mps = usual_mps, np.sqrt(spread_mps2 + usual_mps2)


def _learn_timing(evidence: Evidence) -> None:
    """Scale the timing noise by one Fisher scoring step, from the direct sightings' surprises."""
    seen, noise = evidence.seen[evidence.seen["direct"] > 0.5], evidence.noise
    variances_s2 = (seen["noise"] + seen["station_variance"] + seen["sound_variance"])[:, TIME]
    squares, shares = seen["surprise"][:, TIME] ** 2 / variances_s2, seen["noise"][:, TIME] / variances_s2
    so_far = 2 * np.log(noise.path_sigma_s_per_m / Noise().path_sigma_s_per_m)
    score = shares @ ((_DOF + 1) * squares / (_DOF + squares) - 1) - _FIRST_TIMES * so_far
    factor = float(np.exp(np.clip(score / (shares @ shares + _FIRST_TIMES), -1, 1) / 2))
    evidence.noise = replace(
        noise,
        onset_sigma_s=factor * noise.onset_sigma_s,
        path_sigma_s_per_m=factor * noise.path_sigma_s_per_m,
    )
