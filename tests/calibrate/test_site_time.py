"""Site time follows clocks that step back or drift, and not a link that turns slower."""

import numpy as np
import pytest

from soundfix.model.report import HEARTBEAT_KIND
from tests.calibrate.driving import Drive, grove
from tests.calibrate.outages import Troubles
from tests.calibrate.test_clock_steps import steps_of

WORLD = grove(1, 1500.0)
OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/slower-backhaul-moves-time.md"
)


def share_right_behind_a_link(lags_s, jitter_s=0.0):
    """`lags_s` is the link's extra delay by the time, and each heartbeat is up to `jitter_s` off its beat."""
    troubles = Troubles(WORLD).hush(240, but_every_s=10)
    reports = troubles._reports
    off_s = np.random.default_rng(0).uniform(0, jitter_s, len(reports)) * (reports["kind"] == HEARTBEAT_KIND)
    reports["array_time_s"] += off_s
    reports["seq"] = 0  # the counters no longer follow the times
    reports["received_s"] += off_s + lags_s(troubles.made_s)
    return troubles.share_right(Drive(WORLD, troubles.reports).until(1490).last, 300, 1490, 0.5)


@pytest.mark.parametrize(
    ("lag_s", "jitter_s"),
    [pytest.param(1.0, 3.0, marks=OPEN), (0.6, 0.5), pytest.param(6.0, 0.0, marks=OPEN)],
)
def test_a_backhaul_that_turns_slower_moves_no_time(lag_s, jitter_s):
    assert share_right_behind_a_link(lambda time_s: lag_s * (time_s > 300), jitter_s) > 0.95


def test_a_backhaul_that_slows_by_degrees_moves_no_time():
    assert share_right_behind_a_link(lambda time_s: np.interp(time_s, [100, 1500], [0, 0.95])) > 0.95


@pytest.mark.parametrize("heartbeats", [True, pytest.param(False, marks=OPEN)])
def test_a_slight_step_back_of_all_clocks_is_mended_within_two_minutes(heartbeats):
    troubles = Troubles(WORLD).hush(240, but_every_s=10, heartbeats=heartbeats).step(300, -1.0)
    troubles._reports["seq"] = 0  # so only the heartbeats' period can show that the times went back
    last = Drive(WORLD, troubles.reports).until(420).last
    assert len(steps_of(last, 0.5)) > 50 and troubles.share_right(last, 60, 410, 0.5) > 0.97


def test_clocks_that_have_lately_stepped_together_need_no_evidence_for_a_step_back():
    troubles = Troubles(WORLD).step(220, 3.0).hush(260, but_every_s=10, heartbeats=False).step(400, -1.5)
    troubles._reports["seq"] = 0
    assert troubles.share_right(Drive(WORLD, troubles.reports).until(1490).last, 260, 1490, 0.5) > 0.95


def test_a_lag_that_stays_is_followed_without_evidence():
    """The receipts are also those of a service whose own clock is put forward."""
    troubles = Troubles(WORLD).hush(240, but_every_s=10, heartbeats=False).step(300, -3.0)
    troubles._reports["seq"] = 0
    assert troubles.share_right(Drive(WORLD, troubles.reports).until(1490).last, 1200, 1490, 0.5) > 0.95


def behind_a_slow_link(world, lag_s, until_s=np.inf, heartbeats=True):
    troubles = Troubles(world).hush(240, but_every_s=10, heartbeats=heartbeats)
    troubles._reports["received_s"] += lag_s * ((troubles.made_s > 300) & (troubles.made_s < until_s))
    return troubles


def test_a_step_back_with_no_evidence_is_mended_from_its_start():
    troubles = Troubles(WORLD).hush(240, but_every_s=10, heartbeats=False).step(300, -2.0)
    troubles._reports["seq"] = 0
    assert troubles.share_right(Drive(WORLD, troubles.reports).until(1490).last, 300, 1490, 0.5) > 0.95


@OPEN
def test_a_lag_that_no_step_explains_is_followed_without_changing_the_past():
    troubles = behind_a_slow_link(WORLD, 2.0, heartbeats=False)
    last = Drive(WORLD, troubles.reports).until(1490).last
    assert troubles.share_right(last, 60, 800, 0.5) > 0.99
    assert np.median(troubles.errors_s(last, 1300, 1490)) == pytest.approx(2.0, abs=0.2)


def test_a_slow_spell_leaves_no_trace_however_long_it_lasts():
    world = grove(1, 5400.0)
    troubles = behind_a_slow_link(world, 2.0, 2300)
    last = Drive(world, troubles.reports).until(3000).last
    assert troubles.share_right(last, 60, 2990, 0.2) > 0.99 and not len(steps_of(last, 0.2))
    troubles = behind_a_slow_link(world, 3.0)
    assert troubles.share_right(Drive(world, troubles.reports).until(5390).last, 60, 5390, 0.5) > 0.99


@pytest.mark.parametrize(("gain_s", "lag_s"), [(3.0, 3.0), (3600.0, 0.0)], ids=["put forward", "suspended"])
def test_what_the_service_gains_on_its_uptime_is_followed_at_once_if_receipts_show_it(gain_s, lag_s):
    """The first has the receipts and the heartbeats of a slower link."""
    troubles = behind_a_slow_link(WORLD, lag_s)
    drive = Drive(WORLD, troubles.reports)
    for time_s in range(10, 490, 10):
        drive.until(time_s)
        drive.calibrator.note_uptime(WORLD.header.start + time_s, time_s - gain_s * (time_s >= 300))
    assert troubles.share_right(drive.last, 60, 295, 0.5) > 0.99
    assert (drive.last.proven_lag or (0.0, 0.0))[1] == pytest.approx(lag_s, abs=0.01)
    assert np.median(troubles.errors_s(drive.last, 305, 480)) == pytest.approx(lag_s, abs=0.2)


def test_a_step_that_broke_the_beat_in_a_silence_is_mended_from_its_start():
    world = grove(1, 2400.0)
    troubles = Troubles(world).hush(240, but_every_s=10).step(350, -2.0)
    reports, made_s = troubles._reports, troubles.made_s
    reports["seq"] = 0
    lost = (made_s > 300) & (made_s < np.where(reports["kind"] == HEARTBEAT_KIND, 600, 720))
    troubles._sent &= ~lost
    assert troubles.share_right(Drive(world, troubles.reports).until(2390).last, 720, 2390, 0.5) > 0.95


def test_a_long_slow_spell_does_not_make_the_short_ones_after_it_pass_for_steps():
    world = grove(1, 3600.0)
    troubles = Troubles(world).hush(240, but_every_s=2, heartbeats=False)
    for start_s, end_s in (400, 1500), (2000, 2240), (2700, 2940):
        troubles._reports["received_s"] += 2.0 * ((troubles.made_s > start_s) & (troubles.made_s < end_s))
    assert troubles.share_right(Drive(world, troubles.reports).until(3590).last, 2000, 3590, 0.5) > 0.95


def test_stated_ages_keep_a_long_lag_from_moving_any_time():
    troubles = behind_a_slow_link(WORLD, 6.0, heartbeats=False)
    troubles._reports["age_s"] = 6.0 * (troubles.made_s > 300)
    assert troubles.share_right(Drive(WORLD, troubles.reports).until(1490).last, 60, 1490, 0.5) > 0.99


def test_ages_in_milliseconds_move_no_time_even_in_a_cold_start():
    troubles = Troubles(WORLD).hush(240, but_every_s=10)
    troubles._reports["age_s"] = np.random.default_rng(0).uniform(20, 200, len(troubles.made_s))
    assert troubles.share_right(Drive(WORLD, troubles.reports).until(900).last, 60, 900, 0.3) > 0.99
