"""Quiet forests, and what is located in them."""

from dataclasses import replace

import numpy as np

from soundfix.locate.batch import associate
from soundfix.model.calibration import UNKNOWN_HEADING_RAD
from tests.support.locate.forest import numbered
from tests.support.site.stage import GROVE, Stage, heartbeats

QUIET = replace(
    GROVE,
    frames=tuple(replace(frame, by_receipts=True) for frame in GROVE.frames),
    noise=replace(GROVE.noise, sounds_hz_per_km2=2e-4, forerunner_hz=3e-5, clutter_hz=2e-3),
    placements=GROVE.placements.copy(),
)
QUIET.placements["clutter_hz"] = 2e-3
NEW = replace(QUIET, placements=QUIET.placements.copy(), clocks=GROVE.clocks.copy())
NEW.placements["heading_sigma_rad"], NEW.clocks["offset_sigma_s"] = UNKNOWN_HEADING_RAD, 0.1


def located(calibration, *reports):
    """Return how many bangs stand on the feed, and how many a batch finds."""
    stage = Stage(heartbeats([0.0, 30.0, 60.0, 90.0]), *reports, calibration=calibration)
    stage.until(110)
    found = associate(numbered(*reports), calibration, np.ones(49, bool))
    return sum(line.sort is None for line in stage.standing()), len(found.sounds)
