"""The form of a score: named numbers. NaN means that there was nothing to measure, and inf means never."""

import numpy as np

from soundfix.model.arrays import Floats, Mask

Figures = dict[str, float]


class Share(float):
    """It remembers what it is a share of, so that those of several tiles can be put together."""

    count: int


class Percentile(float):
    """It remembers its values, for the same reason."""

    percent: float
    values: Floats


def share(flags: Mask) -> float:
    if not len(flags):
        return np.nan
    figure = Share(flags.mean())
    figure.count = len(flags)
    return figure


def percentile(values: Floats, percent: float) -> float:
    """Always one of the values, so that an infinite one does not spoil its neighbour. NaNs are left out."""
    known = values[~np.isnan(values)]
    if not len(known):
        return np.nan
    figure = Percentile(np.percentile(known, percent, method="inverted_cdf"))
    figure.percent, figure.values = percent, known
    return figure


def median(values: Floats) -> float:
    return percentile(values, 50)


def prefixed(prefix: str, figures: Figures) -> Figures:
    return {f"{prefix}.{name}": value for name, value in figures.items()}
