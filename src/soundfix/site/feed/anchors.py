"""Says at which times to look for the event that holds a report, since history finds events by their times.

A report has two *anchors*: its receipt, and its time by the calibration. Order rule 3 rests on three things.

- A line lists only reports that are anchored to its time. A locator's lines do so by their nature.
- Whoever gives a report to an event first recalls the events round both of its anchors.
- `Misreadings` puts right the lines that a new calibration leaves with neither, before any look at the past.
"""

import numpy as np

from soundfix.model.arrays import Floats, Mask

_BEFORE_S, _AFTER_S = 3.0, 17.0  # An anchor lies within these of its line's time.
_GRID_S = 10.0  # `Published.recall` reaches so much further, to either side, than those two need.


def are_anchored(anchors_s: Floats, time_s: float) -> Mask:
    """Return which anchors lead to a line of this time. NaN leads nowhere."""
    return np.asarray((anchors_s >= time_s - _BEFORE_S) & (anchors_s <= time_s + _AFTER_S))


def times_to_recall_s(anchors_s: Floats, time_s: float) -> list[float]:
    """Return a sound's time, and the few others round which events may hold reports with these anchors."""
    if (are_near := are_anchored(anchors_s, time_s) | ~np.isfinite(anchors_s)).all():
        return [time_s]
    middles_s = anchors_s[~are_near] - (_AFTER_S - _BEFORE_S) / 2
    return [*(_GRID_S * np.unique(np.round(middles_s / _GRID_S))).tolist(), time_s]
