"""Notices a radio on which each array's heartbeats always wait alike, and its detections do not.

That happens where arrays send in time slots, and the heartbeats' gap is a multiple of the slots'. Heartbeats
then look steady, but each array's are late by its own amount. Only detections that overtake them show it.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Table

_LEAST_DETECTIONS, _LEAST_ARRAYS = 12, 6
_STEADY_S = 0.3  # Heartbeats whose leads differ by more may have a step of the clock between them.
_SOONER_S = 0.5  # A detection may be sent this much sooner than a heartbeat on any radio.
_OVERTAKING_SHARE = 0.15
# Two waits that are even within a slot differ by this many of their own sigmas, from the median to 90%.
_SIGMAS_TO_TOP = 1.9
# Detections that wait for slots are later than the heartbeats as often as they are sooner. They go at once
# if the later ones are under this share of the others.
_LATER_SHARE = 0.3


class Waits(NamedTuple):
    """What the radio's slots do to reports."""

    sigma_s: float = 0.0
    """How much the arrays' heartbeats differ in their waits."""
    mean_s: float = 0.0
    """How long detections wait. Where those go at once, they have set the clocks right."""


def find_waits(receipts: Table, runs: Table, spread_s: float) -> Waits | None:
    """Return them, or None if these receipts cannot tell."""
    receipts = receipts[(receipts["pooled"] == 0) & ~receipts["coarse"]]
    array, boot = runs["array"][receipts["run"]], runs["boot"][receipts["run"]]
    order = np.lexsort((receipts["received_s"], boot, array))
    array, boot, lead_s, is_beat = (
        array[order],
        boot[order],
        receipts["lead_s"][order],
        receipts["beat"][order],
    )
    beats, heard = np.flatnonzero(is_beat), np.flatnonzero(~is_beat)
    inside = (following := np.searchsorted(beats, heard)) % max(len(beats), 1) > 0
    heard, before, after = heard[inside], beats[following[inside] - 1], beats[following[inside]]
    steady = (array[before] == array[after]) & (boot[before] == boot[after])
    steady &= np.abs(lead_s[after] - lead_s[before]) < _STEADY_S
    if steady.sum() < _LEAST_DETECTIONS:
        return None
    sooner_s = (lead_s[heard] - np.maximum(lead_s[before], lead_s[after]))[steady]
    overtaking = sooner_s > _SOONER_S + spread_s
    if (
        overtaking.mean() < _OVERTAKING_SHARE
        or len(np.unique(array[heard][steady][overtaking])) < _LEAST_ARRAYS
    ):
        return None if overtaking.any() else Waits()
    later_s = (np.minimum(lead_s[before], lead_s[after]) - lead_s[heard])[steady]
    sigma_s = float(np.ptp(np.quantile(sooner_s, [0.5, 0.9]))) / _SIGMAS_TO_TOP
    go_at_once = (later_s > _SOONER_S + spread_s).sum() < _LATER_SHARE * overtaking.sum()
    return Waits(sigma_s, 0.0 if go_at_once else math.sqrt(3) * sigma_s)
