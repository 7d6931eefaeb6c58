"""How long the feed stands still after a fault, in virtual time."""

import pytest

from soundfix.model.calibration import Calibration
from tests.cluster.simulation import Cluster
from tests.store.ledgers import START_S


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
