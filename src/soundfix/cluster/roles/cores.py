"""A node's cores: one process for each part that it holds or stands by for.

A node claims a part only if it has a process for it. So on a site with a placing, it keeps one more running,
its *spare*, which becomes the core of the next part that the node is given or has to take.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field

from soundfix.cluster.roles.core import Core, StandbyFailed, Surroundings
from soundfix.cluster.roles.worker import CORE, Crashes, StartWorker, Worker, WorkerEnded
from soundfix.cluster.serving.seats import SeatLost, Tenure
from soundfix.cluster.tasks import running
from soundfix.site.balancing.loads import LARGE_ARRAYS
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.ledger.machine import Outcome
from soundfix.store.schema.records import (
    LEADER,
    PARTS_PLAN_KEY,
    Beat,
    Feed,
    PartsPlan,
    Placing,
    Put,
    Record,
    SeatName,
    seat_kind,
)

# Longer than a restart takes.
_MISSING_S = 20.0
# A core that is no longer wanted stands by until those that are wanted are ready, but no longer than this.
_LINGER_S = 20.0
_ENDING_S = 0.25  # If a term's duties take longer than this to end, another node must not wait for them.
# After so many recent crashes the process itself may be spoilt, so a standby that fails gets a new one.
_CRASHES_TO_REPLACE = 3
# No part has so many arrays. A site that does is cut within this long of its start, by so many plans.
_SURELY_CUT_ARRAYS, _FIRST_CUT_S, _PLANS_A_CUT = 40_000, 60.0, 2

_logger = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class _Process:
    """It has a `worker` once it has loaded its code, and is *idle* from then until it has a `core`."""

    task: asyncio.Task[None] = field(init=False)
    worker: Worker | None = None
    core: asyncio.Future[Core] = field(default_factory=asyncio.Future)


class CoreRole:
    """The role of the parts' seats."""

    def __init__(self, node: Surroundings, start: StartWorker) -> None:
        self.has_run = False
        """Whether a core has started on this node, or a spare where it needs none, with its code compiled."""
        self.leader_work: list[Callable[[Tenure], Coroutine[None, None, None]]] = []
        """The site's duties, which run during each term as leader. One that fails ends the term."""
        self.cores: dict[SeatName, Core] = {}
        self._node, self._presence, self._state = node, node.presence, node.replica.ledger.state
        self._start = start
        self._failure: asyncio.Future[None] | None = None
        """While the role runs: what a process's task has raised."""
        self._tasks: set[asyncio.Task[None]] = set()
        self._busy: dict[SeatName, _Process] = {}
        self._free: list[_Process] = []
        """Those that are idle, or are starting."""
        self._crashes = defaultdict[SeatName | None, Crashes](Crashes)
        self._wanted_s: dict[SeatName, float] = {}
        """When each core was last wanted."""
        self._ended_s: dict[SeatName, float] = {}
        """When a core stopped leading, for as long as the other duties of its term have not ended."""
        self._began_s = time.monotonic()
        self._worked_s = time.monotonic()
        """When all those that were wanted last ran."""
        self._stored_epoch, self._exclude = self._state.stored_epoch, node.exclusions()
        node.metrics.gauge("core_parts", "Parts that the site is cut into", self._num_parts)
        node.metrics.gauge(
            "core_parts_held",
            "Parts that this node locates, as their holder or a hot standby",
            lambda: sum(not core.pulse.is_cold for core in self.cores.values()),
        )
        node.metrics.gauges(
            "core_lag_seconds",
            "How far each of this node's cores is behind the log",
            lambda: {(seat,): core.lag_s for seat, core in self.cores.items()},
            "seat",
        )
        node.census.on_change.append(self._send_exclusions)
        node.replica.observers.append(self._observe)
        node.replica.cadence.tellers.append(self._offer_news)
        node.replica.archiver.on_stored.append(self._note_stored)

    def able(self, seat: SeatName) -> bool:
        """As for a `Role`."""
        is_stuck = time.monotonic() - self._ended_s.get(seat, math.inf) > _ENDING_S
        if is_stuck or self._node.replica.archiver.failure:
            return False
        if (core := self.cores.get(seat)) is None:
            return bool(self._idle())
        return core.works or (
            core.is_starting and (seat in self._presence.holds or seat in self._state.placing)
        )

    def ready(self, seat: SeatName) -> bool:
        """As for a `Role`."""
        return seat in self.cores and self.cores[seat].is_ready

    def expect(self, seat: SeatName) -> None:
        """Say that a seat's holder has fallen silent."""
        if core := self.cores.get(seat):
            core.expect_to_lead()

    async def work(self, tenure: Tenure) -> None:
        """As for a `Role`."""
        self._arrange()
        if (core := self.cores.get(tenure.seat)) is None:
            raise SeatLost("its core ended")
        try:
            async with running(*(work(tenure) for work in self.leader_work if tenure.seat == LEADER)):
                try:
                    await core.lead(tenure)
                finally:
                    self._ended_s[tenure.seat] = time.monotonic()
        finally:
            self._ended_s.pop(tenure.seat, None)

    def fault(self) -> str | None:
        """Return what an operator should know of, if anything."""
        if self.has_run and time.monotonic() - self._worked_s > _MISSING_S and not self._all_run():
            return "its core is not running"
        is_crashing = any(core.holds_backfill for core in self.cores.values())
        return "its core keeps crashing, so it locates no late reports" if is_crashing else None

    def lag(self) -> int:
        """Return how many of the site's reports the slowest core has still to read, or to pass over."""
        return max((self._state.next_report_id - core.read_id for core in self.cores.values()), default=0)

    def site_lag(self) -> int:
        """Return the `lag` for which to refuse reports. One of several parts must not hold the others up."""
        return self.lag() if LEADER in self.cores and self.cores[LEADER].reads_all else 0

    def held_lag_s(self) -> float:
        """Return how far behind the slowest core is, of the parts that this node holds."""
        holds = self._node.presence.holds
        return max((core.lag_s for seat, core in self.cores.items() if seat in holds), default=0.0)

    def cpu_s(self) -> dict[SeatName, float]:
        """Return the CPU time that each core has taken so far."""
        return {seat: core.pulse.cpu_s for seat, core in self.cores.items()}

    async def run(self) -> None:
        """Keep the cores running until cancelled."""
        self._failure = asyncio.Future()
        try:
            self._arrange()
            await self._failure
        finally:
            self._failure = None
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def _idle(self) -> list[_Process]:
        return [process for process in self._free if process.worker]

    def _num_parts(self) -> int:
        return sum(seat_kind(seat) == LEADER for seat in self._state.seats)

    def _wanted(self) -> list[SeatName]:
        """Return the seats that need a core here, the most urgent first."""
        state, name = self._state, self._presence.name
        held = [seat for seat in self._presence.holds if seat_kind(seat) == LEADER and seat in state.seats]
        listed = sorted(state.seats_of(name, LEADER), key=lambda seat: state.placing[seat].index(name))
        listed += [] if state.placing.get(LEADER) else [LEADER]
        return list(dict.fromkeys([*held, *(seat for seat in listed if not self._is_about_to_be_cut(seat))]))

    def _is_about_to_be_cut(self, seat: SeatName) -> bool:
        """Return whether a part is still all of a large site, as when that starts from a map alone.

        Its core takes seconds and gigabytes to begin, and would hold up the plan that replaces it.
        """
        ledger, is_early = self._node.replica.ledger, time.monotonic() < self._began_s + _FIRST_CUT_S
        is_uncut = seat == LEADER and ledger.setting(PARTS_PLAN_KEY).version < _PLANS_A_CUT
        return (
            is_early and is_uncut and len(ledger.roster.arrays) > _SURELY_CUT_ARRAYS and self._keeps_spare()
        )

    def _keeps_spare(self) -> bool:
        is_large = len(self._node.replica.ledger.roster.arrays) > LARGE_ARRAYS
        return LEADER in self._state.placing or (is_large and len(self._presence.nodes) > 1)

    def _all_run(self) -> bool:
        return all(seat in self.cores and self.cores[seat].works for seat in self._wanted())

    def _arrange(self) -> None:
        """Begin the cores that are wanted, end those that are not, and start the processes that lack."""
        if self._failure is None:
            return
        wanted, now_s = self._wanted(), time.monotonic()
        self._wanted_s = {seat: self._wanted_s[seat] for seat in self.cores} | dict.fromkeys(wanted, now_s)
        num_lacking = int(not self.cores)
        if self._presence.current:
            for seat in [seat for seat in self.cores if seat not in wanted and self._is_relieved(seat)]:
                self._release(seat).task.cancel()
            for seat in wanted:
                if seat not in self.cores and (idle := self._idle()) and self._may_begin(seat):
                    self._begin(seat, idle[0])
            num_lacking = len(set(wanted).difference(self.cores)) + self._keeps_spare()
            while len(self._free) > num_lacking:
                self._free.pop().task.cancel()
            self.has_run |= bool(self._idle())
            # Processes that load side by side slow each other, so those that a part waits for go first.
            num_lacking = (
                sum(seat not in self.cores and self._is_awaited(seat) for seat in wanted) or num_lacking
            )
        if self._all_run():
            self._worked_s = now_s
        while len(self._free) < num_lacking:
            self._free.append(process := _Process())
            process.task = asyncio.create_task(self._keep_process(process))
            self._tasks.add(process.task)
            process.task.add_done_callback(self._note_ending)

    def _may_begin(self, seat: SeatName) -> bool:
        """A new core first reads seconds of the past. So standbys begin one by one, and after the holders."""
        return self._is_awaited(seat) or not any(core.is_catching_up for core in self.cores.values())

    def _is_awaited(self, seat: SeatName) -> bool:
        is_first = self._state.placing.get(seat, [])[:1] == [self._presence.name]
        return seat in self._presence.holds or (is_first and self._node.is_unheld(seat))

    def _note_ending(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if (
            not task.cancelled()
            and (error := task.exception())
            and self._failure
            and not self._failure.done()
        ):
            self._failure.set_exception(error)

    def _begin(self, seat: SeatName, process: _Process) -> None:
        assert process.worker
        self._free.remove(process)
        core = Core(seat, self._node, process.worker, len(self._crashes[seat]))
        self.cores[seat], self._busy[seat] = core, process
        process.core.set_result(core)

    def _release(self, seat: SeatName) -> _Process:
        self.cores.pop(seat).close()
        return self._busy.pop(seat)

    def _is_relieved(self, seat: SeatName) -> bool:
        now_s = time.monotonic()
        beats = self._presence.peers.beats(now_s)
        ready = {beat.node for beat in beats if seat in beat.ready or seat in beat.holds}
        is_over = seat not in self._state.seats or now_s - self._wanted_s[seat] > _LINGER_S
        # A node with no process that has loaded its code would say that it can hold no part.
        is_last = len(self.cores) == 1 and not self._idle()
        return is_over or (ready.issuperset(self._state.placing.get(seat, ())) and not is_last)

    async def _keep_process(self, process: _Process) -> None:
        while True:
            seat = None
            try:
                async with self._start(CORE) as worker:
                    await worker.receive(None)
                    process.worker = worker
                    self._arrange()
                    seat = (core := await process.core).seat
                    await self._attend(process, core)
            except WorkerEnded as ended:
                _logger.error("the core ended, and will be restarted: %s", ended)
                self._node.metrics.note_ending("core", crashed=ended.crashed)
                await self._crashes[seat].back_off(ended)

    async def _attend(self, process: _Process, core: Core) -> None:
        try:
            while True:
                try:
                    await core.take_message()
                    self.has_run = True
                except StandbyFailed:
                    core = self._begin_again(process, core)
        except WorkerEnded:
            process.worker, process.core = None, asyncio.Future()
            self._free.append(self._release(core.seat))
            raise

    def _begin_again(self, process: _Process, core: Core) -> Core:
        """Give a standby that has failed a new core in the same process, or raise `WorkerEnded`."""
        if len(crashes := self._crashes[core.seat]) >= _CRASHES_TO_REPLACE:
            raise WorkerEnded("it keeps failing", crashed=True)
        assert process.worker
        crashes.add()
        self._node.metrics.crashes["core"] = time.time()
        core.close()
        self.cores[core.seat] = Core(core.seat, self._node, process.worker, len(crashes), masks=True)
        return self.cores[core.seat]

    def _observe(self, record: Record, outcome: Outcome) -> None:
        if isinstance(record, Feed):
            if core := self.cores.get(record.seat):
                core.hear(record, outcome)
        elif isinstance(record, Beat):
            if record.origin == self._node.replica.origin:
                self._arrange()
                self._send_status()
        elif isinstance(record, Put) and record.key == TIES.key:
            for core in self.cores.values():
                core.send_ties()
        elif isinstance(record, (PartsPlan, Placing)):
            self._arrange()
            for core in self.cores.values():
                core.send_plan()
        elif self._state.stored_epoch != self._stored_epoch:
            self._stored_epoch = self._state.stored_epoch
            self._node.replica.archiver.hurry()

    def _offer_news(self) -> None:
        for core in self.cores.values():
            core.offer_news()

    def _note_stored(self) -> None:
        self._send_status()
        self._node.tail.note_archived(self._node.replica.archiver.stored.next_report_id)

    def _send_status(self) -> None:
        for core in self.cores.values():
            core.send_status()

    def _send_exclusions(self) -> None:
        exclude, earlier = self._node.exclusions(), self._exclude
        self._exclude = exclude
        if exclude != earlier:
            self._node.replica.rest.wake()  # The calibrator must learn of it too.
        for core in self.cores.values():
            core.send_exclusions(exclude)
