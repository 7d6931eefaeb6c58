"""Settings during an upgrade, when the log may hold only what an earlier release judges alike.

A change cannot be one guarded record then. It is first stored whole under `PENDING_KEY`, which holds one at a
time, and then carried out in plain pieces. Any upgraded node finishes it before it decides another. So no two
changes through such nodes cross, and none stays half made.

A node of release 0.3.0 replaces marks and ties without keeping them. The upgraded nodes store copies.
"""

import asyncio
import contextlib
from typing import NoReturn

import msgspec

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.replica import Replica
from soundfix.store.ledger import Outcome
from soundfix.store.marks import copy_of_mark
from soundfix.store.records import GuardedPut, Put, Record, encode_record
from soundfix.store.settings import PENDING_KEY
from soundfix.store.tie_sets import copy_of_ties

_RETRY_S = 1.0


async def put_once(replica: Replica, key: str, version: int, value: bytes | None) -> bool:
    """Write a setting unless it has left this version, in the kind of record that the ledger now takes."""
    while replica.ledger.setting(key).version == version:
        kind = GuardedPut if replica.ledger.guarded else Put
        if (await replica.commit(kind(key, version, value))).taken:
            return True
    return False


async def propose(replica: Replica, put: GuardedPut) -> None:
    """Make this the pending change, unless another has come since it was decided."""
    await replica.commit(Put(PENDING_KEY, replica.ledger.setting(PENDING_KEY).version, encode_record(put)))


async def finish_pending(replica: Replica) -> None:
    """Return at a moment when no change is pending."""
    while (pending := replica.ledger.setting(PENDING_KEY)).value is not None:
        put = msgspec.msgpack.decode(pending.value, type=GuardedPut)
        taken = await put_once(replica, put.key, put.version, put.value)
        now = replica.ledger.setting(put.key)
        if taken or (now.version, now.value) == (put.version + 1, put.value):
            for key, value in put.beside.items():
                await put_once(replica, key, 0, value)
        await put_once(replica, PENDING_KEY, pending.version, None)


class UpgradeKeeper:
    """Copies what an old node has replaced, and finishes a change whose request or node has ended."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._copies: dict[str, bytes] = {}
        self._wanted = asyncio.Event()
        replica.observers.append(self._observe)

    async def run(self) -> NoReturn:
        """Work until cancelled."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RETRY_S):
                    await self._wanted.wait()
            self._wanted.clear()
            with contextlib.suppress(Unavailable):
                while self._copies:
                    key, value = next(iter(self._copies.items()))
                    await put_once(self._replica, key, 0, value)
                    del self._copies[key]
                await finish_pending(self._replica)

    def _observe(self, record: Record, outcome: Outcome) -> None:
        if type(record) is Put and (replaced := outcome.replaced):
            settings = self._replica.ledger.settings
            if copies := copy_of_mark(replaced) | copy_of_ties(settings, replaced):
                self._copies |= copies
                self._wanted.set()
