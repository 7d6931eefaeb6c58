"""The leader's writer, which commits the site's reports together with the lines that they cause.

It takes the inputs that are waiting, works out the ids that the ledger will give their reports, lets the core
locate them, and appends them and the core's steps as one entry behind the term's fence. The next entry
leaves as soon as one of two is back, with all that has come meanwhile. Only a busy log has a gap: `Pacing`.

Invariants:
- Only the writer's entries add reports, and they count in order or not at all. So its ids are no guess.
- A step is never in an earlier entry than a report that the core had read when it made that step.
- Reports whose fate is not known here reach the core from the ledger, and no later ones overtake them.
"""

import asyncio
import contextlib
import math
import time
from collections import deque
from dataclasses import dataclass, field
from typing import NoReturn, Protocol

import numpy as np

from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import SeatLost, Tenure
from soundfix.cluster.tasks import running
from soundfix.model.arrays import Table
from soundfix.site.repeats import identities
from soundfix.store.blocks import join
from soundfix.store.ledger import Outcome
from soundfix.store.records import PART_BYTES, Beat, Feed, Foreseen, Record, Reports, decode_record

# With one, a report waits for half a commit on average before its own begins.
_IN_FLIGHT = 2
# The core usually takes a millisecond. After this long the reports go ahead, and their lines follow.
# So do the next ones, at once, until the core is this quick again.
_CORE_PATIENCE_S = 0.005
# Steps that wait longer than this are given up, which also bounds their memory.
_LONGEST_COMMIT_S = 5.0


class Locating(Protocol):
    """The leader's core, as the writer sees it."""

    def next_report_id(self) -> int | None:
        """Return the id that the core is to read next, or None if it takes only committed reports now."""

    def locate(self, reports: Table) -> None:
        """Give it the next reports. It answers through `Writer.decided`."""


@dataclass(slots=True)
class _Entry:
    """One that is being made, or is on its way."""

    inputs: list[bytes] = field(default_factory=list)
    identities: set[object] = field(default_factory=set)
    """Of the reports that the core was given."""
    foreseen: Foreseen | None = None
    goes_ahead: bool = False
    """Whether it has inputs whose effect only the ledger can tell."""


class Writer:
    """Lasts for one term."""

    def __init__(self, replica: Replica, tenure: Tenure, metrics: Metrics, core: Locating) -> None:
        self._replica, self._ledger, self._inbox = replica, replica.ledger, replica.forwarder.inbox
        self._tenure = tenure
        self._metrics = metrics
        self._core = core
        self._steps: deque[tuple[float, bytes]] = deque()
        self._unapplied: deque[_Entry] = deque()
        self._received_s, self._composed_s, self._given_s = 0.0, -math.inf, -math.inf
        self._given_id = self._located_id = 0
        self._core_is_prompt = True
        self._composing = asyncio.Lock()
        self._stirred = self._inbox.stirred

    @property
    def has_uncommitted_reports(self) -> bool:
        """Whether the core has read reports that the ledger has not taken, and perhaps never will."""
        return any(entry.identities for entry in self._unapplied)

    @property
    def _patience_s(self) -> float:
        return max(_CORE_PATIENCE_S, self._replica.pacing.gap_s / 2)

    def decided(self, steps: list[bytes], next_report_id: int) -> None:
        """Take the core's next steps, perhaps none, made with every report below this id."""
        now_s, located_id, self._located_id = time.monotonic(), self._located_id, next_report_id
        if next_report_id >= self._given_id > located_id:
            self._core_is_prompt = now_s - self._given_s <= self._patience_s
        self._steps += ((now_s, step) for step in steps)
        self._stirred.set()

    async def run(self) -> NoReturn:
        """Commit until the term is lost."""
        self._inbox.drop_stale()
        self._replica.observers.append(self._observe)
        try:
            async with running(*(self._keep_committing() for _ in range(_IN_FLIGHT - 1))):
                await self._keep_committing()
        finally:
            self._replica.observers.remove(self._observe)

    async def _keep_committing(self) -> NoReturn:
        while True:
            async with self._composing:
                while not (self._steps or self._may_take_inputs()):
                    await self._until_stirred()
                if (rest_s := self._composed_s + self._replica.pacing.gap_s - time.monotonic()) > 0:
                    await asyncio.sleep(rest_s)
                await self._tenure.until_in_order()
                entry = await self._compose()
            await self._commit(entry)

    async def _until_stirred(self) -> None:
        self._stirred.clear()
        await self._stirred.wait()

    def _may_take_inputs(self) -> bool:
        # Without this pause, each entry of a busy site would go ahead because the one before it did.
        return bool(self._inbox) and not (self._one_goes_ahead() and self._core.next_report_id() is not None)

    def _one_goes_ahead(self) -> bool:
        return any(entry.goes_ahead for entry in self._unapplied)

    async def _compose(self) -> _Entry:
        entry = _Entry(self._inbox.take(PART_BYTES) if self._may_take_inputs() else [])
        self._unapplied.append(entry)
        self._composed_s = time.monotonic()
        keeps_up = self._core_is_prompt and self._located_id >= self._given_id
        if (reports := self._foresee(entry)) is not None:
            entry.foreseen = Foreseen.of(reports)
            self._given_id, self._given_s = entry.foreseen.stop_id, time.monotonic()
            self._core.locate(reports)
            if keeps_up:
                await self._until_located()
        return entry

    def _foresee(self, entry: _Entry) -> Table | None:
        """Return the new reports of the entry's first inputs, as far as their fate is certain."""
        first_id, tables = self._core.next_report_id(), []
        for record in map(decode_record, entry.inputs):
            if isinstance(record, Beat):
                continue
            if first_id is None or not isinstance(record, Reports):
                entry.goes_ahead = True
                break
            if (table := self._ledger.foresee(record)) is None:
                entry.goes_ahead = True
                break
            if not record.rows:
                continue
            self._received_s = max(self._received_s, self._ledger.state.received_s, record.received_s)
            table["received_s"] = self._received_s
            tables.append(self._without_repeats(table, entry))
        if first_id is None or not entry.identities:
            return None
        reports = join(tables, tables[0].dtype)
        reports["id"] = np.arange(first_id, first_id + len(reports))
        return reports

    def _without_repeats(self, table: Table, entry: _Entry) -> Table:
        """Leave out the reports that are already on their way, and note the others in the entry."""
        keys, coming = identities(table), [each.identities for each in self._unapplied]
        if len(set(keys)) == len(keys) and all(others.isdisjoint(keys) for others in coming):
            entry.identities.update(keys)
            return table
        new = np.zeros(len(table), np.bool_)
        for row, key in enumerate(keys):
            if not any(key in others for others in coming):
                new[row] = True
                entry.identities.add(key)
        return table[new]

    async def _until_located(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._patience_s):
                while self._located_id < self._given_id:
                    await self._until_stirred()

    async def _commit(self, entry: _Entry) -> None:
        decided_s = self._steps[0][0] if self._steps else None
        if decided_s is not None and time.monotonic() - decided_s > _LONGEST_COMMIT_S:
            raise SeatLost("the log is too slow")
        steps, size = list[bytes](), sum(map(len, entry.inputs))
        while self._steps and (size < PART_BYTES or not steps):
            steps.append(self._steps.popleft()[1])
            size += len(steps[-1])
        if entry.inputs:
            self._metrics.entries.labels("ahead" if self._is_ahead(entry) else "located").inc()
        term, sequence = self._tenure.term, self._tenure.sequence
        feed = Feed(term, sequence, steps, fences_entry=True, foreseen=entry.foreseen)
        await self._tenure.commit(feed, entry.inputs)
        if decided_s is not None:
            self._metrics.commit.observe(time.monotonic() - decided_s)

    def _is_ahead(self, entry: _Entry) -> bool:
        return entry.goes_ahead or self._located_id < self._given_id

    def _observe(self, record: Record, outcome: Outcome) -> None:
        ours = isinstance(record, Feed) and record.term == self._tenure.term and record.fences_entry
        if ours and outcome.taken and self._unapplied.popleft().goes_ahead:
            self._stirred.set()
