"""On a quiet site's first vague clocks, only a lone bang on the ground is located."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND, OTHER_KIND
from tests.support.locate.coincidences import NEW, QUIET, located
from tests.support.locate.forest import hear, numbered, play, sigmas2, standing
from tests.support.site.stage import GROVE, SPOTS_M
from tests.support.site.unplaced import thunder


@pytest.mark.parametrize(
    "times_s", [[60.0], [60.0, 61.3, 63.1], [60.0, 63.6, 68.5]], ids=["one", "a volley", "a bolt action"]
)
def test_shots_are_located_on_times_alone(times_s):
    assert located(NEW, *(hear(GROVE, *SPOTS_M[0], each, 20) for each in times_s)) == (len(times_s),) * 2


def test_a_shot_is_located_though_flat_arrays_all_hear_it_above_the_horizon():
    reports, rise_rad = hear(GROVE, *SPOTS_M[0], 60.0, 20), np.radians(22)
    reports["doa"][:, :2] *= np.cos(rise_rad) / np.linalg.norm(reports["doa"][:, :2], axis=1, keepdims=True)
    reports["doa"][:, 2] = np.sin(rise_rad)
    assert located(NEW, reports) == (1, 1)


def test_the_timers_by_which_arrays_report_a_saw_make_no_bang():
    reports = np.concatenate([hear(GROVE, *SPOTS_M[0], 60.0 + 2 * each, 16) for each in range(10)])
    phases_s = np.random.default_rng(1).uniform(0, 2, 49)[reports["array"]]
    reports["kind"] = CHAINSAW_KIND
    for column in ("array_time_s", "received_s"):
        reports[column] += phases_s
    assert located(NEW, reports) == (0, 0)


@pytest.mark.parametrize("is_flat", [False, True])
def test_thunder_is_not_put_on_the_ground(is_flat):
    reports = thunder(60.0, (2500.0, 1500.0, 2500.0))
    reports["kind"][::2] = OTHER_KIND
    if is_flat:
        reports["doa"][:, 2] = 0
        reports["doa"] /= np.linalg.norm(reports["doa"], axis=1, keepdims=True)
    assert located(NEW, reports) == (0, 0)


def test_a_loud_shot_is_located_though_many_hearers_call_it_something_else():
    reports = hear(GROVE, *SPOTS_M[2], 60.0, 45)
    reports["kind"][np.arange(45) % 5 > 2] = OTHER_KIND
    assert located(QUIET, reports) == (1, 1)


@pytest.mark.parametrize("calibration", [NEW, QUIET], ids=["new", "learned"])
def test_a_shot_that_fades_slowly_is_located_though_far_hearers_call_it_something_else(calibration):
    reports = hear(GROVE, 0.0, 0.0, 60.0, 49)
    reports = reports[np.arange(49) % 7 % 3 == 0]
    reports["kind"][-10:] = OTHER_KIND
    noise = replace(calibration.noise, half_range_m=0.75 * calibration.noise.half_range_m)
    assert located(replace(calibration, noise=noise), reports) == (1, 1)


def test_the_echo_from_a_rock_face_is_no_second_shot():
    face_m = GROVE.placements["position_m"][:, 0].max() + 60
    assert located(
        QUIET, hear(GROVE, face_m - 200, 50.0, 60.0, 16), hear(GROVE, face_m + 200, 50.0, 60.0, 9)
    ) == (1, 1)


def test_a_second_gun_among_the_arrays_is_located_though_it_fires_at_the_same_moment():
    assert located(QUIET, hear(GROVE, -150.0, 50.0, 60.0, 16), hear(GROVE, 300.0, 90.0, 60.0, 14)) == (2, 2)


def test_stray_reports_of_another_kind_do_not_hide_a_shot():
    rng, strays = np.random.default_rng(2), hear(GROVE, 0.0, 0.0, 60.0, 49)
    strays["kind"], strays["doa"] = OTHER_KIND, rng.permutation(strays["doa"])
    shifts_s = rng.uniform(-9, -1, len(strays))
    for column in ("array_time_s", "received_s"):
        strays[column] += shifts_s
    assert located(NEW, hear(GROVE, *SPOTS_M[0], 60.0, 20), strays) == (1, 1)


def drips(kind, num_each, span_s, seed):
    """Each array makes so many false reports."""
    rng, reports = np.random.default_rng(seed), np.repeat(hear(GROVE, 0.0, 0.0, 10.0, 49), num_each)
    reports["kind"], reports["doa"] = kind, rng.permutation(reports["doa"])
    shifts_s = rng.uniform(0, span_s, len(reports))
    for column in ("array_time_s", "received_s"):
        reports[column] += shifts_s
    return reports


@pytest.mark.parametrize("seed", range(12))
def test_light_noise_makes_no_bang_though_the_map_expects_calm(seed):
    assert not len(associate(numbered(drips(OTHER_KIND, 30, 1800, seed)), NEW, np.ones(49, bool)).sounds)


@pytest.mark.parametrize("num_each", [2, 5, 12])
def test_the_first_seconds_of_a_noise_make_no_bang(num_each):
    for seed in range(15):
        reports = drips(OTHER_KIND, num_each, 40, seed)
        reports = numbered(reports[reports["received_s"] < reports["received_s"].min() + 16])
        assert not any(each.fix for each in play(Locator(NEW), reports))
        assert not len(associate(reports, NEW, np.ones(49, bool)).sounds)


def test_a_bang_that_is_no_shot_is_located_among_its_echoes():
    num_located = 0
    for rng in map(np.random.default_rng, range(20)):
        bang = hear(GROVE, *rng.uniform(-600, 600, 2), 60.0, 14)
        bang["kind"], echoes = OTHER_KIND, bang.copy()
        echoes["kind"], echoes["doa"] = OTHER_KIND, rng.permutation(echoes["doa"])
        later_s = 0.05 + rng.exponential(0.35, len(echoes))
        for column in ("array_time_s", "received_s"):
            echoes[column] += later_s
        num_located += bool(standing(play(Locator(NEW), numbered(bang, echoes))))
    assert num_located >= 19


def test_a_shot_is_located_in_light_noise_that_detectors_call_shots():
    assert located(NEW, drips(GUNSHOT_KIND, 4, 80, 3), hear(GROVE, *SPOTS_M[0], 60.0, 20)) == (1, 1)


def test_a_saw_whose_timers_fit_a_bang_has_the_ellipse_of_its_bearings():
    """The directions are the saw's, and the timers happen to fit a place 70 m from it."""
    young = replace(NEW, placements=NEW.placements.copy())
    young.placements["heading_sigma_rad"] = 0.2
    x_m, y_m = SPOTS_M[0]
    toward, timed = (np.sort(hear(GROVE, x_m + each, y_m, 60.0, 49), order="array") for each in (0, 70))
    timed["kind"], timed["doa"] = CHAINSAW_KIND, toward["doa"]
    reports = numbered(timed[np.argsort(toward["received_s"])[:10]])
    (line,) = standing(play(Locator(young), reports))
    assert sigmas2(line, x_m, y_m) < 5.99
