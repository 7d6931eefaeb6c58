"""Withdrawals and senders on several nodes, in virtual time."""

import msgspec
import pytest

from soundfix.cluster.roles import calibrator_process
from soundfix.cluster.roles.messages import Calibrate, Prepare
from soundfix.model.calibration import Calibration
from soundfix.store.schema.records import Reports, decode_entry, encode_entry, encode_record
from tests.support.cluster.simulated_faults import read_everything
from tests.support.cluster.simulation import CalibratorWorker, Cluster
from tests.support.cluster.withdrawals import HONEST, ROGUE, send
from tests.support.store.ledgers import START_S, report
from tests.support.web.locating import calibration, heartbeats, shot, spot


@pytest.mark.parametrize("fault", ["takeover", "restart of all"])
def test_a_withdrawal_is_finished_whatever_happens_to_its_leader(monkeypatch, tmp_path, fault):
    def live_events(node):
        reports, lines = cluster.call(node, read_everything(node.service))
        newest = {line.location.event: line.location for line in lines}
        return reports, sorted(round(e.x - spot()[0], -2) for e in newest.values() if e.status == "located")

    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.start()
        send(cluster, heartbeats(), HONEST)
        cluster.run(2)
        for _ in range(12):
            for east_m, sender in ((300, ROGUE), (-300, HONEST)):
                send(cluster, shot(*spot(east_m), cluster.wall_s - 1.5), sender)
                cluster.run(1)
        leader = cluster.leader()
        assert live_events(leader)[1] == [-300] * 12 + [300] * 12
        cursor = leader.service.cursor
        cluster.call(leader, leader.service.withdraw("rogue", None, 0.0, None, "Ada", places="keep"))
        cluster.until(lambda: leader.service.cursor > cursor)
        assert leader.service.cursor < cursor + 12, "the fault comes too late to test anything"
        struck = [leader] if fault == "takeover" else cluster.nodes
        for node in struck:
            node.kill()
        cluster.run(1)
        for node in struck:
            node.start()
        cluster.until(lambda: all(node.service.ready for node in cluster.nodes))
        cluster.until(lambda: cluster.call(leader, leader.service.withdrawals())[0][1])
        cluster.run(25)  # The new leader's backfill looks at the last reports again.
        (reports, events), *others = map(live_events, cluster.nodes)
        assert events == [-300] * 12
        assert others == [(reports, events)] * 2
        assert sum(each.get("withdrawn", False) for each in reports) == 12 * 8


def test_the_calibrator_starts_again_without_the_withdrawn_reports(monkeypatch, tmp_path):
    prepared, observed, tell = [], [], CalibratorWorker.send
    monkeypatch.setattr(
        CalibratorWorker,
        "send",
        lambda self, m: prepared.append(m) if isinstance(m, Prepare) else tell(self, m),
    )
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S, num_nodes=1) as cluster:
        cluster.start()
        (node,) = cluster.nodes
        for seq, sender in enumerate([HONEST, ROGUE, HONEST]):
            cluster.call(node, node.service.submit([report(seq=seq, time=START_S + seq)], sender))
        cluster.until(lambda: prepared)
        cluster.call(node, node.service.withdraw("rogue", None, 0.0, None, "Ada", places="keep"))
        cluster.until(lambda: len(prepared) == 2)
    host = calibrator_process.CalibratorHost(prepared[1])
    monkeypatch.setattr(
        host._work.district.calibrator, "observe", lambda reports: observed.extend(reports["seq"].tolist())
    )
    host._read_news(Calibrate(START_S, None))
    assert observed == [0, 2]


def test_the_fields_of_a_record_stay_where_earlier_releases_put_them():
    record = Reports(1.0, 2, ["a"], ["k"], b"", origin=7, ticket=8, senders=[("t", 1)], num_absent=3)
    assert msgspec.msgpack.decode(encode_record(record))[:8] == [2, 1.0, 2, ["a"], ["k"], b"", 7, 8]
    (old,) = decode_entry(encode_entry([msgspec.msgpack.encode([2, 1.0, 2, ["a"], ["k"], b"", 7, 8])]))
    assert (old.origin, old.ticket, old.senders, old.num_absent) == (7, 8, [], 0)
