"""Tells the busy arrays from the calm ones, so that a busy site can still search its calm ground.

It needs no places, since the arrays whose sounds go unlocated may have none.
"""

import math

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.tables import widened
from soundfix.site.bursts.background import KEPT_S
from soundfix.site.bursts.backlog import MOST_SCANNED

_SLOT_S = 5.0  # An array counts once in so long, so that a volley does not make it busy.
_KEPT_SLOTS = 8  # More than half a minute has.
_MEMORY_S = 60.0
_BUSY_SLOTS = 4.0  # That is a third of the time. Among so many detections, no shot stands out by its count.
_CALM_SLOTS = 2  # A volley fills no more, but an array whose traffic has only just begun soon does.
_LIGHT_SHARE = 0.7  # Traffic that was heavy stays so until it has fallen to this share of the limit.


class Traffic:
    """Fading counts of prompt detections. Times are on the clock of `received_s`."""

    def __init__(self) -> None:
        self._slots, self._last_slot = np.zeros(0), np.zeros(0, np.int64)
        self._total, self._now_s = 0.0, -math.inf
        self.is_heavy = False
        """Whether there are too many detections to keep those of the busy arrays."""

    def advance(self, now_s: float, num_arrays: int) -> None:
        """Let the counts fade."""
        span_s, self._now_s = max(now_s - self._now_s, 0.0), now_s
        self._slots = widened(self._slots * math.exp(-span_s / _MEMORY_S), num_arrays)
        self._last_slot = widened(self._last_slot, num_arrays)
        self._total *= math.exp(-span_s / KEPT_S)
        self.is_heavy &= self._total > _LIGHT_SHARE * MOST_SCANNED

    def count(self, arrays: Ints, received_s: Floats) -> None:
        """Take some detections."""
        slots = (received_s // _SLOT_S).astype(np.int64)
        self._slots[arrays[slots != self._last_slot[arrays]]] += 1
        self._last_slot[arrays] = slots
        self._total += int(np.count_nonzero(received_s > self._now_s - KEPT_S))
        self.is_heavy |= self._total > MOST_SCANNED

    def are_calm(self, heard: Table) -> Mask:
        """Return which `DETECTION` rows of the last half minute are of mostly silent arrays."""
        arrays, slots = heard["array"], np.floor(heard["made_s"] / _SLOT_S).astype(np.int64)
        is_filled = np.zeros((len(self._slots), _KEPT_SLOTS), np.bool_)
        is_filled[arrays, slots % _KEPT_SLOTS] = True
        return np.asarray((is_filled.sum(axis=1)[arrays] <= _CALM_SLOTS) & ~self.are_busy(arrays))

    def are_busy(self, arrays: Ints) -> Mask:
        """Return which of some arrays detect something much of the time."""
        return np.asarray(self._slots[arrays] > _BUSY_SLOTS)
