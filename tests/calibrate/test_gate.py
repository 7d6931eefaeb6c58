"""A placement is doubted until distinct spots bear it out, and a refusal has a reason."""

import copy

import numpy as np

from soundfix.calibrate.state.gate import count_spots
from soundfix.model.calibration import State
from soundfix.simulator.truth import make_world
from soundfix.site.epochs.calibration_lines import calibration_lines
from tests.support.calibrate.driving import Drive, after, calibrated, central, errors_m, grove, present
from tests.support.calibrate.mend import CHANGE_S, _settled, spoiled


def test_a_camp_counts_as_one_spot_however_often_it_sounds():
    rng = np.random.default_rng(0)
    camp_m = rng.normal((300.0, 60.0, 0.0), 5, (200, 3))
    ring_m = 300 * np.column_stack([np.cos(turns := np.arange(12) * np.pi / 6), np.sin(turns), np.zeros(12)])
    assert count_spots(np.vstack([camp_m, ring_m]), np.repeat([0, 1], [200, 12]), 2).tolist() == [1, 12]


def test_even_traffic_confirms_a_map_within_minutes():
    placements = present(_settled().last, calibrated(_settled().last))
    assert len(placements) >= 58 and placements["provisional"].mean() < 0.05


def test_among_busy_camps_every_array_is_inside_its_ellipse_or_near_its_place():
    world = make_world("camps", 3, num_arrays=70, duration_s=260.0)
    epochs = [found for _, found in Drive(world).until(260).epochs if len(found.frames) == 1]
    doubted = [present(found, calibrated(found))["provisional"] for found in epochs]
    assert doubted[0].mean() > 0.5 and (~doubted[-1]).sum() > (~doubted[0]).sum() + 10
    for found, provisional in zip(epochs, doubted, strict=True):
        off_m, lines = (
            np.abs(errors_m(world, found, scaled=True)),
            calibration_lines(1, 0.0, found, world.roster),
        )
        least_m = np.array([lines[array].ellipse.semi_minor_m for array in calibrated(found)])
        assert (off_m[~provisional] < 30).all() and (least_m[provisional] > 290).all()


def test_a_provisional_placement_in_the_wrong_place_is_corrected_before_it_is_confirmed():
    drive, (array,) = copy.deepcopy(_settled()), central(grove(), 1)
    working_map, true_m = drive.calibrator._working_map, present(drive.last, array)["position_m"]
    placement = working_map.placements[working_map.arrays["placement"][array]]
    placement["position_m"] += [60.0, -50.0, 0.0]
    placement["provisional"], placement["num_observations"] = True, 12
    for _, found in drive.until(CHANGE_S + 120).epochs:
        held = present(found, array) if array in calibrated(found) else None
        assert held is None or held["provisional"] or np.linalg.norm((held["position_m"] - true_m)[:2]) < 15
    assert not present(drive.last, array)["provisional"] and array not in drive.last.changes["array"]


def test_an_array_that_cannot_be_placed_says_why():
    world, reports = grove(), grove().reports.copy()
    (array,), rng = central(world, 1), np.random.default_rng(0)
    rows = after(world, reports, [array], CHANGE_S)
    reports["boot"][rows] += 1
    reports["doa"][rows] = rng.permutation(reports["doa"][rows])
    reports["array_time_s"][rows] += rng.uniform(-1, 1, rows.sum())
    last = spoiled(reports, CHANGE_S + 90).last
    lines = calibration_lines(1, 0.0, last, world.roster)
    assert last.arrays["state"][array] != State.CALIBRATED and lines[array].refusal == "no_match"
    assert sum(line.refusal is not None for line in lines) == 1
