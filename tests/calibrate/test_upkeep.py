import numpy as np

from soundfix.model.calibration import ClockIndex
from soundfix.model.report import HEARTBEAT_KIND
from tests.support.calibrate.driving import Drive, grove


def shift_s(world, reports):
    """How far the site's clock moves between the fourth minute and the last report."""
    drive, read = Drive(world, reports), world.reports[5000:6000]
    epochs = drive.until(240).last, drive.until(reports["received_s"][-1] - world.header.start).last
    before_s, after_s = (ClockIndex(each.clocks).read(read)[1] for each in epochs)
    return np.nanmedian(after_s - before_s)


def after_four_minutes(world):
    return world.reports.copy(), world.reports["received_s"] > world.header.start + 240


def test_late_reports_in_a_silence_do_not_move_the_site_clock():
    world = grove(1, 240.0)
    sounded = world.reports[world.reports["kind"] != HEARTBEAT_KIND]
    # Half an hour of heartbeats, with a report now and then that the radio has held for a minute.
    silence = np.resize(sounded[-1500:], 12_000)
    received_s = world.reports["received_s"][-1] + np.linspace(1, 1800, len(silence))
    late = np.arange(len(silence)) % 1000 == 0
    silence["array_time_s"] += received_s - silence["received_s"] - 60 * late
    silence["received_s"], silence["kind"][~late] = received_s, HEARTBEAT_KIND
    silence["id"] = world.reports["id"][-1] + 1 + np.arange(len(silence))
    assert abs(shift_s(world, np.concatenate([world.reports, silence]).astype(world.reports.dtype))) < 0.2


def test_a_backlog_of_the_whole_site_does_not_move_the_site_clock():
    world = grove(1, 600.0)
    reports, held = after_four_minutes(world)
    # The radio is down for 15 minutes, and then drains at twice the pace of the sounds.
    reports["received_s"][held] = (reports["received_s"][held] + world.header.start + 240) / 2 + 900
    assert abs(shift_s(world, reports)) < 0.2


def test_the_site_clock_follows_a_step_of_the_service_clock():
    """Reports from before the step keep the times that their events were published with."""
    world = grove(1, 600.0)
    reports, later = after_four_minutes(world)
    reports["received_s"][later] += 900
    last = Drive(world, reports).until(240 + 900 + 90).last
    late_s = ClockIndex(last.clocks).read(reports)[1] - world.origins["time_s"]
    assert abs(np.nanmedian(late_s[later]) - np.nanmedian(late_s[~later]) - 900) < 0.2
    assert np.mean(np.abs(late_s - 900 * later) < 0.3) > 0.98
