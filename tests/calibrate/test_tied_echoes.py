"""A wall's echoes fit a second place. They teach a map from ties neither a sound nor a storm."""

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.tied.lessons import with_echoes
from soundfix.locate.batch import associate
from tests.support.calibrate.plain import GUNSHOT, SPEED_MPS
from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.locate.forest import START_S, blinded, hear, numbered
from tests.support.locate.volleys import TOWN, delayed


def test_a_lesson_takes_its_shot_s_echoes_and_leaves_the_next_shot():
    shot, later = (blinded(hear(TOWN, 50.0, 80.0, time_s, 14)) for time_s in (0.0, 1.5))
    echoes = delayed(shot[:8], np.random.default_rng(0).uniform(0.3, 0.9, 8))
    shot["sender"], echoes["sender"], later["sender"] = 1, 2, 3
    found = associate(reports := numbered(shot, echoes, later), TOWN, np.ones(49, bool))
    heard = Association(reports, found.matches, found.sounds)
    done = with_echoes(heard, heard.settled(START_S + 0.8))
    assert np.bincount(reports["sender"][done], minlength=4).tolist() == [0, 14, 8, 0]


def test_a_sound_that_only_an_impossible_wind_explains_says_nothing_of_the_wind():
    woods = Woods(1).wait(6 * HOUR_S)
    woods.volley(3)
    for array, here in woods.places.items():
        if abs(here) < 600:
            time_s = abs(here) / (SPEED_MPS + 45 * here.real / abs(here))
            woods._report(array, woods.now_s + 1 + time_s, -np.array([here.real, here.imag, 0.0]), GUNSHOT)
    woods.wait(20, 5).wait(HOUR_S - 20)
    assert woods.last.kept_sounds["air_mps"][-1, 1] > 25
    assert woods.last.regions["wind_sigma_mps"][0] < 5
