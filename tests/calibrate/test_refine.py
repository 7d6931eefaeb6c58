import numpy as np

from soundfix.calibrate.mapping import refine
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.gate import is_stiff
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.calibrate.state.working_map import PLACED
from soundfix.calibrate.workers import InProcess
from soundfix.model.calibration import ClockIndex
from tests.support.calibrate.driving import Drive, after, calibrated, central, errors_m, grove


def test_a_reboot_is_mended_and_published_while_a_solve_runs_aside(monkeypatch):
    monkeypatch.setattr(refine, "_ASIDE_OBSERVATIONS", 0)
    monkeypatch.setattr(refine, "_SLOWNESS_ALLOWED", 400.0)
    world = grove()
    drive = Drive(world, world.reports.copy())
    refiner = drive.calibrator._refiner
    while not refiner.busy or drive.now_s < 150:
        drive.until(drive.now_s + 1)
    before, array = drive.last, central(world, 1)
    rebooted = after(world, drive.reports, array, drive.now_s)
    drive.reports["boot"][rebooted] += 1
    drive.reports["array_time_s"][rebooted] += 1.7

    meanwhile = drive.until(drive.now_s + 30).last
    assert refiner.busy
    assert array in calibrated(meanwhile)
    assert meanwhile.arrays["boot"][array] == before.arrays["boot"][array] + 1

    last = drive.until(420).last
    assert not refiner.busy
    assert np.median(last.placements["position_sigma_m"]) < np.median(before.placements["position_sigma_m"])
    assert np.median(np.abs(errors_m(world, last))) < 1.5
    rows = np.arange(len(drive.reports) - 500, len(drive.reports))
    error_s = ClockIndex(last.clocks).read(drive.reports[rows])[1] - world.origins["time_s"][rows]
    assert np.nanquantile(np.abs(error_s - np.nanmedian(error_s)), 0.9) < 0.01


class Starved(InProcess):
    has_finished = False

    def is_late(self):
        return not self.has_finished


def test_a_district_mends_a_reboot_however_long_its_solve_takes(monkeypatch):
    monkeypatch.setattr(refine, "_DISTRICT_ASIDE_OBSERVATIONS", 0)
    drive = Drive(world := grove(), world.reports.copy(), options=CalibratorOptions(shares_cores=True))
    refiner = drive.until(150).calibrator._refiner
    refiner._workers = workers = Starved()
    array = central(world, 1)
    drive.reports["boot"][rebooted := after(world, drive.reports, array, 300)] += 1
    drive.reports["array_time_s"][rebooted] += 1.7
    assert drive.until(300) and refiner.busy
    mended = drive.until(320).last
    assert refiner.busy and array in calibrated(mended) and array in mended.changes["array"]
    workers.has_finished = True
    assert np.abs(errors_m(world, drive.until(420).last)).max() < 15 and not refiner.busy


def speed_change_in_a_solve_mps(seam_error_m):
    drive = Drive(grove()).until(150)
    working_map = drive.calibrator._working_map
    (frame,), x_m = working_map.frames(), working_map.placements["position_m"][:, 0]
    guest = working_map.placements["withheld"] = x_m > np.quantile(x_m, 0.6)
    x_m[guest] -= seam_error_m
    before_mps = working_map.speed_mps(frame)
    drive.calibrator._refiner.refine(frame, grove().header.start + drive.now_s, Effort())
    return working_map.speed_mps(frame) - before_mps


def test_a_frame_that_was_laid_wrongly_at_a_seam_leaves_the_size_and_the_speed_of_sound_alone():
    change_mps = speed_change_in_a_solve_mps(25.0)
    assert abs(change_mps) < 1
    assert abs(change_mps - speed_change_in_a_solve_mps(0.0)) < 0.3


def test_with_no_thermometer_a_frame_whose_first_size_was_wrong_returns_to_the_assumed_speed():
    reports = grove().reports.copy()
    reports["temperature_c"] = np.nan
    drive = Drive(grove(), reports, options=CalibratorOptions(speed_of_sound_mps=340.0)).until(150)
    working_map, refiner = drive.calibrator._working_map, drive.calibrator._refiner
    (frame,) = working_map.frames()
    working_map.transform(frame, Sim3(0.96))
    refiner._evidence.transform(frame, Sim3(0.96))
    refiner.refine(frame, grove().header.start + drive.now_s, Effort())
    assert abs(working_map.speed_mps(frame) - 340) < 1


def test_a_hinge_that_the_whole_map_shares_keeps_no_array_from_being_shown():
    placements = np.zeros(12, PLACED)
    placements["position_m"][:, 0], placements["shown"][:10] = 300 * np.arange(12), True
    bending_m2 = np.array([*[60.0] * 10, 100.0, 300.0])[:, None, None] ** 2 * np.eye(2)
    assert is_stiff(placements, bending_m2, np.array([10, 11])).tolist() == [True, False]


def test_a_confirmed_array_is_shown_where_the_map_bends_too_much_for_a_provisional_one():
    placements = np.zeros(13, PLACED)
    placements["position_m"][:, 0], placements["shown"][:10] = 300 * np.arange(13), True
    placements["provisional"][10] = True
    bending_m2 = np.array([*[2.0] * 10, 20.0, 20.0, 40.0])[:, None, None] ** 2 * np.eye(2)
    assert is_stiff(placements, bending_m2, np.array([10, 11, 12])).tolist() == [False, True, False]
