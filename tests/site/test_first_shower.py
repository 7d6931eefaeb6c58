"""Rain, birdsong or a volley on a site that has heard few shots or none."""

import json

from bench.quiet_conditions.worlds import FIRST_ONSET_S, generate
from bench.scenarios import SOUNDFIX, call
from bench.second_world.folder import write_world
from soundfix.simulator.world import load_world


def lines_located(folder, condition, seed, span_s):
    """Replay one of the bench's worlds until this long after its onset."""
    write_world(generate(frozenset([condition]), seed, 0, 3), folder)
    path, end_s = folder / "reports.jsonl", load_world(folder).header.start + FIRST_ONSET_S + span_s
    reports = path.read_text().splitlines(keepends=True)
    path.write_text("".join(each for each in reports if json.loads(each)["received"] < end_s))
    call(*SOUNDFIX, "replay", path, "--out", folder / "result", "--ties", folder / "ties.csv", "--workers=1")
    lines = map(json.loads, (folder / "result" / "locations.jsonl").read_text().splitlines())
    return [line for line in lines if line["status"] == "located"]


def test_a_second_look_makes_no_run_of_a_dawn_chorus(tmp_path):
    assert {line["kind"] for line in lines_located(tmp_path, "thin-chorus", 3002, 25_000)} == {"gunshot"}


def test_a_second_look_makes_no_run_of_birds_whose_rays_cross_sharply(tmp_path):
    assert {line["kind"] for line in lines_located(tmp_path, "thin-chorus", 8013, 43_100)} == {"gunshot"}


def test_no_heading_is_learned_from_birds_that_sing_together_by_chance(tmp_path):
    assert {line["kind"] for line in lines_located(tmp_path, "thin-chorus", 3200, 330)} == {"gunshot"}


def test_what_a_first_volley_leaves_over_makes_no_run(tmp_path):
    lines = lines_located(tmp_path, "fair", 2, 27_000)
    assert lines and not any("sort" in line for line in lines)


def test_a_run_that_a_second_look_makes_of_a_volley_of_rifle_shots_may_be_several(tmp_path):
    lines = lines_located(tmp_path, "dropped-blasts", 2, 66_000)
    assert lines and all(line["may_be"] == "several" for line in lines if "sort" in line)


def test_drops_make_no_line(tmp_path):
    assert not lines_located(tmp_path, "rain", 3001, 240)
