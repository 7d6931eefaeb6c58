"""Requests' reports, while they wait in a queue for a record."""

import asyncio
from collections import deque
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

import msgspec

from soundfix.model.report import Report
from soundfix.store.ledger.senders import Sender

RECORD_REPORTS = 1000
"""Drafting this many holds the event loop for about 2 ms, and their record is far below the log's limit."""

Respond = Callable[[object, int], None]
"""Takes a request's answer, once: a value to send as JSON and its status, or the error that refuses it."""


class Upload(msgspec.Struct):
    """A device's request, once all of it has come."""

    sender: Sender
    body: bytes
    respond: Respond
    is_abandoned: Callable[[], bool]
    """Whether its sender has hung up."""
    is_backlog: bool = False
    """Whether its sender has said that it can wait."""


class Request(msgspec.Struct):
    """Reports that are answered for together."""

    sender: Sender
    reports: Sequence[Report]
    started_s: float
    answer: asyncio.Future[dict[int, str]]
    is_backlog: bool
    """Whether its sender has said that it can wait."""
    num_pieces: int = 0
    """Those that are waiting, or on their way."""
    refused: dict[str, str] = {}
    """The cause, by array."""
    flooding: set[str] = set()
    is_second_try: bool = False

    def fail(self, error: Exception) -> None:
        """Answer with an error, unless it has an answer."""
        if not self.answer.done():
            self.answer.set_exception(error)


class Piece(msgspec.Struct):
    """At most RECORD_REPORTS of one request."""

    request: Request
    reports: Sequence[Report]
    queued_s: float
    unsure: list[Report] = []
    """What its record left to be looked up in the archive."""


@dataclass(frozen=True, slots=True)
class Pace:
    """How a lane makes records."""

    gap_s: float
    """The least time between two."""
    in_flight: int
    max_waiting: int
    """More reports are refused, unless they are only a few seconds' worth of what the node usually stores."""
    max_core_lag_s: float
    """Reports are refused while this node's core, or most cores, have so long's worth still to read."""
    least_core_lag: int
    """A core may always be so many reports behind, however slowly they come."""


class Lane:
    """One queue."""

    def __init__(self, name: str, pace: Pace) -> None:
        self.name = name
        self.pace = pace
        self.num_waiting = self.num_sent = 0
        self._pieces: deque[Piece] = deque()
        self.filled = asyncio.Event()

    def put(self, request: Request, reports: Sequence[Report], now_s: float) -> None:
        """Add some of a request's reports."""
        for start in range(0, len(reports), RECORD_REPORTS):
            self._pieces.append(Piece(request, reports[start : start + RECORD_REPORTS], now_s))
            request.num_pieces += 1
        self.num_waiting += len(reports)
        self.filled.set()

    async def until_room(self, window: Callable[[], int]) -> int:
        """Return the next record's room, once some reports wait and the window is not full."""
        while not self.num_waiting:
            self.filled.clear()
            await self.filled.wait()
        while (room := window() - self.num_sent) <= 0:
            await asyncio.sleep(self.pace.gap_s)
        return min(room, RECORD_REPORTS)

    def take(self, room: int) -> list[Piece]:
        """Return the pieces of the next record. The oldest is among them, whatever the room."""
        return self.take_now(max(room, len(self._pieces[0].reports))) if self._pieces else []

    def take_now(self, room: int) -> list[Piece]:
        """Return the oldest pieces, with at most so many reports."""
        group = []
        while self._pieces and (count := len(self._pieces[0].reports)) <= room:
            group.append(self._pieces.popleft())
            room -= count
            self.num_waiting -= count
        return group


def without(reports: Sequence[Report], arrays: Collection[str]) -> Sequence[Report]:
    """Return the reports of all other arrays."""
    return [report for report in reports if report.array not in arrays] if arrays else reports
