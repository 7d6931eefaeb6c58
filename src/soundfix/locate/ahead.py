"""Fetches the records that a step is about to read: see `cache.py`.

An array's listener says where its ring ends, and the ring says where its reports are. So each link is fetched
for all the arrays before the next is followed for any.
"""

from soundfix.locate.cache import fetch
from soundfix.locate.kernel import Record, kernel
from soundfix.locate.memory import (
    AWAITED,
    OWN_LINES,
    RECENT,
    SOURCE_LINES,
    WHOLE_LINES,
    Memory,
    at,
)
from soundfix.locate.scene import Scene
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW

# At the usual rates, most that is asked of an array concerns this many of its newest reports and tracks.
_NEWEST_REPORTS, _NEWEST_TRACKS = 4, 16
_ENTRIES_PER_LINE = 4
# The cache lines of a clock, a placement and a report as it came, and those of a track that `arrival` reads.
_CLOCK_LINES, _PLACEMENT_LINES, _REPORT_LINES, _ARRIVAL_LINES = 2, 4, 2, 2


@kernel
def fetch_listeners(scene: Scene, memory: Memory, num_near: int, lines: int) -> None:
    """Fetch the listeners of the posts on the desk."""
    for index in range(num_near):
        fetch(memory.listeners[scene.posts[memory.desk["near"][index]]["array"]], lines)


@kernel
def fetch_rings(scene: Scene, memory: Memory, num_near: int, from_s: float) -> None:
    """Fetch those listeners, and the ends of the rings of any that have reported since a time."""
    fetch_listeners(scene, memory, num_near, 1)
    for index in range(num_near):
        array = scene.posts[memory.desk["near"][index]]["array"]
        # For any other the first array's is fetched, which costs less than a branch that cannot be foretold.
        fetch_ring(memory.listeners[array * (memory.listeners[array]["newest_s"] >= from_s)])


@kernel
def fetch_ring(listener: Record) -> None:
    """Fetch the newest few entries in `heard`."""
    fetch(listener["heard"][(listener["num_heard"] - 1) % RECENT], 1)
    fetch(listener["heard"][(listener["num_heard"] - 1 - _ENTRIES_PER_LINE) % RECENT], 1)


@kernel
def fetch_reports(scene: Scene, memory: Memory, num_near: int, from_s: float) -> None:
    """After `fetch_rings`, fetch the first line of those arrays' newest reports since a time."""
    for index in range(num_near):
        listener = memory.listeners[scene.posts[memory.desk["near"][index]]["array"]]
        for back in range(_NEWEST_REPORTS):
            entry = listener["heard"][(listener["num_heard"] - 1 - back) % RECENT]
            fetch(at(memory.heard, entry["serial"] * (entry["time_s"] >= from_s)), 1)


@kernel
def fetch_members(memory: Memory, track: Record) -> None:
    for k in range(track["count"]):
        fetch(at(memory.heard, track["members"][k]), WHOLE_LINES)


@kernel
def fetch_tracks(memory: Memory, listener: Record, places: range) -> None:
    """Fetch the sources of the tracks at some places in a listener's `expected`."""
    for place in places:
        fetch(at(memory.tracks, listener["expected"][place % AWAITED]["serial"]), SOURCE_LINES)


@kernel
def fetch_coming(scene: Scene, memory: Memory, reports: Table, clock_rows: Ints, index: int) -> None:
    """Follow one more link for each of the three reports after the one at `index`."""
    if index + 3 < len(reports) and clock_rows[index + 3] != NO_ROW:
        fetch(memory.listeners[reports[index + 3]["array"]], OWN_LINES)
        fetch(scene.clocks[clock_rows[index + 3]], _CLOCK_LINES)
    if index + 2 < len(reports) and clock_rows[index + 2] != NO_ROW:
        listener = memory.listeners[reports[index + 2]["array"]]
        fetch(scene.placements[scene.clocks[clock_rows[index + 2]]["placement"]], _PLACEMENT_LINES)
        for back in range(1, _NEWEST_TRACKS + _ENTRIES_PER_LINE, _ENTRIES_PER_LINE):
            fetch(listener["heard"][(listener["num_heard"] - back) % RECENT], 1)
            fetch(listener["expected"][(listener["num_expected"] - back) % AWAITED], 1)
    if index + 1 < len(reports) and clock_rows[index + 1] != NO_ROW:
        listener, last = memory.listeners[reports[index + 1]["array"]], memory.desk["last_heard"]
        fetch(at(memory.heard, last + 2), WHOLE_LINES + 1)
        fetch(at(memory.reports, last + 2), _REPORT_LINES)
        stop = listener["num_expected"]
        for place in range(stop - _NEWEST_TRACKS, stop):
            fetch(at(memory.tracks, at(listener["expected"], place)["serial"]), _ARRIVAL_LINES)
        for back in range(2 * _NEWEST_REPORTS):
            entry = listener["heard"][(listener["num_heard"] - 1 - back) % RECENT]
            fetch(at(memory.heard, entry["serial"]), WHOLE_LINES)
