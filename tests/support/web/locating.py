"""A small calibrated forest whose sounds a test makes up, and a real node with a real core over it."""

import dataclasses
import functools
import itertools
import json
import time

import numpy as np

from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.warm import warm_up
from tests.support.cluster.simulation import CalibratorWorker, CoreWorker
from tests.support.web.scripted import Node, wait_for

NAMES = [f"a{number:02}" for number in range(24)]
_SEQS = itertools.count()


@functools.cache
def calibration():
    """Every clock is right and in boot 1, and the air is still."""
    warm_up()
    true = true_calibration(make_world("grove", 3, duration_s=30, num_arrays=len(NAMES)))
    arrays, clocks, regions = true.arrays.copy(), true.clocks.copy(), true.regions.copy()
    arrays["boot"] = clocks["boot"] = 1
    clocks["offset_s"] = clocks["drift"] = clocks["drift_sigma"] = clocks["wander"] = regions["wind_mps"] = 0
    clocks["from_array_time_s"], clocks["until_array_time_s"] = -np.inf, np.inf
    return dataclasses.replace(true, arrays=arrays, clocks=clocks, regions=regions)


def heartbeats(names=NAMES, time_s=0.0):
    return [
        {"array": name, "boot": 1, "seq": next(_SEQS), "time": time_s, "kind": "heartbeat"} for name in names
    ]


def shot(x_m, y_m, time_s, count=8):
    """Return the reports of the nearest arrays, nearest first."""
    placements = calibration().placements
    paths_m = np.array([x_m, y_m, placements["position_m"][:, 2].mean()]) - placements["position_m"]
    ranges_m = np.linalg.norm(paths_m, axis=1)
    return [
        {
            "array": NAMES[placements["array"][row]],
            "boot": 1,
            "seq": next(_SEQS),
            "time": time_s + float(ranges_m[row] / calibration().regions["speed_mps"][0]),
            "doa": (paths_m[row] @ placements["frame_from_array"][row] / ranges_m[row]).tolist(),
            "reliability": 0.9,
            "kind": "gunshot",
        }
        for row in np.argsort(ranges_m)[:count]
    ]


def spot(east_m=0.0):
    x_m, y_m, _ = calibration().placements["position_m"].mean(axis=0).tolist()
    return x_m + east_m, y_m


class _Calibrator(CalibratorWorker):
    """It waits until the arrays have the numbers that the calibration knows them by."""

    def __init__(self, node):
        super().__init__(calibration())
        self._node = node

    async def receive(self, timeout_s):
        while len(self._node.service.roster.arrays) < len(NAMES):
            await super().receive(timeout_s)
            self._base = None
        return await super().receive(timeout_s)


class LocatingNode(Node):
    def _leads(self):
        return "leader" in self.service.seats

    def children(self):
        return CoreWorker(), _Calibrator(self)

    def __enter__(self):
        calibration()
        super().__enter__()
        if not self.service.roster.arrays:
            self.send(heartbeats())
        wait_for(
            lambda: (
                [region.state for region in self.service.regions] != ["calibrating"] and self.service.regions
            )
        )
        return self

    def send(self, reports, token="device"):
        answer = self.ask("POST", "/v1/reports", "\n".join(map(json.dumps, reports)), token=token)
        assert answer.json == {"accepted": len(reports), "rejected": []}

    def fire(self, east_m, token="device", ago_s=2.0):
        self.send(reports := shot(*spot(east_m), time.time() - ago_s), token)
        return reports

    def events(self):
        return self.ask("GET", "/v1/events").json["events"]
