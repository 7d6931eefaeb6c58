"""A power cut or a busy spell should leave a map from ties no worse at keeping its arrays in use."""

import numpy as np
import pytest

from soundfix.model.calibration import NO_ROW, ClockIndex
from soundfix.model.tie import Tie
from tests.support.calibrate.plain import GUNSHOT, SPEED_MPS, START_S
from tests.support.calibrate.tied_map import ALL
from tests.support.calibrate.woods import HOUR_S, Woods, lat_lon
from tests.support.open_bugs import open_bug, open_case


def switch_on_again(woods, late):
    """All arrays reboot where they hang, and the first heartbeats of the late ones wait for 2 to 12 s."""
    woods.put(ALL, list(woods.places.values()), list(woods.headings.values()))
    woods._beat_s = woods.now_s + woods.rng.uniform(10, 20, len(ALL))
    woods.lags_s, lags_s = (
        np.where(np.isin(ALL, late), woods.now_s + 22 - woods._beat_s, woods.lags_s),
        woods.lags_s,
    )
    woods.wait(60, 5).lags_s = lags_s
    return woods


def four_bangs_at_once(woods, middle):
    """Each array near the middle reports one of four bangs round it, so no one source fits the burst."""
    bangs = middle + 600 * np.exp(2j * np.pi * (np.arange(4) / 4 + woods.rng.random()))
    for array, place in woods.places.items():
        if abs(place - middle) < 650:
            path = bangs[array % 4] - place
            doa = np.array([path.real, path.imag, 0.0])
            woods._report(array, woods.now_s + 1 + abs(path) / SPEED_MPS, doa, GUNSHOT)
    woods.wait(20, 5).wait(100)


def num_set_aside(seed, has_power_cut):
    woods = Woods(seed).wait(3 * HOUR_S)
    woods.volley(4)
    if has_power_cut:
        switch_on_again(woods, ALL)
    for middle in (-100 + 100j, 100 - 100j):
        four_bangs_at_once(woods, middle)
    return int(np.sum(woods.last.arrays["placement"] == NO_ROW))


@pytest.mark.parametrize(
    "has_power_cut", [False, open_case(True, reason="Rebooted arrays that misfit two bursts pass for moved.")]
)
def test_two_bursts_that_fit_no_source_cost_no_array_its_place(has_power_cut):
    assert [num_set_aside(seed, has_power_cut) for seed in (1, 2, 3)] == [0, 0, 0]


@open_bug("A map is handed back to the estimator only if three quarters of its arrays have ties.")
def test_a_new_tie_acts_soon_after_a_busy_spell_where_a_third_of_the_arrays_have_none():
    woods = Woods(1, untied=range(24, 36)).wait(600, 60)
    woods.sounds(woods.now_s, woods.now_s + 100, 0.7)
    woods.wait(105, 3).put([13], [woods.places[13] + 200])
    woods.calibrator.set_ties(
        [*woods.ties, Tie("a13", *lat_lon(woods.places[13]), 6.0, START_S + woods.now_s)]
    )
    assert woods.wait(300, 10).error_m(13) < 30


@pytest.mark.parametrize(
    "num_late", [8, 3, open_case(2, reason="Under three late clocks call for no early fit.")]
)
def test_clocks_that_began_late_are_right_at_a_shot_after_their_second_heartbeats(num_late):
    woods = switch_on_again(Woods(1).wait(3 * HOUR_S), range(num_late)).wait(620, 10)
    heartbeats = np.concatenate(woods.log)[-len(ALL) :]
    woods.sound(woods.now_s + 1, 0j)
    delays_s = heartbeats["received_s"] - ClockIndex(woods.wait(20, 5).last.clocks).read(heartbeats)[1]
    assert np.abs(delays_s).max() < 1
