"""Each district's map from ties has a level of its own, unless its ties have altitudes."""

from types import SimpleNamespace

import numpy as np
import pytest

from soundfix.districts.stitching.heights import level_surveys_m
from soundfix.districts.stitching.pieces import SAMPLE
from soundfix.model.tie import Tie


def on_a_slope(first, has_altitudes):
    compared = np.zeros(40, SAMPLE)
    compared["array"] = first + np.arange(40)
    heights_m = 900 + 10.0 * compared["array"]
    compared["position_m"][:, 2] = heights_m - (0 if has_altitudes else heights_m.mean())
    return SimpleNamespace(compared=compared, ties=[Tie("a", 0, 0, 5, alt_m=900 if has_altitudes else None)])


@pytest.mark.parametrize(("measured", "rises_m"), [(None, [-200, 0, 200]), (0, [0, 1295, 1495])])
def test_districts_up_a_slope_meet(measured, rises_m):
    pieces = [on_a_slope(first, first == measured) for first in (0, 20, 40)]
    assert level_surveys_m(pieces) == pytest.approx(rises_m, abs=5)
