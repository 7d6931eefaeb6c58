"""Simulated nodes whose writes race."""

import pytest

from soundfix.model.calibration import Calibration
from soundfix.model.tie import Tie
from soundfix.store.ledger.settings import hash_token
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S

TIES = [Tie("a1", 54.3, -2.4, 8.0)]


@pytest.fixture
def unstarted(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.first_tokens = {hash_token("first"): "admin"}
        yield cluster


@pytest.fixture
def cluster(unstarted):
    unstarted.start()
    return unstarted


def issue(cluster, role, **limits):
    node = cluster.nodes[0]
    token, secret = cluster.call(node, node.service.issue_token(role, "", **limits))
    cluster.run(0.1)
    return token, secret


def together(cluster, *calls):
    """Return the result or error of each (node, coroutine), all begun in one instant."""
    tasks = [node.loop.create_task(coroutine) for node, coroutine in calls]
    cluster.until(lambda: all(task.done() for task in tasks))
    return [task.exception() or task.result() for task in tasks]


def bystander(cluster):
    """Return a node that writes nothing but beats by itself, and another."""
    idle = next(node for node in cluster.nodes if not node.service.seats)
    return idle, next(node for node in cluster.nodes if node is not idle)
