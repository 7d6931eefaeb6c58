"""The promises while parts split, merge and move, under the faults of `test_simulated_faults.py`."""

import itertools
import os

import pytest

from soundfix.cluster.serving import feed
from soundfix.simulator.truth import make_world
from soundfix.site.parts import duty
from tests.support.cluster.restless import Restless
from tests.support.cluster.simulated_faults import DURATION_S, FAULTS, check_promises, new_cluster, play

WORLDS = {
    # Every part reads nearly all of this one, so that most sounds are on a border.
    "grove": lambda: make_world("grove", 5, duration_s=DURATION_S),
    # Here a part's core is sent only some of the reports and lines.
    "wide": lambda: make_world("fernmoor", 5, duration_s=DURATION_S, events_per_array_s=0.008),
}
NUM_SEEDS = int(os.environ.get("SOUNDFIX_SEEDS", 2))
RUNS = [*(("grove", seed) for seed in range(NUM_SEEDS)), *(("wide", seed) for seed in range(NUM_SEEDS // 2))]


@pytest.mark.parametrize(("name", "seed"), RUNS)
@pytest.mark.parametrize("standbys", ["hot", "warm"])
def test_every_promise_holds_while_parts_split_merge_and_move(monkeypatch, tmp_path, name, seed, standbys):
    world = WORLDS[name]()
    if standbys == "warm":
        monkeypatch.setattr(duty, "HEAVY_HZ", -1.0)
    monkeypatch.setattr(feed, "_RECENT_LINES", 8)
    with new_cluster(monkeypatch, tmp_path, world, seed, num_nodes=4) as cluster:
        cluster.trouble, restless = 0.05, Restless(cluster, most_parts=5)
        faults = itertools.cycle(cluster.random.sample(FAULTS, len(FAULTS)))
        check_promises(cluster, world, *play(cluster, world, faults))
        assert len(restless.sizes) >= 3 and max(restless.sizes) > 1
