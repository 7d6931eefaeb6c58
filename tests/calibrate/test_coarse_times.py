import numpy as np
import pytest

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions
from soundfix.model.calibration import Calibration, Reason, Refusal
from tests.support.calibrate.driving import Drive, calibrated, errors_m, grove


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


def test_the_operator_is_told_why_they_get_none(last):
    assert set(last.arrays[["reason", "refusal"]][::3].tolist()) == {(Reason.UNLINKED, Refusal.WHOLE_SECONDS)}
    assert np.count_nonzero(last.arrays["refusal"] == Refusal.WHOLE_SECONDS) == len(last.arrays[::3])


def test_they_are_named_though_there_is_no_map_at_all():
    reports = grove().reports[:3000].copy()
    reports["array_time_s"] = np.floor(reports["array_time_s"])
    calibrator = Calibrator(grove().roster, Calibration(), CalibratorOptions())
    calibrator.observe(reports)
    outcome = calibrator.run(float(reports["received_s"][-1]))
    assert outcome.calibration is None and len(outcome.unfit) > 40
