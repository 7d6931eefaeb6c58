"""Carries an admin's decrees, which are withdrawals, retirements and revocations, from the root to each cell.

A cell pulls them and keeps copies in its own settings, where its census finds them as the root's does. So a
cell that was down, or is new, gets them all. A decree only ever goes forward, from absent to made and, for a
withdrawal, to cancelled. Any replica may therefore copy one, from however old a view of the root.
"""

import asyncio
import contextlib
from typing import NoReturn

import msgspec

from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call
from soundfix.store.cells import ROOT
from soundfix.store.ledger import Outcome
from soundfix.store.records import Put, Record
from soundfix.store.senders import RETIREMENT_PREFIX, WITHDRAWAL_PREFIX, Withdrawal
from soundfix.store.settings import TOKEN_PREFIX
from soundfix.store.state import Setting

_LOOK_EVERY_S = 0.25  # the question goes no farther than the cell's own machine

_decode_withdrawal = msgspec.msgpack.Decoder(Withdrawal).decode


class ListDecrees(Call[tuple[int, list[Setting]]]):
    """To a node: the version of its decrees, and all of them if that is later than `known`."""

    known: int
    wanted: int


def is_decree(setting: Setting) -> bool:
    """Return whether a setting of the root is one that every cell copies."""
    revokes = setting.key.startswith(TOKEN_PREFIX) and setting.value is None
    return revokes or setting.key.startswith((WITHDRAWAL_PREFIX, RETIREMENT_PREFIX))


class Decrees:
    """The root's, on one node."""

    def __init__(self, service: Service) -> None:
        self._service, self._ledger = service, service.replica.ledger
        self._all = {key: each for key, each in self._ledger.settings.items() if is_decree(each)}
        service.replica.observers.append(self._observe)
        service.calls.add(ListDecrees, self._list)

    @property
    def version(self) -> int:
        """It rises with each decree, and is the same on every node."""
        return sum(each.version for each in self._all.values())

    def _observe(self, record: Record, outcome: Outcome) -> None:
        if isinstance(record, Put) and outcome.taken and is_decree(new := self._ledger.setting(record.key)):
            self._all[new.key] = new

    async def _list(self, ask: ListDecrees) -> tuple[int, list[Setting]]:
        if self.version < ask.wanted:
            await self._service.barrier()
        return self.version, list(self._all.values()) if self.version > ask.known else []


class DecreeFollower:
    """One replica of a cell."""

    def __init__(self, service: Service, cells: CellClient) -> None:
        self._service, self._cells = service, cells
        self._version = 0

    async def run(self) -> NoReturn:
        """Work until cancelled. It is enough that the cell's leader does."""
        while True:
            with contextlib.suppress(Unavailable):
                await self._pull(0)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def reach(self, version: int) -> None:
        """Return once this replica has the decrees up to a version. Raises `Unavailable`."""
        if self._service.cell != ROOT and self._version < version:
            await self._pull(version)

    async def _pull(self, wanted: int) -> None:
        version, decrees = await self._cells.ask(ROOT, ListDecrees(self._version, wanted))
        for decree in decrees:
            while put := await self._copy_of(decree):
                await self._service.replica.commit(put)
        self._version = max(self._version, version)

    async def _copy_of(self, decree: Setting) -> Put | None:
        """Return what would bring the cell's copy up to a decree, if anything."""
        own = self._service.replica.ledger.setting(decree.key)
        if not (decree.key.startswith(WITHDRAWAL_PREFIX) and decree.value):
            return None if own.version else Put(decree.key, 0, decree.value)
        withdrawal = _decode_withdrawal(decree.value)
        if own.value and _decode_withdrawal(own.value).cancelled >= withdrawal.cancelled:
            return None
        first_report = await self._service.count_before(withdrawal.since)
        copy = msgspec.structs.replace(withdrawal, first_report=first_report)
        return Put(decree.key, own.version, msgspec.msgpack.encode(copy))
