"""A rifle's first shots on a quiet site, whose arrays have few headings yet."""

import pytest

from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.site.rifles_after_a_power_cut import Range


class Hunted(Range, Woods):
    """Its blasts are the same whether or not detectors report the cracks."""

    def __init__(self, seed, reports_cracks):
        self._reports_cracks = reports_cracks
        super().__init__(seed)

    def sound(self, time_s, place):
        self._muzzle = place
        self.rifle(time_s, place)

    def _hear(self, array, time_s, place):
        heard_s = super()._hear(array, time_s, place)
        if place != self._muzzle and not self._reports_cracks:
            self._parts.pop()
        return heard_s


@pytest.mark.parametrize("reports_cracks", [False, True])
def test_the_ellipses_of_a_rifle_s_first_shots_hold_its_muzzle(monkeypatch, reports_cracks):
    monkeypatch.setattr("tests.support.site.rifles_after_a_power_cut.ECHO_SHARE", 0)
    woods = Hunted(152, reports_cracks).wait(3 * HOUR_S)
    for _ in range(2):
        error_m, major_m = woods.fire(woods.rng.uniform(-850, 850, 2) @ [1, 1j])[-1]
        assert error_m < major_m
