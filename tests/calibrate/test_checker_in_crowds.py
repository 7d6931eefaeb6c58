"""In a crowd, arrays miss half of the sounds beside them, since they are still dead from the last."""

import functools
from dataclasses import replace

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.validate.trials import hold_trials
from soundfix.simulator.truth import make_world, true_calibration
from tests.support.calibrate.checker import faults
from tests.support.calibrate.driving import Drive, calibrated, grove
from tests.support.calibrate.plain import Plain
from tests.support.open_bugs import open_bug


@functools.cache
def crowded_site():
    """Its busiest arrays report three times a second, and are dead for 0.21 s each time."""
    world = make_world("crowds", 8314)
    true = true_calibration(world)
    return world, replace(true, noise=replace(true.noise, dead_s=0.21))


def test_a_crowd_that_keeps_detectors_dead_withdraws_nothing_of_a_right_map():
    world, good = crowded_site()
    drive = Drive(world, previous=good).until(30)
    assert not faults(drive) and len(calibrated(drive.last)) == 250


def test_a_report_that_a_wrong_clock_makes_early_does_not_excuse_the_miss_of_its_own_sound():
    world = grove()
    true, reports = true_calibration(world), world.reports[:4000].copy()
    stepped = np.unique(reports["array"])[::8]
    reports["array_time_s"][np.isin(reports["array"], stepped)] -= 0.3

    def num_misses(dead_s):
        drive = Drive(world, previous=replace(true, noise=replace(true.noise, dead_s=dead_s)))
        working_map = drive.until(1e-3).calibrator._working_map
        heard = Association.of(reports, working_map, Effort())
        trials = hold_trials(heard, heard.trusted(), working_map)
        ids = working_map.placements["id"][np.isin(working_map.placements["array"], stepped)]
        return np.count_nonzero(~trials["heard"] & np.isin(trials["placement_id"], ids))

    # Other sounds do come within so long a dead time, and excuse some.
    assert num_misses(1.0) > 0.5 * num_misses(0.0) > 50


def without_dead_time(reports, dead_s):
    """Return the reports that detectors send if each is dead for so long after one."""
    kept, last_s = np.zeros(len(reports), bool), {}
    for row in np.argsort(reports["array_time_s"]):
        array, time_s = reports[["array", "array_time_s"]][row].item()
        if time_s - last_s.get(array, 0.0) >= dead_s:
            kept[row], last_s[array] = True, time_s
    return reports[kept]


def shift_the_west(plain, by_m):
    west = [array for array, place in plain.places.items() if place.real < 0]
    places, headings = ([each[array] for array in west] for each in (plain.places, plain.headings))
    plain.put(west, np.array(places) + by_m, headings, reboot=False)


def shifted_among_dead_detectors(seed, until_s):
    """Return a world whose west is shifted at 280 s, and a drive up to then."""
    plain = Plain(seed)
    plain.put(range(36), plain.grid(6, 6))
    plain.sounds(0, 200, 1.0)
    plain.sounds(200, 280, 3.0)
    shift_the_west(plain, 70j)
    plain.sounds(280, until_s, 3.0)
    drive = Drive(plain, without_dead_time(plain.reports, 1.0)).until(280)
    if len(calibrated(drive.last)) < 36:
        raise RuntimeError("the site had no whole map before the shift")
    return plain, drive


def test_a_shifted_district_is_noticed_in_two_minutes_among_detectors_that_are_often_dead():
    plain, drive = shifted_among_dead_detectors(3, 400)
    assert plain.map_errors_m(drive.until(400).last, range(36)).max(initial=0) < 25


def test_an_array_whose_new_clock_has_taken_up_its_shift_is_put_right():
    plain, drive = shifted_among_dead_detectors(6, 520)
    errors_m = plain.map_errors_m(drive.until(520).last, range(36))
    assert len(errors_m) > 33 and errors_m.max() < 25


@open_bug("journal/bugs/wrong-map-noticed-late.md")
def test_ellipses_hold_in_the_minute_after_half_of_a_busy_site_has_shifted_by_20_m():
    plain = Plain(2)
    plain.put(range(36), plain.grid(6, 6))
    plain.sounds(0, 150, 1.0)
    shift_the_west(plain, 20j)
    shots = plain.shots(155, 12, 5.0)
    assert plain.misses(plain.drive(215), *shots).sum() <= 1


@open_bug("journal/a-shift-among-deaf-detectors.md")
def test_no_array_of_such_a_district_is_still_calibrated_at_its_old_place_after_two_minutes():
    for seed in (8, 11, 16):
        plain, drive = shifted_among_dead_detectors(seed, 400)
        assert plain.map_errors_m(drive.until(400).last, range(36)).max(initial=0) < 25
