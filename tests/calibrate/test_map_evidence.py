"""Only evidence against a map ends it, and such evidence always does."""

import numpy as np
import pytest

from soundfix.calibrate.repair.repairer import Repairer
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.validate.trials import hold_trials
from soundfix.model.calibration import Reason
from soundfix.model.earth import projection
from soundfix.model.tie import Tie
from tests.support.calibrate.driving import Drive, calibrated, present
from tests.support.calibrate.map_evidence import (
    ARRAYS,
    CALIBRATED_S,
    LATER_S,
    NEW_ARRAYS,
    calibrated_plain,
    rehung_nearby,
)
from tests.support.calibrate.plain import GUNSHOT, OTHER, Plain


def is_mapped(plain, drive, arrays):
    errors_m = plain.map_errors_m(drive.last, arrays)
    return len(errors_m) >= 0.9 * len(arrays) and errors_m.max() < 15


def fewest_in_use(drive, since_s=CALIBRATED_S):
    first = max(k for k, (time_s, _) in enumerate(drive.epochs) if time_s < since_s)
    return min(len(calibrated(found)) for _, found in drive.epochs[first:])


def changed(drive, what):
    return np.unique(drive.last.changes["array"][drive.last.changes["what"] == what])


@pytest.mark.parametrize("middle", [3000, 0], ids=["elsewhere", "on the same ground"])
def test_arrays_that_are_all_switched_off_and_redeployed_are_placed_again(middle):
    plain = calibrated_plain()
    plain.put(ARRAYS, plain.grid(middle=middle))
    plain.sounds(LATER_S, LATER_S + 150, 1.5, middle)
    drive = plain.drive(LATER_S + 150)
    assert is_mapped(plain, drive, ARRAYS) and len(changed(drive, Reason.MOVED)) > 20


@pytest.mark.parametrize("sigma_m", [35, 70])
def test_arrays_that_are_redeployed_in_the_same_order_on_a_like_layout_are_placed_again(sigma_m):
    plain = calibrated_plain()
    plain.put(ARRAYS, plain.rng.normal(0, sigma_m, (len(ARRAYS), 2)) @ [1, 1j] + list(plain.places.values()))
    plain.sounds(LATER_S, LATER_S + 150, 1.5)
    drive = plain.drive(LATER_S + 150)
    assert is_mapped(plain, drive, ARRAYS) and len(changed(drive, Reason.MOVED)) > 20


def test_a_busy_site_that_is_moved_with_no_reboot_is_out_of_use_within_a_minute_and_gets_a_new_frame():
    plain = calibrated_plain()
    plain.put(ARRAYS, plain.grid(middle=3000), reboot=False)
    plain.sounds(CALIBRATED_S, LATER_S + 60, 4, 3000)
    drive = plain.drive(LATER_S + 60)
    for _, found in (each for each in drive.epochs if each[0] > CALIBRATED_S + 60):
        frames = found.regions["frame"][present(found, calibrated(found))["region"]]
        assert "f1" not in {found.frames[frame].name for frame in frames}
    assert is_mapped(plain, drive, ARRAYS)


def test_far_shots_from_one_side_calibrate_no_array_of_a_rehung_site_at_a_wrong_place():
    plain = calibrated_plain()
    plain.put(ARRAYS, list(plain.places.values()))
    for time_s in np.arange(LATER_S, 1200, 6):
        time_s, range_m = time_s + plain.rng.uniform(0, 3), 900 * plain.rng.uniform(0.8, 1.2)
        plain.sound(time_s, range_m * np.exp(1j * plain.rng.uniform(0, 0.6)), half_range_m=1260)
    epochs = [found for _, found in plain.drive(780).epochs if len(calibrated(found)) > 1]
    assert max(plain.map_errors_m(found, ARRAYS).max() for found in epochs) < 15


def test_arrays_that_are_all_hung_back_facing_any_way_keep_their_frame():
    plain = calibrated_plain()
    plain.put(ARRAYS, list(plain.places.values()))
    plain.sounds(LATER_S, LATER_S + 150, 1.5)
    shots = plain.shots(LATER_S + 160, 20)
    drive = plain.drive(LATER_S + 360)
    assert is_mapped(plain, drive, ARRAYS) and len(changed(drive, Reason.TURNED)) > 20
    assert {frame.name for _, found in drive.epochs for frame in found.frames} == {"f1"}
    assert len(missed := plain.misses(drive, *shots)) > 15 and missed.mean() < 0.2


def test_the_map_of_rehung_arrays_does_not_swing_about_one_that_was_hardly_turned():
    plain = calibrated_plain()
    turns = plain.rng.uniform(0.4, np.pi, len(ARRAYS)) * plain.rng.choice([-1, 1], len(ARRAYS))
    headings = turns + list(plain.headings.values())
    headings[0] = plain.headings[0] + np.radians(4)
    plain.put(ARRAYS, list(plain.places.values()), headings)
    plain.sounds(LATER_S, LATER_S + 400, 1.5)
    placements = plain.drive(LATER_S + 400).last.placements
    apart_m = [np.ptp(placements["position_m"][placements["array"] == each, :2], axis=0) for each in ARRAYS]
    assert len(placements) > 1.8 * len(ARRAYS) and np.linalg.norm(apart_m, axis=1).max() < 15


@pytest.mark.parametrize("seed", [1, 4])
def test_the_map_of_arrays_that_were_rehung_on_nearby_trees_does_not_swing(seed):
    shifts_m = np.random.default_rng(seed).normal(0, 15, (len(ARRAYS), 2)) @ [1, 1j]
    old_m, new_m = rehung_nearby(seed, shifts_m)["position_m"][..., :2] @ [1, 1j]
    assert abs(np.angle(np.vdot(old_m - old_m.mean(), new_m - new_m.mean()), deg=True)) < 1
    assert abs(new_m.mean() - old_m.mean()) < 4


def test_the_ellipses_of_rehung_arrays_allow_for_all_having_moved_one_way():
    plain, earth = calibrated_plain(), projection((10.0, 20.0))
    old_m = np.array(list(plain.places.values()))
    ties = [Tie(f"a{k}", *earth(old_m[k].real, old_m[k].imag, inverse=True)[::-1], 3.0) for k in ARRAYS[::3]]
    plain.put(ARRAYS, new_m := old_m + 30)
    plain.sounds(LATER_S, LATER_S + 200, 1.5)
    found = Drive(plain, ties=ties).until(LATER_S + 200).last
    (frame,), rows = found.frames, present(found, ARRAYS)
    true_m = projection(frame.origin_lat_lon)(*earth(new_m.real, new_m.imag, inverse=True))
    error_m = rows["position_m"][:, :2] - np.column_stack(true_m)
    assert frame.unconfirmed and len(calibrated(found)) > 20
    assert (
        np.vecdot(error_m, np.linalg.solve(rows["shared_covariance_m2"], error_m[..., None])[..., 0]).max()
        < 6
    )


def test_an_array_that_is_taken_to_a_new_district_does_not_keep_it_from_calibrating():
    plain, district = calibrated_plain(), [12, *NEW_ARRAYS[:-1]]
    plain.put(district, plain.grid(middle=5000))
    for middle in (0, 5000):
        plain.sounds(CALIBRATED_S, 400, 1.5, middle)
    drive = plain.drive(400)
    assert is_mapped(plain, drive, district) and is_mapped(plain, drive, np.delete(ARRAYS, 12))
    assert 12 in changed(drive, Reason.MOVED)


@pytest.mark.parametrize("arrays", [ARRAYS, NEW_ARRAYS], ids=["same names", "new names"])
def test_a_trial_in_a_yard_does_not_keep_the_forest_from_calibrating(arrays):
    plain = Plain(1)
    plain.put(ARRAYS, plain.grid(spacing_m=6))
    plain.sounds(0, 300, 0.5, width_m=60)
    plain.take_up(ARRAYS)
    plain.put(arrays, plain.grid())
    plain.sounds(400, 680, 1.5)
    drive = plain.drive(680)
    assert drive.first_time_s(lambda found: len(calibrated(found)) > 20, 0) < 300
    assert is_mapped(plain, drive, arrays)


@pytest.mark.parametrize("rebooted", [False, True])
@pytest.mark.parametrize("spread_rad", [np.pi / 2, 2 * np.pi])
def test_bangs_from_far_beyond_a_quiet_site_do_not_end_its_map(spread_rad, rebooted):
    plain = calibrated_plain()
    if rebooted:
        plain.put(ARRAYS, list(plain.places.values()), list(plain.headings.values()))
    for time_s in np.arange(LATER_S, 1200, 10):
        place = 2800 * np.exp(1j * plain.rng.uniform(0, spread_rad))
        plain.sound(time_s + plain.rng.uniform(0, 5), place, half_range_m=4000)
    drive = plain.drive(1200)
    assert (drive.last.arrays["placement"] >= 0).all() and [each.name for each in drive.last.frames] == ["f1"]
    assert rebooted or fewest_in_use(drive) == 25


def test_a_quiet_site_that_is_moved_among_many_false_reports_is_set_aside_and_placed_again():
    plain = calibrated_plain()
    plain.false_reports(0, 1200, 0.1)
    plain.sounds(CALIBRATED_S, 1190, 0.05)
    plain.put(ARRAYS, plain.grid(middle=3000), reboot=False)
    plain.false_reports(1200, 4800, 0.1)
    plain.sounds(1200, 4800, 0.05, 3000)
    drive = plain.drive(4800)
    assert drive.first_time_s(lambda found: len(calibrated(found)) < 4, 1200) < 1200 + 1800
    assert [frame.name for frame in drive.last.frames] == ["f1", "f2"]
    assert is_mapped(plain, drive, ARRAYS)


def test_a_site_whose_clocks_alone_have_all_gone_wrong_keeps_its_frame(monkeypatch):
    monkeypatch.setattr(Repairer, "find_steps", lambda *_: False)
    plain = calibrated_plain()
    plain.clocks = {array: (boot, plain.rng.uniform(-3, 3)) for array, (boot, _) in plain.clocks.items()}
    plain.sounds(LATER_S, 1400, 0.2)
    drive = plain.drive(1400)
    assert is_mapped(plain, drive, ARRAYS) and [each.name for each in drive.last.frames] == ["f1"]
    assert len(plain.misses(drive, *plain.shots(1410, 10))) == 10


def test_fixes_hold_while_a_quiet_site_relearns_headings_after_a_round_of_battery_changes():
    missed = []
    for plain in map(calibrated_plain, (1, 2, 3)):
        headings = np.array(list(plain.headings.values())) + plain.rng.normal(0, np.radians(20), len(ARRAYS))
        plain.put(ARRAYS, list(plain.places.values()), headings)
        shots = [each[3:] for each in plain.shots(LATER_S, 20, 40.0)]
        missed += plain.misses(plain.drive(LATER_S + 800), *shots).tolist()
    assert len(missed) > 40 and np.mean(missed) < 0.1


def test_faint_sounds_take_no_array_out_of_use():
    plain = calibrated_plain()
    plain.false_reports(0, 720, 0.05)
    plain.sounds(CALIBRATED_S, 720, 0.005, kind=GUNSHOT)
    plain.sounds(CALIBRATED_S, 720, 2.5, kind=OTHER, half_range_m=175)
    assert fewest_in_use(plain.drive(720)) == 25


def test_among_faint_sounds_only_the_loud_ones_test_the_map():
    plain = calibrated_plain()
    working_map, count = plain.drive(CALIBRATED_S).calibrator._working_map, len(plain.reports)
    plain.sounds(LATER_S, LATER_S + 400, 2.5, kind=OTHER, half_range_m=175)
    plain.shots(LATER_S, 3, 30.0)
    heard = Association.of(plain.reports[count:], working_map, Effort())
    trials = hold_trials(heard, heard.trusted(), working_map)
    hearers = np.bincount(trials["sound"], trials["heard"])
    assert len(heard.trusted().sounds) > 15 and len(hearers) >= 3 and hearers.min() >= 5
