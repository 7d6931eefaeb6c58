from dataclasses import fields, replace

import numpy as np
import pytest

from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.locate.batch import associate
from soundfix.model.noise import Noise
from tests.support.locate.forest import GUNSHOT, changed, forest, hear, numbered

SITE = changed(replace(forest(), noise=Noise()), "regions", air_time_s=forest().regions["air_time_s"] + 15)
CHAINSAW = 3
SIGMA_S = {GUNSHOT: 0.006, CHAINSAW: 0.03}
SIGMA_RAD = 0.04
POOR_ARRAY, BUSY_ARRAY = 24, 17


def recording(rng, count=400, duration_s=400):
    """Student-t noise of known scales. One array aims three times worse, and one reports twigs at 1 Hz."""
    parts = []
    for index, time_s in enumerate(rng.uniform(0, duration_s, count)):
        reports = hear(SITE, *rng.uniform(-600, 600, 2), time_s, count=14)
        reports["kind"] = kind = (GUNSHOT, CHAINSAW)[index % 2]
        reports["array_time_s"] += SIGMA_S[kind] * rng.standard_t(4, 14)
        sigma = np.where(reports["array"] == POOR_ARRAY, 3, 1) * SIGMA_RAD / np.sqrt(rng.chisquare(4, 14) / 4)
        reports["doa"] += sigma[:, None] * rng.normal(size=(14, 3))
        parts.append(reports)
    twigs = np.repeat(hear(SITE, *SITE.placements["position_m"][BUSY_ARRAY, :2] + 1, count=1), duration_s)
    twigs["array_time_s"] += rng.uniform(0, duration_s, len(twigs))
    twigs["doa"] = rng.normal(size=(len(twigs), 3))
    reports = numbered(*parts, twigs)
    reports["doa"] /= np.linalg.norm(reports["doa"], axis=1, keepdims=True)
    return reports


def learn(reports, calibration=SITE):
    return learn_noise(reports, associate(reports, calibration), calibration)


@pytest.fixture(scope="module")
def learned():
    rng, calibration = np.random.default_rng(0), SITE
    for _ in range(5):
        calibration = learn(recording(rng), calibration)
    return calibration


def test_each_kinds_timing_is_learned(learned):
    time_s, _, _ = learned.noise.sigmas(np.full(2, 0.9), np.array([GUNSHOT, CHAINSAW]), np.full(2, 300.0))
    assert time_s == pytest.approx(list(SIGMA_S.values()), rel=0.2)


def test_directions_are_learned_for_the_site_and_for_a_poor_array(learned):
    scales = learned.placements["direction_scale"]
    _, azimuth, elevation = learned.noise.sigmas(np.full(1, 0.9), np.array([GUNSHOT]), np.full(1, 300.0))
    assert np.median(scales) * np.array([*azimuth, *elevation]) == pytest.approx(SIGMA_RAD, rel=0.15)
    assert scales[POOR_ARRAY] / np.median(scales) == pytest.approx(3, rel=0.2)


def test_clutter_is_learned_for_each_array(learned):
    clutter_hz = learned.placements["clutter_hz"]
    assert clutter_hz[BUSY_ARRAY] == pytest.approx(1, rel=0.2)
    assert np.median(clutter_hz) < 0.02


def test_half_the_arrays_hear_a_sound_at_the_half_range(learned):
    assert learned.noise.half_range_m[GUNSHOT] == pytest.approx(270 * np.sqrt(14 / np.pi), rel=0.1)
    assert learned.noise.detection[2] > 0.9
    assert learned.noise.detection[6] < 0.05


def test_one_sound_moves_the_laws_little(learned):
    after = learn(hear(SITE, 0, 0), learned).noise
    for name in ("onset_sigma_s", "azimuth_sigma_rad", "half_range_m"):
        assert getattr(after, name) == pytest.approx(getattr(learned.noise, name), rel=0.1)
    assert all(np.isfinite(getattr(after, field.name)).all() for field in fields(Noise))


def test_a_few_sharp_sounds_with_a_wrong_label_do_not_sharpen_a_silent_kind(learned):
    rng, after = np.random.default_rng(1), learned
    for _ in range(3):
        parts = [hear(SITE, *rng.uniform(-600, 600, 2), time_s, count=14) for time_s in range(0, 400, 2)]
        for index, reports in enumerate(parts):
            reports["kind"] = CHAINSAW if index < 2 else GUNSHOT
            reports["array_time_s"] += SIGMA_S[GUNSHOT] * rng.standard_t(4, 14)
        after = learn(numbered(*parts), after)
    assert after.noise.onset_sigma_s[CHAINSAW] > 0.9 * learned.noise.onset_sigma_s[CHAINSAW]


def test_no_sounds_change_nothing(learned):
    assert learn(hear(SITE, 0, 0, count=2), learned) is learned
