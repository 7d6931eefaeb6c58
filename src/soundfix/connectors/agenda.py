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


class Agenda:
    """Each incident is on it at most once. A heap's item counts only while `_entries` has its very entry."""

    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}
        self._waiting: list[tuple[_Entry, str]] = []
        self._shots: list[tuple[tuple[float, ...], _Entry, str]] = []
        self._openings: list[tuple[tuple[float, ...], _Entry, str]] = []
        self._amendments: list[tuple[tuple[float, ...], _Entry, str]] = []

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
        """Remove and return incidents that are due: `limit` of any rank, and so many new gunshots besides.

        Openings go first, and the newest first, ahead of any backlog. But half of the places are kept for
        what would put the tool right.
        """
        while self._waiting and self._waiting[0][0][0] <= now_s:
            entry, name = heapq.heappop(self._waiting)
            if entry[1] <= Rank.OPENING:
                heap = self._shots if entry[1] == Rank.SHOT else self._openings
                heapq.heappush(heap, ((-number_of(name),), entry, name))
            else:
                heapq.heappush(self._amendments, ((entry[1], entry[0], -number_of(name)), entry, name))
        shots: list[str] = []
        others: list[str] = []
        for heap, names, most in (
            (self._amendments, others, limit // 2),
            (self._shots, shots, limit + extra_shots),
            (self._openings, others, limit),
            (self._amendments, others, limit),
        ):
            while heap and len(shots) + len(others) < most:
                _, entry, name = heapq.heappop(heap)
                if self._entries.get(name) is entry:
                    del self._entries[name]
                    names.append(name)
        return shots + others
