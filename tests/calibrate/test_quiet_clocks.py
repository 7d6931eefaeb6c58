"""Days with few sounds, in which only receipts keep the clocks on the service's."""

import functools
from dataclasses import replace

import numpy as np

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.clocks.filters.receipts import read_receipts
from soundfix.calibrate.clocks.receipts.radio import Radio
from soundfix.calibrate.clocks.repair.clock_steps import StepFinder
from soundfix.calibrate.clocks.site_time.timekeeper import Timekeeper
from soundfix.calibrate.repair.repairer import Repairer
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import ClockIndex
from soundfix.simulator.truth import make_world, true_calibration

HOUR_S, DAY_S = 3600.0, 86_400.0


@functools.cache
def quiet_world():
    """A sound an hour."""
    return make_world("grove", 1, duration_s=8 * DAY_S, events_per_array_s=1 / HOUR_S / 60, heartbeat_s=0.0)


def timekeeper_of(working_map, intake):
    evidence = SoundReservoir()
    return Timekeeper(working_map, intake, evidence)


def chart_at_the_start(world, drift_error, drift_sigma):
    """Each clock is the line that fits it best, but for an error in its rate."""
    true, start_s = true_calibration(world), world.header.start
    clocks = true.clocks[np.unique(true.clocks["array"], return_index=True)[1]]
    for array, clock in enumerate(clocks):
        own = world.reports["array"] == array
        time_s = world.reports["array_time_s"][own]
        error_s = time_s - world.origins["time_s"][own]
        clock["drift"], clock["offset_s"] = np.polyfit(time_s - start_s, error_s, 1)
    clocks["reference_array_time_s"], clocks["until_array_time_s"] = start_s, np.inf
    clocks["drift"] += drift_error
    clocks["offset_sigma_s"], clocks["drift_sigma"] = 0.002, drift_sigma
    true.arrays["clock"] = np.arange(len(clocks))
    working_map = WorkingMap.resume(replace(true, clocks=clocks))
    working_map.radio.learn(world.reports["received_s"] - world.origins["time_s"])
    return working_map


def hourly_errors_s(world, reports, working_map, look):
    """Return the error of each report's site time, as read before `look` is given its hour's reports."""
    times_s = world.header.start + np.arange(HOUR_S, 8 * DAY_S, HOUR_S)
    hours, read_s = np.split(reports, np.searchsorted(reports["received_s"], times_s)), []
    for time_s, hour in zip(times_s, hours, strict=False):
        read_s.append(ClockIndex(working_map.snapshot().clocks).read(hour)[1])
        look(hour, time_s)
    read_s = np.concatenate(read_s)
    return np.abs(read_s - world.origins["time_s"][: len(read_s)])


def errors_with_checks_s(reports, drift_error):
    working_map = chart_at_the_start(quiet_world(), drift_error, 1e-7)
    intake = Intake(working_map)
    timekeeper = timekeeper_of(working_map, intake)

    def look(hour, time_s):
        intake.observe(hour)
        timekeeper.check_clocks(time_s)

    return hourly_errors_s(quiet_world(), reports, working_map, look)


def test_a_drift_that_all_crystals_share_does_not_carry_the_site_clock_off():
    """Left alone, it would end 5.5 s out."""
    for drift_error in (8e-6, -8e-6):
        assert np.quantile(errors_with_checks_s(quiet_world().reports, drift_error), 0.9) < 0.6


def test_steering_the_site_clock_leaves_the_segments_that_ended_long_ago_as_they_were():
    world = quiet_world()
    working_map = chart_at_the_start(world, 8e-6, 1e-7)
    ended = working_map.clocks[:1].copy()
    ended["boot"], ended["until_array_time_s"] = 0, world.header.start - DAY_S
    working_map.add_clocks(ended)
    intake, before_s = Intake(working_map), working_map.clocks["offset_s"].copy()
    timekeeper = timekeeper_of(working_map, intake)

    def look(hour, time_s):
        intake.observe(hour)
        timekeeper.check_clocks(time_s)

    hourly_errors_s(world, world.reports, working_map, look)
    moved_s = np.abs(working_map.clocks["offset_s"] - before_s)
    assert np.median(moved_s) > 4 and moved_s[-1] == 0


def test_a_clock_that_a_quiet_site_takes_days_to_find_holds_up_its_checks_for_only_an_hour():
    world = quiet_world()
    working_map, reports = chart_at_the_start(world, 0.0, 1e-7), world.reports[:200]
    intake, now_s = Intake(working_map), reports["received_s"][-1]
    repairer = Repairer(working_map, intake, SoundReservoir())
    intake.observe(reports)
    assert not repairer.holds_up_frames(now_s)
    intake.end_segments(reports["array"][-1:], now_s, intake.last_id)
    assert repairer.holds_up_frames(now_s) and repairer.holds_up_frames(now_s + HOUR_S / 2)
    assert repairer.awaits_clocks and not repairer.holds_up_frames(now_s + 2 * HOUR_S)


def test_a_step_amid_a_run_of_slow_deliveries_is_dated_by_its_own_report():
    """The run's first time is on the old clock, by which the new one would begin a month too late."""
    world = quiet_world()
    working_map, reports = (
        chart_at_the_start(world, 0.0, 1e-7),
        world.reports[world.reports["array"] == 0][:7],
    )
    reports["received_s"] = world.header.start + 10.0 * np.arange(7)
    reports["array_time_s"] = reports["received_s"] + working_map.clocks["offset_s"][0] - 2.0
    reports["array_time_s"][-1] -= 30 * DAY_S
    intake = Intake(working_map)
    intake.observe(reports)
    StepFinder(working_map, intake, SoundReservoir()).take(reports[-1:])
    assert 0 < reports["received_s"][-1] - working_map.read(reports)[1][-1] < 1


def test_a_quiet_days_backlog_does_not_move_the_site_clock():
    reports, since_s = quiet_world().reports.copy(), quiet_world().header.start + 2 * DAY_S
    held = (reports["received_s"] > since_s) & (reports["received_s"] < since_s + DAY_S)
    reports["received_s"][held] = since_s + DAY_S
    assert errors_with_checks_s(reports, 0.0).max() < 0.3


def test_receipts_teach_a_clock_its_rate():
    world = quiet_world()
    working_map = chart_at_the_start(world, 1e-5, 1e-5)
    true = working_map.clocks["drift"] - 1e-5
    hourly_errors_s(
        world, world.reports, working_map, lambda hour, _: len(hour) and read_receipts(hour, working_map, 6.0)
    )
    assert np.median(np.abs(working_map.clocks["drift"] - true)) < 3e-6


def test_a_radio_is_not_judged_by_its_first_few_reports():
    radio = Radio()
    for delay_s in (3.0, *np.linspace(0.15, 0.35, 60)):
        radio.learn(np.array([delay_s]))
        assert radio.usual_s < 0.6
    assert 0.15 < radio.usual_s < 0.3


def test_the_stragglers_that_end_a_busy_spell_do_not_move_the_site_clock_hours_later():
    world = make_world("grove", 1, duration_s=100.0)
    working_map, reports = chart_at_the_start(world, 0.0, 1e-7), world.reports.copy()
    reports["received_s"][-60:] += 0.4
    intake = Intake(working_map)
    timekeeper, end_s = timekeeper_of(working_map, intake), reports["received_s"][-1]
    intake.observe(reports[:-600])
    assert not timekeeper.check_clocks(reports["received_s"][-600])
    intake.observe(reports[-600:])
    assert not any(timekeeper.check_clocks(end_s + hours * HOUR_S) for hours in range(5))


def test_a_site_that_restarts_every_two_hours_still_checks_its_time():
    """Left alone, it would end 5.5 s out."""
    world = quiet_world()
    working_map = chart_at_the_start(world, 8e-6, 1e-7)

    def look(hour, time_s):
        if round((time_s - world.header.start) / HOUR_S) % 2:
            sent = world.reports[world.reports["received_s"] < time_s]
            (intake := Intake(working_map)).observe(
                sent[-Calibrator.memory_reports(working_map.snapshot()) :]
            )
            timekeeper_of(working_map, intake).check_clocks(time_s)

    assert np.quantile(hourly_errors_s(world, world.reports, working_map, look), 0.9) < 1.0
