"""The node's side of the core: keeps its process running and fed, and commits its batches while leading.

Every batch of a term is committed in order, or the term ends. The next term starts from the archive.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import NoReturn

from soundfix.cluster.roles.messages import (
    Begin,
    Decided,
    Exclude,
    Heard,
    Lead,
    Letter,
    Message,
    Pulse,
    Spare,
    Status,
    Tied,
)
from soundfix.cluster.roles.worker import CORE, Crashes, StartWorker, Worker, WorkerEnded
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.post import Post
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import SeatLost, Tenure
from soundfix.cluster.tasks import running
from soundfix.site.feed.withdrawals import before_awaited, names_of
from soundfix.store.fix_sets import TIES
from soundfix.store.ledger import Outcome
from soundfix.store.records import PART_BYTES, Beat, CalibrationPart, Feed, Put, Record, SeatName

# A busy core that is silent this long may be passed over as leader; after the longer time it is replaced.
_SLOW_S = 2.0
_STUCK_S = 60.0
# Longer than a restart takes.
_MISSING_S = 20.0
# Batches that wait longer than this are given up, which also bounds their memory.
_LONGEST_COMMIT_S = 5.0
# Records on their way at once, so that a line does not wait for the commit of the one before.
_IN_FLIGHT = 3
# After this many crashes in a row the cause is taken to be a stored report, and after so many, the backfill.
_CRASHES_TO_MASK, _CRASHES_TO_HOLD = 3, 6
_LOOK_EVERY_S = 0.05
# Nobody waits for a standby, and waking it costs more than a few reports do.
# A cold core gets its reports only with each status.
_STANDBY_GAP_S = 0.125
_CREW_GAP_S = 0.05  # the same for a part's standby, whose progress is what shows that the speaker has stopped
# The longest wait for another sender's copy of a withdrawn report. A later copy is left to the backfill.
_COPY_WAIT_S = 1.0

_logger = logging.getLogger(__name__)


class CoreRole:
    """One core for each node, whether or not it leads."""

    def __init__(
        self,
        replica: Replica,
        presence: Presence,
        census: Census,
        metrics: Metrics,
        start: StartWorker,
        post: Post | None,
    ) -> None:
        self.has_run = False
        """Whether a core has started on this node, with its code compiled."""
        self.leader_work: list[Callable[[Tenure], Coroutine[None, None, None]]] = []
        """The site's duties, which run during each term as leader. One that fails ends the term."""
        self._replica = replica
        self._ledger = replica.ledger
        self._presence = presence
        self._census = census
        self._exclude = self._exclusions()
        self._metrics = metrics
        self._start = start
        self._post = post
        self._worker: Worker | None = None
        self._num_arrays = self._num_kinds = self._sent_id = self._read_id = 0
        self._unsent_gateways: dict[int, str] = {}
        self._pulse = Pulse(0, 0, {})
        self._pulsed_s = self._sent_s = -math.inf
        self._worked_s = time.monotonic()
        self._holds_backfill = False
        self._term: int | None = None
        self._steps: deque[tuple[float, bytes]] = deque()
        self._changed = asyncio.Event()
        metrics.gauge("core_parts", "Parts that the site is cut into", lambda: self._pulse.num_parts)
        metrics.gauge("core_parts_held", "Parts that this node locates", lambda: self._pulse.num_held)
        census.on_change.append(self._send_exclusions)
        replica.observers.append(self._observe)
        replica.after_entry.append(self._offer_reports)
        replica.archiver.on_stored.append(self._send_status)

    def able(self, _: SeatName) -> bool:
        """Return whether this node could lead now."""
        works = time.monotonic() - self._pulsed_s < _SLOW_S and not (self._worker and self._worker.is_still)
        return works and not self._replica.archiver.failure

    def ready(self, _: SeatName) -> bool:
        """Return whether its core is hot."""
        return not self._pulse.is_cold

    def fault(self) -> str | None:
        """Return what an operator should know of, if anything."""
        if self.has_run and time.monotonic() - self._worked_s > _MISSING_S:
            return "its core is not running"
        return "its core keeps crashing, so it locates no late reports" if self._holds_backfill else None

    def lag(self) -> int:
        """Return how many applied reports the core has still to read."""
        return self._ledger.state.next_report_id - self._read_id if self._worker else 0

    async def run(self) -> NoReturn:
        """Keep a core running until cancelled."""
        crashes = Crashes()
        while True:
            try:
                async with self._start(CORE) as worker:
                    await self._attend(worker, len(crashes))
            except WorkerEnded as ended:
                _logger.error("the core ended, and will be restarted: %s", ended)
                self._metrics.restarts.labels("core").inc()
                await crashes.back_off(ended)

    async def work(self, tenure: Tenure) -> None:
        """Work in a part's seat for one term."""
        async with running(*(work(tenure) for work in self.leader_work)):
            await self.lead(tenure)

    async def lead(self, tenure: Tenure) -> NoReturn:
        """Commit the core's batches for one term."""
        worker = self._worker
        await self._replica.archiver.flush()
        if worker is None:
            raise SeatLost("its core ended")
        self._term = tenure.term
        self._send_reports(waits=False)
        self._send_status()
        worker.send(Lead(tenure.term))
        try:
            async with running(*(self._keep_committing(worker, tenure) for _ in range(_IN_FLIGHT - 1))):
                await self._keep_committing(worker, tenure)
        finally:
            self._term = None
            self._steps.clear()
            worker.send(Lead(None))

    async def _keep_committing(self, worker: Worker, tenure: Tenure) -> NoReturn:
        while self._worker is worker:
            await tenure.until_in_order()
            if self._steps:
                await self._commit_waiting(tenure)
            elif self._worker is worker:
                self._changed.clear()
                await self._changed.wait()
        raise SeatLost("its core ended")

    async def _commit_waiting(self, tenure: Tenure) -> None:
        decided_s = self._steps[0][0]
        if time.monotonic() - decided_s > _LONGEST_COMMIT_S:
            raise SeatLost("the log is too slow")
        steps, size = [], 0
        while self._steps and size < PART_BYTES:
            steps.append(self._steps.popleft()[1])
            size += len(steps[-1])
        await tenure.commit(Feed(tenure.term, tenure.sequence, steps))
        self._metrics.commit.observe(time.monotonic() - decided_s)

    async def _attend(self, worker: Worker, num_crashes: int) -> NoReturn:
        await worker.receive(None)
        while not self._presence.current:
            await asyncio.sleep(_LOOK_EVERY_S)
        self._begin(worker, num_crashes)
        if self._post:
            self._post.open(lambda body: worker.send(Letter("", body)))
        try:
            while True:
                self._take(await worker.receive(_STUCK_S))
        finally:
            if self._post:
                self._post.close()
            self._worker, self._pulsed_s = None, -math.inf
            self._changed.set()

    def _begin(self, worker: Worker, num_crashes: int) -> None:
        roster, status, stop_id = self._ledger.roster, self._status(), self._ledger.state.next_report_id
        masked_id, held = stop_id if num_crashes >= _CRASHES_TO_MASK else 0, num_crashes >= _CRASHES_TO_HOLD
        self._holds_backfill = held
        if held:
            _logger.error("the core still crashes, so late reports wait for a restart or another leader")
        elif masked_id:
            _logger.error("the core keeps crashing, so reports before number %d go to the backfill", stop_id)
        path, names = str(self._replica.archiver.path), (roster.arrays.names, roster.kinds.names)
        self._exclude = self._exclusions()
        worker.send(
            Begin(self._presence.name, path, status, *names, masked_id, held, self._exclude, roster.gateways)
        )
        self._worker, self._sent_id, self._read_id = worker, status.archived_id, status.archived_id
        self._num_arrays, self._num_kinds = len(roster.arrays), len(roster.kinds)
        self._send_ties()
        self._send_reports()

    def _take(self, message: Message) -> None:
        self._pulsed_s = self._worked_s = time.monotonic()
        self.has_run = True
        if isinstance(message, Pulse):
            self._read_id, self._pulse = message.next_report_id, message
            for cause, count in message.ignored.items():
                self._metrics.ignored.labels(cause).inc(count)
        elif isinstance(message, Letter) and self._post:
            self._post.send(message.node, message.body)
        elif isinstance(message, Decided) and message.term == self._term:
            self._metrics.locate.observe(message.took_s)
            self._steps += ((self._pulsed_s, step) for step in message.steps)
            self._changed.set()

    def _observe(self, record: Record, outcome: Outcome) -> None:
        self._unsent_gateways |= outcome.gateways
        if isinstance(record, CalibrationPart):
            self._replica.archiver.hurry()
        elif isinstance(record, Feed):
            # The core can work on the entry's reports while the node writes its lines to the clients.
            self._offer_reports()
        elif isinstance(record, Put) and record.key == TIES.key:
            self._send_ties()
        elif isinstance(record, Beat) and record.origin == self._replica.origin:
            self._send_status()

    def _offer_reports(self) -> None:
        gap_s = _CREW_GAP_S if self._pulse.num_parts > 1 else _STANDBY_GAP_S
        waits_for_status = self._pulse.is_cold or self._replica.rest.is_resting
        if (
            self._term is not None
            or self._pulse.speaking
            or (time.monotonic() - self._sent_s >= gap_s and not waits_for_status)
        ):
            self._send_reports()

    def _send_reports(self, *, waits: bool = True) -> None:
        stop_id, withdrawals = self._ledger.state.next_report_id, self._census.withdrawals
        if not self._worker or stop_id <= self._sent_id:
            return
        rows, told = self._ledger.reports.by_id(self._sent_id, stop_id), self._exclude
        if waits and withdrawals:
            rows = before_awaited(rows, withdrawals, self._census.awaited_since_s(_COPY_WAIT_S))
        if (
            len(rows)
            and withdrawals != told.withdrawals
            and names_of(withdrawals) == names_of(told.withdrawals)
        ):
            self._exclude = Exclude(withdrawals, told.absent)
            self._worker.send(Spare.between(told.withdrawals, withdrawals))
        arrays, kinds = self._ledger.roster.arrays.names, self._ledger.roster.kinds.names
        if len(rows) or (len(arrays), len(kinds)) != (self._num_arrays, self._num_kinds):
            self._sent_id, self._sent_s = self._sent_id + len(rows), time.monotonic()
            self._worker.send(
                Heard(
                    rows.tobytes(),
                    arrays[self._num_arrays :],
                    kinds[self._num_kinds :],
                    self._unsent_gateways,
                )
            )
            self._unsent_gateways = {}
            self._num_arrays, self._num_kinds = len(arrays), len(kinds)

    def _send_ties(self) -> None:
        if self._worker:
            ties = self._ledger.setting(TIES.key).value
            keys = [TIES.block_prefix + piece for piece in TIES.pieces(ties) if isinstance(piece, str)]
            self._worker.send(Tied(ties, {key: self._ledger.setting(key) for key in keys}))

    def _exclusions(self) -> Exclude:
        return Exclude.of(self._census.withdrawals, self._census.absent())

    def _send_exclusions(self) -> None:
        if self._worker and (exclude := self._exclusions()) != self._exclude:
            # The reports go first, so that a leader knows which of them other cores may have read unaware.
            self._send_reports(waits=names_of(exclude.withdrawals) == names_of(self._exclude.withdrawals))
            self._worker.send(exclude)
            self._replica.rest.wake()  # The calibrator must learn of it too.
            self._exclude = exclude

    def _status(self) -> Status:
        stored = self._replica.archiver.stored
        health = self._presence.peers.health(time.monotonic())
        peers = [node.name for node in health if node.alive and node.name != self._presence.name]
        offset_s, unreached = self._presence.peers.offset_s, self._post.unreached() if self._post else []
        is_spare = self._presence.peers.is_spare(self._presence.holds, time.monotonic())
        return Status(
            offset_s,
            stored.next_report_id,
            stored.stored_epoch,
            peers,
            unreached,
            is_spare,
            self._replica.rest.is_resting,
        )

    def _send_status(self) -> None:
        if self._worker:
            self._send_reports()
            self._worker.send(status := self._status())
            if self._post:
                self._post.keep_only(status.peers)
