"""Simulated nodes, and the reports that they store."""

import json

import pytest

from soundfix.model.calibration import Calibration
from soundfix.store.ledger.settings import hash_token
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S


@pytest.fixture
def new_cluster(monkeypatch, tmp_path):
    return lambda **options: Cluster(monkeypatch, tmp_path, Calibration(), START_S, **options)


@pytest.fixture
def cluster(new_cluster):
    with new_cluster() as cluster:
        cluster.first_tokens = {hash_token("first"): "admin"}
        cluster.start()
        yield cluster


def stored_reports(cluster, node):
    async def read():
        return b"".join([chunk async for chunk in node.service.reports(None, None)])

    return [json.loads(line) for line in cluster.call(node, read()).splitlines()]
