from dataclasses import replace

import numpy as np
import pytest

from bench.corruptions import RIGHT_WITHIN_S, corrupted, judge, resume
from soundfix.calibrate.repair.repairer import Repairer
from soundfix.model.calibration import MAP_FAULTS, ClockIndex
from soundfix.model.location import SIGMAS_95
from soundfix.model.tables import joined
from soundfix.simulator.laws import DIRECT
from tests.support.calibrate.checker import START_S, calibrated_site, faults, fewest_in_use
from tests.support.calibrate.driving import Drive, after, calibrated, central, errors_m, present, true_xy
from tests.support.open_bugs import open_bug

TOO_SOON = pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few sounds have shown the fault")


def shares_on_time(drive, arrays, within_s):
    """Yield the share of reports that the last epoch times rightly, before a step at 40 s and after it."""
    world, reports = drive.world, drive.reports
    for since_s, until_s in ((START_S, START_S + 30), (START_S + 60, START_S + 120)):
        rows = after(world, reports, arrays, since_s) & ~after(world, reports, arrays, until_s)
        error_s = ClockIndex(drive.last.clocks).read(reports[rows])[1] - world.origins["time_s"][rows]
        yield np.mean(np.abs(error_s - np.nanmedian(error_s)) < within_s)


@pytest.mark.parametrize(
    "name", ["shift 200 m", "shift 20 km", "shift half", "turn 90", "mirror", "shuffle", "stretch 30%"]
)
def test_a_corrupted_district_is_taken_out_with_a_reason_and_put_right(name):
    world, good = calibrated_site()
    previous, touched = corrupted(good, name, seed=1)
    assert len(judge(world, previous, START_S)[0]) > len(touched) / 2
    drive = resume(world, previous, START_S).until(START_S + 150)
    time_s, told = next(epoch for epoch in drive.epochs if epoch[1].regions["fault"].any())
    assert time_s < START_S + 30
    assert len(judge(world, told, time_s)[0]) < len(touched) / 4
    assert np.isin(told.arrays["reason"][touched], MAP_FAULTS).mean() > 0.5
    wrong, right = judge(world, drive.last, drive.now_s)
    assert len(drive.last.frames) == 1 and len(right) > 0.95 * len(calibrated(good)) and len(wrong) < 3
    assert not drive.last.regions["fault"].any()


# These two lie near the limit. Rounding may carry one over it.
@open_bug("so slight a fault leaves most reports matched, and takes longer to prove")
@pytest.mark.parametrize("name", ["crack 150 m", "bend 60 m"])
def test_a_slight_or_smooth_fault_stops_being_published_within_half_a_minute(name):
    world, good = calibrated_site()
    previous = corrupted(good, name, seed=1)[0]
    drive = resume(world, previous, START_S).until(START_S + 30)
    published = [previous, *(found for time_s, found in drive.epochs if time_s < START_S + 30)]
    assert len(judge(world, published[-1], START_S + 30)[0]) < 4


def test_a_smooth_bend_from_before_a_restart_is_straightened_by_the_first_solve():
    world, good = calibrated_site()
    previous = corrupted(good, "bend 60 m", seed=1)[0]
    assert len(judge(world, previous, START_S)[0]) > 30
    drive = resume(world, previous, START_S).until(START_S + 90)
    wrong, right = judge(world, drive.last, drive.now_s)
    assert not wrong and len(right) > 0.95 * len(calibrated(good))


def test_a_stretched_district_is_out_within_half_a_minute_and_put_right():
    # It has no sharp edge, so it may go in several pieces. None of them may come back while it is wrong.
    world, good = calibrated_site()
    previous, touched = corrupted(good, "stretch 30%", seed=1)
    assert len(judge(world, previous, START_S)[0]) > len(touched) / 2
    drive = resume(world, previous, START_S).until(START_S + 150)
    first = max(k for k, (time_s, _) in enumerate(drive.epochs) if time_s < START_S + 30)
    told = drive.epochs[first][1]
    assert told.regions["fault"].any() and np.isin(told.arrays["reason"][touched], MAP_FAULTS).mean() > 0.5
    assert all(len(judge(world, found, at_s)[0]) < len(touched) / 4 for at_s, found in drive.epochs[first:])
    wrong, right = judge(world, drive.last, drive.now_s)
    assert len(drive.last.frames) == 1 and len(right) > 0.95 * len(calibrated(good)) and len(wrong) < 3
    assert not drive.last.regions["fault"].any()


def test_clocks_whose_step_the_receipts_did_not_show_are_mended_and_keep_their_past(monkeypatch):
    monkeypatch.setattr(Repairer, "find_steps", lambda *_: False)
    world, good = calibrated_site()
    reports, stepped = world.reports.copy(), central(world, 40)
    reports["array_time_s"][after(world, reports, stepped, START_S + 40)] += 0.6
    drive = Drive(world, reports, good, START_S).until(START_S + 120)
    assert faults(drive) and len(drive.last.frames) == 1
    assert min(shares_on_time(drive, calibrated(good), RIGHT_WITHIN_S)) > 0.95


@pytest.mark.parametrize("by_receipts", [True, False])
def test_clocks_that_step_by_a_fifth_of_a_second_are_right_to_30_ms_before_and_after(
    by_receipts, monkeypatch
):
    if not by_receipts:
        monkeypatch.setattr(Repairer, "find_steps", lambda *_: False)
    world, good = calibrated_site()
    reports = world.reports.copy()
    reports["array_time_s"][after(world, reports, central(world, 40), START_S + 40)] += 0.2
    drive = Drive(world, reports, good, START_S).until(START_S + 120)
    assert min(shares_on_time(drive, calibrated(good), 0.03)) > 0.95


def test_a_step_of_a_fifth_of_a_second_in_a_third_of_the_site_leaves_no_tilt_in_the_clocks():
    world, good = calibrated_site()
    reports, xy_m = world.reports.copy(), true_xy(world, np.arange(160))
    stepped = np.argsort(np.abs(xy_m - xy_m[8]))[:54]
    reports["array_time_s"][after(world, reports, stepped, START_S + 39.5)] += 0.2
    drive = Drive(world, reports, good, START_S).until(START_S + 120)
    assert min(shares_on_time(drive, calibrated(good), 0.03)) > 0.95


@pytest.mark.parametrize(("centre", "count", "step_s"), [(11, 52, 0.08), (41, 62, 0.08), (54, 53, 0.12)])
def test_a_district_whose_step_shows_only_along_its_edge_is_put_right_as_a_whole(centre, count, step_s):
    world, good = calibrated_site()
    reports, xy_m = world.reports.copy(), true_xy(world, np.arange(160))
    stepped = np.argsort(np.abs(xy_m - xy_m[centre]))[:count]
    reports["array_time_s"][after(world, reports, stepped, START_S + 40)] += step_s
    drive = Drive(world, reports, good, START_S).until(START_S + 140)
    assert min(shares_on_time(drive, calibrated(good), 0.03)) > 0.95


@TOO_SOON
def test_the_reports_just_after_a_district_s_slight_step_are_timed_rightly_at_once():
    world, good = calibrated_site()
    reports, stepped = world.reports.copy(), central(world, 40)
    reports["array_time_s"][later := after(world, reports, stepped, START_S + 40)] += 0.08
    clocks = Drive(world, reports, good, START_S).until(START_S + 55).last.clocks
    errors_s = ClockIndex(clocks).read(reports)[1] - ClockIndex(good.clocks).read(world.reports)[1]
    assert np.mean(np.abs(errors_s[later & ~after(world, reports, stepped, START_S + 55)]) < 0.03) > 0.95


def test_a_ridge_that_stops_most_sound_all_along_is_no_crack():
    """Whether a ridge draws the checker's notice at all depends on which sounds it stops."""
    world, good = calibrated_site()
    sound = world.events["position_m"][world.origins["event"], :2] @ [1, 1j]
    array, middle = true_xy(world, world.reports["array"]), true_xy(world, calibrated(good)).mean()
    across = ((sound - middle).real * (array - middle).real < 0) & (world.origins["path"] == DIRECT)
    examined = False
    for seed in range(6):
        shadowed = across & (np.random.default_rng(seed).random(len(array)) < 0.6)
        kept = ~shadowed & (world.reports["received_s"] > world.header.start + START_S - 60)
        drive = Drive(world, world.reports[kept], good, START_S).until(START_S + 150)
        examined |= drive.calibrator._checker._record.entries["num_ridges"].any()
        assert not faults(drive) and fewest_in_use(drive) > 0.95 * len(calibrated(good))
    assert examined


@open_bug("it cannot be told from a crack, so the frame is parted")
def test_a_ridge_that_no_sound_crosses_is_no_crack():
    world, good = calibrated_site()
    sound = world.events["position_m"][world.origins["event"], :2] @ [1, 1j]
    array, middle = true_xy(world, world.reports["array"]), true_xy(world, calibrated(good)).mean()
    shadowed = ((sound - middle).real * (array - middle).real < 0) & (world.origins["event"] >= 0)
    kept = ~shadowed & (world.reports["received_s"] > world.header.start + START_S - 60)
    drive = Drive(world, world.reports[kept], good, START_S).until(START_S + 150)
    assert not faults(drive) and len(drive.last.frames) == 1


def test_a_ridge_that_sound_crosses_only_at_a_pass_is_no_crack():
    world, good = calibrated_site()
    middle = true_xy(world, calibrated(good)).mean()
    sound = world.events["position_m"][world.origins["event"], :2] @ [1, 1j] - middle
    array = true_xy(world, world.reports["array"]) - middle
    shadowed = (world.origins["path"] == DIRECT) & (sound.real * array.real < 0) & (array.imag < 900)
    kept = ~shadowed & (world.reports["received_s"] > world.header.start + START_S - 60)
    drive = Drive(world, world.reports[kept], good, START_S).until(START_S + 150)
    assert drive.calibrator._checker._record.entries["examined_reports"].any()
    assert not faults(drive) and len(drive.last.frames) == 1
    assert fewest_in_use(drive) > 0.95 * len(calibrated(good))


def test_an_outage_across_the_site_and_a_silence_part_nothing():
    world, good = calibrated_site()
    x_m = true_xy(world, np.arange(160)).real
    band = np.flatnonzero(np.abs(x_m - np.median(x_m)) < 900)
    silent = after(world, world.reports, np.arange(160), 300) & (world.origins["path"] == DIRECT)
    drive = Drive(
        world, world.reports[~after(world, world.reports, band, START_S) & ~silent], good, START_S
    ).until(480)
    assert not faults(drive)
    assert all(
        found.frames[0].name == good.frames[0].name and len(found.frames) == 1 for _, found in drive.epochs
    )
    assert (drive.last.arrays["clock"][calibrated(good)] >= 0).mean() > 0.95


def test_a_district_that_was_saved_adrift_is_put_back():
    world, previous = calibrated_site()
    arrays = calibrated(previous)
    x_m = true_xy(world, arrays).real
    adrift = previous.arrays[arrays[x_m > np.quantile(x_m, 0.75)]]
    placements, clocks = previous.placements.copy(), previous.clocks.copy()
    placements["position_m"][adrift["placement"], 0] += 75
    clocks["offset_s"][adrift["clock"]] += 0.6
    cracked = replace(previous, placements=placements, clocks=clocks)
    assert np.abs(errors_m(world, cracked)).max() > 50
    last = Drive(world, previous=cracked, start_s=130).until(300).last
    assert len(set(last.regions["frame"][present(last, calibrated(last))["region"]])) == 1
    assert len(calibrated(last)) > 144
    assert np.abs(errors_m(world, last)).max() < 25


def in_a_downpour(world, since_s, until_s):
    """The reports, with five drops a second at each array and two in five of the others. From `START_S`."""
    rng, start_s = np.random.default_rng(0), world.header.start + START_S
    drops = world.reports[rng.integers(len(world.reports), size=5 * 160 * (until_s - since_s))]
    shift_s = rng.uniform(start_s + since_s, start_s + until_s, len(drops)) - drops["received_s"]
    drops["array_time_s"] += shift_s
    drops["received_s"] += shift_s
    drops["doa"] = rng.permutation(drops["doa"])
    received_s = world.reports["received_s"] - start_s
    wet = (received_s > since_s) & (received_s < until_s)
    reports = joined(world.reports[~wet | (rng.random(len(wet)) < 0.4)], drops)
    reports = reports[np.argsort(reports["received_s"])]
    reports["id"] = np.arange(len(reports))
    return reports


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="in rain an array's misses are excused")
def test_a_shifted_district_is_taken_out_within_half_a_minute_in_a_downpour():
    world, good = calibrated_site()
    previous, touched = corrupted(good, "shift 200 m", seed=1)
    reports = in_a_downpour(world, 0, 70)
    reports = reports[reports["received_s"] > world.header.start + START_S]
    drive = Drive(world, reports, previous, START_S).until(START_S + 30)
    published = [previous, *(found for time_s, found in drive.epochs if time_s < START_S + 30)]
    assert len(judge(world, published[-1], START_S + 30)[0]) < len(touched) / 4


def test_a_downpour_that_deafens_every_array_alike_withdraws_nothing():
    world, good = calibrated_site()
    reports = in_a_downpour(world, 20, 60)
    drive = Drive(world, reports, good, START_S).until(START_S + 90)
    assert not faults(drive) and fewest_in_use(drive) > 0.9 * len(calibrated(good))


@pytest.mark.parametrize(
    ("is_raining", "within_s"), [(False, 20), (True, 45), pytest.param(False, 5, marks=TOO_SOON)]
)
def test_ellipses_soon_hold_a_smooth_bend(is_raining, within_s):
    world, good = calibrated_site()
    previous = corrupted(good, "bend 60 m", seed=1)[0]
    reports = in_a_downpour(world, 0, 50) if is_raining else world.reports
    reports = reports[reports["received_s"] > world.header.start + START_S]
    epochs = Drive(world, reports, previous, START_S).until(START_S + within_s).epochs
    found = epochs[-1][1] if epochs else previous
    shares = []
    for each in (previous, found):
        least_m2 = np.linalg.eigvalsh(present(each, calibrated(each))["shared_covariance_m2"])[:, 0]
        shares.append(np.mean(np.abs(errors_m(world, each)) < SIGMAS_95 * np.sqrt(least_m2)))
    assert shares[0] < 0.8 and shares[1] > 0.95
    assert np.median(SIGMAS_95 * np.sqrt(least_m2)) < 120


def widened_after(name, span_s):
    """Return the arrays that are wrong a while after a corruption, and those with widened ellipses."""
    world, good = calibrated_site()
    previous = corrupted(good, name, seed=1)[0]
    found = [
        previous,
        *(each for _, each in resume(world, previous, START_S).until(START_S + span_s).epochs),
    ][-1]
    placed = np.flatnonzero(found.arrays["placement"] >= 0)
    wide = present(found, placed)["shared_covariance_m2"][:, 0, 0] > 20**2
    return judge(world, found, START_S + span_s)[0], placed[wide]


@TOO_SOON
def test_the_arrays_that_a_slit_leaves_wrong_have_wide_ellipses_within_seconds():
    assert not len(np.setdiff1d(*widened_after("crack 150 m", 5)))


def test_no_ellipse_of_a_right_map_is_widened():
    assert not len(widened_after("none", 60)[1])


@pytest.mark.parametrize("name", ["stretch 8%", "crack 150 m"])
def test_most_arrays_that_a_slight_fault_leaves_wrong_after_half_a_minute_have_wide_ellipses(name):
    wrong, wide = widened_after(name, 30)
    assert len(np.setdiff1d(wrong, wide)) <= max(len(wrong) / 2, 3)
