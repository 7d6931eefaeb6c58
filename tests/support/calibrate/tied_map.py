"""Checks of a map from ties."""

import numpy as np

from soundfix.calibrate.estimator.laws import wrapped
from soundfix.calibrate.tied.moves import heading_rad
from soundfix.model.calibration import has_heading
from tests.support.calibrate.woods import NUM_ARRAYS

ALL = range(NUM_ARRAYS)
FIRST_SHOT_M = 150
"""Until a second shot, an ellipse must allow for a radio whose delay grows across the site."""


def assert_located(lines, major_m):
    """Nearly all the lines hold their shots, and the typical one is no longer than this."""
    assert len(lines) and (lines[:, 0] > lines[:, 1]).sum() <= len(lines) // 10
    assert np.median(lines[:, 1]) < major_m


def heading_errors_rad(woods):
    arrays = [array for array in ALL if has_heading(woods.placement(array))]
    found = heading_rad(np.array([woods.placement(array) for array in arrays]))
    return np.abs(wrapped(found - [woods.headings[array] for array in arrays]))


def middlemost(woods):
    return min(ALL, key=lambda array: abs(woods.places[array]))
