"""Applies the batches that the parts write to the feed.

Invariants:
- Cursors rise by one, and neither the epoch nor `published` falls, from each line to the next.
- A verdict rests only on the state, and on the lines after `State.least_seen`. Those are read at the start,
  so every node gives the same verdicts, and none reads its archive for one.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from soundfix.feed.history import Transactions, Verdict
from soundfix.feed.packed.lines import NO_LINES, PackedLines, warm_up_reading
from soundfix.feed.packed.packing import keep_json
from soundfix.model.location import RegionState
from soundfix.store.archive.reader import Archive
from soundfix.store.feed import races
from soundfix.store.feed.recent import RecentLines
from soundfix.store.feed.routing import Router
from soundfix.store.feed.stamping import stamped
from soundfix.store.feed.steps import ENDS, OldStep, PackedBatch, decode_batch, decode_old_step
from soundfix.store.schema.records import LEADER, SeatName, part_seat, seat_kind, seat_number
from soundfix.store.schema.state import MOST_EPOCHS_BEHIND, NOBODY, Changes, Seat, State

# Verdicts rest on this, so it is part of the log's format.
_MOMENT_S = 10.0  # A batch that has missed a line for one to two times this long is void.


class Added(NamedTuple):
    """What the steps of one record did."""

    in_order: bool
    """False if an `OldStep` would have broken the feed's order. Those before it count."""
    lines: PackedLines
    regions: list[RegionState] | None
    """Every region's state, if any has changed."""
    verdicts: list[Verdict]
    """One for each batch that ended in the record, and had lines."""


class FeedLedger:
    """It changes the feed's fields of the ledger's state. Fencing the records is the caller's business."""

    def __init__(self, archive: Archive, state: State, plan: Callable[[], int]) -> None:
        """`plan` gives the number of the parts' present plan."""
        self._archive, self.state, self._plan = archive, state, plan
        self.lines = RecentLines(archive, state.cursor)
        self.router = Router()
        self._taken_cursor = state.cursor
        self._in_force: list[tuple[int, int, float]] = []
        self._touches = races.Touches()
        self._touches.add(self.lines.between(state.least_seen, state.cursor))
        # The compiled code is loaded now, so that the first batch does not wait for it.
        warm_up_reading()
        stamped(NO_LINES, self._touches.standing(NO_LINES, Transactions(), 0), [], 0, 0, 0.0)

    def found(self, cursor_base: int) -> None:
        """Begin a new site's feed, whose first line will have the next cursor."""
        self.state.cursor_base = self.state.cursor = self._taken_cursor = cursor_base
        self.lines = RecentLines(self._archive, cursor_base)

    def add(self, steps: Sequence[bytes], seat: SeatName) -> Added:
        """Apply the steps of a seat's record."""
        state, verdicts = self.state, []
        after, regions, in_order = state.cursor, state.part_regions, True
        for step in steps:
            if step[0] > ENDS:
                if not (in_order := self._add_old(decode_old_step(step))):
                    state.seats[seat].origin = NOBODY
                    break
            elif (whole := state.seats[seat].gather(step[1:], step[0] == ENDS)) is not None:
                verdicts += self._add_batch(decode_batch(whole), seat)
        changed = None if state.part_regions is regions else state.regions
        return Added(in_order, self.lines.between(after, state.cursor), changed, verdicts)

    def give_changes(self, changes: Changes) -> None:
        """Add everything since the last call to some changes."""
        changes.lines = self.lines.between(self._taken_cursor, self.state.cursor)
        changes.in_force, self._in_force, self._taken_cursor = self._in_force, [], self.state.cursor

    def _add_batch(self, batch: PackedBatch, seat: SeatName) -> list[Verdict]:
        state = self.state
        published_s = max(batch.published_s, batch.closed_s)
        self._advance(batch.epoch if batch.epoch <= state.stored_epoch else 0, published_s)
        if not state.moments or state.published_s >= state.moments[-1][1] + _MOMENT_S:
            state.moments = (*state.moments[-1:], (state.cursor, state.published_s))
        verdicts = [self._add_lines(batch, state.seats[seat])] if batch.heads else []
        if batch.regions is not None:
            state.put_regions(seat_number(seat), batch.regions.changed, batch.regions.gone)
        # A checkpoint takes all of its batch's transactions as done.
        if batch.checkpoint is not None and all(all(each.cursors) for each in verdicts):
            state.put_checkpoint(part := seat_number(seat), batch.checkpoint)
            state.checkpoint_plans = state.checkpoint_plans | {part: batch.plan}
            self._forget_former_parts(self._plan())
        return verdicts

    def _add_lines(self, batch: PackedBatch, seat: Seat) -> Verdict:
        state, lines, least_epoch = self.state, batch.lines(), self._least_epoch(batch)
        is_founded = state.least_seen <= batch.seen <= state.cursor and (
            seat.stood_as_written or not batch.is_pipelined
        )
        if is_founded and least_epoch <= batch.epoch <= state.epoch:
            stands = self._touches.standing(lines, batch.transactions, batch.seen)
        else:
            stands = np.zeros(len(lines), np.bool_)
        stamps = state.epoch, state.published_s
        lines, cursors, is_marked = stamped(
            lines, stands, batch.transactions.first_fixes, state.cursor, *stamps
        )
        self._append(lines)
        marked = is_marked.nonzero()[0].tolist()
        seat.stood_as_written = len(lines.heads) == len(cursors) == state.cursor - batch.seen and not marked
        return Verdict(batch.published_s, cursors.tolist(), marked, least_epoch, state.published_s)

    def _least_epoch(self, batch: PackedBatch) -> int:
        """Return the epoch that a writer needs, in order to know which of its lines' frames have ended."""
        state, least = self.state, max(self.state.epoch - MOST_EPOCHS_BEHIND, 0)
        for epoch in range(max(batch.epoch, least) + 1, state.epoch + 1):
            if not set(batch.frames).isdisjoint(state.ended_frames.get(epoch, ())):
                least = epoch
        return least

    def _forget_former_parts(self, plan: int) -> None:
        """What a former part left is needed until every present one has a checkpoint of the present plan."""
        state = self.state
        former = [
            part for part in {*state.checkpoints, *state.part_regions} if part_seat(part) not in state.seats
        ]
        present = (seat_number(seat) for seat in state.seats if seat_kind(seat) == LEADER)
        if former and all(state.checkpoint_plans.get(part, 0) >= plan for part in present):
            for part in former:
                state.forget_part(part)

    def _add_old(self, step: OldStep) -> bool:
        state, lines = self.state, keep_json(step.lines)
        follow = lines.heads["cursor"].tolist() == list(
            range(state.cursor + 1, state.cursor + 1 + len(lines))
        )
        is_current = state.epoch <= step.epoch <= state.stored_epoch and step.published_s >= state.published_s
        if not (follow and is_current):
            return False
        self._advance(step.epoch, step.published_s)
        self._append(lines)
        if step.regions is not None:
            state.put_regions(0, step.regions)
        if step.checkpoint is not None and (
            whole := state.seats[LEADER].gather(step.checkpoint, not step.checkpoint_continues)
        ):
            state.put_checkpoint(0, whole)
        return True

    def _advance(self, epoch: int, published_s: float) -> None:
        state = self.state
        state.published_s = max(state.published_s, published_s)
        if epoch > state.epoch:
            self._in_force.append((state.epoch, epoch, state.published_s))
            state.epoch = epoch

    def _append(self, lines: PackedLines) -> None:
        self.state.cursor += len(lines.heads)
        self.lines.add(lines)
        self._touches.add(lines)
