"""A gale over a quiet site that has known only calm."""

import numpy as np

from tests.support.calibrate.plain import GUNSHOT, SPEED_MPS
from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.open_bugs import open_bug


class Windy(Woods):
    wind_mps = 0j

    def sound(self, time_s, place):
        for array, here in self.places.items():
            if (range_m := abs(place - here)) < 700:
                toward = (place - here) / range_m
                speed_mps = SPEED_MPS - (toward.conjugate() * self.wind_mps).real
                heard = toward + self.wind_mps / SPEED_MPS
                doa = np.array([heard.real, heard.imag, 0.0]) + self.rng.normal(0, 0.04, 3)
                self._report(array, time_s + range_m / speed_mps + self.rng.normal(0, 0.004), doa, GUNSHOT)

    def wind_error(self):
        """Return how far the published wind is out, and its sigma."""
        region = self.last.regions[0]
        return abs(region["wind_mps"] @ [1, 1j] - self.wind_mps), region["wind_sigma_mps"]


def test_two_shots_show_a_gale_and_it_is_forgotten_in_days():
    woods = Windy(1).wait(6 * HOUR_S)
    woods.volley(20)
    assert max(woods.wind_error()) < 2
    woods.wind_mps = 10 + 4j
    woods.volley(2)
    error_mps, sigma_mps = woods.wind_error()
    assert error_mps < min(7, 2 * sigma_mps)
    woods.wind_mps = 0j
    assert woods.wait(30 * HOUR_S, 3 * HOUR_S).wind_error()[0] < 3


def test_the_first_shot_in_a_gale_lies_in_its_ellipse():
    woods = Windy(2).wait(6 * HOUR_S)
    woods.volley(20)
    woods.wind_mps = 10 + 4j
    error_m, major_m = woods.fire()[-1]
    assert error_m < major_m


@open_bug("Ellipses at the rim allow too little for a gale that has turned since the last shot")
def test_a_shot_at_the_rim_lies_in_its_ellipse_after_a_gale_has_turned():
    for seed in (2, 3):
        woods = Windy(seed)
        woods.wind_mps = 15 + 5j
        woods.wait(6 * HOUR_S).volley(8)
        woods.wind_mps *= -1
        errors_m, majors_m = woods.fire(800j).T
        assert (errors_m < majors_m).all()
