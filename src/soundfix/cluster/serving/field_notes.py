"""Writes what people bring back from the forest: rangers' marks, and ties. Nothing is ever overwritten.

Each write names the version that it has seen, and the ledger voids it if another came first. So writers on
different nodes cannot cross. A request that is repeated, as after a lost answer, takes effect once.
"""

import contextlib
from collections.abc import Callable, Sequence

import msgspec

from soundfix.cluster.errors import Conflict, Unavailable
from soundfix.cluster.serving.replica import Replica
from soundfix.model.errors import InputError
from soundfix.model.tie import Tie
from soundfix.store.marks import MAX_MARKS, Mark, mark_key, marks_of, marks_since
from soundfix.store.records import Put
from soundfix.store.settings import TIES_KEY
from soundfix.store.tie_sets import TieSet, tie_set, tie_set_key, tie_sets, ties_in_force

_MAX_TIES_BYTES = 900_000  # they must fit one record

_encode = msgspec.msgpack.encode


class Marks:
    """Every coroutine may raise `Unavailable`."""

    def __init__(self, replica: Replica) -> None:
        self._replica, self._settings = replica, replica.ledger.settings

    async def of(self, incidents: Sequence[str]) -> list[list[Mark]]:
        """Return the marks of each incident, oldest first."""
        await self._replica.barrier()
        return [marks_of(self._settings, incident) for incident in incidents]

    async def since(self, since_s: float) -> list[Mark]:
        """Return the marks made from a time on."""
        await self._replica.barrier()
        return marks_since(self._settings, since_s)

    async def add(self, mark: Mark) -> Mark:
        """Return the mark as it is stored. Each try that fails has lost to a mark that is stored instead."""
        while True:
            marks = marks_of(self._settings, mark.incident)
            if marks and msgspec.structs.replace(marks[-1], time=mark.time) == mark:
                return marks[-1]
            if len(marks) >= MAX_MARKS:
                raise InputError(f"this incident has {MAX_MARKS} marks, which is the limit")
            if (await self._replica.commit(Put(mark_key(mark.incident, len(marks)), 0, _encode(mark)))).taken:
                return mark


class Ties:
    """Every coroutine may raise `Unavailable`. Given the version `seen`, a change may raise `Conflict`."""

    def __init__(self, replica: Replica, clock: Callable[[], float]) -> None:
        self._replica, self._settings, self._clock = replica, replica.ledger.settings, clock

    async def in_force(self) -> TieSet:
        """Return the present set."""
        await self._replica.barrier()
        return ties_in_force(self._settings)

    async def history(self) -> list[TieSet]:
        """Return every set, newest first."""
        await self._replica.barrier()
        return tie_sets(self._settings)

    async def replace(self, ties: Sequence[Tie], by: str = "", seen: int | None = None) -> TieSet:
        """Put these ties in force."""
        if len(_encode(ties)) > _MAX_TIES_BYTES:
            raise InputError(f"the ties take over {_MAX_TIES_BYTES} bytes to store: send fewer")
        return await self._change(list(ties), by, seen, None)

    async def restore(self, version: int, by: str = "", seen: int | None = None) -> TieSet:
        """Put an earlier set in force again."""
        await self._replica.barrier()
        if (earlier := tie_set(self._settings, version)) is None:
            raise InputError(f"there is no set of ties with the version {version}")
        return await self._change(earlier.ties, by, seen, earlier)

    async def _change(self, ties: list[Tie], by: str, seen: int | None, restored: TieSet | None) -> TieSet:
        await self._replica.barrier()
        while (old := ties_in_force(self._settings)).ties != ties:
            if seen not in (None, old.version):
                raise Conflict(f"the ties have changed since version {seen}: they are at {old.version}")
            await self._keep(old)
            if (await self._replica.commit(Put(TIES_KEY, old.version, _encode(ties)))).taken:
                # After an undo the next one goes further back, instead of undoing the undo.
                undo = restored.undo if restored and restored.version == old.undo else old.version
                new = TieSet(old.version + 1, ties, round(self._clock(), 3), by, undo)
                # The change has been made. If this fails, the next change keeps the set, without its author.
                with contextlib.suppress(Unavailable):
                    await self._keep(new)
                return new
        return old

    async def _keep(self, ties: TieSet) -> None:
        if (key := tie_set_key(ties.version)) not in self._settings:
            await self._replica.commit(Put(key, 0, _encode(ties)))
