"""Finds the place, however far off and however loud, that best explains some reports by a map."""

from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.report import REPORT
from soundfix.model.tables import extended

HEARING = extended(
    REPORT,
    ("time_s", "f8"),
    ("clock_sigma_s", "f8"),
    ("position_m", "f8", 3),
    ("position_sigma_m", "f8"),
    ("speed_mps", "f8"),
    ("bearing_rad", "f8"),  # anticlockwise from the frame's x axis; NaN if it does not count
)
"""A report as a map reads it."""

FAR_NATS = 3.0
"""A sound is from afar if that is so much likelier than any place within earshot."""

_ONSET_SIGMA_S, _BEARING_SIGMA_RAD = 0.03, 0.15  # These allow for wind, hills and a rough heading.
_CHANCE_SPAN_S = 3.5  # A report that is not of the sound may come at any time within this.
_FIT_SIGMAS = 3.0
_ANCHORS = 6  # So many reports are each tried as one that is surely of the sound.
# The whole plane is searched as a unit disc, whose middle has this scale and whose rim is infinitely far.
_SCALE_M, _RIM = 1000.0, 0.98
# Each grid has a step on that disc, and so many steps to either side of the best place so far.
_GRIDS = ((0.08, 12), (0.025, 5), (0.008, 4))


class Source(NamedTuple):
    nats: float
    """Its log likelihood against chance."""
    place_m: complex
    arrays: Ints
    """Those with a report that fits it."""


def likeliest_source(read: Table, earshot_m: float, is_far: bool, has_onset: bool) -> Source:
    """Return the best source of `HEARING` rows that is beyond the earshot of all, or the best that is not."""
    read = np.sort(read, order=["array", "time_s"])
    arrays, firsts = np.unique(read["array"], return_index=True)
    anchors = firsts[:: -(-len(firsts) // _ANCHORS)]
    hearers_m, best = places_m(read[firsts]), 0j
    for step, count in _GRIDS:
        side = step * np.arange(-count, count + 1)
        points = (best + side + 1j * side[:, None]).ravel()
        points = points[np.abs(points) < _RIM]
        tried_m = hearers_m.mean() + _SCALE_M * points / (1 - np.abs(points) ** 2)
        is_wanted = (np.abs(tried_m[:, None] - hearers_m).min(axis=1) > earshot_m) == is_far
        squares, peaks = _misfits(read, tried_m, anchors if has_onset else None, step * _SCALE_M / 2)
        nats = np.logaddexp(np.maximum.reduceat(peaks - squares / 2, firsts, axis=2), 0).sum(axis=2)
        anchor, point = np.unravel_index((nats := nats * is_wanted).argmax(), nats.shape)
        best = points[point]
    fits = np.minimum.reduceat(squares[anchor, point], firsts) < _FIT_SIGMAS**2
    return Source(float(nats[anchor, point]), complex(tried_m[point]), arrays[fits])


def _misfits(read: Table, tried_m: Floats, anchors: Ints | None, blur_m: float) -> tuple[Floats, Floats]:
    """Return the squared sigmas by anchor, place and report, and the log odds that a perfect fit would have.

    A source may be `blur_m` from the place that is tried. With no anchors, times do not count.
    """
    paths_m = tried_m[:, None] - places_m(read)
    ranges_m, blurs_m = np.abs(paths_m), np.hypot(read["position_sigma_m"], blur_m)
    turns_rad = (np.angle(paths_m) - read["bearing_rad"] + np.pi) % (2 * np.pi) - np.pi
    sigmas_rad = np.hypot(_BEARING_SIGMA_RAD, np.arctan2(blurs_m, ranges_m))
    squares = np.nan_to_num(turns_rad / sigmas_rad)[None] ** 2
    peaks = np.log(np.sqrt(2 * np.pi) / sigmas_rad) * ~np.isnan(turns_rad)
    if anchors is None:
        return squares, peaks
    made_s = read["time_s"] - ranges_m / read["speed_mps"]
    sigmas_s = np.sqrt(_ONSET_SIGMA_S**2 + read["clock_sigma_s"] ** 2 + (blurs_m / read["speed_mps"]) ** 2)
    late_s = made_s - made_s.T[anchors, :, None]
    # An anchor has its own error, so the sound's time is the mean of the reports that agree with it.
    weights = (np.abs(late_s) < _FIT_SIGMAS * sigmas_s) / sigmas_s**2
    late_s -= np.average(late_s, axis=2, weights=weights, keepdims=True)
    return squares + (late_s / sigmas_s) ** 2, peaks + np.log(_CHANCE_SPAN_S / np.sqrt(2 * np.pi) / sigmas_s)


def places_m(rows: Table) -> Floats:
    """Return horizontal places as complex numbers."""
    return np.asarray(rows["position_m"][:, :2] @ [1, 1j])
