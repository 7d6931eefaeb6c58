"""Ties: rough phone fixes of arrays, which put a frame on the Earth."""

import math
from collections.abc import Iterable

import msgspec
import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.calibration import JUDGED_TIE, NO_ROW


class Tie(msgspec.Struct, frozen=True):
    """One fix. `accuracy_m` is the 68% radius. `time` picks the placement; None is the array's first."""

    array: str
    lat: float
    lon: float
    accuracy_m: float
    time: float | None = None
    alt_m: float | None = None
    heading_deg: float | None = None
    """Where the array's +x axis points, clockwise from true north."""


def judged(verdicts: Iterable[tuple[int, Tie, str]]) -> tuple[Table, tuple[tuple[int, str], ...]]:
    """Return a calibration's `ties` and `rejected_ties`, given each tie's array and any cause against it."""
    rows, rejected = [], list[tuple[int, str]]()
    for array, tie, cause in sorted(verdicts, key=lambda verdict: verdict[0]):
        time_s = -math.inf if tie.time is None else tie.time
        rows.append((array, len(rejected) if cause else NO_ROW, tie.lat, tie.lon, tie.accuracy_m, time_s))
        rejected += [(array, cause)] if cause else []
    return np.array(rows, JUDGED_TIE), tuple(rejected)
