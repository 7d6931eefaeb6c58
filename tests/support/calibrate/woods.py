"""A quiet site of plain physics: phone fixes, heartbeats, drifting clocks and radios with their own lags."""

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.locate.locator import Locator
from soundfix.model import earth
from soundfix.model.calibration import Calibration
from soundfix.model.location import SIGMAS_95
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tie import Tie
from tests.support.calibrate.plain import START_S, Plain

ORIGIN, HOUR_S, NUM_ARRAYS = (54.3, -2.5), 3600.0, 36
_BEAT_S, _ROUND_S = 600.0, 1800.0


class Woods(Plain):
    """Time runs on as shots are fired. A live locator reads the reports by the epochs of the moment."""

    def __init__(self, seed, untied=(), wrong_m=None, columns=6, options=None):
        super().__init__(seed)
        self.options = options or CalibratorOptions()
        count = 6 * columns
        self.put(range(count), self.grid(columns, 6))
        self.drifts = self.rng.uniform(-20e-6, 20e-6, count)
        self.lags_s = self.rng.uniform(0.1, 0.3, count)
        fixes = np.array(list(self.places.values())) + self.rng.normal(0, 4, (count, 2)) @ [1, 1j]
        for array, error_m in (wrong_m or {}).items():
            fixes[array] += error_m
        self.ties = [Tie(f"a{k}", *lat_lon(fixes[k]), 6.0) for k in range(count) if k not in untied]
        self.now_s, self.last, self.num_epochs, self.log = 0.0, Calibration(), 0, []
        self._beat_s = self.rng.uniform(0, _BEAT_S, count)
        self._locator, self._proposals = Locator(self.last), []
        self.restart()

    def restart(self):
        """Begin a calibrator from the last epoch, and give it the reports that a node would."""
        self.calibrator = SiteCalibrator(self.roster, self.last, self.options)
        self.calibrator.set_ties(self.ties)
        since_s = START_S + self.now_s - SiteCalibrator.memory_s(self.last, START_S + self.now_s)
        for reports in self.log:
            self.calibrator.observe(reports[reports["received_s"] >= since_s])

    def wait(self, span_s, round_s=_ROUND_S):
        end_s = self.now_s + span_s
        while self.now_s < end_s:
            self.now_s = min(self.now_s + round_s, end_s)
            for array in self.places:
                while self._beat_s[array] < self.now_s:
                    self._report(array, self._beat_s[array], np.ones(3), HEARTBEAT_KIND)
                    self._parts[-1]["reliability"] = self._parts[-1]["doa"] = 0
                    self._beat_s[array] += _BEAT_S
            self._run()
        return self

    def fire(self, place=None):
        """Fire a shot and wait an hour. Return the error and the semi-major of each of its lines."""
        place = self.rng.uniform(-600, 600, 2) @ [1, 1j] if place is None else place
        self._proposals = []
        self.sound(self.now_s + 1, place)
        self.wait(20, 5).wait(HOUR_S - 20)
        lines = []
        for fix in (each.fix for each in self._proposals if each.fix):
            xx, xy, yy = fix.covariance_m2
            major_m = SIGMAS_95 * np.sqrt(np.linalg.eigvalsh([[xx, xy], [xy, yy]])[1])
            lines.append((abs(self._true(fix.x_m + 1j * fix.y_m) - place), major_m))
        assert len({each.track for each in self._proposals if each.fix}) <= 1
        return np.reshape(lines, (-1, 2))

    def volley(self, count):
        """Fire shots an hour apart, and return the error and the semi-major of each one's last line."""
        return np.array([self.fire()[-1] for _ in range(count)])

    def placement(self, array):
        row = self.last.arrays["placement"][array]
        assert row >= 0
        return self.last.placements[row]

    def error_m(self, array):
        return abs(self._true(self.placement(array)["position_m"][:2] @ [1, 1j]) - self.places[array])

    def _true(self, place):
        lon, lat = earth.projection(self.last.frames[0].origin_lat_lon)(place.real, place.imag, inverse=True)
        return complex(*earth.projection(ORIGIN)(lon, lat))

    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        self._parts[-1]["array_time_s"] += self.drifts[array] * time_s
        self._parts[-1]["received_s"] = START_S + time_s + self.lags_s[array] + self.rng.gamma(2, 0.05)

    def _run(self):
        due = [each for each in self._parts if each["received_s"] <= START_S + self.now_s]
        self._parts = [each for each in self._parts if each["received_s"] > START_S + self.now_s]
        if due:
            reports = np.sort(np.concatenate(due), order="received_s")
            reports["id"] = reports["seq"] = sum(map(len, self.log)) + np.arange(len(reports))
            self.log.append(reports)
            self.calibrator.observe(reports)
            self._proposals += self._locator.step(reports, START_S + self.now_s)
        if calibration := self.calibrator.run(START_S + self.now_s).calibration:
            self.last, self.num_epochs = calibration, self.num_epochs + 1
            self._locator.recalibrate(calibration)


def lat_lon(place):
    lon, lat = earth.projection(ORIGIN)(place.real, place.imag, inverse=True)
    return float(lat), float(lon)
