"""Drives a calibrator over a table of reports, and compares what it publishes with a world's truth."""

import functools

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions
from soundfix.model.calibration import Calibration, State
from soundfix.simulator.truth import make_world


@functools.cache
def grove(seed=1, duration_s=420.0, **changes):
    return make_world("grove", seed, duration_s=duration_s, **changes)


class Drive:
    """Times are seconds from the world's start. `epochs` holds each calibration with its time."""

    def __init__(self, world, reports=None, previous=None, start_s=0.0, ties=(), options=None):
        self.world, self.now_s, self.epochs, self.steps = world, start_s, [], []
        self.reports = world.reports if reports is None else reports
        self.calibrator = Calibrator(world.roster, previous or Calibration(), options or CalibratorOptions())
        self.calibrator.set_ties(ties)
        self._next = 0

    def until(self, end_s):
        received_s = self.reports["received_s"] - self.world.header.start
        while self.now_s < end_s:
            stop = np.searchsorted(received_s, self.now_s, "right")
            self.calibrator.observe(self.reports[self._next : stop])
            self._next = stop
            result = self.calibrator.run(self.world.header.start + self.now_s)
            self.now_s += result.delay_s
            self.steps += result.steps
            if result.calibration is not None:
                self.epochs.append((self.now_s, result.calibration))
            self.now_s += result.pause_s
        return self

    @property
    def last(self):
        return self.epochs[-1][1]

    def first_time_s(self, holds, after_s):
        """When the first epoch after a time satisfied a condition."""
        return next((time_s for time_s, found in self.epochs if time_s > after_s and holds(found)), np.inf)


def calibrated(calibration):
    return np.flatnonzero(calibration.arrays["state"] == State.CALIBRATED)


def present(calibration, arrays):
    return calibration.placements[calibration.arrays["placement"][arrays]]


def true_xy(world, arrays):
    """As complex numbers."""
    return world.placements[np.argsort(world.placements["array"])][arrays]["position_m"][:, :2] @ [1, 1j]


def errors_m(world, calibration, scaled=False):
    """The calibrated arrays' horizontal errors as complex numbers in the frame, after a turn and a shift."""
    arrays = calibrated(calibration)
    found, true = present(calibration, arrays)["position_m"][:, :2] @ [1, 1j], true_xy(world, arrays)
    found, true = found - found.mean(), true - true.mean()
    turn = np.vdot(true, found) / np.vdot(true, true)
    return found - true * (turn if scaled else turn / abs(turn))


def after(world, reports, arrays, time_s):
    """Which reports some arrays made after a time."""
    return np.isin(reports["array"], arrays) & (world.origins["time_s"] > world.header.start + time_s)


def central(world, count):
    """The arrays nearest to the middle of the site."""
    xy = true_xy(world, np.arange(len(world.placements)))
    return np.argsort(np.abs(xy - xy.mean()))[:count]
