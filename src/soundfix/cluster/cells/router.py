"""Takes each report from the node that received it to its home cell.

Each cell has a lane. A request that finds it quiet goes at once. A busy lane keeps a gap between its calls,
which the requests of that time share, for a call costs as much as a hundred reports. No call waits for
another, so a cell that is slow or lost holds up only its own reports.
"""

import asyncio
import contextlib
import functools
import itertools
import math
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec

from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.directory import HELD, Directory
from soundfix.cluster.errors import Conflict, Overloaded, Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call
from soundfix.cluster.serving.intake import MAX_REQUEST_REPORTS, NOT_ITS_ARRAY
from soundfix.model.errors import InputError
from soundfix.model.report import MAX_ARRAYS, Report
from soundfix.store.cells import ROOT
from soundfix.store.records import LEADER
from soundfix.store.senders import Sender

# More reports than this for one cell may be a backlog. They get a call of their own, which none waits for.
_LIVE_REPORTS = 100
_CALL_REPORTS = 1000  # the most that an intake takes as live
_MOST_WAITING = 20_000  # reports, for one cell
# A busy lane's gap is this long for each cell of the site, so that a node's calls get larger as the site
# grows and not more frequent, until the wait would use up too much of a line's.
_GAP_S_PER_CELL, _LEAST_GAP_S, _MOST_GAP_S = 0.006, 0.07, 0.08
_BURST_CALLS = 4  # a quiet lane makes this many with no gap, which covers one sound's requests
# A handover takes three commits. One that takes this long has lost its planner or its giver.
_HANDOVER_S = 2.0

Refused = dict[str, str]
"""The cause, by array."""
Submit = Callable[[Sequence[Report], Sender], Awaitable[dict[int, str]]]


class Verdict(msgspec.Struct, array_like=True, gc=False):
    """What became of one sender's reports. After a failure some may be stored even so."""

    refused: Refused
    failure: tuple[Literal["overloaded", "misrouted"], str] | None = None


class StoreReports(Call[tuple[str, list[Verdict]]]):
    """To their home: some senders' reports. The reply names the cell's leader."""

    # A cell that is slow from overload must not be sent everything three times.
    patience_s = 0.4
    directory: int
    reports: list[tuple[str, list[Report]]]


class StoreBacklog(Call[tuple[str, list[Verdict]]]):
    """The same for many reports, which may have to wait their turn."""

    patience_s, timeout_s = 2.0, 10.0
    directory: int
    reports: list[tuple[str, list[Report]]]


def take_routed_reports(service: Service) -> None:
    """Have a cell store the reports that routers bring."""
    ledger = service.replica.ledger

    async def store_one(name: str, reports: list[Report], directory: int) -> Verdict:
        # Refused here, they do not void a record that they would have shared with others.
        if directory < ledger.state.seal:
            return Verdict({}, ("misrouted", "the reports were routed by an old directory"))
        try:
            # The router has checked the token's arrays, and a name that has a cell is in no quota.
            refused = await service.submit(reports, Sender(name, None, MAX_ARRAYS, directory))
        except (Overloaded, Conflict) as error:
            return Verdict({}, ("overloaded" if isinstance(error, Overloaded) else "misrouted", str(error)))
        return Verdict({reports[index].array: cause for index, cause in refused.items()})

    async def store(request: StoreReports | StoreBacklog) -> tuple[str, list[Verdict]]:
        stores = [store_one(name, reports, request.directory) for name, reports in request.reports]
        verdicts = [await stores[0]] if len(stores) == 1 else await asyncio.gather(*stores)
        return ledger.state.seats[LEADER].node, verdicts

    service.calls.add(StoreReports, store)
    service.calls.add(StoreBacklog, store)


@dataclass(slots=True)
class _Piece:
    """One request's reports for one cell."""

    sender: str
    directory: int
    reports: list[Report]
    done: asyncio.Future[Refused]
    alone: bool = False


class _Lane:
    def __init__(self, cell: int, cells: CellClient) -> None:
        self._cell, self._cells = cell, cells
        self._waiting: deque[_Piece] = deque()
        self._num_reports = 0
        """Those that wait, and those in calls."""
        self._calls: set[asyncio.Task[None]] = set()
        self._rested_s = -math.inf
        """When the lane will have served the gaps of all its calls so far."""

    def put(self, piece: _Piece) -> None:
        if self._num_reports + len(piece.reports) > _MOST_WAITING:
            piece.done.set_exception(Unavailable(f"cell {self._cell} does not keep up with its reports"))
            return
        self._num_reports += len(piece.reports)
        if piece.alone:
            self._start([piece])
            return
        self._waiting.append(piece)
        if len(self._waiting) == 1:
            loop = asyncio.get_running_loop()
            gap_s = min(max(_GAP_S_PER_CELL * len(self._cells.specs), _LEAST_GAP_S), _MOST_GAP_S)
            self._rested_s = max(self._rested_s, loop.time()) + gap_s
            loop.call_later(max(self._rested_s - _BURST_CALLS * gap_s - loop.time(), 0.0), self._send_waiting)

    def _send_waiting(self) -> None:
        while self._waiting:
            group, room = [], _CALL_REPORTS
            # One call has one version of the directory, so that the old fail no others.
            directory = self._waiting[0].directory
            while self._waiting and room >= _LIVE_REPORTS and self._waiting[0].directory == directory:
                group.append(self._waiting.popleft())
                room -= len(group[-1].reports)
            self._start(group)

    def _start(self, group: list[_Piece]) -> None:
        self._calls.add(call := asyncio.create_task(self._call(group)))
        call.add_done_callback(self._calls.discard)

    async def _call(self, group: list[_Piece]) -> None:
        by_sender: defaultdict[str, list[_Piece]] = defaultdict(list)
        for piece in group:
            by_sender[piece.sender].append(piece)
        reports = [(name, [r for piece in each for r in piece.reports]) for name, each in by_sender.items()]
        kind = StoreBacklog if len(group[0].reports) > _LIVE_REPORTS else StoreReports
        try:
            leader, verdicts = await self._cells.ask(self._cell, kind(group[0].directory, reports))
        except Exception as error:
            for piece in group:
                if not piece.done.done():
                    piece.done.set_exception(error)
            return
        finally:
            self._num_reports -= sum(len(piece.reports) for piece in group)
        self._cells.prefer(self._cell, leader)
        for pieces, verdict in zip(by_sender.values(), verdicts, strict=True):
            for piece in pieces:
                if not piece.done.done():
                    self._settle(piece, verdict, shared=len(pieces) > 1)

    def _settle(self, piece: _Piece, verdict: Verdict, shared: bool) -> None:
        match verdict.failure:
            case None:
                piece.done.set_result(verdict.refused)
            case ("misrouted", cause):
                piece.done.set_exception(Conflict(cause))
            case _ if shared:
                # The array that floods may be another request's.
                piece.alone = True
                self.put(piece)
            case (_, cause):
                piece.done.set_exception(Overloaded(cause))


class Router:
    """One node's. It needs no majority of the root for other cells' reports, since their seals check it."""

    def __init__(self, directory: Directory, cells: CellClient, submit_to_root: Submit) -> None:
        self._directory, self._submit_to_root = directory, submit_to_root
        self._lane = functools.cache(lambda cell: _Lane(cell, cells))
        self._num_changes = 0
        self._changed = asyncio.Event()

    def note_change(self) -> None:
        """Call whenever the directory has changed."""
        self._num_changes += 1
        self._changed.set()
        self._changed.clear()

    async def submit(self, reports: Sequence[Report], sender: Sender) -> dict[int, str]:
        """Do as `Service.submit`. If one cell fails, the others' reports are stored before that is raised."""
        if not self._directory.version:
            with contextlib.suppress(Conflict):
                return await self._submit_to_root(reports, sender)
        if len(reports) > MAX_REQUEST_REPORTS:
            raise InputError(f"a request may hold at most {MAX_REQUEST_REPORTS} reports")
        others = () if sender.arrays is None else {report.array for report in reports} - sender.arrays
        refused = dict.fromkeys(others, NOT_ITS_ARRAY)
        own = [report for report in reports if report.array not in refused] if refused else reports
        refused |= await self._store(own, sender)
        if not refused:
            return {}
        return {index: refused[each.array] for index, each in enumerate(reports) if each.array in refused}

    async def _store(self, reports: Sequence[Report], sender: Sender) -> Refused:
        refused: Refused = {}
        failure: Exception | None = None
        deadline_s = asyncio.get_running_loop().time() + _HANDOVER_S
        while reports:
            num_changes, routed = self._num_changes, self._directory.route(reports)
            again = [routed.pop(HELD, [])]
            sent = [(each, self._send(cell, each, sender)) for cell, each in routed.items()]
            try:
                for each, done in sent:
                    try:
                        refused |= await done
                    except Conflict:
                        again.append(each)
                    except (Unavailable, Overloaded) as error:
                        failure = failure or error
            finally:
                for _, done in sent:
                    if not done.cancel() and not done.cancelled():
                        done.exception()  # or asyncio would log it
            reports = list(itertools.chain.from_iterable(again))
            if reports:
                await self._until_changed(num_changes, deadline_s)
        if failure:
            raise failure
        return refused

    async def _until_changed(self, num_changes: int, deadline_s: float) -> None:
        """Wait for a newer directory, or a little while: a record is also void for the others in it."""
        now_s = asyncio.get_running_loop().time()
        if now_s > deadline_s:
            raise Unavailable("some of these arrays are moving to another cell")
        if num_changes == self._num_changes:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._changed.wait(), _HANDOVER_S / 10)

    def _send(self, cell: int, reports: list[Report], sender: Sender) -> asyncio.Future[Refused]:
        version = self._directory.version
        if cell == ROOT:
            return asyncio.create_task(self._store_in_root(reports, sender._replace(directory=version)))
        done = asyncio.get_running_loop().create_future()
        self._lane(cell).put(_Piece(sender.name, version, reports, done, alone=len(reports) > _LIVE_REPORTS))
        return done

    async def _store_in_root(self, reports: list[Report], sender: Sender) -> Refused:
        refused = await self._submit_to_root(reports, sender)
        return {reports[index].array: cause for index, cause in refused.items()}
