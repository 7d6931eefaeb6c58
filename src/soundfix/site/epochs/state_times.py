"""Since when each array has been in its state. Each epoch carries that on from the one before."""

import dataclasses

import numpy as np

from soundfix.model.calibration import NO_ROW, Calibration


def with_state_times(calibration: Calibration, previous: Calibration, now_s: float) -> Calibration:
    """Return the calibration with `state_since_s`, which is `now_s` for an array that is new or changed."""
    arrays = calibration.arrays.copy()
    before = previous.arrays[: len(arrays)]
    same = np.flatnonzero((before["state"] == arrays["state"][: len(before)]) & (before["boot"] != NO_ROW))
    arrays["state_since_s"] = np.where(arrays["boot"] == NO_ROW, 0.0, now_s)
    arrays["state_since_s"][same] = before["state_since_s"][same]
    return dataclasses.replace(calibration, arrays=arrays)
