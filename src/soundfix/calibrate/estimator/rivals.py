"""Weighs a bang on the ground against what else fits a point: thunder, engines, birds and retriggers."""

import math

import numpy as np
from scipy.special import betaln

from soundfix.calibrate.estimator.belief import Belief, Sound
from soundfix.calibrate.estimator.bursts import find_burst
from soundfix.calibrate.estimator.detections import Window
from soundfix.calibrate.estimator.laws import heavy_tailed
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.measurement import Sensing
from soundfix.model.report import GUNSHOT_KIND
from soundfix.model.tables import joined


def is_no_bang(sound: Sound, window: Window, belief: Belief) -> bool:
    """Return whether a sound that fits its window is likelier to be something else. Note any thunder.

    A map loses little by passing over a doubtful sound, and much by learning from thunder.
    """
    if sound.noted_m is not None:
        return False
    options, rows = belief.options.rivals, window.rows
    burst, arrays_m = (
        find_burst(window, sound.place_m, belief.options.groups),
        belief.placements["state"][:, :2],
    )
    is_outside = (
        np.linalg.norm(arrays_m - sound.place_m, axis=1).min() > belief.options.association.among_arrays_m
    )
    share = burst.share_of(sound) if burst else math.nan
    if sound.kind != GUNSHOT_KIND and (is_outside or not share >= options.other_kind_share):
        return True
    loudness = sum(
        sound.half_range_m > each * belief.learned.half_range_m for each in options.loud_half_ranges
    )
    # Guns differ. One among the arrays is heard level, on time and as a shot by nearly all, unlike thunder.
    heard = rows[np.isin(rows["id"], sound.direct["id"])]
    is_plain = np.sum(heard["kind"] == GUNSHOT_KIND) >= options.plain_share * len(np.unique(rows["array"]))
    if is_plain and not is_outside and np.mean(heard["elevation_rad"] > options.elevation_sigma_rad) < 1 / 4:
        loudness *= abs(sound.time_s - belief.learned.thunder_s) < options.storm_s
    signs = int(is_outside) + loudness + int(share < options.least_share)
    # The direct reports were chosen partly for their labels, so the other hearers' count too.
    others = burst.onsets[~np.isin(burst.onsets["array"], sound.direct["array"])] if burst else rows[:0]
    reports = joined(heard, others[: len(others) * (signs > 0)])
    is_rival = rival_log_odds(sound.kind, sound.time_s, reports, belief) + options.sign_log_odds * signs > 0
    if is_rival and loudness:
        belief.learned.thunder_s = sound.time_s
    return is_rival


def rival_log_odds(kind: int, time_s: float, reports: Table, belief: Belief) -> float:
    """Return the odds that a sound's reports are of no bang, however well they fit. Note any thunder."""
    options, count = belief.options.rivals, len(reports)
    right = int((reports["kind"] == kind).sum())
    others, bangs = (
        betaln(hits + right, misses + count - right) - betaln(hits, misses)
        for hits, misses in (options.labels_of_others, options.labels_of_bangs)
    )
    aloft = _aloft_log_odds(time_s, reports, belief)
    is_storm = abs(time_s - belief.learned.thunder_s) < options.storm_s
    if aloft > options.thunder_log_odds and count >= options.thunder_hearers:
        belief.learned.thunder_s = time_s
    of_sounds, of_retriggers = options.retrigger_shares
    again = int(np.isfinite(reports["follows_s"]).sum())
    retriggers = again * math.log(of_retriggers / of_sounds)
    retriggers += (count - again) * math.log((1 - of_retriggers) / (1 - of_sounds))
    foreign = others - bangs + aloft + options.storm_log_odds * is_storm
    return options.log_odds + float(np.logaddexp(foreign, retriggers))


def _aloft_log_odds(time_s: float, reports: Table, belief: Belief) -> float:
    """Half of the rivals are overhead. Arrays that fold their elevations cannot show that."""
    options, rows = belief.options.rivals, belief.rows_at(reports["array"], time_s)
    is_full = (rows != NO_ROW) & (belief.placements["sensing"][rows] == Sensing.FULL)
    elevations_rad = reports["elevation_rad"][is_full & ~np.isnan(reports["elevation_rad"])]
    if not len(elevations_rad):
        return 0.0
    is_steep = 1 - belief.learned.shares.get("ground", belief.options.priors.ground_shares)[0]
    variance = options.level_sigma_rad**2 + is_steep * options.steep_sigma_rad**2
    variance += options.elevation_sigma_rad**2 / len(elevations_rad)
    mean_rad = float(elevations_rad.mean())
    return math.log((1 + (mean_rad > 0) / (heavy_tailed(mean_rad, variance) + 1e-300)) / 2)
