"""Forecasts how long each array's battery will last, from one reading a day."""

from collections.abc import Mapping

import numpy as np

from soundfix.model.arrays import Floats, Mask

LOW_PERCENT, LOW_DAYS = 15.0, 14.0
"""A battery is low at either of these, which leaves a crew time to get there."""
CHANGED_PERCENT = 10.0
"""A battery whose charge has risen by this much has been changed or recharged."""

_FEWEST_READINGS = 4
_LEAST_FALL_PERCENT = 3.0  # Less may be one step of a noisy gauge.


def drains(percents_by_day: Mapping[int, Floats], num_arrays: int) -> tuple[Floats, Floats]:
    """Return by array the percent that it loses in a day, and its newest reading. Either may be NaN.

    That is the slope of a straight line through its readings since its battery was last changed.
    """
    sums, newest = np.zeros((5, num_arrays)), np.full(num_arrays, np.nan)
    first_day = min(percents_by_day, default=0)
    for day, known in sorted(percents_by_day.items()):
        arrays, x = np.flatnonzero(~np.isnan(known)), day - first_day
        percents = known[arrays]
        sums[:, arrays[percents > newest[arrays] + CHANGED_PERCENT]] = 0
        newest[arrays] = percents
        for row, term in enumerate((1, x, x * x, percents, x * percents)):
            sums[row, arrays] += term
    count, sum_x, sum_xx, sum_y, sum_xy = sums
    with np.errstate(invalid="ignore", divide="ignore"):
        spread = count * sum_xx - sum_x**2
        daily = (sum_x * sum_y - count * sum_xy) / spread
        # Evenly spread readings span the root of twelve times their variance.
        is_known = (count >= _FEWEST_READINGS) & (daily * np.sqrt(12 * spread) / count >= _LEAST_FALL_PERCENT)
    return np.where(is_known, daily, np.nan), newest


def is_low(percents: Floats, days_left: Floats) -> Mask:
    """Return, by array, whether its battery should be changed."""
    return (percents <= LOW_PERCENT) | (days_left <= LOW_DAYS)
