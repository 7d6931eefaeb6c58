"""Hand-made calibrations of one grid of arrays, and lines that agree with them, for a scripted node."""

import cmath
import json
import time
from dataclasses import dataclass

import numpy as np

from soundfix.model import calibration as model
from soundfix.model.location import Ellipse
from soundfix.site.epochs.epoch import geolocate
from tests.support.web.scripted import ORIGIN, region

GRID_M = np.array([complex(x, y) for x in range(0, 1001, 250) for y in range(0, 1001, 250)])
NAMES = [f"a{number}" for number in range(len(GRID_M))]
FIX_SIGMA_M = 2.0


@dataclass(frozen=True)
class Axes:
    """A frame, and how it shows the true ground. `sigma_m` is the error of its map and ties."""

    name: str
    origin: tuple[float, float] | None = ORIGIN
    shift_m: complex = 0
    turn_rad: float = 0.0
    sigma_m: float = 3.0

    def show(self, true_m):
        return true_m * cmath.exp(1j * self.turn_rad) + self.shift_m

    def degrees(self, true_m):
        shown_m = self.show(true_m)
        return geolocate(model.Frame(self.name, self.origin), shown_m.real, shown_m.imag)[:2]

    def region(self, name="r1"):
        return region(name, frame=self.name, tied=self.origin is not None)


def calibration(*frames, frame_of=0, grid_m=GRID_M):
    """The grid, each of whose arrays is in one of the frames."""
    placements, arrays = np.zeros(len(grid_m), model.PLACEMENT), np.zeros(len(grid_m), model.ARRAY)
    placements["array"] = arrays["placement"] = np.arange(len(grid_m))
    placements["region"], placements["from_s"], placements["until_s"] = frame_of, -np.inf, np.inf
    placements["frame_from_array"] = np.eye(3)
    arrays["state"], arrays["clock"] = model.State.CALIBRATED, model.NO_ROW
    for number, axes in enumerate(frames):
        own, shown_m = placements["region"] == number, axes.show(grid_m)
        placements["position_m"][own, :2] = np.column_stack([shown_m.real, shown_m.imag])[own]
        placements["shared_covariance_m2"][own] = axes.sigma_m**2 * np.eye(2)
    regions = np.zeros(len(frames), model.REGION)
    regions["frame"], regions["number"] = range(len(frames)), range(1, len(frames) + 1)
    return model.Calibration(
        tuple(model.Frame(axes.name, axes.origin) for axes in frames), regions, arrays, placements
    )


def beat(node, names=NAMES):
    beats = [{"array": name, "boot": 1, "seq": 1, "time": time.time(), "kind": "heartbeat"} for name in names]
    assert node.ask("POST", "/v1/reports", "\n".join(map(json.dumps, beats))).status == 200


def adopt(node, *frames, **options):
    node.calibrate(calibration(*frames, **options))
    node.publish(regions=[axes.region(f"r{number}") for number, axes in enumerate(frames, 1)])


def shot(node, axes, true_m=400 + 600j, **fields):
    """Return a line as the locator would make it under the node's newest epoch."""
    shown_m, (lat, lon) = axes.show(true_m), axes.degrees(true_m)
    variance_m2 = FIX_SIGMA_M**2 + axes.sigma_m**2
    place = {"lat": lat, "lon": lon, "ellipse": Ellipse.from_covariance(variance_m2, 0, variance_m2)}
    return node.line(shown_m.real, shown_m.imag, frame=axes.name, solved_epoch=node.epoch, **place | fields)
