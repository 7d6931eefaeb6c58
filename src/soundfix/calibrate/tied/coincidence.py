"""Tells a rush of sounds from a rush of strays, with no map: only sounds make neighbours report together.

Rain gives each array as many reports as a peak does, but at moments of its own.
"""

import numpy as np
from scipy.ndimage import gaussian_filter1d
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import find_rows

_STEP_S = 0.25
# A sound reaches neighbours within about the first time. A shower changes more slowly than the second.
_TOGETHER_S, _SLOW_S = 0.4, 1.5
_LATE_S = 1.0  # The reports of the last so long have yet to come.
_NEIGHBOURS, _GROUND = 5, 16  # Each array is compared with so many, and so many pool their results.
_LEAST_CORRELATION = 0.1


def share_hearing_together(reports: Table, places: Table) -> float:
    """Return the share of some placed arrays on whose ground the last seconds' detections coincide.

    The `places` are in order of array.
    """
    rows = find_rows(places["array"], reports["array"])
    reports, rows = reports[rows != NO_ROW], rows[rows != NO_ROW]
    if len(places) <= _NEIGHBOURS or not len(reports):
        return 0.0
    pulses = _pulses(reports, rows, len(places))
    xy_m = places["position_m"][:, :2]
    nearest = KDTree(xy_m).query(xy_m, min(_GROUND, len(places)))[1]
    others = pulses[nearest[:, 1 : _NEIGHBOURS + 1]].sum(axis=1)
    both, own, theirs = (
        np.vecdot(*pair)[nearest].sum(axis=1)
        for pair in ((pulses, others), (pulses, pulses), (others, others))
    )
    return float(np.mean(both > _LEAST_CORRELATION * np.sqrt(own * theirs)))


def _pulses(reports: Table, rows: Ints, count: int) -> Floats:
    """Return (arrays, steps): each one's rate of reports, less its slow changes."""
    leads_s, received_s = np.full(count, -np.inf), reports["received_s"]
    np.maximum.at(leads_s, rows, reports["array_time_s"] - received_s)
    steps = (reports["array_time_s"] - leads_s[rows] - received_s.min()) // _STEP_S
    rates = np.zeros((count, max(int((np.ptp(received_s) - _LATE_S) / _STEP_S), 1)))
    is_within = (steps >= 0) & (steps < rates.shape[1])
    np.add.at(rates, (rows[is_within], steps[is_within].astype(np.int64)), 1.0)
    quick, slow = (gaussian_filter1d(rates, span_s / _STEP_S) for span_s in (_TOGETHER_S, _SLOW_S))
    return np.asarray(quick - slow)
