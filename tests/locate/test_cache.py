"""The layout for the cache, and the short cuts that spare a fetch. None may change an answer."""

import numpy as np
import pytest

from soundfix.locate.kernels.cache import LINE_BYTES, offset_of
from soundfix.locate.options import LocatorOptions
from soundfix.locate.state.heard import HEARD
from soundfix.locate.state.memory import LISTENER
from soundfix.locate.state.room import empty_memory, with_room
from soundfix.locate.state.scene import MAX_NEAR, find_near, lay_out
from tests.support.locate.forest import START_S, changed, forest


def test_every_row_of_the_large_tables_begins_a_line():
    memory = with_room(empty_memory(streaming=True), 100, 1000)
    for table in (memory.heard, memory.tracks, memory.listeners):
        assert table.ctypes.data % LINE_BYTES == 0
        assert table.itemsize % (2 * LINE_BYTES) == LINE_BYTES


@pytest.mark.parametrize(
    ("record", "field", "lines"),
    [(HEARD, "z_m", 1), (HEARD, "across", 2), (HEARD, "surge_cue", 4), (LISTENER, "expected", 1)],
)
def test_the_fields_that_are_read_together_fill_whole_lines(record, field, lines):
    assert offset_of(record, field) == lines * LINE_BYTES


@pytest.mark.parametrize("shift_m", [0.0, 31_000.0])
def test_the_grid_gives_the_posts_that_a_scan_gives_also_where_it_wraps_around(shift_m):
    site, rng = forest(side=20), np.random.default_rng(2)
    site = changed(site, "placements", position_m=site.placements["position_m"] + shift_m)
    scene, near = lay_out(site, [0], LocatorOptions()), np.zeros(MAX_NEAR, np.int64)
    for x_m, y_m, radius_m in rng.uniform([-3000, -3000, 100], [3000, 3000, 1500], (100, 3)):
        point = np.array([x_m + shift_m, y_m + shift_m, 0, START_S])
        count = find_near(scene, 0, point, 0, (radius_m, radius_m), near)
        inside = np.hypot(scene.posts["x_m"] - point[0], scene.posts["y_m"] - point[1]) <= radius_m
        assert sorted(near[:count]) == np.flatnonzero(inside).tolist()
