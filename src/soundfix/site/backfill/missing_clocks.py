"""Which of an event's reports cannot be judged again, because today's calibration has no clock for them.

A calibrator withholds all the clocks of a district while it checks the map there, and never gives back those
of the last seconds before a move. That says nothing against an event that measured clocks had located.
"""

import numpy as np

from soundfix.feed.history import History, Revision
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import NO_ROW, ClockIndex
from soundfix.site.backfill.past_calibration import suited_to
from soundfix.site.epochs.epoch import Epoch


def solving_epoch(event: Revision, history: History) -> Epoch | None:
    """Return the epoch that located an event, if there is one and history still has it."""
    number = event.location.solved_epoch or 0
    return next((Epoch(*each) for each in history.calibrations(number, number + 1)), None) if number else None


def are_unjudged(event: Revision, reports: Table, history: History, epoch: Epoch) -> Mask:
    """Return those of an event's reports that have no clock now, though nothing has refuted their last.

    A rough clock was only a guess, so taking it back refutes it. So does finding that a tie was wrong.
    """
    clocks = suited_to(reports, history, epoch.calibration, epoch.clock_index).clocks
    found = (ClockIndex(clocks).read(reports)[0] == NO_ROW) & ~np.isin(reports["array"], epoch.wrongly_tied)
    if found.any() and (then := solving_epoch(event, history)):
        found &= ~np.append(then.calibration.clocks["rough"], False)[then.clock_index.read(reports)[0]]
    return np.asarray(found)
