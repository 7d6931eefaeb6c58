"""Faults of many arrays at once are proposed, and the bursts accept or refuse them."""

import msgspec
import numpy as np
import pytest

from soundfix.calibrate.georeference.carrying import SHARED_MOVE_SIGMA_M
from soundfix.calibrate.tied.plan import EXCHANGED
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import SIGMAS_95
from tests.support.calibrate.tied_map import ALL, assert_located
from tests.support.calibrate.weathered import Weathered
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods

WEST_M = (-400 + 100j, -400 - 300j, -250, -450 + 400j)


def by_lines(woods):
    return sorted(ALL, key=lambda array: (woods.places[array].real // 275, woods.places[array].imag))


def placed(woods):
    return np.flatnonzero(woods.last.arrays["placement"] != NO_ROW)


def fire_in_the_west(woods):
    for place in WEST_M:
        woods.sound(woods.now_s + 1, place)
        woods.wait(20, 5).wait(HOUR_S)


@pytest.mark.parametrize("step", [0, 1, -1])
def test_names_that_have_slipped_a_row_are_put_back_and_right_ones_are_left(step):
    woods = Woods(1)
    right = [woods.ties[array] for array in by_lines(woods)]
    names = np.roll([tie.array for tie in right], step).tolist()
    woods.ties = [msgspec.structs.replace(tie, array=name) for tie, name in zip(right, names, strict=True)]
    woods.restart()
    fire_in_the_west(woods.wait(3 * HOUR_S))
    for _ in range(2):
        assert len(placed(woods)) >= (20 if step else NUM_ARRAYS)
        assert max(map(woods.error_m, placed(woods))) < 40
        exchanged = {array for array, cause in woods.last.rejected_ties if cause == EXCHANGED}
        assert exchanged == set(placed(woods) if step else ())
        woods.restart()
        woods.wait(HOUR_S)
    assert_located(woods.fire(-350 - 80j)[-1:], 30)


def test_a_crew_that_hangs_each_array_on_the_next_tree_is_followed_by_its_reboots():
    woods = Woods(2).wait(3 * HOUR_S)
    route = by_lines(woods)[:18]
    for array, place in zip(route, np.roll([woods.places[array] for array in route], -1), strict=True):
        woods.put([array], [place])
        woods.wait(900)
    fire_in_the_west(woods.wait(HOUR_S))
    assert len(placed(woods)) >= 32 and max(map(woods.error_m, placed(woods))) < 40
    assert not woods.last.rejected_ties
    # It may have hung them all to one side, until sounds that the others hear too rule that out.
    assert_located(woods.fire(-350 - 80j)[-1:], np.hypot(30, SIGMAS_95 * SHARED_MOVE_SIGMA_M))
    assert woods.last.frames[0].unconfirmed
    woods.volley(10)
    assert_located(woods.fire(-350 - 80j)[-1:], 25)
    assert not woods.last.frames[0].unconfirmed


class SlowEast(Woods):
    link_s = 0.0

    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        self._parts[-1]["received_s"] += self.link_s * (self.places[array].real > 0)


def test_one_sound_tells_a_slower_link_from_a_step_of_its_arrays_clocks():
    woods = SlowEast(1).wait(6 * HOUR_S)
    woods.volley(6)
    woods.link_s = 1.5
    woods.wait(2 * HOUR_S).sound(woods.now_s + 1, 100j)
    links = woods.wait(20, 5).wait(HOUR_S).last.link_delays
    assert set(links["array"]) == {array for array in ALL if woods.places[array].real > 0}
    assert links["link_s"] == pytest.approx(1.5, abs=0.08) and len(woods.last.kept_sounds) == 7
    assert_located(woods.volley(3), 20)


@pytest.mark.parametrize("spell", [lambda woods: woods.storm(8), lambda woods: woods.saw(90, (150, -200))])
def test_thunder_and_saws_teach_nothing_and_move_no_array(spell):
    woods = spell(Weathered(1).wait(3 * HOUR_S))
    assert not len(woods.last.kept_sounds) and not woods.last.rejected_ties


def test_arrays_that_were_set_aside_beyond_a_run_return_with_the_corrected_file():
    woods = Woods(2)
    right = [woods.ties[array] for array in by_lines(woods)]
    names = np.roll([tie.array for tie in right[:18]], 1).tolist()
    woods.ties = [
        msgspec.structs.replace(tie, array=name) for tie, name in zip(right, names, strict=False)
    ] + right[18:]
    woods.restart()
    woods.wait(3 * HOUR_S)
    for place in (-650 + 100j, -600 - 300j, -600 + 400j):
        woods.fire(place)
    assert not set(by_lines(woods)[18:]) <= set(placed(woods))
    woods.calibrator.set_ties(right)
    assert not woods.wait(HOUR_S).last.rejected_ties
    assert len(placed(woods)) == NUM_ARRAYS and max(map(woods.error_m, ALL)) < 40
