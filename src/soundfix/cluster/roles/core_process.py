"""The child process that runs the core of one part, which leads, stands by or rests."""

import gc
import logging
import math
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from soundfix.cluster.roles.core_epochs import CoreEpochs
from soundfix.cluster.roles.history import ArchiveHistory, BackfillProcess, Held, open_archive
from soundfix.cluster.roles.huge_pages import use_huge_pages
from soundfix.cluster.roles.messages import (
    Begin,
    Decided,
    Exclude,
    Heard,
    Lead,
    Message,
    Planned,
    Pulse,
    Spare,
    Status,
    StepFailed,
    Suspected,
    Tied,
    Warm,
)
from soundfix.cluster.roles.priorities import yield_to_cores, yield_to_node
from soundfix.cluster.roles.worker import Parent, run_child, shorten_pauses
from soundfix.model.report import HEARTBEAT_KIND, REPORT, Roster
from soundfix.site.site import Site
from soundfix.site.warm import warm_up
from soundfix.store.archive.reader import Archive, extend_roster
from soundfix.store.feed.steps import encode_steps
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.log.rest import LOOK_S
from soundfix.store.schema.blocks import ArchiveDamaged

# Longer than the gap between a busy log's entries, each of which brings a step anyway.
_TICK_S = 0.03
# With no detection for this long, no sound is waiting on the clock, and a quiet site can save its CPU.
_QUIET_S = 10.0
_QUIET_TICK_S = 0.1
# Longer than a standby's reports are held back, so that it does not take them for silence.
_STANDBY_TICK_S = 0.3
_PULSE_S = 0.1
# Messages of this age show a queue. Its next ones come within the second time, and are read for the third.
_STALE_S, _REFILL_S, _LONGEST_READ_S = 2.0, 0.02, 0.25
_COLLECT_AFTER_S = 90.0  # A part's term mostly ends when the machines have no second to spare.
_HUGE_PAGES_S = 20.0  # A core's memory grows for its first minute, and little after that.
_NEVER = 2**31 - 1

_logger = logging.getLogger(__name__)


class CoreHost:
    """Turns the node's messages into calls of the core, and its batches into messages."""

    def __init__(self, begin: Begin, executor: Executor, threads: Executor) -> None:
        """`executor` runs the backfill. `threads` make each epoch ready."""
        self._roster = Roster()
        extend_roster(self._roster, begin.arrays, begin.kinds)
        self._history = ArchiveHistory(
            Path(begin.archive),
            open_archive(Path(begin.archive)),
            begin.status.archived_id,
            begin.masked_id,
            begin.tail,
        )
        backfill = Held(executor) if begin.holds_backfill else executor
        self._site = Site(
            self._roster, self._history, backfill, begin.planned.assignment(), names_reports=False
        )
        self._site.timer = time.monotonic
        self._status = begin.status
        self._epochs = CoreEpochs(self._site, Archive(Path(begin.archive)), threads)
        self._adopt(wait=True)
        self._term: int | None = None
        self._unheard, self._site_heard_s = bytearray(), -math.inf
        self._heard_s = self._pulsed_s = -_QUIET_S
        self.has_failed, self._num_renumberings = False, 0
        self._is_awaited, self._is_ready = begin.is_awaited, False
        self._take(begin.exclude)

    @property
    def leading(self) -> bool:
        """Whether it has a term."""
        return self._term is not None

    @property
    def reads_all(self) -> bool:
        """Whether its part is the whole site."""
        return self._site.ground.is_whole

    @property
    def is_steadily_busy(self) -> bool:
        """Whether it has a heavy load, and has caught up with that."""
        return self._site.is_heavy and self._is_ready

    @property
    def wait_s(self) -> float:
        """How long the next `step` may wait if no message comes."""
        if self._site.located_id < self._site.next_report_id:
            return 0.0
        active = self._site.busy or time.monotonic() - self._heard_s < _QUIET_S
        if self._status.resting and not active:
            return LOOK_S
        if not self.leading:
            return _STANDBY_TICK_S
        return _TICK_S if active else _QUIET_TICK_S

    def can_wait(self, messages: Sequence[Message]) -> bool:
        """Return whether the next step is only that of a standby which has yet to catch up."""
        is_called = any(isinstance(each, Lead | Suspected) for each in messages)
        return not (self.leading or is_called or self._is_awaited or self._is_ready or self.reads_all)

    def are_stale(self, messages: Sequence[Message]) -> bool:
        """Return whether some messages bring reports, and only ones that were received seconds ago."""
        heard_s = max((each.heard_s for each in messages if isinstance(each, Heard)), default=-math.inf)
        return -math.inf < heard_s < self._now_s() - _STALE_S

    def take_renumbering(self) -> bool:
        """Return whether it has begun again with far fewer arrays, since the last call."""
        count, self._num_renumberings = self._num_renumberings, self._site.num_renumberings
        return count != self._num_renumberings

    def step(self, messages: Sequence[Message]) -> list[Message]:
        """Take the messages that have come, if any, and return what to say."""
        try:
            return [] if self.has_failed else self._step(messages)
        except Exception as error:
            if self.leading or isinstance(error, ArchiveDamaged | MemoryError):
                raise
            # The same report may have ended the holder, and the part must not wait for a new process.
            _logger.exception("a standby failed")
            self.has_failed = True
            return [StepFailed()]

    def _step(self, messages: Sequence[Message]) -> list[Message]:
        started_s = time.monotonic()
        for message in messages:
            self._take(message)
        self._adopt(wait=False)
        self._hear()
        batch = self._site.decide(self._now_s())
        replies: list[Message] = []
        if batch is not None:
            assert self._term is not None
            steps = list(encode_steps(batch, self._roster, closed_s=self._now_s()))
            replies.append(Decided(self._term, steps, time.monotonic() - started_s))
        if started_s - self._pulsed_s >= _PULSE_S:
            self._pulsed_s = started_s
            site, self._is_ready = self._site, self._site.is_ready
            replies.append(
                Pulse(site.located_id, site.take_ignored(), site.is_cold, self._is_ready, time.process_time())
            )
        return replies

    def _now_s(self) -> float:
        return time.monotonic() + self._status.clock_offset_s

    def _take(self, message: Message) -> None:
        match message:
            case Heard():
                extend_roster(self._roster, message.arrays, message.kinds)
                self._history.reports.next_id = message.stop_id
                self._site_heard_s = max(self._site_heard_s, message.heard_s)
                self._unheard += message.rows
                if message.feed:
                    self._history.inbox.add(message.feed)
            case Status():
                self._history.reports.forget(message.archived_id)
                self._status = message
                self._site.is_spare, self._site.is_shed = message.is_spare, message.sheds
                self._site.holds_old_debts = message.holds_old_debts
                self._site.clock_ahead_s = message.clock_ahead_s
            case Planned():
                self._hear()
                self._site.assign(message.assignment())
            case Spare():
                self._take(Exclude(message.applied_to(self._history.withdrawals), self._absent))
            case Exclude():
                self._hear()
                self._absent: bytes = message.absent
                self._history.withdrawals = message.withdrawals
                self._site.exclude(message.withdrawals, message.absent_mask())
            case Tied(ties, blocks):
                self._site.set_ties(lambda: TIES.each_row(blocks, TIES.pieces(ties)))
            case Suspected():
                self._site.expect_to_lead()
            case Lead(term=None):
                self._term, self._is_awaited = None, False
                self._site.stand_by()
            case Lead(term=int(term)):
                self._adopt(wait=True)
                self._hear()
                self._term = term
                self._site.lead()

    def _hear(self) -> None:
        if (stop_id := self._history.reports.next_id) > self._site.next_report_id:
            reports, self._unheard = np.frombuffer(self._unheard, REPORT), bytearray()
            if (reports["kind"] != HEARTBEAT_KIND).any():
                self._heard_s = time.monotonic()
            self._site.receive(self._history.mask(reports), stop_id, self._site_heard_s)

    def _adopt(self, wait: bool) -> None:
        self._epochs.follow(self._status.epoch, time.monotonic(), wait=wait)


def _serve(parent: Parent) -> None:
    warm_up()
    shorten_pauses()
    # A full collection walks every cached event, which takes the largest site a second. Only the end of
    # a term leaves old cycles behind, so there is one then and at no other time.
    gc.set_threshold(*gc.get_threshold()[:2], _NEVER)
    parent.send(Warm())
    threads = ThreadPoolExecutor(1, "core")
    threads.submit(int)  # A thread has the priority of the one that starts it.
    backfill, aside = BackfillProcess(), ThreadPoolExecutor(1, "aside", initializer=yield_to_cores)
    messages: list[Message] = []
    while True:
        if not messages:
            messages = parent.receive(None)
        elif isinstance(begin := messages.pop(0), Begin):
            messages = _run(parent, CoreHost(begin, backfill, threads), backfill, aside, messages)


def _run(
    parent: Parent, host: CoreHost, backfill: BackfillProcess, aside: Executor, messages: list[Message]
) -> list[Message]:
    """Work until the host has failed, and return the messages that it has not been given."""
    gc.collect()  # That frees a host which has failed.
    collect_s, paged_s = math.inf, -math.inf
    while not host.has_failed:
        if not (backfill.is_of_part or host.reads_all):
            backfill.is_of_part = True
            yield_to_node()
        replies = (
            aside.submit(host.step, messages).result() if host.can_wait(messages) else host.step(messages)
        )
        backfill.raise_damage()
        backfill.end_if_idle()
        for reply in replies:
            parent.send(reply)
        if Lead(None) in messages and not host.leading:
            collect_s = min(collect_s, time.monotonic() + _COLLECT_AFTER_S * (not host.reads_all))
        if time.monotonic() >= collect_s and not host.leading:
            collect_s, _ = math.inf, gc.collect()
        if host.is_steadily_busy and time.monotonic() >= paged_s + _HUGE_PAGES_S:
            paged_s = time.monotonic()
            threading.Thread(target=use_huge_pages, daemon=True).start()
        if host.take_renumbering():
            gc.collect()  # The term that has ended holds the tables of all its former ground.
        messages = _receive(parent, host)
    return messages


def _receive(parent: Parent, host: CoreHost) -> list[Message]:
    """Return the next messages. A core that is far behind takes all that wait, as it may have to skip them.

    The socket holds only a few steps' reports, and the rest wait in the node, with any plan or term's end.
    """
    messages, until_s = parent.receive(host.wait_s), time.monotonic() + _LONGEST_READ_S
    if host.leading and host.is_steadily_busy and set(map(type, messages)) == {Status}:
        messages += parent.receive(host.wait_s)  # A step costs 0.4 ms, and reports are about to bring one.
    more = messages
    while host.are_stale(more) and time.monotonic() < until_s:
        messages += (more := parent.receive(_REFILL_S))
    return messages


def main() -> None:
    """Run until the node ends it."""
    run_child(_serve)


if __name__ == "__main__":
    main()
