"""Guesses how uneven the radio is, before there are receipts enough to learn its law."""

import numpy as np

from soundfix.calibrate.tied.backlogs import QUEUED_S
from soundfix.model.arrays import Table

FIRST_SPREAD_S = 0.4
"""The radio is taken to be this uneven until some array has delivered twice."""
BUNCHED_S = 5.0
"""A radio's own unevenness brings reports nearer to each other by up to this much."""

_FIRST_PAIRS = 5  # The first guess counts as so many pairs of receipts.
_DIFFERENCE_PER_SPREAD = 0.8  # Two delays typically differ by this share of the span of the middle half.
_PAIRED_S = 7200.0  # Over a longer time a clock's drift passes for the radio's.


def first_spread_s(receipts: Table) -> float:
    """Return the span of the middle half of the delays, from the differences of receipts in a row."""
    receipts = receipts[np.argsort(receipts["run"], kind="stable")]
    near = (np.diff(receipts["run"]) == 0) & (np.diff(receipts["received_s"]) < _PAIRED_S)
    differences_s = np.abs(np.diff(receipts["lead_s"]))[near]
    # A queue that drains delivers reports in far less time than lay between them.
    gaps_s = np.diff(receipts["received_s"])[near]
    differences_s = differences_s[differences_s < np.clip(gaps_s, BUNCHED_S, QUEUED_S)]
    return float(np.median([*differences_s / _DIFFERENCE_PER_SPREAD, *[FIRST_SPREAD_S] * _FIRST_PAIRS]))
