"""What is made of arrays that have rebooted, until sounds show where they stand and how they face."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.state.rehanging import turn_rad
from soundfix.calibrate.validate.bearings import SIGHTING, measure_axes
from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.model.calibration import MIRROR, PLACEMENT, UNKNOWN_HEADING_RAD, Handling
from soundfix.model.handling import separate_doubts, with_doubts
from tests.support.calibrate.driving import Drive, calibrated
from tests.support.calibrate.plain import START_S, Plain

ARRAYS, LATER_S, SHOTS_S = range(25), 200.0, 400.0


def in_rows(plain):
    """Return places roughly on a grid, in the same order every time."""
    cells = (np.arange(-2, 3)[:, None] + 1j * np.arange(-2, 3)).ravel()
    return 275 * (cells + plain.rng.uniform(-0.3, 0.3, (len(cells), 2)) @ [1, 1j])


def mapped_plain(seed):
    plain = Plain(seed)
    plain.put(ARRAYS, in_rows(plain))
    plain.sounds(0, 115, 1.5)
    return plain


def count_fixes(plain, num_shots=20):
    """Return how many fixes the stand-ins alone ever make of some shots, live and in a batch."""
    plain.false_reports(LATER_S, SHOTS_S - 60, 0.05)
    found, count = plain.drive(SHOTS_S - 10).last, len(plain.reports)
    assert found.clocks["rough"].sum() == len(ARRAYS)
    plain.shots(SHOTS_S, num_shots)
    reports = plain.reports[count:]
    proposals = Locator(found).step(reports, START_S + SHOTS_S + 15 * num_shots)
    return len({each.track for each in proposals if each.fix}), len(associate(reports, found).sounds)


@pytest.mark.parametrize("shuffled", [False, True])
def test_shots_are_not_put_at_the_old_site_of_arrays_that_were_carried_off_and_rebooted(shuffled):
    counts = []
    for plain in map(mapped_plain, (1, 2, 3)):
        plain.put(ARRAYS, plain.grid() if shuffled else in_rows(plain))
        counts.append(count_fixes(plain))
    assert np.sum(counts, axis=0).max() <= 1


def test_not_one_shot_in_a_thousand_is_put_at_the_old_site():
    plain = mapped_plain(1)
    plain.put(ARRAYS, in_rows(plain))
    assert count_fixes(plain, 1000) == (0, 0)


def count_stand_ins(found):
    return np.sum(found.clocks["rough"] & (found.clocks["until_array_time_s"] == np.inf))


def test_a_few_shots_withhold_the_stand_ins_of_arrays_that_were_carried_off_and_a_restart_keeps_them_so():
    plain = mapped_plain(1)
    plain.put(ARRAYS, in_rows(plain))
    plain.false_reports(LATER_S, SHOTS_S - 60, 0.05)
    plain.shots(SHOTS_S, 2)
    drive = plain.drive(SHOTS_S - 10)
    assert count_stand_ins(drive.last) == len(ARRAYS)
    found, count = drive.until(SHOTS_S + 45).last, len(plain.reports)
    plain.false_reports(SHOTS_S + 50, SHOTS_S + 150, 0.05)
    restarted = Drive(plain, plain.reports[count:], found, SHOTS_S + 50).until(SHOTS_S + 180)
    assert restarted.epochs and not any(count_stand_ins(each) for _, each in restarted.epochs)
    plain.shots(SHOTS_S + 200, 300)
    assert not len(associate(plain.reports[count:], found).sounds)


def test_a_shot_brings_back_the_stand_ins_that_a_sound_with_wild_bearings_has_withheld():
    plain = mapped_plain(1)
    places, headings = list(plain.places.values()), list(plain.headings.values())
    plain.put(ARRAYS, places)
    plain.sound(SHOTS_S, 0j)
    plain.put(ARRAYS, places, headings, reboot=False)
    plain.sound(SHOTS_S + 100, 100j)
    drive = plain.drive(SHOTS_S + 90)
    assert not count_stand_ins(drive.last)
    shot = plain.reports[plain.reports["received_s"] > START_S + SHOTS_S + 90]
    assert associate(shot, drive.until(SHOTS_S + 140).last).sounds["support"].tolist() == [len(shot)]


@pytest.mark.parametrize("turn_deg", [0, 15])
def test_shots_are_located_by_arrays_that_were_rebooted_where_they_stood(turn_deg):
    plain = mapped_plain(1)
    turns_rad = plain.rng.normal(0, np.radians(turn_deg), len(ARRAYS))
    plain.put(ARRAYS, list(plain.places.values()), list(plain.headings.values()) + turns_rad)
    assert count_fixes(plain) == (20, 20)


def test_shots_from_one_spot_do_not_calibrate_a_site_that_has_been_rehung():
    plain = mapped_plain(1)
    turns_rad = plain.rng.normal(0, np.radians(15), len(ARRAYS))
    plain.put(ARRAYS, list(plain.places.values()), list(plain.headings.values()) + turns_rad)
    times_s, places = LATER_S + 10.0 * np.arange(60), 300 + 200j + plain.rng.normal(0, 3, (60, 2)) @ [1, 1j]
    for time_s, place in zip(times_s, places, strict=True):
        plain.sound(time_s, place)
    plain.sounds(900, 1000, 0.5)
    drive = plain.drive(890)
    assert not (drive.last.arrays["boot"][calibrated(drive.last)] == 2).any()
    assert len(missed := plain.misses(drive, times_s[10:], places[10:])) == 50 and missed.mean() < 0.2
    assert len(calibrated(drive.until(1020).last)) > 20


def test_shots_from_one_spot_calibrate_the_arrays_round_it_after_a_power_cut():
    plain = mapped_plain(1)
    plain.put(ARRAYS, list(plain.places.values()), list(plain.headings.values()))
    for time_s in LATER_S + 10.0 * np.arange(30):
        plain.sound(time_s, 300 + 200j)
    found = plain.drive(LATER_S + 300).last
    assert np.sum(found.arrays["boot"][calibrated(found)] == 2) > 10


def test_the_doubts_in_an_epoch_of_release_0_5_0_become_a_handling():
    placements = np.zeros(3, PLACEMENT)
    placements["heading_sigma_rad"] = 0.02, np.hypot(0.02, np.radians(20)), UNKNOWN_HEADING_RAD
    placements["tilt_sigma_rad"] = 0.03, np.hypot(0.03, np.radians(6)), 0.3
    stored = placements.copy()
    separate_doubts(placements)
    assert placements["handling"].tolist() == [Handling.NONE, Handling.DOUBTED, Handling.NONE]
    for name in ("heading_sigma_rad", "tilt_sigma_rad"):
        assert placements[name][1] == pytest.approx(placements[name][0], rel=0.01)
        assert with_doubts(placements)[name] == pytest.approx(stored[name])


@pytest.mark.parametrize("hand", [np.ones(3), MIRROR])
@pytest.mark.parametrize("roll_deg", [0, 180])
def test_three_sightings_and_an_echo_give_the_axes_of_an_array_of_either_hand_and_way_up(hand, roll_deg):
    old, new = (
        Rotation.from_euler("xyz", [roll_deg + tilt, -tilt, heading], degrees=True).as_matrix() * hand
        for tilt, heading in ((-15, 10), (10, 140))
    )
    seen, bearings_rad = np.zeros(4, SIGHTING), np.array([0.0, 2.0, 4.5, 1.0])
    seen["toward"][:, 0], seen["toward"][:, 1] = np.cos(bearings_rad), np.sin(bearings_rad)
    seen["doa"], seen["bearing_var"] = seen["toward"] @ new, 0.01
    seen["doa"][3] *= -1
    assert turn_rad(measure_axes(seen, old, 3), new) < np.radians(4)
    assert measure_axes(seen[2:], old, 2) is None
