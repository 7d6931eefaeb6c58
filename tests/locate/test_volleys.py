"""Shots in quick succession among echoes, heard by arrays that give no directions."""

from dataclasses import replace

import numpy as np

from soundfix.locate.locator import Locator

from .forest import blinded, error_m, forest, hear, numbered, play, standing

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


def test_echoes_seldom_draw_one_shot_of_a_volley_away_from_the_others():
    rng, locator, errors_m = np.random.default_rng(0), Locator(TOWN), []
    for number in range(150):
        spot_m = rng.uniform(-800, 800, 2)
        reports = volley(rng, spot_m, 40.0 * number)
        for line in standing(play(locator, reports)):
            by_shot = np.bincount(reports["sender"][line.report_ids], minlength=SHOT + 1)[SHOT:]
            if 2 * by_shot.max() > len(line.report_ids):
                errors_m.append(error_m(line, *spot_m))
    assert len(errors_m) > 0.95 * 3 * 150
    assert np.mean(np.array(errors_m) > 30) < 0.025
