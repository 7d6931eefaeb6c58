"""Old reports are deleted in time, however often the leader changes, and never within an admin's minute."""

from soundfix.cluster.serving import retention
from soundfix.cluster.serving.writes import SERVICE_ITSELF
from tests.support.cluster.retention import ask
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S
from tests.support.web.locating import calibration

LOOK_EVERY_S, TERM_S = 15.0, 3.0


def test_deleting_begins_between_one_look_and_two_after_a_limit_though_every_node_keeps_restarting(
    monkeypatch, tmp_path
):
    async def delete(*_):
        asked_s.append(cluster.now_s)

    asked_s = []
    monkeypatch.setattr(retention, "_LOOK_EVERY_S", LOOK_EVERY_S)
    monkeypatch.setattr(retention.Retention, "_delete", delete)
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.start()
        ask(cluster, lambda service: service.retention.limit(1, SERVICE_ITSELF))
        set_s = cluster.now_s
        while not asked_s and cluster.now_s < set_s + 2 * LOOK_EVERY_S:
            for node in cluster.nodes:
                node.stop()
            cluster.start()
            cluster.run(TERM_S)
    assert asked_s
    assert LOOK_EVERY_S <= asked_s[0] - set_s <= 2 * LOOK_EVERY_S
