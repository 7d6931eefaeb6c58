"""Weighs a bang on the ground against what else fits a point: thunder, engines, birds and retriggers."""

import math

import numpy as np
from scipy.special import betaln

from soundfix.calibrate.estimator.belief import Belief, Sound
from soundfix.calibrate.estimator.laws import heavy_tailed
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.measurement import Sensing


def rival_log_odds(sound: Sound, reports: Table, belief: Belief) -> float:
    """Return the odds that a sound's reports are of no bang, however well they fit. Note any thunder."""
    options, count = belief.options.rivals, len(reports)
    right = int((reports["kind"] == sound.kind).sum())
    others, bangs = (
        betaln(hits + right, misses + count - right) - betaln(hits, misses)
        for hits, misses in (options.labels_of_others, options.labels_of_bangs)
    )
    aloft = _aloft_log_odds(sound, reports, belief)
    is_storm = abs(sound.time_s - belief.learned.thunder_s) < options.storm_s
    if aloft > options.thunder_log_odds and count >= options.thunder_hearers:
        belief.learned.thunder_s = sound.time_s
    of_sounds, of_retriggers = options.retrigger_shares
    again = int(np.isfinite(reports["follows_s"]).sum())
    retriggers = again * math.log(of_retriggers / of_sounds)
    retriggers += (count - again) * math.log((1 - of_retriggers) / (1 - of_sounds))
    foreign = others - bangs + aloft + options.storm_log_odds * is_storm
    return options.log_odds + float(np.logaddexp(foreign, retriggers))


def _aloft_log_odds(sound: Sound, reports: Table, belief: Belief) -> float:
    """Half of the rivals are overhead. Arrays that fold their elevations cannot show that."""
    options, rows = belief.options.rivals, belief.rows_at(reports["array"], sound.time_s)
    is_full = (rows != NO_ROW) & (belief.placements["sensing"][rows] == Sensing.FULL)
    elevations_rad = reports["elevation_rad"][is_full & ~np.isnan(reports["elevation_rad"])]
    if not len(elevations_rad):
        return 0.0
    is_steep = 1 - belief.learned.shares.get("ground", belief.options.priors.ground_shares)[0]
    variance = options.level_sigma_rad**2 + is_steep * options.steep_sigma_rad**2
    variance += options.elevation_sigma_rad**2 / len(elevations_rad)
    mean_rad = float(elevations_rad.mean())
    return math.log((1 + (mean_rad > 0) / (heavy_tailed(mean_rad, variance) + 1e-300)) / 2)
