"""A map that is right is not taken for cracked, however few sounds its banks are examined by."""

import functools

import numpy as np
import pytest

from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.validate.findings import Banks
from soundfix.calibrate.validate.ridges import Verdict, examine
from tests.support.calibrate.checker import START_S, calibrated_site
from tests.support.calibrate.driving import Drive

NOW_S = START_S + 40


@functools.cache
def running_calibrator():
    world, good = calibrated_site()
    return Drive(world, previous=good, start_s=START_S).until(NOW_S).calibrator


# With these seeds, the search alone ends in a wrong alignment that scores as a sure one.
@pytest.mark.parametrize("seed", [28, 111, 463])
def test_a_chance_alignment_that_fits_no_better_than_the_map_is_no_crack(seed):
    calibrator, rng = running_calibrator(), np.random.default_rng(seed)
    working_map, intake = calibrator._working_map, calibrator._intake
    xy_m = working_map.placements["position_m"][:, :2] @ [1, 1j]
    xy_m = (xy_m - rng.choice(xy_m)) * np.exp(2j * np.pi * rng.random())
    rows = np.argsort(np.abs(xy_m))
    banks = Banks(rows[xy_m[rows].real > 0][:9], rows[xy_m[rows].real <= 0][:20])
    first_id = intake.first_id_after(calibrated_site()[0].header.start + NOW_S - rng.uniform(6, 25))
    assert examine(banks, first_id, working_map, intake, Effort(len(working_map.arrays))) == Verdict.RIDGE
