"""The service's face, on nodes in virtual time."""

import asyncio
import contextlib
import itertools
import select
import socket
import sqlite3
import time
from pathlib import Path

import pytest
import uvloop
from aiohttp import web

from soundfix.cluster.backup import restoring
from soundfix.cluster.backup.later_changes import LaterChanges
from soundfix.cluster.connections import Port
from soundfix.cluster.errors import CursorGone, Overloaded, Unavailable
from soundfix.cluster.ports import listen
from soundfix.cluster.roles.worker import WorkerEnded
from soundfix.cluster.serving.peers import Peers
from soundfix.cluster.serving.seats import Tenure
from soundfix.model.errors import InputError
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tie import Tie
from soundfix.site.backfill.backfill import Backfill
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.ledger.marks import Mark
from soundfix.store.recovery.archive_files import RESTORED_POSITION, export_archive
from soundfix.store.schema.records import LEADER, Feed, decode_entry
from tests.support.cluster.service import cluster, new_cluster, stored_reports  # noqa: F401
from tests.support.cluster.simulation import CalibratorWorker, CoreWorker
from tests.support.store.ledgers import BASE, START_S, Store, name_of, report

# ruff: noqa: F811

NONE_SINCE = LaterChanges(are_all=True)


def test_a_read_on_any_node_shows_what_another_has_acknowledged(cluster):
    one, two, _ = cluster.nodes
    two.paused = True
    cluster.call(one, one.service.submit([report()]))
    cluster.call(one, one.service.ties.replace([Tie("a1", 54.3, -2.4, 8.0)]))
    cluster.call(one, one.service.marks.add(Mark("i1", "confirmed", "two men", "", 0.0)))
    two.paused = False
    assert cluster.call(two, two.service.ties.in_force()).rows == [Tie("a1", 54.3, -2.4, 8.0)]
    assert cluster.call(two, two.service.marks.since(0.0))[0].note == "two men"
    assert len(stored_reports(cluster, two)) == 1


def test_marks_and_ties_written_at_once_through_different_nodes_are_all_kept(cluster):
    async def write(node):
        mark = node.service.marks.add(Mark("i1", "seen", "", node.service.name, 0.0))
        await asyncio.gather(mark, node.service.ties.replace([Tie(node.service.name, 54.3, -2.4, 8.0)]))

    names = sorted(node.service.name for node in cluster.nodes)
    tasks = [node.loop.create_task(write(node)) for node in cluster.nodes]
    cluster.until(lambda: all(task.done() for task in tasks))
    answers = [
        (cluster.call(node, node.service.marks.since(0.0)), cluster.call(node, node.service.ties.history()))
        for node in cluster.nodes
    ]
    assert answers[0] == answers[1] == answers[2]
    marks, sets = answers[0]
    assert (
        sorted(mark.by for mark in marks)
        == sorted(tie.array for each in sets for tie in each.pieces)
        == names
    )


def test_a_node_that_is_cut_off_refuses_and_ends_its_streams(cluster):
    class Listener:
        ended = False

        def cut_off(self):
            self.ended = True

    node, listener = cluster.nodes[1], Listener()
    node.service.subscribe(listener)
    node.log.cut_at_s = 1000 + cluster.now_s
    cluster.until(lambda: listener.ended, limit_s=0.9)
    for call in (node.service.submit([report()]), node.service.event("e1"), node.service.calibration()):
        with pytest.raises(Unavailable):
            cluster.call(node, call)


def test_a_revoked_first_token_stays_revoked_and_no_secret_is_stored(cluster):
    one, two, _ = cluster.nodes
    first = cluster.call(two, two.service.authenticate("first"))
    with pytest.raises(InputError, match="last admin"):
        cluster.call(one, one.service.revoke_token(first.id))
    token, secret = cluster.call(one, one.service.issue_token("admin", "Ada"))
    assert cluster.call(one, one.service.revoke_token(first.id))
    two.kill()
    two.start()
    cluster.until(lambda: two.service.ready)
    assert [cluster.call(two, two.service.authenticate(text)) for text in ("first", secret, "?")] == [
        None,
        token,
        None,
    ]
    assert not any(secret.encode() in record for record in cluster.records)


def test_callers_with_unknown_tokens_make_the_log_write_only_ten_times_a_second(cluster, monkeypatch):
    node, asked_s, calls = cluster.nodes[0], set(), []
    head = node.log.head
    monkeypatch.setattr(node.log, "head", lambda: asked_s.add(cluster.now_s) or head())
    for _ in range(100):
        calls.append(node.loop.create_task(node.service.authenticate("?")))
        cluster.step()
    cluster.until(lambda: all(call.done() for call in calls))
    assert [call.result() for call in calls] == [None] * 100
    # The simulation's steps can split one instant in two.
    assert 0 < len(asked_s) <= 22


def test_only_the_leader_runs_side_tasks_and_writes_named_values(new_cluster):
    running = set()

    async def task(node):
        running.add(node)
        try:
            await node.service.put_value("place", node.name.encode())
            await asyncio.Event().wait()
        finally:
            running.remove(node)

    with new_cluster() as cluster:
        for node in cluster.nodes:
            node.start()
            node.service.while_leading(lambda node=node: task(node))
        cluster.run(3)
        old = cluster.leader()
        assert running == {old}
        old.paused = True
        cluster.run(1)
        old.paused = False
        with pytest.raises(Unavailable, match="lead"):
            cluster.call(old, old.service.put_value("place", b"stale"))
        cluster.run(0.1)
        assert running == {cluster.leader()} != {old}
        assert cluster.call(old, old.service.get_value("place")) == cluster.leader().name.encode()


@pytest.mark.parametrize("skew_s", [3600.0, -3600.0])
def test_a_machine_with_a_wrong_clock_keeps_the_others_time(new_cluster, skew_s):
    with new_cluster() as cluster:
        node, other, _ = cluster.nodes
        node.skew_s = skew_s
        cluster.start()
        other.kill()
        cluster.run(10)
        cluster.call(node, node.service.submit([report()]))
        assert stored_reports(cluster, node)[0]["received"] == pytest.approx(cluster.wall_s, abs=0.2)
        assert node.service.health()[0].clock_error_s == pytest.approx(skew_s, abs=0.2)


def test_a_flooding_array_waits_and_its_neighbours_do_not(cluster):
    node = cluster.nodes[0]
    flood = [report("flood", seq=seq) for seq in range(20_000)]
    cluster.call(node, node.service.submit(flood[:10_000]))
    with pytest.raises(Overloaded, match="flood"):
        cluster.call(node, node.service.submit([*flood[10_000:11_000], report("calm")]))
    assert [line["array"] for line in stored_reports(cluster, node)][9999:] == ["flood", "calm"]


def test_live_reports_overtake_a_backlog_and_its_queue_is_bounded(cluster):
    node = cluster.nodes[0]
    backlogs = [
        [report(f"a{part}", seq=seq, time=START_S - 3600) for seq in range(9000)] for part in range(4)
    ]
    waiting = [node.loop.create_task(node.service.submit(backlog)) for backlog in backlogs]
    cluster.call(node, node.service.submit([report("live", time=cluster.wall_s)]))
    assert [task.done() for task in waiting] == [False, False, False, True]
    assert isinstance(waiting[3].exception(), Overloaded)
    cluster.until(waiting[2].done)
    cluster.call(node, node.service.submit(backlogs[0][:50]))
    assert node.gauge("stored_reports") == 27_001


def test_a_full_disk_refuses_reports_and_loses_none(cluster, monkeypatch):
    node, write, full = cluster.leader(), ArchiveWriter.write, True

    def write_unless_full(writer, changes):
        if full and writer._path == node.archive:
            raise sqlite3.OperationalError("database or disk is full")
        write(writer, changes)

    monkeypatch.setattr(ArchiveWriter, "write", write_unless_full)
    cluster.call(node, node.service.submit([report(seq=1)]))
    cluster.run(2)
    with pytest.raises(Unavailable, match="full"):
        cluster.call(node, node.service.submit([report(seq=2)]))
    assert cluster.leader() not in (None, node)
    full = False
    cluster.until(lambda: node.service.ready)
    assert [line["seq"] for line in stored_reports(cluster, node)] == [1]


def test_a_stored_report_cannot_crash_the_core_for_ever(new_cluster, monkeypatch):
    hear = Site._hear

    def hear_badly(site, reports):
        if ((reports["seq"] == 13) & (reports["kind"] != HEARTBEAT_KIND)).any():
            raise FloatingPointError("unlucky")
        hear(site, reports)

    monkeypatch.setattr(Site, "_hear", hear_badly)
    with new_cluster(num_nodes=1) as cluster:
        cluster.start()
        (node,) = cluster.nodes
        cluster.call(node, node.service.submit([report(seq=13)]))
        cluster.run(30)
        assert node.gauge("worker_restarts_total", worker="core") == 1 and cluster.leader()


def test_a_backfill_that_crashes_the_core_is_held_and_its_debts_are_kept(new_cluster, monkeypatch):
    def work_badly(backfill, *_):
        if len(backfill.debts) and isinstance(backfill._jobs._executor, Inline):
            raise FloatingPointError("unlucky")

    monkeypatch.setattr(Backfill, "work", work_badly)
    with new_cluster(num_nodes=1) as cluster:
        cluster.start()
        (node,) = cluster.nodes
        cluster.call(node, node.service.submit([report()]))
        cluster.run(60)
        assert node.gauge("worker_restarts_total", worker="core") == 6 and cluster.leader()
        assert node.core._host._site._leader.backfill.debts[["array", "first_id", "last_id"]].tolist() == [
            (0, 0, 0)
        ]


def test_a_restored_site_keeps_its_feed_and_knows_the_cursors_that_it_lost(new_cluster, tmp_path):
    store = Store(tmp_path / "old" / "n1" / "archive.sqlite")
    (first,) = store.publish({})
    store.publish({"first": first, "revision": 2})
    store.flush()
    export_archive(store.path, backup := tmp_path / "backup")
    store.close()
    with pytest.raises(InputError, match="--replace"):
        restoring.restore(backup, tmp_path / "old", "real", NONE_SINCE, trust_clock=True)
    with pytest.raises(InputError, match="not a sound backup"):
        restoring.restore(Path(__file__), tmp_path, "real", NONE_SINCE)
    assert not (tmp_path / "n1").exists()
    jumped = restoring.restore(backup, tmp_path, "real", NONE_SINCE, trust_clock=True).state
    with new_cluster(num_nodes=1, base=RESTORED_POSITION) as cluster:
        cluster.start()
        (node,) = cluster.nodes
        service = node.service
        lines = cluster.call(node, service.lines_after(cluster.call(node, service.resolve_cursor("0"))))
        assert [(line.cursor, len(line.earlier)) for line in lines] == [(BASE + 1, 0), (BASE + 2, 1)]
        assert list(cluster.call(node, service.lines_after(BASE + 2))) == []
        assert cluster.call(node, service.event(name_of("e", first))).location.revision == 2
        assert cluster.call(node, service.calibration()).number >= jumped.epoch
        for cursor, cause in (
            (BASE + 3, "restored"),
            (1042, "another site"),
            (jumped.cursor + 1, "another site"),
        ):
            with pytest.raises(CursorGone, match=cause):
                cluster.call(node, service.resolve_cursor(str(cursor)))


def test_a_wrong_clock_is_not_followed_after_a_pause_nor_while_the_others_are_away(cluster):
    node, *others = cluster.nodes
    node.skew_s = 3600.0
    for paused in [[node]] * 8 + [others]:
        for pausing in (True, False):
            for one in paused:
                one.paused = pausing
            cluster.run(4.07 if pausing else 1.53)
        assert node.service.now_s() == pytest.approx(cluster.wall_s, abs=0.2)


def test_a_wrong_clock_is_not_followed_when_its_node_starts_first(new_cluster):
    with new_cluster() as cluster:
        first, *others = cluster.nodes
        first.skew_s = 3600.0
        first.start()
        cluster.run(5)
        for node in others:
            node.start()
        cluster.until(lambda: first.service.ready)
        assert first.service.now_s() == pytest.approx(cluster.wall_s, abs=0.2)


def test_a_lone_node_keeps_true_time_once_its_fast_clock_has_been_put_right(new_cluster):
    with new_cluster(num_nodes=1) as cluster:
        (node,) = cluster.nodes
        node.skew_s = 30.0
        cluster.start()
        node.skew_s = 0.0
        cluster.run(60)
        assert node.service.now_s() == pytest.approx(cluster.wall_s, abs=1)


@pytest.mark.parametrize("num_nodes", [1, 3])
def test_a_fast_clock_that_is_put_right_amid_reports_is_followed_and_never_steps_back(new_cluster, num_nodes):
    with new_cluster(num_nodes=num_nodes) as cluster:
        for node in cluster.nodes:
            node.skew_s = 20.0
        cluster.start()
        for node in cluster.nodes:
            node.skew_s = 0.0
        node, times_s = cluster.nodes[0], []
        for seq in range(100):
            cluster.call(node, node.service.submit([report(seq=seq)]))
            cluster.run(0.3)
            times_s.append(node.service.now_s())
        assert times_s == sorted(times_s)
        for node in cluster.nodes:
            assert node.service.now_s() == pytest.approx(cluster.wall_s, abs=0.2)


@pytest.mark.parametrize(("skew_s", "ahead_s"), [(3600.0, 3600.0), (1e9, 0.0)])
def test_a_clock_that_is_too_far_ahead_to_wait_for_runs_on_and_knows_its_error(skew_s, ahead_s):
    peers = Peers("n1", 1, 0.0, 2e9)
    for now_s, wall_s in (0.0, 2e9), (1.0, 2e9 + 1 - skew_s), (11.0, 2e9 + 11 - skew_s):
        peers.steer_clock(now_s, wall_s, 0.0)
        peers.clock_in_use = True
    assert peers.clock_s(11.0) - 2e9 == pytest.approx(11, abs=0.1)
    assert peers.ahead_s == pytest.approx(ahead_s, abs=0.1)


def test_a_clock_that_is_behind_the_log_loses_to_one_that_is_not(cluster):
    right, slow, _ = cluster.nodes
    cluster.call(right, right.service.submit([report()]))
    for node in cluster.nodes:
        node.stop()
    cluster.now_s += 3600
    slow.skew_s = -86_400.0
    right.start()
    slow.start()
    cluster.until(lambda: right.service.ready and slow.service.ready)
    for node in (right, slow):
        assert node.service.now_s() == pytest.approx(cluster.wall_s, abs=0.2)


def test_a_node_that_hears_no_other_never_goes_by_its_own_clock(new_cluster):
    async def ask_clocks():
        return {"n2": cluster.wall_s - time.monotonic()}

    with new_cluster() as cluster:
        alone = cluster.nodes[0]
        alone.skew_s = 86_400.0
        alone.start()
        cluster.run(30)
        assert not alone.service.ready
        alone.service._presence._ask_clocks = ask_clocks
        cluster.until(lambda: alone.service.ready)
        assert alone.service.now_s() == pytest.approx(cluster.wall_s, abs=0.2)


def test_two_machines_of_one_name_are_shown_and_do_not_fight_for_a_seat(cluster):
    leader = cluster.leader()
    twin = next(node for node in cluster.nodes if node is not leader)
    twin.stop()
    twin.name = leader.name
    twin.start()
    cluster.until(lambda: twin.service.ready)
    term = leader.service._state.seats[LEADER].term
    cluster.run(10)
    assert leader.service._state.seats[LEADER].term == term
    assert twin.service.faults() == leader.service.faults() == ["another machine runs under its name"]


def test_a_calibrator_that_keeps_ending_moves_to_another_node(cluster, monkeypatch):
    async def end_there(worker, timeout_s):
        if asyncio.get_running_loop() is failing.loop:
            raise WorkerEnded("no memory", crashed=False)
        return await receive(worker, timeout_s)

    cluster.run(25)
    failing, receive = cluster.holder("calibrating"), CalibratorWorker.receive
    monkeypatch.setattr(CalibratorWorker, "receive", end_there)
    cluster.until(lambda: cluster.holder("calibrating") not in (None, failing))


def test_a_node_whose_core_cannot_start_is_shown_as_failing_and_still_takes_reports(cluster, monkeypatch):
    async def end_there(worker, timeout_s):
        if asyncio.get_running_loop() is failing.loop:
            raise WorkerEnded("no memory", crashed=False)
        return await receive(worker, timeout_s)

    (failing, other, _), receive = cluster.nodes, CoreWorker.receive
    monkeypatch.setattr(CoreWorker, "receive", end_there)
    cluster.until(lambda: other.service.health()[0].faults)
    assert not other.service.health()[0].ready
    assert other.service.health()[0].faults == ["its core is not running"]
    assert failing.gauge("faults") == 1
    assert cluster.call(failing, failing.service.submit([report()])) == {}
    monkeypatch.setattr(CoreWorker, "receive", receive)
    cluster.until(lambda: other.service.health()[0].ready)


def test_nodes_share_the_gatherers_entries_and_do_without_it_when_it_is_paused(cluster):
    leader = cluster.leader()
    gatherer = next(node for node in cluster.nodes if node.name == leader.relay.gatherer())
    others = [node for node in cluster.nodes if node is not gatherer]

    def send_for_a_second(boot):
        sending = []
        for seq in range(100):
            sending += [
                node.loop.create_task(node.service.submit([report(node.name, boot, seq)])) for node in others
            ]
            cluster.step()
        cluster.run(0.15)
        assert [task.result() for task in sending] == [{}] * 200

    send_for_a_second(1)
    relayed = [node.gauge("relayed_records_total", outcome="landed") for node in others]
    assert sum(relayed) > gatherer.gauge("log_records_total", kind="Reports", outcome="taken") / 2
    gatherer.paused = True
    send_for_a_second(2)
    assert all(node.gauge("relayed_records_total", outcome="sent_again") for node in others)
    gatherer.paused = False
    assert len(stored_reports(cluster, gatherer)) == 400
    assert leader.gauge("terms_total", seat="leader") == 1
    assert cluster.leader() is leader


@pytest.mark.parametrize("fault", ["its own stall", "a dead link"])
def test_a_node_keeps_to_the_relay_after_a_delay_that_was_not_the_relay_s(cluster, monkeypatch, fault):
    gatherer = cluster.leader().relay.gatherer()
    node, dropped = next(node for node in cluster.nodes if node.name != gatherer), []
    monkeypatch.setattr(node.relay, "drop_link", lambda: dropped.append(True))
    if fault == "a dead link":
        monkeypatch.setattr(node.relay, "send", lambda *_: True)
    for seq in range(150):
        node.loop.create_task(node.service.submit([report(node.name, 1, seq)]))
        cluster.step()
        if seq == 20 and fault == "its own stall":
            node.log.poll = lambda: None
        if seq == 45:
            vars(node.log).pop("poll", None)
    cluster.run(0.5)
    assert node.gauge("relayed_records_total", outcome="sent_again")
    bypassed = node.gauge("relayed_records_total", outcome="bypassed")
    assert (bool(dropped), bypassed > 30) == (fault == "a dead link",) * 2
    assert len(stored_reports(cluster, node)) == 150


def test_a_record_that_overtakes_an_earlier_one_is_sent_again_and_the_term_goes_on(cluster, monkeypatch):
    cluster.run(0.5)  # for the term's own first record
    node = cluster.leader()
    term = node.service._state.seats[LEADER].term
    tenure = Tenure(node.service._replica, term)
    tenure.sequence = first = node.service._state.seats[LEADER].sequence
    land, delays_s = cluster.land, [0.05]

    def land_the_first_late(entry, delay_s):
        is_feed = any(isinstance(record, Feed) for record in decode_entry(entry))
        land(entry, delays_s.pop() if is_feed and delays_s else delay_s)

    async def commit_next():
        await tenure.commit(Feed(term, tenure.sequence, []))

    monkeypatch.setattr(cluster, "land", land_the_first_late)
    commits = []
    for _ in range(3):
        commits.append(node.loop.create_task(commit_next()))
        cluster.step()
    cluster.until(lambda: all(commit.done() for commit in commits))
    assert [commit.result() for commit in commits] == [None] * 3
    assert node.gauge("log_records_total", kind="Feed", outcome="void") == 2
    seat = node.service._state.seats[LEADER]
    assert (seat.term, seat.sequence) == (term, first + 3)


def test_the_first_node_to_start_does_not_keep_both_seats(new_cluster):
    with new_cluster() as cluster:
        first, second, third = cluster.nodes
        first.start()
        second.start()
        cluster.run(0.5)
        second.paused = True
        cluster.until(lambda: first.gauge("leading") and first.gauge("calibrating"))
        third.start()
        cluster.run(3)
        assert (cluster.leader(), cluster.holder("calibrating")) == (first, third)


def test_a_leader_that_has_just_died_is_not_listed_beside_the_new_one(cluster):
    cluster.until(cluster.leader)
    (dead := cluster.leader()).kill()
    cluster.until(cluster.leader)
    cluster.run(0.3)
    leaders = [node.name for node in cluster.leader().service.health() if "leader" in node.roles]
    assert leaders == [cluster.leader().name] != [dead.name]


def test_all_the_clients_of_a_failed_node_get_in_within_a_few_turns_of_the_loop():
    async def test():
        app, turns = web.Application(), itertools.count()
        with listen("127.0.0.1", 0) as listener, contextlib.ExitStack() as clients:
            async with Port(listener, None).serving(app):
                for _ in range(70):
                    clients.enter_context(socket.create_connection(listener.getsockname()))
                waiting = select.poll()  # Unlike `select.select`, it takes descriptors past 1,023.
                waiting.register(listener, select.POLLIN)
                while waiting.poll(0):
                    next(turns)
                    await asyncio.sleep(0)
        return next(turns)

    assert uvloop.run(test()) < 10
