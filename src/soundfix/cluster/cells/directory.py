"""Which cell is home to each report. No I/O.

The directory is the root's settings `move/<version>`, each of which hands some arrays from one cell to
another. A name that no move lists is at home in the root. A move is written twice: first as pending, and then
with the high-water marks of what the giver had stored when it sealed its log.

A report belongs to the earliest of its array's former homes whose marks it is not beyond, or else to the
present one. The marks never change, and a giver has no report beyond them. So a report's home is a fixed
function of its identity, and that one cell can tell its repeats without asking any other.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence, Set

import msgspec
import numpy as np

from soundfix.model.report import REPORT, Report
from soundfix.site.repeats import MARK, NEW, Repeats
from soundfix.store.cells import ROOT
from soundfix.store.state import Setting

MOVE_PREFIX = "move/"
MOVE_ARRAYS = 2000
"""The most in one move. With the longest names, and their marks, they still fit one record of the log."""
HELD = -1
"""In place of a cell, for a report whose array's move is pending."""


class Move(msgspec.Struct, frozen=True, gc=False):
    """One handover of arrays."""

    version: int
    """Moves are numbered from 1, in the order in which they became pending."""
    giver: int
    taker: int
    arrays: list[str]
    marks: bytes | None = None
    """A `MARK` for each array. None while the move is pending."""


class _Home(msgspec.Struct, frozen=True, gc=False):
    """An array's present home, and the chain of moves that brought it there."""

    cell: int
    after_s: float
    """A report with a later time is beyond the marks of all its former homes."""
    move: Move
    row: int
    before: "_Home | None"


def move_key(version: int) -> str:
    """Return the key of a move's setting. The zeros make the keys' order that of the versions."""
    return f"{MOVE_PREFIX}{version:010}"


class Directory:
    """Follows the root's settings."""

    def __init__(self, settings: Iterable[Setting] = ()) -> None:
        self.version = 0
        """Of the newest move, pending or not."""
        self.pending: dict[int, Move] = {}
        """By version."""
        self.moves: dict[int, Move] = {}
        """By version, and in that order."""
        self._homes: dict[str, _Home] = {}
        self._names: defaultdict[int, set[str]] = defaultdict(set)
        for setting in sorted(settings, key=lambda setting: setting.key):
            self.note(setting.key, setting.value)

    def note(self, key: str, value: bytes | None) -> Move | None:
        """Take a setting that the root has committed, and return it if it is a move."""
        if not key.startswith(MOVE_PREFIX) or value is None:
            return None
        move = msgspec.msgpack.decode(value, type=Move)
        was_pending = self.pending.pop(move.version, None) is not None
        self.version = max(self.version, move.version)
        self.moves[move.version] = move
        if move.marks is None:
            self.pending[move.version] = move
            latest_s = [math.inf] * len(move.arrays)
        else:
            latest_s = np.frombuffer(move.marks, MARK)["time_s"].tolist()
        for row, (name, after_s) in enumerate(zip(move.arrays, latest_s, strict=True)):
            before = self._homes[name].before if was_pending else self._homes.get(name)
            after_s = max(after_s, before.after_s) if before else after_s
            self._homes[name] = _Home(move.taker, after_s, move, row, before)
        self._names[move.giver].difference_update(move.arrays)
        self._names[move.taker].update(move.arrays)
        return move

    def home_of(self, array: str) -> int:
        """Return the cell that takes an array's new reports, or will once its move is complete."""
        home = self._homes.get(array)
        return ROOT if home is None else home.cell

    def homes_of(self, array: str, version: int | None = None) -> list[int]:
        """Return the cells that have been an array's home, up to a version. The last is that version's."""
        chain = self._chain(array)
        return [ROOT, *(home.cell for home in chain if version is None or home.move.version <= version)]

    def names_of(self, cell: int) -> Set[str]:
        """Return the arrays that moves have brought to a cell, and not taken away."""
        return self._names.get(cell, frozenset())

    def route(self, reports: Sequence[Report]) -> dict[int, list[Report]]:
        """Return the reports by their home, which may be HELD."""
        routed: defaultdict[int, list[Report]] = defaultdict(list)
        look_up, old = self._homes.get, []
        for report in reports:
            home = look_up(report.array)
            if home is None:
                routed[ROOT].append(report)
            elif report.time > home.after_s:
                routed[home.cell].append(report)
            elif home.move.marks is None:
                routed[HELD].append(report)
            else:
                old.append(report)
        if old:
            for report, cell in zip(old, self._homes_by_marks(old), strict=True):
                routed[cell].append(report)
        return routed

    def _homes_by_marks(self, reports: Sequence[Report]) -> list[int]:
        """Return the home of each of some reports whose arrays have moved, and are not moving."""
        steps = [(index, home) for index, report in enumerate(reports) for home in self._chain(report.array)]
        size = MARK.itemsize
        marks = b"".join(
            (home.move.marks or b"")[size * home.row : size * (home.row + 1)] for _, home in steps
        )
        table = np.zeros(len(steps), REPORT)
        table["array"] = np.arange(len(steps))
        table["boot"] = [reports[index].boot for index, _ in steps]
        table["array_time_s"] = [reports[index].time for index, _ in steps]
        within = np.flatnonzero(Repeats(np.frombuffer(marks, MARK)).peek(table) != NEW)
        cells = [self.home_of(report.array) for report in reports]
        # Backwards, so that the earliest home has the last word.
        for index, home in (steps[step] for step in within[::-1].tolist()):
            cells[index] = home.move.giver
        return cells

    def _chain(self, array: str) -> list[_Home]:
        chain, home = [], self._homes.get(array)
        while home is not None:
            chain.append(home)
            home = home.before
        return chain[::-1]
