"""Decides which cells there are and what each has, in the root's leader.

It works in rounds. Each looks at the root's settings and the cells' surveys, and mends whatever differs from
how things should be. Only the founding of cells is a decision that must outlive the leader, and it is
committed before anything is done about it. So the next leader needs nothing of this one's memory.

A taker has its ground before the giver loses it, and its neighbours read from it before a report goes there.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NoReturn, TypeVar

import msgspec
import numpy as np

from soundfix.cluster.cells import zoning
from soundfix.cluster.cells.answers import OpenPorts, PutSetting
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.cells.grounds import GroundPlanner, lost_arrays
from soundfix.cluster.cells.handover import Handovers
from soundfix.cluster.cells.surveys import GetSurvey, Survey, checksum
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.model.arrays import Mask
from soundfix.store.cells import (
    GROUND_KEY,
    MAX_CELLS,
    ROOT,
    CellSpec,
    Ground,
    cell_key,
    new_cursor_base,
    seed_key,
)
from soundfix.store.records import LEADER, Put

FOUNDING_KEY = "founding"
_ROUND_S, _RETRY_S = 2.0, 0.25
# Zoning grows with the site, so after a long one the planner rests this many times as long.
_REST_FACTOR = 20.0
# New cells read for this long before they publish, which is longer than a sound's reports take to come.
_WARM_S = 5.0
# Frames are joined only within a cell, and a cell begins with no past sounds to place an array from. So a
# site is divided once its largest frame has not grown by _GROWTH for a time, which falls as its share rises.
_GROWTH = 1.02
_STALLED_S_BY_SHARE = {0.98: 0.0, 0.9: 30.0, 0.0: 120.0}
# Nodes start at different times, and cells that were made for only some of them would be spread unevenly.
_NODES_WAIT_S = 60.0
# An array that its own cell has missed for this long may have been carried to another, so all of them read
# it. Each then polls its home, so only those that were lost last are sought in this way.
_LOST_S, _MOST_SOUGHT = 120.0, 100

_Value = TypeVar("_Value")
_encode = msgspec.msgpack.encode
_logger = logging.getLogger(__name__)


class Founding(msgspec.Struct, frozen=True):
    """New cells that are to take arrays from one parent. Each one's are under `_grant_key`."""

    cells: list[int]
    parent: int
    parent_epoch: int


def _grant_key(cell: int) -> str:
    return f"grant/{cell}"


class Planner:
    """For one term of the root's leader."""

    def __init__(
        self, root: Service, cells: CellClient, directory: Directory, most_arrays: int | None, num_nodes: int
    ) -> None:
        """Without `most_arrays` no cell is made or emptied, but those that exist are still looked after."""
        self._root, self._cells, self._directory, self._set_most_arrays = root, cells, directory, most_arrays
        self._num_nodes, self._began_s = num_nodes, time.monotonic()
        self._ledger = root.replica.ledger
        self._term = self._ledger.state.seats[LEADER].term
        self._handovers = Handovers(directory, cells, root.replica.commit, self._term)
        self._ground_planner = GroundPlanner(directory)
        self._given: dict[int, tuple[Ground, int]] = {}
        """The last ground that was worked out for each cell, and its checksum."""
        self._surveys: dict[int, Survey] = {}
        """The latest of each cell, which stands while the cell does not answer."""
        self._checksums: dict[int, int] = {}
        """Of the ground of each cell that has answered in this round."""
        self._settled: object = None
        """All that the last round saw, if it found nothing to do."""
        self._loads = zoning.Loads()
        self._lost_s: dict[str, float] = {}
        self._sought: set[str] = set()
        self._rest_s = 0.0
        self._largest_frame, self._grew_s = 0, -math.inf

    async def run(self) -> NoReturn:
        """Work until cancelled."""
        while True:
            try:
                await self.plan()
            except Unavailable as error:
                _logger.info("the planning of cells must wait: %s", error)
            # A move that is pending holds back reports.
            await asyncio.sleep(_RETRY_S if self._directory.pending else max(_ROUND_S, self._rest_s))

    async def plan(self) -> None:
        """Do one round."""
        self._rest_s = 0.0
        founding = self._read(FOUNDING_KEY, Founding)
        if not (founding or self._cells.specs or self._may_divide()):
            return
        for move in list(self._directory.pending.values()):
            with contextlib.suppress(Unavailable):
                await self._handovers.finish(move)
        if founding:
            await self._start_cells(founding)
        self._checksums = {}
        await asyncio.gather(*(self._survey(cell) for cell in (ROOT, *self._cells.specs)))
        if founding and {founding.parent, *founding.cells} <= self._checksums.keys():
            await self._hand_over(founding)
            return
        if self._directory.version and not (founding and founding.parent == ROOT):
            await self._tend(founding)
        if not founding and (founding := await self._decide()):
            await self._start_cells(founding)

    @property
    def _most_arrays(self) -> int | None:
        most_arrays = self._set_most_arrays
        return most_arrays and min(most_arrays, zoning.most_that_fit(self._ledger.roster.arrays.names))

    def _may_divide(self) -> bool:
        large = len(self._ledger.roster.arrays) > (self._set_most_arrays or math.inf)
        return large and len(self._nodes()) >= zoning.NUM_REPLICAS

    def _nodes(self) -> list[str]:
        return [node.name for node in self._root.health() if node.ready]

    async def _survey(self, cell: int) -> None:
        digest = self._surveys[cell].digest if cell in self._surveys else None
        with contextlib.suppress(Unavailable):
            standing = await self._cells.ask(cell, GetSurvey(digest))
            self._checksums[cell] = standing.ground_checksum
            self._loads.note(cell, standing.num_reports, time.monotonic())
            if standing.survey is not None:
                self._surveys[cell] = standing.survey

    async def _decide(self) -> Founding | None:
        """Commit the founding of new cells, if any are due."""
        nodes, most_arrays = self._nodes(), self._most_arrays
        awaited = self._num_nodes if time.monotonic() < self._began_s + _NODES_WAIT_S else 0
        if most_arrays is None or len(nodes) < max(zoning.NUM_REPLICAS, awaited):
            return None
        if self._cells.specs:
            sizes = {cell: len(self._directory.names_of(cell)) for cell in self._cells.specs}
            parent, num_parts = zoning.choose_split(sizes, self._loads.rates_hz, most_arrays, len(nodes))
        else:
            parent, num_parts = ROOT, self._count_first_cells(most_arrays, len(nodes))
        first = max(self._cells.specs, default=ROOT) + 1
        if num_parts < 2 or first + num_parts > MAX_CELLS:
            return None
        # Afresh, since the counts and the epoch change while the digest does not.
        survey = (await self._cells.ask(parent, GetSurvey(None))).survey
        assert survey is not None
        grants = await asyncio.to_thread(
            zoning.grants, survey, self._directory, parent, num_parts, first, most_arrays
        )
        if not grants:
            return None
        for cell, (own, margin) in grants.items():
            await self._put(_grant_key(cell), own)
            await self._put(seed_key(cell), own + margin)
        await self._put(FOUNDING_KEY, founding := Founding(list(grants), parent, survey.epoch))
        _logger.info("cell %d gives %s arrays to new cells", parent, [len(own) for own, _ in grants.values()])
        return founding

    def _count_first_cells(self, most_arrays: int, num_nodes: int) -> int:
        survey = self._surveys.get(ROOT, Survey())
        if survey.from_ties:
            return 0
        placed: Mask = survey.present
        largest = int(np.bincount(survey.frames[placed]).max(initial=0))
        if largest > _GROWTH * self._largest_frame:
            self._largest_frame, self._grew_s = largest, time.monotonic()
        num_arrays = np.count_nonzero(~self._root.census.absent())
        wait_s = min(wait_s for share, wait_s in _STALLED_S_BY_SHARE.items() if largest >= share * num_arrays)
        if placed.sum() > (self._set_most_arrays or 0) and time.monotonic() >= self._grew_s + wait_s:
            return zoning.count_cells(int(placed.sum()), most_arrays, num_nodes)
        return 0

    async def _start_cells(self, founding: Founding) -> None:
        for cell in founding.cells:
            nodes, specs = self._nodes(), self._cells.specs
            if cell not in specs and len(nodes) >= zoning.NUM_REPLICAS:
                others = ([member.node for member in spec.members] for spec in specs.values())
                members = [
                    await self._cells.ask_node(n, OpenPorts()) for n in zoning.choose_nodes(nodes, others)
                ]
                spec = CellSpec(cell, members, new_cursor_base(cell), founding.parent, founding.parent_epoch)
                # Never over an earlier write of it that has landed meanwhile, whose replicas may have begun.
                await self._commit(Put(cell_key(cell), 0, _encode(spec), self._term))

    def _granted(self, founding: Founding) -> zoning.Wanted:
        """Return the moves of a founding that have still to be made."""
        home_of = self._directory.home_of
        granted = {
            name: cell for cell in founding.cells for name in self._read(_grant_key(cell), list[str]) or ()
        }
        return {name: cell for name, cell in granted.items() if home_of(name) == founding.parent}

    async def _hand_over(self, founding: Founding) -> None:
        wanted = await asyncio.to_thread(self._granted, founding)
        grounds = await self._grounds(wanted)
        if cold := [cell for cell in founding.cells if not self._checksums[cell]]:
            await self._give_grounds({cell: Ground([], grounds[cell].read) for cell in cold})
            await asyncio.sleep(_WARM_S)
        await self._move(wanted, grounds)
        await self._put(FOUNDING_KEY, None)
        self._loads = zoning.Loads()
        for cell in founding.cells:
            await self._put(_grant_key(cell), None)
        _logger.info("cells %s have their arrays", founding.cells)

    async def _tend(self, founding: Founding | None) -> None:
        """Put arrays on their ground, and keep every cell's ground up to date."""
        digests = {cell: survey.digest for cell, survey in self._surveys.items()}
        self._note_lost()
        seen = (self._directory.version, digests, dict(self._checksums), founding, self._sought)
        if seen == self._settled:
            return
        began_s = time.monotonic()
        # A founding that has stalled keeps its arrays where they are, whichever cells have their ground.
        aside = {founding.parent, *founding.cells} if founding else set()
        surveys = {cell: self._surveys[cell] for cell in self._checksums.keys() - aside}
        wanted = await asyncio.to_thread(
            self._ground_planner.rehome, surveys, self._most_arrays or 0, self._sought
        )
        grounds = await self._grounds(wanted)
        self._rest_s = _REST_FACTOR * (time.monotonic() - began_s)
        cold = [cell for cell in aside if not self._checksums.get(cell)]
        await self._move(wanted, {cell: ground for cell, ground in grounds.items() if cell not in cold})
        self._settled = seen

    def _note_lost(self) -> None:
        now_s, lost = time.monotonic(), lost_arrays(self._surveys, self._directory)
        self._lost_s = {name: self._lost_s.get(name, now_s) for name in lost}
        overdue = [name for name, lost_s in self._lost_s.items() if now_s > lost_s + _LOST_S]
        self._sought = set(sorted(overdue, key=self._lost_s.__getitem__)[-_MOST_SOUGHT:])

    async def _grounds(self, wanted: zoning.Wanted) -> dict[int, Ground]:
        # The root's survey is of the whole site, and is out of date once the site has been divided.
        founding = self._read(FOUNDING_KEY, Founding)
        parent = founding.parent if founding else None
        surveys = {cell: each for cell, each in self._surveys.items() if cell != ROOT or cell == parent}
        cells = list(self._cells.specs)
        return await asyncio.to_thread(self._ground_planner.grounds, cells, surveys, wanted, self._sought)

    async def _move(self, wanted: zoning.Wanted, grounds: Mapping[int, Ground]) -> None:
        """Give the grounds, to the takers first, and then hand over the arrays."""
        moves: defaultdict[tuple[int, int], list[str]] = defaultdict(list)
        for name, taker in wanted.items():
            moves[self._directory.home_of(name), taker].append(name)
        await self._give_grounds(grounds, {taker for _, taker in moves})
        await self._give_grounds(grounds)
        for (giver, taker), names in moves.items():
            await self._handovers.move(giver, taker, names)

    async def _give_grounds(self, grounds: Mapping[int, Ground], only: Iterable[int] | None = None) -> None:
        """Tell the cells that answer, and that have another ground."""

        async def give(cell: int) -> None:
            if cell not in self._checksums or self._given.get(cell) == (grounds[cell], self._checksums[cell]):
                return
            value = _encode(grounds[cell])
            self._given[cell] = grounds[cell], checksum(value)
            if self._checksums[cell] != checksum(value):
                await self._cells.ask(cell, PutSetting(GROUND_KEY, value))
                self._checksums[cell] = checksum(value)

        results = await asyncio.gather(*map(give, grounds if only is None else only), return_exceptions=True)
        for error in filter(None, results):
            raise error

    def _read(self, key: str, kind: type[_Value]) -> _Value | None:
        value = self._ledger.setting(key).value
        return None if value is None else msgspec.msgpack.decode(value, type=kind)

    async def _put(self, key: str, value: object) -> None:
        version = self._ledger.setting(key).version
        await self._commit(Put(key, version, None if value is None else _encode(value), self._term))

    async def _commit(self, put: Put) -> None:
        if not (await self._root.replica.commit(put)).taken:
            raise Unavailable(f"another write of {put.key} came first, or this node no longer leads")
