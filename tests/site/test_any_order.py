"""The core and the calibrator together, through troubles in any order and at any rate of sounds."""

import pytest

from tests.support.site.any_order import assert_is_right


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 6, 7])
def test_each_line_holds_its_sounds_time_and_each_sound_ends_once_and_right_whatever_happens(seed):
    assert_is_right(seed)
