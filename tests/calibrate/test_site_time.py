"""Site time follows clocks that step back or drift, and not a link that turns slower."""

import numpy as np
import pytest

from soundfix.model.calibration import ClockIndex
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.time_bounds import Onsets
from tests.support.calibrate.clock_steps import steps_of
from tests.support.calibrate.driving import Drive, grove
from tests.support.calibrate.outages import Troubles

WORLD = grove(1, 1500.0)


def assert_bounds_hold(troubles, until_s, lag_s):
    """Each sound's bounds must hold its true time by the last epoch, and be little wider than the lag."""
    reports, made_s = troubles.reports, troubles.made_s[troubles.order]
    drive, spans = Drive(WORLD, reports).until(until_s), LiveSpans(WORLD.roster)
    for time_s, calibration in [*drive.epochs, (until_s, drive.last)]:
        stop = np.searchsorted(reports["received_s"], WORLD.header.start + time_s)
        spans.observe(reports[spans.num_deliveries : stop])
        spans.adopt(calibration)
    read_s, events = ClockIndex(drive.last.clocks).read(reports)[1], WORLD.origins["event"][troubles.order]
    chosen = (made_s > 240) & (made_s < until_s - 20) & (events >= 0) & np.isfinite(read_s)
    widths_s = []
    for event in np.flatnonzero(np.bincount(events[chosen]) >= 3):
        own = np.flatnonzero(chosen & (events == event))
        # A line holds only reports whose readings fit each other.
        errors_s = read_s[own] - made_s[own]
        own = own[np.abs(errors_s - np.sort(errors_s)[len(own) // 2]) < 0.5]
        earliest_s, latest_s, *_ = Onsets(read_s[own[0]], 0.05, reports[own], read_s[own]).bounds(spans)
        assert earliest_s < WORLD.header.start + made_s[own[0]] < latest_s
        widths_s.append(latest_s - earliest_s)
    assert len(widths_s) > 10 and np.median(widths_s) < lag_s + 2.0


def behind_a_link(lags_s, jitter_s=0.0):
    """`lags_s` is the link's extra delay by the time, and each heartbeat is up to `jitter_s` off its beat."""
    troubles = Troubles(WORLD).hush(240, but_every_s=10)
    reports = troubles._reports
    off_s = np.random.default_rng(0).uniform(0, jitter_s, len(reports)) * (reports["kind"] == HEARTBEAT_KIND)
    reports["array_time_s"] += off_s
    reports["seq"] = 0  # the counters no longer follow the times
    reports["received_s"] += off_s + lags_s(troubles.made_s)
    return troubles


def share_right_behind_a_link(lags_s, jitter_s=0.0):
    troubles = behind_a_link(lags_s, jitter_s)
    return troubles.share_right(Drive(WORLD, troubles.reports).until(1490).last, 300, 1490, 0.5)


def test_a_backhaul_that_turns_slower_moves_no_time():
    assert share_right_behind_a_link(lambda time_s: 0.6 * (time_s > 300), 0.5) > 0.95


@pytest.mark.parametrize(("lag_s", "jitter_s"), [(1.0, 3.0), (6.0, 0.0)])
def test_a_slower_backhaul_that_passes_for_a_step_leaves_every_sound_within_its_bounds(lag_s, jitter_s):
    assert_bounds_hold(behind_a_link(lambda time_s: lag_s * (time_s > 300), jitter_s), 1490, lag_s)


def test_a_backhaul_that_slows_by_degrees_moves_no_time():
    assert share_right_behind_a_link(lambda time_s: np.interp(time_s, [100, 1500], [0, 0.95])) > 0.95


def after_a_slight_step_back(heartbeats):
    troubles = Troubles(WORLD).hush(240, but_every_s=10, heartbeats=heartbeats).step(300, -1.0)
    troubles._reports["seq"] = 0  # so only the heartbeats' period can show that the times went back
    return troubles


def test_a_step_back_that_is_not_yet_mended_leaves_every_sound_within_its_bounds():
    assert_bounds_hold(after_a_slight_step_back(heartbeats=False), 420, 1.0)


def test_a_slight_step_back_of_all_clocks_is_mended_within_two_minutes():
    troubles = after_a_slight_step_back(heartbeats=True)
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


def test_a_lag_with_no_witness_leaves_every_sound_within_its_bounds():
    """Its times and receipts are those of the test above, so no reading can be right in both."""
    assert_bounds_hold(behind_a_slow_link(WORLD, 2.0, heartbeats=False), 1490, 2.0)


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
