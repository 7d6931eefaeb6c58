"""A node's epochs as its callers need them: in brief for the whole site, and in full for some arrays."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from soundfix.cluster.errors import Expired
from soundfix.cluster.serving.replica import Replica
from soundfix.districts.overview import Overview
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.retention import horizon_of

_Result = TypeVar("_Result")


class EpochsApi:
    """Every coroutine may raise `Unavailable`. `barrier` is the service's, which also requires readiness."""

    def __init__(self, replica: Replica, barrier: Callable[[], Awaitable[None]]) -> None:
        self._ledger, self._archiver, self._barrier = replica.ledger, replica.archiver, barrier
        self._overview = Overview()

    @property
    def is_cut(self) -> bool:
        """Whether the site is calibrated by district."""
        return self._ledger.state.districts.plan > 0

    async def in_force(self) -> int:
        """Return the epoch in force, once the archive has it."""
        await self._barrier()
        if self._archiver.stored.epoch != self._ledger.state.epoch:
            await self._archiver.flush()
        return self._archiver.stored.epoch

    async def has(self, epoch: int) -> bool:
        """Return whether an epoch has come into force. Raises `Expired` if retention has deleted it."""
        if not 0 <= epoch <= await self.in_force():
            return False
        found = await self._archiver.read(Archive.has_published, epoch)
        if not found and epoch < horizon_of(self._ledger.settings).epoch:
            raise Expired("this epoch is older than those that the site keeps")
        return found

    async def overview(self) -> Overview:
        """Return the epoch in force in brief."""
        if (epoch := await self.in_force()) != self._overview.number:
            self._overview = await self._archiver.read(Archive.overview, epoch, slow=True, may_move=True)
        return self._overview

    async def read(self, work: Callable[..., _Result], *arguments: Any) -> _Result:
        """Return `work(archive, *arguments)`. Districts are unpacked where history is searched."""
        if self.is_cut:
            return await self._archiver.search(work, *arguments)
        return await self._archiver.read(work, *arguments, slow=True)
