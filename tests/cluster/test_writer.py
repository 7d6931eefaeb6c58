"""The leader's writer, on nodes in virtual time."""

import itertools

import pytest

from soundfix.cluster.errors import Conflict
from soundfix.cluster.roles.messages import Heard, Lead
from soundfix.cluster.roles.worker import WorkerEnded
from soundfix.cluster.serving.pacing import Pacing
from soundfix.model.calibration import Calibration
from soundfix.simulator.truth import make_world
from soundfix.store.records import (
    LEADER,
    Feed,
    Reports,
    Seal,
    decode_entry,
    decode_report_ids,
    decode_step,
    encode_record,
)
from soundfix.store.senders import Sender
from tests.cluster import test_simulated_faults as faults
from tests.cluster.simulation import Cluster
from tests.cluster.test_service import stored_reports
from tests.store.ledgers import START_S, report


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.call(cluster.leader(), cluster.leader().service.submit([report(seq=0)]))
        cluster.run(0.5)
        yield cluster


def roles(cluster):
    leader = cluster.leader()
    return leader, *(node for node in cluster.nodes if node is not leader)


def send(node, *seqs, sender=Sender()):  # noqa: B008
    return node.loop.create_task(node.service.submit([report(seq=seq) for seq in seqs], sender))


def hold_reports(cluster, monkeypatch, count):
    """Keep the next entries with reports out of the log, in the list that is returned."""
    land, held = cluster.land, []

    def land_unless_held(entry, delay_s):
        if len(held) < count and any(isinstance(record, Reports) for record in decode_entry(entry)):
            held.append(entry)
        else:
            land(entry, delay_s)

    monkeypatch.setattr(cluster, "land", land_unless_held)
    return held


def read_by_core(node):
    history = node.core._host._history
    return history.reports_by_id(0, history.reports.next_id)


def check_cores_agree_with_the_log(cluster, seqs):
    cluster.run(1)
    for node in cluster.nodes:
        assert [line["seq"] for line in stored_reports(cluster, node)] == seqs
        stored = node.service.replica.ledger.reports.by_id(0, len(seqs))
        assert str(read_by_core(node).tolist()) == str(stored.tolist())


def test_most_lines_share_an_entry_with_their_newest_report(monkeypatch, tmp_path):
    world = make_world("grove", 5, duration_s=20)
    with faults.new_cluster(monkeypatch, tmp_path, world, 0) as cluster:
        cluster.start()
        faults.enrol(cluster, world)
        radio = faults.Radio(cluster, world)
        while not radio.done:
            radio.step()
            cluster.step()
        shared = []
        for feed in (record for entry in cluster.records for record in decode_entry(entry)):
            for step in map(decode_step, feed.steps if isinstance(feed, Feed) else ()):
                newest = [max(decode_report_ids(line.report_ids) or [0]) for line in step.entries]
                shared += [bool(feed.foreseen) and id_ >= feed.foreseen.first_id for id_ in newest]
        assert len(shared) > 20 and sum(shared) > len(shared) / 2


def test_a_repeat_is_not_acknowledged_before_its_original_is_applied(cluster, monkeypatch):
    leader, other, _ = roles(cluster)
    held = hold_reports(cluster, monkeypatch, 1)
    original = send(leader, 1)
    cluster.step()
    repeat = send(other, 1, 1, 2)
    cluster.run(0.06)
    assert not original.done() and not repeat.done()
    cluster.land(held[0], 0.0)
    cluster.until(lambda: original.done() and repeat.done())
    check_cores_agree_with_the_log(cluster, [0, 1, 2])
    assert leader.gauge("terms_total", seat=LEADER) == 1 and cluster.leader() is leader


def test_a_core_forgets_reports_whose_entry_was_void_and_a_late_copy_stores_nothing(cluster, monkeypatch):
    old, other, _ = roles(cluster)
    held = hold_reports(cluster, monkeypatch, 1)
    abandoned = send(old, 1)
    cluster.run(0.03)
    assert read_by_core(old)["seq"].tolist() == [0, 1]
    old.paused = True
    cluster.call(other, other.service.submit([report(seq=2)]))
    cluster.land(held[0], 0.0)
    cluster.run(0.1)
    assert other.gauge("stored_reports") == 2
    old.paused = False
    cluster.until(abandoned.done)
    check_cores_agree_with_the_log(cluster, [0, 2, 1])


def test_a_wrong_forecast_ends_the_term_and_loses_no_report(cluster, monkeypatch):
    leader, *_ = roles(cluster)
    held = hold_reports(cluster, monkeypatch, 2)
    sent = [send(leader, 1)]
    cluster.step()
    sent.append(send(leader, 2))
    cluster.step()
    # So an earlier release would have appended the second's reports.
    cluster.land(b"\x01\x91" + encode_record(decode_entry(held[1])[0]), 0.0)
    cluster.land(held[0], 0.0)
    cluster.until(lambda: all(task.done() for task in sent))
    check_cores_agree_with_the_log(cluster, [0, 2, 1])
    assert leader.service.replica.ledger.state.seats[LEADER].term == 2


def test_reports_go_ahead_of_a_core_that_is_behind(cluster, monkeypatch):
    leader, other, _ = roles(cluster)
    deliver, unread = leader.core.send, []
    monkeypatch.setattr(leader.core, "send", unread.append)
    for seq in (1, 2, 3):
        cluster.until(send(other, seq).done, limit_s=0.06)
    assert [type(message) for message in unread].count(Heard) == 3
    for message in unread:
        deliver(message)
    monkeypatch.setattr(leader.core, "send", deliver)
    check_cores_agree_with_the_log(cluster, [0, 1, 2, 3])


def test_a_leader_whose_core_is_stuck_gives_way_though_reports_flow(cluster, monkeypatch):
    leader, other, _ = roles(cluster)
    monkeypatch.setattr(leader.core._host, "step", lambda _: [])
    for seq in range(1, 60):
        send(other, seq)
        cluster.run(0.05)
    assert cluster.leader() not in (None, leader) and other.gauge("stored_reports") == 60


def test_a_busy_logs_leader_keeps_its_seat_through_a_long_step_but_not_for_ever(cluster, monkeypatch):
    leader, _, _ = roles(cluster)
    monkeypatch.setattr(Pacing, "busy", True)
    monkeypatch.setattr(leader.core._host, "step", lambda _: [])
    cluster.run(4)
    assert cluster.leader() is leader
    cluster.run(3)
    assert cluster.leader() not in (None, leader)


def test_a_core_that_has_begun_again_is_not_able_until_it_has_caught_up(cluster, monkeypatch):
    _, other, _ = roles(cluster)
    core = other.service._core
    monkeypatch.setattr(core, "lag", lambda: 20_000)
    core._begin(core._worker, 0)
    cluster.run(1)
    assert not core.able()
    monkeypatch.setattr(core, "lag", lambda: 0)
    cluster.until(core.able, limit_s=1.0)


def test_a_core_does_not_lead_in_a_term_that_is_already_over(cluster, monkeypatch):
    _, other, _ = roles(cluster)
    host, terms_begun = other.core._host, []
    monkeypatch.setattr(host._site, "lead", lambda: terms_begun.append(True))
    host.step([Lead(7), Lead(None)])
    assert not terms_begun and not host.leading


def test_reports_are_stored_while_no_node_has_a_core(cluster):
    for node in cluster.nodes:
        node.core.ending = WorkerEnded("killed", crashed=False)
        node.service._core._start = lambda _: Stillborn()
    cluster.run(0.3)
    for seq, node in enumerate(cluster.nodes, 1):
        cluster.until(send(node, seq).done, limit_s=0.6)
    terms = [node.gauge("terms_total", seat=LEADER) for node in cluster.nodes]
    cluster.run(3)
    assert terms == [node.gauge("terms_total", seat=LEADER) for node in cluster.nodes]
    assert cluster.leader().gauge("stored_reports") == 4


class Stillborn:
    async def __aenter__(self):
        raise WorkerEnded("it does not start", crashed=True)

    async def __aexit__(self, *_):
        pass


def test_a_node_that_cannot_reach_the_leader_stores_its_reports_through_the_log(cluster, monkeypatch):
    leader, cut, whole = roles(cluster)
    monkeypatch.setattr(cut.relay, "send", lambda *_: True)
    sending = []
    for seq in range(1, 101):
        sending += [send(cut, seq), send(whole, 100 + seq)]
        cluster.step()
    cluster.run(0.15)
    assert [task.result() for task in sending] == [{}] * 200 and leader.gauge("stored_reports") == 201
    assert not cut.gauge("forwarded_records_total", route="relay")
    assert not whole.gauge("forwarded_records_total", route="log")
    assert leader.gauge("terms_total", seat=LEADER) == 1


def test_a_seal_among_reports_voids_those_behind_it_and_costs_no_takeover(cluster):
    leader, other, third = roles(cluster)
    sealing = other.loop.create_task(other.service.replica.commit(Seal(2)))
    sending = []
    for seq in range(1, 10):
        sending += [
            send(node, seq + base, sender=Sender(directory=1)) for base, node in ((0, leader), (10, third))
        ]
        cluster.step()
    cluster.run(0.1)
    sealing.result()
    assert all(isinstance(task.exception(), Conflict) for task in sending[-4:])
    cluster.until(send(third, 99, sender=Sender(directory=2)).done)
    seqs = [line["seq"] for line in stored_reports(cluster, leader)]
    assert seqs[-1] == 99 and len(seqs) == 2 + sum(task.exception() is None for task in sending)
    check_cores_agree_with_the_log(cluster, seqs)
    assert leader.service.replica.ledger.state.seats[LEADER].term == 1


def test_a_busy_log_takes_few_entries_and_the_beats_share_them(cluster):
    def play(seconds):
        first, sending = len(cluster.records), []
        for _ in range(100 * seconds):
            for node in cluster.nodes:
                reports = [report(f"{node.name}-{k}", seq=next(seqs), time=cluster.wall_s) for k in range(8)]
                sending.append(node.loop.create_task(node.service.submit(reports)))
            cluster.step()
        assert all(task.result() == {} for task in sending[:-30])
        return (len(cluster.records) - first) / seconds

    seqs = itertools.count()
    assert play(1) > 60
    play(1)
    assert play(1) <= 41
    cluster.run(2)
    assert all(node.service.ready and not node.service.replica.pacing.gap_s for node in cluster.nodes)
    assert cluster.leader().service.replica.ledger.state.seats[LEADER].term == 1


def test_seats_follow_the_lineup_and_only_two_cores_work(monkeypatch, tmp_path):
    def arrangement():
        working = [node for node in cluster.nodes if node.service and node.service._core.able()]
        return cluster.leader(), cluster.holder("calibrating"), working

    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        third, second, first = cluster.nodes
        cluster.lineup = [first.name, second.name, third.name]
        third.start()
        second.start()
        cluster.run(3)
        first.start()
        cluster.run(15)
        assert arrangement() == (first, second, [second, first]) and third.service.ready
        first.kill()
        cluster.until(send(third, 1).done, limit_s=0.5)
        cluster.run(4)
        assert arrangement() == (second, second, [third, second])
        first.start()
        cluster.run(20)
        assert arrangement() == (first, second, [second, first])
        check = cluster.call(third, third.service.submit([report(seq=2)]))
        assert check == {} and third.gauge("stored_reports") == 2
