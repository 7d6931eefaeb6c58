"""Sounds and noise on a site with no map."""

import numpy as np

from soundfix.model import earth
from soundfix.model.calibration import Calibration
from soundfix.model.tie import Tie
from tests.support.locate.forest import START_S
from tests.support.site.stage import GROVE, Stage, heartbeats, shots

NO_MAP = Calibration()
ORIGIN = (54.3, -2.4)
BEATS = heartbeats([0.0, 30.0])


def stage_of(*reports, calibration=NO_MAP, origin=None):
    stage = Stage(BEATS, *reports, calibration=calibration)
    if origin:
        lon, lat = earth.projection(origin)(*GROVE.placements["position_m"][:, :2].T, inverse=True)
        stage.site.set_ties(lambda: [Tie(f"a{n}", lat[n], lon[n], 5.0) for n in range(49)])
    return stage


def strays(per_s, from_s, until_s, seed=1):
    """Lone detections, of which a third are called shots."""
    rng = np.random.default_rng(seed)
    count = round(per_s * (until_s - from_s))
    reports = np.repeat(shots(0.0)[:1], count)
    reports["array"], reports["kind"] = rng.integers(49, size=count), rng.choice([1, 2, 3], count)
    reports["array_time_s"] = START_S + rng.uniform(from_s, until_s, count)
    reports["received_s"] = reports["array_time_s"] + 0.3
    return reports


def thunder(time_s, from_m):
    """Every array hears a clap, and calls it a shot."""
    reports, toward_m = np.repeat(shots(0.0)[:1], 49), np.array(from_m) - GROVE.placements["position_m"]
    range_m = np.linalg.norm(toward_m, axis=1)
    reports["array"], reports["array_time_s"] = np.arange(49), START_S + time_s + range_m / 340
    reports["doa"] = np.matvec(GROVE.placements["frame_from_array"].mT, toward_m / range_m[:, None])
    reports["received_s"] = reports["array_time_s"] + 0.3
    return reports
