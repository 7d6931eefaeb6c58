"""Rain or birdsong on a site that has yet to hear a shot."""

import json

from bench.quiet_conditions.worlds import FIRST_ONSET_S, generate
from bench.scenarios import SOUNDFIX, call
from bench.second_world.folder import write_world
from soundfix.simulator.world import load_world
from tests.open_bugs import open_bug


def kinds_located(folder, condition, seed, span_s):
    """Replay one of the bench's worlds until this long after its onset."""
    write_world(generate(frozenset([condition]), seed, 0, 3), folder)
    path, end_s = folder / "reports.jsonl", load_world(folder).header.start + FIRST_ONSET_S + span_s
    reports = path.read_text().splitlines(keepends=True)
    path.write_text("".join(each for each in reports if json.loads(each)["received"] < end_s))
    call(*SOUNDFIX, "replay", path, "--out", folder / "result", "--ties", folder / "ties.csv", "--workers=1")
    lines = map(json.loads, (folder / "result" / "locations.jsonl").read_text().splitlines())
    return {line["kind"] for line in lines if line["status"] == "located"}


def test_a_second_look_makes_no_run_of_a_dawn_chorus(tmp_path):
    assert kinds_located(tmp_path, "thin-chorus", 3002, 25_000) == {"gunshot"}


@open_bug("journal/bugs/first-shower-makes-a-ghost.md")
def test_drops_make_no_line(tmp_path):
    assert not kinds_located(tmp_path, "rain", 3001, 240)
