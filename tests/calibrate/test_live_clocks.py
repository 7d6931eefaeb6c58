"""Only a live delivery sets a clock."""

import numpy as np
import pytest

from tests.calibrate.driving import calibrated, grove
from tests.calibrate.outages import Troubles
from tests.calibrate.test_mend import spoiled


@pytest.mark.parametrize("shows_s", [None, 5.0])
@pytest.mark.parametrize("per_s", [2.5, 50.0])
def test_no_epoch_misreads_the_backlog_of_a_boot_that_began_in_an_outage(per_s, shows_s):
    troubles = Troubles(grove()).reboot(235, shows_s=shows_s).hush(285, 345).cut_off(230, 300, per_s)
    drive = spoiled(troubles.reports, 400)
    assert troubles.most_misread(drive, 230) == 0
    assert troubles.share_right(drive.last, 235, 285) > 0.95
    assert not (np.abs(drive.last.changes["step_s"]) > 0.5).any()


def test_a_clock_from_receipts_is_rough_and_one_from_sounds_is_not():
    troubles = Troubles(grove()).reboot(235).hush(230, 300, but_every_s=100)
    drive = spoiled(troubles.reports, 295)
    new = drive.last.clocks[
        drive.last.clocks["boot"] == drive.last.arrays["boot"][drive.last.clocks["array"]]
    ]
    assert len(new) > 10 and new["rough"].all()
    last = drive.until(345).last
    assert (
        len(calibrated(last)) > 55 and not last.clocks["rough"][last.arrays["clock"][calibrated(last)]].any()
    )
