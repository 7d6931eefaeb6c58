"""What one stand's shots say of an array is one piece of evidence, however many they are."""

import numpy as np
import pytest

from soundfix.model.calibration import NO_ROW
from tests.support.calibrate.plain import GUNSHOT, OTHER
from tests.support.calibrate.woods import HOUR_S, Woods

STAND = 60 + 40j


class Ridge(Woods):
    """Between the stand and the `hidden` arrays is a ridge. They may hear an echo, or a creak later on."""

    hidden, instead, reach_m = (), None, 650.0

    def sound(self, time_s, place):
        super().sound(time_s, place, half_range_m=self.reach_m)

    def _report(self, array, time_s, doa, kind):
        if kind != GUNSHOT or array not in self.hidden:
            super()._report(array, time_s, doa, kind)
        elif self.instead == "echo":
            super()._report(array, time_s + 0.4, np.cross(doa, [0, 0, 1]), kind)
        elif self.instead == "creak":
            super()._report(array, time_s + self.rng.uniform(1, 4), self.rng.normal(0, [1, 1, 0.3]), OTHER)


@pytest.mark.parametrize("trouble", ["shadow", "echo", "creak", "small gun"])
def test_shots_from_one_stand_unseat_no_array(trouble):
    woods = Ridge(1).wait(3 * HOUR_S)
    woods.volley(12)
    nearest = sorted(woods.places, key=lambda array: abs(woods.places[array] - STAND))
    if trouble == "small gun":
        woods.reach_m = 340.0
    else:
        woods.hidden, woods.instead = nearest[3:5], trouble
    for _ in range(26):
        woods.fire(STAND + woods.rng.normal(0, 3, 2) @ [1, 1j])
        assert (woods.last.arrays["placement"] != NO_ROW).all()
        assert len(woods.last.placements) == len(woods.places)
