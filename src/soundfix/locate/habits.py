"""What a locator has learned that no calibration holds, in few enough bytes to hand on to another.

An array's dead time and retriggers are left out, since the calibration gives those.
"""

import numpy as np

from soundfix.locate.state.memory import DIRECTIONS, RADIO_LAW, RIFLES, Memory
from soundfix.model.arrays import Ints, Mask

_NUM_BINS = 5  # So many of an array's bins of bearings are kept. A crag often lies between two.
CRAG_BYTES = 1 + 2 * _NUM_BINS
"""For one array: its number of strays, the bins that most come from, and their shares."""
_LEAST_SHARE = 0.08  # A bin with this share of an array's strays has five times the average.
_LEAST_STRAYS = 0.5  # Even one stray makes the next from its bearing suspect.
_WEIGHT_STEPS = 255  # A bearing's share of the strays is stored in one byte.


def site_habits(memory: Memory) -> dict[str, bytes]:
    """Return what is known of the radio, of rifles and of directions, by the name of its field."""
    names = (*RADIO_LAW, *RIFLES, *DIRECTIONS)
    return {name: np.asarray(memory.scratch[name], "<f4").tobytes() for name in names}


def learn_site_habits(memory: Memory, habits: dict[str, bytes]) -> None:
    """Take another locator's `site_habits`, if it has heard more and has the same fields."""
    sizes = [{name: len(packed) for name, packed in each.items()} for each in (habits, site_habits(memory))]
    values, scratch = {name: np.frombuffer(packed, "<f4") for name, packed in habits.items()}, memory.scratch
    if sizes[0] == sizes[1] and values["num_delays"][0] > 2 * scratch["num_delays"]:
        for name, value in values.items():
            scratch[name] = value.reshape(np.shape(scratch[name]))


def crags(memory: Memory, arrays: Ints) -> tuple[Mask, Ints]:
    """Return which of some arrays have any, and CRAG_BYTES for each of those."""
    strays, totals = memory.listeners["strays"][arrays], memory.listeners["num_strays"][arrays]
    has_any = strays.max(axis=1) > np.maximum(_LEAST_SHARE * totals, _LEAST_STRAYS)
    strays, totals = strays[has_any], totals[has_any]
    bins = np.argpartition(-strays, _NUM_BINS)[:, :_NUM_BINS]
    shares = _WEIGHT_STEPS * np.take_along_axis(strays, bins, 1).T / np.maximum(totals, 1)
    return has_any, np.asarray(np.vstack([totals, bins.T, shares]).T.round().clip(0, _WEIGHT_STEPS), np.int64)


def most_echoed(memory: Memory, arrays: Ints, count: int) -> Ints:
    """Return the rising places of so many among some arrays: those with the most strays from one bearing."""
    return np.sort(np.argsort(-memory.listeners["strays"][arrays].max(axis=1), kind="stable")[:count])


def learn_crags(memory: Memory, arrays: Ints, codes: Ints) -> None:
    """Take another locator's `crags`, for the arrays of which it has heard far more."""
    listeners = memory.listeners
    new = codes[:, 0] > 2 * listeners["num_strays"][arrays]
    totals, bins, shares = np.hsplit(codes[new], [1, 1 + _NUM_BINS])
    weights, num_bins = totals * shares / _WEIGHT_STEPS, listeners["strays"].shape[1]
    rest = (totals - weights.sum(axis=1, keepdims=True)).clip(0) / (num_bins - _NUM_BINS)
    strays = np.repeat(rest, num_bins, axis=1)
    np.put_along_axis(strays, bins, weights, 1)
    listeners["strays"][arrays[new]], listeners["num_strays"][arrays[new]] = strays, strays.sum(axis=1)
