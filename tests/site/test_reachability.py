from dataclasses import replace

import numpy as np
import pytest

from soundfix.cluster.roles.history import ArchiveHistory
from soundfix.model.calibration import Calibration
from soundfix.model.noise import Noise
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.health.reachability import Reachability
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from tests.support.locate.forest import START_S, changed, hear, numbered
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats, held_until, shots
from tests.support.store.ledgers import Store


@pytest.mark.parametrize("first_gap_s", [0.0, 1.0])
def test_a_burst_of_heartbeats_at_boot_is_outgrown(first_gap_s):
    reachability, epoch = Reachability(), Epoch(0, Calibration())
    for beat_s in [0.0, first_gap_s, *(3600.0 * np.arange(1, 30))]:
        beat = np.zeros(1, REPORT)
        beat["kind"], beat["array_time_s"], beat["received_s"] = HEARTBEAT_KIND, beat_s, beat_s
        reachability.hear(beat)
        reachability.judge(beat_s, 1, epoch)
    assert reachability.judge(beat_s + 3600, 1, epoch)[0]
    assert not reachability.judge(beat_s + 4 * 3600, 1, epoch)[0]


@pytest.mark.parametrize("count", [60, 5000])
def test_arrays_that_say_hello_and_then_beat_at_any_phase_are_not_called_silent(count):
    reachability, epoch = Reachability(), Epoch(0, Calibration())
    phases_s = np.random.default_rng(count).integers(1, 301, count)
    for now_s in range(2400):
        is_due = ((now_s - phases_s) % 300 == 0) | (now_s == 0)
        is_due[0] &= now_s < 1200
        if len(beats := np.zeros(is_due.sum(), REPORT)):
            beats["array"], beats["kind"] = np.flatnonzero(is_due), HEARTBEAT_KIND
            beats["array_time_s"] = beats["received_s"] = now_s
            reachability.hear(beats)
        reachable = reachability.judge(now_s, count, epoch)
        assert reachable[1:].all() and not reachability.overdue.any()
    assert not reachable[0]


def test_a_heartbeat_from_before_the_clock_was_set_does_not_hide_an_outage():
    beats = heartbeats(np.arange(1, 30, 2.0))
    beats["array_time_s"][:49] = 5.0
    stage = Stage(beats)
    stage.until(45)
    assert [state for _, state in stage.states] == ["healthy", "degraded"]


@pytest.mark.parametrize("restart_s", [60, 95])
def test_an_outage_is_marked_whenever_the_core_restarts(restart_s):
    stage = Stage(heartbeats(np.arange(1, 50, 12.0)))
    stage.until(restart_s)
    stage.restart()
    stage.until(restart_s + 40)
    assert [state for _, state in stage.states] == ["healthy", "degraded"]


def test_the_time_for_which_the_service_was_down_is_no_outage():
    after = [heartbeats(np.arange(603 + array / 10, 650, 6.0), [array]) for array in range(49)]
    stage = Stage(heartbeats(np.arange(1, 30, 6.0)), *after)
    stage.until(29)
    stage.leap(600)
    stage.restart()
    stage.until(645)
    assert [state for _, state in stage.states] == ["healthy"]


def test_reports_that_are_hidden_from_the_locator_do_not_pass_for_heartbeats(tmp_path):
    store = Store(tmp_path / "archive.sqlite")
    hidden = ArchiveHistory(store.path, store.archive, 0, masked_id=1000).mask(shots(1, 2, 3, 4, count=49))
    store.close()
    stage = Stage(hidden)
    stage.until(60)
    assert not stage.feed and [state for _, state in stage.states] == ["healthy", "unconfirmed"]


def test_the_outage_of_a_whole_site_without_heartbeats_is_marked():
    reports = numbered(*(hear(GROVE, 0.0, 0.0, time_s, count=1) for time_s in np.arange(0, 60, 0.2)))
    reports["array"] = np.random.default_rng(0).integers(0, 49, len(reports))
    stage = Stage(reports, calibration=changed(GROVE, "placements", clutter_hz=0.1))
    stage.until(90)
    assert [state for _, state in stage.states] == ["healthy", "unconfirmed"]


def chatter(arrays, since_s, until_s, gap_s):
    """False reports from some arrays, at random moments."""
    rng, count = np.random.default_rng(0), round(len(arrays) * (until_s - since_s) / gap_s)
    reports = np.repeat(hear(GROVE, 0.0, 0.0, count=1), count)
    reports["array"], reports["doa"] = rng.choice(arrays, count), [0.0, 0.0, 1.0]
    reports["array_time_s"] = reports["received_s"] = START_S + rng.uniform(since_s, until_s, count)
    return reports


def test_a_region_is_unconfirmed_while_all_but_one_array_are_silent_even_across_a_restart():
    stage = Stage(chatter(range(49), 0, 60, 2), chatter([0], 60, 200, 2), chatter(range(49), 200, 240, 2))
    stage.until(120)
    stage.restart()
    stage.until(240)
    (_, first), (marked_s, marked), (cleared_s, cleared) = stage.states
    assert (first, marked, cleared) == ("healthy", "unconfirmed", "healthy")
    assert 60 < marked_s < 90 and 200 < cleared_s < 205


def test_a_region_whose_arrays_seldom_report_stays_healthy_once_that_is_their_habit():
    stage = Stage(chatter(range(49), 0, 4000, 100))
    stage.until(2500, step_s=2.0)
    stage.restart()
    stage.until(4000, step_s=2.0)
    assert stage.states[-1][1] == "healthy" and stage.states[-1][0] < 600


def test_a_region_whose_arrays_deliver_but_have_no_clocks_is_degraded():
    stage = Stage(heartbeats(np.arange(1, 30, 2.0)), calibration=replace(GROVE, clocks=GROVE.clocks[:20]))
    stage.until(10)
    assert [(each.state, each.reason) for each in stage.history.head().regions[0]] == [
        ("degraded", "unusable")
    ]


def test_a_cold_start_in_which_nearly_all_arrays_die_says_so():
    stage = Stage(chatter(range(49), 0, 30, 2), chatter([0, 1], 30, 90, 2), calibration=Calibration())
    for until_s, reason in ((30, "unplaced"), (60, "quiet")):
        stage.until(until_s)
        assert [(each.state, each.reason) for each in stage.history.head().regions[0]] == [
            ("calibrating", reason)
        ]


def first_line_of_a_faint_sound_in_an_outage():
    """The nearest arrays are cut off, and the rest notice its onset 0.5 s late."""
    reports = hear(GROVE, *SPOTS_M[3], 10.5, count=10)[4:]
    stage = Stage(held_until(reports, 12.2))
    stage.until(13, step_s=0.05)
    first = stage.feed[0].location
    if not 2 < first.published - (START_S + 10) < 2.4:
        raise RuntimeError("it was not located just too late")
    return first


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/r64-whole-site-outage-unmarked.md"
)
def test_a_faint_sound_that_seems_prompt_in_an_outage_s_first_seconds_is_marked():
    assert first_line_of_a_faint_sound_in_an_outage().delayed


def test_the_bounds_of_a_faint_sound_that_seems_prompt_hold_its_true_time():
    first = first_line_of_a_faint_sound_in_an_outage()
    assert first.time_earliest < START_S + 10 < first.time_latest


def test_a_degraded_region_stays_so_when_a_standby_that_began_in_the_outage_takes_over():
    stage = Stage(heartbeats(np.arange(1, 30, 6.0)), heartbeats(np.arange(31, 200, 6.0), range(10)))
    stage.until(41)
    standby = Site(stage.roster, stage.history, Inline())
    standby.adopt(stage.epoch, GROVE)
    while stage.states[-1][1] == "healthy":
        stage.until(stage.now_s + 0.25)
        standby.receive(stage.history.reports_by_id(standby.next_report_id, len(stage.reports)))
        standby.decide(START_S + stage.now_s)
    stage.site = standby
    standby.lead()
    stage.until(150)
    assert [state for _, state in stage.states] == ["healthy", "degraded"]


def test_two_reports_in_a_degraded_region_get_a_line_however_long_it_has_been_quiet():
    rng, times_s = np.random.default_rng(0), 900.0 * np.arange(1, 21)
    pair = hear(GROVE, 0.0, 0.0, count=8)["array"][[5, 7]]
    sounds = [hear(GROVE, *rng.uniform(-200, 200, 2), time_s, count=49) for time_s in times_s]
    sounds = [each[np.isin(each["array"], pair)] for each in sounds]
    beats = heartbeats(np.arange(1, 300, 100.0)), heartbeats(np.arange(301, 19_000, 100.0), pair)
    stage = Stage(shots(1, 4, 7, 10, count=49), *sounds, *beats, calibration=replace(GROVE, noise=Noise()))
    for time_s in times_s:
        stage.until(time_s - 10, step_s=10.0)
        stage.until(time_s + 10)
    assert len(stage.standing("delayed")) == len(times_s)


def test_a_core_that_catches_up_does_not_excuse_the_arrays_that_were_silent_meanwhile():
    stage = Stage(heartbeats(np.arange(1, 30, 6.0)), heartbeats(np.arange(26, 90, 2.0), range(10)))
    stage.until(31)
    stage.leap(61)
    stage.site.receive(stage.history.receive_until(START_S + 33))
    stage.until(61.25, writing=False)
    stage.until(64)
    assert [state for _, state in stage.states] == ["healthy", "degraded"]
