"""The node's side of the calibrator: runs its process during a term, and commits what it finds."""

import asyncio
import contextlib
import logging
import math
import time
from typing import NoReturn

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Exclude, Prepare
from soundfix.cluster.roles.worker import CALIBRATOR, Crashes, StartWorker, Worker, WorkerEnded
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import SeatLost, Tenure
from soundfix.site.feed.withdrawals import Withdrawn, names_of
from soundfix.store.ledger import Outcome
from soundfix.store.records import CALIBRATOR as SEAT
from soundfix.store.records import CalibrationPart, Put, Record, SeatName
from soundfix.store.settings import TEST_SOUNDS_KEY, TIES_KEY

# Far longer than a cold start of the largest site, with compiling.
_STUCK_S = 1800.0
# After this many crashes in a row the cause is taken to be a stored report.
_CRASHES_TO_SKIP = 2
# After this many endings with no round between them the cause may be this machine, so another gets a turn.
_ENDINGS_TO_YIELD = 4
_YIELD_S = 15.0
# Arrays may come back one by one. After a restart for some, the next waits this long, and then twice as long.
_FIRST_RETURN_WAIT_S = 15.0
# The longest wait for another sender's copy of a withdrawn report.
_COPY_WAIT_S = 60.0
# Each round makes the node write its archive. A sound or a new tie ends this wait.
_RESTING_ROUND_S = 30.0

_logger = logging.getLogger(__name__)


class CalibratorRole:
    """There is a process only while this node holds the seat."""

    def __init__(
        self,
        replica: Replica,
        presence: Presence,
        census: Census,
        metrics: Metrics,
        start: StartWorker,
        options: CalibratorOptions,
        processes: int | None,
    ) -> None:
        self._replica = replica
        self._presence = presence
        self._census = census
        self._metrics = metrics
        self._start = start
        self._options = options
        self._processes = processes
        self._crashes = Crashes()
        self._num_endings = 0
        self._yielded_s = -math.inf
        self._fixes_changed = asyncio.Event()
        replica.observers.append(self._observe)

    def able(self, _: SeatName) -> bool:
        """Return whether this node could calibrate now."""
        return self._presence.ready and time.monotonic() - self._yielded_s > _YIELD_S

    def ready(self, seat: SeatName) -> bool:
        """Return the same, since nothing stands by."""
        return self.able(seat)

    def fault(self) -> str | None:
        """Return what an operator should know of, if anything."""
        is_failing = SEAT in self._presence.holds and self._num_endings >= _ENDINGS_TO_YIELD
        return "its calibrator keeps ending" if is_failing else None

    async def work(self, tenure: Tenure) -> NoReturn:
        """Calibrate for one term."""
        resumes, return_wait_s = True, 0.0
        while True:
            try:
                async with self._start(CALIBRATOR) as worker:
                    await self._replica.archiver.flush()
                    reread = len(self._crashes) < _CRASHES_TO_SKIP
                    path, census = str(self._replica.archiver.path), self._census
                    exclude = Exclude.of(census.withdrawals, census.absent())
                    worker.send(Prepare(path, self._options, self._processes, reread, exclude, resumes))
                    resumes = True
                    last = await self._run_rounds(worker, tenure, exclude, return_wait_s)
                    resumes = not (last.crowded or last.lacking)
                    return_wait_s = max(2 * return_wait_s, _FIRST_RETURN_WAIT_S) if last.lacking else 0.0
            except WorkerEnded as ended:
                _logger.error("the calibrator ended, and will be restarted: %s", ended)
                self._metrics.restarts.labels("calibrator").inc()
                self._num_endings += 1
                await self._crashes.back_off(ended)
                can_yield = self._presence.peers.other_is_able(SEAT, time.monotonic())
                if can_yield and self._num_endings >= _ENDINGS_TO_YIELD:
                    self._yielded_s = time.monotonic()
                    raise SeatLost("its calibrator keeps ending") from ended

    async def _run_rounds(
        self, worker: Worker, tenure: Tenure, exclude: Exclude, return_wait_s: float
    ) -> Calibrated:
        """Return the last result once another calibrator must start: one cannot unlearn, or read back."""
        names, begun_s = _changes_with(exclude.withdrawals), time.monotonic()
        while True:
            round_began_s = time.monotonic()
            result = await self._run_round(worker, tenure)
            if result.crowded or (result.lacking and time.monotonic() >= begun_s + return_wait_s):
                return result
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(result.pause_s):
                    await self._fixes_changed.wait()
            if result.pause_s and self._replica.rest.woken_s < round_began_s:
                await self._replica.rest.sleep(0.0, _RESTING_ROUND_S)
            if _changes_with(self._census.withdrawals) != names:
                return result

    async def _run_round(self, worker: Worker, tenure: Tenure) -> Calibrated:
        now_s, uptime_s = self._presence.now_s(), time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        self._fixes_changed.clear()
        # These are read before the flush, so that the archive has all the blocks that they name.
        ties, test_sounds = (self._replica.ledger.setting(key).value for key in (TIES_KEY, TEST_SOUNDS_KEY))
        await self._replica.archiver.flush()
        with self._metrics.calibration.time():
            since_s = self._census.awaited_since_s(_COPY_WAIT_S)
            exclude = Exclude.of(self._census.withdrawals, self._census.absent())
            worker.send(Calibrate(now_s, ties, exclude, since_s, test_sounds, uptime_s))
            result = await worker.receive(_STUCK_S)
        assert isinstance(result, Calibrated)
        self._num_endings = 0
        await tenure.commit_pieces(
            result.block or b"",
            lambda last, data: CalibrationPart(tenure.term, tenure.sequence, result.key_frame, last, data),
        )
        return result

    def _observe(self, record: Record, _: Outcome) -> None:
        if isinstance(record, Put) and record.key in (TIES_KEY, TEST_SOUNDS_KEY):
            self._fixes_changed.set()


def _changes_with(withdrawals: list[Withdrawn]) -> object:
    """Return what differs whenever a calibrator must start again."""
    return names_of(withdrawals), [each.forgets for each in withdrawals]
