"""How long the feed stands still after a fault, in virtual time."""

import pytest

from soundfix.model.calibration import Calibration
from tests.cluster.simulation import Cluster
from tests.store.ledgers import START_S

SEEMS_BUSY = pytest.mark.xfail(strict=True, reason="a core that loops cannot be told from a busy one for 2 s")


@pytest.mark.parametrize(
    ("is_still", "bound_s"), [(True, 0.6), (False, 4.0), pytest.param(False, 1.0, marks=SEEMS_BUSY)]
)
def test_another_node_leads_soon_after_only_the_leader_s_core_hangs(monkeypatch, tmp_path, is_still, bound_s):
    """A real core is found still within 0.4 s, which comes on top."""
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.run(1.0)
        hung = cluster.leader()
        hung.core._host.step = lambda messages: []
        hung.core.is_still = is_still
        cluster.until(lambda: cluster.leader() not in (None, hung), bound_s)
