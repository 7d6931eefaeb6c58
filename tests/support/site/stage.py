"""One core over a small exact forest, whose calibrations, restarts and withdrawals a test scripts."""

import math
from dataclasses import replace

import numpy as np

from soundfix.model.calibration import ARRAY
from soundfix.model.report import HEARTBEAT_KIND, REPORT, Names, Roster
from soundfix.site.feed.withdrawals import Withdrawn, is_withdrawn
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory
from tests.support.locate.forest import RADIO_S, START_S, forest, hear, numbered
from tests.support.site.feed_rules import check_order

DAY_S = 86_400.0


def grove():
    """The true calibration of 49 arrays."""
    calibration = forest()
    arrays = np.zeros(len(calibration.clocks), ARRAY)
    arrays["clock"] = arrays["placement"] = np.arange(len(arrays))
    calibration.placements["range_scale"] = 1.0
    return replace(calibration, arrays=arrays)


GROVE = grove()
SPOTS_M = [(-400.0, 130.0), (120.0, -350.0), (390.0, 420.0), (-130.0, -120.0)]


def shots(*times_s, count=12, **columns):
    """The reports of a shot at each time, at the spots in turn, with some columns set."""
    reports = numbered(*(hear(GROVE, *SPOTS_M[k % 4], time_s, count) for k, time_s in enumerate(times_s)))
    for name, value in columns.items():
        reports[name] = value
    return reports


def held_until(reports, time_s):
    reports["received_s"] = np.maximum(reports["received_s"], START_S + time_s)
    return reports


def heartbeats(times_s, arrays=range(49)):
    reports = np.zeros((len(times_s), len(arrays)), REPORT)
    reports["array"], reports["kind"] = arrays, HEARTBEAT_KIND
    reports["array_time_s"] = START_S + np.asarray(times_s)[:, None]
    reports["received_s"] = reports["array_time_s"] + RADIO_S
    return reports.ravel()


class Stage:
    """Times are seconds from START_S."""

    def __init__(self, *reports, calibration=GROVE, executor=None):
        self.reports, self.executor = numbered(*reports), executor or Inline()
        self.shown = self.reports.copy()
        self.history, self.roster = MemoryHistory(self.shown), Roster(Names(f"a{n}" for n in range(49)))
        self.now_s, self.feed, self.states, self.withdrawals = 0.0, [], [], []
        self.epoch, self.calibration = 1, calibration
        self.history.store(1, calibration, START_S)
        self.restart()

    def restart(self):
        self.site = Site(self.roster, self.history, self.executor)
        self.site.adopt(self.epoch, self.calibration)
        self.site.exclude(self.withdrawals, np.zeros(0, bool))
        self.site.lead()

    def adopt(self, calibration):
        self.epoch, self.calibration = self.epoch + 1, calibration
        self.history.store(self.epoch, calibration, START_S + self.now_s)
        self.site.adopt(self.epoch, calibration)

    def withdraw(self, *arrays, cancelled=False):
        """Replace all withdrawals with those of these arrays."""
        self.exclude([Withdrawn(f"{n}/{cancelled}", "array", n, 0.0, math.inf, 0, cancelled) for n in arrays])

    def exclude(self, withdrawals):
        """As on a node, history shows their reports as heartbeats without a time."""
        self.withdrawals, self.shown[:] = withdrawals, self.reports
        hidden = is_withdrawn(self.reports, withdrawals)
        self.shown["kind"][hidden], self.shown["array_time_s"][hidden] = HEARTBEAT_KIND, np.nan
        self.site.exclude(self.withdrawals, np.zeros(0, bool))

    def leap(self, time_s):
        self.now_s = float(time_s)

    def until(self, time_s, step_s=0.25, writing=True):
        """Unless the log is `writing`, reports are stamped with their receipt and then wait."""
        while self.now_s < time_s:
            self.now_s += step_s
            if writing:
                self.site.receive(self.history.receive_until(START_S + self.now_s))
            if batch := self.site.decide(START_S + self.now_s):
                self.history.commit(batch)
                self.feed += batch.revisions
                self.states += [(self.now_s, state.state) for state in batch.regions or ()]

    def standing(self, status="located"):
        """The newest lines with this status, in order of time. The feed's order rules are checked."""
        lines = [each.location for each in check_order(self.feed).values()]
        return sorted((line for line in lines if line.status == status), key=lambda line: line.time)

    def times_s(self):
        return [round(line.time - START_S, 1) for line in self.standing()]
