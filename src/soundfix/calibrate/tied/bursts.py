"""Finds the moments at which many neighbours broke a silence together. It needs no map."""

import math
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.tied.surroundings import are_onsets
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW, ClockIndex
from soundfix.model.report import REPORT
from soundfix.model.tables import joined

FEWEST_HEARERS = 7
"""The times of fewer arrays fit a wrong map too often."""
CROSSING_S = 3.5
"""A sound reaches all its hearers within this time."""

_MOST_REPORTS = 6000
_AROUND_S = 8.0  # The reports of this long on either side show whether it was a lone bang.
_REACH_M = 2000.0  # Its hearers are within this distance of their middle.
_EARSHOT_M = 600.0  # Half of a shot's are within this.
_MOST_REPORTS_EACH = 2.0  # A bang and its echoes give each hearer no more than so many, on average.
_MOST_AT_ONCE = 12  # After a restart, days of reports come together.


class Burst(NamedTuple):
    """Some arrays' onsets, and all the reports of about that time."""

    time_s: float
    onsets: Table
    reports: Table
    is_lone_bang: bool
    """Its hearers are as near together as a shot's, and fell silent again, unlike those of thunder."""


class Bursts:
    """Give it every report but the heartbeats."""

    def __init__(self) -> None:
        self._reports, self._judged_s = np.zeros(0, REPORT), -math.inf
        self._taken = np.zeros(0, np.int64)

    def observe(self, reports: Table) -> None:
        self._reports = joined(self._reports, reports)[-_MOST_REPORTS:]

    def take(self, runs: Table, places_m: Floats, settled_s: float) -> list[Burst]:
        """Return, once each, those that began to arrive before this time.

        `places_m` has each array's tie as a complex number, or NaN.
        """
        run, times_s = ClockIndex(runs).read(self._reports)
        reports, times_s = self._reports[run != NO_ROW], times_s[run != NO_ROW]
        rows = np.flatnonzero(are_onsets(reports["array"], times_s) & np.isfinite(places_m[reports["array"]]))
        rows = rows[np.argsort(times_s[rows], kind="stable")]
        onsets, onsets_s, bursts = reports[rows], times_s[rows], []
        stops, free = np.searchsorted(onsets_s, onsets_s + CROSSING_S), ~np.isin(onsets["id"], self._taken)
        due = (onsets["received_s"] >= self._judged_s) & (onsets["received_s"] < settled_s)
        for first in np.flatnonzero(due & (stops - np.arange(len(rows)) >= FEWEST_HEARERS)).tolist():
            if not free[first]:
                continue
            # A stray may have come just before the sound, so the span is centred on the crowd.
            own = free & (np.abs(onsets_s - np.median(onsets_s[first : stops[first]])) < CROSSING_S)
            spots_m = places_m[onsets["array"]]
            apart_m = np.abs(spots_m - np.median(spots_m[own].real) - 1j * np.median(spots_m[own].imag))
            own &= apart_m < _REACH_M
            if own.sum() >= FEWEST_HEARERS:
                free &= ~own
                time_s = float(np.median(onsets_s[own]))
                around = reports[np.abs(times_s - time_s) < _AROUND_S]
                is_lone = (
                    np.isin(around["array"], onsets["array"][own]).sum() <= _MOST_REPORTS_EACH * own.sum()
                )
                bursts.append(
                    Burst(time_s, onsets[own], around, is_lone and np.median(apart_m[own]) < _EARSHOT_M)
                )
        self._judged_s, self._taken = settled_s, onsets["id"][~free]
        return bursts[-_MOST_AT_ONCE:]
