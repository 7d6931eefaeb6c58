"""Writes what people bring back from the forest: rangers' marks, and ties. Nothing is ever overwritten.

Each goes through `write`, so writers on different nodes cannot cross, and a request that is repeated, as
after a lost answer, takes effect once.
"""

import heapq
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from soundfix.cluster.errors import Conflict
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.writes import SERVICE_ITSELF, Caller, Change, write, write_once
from soundfix.model.errors import InputError
from soundfix.model.tie import Tie
from soundfix.store.marks import (
    MAX_MARKS,
    Mark,
    decode_mark,
    keyed_marks,
    marked_incidents,
    marks_of,
    marks_since,
    next_mark_key,
)
from soundfix.store.queries import StoredIncident
from soundfix.store.settings import TIES_KEY
from soundfix.store.succession import heirs_of
from soundfix.store.tie_sets import TieSet, author_setting, tie_set, tie_set_key, tie_sets, ties_in_force

_PROMPT_MARK_S = 3.0
_MAX_TIES_BYTES = 900_000  # they must fit one record

_encode = msgspec.msgpack.encode


class Choice(NamedTuple):
    """When a ranger chose a verdict that may be held up on its way, and what he knew."""

    made_s: float
    shown_s: float
    """The time of the newest mark that he had been shown."""
    own_s: Sequence[float]
    """The times of his own marks that have been stored since."""

    def rival(self, marks: Sequence[Mark]) -> Mark | None:
        """Return the last verdict of others, unless he knew of it."""
        verdicts = [mark for mark in marks if mark.verdict != "seen" and mark.time not in self.own_s]
        return verdicts[-1] if verdicts and verdicts[-1].time > self.shown_s else None


class Marks:
    """Every coroutine may raise `Unavailable`."""

    def __init__(self, replica: Replica, presence: Presence) -> None:
        self._replica, self._settings, self._presence = replica, replica.ledger.settings, presence

    async def of(self, incidents: Sequence[StoredIncident]) -> list[list[Mark]]:
        """Return each incident's marks, oldest first, with those of any that it has taken over from."""
        await self._replica.barrier()
        heirs: dict[str, set[str]] = {}
        if incidents and (marked := marked_incidents(self._settings)):
            heirs = await self._replica.archiver.read(heirs_of, marked, incidents, slow=True)
        marks = []
        for name in (each.incident for each in incidents):
            names = [name, *(former for former in heirs if name in heirs[former])]
            own = (marks_of(self._settings, each) for each in names)
            marks.append(list(heapq.merge(*own, key=lambda mark: mark.time)))
        return marks

    async def since(self, since_s: float) -> list[Mark]:
        """Return the marks made from a time on."""
        await self._replica.barrier()
        return marks_since(self._settings, since_s)

    async def add(self, mark: Mark, caller: Caller = SERVICE_ITSELF, choice: Choice | None = None) -> Mark:
        """Return the mark as it is stored. One that only repeats the last adds none.

        A `choice` that was held up raises `Conflict` if it would overrule a verdict that it did not know of.
        """

        def decide() -> Change | str:
            marks = keyed_marks(self._settings, mark.incident)
            for key, last in marks[-1:]:
                if msgspec.structs.replace(last, time=mark.time) == mark:
                    return key
            if choice and self._presence.now_s() > choice.made_s + _PROMPT_MARK_S:
                rival = choice.rival([each for _, each in marks])
                if rival and rival.verdict != mark.verdict:
                    raise Conflict(f"{rival.by} has marked it {rival.verdict} meanwhile")
            if len(marks) >= MAX_MARKS:
                raise InputError(f"this incident has {MAX_MARKS} marks, which is the limit")
            return Change(next_mark_key(self._settings, mark.incident), _encode(mark))

        receipt = await write(self._replica, caller, decide)
        return decode_mark(self._settings[receipt.key].value or b"")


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

    async def replace(
        self, ties: Sequence[Tie], by: str = "", seen: int | None = None, caller: Caller = SERVICE_ITSELF
    ) -> TieSet:
        """Put these ties in force."""
        if len(_encode(ties)) > _MAX_TIES_BYTES:
            raise InputError(f"the ties take over {_MAX_TIES_BYTES} bytes to store: send fewer")
        return await self._change(list(ties), by, seen, caller, None)

    async def restore(
        self,
        version: int,
        by: str = "",
        seen: int | None = None,
        caller: Caller = SERVICE_ITSELF,
        undo: bool = True,
    ) -> TieSet:
        """Put an earlier set in force again. If it is the present set's `undo`, that may count as an undo."""
        await self._replica.barrier()
        if (earlier := tie_set(self._settings, version)) is None:
            raise InputError(f"there is no set of ties with the version {version}")
        return await self._change(earlier.ties, by, seen, caller, earlier if undo else None)

    async def _change(
        self, ties: list[Tie], by: str, seen: int | None, caller: Caller, undone_to: TieSet | None
    ) -> TieSet:
        def decide() -> Change | str:
            if (old := ties_in_force(self._settings)).ties == ties:
                return TIES_KEY
            if seen not in (None, old.version):
                raise Conflict(f"the ties have changed since version {seen}: they are at {old.version}")
            if tie_set_key(old.version) not in self._settings:
                raise _NotKept
            # After an undo the next one goes further back, instead of undoing the undo.
            undo = undone_to.undo if undone_to and undone_to.version == old.undo else old.version
            new = TieSet(old.version + 1, ties, round(self._clock(), 3), by, undo)
            return Change(TIES_KEY, _encode(ties), beside=author_setting(new))

        while True:
            try:
                version = (await write(self._replica, caller, decide)).version
                break
            except _NotKept:
                present = ties_in_force(self._settings)
                await write_once(self._replica, tie_set_key(present.version), _encode(present))
        return tie_set(self._settings, version) or TieSet(version, ties)


class _NotKept(Exception):
    """The set in force must be copied before it is replaced. The two sets would not fit one record."""
