"""The names that a calibration says are shared."""

import numpy as np

from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import Reason


def shared_names(reports):
    working_map = WorkingMap()
    intake = Intake(working_map)
    intake.observe(reports)
    intake.bar_shared_names(0.0)
    return np.flatnonzero(working_map.arrays["reason"] == Reason.SHARED_NAME).tolist()
