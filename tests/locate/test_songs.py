"""The ellipses of birds' songs hold even before any chorus shows, and loud sounds do not pay for it."""

from dataclasses import replace

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.locate.clutter.clutter_features import is_surging
from soundfix.locate.clutter.singers import chorus
from soundfix.locate.locator import Locator
from soundfix.model.location import SIGMAS_95
from soundfix.model.noise import RANGE_KNOTS
from soundfix.model.report import REPORT
from soundfix.simulator.truth import make_world, true_calibration
from tests.support.locate.forest import GUNSHOT, START_S, blinded, forest, hear, numbered, play, sigmas2

SONG_HALF_RANGE_M, USUAL_HALF_RANGE_M = 200.0, 650.0


def level_db(relative_range):
    return 42 - 20 * np.log10(relative_range + 0.05) + 12 * (1 - relative_range)


def site_with_levels():
    site = forest(side=9)
    mean, sigma = site.noise.cue_mean.copy(), site.noise.cue_sigma.copy()
    mean[1], sigma[1] = [*level_db(RANGE_KNOTS), 48], 6
    return replace(site, noise=replace(site.noise, cue_mean=mean, cue_sigma=sigma))


SITE = site_with_levels()


def sound(place_m, rng, half_range_m, onset_sigma_s, count=3):
    reports = hear(SITE, *place_m, count=count)
    range_m = np.linalg.norm(SITE.placements["position_m"][reports["array"], :2] - place_m, axis=1)
    reports["level_db"] = level_db(range_m / half_range_m) + rng.normal(0, 3, count)
    reports["array_time_s"] += rng.normal(0, onset_sigma_s, count)
    reports["doa"] = Rotation.from_rotvec(rng.normal(0, np.radians(3), (count, 3))).apply(reports["doa"])
    return reports


def lines_and_places(make, count):
    """Each line with a fix, and where its sound was made. Each sound is the first that its locator hears."""
    rng = np.random.default_rng(0)
    return [
        (line, place_m)
        for place_m in rng.uniform(-800, 800, (count, 2))
        for line in play(Locator(SITE), numbered(make(place_m, rng)))
        if line.fix
    ]


def missed_share(lines):
    return np.mean([sigmas2(line, *place_m) > SIGMAS_95**2 for line, place_m in lines])


def song(place_m, rng):
    return sound(place_m, rng, SONG_HALF_RANGE_M, 0.04)


def test_the_ellipses_of_lone_songs_hold():
    lines = lines_and_places(song, 400)
    assert len(lines) > 100
    assert missed_share(lines) <= 0.02


def test_the_ellipse_of_a_song_s_two_reports_and_a_stranger_holds_the_song():
    def with_stranger(place_m, rng):
        """The stranger fits a place 80 m from the song, as far as the song's own reports let it."""
        pair = song(place_m, rng)[:2]
        turn_rad = rng.uniform(0, 2 * np.pi)
        decoy_m = place_m + 80 * np.array([np.cos(turn_rad), np.sin(turn_rad)])
        decoy = sound(decoy_m, rng, USUAL_HALF_RANGE_M, 0.04, count=5)
        return np.concatenate([pair, decoy[~np.isin(decoy["array"], pair["array"])][:1]])

    lines = lines_and_places(with_stranger, 600)
    assert len(lines) > 50
    assert missed_share(lines) <= 0.1


def test_a_loud_sound_s_first_ellipse_is_far_shorter_than_a_song_s():
    def semi_major_m(lines):
        squares = np.array([line.fix.covariance_m2 for line, _ in lines])[:, [[0, 1], [1, 2]]]
        return SIGMAS_95 * np.median(np.linalg.eigvalsh(squares)[:, 1]) ** 0.5

    shots = lines_and_places(lambda *where: sound(*where, USUAL_HALF_RANGE_M, 0.003), 100)
    assert len(shots) >= 95
    assert missed_share(shots) <= 0.05
    assert semi_major_m(shots) < 0.4 * semi_major_m(lines_and_places(song, 100))


def test_a_busy_forest_s_sounds_are_not_widened_for_songs_once_several_arrays_have_heard_them():
    world = make_world("fernmoor", 13, num_arrays=200, duration_s=60)
    lines = [line for line in play(Locator(true_calibration(world)), world.reports) if line.fix]
    counts = np.array([len(line.report_ids) for line in lines])
    spreads_m2 = np.array([line.fix.covariance_m2[0] + line.fix.covariance_m2[2] for line in lines])
    weighed, unweighed = (spreads_m2[np.isin(counts, each)] for each in ([7, 8], [9, 10]))
    assert min(len(weighed), len(unweighed)) > 100
    assert np.median(weighed) < 2 * np.median(unweighed)


def test_reports_with_no_direction_have_no_ray_to_follow():
    (line,) = play(Locator(SITE), blinded(hear(SITE, 100, -70, count=6)))[-1:]
    assert np.isfinite(line.fix.covariance_m2).all()
    assert sigmas2(line, 100, -70) < 1


def test_a_chorus_that_the_calibration_takes_for_usual_clutter_stays_a_chorus():
    def perches(from_s, until_s, seed):
        """Each array hears a bird of its own, about every 4 s."""
        rng, arrays = np.random.default_rng(seed), np.repeat(np.arange(81), (until_s - from_s) // 4)
        reports, onset_s = np.zeros(len(arrays), REPORT), START_S + rng.uniform(from_s, until_s, len(arrays))
        reports["array"], reports["kind"], reports["reliability"] = arrays, GUNSHOT, 0.9
        reports["array_time_s"], reports["received_s"] = (
            onset_s + SITE.clocks["offset_s"][arrays],
            onset_s + 0.2,
        )
        reports["doa"][:, 0], reports["level_db"] = 1, 48
        return numbered(reports)

    def chorus_after(clutter_hz, from_s, until_s, singing):
        locator.recalibrate(replace(SITE, noise=replace(SITE.noise, clutter_hz=clutter_hz)))
        reports = perches(from_s, until_s, from_s)[:: 1 if singing else 20]
        locator.step(reports, START_S + until_s)
        scene, memory = locator._scene, locator._memory
        track = memory.drafts[0]
        track["count"], track["members"][0] = 1, memory.scratch["last_heard"]
        return is_surging(scene, memory.scratch), chorus(scene, memory, track)

    locator = Locator(SITE)
    assert chorus_after(0.05, 0, 80, singing=True) == (True, 1)
    assert chorus_after(0.3, 80, 200, singing=True) == (False, 1)
    assert chorus_after(0.05, 200, 320, singing=False) == (False, 0)
