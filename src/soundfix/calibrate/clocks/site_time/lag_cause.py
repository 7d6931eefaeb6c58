"""What the arrays' own behaviour says of a lag that all of a frame's reports share: see `shared_lags.py`."""

import numpy as np

from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.clocks.receipts.radio_delay import LONGEST_LAG_S
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Reason

_UNSTEADY_S = 86_400.0  # a time source that has stepped often does so again soon
_MOST_SHARE = 0.5


def may_have_stepped_again(arrays: Mask, since_s: float, working_map: WorkingMap, intake: Intake) -> bool:
    """Return whether most of these arrays have another lead since a time, and stepped in the day before.

    Slighter steps than a link's longest delay do not count, since its slow spells are recorded as such.
    """
    if not _are_most(intake.jumps.rows["usual_since_s"] > since_s, arrays):
        return False
    changes = working_map.changes.table
    steps = changes[(changes["what"] == Reason.CLOCK_STEPPED) & (changes["time_s"] > since_s - _UNSTEADY_S)]
    stepped = steps["array"][np.abs(steps["step_s"]) > LONGEST_DELAY_S]
    return _are_most(np.isin(np.arange(len(arrays)), stepped), arrays)


def kept_the_beat(arrays: Mask, first: Table, intake: Intake) -> bool:
    """Return whether most of these arrays' heartbeats ran on evenly into a lag, as through no step.

    `first` is the first report with the lag, which may have begun at any time since the one before.
    """
    earlier = intake.reports[intake.reports["id"] < first["id"][0]]
    earlier_s = earlier["received_s"][arrays[earlier["array"]]]
    if not len(earlier_s):
        return False
    since_s, until_s = intake.jumps.on_beat_spans_s()
    kept = (since_s < earlier_s[-1] - LONGEST_LAG_S) & (until_s > first["received_s"][0] + LONGEST_LAG_S)
    return _are_most(kept, arrays)


def _are_most(chosen: Mask, arrays: Mask) -> bool:
    return bool(chosen[arrays].sum() > _MOST_SHARE * arrays.sum())
