"""The operator sees each crash of a node's processes."""

import pytest

from soundfix.cluster.roles.worker import WorkerEnded
from soundfix.connectors.node_checks import NodeChecks
from soundfix.connectors.problems import find_signs
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.site import Site
from tests.support.cluster.service import cluster, new_cluster  # noqa: F401
from tests.support.store.ledgers import report

# ruff: noqa: F811


@pytest.mark.parametrize("crashed", [True, False])
def test_one_crash_is_a_problem_on_every_node_also_after_a_restart_and_a_kill_is_not(
    cluster, monkeypatch, crashed
):
    monkeypatch.setattr(NodeChecks, "_check", lambda _: (0.0, {}))
    node, other, _ = cluster.nodes
    node.core.ending = WorkerEnded("exit code -11", crashed=crashed)
    cluster.until(lambda: node.gauge("worker_restarts_total", worker="core"))
    for _ in range(2):
        cluster.until(lambda: node.service.ready)
        cluster.call(node, NodeChecks(None, None, list)._share(node.service, 0.0))
        signs = cluster.call(other, find_signs(other.service, 0))
        assert (f"crash/core/{node.name}" in {sign.key for sign in signs}) == crashed
        node.stop()
        node.start()


def test_a_report_that_crashes_a_core_spares_its_standby(cluster, monkeypatch):
    def hear_badly(site, reports):
        if ((reports["seq"] == 13) & (reports["kind"] != HEARTBEAT_KIND)).any():
            raise FloatingPointError
        hear(site, reports)

    hear, node = Site._hear, cluster.leader()
    monkeypatch.setattr(Site, "_hear", hear_badly)
    cluster.call(node, node.service.submit([report(seq=13)]))
    cluster.run(2)
    assert sum(bool(each.gauge("worker_restarts_total", worker="core")) for each in cluster.nodes) == 1
    assert cluster.leader() not in (None, node)
    assert "core" in cluster.leader().service.crashes
