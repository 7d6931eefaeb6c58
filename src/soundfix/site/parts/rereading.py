"""How much of the past a locator that starts reads again, to find the tracks that were open.

Sounds in the first part of it are cut short, so their tracks are left to the backfill.
"""

import numpy as np

from soundfix.feed.history import History
from soundfix.model.arrays import Table

REREAD_S = 10.0
"""A new core reads this much."""
REPLAY_S = 6.0
"""A cold core that must lead at once reads this much."""
_MOST_REREAD = 40_000  # More reports would take seconds, so a busier part reads only the shorter span.
# A cold core that is to stand by reads as far back as a locator remembers saws and known spots, but within
# these bounds only about half a second's work.
_STANDBY_REPLAY_S = (4.0, 30.0)
_STANDBY_REPLAY_REPORTS = 20_000


def standby_replay_s(load_hz: float) -> float:
    """Return how much a cold core reads in order to stand by."""
    return float(np.clip(_STANDBY_REPLAY_REPORTS / (load_hz + 1), *_STANDBY_REPLAY_S))


def recent_past(history: History, stop_id: int, span_s: float) -> Table:
    """Return the reports received in this span up to the site's newest, or in less if they are too many."""
    newest = history.reports_by_id(max(0, stop_id - 1), stop_id)
    if not len(newest):
        return newest
    since_s = (newest_s := float(newest["received_s"][0])) - span_s
    around = history.reports_around(since_s, since_s + 2 * span_s)
    is_recent = (around["received_s"] >= since_s) & (around["id"] < stop_id)
    if is_recent.sum() > _MOST_REREAD:
        is_recent &= around["received_s"] >= newest_s - REPLAY_S
    return around.compress(is_recent)
