"""Past sounds that a corrected map must move."""

import pytest

from tests.support.locate.forest import changed
from tests.support.site.stage import GROVE, SPOTS_M


def out_by(error_s, calibration=GROVE, **columns):
    return changed(calibration, "clocks", offset_s=calibration.clocks["offset_s"] + error_s, **columns)


def assert_at_their_spots(stage, times_s):
    assert stage.times_s() == times_s
    for line, spot_m in zip(stage.standing(), SPOTS_M, strict=False):
        assert (line.x, line.y) == pytest.approx(spot_m, abs=2) and line.ellipse.semi_major_m < 15
