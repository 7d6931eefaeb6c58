"""A late report among prompt ones costs little, and still completes its sound."""

from collections import Counter

import numpy as np
import pytest

from soundfix.simulator.truth import make_world
from soundfix.site.backfill import backfill, copies, past
from soundfix.site.backfill.stragglers import Arrivals, could_share_sound
from soundfix.site.feed.repeats import Repeats
from tests.support.locate.forest import START_S, hear
from tests.support.open_bugs import open_case
from tests.support.site.feed_rules import check_order
from tests.support.site.site import Run
from tests.support.site.stage import GROVE, Stage, shots

PAIRS = 20_000
ONES, OTHERS = np.arange(PAIRS), np.arange(PAIRS, 2 * PAIRS)


def arrivals_from_the_origin(rng):
    ground_m = rng.uniform(-900, 900, (2 * PAIRS, 2))
    bearing_rad = np.arctan2(-ground_m[:, 1], -ground_m[:, 0]) + rng.normal(0, 0.08, 2 * PAIRS)
    time_s = np.hypot(*ground_m.T) / 350 + rng.exponential(0.02, 2 * PAIRS)
    bearing = np.column_stack([np.cos(bearing_rad), np.sin(bearing_rad)])
    return Arrivals(ground_m, time_s, np.zeros(2 * PAIRS), bearing)


def test_reports_of_one_sound_pass_with_or_without_bearings():
    arrivals = arrivals_from_the_origin(np.random.default_rng(1))
    assert could_share_sound(arrivals, ONES, OTHERS).mean() > 0.999
    arrivals.bearing[ONES] = np.nan
    assert could_share_sound(arrivals, ONES, OTHERS).all()


def test_most_unrelated_reports_fail_unless_their_clocks_are_vague():
    rng = np.random.default_rng(2)
    arrivals = arrivals_from_the_origin(rng)._replace(time_s=rng.uniform(0, 6, 2 * PAIRS))
    unrelated = arrivals._replace(bearing=rng.permutation(arrivals.bearing))
    assert could_share_sound(unrelated, ONES, OTHERS).mean() < 0.25
    assert could_share_sound(arrivals._replace(error_s=np.full(2 * PAIRS, 6.0)), ONES, OTHERS).mean() > 0.999


def test_a_straggler_completes_its_sound_and_few_strays_are_associated_with_it(monkeypatch):
    rng, sizes, associate = np.random.default_rng(3), [], past.associate_in_slices
    sound = hear(GROVE, 120.0, -350.0, 20.0, 3)
    sound["received_s"][-1] += 15.0
    strays = np.repeat(shots(0.0, count=1), 400)
    strays["array"], bearing_rad = rng.integers(0, 49, 400), rng.uniform(0, 2 * np.pi, 400)
    strays["doa"] = np.column_stack([np.cos(bearing_rad), np.sin(bearing_rad), np.zeros(400)])
    strays["array_time_s"] = START_S + rng.uniform(0, 40, 400)
    strays["received_s"] = strays["array_time_s"] + 0.1

    def counted(reports, *arguments, **options):
        sizes.append(len(reports))
        return associate(reports, *arguments, **options)

    monkeypatch.setattr(past, "associate_in_slices", counted)
    stage = Stage(sound, strays)
    stage.until(34)
    assert 20.0 not in stage.times_s()
    stage.until(80)
    assert 20.0 in stage.times_s()
    assert sizes[0] - len(sound) < np.sum(np.abs(strays["array_time_s"] - START_S - 21) < 3) / 4


@pytest.mark.parametrize("loss_s", [None, 55])
def test_a_busy_part_looks_at_each_moment_s_stragglers_once_and_a_takeover_loses_none(monkeypatch, loss_s):
    world, windows, look = make_world("fernmoor", 17, num_arrays=400, duration_s=70), [], backfill.look_again
    of_event, time_s = world.origins["event"], world.events["time_s"] - world.header.start
    delay_s, sounds = np.zeros(len(of_event)), np.flatnonzero((world.num_direct() > 12) & (time_s < 40))[::40]
    for number, sound in enumerate(sounds):
        rows = np.flatnonzero(of_event == sound)
        delay_s[rows[2:4]], delay_s[rows[4:]] = (13 + number % 3 * 5, 15 + number % 3 * 5), np.inf

    def counted(opener, calibration, window, *rest):
        windows.append(window)
        return look(opener, calibration, window, *rest)

    monkeypatch.setattr(backfill, "look_again", counted)
    monkeypatch.setattr(backfill, "_BUSY_HZ", 100.0)
    monkeypatch.setattr(backfill, "_RARE_SHARE", 0.03)
    run = Run(world, delay_s)
    run.start()
    if loss_s:
        run.until(loss_s)
        run.sites.clear()
        run.start()
    run.until(150)
    assert len(sounds) > 5 and run.located().keys() >= set(sounds.tolist())
    moment_s = world.header.start + 20
    assert loss_s or sum(each.since_s < moment_s < each.until_s for each in windows) == 1


def test_a_busy_part_seeks_the_copies_of_many_lines_at_once(monkeypatch):
    run, sought = Run(make_world("fernmoor", 17, num_arrays=400, duration_s=70)), []
    monkeypatch.setattr(backfill, "_BUSY_HZ", 100.0)
    monkeypatch.setattr(copies, "find_copies", lambda *arguments: sought.append(arguments[4]) or [])
    site, ids = run.start(), set()
    for time_s in range(35, 55):
        run.until(time_s)
        site._leader.backfill.seek_copies([line := next(each for each in run.feed[::-1] if each.report_ids)])
        ids.update(line.report_ids)
    run.until(100)
    assert ids <= set().union(*sought) and sum(not ids.isdisjoint(each) for each in sought) <= 5


def step_clocks(run, step_s, since_s, until_s=np.inf):
    """Half of the clocks in the middle of a busy site step, and no calibration ever shows it."""
    reports, calibration = run.history._reports, run.calibration
    xy_m = calibration.placements["position_m"][calibration.arrays["placement"][reports["array"]], :2]
    is_stepped = (reports["array"] % 2 == 0) & (np.hypot(*(xy_m - xy_m.mean(axis=0)).T) < 1200)
    time_s = reports["received_s"] - run.now_s
    reports["array_time_s"][is_stepped & (since_s < time_s) & (time_s < until_s)] += step_s


def sounds_that_stand_twice(has_stragglers, loss_s):
    world = make_world("fernmoor", 18, num_arrays=400, duration_s=70)
    of_event = world.origins["event"]
    is_prompt = (of_event >= 0) & (world.reports["received_s"] - world.events["time_s"][of_event] < 8)
    run = Run(world, np.where(is_prompt | has_stragglers, 0.0, np.inf))
    step_clocks(run, 1.5, 10, 35)
    run.start()
    if loss_s:
        run.until(loss_s)
        run.sites.clear()
        run.start()
    run.until(130)
    lines = [each for each in check_order(run.feed).values() if each.location.status == "located"]
    counts = Counter(Counter(run.true_events[each.report_ids].tolist()).most_common()[0][0] for each in lines)
    return {sound for sound, count in counts.items() if sound >= 0 and count > 1}


@pytest.mark.parametrize(
    "has_stragglers", [False, open_case(True, reason="Lines that wait to be compared are in no checkpoint.")]
)
def test_a_takeover_of_a_busy_part_leaves_no_more_copies_standing(monkeypatch, has_stragglers):
    monkeypatch.setattr(backfill, "_BUSY_HZ", 100.0)
    assert sounds_that_stand_twice(has_stragglers, 52) <= sounds_that_stand_twice(has_stragglers, None)


def compared_and_merged(step_s):
    run = Run(make_world("fernmoor", 18, num_arrays=800, duration_s=40))
    step_clocks(run, step_s, 20)
    queue, compared = run.start()._leader.backfill, []
    seek, queue.seek_copies = queue.seek_copies, lambda lines: (compared.extend(lines), seek(lines))
    run.until(90)
    return len(compared), {each.location.event for each in run.feed if each.location.merged_into}


def test_a_busy_part_searches_for_fewer_copies_and_merges_the_same_ones(monkeypatch):
    num_compared, merged = compared_and_merged(1.5)
    monkeypatch.setattr(Repeats, "_is_worth_comparing", lambda *_: True)
    num_suspected, all_merged = compared_and_merged(1.5)
    assert num_compared < num_suspected and merged == all_merged and len(merged) > 5
