"""Fetches what the next few reports will need, while the one before them is taken: see `kernels/ahead.py`."""

import math

from soundfix.compiler.prefetch import fetch_at
from soundfix.locate.associate.evidence import ECHO_WINDOW_S
from soundfix.locate.associate.intake import REPEAT_WINDOW_S
from soundfix.locate.clutter.detectors import SETTLED_S
from soundfix.locate.clutter.retriggers import CHAINS, LONGEST_GAP_S
from soundfix.locate.kernels.ahead import WHOLE_LINES, fetch_expected, fetch_heard
from soundfix.locate.kernels.cache import LINE_BYTES, fetch, lines_before, offset_of
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import LISTENER, TRACK, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import expected_between, heard_between, serial_at, time_at
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import CLOCK, NO_ROW, PLACEMENT
from soundfix.model.report import REPORT

# The lines of a listener that every report of its own reads.
_OWN_LINES = lines_before(LISTENER, "chains") + lines_before(CHAINS, "gaps_s")
# The lines of a track that `arrival` reads, and where those begin that change as it loses a member.
_ARRIVAL_LINES = lines_before(TRACK, "covariance")
_RELEASE_BYTES = tuple(offset_of(TRACK, name) for name in ("count", "odds", "region", "members", "gains"))
# Rows of these tables may begin anywhere in a line.
_CLOCK_LINES, _PLACEMENT_LINES, _REPORT_LINES = (
    (each.itemsize - 1) // LINE_BYTES + 2 for each in (CLOCK, PLACEMENT, REPORT)
)
_DUE_S = 0.6  # A report is compared with the tracks that are due this much later.


@kernel
def fetch_coming(
    scene: Scene, memory: Memory, reports: Table, clock_rows: Ints, times_s: Floats, index: int
) -> None:
    """Follow one more link for each of the three reports after the one at `index`."""
    last = memory.scratch["last_heard"]
    fetch(at(memory.heard, last + 3), WHOLE_LINES + 1)
    fetch(at(memory.reports, last + 3), _REPORT_LINES)
    for offset in _RELEASE_BYTES:
        fetch_at(at(memory.tracks, at(memory.heard, last + 2)["track"]), offset)
    if index + 3 < len(reports) and clock_rows[index + 3] != NO_ROW:
        fetch(memory.listeners[reports[index + 3]["array"]], _OWN_LINES)
        fetch(scene.clocks[clock_rows[index + 3]], _CLOCK_LINES)
    if index + 2 < len(reports) and clock_rows[index + 2] != NO_ROW:
        listener = memory.listeners[reports[index + 2]["array"]]
        fetch(scene.placements[scene.clocks[clock_rows[index + 2]]["placement"]], _PLACEMENT_LINES)
        fetch_heard(memory, listener, REPEAT_WINDOW_S)
        fetch_expected(memory, listener, 2 * ECHO_WINDOW_S)
    if index + 1 < len(reports) and clock_rows[index + 1] != NO_ROW:
        _fetch_past(memory, memory.listeners[reports[index + 1]["array"]], times_s[index + 1])


@kernel
def _fetch_past(memory: Memory, listener: Record, time_s: float) -> None:
    """Fetch the tracks and the reports that an array's next report will be weighed against."""
    for place in expected_between(memory, listener, time_s - ECHO_WINDOW_S, time_s + _DUE_S):
        fetch(at(memory.tracks, serial_at(memory, place)), _ARRIVAL_LINES)
    from_s = min(time_s - REPEAT_WINDOW_S, listener["settled_s"])
    lines = WHOLE_LINES if listener["surged_s"] >= from_s else 1
    for place in heard_between(memory, listener, from_s, math.inf):
        serial, then_s = serial_at(memory, place), time_at(memory, place)
        fetch(at(memory.heard, serial), lines)
        # One that now settles, or that the next may be a retrigger of, is read as it came too.
        if listener["settled_s"] <= then_s <= time_s - SETTLED_S or then_s > time_s - LONGEST_GAP_S:
            fetch(at(memory.heard, serial), WHOLE_LINES + 1)
            fetch(at(memory.reports, serial), _REPORT_LINES)
