"""A loud shot from beyond the rim should be located, however many sounds the site usually has."""

import math
from dataclasses import replace

import pytest

from tests.support.locate.coincidences import QUIET
from tests.support.locate.forest import hear
from tests.support.open_bugs import open_case
from tests.support.site.lost_sounds import beating
from tests.support.site.stage import GROVE

RIM_M, PEAK_HZ_PER_KM2 = 800.0, 0.5


@pytest.mark.parametrize(
    "sounds_hz_per_km2",
    [
        QUIET.noise.sounds_hz_per_km2,
        open_case(PEAK_HZ_PER_KM2, reason="A far shot gets its own half range only where sounds are few."),
    ],
)
def test_shots_from_over_a_kilometre_out_are_located(sounds_hz_per_km2):
    spots_m = [(RIM_M + 1300, 100.0), (-200.0, RIM_M + 1600), (-RIM_M - 2000, 100.0)]
    calibration = replace(QUIET, noise=replace(QUIET.noise, sounds_hz_per_km2=sounds_hz_per_km2))
    shots = (hear(GROVE, *spot_m, 60.0 * number, 18) for number, spot_m in enumerate(spots_m, 1))
    stage = beating(*shots, calibration=calibration)
    stage.until(240)
    places_m = [(line.x, line.y) for line in stage.standing()]
    assert [any(math.dist(place_m, spot_m) < 200 for place_m in places_m) for spot_m in spots_m] == [True] * 3
