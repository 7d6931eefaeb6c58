"""Sounds on a border are located as well as those inside, at a cold start and after hours of drift."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.districts.compose import compose
from soundfix.districts.stitching.times import TimeShift
from soundfix.simulator.truth import make_world
from tests.support.districts.sites import (
    altered_world,
    bisected,
    by_ground,
    cut,
    phone_fixes,
    replayed,
    start,
    true_places_m,
    with_margins,
)

HOUR_S = 3600.0


def assert_alike(border, inside):
    assert min(border["sounds"], inside["sounds"]) > 150
    assert border["error_m"] <= 1.1 * inside["error_m"] and border["p95_m"] <= 1.1 * inside["p95_m"]
    # One sound is the least by which two shares can differ.
    assert all(border[name] <= inside[name] + 1 / border["sounds"] for name in ("twins", "misses"))
    assert border["recall"] >= 0.99


def test_six_districts_start_as_one_frame_on_eight_ties(tmp_path):
    world = make_world("fernmoor", 3, num_arrays=300, duration_s=180)
    plan = cut(world, 6)
    outcome = replayed(world, start(world, {0: plan}, world.ties), tmp_path)
    assert outcome.failures(tied=True) == {} and not outcome.failed
    assert [frame.origin_lat_lon is not None for frame in outcome.at(180).frames] == [True]
    for since_s in (0, 90):
        assert_alike(*by_ground(world, outcome.score, plan, since_s))


def with_uneven_drift(stage):
    """Each half of the site has its own batch of crystals, and one batch gains 30 ppm on the other.

    Half of the sounds come in the first 100 s, and the rest in a burst every ten minutes.
    """
    sounds, clocks, xy_m = (
        np.random.default_rng(0).permutation(stage.sounds),
        stage.fleet.clocks.copy(),
        stage.fleet.placements["position_m"],
    )
    first, later = np.array_split(np.arange(len(sounds)), 2)
    bursts, shares = np.divmod(np.linspace(1, 18, len(later), endpoint=False), 1)
    sounds["time_s"][first] = np.linspace(0, 100, len(first))
    sounds["time_s"][later] = 600 * bursts + 20 * shares
    clocks["drift"] = clocks["drift"] / 4 + 30e-6 * (bisected(xy_m[:, :2], 2) - 0.5)
    return replace(stage, sounds=sounds, fleet=replace(stage.fleet, clocks=clocks))


@pytest.fixture(scope="module")
def drifting():
    """The world, the plan and the rounds; and the same rounds with each district left on its own time."""
    changes = {"duration_s": 3 * HOUR_S, "events_per_array_s": 3.5 / HOUR_S, "false_share": 0.002}
    world = altered_world("fernmoor", 4, with_uneven_drift, num_arrays=200, **changes)
    plan, stitched, unstitched = cut(world, 4), [], []
    for adopted in (run := start(world, {0: plan})):
        stitched.append(adopted)
        if adopted.round.calibration:
            stitch = run.epochs.epoch.stitch
            untimed = {key: replace(each, time=TimeShift()) for key, each in stitch.alignments.items()}
            found = compose(plan, replace(stitch, alignments=untimed), list(run.epochs.versions.values()))
            unstitched.append(replace(adopted, round=replace(adopted.round, calibration=found)))
    return world, plan, stitched, unstitched


def test_borders_hold_through_hours_of_drift(drifting, tmp_path):
    world, plan, rounds, _ = drifting
    outcome = replayed(world, rounds, tmp_path)
    assert outcome.failures(tied=False) == {} and not outcome.failed
    assert_alike(*by_ground(world, outcome.score, plan, 200))
    assert {frame.name for at_s, found in outcome.epochs if at_s > 200 for frame in found.frames} == {"f1"}


def test_they_do_not_without_the_stitch_of_time(drifting, tmp_path):
    world, plan, _, rounds = drifting
    border, inside = by_ground(world, replayed(world, rounds, tmp_path).score, plan, 200)
    assert border["sounds"] > 150
    assert border["twins"] > inside["twins"] + 0.02 and border["misses"] > inside["misses"] + 0.01


def with_a_quiet_end(stage):
    """After 130 s, only one sound in 20 is made in one half of the site. Before then, none is."""
    sounds, xy_m = stage.sounds, stage.fleet.placements["position_m"][:, :2]
    axis = np.ptp(xy_m, axis=0).argmax()
    busy = sounds["position_m"][:, axis] < np.quantile(xy_m[:, axis], 0.5)
    return replace(stage, sounds=sounds[busy | (np.arange(len(sounds)) % 20 == 0) & (sounds["time_s"] > 130)])


def test_a_busy_district_and_quiet_ones_on_their_ties_are_one_frame(tmp_path):
    world = altered_world("fernmoor", 8, with_a_quiet_end, num_arrays=240, duration_s=200, heartbeat_s=20.0)
    xy_m, ties = true_places_m(world), phone_fixes(world, 230)
    along_m = xy_m[:, np.ptp(xy_m, axis=0).argmax()]
    plan = with_margins(1 + (along_m > np.quantile(along_m, 0.33)), xy_m)
    renumbered = with_margins(plan.home + 2, xy_m)
    outcome = replayed(world, start(world, {0: plan, 160: renumbered}, ties), tmp_path, ties)
    for (frame,) in (found.frames for at_s, found in outcome.epochs if 110 < at_s < 200):
        assert frame.name == "s1" and frame.surveyed_regions
    for since_s, fewest in (0, 50), (110, 40):
        for ground in by_ground(world, outcome.score, plan, since_s):
            assert ground["sounds"] > fewest and ground["twins"] <= 0.01 and ground["recall"] >= 0.99
    assert outcome.failures(tied=True) == {} and not outcome.failed
