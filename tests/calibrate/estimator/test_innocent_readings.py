"""A right map is not repaired for what has an innocent reading, and a wrong repair is undone."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.model.calibration import NO_ROW, ClockIndex
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.tied_map import ALL, assert_located
from tests.support.calibrate.woods import HOUR_S, Woods


def assert_unharmed(woods):
    assert (woods.last.arrays["placement"] != NO_ROW).all() and not woods.last.rejected_ties
    assert max(map(woods.error_m, woods.places)) < 40


def shoot(woods, place, gap_s=600.0, **more):
    woods.sound(woods.now_s + 1, place, **more)
    return woods.wait(20, 5).wait(gap_s)


def after_a_power_cut(seed):
    """All arrays begin again, and their first heartbeats wait for the service, by 2 to 12 s."""
    woods = Woods(seed).wait(3 * HOUR_S)
    woods.volley(4)
    woods.put(ALL, list(woods.places.values()), list(woods.headings.values()))
    woods._beat_s = woods.now_s + 10 + woods.rng.uniform(0, 10, len(ALL))
    woods.lags_s, lags_s = woods.now_s + 22 - woods._beat_s, woods.lags_s
    woods.wait(60, 5).lags_s = lags_s
    return woods


def test_the_second_heartbeat_mends_a_clock_whose_first_was_late():
    woods = after_a_power_cut(1).wait(620, 10)
    reports = np.concatenate(woods.log)[-len(ALL) :]
    delays_s = reports["received_s"] - ClockIndex(woods.last.clocks).read(reports)[1]
    assert (np.abs(delays_s) < 0.5).mean() > 0.9


def test_shots_soon_after_a_power_cut_are_kept_and_cost_no_array_its_place():
    woods = after_a_power_cut(2)
    for place in (-300 + 200j, 350 - 100j, -100 - 400j, 200 + 400j):
        assert_unharmed(shoot(woods, place, 100.0))
    assert len(woods.last.kept_sounds) == 8


@pytest.mark.parametrize("seed", [4])
def test_shots_from_far_beyond_the_rim_show_no_links_and_move_no_array(seed):
    woods = Woods(seed, columns=8).wait(3 * HOUR_S)
    for _ in range(14):
        out_m, way = woods.rng.uniform(700, 2000), np.exp(1j * woods.rng.uniform(0, 2 * np.pi))
        shoot(woods, (900 + out_m) * way, half_range_m=out_m + woods.rng.uniform(400, 1000))
        assert not woods.last.link_delays["link_s"].any()
        assert_unharmed(woods)


@pytest.mark.parametrize("seed", [24, 53, 92])
def test_unequal_airtimes_do_not_make_a_right_survey_pass_for_a_slipped_one(seed):
    woods = Woods(seed, columns=9)
    woods.lags_s = woods.rng.choice([0.1, 0.2, 0.3, 0.5, 0.9, 1.6], len(places := woods.places))
    woods.ties = [
        woods.ties[k] for k in sorted(places, key=lambda k: (round(places[k].real / 275), places[k].imag))
    ]
    woods.restart()
    woods.wait(3 * HOUR_S)
    for place in woods.rng.uniform(-650, 650, (4, 2)) @ [1.5, 1j]:
        assert_unharmed(shoot(woods, place))


def test_arrays_return_to_their_ties_though_none_has_a_place_by_which_to_find_a_sound():
    woods = Woods(3).wait(3 * HOUR_S)
    placements = woods.last.placements.copy()
    placements["until_s"] = START_S + HOUR_S
    woods.last = replace(woods.last, placements=placements)
    woods.restart()
    assert (woods.wait(HOUR_S).last.arrays["placement"] == NO_ROW).all()
    for place in (-400 - 400j, 400 + 400j, 400 - 400j, -400 + 400j, 0j, 300j):
        shoot(woods, place)
    assert_located(woods.volley(8), 40)
    assert_unharmed(woods)


def test_shots_that_are_too_loud_to_be_believed_set_no_rebooted_array_aside():
    woods = after_a_power_cut(4).wait(HOUR_S)
    for place in (-1050 + 300j, -1050 - 300j, -1050):
        assert_unharmed(shoot(woods, place, half_range_m=1700.0))
