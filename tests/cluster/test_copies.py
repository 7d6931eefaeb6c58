"""A report that several tokens brought counts until all of them are withdrawn. In virtual time."""

import asyncio
import functools
import math
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from soundfix.cluster.roles.calibrator_process import CalibratorHost
from soundfix.cluster.roles.messages import Exclude, Prepare, Spare
from soundfix.model.calibration import Calibration
from soundfix.site.feed.withdrawals import Withdrawals, Withdrawn
from soundfix.store.ledger.recent import RecentCopies
from soundfix.store.ledger.senders import REVOKED, Sender
from soundfix.store.segments.reports import CHUNK_REPORTS
from tests.support.cluster.copies import at_level, bring, numbered, restart, withdraw
from tests.support.cluster.guarded_writes import issue, together
from tests.support.cluster.service import stored_reports
from tests.support.cluster.simulated_faults import read_everything
from tests.support.cluster.simulation import CalibratorWorker, Cluster, CoreWorker
from tests.support.cluster.withdrawals import HONEST, ROGUE, send
from tests.support.open_bugs import open_bug
from tests.support.store.ledgers import START_S, report
from tests.support.web.locating import calibration, heartbeats, shot, spot


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.start()
        yield cluster


def counted(cluster):
    """Returns the `seq` of each report that counts, on which the nodes must agree."""
    first, *others = (stored_reports(cluster, node) for node in cluster.nodes)
    assert others == [first] * 2
    return [each["seq"] for each in first if not each.get("withdrawn")]


@pytest.mark.parametrize("count", [10, 5000])
@pytest.mark.parametrize("second", ["at once", "after a restart", "after the withdrawal"])
def test_only_what_no_other_token_brought_is_withdrawn(cluster, count, second):
    reports = numbered(count)
    bring(cluster, ROGUE, reports)
    if second == "after a restart":
        restart(cluster)
    if second == "after the withdrawal":
        withdraw(cluster, ROGUE)
    bring(cluster, HONEST, reports[1::3])
    withdraw(cluster, ROGUE)
    assert counted(cluster) == list(range(1, count, 3))
    restart(cluster)
    assert counted(cluster) == list(range(1, count, 3))
    assert [each.get("also") for each in stored_reports(cluster, cluster.nodes[0])[:2]] == [None, ["honest"]]


@pytest.mark.parametrize("other_node", [0, 1])
def test_so_it_is_if_both_bring_it_at_the_same_moment(cluster, other_node):
    one, two = cluster.nodes[0], cluster.nodes[other_node]
    together(
        cluster, (one, one.service.submit(numbered(2), ROGUE)), (two, two.service.submit(numbered(2), HONEST))
    )
    first = Sender(stored_reports(cluster, one)[0]["token"])
    withdraw(cluster, first)
    assert counted(cluster) == [0, 1]


def test_a_copy_is_withdrawn_by_its_own_time_of_receipt(cluster):
    reports = numbered(2)
    bring(cluster, ROGUE, reports)
    bring(cluster, HONEST, reports[:1])
    cluster.run(2)
    since_s = cluster.wall_s - 1
    bring(cluster, HONEST, reports)
    withdraw(cluster, ROGUE)
    withdraw(cluster, HONEST, since_s)
    assert counted(cluster) == [0]


def test_a_revoked_token_vouches_for_nothing(cluster):
    node, (token, _) = cluster.nodes[0], issue(cluster, "device")
    bring(cluster, ROGUE, numbered(1))
    cluster.call(node, node.service.revoke_token(token.id))
    assert cluster.call(node, node.service.submit(numbered(1), token.sender)) == {0: REVOKED}
    withdraw(cluster, ROGUE)
    assert counted(cluster) == []


def altered_then_honest(cluster):
    bring(cluster, ROGUE, [report(doa=(0.0, 1.0, 0.0))])
    bring(cluster, HONEST, [report(doa=(1.0, 0.0, 0.0))])
    withdraw(cluster, ROGUE)
    return [each["doa"] for each in stored_reports(cluster, cluster.nodes[0]) if not each.get("withdrawn")]


def test_a_report_that_was_altered_is_not_saved_by_the_true_one(cluster):
    assert [0.0, 1.0, 0.0] not in altered_then_honest(cluster)


def test_the_true_report_takes_the_place_of_one_that_was_altered(cluster):
    assert altered_then_honest(cluster) == [[1.0, 0.0, 0.0]]


THIRD = Sender("third")


def versions(cluster):
    """Returns the token and level of each report that counts, on which the nodes must agree."""
    first, *others = (stored_reports(cluster, node) for node in cluster.nodes)
    assert others == [first] * 2
    return [(each["token"], each["level_db"]) for each in first if not each.get("withdrawn")]


def cancel(cluster, withdrawal):
    node = cluster.nodes[0]
    cluster.call(node, node.service.cancel_withdrawal(withdrawal.id))
    cluster.until(lambda: all(done for _, done in cluster.call(node, node.service.withdrawals())))


@pytest.mark.parametrize("count", [3, 5000])
@pytest.mark.parametrize("second", ["at once", "after a restart", "after the withdrawal"])
def test_exactly_one_version_of_a_report_counts_and_each_is_stored_once(cluster, count, second):
    bring(cluster, ROGUE, at_level(10.0, count))
    if second == "after a restart":
        restart(cluster)
    if second == "after the withdrawal":
        withdraw(cluster, ROGUE)
    for level_db in (20.0, 20.0, 30.0):
        bring(cluster, HONEST, at_level(level_db, count))
    if second != "after the withdrawal":
        assert len(stored_reports(cluster, cluster.nodes[0])) == count
    withdrawal = withdraw(cluster, ROGUE)
    assert versions(cluster) == [("honest", 20.0)] * count
    restart(cluster)
    assert versions(cluster) == [("honest", 20.0)] * count
    cancel(cluster, withdrawal)
    assert versions(cluster) == [("rogue", 10.0)] * count
    assert cluster.nodes[0].service._state.next_report_id == 2 * count


@pytest.mark.parametrize("third_db", [10.0, 20.0, 30.0])
def test_the_earliest_version_that_is_not_withdrawn_counts(cluster, third_db):
    bring(cluster, ROGUE, at_level(10.0))
    withdraw(cluster, ROGUE)
    bring(cluster, HONEST, at_level(20.0))
    bring(cluster, THIRD, at_level(third_db))
    assert versions(cluster) == [("honest", 20.0)]
    restart(cluster)
    assert versions(cluster) == [("honest", 20.0)]
    withdrawal = withdraw(cluster, HONEST)
    assert [level_db for _, level_db in versions(cluster)] == [third_db]
    cancel(cluster, withdrawal)
    assert versions(cluster) == [("honest", 20.0)]


@pytest.mark.parametrize("other_node", [0, 1])
def test_versions_that_come_at_the_same_moment_are_both_kept(cluster, other_node):
    one, two = cluster.nodes[0], cluster.nodes[other_node]
    together(
        cluster,
        (one, one.service.submit(at_level(10.0), ROGUE)),
        *((node, node.service.submit(at_level(20.0), HONEST)) for node in (one, two)),
    )
    (first,) = versions(cluster)
    withdraw(cluster, Sender(first[0]))
    assert sorted([first, *versions(cluster)]) == [("honest", 20.0), ("rogue", 10.0)]
    assert one.service._state.next_report_id == 2


def located(cluster):
    node = cluster.nodes[0]
    newest = {
        line.location.event: line.location for line in cluster.call(node, read_everything(node.service))[1]
    }
    return sorted(round(e.x - spot()[0], -2) for e in newest.values() if e.status == "located")


def test_a_shot_stands_for_as_long_as_one_of_its_tokens_does(cluster):
    send(cluster, heartbeats(), Sender("other"))
    cluster.run(2)
    forged, real = (shot(*spot(east_m), cluster.wall_s - ago_s) for east_m, ago_s in ((300, 1.5), (-300, 9)))
    for reports, sender in ((real, ROGUE), (real, HONEST), (forged, ROGUE)):
        send(cluster, reports, sender)
    cluster.until(lambda: located(cluster) == [-300, 300])
    withdraw(cluster, ROGUE)
    assert located(cluster) == [-300]
    withdrawal = withdraw(cluster, HONEST)
    assert located(cluster) == []
    cluster.call(cluster.nodes[0], cluster.nodes[0].service.cancel_withdrawal(withdrawal.id))
    cluster.until(lambda: located(cluster) == [-300])


@pytest.mark.parametrize("change", [{"doa": (0.0, 0.0, 1.0)}, {"kind": "heartbeat"}, {"level_db": 1.0}])
def test_a_shot_is_located_once_from_whichever_version_counts(cluster, change):
    def shown():
        cluster.run(60)
        return located(cluster)

    send(cluster, heartbeats(), Sender("other"))
    cluster.run(2)
    true = shot(*spot(300), cluster.wall_s - 1.5)
    send(cluster, [each | change for each in true], ROGUE)
    send(cluster, true, HONEST)
    altered = shown()
    assert altered == ([300] if "level_db" in change else [])
    withdrawal = withdraw(cluster, ROGUE)
    assert shown() == [300]
    cancel(cluster, withdrawal)
    assert shown() == altered
    withdraw(cluster, ROGUE)
    assert shown() == [300]
    withdraw(cluster, HONEST)
    assert shown() == []


@pytest.mark.parametrize("fault", [None, "restart"])
@pytest.mark.parametrize("phase_s", [0.0, 0.35, 0.7])
def test_a_shot_returns_however_soon_the_withdrawal_of_its_copies_is_cancelled(cluster, phase_s, fault):
    send(cluster, heartbeats(), Sender("other"))
    cluster.run(2)
    send(cluster, reports := shot(*spot(300), cluster.wall_s - 1.5), ROGUE)
    cluster.run(5)
    since_s = cluster.wall_s - 1
    send(cluster, reports, HONEST)
    withdraw(cluster, ROGUE)
    cluster.run(60 + phase_s)
    service = (node := cluster.nodes[0]).service
    withdrawal = cluster.call(node, service.withdraw(HONEST.name, None, since_s, None, "Ada", places="keep"))
    cursor = service._state.cursor
    cluster.until(lambda: service._state.cursor > cursor)
    cluster.call(node, service.cancel_withdrawal(withdrawal.id))
    if fault:
        restart(cluster)
    cluster.run(60)
    assert located(cluster) == [300]


def test_the_core_is_sent_only_what_is_newly_spared(cluster, monkeypatch):
    for sender in (ROGUE, HONEST):
        bring(cluster, sender, numbered(8000))
    withdraw(cluster, ROGUE)
    sizes, tell = [], CoreWorker.send

    def note(self, message):
        if isinstance(message, Exclude | Spare):
            sizes.append(len(msgspec.msgpack.encode(message)))
        tell(self, message)

    monkeypatch.setattr(CoreWorker, "send", note)
    for each in numbered(8020)[8000:]:
        for sender in (ROGUE, HONEST):
            bring(cluster, sender, [each])
    cluster.run(2)
    assert sum(size < 100 for size in sizes) > len(sizes) / 2
    for node in cluster.nodes:
        assert node.core._host._history.withdrawals == node.service.census.withdrawals


def test_copies_are_read_a_chunk_at_a_time_and_only_if_a_withdrawal_bears_on_them(cluster, monkeypatch):
    def note(*arguments):
        for table in read(*arguments):
            sizes.append(len(table))
            yield table

    for sender in (ROGUE, HONEST):
        bring(cluster, sender, numbered(9000))
    cluster.run(2)
    sizes, read, node = [], RecentCopies.of, cluster.nodes[0]
    monkeypatch.setattr(RecentCopies, "of", note)
    withdraw(cluster, ROGUE)
    assert (max(sizes), sum(sizes)) == (CHUNK_REPORTS, 3 * 9000)
    cluster.call(node, node.service.withdraw(None, "a1", cluster.wall_s - 1, None, "Ada", places="keep"))
    cluster.run(2)
    assert sum(sizes) == 3 * 9000


def test_the_log_goes_on_while_a_withdrawn_tokens_copies_are_read(cluster, monkeypatch):
    def note(*arguments):
        for table in read(*arguments):
            moments.add(cluster.wall_s)
            yield table

    for sender in (ROGUE, HONEST):
        bring(cluster, sender, numbered(9000))
    cluster.run(2)
    moments, read, copies = set(), RecentCopies.of, cluster.nodes[0].service._replica.ledger.copies
    monkeypatch.setattr(copies, "of", functools.partial(note, copies))
    withdraw(cluster, ROGUE)
    assert len(moments) > 1


def test_what_comes_while_the_nodes_read_ahead_counts_as_it_would_have(cluster, monkeypatch):
    async def meanwhile():
        while not service.census._ahead:
            await asyncio.sleep(0.01)
        await asyncio.sleep(1.5)
        await service.submit([reports[1], reports[-1]], HONEST)
        await service.withdraw(None, "a1", 0.0, 1.0, "Ada", places="keep")
        assert len(service.census.withdrawals) == 1

    monkeypatch.setattr("soundfix.cluster.serving.withdrawal_exemptions._SLICE_CHUNKS", 1)
    monkeypatch.setattr("soundfix.cluster.serving.census._BETWEEN_SLICES_S", 2.0)
    service, reports = (node := cluster.nodes[0]).service, numbered(9000)
    bring(cluster, ROGUE, reports)
    bring(cluster, HONEST, reports[::3])
    cluster.run(2)
    together(
        cluster,
        (node, service.withdraw(ROGUE.name, None, 0.0, None, "Ada", places="keep")),
        (node, meanwhile()),
    )
    assert counted(cluster) == sorted([1, 8999, *range(0, 9000, 3)])
    withdrawals = service.census.withdrawals
    restart(cluster)
    assert cluster.nodes[1].service.census.withdrawals == withdrawals


def copies_read_at_once(monkeypatch, cluster):
    """Returns a count, from now on, of the rows that are read at each moment by each node."""

    def note(copies, *arguments):
        for table in read(copies, *arguments):
            counts[id(copies), cluster.wall_s] += len(table)
            yield table

    counts, read = Counter(), RecentCopies.of
    monkeypatch.setattr(RecentCopies, "of", note)
    monkeypatch.setattr("soundfix.cluster.serving.withdrawal_exemptions._SLICE_CHUNKS", 1)
    monkeypatch.setattr("soundfix.cluster.serving.census._BETWEEN_SLICES_S", 0.5)
    for sender in (ROGUE, HONEST):
        bring(cluster, sender, numbered(9000))
    cluster.run(2)
    return counts


def test_no_node_reads_all_copies_at_once_for_a_withdrawal_or_its_cancellation(cluster, monkeypatch):
    counts = copies_read_at_once(monkeypatch, cluster)
    withdraw(cluster, ROGUE)
    withdrawal = withdraw(cluster, HONEST)
    assert counted(cluster) == []
    cancel(cluster, withdrawal)
    assert counted(cluster) == list(range(9000))
    assert max(counts.values()) == CHUNK_REPORTS


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/withdrawal-of-long-overlap-stalls-site.md"
)
def test_a_node_starts_without_reading_all_of_a_withdrawn_tokens_copies(cluster, monkeypatch):
    counts = copies_read_at_once(monkeypatch, cluster)
    withdraw(cluster, ROGUE)
    cluster.run(2)
    counts.clear()
    restart(cluster)
    assert max(counts.values(), default=0) < 9000


@pytest.mark.parametrize(("late_id", "owed_from"), [(799_001, 760_000), (9, 0)])
def test_a_new_leader_owes_only_the_newest_copies_unless_older_ones_have_come(late_id, owed_from):
    def owed(progress, spared):
        withdrawals = Withdrawals(
            None, SimpleNamespace(transactor=SimpleNamespace(bookmark=object)), None, None, progress
        )
        withdrawals.take([Withdrawn("w", "sender", 1, 0.0, math.inf, 0, spared=bytes(spared))], 10**6)
        return list(withdrawals.newly_spared(10**6)), withdrawals.progress

    spans, progress = owed({}, spared := bytearray(b"\x01" * 100_000))
    assert spans == [range(799_993)]
    assert owed(progress, spared)[0] == []
    spared[late_id // 8] |= 1 << late_id % 8
    [span], _ = owed(progress, spared + b"\x01")
    assert owed_from <= span.start <= late_id < 800_000 < span.stop


TOO_LATE = open_bug("the locators wait only 1 s for a copy")


@pytest.mark.parametrize("lag_s", [0.01, 0.4, pytest.param(3.0, marks=TOO_LATE)])
def test_shots_are_located_live_while_a_withdrawn_token_keeps_bringing_them_first(cluster, lag_s):
    def bring_twice(reports):
        send(cluster, reports, ROGUE)
        cluster.run(lag_s)
        send(cluster, reports, HONEST)

    send(cluster, heartbeats(), HONEST)
    bring(cluster, ROGUE, numbered(1))
    withdraw(cluster, ROGUE)
    bring_twice(shot(*spot(), cluster.wall_s - 1.5))
    cluster.until(lambda: located(cluster) == [0])
    cluster.run(30)
    bring_twice(shot(*spot(300), cluster.wall_s - 1.5))
    cluster.run(1.5)
    assert located(cluster) == [0, 300]
    send(cluster, shot(*spot(-300), cluster.wall_s - 1.5), ROGUE)
    send(cluster, shot(*spot(600), cluster.wall_s - 1.5), HONEST)
    cluster.run(2.5)
    assert located(cluster) == [0, 300, 600]
    cluster.run(90)
    assert located(cluster) == [0, 300, 600]


def test_a_shot_is_located_though_a_withdrawn_token_brings_it_first(cluster):
    send(cluster, heartbeats(), HONEST)
    bring(cluster, ROGUE, numbered(1))
    withdraw(cluster, ROGUE)
    cluster.run(30)
    reports = shot(*spot(300), cluster.wall_s - 1.5)
    for sender in (ROGUE, HONEST):
        send(cluster, reports, sender)
    cluster.until(lambda: located(cluster) == [300])


def test_the_calibrator_reads_what_a_second_token_brings_after_a_withdrawn_one(monkeypatch, tmp_path):
    told, observed, tell = [], [], CalibratorWorker.send
    monkeypatch.setattr(CalibratorWorker, "send", lambda self, m: (told.append(m), tell(self, m)))
    reports = numbered(6)
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S, num_nodes=1) as cluster:
        cluster.start()
        bring(cluster, ROGUE, reports[:1])
        withdraw(cluster, ROGUE)
        cluster.until(lambda: any(isinstance(m, Prepare) and m.exclude.withdrawals for m in told))
        host = CalibratorHost([m for m in told if isinstance(m, Prepare)][-1])
        monkeypatch.setattr(host._work.district.shortlist, "take", lambda rows: rows)
        monkeypatch.setattr(
            host._work.district.calibrator, "observe", lambda rows: observed.extend(rows["seq"])
        )

        def read_a_round():
            told.clear()
            cluster.until(lambda: told)
            host._read_news(told[-1])

        bring(cluster, ROGUE, reports[1:2])
        cluster.run(20)
        bring(cluster, HONEST, reports[1:2])
        bring(cluster, ROGUE, reports[2:5])
        read_a_round()
        bring(cluster, HONEST, [reports[2], *reports[4:]])
        read_a_round()
        cluster.run(30)
        read_a_round()
    assert observed == [1, 2, 4, 5]
