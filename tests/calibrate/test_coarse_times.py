import numpy as np

from tests.calibrate.driving import Drive, calibrated, errors_m, grove


def test_arrays_that_cut_their_times_to_whole_seconds_get_no_place_and_the_others_do():
    world, reports = grove(), grove().reports.copy()
    coarse = reports["array"] % 3 == 0
    reports["array_time_s"][coarse] = np.floor(reports["array_time_s"][coarse])
    last = Drive(world, reports).until(240).last
    assert not (last.placements["array"] % 3 == 0).any()
    assert len(calibrated(last)) >= 36 and np.abs(errors_m(world, last)).max() < 25
