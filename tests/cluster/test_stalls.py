"""How long the feed stands still after a fault, in virtual time."""

import asyncio

import pytest

from soundfix.cluster.errors import Unavailable
from soundfix.model.calibration import Calibration
from soundfix.store.schema.records import LEADER
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S


@pytest.mark.parametrize(("is_still", "bound_s"), [(True, 0.6), (False, 1.0)])
def test_another_node_leads_soon_after_only_the_leader_s_core_hangs(monkeypatch, tmp_path, is_still, bound_s):
    """A real core is found still within 0.4 s, which comes on top."""
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.run(1.0)
        hung = cluster.leader()
        hung.core._host.step = lambda messages: []
        hung.core.is_still = is_still
        cluster.until(lambda: cluster.leader() not in (None, hung), bound_s)


def test_a_core_whose_steps_are_often_long_keeps_its_seat_through_a_longer_one(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        leader = cluster.leader()
        for step_s in (0.55, 1.6):
            cluster.run(1.0)
            leader.core._host.step = lambda messages: []
            cluster.run(step_s)
            del leader.core._host.step
        assert cluster.leader() is leader


def test_a_duty_that_is_slow_to_end_does_not_keep_another_node_from_leading(monkeypatch, tmp_path):
    async def end_slowly():
        try:
            await asyncio.Future()
        finally:
            await asyncio.sleep(5)

    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.run(1.0)
        first = cluster.leader()
        for node in cluster.nodes:
            node.service.while_leading(end_slowly)
        first.core._host.step = lambda messages: []
        cluster.until(lambda: cluster.leader() not in (None, first), 2.0)
        cluster.run(1.0)
        stuck = cluster.leader()
        state = stuck.service._replica.ledger.state
        stuck.service._seats._won[LEADER].ending.set_result(Unavailable("a write has failed"))
        cluster.until(lambda: state.seats[LEADER].node != stuck.name, 1.5)
        cluster.run(6.0)
