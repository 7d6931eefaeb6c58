"""Several locators must give the feed that one gives, however their borders move."""

from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

from soundfix.model.calibration import NO_ROW, Frame
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.health.reachability import Reachability
from soundfix.site.parts.cuts import divide, spread
from soundfix.site.parts.layouts import Layouts
from soundfix.site.parts.parts import Parts
from tests.site.test_site import Run

DURATION_S = 90


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 12, num_arrays=1000, duration_s=DURATION_S)


def finished(run):
    run.until(DURATION_S + 5)
    return run


def count_doubled(run):
    """Return how many true sounds have ever been published under two ids."""
    events = defaultdict(set)
    for line in run.feed:
        for sound, count in Counter(run.true_events[line.report_ids].tolist()).most_common(1):
            if sound >= 0 and 2 * count > len(line.report_ids):
                events[sound].add(line.location.event)
    return sum(len(ids) > 1 for ids in events.values())


def assert_as_good(parted, whole):
    found, wanted = parted.located().keys(), whole.located().keys()
    assert len(wanted) > 1000
    assert len(found ^ wanted) <= 0.002 * len(wanted)
    assert count_doubled(parted) <= count_doubled(whole) + 0.001 * len(wanted)
    parted_ids, whole_ids = ({line.location.event for line in run.feed} for run in (parted, whole))
    assert len(parted_ids) <= 1.002 * len(whole_ids)
    assert len(parted.feed) <= 1.005 * len(whole.feed)


def test_parts_split_move_and_merge_with_no_event_lost_or_doubled(world, monkeypatch):
    x_m = world.placements["position_m"][world.origins["placement"], 0]
    # The whole site is busy, then only its west, and then only a corner of that.
    until_s = np.full(len(world.roster.arrays), np.inf)
    for share, time_s in ((0.15, 45), (0.6, 22)):
        until_s[world.reports["array"][x_m >= np.quantile(x_m, share)]] = world.header.start + time_s
    heard = world.reports["received_s"] < until_s[world.reports["array"]]
    # Both runs are told of the outages. One line more or less can move a run's own verdict by seconds.
    monkeypatch.setattr(Reachability, "judge", lambda _, now_s, *__: now_s < until_s)
    whole, parted = (Run(world, np.where(heard, 0.0, np.inf)) for _ in range(2))
    parts, sizes = Parts(8, part_load_hz=250.0), []
    whole.start()
    parted.start(parts=parts)
    for time_s in range(5, DURATION_S + 5, 5):
        parted.until(time_s)
        sizes.append(len(parts))
    assert sizes[0] == 4 and sizes[-1] == 1
    assert_as_good(finished(parted), finished(whole))


def test_a_site_that_gets_busy_is_split(world):
    time_s = world.reports["received_s"] - world.header.start
    heard = (time_s > 35) | (world.origins["event"] % 10 == 0)
    whole, parted = (Run(world, np.where(heard, 0.0, np.inf)) for _ in range(2))
    parts = Parts(8, part_load_hz=250.0)
    whole.start()
    parted.start(parts=parts)
    parted.until(35)
    assert len(parts) == 1
    assert_as_good(finished(parted), finished(whole))
    assert len(parts) >= 3


def test_parts_speak_from_the_moment_of_the_first_map(world):
    runs = Run(world), Run(world)
    for run, most_parts in zip(runs, (1, 4), strict=True):
        parts = Parts(most_parts, part_load_hz=1.0)
        site = run.start(calibrated=False, parts=parts)
        run.until(10)
        site.adopt(1, run.calibration)
        run.until(14)
        assert len(parts) == most_parts
    assert len(runs[0].located()) > 100
    assert len(runs[0].located().keys() - runs[1].located().keys()) <= 1


def test_a_backlog_does_not_split_a_site(world):
    time_s = world.reports["received_s"] - world.header.start
    run, parts = Run(world, np.where(time_s < 55, 75 - time_s * 0.9, 0.0)), Parts(8, part_load_hz=1000.0)
    run.start(parts=parts)
    for until_s in range(70, 90):
        run.until(until_s)
        assert len(parts) == 1


def test_threads_do_not_change_the_feed(world):
    feeds = []
    with ThreadPoolExecutor(4) as threads:
        for run_jobs in (map, threads.map):
            run = Run(world)
            run.now_s += 8  # so that the first step is long enough to be cut into slices
            run.start(parts=Parts(4, run_jobs, part_load_hz=1.0))
            run.until(25)
            feeds.append(run.feed)
    assert feeds[0] == feeds[1] != []


def test_parts_carry_on_through_new_arrays_a_new_frame_and_a_takeover(world):
    runs = Run(world), Run(world)
    for run, most_parts in zip(runs, (1, 4), strict=True):
        true = run.calibration
        arrays, clocks = true.arrays.copy(), true.clocks.copy()
        arrays["placement"][::5] = NO_ROW
        clocks["boot"][clocks["array"] % 5 == 0] = -1
        run.calibration = replace(true, arrays=arrays, clocks=clocks)
        run.start(parts=Parts(most_parts, part_load_hz=1.0))
        standby = run.start(lead=False, parts=Parts(most_parts // 2 + 1, part_load_hz=1.0))
        run.until(15)
        for site in run.sites:
            site.adopt(2, replace(true, frames=(Frame("tied"),)))
        run.until(30)
        del run.sites[0]
        run.until(30.7)
        standby.lead()
        run.until(50)
    assert_as_good(runs[1], runs[0])


def test_a_crowd_is_shared_evenly():
    rng = np.random.default_rng(1)
    ground_m = rng.uniform(0, 40_000, (20_000, 2))
    loads = np.where(np.hypot(*(ground_m - 10_000).T) < 5000, 170.0, 1.0)
    shares = np.bincount(divide(ground_m, loads, 5), loads) / loads.sum()
    assert shares == pytest.approx([0.2] * 5, abs=0.002)


def test_a_margin_holds_what_is_near_and_nothing_far():
    rng = np.random.default_rng(2)
    ground_m = rng.uniform(-10_000, 10_000, (2000, 2))
    inside = np.hypot(*ground_m.T) < 3000
    apart_m = np.linalg.norm(ground_m[:, None] - ground_m[inside], axis=2).min(axis=1)
    read = spread(ground_m, inside.astype(np.int64), 1500.0) == 1
    assert read[apart_m < 1100].all() and not read[apart_m > 2500].any()


def test_a_sudden_crowd_is_shared_out_within_ten_seconds(world):
    epoch, layouts = Epoch(1, true_calibration(world)), Layouts(part_load_hz=250.0)
    layouts.complete(epoch, 8)
    reports = world.reports[np.isfinite(epoch.clock_index.read(world.reports)[1])]
    x_m, y_m = epoch.placed_ground_m.T
    corner = epoch.placed[(x_m < np.quantile(x_m, 0.25)) & (y_m < np.quantile(y_m, 0.25))]
    for second in range(25):
        some = reports[np.floor(reports["received_s"] - world.header.start) == second]
        layouts.count(some if second < 15 else np.repeat(some[np.isin(some["array"], corner)], 12), epoch)
        layouts.move_on(epoch, second, 8)
    assert layouts.crowded and np.bincount(layouts.present[corner]).max() < 0.3 * len(corner)
