"""A level site of plain physics, whose arrays a test can put down, take up and move as it likes."""

from types import SimpleNamespace

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.locate.batch import associate
from soundfix.model.report import REPORT, Roster
from tests.support.calibrate.driving import Drive, calibrated, present

START_S, SPEED_MPS, OTHER, GUNSHOT = 1_800_000_000.0, 343.0, 1, 2


class Plain:
    """Places are complex numbers. Each sound is heard by the arrays as they stand when it is added."""

    def __init__(self, seed):
        self.rng, self.roster, self.header = (
            np.random.default_rng(seed),
            Roster(),
            SimpleNamespace(start=START_S),
        )
        self.places, self.headings, self.clocks, self._parts = {}, {}, {}, []

    def grid(self, columns=5, rows=5, middle=0j, spacing_m=275.0):
        """Return places roughly on a grid, in no order."""
        cells = (np.arange(columns)[:, None] + 1j * np.arange(rows)).ravel()
        cells = cells - cells.mean() + self.rng.uniform(-0.3, 0.3, (len(cells), 2)) @ [1, 1j]
        return self.rng.permutation(middle + spacing_m * cells)

    def put(self, arrays, places, headings=None, reboot=True):
        headings = self.rng.uniform(0, 2 * np.pi, len(places)) if headings is None else headings
        for array, place, heading in zip(arrays, places, headings, strict=True):
            assert self.roster.arrays.add(f"a{array}") == array
            self.places[array], self.headings[array] = place, heading
            if reboot:
                self.clocks[array] = self.clocks.get(array, (0,))[0] + 1, self.rng.uniform(-3, 3)

    def take_up(self, arrays):
        for array in arrays:
            del self.places[array]

    def sound(self, time_s, place, kind=GUNSHOT, half_range_m=650.0):
        for array, here in self.places.items():
            path = place - here
            if self.rng.random() < 0.95 / (1 + (abs(path) / half_range_m) ** 8):
                doa = np.array([path.real, path.imag, -1.5]) / np.hypot(abs(path), 1.5)
                heard_s = time_s + abs(path) / SPEED_MPS + self.rng.normal(0, 0.003)
                self._report(array, heard_s, doa + self.rng.normal(0, 0.04, 3), kind)

    def sounds(self, since_s, until_s, hz, middle=0j, width_m=1400.0, **more):
        """Add sounds from all over a square, at random moments."""
        for time_s in self.rng.uniform(since_s, until_s, round(hz * (until_s - since_s))):
            self.sound(time_s, middle + width_m * self.rng.uniform(-0.5, 0.5, 2) @ [1, 1j], **more)

    def shots(self, since_s, count, gap_s=10.0):
        """Add shots that are well apart in time, and return their times and places."""
        times_s, places = (
            since_s + gap_s * np.arange(count),
            self.rng.uniform(-650, 650, (count, 2)) @ [1, 1j],
        )
        for time_s, place in zip(times_s, places, strict=True):
            self.sound(time_s, place)
        return times_s, places

    def false_reports(self, since_s, until_s, hz):
        for array in self.places:
            for time_s in self.rng.uniform(since_s, until_s, self.rng.poisson(hz * (until_s - since_s))):
                self._report(array, time_s, self.rng.normal(0, [1, 1, 0.4]), OTHER)

    @property
    def reports(self):
        reports = np.sort(np.concatenate(self._parts), order="received_s")
        reports["id"] = np.arange(len(reports))
        for array in self.clocks:
            own = reports["array"] == array
            reports["seq"][own] = np.arange(own.sum())
        return reports

    def drive(self, until_s):
        return Drive(self).until(until_s)

    def map_errors_m(self, found, arrays):
        """Return the errors of those of some arrays that are calibrated, after a turn and a shift."""
        arrays = np.intersect1d(arrays, calibrated(found))
        if not len(arrays):
            return np.zeros(0)
        true = np.array([self.places[array] for array in arrays])
        return np.abs(
            self._onto_map(found, arrays, true) - present(found, arrays)["position_m"][:, :2] @ [1, 1j]
        )

    def misses(self, drive, times_s, places):
        """Return whether each fix of some sounds, by the epoch of its time, misses its 95% ellipse."""
        reports, missed = self.reports, []
        for time_s, place in zip(times_s, places, strict=True):
            found = next(found for at_s, found in drive.epochs[::-1] if at_s < time_s)
            arrays = np.flatnonzero(found.arrays["placement"] >= 0)
            own = reports[np.abs(reports["received_s"] - START_S - time_s - 2) < 2]
            for sound in associate(own, found).sounds:
                error = self._onto_map(found, arrays, place) - sound["position_m"][:2] @ [1, 1j]
                error_m = np.array([error.real, error.imag])
                missed.append(error_m @ np.linalg.solve(sound["covariance_m2"], error_m) > 5.99)
        return np.array(missed)

    def _onto_map(self, found, arrays, places):
        mapped = present(found, arrays)["position_m"][:, :2] @ [1, 1j]
        true = np.array([self.places[array] for array in arrays])
        turn = np.vdot(true - true.mean(), mapped - mapped.mean())
        return mapped.mean() + (places - true.mean()) * turn / abs(turn)

    def _report(self, array, time_s, doa, kind):
        report, (boot, offset_s) = np.zeros(1, REPORT), self.clocks[array]
        report["array"], report["kind"], report["boot"] = array, kind, boot
        report["array_time_s"] = START_S + time_s + offset_s
        report["received_s"] = START_S + time_s + self.rng.uniform(0.1, 0.4)
        report["doa"] = Rotation.from_rotvec([0, 0, -self.headings[array]]).apply(doa / np.linalg.norm(doa))
        report["reliability"], report["temperature_c"] = self.rng.uniform(0.6, 0.9), 20.0
        report["level_db"] = report["duration_s"] = np.nan
        self._parts.append(report)
