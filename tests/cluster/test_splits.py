"""Nodes that have made different things of one log notice it, and lose no report that any of them stored."""

import contextlib
import json
import shutil
import time

import msgspec
import numpy as np
import pytest

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import ARCHIVE_FILE, differing_archives
from soundfix.cluster.splits import Splits
from soundfix.feed.history import Batch, Revision
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.feed.steps import encode_steps
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX, Sender, Withdrawal
from soundfix.store.ledger.settings import hash_token, token_id_of
from soundfix.store.recovery import lacking
from soundfix.store.recovery.archive_files import export_state
from soundfix.store.recovery.lacking import lacking_among, unshared_ids
from soundfix.store.reports.drafts import Draft
from soundfix.store.schema.records import LEADER, Applied, Beat, Feed, GuardedPut, encode_entry, encode_record
from soundfix.store.schema.retention import HORIZON_KEY, Horizon
from soundfix.store.segments.directory import DAY_S
from tests.support.cluster.folders import writing
from tests.support.cluster.retention import delete
from tests.support.cluster.service import stored_reports
from tests.support.cluster.simulation import Cluster
from tests.support.cluster.sites import eventually
from tests.support.store.histories import add_days
from tests.support.store.ledgers import BASE, START_S, Store, location, report
from tests.support.web.locating import calibration

GATEWAY = token_id_of(hash_token("gateway"))


def store_alone(path, reports, sender=""):
    """Leaves a stopped node as release 0.6.0 could: with more reports, and nothing else to show it."""
    with contextlib.closing(ArchiveWriter(path)) as writer, contextlib.closing(Archive(path)) as archive:
        state = (ledger := Ledger(archive)).state
        draft, digest = Draft(reports, [sender] * len(reports), ledger.roster), state.digest
        ledger.apply(state.position, draft.record(draft.rows, state.received_s, state.next_report_id))
        state.digest = digest
        writer.write(ledger.take_changes())


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    """It has stored one report, and is stopped."""
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.first_tokens = {hash_token("gateway"): "device"}
        cluster.start()
        cluster.call(cluster.nodes[0], cluster.nodes[0].service.submit([report()], Sender(GATEWAY)))
        cluster.run(1)
        for node in cluster.nodes:
            node.stop()
        yield cluster


def assert_refuses(node):
    assert not node.service.ready and not node.service.seats
    assert any("its history differs" in fault for fault in node.service.faults())
    with pytest.raises(Unavailable, match="its history differs"):
        node.service.submit_soon([report(seq=99)], Sender())


def mend(cluster, node, source):
    """Does what a node's assembly does once its service is outvoted."""
    (folder := NodeFolder(node.archive.parent)).note_split(node.service.agreement.outvoted_by)
    assert folder.may_copy(source.name)
    node.stop()
    export_state(source.archive, copy := cluster.folder / "copy")
    folder.take_copy(copy)
    node.start()
    node.loop.create_task((splits := Splits(folder)).run(node.service))
    cluster.until(lambda: splits.fault)
    cluster.until(lambda: not splits.fault)


def assert_all_have(cluster, arrays):
    cluster.until(lambda: all(node.service.ready and not node.service.faults() for node in cluster.nodes))
    for node in cluster.nodes:
        assert sorted(each["array"] for each in stored_reports(cluster, node)) == arrays


def test_the_node_that_differs_stops_and_gives_back_even_a_revoked_gateway_s_reports(cluster):
    odd, *others = cluster.nodes
    store_alone(odd.archive, [report("only")], GATEWAY)
    for node in cluster.nodes:
        node.start()
    cluster.run(10)
    assert_refuses(odd)
    assert all(node.service.ready and not node.service.faults() for node in others)
    assert cluster.call(others[0], others[0].service.revoke_token(GATEWAY))
    mend(cluster, odd, others[0])
    assert_all_have(cluster, ["a1", "only"])


def test_neither_of_two_that_differ_serves_until_the_third_shows_which_counts(cluster):
    odd, sound, away = cluster.nodes
    store_alone(odd.archive, [report("only")])
    for node in (odd, sound):
        node.start()
    cluster.run(10)
    for node in (odd, sound):
        assert_refuses(node)
        assert not node.service.agreement.outvoted_by
    away.start()
    cluster.until(lambda: sound.service.ready and away.service.ready and odd.service.agreement.outvoted_by)
    assert_refuses(odd)


def test_three_that_all_differ_go_by_the_first_and_keep_the_reports_of_each(cluster):
    first, *others = cluster.nodes
    for count, node in enumerate(others, 1):
        store_alone(node.archive, [report(node.name, seq=seq) for seq in range(count)])
    for node in cluster.nodes:
        node.start()
    cluster.run(10)
    assert [node.service.agreement.outvoted_by for node in cluster.nodes] == [set(), {"n1"}, {"n1"}]
    for node in others:
        mend(cluster, node, first)
    assert_all_have(cluster, ["a1", "n2", "n3", "n3"])


def split_while_leading(cluster, leaders):
    """The first node gets a report ahead. Each of these nodes then writes a line, by its own numbering."""
    stores = [Store(node.archive) for node in cluster.nodes]
    digest, position = stores[0].state.digest, max(store.state.position for store in stores) - 1
    for store in stores:
        store.apply(GuardedPut(HORIZON_KEY, 0, msgspec.msgpack.encode(Horizon(report_id=1))))
        store.submit([report(seq=seq) for seq in range(2 if store is stores[0] else 3, 9)])
    for report_id, leader in enumerate(leaders, 2):
        (label,) = (
            stores[leader].ledger.reports.by_id(report_id, report_id + 1)[["array", "boot", "seq"]].tolist()
        )
        for store in stores:
            line = Revision(
                location(store.state.cursor + 1, epoch=store.state.epoch),
                [report_id],
                np.array(label).tobytes(),
            )
            steps = encode_steps(Batch(store.state.epoch, START_S, [line]), store.ledger.roster)
            store.claim(LEADER)
            assert store.apply(Feed(*store._fence(LEADER), list(steps))).lines
    for node, store in zip(cluster.nodes, stores, strict=True):
        store.state.digest, store.state.position = digest, position
        store.flush()
        store.close()
        node.start()
    cluster.run(10)


@pytest.mark.parametrize(
    ("leaders", "outvoted"),
    [([0], [False, True, True]), ([1], [True, False, False]), ([0, 1], [True, False, False])],
)
def test_the_side_whose_numbering_the_feed_follows_counts(cluster, leaders, outvoted):
    split_while_leading(cluster, leaders)
    assert [bool(node.service.agreement.outvoted_by) for node in cluster.nodes] == outvoted


@pytest.mark.parametrize("own", ["xy", "zx"])
def test_an_earlier_split_is_noticed_though_each_side_has_as_many_reports(cluster, own):
    cluster.start()
    service = cluster.nodes[0].service
    horizon = msgspec.msgpack.encode(Horizon(service.now_s() - 0.1, report_id=1))
    cluster.call(cluster.nodes[0], service.submit([report(seq=2)]))
    cluster.run(1)
    for node in cluster.nodes:
        node.stop()
    cluster.land(encode_entry([encode_record(GuardedPut(HORIZON_KEY, 0, horizon))]), 0)
    for node, arrays in zip(cluster.nodes, (own, "yx", "yx"), strict=True):
        store_alone(node.archive, [report(array) for array in arrays])
        node.start()
    cluster.run(10)
    assert_refuses(cluster.nodes[0])
    if "z" in own:
        mend(cluster, *cluster.nodes[:2])
        cluster.run(130)
        assert_all_have(cluster, ["a1", *"xyz"])
        # Sums that were made before the mending could otherwise outvote a sound node again and again.
        values = cluster.nodes[0].service.known_values("day-sums/").values()
        assert [msgspec.msgpack.decode(value)["round"] for value in values] == [[2, 0]] * 3


def test_a_beat_that_speaks_of_an_entry_which_this_log_never_had_is_no_difference(cluster):
    cluster.start()
    applied = Applied((len(cluster.records) - 1, 1234), 5678, True, 2**40, False)
    cluster.land(encode_entry([encode_record(Beat("n4", START_S, None, [], {}, BASE, applied=applied))]), 0)
    cluster.run(3)
    assert_all_have(cluster, ["a1"])


@pytest.mark.parametrize("has_deleted", [True, False])
def test_a_split_node_that_comes_after_the_log_has_moved_on_keeps_what_only_it_has(tmp_path, has_deleted):
    own, other = (tmp_path / name / ARCHIVE_FILE for name in ("own", "other"))
    with writing(own.parent) as store:
        add_days(store, range(5))
        store.writer.seal_all()
        delete(store, 2 if has_deleted else 9)
    shutil.copytree(own.parent, other.parent)
    store_alone(own, [report("only"), report("both"), report("forged")])
    with writing(other.parent) as store:
        store.submit([report("both")], START_S + 5 * DAY_S)
        withdrawal = Withdrawal(id="1", array="forged", since=0.0, time=0.0, by="", first_report=0)
        store.apply(GuardedPut(WITHDRAWAL_PREFIX + "1", 0, msgspec.msgpack.encode(withdrawal)))
    export_state(other, copy := tmp_path / "copy")
    (folder := NodeFolder(own.parent)).inspect_archive()
    if not has_deleted:
        with pytest.raises(InputError, match="gone on without"):
            folder.take_copy(copy)
        return
    folder.take_copy(copy)
    (aside,) = differing_archives(own.parent)
    assert check_archive(aside, whole=True)
    (ids,) = unshared_ids(aside, own, 2000)
    # The withdrawn report is kept too, since the withdrawal may be cancelled.
    found = lacking_among(lacking.stored_deliveries(aside, ids), own, 0)
    assert [each.array for each in found] == ["only", "forged"]


def test_a_split_site_mends_itself_and_every_node_gets_every_report(site):
    site.up("--nodes", "3")
    site.report(odd := site.nodes[2])
    site.assert_every_report_is_kept_once()
    site.kill(odd)
    own = site.folder / odd["name"] / ARCHIVE_FILE
    store_alone(own, [report(seq=seq, time=time.time()) for seq in (1, 2, 3)])
    site.sent |= {1, 2, 3}
    site.report(site.nodes[0])
    site.restart(odd)
    eventually(lambda: any(own.parent.glob("set-aside/*-differing/given-back")))
    for node in site.nodes:
        site.report(node)
    site.assert_every_report_is_kept_once()
    eventually(lambda: "differ" not in str(json.loads(site.call(odd, "/v1/nodes", "admin"))))
    assert [len(differing_archives(site.folder / node["name"])) for node in site.nodes] == [0, 0, 1]
