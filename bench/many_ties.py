"""The CPU time of one look at a map whose every array has a tie: `python -m bench.many_ties 260000`."""

import sys
import time

import numpy as np

from soundfix.calibrate.georeference.tying import Tying
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import ARRAY, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.earth import projection
from soundfix.model.measurement import Sensing
from soundfix.model.report import Roster
from soundfix.model.tie import Tie


def main(count):
    rng, placements, roster = np.random.default_rng(0), np.zeros(count, PLACEMENT), Roster()
    placements["position_m"] = rng.uniform(-0.5, 0.5, (count, 3)) * [1, 1, 0] * np.sqrt(count / 13.3e-6)
    placements["array"] = [roster.arrays.add(f"a{row}") for row in range(count)]
    placements["frame_from_array"], placements["sensing"] = np.eye(3), Sensing.FULL
    placements["from_s"], placements["until_s"] = -np.inf, np.inf
    regions, arrays = np.zeros(1, REGION), np.zeros(count, ARRAY)
    regions["speed_mps"], arrays["placement"], arrays["clock"] = 343.0, np.arange(count), -1
    working_map = WorkingMap.resume(
        Calibration((Frame("f1", scale_sigma=0.002),), regions, arrays, placements)
    )
    working_map.gaps.heard_s[:] = 2e9
    fixes_m = placements["position_m"][:, :2] + rng.normal(0, 4.6, (count, 2))
    lon, lat = (each.tolist() for each in projection((-24.0, 31.5))(*fixes_m.T, inverse=True))
    for timed in (False, True):
        tying = Tying(working_map, roster, (), 0.0)
        tying.set_ties([Tie(f"a{k}", lat[k], lon[k], 7.0, 1e9 + k if timed else None) for k in range(count)])
        for look in ("first", "next"):
            began_s = time.process_time()
            tying.apply(working_map.placements["shown"])
            print(f"{timed=}, {look} look: {time.process_time() - began_s:.2f} s")


if __name__ == "__main__":
    main(int(sys.argv[1]))
