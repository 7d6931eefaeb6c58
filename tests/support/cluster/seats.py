"""A simulated site of several parts, and who holds their seats."""

import numpy as np
import pytest

from soundfix.simulator.truth import make_world
from soundfix.store.schema.records import LEADER
from tests.support.cluster.restless import Restless
from tests.support.cluster.simulated_faults import enrol, new_cluster

NODES = {0: ["n1", "n2"], 1: ["n2", "n3"], 2: ["n2", "n4"], 3: ["n3", "n1"]}
HOLDERS = {LEADER: "n1", "part/1": "n2", "part/2": "n2", "part/3": "n3"}
WITHOUT_N2 = HOLDERS | {"part/1": "n3", "part/2": "n4"}


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 5, duration_s=30, events_per_array_s=0.005)


@pytest.fixture
def cluster(monkeypatch, tmp_path, world):
    """Five nodes, of which the last has no part."""
    with new_cluster(monkeypatch, tmp_path, world, 0, num_nodes=5) as cluster:
        cut_into_parts(cluster, world)
        yield cluster


def cut_into_parts(cluster, world):
    restless = Restless(cluster, 4, every_s=1.0)
    restless.next_parts, restless.next_nodes = lambda: list(NODES), NODES.get
    cluster.start()
    enrol(cluster, world)
    cluster.until(lambda: restless.sizes)
    restless.every_s = np.inf
    cluster.until(lambda: holders(cluster) == HOLDERS and num_standing_by(cluster) == len(NODES))
    cluster.run(1.0)


def holders(cluster, but=()):
    nodes = [node for node in cluster.nodes if node.service and node not in but]
    return {seat: node.name for node in nodes for seat, core in node.cores.items() if core._host.leading}


def num_standing_by(cluster):
    return sum(len(node.standby_for) for node in cluster.nodes[0].service.health())


def terms(cluster):
    return {seat: cluster.nodes[0].service._state.seats[seat].term for seat in HOLDERS}
