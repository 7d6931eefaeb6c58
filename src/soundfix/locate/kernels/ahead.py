"""Fetches the records that a step is about to read: see `cache.py`.

An array's listener says where its rings end, and a ring says where its reports are. So each link of that
chain is fetched for all the arrays before the next is followed for any.
"""

from soundfix.compiler.prefetch import fetch_at
from soundfix.locate.kernels.cache import LINE_BYTES, fetch, offset_of
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.heard import HEARD
from soundfix.locate.state.memory import AWAITED, LISTENER, RECENT, TRACK, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import CLOCK, NO_ROW, PLACEMENT
from soundfix.model.jit import inlined
from soundfix.model.report import REPORT


def _lines(size: int) -> int:
    return -(-size // LINE_BYTES)


PAIRED_LINES = _lines(offset_of(HEARD, "across"))
"""The lines of a report that say whether it can pair with another."""
WHOLE_LINES = _lines(offset_of(HEARD, "surge_cue"))
"""The lines of a report that a search may read."""
TRACK_LINES = _lines(TRACK.itemsize)
POOLED_LINES = _lines(offset_of(LISTENER, "allowance"))
"""The lines of a listener that its neighbours pool."""
# The lines of a track that `arrival` reads, and those up to the end of its covariance.
_ARRIVAL_LINES = _lines(offset_of(TRACK, "covariance"))
_SOURCE_LINES = _lines(offset_of(TRACK, "born_s"))
# The lines of a listener that every report of its own reads, and those that a witness is asked for.
_OWN_LINES = _lines(offset_of(LISTENER, "heard_s"))
_WITNESS_LINES = 2
# Rows of these tables may begin anywhere in a line.
_CLOCK_LINES, _PLACEMENT_LINES, _REPORT_LINES = (
    _lines(each.itemsize) + 1 for each in (CLOCK, PLACEMENT, REPORT)
)
# The offsets of a listener's rings of times and serials, whose entries have this many bytes.
_HEARD_S, _HEARD = offset_of(LISTENER, "heard_s"), offset_of(LISTENER, "heard")
_EXPECTED_S, _EXPECTED = offset_of(LISTENER, "expected_s"), offset_of(LISTENER, "expected")
_ENTRY_BYTES = 8
_ENTRIES_PER_LINE = LINE_BYTES // _ENTRY_BYTES
NEWEST_REPORTS = 4
"""At the usual rates, most that is asked of an array concerns this many of its newest reports."""
# The same for the tracks that it expects.
_NEWEST_TRACKS = 16


@kernel
def fetch_listeners(scene: Scene, memory: Memory, num_near: int, lines: int) -> None:
    """Fetch the listeners of the posts in `scratch`."""
    for index in range(num_near):
        fetch(memory.listeners[scene.posts[memory.scratch["near"][index]]["array"]], lines)


@kernel
def fetch_rings(scene: Scene, memory: Memory, num_near: int, from_s: float) -> None:
    """Fetch those listeners, and the ends of the rings of any that have reported since a time."""
    fetch_listeners(scene, memory, num_near, _WITNESS_LINES)
    for index in range(num_near):
        array = scene.posts[memory.scratch["near"][index]]["array"]
        # For any other the first array's is fetched, which costs less than a branch that cannot be foretold.
        fetch_heard(memory.listeners[array * (memory.listeners[array]["newest_s"] >= from_s)], NEWEST_REPORTS)


@inlined
def fetch_heard(listener: Record, count: int) -> None:
    """Fetch the newest entries, at most a line's worth, of the rings of an array's reports."""
    for back in (1, count):
        offset = _ENTRY_BYTES * ((listener["num_heard"] - back) % RECENT)
        fetch_at(listener, _HEARD_S + offset)
        fetch_at(listener, _HEARD + offset)


@inlined
def fetch_expected(listener: Record, back: int) -> None:
    """Fetch an entry of the rings of the tracks that an array expects, counting back from the next."""
    offset = _ENTRY_BYTES * ((listener["num_expected"] - back) % AWAITED)
    fetch_at(listener, _EXPECTED_S + offset)
    fetch_at(listener, _EXPECTED + offset)


@kernel
def fetch_reports(scene: Scene, memory: Memory, num_near: int, from_s: float, lines: int) -> None:
    """After `fetch_rings`, fetch those arrays' newest reports since a time."""
    for index in range(num_near):
        listener = memory.listeners[scene.posts[memory.scratch["near"][index]]["array"]]
        for back in range(1, 1 + NEWEST_REPORTS * (listener["newest_s"] >= from_s)):
            place = (listener["num_heard"] - back) % RECENT
            fetch(at(memory.heard, listener["heard"][place] * (listener["heard_s"][place] >= from_s)), lines)


@kernel
def fetch_members(memory: Memory, track: Record) -> None:
    for k in range(track["count"]):
        fetch(at(memory.heard, track["members"][k]), WHOLE_LINES)


@kernel
def fetch_tracks(memory: Memory, listener: Record, places: range) -> None:
    """Fetch the sources of the tracks at some places in a listener's `expected`."""
    for place in places:
        fetch(at(memory.tracks, listener["expected"][place % AWAITED]), _SOURCE_LINES)


@kernel
def fetch_coming(scene: Scene, memory: Memory, reports: Table, clock_rows: Ints, index: int) -> None:
    """Follow one more link for each of the three reports after the one at `index`."""
    if index + 3 < len(reports) and clock_rows[index + 3] != NO_ROW:
        fetch(memory.listeners[reports[index + 3]["array"]], _OWN_LINES)
        fetch(scene.clocks[clock_rows[index + 3]], _CLOCK_LINES)
    if index + 2 < len(reports) and clock_rows[index + 2] != NO_ROW:
        listener = memory.listeners[reports[index + 2]["array"]]
        fetch(scene.placements[scene.clocks[clock_rows[index + 2]]["placement"]], _PLACEMENT_LINES)
        fetch_heard(listener, _ENTRIES_PER_LINE)
        for back in range(1, _NEWEST_TRACKS + _ENTRIES_PER_LINE, _ENTRIES_PER_LINE):
            fetch_expected(listener, back)
    if index + 1 < len(reports) and clock_rows[index + 1] != NO_ROW:
        listener, last = memory.listeners[reports[index + 1]["array"]], memory.scratch["last_heard"]
        fetch(at(memory.heard, last + 2), WHOLE_LINES + 1)
        fetch(at(memory.reports, last + 2), _REPORT_LINES)
        for back in range(1, 1 + _NEWEST_TRACKS):
            serial = listener["expected"][(listener["num_expected"] - back) % AWAITED]
            fetch(at(memory.tracks, serial), _ARRIVAL_LINES)
        for back in range(1, 1 + _ENTRIES_PER_LINE):
            place = (listener["num_heard"] - back) % RECENT
            fetch(at(memory.heard, listener["heard"][place]), WHOLE_LINES)
            # One that has yet to settle may now be read as it came.
            unsettled = listener["heard_s"][place] > listener["settled_s"]
            fetch(at(memory.reports, listener["heard"][place] * unsettled), _REPORT_LINES)
