"""The promises of `Log`, held against both back ends."""

import asyncio
import contextlib
import random
import sqlite3

import pytest
import uvloop

from bench.replicas import replicas
from soundfix.model.errors import InputError
from soundfix.store.log.interface import MAX_RECORD_BYTES, Trimmed, Unavailable
from soundfix.store.log.sqlite import SqliteLog
from tests.support.cluster.logs import PATIENT_MS, read, within_deadline


@contextlib.asynccontextmanager
async def sqlite_views(folder):
    log = SqliteLog(folder / "log.sqlite")
    try:
        yield [log, log, log]
    finally:
        await log.close()


@contextlib.asynccontextmanager
async def etcd_views(folder):
    async with replicas(folder, election_timeout_ms=PATIENT_MS) as cluster:
        yield await cluster.voting(*cluster.names)


@pytest.fixture(scope="module", params=[sqlite_views, etcd_views], ids=["sqlite", "etcd"])
def check(request, tmp_path_factory):
    """Runs a coroutine function on three nodes' views of one log, which the tests share."""
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        views = request.param(tmp_path_factory.mktemp("log"))
        logs = runner.run(within_deadline(views.__aenter__()))
        yield lambda test: runner.run(within_deadline(test(logs)))
        runner.run(views.__aexit__(None, None, None))


def test_every_node_sees_one_dense_order_with_each_record_at_its_position(check):
    async def test(logs):
        start = await logs[0].head()
        rng = random.Random(1)
        records = [rng.randbytes(rng.randrange(3000)) for _ in range(300)]
        positions = await asyncio.gather(*(logs[i % 3].append(record) for i, record in enumerate(records)))
        views = [await read(log, start, max(positions)) for log in logs]
        assert views[0] == views[1] == views[2]
        assert [views[0][position] for position in positions] == records

    check(test)


def test_a_waiting_follower_hears_of_an_append(check):
    async def test(logs):
        async with contextlib.aclosing(logs[1].follow(await logs[1].head())) as batches:
            waiting = asyncio.ensure_future(anext(batches))
            await asyncio.sleep(0.05)
            assert not waiting.done()
            position = await logs[0].append(b"shot")
            assert (await waiting)[0] == (position, b"shot")

    check(test)


def test_head_is_never_behind_an_acknowledgement_on_another_node(check):
    async def test(logs):
        for _ in range(30):
            position = await logs[0].append(b"")
            assert min(await asyncio.gather(logs[1].head(), logs[2].head())) >= position

    check(test)


def test_a_follower_far_behind_gets_the_largest_records_whole(check):
    async def test(logs):
        start = await logs[0].head()
        records = [bytes([number]) * MAX_RECORD_BYTES for number in range(10)]
        positions = [await logs[0].append(record) for record in records]
        view = await read(logs[2], start, positions[-1])
        assert [view[position] for position in positions] == records

    check(test)


def test_trimming_drops_the_past_and_keeps_the_numbering(check, monkeypatch):
    monkeypatch.setattr("soundfix.store.log.etcd._RECENT_S", 0.0)

    async def test(logs):
        start = await logs[0].head()
        # More than a node keeps in memory.
        positions = [await logs[0].append(bytes(MAX_RECORD_BYTES)) for _ in range(10)]
        await logs[0].trim(positions[-2])
        await logs[1].trim(positions[0])
        with pytest.raises(Trimmed):
            await read(logs[0], start, positions[-1])
        assert positions[-1] in await read(logs[0], positions[-2], positions[-1])
        await logs[0].trim(positions[-1])
        assert await logs[0].append(b"next") > positions[-1]

    check(test)


def test_a_cancelled_append_does_not_disturb_the_others(check):
    async def test(logs):
        cancelled, kept = (asyncio.create_task(logs[0].append(record)) for record in (b"a", b"b"))
        await asyncio.sleep(0)
        cancelled.cancel()
        position = await kept
        assert await read(logs[0], position - 1, position) == {position: b"b"}

    check(test)


def test_sqlite_carries_on_after_a_restart_even_if_trimmed_empty(tmp_path):
    async def test():
        async with sqlite_views(tmp_path) as (log, *_):
            await log.trim(await log.append(b"a"))
        async with sqlite_views(tmp_path) as (log, *_):
            assert await log.append(b"b") == 2
        async with sqlite_views(tmp_path) as (log, *_):
            assert await read(log, 1, 2) == {2: b"b"}

    asyncio.run(test())


def test_a_lost_sqlite_log_carries_on_from_the_archive(tmp_path):
    async def test():
        log = SqliteLog(tmp_path / "log.sqlite", archived=41)
        assert await log.append(b"a") == 42
        with pytest.raises(Trimmed):
            await read(log, 0, 42)
        await log.close()

    asyncio.run(test())


def test_a_full_disk_refuses_appends_and_loses_nothing(tmp_path):
    async def test():
        async with sqlite_views(tmp_path) as (log, *_):
            await log.append(b"before")
            log._db.execute("PRAGMA max_page_count = 8")
            with pytest.raises(Unavailable, match="full"):
                await log.append(bytes(100_000))
            log._db.execute("PRAGMA max_page_count = 1000")
            await log.append(b"after")
            assert await read(log, 0, 2) == {1: b"before", 2: b"after"}

    asyncio.run(test())


def test_a_damaged_sqlite_record_is_never_delivered(tmp_path):
    async def test():
        async with sqlite_views(tmp_path) as (log, *_):
            await log.append(b"true")
        with contextlib.closing(sqlite3.connect(tmp_path / "log.sqlite")) as db, db:
            db.execute("UPDATE records SET record = ?", (b"false",))
        async with sqlite_views(tmp_path) as (log, *_):
            with pytest.raises(InputError, match="damaged at position 1"):
                await read(log, 0, 1)

    asyncio.run(test())
