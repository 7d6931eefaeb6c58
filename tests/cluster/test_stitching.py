"""The root's side of the stitch, against cells that answer from sketched maps."""

import asyncio
from types import SimpleNamespace

import msgspec

from soundfix.calibrate.publishing.anchors import read_stitch
from soundfix.cluster.cells.planner import FOUNDING_KEY, Founding
from soundfix.cluster.cells.stitching import Condense, Condensed, Stitching
from soundfix.cluster.errors import Unavailable
from soundfix.store.cells import ROOT
from soundfix.store.settings import TIES_KEY
from tests.calibrate.sketched import Sketch


class Site:
    """Stands for the root's service and for its client of the cells. Every answer is encoded."""

    def __init__(self):
        self.sketch, self.ties, self.down, self.told = Sketch(3, 1), [], set(), []
        self.specs = dict.fromkeys(self.sketch.cells)
        self.founding, self.replica = None, SimpleNamespace(ledger=self, observers=[])
        self.take_over()

    def setting(self, key):
        value = {TIES_KEY: self.ties, FOUNDING_KEY: self.founding}[key]
        return SimpleNamespace(value=value and msgspec.msgpack.encode(value))

    def take_over(self):
        self.stitching = Stitching(self, self, 0.0)

    def now_s(self):
        self.sketch.now_s += 10
        return self.sketch.now_s

    async def ask(self, number, request):
        if number in self.down:
            raise Unavailable("down")
        cell = self.sketch.cells.get(number)
        if isinstance(request, Condense):
            answer = Condensed(cell.pieces(request.ties), cell.stitch.rejected_ties)
            return msgspec.msgpack.decode(msgspec.msgpack.encode(answer), type=Condensed)
        self.told.append(number)
        if cell:
            cell.stitch = read_stitch(request.value)
            cell.publish()
        return None

    def rounds(self, count):
        """Return the cells that were told anything."""
        self.told = []
        for _ in range(count):
            asyncio.run(self.stitching.run_round())
        return sorted(self.told)


def test_cells_are_told_once_and_a_silent_one_still_joins_its_neighbours():
    site = Site()
    assert site.rounds(3) == [ROOT, 1, 2, 3]
    site.down, site.ties = {2}, site.sketch.ties(12)
    assert site.rounds(3) == [ROOT, 1, 3]
    names = site.sketch.names()
    assert names[1] == names[3] != names[2]
    assert site.sketch.judge([1, 3])[1].mean() <= 0.05
    site.down = set()
    site.rounds(2)
    assert set(site.sketch.names().values()) == {names[1]}


def test_a_new_leader_renames_nothing_while_the_cell_between_two_others_is_unheard():
    site = Site()
    site.rounds(1)
    names, site.down = site.sketch.names(), {2}
    site.take_over()
    site.rounds(6)
    assert site.sketch.names() == names


def test_nothing_is_stitched_until_the_division_is_over():
    site = Site()
    site.founding = Founding([1, 2, 3], ROOT, 1)
    assert not site.rounds(6)
    site.founding = None
    assert site.rounds(1) == [ROOT, 1, 2, 3]
