"""Aircraft and lightning give no wrong place on the ground, and hide no shot."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from soundfix.model.location import SIGMAS_95
from soundfix.model.report import OTHER_KIND
from tests.support.locate.forest import (
    SPEED_MPS,
    START_S,
    changed,
    drone,
    error_m,
    hear,
    numbered,
    play,
    sigmas2,
    standing,
)
from tests.support.locate.sky import SITE, strays
from tests.support.open_bugs import open_bug

# Onsets that are this unsure let chance reports fit a place more often.
BLURRED = replace(SITE, noise=replace(SITE.noise, onset_sigma_s=10 * SITE.noise.onset_sigma_s))
HELICOPTER = 7  # as the reports' `sender`, which the locator does not read


def helicopter(seed, y_m=100.0, x_m=-3200.0, until_s=130):
    start_m = np.array([x_m, y_m, 250.0])
    reports = drone(
        SITE, start_m, 0, until_s, velocity_mps=(45, 0), half_range_m=2000, seed=seed, kind=OTHER_KIND
    )
    reports["sender"] = HELICOPTER
    return reports


def lines_of_helicopter(reports, site=SITE):
    """Every line, retracted or not, that the helicopter gave most of the reports of."""
    lines = [each for each in play(Locator(site), reports) if each.fix]
    return [each for each in lines if np.mean(reports["sender"][each.report_ids] == HELICOPTER) > 0.5]


def among_strays(seed, x_m=-3200.0, until_s=130):
    """Return a helicopter's reports, with errors, echoes and strays, and the y at which it flies."""
    rng = np.random.default_rng(seed)
    reports = helicopter(seed, y_m := rng.uniform(-2500, 2500), x_m, until_s)
    echoed = rng.random(len(reports)) < 0.15
    doa = reports["doa"] + rng.normal(0, 0.06, (len(reports), 3))
    doa[echoed] += rng.normal(0, [1, 1, 0.1], (echoed.sum(), 3))
    reports["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    return numbered(reports, strays(rng, until_s, 0.05)), y_m


def test_a_helicopter_among_strays_never_gets_a_line():
    for seed in range(30):
        assert lines_of_helicopter(among_strays(seed)[0], BLURRED) == [], seed


def test_none_of_200_more_helicopters_gets_a_line_as_it_comes_into_hearing():
    for seed in range(30, 230):
        assert lines_of_helicopter(among_strays(seed, until_s=70)[0], BLURRED) == [], seed


def test_a_helicopter_that_comes_into_hearing_never_passes_for_a_vehicle():
    assert lines_of_helicopter(among_strays(479, until_s=70)[0], BLURRED) == []


def num_far_off_in_200_starts():
    far_off = 0
    for seed in range(30, 230):
        reports, y_m = among_strays(seed, -900.0, 25)
        for line in lines_of_helicopter(numbered(reports[reports["received_s"] > START_S + 12]), BLURRED):
            place_m = -900 + 45 * (line.time_s - START_S), y_m
            far_off += error_m(line, *place_m) > 500 and sigmas2(line, *place_m) > SIGMAS_95**2
    return far_off


def test_a_locator_that_starts_under_a_helicopter_never_puts_it_far_off():
    assert num_far_off_in_200_starts() == 0


@pytest.mark.parametrize("seed", range(4))
def test_a_motorbike_does_not_take_the_reports_of_a_helicopter_that_flies_over_it(seed):
    bike = drone(SITE, np.array([0.0, -420, 0]), 0, 120, velocity_mps=(0, 6), seed=seed + 50, kind=OTHER_KIND)
    assert lines_of_helicopter(numbered(bike, helicopter(seed, y_m=6.0))) == []


def test_shots_under_a_helicopter_are_published_at_once():
    spots_m, times_s = np.random.default_rng(0).uniform(-800, 800, (10, 2)), 30.0 + 8 * np.arange(10)
    shots = [hear(SITE, *spot_m, time_s) for spot_m, time_s in zip(spots_m, times_s, strict=True)]
    proposals = play(Locator(SITE), numbered(helicopter(0), *shots))
    assert len(standing(proposals)) == len(shots)
    for sound, shot, spot_m in zip(standing(proposals), shots, spots_m, strict=True):
        assert error_m(sound, *spot_m) < 5
        assert (
            next(each for each in proposals if each.track == sound.track).decided_s <= shot["received_s"][3]
        )


def with_levels(site):
    """The site, knowing that its sounds have a level of 60 ± 5 dB."""
    cue_sigma = site.noise.cue_sigma.copy()
    cue_sigma[1] = 5.0
    return replace(site, noise=replace(site.noise, cue_sigma=cue_sigma))


def test_the_ellipse_of_a_stroke_holds_its_channel_and_a_shot_keeps_its_own():
    # Each array hears the nearest part of a channel that winds round a place, and so points at that place.
    site, radius_m = with_levels(SITE), 30.0
    stroke = hear(site, 0, 40, -radius_m / SPEED_MPS, count=16)
    stroke["level_db"] = 80
    lines = [each for each in play(Locator(site), stroke) if each.fix]
    assert lines
    assert all(sigmas2(line, radius_m, 40) < SIGMAS_95**2 for line in lines)

    shot = hear(site, 0, 40, count=16)
    shot["level_db"] = 66
    (line,) = standing(play(Locator(site), shot))
    assert SIGMAS_95 * np.sqrt(max(line.fix.covariance_m2)) < 15


@pytest.mark.parametrize("y_m", [-600, -200, 200, 600])
def test_the_ellipse_of_three_parallel_rays_holds_a_loud_source_farther_along_them(y_m):
    # The bends of a channel can make three arrays agree on a place that is 400 m short of it, and aside.
    reports = hear(SITE, -1900, y_m, count=3)
    (line,) = standing(play(Locator(SITE), reports))
    seen_m = np.array([-1900, y_m]) - SITE.placements["position_m"][reports["array"], :2].mean(axis=0)
    x, y = seen_m / np.linalg.norm(seen_m)
    assert sigmas2(line, -1900 + 400 * x - 70 * y, y_m + 400 * y + 70 * x) < SIGMAS_95**2


def test_a_shot_just_outside_the_site_keeps_a_small_ellipse():
    (line,) = standing(play(Locator(SITE), hear(SITE, -1250, 0, count=5)))
    assert SIGMAS_95 * np.sqrt(max(line.fix.covariance_m2)) < 30


def test_a_bang_far_louder_than_a_shot_waits_for_a_fifth_report_but_not_for_ever():
    site = with_levels(SITE)
    for count in (12, 4):
        blast = hear(site, -1200, 40, count=count)
        blast["level_db"] = 80
        first = play(Locator(site), blast)[0]
        assert len(first.report_ids) >= min(count, 5)
    # Each of so few reports may be from another bend of a channel.
    assert sigmas2(first, -1200, 290) < SIGMAS_95**2


def timed(reports, duration_s):
    reports["duration_s"] = duration_s
    return reports


def after_shots(site, *parts):
    """The lines of these reports, on a site whose shots have lasted 0.15 s. They must come after 60 s."""
    spots_m = np.random.default_rng(0).uniform(-800, 800, (12, 2))
    shots = [timed(hear(site, *spot_m, 4.0 * shot), 0.15) for shot, spot_m in enumerate(spots_m)]
    proposals = play(Locator(site), numbered(*shots, *parts))
    return [each for each in proposals if each.fix and each.time_s > START_S + 59]


def test_a_bang_that_rolls_on_far_longer_than_a_shot_is_taken_for_a_stroke():
    lines = after_shots(SITE, timed(hear(SITE, 0, 40, 60.0), 2.5))
    assert lines
    assert all(len(line.report_ids) >= 5 and sigmas2(line, 30, 40) < SIGMAS_95**2 for line in lines)

    lines = after_shots(SITE, timed(hear(SITE, 0, 40, 60.0), 0.3))
    assert len(lines[0].report_ids) == 3
    assert sigmas2(lines[-1], 30, 40) > SIGMAS_95**2


def test_a_stroke_with_no_levels_is_known_by_its_height_and_its_reliable_directions():
    cue_mean, cue_sigma = SITE.noise.cue_mean.copy(), SITE.noise.cue_sigma.copy()
    cue_mean[0], cue_sigma[0] = 0.7, 0.2
    site = replace(SITE, noise=replace(SITE.noise, cue_mean=cue_mean, cue_sigma=cue_sigma, evidence=1000))
    # To arrays that stand 25 m lower than their map says, a sound on the ground is that far up a channel.
    stroke = hear(changed(site, "placements", position_m=site.placements["position_m"] - [0, 0, 25]), 0, 40)
    (line,) = standing(play(Locator(site), stroke))
    assert sigmas2(line, 25, 40) < SIGMAS_95**2

    shot = hear(site, 0, 40)
    shot["reliability"] = 0.75
    (line,) = standing(play(Locator(site), shot))
    assert SIGMAS_95 * np.sqrt(max(line.fix.covariance_m2)) < 15


@open_bug("With no level, duration or height, a stroke is taken for a sound from one point")
def test_the_ellipse_of_a_stroke_on_the_ground_holds_its_channel_with_no_levels():
    lines = standing(play(Locator(SITE), hear(SITE, 0, 40, -30 / SPEED_MPS, count=16)))
    assert all(sigmas2(line, 30, 40) < SIGMAS_95**2 for line in lines)
