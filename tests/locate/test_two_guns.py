"""Two guns far apart on a quiet site's first vague clocks."""

import pytest

from tests.locate.forest import hear
from tests.locate.test_coincidences import NEW, located
from tests.open_bugs import open_case
from tests.site.stage import GROVE


@pytest.mark.parametrize(
    "gap_s", [20, open_case(1, reason="Each passes for noise beyond the other's earshot")]
)
def test_both_shots_are_located(gap_s):
    assert located(NEW, hear(GROVE, -400, -400, 60.0, 16), hear(GROVE, 400, 400, 60.0 + gap_s, 16)) == (2, 2)
