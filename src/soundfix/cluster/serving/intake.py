"""Reports on their way into the log: limits, batching, and lanes.

A request that finds its lane idle goes at once, and those that come meanwhile share the next record. So
a quiet site waits for nothing, and a busy one makes larger records and not more of them.

Live reports never wait for a backlog. A report that might repeat one from long ago is looked up in the
archive here, off the event loop, so that applying its record needs only what is in memory. Every live
report of a clock that was set back is such a one, so those have a lane of their own.
"""

import asyncio
import contextlib
import itertools
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NoReturn

import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.census import SITE_IS_FULL, Admission, Census
from soundfix.cluster.serving.flood_gate import FloodGate, Flooding, Ration
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.throttle import LEAST_ROOM, Size, Throttle
from soundfix.model.arrays import Table
from soundfix.model.errors import InputError
from soundfix.model.report import REPORT, Report, Roster
from soundfix.site.feed.withdrawals import is_reserve
from soundfix.site.storage.repeats import NEW, REPEAT, UNSURE, among
from soundfix.store.archive import Archive
from soundfix.store.blocks import join
from soundfix.store.copies import not_in_reserve, originals_of
from soundfix.store.ledger import Outcome
from soundfix.store.records import Copy, draft_reports, pack_reports, pack_rows
from soundfix.store.retention import EXPIRED, horizon_of
from soundfix.store.senders import NOT_ITS_ARRAY, Sender, over_quota

MAX_REQUEST_REPORTS = 10_000
# Tabulating this many holds the event loop for about 2 ms, and their record is far below the log's limit.
_RECORD_REPORTS = 1000
_FEW_REPORTS = 100
# A request with nothing newer than this is a backlog, or comes from clocks that are badly wrong.
LIVE_S = 60.0
# Looking up reports of so few different minutes reads little of the archive.
_LOOK_UP_MINUTES = 4
# Who first brought a repeat is sought among so many reports in memory, and otherwise in the archive.
_RECENT_REPORTS = 4096

Admit = Callable[[Sequence[Report]], None]
"""Takes a request's reports once they are parsed, and before they are submitted. Raises `Overloaded`."""


@dataclass(frozen=True, slots=True)
class Pace:
    """How a lane makes records."""

    gap_s: float
    """The least time between two."""
    in_flight: int
    max_waiting: int
    """Reports; more are refused."""
    max_core_lag: int
    """Reports are refused while this node's core, or most cores, have this many still to read."""


LIVE_PACE = Pace(gap_s=0.005, in_flight=8, max_waiting=20_000, max_core_lag=100_000)
_LOOK_UP_PACE = Pace(gap_s=0.05, in_flight=2, max_waiting=20_000, max_core_lag=100_000)
_BACKLOG_PACE = Pace(gap_s=0.05, in_flight=1, max_waiting=30_000, max_core_lag=20_000)


@dataclass(slots=True)
class _Piece:
    """At most _RECORD_REPORTS of one request."""

    sender: Sender
    ration: Ration
    reports: Sequence[Report]
    queued_s: float
    done: asyncio.Future[dict[str, str]]
    """Gives the cause for each array that was refused."""
    refused: dict[str, str] = field(default_factory=dict)
    unsure: list[Report] = field(default_factory=list)
    """What the live lane left to be looked up."""

    def refuse(self, causes: dict[str, str]) -> None:
        """Leave out the reports of these arrays."""
        self.refused |= causes
        self.reports = _without(self.reports, causes)


class _Lane:
    def __init__(self, name: str, pace: Pace) -> None:
        self.name = name
        self.pace = pace
        self.num_waiting = self.num_sent = 0
        self._pieces: deque[_Piece] = deque()
        self._filled = asyncio.Event()

    def put(self, sender: Sender, ration: Ration, reports: Sequence[Report]) -> list[_Piece]:
        loop = asyncio.get_running_loop()
        pieces = [
            _Piece(
                sender,
                ration,
                reports[start : start + _RECORD_REPORTS],
                time.monotonic(),
                loop.create_future(),
            )
            for start in range(0, len(reports), _RECORD_REPORTS)
        ]
        self._pieces += pieces
        self.num_waiting += len(reports)
        self._filled.set()
        return pieces

    async def take(self, is_late: Callable[[], int]) -> list[_Piece]:
        """While beats are late, reports wait here. In the log they would hold up beats and lines too."""
        while not self._pieces:
            self._filled.clear()
            await self._filled.wait()
        while is_late() and self.num_sent >= LEAST_ROOM:
            await asyncio.sleep(self.pace.gap_s)
        return self.take_now(max(LEAST_ROOM, len(self._pieces[0].reports)) if is_late() else _RECORD_REPORTS)

    def take_now(self, room: int) -> list[_Piece]:
        group = []
        while self._pieces and len(self._pieces[0].reports) <= room:
            group.append(self._pieces.popleft())
            room -= len(group[-1].reports)
            self.num_waiting -= len(group[-1].reports)
        return group


class Intake:
    """Takes requests' reports to the log."""

    def __init__(self, replica: Replica, presence: Presence, census: Census, metrics: Metrics) -> None:
        self._replica = replica
        self._metrics = metrics
        self._clock, self._presence = presence.now_s, presence
        self._census = census
        self.throttle = Throttle(presence, metrics)
        # Each gate counts all that the one before does, so a backlog gets what is left of an allowance.
        # A small request of old reports may be a backlog's, or live ones of a wrong clock.
        self._recent_gate, self._live_gate, self._whole_gate = FloodGate(), FloodGate(), FloodGate()
        self._live, self._backlog = _Lane("live", LIVE_PACE), _Lane("backlog", _BACKLOG_PACE)
        self._look_up = _Lane("look_up", _LOOK_UP_PACE)
        self._lanes = (self._live, self._look_up, self._backlog)
        for lane in self._lanes:
            self._add_gauge(lane)

    def _add_gauge(self, lane: _Lane) -> None:
        self._metrics.gauge(f"{lane.name}_queue_reports", "Waiting for the log", lambda: lane.num_waiting)

    async def run(self) -> None:
        """Work until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for lane in self._lanes:
                tasks.create_task(self._serve(lane, tasks))

    @contextlib.contextmanager
    def expecting(self, num_lines: int) -> Iterator[Admit]:
        """Keep room for a request while it is parsed and submitted. Raises `Overloaded`."""
        throttle, is_large = self.throttle, num_lines > _RECORD_REPORTS
        live_size = Size.SMALL if num_lines <= _FEW_REPORTS else Size.MIDDLING

        def admit(reports: Sequence[Report]) -> None:
            size = live_size if not is_large and self._is_live(reports) else Size.LARGE
            if not is_large:
                room.enter_context(throttle.holding(num_lines, size))
            if size is Size.LARGE:
                throttle.large_are_recent = self._has_recent(reports)

        with contextlib.ExitStack() as room:
            if is_large:
                num_waiting = max(throttle.in_hand[Size.LARGE], self._backlog.num_waiting)
                self._check_room(self._backlog, num_waiting + num_lines)
                room.enter_context(throttle.holding(num_lines, Size.LARGE))
            else:
                # It may prove to be a backlog, so until it is parsed it takes none of live reports' room.
                self._check_room(self._live, self._live.num_waiting + num_lines)
                throttle.check(num_lines, live_size)
            yield admit

    async def submit(self, reports: Sequence[Report], sender: Sender) -> dict[int, str]:
        """Return once the reports are durable, with the index and cause of any that were refused."""
        if len(reports) > MAX_REQUEST_REPORTS:
            raise InputError(f"a request may hold at most {MAX_REQUEST_REPORTS} reports")
        started_s = time.monotonic()
        refused, flooding = await self._offer(reports, sender)
        if refused:
            # Nobody sends a refused line again, and this node may have missed the change that allows it.
            await self._replica.barrier()
            again = [report for report in reports if report.array in refused]
            refused, more = await self._offer(again, self._replica.ledger.as_it_stands(sender))
            flooding |= more
        if flooding:
            self._metrics.refusals.labels("flood").inc()
            raise Flooding(flooding, refused)
        self._metrics.ack.observe(time.monotonic() - started_s)
        if not refused:
            return {}
        are_old = horizon_of(self._replica.ledger.settings).may_have_held(
            np.array([each.time for each in reports])
        )
        return {
            index: cause
            for index, report in enumerate(reports)
            if (cause := refused.get(report.array)) and (cause != EXPIRED or are_old[index])
        }

    async def _offer(
        self, reports: Sequence[Report], sender: Sender
    ) -> tuple[dict[str, str], frozenset[str]]:
        """Store what may be. Return the cause for each array that is refused, and those that must wait."""
        # First, so that a token cannot use up the allowance of an array that is not its own.
        others = () if sender.arrays is None else {report.array for report in reports} - sender.arrays
        refused = dict.fromkeys(others, NOT_ITS_ARRAY)
        own = _without(reports, refused)
        gate = self._live_gate if self._is_live(own) else self._whole_gate
        clock_s, now_s = self._clock(), time.monotonic()
        old = {report.array for report in own if abs(report.time - clock_s) > LIVE_S}
        counts = Counter([report.array for report in own])
        gates = {array: gate if array in old else self._recent_gate for array in counts}
        ration = Ration(counts, {array: gates[array].room(array, now_s) for array in counts})
        flooding = ration.waiting
        # The others' reports are stored even so, lest one array behind a gateway make them all late.
        if calm := _without(own, flooding):
            with (
                gate.passing({array: counts[array] for array in old - flooding}),
                self._recent_gate.passing({array: counts[array] for array in counts.keys() - old - flooding}),
            ):
                refused |= await self._store(sender, ration, calm)
        return refused, flooding | ration.cut

    def _is_live(self, reports: Sequence[Report]) -> bool:
        # A few old reports cost the live lane nothing, and may well be new ones from a clock at 1970.
        if len(reports) <= _FEW_REPORTS:
            return True
        return len(reports) <= _RECORD_REPORTS and self._has_recent(reports)

    def _has_recent(self, reports: Sequence[Report]) -> bool:
        since_s = self._clock() - LIVE_S
        return any(each.time > since_s for each in reports)

    async def _store(self, sender: Sender, ration: Ration, reports: Sequence[Report]) -> dict[str, str]:
        refused: dict[str, str] = {}
        lane = self._backlog
        if self._is_live(reports):
            (piece,) = self._enqueue(self._live, sender, ration, reports)
            refused, reports = await piece.done, piece.unsure
            if len({report.time // 60 for report in reports}) <= _LOOK_UP_MINUTES:
                lane = self._look_up
        if reports:
            pieces = self._enqueue(lane, sender, ration, reports)
            for causes in await asyncio.gather(*(piece.done for piece in pieces)):
                refused |= causes
        return refused

    def _enqueue(
        self, lane: _Lane, sender: Sender, ration: Ration, reports: Sequence[Report]
    ) -> list[_Piece]:
        self._check_room(lane, lane.num_waiting + len(reports))
        return lane.put(sender, ration, reports)

    def _check_room(self, lane: _Lane, num_reports: int) -> None:
        lag = max(self._presence.core_lag(), self._presence.peers.core_lag(time.monotonic()))
        holds_back = lane is self._backlog and lag <= LIVE_PACE.max_core_lag
        refuse = self.throttle.hold_back if holds_back else self.throttle.refuse
        if num_reports > lane.pace.max_waiting:
            refuse(lane.name, f"this node's {lane.name} queue is full")
        if lag > lane.pace.max_core_lag:
            refuse("core", "locating has fallen behind")

    async def _serve(self, lane: _Lane, tasks: asyncio.TaskGroup) -> NoReturn:
        slots = asyncio.Semaphore(lane.pace.in_flight)
        try:
            while True:
                await slots.acquire()
                sending = tasks.create_task(self._send(lane, await lane.take(self._presence.late_beats)))
                sending.add_done_callback(lambda _: slots.release())
                await asyncio.sleep(lane.pace.gap_s)
        finally:
            _fail(lane.take_now(lane.num_waiting), "this node is stopping")

    async def _send(self, lane: _Lane, group: list[_Piece]) -> None:
        self._metrics.batching.observe(time.monotonic() - group[0].queued_s)
        lane.num_sent += (num_reports := sum(len(piece.reports) for piece in group))
        try:
            with self._census.admitting([(piece.sender, piece.reports) for piece in group]) as admission:
                for piece, refused in zip(group, admission.refused, strict=True):
                    piece.refuse(refused)
                outcome = await self._commit(group, admission, lane)
            if outcome.reports is not None:
                self._charge(outcome.reports, lane)
            for piece in group:
                if not piece.done.done():
                    piece.done.set_result(piece.refused | _refused_by_ledger(outcome, piece.sender))
        except Unavailable as error:
            self._metrics.refusals.labels("unavailable").inc()
            _fail(group, str(error))
        finally:
            lane.num_sent -= num_reports
            _fail(group, "this node is stopping")

    def _charge(self, stored: Table, lane: _Lane) -> None:
        # With room for those that were recent when they were let in, and have waited since.
        recent = stored[np.abs(stored["array_time_s"] - self._clock()) < 2 * LIVE_S]
        live = recent if lane is self._backlog else stored
        names = self._replica.ledger.roster.arrays.names
        for gate, reports in (
            (self._whole_gate, stored),
            (self._live_gate, live),
            (self._recent_gate, recent),
        ):
            gate.charge(Counter([names[array] for array in reports["array"].tolist()]), time.monotonic())

    async def _commit(self, group: list[_Piece], admission: Admission, lane: _Lane) -> Outcome:
        replica = self._replica
        reports = [report for piece in group for report in piece.reports]
        draft, names = draft_reports(reports, replica.ledger.roster.kinds.names)
        draft["sender"] = [
            sender
            for piece in group
            for sender in [names.senders.add(piece.sender.name)] * len(piece.reports)
        ]
        numbered, verdicts = replica.ledger.recognise(draft, names)
        checked_id = replica.ledger.state.next_report_id
        stored, may_be_copies = numbered[:0], self._may_be_copies(group)
        if may_be_copies and (repeats := verdicts == REPEAT).any():
            recent = replica.ledger.reports
            stored = recent.by_id(max(recent.first_id, checked_id - _RECENT_REPORTS), checked_id)
            verdicts[repeats & ~among(numbered, stored[~is_reserve(stored)])] = UNSURE
        new, unsure = verdicts == NEW, np.flatnonzero(verdicts == UNSURE)
        num_settled = len(draft)
        if len(unsure) and lane is not self._live:
            await replica.archiver.flush()
            slow = lane is self._backlog
            older = await replica.archiver.read(Archive.repeated_by, numbered[unsure], slow=slow)
            new[unsure], stored = ~among(numbered[unsure], older), join([stored, older], REPORT)
            expired = (
                new
                & (verdicts == UNSURE)
                & horizon_of(replica.ledger.settings).may_have_held(draft["array_time_s"])
            )
            owners = [(piece, report) for piece in group for report in piece.reports]
            for piece, report in itertools.compress(owners, expired):
                piece.refused[report.array] = EXPIRED
            new &= ~expired
        elif len(unsure):
            owners = [(piece, report) for piece in group for report in piece.reports]
            for piece, report in (owners[row] for row in unsure):
                piece.unsure.append(report)
            num_settled -= len(unsure)
        outcome = Outcome()
        copies = self._copies(numbered[~new], names, stored) if may_be_copies and len(stored) else []
        if any(piece.ration.left for piece in group):
            owners = [(piece, report) for piece in group for report in piece.reports]
            fit = [piece.ration.take(report.array) for piece, report in itertools.compress(owners, new)]
            new[new.copy()], num_settled = fit, num_settled - fit.count(False)
        if new.any() or copies:
            record = pack_reports(draft[new], names, self._clock(), checked_id)
            record.num_absent, record.regained = admission.num_absent, admission.regained
            record.room, record.num_known, record.copies = admission.room, admission.num_known, copies
            are_old = lane is self._backlog and not self._has_recent(reports)
            record.hints = replica.ledger.changed_hints(itertools.compress(reports, new), are_old) or None
            outcome = await replica.commit(record)
        num_stored = 0 if outcome.reports is None else len(outcome.reports)
        self._metrics.reports.labels("stored").inc(num_stored)
        self._metrics.reports.labels("repeated_or_refused").inc(num_settled - num_stored)
        return outcome

    def _may_be_copies(self, group: list[_Piece]) -> bool:
        """Whether another sender can have brought any of their reports."""
        ledger = self._replica.ledger
        senders = {*ledger.roster.senders.names[:3], *(piece.sender.name for piece in group)}
        return len(senders - {""}) > 1

    def _copies(self, repeats: Table, names: Roster, stored: Table) -> list[Copy]:
        """`repeats` have the site's numbers for their arrays, and those of `names` for the rest."""
        roster, numbered = self._replica.ledger.roster, repeats.copy()
        for column, own, known in (
            ("kind", names.kinds, roster.kinds),
            ("sender", names.senders, roster.senders),
        ):
            numbers = [known.index.get(name, len(known) + each) for each, name in enumerate(own.names)]
            numbered[column] = np.array(numbers)[repeats[column]]
        is_first = not_in_reserve(numbered, stored)
        return [
            Copy(
                names.senders.names[repeats["sender"][row]],
                roster.arrays.names[repeats["array"][row]],
                first.id,
                first.owner,
                first.first_s,
                pack_rows(repeats[row : row + 1]) if first.differs else b"",
                names.kinds.names[repeats["kind"][row]] if first.differs else "",
            )
            for row, first in originals_of(numbered, stored)
            if is_first[row]
        ]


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
