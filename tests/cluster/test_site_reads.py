"""The rules by which a front chooses cells and joins their answers."""

import asyncio

import numpy as np
import pytest

from soundfix.cluster.cells.reads import FindReports
from soundfix.cluster.cells.site_exports import merged_reports, share_out
from soundfix.cluster.cells.site_history import may_hold
from soundfix.store.cuts import CellView
from soundfix.store.export import Exported
from soundfix.store.queries import Query
from tests.web.scripted import region


class Exporters:
    """Cells that give five reports at a time. NaN stands for a copy of another cell's report."""

    def __init__(self, received_s):
        self._received_s = received_s

    async def ask(self, cell, request):
        if isinstance(request, FindReports):
            return 0, len(self._received_s[cell])
        ids = range(request.first_id, request.stop_id)[:5]
        own = {each: at_s for each in ids if not np.isnan(at_s := self._received_s[cell][each])}
        return Exported(b"".join(b"%d %d\n" % (cell, each) for each in own), list(own.values())), ids.stop


@pytest.mark.parametrize("seed", range(5))
def test_the_merged_export_is_the_sorted_whole_through_ties_and_empty_chunks(seed):
    random = np.random.default_rng(seed)
    received_s = [np.sort(random.integers(0, 30, size)).astype(float) for size in (0, 3, 80, 200)]
    for own in received_s:
        own[random.random(len(own)) < 0.7] = np.nan

    async def export():
        chunks = merged_reports(Exporters(received_s), range(4), FindReports(0, None, None))
        return [tuple(map(int, line.split())) async for chunk in chunks for line in chunk.splitlines()]

    given = asyncio.run(export())
    for cell, own in enumerate(received_s):
        assert [each for home, each in given if home == cell] == np.flatnonzero(~np.isnan(own)).tolist()
    assert np.all(np.diff([received_s[cell][each] for cell, each in given]) >= 0)


def test_an_array_is_given_by_its_last_home_that_knows_it_and_never_by_a_neighbour():
    homes = {"stayed": [0], "moved": [0, 1], "moving": [0, 1, 2], "returned": [0, 1, 2, 1]}
    known = {0: list(homes), 1: list(homes), 2: ["moved", "returned"]}
    assert share_out(known, homes.__getitem__) == {0: ["stayed"], 1: ["moved", "moving", "returned"]}


def test_a_cell_is_asked_for_ground_that_it_once_had_and_always_once_a_frame_is_gone():
    regions, far = {"r1": region()}, Query(bbox=(50_000, 0, 51_000, 1000), frame="f1")
    assert not may_hold(CellView(regions, {"f1": (0, 0, 1024, 1024)}), far)
    assert may_hold(CellView(regions, {"f1": (0, 0, 50_176, 1024)}), far)
    assert may_hold(CellView(regions, {"f0": (0, 0, 1024, 1024)}), far)


def test_a_box_in_degrees_finds_a_cell_across_the_180th_meridian():
    view = CellView({}, {"": (-180.0, 10.0, -179.9, 10.1)})
    assert may_hold(view, Query(bbox=(179.9, 10.0, 179.99, 10.1)))
    assert may_hold(view, Query(bbox=(-180.0, -90.0, 180.0, 90.0)))
    assert not may_hold(view, Query(bbox=(179.0, 10.0, 179.5, 10.1)))
