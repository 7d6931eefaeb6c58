"""The child process that runs the site's core, as leader or as hot standby."""

import gc
import time
from collections.abc import Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from soundfix.cluster.roles.history import ArchiveHistory, BackfillProcess, Held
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
    Warm,
    unpack_mask,
)
from soundfix.cluster.roles.worker import Parent, run_child, shorten_pauses
from soundfix.model.report import REPORT, Roster
from soundfix.site.site import Prepared, Site
from soundfix.site.warm import warm_up
from soundfix.store.archive import Archive, extend_roster
from soundfix.store.records import encode_steps

_TICK_S = 0.01
# With no report for this long, no sound is waiting on the clock, and a quiet site can save its CPU.
_QUIET_S = 10.0
_QUIET_TICK_S = 0.1
# Longer than a standby's reports are held back, so that it does not take them for silence.
_STANDBY_TICK_S = 0.25
_PULSE_S = 0.1
_NEVER = 2**31 - 1


class CoreHost:
    """Turns the node's messages into calls of the core, and its batches into messages."""

    def __init__(self, begin: Begin, executor: Executor, threads: Executor) -> None:
        """`executor` runs the backfill. `threads` makes each epoch ready."""
        self._threads = threads
        self._epochs = Archive(Path(begin.archive))
        self._roster = Roster()
        extend_roster(self._roster, begin.arrays, begin.kinds)
        self._history = ArchiveHistory(
            Path(begin.archive), Archive(Path(begin.archive)), begin.status.archived_id, begin.masked_id
        )
        backfill = Held() if begin.holds_backfill else executor
        self._site = Site(self._roster, self._history, backfill)
        self._status = begin.status
        self._epoch = 0
        self._preparing: Future[Prepared] | None = None
        self._adopt(wait=True)
        self._term: int | None = None
        self._unheard, self._awaited = bytearray(), False
        self._heard_s = self._pulsed_s = -_QUIET_S
        self._take(begin.exclude)

    @property
    def leading(self) -> bool:
        """Whether it has a term."""
        return self._term is not None

    @property
    def wait_s(self) -> float:
        """How long the next `step` may wait if no message comes."""
        if not self.leading:
            return _STANDBY_TICK_S
        if self._site.busy:
            return _TICK_S
        # On a busy log, lines wait for the next entry in any case, and its reports wake the core.
        tick_s = max(_TICK_S, 2 * self._status.gap_s)
        return tick_s if time.monotonic() - self._heard_s < _QUIET_S else _QUIET_TICK_S

    def step(self, messages: Sequence[Message]) -> list[Message]:
        """Take the messages that have come, if any, and return what to say."""
        started_s = time.monotonic()
        last_lead = next((each for each in reversed(messages) if isinstance(each, Lead)), None)
        for message in messages:
            # The archive may already hold the lines of whoever led after a term that is over.
            is_over = isinstance(message, Lead) and message is not last_lead
            self._take(Lead(None) if is_over else message)
        self._adopt(wait=False)
        self._hear()
        batch = self._site.decide(self._now_s())
        replies: list[Message] = []
        awaited, self._awaited = self._awaited, False
        if self._term is not None and (batch is not None or awaited):
            steps = [] if batch is None else list(encode_steps(batch))
            took_s = time.monotonic() - started_s
            replies.append(Decided(self._term, steps, took_s, self._site.next_report_id))
        if started_s - self._pulsed_s >= _PULSE_S:
            self._pulsed_s = started_s
            replies.append(Pulse(self._site.next_report_id, self._site.take_ignored()))
        return replies

    def _now_s(self) -> float:
        return time.monotonic() + self._status.clock_offset_s

    def _take(self, message: Message) -> None:
        match message:
            case Heard():
                extend_roster(self._roster, message.arrays, message.kinds)
                self._history.reports.add(message.rows)
                self._unheard += message.rows
                self._awaited |= message.awaited
            case Status():
                self._history.reports.forget(message.archived_id)
                self._status = message
            case Exclude():
                self._hear()
                self._history.withdrawals = message.withdrawals
                self._site.exclude(message.withdrawals, message.absent_mask())
                if message.own is not None:
                    self._site.set_ground(message.cell, unpack_mask(message.own))
            case Noted():
                self._hear()
                self._site.receive_notes(message.notes)
            case Lead(term=None):
                self._term = None
                self._site.stand_by()
            case Lead(term=int(term)):
                self._adopt(wait=True)
                self._hear()
                self._term = term
                self._site.lead()

    def _hear(self) -> None:
        if self._unheard:
            rows, self._unheard, self._heard_s = self._unheard, bytearray(), time.monotonic()
            self._site.receive(self._history.mask(np.frombuffer(rows, REPORT)))

    def _adopt(self, wait: bool) -> None:
        """Go on toward the newest stored epoch, or all the way there."""
        while self._epoch != self._status.epoch:
            self._preparing = self._preparing or self._threads.submit(self._prepare, self._status.epoch)
            if not (wait or self._preparing.done()):
                return
            prepared, self._preparing = self._preparing.result(), None
            self._site.enter(prepared)
            self._epoch = prepared.epoch.number

    def _prepare(self, epoch: int) -> Prepared:
        return self._site.prepare(epoch, self._epochs.calibration(epoch))


def _serve(parent: Parent) -> None:
    warm_up()
    shorten_pauses()
    # A full collection walks every cached event, which takes the largest site a second. Only the end of
    # a term leaves old cycles behind, so there is one then and at no other time.
    gc.set_threshold(*gc.get_threshold()[:2], _NEVER)
    parent.send(Warm())
    backfill, threads = BackfillProcess(), ThreadPoolExecutor(1, "core")
    host: CoreHost | None = None
    while True:
        messages = parent.receive(host.wait_s if host else None)
        for index, message in reversed(list(enumerate(messages))):
            if isinstance(message, Begin | Rest):
                # Two cores of a large site would not fit in memory at once.
                host, messages = None, messages[index + 1 :]
                gc.collect()
                if isinstance(message, Begin):
                    host = CoreHost(message, backfill, threads)
                break
        if host is None:
            continue
        for reply in host.step(messages):
            parent.send(reply)
        if Lead(None) in messages and not host.leading:
            gc.collect()


if __name__ == "__main__":
    run_child(_serve)
