"""What nodes of earlier releases may and may not do, during an upgrade and after it. In virtual time."""

import contextlib

import msgspec
import pytest

from soundfix.cluster.serving.peers import Peers
from soundfix.cluster.serving.writes import Caller
from soundfix.model.tie import Tie
from soundfix.store.archive import connect
from soundfix.store.marks import Mark
from soundfix.store.records import Beat, GuardedPut, Put, decode_entry, draft_reports, pack_reports
from soundfix.store.senders import Sender
from soundfix.store.settings import GUARDED_KEY
from tests.cluster.test_guarded_writes import (
    MARK,
    TIES,
    beside_old_node,
    bystander,
    cluster,
    held_up,
    land,
    unstarted,
)
from tests.cluster.test_service import stored_reports
from tests.store.ledgers import START_S, report

__all__ = ["cluster", "unstarted"]


@pytest.fixture
def mixed(unstarted):
    beside_old_node(unstarted, 15, knows_senders=False)
    return unstarted


def put_as_old_node(cluster, key, value):
    version = cluster.nodes[0].service._replica.ledger.setting(key).version
    land(cluster, Put(key, version, msgspec.msgpack.encode(value)))
    cluster.run(0.1)


def test_a_node_that_is_locked_out_changes_nothing(cluster):
    node = cluster.nodes[0]
    cluster.call(node, node.service.ties.replace(TIES, "Ada"))
    put_as_old_node(cluster, "ties", [])
    land(cluster, pack_reports(*draft_reports([report()]), START_S, 0))
    cluster.run(0.1)
    assert cluster.call(node, node.service.ties.in_force()).ties == TIES
    assert stored_reports(cluster, node) == []


@pytest.mark.parametrize("what", ["report", "mark"])
def test_what_is_on_its_way_as_the_upgrade_ends_is_stored(mixed, what):
    node, other = bystander(mixed)

    def end_upgrade():
        mixed.call(other, other.service._replica.commit(GuardedPut(GUARDED_KEY, 0, b"1")))

    if what == "report":
        assert held_up(mixed, node, node.service.submit([report()], Sender("gateway")), end_upgrade) == {}
        assert [each["token"] for each in stored_reports(mixed, other)] == ["gateway"]
    else:
        assert held_up(mixed, node, node.service.marks.add(MARK), end_upgrade) == MARK
        assert mixed.call(other, other.service.marks.since(0.0)) == [MARK]


def test_an_earlier_release_can_open_a_copied_archive_only_until_the_upgrade_ends(mixed):
    service = (node := mixed.nodes[0]).service

    def archive_format():
        mixed.call(node, service.until_archived())
        with contextlib.closing(connect(service._archiver.path)) as db:
            return db.execute("PRAGMA user_version").fetchone()[0]

    assert archive_format() == 1
    mixed.until(lambda: service._replica.ledger.guarded, 60)
    assert archive_format() == 2


def test_an_epoch_is_stored_as_an_earlier_release_reads_it_until_the_upgrade_ends(mixed):
    service = (node := mixed.nodes[0]).service
    mixed.until(lambda: service.epoch)
    assert not mixed.call(node, service.calibration()).widened
    mixed.until(lambda: service._replica.ledger.guarded, 60)
    begun = service._state.stored_epoch + 1
    mixed.until(lambda: service.epoch > begun, 60)
    assert mixed.call(node, service.calibration()).widened


def test_a_worker_that_is_heard_does_not_stand_for_a_replica_that_is_not():
    peers, nodes = Peers("n4", 3, 0.0, START_S), ["n1", "n2", "n3", "n4"]
    for name in ("n1", "n2"):
        peers.hear(Beat(name, START_S, None, [], {}, 1, knows_guards=True), 0.5)
    assert not peers.all_know_guards(1.0, 0.0, nodes)
    assert peers.all_know_guards(21.0, 0.0, nodes)
    peers.hear(Beat("n3", START_S, None, [], {}, 1, knows_guards=True), 1.0)
    assert peers.all_know_guards(1.0, 0.0, nodes)


def test_marks_and_ties_that_a_node_of_release_030_replaces_are_kept(mixed):
    marks = [Mark("i1", "seen", f"note {n}", "Ben", START_S + n) for n in range(4)]
    sets = [[Tie("a1", 54.0 + n, -2.4, 8.0)] for n in range(4)]
    for mark, ties in zip(marks, sets, strict=True):
        put_as_old_node(mixed, "mark/i1", mark)
        put_as_old_node(mixed, "ties", ties)
    for node in mixed.nodes:
        assert mixed.call(node, node.service.marks.since(0.0)) == marks
        assert [each.ties for each in mixed.call(node, node.service.ties.history())] == [*sets[::-1], []]


@pytest.mark.parametrize("ending", ["cancelled", "killed"])
def test_a_change_of_ties_that_is_broken_off_keeps_its_author_and_acts_once(mixed, ending):
    node, other = bystander(mixed)
    caller, poll = Caller("first", b"one request"), node.log.poll
    task = node.loop.create_task(node.service.ties.replace(TIES, "Ada", None, caller))

    def has_landed():
        records = (record for entry in mixed.records for record in decode_entry(entry))
        return any(isinstance(record, Put) and record.key == "ties" for record in records)

    node.log.poll = lambda: has_landed() or poll()
    mixed.until(has_landed)
    task.cancel() if ending == "cancelled" else node.kill()
    mixed.run(2.0)
    assert mixed.call(other, other.service.ties.in_force()).by == "Ada"
    mixed.call(other, other.service.ties.replace([], "Ben"))
    assert mixed.call(other, other.service.ties.replace(TIES, "Ada", None, caller)).version == 1
    assert mixed.call(other, other.service.ties.in_force()).by == "Ben"


def test_a_node_of_the_site_is_listed_as_down_though_it_was_never_heard():
    (node,) = Peers("n1", 3, 100.0, START_S).health(130.0, ["n3"])
    assert (node.name, node.alive, node.ready, node.silent_s) == ("n3", False, False, 30.0)
