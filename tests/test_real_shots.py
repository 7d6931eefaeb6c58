"""Real gunshots among a city's echoes. SOUNDFIX_PITTSBURGH names their folder: see docs/results.md."""

import os
from pathlib import Path

import numpy as np
import pytest

from bench.real import pittsburgh

FOLDER = os.environ.get("SOUNDFIX_PITTSBURGH")


@pytest.mark.skipif(not FOLDER, reason="SOUNDFIX_PITTSBURGH is not set")
@pytest.mark.parametrize("point", ["FP1", "FP3", "FP4", "FP6", "FP7", "FP8", "FP9"])
def test_a_firing_point_s_shots_are_found_with_small_ellipses_that_hold_it(point):
    pulses, shots = pittsburgh.load(Path(FOLDER) / point)
    rows, num_extra = pittsburgh.score(shots, pittsburgh.locate(pulses))
    _, _, majors_m, _, missed = rows[~np.isnan(rows[:, 1])].T
    assert len(majors_m) >= 0.97 * len(shots) > 0
    assert np.median(majors_m) <= 25
    assert missed.mean() <= 0.05
    assert num_extra <= 1
