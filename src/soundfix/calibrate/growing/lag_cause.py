"""Weighs why all of a frame's reports have become late alike.

Its clocks may have stepped back, its link may be slower, or the service's clock may have been put forward.
Receipts are the same for all three, so only the arrays' own behaviour can tell the first from the others.
"""

import numpy as np

from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.links import LEAST_LAG_S, LONGEST_LAG_S
from soundfix.model.arrays import Mask
from soundfix.model.calibration import Reason

_UNSTEADY_S = 86_400.0  # a time source that has stepped often does so again soon
_MOST_SHARE = 0.5
_BROKEN_BEATS = 2  # a step spoils the gap that it is in, and the next is even again


def are_unsteady(arrays: Mask, now_s: float, chart: Chart) -> bool:
    """Return whether most of these clocks have lately stepped, and so share an unsteady time source."""
    changes = chart.changes.table
    steps = changes[(changes["what"] == Reason.CLOCK_STEPPED) & (changes["time_s"] > now_s - _UNSTEADY_S)]
    stepped = np.unique(steps["array"][np.abs(steps["step_s"]) > LEAST_LAG_S])
    return _are_most(np.isin(np.arange(len(arrays)), stepped), arrays)


def have_jumped(arrays: Mask, since_s: float, intake: Intake) -> bool:
    """Return whether most of these arrays have settled on another lead since a time."""
    return _are_most(intake.jumps.rows["usual_since_s"] > since_s, arrays)


def kept_the_beat(arrays: Mask, began_s: float, intake: Intake) -> bool:
    """Return whether most of these arrays' heartbeats ran on evenly through a moment, as through no step."""
    since_s, until_s = intake.jumps.on_beat_spans_s()
    return _are_most((since_s < began_s - LONGEST_LAG_S) & (until_s > began_s + LONGEST_LAG_S), arrays)


def broke_the_beat(arrays: Mask, began_s: float, intake: Intake) -> bool:
    """Return whether most of these arrays' heartbeats have been even since a moment, but not through it."""
    after_s, period_s = intake.jumps.on_beat_spans_s()[0] - began_s, intake.jumps.rows["period_s"]
    return _are_most((after_s > 0) & (after_s < _BROKEN_BEATS * period_s), arrays)


def _are_most(chosen: Mask, arrays: Mask) -> bool:
    return bool(chosen[arrays].sum() > _MOST_SHARE * arrays.sum())
