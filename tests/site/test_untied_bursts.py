"""A new site with no ties hears little but automatic fire, and makes its map from that."""

from bench import hard_shots
from bench.gate.counts import tally
from bench.scenarios import SOUNDFIX, call
from bench.second_world.folder import write_world
from soundfix.simulator.world import load_world
from tests.support.open_bugs import open_bug


@open_bug("journal/bugs/untied-map-mixes-rounds.md")
def test_each_located_event_is_of_one_round(tmp_path):
    """The least change gives such a world another first map, so it takes two to be sure of a ghost."""
    for seed in (153577, 153591):
        write_world(hard_shots.generate("burst", seed), folder := tmp_path / str(seed))
        call(*SOUNDFIX, "replay", folder / "reports.jsonl", "--out", folder / "result", "--workers=1")
        assert tally(load_world(folder), folder / "result").counts["ghosts"] == 0
