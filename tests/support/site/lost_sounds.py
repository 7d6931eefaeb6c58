"""Shots that a wrong map cannot place, and the regions' states."""

from dataclasses import replace

import numpy as np
from scipy.spatial.transform import Rotation

from tests.support.locate.forest import hear
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats


def wrong_map(arrays=slice(None)):
    """It claims to be sharp, but these arrays face any way and their clocks are up to a second out."""
    placements, clocks, rng = GROVE.placements.copy(), GROVE.clocks.copy(), np.random.default_rng(1)
    turns = Rotation.from_euler("z", rng.uniform(1, 5, (49, 1))).as_matrix()
    placements["frame_from_array"][arrays] = (turns @ placements["frame_from_array"])[arrays]
    clocks["offset_s"][arrays] += rng.uniform(-1, 1, 49)[arrays]
    return replace(GROVE, placements=placements, clocks=clocks)


def shot(time_s, count=14):
    return hear(GROVE, *SPOTS_M[0], time_s, count)


def beating(*reports, calibration):
    return Stage(heartbeats(np.arange(0.0, 900.0, 30.0)), *reports, calibration=calibration)


def regions(stage):
    return {(each.state, each.reason) for each in stage.history.head().regions[0]}
