"""The core and the calibrator together, through troubles in any order and at any rate of sounds."""

import pytest

from tests.support.open_bugs import open_case
from tests.support.site.any_order import assert_is_right


@pytest.mark.parametrize(
    "seed", [0, 1, 2, 3, open_case(4, reason="journal/bugs/unlocated-twin-stands-for-good.md"), 6, 7]
)
def test_each_line_holds_its_sounds_time_and_each_sound_ends_once_and_right_whatever_happens(seed):
    assert_is_right(seed)
