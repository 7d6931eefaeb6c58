"""Shots in quick succession: among echoes and with no directions, or with vague clocks."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from soundfix.locate.proposal import Sort
from soundfix.model.location import SIGMAS_95, Ellipse
from tests.support.locate.forest import (
    CHAINSAW,
    GUNSHOT,
    blinded,
    changed,
    drone,
    error_m,
    hear,
    numbered,
    play,
    sigmas2,
    standing,
)
from tests.support.locate.volleys import _PLAIN, SHOT, TOWN, volley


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


def test_the_ellipses_of_a_first_volley_hold_it_among_echoes():
    missed = []
    for seed in range(300):
        rng = np.random.default_rng(seed)
        spot_m = rng.uniform(-800, 800, 2)
        lines = standing(play(Locator(TOWN), volley(rng, spot_m, 0.0)))
        missed += [sigmas2(line, *spot_m) > SIGMAS_95**2 for line in lines]
    assert len(missed) > 0.95 * 3 * 300 and np.mean(missed) < 0.03


def test_a_shot_with_no_echo_is_not_widened_for_any():
    majors_m = []
    for spot_m in np.random.default_rng(0).uniform(-600, 600, (20, 2)):
        (line,) = standing(play(Locator(TOWN), numbered(blinded(hear(TOWN, *spot_m, count=8)))))
        xx, xy, yy = line.fix.covariance_m2
        majors_m.append(SIGMAS_95 * np.linalg.eigvalsh([[xx, xy], [xy, yy]])[1] ** 0.5)
    assert max(majors_m) < 40


def after_a_silence(rng, sigma_s):
    """The forest as it truly is, and as it is known once a long quiet has let its clocks drift."""
    offsets_s = _PLAIN.clocks["offset_s"] + rng.normal(0, sigma_s, len(_PLAIN.clocks))
    quiet = replace(_PLAIN, noise=replace(_PLAIN.noise, clutter_hz=1e-4, sounds_hz_per_km2=1e-6))
    return changed(_PLAIN, "clocks", offset_s=offsets_s), changed(quiet, "clocks", offset_sigma_s=sigma_s)


def test_a_volley_that_is_heard_with_vague_clocks_is_no_running_source():
    rng, sorts = np.random.default_rng(0), []
    for _ in range(40):
        (true, known), spot_m = after_a_silence(rng, 0.4), rng.uniform(-600, 600, 2)
        shots = (hear(true, *spot_m, time_s) for time_s in rng.uniform(0.5, 2, 3).cumsum())
        sorts += [line.sort for line in standing(play(Locator(known), numbered(*shots)))]
    assert len(sorts) >= 0.97 * 3 * 40 and set(sorts) == {Sort.BANG}


@pytest.mark.parametrize("kind", [CHAINSAW, GUNSHOT])
def test_a_running_source_that_is_heard_with_vague_clocks_is_still_one(kind):
    true, known = after_a_silence(np.random.default_rng(0), 0.4)
    lines = standing(play(Locator(known), drone(true, np.array([100.0, 50.0, 0.0]), 0, 60, kind=kind)))
    assert len(lines) > 5 and all(line.sort == Sort.LASTING for line in lines)


def test_a_line_that_was_widened_for_echoes_is_revised_once_more_arrays_agree():
    majors_m = []
    for rng in map(np.random.default_rng, range(150)):
        reports = volley(rng, rng.uniform(-600, 600, 2), 0.0)
        for line in standing(play(Locator(TOWN), reports)):
            majors_m.append(Ellipse.from_covariance(*line.fix.covariance_m2).semi_major_m)
    assert np.quantile(majors_m, 0.75) < 40
