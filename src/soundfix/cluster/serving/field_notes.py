"""Writes rangers' marks. Nothing is ever overwritten.

Each goes through `write`, so writers on different nodes cannot cross, and a request that is repeated, as
after a lost answer, takes effect once.
"""

import heapq
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from soundfix.cluster.errors import Overrules
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.writes import SERVICE_ITSELF, Caller, Change, write
from soundfix.model.errors import InputError
from soundfix.store.ledger.marks import (
    MAX_MARKS,
    Mark,
    decode_mark,
    in_effect,
    keyed_marks,
    marked_incidents,
    marks_of,
    marks_since,
    newest_verdict,
    next_mark_key,
)
from soundfix.store.queries.succession import heirs_of
from soundfix.store.queries.types import StoredIncident

_MARK_STEP_S = 0.001  # A mark's time is given to this.

_encode = msgspec.msgpack.encode


class Choice(NamedTuple):
    """What a ranger knew when he chose a verdict."""

    shown_s: float
    """The time of the newest mark that he had been shown."""
    own_s: Sequence[float]
    """The times of his own marks that have been stored since."""

    def knew_of(self, mark: Mark) -> bool:
        """Return whether he had been shown a mark, or had made it."""
        return mark.time <= self.shown_s or mark.time in self.own_s

    def rival(self, marks: Sequence[Mark]) -> Mark | None:
        """Return the last verdict of others, unless he knew of it."""
        verdicts = [mark for mark in in_effect(marks) if mark.decides and mark.time not in self.own_s]
        last = verdicts[-1] if verdicts else None
        return last if last and last.verdict != "seen" and last.time > self.shown_s else None


def _ended_by(mark: Mark, earlier: Sequence[Mark], choice: Choice | None) -> float | None:
    """Return the time of the verdict that a mark takes back, 0 if it finds none, or None for other marks."""
    if not mark.decides or mark.verdict != "seen":
        return None
    if mark.ends is None:
        seen = newest_verdict(in_effect([each for each in earlier if not choice or choice.knew_of(each)]))
        return seen.time if seen else 0.0
    if not any(each.time == mark.ends and newest_verdict([each]) for each in earlier):
        raise InputError("`ends` is not the `time` of a `confirmed` or a `false` of this incident")
    return mark.ends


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

    @property
    def revision(self) -> int:
        """A number that changes with every mark, and with little else, since each is a new setting."""
        return len(self._settings)

    async def since(self, since_s: float) -> list[Mark]:
        """Return the marks made from a time on."""
        await self._replica.barrier()
        return marks_since(self._settings, since_s)

    async def add(
        self,
        mark: Mark,
        caller: Caller = SERVICE_ITSELF,
        choice: Choice | None = None,
        inherited: Sequence[Mark] = (),
    ) -> Mark:
        """Return the mark as it is stored. One that only repeats the last adds none.

        A note or a taking back that comes under a new idempotency key is no repeat, as it was made again.
        A taking back ends the verdict that its `ends` names, however often it comes. One that names none
        ends the verdict that the ranger saw in force.
        A `choice` raises `Overrules` if it would overrule a verdict that it did not know of. That may be
        among the marks that are `inherited` from incidents that this one has taken over from.
        """

        def decide() -> Change | str:
            marks = keyed_marks(self._settings, mark.incident)
            earlier = list(heapq.merge((each for _, each in marks), inherited, key=lambda each: each.time))
            ends = _ended_by(mark, earlier, choice)
            for key, other in marks if mark.ends is not None and not mark.note else ():
                if other.ends == mark.ends:
                    return key
            for key, last in marks[-1:]:
                repeat = msgspec.structs.replace(mark, time=last.time, ends=mark.ends or last.ends)
                if repeat == last and not ((mark.note or ends) and caller.request):
                    return key
            if choice and mark.decides:
                rival = choice.rival(earlier)
                if rival and rival.verdict != mark.verdict:
                    raise Overrules(rival)
            if len(marks) >= MAX_MARKS:
                raise InputError(f"this incident has {MAX_MARKS} marks, which is the limit")
            # Times rise in the order of storing, so that one of them can say how much a ranger was shown.
            time_s = max([mark.time, *(round(last.time + _MARK_STEP_S, 3) for _, last in marks[-1:])])
            timed = msgspec.structs.replace(mark, time=time_s, ends=ends)
            return Change(next_mark_key(self._settings, mark.incident), _encode(timed))

        receipt = await write(self._replica, caller, decide)
        return decode_mark(self._settings[receipt.key].value or b"")
