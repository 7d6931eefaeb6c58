"""A map from ties learns nothing from far thunder that stands out from a drizzle by being called shots."""

import numpy as np
import pytest

from tests.support.calibrate.plain import GUNSHOT, OTHER
from tests.support.calibrate.weathered import Weathered
from tests.support.calibrate.woods import HOUR_S


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_thunder_that_is_mostly_called_shots_teaches_nothing_in_a_drizzle(seed):
    woods = Weathered(seed).wait(3 * HOUR_S)
    rng = woods.rng
    for _ in range(6):
        source = 5000 * np.exp(2j * np.pi * rng.random())
        for array, here in woods.places.items():
            for after_s in rng.uniform(0, 80, rng.poisson(2.4)):
                woods._report(array, woods.now_s + after_s, rng.normal(0, [1, 1, 0.2]), OTHER)
            if rng.random() < 0.9:
                path = source - here
                woods._hear(
                    array, 35.0, [path.real, path.imag, 400.0], GUNSHOT if rng.random() < 0.7 else OTHER
                )
        woods.wait(120, 5).wait(300, 100)
    assert not (woods.last.kept_sounds["kind"] == GUNSHOT).any()
