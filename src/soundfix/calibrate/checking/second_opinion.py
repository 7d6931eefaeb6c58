"""Asks the linker about a frame that has stopped explaining anything.

With no sound located there are no misses either, and strays alone may be rain, birds or a quiet day's false
reports. The linker needs no map. If it finds the arrays hearing the same sounds, it is the map that is wrong.
"""

import numpy as np

from soundfix.calibrate.link import link_arrays
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.model.arrays import Ints

_MOST_ARRAYS = 1000  # they take seconds to link, and are as good a test as more
_LINKED_SHARE = 0.3  # of them; a horn or a flock at the edge of hearing links a few


def hear_the_same_sounds(arrays: Ints, first_id: int, chart: Chart, intake: Intake, effort: Effort) -> bool:
    """Return whether the linker joins many of one frame's arrays, by their reports from this id on."""
    speed_mps = chart.speed_mps(int(chart.frame_of_arrays()[arrays[0]]))
    sample = chart.nearest(arrays[:1], arrays, _MOST_ARRAYS)[0]
    effort.spend(Task.LINK_ARRAY, len(sample))
    frames = link_arrays(intake.of(np.isin(np.arange(len(chart.arrays)), sample), first_id), speed_mps)
    return sum(len(frame.arrays) for frame in frames) > _LINKED_SHARE * len(sample)
