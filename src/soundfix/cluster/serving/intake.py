"""Reports on their way into the log: limits, batching, and two lanes.

A request that finds its lane idle goes at once, and those that come meanwhile share the next record. So
a quiet site waits for nothing, and a busy one makes larger records and not more of them.

Live reports never wait for a backlog. A report that might repeat one from long ago is looked up in the
archive here, off the event loop, so that applying its record needs only what is in memory.
"""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from typing import NoReturn

import numpy as np

from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.serving.census import SITE_IS_FULL, Admission, Census
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.model.errors import InputError
from soundfix.model.report import Report
from soundfix.site.repeats import NEW, UNSURE
from soundfix.store.archive import Archive
from soundfix.store.ledger import Outcome
from soundfix.store.records import GuardedReports, Reports, draft_reports, pack_reports
from soundfix.store.senders import NOT_ITS_ARRAY, Sender, over_quota

MAX_REQUEST_REPORTS = 10_000
# Tabulating this many holds the event loop for about 2 ms, and their record is far below the log's limit.
_RECORD_REPORTS = 1000
# A request with nothing newer than this is a backlog, or comes from clocks that are badly wrong.
_LIVE_S = 60.0
# No array hears this many sounds a second for long. The burst lets hours of one array's backlog through.
_ARRAY_REPORTS_PER_S = 100.0
_ARRAY_BURST_S = 100.0


@dataclass(frozen=True, slots=True)
class Pace:
    """How a lane makes records."""

    gap_s: float
    """The least time between two."""
    in_flight: int
    max_waiting: int
    """Reports; more are refused."""
    max_core_lag: int
    """Reports are refused while this node's core has this many still to read."""


LIVE_PACE = Pace(gap_s=0.005, in_flight=8, max_waiting=20_000, max_core_lag=100_000)
_BACKLOG_PACE = Pace(gap_s=0.05, in_flight=1, max_waiting=30_000, max_core_lag=20_000)


@dataclass(slots=True)
class _Piece:
    """At most _RECORD_REPORTS of one request."""

    sender: Sender
    reports: Sequence[Report]
    queued_s: float
    done: asyncio.Future[dict[str, str]]
    """Gives the cause for each array that was refused."""
    refused: dict[str, str] = field(default_factory=dict)
    unsure: list[Report] = field(default_factory=list)
    """What the live lane left for the backlog's."""

    def refuse(self, causes: dict[str, str]) -> None:
        """Leave out the reports of these arrays."""
        self.refused |= causes
        self.reports = _without(self.reports, causes)


class FloodGate:
    """A leaky bucket for each array. An array that has been quiet takes no memory."""

    def __init__(self) -> None:
        self._empty_at_s: dict[str, float] = {}
        self._sweep_size = 1024

    def flooding(self, reports: Sequence[Report], now_s: float) -> set[str]:
        """Return the arrays whose reports must wait, and charge the rest for theirs."""
        empty_at_s, flooding = self._empty_at_s, set()
        for array, count in Counter([report.array for report in reports]).items():
            level_s = empty_at_s.get(array, now_s)
            if level_s > now_s + _ARRAY_BURST_S:
                flooding.add(array)
            else:
                empty_at_s[array] = (level_s if level_s > now_s else now_s) + count / _ARRAY_REPORTS_PER_S
        if len(empty_at_s) > self._sweep_size:
            self._empty_at_s = {array: at_s for array, at_s in empty_at_s.items() if at_s > now_s}
            self._sweep_size = 1024 + 2 * len(self._empty_at_s)
        return flooding


class _Lane:
    def __init__(self, name: str, pace: Pace) -> None:
        self.name = name
        self.pace = pace
        self.num_waiting = 0
        self._pieces: deque[_Piece] = deque()
        self._filled = asyncio.Event()

    def put(self, sender: Sender, reports: Sequence[Report]) -> list[_Piece]:
        loop = asyncio.get_running_loop()
        pieces = [
            _Piece(sender, reports[start : start + _RECORD_REPORTS], time.monotonic(), loop.create_future())
            for start in range(0, len(reports), _RECORD_REPORTS)
        ]
        self._pieces += pieces
        self.num_waiting += len(reports)
        self._filled.set()
        return pieces

    async def take(self) -> list[_Piece]:
        while not self._pieces:
            self._filled.clear()
            await self._filled.wait()
        return self.take_now(_RECORD_REPORTS)

    def take_now(self, room: int) -> list[_Piece]:
        group = []
        while self._pieces and len(self._pieces[0].reports) <= room:
            group.append(self._pieces.popleft())
            room -= len(group[-1].reports)
            self.num_waiting -= len(group[-1].reports)
        return group


class Intake:
    """Takes requests' reports to the log."""

    def __init__(
        self,
        replica: Replica,
        presence: Presence,
        census: Census,
        metrics: Metrics,
        core_lag: Callable[[], int],
    ) -> None:
        self._replica = replica
        self._metrics = metrics
        self._clock, self._presence = presence.now_s, presence
        self._census = census
        self._core_lag = core_lag
        self._gate = FloodGate()
        self._live, self._backlog = _Lane("live", LIVE_PACE), _Lane("backlog", _BACKLOG_PACE)
        for lane in (self._live, self._backlog):
            self._add_gauge(lane)

    def _add_gauge(self, lane: _Lane) -> None:
        self._metrics.gauge(f"{lane.name}_queue_reports", "Waiting for the log", lambda: lane.num_waiting)

    async def run(self) -> None:
        """Work until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for lane in (self._live, self._backlog):
                tasks.create_task(self._serve(lane, tasks))

    async def submit(self, reports: Sequence[Report], sender: Sender) -> dict[int, str]:
        """Return once the reports are durable, with the index and cause of any that were refused."""
        if len(reports) > MAX_REQUEST_REPORTS:
            raise InputError(f"a request may hold at most {MAX_REQUEST_REPORTS} reports")
        started_s = time.monotonic()
        # First, so that a token cannot use up the allowance of an array that is not its own.
        others = () if sender.arrays is None else {report.array for report in reports} - sender.arrays
        refused = dict.fromkeys(others, NOT_ITS_ARRAY)
        own = _without(reports, refused)
        flooding = self._gate.flooding(own, started_s)
        # The others' reports are stored even so, lest one array behind a gateway make them all late.
        if calm := _without(own, flooding):
            refused |= await self._store(sender, calm)
        if flooding:
            self._refuse(
                "flood", f"array {min(flooding)!r} sends over {_ARRAY_REPORTS_PER_S:.0f} reports a second"
            )
        self._metrics.ack.observe(time.monotonic() - started_s)
        if not refused:
            return {}
        return {
            index: refused[report.array] for index, report in enumerate(reports) if report.array in refused
        }

    async def _store(self, sender: Sender, reports: Sequence[Report]) -> dict[str, str]:
        refused: dict[str, str] = {}
        age_s = self._clock() - max([report.time for report in reports])
        # A few old reports cost the live lane nothing, and may well be new ones from a clock at 1970.
        if len(reports) <= (_RECORD_REPORTS if age_s < _LIVE_S else _RECORD_REPORTS // 10):
            (piece,) = self._enqueue(self._live, sender, reports)
            refused, reports = await piece.done, piece.unsure
        if reports:
            pieces = self._enqueue(self._backlog, sender, reports)
            for causes in await asyncio.gather(*(piece.done for piece in pieces)):
                refused |= causes
        return refused

    def _enqueue(self, lane: _Lane, sender: Sender, reports: Sequence[Report]) -> list[_Piece]:
        if lane.num_waiting + len(reports) > lane.pace.max_waiting:
            self._refuse(lane.name, f"this node's {lane.name} queue is full")
        if self._core_lag() > lane.pace.max_core_lag:
            self._refuse("core", "locating has fallen behind")
        return lane.put(sender, reports)

    def _refuse(self, cause: str, message: str) -> NoReturn:
        self._metrics.refusals.labels(cause).inc()
        raise Overloaded(message)

    async def _serve(self, lane: _Lane, tasks: asyncio.TaskGroup) -> NoReturn:
        slots = asyncio.Semaphore(lane.pace.in_flight)
        try:
            while True:
                await slots.acquire()
                sending = tasks.create_task(self._send(lane, await lane.take()))
                sending.add_done_callback(lambda _: slots.release())
                await asyncio.sleep(lane.pace.gap_s)
        finally:
            _fail(lane.take_now(lane.num_waiting), "this node is stopping")

    async def _send(self, lane: _Lane, group: list[_Piece]) -> None:
        self._metrics.batching.observe(time.monotonic() - group[0].queued_s)
        try:
            if not self._replica.ledger.guarded:
                await self._bar_here(group)
            with self._census.admitting([(piece.sender, piece.reports) for piece in group]) as admission:
                for piece, refused in zip(group, admission.refused, strict=True):
                    piece.refuse(refused)
                outcome = await self._commit(group, admission, look_up=lane is self._backlog)
            for piece in group:
                if not piece.done.done():
                    piece.done.set_result(piece.refused | _refused_by_ledger(outcome, piece.sender))
        except Unavailable as error:
            self._metrics.refusals.labels("unavailable").inc()
            _fail(group, str(error))
        finally:
            _fail(group, "this node is stopping")

    async def _bar_here(self, group: list[_Piece]) -> None:
        """Judge the tokens by all that any node knows, since during an upgrade the ledger does not."""
        await self._replica.barrier()
        for piece in group:
            arrays = {report.array for report in piece.reports}
            piece.refuse(self._replica.ledger.barred(piece.sender.name, arrays))

    async def _commit(self, group: list[_Piece], admission: Admission, look_up: bool) -> Outcome:
        replica, num_absent = self._replica, admission.num_absent
        reports = [report for piece in group for report in piece.reports]
        draft, names = draft_reports(reports, replica.ledger.roster.kinds.names)
        kind = GuardedReports if replica.ledger.guarded else Reports
        if replica.ledger.guarded or self._presence.beside_release_040:
            draft["sender"] = [
                sender
                for piece in group
                for sender in [names.senders.add(piece.sender.name)] * len(piece.reports)
            ]
        else:
            num_absent = 0
        numbered, verdicts = replica.ledger.recognise(draft, names)
        checked_id = replica.ledger.state.next_report_id
        new, unsure = verdicts == NEW, np.flatnonzero(verdicts == UNSURE)
        num_settled = len(draft)
        if len(unsure) and look_up:
            await replica.archiver.flush()
            new[unsure] = ~await replica.archiver.read(Archive.holds, numbered[unsure], slow=True)
        elif len(unsure):
            owners = [(piece, report) for piece in group for report in piece.reports]
            for piece, report in (owners[row] for row in unsure):
                piece.unsure.append(report)
            num_settled -= len(unsure)
        outcome = Outcome()
        if new.any():
            record = pack_reports(draft[new], names, self._clock(), checked_id, kind)
            record.num_absent = num_absent
            if isinstance(record, GuardedReports):
                record.room, record.num_known = admission.room, admission.num_known
            outcome = await replica.commit(record)
        num_stored = 0 if outcome.reports is None else len(outcome.reports)
        self._metrics.reports.labels("stored").inc(num_stored)
        self._metrics.reports.labels("repeated_or_refused").inc(num_settled - num_stored)
        return outcome


def _refused_by_ledger(outcome: Outcome, sender: Sender) -> dict[str, str]:
    causes = dict.fromkeys(outcome.over_quota, over_quota(sender.max_unplaced)) | outcome.barred
    own = {array: cause for (name, array), cause in causes.items() if name == sender.name}
    return dict.fromkeys(outcome.refused_arrays, SITE_IS_FULL) | own


def _without(reports: Sequence[Report], arrays: Collection[str]) -> Sequence[Report]:
    return [report for report in reports if report.array not in arrays] if arrays else reports


def _fail(group: list[_Piece], message: str) -> None:
    for piece in group:
        if not piece.done.done():
            piece.done.set_exception(Unavailable(message))
