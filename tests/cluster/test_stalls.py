"""How long the feed stands still after a fault, in virtual time."""

import pytest

from soundfix.model.calibration import Calibration
from tests.cluster.simulation import Cluster
from tests.store.ledgers import START_S


@pytest.mark.parametrize(
    "bound_s",
    [4.0, pytest.param(1.0, marks=pytest.mark.xfail(strict=True, reason="a core may be silent for 2 s"))],
)
def test_another_node_leads_soon_after_only_the_leader_s_core_hangs(monkeypatch, tmp_path, bound_s):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.run(1.0)
        hung = cluster.leader()
        hung.service._core._worker._host.step = lambda messages: []
        cluster.until(lambda: cluster.leader() not in (None, hung), bound_s)
