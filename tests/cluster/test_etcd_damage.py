"""A replica whose etcd database has a wrong count does not resume from it after a power cut."""

import asyncio
import re
import signal

import pytest

from soundfix.cluster.quorum import etcd_wal
from soundfix.cluster.quorum.etcd_db import read_database, read_last
from soundfix.cluster.quorum.etcd_member import EtcdMember
from soundfix.cluster.quorum.etcd_remains import read_remains
from soundfix.store.log.etcd import ORIGIN_REVISION
from tests.support.cluster.logs import append_all, assert_kept, write


async def damage(cluster, change):
    acknowledged = await write(cluster, "n1", b"before")
    path = cluster.folder("n1") / "etcd/member/snap/db"
    await cluster.kill(*cluster.names)
    # A member stores what it has applied only now and then.
    while True:
        await cluster.start(*cluster.names)
        acknowledged |= await write(cluster, "n1", b"again %d" % len(acknowledged))
        await cluster.kill(*cluster.names)
        index, revision, _ = read_database(path, 0)
        if revision > 10:
            break
    old, new = change(index, revision)
    data, count = re.subn(re.escape(old), lambda _: new, path.read_bytes())
    assert count
    path.write_bytes(data)
    return acknowledged


async def restart_with(cluster, change):
    acknowledged = await damage(cluster, change)
    await cluster.start(*cluster.names)
    await assert_kept(cluster, acknowledged, ["n2", "n3", "n1"])


def index_by(step):
    return lambda index, _: tuple(b"consistent_index" + (index + by).to_bytes(8) for by in (0, step))


def revision_by(step):
    return lambda _, revision: tuple((revision + by).to_bytes(8) + b"_" + bytes(8) for by in (0, step))


@pytest.mark.parametrize(
    "change",
    [index_by(-4), index_by(2**20), index_by(64), revision_by(4)],
    ids=["index low", "index high", "index a little high", "revision"],
)
def test_a_wrong_count_in_one_database_moves_no_record(check, change):
    check(lambda cluster: restart_with(cluster, change))


def test_a_log_in_which_members_have_announced_themselves_since_its_last_record_is_read(check):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        for _ in range(2):
            await cluster.kill(*cluster.names)
            await cluster.start(*cluster.names)
            await cluster.voting(*cluster.names)
        await cluster.kill(*cluster.names)
        assert [read_remains(cluster.folder(name), 0).entries for name in cluster.names] == [[]] * 3

    check(test)


def test_no_sound_database_is_taken_for_one_with_a_wrong_count(check):
    async def test(cluster):
        for number in range(4):
            await write(cluster, "n1", b"%d" % number, 300)
            await cluster.kill(*cluster.names)
            for node in cluster.settings.nodes:
                member = EtcdMember(cluster.settings, node)
                assert member.mark or not member.has_data or (await member.read()).end
            await cluster.start(*cluster.names)

    check(test)


def test_an_index_that_is_a_little_too_high_is_noticed(check):
    async def test(cluster):
        await damage(cluster, index_by(1024))
        assert (await EtcdMember(cluster.settings, cluster.settings.node("n1")).read()).end is None

    check(test)


def test_an_index_from_before_the_part_of_the_log_that_is_read_is_noticed(check, monkeypatch):
    async def test(cluster):
        await damage(cluster, lambda index, _: index_by(1 - index)(index, 0))
        monkeypatch.setattr(etcd_wal, "_CHECKED_RECORDS", 50)
        assert (await EtcdMember(cluster.settings, cluster.settings.node("n1")).read()).end is None

    check(test)


def test_an_index_that_has_moved_to_another_copy_of_the_last_entry_is_noticed(check):
    def member(cluster):
        return EtcdMember(cluster.settings, cluster.settings.node("n1"))

    async def test(cluster):
        [log], path = await cluster.voting("n1"), cluster.folder("n1") / "etcd/member/snap/db"
        for record in (b"once", b"twice", b"twice"):
            (last,) = await append_all(log, [record])
        while read_database(path, 0)[1] < last + ORIGIN_REVISION:
            await asyncio.sleep(0.05)
        await cluster.kill(*cluster.names)
        end = (await member(cluster).read()).end
        *_, earlier, _ = etcd_wal.read_puts(path.parents[1] / "wal", end.index_)
        index = read_database(path, 0)[0]
        path.write_bytes(path.read_bytes().replace(*index_by(earlier - index)(index, 0)))
        assert (await member(cluster).read()).end is None

    check(test)


def test_late_copies_of_the_first_records_do_not_hide_a_sound_member_or_a_wrong_index(check, monkeypatch):
    async def test(cluster):
        async def end_of_member():
            return (await EtcdMember(cluster.settings, cluster.settings.node("n1")).read()).end

        [log], path = await cluster.voting("n1"), cluster.folder("n1") / "etcd/member/snap/db"
        for record in (b"first", b"between", b"first"):
            await append_all(log, [record])
        # A member that is asked to stop first stores all that it has applied.
        await cluster.backings["n1"]._home.catch_up()
        while await cluster.leader() == "n1":
            await cluster.backings["n1"]._lead._hand_lead_to("n2")
        cluster.signal("n1", signal.SIGTERM)
        while cluster.backings["n1"]._voter._member.running:
            await asyncio.sleep(0.05)
        await cluster.kill(*cluster.names)

        wal, (index, _, values) = path.parents[1] / "wal", read_last(path, ORIGIN_REVISION)
        puts = etcd_wal.read_puts(wal, etcd_wal.read_end(wal).index_)
        assert {1, len(puts)} <= etcd_wal.fits(values, list(puts.values()))
        assert await end_of_member() == etcd_wal.read_end(wal)
        with monkeypatch.context() as cut:
            # Without the log's first entries, more puts may have come before the first place.
            frames = list(etcd_wal._last_frames(wal))
            first = next(place for place, frame in enumerate(frames) if b"first" in frame)
            cut.setattr(etcd_wal, "_CHECKED_RECORDS", len(frames) - first)
            assert await end_of_member() is None
        path.write_bytes(path.read_bytes().replace(*index_by(min(puts) - index)(index, 0)))
        assert await end_of_member() is None

    check(test)
