"""A lone sound that its receipts locate is read at their time, whatever its arrays' clocks have done."""

import numpy as np
import pytest

from soundfix.calibrate.clocks.receipts.one_report_clocks import cover_one_report
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.simulator.scenario import SCENARIOS
from soundfix.store.schema.epochs import pack_calibration, unpack_calibration, unpack_tables
from tests.support.calibrate.clock_steps import feed_of, steps_of
from tests.support.calibrate.driving import Drive, grove
from tests.support.calibrate.outages import Troubles
from tests.support.open_bugs import open_bug

WORLD = grove(1, 1500.0)
HEARTBEAT_S = SCENARIOS["grove"].heartbeat_s
WEST = np.argsort(WORLD.placements[np.argsort(WORLD.placements["array"])]["position_m"][:, 0])[:30]


def quiet(troubles):
    """From 240 s there is a sound every 200 s, and no heartbeat."""
    return troubles.hush(240, but_every_s=200, heartbeats=False)


UNPROVEN = open_bug("the counters skip too far to prove that time went back, so it may be a queue")


@pytest.mark.parametrize(
    ("arrays", "step_s"),
    [pytest.param(None, -400.0, marks=UNPROVEN), (None, 3.0), (WEST, 3.0), (WEST, -60.0)],
)
def test_the_first_sound_after_a_step_is_read_rightly_and_so_is_the_past(arrays, step_s):
    """The rest are stray reports, and those that the radio held up."""
    troubles = quiet(Troubles(WORLD).step(300, step_s, arrays))
    last = Drive(WORLD, troubles.reports).until(490).last
    assert troubles.share_right(last, 300, 490) > 0.75 and troubles.share_right(last, 60, 300, 0.5) > 0.97


def test_times_that_go_back_while_the_counters_go_on_prove_a_step_by_one_sound():
    troubles = quiet(Troubles(WORLD).step(300, -400.0))
    reports, rows = troubles._reports, troubles.order[np.argsort(troubles.made_s[troubles.order])]
    for array in np.unique(reports["array"]):
        own = rows[reports["array"][rows] == array]
        reports["seq"][own] = np.arange(len(own))
    last = Drive(WORLD, troubles.reports).until(490).last
    assert troubles.share_right(last, 300, 490) > 0.75 and troubles.share_right(last, 60, 300, 0.5) > 0.97


def test_a_sound_between_a_reboot_and_a_step_keeps_its_time_once_sounds_give_the_clocks():
    troubles = Troubles(WORLD).reboot(300).step(500, 45.0, WEST).hush(240, 600, 200, heartbeats=False)
    last = Drive(WORLD, troubles.reports).until(700).last
    assert troubles.share_right(last, 300, 500) > 0.75 and troubles.share_right(last, 600, 690) > 0.97


@pytest.mark.parametrize(("arrays", "late_s"), [(None, 3.0), (None, 30.0), (WEST, 1.0), (WEST, 30.0)])
def test_a_slow_radio_in_a_quiet_forest_is_no_step(arrays, late_s):
    troubles = quiet(Troubles(WORLD))
    received_s = troubles._reports["received_s"]
    received_s[troubles._of(arrays) & (troubles.made_s > 300)] += late_s
    last = Drive(WORLD, troubles.reports).until(690).last
    assert troubles.share_right(last, 300, 690, 0.5) == 1 and not len(steps_of(last, 0.5))


def test_a_backlog_of_one_sound_is_no_step():
    troubles = quiet(Troubles(WORLD)).cut_off(300, 620)
    last = Drive(WORLD, troubles.reports).until(635).last
    assert troubles.share_right(last, 300, 600, 0.5) == 1 and not cover_one_report(last.clocks).any()


def assert_no_clock_is_changed(troubles, until_s):
    drive = Drive(WORLD, troubles.reports).until(until_s)
    assert troubles.most_misread(drive, 300) == 0 and troubles.share_right(drive.last, 300, until_s, 0.5) == 1
    assert not len(steps_of(drive.last, 0.5)) and not cover_one_report(drive.last.clocks).any()


@pytest.mark.parametrize("gap_s", [0.08, 0.2])
def test_a_sound_that_waited_in_a_gateways_queue_keeps_its_time(gap_s):
    """The queue keeps the order of the reports, and so nearly their intervals."""
    troubles = quiet(Troubles(WORLD))
    queued = troubles.order[np.abs(troubles.made_s[troubles.order] - 450) < 150]
    troubles._reports["received_s"][queued] = WORLD.header.start + 600 + gap_s * np.arange(len(queued))
    assert_no_clock_is_changed(troubles, 690)


def with_a_queued_sound(troubles):
    """There is no other sound until 845 s."""
    troubles = quiet(troubles).hush(500, 800, heartbeats=False)
    queued = troubles.order[np.abs(troubles.made_s[troubles.order] - 450) < 150]
    troubles._reports["received_s"][queued] = WORLD.header.start + 600 + 0.2 * np.arange(len(queued))
    return troubles


def errors_of_a_queued_sound_s(troubles, until_s):
    troubles = with_a_queued_sound(troubles)
    return np.abs(troubles.errors_s(Drive(WORLD, troubles.reports).until(until_s).last, 300, 600))


@pytest.mark.parametrize(
    ("arrays", "until_s"),
    [
        (None, 890),
        (np.arange(0, 60, 2), 790),
        pytest.param(None, 790, marks=open_bug("no clock can say that it is late")),
    ],
)
def test_a_queued_sound_from_arrays_that_have_rebooted_keeps_its_time(arrays, until_s):
    errors_s = errors_of_a_queued_sound_s(Troubles(WORLD).reboot(300, arrays, shows_s=0.0), until_s)
    assert not (errors_s > 1).any() and (errors_s < 1).sum() >= 5


@pytest.mark.parametrize("is_queued", [False, True])
def test_a_sound_that_may_be_of_a_queue_or_of_a_step_has_bounds_that_hold_its_time(is_queued):
    """These are the two cases above in which nothing tells the right `time`."""
    if is_queued:
        troubles, until_s = with_a_queued_sound(Troubles(WORLD).reboot(300, shows_s=0.0)), 790
    else:
        troubles, until_s = quiet(Troubles(WORLD).step(300, -400.0)), 490
    reports, origins = troubles.reports, WORLD.origins[troubles.order]
    feed = feed_of(reports[reports["received_s"] < WORLD.header.start + until_s])
    made_s = WORLD.events["time_s"][origins["event"]]
    lines = [
        each
        for each in feed
        if each.report_ids and origins["time_s"][each.report_ids[0]] > WORLD.header.start + 300
    ]
    assert lines
    for line in lines:
        assert line.location.time_earliest <= made_s[line.report_ids[0]] <= line.location.time_latest


def test_a_queued_sound_is_not_dated_by_its_receipts_if_the_clocks_are_set_at_each_boot():
    assert not (errors_of_a_queued_sound_s(Troubles(WORLD).reboot(300), 790) > 1).any()


def test_a_congested_link_is_no_step():
    troubles = quiet(Troubles(WORLD))
    troubles._reports["received_s"] += np.interp(troubles.made_s, [300, 440, 640, 1200], [0, 130, 200, 0])
    assert_no_clock_is_changed(troubles, 1100)


@pytest.mark.parametrize("arrays", [None, WEST])
def test_an_uplink_that_sends_batches_is_no_step(arrays):
    """There is a heartbeat from each array in each batch, so they all wait as long as its last."""
    troubles, every_s = Troubles(WORLD).hush(240, but_every_s=500), 240.0
    reports, made_s = troubles._reports, troubles.made_s
    held = troubles._of(arrays) & (made_s > 300)
    phase_s = (made_s + 97.0 * reports["array"]) % every_s
    troubles._sent &= ~held | (reports["kind"] != HEARTBEAT_KIND) | (phase_s < HEARTBEAT_S)
    reports["received_s"][held] = WORLD.header.start + np.ceil(made_s[held] / every_s) * every_s + 0.3
    assert_no_clock_is_changed(troubles, 1490)


def test_a_restarted_calibrator_still_knows_the_radio():
    drive = Drive(WORLD).until(240)
    block = pack_calibration(drive.last, None)
    radio = WorkingMap.resume(unpack_calibration(block, unpack_tables([block], {}))).radio
    delays_s = WORLD.reports["received_s"] - WORLD.origins["time_s"]
    assert radio.sigma_s == pytest.approx(np.ptp(np.quantile(delays_s, [0.25, 0.75])), abs=0.05)


def test_a_backhaul_that_turns_two_seconds_slower_moves_no_time():
    troubles = Troubles(WORLD).hush(240, but_every_s=10)
    troubles._reports["received_s"] += 2.0 * (troubles.made_s > 300)
    last = Drive(WORLD, troubles.reports).until(1490).last
    assert troubles.share_right(last, 300, 1490, 0.5) > 0.95
