"""The layout for the cache, and the short cuts that spare a fetch. None may change an answer."""

import numpy as np
import pytest

from soundfix.locate.cache import LINE_BYTES
from soundfix.locate.evidence import place_of_array
from soundfix.locate.locator import Locator
from soundfix.locate.memory import (
    HEARD,
    LISTENER,
    NOBODY,
    OWN_LINES,
    RECENT,
    SOURCE_LINES,
    TRACK,
    at,
    empty_memory,
    heard_between,
    note_heard,
    with_room,
)
from soundfix.locate.tracks import place_of_rival
from tests.locate.forest import forest, hear, numbered, play


def test_every_row_of_the_large_tables_begins_a_line():
    memory = with_room(empty_memory(streaming=True), 100, 1000)
    for table in (memory.heard, memory.tracks, memory.listeners):
        assert table.ctypes.data % LINE_BYTES == 0
        assert table.itemsize % (2 * LINE_BYTES) == LINE_BYTES


@pytest.mark.parametrize(
    ("record", "field", "line"),
    [
        (HEARD, "z_m", 1),
        (HEARD, "across", 2),
        (HEARD, "direction_chance", 3),
        (HEARD, "surge_cue", 4),
        (TRACK, "born_s", SOURCE_LINES),
        (LISTENER, "dead_s", 1),
        (LISTENER, "heard", OWN_LINES - 1),
    ],
)
def test_fields_lie_in_the_lines_that_are_fetched_for_them(record, field, line):
    assert record.fields[field][1] // LINE_BYTES == line


def test_a_ring_gives_what_a_scan_gives_though_reports_come_out_of_order():
    rng, listener = np.random.default_rng(1), empty_memory(streaming=True).listeners[0]
    times_s = np.arange(3 * RECENT) + rng.uniform(-4, 4, 3 * RECENT)
    for count, time_s in enumerate(times_s, 1):
        note_heard(listener, time_s, count)
        from_s, until_s = np.sort(count + rng.uniform(-10, 10, 2))
        found = [at(listener["heard"], place)["serial"] for place in heard_between(listener, from_s, until_s)]
        assert found == [k + 1 for k in np.argsort(times_s[:count]) if from_s <= times_s[k] <= until_s]


def test_a_tracks_sieve_hides_no_member():
    site = forest(side=20)
    places_m = np.random.default_rng(2).uniform(-2000, 2000, (8, 2))
    locator = Locator(site)
    play(locator, numbered(*(hear(site, *place_m, time_s=k, count=20) for k, place_m in enumerate(places_m))))
    memory = locator._memory
    tracks = memory.tracks[memory.tracks["serial"] != NOBODY]
    assert len(tracks) == len(places_m)
    for track in tracks:
        for heard in memory.heard[1 : memory.desk["last_heard"] + 1]:
            assert place_of_rival(memory, track, heard) == place_of_array(memory, track, heard["array"])
