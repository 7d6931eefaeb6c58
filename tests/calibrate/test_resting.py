"""A settled map rests on its plain sounds. The world is small, and is made to count as large."""

import functools
import pickle
from dataclasses import replace

import numpy as np
import pytest

from bench.settled_calibrator import Fault, Judge, spoil, true_xy
from soundfix.calibrate.clocks.repair.clock_steps import StepFinder
from soundfix.calibrate.mapping.refine import Refiner
from soundfix.calibrate.repair import repairer
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.plain_sounds import PlainSounds
from soundfix.calibrate.tracking.tracker import Tracker
from soundfix.model.calibration import NO_ROW
from soundfix.simulator.truth import make_world, true_calibration
from tests.support.calibrate.driving import Drive, after, calibrated, central, errors_m
from tests.support.open_bugs import open_case

FAULT_S = 70.0


@pytest.fixture(autouse=True)
def large(monkeypatch):
    monkeypatch.setitem(vars(SAMPLING), "large_arrays", 50)


@functools.cache
def site(scenario="fernmoor"):
    world = make_world(scenario, 61, num_arrays=300, duration_s=220.0)
    return world, true_calibration(world)


def calls_of(monkeypatch, owner, name):
    calls, work = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *args, **named: calls.append(args) or work(*args, **named))
    return calls


def with_fault(kind, arrays, moves_m=0j):
    """Return a drive through a fault, and how long it took until that was noticed and mended."""
    world, true = site()
    fault = Fault(kind, FAULT_S, np.asarray(arrays), np.broadcast_to(moves_m, len(arrays)))
    spoil(reports := world.reports.copy(), world, fault)
    drive = Drive(world, reports, true).until(200)
    return drive, *Judge(world, reports, [fault]).waits_s([(0.0, true), *drive.epochs], fault)


@pytest.mark.parametrize("scenario", ["fernmoor", "saws", "rifles"])
def test_plain_sounds_are_most_of_the_sounds_and_are_where_they_were_made(scenario):
    world, true = site(scenario)
    heard = PlainSounds(WorkingMap.resume(true)).find(world.reports).heard
    used = heard.matches["sound"] != NO_ROW
    pairs = np.column_stack([heard.matches["sound"], np.where(world.direct, world.origins["event"], NO_ROW)])
    pairs, counts = np.unique(pairs[used], axis=0, return_counts=True)
    sound, event = pairs[(2 * counts > heard.sounds["support"][pairs[:, 0]]) & (pairs[:, 1] != NO_ROW)].T
    errors_m = np.hypot(*(heard.sounds["position_m"][sound] - world.events["position_m"][event])[:, :2].T)
    assert len(sound) > 0.99 * len(heard.sounds) and np.quantile(errors_m, 0.9) < 12
    assert len(np.unique(event)) > 0.9 * np.sum(world.bangs & (world.num_direct() >= 7))


def test_a_stored_map_is_neither_heard_whole_nor_solved_and_its_clocks_and_air_are_followed(monkeypatch):
    world, true = site()
    heard, solved = calls_of(monkeypatch, Tracker, "_associate"), calls_of(monkeypatch, Refiner, "refine")
    clocks, regions = true.clocks.copy(), true.regions.copy()
    clocks["offset_s"] += np.random.default_rng(0).normal(0, 0.006, len(clocks))
    clocks["offset_sigma_s"] = 0.006
    regions["speed_mps"] += 1.5
    regions["speed_sigma_mps"] = 1.5
    start = replace(true, clocks=clocks, regions=regions)
    last = (drive := Drive(world, previous=start, start_s=20.0).until(200)).last
    assert not heard and not solved and len(calibrated(last)) == 300 and not len(last.changes)
    before_s, after_s = (
        np.nanmedian(Judge(world, world.reports, []).clocks(each, 200)[1]) for each in (start, last)
    )
    assert after_s < before_s / 2
    vars(SAMPLING)["large_arrays"] = np.inf
    awake = Drive(world, previous=start, start_s=20.0).until(100).last.regions
    resting = [found for at_s, found in drive.epochs if at_s < 100][-1].regions
    assert resting["speed_mps"] == pytest.approx(awake["speed_mps"], abs=0.4)
    assert resting["wind_mps"] == pytest.approx(awake["wind_mps"], abs=0.4)


def test_a_stored_map_rests_from_the_first_sounds_after_a_silence(monkeypatch):
    world, true = site()
    monkeypatch.setitem(vars(SAMPLING), "large_arrays", 290)
    heard = calls_of(monkeypatch, Tracker, "_stride")
    Drive(world, previous=true, start_s=-9.0).until(40)
    assert sum(len(call[1]) for call in heard) < 300


def test_a_resting_calibrator_can_be_saved_and_goes_on_alike():
    world, true = site()
    drives = [Drive(world, previous=true, start_s=20.0).until(40) for _ in range(2)]
    drives[1].calibrator = pickle.loads(pickle.dumps(drives[1].calibrator))
    one, other = (drive.until(60).calibrator._working_map for drive in drives)
    assert np.array_equal(one.clocks, other.clocks) and np.array_equal(one.regions, other.regions)


def test_a_stored_map_whose_arrays_give_no_plain_sounds_is_heard_whole(monkeypatch):
    world, true = site()
    heard, reports = calls_of(monkeypatch, Tracker, "_stride"), world.reports.copy()
    reports["reliability"], reports["doa"] = 0.0, 0.0
    Drive(world, reports, true, start_s=5.0).until(6)
    assert sum(len(call[1]) for call in heard) > 0.8 * np.sum(reports["received_s"] < world.header.start + 5)


@pytest.mark.parametrize(("kind", "move_m"), [("move", 150.0), ("move", 40j), ("turn", 0j), ("step", 0j)])
def test_an_array_that_changes_without_a_reboot_is_mended_within_two_minutes(kind, move_m):
    drive, _, mended_s = with_fault(kind, array := central(site()[0], 1), move_m)
    assert mended_s < 120 and set(drive.last.changes["array"]) == set(array)


@pytest.mark.parametrize("rank", [0, open_case(5, reason="journal/a-sleeping-calibrator.md")])
def test_a_move_on_ground_that_has_a_sound_every_ten_seconds_is_noticed_within_two_minutes(rank):
    world, true = site()
    array, moved_s = central(world, rank + 1)[-1:], 20.0
    spoil(reports := world.reports.copy(), world, Fault("move", moved_s, array, np.array([150.0 + 0j])))
    is_near = np.abs(world.events["position_m"][:, :2] @ [1, 1j] - true_xy(world)[array]) < 1000
    is_hushed = np.append(is_near & (np.arange(len(is_near)) % 12 > 0), False)
    last = Drive(world, reports[~is_hushed[world.origins["event"]]], true).until(moved_s + 120).last
    assert array[0] in last.changes["array"] or array[0] not in calibrated(last)


@pytest.mark.parametrize("is_smooth", [False, True])
def test_a_district_that_is_bent_is_noticed_within_half_a_minute(is_smooth):
    arrays = central(world := site()[0], 100 if is_smooth else 50)
    arms_m = np.abs(true_xy(world)[arrays] - true_xy(world)[arrays[0]])
    moves_m = 150.0 * (1 - (arms_m / arms_m.max()) ** 2) if is_smooth else 80.0
    assert with_fault("shift", arrays, moves_m)[1] < 30


def test_a_bend_too_gentle_for_any_area_to_show_is_covered_in_half_a_minute_and_then_mended():
    world = make_world("fernmoor", 62, num_arrays=700, duration_s=240.0)
    arrays, true = central(world, 300), true_calibration(world)
    arms_m = np.abs(true_xy(world)[arrays] - true_xy(world)[arrays[0]])
    fault = Fault("bend", 40.0, arrays, 35.0 * np.cos(np.pi / 2 * arms_m / arms_m.max()) ** 2 + 0j)
    spoil(reports := world.reports.copy(), world, fault)
    epochs, judge = (
        [(0.0, true), *Drive(world, reports, true).until(220).epochs],
        Judge(world, reports, [fault]),
    )
    noticed_s, mended_s = judge.waits_s(epochs, fault)
    assert noticed_s < 30 and mended_s < 180
    for at_s in (41, 70, 130, 220):
        found = [each for since_s, each in epochs if since_s <= at_s][-1]
        sigmas, _, majors_m, count = judge.sounds(found, at_s, true_xy(world)[arrays])
        assert (np.mean(sigmas > 5.99) < 0.05) == (at_s > 41)
        assert len(sigmas) > 0.98 * count and np.median(majors_m) < 100


def test_a_solve_after_a_restart_keeps_the_busy_ground_on_both_sides_of_a_quiet_band_together():
    world, true = site()
    across_m = world.events["position_m"][:, 0] - true_xy(world).real.mean()
    is_hushed = (np.abs(across_m) < 800) & (np.arange(len(across_m)) % 8 > 0)
    placements = true.placements.copy()
    placements["num_observations"] = 9
    reports = world.reports[~np.append(is_hushed, False)[world.origins["event"]]]
    drive = Drive(world, reports, replace(true, placements=placements)).until(200)
    drive.calibrator._solve_scheduler.refine_soon(0, 1)
    drive.until(220)
    assert 0.2 < drive.calibrator._working_map.placements["inherited"].mean() < 0.5
    assert 0.1 < np.median(np.abs(errors_m(world, drive.last, scaled=True))) < 1.4


@pytest.mark.parametrize("step_s", [0.0, -0.7])
def test_a_late_service_costs_few_votes_and_audits_and_hides_no_step(monkeypatch, step_s):
    (world, true), knots_s = site(), np.arange(0.0, 230.0, 5.0)
    reports, stepped = world.reports.copy(), central(world, 45)
    reports["array_time_s"][after(world, reports, stepped, FAULT_S + 20)] += step_s
    lags_s = np.random.default_rng(0).uniform(0, 3, (6, len(knots_s))) * (np.abs(knots_s - 100) < 50)
    for node, own_s in enumerate(lags_s):
        rows = reports["array"] % len(lags_s) == node
        reports["received_s"][rows] += np.interp(
            reports["received_s"][rows] - world.header.start, knots_s, own_s
        )
    reports = reports[np.argsort(reports["received_s"], kind="stable")]
    reports["id"] = np.arange(len(reports))
    votes, audits = calls_of(monkeypatch, StepFinder, "_vote"), calls_of(monkeypatch, repairer, "audit")
    drive = Drive(world, reports, true, start_s=20.0).until(200)
    noticed_s = drive.first_time_s(lambda found: np.isin(stepped, found.changes["array"]).mean() > 0.8, 0)
    if step_s:
        assert noticed_s < FAULT_S + 20 + 45
    else:
        assert len(votes) < 25 and len(audits) < 60 and not len(drive.last.changes)
    assert len(calibrated(drive.last)) > 295
