import numpy as np
import pytest

from soundfix.model.calibration import Reason, Refusal
from tests.calibrate.driving import Drive, calibrated, errors_m, grove


@pytest.fixture(scope="module")
def last():
    """Every third array cuts its times to whole seconds."""
    reports = grove().reports.copy()
    coarse = reports["array"] % 3 == 0
    reports["array_time_s"][coarse] = np.floor(reports["array_time_s"][coarse])
    return Drive(grove(), reports).until(240).last


def test_arrays_that_cut_their_times_to_whole_seconds_get_no_place_and_the_others_do(last):
    assert not (last.placements["array"] % 3 == 0).any()
    assert len(calibrated(last)) >= 36 and np.abs(errors_m(grove(), last)).max() < 25


@pytest.mark.xfail(strict=True, reason="a node of 0.4.0 fails on a reason or refusal that it does not know")
def test_the_operator_is_told_why_they_get_none(last):
    assert (Reason.UNLINKED, Refusal.NONE) not in last.arrays[["reason", "refusal"]][::3].tolist()
