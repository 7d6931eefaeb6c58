"""Fetches the records that a step is about to read: see `cache.py`.

An array's listener says where its timelines end, and a timeline says where its reports are. So each link of
that chain is fetched for all the arrays before the next is followed for any.
"""

from soundfix.compiler.prefetch import fetch_at
from soundfix.locate.kernels.cache import LINE_BYTES, fetch, lines_before
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.heard import HEARD
from soundfix.locate.state.holds import hold_on
from soundfix.locate.state.memory import ENTRY, LISTENER, TRACK, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import heard_between, serial_at
from soundfix.model.jit import inlined

PAIRED_LINES = lines_before(HEARD, "across")
"""The lines of a report that say whether it can pair with another."""
WHOLE_LINES = lines_before(HEARD, "surge_cue")
"""The lines of a report that a search may read."""
TRACK_LINES = TRACK.itemsize // LINE_BYTES
WITNESS_LINES = lines_before(LISTENER, "perches")
POOLED_LINES = lines_before(LISTENER, "heard_block")
"""The lines of a listener that its neighbours pool."""
SOURCE_LINES = lines_before(TRACK, "odds")
"""The lines of a track that hold its source and its covariance."""
_ENTRY_BYTES = ENTRY.itemsize
# In a busy district, an array reports this often, and this many tracks a second are due at it.
_REPORTS_HZ, _TRACKS_HZ = 1.5, 6.0
_LONGEST_S = 12.0  # The processor itself sees that a longer span is being read in order.


@kernel
def fetch_listeners(scene: Scene, memory: Memory, num_near: int, lines: int) -> None:
    """Fetch the listeners of the posts in `scratch`."""
    for index in range(num_near):
        fetch(memory.listeners[scene.posts[memory.scratch["near"][index]]["array"]], lines)


@kernel
def fetch_timelines(scene: Scene, memory: Memory, num_near: int, from_s: float) -> None:
    """After `fetch_listeners`, fetch the timelines of those that have reported since a time."""
    for index in range(num_near):
        array = scene.posts[memory.scratch["near"][index]]["array"]
        # For any other the first array's is fetched, which costs less than a branch that cannot be foretold.
        listener = memory.listeners[array * (memory.listeners[array]["newest_s"] >= from_s)]
        fetch_heard(memory, listener, memory.scratch["now_s"] - from_s)


@inlined
def fetch_heard(memory: Memory, listener: Record, span_s: float) -> None:
    """Fetch the end of the timeline of an array's reports, as much of it as may cover this long."""
    _fetch_end(memory, listener["heard"], _REPORTS_HZ, span_s)


@inlined
def fetch_expected(memory: Memory, listener: Record, span_s: float) -> None:
    """Do the same for the tracks that it expects."""
    _fetch_end(memory, listener["expected"], _TRACKS_HZ, span_s)


@inlined
def _fetch_end(memory: Memory, span: Record, rate_hz: float, span_s: float) -> None:
    num_bytes = rate_hz * _ENTRY_BYTES * (min(span_s, _LONGEST_S) if span_s > 0 else 0.0)
    first, last = _ENTRY_BYTES * span["first"], _ENTRY_BYTES * (span["stop"] - 1)
    for line in range(2 + int(num_bytes / LINE_BYTES)):
        fetch_at(memory.entries[0], max(last - line * LINE_BYTES, first))


@kernel
def fetch_reports(scene: Scene, memory: Memory, num_near: int, from_s: float, lines: int, most: int) -> None:
    """After `fetch_timelines`, fetch those arrays' reports since a time, if their holds are at most this."""
    for index in range(num_near):
        listener = memory.listeners[scene.posts[memory.scratch["near"][index]]["array"]]
        for place in heard_between(memory, listener, from_s, listener["newest_s"]):
            serial = serial_at(memory, place)
            fetch(at(memory.heard, serial * (hold_on(memory, serial) <= most)), lines)


@kernel
def fetch_members(memory: Memory, track: Record) -> None:
    for k in range(track["count"]):
        fetch(at(memory.heard, track["members"][k]), WHOLE_LINES)


@kernel
def fetch_hearers(memory: Memory, track: Record, most: int, span_s: float) -> None:
    """Fetch so many of a track's first members, and the ends of their arrays' timelines."""
    members = track["members"][: min(track["count"], most)]
    for serial in members:
        fetch(at(memory.heard, serial), WHOLE_LINES - 1)
    for serial in members:
        fetch(memory.listeners[at(memory.heard, serial)["array"]], 1)
    for serial in members:
        fetch_heard(memory, memory.listeners[at(memory.heard, serial)["array"]], span_s)


@kernel
def fetch_tracks(memory: Memory, places: range) -> None:
    """Fetch the sources of the tracks at some places in a timeline."""
    for place in places:
        fetch(at(memory.tracks, serial_at(memory, place)), SOURCE_LINES)
