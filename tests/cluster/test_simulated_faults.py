"""The promises, under a seeded schedule of faults. A failure's test id holds the seed that replays it.

SOUNDFIX_SEEDS=200 runs more of them.
"""

import itertools
import os

import pytest

from soundfix.cluster.serving import feed
from soundfix.store.schema.records import LEADER
from tests.support.cluster.simulated_faults import (  # noqa: F401
    FAULTS,
    begin_fault,
    check_promises,
    new_cluster,
    play,
    world,
)

# ruff: noqa: F811


@pytest.mark.parametrize("seed", range(int(os.environ.get("SOUNDFIX_SEEDS", 3))))
def test_every_promise_holds_under_faults(monkeypatch, tmp_path, world, seed):
    monkeypatch.setattr(feed, "_RECENT_LINES", 8)
    with new_cluster(monkeypatch, tmp_path, world, seed) as cluster:
        cluster.trouble = 0.05
        faults = itertools.cycle(cluster.random.sample(FAULTS, len(FAULTS)))
        check_promises(cluster, world, *play(cluster, world, faults))


@pytest.mark.parametrize("fault", ["pause", "cut", "kill", "core"])
def test_another_node_leads_within_half_a_second(monkeypatch, tmp_path, world, fault):
    with new_cluster(monkeypatch, tmp_path, world, 0) as cluster:
        cluster.start()
        cluster.run(5)
        old = cluster.leader()
        end_fault = begin_fault(cluster, old, fault)
        cluster.until(lambda: cluster.leader() not in (None, old), limit_s=0.5)
        new = cluster.leader()
        cluster.run(2)
        end_fault()
        cluster.run(5)
        assert [node for node in cluster.nodes if node.gauge("leading")] == [new]
        assert new.gauge("terms_total", seat=LEADER) == 1 and old.service.ready
