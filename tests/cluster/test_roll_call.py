"""`status` vouches for exactly the nodes that it hears from, whether by their own ports or by the log."""

import asyncio
from dataclasses import replace

import pytest

from soundfix.cluster.roles.messages import Calibrated
from soundfix.model.calibration import Calibration
from tests.support.cluster.simulation import CalibratorWorker, Cluster
from tests.support.store.ledgers import START_S


@pytest.mark.parametrize("rests", [False, True])
def test_a_node_that_has_moved_is_ready_and_one_that_has_just_died_is_not(monkeypatch, tmp_path, rests):
    nothing = Calibrated(None, False, 3.0)
    monkeypatch.setattr(CalibratorWorker, "receive", lambda *_: asyncio.sleep(0, nothing))
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        asked, _, dead = cluster.nodes
        cluster.run(1)
        if rests:
            cluster.until(lambda: all(node.service.rest.is_resting for node in cluster.nodes))
        service = asked.service
        service._options = replace(service._options, find_unready=lambda _: asyncio.sleep(0, {"n2", "n3"}))
        cluster.run(0.1)
        dead.log.cut_at_s = cluster.now_s
        cluster.run(0.2)
        assert [node.ready for node in cluster.call(asked, service.checked_health())] == [True, True, False]
