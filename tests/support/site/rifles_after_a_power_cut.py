"""A range whose rifles crack and echo."""

import numpy as np

from soundfix.model.report import HEARTBEAT_KIND
from tests.support.calibrate.plain import GUNSHOT, SPEED_MPS, Plain

BULLET_MPS, FLIGHT_M, ECHO_SHARE, NUM_CUTS = 800.0, 400.0, 0.25, 16


class Range(Plain):
    def rifle(self, time_s, muzzle):
        rng, way = self.rng, np.exp(2j * np.pi * self.rng.random())
        for array, here in self.places.items():
            if rng.random() < 0.97 / (1 + (abs(muzzle - here) / 650) ** 8):
                heard_s = self._hear(array, time_s, muzzle)
                if rng.random() < ECHO_SHARE:
                    self._report(
                        array, heard_s + rng.uniform(0.08, 0.7), rng.normal(0, [1, 1, 0.15]), GUNSHOT
                    )
            beside = (here - muzzle) / way
            shed_m = beside.real - abs(beside.imag) / np.sqrt((BULLET_MPS / SPEED_MPS) ** 2 - 1)
            if 0 < shed_m < FLIGHT_M and rng.random() < 0.95 / (1 + (beside.imag / 350) ** 6):
                self._hear(array, time_s + shed_m / BULLET_MPS, muzzle + shed_m * way)

    def heartbeats(self, times_s):
        for array in self.places:
            for time_s in times_s + self.rng.uniform(0, 5):
                self._report(array, time_s, np.ones(3), HEARTBEAT_KIND)

    def _hear(self, array, time_s, place):
        path = place - self.places[array]
        heard_s = time_s + abs(path) / SPEED_MPS + self.rng.normal(0, 0.003)
        doa = np.array([path.real, path.imag, 0.0]) / abs(path) + self.rng.normal(0, 0.04, 3)
        self._report(array, heard_s, doa, GUNSHOT)
        return heard_s
