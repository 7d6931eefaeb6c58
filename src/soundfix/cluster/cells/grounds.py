"""Keeps each array on its cell's ground, and says what each cell must read. No I/O.

Distances are only ever taken within one cell's survey. So nothing here needs the cells to agree on their
axes or on the names of their frames, as they briefly do not when a site is tied or its frames join.

What has been worked out for a cell is kept until its survey changes or one of its arrays moves. So the cost
of a round follows what has changed, and not the size of the site.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Set
from dataclasses import dataclass

import numpy as np

from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.cells.surveys import Survey
from soundfix.cluster.cells.zoning import FULLEST, MERGE_SHARE, Wanted, homes_in, margins, tree_of
from soundfix.model.arrays import Ints
from soundfix.store.cells import ROOT, Ground

# An array stands on another cell's ground if none of this many nearest is its own cell's.
_NEIGHBOURS = 8


@dataclass(slots=True)
class _View:
    """A survey, as the directory stands."""

    survey: Survey
    homes: Ints
    moves: dict[int, int] | None = None
    """By row: the cell on whose ground the array stands, if that is not its home."""
    margins: dict[int, list[str]] | None = None


@dataclass(frozen=True, slots=True)
class _Reading:
    near: set[str]
    ground: Ground
    """Without the cells that it lists only because they read from it."""


class GroundPlanner:
    """Follows one directory."""

    def __init__(self, directory: Directory) -> None:
        self._directory, self._version = directory, directory.version
        self._views: dict[int, _View] = {}
        self._readings: dict[int, _Reading] = {}

    def rehome(self, surveys: Mapping[int, Survey], most_arrays: int, sought: Set[str]) -> Wanted:
        """Return the moves among these cells that put arrays on their ground, and that empty tiny cells."""
        self._forget_moved()
        home_of = self._directory.home_of
        sizes = {cell: len(self._directory.names_of(cell)) for cell in surveys if cell != ROOT}
        wanted: Wanted = {}
        for cell, survey in sorted(surveys.items()):
            view = self._view(cell, survey)
            if view.moves is None:
                view.moves = _adopted(survey, view.homes, sizes) | _strayed(survey, view.homes, cell)
            moves = view.moves | _absorbed(survey, view.homes, cell, sizes, most_arrays)
            if cell != ROOT and not sought.isdisjoint(survey.names):
                homeless = np.where([name in sought for name in survey.names], ROOT, view.homes)
                moves |= {row: cell for row, to in _adopted(survey, homeless, sizes).items() if to == cell}
            wanted |= {survey.names[row]: taker for row, taker in moves.items() if taker in sizes}
        return {name: to for name, to in wanted.items() if to != home_of(name) and home_of(name) in surveys}

    def grounds(
        self, cells: Collection[int], surveys: Mapping[int, Survey], wanted: Wanted, sought: Set[str]
    ) -> dict[int, Ground]:
        """Return the ground of the root and of each cell, for both during and after the wanted moves.

        Every cell that has any arrays reads those that are sought, to try to place them.
        """
        self._forget_moved()
        near: defaultdict[int, set[str]] = defaultdict(set)
        for surveyed, survey in surveys.items():
            for cell, names in self._margins(surveyed, survey, wanted).items():
                near[cell].update(names)
        taken: defaultdict[int, set[str]] = defaultdict(set)
        for name, cell in wanted.items():
            taken[cell].add(name)
        found = {ROOT: Ground([], {})}
        found |= {cell: self._ground(cell, near[cell], taken[cell], wanted, sought) for cell in cells}
        # Notes go both ways, and only between cells that list each other.
        read = {cell: dict(ground.read) for cell, ground in found.items()}
        for cell in cells:
            for source in {ROOT, *found[cell].read}:
                read[source].setdefault(cell, [])
        return {cell: Ground(found[cell].own, dict(sorted(read[cell].items()))) for cell in found}

    def _forget_moved(self) -> None:
        version = self._directory.version
        moves = [self._directory.moves[each] for each in range(self._version + 1, version + 1)]
        self._version = version
        if moved := {name for move in moves for name in move.arrays}:
            parties = {cell for move in moves for cell in (move.giver, move.taker)}
            self._views = {cell: v for cell, v in self._views.items() if moved.isdisjoint(v.survey.names)}
            self._readings = {
                cell: reading
                for cell, reading in self._readings.items()
                if cell not in parties and moved.isdisjoint(reading.near)
            }

    def _view(self, cell: int, survey: Survey) -> _View:
        view = self._views.get(cell)
        if view is None or view.survey is not survey:
            view = self._views[cell] = _View(survey, homes_in(survey, self._directory, {}))
        return view

    def _margins(self, cell: int, survey: Survey, wanted: Wanted) -> dict[int, list[str]]:
        if wanted and not wanted.keys().isdisjoint(survey.names):
            return margins(survey, homes_in(survey, self._directory, wanted))
        view = self._view(cell, survey)
        if view.margins is None:
            view.margins = margins(survey, view.homes)
        return view.margins

    def _ground(self, cell: int, near: set[str], taken: set[str], wanted: Wanted, sought: Set[str]) -> Ground:
        has = self._directory.names_of(cell)
        if has or taken:
            near = near.union(sought)
        settled = not taken and wanted.keys().isdisjoint(near) and wanted.keys().isdisjoint(has)
        if settled and (known := self._readings.get(cell)) and known.near == near:
            return known.ground
        own = taken.union(name for name in has if name not in wanted)
        read: defaultdict[int, list[str]] = defaultdict(list)
        for name in sorted(own | near):
            for source in {*self._directory.homes_of(name), wanted.get(name, cell)} - {cell}:
                read[source].append(name)
        ground = Ground(sorted(own), dict(read))
        if settled:
            self._readings[cell] = _Reading(near, ground)
        return ground


def lost_arrays(surveys: Mapping[int, Survey], directory: Directory) -> list[str]:
    """Return the arrays that their own cells cannot find."""
    lost = ((cell, each.names[row]) for cell, each in surveys.items() for row in np.flatnonzero(each.lost))
    return [name for cell, name in lost if cell != ROOT and directory.home_of(name) == cell]


def _adopted(survey: Survey, homes: Ints, sizes: Mapping[int, int]) -> dict[int, int]:
    """Return a cell for each placed array of the root's: that of the nearest array that has one."""
    new, known = np.flatnonzero(survey.present & (homes == ROOT)), np.flatnonzero(homes != ROOT)
    if not len(new) or not len(known) or not sizes:
        return {}
    nearest = known[tree_of(survey.ground_m[known]).query(survey.ground_m[new])[1]]
    # The first arrays of a new frame have no neighbours.
    smallest = min(sizes, key=lambda cell: (sizes[cell] == 0, sizes[cell]))
    takers = np.where(survey.frames[nearest] == survey.frames[new], homes[nearest], smallest)
    return dict(zip(new.tolist(), takers.tolist(), strict=True))


def _strayed(survey: Survey, homes: Ints, cell: int) -> dict[int, int]:
    """Return another cell for each of a cell's arrays that has been carried in among that one's."""
    known, own = np.flatnonzero(homes != ROOT), np.flatnonzero(survey.present & (homes == cell))
    if cell == ROOT or len(known) <= _NEIGHBOURS or not len(own):
        return {}
    tree = tree_of(survey.ground_m[known])
    nearest = known[tree.query(survey.ground_m[own], k=_NEIGHBOURS + 1)[1]]
    alone = (homes[nearest] == cell).sum(axis=1) == 1
    alone &= (survey.frames[nearest] == survey.frames[own, None]).all(axis=1)
    return {
        row: Counter(homes[rows].tolist()).most_common(1)[0][0]
        for row, rows in zip(own[alone].tolist(), nearest[alone], strict=True)
    }


def _absorbed(
    survey: Survey, homes: Ints, cell: int, sizes: Mapping[int, int], most_arrays: int
) -> dict[int, int]:
    """Return the arrays of tiny neighbours that a cell takes: those that it has placed, in its margin.

    Its margin then reaches further, so a tiny cell is emptied with no array ever lacking a calibration.
    """
    rank = (sizes.get(cell, 0), cell)
    tiny = [
        other for other, size in sizes.items() if size < MERGE_SHARE * most_arrays and (size, other) < rank
    ]
    if not tiny or not 0 < rank[0] <= FULLEST * most_arrays:
        return {}
    near = set(margins(survey, homes).get(cell, ()))
    rows = np.flatnonzero(survey.present & np.isin(homes, tiny)).tolist()
    return {row: cell for row in rows if survey.names[row] in near}
