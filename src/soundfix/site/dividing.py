"""Cuts ground into parts of equal load."""

import numpy as np

from soundfix.model.arrays import Floats, Ints


def divide(ground_m: Floats, loads: Floats, num_parts: int) -> Ints:
    """Return a part for each of the points (n, 2), by cutting across the longer side again and again."""
    parts = np.zeros(len(loads), np.int64)
    if num_parts > 1 and len(loads):
        order = np.argsort(ground_m[:, np.ptp(ground_m, axis=0).argmax()], kind="stable")
        num_low, summed = num_parts // 2, np.cumsum(loads[order])
        low, high = np.split(order, [summed.searchsorted(summed[-1] * num_low / num_parts)])
        parts[low] = divide(ground_m[low], loads[low], num_low)
        parts[high] = num_low + divide(ground_m[high], loads[high], num_parts - num_low)
    return parts
