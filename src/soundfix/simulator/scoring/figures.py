"""The form of a score: named numbers. NaN means that there was nothing to measure, and inf means never."""

import numpy as np

from soundfix.model.arrays import Floats, Mask

Figures = dict[str, float]


def share(flags: Mask) -> float:
    return float(flags.mean()) if len(flags) else np.nan


def percentile(values: Floats, percent: float) -> float:
    """Always one of the values, so that an infinite one does not spoil its neighbour. NaNs are left out."""
    known = values[~np.isnan(values)]
    return float(np.percentile(known, percent, method="inverted_cdf")) if len(known) else np.nan


def median(values: Floats) -> float:
    return percentile(values, 50)


def prefixed(prefix: str, figures: Figures) -> Figures:
    return {f"{prefix}.{name}": value for name, value in figures.items()}
