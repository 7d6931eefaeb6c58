"""Keeps a tool's `Memo` in the log. Tables with one address edit the same events, so they share it."""

import asyncio
import itertools
from collections.abc import Awaitable

import msgspec

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.connectors.alert import Memo, Undelivered
from soundfix.connectors.place import digest_of

_STORED_NOTES = 64


class MemoKeeper:
    """One address's. Its coroutines may raise `Unavailable`."""

    def __init__(self, service: Service, address: str) -> None:
        self._service, self._key = service, f"memos/{digest_of(address)}"
        self.memo = Memo(
            store=lambda: _or_undelivered(self.store()),
            confirm_lead=lambda: _or_undelivered(service.confirm_lead()),
        )
        self._term: int | None = None
        self._stored: dict[str, bytes] | None = None
        self._busy = asyncio.Lock()

    async def load(self) -> None:
        """Take up the last leader's notes, unless another table has done so in this term."""
        async with self._busy:
            if (term := await self._service.confirm_lead()) != self._term:
                value = await self._service.get_value(self._key)
                self._stored = msgspec.msgpack.decode(value, type=dict[str, bytes]) if value else {}
                self.memo.notes.clear()
                self.memo.notes.update(reversed(self._stored.items()))
                self._term = term

    async def store(self) -> None:
        """Return once the next leader would know the newest notes."""
        async with self._busy:
            notes = dict(itertools.islice(reversed(self.memo.notes.items()), _STORED_NOTES))
            if notes != self._stored:
                self._stored = None
                await self._service.put_value(self._key, msgspec.msgpack.encode(notes))
                self._stored = notes


async def _or_undelivered(work: Awaitable[object]) -> None:
    try:
        await work
    except Unavailable as error:
        raise Undelivered(str(error)) from None
