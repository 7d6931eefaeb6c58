"""Decides the next cut from what the cells' replicas have said. No I/O: time comes as an argument.

It remembers nothing that matters for safety, so a new leader starts an empty one. A cut takes from a cell:
- only lines that a majority of its replicas have applied, so that they can be read after any one is lost;
- only lines that all its prompt replicas have applied, so that a front seldom has to ask twice;
- only lines of one epoch, so that each is stamped with the calibration that it was committed under.
"""

import math
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from soundfix.model.location import RegionReason, RegionState
from soundfix.store.cuts import START, CellView, Point, SiteHead
from soundfix.store.queries import Box
from soundfix.store.records import Reach, Run, ViewChange

LAG_S = 0.1
"""A replica that is this far behind a majority is not waited for until it has caught up."""
STALLED_S = 1.5
"""A cell that has had no majority for this long has its regions marked. An election takes less."""
# The regions of this many cells, at about 150 bytes each, keep a cut well within one entry of the log.
_MAX_VIEWS = 8
_NO_VIEW = CellView()
# A cut costs every node an entry, a call for each replica and a call for each cell that a front watches. So a
# busy site is cut less often: every 65 ms with 5 cells, and every 100 ms with 40.
_QUIET_GAP_S, _BUSY_GAP_S, _BUSY_GAP_PER_CELL_S = 0.010, 0.060, 0.001
_BUSY_LINES_PER_S = 500.0
_RATE_MEMORY_S = 1.0


class Progress(msgspec.Struct, array_like=True, frozen=True):
    """What one replica has beyond a cut."""

    point: Point
    """Where the runs end. With none, where the replica stands."""
    runs: list[Run]
    reach: Reach
    """Holds the runs' lines, and the regions if they are given."""
    regions_at: int
    """A position in the cell's log at which its regions were as they are now."""
    regions: list[RegionState] | None
    """None if the asker has them."""


def widen(reach: Reach, boxes: Iterable[tuple[str, Box]]) -> Reach:
    """Return a reach that also holds these boxes. It is the same object if it did so already."""
    for frame, box in boxes:
        old = reach.get(frame, box)
        new = (min(old[0], box[0]), min(old[1], box[1]), max(old[2], box[2]), max(old[3], box[3]))
        if new != reach.get(frame):
            reach = reach | {frame: new}
    return reach


@dataclass(slots=True)
class _Cell:
    nodes: Sequence[str]
    quorate_s: float
    """When a majority was last in touch."""
    heard: dict[str, Progress] = field(default_factory=dict)
    reached: deque[tuple[float, Point]] = field(default_factory=deque)
    """When a majority was first known to have each point after `due`."""
    due: Point = START
    """A majority has had this for LAG_S."""
    regions: list[RegionState] | None = None
    regions_at: int = -1
    reach: Reach = field(default_factory=dict)
    agreed: tuple[object, ...] = ()
    """What `_change_of_view` last found to need no change."""

    @property
    def quorate(self) -> bool:
        return 2 * len(self.heard) > len(self.nodes)

    def furthest_to_cut(self, now_s: float) -> Progress | None:
        if not self.quorate:
            return None
        self.quorate_s = now_s
        ranked = sorted(self.heard.values(), key=lambda progress: progress.point, reverse=True)
        majority = ranked[len(self.nodes) // 2]
        if majority.point > (self.reached[-1][1] if self.reached else self.due):
            self.reached.append((now_s, majority.point))
        while self.reached and self.reached[0][0] <= now_s - LAG_S:
            self.due = self.reached.popleft()[1]
        prompt = [progress for progress in ranked[len(self.nodes) // 2 :] if progress.point >= self.due]
        return prompt[-1] if prompt else majority


class Cutter:
    """One leader's knowledge of the cells."""

    def __init__(self) -> None:
        self._cells: dict[int, _Cell] = {}

    def set_replicas(self, replicas: Mapping[int, Sequence[str]], now_s: float) -> None:
        """Learn the site's cells, each with the nodes of its replicas."""
        self._cells = {number: self._cells.get(number) or _Cell((), now_s) for number in replicas}
        for number, cell in self._cells.items():
            cell.nodes = replicas[number]
            cell.heard = {node: progress for node, progress in cell.heard.items() if node in cell.nodes}

    def hear(self, number: int, node: str, progress: Progress) -> None:
        """Take a replica's answer."""
        cell = self._cells[number]
        cell.heard[node] = progress
        cell.reach = widen(cell.reach, progress.reach.items())
        if progress.regions is not None and progress.regions_at > cell.regions_at:
            cell.regions, cell.regions_at = progress.regions, progress.regions_at

    def lose(self, number: int, node: str) -> None:
        """Take note that a replica has failed to answer."""
        self._cells[number].heard.pop(node, None)

    def propose(
        self, head: SiteHead, views: Mapping[int, CellView], now_s: float
    ) -> tuple[list[Run], list[ViewChange]]:
        """Return the contents of the cut after `head`. Both are empty if nothing is new."""
        runs, changes = list[Run](), list[ViewChange]()
        for number, cell in self._cells.items():
            progress = cell.furthest_to_cut(now_s)
            change = _change_of_view(number, cell, views.get(number, _NO_VIEW), now_s)
            if change and len(changes) == _MAX_VIEWS:
                continue  # Its lines wait too, since they may lie beyond the reach that the fronts know.
            changes += [change] if change else []
            runs += _next_run(progress, head.cells.get(number, START)) if progress else []
        for number, view in views.items():
            if number not in self._cells and view.regions:
                changes.append(ViewChange(number, [], list(view.regions), {}))
        return runs, changes


class Pace:
    """How long a round of cutting lasts, by how fast the feed has lately grown."""

    def __init__(self, cursor: int, now_s: float) -> None:
        self._cursor, self._at_s, self._lines_per_s = cursor, now_s, 0.0

    def gap_s(self, cursor: int, num_cells: int, now_s: float) -> float:
        """Return the length of the round that begins now."""
        remembered = self._lines_per_s * math.exp((self._at_s - now_s) / _RATE_MEMORY_S)
        self._lines_per_s = remembered + (cursor - self._cursor) / _RATE_MEMORY_S
        self._cursor, self._at_s = cursor, now_s
        busy_gap_s = _BUSY_GAP_S + _BUSY_GAP_PER_CELL_S * num_cells
        return _QUIET_GAP_S + (busy_gap_s - _QUIET_GAP_S) * min(self._lines_per_s / _BUSY_LINES_PER_S, 1.0)


def _next_run(progress: Progress, cut: Point) -> list[Run]:
    cursor, epoch = cut
    for run in progress.runs:
        if run.last >= cursor and run.epoch >= epoch and (run.last, run.epoch) != cut:
            return [msgspec.structs.replace(run, after=max(run.after, cursor))]
    return []


def _change_of_view(number: int, cell: _Cell, view: CellView, now_s: float) -> ViewChange | None:
    stalled = now_s - cell.quorate_s > STALLED_S
    inputs = (view, cell.reach, cell.regions, cell.quorate, stalled)
    if cell.agreed and all(new is old for new, old in zip(inputs, cell.agreed, strict=True)):
        return None
    regions: Iterable[RegionState] = view.regions.values()
    if stalled:
        reason = RegionReason.STALLED.value
        regions = [msgspec.structs.replace(region, state="degraded", reason=reason) for region in regions]
    elif cell.quorate and cell.regions is not None:
        regions = cell.regions
    changed = [region for region in regions if _differs(region, view.regions.get(region.region))]
    removed = sorted(view.regions.keys() - {region.region for region in regions})
    reach = widen(view.reach, cell.reach.items())
    grown = {frame: box for frame, box in reach.items() if box != view.reach.get(frame)}
    if changed or removed or grown:
        return ViewChange(number, changed, removed, grown)
    cell.agreed = inputs
    return None


def _differs(new: RegionState, old: RegionState | None) -> bool:
    return old is None or msgspec.structs.replace(old, published=new.published) != new
