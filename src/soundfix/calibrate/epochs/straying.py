"""Records how far each frame has ever been from where it was first published. A search allows for that."""

from dataclasses import replace

import numpy as np

from soundfix.model.calibration import Calibration

_LONE_PLACEMENTS = 2  # so few, that have moved by themselves, take no sound with them
_STEP_M = 10.0  # the record is rounded down to this


class Straying:
    """After a restart, a frame is taken to begin as far out as it had ever been."""

    def __init__(self, previous: Calibration) -> None:
        self._before_m = self._strayed_m = previous.strayed_m
        self._first_m: dict[str, dict[tuple[int, float], complex]] = {}
        """By frame, then by array and start."""
        self.noted(previous)

    def noted(self, calibration: Calibration) -> Calibration:
        """Return a calibration that is about to be published, with its `strayed_m`."""
        self._first_m = {frame.name: self._first_m.get(frame.name, {}) for frame in calibration.frames}
        frames, strayed_m = calibration.regions["frame"][calibration.placements["region"]], {}
        for index, (name, first_m) in enumerate(self._first_m.items()):
            own = calibration.placements[frames == index]
            places_m = zip(own[["array", "from_s"]].tolist(), own["position_m"][:, :2] @ [1, 1j], strict=True)
            moved_m = np.sort([abs(xy_m - first_m.setdefault(key, xy_m)) for key, xy_m in places_m])
            now_m = self._before_m.get(name, 0.0) + moved_m[:-_LONE_PLACEMENTS].max(initial=0.0)
            if most_m := max(float(now_m // _STEP_M * _STEP_M), self._strayed_m.get(name, 0.0)):
                strayed_m[name] = most_m
        self._strayed_m = strayed_m
        return replace(calibration, strayed_m=strayed_m)
