"""Spoils a calm world's reports with outages, reboots and steps, and judges the epochs by its truth."""

from dataclasses import replace

import numpy as np

from soundfix.model.calibration import ClockIndex
from soundfix.model.report import HEARTBEAT_KIND


class Troubles:
    """Times are seconds from the world's start, and arrays are all of them unless they are given."""

    def __init__(self, world):
        self.world, self._reports = world, world.reports.copy()
        self.made_s = world.origins["time_s"] - world.header.start
        self._sent = np.ones(len(self._reports), bool)
        self._arrays = np.unique(self._reports["array"])

    def reboot(self, at_s, arrays=None, shows_s=None, boots=1):
        """Each clock is then within 3 s of what it was, or within 10 s after `shows_s`."""
        rng, reports = np.random.default_rng(int(abs(at_s))), self._reports
        for array in self._arrays if arrays is None else arrays:
            if len(rows := np.flatnonzero(self._of([array]) & (self.made_s >= at_s))):
                was_s = reports["array_time_s"][rows[0]] - (self.made_s[rows[0]] - at_s)
                step_s = rng.uniform(-3, 3) if shows_s is None else shows_s + rng.uniform(0, 10) - was_s
                reports["array_time_s"][rows] += step_s
                reports["boot"][rows] += boots
        return self

    def step(self, at_s, step_s, arrays=None):
        self._reports["array_time_s"][self._of(arrays) & (self.made_s >= at_s)] += step_s
        return self

    def cut_off(self, since_s, until_s, per_s=20.0, live_first=False, arrays=None):
        """Each array then sends so many reports a second, oldest first. New ones wait, or go at once."""
        received_s, start_s = self._reports["received_s"], self.world.header.start
        for array in self._arrays if arrays is None else arrays:
            rows = np.flatnonzero(self._of([array]) & (self.made_s >= since_s) & self._sent)
            free_s = until_s
            for row in rows[np.argsort(self.made_s[rows])]:
                if self.made_s[row] >= (until_s if live_first else free_s):
                    break
                received_s[row], free_s = start_s + free_s + 0.2, free_s + 1 / per_s
        return self

    def hush(self, since_s, until_s=np.inf, but_every_s=np.inf, heartbeats=True):
        """Leave only the best heard sound of each so many seconds."""
        times_s, num_direct = self.world.events["time_s"] - self.world.header.start, self.world.num_direct()
        kept = []
        for from_s in np.arange(since_s, min(until_s, times_s.max()), but_every_s)[
            : 999 * (but_every_s < np.inf)
        ]:
            kept += sorted(np.flatnonzero(np.abs(times_s - from_s - 5) < 2), key=num_direct.__getitem__)[-1:]
        spared = np.isin(self.world.origins["event"], kept)
        spared |= heartbeats & (self._reports["kind"] == HEARTBEAT_KIND)
        self._sent &= spared | (self.made_s < since_s) | (self.made_s >= until_s)
        return self

    @property
    def order(self):
        """The world's row of each report that is delivered."""
        rows = np.flatnonzero(self._sent)
        return rows[np.argsort(self._reports["received_s"][rows], kind="stable")]

    @property
    def reports(self):
        reports = self._reports[self.order]
        reports["id"] = np.arange(len(reports))
        return reports

    def errors_s(self, calibration, since_s=-np.inf, until_s=np.inf, received_s=np.inf):
        """How far out it reads the detections of a span that had come by a time. NaN where it does not."""
        reports, made_s, start_s = self.reports, self.made_s[self.order], self.world.header.start
        rows = (made_s >= since_s) & (made_s < until_s) & (reports["kind"] != HEARTBEAT_KIND)
        rows &= reports["received_s"] < start_s + received_s
        return ClockIndex(calibration.clocks).read(reports[rows])[1] - start_s - made_s[rows]

    def share_right(self, calibration, since_s, until_s, within_s=1.0):
        return float(np.mean(np.abs(self.errors_s(calibration, since_s, until_s)) < within_s))

    def most_misread(self, drive, since_s):
        """The most reports since a time that any epoch read a second out, or by a rough clock five.

        A rough clock may rest on one delivery, which the radio may have held up for a few seconds.
        """
        counts = []
        for time_s, found in drive.epochs:
            sound = replace(found, clocks=found.clocks[~found.clocks["rough"]])
            errors_s, sound_s = (
                np.abs(self.errors_s(each, since_s, received_s=time_s)) for each in (found, sound)
            )
            counts.append(int(np.sum((errors_s > 5) | (errors_s > 1) & (errors_s == sound_s))))
        return max(counts)

    def _of(self, arrays):
        return np.isin(self._reports["array"], self._arrays if arrays is None else arrays)
