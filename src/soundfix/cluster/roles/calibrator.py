"""What a node does in calibration's seats, and what it commits there.

`district/N` runs that district's calibrator. `calibrator` runs the calibrator of a site that is not cut. Once
the site has outgrown that, it runs the planner, which proposes plans, and the stitcher, which alone writes
plans and epochs. Those two are processes of their own, so no epoch waits for the planner.
"""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import NoReturn

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.roles.calibration.dealing import Dealer
from soundfix.cluster.roles.calibration.district_seat import DistrictSeat, commit_draft
from soundfix.cluster.roles.calibration.shared_processes import SharedProcesses
from soundfix.cluster.roles.calibration.supervisor import STUCK_S, HostNode, Supervisor
from soundfix.cluster.roles.messages import Calibrated, Searches, Seek, Stitch, Stitched
from soundfix.cluster.roles.worker import CALIBRATOR, DISTRICTS, StartWorker, Worker, WorkerEnded
from soundfix.cluster.serving.search_port import Searcher, SearchPort
from soundfix.cluster.serving.seats import Tenure
from soundfix.cluster.tasks import running
from soundfix.site.balancing.loads import LARGE_ARRAYS
from soundfix.store.ledger.fix_sets import TIES, Settings
from soundfix.store.ledger.machine import Outcome
from soundfix.store.ledger.settings import TEST_SOUNDS_KEY, TIES_KEY
from soundfix.store.schema.records import CALIBRATOR as SEAT
from soundfix.store.schema.records import CalibrationPart, Put, Record, SeatName, seat_kind, seat_number

PLANNER = "calibration.planner_process"
STITCHER = "calibration.stitcher_process"

_SEARCHES_A_NODE = 3  # So many at once leave one of the advised four cores to the node itself.


@dataclass(slots=True)
class _Proposal:
    """The planner's next plan, on its way to the stitcher."""

    block: bytes | None = None
    made: asyncio.Event = field(default_factory=asyncio.Event)
    answered: asyncio.Event = field(default_factory=asyncio.Event)


class CalibratorRole:
    """A child runs only while this node holds its seat."""

    def __init__(self, node: HostNode, start: StartWorker, port: SearchPort | None) -> None:
        self._node, self._start, self._state = node, start, node.replica.ledger.state
        self._port = port
        self._processes = SharedProcesses(functools.partial(start, DISTRICTS), node.prepare)
        self._calibrator = Supervisor(node, "calibrator")
        self._planner = Supervisor(node, "planner", may_yield=False)
        self._stitcher = Supervisor(node, "stitcher")
        self._supervisors = {SEAT: [self._calibrator, self._planner, self._stitcher]}
        self._district_seats: dict[SeatName, DistrictSeat] = {}
        self._districts = self._state.districts
        self._outgrown, self._news = asyncio.Event(), asyncio.Event()
        """The first is set once the site needs the planner, by its ties or by the arrays that report."""
        self._num_tied = self._num_unmapped = 0
        """The second is of a site that has never had an epoch, rounded down to whole large sites."""
        node.replica.observers.append(self._observe)

    async def run(self) -> NoReturn:
        """Keep the districts' processes, and answer other nodes' searches, until cancelled."""
        if self._port:
            self._port.searcher = self._search
        try:
            async with running(self._load_ahead()):
                await self._processes.run()
        finally:
            if self._port:
                self._port.searcher = None
            for seat in self._district_seats.values():
                seat.stop()

    def able(self, seat: SeatName) -> bool:
        """Return whether this node could work in a seat now."""
        is_yielding = any(each.is_yielding for each in self._supervisors.get(seat, ()))
        # After a power cut, the first nodes to start must not take all the others' districts.
        presence, listed = self._node.presence, self._state.placing.get(seat)
        is_others = seat != SEAT and listed and listed[0] != presence.name
        is_kept = is_others and listed and presence.peers.is_starting(listed[0], time.monotonic())
        # Nor must the last nodes that are left. The placing gives them as many as their memory holds.
        is_given = seat == SEAT or (listed or [])[:1] == [presence.name] or not presence.lacks_most_nodes()
        return ((presence.ready and is_given) or self._is_own(seat)) and not is_yielding and not is_kept

    def ready(self, seat: SeatName) -> bool:
        """Return the same, since nothing stands by."""
        return self.able(seat)

    def fault(self) -> str | None:
        """Return what an operator should know of, if anything."""
        held = (each for seat in self._node.presence.holds for each in self._supervisors.get(seat, ()))
        failing = next((f"its {each.name} keeps ending" for each in held if each.is_failing), None)
        presence, state = self._node.presence, self._state
        if failing or not (SEAT in presence.holds and state.placing and presence.lacks_most_nodes()):
            return failing
        count = sum(seat_kind(seat) == SEAT for seat in state.seats.keys() - state.placing.keys())
        return (
            f"{count} districts are not being calibrated, for want of memory: start more nodes"
            if count
            else None
        )

    def cpu_s(self) -> dict[SeatName, float]:
        """Return the CPU time that each district which is held here has had on this node."""
        return {
            seat: each.cpu_s
            for seat, each in self._district_seats.items()
            if seat in self._node.presence.holds
        }

    async def work(self, tenure: Tenure) -> NoReturn:
        """Work for one term."""
        if tenure.seat != SEAT:
            await self._district_seat(tenure.seat).work(tenure)
        proposal = _Proposal()
        async with running(self._plan(proposal)):
            while True:
                if not self._state.districts.plan:
                    await self._calibrate_until(proposal.made, tenure)
                await self._stitcher.until_done(lambda: self._stitch(tenure, proposal))

    async def _load_ahead(self) -> None:
        """Load the districts' code while a site with many ties or unmapped arrays waits for its first cut."""
        node, options, seen = self._node, self._node.prepare.districts, None
        async with contextlib.AsyncExitStack() as stack:
            while not any(self._state.districts.numbers):
                self._news.clear()
                if (ties := node.replica.ledger.setting(TIES_KEY).value) != seen:
                    seen, settings = ties, node.replica.ledger.settings
                    self._num_tied = await asyncio.to_thread(_count_tied, settings, ties)
                    if self._num_tied > options.most_uncut:
                        self._outgrown.set()
                await stack.aclose()
                if (count := max(self._num_tied, self._num_unmapped)) > options.most_uncut:
                    num_here = math.ceil(count / options.own_arrays / max(len(node.presence.nodes), 1))
                    await stack.enter_async_context(self._processes.loaded(num_here))
                await self._news.wait()

    def _is_own(self, seat: SeatName) -> bool:
        """A node whose writes are late is not ready, but its calibrators work on."""
        return seat in self._state.seats and self._state.seats[seat].origin == self._node.replica.origin

    def _district_seat(self, seat: SeatName) -> DistrictSeat:
        if seat not in self._district_seats:
            start = functools.partial(self._processes.thread, is_district=True)
            self._district_seats[seat] = new = DistrictSeat(self._node, start, seat_number(seat))
            self._supervisors[seat] = [new.supervisor]
        return self._district_seats[seat]

    async def _calibrate_until(self, end: asyncio.Event, tenure: Tenure) -> None:
        """Calibrate the uncut site. It never stops between two pieces of an epoch."""
        committing = asyncio.Lock()

        async def take(result: Calibrated) -> None:
            if result.outgrown:
                self._outgrown.set()
            async with committing:
                await tenure.commit_pieces(
                    result.block or b"",
                    lambda last, data: CalibrationPart(
                        tenure.term, tenure.sequence, result.key_frame, last, data, frames=result.frames
                    ),
                )

        async with running(self._calibrator.run_rounds(lambda: self._start(CALIBRATOR), take)):
            await end.wait()
            await committing.acquire()

    async def _plan(self, proposal: _Proposal) -> NoReturn:
        async def take(result: Calibrated) -> None:
            if result.block:
                proposal.block = result.block
                proposal.answered.clear()
                proposal.made.set()
                self._stitcher.news.set()
                await proposal.answered.wait()

        if not self._state.districts.plan:
            await self._outgrown.wait()
        await self._planner.run_rounds(self._start_planner, take)

    @contextlib.asynccontextmanager
    async def _start_planner(self) -> AsyncIterator[Worker]:
        async with self._start(PLANNER) as planner:
            yield Dealer(planner, self._searchers)

    def _searchers(self) -> list[Searcher]:
        """Return a few for each node that can calibrate, with every node's first before any node's second."""
        presence, searchers = self._node.presence, list[Searcher]([self._search])
        for beat in presence.peers.beats(time.monotonic()):
            if self._port and SEAT in beat.able and beat.node != presence.name:
                searchers.append(functools.partial(self._port.ask, beat.node))
        return searchers * _SEARCHES_A_NODE

    async def _search(self, search: bytes) -> bytes | None:
        node = self._node
        with contextlib.suppress(Unavailable, WorkerEnded):
            await node.replica.barrier()
            await node.replica.archiver.flush()
            async with self._processes.thread(is_district=False) as worker:
                worker.send(Seek(node.prepare.archive, node.census.withdrawals, search))
                answer = await worker.receive(STUCK_S)
            assert isinstance(answer, Searches)
            return answer.blocks[0]
        return None

    async def _stitch(self, tenure: Tenure, proposal: _Proposal) -> None:
        """Return only if the first plan is refused, so that the site stays uncut."""
        node, supervisor = self._node, self._stitcher
        async with self._start(STITCHER) as worker:
            await node.replica.archiver.flush()
            worker.send(node.prepare)
            while True:
                await node.until_turn()
                supervisor.news.clear()
                await node.replica.archiver.flush()
                worker.send(Stitch(node.presence.now_s(), proposal.block))
                result = await worker.receive(STUCK_S)
                assert isinstance(result, Stitched)
                supervisor.note_answer()
                await commit_draft(tenure, result.block or b"")
                if result.has_answered:
                    proposal.block = None
                    proposal.made.clear()
                    proposal.answered.set()
                    if not self._state.districts.plan:
                        return
                await supervisor.pause(result.pause_s)

    def _observe(self, record: Record, _: Outcome) -> None:
        before, self._districts = self._districts, self._state.districts
        if self._districts is not before:
            self._stitcher.news.set()
        num_arrays = 0 if self._state.stored_epoch else len(self._node.replica.ledger.roster.arrays)
        if (num_unmapped := num_arrays - num_arrays % LARGE_ARRAYS) != self._num_unmapped:
            self._num_unmapped = num_unmapped
            self._news.set()
        are_fixes = isinstance(record, Put) and record.key in (TIES_KEY, TEST_SOUNDS_KEY)
        if are_fixes or self._districts.plan != before.plan:
            self._news.set()
            for supervisors in self._supervisors.values():
                for each in supervisors:
                    each.news.set()


def _count_tied(settings: Settings, ties: bytes | None) -> int:
    return len({tie.array for tie in TIES.rows(settings, TIES.pieces(ties))})
