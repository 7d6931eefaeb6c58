"""Reports that say how long they waited, and that come just after live ones, on a map from sounds."""

import numpy as np
import pytest

from tests.support.calibrate.driving import grove
from tests.support.calibrate.mend import spoiled
from tests.support.calibrate.outages import Troubles

CUT_OFF = np.arange(3, 60)


@pytest.mark.parametrize("every_s", [200, 10])
def test_held_reports_of_rebooted_arrays_are_dated_by_the_whole_of_their_ages(every_s):
    """Three arrays deliver live throughout. The others send their queues at 330 s, and then hear nothing."""
    troubles = Troubles(grove()).reboot(235, CUT_OFF, shows_s=0.0)
    troubles.hush(240, 300, every_s, heartbeats=False).hush(230, 240, heartbeats=False)
    troubles.hush(300, heartbeats=False)._sent |= ~troubles._of(CUT_OFF)
    prompt_s = troubles._reports["received_s"].copy()
    troubles.cut_off(230, 330, arrays=CUT_OFF)
    troubles._reports["age_s"] = troubles._reports["received_s"] - prompt_s
    drive = spoiled(troubles.reports, 370)
    troubles._sent &= troubles._of(CUT_OFF)
    assert troubles.most_misread(drive, 240) == 0
    assert troubles.share_right(drive.last, 240, 300) > 0.9
