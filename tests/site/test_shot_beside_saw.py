"""A shot that is fired while a saw runs gets a line, and the saw's mislabelled reports get none."""

from contextlib import closing
from functools import partial

import numpy as np
import pytest

from bench.hard_shots import make_shots, tally
from bench.quiet_conditions import worlds
from bench.second_world.folder import write_world
from soundfix.calibrate.workers import InProcess
from soundfix.cli.result_folder import ResultFolder
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND
from soundfix.simulator.scoring.feed import load_feed
from soundfix.simulator.world import load_world
from soundfix.site.recording import Recording
from soundfix.site.replay import Inline, replay
from tests.support.locate.coincidences import NEW
from tests.support.locate.forest import hear
from tests.support.open_bugs import open_bug, open_case
from tests.support.site.stage import GROVE, Stage, heartbeats, shots
from tests.support.site.unplaced import stage_of

SAW_M, SAW_S = (-150.0, 50.0), 60.0


def saw(seed, shot_share=0.0):
    """Twelve arrays report it for a minute, each by its own timer, and call some of that shots."""
    rng = np.random.default_rng(seed)
    reports = np.concatenate([hear(GROVE, *SAW_M, SAW_S + 2 * each, 12) for each in range(30)])
    reports["kind"] = np.where(rng.random(len(reports)) < shot_share, GUNSHOT_KIND, CHAINSAW_KIND)
    phases_s = rng.uniform(0, 2, 49)[reports["array"]]
    for column in ("array_time_s", "received_s"):
        reports[column] += phases_s
    return reports


def told(*reports):
    stage = stage_of(*reports)
    stage.until(150)
    return sorted(line.kind for line in stage.standing("delayed"))


@pytest.mark.parametrize("after_s", [9.0, 13.0, 40.0])
@pytest.mark.parametrize("shot_share", [0.0, 0.1])
def test_a_shot_gets_a_line_while_a_saw_runs(after_s, shot_share):
    kinds = told(saw(1, shot_share), hear(GROVE, 300.0, -250.0, SAW_S + after_s, 8))
    assert kinds.count("gunshot") == 1
    assert "chainsaw" in kinds


def test_so_does_one_that_must_wait_its_turn():
    late = np.concatenate([saw(1), hear(GROVE, 500.0, -500.0, SAW_S + 4, 12)])
    for column in ("array_time_s", "received_s"):
        late[column] += 400
    stage = stage_of(shots(*range(100, 400, 20)), late)
    stage.until(1800, step_s=2.0)
    assert [line.kind for line in stage.standing("delayed")].count("gunshot") == 16


@pytest.mark.parametrize("seed", range(6))
def test_a_saw_that_is_often_called_a_shot_gets_no_line_as_one(seed):
    assert set(told(saw(seed, 0.2))) == {"chainsaw"}


def test_if_its_directions_are_noisy_too_such_a_line_may_be_noise_and_a_real_shot_s_may_not():
    reports = saw(2, 0.3)
    ways = reports["doa"] + np.random.default_rng(2).normal(0, 0.26, reports["doa"].shape)
    reports["doa"] = ways / np.linalg.norm(ways, axis=1, keepdims=True)
    for parts, doubt in (([reports], "noise"), ([saw(1), hear(GROVE, 300.0, -250.0, SAW_S + 40, 8)], None)):
        stage = stage_of(*parts)
        stage.until(150)
        assert {line.may_be for line in stage.standing("delayed") if line.kind == "gunshot"} == {doubt}


@pytest.mark.parametrize("has_saw", [False, True])
def test_a_shot_that_seven_arrays_hear_is_located_on_a_new_map(has_saw):
    saws = [saw(1)] if has_saw else []
    shot = hear(GROVE, 150.0, 50.0, SAW_S + 20, 7)
    stage = Stage(heartbeats([0.0, 30.0, 60.0, 90.0]), shot, *saws, calibration=NEW)
    stage.until(150)
    assert [line.kind for line in stage.standing()] == ["gunshot"]


@open_bug("A shot from the saw's own direction is not told from the saw's mislabelled reports.")
def test_a_faint_shot_at_the_saw_itself_gets_a_line():
    assert "gunshot" in told(saw(1), hear(GROVE, *SAW_M, SAW_S + 40, 4))


@pytest.mark.parametrize(
    ("seed", "days", "num_shots"),
    [
        (8, 0.05, 12),
        (15, 0.03, 11),
        open_case(
            15, 0.05, 12, reason="With no places, a saw's mislabelled reports may bunch as four or five do"
        ),
    ],
)
def test_each_shot_gets_a_line_among_more_reports_of_saws_than_a_quiet_site_has(
    seed, days, num_shots, tmp_path
):
    write_world(worlds.generate(frozenset({"saws"}), seed, 0, days, partial(make_shots, "saws")), tmp_path)
    world = load_world(tmp_path)
    recording = Recording(world.reports, world.roster, [], 0)
    with closing(ResultFolder(tmp_path / "result", recording)) as result:
        for output in replay(recording, iter([]), Inline(), InProcess()):
            result.write(output)
    counts = tally(world, load_feed(tmp_path / "result/locations.jsonl", world))
    assert (counts["shots"], counts["no line"], counts["false"]) == (num_shots, 0, 0)
