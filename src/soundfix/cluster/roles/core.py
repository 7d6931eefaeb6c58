"""The node's side of one core: sends it what concerns its part, and commits its batches while it leads.

Every batch of a term is committed in order, or the term ends. The next term starts from what was committed.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.roles.messages import (
    Begin,
    Decided,
    Exclude,
    Heard,
    Lead,
    Planned,
    Pulse,
    Spare,
    Status,
    StepFailed,
    Suspected,
    Tied,
)
from soundfix.cluster.roles.worker import Worker
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import SeatLost, Tenure
from soundfix.cluster.tasks import running
from soundfix.districts.assignment import Assignment
from soundfix.model.arrays import Mask
from soundfix.model.numbering import UNNUMBERED
from soundfix.site.feed.withdrawals import before_awaited, names_of
from soundfix.store.feed.following import Follower
from soundfix.store.feed.routing import reports_of
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.ledger.machine import Outcome
from soundfix.store.ledger.tail import Tail
from soundfix.store.schema.records import PART_BYTES, PARTS_PLAN_KEY, Beat, Feed, SeatName, seat_number
from soundfix.store.schema.state import NOBODY

# A busy core that is silent this long loses its seat to a standby that is ready. After the next time it loses
# it to any node, although that must first catch up, and after the last it is replaced.
_SLOW_S = 2.0
_VERY_SLOW_S = 8.0
_STUCK_S = 60.0
# On a site of one part a takeover costs little. A holder there gives way sooner: once it has owed a pulse for
# so many times as long as it lately has, and at least for so long.
_SLOWEST_PULSES = 4
_LEAST_OWED_S = 0.5
_SLOWEST_HALF_LIFE_S = 1800.0
# A core that has begun has this long to load its ground. Any other node's would have to do the same.
_STARTING_S = 10.0
# New standbys wait until a node's other cores have been on time for so long, but no longer than the next.
_ON_TIME_S, _CATCHING_UP_S = 2.0, 10.0
# A core is ready while it is less than this far behind the log, which is more than a standby's reports wait.
_READY_LAG_S = 0.5
# While a holder is this far behind on less than this share of a processor, and for so long afterwards, its
# node's standbys are not ready. So among machines that are all full, no part moves.
_STRAINED_S = 1.0
_STRAINED_SHARE = 0.8
_UNREADY_S = 10.0
# They go cold, for the second of these times, only once that has lasted for the first. Most holders are
# strained for a moment when a machine is lost, which is just when the standbys are needed.
_SHED_AFTER_S, _SHED_S = 5.0, 30.0
# A holder that is this far behind gives way to a standby that is ready, and is not ready itself for a while.
# It does so only if it gets less than this share of a processor. Otherwise the next holder would be as late.
_LATE_S = 2.0
# If its whole machine is plainly slower than the standby's, it is enough to be strained and so far behind.
_SOON_LATE_S = 0.7
_STARVED_SHARE = 0.4
_YIELD_S = 30.0
# Batches that wait longer than this are given up, which also bounds their memory.
_LONGEST_COMMIT_S = 5.0
# Records on their way at once, so that a sole writer's line does not wait for the commit of the one before.
_IN_FLIGHT = 3
# After this many crashes in a row the cause is taken to be a stored report, and after so many, the backfill.
_CRASHES_TO_MASK, _CRASHES_TO_HOLD = 3, 6
# Nobody waits for a standby, and waking it costs more than a few reports do.
# A cold core gets its reports only with each status, of which one of several parts' gets no more than this.
_STANDBY_GAP_S = 0.2
# The longest wait for another sender's copy of a withdrawn report. A later copy is left to the backfill.
_COPY_WAIT_S = 1.0

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class Surroundings:
    """The parts of a node that all its cores use."""

    replica: Replica
    presence: Presence
    census: Census
    metrics: Metrics
    tail: Tail
    strained_s: float = -math.inf
    """When a core that leads was last behind for want of a whole processor."""
    shed_s: float = -math.inf
    """When one last had been for seconds."""
    holds_old_debts: Callable[[], bool] = bool

    def is_unheld(self, seat: SeatName) -> bool:
        """Return whether no other node holds a seat, so that a core which begins here is awaited."""
        state = self.replica.ledger.state.seats.get(seat)
        return state is None or state.origin == NOBODY or state.node == self.presence.name

    def exclusions(self) -> Exclude:
        """Return what does not count at present."""
        return Exclude.of(self.census.withdrawals, self.census.absent())


class StandbyFailed(Exception):
    """Its process lives, and waits to begin again."""


class _Sent(NamedTuple):
    """A message of reports that no pulse has yet covered."""

    stop_id: int
    time_s: float


class Core:
    """One process, from when it is given a part until it ends."""

    def __init__(
        self, seat: SeatName, node: Surroundings, worker: Worker, num_crashes: int, *, masks: bool = False
    ) -> None:
        """Tell a process that has loaded its code to begin. The part's cores have lately crashed so often.

        One that `masks` leaves the reports so far to the backfill, however few the crashes.
        """
        self.seat = seat
        self.holds_backfill = num_crashes >= _CRASHES_TO_HOLD
        self.pulse = Pulse(0, {}, is_ready=False)
        self._node, self._replica, self._ledger = node, node.replica, node.replica.ledger
        self._worker = worker
        self._is_closed = False
        self._begun_s = time.monotonic()
        self._pulsed_s = self._sent_s = self._told_s = self._yielded_s = self._behind_s = -math.inf
        self._asked_s = math.inf
        """When it was sent the first status since it last spoke, other than at rest."""
        self._slowest_s = 0.0
        """The longest that it has lately taken to speak after that."""
        self._led_s = self._strained_since_s = math.inf
        self._unread: deque[_Sent] = deque()
        self._cpu_share = 1.0
        """The share of a processor that it has had while it was behind, lately."""
        self._counted_s = self._begun_s
        self._term: int | None = None
        self._steps: deque[tuple[float, bytes]] = deque()
        self._changed = asyncio.Event()
        self._exclude, self._planned = node.exclusions(), self._newest_plan()
        self._read = _mask_of(self._planned.assignment())
        self._follower = Follower(self._ledger.feed)
        self._follower.follow(self._read)
        roster, status, stop_id = self._ledger.roster, self._status(), self._ledger.state.next_report_id
        self._sent_id = self.read_id = status.archived_id
        self._num_arrays, self._num_kinds = len(roster.arrays), len(roster.kinds)
        masked_id = stop_id if masks or num_crashes >= _CRASHES_TO_MASK else 0
        if self.holds_backfill:
            _logger.error("the core still crashes, so late reports wait for a restart or another leader")
        elif masked_id:
            _logger.error("the core has crashed, so reports before number %d go to the backfill", stop_id)
        worker.send(
            Begin(
                archive=str(self._replica.archiver.path),
                tail=node.tail.path,
                status=status,
                arrays=roster.arrays.names,
                kinds=roster.kinds.names,
                masked_id=masked_id,
                holds_backfill=self.holds_backfill,
                exclude=self._exclude,
                planned=self._planned,
                is_awaited=node.is_unheld(seat),
            )
        )
        self.send_ties()
        self._send_news()

    @property
    def reads_all(self) -> bool:
        """Whether its part is the whole site."""
        return self._read is None

    @property
    def works(self) -> bool:
        """Whether it has lately spoken, or is busy with a part that no other core could do better."""
        silent_s = time.monotonic() - self._pulsed_s
        if self._worker.is_still or silent_s >= _VERY_SLOW_S:
            return False
        is_slow = silent_s >= _SLOW_S or self._is_unusually_silent()
        return not is_slow or (self._term is not None and not self._ready_standbys())

    def _is_unusually_silent(self) -> bool:
        """The first steps of a term have more to do than others."""
        is_settled = self._term is not None and self._pulsed_s > self._led_s + _LEAST_OWED_S
        usual_s = max(_LEAST_OWED_S, _SLOWEST_PULSES * self._slowest_s)
        return self.reads_all and is_settled and time.monotonic() - self._asked_s > usual_s

    @property
    def is_starting(self) -> bool:
        """Whether it is still loading its ground."""
        is_new = self._pulsed_s < self._begun_s and time.monotonic() - self._begun_s < _STARTING_S
        return is_new and not self._worker.is_still

    @property
    def is_catching_up(self) -> bool:
        """Whether it has lately begun or taken its part over, and has not yet been on time for a while."""
        now_s, since_s = time.monotonic(), self._begun_s if self._term is None else self._led_s
        is_behind = self.is_starting or self.lag_s >= _READY_LAG_S or now_s - self._behind_s < _ON_TIME_S
        return is_behind and now_s - since_s < _CATCHING_UP_S

    @property
    def lag_s(self) -> float:
        """How long ago it was sent the oldest reports that it has not said it has read."""
        return time.monotonic() - self._unread[0].time_s if self._unread else 0.0

    @property
    def is_ready(self) -> bool:
        """Whether it could lead with no stall."""
        is_prompt = self._replica.rest.is_resting or self.lag_s < _READY_LAG_S
        is_spared = not self.reads_all and time.monotonic() - self._node.strained_s < _UNREADY_S
        has_yielded = time.monotonic() - self._yielded_s <= _YIELD_S
        return self.pulse.is_ready and is_prompt and not (is_spared or has_yielded)

    def close(self) -> None:
        """Say that the process is ending."""
        self._is_closed = True
        self._changed.set()

    async def take_message(self) -> None:
        """Wait for the core's next message, or raise `WorkerEnded` or `StandbyFailed`."""
        if isinstance(message := await self._worker.receive(_STUCK_S), StepFailed):
            raise StandbyFailed
        silent_s, self._pulsed_s = time.monotonic() - self._pulsed_s, time.monotonic()
        kept_s = self._slowest_s * math.exp2(-silent_s / _SLOWEST_HALF_LIFE_S)
        # The first message comes only once it has loaded its ground.
        self._slowest_s = (
            max(kept_s, min(self._pulsed_s - self._asked_s, _SLOW_S)) if silent_s < math.inf else 0.0
        )
        self._asked_s = math.inf
        if _SLOW_S <= silent_s < math.inf:
            _logger.warning("the core of %s was silent for %.1f s", self.seat, silent_s)
        if isinstance(message, Pulse):
            self._behind_s = self._pulsed_s if self.lag_s >= _READY_LAG_S else self._behind_s
            self._count_cpu(message.cpu_s - self.pulse.cpu_s)
            self.read_id, self.pulse = message.next_report_id, message
            while self._unread and self._unread[0].stop_id <= self.read_id:
                self._unread.popleft()
            for cause, count in message.ignored.items():
                self._node.metrics.ignored.labels(cause).inc(count)
        elif isinstance(message, Decided) and message.term == self._term:
            self._node.metrics.locate.observe(message.took_s)
            self._steps += ((self._pulsed_s, step) for step in message.steps)
            self._changed.set()

    async def lead(self, tenure: Tenure) -> NoReturn:
        """Commit the core's batches for one term."""
        if not self._is_archived():
            await self._replica.archiver.flush()
        self._term, self._led_s = tenure.term, time.monotonic()
        self._send_news(waits=False)
        self.send_status()
        self._worker.send(Lead(tenure.term))
        try:
            async with running(*(self._keep_committing(tenure) for _ in range(_IN_FLIGHT - 1))):
                await self._keep_committing(tenure)
        finally:
            self._term = None
            self._steps.clear()
            self._worker.send(Lead(None))

    def expect_to_lead(self) -> None:
        """Have it do what it can of a takeover, and have the archive ready for one."""
        if not self.pulse.is_cold:
            self._send_news()
            self._worker.send(Suspected())
        if not self._is_archived():
            self._replica.archiver.hurry()

    def hear(self, record: Feed, outcome: Outcome) -> None:
        """Take a record of its part's."""
        if record.term == self._term:
            self._follower.hear(outcome.verdicts)

    def offer_news(self) -> None:
        """Send what the log has brought, unless that can wait."""
        waits_for_status = self.pulse.is_cold or self._replica.rest.is_resting
        is_due = time.monotonic() - self._sent_s >= _STANDBY_GAP_S and not waits_for_status
        if self._term is not None or (is_due and self.reads_all):
            self._send_news()
        elif is_due:
            self.send_status()

    def send_plan(self) -> None:
        """Send the parts' plan if it is new, and route by it from now on."""
        if (planned := self._newest_plan()).number != self._planned.number:
            self._send_news()
            self._planned, self._read = planned, _mask_of(planned.assignment())
            self._follower.follow(self._read)
            self._worker.send(Heard(b"", self._sent_id, -math.inf, [], [], self._feed_news()))
            self._worker.send(planned)

    def send_ties(self) -> None:
        """Send the ties in force."""
        ties = self._ledger.setting(TIES.key).value
        keys = [TIES.block_prefix + piece for piece in TIES.pieces(ties) if isinstance(piece, str)]
        self._worker.send(Tied(ties, {key: self._ledger.setting(key) for key in keys}))

    def send_exclusions(self, exclude: Exclude) -> None:
        """Send what does not count, if that has changed."""
        if exclude != self._exclude:
            # The reports go first, so that a leader knows which of them other cores may have read unaware.
            self._send_news(waits=names_of(exclude.withdrawals) == names_of(self._exclude.withdrawals))
            self._worker.send(exclude)
            self._exclude = exclude

    def send_status(self) -> None:
        """Send where the node stands, unless that can wait."""
        may_wait = self._term is None and not (self.reads_all or self._replica.rest.is_resting)
        if may_wait and time.monotonic() - self._told_s < _STANDBY_GAP_S:
            return
        self._send_news()
        self._worker.send(status := self._status())
        self._told_s = -math.inf if status.resting else time.monotonic()
        if not status.resting:
            self._asked_s = min(self._asked_s, time.monotonic())
        if self._term is not None and self.lag_s > _SOON_LATE_S:
            self._changed.set()

    def _is_archived(self) -> bool:
        """Return whether the archive has all that a new term reads there. New lines are sent instead."""
        part, stored, state = self._planned.part, self._replica.archiver.stored, self._ledger.state
        return (
            stored.checkpoints.get(part) == state.checkpoints.get(part)
            and stored.part_regions.get(part) == state.part_regions.get(part)
            and (stored.cursor_base, stored.epoch) == (state.cursor_base, state.epoch)
        )

    async def _keep_committing(self, tenure: Tenure) -> NoReturn:
        while not self._is_closed:
            self._yield_if_late()
            await tenure.until_in_order()
            if self._steps:
                await self._commit_waiting(tenure)
            elif not self._is_closed:
                self._changed.clear()
                await self._changed.wait()
        raise SeatLost("its core ended")

    def _count_cpu(self, used_s: float) -> None:
        span_s, self._counted_s = self._pulsed_s - self._counted_s, self._pulsed_s
        mean = (self._cpu_share * _READY_LAG_S + used_s) / (_READY_LAG_S + span_s)
        self._cpu_share = mean if self.lag_s > _READY_LAG_S else 1.0
        if self._term is not None and self.lag_s > _STRAINED_S and self._cpu_share < _STRAINED_SHARE:
            self._node.strained_s = self._pulsed_s
            self._strained_since_s = min(self._strained_since_s, self._pulsed_s)
            if self._pulsed_s - self._strained_since_s >= _SHED_AFTER_S:
                self._node.shed_s = self._pulsed_s
        elif self.lag_s <= _STRAINED_S:
            self._strained_since_s = math.inf

    def _ready_standbys(self) -> list[Beat]:
        return [beat for beat in self._node.presence.peers.beats(time.monotonic()) if self.seat in beat.ready]

    def _yield_if_late(self) -> None:
        if self.lag_s <= _SOON_LATE_S or self._cpu_share >= _STRAINED_SHARE:
            return
        lag, is_starved = self._node.presence.lag, self.lag_s > _LATE_S and self._cpu_share < _STARVED_SHARE
        if any(is_starved or lag.is_outdone_by(beat) for beat in self._ready_standbys()):
            self._yielded_s = time.monotonic()
            raise SeatLost("its core is short of CPU time and has fallen behind, and another node's has not")

    async def _commit_waiting(self, tenure: Tenure) -> None:
        decided_s = self._steps[0][0]
        if time.monotonic() - decided_s > _LONGEST_COMMIT_S:
            raise Unavailable("the log is too slow")
        steps, size = [], 0
        while self._steps and size < PART_BYTES:
            steps.append(self._steps.popleft()[1])
            size += len(steps[-1])
        await tenure.commit(Feed(tenure.term, tenure.sequence, steps))
        self._node.metrics.commit.observe(time.monotonic() - decided_s)

    def _send_news(self, *, waits: bool = True) -> None:
        stop_id, census = self._ledger.state.next_report_id, self._node.census
        if not (feed := self._feed_news()) and stop_id <= self._sent_id:
            return
        self._node.tail.catch_up()
        rows = self._ledger.reports.view(self._sent_id, stop_id)
        if waits and census.withdrawals:
            rows = before_awaited(rows, census.withdrawals, census.awaited_since_s(_COPY_WAIT_S))
        if len(rows):
            self._send_spared()
        arrays, kinds = self._ledger.roster.arrays.names, self._ledger.roster.kinds.names
        if len(rows) or feed or (len(arrays), len(kinds)) != (self._num_arrays, self._num_kinds):
            self._sent_id, self._sent_s = self._sent_id + len(rows), time.monotonic()
            self._unread.append(_Sent(self._sent_id, self._sent_s))
            heard_s = rows["received_s"].item(-1) if len(rows) else -math.inf
            own = reports_of(rows, self._read)
            new_arrays, new_kinds = arrays[self._num_arrays :], kinds[self._num_kinds :]
            self._worker.send(Heard(own, self._sent_id, heard_s, new_arrays, new_kinds, feed))
            self._num_arrays, self._num_kinds = len(arrays), len(kinds)

    def _feed_news(self) -> bytes | None:
        return self._follower.take(self._replica.archiver.stored)

    def _send_spared(self) -> None:
        withdrawals, told = self._node.census.withdrawals, self._exclude
        if withdrawals != told.withdrawals and names_of(withdrawals) == names_of(told.withdrawals):
            self._exclude = Exclude(withdrawals, told.absent)
            self._worker.send(Spare.between(told.withdrawals, withdrawals))

    def _newest_plan(self) -> Planned:
        plan = self._ledger.setting(PARTS_PLAN_KEY)
        return Planned(seat_number(self.seat), plan.version, plan.value)

    def _status(self) -> Status:
        stored, presence = self._replica.archiver.stored, self._node.presence
        is_placed = bool(self._ledger.state.placing.get(self.seat)) or self._read is not None
        is_spare = not is_placed and presence.peers.is_spare(presence.holds, time.monotonic())
        return Status(
            presence.peers.offset_s,
            stored.next_report_id,
            stored.stored_epoch,
            is_spare,
            self._replica.rest.is_resting,
            sheds=not self.reads_all and time.monotonic() - self._node.shed_s < _SHED_S,
            holds_old_debts=self._node.holds_old_debts(),
            clock_ahead_s=presence.peers.ahead_s,
        )


def _mask_of(assignment: Assignment) -> Mask | None:
    """Return by array whether a part reads it, or None for all. The last entry stands for the rest."""
    has_rest = assignment.owns_from != UNNUMBERED
    listed = np.concatenate([assignment.own, assignment.margin])
    mask = np.zeros(max(listed.max(initial=0) + 1, assignment.owns_from * has_rest) + 1, np.bool_)
    mask[listed] = mask[assignment.owns_from :] = True
    return None if mask.all() else mask
