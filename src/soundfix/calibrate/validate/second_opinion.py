"""Asks the linker about a frame that has stopped explaining anything.

With no sound located there are no misses either, and strays alone may be rain, birds, thunder or a quiet
day's false reports. The linker needs no map. If its own locates sounds that the frame does not, the frame is
wrong.
"""

from enum import Enum, auto

import numpy as np

from soundfix.calibrate.link import link_arrays
from soundfix.calibrate.mapping.overlay import OVERLAP_ARRAYS, Witness
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Ints

_MOST_ARRAYS = 1000  # they take seconds to link, and are as good a test as more
_LINKED_SHARE = 0.3  # of them; a horn or a flock at the edge of hearing links a few


class Opinion(Enum):
    """What the linker's map says of a frame."""

    NOTHING_AGAINST = auto()
    MISTIMED = auto()
    """The places are right, and yet it locates nothing."""
    MISPLACED = auto()


def second_opinion(
    arrays: Ints, first_id: int, working_map: WorkingMap, intake: Intake, effort: Effort
) -> Opinion:
    """Judge some arrays of one frame, which have clocks, by their reports from this id on."""
    speed_mps = working_map.speed_mps(int(working_map.frame_of_arrays()[arrays[0]]))
    sample = working_map.nearest(arrays[:1], arrays, _MOST_ARRAYS)[0]
    effort.spend(Task.LINK_ARRAY, len(sample))
    reports = intake.of(np.isin(np.arange(len(working_map.arrays)), sample), first_id)
    num_wrong = num_misplaced = 0
    for frame in link_arrays(reports, speed_mps):
        if len(frame.arrays) >= OVERLAP_ARRAYS:
            witness = Witness(frame.arrays, reports, speed_mps, working_map, effort)
            if witness.refutes_map():
                num_wrong += len(frame.arrays)
                num_misplaced += len(frame.arrays) * witness.refutes_places()
    if num_wrong <= _LINKED_SHARE * len(sample):
        return Opinion.NOTHING_AGAINST
    return Opinion.MISPLACED if 2 * num_misplaced > num_wrong else Opinion.MISTIMED
