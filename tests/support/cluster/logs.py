"""Helpers for tests of logs."""

import asyncio
import contextlib

from soundfix.store.log.interface import Unavailable

# An election timeout that a busy test machine does not trip by accident.
PATIENT_MS = 500
# Only a hang takes this long.
DEADLINE_S = 120


async def within_deadline(work):
    async with asyncio.timeout(DEADLINE_S):
        return await work


async def read(log, after, through):
    """Returns the records of a range by position, having checked that they came with no gap or repeat."""
    entries = []
    async with contextlib.aclosing(log.follow(after)) as batches:
        while len(entries) < through - after:
            entries += await anext(batches)
    assert [position for position, _ in entries] == list(range(after + 1, after + 1 + len(entries)))
    return dict(entries[: through - after])


async def append_all(log, records):
    """Sends each record until it is acknowledged, and returns them by position."""

    async def append(record):
        while True:
            with contextlib.suppress(Unavailable):
                return await log.append(record), record
            await asyncio.sleep(0.05)

    return dict(await asyncio.gather(*map(append, records)))


async def write(cluster, name, label, count=20):
    [log] = await cluster.voting(name)
    return await append_all(log, [b"%s %d" % (label, number) for number in range(count)])


async def assert_kept(cluster, acknowledged, names=None):
    names = names or cluster.names
    # A log that had lost its tail would give this a position that was taken.
    acknowledged = [*acknowledged.items(), *(await write(cluster, names[0], b"last", 1)).items()]
    for log in await cluster.voting(*names):
        view = await read(log, 0, acknowledged[-1][0])
        assert [(position, view.get(position)) for position, _ in acknowledged] == acknowledged


async def until_waiting(cluster, name, words):
    while words not in cluster.backings[name].waiting_for:
        await asyncio.sleep(0.05)
