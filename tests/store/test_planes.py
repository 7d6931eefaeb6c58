"""The compiled steps of packing give exactly what the plain ones do."""

import pickle

import numpy as np
import pytest

from soundfix.model.location import RegionState
from soundfix.model.report import REPORT
from soundfix.store.schema.blocks import pack_table
from soundfix.store.schema.district_state import Districts
from soundfix.store.schema.state import STORED_MARK
from soundfix.store.segments.directory import cover
from soundfix.store.segments.lines import LINE
from soundfix.store.segments.planes import outermost, pack_quickly, tile_order
from tests.support.store.ledgers import START_S, Store, report

ODD = np.dtype([("a", "u1"), ("b", "i8"), ("c", "f4", 5), ("d", "i2")])


@pytest.mark.parametrize(
    ("dtype", "rising"),
    [(REPORT, ("id", "received_s")), (LINE, ("cursor",)), (STORED_MARK, ()), (ODD, ("b",))],
)
@pytest.mark.parametrize("count", [0, 1, 255, 256, 257, 1000])
def test_a_table_is_packed_to_the_same_bytes(dtype, rising, count):
    data = np.random.default_rng(count).integers(
        0, 2 if dtype is LINE else 256, 2 * count * dtype.itemsize, np.uint8
    )
    for table in (data.view(dtype)[:count], data.view(dtype)[::2], np.frombuffer(data.tobytes(), dtype)):
        assert pack_quickly(table, rising) == pack_table(table, rising)


@pytest.mark.parametrize("seed", range(30))
def test_rows_are_dealt_into_tiles_as_by_a_stable_sort(seed):
    draw = np.random.default_rng(seed)
    cells = draw.choice(draw.integers(0, 256, draw.choice([1, 3, 200])), draw.integers(9, 900)).astype(
        np.uint8
    )
    order, bounds = np.empty(len(cells), np.int64), np.empty((draw.integers(1, 10), 3), np.int64)
    tile_order(cells, order, bounds)
    pieces = np.array_split(np.argsort(cells, kind="stable"), len(bounds))
    assert [each.tolist() for each in np.split(order, bounds[:-1, 0])] == [sorted(each) for each in pieces]
    assert bounds[:, 1:].tolist() == [[cells[each[0]], cells[each[-1]]] for each in pieces]


@pytest.mark.parametrize("spread_s", [0.0, 30.0, 3000.0, 1e9])
@pytest.mark.parametrize("count", [0, 1, 50, 4000])
def test_the_outermost_times_have_the_ranges_of_all(spread_s, count):
    times_s = START_S - np.random.default_rng(count).exponential(1.0, count) * spread_s
    few_s = outermost(times_s, 16.0)
    assert cover(few_s, few_s, 16.0, 64).tolist() == cover(times_s, times_s, 16.0, 64).tolist()


def test_a_state_that_the_archivist_leaves_encoded_is_stored_whole(tmp_path):
    store = Store(tmp_path / "archive.sqlite")
    store.submit([report()])
    store.publish(
        {}, regions=[RegionState(region="r1", state="healthy", reachable=1.0, arrays=3, published=START_S)]
    )
    store.state.placing, store.state.districts = {"leader": ["n1"]}, Districts(plan=2, maps={1: (2, 3)})
    changes = store.ledger.take_changes()
    store.writer.write(pickle.loads(pickle.dumps(changes.without_checkpoints({}))))
    assert store.archive.state() == store.state and store.state.regions
    store.close()
