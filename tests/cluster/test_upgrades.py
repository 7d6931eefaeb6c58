"""Releases do not run side by side, and an earlier one's last records count as they did. In virtual time."""

import contextlib
import shutil

import msgspec
import pytest

from soundfix.cluster.serving.peers import Peers
from soundfix.store.archive.writer import upgrade_archive
from soundfix.store.database import connect
from soundfix.store.ledger.marks import Mark, marks_of
from soundfix.store.ledger.senders import Sender
from soundfix.store.schema.records import (
    LEADER,
    Claim,
    GuardedPut,
    GuardedReports,
    PlainBeat,
    Put,
    encode_entry,
    encode_record,
    format_of,
)
from soundfix.store.schema.state import Setting
from soundfix.store.schema.versions import FORMAT, GUARDED_KEY, NewerFormat
from tests.support.cluster.guarded_writes import TIES, bystander, cluster, unstarted
from tests.support.cluster.service import stored_reports
from tests.support.store.archive import FORMAT_1
from tests.support.store.ledgers import BASE, START_S, report

__all__ = ["cluster", "unstarted"]

LAST_FORMAT_OF_050 = 2


def land(cluster, record, version):
    cluster.land(encode_entry([encode_record(record)], version), 0.0)
    cluster.run(0.1)


def test_a_node_of_an_earlier_release_can_read_no_entry_of_this_one(cluster):
    node = cluster.nodes[0]
    cluster.call(node, node.service.submit([report()], Sender("gateway")))
    assert min(map(format_of, cluster.records)) == FORMAT > LAST_FORMAT_OF_050


def test_a_node_of_an_earlier_release_changes_nothing(cluster):
    leader, (node, _) = cluster.leader(), bystander(cluster)
    ties = cluster.call(node, node.service.ties.replace(TIES, "Ada"))
    land(cluster, GuardedPut("ties", ties.kept.version, msgspec.msgpack.encode([])), LAST_FORMAT_OF_050)
    land(cluster, GuardedReports(START_S, 0, ["a1"], ["heartbeat"], bytes(57)), LAST_FORMAT_OF_050)
    leader.paused = True
    cluster.run(0.05)
    seat = node.service._state.seats[LEADER]
    land(cluster, Claim("old", LEADER, seat.term, seat.pulse), 1)
    leader.paused = False
    assert cluster.call(node, node.service.ties.in_force()).rows == TIES
    assert stored_reports(cluster, node) == [] and node.service._state.seats[LEADER].node != "old"


def test_the_last_entries_of_an_earlier_release_count_as_they_did_there(unstarted):
    land(unstarted, PlainBeat("old", START_S, None, [], {}, BASE), 1)
    land(unstarted, Put("value/before", 0, b"kept"), 1)
    land(unstarted, GuardedPut(GUARDED_KEY, 0, b"1"), 2)
    land(unstarted, Put("value/unguarded", 0, b"void"), 1)
    land(unstarted, GuardedPut("value/guarded", 0, b"kept"), 2)
    unstarted.start()
    service = (node := unstarted.nodes[0]).service
    assert unstarted.call(node, service.get_values("")) == {"before": b"kept", "guarded": b"kept"}
    assert service.cursor == BASE


def test_a_node_stops_at_an_entry_of_a_later_release(cluster):
    cluster.nodes[1].stop()
    cluster.nodes[2].stop()
    with pytest.raises(NewerFormat, match="upgrade soundfix"):
        land(cluster, Put("value/new", 0, b""), FORMAT + 1)
        cluster.run(5.0)


def test_an_archive_that_this_release_has_opened_is_one_that_earlier_releases_refuse(tmp_path):
    upgrade_archive(path := tmp_path / shutil.copy(FORMAT_1, tmp_path))
    with contextlib.closing(connect(path)) as db:
        assert db.execute("PRAGMA user_version").fetchone() == (FORMAT,)


def test_marks_that_release_030_replaced_beside_release_050_are_read():
    marks = [Mark("i1", "seen", f"note {n}", "Ben", START_S + n) for n in range(3)]
    keys = [("mark-replaced/i1/1", 1), ("mark/i1/1", 1), ("mark/i1", 2)]
    settings = {
        key: Setting(key, version, msgspec.msgpack.encode(mark))
        for (key, version), mark in zip(keys, marks, strict=True)
    }
    assert marks_of(settings, "i1") == marks


def test_a_node_of_the_site_is_listed_as_down_though_it_was_never_heard():
    (node,) = Peers("n1", 3, 100.0, START_S).health(130.0, ["n3"])
    assert (node.name, node.alive, node.ready, node.silent_s) == ("n3", False, False, 30.0)
