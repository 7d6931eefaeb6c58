"""Many parts must give the feed that one gives, and as promptly, however borders move and cores fail."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.spatial import KDTree

from soundfix.calibrate.workers import InProcess
from soundfix.feed.history import Batch
from soundfix.model.calibration import NO_ROW, Calibration, Frame
from soundfix.model.location import SIGMAS_95
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site import replay
from soundfix.site.backfill import backfill
from soundfix.site.balancing.loads import PartOptions
from soundfix.site.recording import Recording
from tests.support.site.feed_rules import check_order
from tests.support.site.parted import assert_as_good, begun, places_m, share_held_up, tiles
from tests.support.site.site import Run

DURATION_S = 60
END_S = DURATION_S + 40


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 13, num_arrays=1000, duration_s=DURATION_S)


@pytest.fixture(scope="module")
def true(world):
    return true_calibration(world)


@pytest.fixture(scope="module")
def whole(world):
    run = begun(world)
    run.until(END_S)
    return run


def accuracy(run, sounds):
    """Return the median error, the median semi-major axis and the share of misses."""
    lines = run.located()
    offsets_m = [(lines[each].x, lines[each].y) for each in sounds] - run.world.events["position_m"][
        sounds, :2
    ]
    ellipses = [lines[each].ellipse for each in sounds]
    covariances_m2 = np.array([each.covariance() for each in ellipses])[:, [[0, 1], [1, 2]]]
    missed = (
        np.vecdot(offsets_m, np.linalg.solve(covariances_m2, offsets_m[..., None])[..., 0]) > SIGMAS_95**2
    )
    return (
        np.median(np.hypot(*offsets_m.T)),
        np.median([each.semi_major_m for each in ellipses]),
        missed.mean(),
    )


def test_six_parts_give_the_feed_of_one_and_their_borders_are_as_accurate(world, true, whole):
    run = begun(world, homes := tiles(true, 3, 2))
    run.until(END_S)
    assert_as_good(run, whole)
    assert share_held_up(run, whole, 0.1) <= 0.005
    sounds = np.array(sorted(run.located().keys() & whole.located().keys()))
    nearest = homes[KDTree(places_m(true)).query(world.events["position_m"][sounds, :2], 4)[1]]
    border = sounds[np.ptp(nearest, axis=1) > 0]
    assert len(border) > 200
    assert accuracy(run, border) == pytest.approx(accuracy(whole, border), rel=0.02, abs=0.005)


def test_parts_split_move_and_merge_with_no_event_lost_doubled_or_held_up(world, true, whole):
    run, homes = begun(world), tiles(true, 1, 1)
    for time_s, shape in ((2, (2, 2)), (17, (3, 1)), (32, (1, 2)), (45, (1, 1))):
        run.until(time_s)
        run.follow(homes, coming := tiles(true, *shape))
        run.until(time_s + 10)
        run.follow(homes := coming)
    run.until(END_S)
    assert_as_good(run, whole)
    assert share_held_up(run, whole, 0.6) <= 0.005
    assert list(run.history.head().checkpoints) == [0]
    assert all(states.keys() == whole.regions[0].keys() for states in run.regions)


def test_a_dead_or_paused_leaders_part_is_covered_within_a_second(world, true, whole):
    run = begun(world, tiles(true, 2, 2))
    for part, time_s in ((1, 15), (0, 27), (1, 39), (3, 51)):
        run.stand_by(part)
        run.until(time_s)
        assert run.standbys[part].is_ready
        run.paused.add(run.leaders[part])
        run.until(time_s + 0.4)
        run.lead(part)
    run.until(END_S)
    assert_as_good(run, whole)
    assert share_held_up(run, whole, 0.6) <= 0.005


def test_a_standby_takes_over_just_as_its_part_gains_ground(world, true, whole):
    run = begun(world, homes := tiles(true, 2, 1))
    run.stand_by(1)
    run.until(10)
    run.follow(homes, coming := tiles(true, 1, 2))
    run.until(20)
    run.paused.add(run.leaders[1])
    run.follow(coming)
    run.until(20.4)
    run.lead(1)
    run.until(END_S)
    assert_as_good(run, whole)
    assert share_held_up(run, whole, 0.6) <= 0.005


def test_what_a_part_with_no_core_misses_is_backfilled(world, true, whole):
    run = begun(world, tiles(true, 2, 2))
    run.until(20)
    del run.leaders[2]
    run.until(45)
    run.lead(2)
    run.until(END_S)
    found, wanted = run.located().keys(), whole.located().keys()
    assert share_held_up(run, whole, 2.0) > 0.005
    assert len(wanted - found) <= 0.002 * len(wanted)


def test_parts_locate_from_the_moment_of_the_first_map(world, true):
    runs = [begun(world, homes, calibration=Calibration()) for homes in (None, tiles(true, 2, 2))]
    for run in runs:
        run.until(10)
        run.adopt(true)
        run.until(14)
    assert len(runs[0].located()) > 100
    assert len(runs[0].located().keys() - runs[1].located().keys()) <= 1


def test_parts_carry_on_through_new_arrays_a_new_frame_and_a_takeover(world, true):
    arrays, clocks = true.arrays.copy(), true.clocks.copy()
    arrays["placement"][::5] = NO_ROW
    clocks["boot"][clocks["array"] % 5 == 0] = -1
    first = replace(true, arrays=arrays, clocks=clocks)
    runs = [begun(world, homes, calibration=first) for homes in (None, tiles(true, 2, 2))]
    for run in runs:
        for part in run.plan.districts:
            run.stand_by(part)
        run.until(15)
        run.adopt(replace(true, frames=(Frame("tied"),)))
        run.until(30)
        run.leaders.clear()
        run.until(30.7)
        for part in run.plan.districts:
            run.lead(part)
        run.until(50)
    assert_as_good(runs[1], runs[0])


def test_each_region_has_one_writer_although_borders_cross_it(world, true, whole):
    run = begun(world, tiles(true, 3, 2))
    run.until(5)
    written = [state.region for states in run.history.head().regions.values() for state in states]
    assert sorted(written) == sorted(whole.regions[0]) and len(written) > 1


def test_parts_follow_saws_as_one_does():
    world = make_world("saws", 13, num_arrays=400, duration_s=90)
    whole, run = begun(world), begun(world, tiles(true_calibration(world), 2, 2))
    figures = []
    for each in (whole, run):
        each.until(130)
        lines = [line for line in check_order(each.feed).values() if line.location.sort]
        incidents = {line.location.incident for line in lines}
        figures.append((len(lines), sum(len(line.report_ids) for line in lines), len(incidents)))
    assert figures[0][0] > 100
    assert figures[1] == pytest.approx(figures[0], rel=0.03, abs=1)


def test_a_replay_cuts_a_busy_site_into_parts_and_threads_do_not_change_its_feed(world, true, monkeypatch):
    recording, runs = Recording(world.reports[:35_000], world.roster, [], 0), []
    num_owed, look_again = [0, 0, 0], backfill.look_again

    def counted(opener, calibration, window, *rest):
        num_owed[len(runs)] += len(window.missed_ids)
        return look_again(opener, calibration, window, *rest)

    monkeypatch.setattr(backfill, "look_again", counted)
    with ThreadPoolExecutor(4) as threads:
        for load_hz, run_jobs in ((9000.0, map), (500.0, map), (500.0, threads.map)):
            monkeypatch.setattr(replay, "_PART_OPTIONS", PartOptions(load_hz=load_hz))
            rounds = iter(
                [
                    SimpleNamespace(
                        published_s=world.header.start + 1, epoch=1, round=SimpleNamespace(calibration=true)
                    )
                ]
            )
            outputs = replay.replay(recording, rounds, replay.Inline(), InProcess(), run_jobs)
            batches = [each for each in outputs if isinstance(each, Batch)]
            runs.append(run := Run(world))
            run.feed = [line for batch in batches for line in batch.revisions]
            assert (len({batch.part for batch in batches if batch.revisions}) > 1) == (load_hz < 9000)
    assert runs[1].feed == runs[2].feed
    assert_as_good(runs[1], runs[0])
    assert share_held_up(runs[1], runs[0], 0.045) <= 0.02
    assert num_owed[1] <= num_owed[0] + 0.05 * len(recording.reports), "a move has been swept"
