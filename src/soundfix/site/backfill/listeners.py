"""Says whose silence counts against a sound that the backfill finds.

A batch takes an array to have been listening only if it has a report there. On a busy site that is every
array, but on a quiet one it is only those whose strays happen to fall together. Where clocks rest on
receipts, such strays often fit a place, and nothing but the silence of the arrays between them shows that
they are none.
"""

import numpy as np

from soundfix.feed.history import History
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import HEARTBEAT_KIND

# An array that has delivered within this long is running. Heartbeats are seldom over 15 minutes apart.
_LATELY_S = 1000.0
# With this share of the arrays in a window, the rest add little, and the past is too much to read.
_BUSY_SHARE = 0.7


def silent_listeners(history: History, calibration: Calibration, heard: Table, since_s: float) -> Ints:
    """Return the arrays that were running just before a window, and that detected nothing in it.

    `heard` has all the reports of the window.
    """
    if not any(frame.by_receipts for frame in calibration.frames):
        return np.zeros(0, np.int64)
    sounded = np.unique(heard["array"][heard["kind"] != HEARTBEAT_KIND])
    if len(sounded) > _BUSY_SHARE * len(calibration.arrays):
        return np.zeros(0, np.int64)
    lately = history.reports_around(since_s - _LATELY_S, since_s)
    # One that delivered only later was cut off, and what it heard may still be on its way.
    running = lately["array"][lately["received_s"] < since_s]
    return np.setdiff1d(running, sounded).astype(np.int64)
