"""Two guns within seconds are no volley whose shots disagree on its place."""

from tests.support.calibrate.weathered import Weathered
from tests.support.calibrate.woods import HOUR_S


def test_a_new_map_learns_from_both():
    woods = Weathered(3).wait(3 * HOUR_S)
    woods.sound(woods.now_s + 1, -200 + 0j)
    woods.sound(woods.now_s + 4, 200 + 100j)
    assert len(woods.wait(60, 20).last.kept_sounds) == 2
