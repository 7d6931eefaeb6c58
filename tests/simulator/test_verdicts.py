"""The scorer's rules for what is not one clear bang: each allows what the targets allow, and nothing more."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from soundfix.simulator.laws import FALSE
from soundfix.simulator.scoring.targets import failures, render
from soundfix.simulator.truth import make_world
from tests.support.simulator.perfect import EPOCH_S, circle, cite, perfect_result, untied
from tests.support.simulator.trial import run_trial

SMALL = {"num_arrays": 40, "duration_s": 300.0}


@pytest.fixture(scope="module")
def grove():
    return make_world("grove", 1, **SMALL)


@pytest.fixture(scope="module")
def sky():
    return make_world("sky", 1, effects=["saws"], **SMALL)


@pytest.fixture(scope="module")
def rain():
    return make_world("rain", 2, **SMALL)


def reports_of(world, event):
    return np.flatnonzero(world.direct & (world.origins["event"] == event))


def without(result, *events):
    result.locations = [line for line in result.locations if line["event"] not in [f"e{e}" for e in events]]
    return result


def add(result, world, name, rows, true_m, radius_m=5.0, **fields):
    line = copy.deepcopy(result.locations[0]) | {"event": name, "revision": 1, "ellipse": circle(radius_m)}
    line |= {"time": world.origins["time_s"][rows[0]], "published": world.reports["received_s"][rows].max()}
    result.locations.append(line | {"reports": cite(world, rows)} | untied(true_m) | fields)
    return result.in_order()


def longest(world, kind):
    return np.argmax(
        (world.events["kind"] == world.roster.kinds.index[kind]) * ~world.bangs * world.num_direct()
    )


@pytest.mark.parametrize(
    ("apart_m", "apart_s", "radius_m", "late_s", "is_ghost", "num_lost"),
    [
        (20, 0.05, 15, 0, False, 0),
        (20, 0.05, 15, 3, False, 2),  # too late to cover them, but no ghost
        (20, 0.05, 8, 0, True, 2),  # it holds neither
        (20, 0.12, 15, 0, True, 2),  # the gap and the time of travel add up to over 0.15 s
        (60, 0.0, 40, 0, True, 2),
    ],
)
def test_a_blend_covers_only_sounds_on_top_of_each_other(
    grove, tmp_path, apart_m, apart_s, radius_m, late_s, is_ghost, num_lost
):
    one = np.flatnonzero(grove.num_direct() >= 6)[20]
    other = one + 1 + np.argmax(grove.num_direct()[one + 1 :] >= 6)
    events = grove.events.copy()
    events["position_m"][other] = events["position_m"][one] + [apart_m, 0, 0]
    events["time_s"][other] = events["time_s"][one] + apart_s
    world = replace(grove, events=events)
    rows = np.concatenate([reports_of(world, one)[:3], reports_of(world, other)[:3]])
    third_s = world.reports["received_s"][rows[[2, 5]]]
    middle_m = events["position_m"][[one, other]].mean(axis=0)
    published = third_s.max() + late_s if late_s else third_s.min()
    result = add(
        without(perfect_result(world), one, other),
        world,
        "blend",
        rows,
        middle_m,
        radius_m,
        published=published,
    )
    figures, heard = result.score(world, tmp_path), (world.num_direct() >= 3).sum()
    assert (figures["ghosts.ever"] > 0) == (figures["misses.all"] > 0) == is_ghost
    assert (
        figures["recall.three"] == figures["wait.within_2s_of_third"] == pytest.approx(1 - num_lost / heard)
    )
    assert figures["strict.recall_three"] == pytest.approx(1 - 2 / heard)
    assert figures["strict.ghosts"] > 0 < figures["strict.misses"]


@pytest.mark.parametrize(("incidents", "is_twin"), [("aa", False), ("ab", True)])
def test_a_saw_may_be_many_events_but_one_incident(sky, tmp_path, incidents, is_twin):
    saw = longest(sky, "chainsaw")
    result = without(perfect_result(sky), saw)
    assert result.score(sky, tmp_path)["recall.lasting"] < 1
    for number, incident in enumerate(incidents):
        rows = reports_of(sky, saw)[5 * number :][:5]
        add(result, sky, f"rev{number}", rows, sky.events["position_m"][saw], incident=incident)
    figures = result.score(sky, tmp_path)
    assert (figures["twins.ever"] > 0) == is_twin
    assert (figures["recall.three"], figures["misses.own.lasting"]) == (1, 0)


@pytest.mark.parametrize(("radius_share", "shift_s", "missed"), [(1.3, 0, 0), (0.5, 0, 1), (1.3, 15, 1)])
def test_a_moving_source_is_its_track_during_the_lines_reports(sky, tmp_path, radius_share, shift_s, missed):
    bike = longest(sky, "motorbike")
    rows, track = reports_of(sky, bike), sky.tracks[bike]
    listener_m = sky.placements["position_m"][sky.origins["placement"][rows]]
    arrivals_s = track[:, 0] + np.linalg.norm(track[:, 1:] - listener_m[:, None], axis=2) / 340
    emitted_s = np.array(
        [np.interp(*each, track[:, 0]) for each in zip(sky.origins["time_s"][rows], arrivals_s, strict=True)]
    )
    middle_s = np.median(emitted_s)
    before_m, after_m, centre_m = (
        np.array([np.interp(middle_s + by_s, track[:, 0], axis) for axis in track.T[1:]])
        for by_s in (-4, 4, shift_s)
    )
    result = without(perfect_result(sky), *sky.tracks)
    radius_m = radius_share * np.linalg.norm(after_m - before_m) / 2
    add(result, sky, "bike", rows[np.abs(emitted_s - middle_s) < 4], centre_m, radius_m)
    figures = result.score(sky, tmp_path)
    assert figures["misses.own.moving"] == missed
    assert figures["misses.track_untouched"] == bool(shift_s)


@pytest.mark.parametrize(("off_m", "missed"), [(0, 0), (5000, 1)])
def test_thunder_need_not_be_located_but_a_line_must_hold_some_of_it(sky, tmp_path, off_m, missed):
    thunder, result = longest(sky, "thunder"), perfect_result(sky)
    assert result.score(sky, tmp_path)["recall.three"] == 1
    add(result, sky, "peal", reports_of(sky, thunder)[:3], sky.tracks[thunder][9, 1:] + [off_m, 0, 0])
    assert result.score(sky, tmp_path)["misses.kind.thunder"] == missed


def test_rain_has_its_own_rows(rain, tmp_path):
    wet = np.flatnonzero(rain.made_in("rain") & (rain.num_direct() >= 3))
    result = without(perfect_result(rain), *wet[:3])
    drops = np.flatnonzero((rain.origins["path"] == FALSE) & rain.during(rain.origins["time_s"], "rain"))
    figures = add(result, rain, "ghost", drops[100:103], [0, 0, 0]).score(rain, tmp_path)
    assert figures["recall.rain"] == pytest.approx(1 - 3 / len(wet))
    assert figures["ghosts.rain"] > 0 < figures["misses.own.rain"]
    assert figures["ghosts.ever"] == 0
    assert figures["recall.three"] == figures["wait.within_2s_of_third"] == 1
    assert figures["wait.spell_prompt_or_marked"] == 1
    for line in result.locations:
        line.update(seen=line["published"] + 3, delayed=False)
    assert result.score(rain, tmp_path)["wait.spell_prompt_or_marked"] == 0


def degraded(from_s, until_s):
    states = (("degraded", from_s), ("healthy", until_s))
    return [
        {"region": "r1", "state": each, "reachable": 1, "arrays": 40, "published": at_s}
        for each, at_s in states
    ]


def test_a_deafened_region_is_not_well_until_the_rain_stops(rain, tmp_path):
    result, burst = perfect_result(rain), rain.header.spells[0]
    result.regions = degraded(burst.since + 2, burst.until)
    assert result.score(rain, tmp_path)["regions.wrongly_degraded"] == 0
    result.regions = degraded(burst.since + 2, burst.until + 20)
    assert "regions.wrongly_degraded" in failures(result.score(rain, tmp_path), "rain", tied=False)


@pytest.mark.parametrize(
    ("num_steps", "length_s", "excused"), [(20, 100, True), (20, 150, False), (1, 100, False)]
)
def test_a_region_may_be_withheld_for_a_while_after_many_clocks_step(tmp_path, num_steps, length_s, excused):
    world = make_world("steps", 1, num_arrays=40, duration_s=400)
    world = replace(world, changes=world.changes[:num_steps])
    result, step_s = perfect_result(world), world.changes["time_s"].max()
    result.regions = degraded(step_s + 1, step_s + length_s)
    assert (result.score(world, tmp_path)["regions.wrongly_degraded"] == 0) == excused


@pytest.mark.parametrize(("off_m", "radius_m", "epochs"), [(70, 5, 14), (70, 80, 0), (40, 5, 0)])
def test_an_array_is_wrong_while_far_out_and_outside_its_ellipse(grove, tmp_path, off_m, radius_m, epochs):
    result = perfect_result(grove)
    name = result.calibration[0]["array"]
    for line in result.calibration:
        if line["array"] == name and (3 <= line["epoch"] <= 16 or line["epoch"] == 20):
            line.update(x=line["x"] + off_m, ellipse=circle(radius_m))
    figures = result.score(grove, tmp_path)
    assert (figures["arrays.wrong_for_s"], figures["arrays.ever_wrong"]) == (epochs * EPOCH_S, bool(epochs))
    assert ("arrays.wrong_for_s" in failures(figures, "grove", tied=False)) == bool(epochs)


def test_an_epoch_that_outlives_a_move_is_wrong(tmp_path):
    world = make_world("churn", 1, num_arrays=70, duration_s=300)
    result = perfect_result(world)
    result.calibration = [line for line in result.calibration if line["epoch"] == 1]
    moved_s = world.changes["time_s"][world.changes["change"] == "move"][0]
    assert result.score(world, tmp_path)["arrays.wrong_for_s"] == pytest.approx(world.header.end - moved_s)


def test_strangers_and_namesakes_need_no_place_and_are_wrong_in_any(tmp_path):
    world = make_world("strangers", 1, effects=["namesakes"], num_arrays=40, duration_s=100)
    result, names = perfect_result(world), world.roster.arrays.names
    figures = result.score(world, tmp_path)
    assert (figures["cold_start_s"], figures["arrays.calibrated"], figures["arrays.ever_wrong"]) == (0, 1, 0)
    stranger = np.setdiff1d(world.reports["array"], world.placements["array"])[0]
    for device_m in world.placements["position_m"][world.placements["array"] == world.namesakes[0]]:
        spoiled = copy.deepcopy(result)
        for array in (stranger, world.namesakes[0]):
            spoiled.calibration.append(result.calibration[0] | {"array": names[array]} | untied(device_m))
        figures = spoiled.score(world, tmp_path)
        assert (figures["arrays.ever_wrong"], figures["misses.all"]) == (2, 0)


def test_a_scale_is_fitted_for_the_cold_start_and_the_error_but_never_for_a_miss(grove, tmp_path):
    result = perfect_result(grove)
    for line in result.locations + result.calibration:
        line.update({axis: 1.1 * line[axis] for axis in "xyz"})
    figures = result.score(grove, tmp_path)
    assert figures["cold_start_s"] == 0
    assert figures["final.scaled_error_over_oracle"] < 1e-6
    assert figures["misses.all"] > 0.95
    assert figures["arrays.ever_wrong"] > 10


def test_only_musts_fail():
    figures = {"ghosts.left": 0.004, "recall.rain": 0.95, "ghosts.ever": 0.006, "final.semi_major_m": 20.0}
    assert set(failures(figures, "rain", tied=True)) == {"ghosts.ever"}
    assert set(failures(figures, "churn", tied=True)) == {"ghosts.ever", "final.semi_major_m"}
    text = render(figures, "rain")
    assert (text.count("MISSED"), text.count("short")) == (1, 2)


def test_the_service_meets_every_must_in_a_small_grove(tmp_path):
    trial = run_trial(tmp_path, "grove", 1, tied=True, **SMALL)
    assert trial.failures == {}
    assert trial.figures["events"] > 400
    assert trial.lines("regions")[-1]["state"] == "healthy"
