"""Which regions are deafened: their arrays report far more than their sounds and their usual clutter explain.

It is judged from the reports and the located sounds alone, because the leader may run no locator itself.
"""

import math
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import RegionReason, RegionState
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.epoch import Epoch

# From about this many false reports a second an array, over the usual ones, faint sounds begin to be lost.
_DEAFENING_HZ = 0.6
# On a site that is always noisy, they must also be this many times the usual ones.
_DEAFENING_FACTOR = 2.0
# A deafened region recovers at this share of both, so that its state does not flicker.
_RECOVERY_SHARE = 0.5
# Thunder makes every array report for a moment, so a region changes state only after so many seconds.
_DEAFENING_S, _RECOVERY_S = 4.0, 1.5
# An array counts for no more than this many times the threshold, so a few faulty ones deafen no region.
_MOST_PER_ARRAY = 5.0
# A small region's count must also stand this many sigmas clear of chance.
_SIGMAS = 1.0
# Older reports are a backlog, and say nothing of the weather now.
_TIMELY_S = 4.0
_LEAST_SPAN_S = 0.5


class Deafness:
    """Follows every region while this node leads. Times are on the clock of `received_s`."""

    def __init__(self, published: Sequence[RegionState]) -> None:
        """It begins with the verdicts of the last leader."""
        self._deafened = {state.region for state in published if state.reason == RegionReason.DEAFENED}
        self._contrary_s: dict[str, float] = {}
        """By region: for how long it has looked as if its state should change."""
        self._reports: list[Table] = []
        self._listed: Counter[str] = Counter()
        self._judged_s = math.nan

    def hear(self, reports: Table) -> None:
        """Take new reports."""
        self._reports.append(reports)

    def witness(self, proposals: list[Proposal], epoch: Epoch) -> None:
        """Take located sounds. A sound's revisions together list about as many reports as it causes."""
        for proposal in proposals:
            self._listed[epoch.region_names[proposal.region]] += len(proposal.report_ids)

    def mark(self, states: list[RegionState], now_s: float, epoch: Epoch) -> list[RegionState]:
        """Return the states, with the healthy ones degraded where deafened. Call it about once a second."""
        if not (span_s := now_s - self._judged_s) < _LEAST_SPAN_S:
            if span_s > 0:
                self._judge(span_s, epoch)
            self._reports, self._listed, self._judged_s = [], Counter(), now_s
        return [
            msgspec.structs.replace(state, state="degraded", reason=RegionReason.DEAFENED.value)
            if state.state == "healthy" and state.region in self._deafened
            else state
            for state in states
        ]

    def _judge(self, span_s: float, epoch: Epoch) -> None:
        contrary_s = {}
        for name, excess in zip(epoch.region_names, self._excess(span_s, epoch).tolist(), strict=True):
            deafened = name in self._deafened
            if excess < _RECOVERY_SHARE if deafened else excess > 1:
                contrary_s[name] = self._contrary_s.get(name, 0.0) + span_s
                if contrary_s[name] >= (_RECOVERY_S if deafened else _DEAFENING_S):
                    self._deafened ^= {name}
                    del contrary_s[name]
        self._contrary_s = contrary_s

    def _excess(self, span_s: float, epoch: Epoch) -> Floats:
        """Return, by region, the unexplained reports over the number that would deafen it."""
        calibration, num_regions = epoch.calibration, len(epoch.region_names)
        rows = calibration.arrays["placement"][epoch.placed]
        regions, usual_hz = calibration.placements["region"][rows], calibration.placements["clutter_hz"][rows]
        usual_hz = np.where(usual_hz > 0, usual_hz, calibration.noise.clutter_hz)
        deafening = span_s * np.maximum(_DEAFENING_HZ, _DEAFENING_FACTOR * usual_hz)
        surplus = np.minimum(self._counts(epoch) - span_s * usual_hz, _MOST_PER_ARRAY * deafening)
        listed = np.array([self._listed[name] for name in epoch.region_names])
        enough = np.bincount(regions, deafening, num_regions)
        unexplained = np.bincount(regions, surplus, num_regions) - listed
        return np.asarray(unexplained / (enough + _SIGMAS * np.sqrt(enough) + 1))

    def _counts(self, epoch: Epoch) -> Floats:
        """Return how many timely reports each placed array has sent."""
        if not self._reports:
            return np.zeros(len(epoch.placed))
        reports = np.concatenate(self._reports, dtype=self._reports[0].dtype)
        clocks, site_time_s = epoch.clock_index.read(reports)
        timely = (clocks != NO_ROW) & (np.abs(reports["received_s"] - site_time_s) < _TIMELY_S)
        arrays = reports["array"][timely & (reports["kind"] != HEARTBEAT_KIND)]
        return np.bincount(arrays, minlength=len(epoch.calibration.arrays))[epoch.placed].astype(float)
