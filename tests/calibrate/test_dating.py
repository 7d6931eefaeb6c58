"""However a step was found, the reports round it end on the right side of it."""

import numpy as np
import pytest

from tests.support.calibrate.driving import central, grove
from tests.support.calibrate.mend import spoiled
from tests.support.calibrate.outages import Troubles
from tests.support.open_bugs import open_bug
from tests.support.site import troubles as any_order
from tests.support.site.any_order import faults_of


@pytest.mark.parametrize(
    ("arrays", "step_s"),
    [(central(grove(), 25), 0.09), (central(grove(), 25), -0.14), (np.arange(0, 60, 3), 0.12)],
)
def test_a_slight_step_ends_dated_to_three_seconds(arrays, step_s):
    troubles = Troubles(grove()).step(240, step_s, arrays)
    last = spoiled(troubles.reports, 360).last
    errors_s = np.append(troubles.errors_s(last, 230, 237), troubles.errors_s(last, 243, 260))
    assert np.mean(np.abs(errors_s - np.nanmedian(errors_s)) < abs(step_s) / 2) > 0.997


@open_bug("journal/bugs/slight-steps-are-dated-late.md")
def test_a_slight_step_is_put_down_to_the_clocks_that_took_it_whenever_the_rounds_fall():
    arrays = central(grove(), 25)
    for step_s, pause_s in ((-0.14, 9.0), (0.09, 7.7), (0.09, 9.5), (-0.14, 9.5), (0.09, 8.5)):
        changes = spoiled(Troubles(grove()).step(240, step_s, arrays).reports, 360, pause_s).last.changes
        assert len(np.setdiff1d(changes["array"], arrays)) <= 2


def test_no_shot_is_lost_between_a_reboot_to_a_lower_number_and_a_step_back():
    assert not faults_of(any_order.draw(426))


def test_a_later_outage_does_not_move_a_step_past_a_shot_that_came_live():
    assert not faults_of(any_order.draw(9118))
