"""Tells a crack from a ridge. Across both, neighbours miss each other's sounds.

The two banks are made into frames of their own, on a copy of the chart, and aligned afresh. The few sounds
that cross a ridge put them back where they are. Those that cross a crack put them somewhere else.
"""

from dataclasses import replace
from enum import Enum

import numpy as np

from soundfix.calibrate.checking.findings import Banks
from soundfix.calibrate.joining.aligner import Aligner, Unaligned
from soundfix.calibrate.state.chart import Chart, Sheet
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.state.intake import Intake

_PROBES = 4  # of each bank; they are the nearest to the conflict, so one of them will do if any does
_MOST_REPORTS = 150  # of each array
# Sound that climbs a ridge makes the gap look wider by up to about this much. The rest is the fit's error.
_DETOUR_M, _SIGMAS = 15.0, 2.5


class Verdict(Enum):
    """What lies between two banks."""

    RIDGE = "the sounds that cross bear the map out"
    CRACK = "the sounds that cross put the banks somewhere else"
    LAG = "the sounds that cross put the banks where they are, but at another time"
    UNKNOWN = "too few sounds cross, in any alignment"


def examine(banks: Banks, first_id: int, chart: Chart, intake: Intake, effort: Effort) -> Verdict:
    """Judge by the banks' reports from this id on."""
    draft = replace(chart, placements=chart.placements.copy(), sheets=list(chart.sheets))
    air = chart.regions[chart.placements["region"][banks.smaller[:1]]]
    for rows in banks:
        draft.placements["region"][rows] = draft.add_frame(Sheet(0.0), air.copy())
    guest, host = len(chart.sheets), len(chart.sheets) + 1
    listeners = draft.frame_of_arrays() >= guest
    reports = intake.of(listeners, first_id, _MOST_REPORTS * int(listeners.sum()))
    landmarks = Hearing.of(reports, draft, effort).trusted().landmarks(draft)
    aligner = Aligner(guest, host, draft, intake, landmarks, effort)
    timed = np.append(aligner.timed(guest), aligner.timed(host))
    own, other = (
        arrays[np.isin(arrays, timed)] for arrays in (chart.placements["array"][rows] for rows in banks)
    )
    if isinstance(found := aligner.align(own[:_PROBES], other[:_PROBES]), Unaligned):
        return Verdict.UNKNOWN
    places_m = chart.placements["position_m"][banks.smaller]
    aligned_m, lag_m = found.alignment.motion.apply(places_m), found.alignment.shift_s * air["speed_mps"]
    moved_m = np.linalg.norm((aligned_m - places_m)[:, :2], axis=1)
    limit_m = _DETOUR_M + _SIGMAS * found.sigmas_m(aligned_m)
    if np.median(moved_m - limit_m) > 0:
        return Verdict.CRACK
    return Verdict.LAG if np.median(np.hypot(moved_m, lag_m) - limit_m) > 0 else Verdict.RIDGE
