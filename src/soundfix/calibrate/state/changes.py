"""The lasting record of what has happened to each array: its reboots, steps, moves and turns.

Each array keeps its newest few of each kind, so nightly reboots never push out a move. A new change takes
the row of the one that it pushes out, because epochs are stored as differences. Older ones remain in the
epochs of their time.
"""

from collections import defaultdict
from typing import Any

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.calibration import CHANGE, NO_ROW, Calibration, Reason

_KEPT_OF_A_KIND = 3  # enough to show a habit; the largest site's table then stays under 20 MB
# Gusts and paths' biases make a good clock seem to step by up to this much. That is followed, not recorded.
_LEAST_STEP_S = 0.025
# Two records that agree this well in time and in size are of one step.
_SAME_MOMENT_S = 5.0
_SAME_STEP_SHARE = 0.3


class ChangeLog:
    """`CHANGE` rows, carried on from those of an epoch."""

    def __init__(self, earlier: Table | None = None) -> None:
        self._table: Table | None = np.zeros(0, CHANGE) if earlier is None else earlier
        self._records = self._table.tolist()
        self._next_number = int(self._table["number"].max(initial=0)) + 1
        self._rows: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
        """By array and kind, oldest first."""
        for row in np.argsort(self._table["number"]).tolist():
            self._rows[_key(*self._table[["array", "what"]][row].item())].append(row)

    @property
    def table(self) -> Table:
        """Every change that is kept. The caller must not alter it."""
        if self._table is None:
            self._table = np.array(self._records, CHANGE)
        return self._table

    def add(
        self,
        array: int,
        what: Reason,
        time_s: float,
        first_id: int = NO_ROW,
        step_s: float = 0.0,
        *,
        again: bool = False,
    ) -> None:
        """Record a change. The arguments are fields of `CHANGE`.

        A step that is measured or dated `again` takes the place of its earlier record, with a new number.
        """
        if what == Reason.CLOCK_STEPPED and abs(step_s) < _LEAST_STEP_S:
            return
        rows = self._rows[_key(array, what)]
        same = [row for row in rows if _is_same_step(self._records[row], time_s, first_id, step_s, again)]
        first_id = min({first_id, *(self._records[row][4] for row in same[-1:])} - {NO_ROW}, default=NO_ROW)
        record = (self._next_number, array, int(what), time_s, first_id, step_s, 0.0, 0.0)
        if same:
            rows.append(rows.pop(rows.index(same[-1])))
            self._records[rows[-1]] = record
        elif len(rows) < _KEPT_OF_A_KIND:
            rows.append(len(self._records))
            self._records.append(record)
        else:
            rows.append(rows.pop(0))
            self._records[rows[-1]] = record
        self._next_number, self._table = self._next_number + 1, None

    def measure(self, array: int, moved_m: float, turned_rad: float) -> None:
        """State how far an array went in its last move or turn. It is a turn if it has not moved at all."""
        for row in self._rows[_key(array, Reason.MOVED)][-1:]:
            number, _, _, time_s, first_id, *_ = self._records[row]
            what = int(Reason.MOVED if moved_m else Reason.TURNED)
            self._records[row] = (number, array, what, time_s, first_id, 0.0, moved_m, turned_rad)
            self._table = None


def moves_found_s(changes: Table, published: Calibration, now_s: float) -> dict[int, float]:
    """Return `Calibration.moves_found_s` for the epoch that follows a `published` one with these changes."""
    moves = changes["number"][np.isin(changes["what"], (Reason.MOVED, Reason.TURNED))]
    news = dict.fromkeys(np.setdiff1d(moves, published.changes["number"]).tolist(), now_s)
    known = published.moves_found_s | news
    return {number: known[number] for number in moves.tolist() if number in known}


def _is_same_step(record: Any, time_s: float, first_id: int, step_s: float, again: bool) -> bool:
    _, _, _, was_s, was_id, was_step_s, *_ = record
    at_once = NO_ROW not in (was_id, first_id) and (
        was_id == first_id or abs(was_s - time_s) < _SAME_MOMENT_S
    )
    return bool((again or at_once) and abs(was_step_s - step_s) < _SAME_STEP_SHARE * abs(step_s))


def _key(array: int, what: int) -> tuple[int, int]:
    """Moves and turns are one kind, since either may turn out to be the other."""
    return int(array), int(Reason.MOVED if what == Reason.TURNED else what)
