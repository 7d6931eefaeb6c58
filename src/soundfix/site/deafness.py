"""Which regions are deafened: their arrays report far more than their sounds and their usual clutter explain.

It is judged from the reports and the located sounds alone, because the leader may run no locator itself.
"""

import math
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import RegionReason, RegionState
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.epoch import Epoch

# A region is deafened by more false reports than true ones, over its usual clutter. Within these bounds, in
# reports a second an array: fewer lose no sound, and more lose some however busy the forest is.
_DEAFENING_HZ = (0.25, 0.6)
# On a site that is always noisy, they must also be this many times the usual ones.
_DEAFENING_FACTOR = 2.0
# A deafened region recovers at this share of both, or when they fall to this share of their recent number.
_RECOVERY_SHARE, _EBB_SHARE = 0.5, 0.3
# Thunder makes every array report for a moment, so a region is deafened only after so many seconds.
_DEAFENING_S = 4.0
# A small region's sounds come in lumps, which are spread over this long so that its state does not flicker.
_SMOOTHING_S = 3.0
# An array counts for no more than this many times the threshold, so a few faulty ones deafen no region.
_MOST_PER_ARRAY = 5.0
# A small region's count must also stand this many sigmas clear of chance.
_SIGMAS = 1.0
# Older reports are a backlog, and say nothing of the weather now.
_TIMELY_S = 4.0
_LEAST_SPAN_S = 0.5
# Even a crowd of overlapping sounds has more than this share of its reports listed.
_MOST_TRUE_SHARE = 0.3


class Deafness:
    """Follows every region while this node leads. Times are on the clock of `received_s`."""

    def __init__(self, published: Sequence[RegionState]) -> None:
        """It begins with the verdicts of the last leader."""
        self._deafened = {state.region: 1.0 for state in published if state.reason == RegionReason.DEAFENED}
        """Each with its recent excess."""
        self._swamped_s: dict[str, float] = {}
        """For how long each other region has had an excess over 1."""
        self.raining = np.zeros(0, np.int64)
        """The placed arrays of the regions whose reports were nearly all false at the last look."""
        self._listed_hz: dict[str, float] = {}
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
        names, kept = epoch.region_names, math.exp(-span_s / _SMOOTHING_S)
        self._listed_hz = {
            name: kept * self._listed_hz.get(name, self._listed[name] / span_s)
            + (1 - kept) * self._listed[name] / span_s
            for name in names
        }
        counts, swamped_s, deafened = self._counts(epoch), {}, {}
        regions = epoch.calibration.placements["region"][epoch.calibration.arrays["placement"][epoch.placed]]
        excesses = self._excess(counts, regions, span_s, epoch)
        listed = np.array([self._listed[name] for name in names])
        raining = (excesses > 1) & (listed < _MOST_TRUE_SHARE * np.bincount(regions, counts, len(names)))
        self.raining = epoch.placed[raining[regions]]
        for name, excess in zip(names, excesses.tolist(), strict=True):
            if name in self._deafened:
                level = self._deafened[name]
                if excess > max(_RECOVERY_SHARE, _EBB_SHARE * level):
                    deafened[name] = kept * level + (1 - kept) * excess
            elif excess > 1:
                swamped_s[name] = self._swamped_s.get(name, 0.0) + span_s
                if swamped_s[name] >= _DEAFENING_S:
                    deafened[name] = excess
        self._swamped_s, self._deafened = swamped_s, deafened

    def _excess(self, counts: Floats, regions: Ints, span_s: float, epoch: Epoch) -> Floats:
        """Return, by region, the unexplained reports over the number that would deafen it."""
        calibration, num_regions = epoch.calibration, len(epoch.region_names)
        usual_hz = calibration.placements["clutter_hz"][calibration.arrays["placement"][epoch.placed]]
        usual_hz = np.where(usual_hz > 0, usual_hz, calibration.noise.clutter_hz)
        listed = span_s * np.array([self._listed_hz[name] for name in epoch.region_names])
        true_hz = listed[regions] / (span_s * np.bincount(regions)[regions])
        deafening = span_s * np.maximum(true_hz.clip(*_DEAFENING_HZ), _DEAFENING_FACTOR * usual_hz)
        surplus = np.minimum(counts - span_s * usual_hz, _MOST_PER_ARRAY * deafening)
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
