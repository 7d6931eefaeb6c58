"""Every line's bounds hold its sound's true time, and are close where the clocks and the link are well."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.feed.incidents import summarise
from tests.support.locate.forest import START_S, numbered
from tests.support.site import stage as scripted
from tests.support.site import troubles
from tests.support.site.any_order import CHANCE, Played, widths_s
from tests.support.site.stage import GROVE, Stage, held_until, shots

CLOSE_S = 3.0  # the radio's spread is not yet known on a scripted stage


def heartbeats(times_s, arrays=range(49)):
    """They are stamped by the same clocks as the shots' reports."""
    reports = scripted.heartbeats(times_s, arrays)
    reports["array_time_s"] += GROVE.clocks["offset_s"][reports["array"]]
    return reports


def bounds_s(line):
    return line.time_earliest - START_S, line.time_latest - START_S


def test_a_prompt_shot_has_close_bounds():
    stage = Stage(heartbeats(np.arange(0, 120, 30)), shots(70))
    stage.until(120)
    ((earliest_s, latest_s),) = map(bounds_s, stage.standing())
    assert 70 - CLOSE_S / 2 < earliest_s < 70 < latest_s < 70 + CLOSE_S / 2


def test_bounds_reach_back_by_as_much_as_the_service_s_clock_is_known_to_be_ahead():
    stage = Stage(heartbeats(np.arange(0, 120, 30)), shots(70))
    stage.site.clock_ahead_s = 3600.0
    stage.until(120)
    ((earliest_s, latest_s),) = map(bounds_s, stage.standing())
    assert 70 - CLOSE_S / 2 < earliest_s + 3600 < 70 < latest_s


def test_a_backlog_is_wide_until_its_clocks_are_seen_to_have_run_on():
    stage = Stage(heartbeats([0, 30, 60, 700]), held_until(shots(200), 600))
    stage.until(690)
    (wide,) = stage.standing()
    assert bounds_s(wide)[0] < 60 and bounds_s(wide)[1] > 597
    stage.until(720)
    (close,) = stage.standing()
    assert 200 - CLOSE_S < bounds_s(close)[0] < 200 < bounds_s(close)[1] < 200 + CLOSE_S
    assert (close.event, close.revision, close.x) == (wide.event, wide.revision + 1, wide.x)


@pytest.mark.parametrize("step_s", [-150.0, 100.0])
def test_bounds_hold_a_shot_that_an_unnoticed_step_in_an_outage_has_misdated(step_s):
    backlog, later = held_until(shots(200), 600), heartbeats([700, 730, 760])
    for reports in backlog, later:
        reports["array_time_s"] += step_s
    stage = Stage(heartbeats([0, 30, 60]), backlog, later)
    stage.until(800)
    assert stage.times_s() == [200 + step_s]
    assert all(bounds_s(each.location)[0] < 200 < bounds_s(each.location)[1] for each in stage.feed)


def test_bounds_hold_a_shot_after_a_step_back_that_later_passes_for_drift():
    first, later = shots(1.2 * scripted.DAY_S), heartbeats(3 * scripted.DAY_S + np.arange(0, 90, 30))
    for reports in first, later:
        reports["array_time_s"] -= 9.0
    stage = Stage(heartbeats([0, 30, 60]), first, later)
    for since_s in (0, 1.2 * scripted.DAY_S, 3 * scripted.DAY_S):
        stage.leap(since_s)
        stage.until(since_s + 120)
    (line,) = stage.standing()
    assert bounds_s(line)[0] < 1.2 * scripted.DAY_S < bounds_s(line)[1]


def test_bounds_hold_once_a_slow_radio_s_delays_have_taken_in_a_step_forward_of_all_clocks():
    times_s, rng = np.arange(90, 200, 10), np.random.default_rng(0)
    reports = numbered(heartbeats(np.arange(0, 200, 2)), shots(*times_s, count=20))
    reports["array_time_s"] += 2.0 * (reports["received_s"] > START_S + 85)
    reports["received_s"] += rng.lognormal(0, 0.6, len(reports))
    stage = Stage(numbered(reports), calibration=replace(GROVE, radio_delays_s=(-1.5, -1.1, -0.8, -0.3, 0.4)))
    stage.until(260)
    earliest_s, latest_s = np.array(sorted(map(bounds_s, stage.standing()), key=max)).T
    assert (earliest_s < times_s).all() and (times_s < latest_s).all()


def test_a_stated_age_makes_a_backlog_close_at_once():
    backlog = shots(200)
    backlog["age_s"] = START_S + 600 - backlog["received_s"]
    stage = Stage(heartbeats([0, 30, 60]), held_until(backlog, 600))
    stage.until(690)
    assert len(stage.feed) == 1 and widths_s(stage.feed)[0] < CLOSE_S


def test_an_age_in_milliseconds_costs_only_itself():
    stage = Stage(heartbeats(np.arange(0, 120, 30)), shots(70, age_s=200.0))
    stage.until(120)
    ((earliest_s, latest_s),) = map(bounds_s, stage.standing())
    assert 70 - CLOSE_S / 2 < earliest_s < 70 < latest_s < 70 + CLOSE_S / 2


def calibrated_world(rate_hz, span_s, beating):
    world = troubles.Troubled(np.random.default_rng(1))
    troubles.add_spell(world, troubles.PEAK_HZ, troubles.CALIBRATED_S, beating)
    troubles.add_spell(world, rate_hz, span_s, beating)
    return world


@pytest.mark.parametrize(
    ("lag_s", "beating", "states_ages", "is_right"),
    [
        (2.0, False, False, False),
        (7.0, True, False, False),
        (2.0, True, False, True),
        (7.0, False, True, True),
    ],
)
def test_a_link_that_turns_slower_misdates_no_line_beyond_its_bounds(lag_s, beating, states_ages, is_right):
    """Without a witness its reports are those of a step back, and `time` follows them."""
    world = calibrated_world(0.15, 1200, beating)
    world.slow_links, world.states_ages = [(troubles.ARRAYS, 400, np.inf, lag_s)], states_ages
    world.cues = [] if is_right else [(1400, "restart", ()), (1400, "restart_calibrator", ())]
    played = Played(world)
    assert played.faults_on_the_way().keys() <= {CHANCE}
    assert played.faults_at_the_end().keys() <= (set() if is_right else {"misdated"})
    assert np.quantile(widths_s(played.standing), 0.95) < 2.0 + lag_s * (not states_ages)


@pytest.mark.parametrize("states_ages", [False, True])
def test_a_queued_shot_from_arrays_that_all_woke_in_1970_is_within_its_bounds(states_ages):
    world = calibrated_world(1e-9, 3000, beating=False)
    world.shots += [[1000.0, 100.0, 50.0], [2500.0, -200.0, 150.0], [3000.0, 0.0, -100.0]]
    world.clock_changes = [(800.0, array, "next", -START_S - 790.0 + array / 10) for array in troubles.ARRAYS]
    # Each array tries again after the same wait, so the receipts are those of a shot at 1600 s.
    world.slow_links, world.states_ages = [(troubles.ARRAYS, 700, 1500, 600.0)], states_ages
    played = Played(world)
    first = next(
        each for each in played.feed if each.report_ids and world.shots[played.shot(each)[0]][0] == 1000
    )
    assert played.faults_on_the_way().keys() <= {CHANCE}
    assert abs(first.location.time - START_S - 1000) < 1 or not states_ages


def lines_behind_a_slower_link(
    before_s, change_s, arrays=range(49), lag_s=8.0, restart=False, earlier=None, **columns
):
    """Some clocks change just as their links turn slower. The calibration follows receipts if all of them do.

    Every array last delivered `before_s` earlier. Return the lines of later shots, and their times.
    """
    times_s = before_s + np.arange(100, 290, 15)
    beats, later = heartbeats(before_s + np.arange(0, 300, 20)), shots(*times_s, count=20)
    for reports in beats, later:
        own = np.isin(reports["array"], arrays)
        reports["array_time_s"][own] += change_s
        reports["received_s"][own] += lag_s
        for name, value in columns.items():
            reports[name][own] = value
    stage, clocks = Stage(heartbeats([0]) if earlier is None else earlier, beats, later), GROVE.clocks.copy()
    unstated_s = lag_s - columns.get("age_s", 0.0)
    clocks["offset_s"][arrays] += change_s - unstated_s * (len(arrays) == len(clocks))
    clocks["boot"][arrays] = columns.get("boot", 0)
    clocks["reference_array_time_s"] = START_S + before_s + clocks["offset_s"]
    stage.until(10)
    stage.leap(before_s)
    stage.until(before_s + 80)
    stage.adopt(replace(GROVE, clocks=clocks))
    stage.until(before_s + 95)
    if restart:
        stage.restart()
    stage.until(before_s + 380)
    return zip(sorted(stage.standing(), key=lambda line: line.time_latest), times_s, strict=True)


def shots_behind_a_slower_link(*history, **more):
    """Return the bounds of those shots, less their true times."""
    lines = lines_behind_a_slower_link(*history, **more)
    return np.array([np.subtract(bounds_s(line), time_s) for line, time_s in lines])


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize(
    ("before_s", "change_s", "boot"),
    [(20, -5000.0, 1), (20, -5000.0, 0), (20, 8.0, 1), (900, 20.0, 0), (3 * scripted.DAY_S, 0.0, 0)],
    ids=["reboot", "uncounted reboot", "reboot to the old lead", "step forward", "days of silence"],
)
def test_bounds_hold_behind_a_link_that_turned_slower_unseen(before_s, change_s, boot, restart):
    earliest_s, latest_s = shots_behind_a_slower_link(before_s, change_s, restart=restart, boot=boot).T
    assert (earliest_s < 0).all() and (latest_s > 0).all()
    assert (latest_s - earliest_s < min(before_s + 8, 45) + CLOSE_S).all()


def test_ages_from_before_a_reboot_do_not_vouch_for_reports_that_state_none():
    """A radio's uplinks have their airtime as an age, and have none while a wait is in doubt."""
    earlier = heartbeats([0, 3, 6])
    earlier["age_s"] = 0.2
    earliest_s, latest_s = shots_behind_a_slower_link(900, -5000.0, boot=1, earlier=earlier).T
    assert (earliest_s < 0).all() and (latest_s > 0).all()


@pytest.mark.parametrize("airtime_s", [0.06, 1.48])
@pytest.mark.parametrize(("before_s", "change_s", "boot"), [(900, -5000.0, 1), (3 * scripted.DAY_S, 0.0, 0)])
def test_airtime_alone_does_not_vouch_for_the_way_from_a_gateway(before_s, change_s, boot, airtime_s):
    """A network server stamps an uplink only once the gateway's link has brought it."""
    earlier = heartbeats([0, 3, 6])
    earlier["age_s"] = airtime_s
    earlier["received_s"] += airtime_s
    more = {"boot": boot, "earlier": earlier, "age_s": airtime_s, "lag_s": 8.0}
    for line, time_s in lines_behind_a_slower_link(before_s, change_s, **more):
        assert bounds_s(line)[0] < time_s < bounds_s(line)[1]
        assert line.steady_link_assumed


def holds_or_says_why_not(line, time_s, states_ages):
    """Without ages, each of these histories gives exactly the reports of a harmless one."""
    if states_ages:
        return bounds_s(line)[0] < time_s < bounds_s(line)[1] and not line.steady_link_assumed
    return line.steady_link_assumed and summarise([line]).steady_link_assumed


@pytest.mark.parametrize("states_ages", [False, True])
def test_bounds_hold_or_say_what_they_assume_if_a_link_turns_slower_by_a_minute_at_a_reboot(states_ages):
    ages = {"age_s": 60.0} if states_ages else {}
    lines = lines_behind_a_slower_link(900, -5000.0, lag_s=60.0, boot=1, **ages)
    assert all(holds_or_says_why_not(line, time_s, states_ages) for line, time_s in lines)


@pytest.mark.parametrize("step_s", [3.0, -3.0])
@pytest.mark.parametrize("states_ages", [False, True])
def test_bounds_hold_or_say_what_they_assume_between_a_step_and_its_reversal(states_ages, step_s):
    """An age that would put a report before its sound is believed only if earlier ones have proved good."""
    beats, backlog = heartbeats([0, 30, 60, 700]), shots(200)
    if states_ages:
        beats["age_s"] = 8.0 * (np.abs(beats["received_s"] - START_S - 30) < 10)
        beats["received_s"] += beats["age_s"]
        backlog["age_s"] = START_S + 600 - backlog["received_s"]
    backlog["array_time_s"] += step_s
    stage = Stage(beats, held_until(backlog, 600))
    stage.until(720)
    (line,) = stage.standing()
    assert holds_or_says_why_not(line, 200, states_ages)


def shots_behind_a_lag_that_grows_like_drift(states_ages):
    """Return some shots' lines and true times, after a link has lost 20 µs a second for days.

    The calibration follows the receipts, as it must where crystals share such a drift.
    """
    end_s = 3 * scripted.DAY_S
    times_s = end_s + np.arange(20, 80, 15)
    reports = numbered(heartbeats(np.arange(0, end_s + 1, 1800)), shots(*times_s, count=20))
    lags_s = 20e-6 * (reports["received_s"] - START_S)
    reports["received_s"] += lags_s
    reports["age_s"] = states_ages * lags_s
    stage, clocks = Stage(reports), GROVE.clocks.copy()
    clocks["offset_s"] -= lags_s[-1] * (not states_ages)
    clocks["reference_array_time_s"] = START_S + end_s + clocks["offset_s"]
    for time_s in np.arange(0, end_s + 1, 1800):
        stage.leap(time_s)
        stage.until(time_s + 8, step_s=2.0)
    stage.adopt(replace(GROVE, clocks=clocks))
    stage.until(end_s + 150)
    return zip(sorted(stage.standing(), key=lambda line: line.time), times_s, strict=True)


@pytest.mark.parametrize("states_ages", [True, False])
def test_bounds_hold_or_say_what_they_assume_if_a_lag_grows_as_slowly_as_clocks_drift(states_ages):
    lines = shots_behind_a_lag_that_grows_like_drift(states_ages)
    assert all(holds_or_says_why_not(line, time_s, states_ages) for line, time_s in lines)


def test_stated_ages_keep_bounds_close_through_a_reboot_of_all_arrays():
    assert np.abs(shots_behind_a_slower_link(900, -5000.0, boot=1, age_s=8.0)).max() < CLOSE_S / 2


def test_a_few_arrays_that_ran_on_keep_bounds_close_through_a_reboot_of_the_rest():
    bounds = shots_behind_a_slower_link(900, -5000.0, np.flatnonzero(np.arange(49) % 4), lag_s=0.0, boot=1)
    assert np.abs(bounds).max() < CLOSE_S / 2


def test_ages_that_have_proved_good_are_believed_after_a_restart_against_a_late_calibration():
    beats, later = heartbeats(np.arange(0, 900, 20)), shots(800, count=20)
    for reports in beats, later:
        reports["age_s"] = 8.0 * (reports["received_s"] > START_S + 50)
        reports["received_s"] += reports["age_s"]
    stage, clocks = Stage(beats, later), GROVE.clocks.copy()
    clocks["offset_s"] -= 8.0
    stage.until(180)
    stage.adopt(replace(GROVE, clocks=clocks))
    stage.until(700)
    stage.restart()
    stage.until(900)
    ((earliest_s, latest_s),) = map(bounds_s, stage.standing())
    assert earliest_s < 800 < latest_s


def test_a_standby_gives_up_the_unseen_lags_that_its_leader_has_refuted_and_keeps_newer_ones():
    spans, beats = LiveSpans(Stage(shots(1)).roster), heartbeats([100, 120, 140], [0, 1])
    beats["boot"] = 0, 0, 1, 0, 1, 1
    spans.adopt(GROVE)
    spans.observe(beats)
    assert spans.unseen_s == {0: 20.0, 1: 20.0}
    spans.believe(np.arange(2), {}, {}, START_S + 130)
    assert spans.unseen_s == {1: 20.0}


@pytest.mark.parametrize("seed", [7210, 7237])
def test_a_world_whose_links_turned_slower_unseen_has_no_line_outside_its_bounds(seed):
    played = Played(troubles.draw(seed, (*troubles.TROUBLES, "slow link")))
    assert played.faults_on_the_way().keys() <= {CHANCE}


def widths_after_a_lag_s(arrays, proven_lag=None, restart=False):
    """Some clocks step back by 3 s at 100 s, and the calibration follows. Return later shots' widths."""
    beats, later = heartbeats(np.arange(0, 400, 20)), shots(*range(200, 390, 15), count=20)
    for reports in beats, later:
        reports["array_time_s"] -= 3.0 * (
            np.isin(reports["array"], arrays) & (reports["received_s"] > START_S + 100)
        )
    stage, clocks = Stage(beats, later), GROVE.clocks.copy()
    clocks["offset_s"][arrays] -= 3.0
    stage.until(180)
    stage.adopt(replace(GROVE, clocks=clocks, proven_lag=proven_lag))
    stage.until(195)
    if restart:
        stage.restart()
    stage.until(420)
    return np.array([line.time_latest - line.time_earliest for line in stage.standing()])


@pytest.mark.parametrize("restart", [False, True])
def test_a_lag_of_all_arrays_widens_every_later_line_also_after_a_restart(restart):
    widths = widths_after_a_lag_s(np.arange(49), restart=restart)
    assert len(widths) == 13 and (widths > 3).all() and (widths < 3 + CLOSE_S).all()


def test_a_lag_that_is_proven_to_be_a_step_widens_none():
    assert widths_after_a_lag_s(np.arange(49), (START_S + 100, 3.0)).max() < CLOSE_S


def test_a_few_arrays_that_have_no_lag_refute_that_of_the_rest():
    assert widths_after_a_lag_s(np.flatnonzero(np.arange(49) % 4)).max() < CLOSE_S
