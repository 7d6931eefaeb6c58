"""Reports that differ only by rounding should give the same map, or processors disagree about its faults."""

import numpy as np
import pytest

from tests.support.calibrate.checker import START_S, calibrated_site
from tests.support.calibrate.driving import Drive, calibrated, present


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/rounding-decides-near-limits.md")
def test_the_last_bit_of_the_times_moves_no_array_by_a_centimetre():
    world, good = calibrated_site()
    for draw in (1, 2, 3):
        reports = world.reports.copy()
        bits = np.random.default_rng(draw).integers(-1, 2, len(reports))
        reports["array_time_s"] += bits * np.spacing(reports["array_time_s"])
        other = Drive(world, reports).until(START_S).last
        arrays = np.intersect1d(calibrated(good), calibrated(other))
        apart_m = present(good, arrays)["position_m"] - present(other, arrays)["position_m"]
        assert np.linalg.norm(apart_m[:, :2], axis=1).max() < 0.01
