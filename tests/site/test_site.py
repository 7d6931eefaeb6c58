"""The core on simulated reports, with the true calibration, through takeovers, restarts and outages."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.calibrate.state import slices
from soundfix.locate.batch import associate
from soundfix.locate.proposal import Fix, Proposal
from soundfix.model.calibration import NO_ROW, Frame
from soundfix.simulator.truth import true_calibration
from soundfix.site import leader
from soundfix.site.backfill import gathering, ranges, second_look
from soundfix.site.dating.outages import Outages
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.storage import memory
from tests.support.site.feed_rules import check_order
from tests.support.site.site import STEP_S, Run, world  # noqa: F401

# ruff: noqa: F811


def test_takeovers_change_nothing_that_a_ranger_sees_in_the_end(world):
    steady, faulty = Run(world), Run(world)
    steady.start()
    steady.until(300)
    faulty.start()
    for fault_s in range(20, 240, 20):
        standby = faulty.start(lead=False)
        faulty.until(fault_s)
        del faulty.sites[0]
        faulty.until(fault_s + 0.7)
        standby.lead()
    faulty.until(300)
    assert len(steady.located().keys() - faulty.located().keys()) <= 1
    assert len(faulty.feed) < 1.02 * len(steady.feed)


def test_reports_stored_while_no_core_ran_are_located_afterwards(world):
    run = Run(world)
    run.start()
    run.until(60)
    run.sites.clear()
    run.until(150)
    run.start()
    run.until(300)
    assert run.recall(55, 155) >= 0.99
    assert all(run.located()[event].delayed for event in run.heard(62, 145) & run.located().keys())


def test_reports_of_a_boot_that_the_calibrator_has_not_heard_of_stay_owed(world):
    run = Run(world)
    before = replace(
        run.calibration, arrays=run.calibration.arrays.copy(), clocks=run.calibration.clocks.copy()
    )
    before.arrays["boot"] -= 1
    before.clocks["boot"] -= 1
    site = run.start(calibrated=False, lead=False)
    site.adopt(1, before)
    site.lead()
    run.until(70)
    site.adopt(2, run.calibration)
    run.until(300)
    assert run.recall(0, 60) > 0.98


def test_the_backfill_does_not_flood_the_feed_however_often_the_core_steps(world, monkeypatch):
    run = Run(world)
    site = run.start(calibrated=False)
    run.until(240)
    site.adopt(1, run.calibration)
    monkeypatch.setattr("tests.support.site.site.STEP_S", 0.001)
    run.until(248)
    published_s = np.array([line.location.published for line in run.feed])
    assert len(published_s) > 600
    assert (published_s[200:] - published_s[:-200]).min() > 0.04


def test_sounds_heard_before_the_first_calibration_are_located_afterwards_across_a_restart(world):
    run = Run(world)
    run.start(calibrated=False)
    run.until(50)
    run.sites.clear()
    site = run.start(calibrated=False)
    run.until(100)
    assert run.feed == [] and {state for _, state in run.states} == {"calibrating"}
    site.adopt(1, run.calibration)
    run.until(300)
    assert run.recall(0, 100) >= 0.99
    located = run.located()
    assert all(located[event].delayed for event in run.heard(0, 95) & located.keys())


@pytest.mark.parametrize("withheld", [False, True])
def test_twins_from_two_frames_become_one_event_when_the_frames_merge(world, withheld):
    run = Run(world)
    whole = run.calibration
    regions, placements = np.repeat(whole.regions, 2), whole.placements.copy()
    regions["number"] = regions["frame"] = [0, 1]
    placements["region"] = placements["position_m"][:, 0] > np.quantile(placements["position_m"][:, 0], 0.7)
    run.calibration = replace(
        whole, frames=(Frame("west"), Frame("east")), regions=regions, placements=placements
    )
    site = run.start()
    run.until(60)
    assert len(check_order(run.feed)) > 1.1 * len(run.heard(0, 60))
    if withheld:
        arrays, east = whole.arrays.copy(), placements["array"][placements["region"] == 1]
        arrays["placement"][east] = arrays["clock"][east] = NO_ROW
        site.adopt(2, replace(run.calibration, arrays=arrays))
        run.until(61)
    site.adopt(3, whole)
    run.until(300)
    assert run.recall() >= 0.99


@pytest.mark.parametrize("harmful_arrays", [[], [0], [41, 119]])
def test_reports_that_make_the_backfill_fail_are_left_out_and_the_rest_located(
    world, monkeypatch, harmful_arrays
):
    """The first look also fails once, for no reason."""
    bad_luck = [MemoryError()]

    def associate_badly(reports, *arguments, **options):
        if bad_luck:
            raise bad_luck.pop()
        early = reports["received_s"] < world.header.start + 15
        if np.isin(reports["array"][early], harmful_arrays).any():
            raise FloatingPointError("unlucky")
        return associate(reports, *arguments, **options)

    monkeypatch.setattr(slices, "associate", associate_badly)
    run = Run(world, np.where(world.reports["received_s"] < world.header.start + 50, 0.0, np.inf))
    site = run.start(calibrated=False)
    run.until(50)
    site.adopt(1, run.calibration)
    run.until(120)
    assert site.settled and run.recall(0, 45) >= 0.99
    cited = {
        name
        for line in run.feed
        if line.location.time < world.header.start + 10
        for name, _, _ in line.location.reports
    }
    assert not cited & {world.roster.arrays.names[array] for array in harmful_arrays}


@pytest.mark.parametrize("fault", ["association", "window", "stretch"])
def test_what_the_backfill_always_fails_on_holds_up_nothing_else_and_stays_owed(world, monkeypatch, fault):
    run = Run(world, np.where(world.reports["received_s"] < world.header.start + 80, 0.0, np.inf))
    early_s, tries = world.header.start + 10, []
    owner, name, is_early = {
        "association": (slices, "associate", lambda reports, *_: (reports["received_s"] < early_s).any()),
        "window": (run.history, "reports_around", lambda since_s, _: since_s < early_s),
        "stretch": (run.history, "reports_by_id", lambda first_id, _: first_id < 100),
    }[fault]
    sound = getattr(owner, name)

    def broken(*arguments, **options):
        if is_early(*arguments):
            tries.append(run.now_s)
            raise OSError("damaged")
        return sound(*arguments, **options)

    site = run.start(calibrated=False)
    run.until(80)
    monkeypatch.setattr(owner, name, broken)
    site.adopt(1, run.calibration)
    run.until(115)
    assert site.settled and run.recall(40, 75) >= 0.99 and 0 < len(tries) < 100
    monkeypatch.undo()
    run.until(170)
    assert run.recall(0, 75) >= 0.99


def test_a_sound_beside_an_outage_is_marked_when_it_may_be_late(world):
    epoch = Epoch(1, true_calibration(world))
    x_m, y_m, _ = world.placements["position_m"][0]
    by_range = np.argsort(np.hypot(*(world.placements["position_m"][:, :2] - (x_m, y_m)).T))
    kind, arrays = int(world.events["kind"][0]), world.placements["array"][by_range].tolist()
    sound = Proposal(0, 0.0, [1, 2, 3], kind, 100.0, 0, Fix(x_m, y_m, 0.0, (1.0, 0.0, 1.0)))
    for unreachable, marked_from_s in (([], 99.98), (arrays[-20:], 99.98), (arrays[:4], 99.28)):
        outages = Outages(epoch, unreachable)
        assert outages.may_precede(sound, epoch, marked_from_s)
        assert not outages.may_precede(sound, epoch, marked_from_s - 0.03)


def test_an_outage_is_marked_and_its_backlog_is_located_once(world):
    east_m = world.placements["position_m"][world.origins["placement"], 0]
    time_s = world.reports["received_s"] - world.header.start
    cut_off = (
        (east_m > np.quantile(world.placements["position_m"][:, 0], 0.25)) & (time_s > 60) & (time_s < 160)
    )
    run = Run(world, np.where(cut_off, 160 - time_s + (time_s - 60) / 20, 0.0))
    run.start()
    run.until(400)
    degraded_s = [when_s for when_s, state in run.states if state == "degraded"]
    assert 60 < degraded_s[0] < 90 and degraded_s[-1] < 165
    when_s, last = [each for each in run.states if each[0] < world.header.end - world.header.start][-1]
    assert last == "healthy" and when_s < 175
    assert run.recall(60, 160) >= 0.99
    assert not any(revision.location.status == "delayed" for revision in check_order(run.feed).values())


@pytest.mark.parametrize("still_heard", [0, 20])
def test_a_quiet_forest_is_not_an_outage(world, still_heard):
    """All falls silent, or all but the sounds of one corner."""
    corner = np.argsort(world.events["position_m"][:, 0])[: len(world.events) * still_heard // 120]
    silenced = (world.origins["time_s"] > world.header.start + 60) & ~np.isin(world.origins["event"], corner)
    run = Run(world, np.where(silenced, np.inf, 0.0))
    run.start()
    run.until(240)
    assert {state for _, state in run.states} <= {"healthy", "unconfirmed"}
    assert {state for time_s, state in run.states if time_s < 60} == {"healthy"}


def test_a_takeover_just_after_a_frame_is_restated_solves_nothing_again(world, monkeypatch):
    run, refits = Run(world), []
    run.start()
    standby = run.start(lead=False)
    run.until(30)
    for site in run.sites:
        site.adopt(2, replace(run.calibration, frames=(Frame("truth", scale_sigma=0.001),)))
    run.until(31)
    monkeypatch.setattr(leader.Leader, "_refit", lambda _, report_ids, __: refits.append(report_ids))
    del run.sites[0]
    standby.lead()
    run.until(45)
    assert not refits
    assert run.recall(0, 40) > 0.98


def test_a_new_leader_carries_on_a_sweep_from_where_it_had_got(world, monkeypatch):
    monkeypatch.setattr(gathering, "_GROUP_REPORTS", 1000)
    monkeypatch.setattr(memory, "SCAN_REPORTS", 1000)
    monkeypatch.setattr(second_look, "_SOUNDS_A_PARCEL", 5)
    monkeypatch.setattr(leader, "_CHECKPOINT_S", 0.5)
    run = Run(world)
    site = run.start(calibrated=False)
    run.until(150)
    site.adopt(1, run.calibration)
    while not any(line.location.time > world.header.start + 70 for line in run.feed[-9:] if is_old(line)):
        run.until(run.now_s - world.header.start + STEP_S / 2)
    debts = leader.Checkpoint.decode(run.history.head().checkpoints[0]).owed
    assert ranges.unpack_ranges(debts, ranges.STORED_DEBT)["first_id"].min() >= 1000
    run.sites.clear()
    run.start()
    run.until(300)
    assert run.recall() > 0.99


def is_old(line):
    return line.location.published - line.location.time > 20


def test_a_takeover_just_after_new_arrays_and_a_new_frame_loses_nothing(world):
    run = Run(world)
    true = run.calibration
    arrays, clocks = true.arrays.copy(), true.clocks.copy()
    arrays["placement"][::5] = NO_ROW
    clocks["boot"][clocks["array"] % 5 == 0] = -1
    run.calibration = replace(true, arrays=arrays, clocks=clocks)
    run.start()
    standby = run.start(lead=False)
    run.until(30)
    del run.sites[0]
    run.until(32)
    standby.adopt(2, replace(true, frames=(Frame("tied"),)))
    standby.lead()
    num_lines = len(run.feed)
    run.until(120)
    assert {line.location.frame for line in run.feed[num_lines:] if line.report_ids} == {"tied"}
    assert run.recall(0, 100) >= 0.995
