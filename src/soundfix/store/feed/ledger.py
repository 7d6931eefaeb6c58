"""Applies the steps of the feed.

Invariant: cursors rise by one, and neither the epoch nor `published` falls, from each line to the next.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Ints
from soundfix.model.location import RegionState
from soundfix.site.feed.packed.lines import NO_LINES, PackedLines, warm_up_reading
from soundfix.store.archive import Archive
from soundfix.store.feed import races
from soundfix.store.feed.recent import RecentLines
from soundfix.store.feed.steps import NewLines, Step, decode_step
from soundfix.store.records import LEADER, SeatName, seat_number
from soundfix.store.state import NOBODY, Changes, State


class Added(NamedTuple):
    """What the steps of one record did."""

    in_order: bool
    """False if one of them would have broken the invariant. Those before it count."""
    lines: PackedLines
    regions: list[RegionState] | None
    cursors: list[Ints]
    """For each step with deals: the cursor that each of its lines was given, or 0 if it is void."""


class FeedLedger:
    """It changes the feed's fields of the ledger's state. Fencing the records is the caller's business."""

    def __init__(self, archive: Archive, state: State) -> None:
        self._archive, self._state = archive, state
        self.lines = RecentLines(archive, state.cursor)
        self._taken_cursor = state.cursor
        self._in_force: list[tuple[int, int, float]] = []
        warm_up_reading()
        races.standing(NO_LINES, races.Deals(), 0, NO_LINES)  # This loads its compiled code.

    def found(self, cursor_base: int) -> None:
        """Begin a new site's feed, whose first line will have the next cursor."""
        self._state.cursor_base = self._state.cursor = self._taken_cursor = cursor_base
        self.lines = RecentLines(self._archive, cursor_base)

    def add(self, steps: Sequence[bytes], seat: SeatName = LEADER) -> Added:
        """Apply the steps of a part's record."""
        after, in_order, regions, cursors = self._state.cursor, True, None, []
        for step in map(decode_step, steps):
            if step.lines is not None and step.lines.deals is not None:
                cursors.append(self._add_deals(step, step.lines, step.lines.deals))
            elif not (in_order := self._add_in_order(step, seat)):
                # The leader has lost track of the feed. A new term starts again from what is committed.
                self._state.seats[seat].origin = NOBODY
                break
            regions = regions if step.regions is None else self._state.regions
        return Added(in_order, self.lines.between(after, self._state.cursor), regions, cursors)

    def give_changes(self, changes: Changes) -> None:
        """Add everything since the last call to some changes."""
        changes.lines = self.lines.between(self._taken_cursor, self._state.cursor)
        changes.in_force, self._in_force, self._taken_cursor = self._in_force, [], self._state.cursor

    def _add_in_order(self, step: Step, seat: SeatName) -> bool:
        state, lines = self._state, step.lines_after(self._state.cursor)
        if lines is None or not self._is_current(step) or step.published_s < state.published_s:
            return False
        self._commit(lines, step.epoch, step.published_s)
        if step.regions is not None:
            state.put_regions(seat_number(seat), step.regions)
        last = not step.checkpoint_continues
        if step.checkpoint is not None and (whole := state.seats[seat].gather(step.checkpoint, last)):
            state.put_checkpoint(seat_number(seat), whole)
        return True

    def _add_deals(self, step: Step, new: NewLines, deals: races.Deals) -> Ints:
        """The verdict rests on the state and on committed lines alone, so a restart cannot change it."""
        state, lines = self._state, step.as_written(new)
        after, cursors = state.cursor, np.zeros(len(lines), np.int64)
        oldest = max(after - races.MOST_UNSEEN_LINES, state.cursor_base, *(stop for _, stop in state.holes))
        if oldest <= new.seen <= after and self._is_current(step):
            stands = races.standing(lines, deals, new.seen, self.lines.between(new.seen, after))
            published_s = max(step.published_s, state.published_s)
            self._commit(
                races.renumbered(lines, stands, new.seen, after, published_s), step.epoch, published_s
            )
            cursors[stands] = np.arange(after, state.cursor) + 1
        return cursors

    def _is_current(self, step: Step) -> bool:
        return self._state.epoch <= step.epoch <= self._state.stored_epoch

    def _commit(self, lines: PackedLines, epoch: int, published_s: float) -> None:
        state = self._state
        if epoch > state.epoch:
            self._in_force.append((state.epoch, epoch, published_s))
        state.epoch, state.published_s = epoch, published_s
        state.cursor += len(lines)
        self.lines.add(lines)
