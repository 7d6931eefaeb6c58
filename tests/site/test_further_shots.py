"""Shots that the locator leaves over beside located ones raise their incident's count, and echoes do not."""

import numpy as np
import pytest

from soundfix.site.bursts.further_shots import Proof, further_rounds, further_shot
from soundfix.site.epochs.epoch import Epoch
from tests.support.locate.coincidences import NEW
from tests.support.locate.forest import hear, numbered
from tests.support.locate.volleys import delayed
from tests.support.site.lost_sounds import beating
from tests.support.site.stage import GROVE, SPOTS_M

EPOCH = Epoch(1, GROVE)


def located(*shots):
    stage = beating(*shots, calibration=GROVE)
    stage.until(70)
    return list(zip(stage.standing(), shots, strict=True))


@pytest.mark.parametrize(("gap_s", "aside_m", "count"), [(0.7, 30, 8), (0.8, 200, 16)], ids=["faint", "far"])
def test_a_second_gun_is_located_or_raises_the_count(gap_s, aside_m, count):
    for seed, (x_m, y_m) in enumerate(np.random.default_rng(0).uniform(-600, 600, (20, 2))):
        again = hear(GROVE, x_m + aside_m, y_m, 60 + gap_s, count)
        again["array_time_s"] += np.random.default_rng(seed).normal(0, 0.005, count)
        stage = beating(hear(GROVE, x_m, y_m, 60.0, 18), again, calibration=NEW)
        stage.until(90, step_s=0.5)
        assert len(stage.standing() + stage.standing("delayed")) >= 2


@pytest.mark.parametrize("scatter_s", [0.05, 0.1, 0.2])
def test_echoes_fit_no_second_gun(scatter_s):
    shots = located(shot := hear(GROVE, *SPOTS_M[0], 60.0, 16))
    for rng in map(np.random.default_rng, range(30)):
        echoes = delayed(shot, 0.1 + rng.exponential(scatter_s, 16))[rng.random(16) < 0.7]
        echoes["doa"] = rng.permutation(echoes["doa"])
        assert not further_shot(shots, echoes, EPOCH)


@pytest.mark.parametrize(("fading_db", "proof"), [(0.0, Proof.SURE), (4.0, Proof.NONE)])
def test_the_cadence_of_three_near_arrays_shows_rounds_that_have_no_line_unless_they_fade(fading_db, proof):
    first = hear(GROVE, *SPOTS_M[0], 60.0, 14)
    first["level_db"] = 70
    rounds = [delayed(first[:3], 0.09 * each) for each in (1, 2, 4, 5, 6, 8)]
    for number, each in enumerate(rounds, 1):
        each["level_db"] -= fading_db * number
    assert further_rounds(located(first), numbered(*rounds)) == proof


def test_a_volley_by_hand_has_no_rounds_between_its_shots():
    shots = [hear(GROVE, *SPOTS_M[0], time_s, 16) for time_s in (60.0, 60.3, 60.75, 61.05)]
    spare = numbered(*(each[13:] for each in shots))
    assert not further_rounds(located(*(each[:13] for each in shots)), spare)
