"""Two guns far apart on a quiet site's first vague clocks."""

import pytest

from tests.support.locate.coincidences import NEW, located
from tests.support.locate.forest import hear
from tests.support.site.stage import GROVE


@pytest.mark.parametrize("gap_s", [20, 4, 1])
def test_both_shots_are_located(gap_s):
    assert located(NEW, hear(GROVE, -400, -400, 60.0, 16), hear(GROVE, 400, 400, 60.0 + gap_s, 16)) == (2, 2)
