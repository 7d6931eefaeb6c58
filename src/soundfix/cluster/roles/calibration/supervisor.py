"""The node's side of one calibrator, or of the planner: asks for its rounds, and restarts it."""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NoReturn, TypeVar

from msgspec.structs import replace

from soundfix.calibrate.pace import AWAKE_S
from soundfix.cluster.roles.calibration.precedence import Precedence
from soundfix.cluster.roles.forgetting import changes_with
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Exclude, Prepare
from soundfix.cluster.roles.worker import Crashes, Worker, WorkerEnded
from soundfix.cluster.serving.archiver import WRITE_EVERY_S
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import SeatLost
from soundfix.districts.recovery import Recovery
from soundfix.store.ledger.settings import TEST_SOUNDS_KEY, TIES_KEY
from soundfix.store.schema.records import CALIBRATOR

STUCK_S = 1800.0
"""Far longer than any round, with compiling."""
# After this many endings with no round between them the cause may be this machine, so another gets a turn.
_ENDINGS_TO_YIELD = 4
# The node stays away for the first of these, and twice as long each time that it comes back and fails again.
_YIELD_S = 15.0
_MOST_DOUBLINGS = 5
# Arrays may come back one by one. After a restart for some, the next waits this long, and then twice as long.
_FIRST_RETURN_WAIT_S = 15.0
# The longest wait for another sender's copy of a withdrawn report.
_COPY_WAIT_S = 60.0
# Each round makes the node write its archive. A sound or a new tie ends this wait.
_RESTING_ROUND_S = 30.0

Start = Callable[[], contextlib.AbstractAsyncContextManager[Worker]]
Take = Callable[[Calibrated], Awaitable[None]]
_Result = TypeVar("_Result")

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class HostNode:
    """What calibration needs of its node."""

    replica: Replica
    presence: Presence
    census: Census
    metrics: Metrics
    prepare: Prepare
    """What every child is first told, but for what its supervisor fills in."""
    precedence: Precedence = field(default_factory=lambda: Precedence(len(os.sched_getaffinity(0))))

    async def until_turn(self) -> None:
        """A cut site's many children have the archive written at the same instants, to add no writes."""
        if self.replica.ledger.state.districts.plan:
            await asyncio.sleep(-time.monotonic() % WRITE_EVERY_S)


class Supervisor:
    """It outlives the terms of its seat, and so remembers how its child has fared on this node."""

    def __init__(self, node: HostNode, name: str, may_yield: bool = True) -> None:
        """`name` is the child's, in messages. Unless it `may_yield`, its endings never cost the seat."""
        self.name = name
        self.news = asyncio.Event()
        """Set this to end the pause between two rounds."""
        self._node, self._may_yield = node, may_yield
        self._crashes = Crashes()
        self._num_endings, self._recovery = 0, Recovery()
        self._away_until_s = -math.inf

    @property
    def is_failing(self) -> bool:
        """Whether its child keeps ending."""
        return self._num_endings >= _ENDINGS_TO_YIELD

    @property
    def is_yielding(self) -> bool:
        """Whether the seat is being left to other nodes."""
        return time.monotonic() <= self._away_until_s

    def note_answer(self) -> None:
        """Say that the child has worked."""
        self._num_endings = 0

    async def until_done(self, run: Callable[[], Awaitable[_Result]]) -> _Result:
        """Call `run` again whenever its child ends, or raise `SeatLost`."""
        while True:
            try:
                return await run()
            except WorkerEnded as ended:
                _logger.error("the %s ended, and will be restarted: %s", self.name, ended)
                self._node.metrics.note_ending(self.name.split()[0], crashed=ended.crashed)
                self._num_endings += 1
                if ended.crashed:
                    self._recovery.note_crash()
                await self._crashes.back_off(ended)
                now_s, peers = time.monotonic(), self._node.presence.peers
                if self._may_yield and self.is_failing and peers.other_is_able(CALIBRATOR, now_s):
                    doublings = min(self._num_endings - _ENDINGS_TO_YIELD, _MOST_DOUBLINGS)
                    self._away_until_s = now_s + _YIELD_S * 2**doublings
                    raise SeatLost(f"its {self.name} keeps ending") from ended

    async def pause(self, pause_s: float | None) -> None:
        """Wait for this long, or for news."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(pause_s):
                await self.news.wait()

    async def run_rounds(self, start: Start, take: Take, district: int = 0) -> NoReturn:
        """Give each round's result to `take`, which must commit any block."""
        node, resumes, return_wait_s = self._node, True, 0.0

        async def run_child() -> Calibrated:
            nonlocal resumes
            async with start() as worker:
                await node.replica.archiver.flush()
                (recovery := self._recovery).begin(len(self._crashes))
                prepare = replace(
                    node.prepare,
                    reread=recovery.rereads,
                    exclude=self._exclude(),
                    resumes=resumes and not recovery.afresh,
                    district=district,
                    afresh=recovery.afresh,
                )
                worker.send(prepare)
                resumes = True
                return await self._until_spent(worker, take, prepare, return_wait_s)

        while True:
            last = await self.until_done(run_child)
            resumes = not (last.crowded or last.lacking)
            return_wait_s = max(2 * return_wait_s, _FIRST_RETURN_WAIT_S) if last.lacking else 0.0

    async def _until_spent(
        self, worker: Worker, take: Take, prepare: Prepare, return_wait_s: float
    ) -> Calibrated:
        """Return the last result once another calibrator must start: one cannot unlearn, or read back."""
        names, begun_s, rest = (
            changes_with(prepare.exclude.withdrawals),
            time.monotonic(),
            self._node.replica.rest,
        )
        while True:
            round_began_s = time.monotonic()
            await take(result := await self._run_round(worker, prepare.district))
            if result.pause_s:
                self._recovery.note_round()
            if result.crowded or (result.lacking and time.monotonic() >= begun_s + return_wait_s):
                return result
            await self.pause(result.pause_s)
            # A sound is learned from only once its last reports have come.
            if result.pause_s and rest.woken_s < round_began_s - AWAKE_S:
                await rest.sleep(0.0, _RESTING_ROUND_S)
            # A district judges for itself whether a withdrawal concerns it.
            if not prepare.district and changes_with(self._node.census.withdrawals) != names:
                return result

    async def _run_round(self, worker: Worker, district: int) -> Calibrated:
        node = self._node
        await node.until_turn()
        now_s, uptime_s = node.presence.now_s(), time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        self.news.clear()
        # These are read before the flush, so that the archive has all the blocks that they name.
        ties, test_sounds = (node.replica.ledger.setting(key).value for key in (TIES_KEY, TEST_SOUNDS_KEY))
        await node.replica.archiver.flush()
        with node.metrics.calibration.time():
            since_s = node.census.awaited_since_s(_COPY_WAIT_S)
            gives_way = bool(district) and node.precedence.begin(district, time.monotonic())
            worker.send(Calibrate(now_s, ties, self._exclude(), since_s, test_sounds, uptime_s, gives_way))
            result = await worker.receive(STUCK_S)
        assert isinstance(result, Calibrated)
        if district:
            node.precedence.end(district, time.monotonic(), result.cpu_s, result.mapped_share)
        self.note_answer()
        return result

    def _exclude(self) -> Exclude:
        return Exclude.of(self._node.census.withdrawals, self._node.census.absent())
