"""Volleys in a town."""

from dataclasses import replace

from tests.support.locate.forest import blinded, forest, hear, numbered

_PLAIN = forest()
TOWN = replace(
    _PLAIN, noise=replace(_PLAIN.noise, echo_share=0.6, onset_sigma_s=3 * _PLAIN.noise.onset_sigma_s)
)
SHOT = 1  # as the reports' `sender`, which the locator does not read


def delayed(reports, delay_s):
    reports = reports.copy()
    reports["array_time_s"] += delay_s
    reports["received_s"] += delay_s
    return reports


def volley(rng, spot_m, time_s):
    """Three shots half a second apart. Each path has its own delay and its own echo."""
    path_s, echo_s, parts = rng.normal(0, 0.012, 14), rng.exponential(0.3, 14) + 0.04, []
    open_paths = rng.random(14) < 0.8
    for shot in range(3):
        direct = delayed(blinded(hear(TOWN, *spot_m, time_s + 0.5 * shot, count=14)), path_s)
        parts.append(delayed(direct, echo_s)[open_paths & (rng.random(14) < 0.7)])
        direct["sender"] = SHOT + shot
        parts.append(direct[open_paths & (rng.random(14) < 0.85)])
    return numbered(*parts)
