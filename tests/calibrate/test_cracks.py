from dataclasses import replace

import numpy as np
import pytest

from soundfix.calibrate.growing.cracks import find_loose_part
from soundfix.calibrate.state.chart import PLACED, WEATHER, Chart, Sheet
from soundfix.calibrate.state.evidence import KEPT_REPORT, KEPT_SOUND, Evidence
from tests.calibrate.driving import Drive, calibrated, errors_m, grove, present, true_xy

SIDE, SPACING_M, EARSHOT_M = 20, 270.0, 600.0
ARRAYS = (SPACING_M * (np.arange(SIDE)[:, None] + 1j * np.arange(SIDE))).ravel()
MIDDLE = ARRAYS.mean()


def lattice(side_of, twinned):
    """Where `side_of(sound, places)` differs among a sound's arrays, no report is matched across.

    If `twinned`, the far side locates its own copy. If not, it hears nothing, as behind a ridge.
    """
    chart, evidence, rng = Chart(), Evidence(), np.random.default_rng(0)
    chart.know_arrays(len(ARRAYS))
    chart.add_frame(Sheet(0.001), np.zeros(1, WEATHER))
    placements = np.zeros(len(ARRAYS), PLACED)
    placements["array"] = np.arange(len(ARRAYS))
    placements["position_m"][:, 0], placements["position_m"][:, 1] = ARRAYS.real, ARRAYS.imag
    chart.place(placements)
    copies = []
    for place in rng.uniform(0, SIDE * SPACING_M, (1500, 2)) @ [1, 1j]:
        time_s, sides = rng.uniform(0, 100), side_of(place, ARRAYS)
        heard = (np.abs(ARRAYS - place) < EARSHOT_M) & (rng.random(len(ARRAYS)) < 0.8)
        for side in (False, True) if twinned else side_of(place, np.array([place])):
            if (own := heard & (sides == side)).sum() >= 3:
                copies.append((place + 75 * side, time_s + 0.6 * side, np.flatnonzero(own)))
    places, times_s, hearers = zip(*copies, strict=True)
    evidence.sounds = np.zeros(len(copies), KEPT_SOUND)
    evidence.sounds["time_s"] = times_s
    evidence.sounds["position_m"][:, :2] = np.column_stack([np.real(places), np.imag(places)])
    evidence.reports = np.zeros(sum(map(len, hearers)), KEPT_REPORT)
    evidence.reports["placement_id"] = np.concatenate(hearers)
    evidence.reports["sound"] = np.repeat(np.arange(len(copies)), list(map(len, hearers)))
    return chart, evidence


def island(_, places):
    return np.abs(places - MIDDLE) < 700


def slit(sound, places):
    """From the middle to the eastern rim."""
    return (places.imag > MIDDLE.imag) & (sound.real > MIDDLE.real)


def test_a_whole_map_has_no_loose_part():
    assert not len(find_loose_part(0, *lattice(lambda _, places: places.real < 0, twinned=True)))


def test_an_island_is_found_whole():
    assert set(find_loose_part(0, *lattice(island, twinned=True))) == set(np.flatnonzero(island(0, ARRAYS)))


def test_one_bank_of_a_slit_is_found():
    loose = ARRAYS[find_loose_part(0, *lattice(slit, twinned=True))] - MIDDLE
    assert 4 <= len(loose) < len(ARRAYS) / 3
    beside = loose[loose.real > EARSHOT_M]
    assert len(set(beside.imag > 0)) == 1


@pytest.mark.parametrize("ridge", [island, slit])
def test_a_ridge_that_no_sound_crosses_is_no_crack(ridge):
    assert not len(find_loose_part(0, *lattice(ridge, twinned=False)))


def test_a_district_that_was_saved_adrift_is_put_back():
    world = grove(2, 480.0, num_arrays=160)
    previous = Drive(world).until(130).last
    arrays = calibrated(previous)
    x_m = true_xy(world, arrays).real
    adrift = previous.arrays[arrays[x_m > np.quantile(x_m, 0.75)]]
    placements, clocks = previous.placements.copy(), previous.clocks.copy()
    placements["position_m"][adrift["placement"], 0] += 75
    clocks["offset_s"][adrift["clock"]] += 0.6
    cracked = replace(previous, placements=placements, clocks=clocks)
    assert np.abs(errors_m(world, cracked)).max() > 50
    last = Drive(world, previous=cracked, start_s=130).until(300).last
    assert len(set(last.regions["frame"][present(last, calibrated(last))["region"]])) == 1
    assert len(calibrated(last)) > 144
    assert np.abs(errors_m(world, last)).max() < 25
