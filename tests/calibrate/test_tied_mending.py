"""Whatever a map from ties has learned, it has a way back."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.model.calibration import NO_ROW
from soundfix.store.epochs import unpack_calibration, unpack_tables
from tests.calibrate.test_tied_map import ALL, assert_located, heading_errors_rad, middlemost
from tests.calibrate.woods import HOUR_S, Woods
from tests.calibrate.wrecks import WRECKS


def taught(seed):
    woods = Woods(seed).wait(3 * HOUR_S)
    woods.volley(12)
    return woods


def test_arrays_that_were_turned_with_no_reboot_are_used_by_their_times_until_they_have_new_headings():
    woods = taught(1)
    woods.put(ALL, list(woods.places.values()), reboot=False)
    woods.fire(0j)
    assert len(woods.last.kept_sounds) == 13
    assert_located(woods.fire(100j), 30)
    assert sum(bool(len(woods.fire())) for _ in range(14)) >= 12
    assert len(errors_rad := heading_errors_rad(woods)) > 24 and np.median(errors_rad) < 0.08


def swap_the_west(woods):
    """Hang each western array at the next one's spot, and return them."""
    west = [array for array in ALL if woods.places[array].real < 0]
    west.sort(key=lambda array: (woods.places[array].real // 275, woods.places[array].imag))
    woods.put(west, np.roll([woods.places[array] for array in west], 1))
    woods.wait(2 * HOUR_S)
    return west


@pytest.mark.parametrize("seed", [2, 3])
def test_arrays_that_changed_spots_at_a_brief_reboot_are_set_aside_and_found_again(seed):
    west = swap_the_west(woods := taught(seed))
    woods.fire(-400 + 100j)
    assert (woods.last.arrays["placement"] != NO_ROW).all()
    for place in (-400 - 200j, -300, -500 + 200j):
        woods.fire(place)
    assert (woods.last.arrays["placement"][west] == NO_ROW).mean() > 0.7
    for _ in range(60):
        woods.fire(woods.rng.uniform([-700, -700], [300, 700]) @ [1, 1j])
    errors_m = [woods.error_m(array) for array in west if woods.last.arrays["placement"][array] != NO_ROW]
    assert len(errors_m) > 0.7 * len(west) and max(errors_m) < 50


def test_an_array_that_was_carried_out_of_earshot_is_set_aside():
    array = middlemost(woods := taught(5))
    woods.put([array], [9000 + 0j])
    assert_located(woods.volley(24), 20)
    assert np.flatnonzero(woods.last.arrays["placement"] == NO_ROW).tolist() == [array]


@pytest.mark.parametrize("name", WRECKS)
def test_a_map_that_an_earlier_release_wrecked_mends_after_the_upgrade(name):
    woods, block = WRECKS[name](), Path(__file__).with_name(f"{name}-0.6.0.epoch").read_bytes()
    wrecked = woods.last = unpack_calibration(block, unpack_tables([block], {}))
    woods.restart()
    woods.wait(HOUR_S)
    for _ in range(5):
        woods.fire()
    assert_located(woods.volley(10), 25)
    assert max(map(woods.error_m, ALL)) < 25 and not woods.last.rejected_ties
    assert woods.last.frames == wrecked.frames


def test_a_calibrator_that_begins_afresh_is_not_crashed_by_what_was_stored():
    woods = taught(4)
    frames, woods.last = woods.last.frames, replace(woods.last, kept_sounds=woods.last.kept_sounds[:1])
    woods.restart()
    with pytest.raises(IndexError):
        woods.wait(600)
    woods.calibrator = SiteCalibrator(woods.roster, woods.last, CalibratorOptions(), afresh=True)
    woods.calibrator.set_ties(woods.ties)
    assert_located(woods.wait(5, 1).wait(HOUR_S, 300).volley(4), 50)
    assert woods.last.frames == frames
