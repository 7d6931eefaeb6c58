"""A third of the arrays are cut off for minutes, and their clocks step meanwhile."""

import functools

import numpy as np
import pytest

from soundfix.calibrate.clocks.repair.backlog_steps import BacklogSteps
from soundfix.calibrate.repair.repairer import Repairer
from soundfix.calibrate.validate.checker import Checker
from soundfix.simulator.scenario import Radio
from tests.support.calibrate.driving import Drive, central, grove, true_xy
from tests.support.calibrate.outages import Troubles
from tests.support.open_bugs import open_bug

busy_grove = functools.partial(grove, 1, num_arrays=36, events_per_array_s=4 / 36)


def western_outage(stepped_s, until_s, after_s=76.0):
    world = busy_grove(duration_s=until_s + after_s, radio=Radio(late_share=0.0))
    west = np.argsort(true_xy(world, np.arange(36)).real)[:12]
    return Troubles(world).step(stepped_s, 0.45, west).cut_off(150, until_s, per_s=30, arrays=west), west


def leave_steps_to_the_checker(monkeypatch):
    monkeypatch.setattr(Repairer, "find_steps", lambda *_: False)
    monkeypatch.setattr(BacklogSteps, "find", lambda *_: None)


def test_a_step_late_in_the_backlog_is_dated():
    troubles, _ = western_outage(620, 700)
    last = Drive(troubles.world, troubles.reports).until(776).last
    assert troubles.share_right(last, 550, 700, 0.2) > 0.99


def test_arrays_keep_their_placements_if_the_checker_finds_the_step_first(monkeypatch):
    leave_steps_to_the_checker(monkeypatch)
    troubles, _ = western_outage(200, 484)
    drive = Drive(troubles.world, troubles.reports).until(560)
    assert any(found.regions["fault"].any() for _, found in drive.epochs)
    assert len(drive.last.placements) == 36
    assert troubles.share_right(drive.last, 150, 480, 0.2) > 0.99


def test_clocks_that_were_just_mended_are_not_withdrawn_for_what_the_old_ones_missed(monkeypatch):
    troubles, west = western_outage(200, 484)
    answer, mended = Checker._answer_group, []

    def mend_and_answer(checker, *rest):
        if not mended:
            intake = checker._intake
            mended.append(intake.end_segments(west, intake.reports["received_s"][-1], intake.last_id))
            checker._working_map.step_clocks(mended[0], 0.45, 0.01)
        answer(checker, *rest)

    leave_steps_to_the_checker(monkeypatch)
    monkeypatch.setattr(Checker, "_answer_group", mend_and_answer)
    drive = Drive(troubles.world, troubles.reports).until(470)
    monkeypatch.setattr(Repairer, "_work_on_due", lambda *_: None)
    drive.until(560)
    assert mended and not any(found.regions["fault"].any() for _, found in drive.epochs)
    assert troubles.share_right(drive.last, 150, 480, 0.2) > 0.99


def test_the_end_of_a_backlog_does_not_pass_for_live_reports_of_the_old_clock():
    arrays = central(world := busy_grove(duration_s=400.0), 12)
    troubles = Troubles(world).step(200, 3.0, arrays).cut_off(150, 332, per_s=30, arrays=arrays)
    assert troubles.share_right(Drive(world, troubles.reports).until(400).last, 150, 330) > 0.99


def test_the_step_is_not_put_down_to_the_arrays_that_stayed_live():
    arrays = central(world := grove(2, duration_s=1000.0, num_arrays=30), 10)
    troubles = Troubles(world).step(780, 0.45, arrays).cut_off(200, 900, per_s=40, arrays=arrays)
    assert troubles.share_right(Drive(world, troubles.reports).until(1000).last, 600, 900, 0.2) > 0.99


def test_a_step_that_is_older_than_the_reports_held_is_dated_by_landmarks():
    world = grove(73, duration_s=1450.0, num_arrays=36, events_per_array_s=4 / 36)
    arrays = central(world, 12)
    troubles = Troubles(world).step(220, 3.0, arrays).cut_off(150, 1300, per_s=30, arrays=arrays)
    assert troubles.share_right(Drive(world, troubles.reports).until(1450).last, 150, 1300) > 0.99


def test_a_step_early_in_an_outage_of_twenty_minutes_is_dated():
    troubles, _ = western_outage(200, 1350, 150.0)
    last = Drive(troubles.world, troubles.reports).until(1500).last
    assert troubles.share_right(last, 150, 400, 0.2) > 0.99


def test_every_array_s_step_is_dated_though_they_are_found_at_different_times():
    arrays = central(world := busy_grove(duration_s=1250.0), 12)
    troubles = Troubles(world).step(200, 3.0, arrays).cut_off(150, 1100, per_s=30, arrays=arrays)
    assert troubles.share_right(Drive(world, troubles.reports).until(1250).last, 150, 1100) > 0.99


def test_a_step_that_is_older_than_the_landmarks_is_dated_by_the_kept_sounds():
    arrays = central(world := grove(79, duration_s=2500.0, num_arrays=36, events_per_array_s=4 / 36), 12)
    troubles = Troubles(world).step(250, 1.0, arrays).cut_off(150, 2200, per_s=30, arrays=arrays)
    assert troubles.share_right(Drive(world, troubles.reports).until(2500).last, 150, 2200, 0.2) > 0.99


def test_a_step_early_in_an_outage_of_over_half_an_hour_is_dated():
    arrays = central(world := grove(79, duration_s=2350.0, num_arrays=36, events_per_array_s=4 / 36), 12)
    troubles = Troubles(world).step(250, 1.0, arrays).cut_off(150, 2200, per_s=30, arrays=arrays)
    assert troubles.share_right(Drive(world, troubles.reports).until(2350).last, 150, 2200, 0.2) > 0.99


@pytest.mark.parametrize("step_s", [0.0, -0.7])
def test_a_step_is_found_while_its_backlog_drains_and_none_is_made_up(step_s):
    arrays = central(world := busy_grove(duration_s=560.0), 12)
    troubles = Troubles(world).step(200, step_s, arrays).cut_off(150, 480, per_s=8, arrays=arrays)
    last = Drive(world, troubles.reports).until(560).last
    errors_s = troubles.errors_s(last, 150, 480, received_s=550)
    assert np.mean(np.abs(errors_s) < 0.2) > 0.99
    assert set(last.changes["array"]) == set(arrays[: 12 * bool(step_s)])


@open_bug("A backlog is searched only for steps of up to 4 s")
def test_a_step_of_six_seconds_is_found_while_its_backlog_drains():
    arrays = central(world := busy_grove(duration_s=240.0), 12)
    troubles = Troubles(world).step(130, 6.0, arrays).cut_off(100, 200, per_s=2, arrays=arrays)
    errors_s = troubles.errors_s(Drive(world, troubles.reports).until(240).last, 130, 200, received_s=235)
    assert np.mean(np.abs(errors_s) > 1) < 0.01


@open_bug("journal/bugs/steps-that-cancel-in-a-backlog.md")
def test_a_step_that_is_undone_within_its_outage_is_dated():
    arrays = central(world := busy_grove(duration_s=300.0), 12)
    troubles = Troubles(world).step(150, 3.0, arrays).step(180, -3.0, arrays).cut_off(120, 220, arrays=arrays)
    assert troubles.share_right(Drive(world, troubles.reports).until(300).last, 150, 180) > 0.99
