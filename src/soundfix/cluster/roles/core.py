"""The node's side of the core: keeps its process running and fed, and joins it to the writer while leading.

Every batch of a term is committed in order, or the term ends. The next term starts from the archive.
A leader's core reads reports before they are committed. If its term ends first, it begins afresh.
"""

import asyncio
import logging
import math
import time
from typing import NoReturn

from soundfix.cluster.roles.messages import (
    Begin,
    Decided,
    Exclude,
    Heard,
    Lead,
    Message,
    Noted,
    Pulse,
    Rest,
    Status,
)
from soundfix.cluster.roles.worker import CORE, Crashes, StartWorker, Worker, WorkerEnded
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import SeatLost, Tenure
from soundfix.cluster.serving.writer import Writer
from soundfix.cluster.tasks import running
from soundfix.model.arrays import Table
from soundfix.store.ledger import Outcome
from soundfix.store.records import LEADER, Beat, CalibrationPart, Feed, Record

# A core that is silent this long may be passed over as leader; after the longer time it is replaced.
_SLOW_S = 2.0
# On a busy log a core that is catching up takes longer, and its successor would have as much to read.
_BUSY_SLOW_S = 6.0
_STUCK_S = 60.0
# A core that has begun is no choice as leader until it is within this many reports: a busy cell's second.
_CAUGHT_UP_REPORTS = 5000
# After this many crashes in a row the cause is taken to be a stored report, and after so many, the backfill.
_CRASHES_TO_MASK, _CRASHES_TO_HOLD = 3, 6
_LOOK_EVERY_S = 0.05
# Nobody waits for a standby, and waking it costs more than a few reports do.
_STANDBY_GAP_S = 0.05
_STANDBY_ENTRIES = 6  # on a busy log, it gets the reports of this many at once
# A core is spare if this many that come before it in a lineup are able: one to lead, and one to stand by.
_CORES_NEEDED = 2
# Beginning again costs seconds of a large cell's locating, so a core rests only when spare for this long.
_SPARE_S = 10.0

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
    ) -> None:
        self.has_run = False
        """Whether a core has started on this node, with its code compiled."""
        self._replica = replica
        self._ledger = replica.ledger
        self._presence = presence
        self._census = census
        self._exclude = self._exclusions()
        self._metrics = metrics
        self._start = start
        self._worker: Worker | None = None
        self._num_arrays = self._num_kinds = self._sent_id = self._read_id = 0
        self._pulsed_s = self._sent_s = -math.inf
        self._term: int | None = None
        self._num_notes = 0
        self._writer: Writer | None = None
        self._num_crashes = 0
        self._caught_up = False
        self._changed = asyncio.Event()
        census.on_change.append(self._send_exclusions)
        replica.observers.append(self._observe)
        replica.after_entry.append(self._offer_reports)
        replica.archiver.on_stored.append(self._send_status)

    def able(self) -> bool:
        """Return whether this node could lead now."""
        slow_s = _BUSY_SLOW_S if self._replica.pacing.busy else _SLOW_S
        answers = self._caught_up and time.monotonic() - self._pulsed_s < slow_s
        return answers and not self._replica.archiver.failure

    def lag(self) -> int:
        """Return how many applied reports the core has still to read."""
        return max(self._ledger.state.next_report_id - self._read_id, 0) if self._worker else 0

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

    async def lead(self, tenure: Tenure) -> NoReturn:
        """Commit the site's reports for one term, and the core's batches if it has a core."""
        worker = self._worker
        writer = self._writer = Writer(self._replica, tenure, self._metrics, self)
        try:
            async with running(writer.run()):
                await self._replica.archiver.flush()
                if worker is not None and worker is self._worker:
                    self._term = tenure.term
                    self._send_status()
                    worker.send(Lead(tenure.term))
                    self._num_notes = self._ledger.state.notes_read
                    self._send_notes()
                while self._worker is worker:
                    self._changed.clear()
                    await self._changed.wait()
            raise SeatLost("its core ended" if worker else "its core is back")
        finally:
            self._term = self._writer = None
            if worker is not None and worker is self._worker:
                if writer.has_uncommitted_reports:
                    self._begin(worker, self._num_crashes)
                else:
                    worker.send(Lead(None))

    def next_report_id(self) -> int | None:
        """Implements `Locating`."""
        if self._term is None or self._worker is None:
            return None
        self._send_reports()
        return self._sent_id

    def locate(self, reports: Table) -> None:
        """Implements `Locating`."""
        assert self._worker and reports["id"][0] == self._sent_id, "reports were skipped"
        self._sent_id += len(reports)
        self._worker.send(Heard(reports.tobytes(), [], [], awaited=True))

    async def _attend(self, worker: Worker, num_crashes: int) -> NoReturn:
        await worker.receive(None)
        while True:
            while not self._presence.current or self._is_spare():
                self.has_run |= self._presence.current
                await asyncio.sleep(_LOOK_EVERY_S)
            await self._keep_fed(worker, num_crashes)
            worker.send(Rest())

    def _is_spare(self) -> bool:
        return LEADER not in self._presence.holds and len(self._presence.preferred(LEADER)) >= _CORES_NEEDED

    async def _keep_fed(self, worker: Worker, num_crashes: int) -> None:
        """Have the core work until it is not needed."""
        self._num_crashes = num_crashes
        self._begin(worker, num_crashes)
        self._changed.set()
        try:
            needed_s = time.monotonic()
            while time.monotonic() - needed_s < _SPARE_S or not self._is_spare():
                self._take(await worker.receive(_STUCK_S))
                if self._writer or not self._is_spare():
                    needed_s = time.monotonic()
        finally:
            self._worker, self._term, self._pulsed_s = None, None, -math.inf
            self._changed.set()

    def _begin(self, worker: Worker, num_crashes: int) -> None:
        roster, status, stop_id = self._ledger.roster, self._status(), self._ledger.state.next_report_id
        masked_id, held = stop_id if num_crashes >= _CRASHES_TO_MASK else 0, num_crashes >= _CRASHES_TO_HOLD
        if held:
            _logger.error("the core still crashes, so late reports wait for a restart or another leader")
        elif masked_id:
            _logger.error("the core keeps crashing, so reports before number %d go to the backfill", stop_id)
        path, names = str(self._replica.archiver.path), (roster.arrays.names, roster.kinds.names)
        self._exclude = self._exclusions()
        worker.send(Begin(path, status, *names, masked_id, held, self._exclude))
        self._worker, self._sent_id, self._read_id = worker, status.archived_id, status.archived_id
        self._num_arrays, self._num_kinds = len(roster.arrays), len(roster.kinds)
        self._pulsed_s, self._caught_up = -math.inf, False
        self._send_reports()

    def _take(self, message: Message) -> None:
        self._pulsed_s, self.has_run = time.monotonic(), True
        if isinstance(message, Pulse):
            self._read_id = message.next_report_id
            self._caught_up |= self.lag() <= _CAUGHT_UP_REPORTS
            for cause, count in message.ignored.items():
                self._metrics.ignored.labels(cause).inc(count)
        elif isinstance(message, Decided) and message.term == self._term and self._writer:
            if message.steps:
                self._metrics.locate.observe(message.took_s)
            self._writer.decided(message.steps, message.next_report_id)

    def _observe(self, record: Record, _: Outcome) -> None:
        if isinstance(record, CalibrationPart):
            self._replica.archiver.hurry()
        elif isinstance(record, Feed):
            # The core can work on the entry's reports while the node writes its lines to the clients.
            self._offer_reports()
        elif isinstance(record, Beat) and record.origin == self._replica.origin:
            self._send_status()

    def _offer_reports(self) -> None:
        gap_s = max(_STANDBY_GAP_S, _STANDBY_ENTRIES * self._replica.pacing.gap_s)
        if self._term is not None or time.monotonic() - self._sent_s >= gap_s:
            self._send_reports()
            self._send_notes()

    def _send_notes(self) -> None:
        state = self._ledger.state
        notes = state.unread_notes[self._num_notes - state.notes_read :]
        if notes and self._worker and self._term is not None:
            self._worker.send(Noted(list(notes)))
            self._num_notes += len(notes)

    def _send_reports(self) -> None:
        stop_id = self._ledger.state.next_report_id
        if self._worker and stop_id > self._sent_id:
            rows, self._sent_id = self._ledger.reports.by_id(self._sent_id, stop_id).tobytes(), stop_id
            self._sent_s = time.monotonic()
            arrays, kinds = self._ledger.roster.arrays.names, self._ledger.roster.kinds.names
            self._worker.send(Heard(rows, arrays[self._num_arrays :], kinds[self._num_kinds :]))
            self._num_arrays, self._num_kinds = len(arrays), len(kinds)

    def _exclusions(self) -> Exclude:
        return Exclude.of((census := self._census).withdrawals, census.absent(), census.cell, census.own())

    def _send_exclusions(self) -> None:
        if self._worker and (exclude := self._exclusions()) != self._exclude:
            # The reports go first, so that a leader knows which of them its locator has read unaware.
            self._send_reports()
            self._worker.send(exclude)
            self._exclude = exclude

    def _status(self) -> Status:
        stored = self._replica.archiver.stored
        return Status(
            self._presence.peers.offset_s,
            stored.next_report_id,
            stored.stored_epoch,
            self._replica.pacing.gap_s,
        )

    def _send_status(self) -> None:
        if self._worker:
            self._send_reports()
            self._worker.send(self._status())
