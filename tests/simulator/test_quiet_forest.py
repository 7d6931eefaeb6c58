"""The quiet forests hold what they are meant to, and their shots are scored rightly."""

import csv
import json
from dataclasses import replace

import numpy as np
import pytest

from bench.second_world.folder import write_world
from bench.second_world.scenarios import SCENARIOS as SECOND_SCENARIOS
from bench.second_world.world import generate
from soundfix.model.errors import InputError
from soundfix.simulator.laws import BEAT, FALSE
from soundfix.simulator.scenario import DAY_S
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.shots import line_totals, shot_figures, shot_rows
from soundfix.simulator.truth import make_world
from soundfix.simulator.world import load_world


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("forest")


@pytest.fixture(scope="module")
def forest(folder):
    return make_world("forest", 2, folder, test_sounds_per_km2=3, heartbeat_s=900)


def truth_xy_m(world, rows):
    degrees = np.array([(float(row["lon"]), float(row["lat"])) for row in rows])
    return np.column_stack(world.header.origin.projection()(*degrees.T))


def read_csv(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def test_a_forest_has_a_few_shots_a_day_among_heartbeats_and_strays(forest):
    kinds = np.array(forest.roster.kinds.names)[forest.events["kind"]]
    assert set(kinds) == {"gunshot", "horn"}
    assert 2 < (kinds == "gunshot").sum() / 7 < 15
    assert (forest.origins["path"] == BEAT).mean() > 0.7
    assert (forest.origins["path"] == FALSE).sum() > 60 * 6


def test_each_arrays_radio_has_its_own_delay(forest):
    beats = forest.origins["path"] == BEAT
    delay_s, array = (
        (forest.reports["received_s"] - forest.origins["time_s"])[beats],
        forest.reports["array"][beats],
    )
    medians_s = np.array([np.median(delay_s[array == each]) for each in range(60)])
    assert np.ptp(medians_s) > 0.1 * np.median(medians_s)


def test_a_battery_round_reboots_every_array_and_each_boot_has_its_own_clock(forest):
    reboots = forest.changes[forest.changes["change"] == "reboot"]
    day = (reboots["time_s"] - forest.header.start) // DAY_S
    assert len(set(reboots["array"][day == 5].tolist())) == 60
    assert (day != 5).any()
    for array in range(60):
        own = forest.reports["array"] == array
        order = np.argsort(forest.origins["time_s"][own])
        new_boot = np.diff(forest.reports["boot"][own][order])
        jump_s = np.diff((forest.reports["array_time_s"] - forest.origins["time_s"])[own][order])
        assert new_boot.min() == 0 < new_boot.max()
        assert np.abs(jump_s[new_boot == 0]).max() < 0.2


def test_a_drop_takes_weeks_and_no_array_reports_before_it_hangs():
    world = make_world("drop", 1, num_arrays=30, heartbeat_s=3600)
    first = np.diff(world.placements["array"], prepend=-1) != 0
    assert 11 < np.ptp(world.placements["from_s"][first]) / DAY_S < 12
    assert np.all(world.origins["time_s"] > world.placements["from_s"][world.origins["placement"]] - 0.2)


def test_nine_arrays_in_ten_have_a_fix(forest):
    assert len({tie.array for tie in forest.ties}) == 54


def test_a_crews_fixes_share_a_bias_and_a_few_are_gross(tmp_path):
    world = make_world("fernmoor", 1, tmp_path, duration_s=2, fix_share=1)
    rows = read_csv(tmp_path / "ties.csv")
    arrays = [world.roster.arrays.index[row["array"]] for row in rows]
    error_m = truth_xy_m(world, rows) - world.placements["position_m"][arrays, :2]
    assert len(rows) == 800
    assert 0.7 < np.hypot(*np.median(error_m, axis=0)) < 5.5
    assert 0.005 < (np.hypot(*error_m.T) > 40).mean() < 0.05


def test_the_test_sounds_are_noted_near_their_true_places_and_times(forest, folder):
    rows = read_csv(folder / "test_sounds.csv")
    horns = forest.events[forest.events["kind"] == forest.roster.kinds.index["horn"]]
    assert len(rows) == len(horns) == round(3 * 4.5)
    assert np.abs([float(row["time"]) for row in rows] - horns["time_s"]).max() < 3
    assert 0 < np.hypot(*(truth_xy_m(forest, rows) - horns["position_m"][:, :2]).T).max() < 50


@pytest.mark.parametrize("changes", [{"test_sounds_per_km2": 3}, {"battery_days": 1}, {"fix_share": 2}])
def test_options_that_a_scenario_cannot_take_are_refused(changes):
    with pytest.raises(InputError):
        make_world("grove", 1, **changes)


def test_shots_are_scored_by_their_first_lines(forest, tmp_path):
    """One shot gets a line with no position, and a location 20 s later. Some strays get a line too."""
    shots = (forest.events["kind"] == forest.roster.kinds.index["gunshot"]) & (forest.num_direct() >= 4)
    event = np.flatnonzero(shots)[-1]
    time_s, (x, y, _) = forest.events["time_s"][event], forest.events["position_m"][event]
    lon, lat = forest.header.origin.projection()(x, y, inverse=True)

    def line(name, revision, after_s, rows, **fields):
        reports = forest.reports[rows][["array", "boot", "seq"]].tolist()
        cited = [(forest.roster.arrays.names[array], boot, seq) for array, boot, seq in reports]
        head = {"event": name, "revision": revision, "epoch": 0, "cursor": str(after_s), "status": "delayed"}
        return json.dumps(head | {"published": time_s + after_s, "time": time_s, "reports": cited} | fields)

    own = forest.direct & (forest.origins["event"] == event)
    ellipse = {"semi_major_m": 12, "semi_minor_m": 5, "azimuth_deg": 0}
    place = {"status": "located", "x": x, "y": y, "z": 0, "lat": lat, "lon": lon, "ellipse": ellipse}
    strays = np.flatnonzero(forest.origins["path"] == FALSE)[:3]
    lines = [line("e1", 1, 3, own), line("e2", 1, 4, strays), line("e1", 2, 20, own, **place)]
    (tmp_path / "locations.jsonl").write_text("\n".join(lines) + "\n")
    (tmp_path / "calibration.jsonl").touch()
    score = score_result(forest, tmp_path)
    figures = shot_figures(shot_rows(forest, score), line_totals(forest, score))
    assert figures["shots"] == shots.sum()
    assert figures["no_line"] == pytest.approx(1 - 1 / shots.sum())
    assert figures["told.prompt"] == pytest.approx(1 / shots.sum())
    assert (figures["located.prompt"], figures["located.ever"]) == (
        0,
        pytest.approx(1 / figures["shots.ready"]),
    )
    assert (figures["first.semi_major_m"], figures["misses"]) == (12, 0)
    assert (figures["ghosts"], figures["unplaced_ghosts"]) == (0, 1)


@pytest.mark.parametrize("generator", ["first", "second"])
def test_the_field_guide_s_site_is_quiet_but_for_its_three_spells(tmp_path, generator):
    if generator == "first":
        world = make_world("field", 3, num_arrays=40)
    else:
        write_world(generate(replace(SECOND_SCENARIOS["field"], arrays=40), 3), tmp_path)
        world = load_world(tmp_path)
    assert sorted(spell.what for spell in world.header.spells) == ["birdsong", "rain"]
    times_s = world.events["time_s"][~world.events["optional"]]
    is_busy = abs(times_s - np.median(times_s)) < 330
    assert 150 < is_busy.sum() < 700 and 3 < (~is_busy).sum() < 40
    strays_s = world.origins["time_s"][world.origins["path"] == FALSE]
    assert (abs(strays_s - np.median(times_s)) < 330).sum() > 100
