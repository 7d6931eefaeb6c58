"""The truth as the map's overlay: where the arrays really stand, and where the latest sounds really were."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from soundfix.simulator.fleet import row_in_force
from soundfix.simulator.laws import CHAINSAW, GUNSHOT
from soundfix.simulator.lines import Origin
from soundfix.simulator.scoring.alignment import align
from soundfix.simulator.stage import Stage

_RECENT_S = 20.0
_MIN_ALIGNED_ARRAYS = 3


def truth_overlay(stage: Stage, calibration: Sequence[Mapping[str, Any]], time_s: float) -> dict[str, Any]:
    """The body for `PUT /v1/overlay`, given the service's calibration lines and the world's time.

    The truth is in degrees, unless the largest frame is untied. It is then turned and shifted onto that
    frame, but never scaled.
    """
    names = stage.fleet.names[: stage.scenario.num_arrays]  # strangers have no place
    placements, sounds = stage.fleet.placements, stage.sounds
    rows = row_in_force(placements, np.arange(len(names)), np.full(len(names), time_s))
    recent = (time_s - _RECENT_S < sounds["time_s"]) & (sounds["time_s"] < time_s)
    alerting = recent & np.isin(sounds["kind"], (GUNSHOT, CHAINSAW))
    true_m = np.concatenate([placements["position_m"][rows], sounds["position_m"][alerting]])
    frames = Counter(line["frame"] for line in calibration if "frame" in line)
    frame = max(frames, key=frames.__getitem__, default="")
    members = [line for line in calibration if line.get("frame") == frame]
    if len(members) < _MIN_ALIGNED_ARRAYS or "lat" in members[0]:
        projection = Origin(*stage.origin_deg).projection()
        frame, points = None, np.column_stack(projection(true_m[:, 0], true_m[:, 1], inverse=True)).tolist()
    else:
        number_of = {name: number for number, name in enumerate(names)}
        own_m = true_m[[number_of[line["array"]] for line in members]]
        alignment = align(own_m, np.array([(line["x"], line["y"], line["z"]) for line in members]))
        points = alignment.apply(true_m)[:, :2].tolist()
    arrays = dict(zip(names, points, strict=False))
    return {"label": "the simulator", "frame": frame, "arrays": arrays, "sounds": points[len(names) :]}
