"""A slow site's clocks, followed together."""

import functools
from dataclasses import replace

import numpy as np
import pytest

from soundfix.calibrate.clocks.filters import joint_filter
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.tracker import Tracker
from soundfix.calibrate.workers import InProcess
from soundfix.model.calibration import ClockIndex
from soundfix.simulator.truth import make_world, true_calibration

HOURS, PARTING = 4, 8e-6


@functools.cache
def slow_world():
    return make_world("grove", 1, num_arrays=120, duration_s=HOURS * 3600.0, events_per_array_s=0.03 / 120)


def chart_in_halves(world):
    """The truth at the start, but for the western clocks' rate. Each half is a region."""
    true = true_calibration(world)
    clocks = true.clocks[np.unique(true.clocks["array"], return_index=True)[1]]
    x_m = true.placements["position_m"][clocks["placement"], 0]
    west = x_m < np.median(x_m)
    clocks["offset_s"] += clocks["drift"] * (world.header.start - clocks["reference_array_time_s"])
    clocks["reference_array_time_s"], clocks["until_array_time_s"] = world.header.start, np.inf
    clocks["offset_sigma_s"], clocks["drift_sigma"] = 0.002, 1e-6
    clocks["drift"] += PARTING * west
    true.arrays["clock"] = np.arange(len(clocks))
    true.placements["region"][clocks["placement"]] = west
    true.regions["air_time_s"] = world.header.start
    return WorkingMap.resume(replace(true, clocks=clocks, regions=np.repeat(true.regions, 2))), west


def rounds(world, working_map):
    """Yield the tracker after each minute's round."""
    intake, times_s = Intake(working_map), world.header.start + np.arange(60, HOURS * 3600, 60)
    tracker = Tracker(working_map, intake, SoundReservoir(), InProcess())
    ends = np.searchsorted(world.reports["received_s"], times_s)
    for time_s, reports in zip(times_s, np.split(world.reports, ends), strict=False):
        intake.observe(reports)
        tracker.advance(time_s, Effort())
        yield tracker


def apart_s(world, working_map, west):
    """How far the two halves' clocks differ at the end. Left alone, it would be 115 ms."""
    last = world.origins["time_s"] > world.header.end - 900
    error_s = (
        ClockIndex(working_map.snapshot().clocks).read(world.reports[last])[1] - world.origins["time_s"][last]
    )
    western = west[world.reports["array"][last]]
    return abs(np.median(error_s[western]) - np.median(error_s[~western]))


@pytest.mark.parametrize("largest_group", [120, 60], ids=["as one frame", "by region"])
def test_two_halves_whose_clocks_run_apart_are_brought_together(monkeypatch, largest_group):
    monkeypatch.setattr(joint_filter, "_LARGEST_GROUP", largest_group)
    working_map, west = chart_in_halves(slow_world())
    list(rounds(slow_world(), working_map))
    assert apart_s(slow_world(), working_map, west) < 0.015


@pytest.mark.parametrize("factor", [-1.0, np.nan])
def test_a_spoiled_covariance_is_begun_again_and_reaches_no_clock(factor):
    working_map, west = chart_in_halves(slow_world())
    for minute, tracker in enumerate(rounds(slow_world(), working_map)):
        if minute == 30:
            (group,) = tracker._joint_filter._groups.values()
            group.covariance *= factor
    assert apart_s(slow_world(), working_map, west) < 0.015


def test_a_slow_site_learns_its_noise_though_it_is_solved_before_any_lesson_is_full():
    working_map, _ = chart_in_halves(slow_world())
    for minute, tracker in enumerate(rounds(slow_world(), working_map)):
        if minute % 60 == 59:
            tracker.skip_to_now()
    assert working_map.calibration.noise.evidence > 0


def test_a_slow_site_that_gets_busy_leaves_the_costly_filter_within_seconds():
    working_map, _ = chart_in_halves(slow_world())
    joint = joint_filter.JointClockFilter(working_map)
    for time_s in (0.0, 120.0):
        joint.count_reports(time_s)
    assert joint.slow
    working_map.arrays["num_reports"] += 12
    joint.count_reports(136.0)
    assert not joint.slow
