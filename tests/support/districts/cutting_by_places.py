"""A map to cut by its arrays' places."""

import numpy as np

from soundfix.model.calibration import ARRAY, NO_ROW, PLACEMENT, REGION, Calibration, Frame, State


def map_of(xy_m, origin=None):
    arrays, placements = np.zeros(len(xy_m), ARRAY), np.zeros(len(xy_m), PLACEMENT)
    placements["array"] = np.arange(len(xy_m))
    placements["position_m"][:, :2] = xy_m
    arrays["placement"] = np.where(np.isnan(xy_m[:, 0]), NO_ROW, placements["array"])
    arrays["state"] = State.CALIBRATED
    return Calibration((Frame("f1", origin),), np.zeros(1, REGION), arrays, placements)
