"""Altitudes that no ground can have count as not given, and all others are kept."""

import numpy as np
import pytest

from soundfix.calibrate.tied.layout import lay_out, read_survey
from soundfix.model.tie import Tie

COLUMN, ROW = np.divmod(np.arange(56), 7)
EACH_FIFTH, WEST, NONE = np.arange(56) % 5 == 0, COLUMN < 3, COLUMN < 0
ROLLING_M = 10 * np.sin(COLUMN) + 10 * np.cos(ROW)


@pytest.mark.parametrize(
    ("alt_m", "dropped"),
    [
        pytest.param((150 + ROLLING_M) * ~EACH_FIFTH, EACH_FIFTH, id="zeros"),
        pytest.param((600 + ROLLING_M) * np.where(EACH_FIFTH, 10, 1), EACH_FIFTH, id="lost points"),
        pytest.param((600 + ROLLING_M) / np.where(WEST, 0.3048, 1), ~NONE, id="one crew in feet"),
        pytest.param(600 + ROLLING_M + 450 * WEST, NONE, id="a cliff"),
        pytest.param(1500 + 15 * ROLLING_M, NONE, id="mountains"),
        pytest.param(ROLLING_M * ~EACH_FIFTH, NONE, id="a shore"),
    ],
)
def test_only_impossible_altitudes_are_passed_over(alt_m, dropped):
    ties = [
        Tie(array=f"a{n}", lat=ROW[n] / 400, lon=10 + COLUMN[n] / 400, accuracy_m=5.0, alt_m=float(alt_m[n]))
        for n in range(56)
    ]
    placements, has_altitude = lay_out(read_survey(ties)[0], (0.0, 10.0))
    assert (~has_altitude).tolist() == dropped.tolist()
    assert np.ptp(placements["position_m"][:, 2]) <= np.ptp(alt_m[~dropped] if not dropped.all() else [0])
