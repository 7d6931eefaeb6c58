"""The woods, with weather, saws and a backhaul that can fail."""

import numpy as np

from tests.support.calibrate.plain import GUNSHOT, OTHER, SPEED_MPS, START_S
from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.locate.forest import CHAINSAW


class Weathered(Woods):
    """Each spell of noise is followed by a calm hour."""

    _outage_s = (0.0, 0.0)

    def shower(self, span_s, hz=0.5):
        self.false_reports(self.now_s, self.now_s + span_s, hz)
        return self._outlast(span_s)

    def saw(self, span_s, places=(150 - 100j,)):
        """Each array reports each saw by a timer of its own."""
        for array, here in self.places.items():
            for path in (place - here for place in places if abs(place - here) < 600):
                for time_s in np.arange(self.rng.uniform(1, 3), span_s, 2.0):
                    self._hear(array, time_s, [path.real, path.imag, 0.0], CHAINSAW)
        return self._outlast(span_s)

    def chorus(self, span_s):
        """Most arrays have a bird or two beside them, which no other array hears."""
        for array in self.rng.choice(list(self.places), len(self.places) * 3 // 2).tolist():
            path_m, times_s = self.rng.normal(0, [50, 50, 8]), self.rng.uniform(4, 10, int(span_s)).cumsum()
            for time_s in times_s[times_s < span_s]:
                self._hear(array, time_s, path_m, OTHER)
        return self._outlast(span_s)

    def storm(self, count):
        """Flashes drift in from 7 km, and each has a few claps from higher and higher up."""
        for flash, far_m in enumerate(np.linspace(7000, 1000, count)):
            source_m = np.array([far_m, 0.0, 600.0]) + self.rng.normal(0, [600, 600, 150])
            for _ in range(self.rng.integers(1, 4)):
                for array, here in self.places.items():
                    if self.rng.random() < 0.8:
                        path_m = source_m - [here.real, here.imag, 0.0]
                        self._hear(array, 70.0 * flash, path_m, self.rng.choice([OTHER, GUNSHOT]))
                source_m += self.rng.normal([0, 0, 600], 300)
        return self._outlast(70.0 * count)

    def cut_off(self, span_s):
        """Hold back the reports of this long from now. They then come in order, 200 times as fast."""
        self._outage_s = self.now_s, self.now_s + span_s
        return self

    def _outlast(self, span_s):
        return self.wait(span_s + 30, 5).wait(HOUR_S, 600)

    def _hear(self, array, after_s, path_m, kind):
        range_m = np.linalg.norm(path_m)
        time_s = self.now_s + after_s + range_m / SPEED_MPS + self.rng.normal(0, 0.03)
        self._report(array, time_s, path_m / range_m + self.rng.normal(0, 0.05, 3), kind)

    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        since_s, until_s = self._outage_s
        if since_s <= time_s < until_s:
            self._parts[-1]["received_s"] = START_S + until_s + 0.2 + (time_s - since_s) / 200
