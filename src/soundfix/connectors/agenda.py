"""The order in which one tool's incidents are looked at. No I/O, and no work in proportion to its length."""

import heapq
from enum import IntEnum

from soundfix.model.ids import number_of


class Rank(IntEnum):
    """Why an incident is to be looked at, the most urgent first."""

    SHOT = -1
    """The first try to tell of a new gunshot, or of its first position."""
    OPENING = 0
    RETRACTION = 1
    CORRECTION = 2
    UPDATE = 3
    OLD = 4
    """A correction or a check that no patrol is waiting for."""


_Entry = tuple[float, Rank]
_Heap = list[tuple[tuple[float, ...], _Entry, str]]


class Agenda:
    """Each incident is on it at most once. A heap's item counts only while `_entries` has its very entry."""

    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}
        self._waiting: list[tuple[_Entry, str]] = []
        self._shots: _Heap = []
        self._openings: _Heap = []
        self._corrections: _Heap = []
        """With the retractions."""
        self._updates: _Heap = []
        """With what is old."""
        self._is_openings_turn = True

    def __contains__(self, name: str) -> bool:
        return name in self._entries

    def add(self, name: str, due_s: float, rank: Rank) -> None:
        """Put an incident on it. One that is there already keeps the earlier time and the higher rank."""
        old = self._entries.get(name)
        entry = (min(old[0], due_s), min(old[1], rank)) if old else (due_s, rank)
        if entry != old:
            self._entries[name] = entry
            heapq.heappush(self._waiting, (entry, name))

    def take(self, now_s: float, limit: int, extra_shots: int = 0) -> list[str]:
        """Remove and return incidents that are due: so many new gunshots, and `limit` of any rank besides.

        Every other place is for an opening, the newest first, so that it passes any backlog. The places
        between are for a retraction or correction, then for a new gunshot, and only then for an update.
        """
        while self._waiting and self._waiting[0][0][0] <= now_s:
            entry, name = heapq.heappop(self._waiting)
            if entry[1] <= Rank.OPENING:
                heap = self._shots if entry[1] == Rank.SHOT else self._openings
                heapq.heappush(heap, ((-number_of(name),), entry, name))
            else:
                heap = self._corrections if entry[1] <= Rank.CORRECTION else self._updates
                heapq.heappush(heap, ((entry[1], entry[0], -number_of(name)), entry, name))
        taken: list[tuple[Rank, str]] = []
        while len(taken) < extra_shots and (shot := self._pop(self._shots)):
            taken.append(shot)
        for _ in range(limit):
            # The turn outlasts the call, since a busy tool has room for only one at a time.
            if self._is_openings_turn:
                found = self._pop(self._shots, self._openings, self._corrections, self._updates)
            else:
                found = self._pop(self._corrections, self._shots, self._updates, self._openings)
            if not found:
                self._is_openings_turn = True
                break
            self._is_openings_turn = not self._is_openings_turn
            taken.append(found)
        return [name for _, name in sorted(taken, key=lambda each: each[0] != Rank.SHOT)]

    def _pop(self, *heaps: _Heap) -> tuple[Rank, str] | None:
        """Remove the first incident of the first of these that has one."""
        for heap in heaps:
            while heap:
                _, entry, name = heapq.heappop(heap)
                if self._entries.get(name) is entry:
                    del self._entries[name]
                    return entry[1], name
        return None
