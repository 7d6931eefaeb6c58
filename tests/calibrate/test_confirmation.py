"""An array that misses the sounds round its place stays in use, but is not called calibrated."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.model.calibration import State
from soundfix.site.epochs.calibration_lines import calibration_lines
from tests.support.calibrate.driving import Drive
from tests.support.calibrate.plain import START_S, Plain


def mapped_plain():
    """Return it with its middle array."""
    plain = Plain(2)
    plain.put(range(25), plain.grid())
    plain.sounds(0, 120, 1.5)
    return plain, min(plain.places, key=lambda each: abs(plain.places[each]))


def unconfirmed(plain, found):
    lines = calibration_lines(1, START_S, found, plain.roster)
    return [(line.array, line.reason) for line in lines if line.state == "unconfirmed"]


def test_an_array_out_of_earshot_is_unconfirmed_and_stays_so_through_a_restart():
    plain, array = mapped_plain()
    plain.put([array], [5000], reboot=False)
    plain.sounds(120, 240, 0.5)
    plain.false_reports(0, 400, 0.02)
    found = plain.drive(250).last
    assert unconfirmed(plain, found) == [(f"a{array}", "misses_sounds")]
    reports = plain.reports
    restarted = Drive(plain, reports[reports["received_s"] > START_S + 250], found, 250).until(400)
    assert all(each.arrays["state"][array] == State.UNCONFIRMED for _, each in restarted.epochs)


@pytest.mark.parametrize(("sends_until_s", "reason"), [(240, "misses_sounds"), (120, None)])
def test_a_silent_array_keeps_its_reason_only_if_it_missed_sounds_while_it_still_sent(sends_until_s, reason):
    plain, array = mapped_plain()
    plain.put([array], [5000], reboot=False)
    plain.false_reports(0, sends_until_s, 0.1)
    plain.sounds(120, 240, 0.5)
    plain.take_up([array])
    plain.sounds(240, 900, 0.5)
    found, reports = plain.drive(450).last, plain.reports
    restarted = Drive(plain, reports[reports["received_s"] > START_S + 450], found, 450).until(900).last
    lines = [calibration_lines(1, START_S, each, plain.roster)[array] for each in (found, restarted)]
    assert [(line.state, line.reason) for line in lines] == 2 * [("silent", reason)]


def test_two_misses_are_enough_against_a_provisional_place_that_rests_on_a_few_sounds():
    plain, array = mapped_plain()
    found, count = plain.drive(130).last, len(plain.reports)
    home, heading = plain.places[array], plain.headings[array]
    plain.put([array], [5000], reboot=False)
    for time_s, offset_m in ((140, 100), (150, 100j)):
        plain.sound(time_s, home + offset_m)
    plain.put([array], [home], [heading], reboot=False)
    for time_s in (250, 260):
        plain.sound(time_s, home + 100)
    thin = replace(found, placements=found.placements.copy())
    thin.placements[["provisional", "num_observations"]][found.arrays["placement"][array]] = True, 8
    for previous, expected in ((found, []), (thin, [(f"a{array}", "few_sounds")])):
        drive = Drive(plain, plain.reports[count:], previous, 130).until(240)
        assert unconfirmed(plain, [previous, *(each for _, each in drive.epochs)][-1]) == expected
    assert not np.any(drive.until(320).last.arrays["state"] == State.UNCONFIRMED)
