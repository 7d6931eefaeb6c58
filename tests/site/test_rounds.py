"""Counting the rounds of automatic fire by their cadence."""

import numpy as np
import pytest

from soundfix.model.report import GUNSHOT_KIND
from soundfix.site.bursts.rounds import rounds_without_lines
from tests.support.locate.forest import hear
from tests.support.site.stage import GROVE


@pytest.mark.filterwarnings("error")
def test_reports_of_one_instant_have_no_cadence():
    shot = hear(GROVE, 0, 0, 100, 12)
    shot["kind"] = GUNSHOT_KIND
    assert rounds_without_lines([shot], np.tile(shot, 3)) == 0
