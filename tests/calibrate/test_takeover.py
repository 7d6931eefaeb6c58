"""A new calibrator mends the present before it reads the past."""

from soundfix.simulator.truth import make_world, true_calibration
from tests.support.calibrate.driving import Drive, after, central


def test_a_reboot_just_after_a_takeover_at_peak_is_mended_within_twenty_seconds():
    world = make_world("fernmoor", 5, duration_s=560.0)
    previous, reports, (array,) = true_calibration(world), world.reports.copy(), central(world, 1)
    clocks, followed_s = previous.clocks, world.header.start + 535
    clocks["offset_s"] += clocks["drift"] * (followed_s - clocks["reference_array_time_s"])
    clocks["reference_array_time_s"] = followed_s
    reports["boot"][rebooted := after(world, reports, array, 541)] += 1
    reports["array_time_s"][rebooted] += 1.7
    drive = Drive(world, reports, previous, start_s=540.0).until(560)
    assert drive.first_time_s(lambda found: (found.clocks["array"] == array).sum() == 2, 541) < 561
