"""The rate at which an array would make a report with no new sound: creaks, drips, birds, rain and saws.

Each report raises its array's rate for a while, most of all from its own direction and with its own label.
This is a Hawkes process. A spell that has only just begun shows in how few arrays are still silent.
"""

import math

import numpy as np

from soundfix.calibrate.estimator.laws import von_mises
from soundfix.calibrate.estimator.options import ClutterOptions
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import compiled
from soundfix.model.report import GUNSHOT_KIND

_MOST_EARLIER = 150  # Older reports add little to the rate of an array that makes so many.
_FADED = 10.0  # A term that has fallen by this logarithm is left out.
_LEAST_SILENT_SHARE = 1 / 8  # With fewer silent arrays, their share is too rough a measure.
_LEAST_REPORTS_EACH = 2.0  # Each array makes about so many reports by the time that so few are silent.


def excitation(detections: Table, wanted: Mask, options: ClutterOptions) -> tuple[Floats, Floats]:
    """Return the rate that earlier reports give each wanted one, and how soon it follows one like it.

    The `DETECTION` rows are in order of array and time. That delay is infinite if it is no retrigger's.
    """
    rates_hz, delays_s = np.zeros(len(detections)), np.full(len(detections), np.inf)
    _excite(
        detections["array"].astype(np.int64),
        detections["time_s"].copy(),
        detections["azimuth_rad"].copy(),
        (detections["kind"] == GUNSHOT_KIND).astype(np.int64),
        np.flatnonzero(wanted),
        np.array(options.excitation),
        np.array([[1 - share, share] for share in options.gunshot_after]),
        (options.same_direction_share, options.same_direction_sigma_rad**2),
        (options.retrigger_s, options.retrigger_rad),
        rates_hz,
        delays_s,
    )
    return rates_hz[wanted], delays_s[wanted]


def spell_hz(counts: Ints, span_s: float) -> float:
    """Return the rate that all arrays share, from each one's reports in a span. Volleys hardly raise it."""
    silent = int((counts == 0).sum())
    if silent > _LEAST_SILENT_SHARE * len(counts):
        return -math.log((silent + 1) / (len(counts) + 1)) / span_s
    return max(float(counts.sum()) / max(len(counts), 1), _LEAST_REPORTS_EACH) / span_s


@compiled
def _excite(
    arrays: Ints,
    times_s: Floats,
    azimuths_rad: Floats,
    labels: Ints,
    rows: Ints,
    decays: Floats,
    label_after: Floats,
    same_direction: tuple[float, float],
    retrigger: tuple[float, float],
    rates_hz: Floats,
    delays_s: Floats,
) -> None:
    share, variance = same_direction
    peak, widest_rad = von_mises(0.0, variance), math.sqrt(2 * _FADED * variance)
    for row in rows:
        for earlier in range(row - 1, max(row - 1 - _MOST_EARLIER, -1), -1):
            if arrays[earlier] != arrays[row]:
                break
            gap_s, turn_rad = times_s[row] - times_s[earlier], azimuths_rad[row] - azimuths_rad[earlier]
            likeness, turn_rad = label_after[labels[earlier], labels[row]], abs(turn_rad)
            turn_rad = min(turn_rad, math.tau - turn_rad)
            if turn_rad < widest_rad:
                likeness *= 1 - share + share * peak * math.exp((math.cos(turn_rad) - 1) / variance)
            elif not math.isnan(turn_rad):
                likeness *= 1 - share
            for decay in range(len(decays)):
                if gap_s < _FADED * decays[decay, 1]:
                    rates_hz[row] += likeness * decays[decay, 0] * math.exp(-gap_s / decays[decay, 1])
            if gap_s < retrigger[0] and not turn_rad > retrigger[1]:
                delays_s[row] = min(delays_s[row], gap_s)
