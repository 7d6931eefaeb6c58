"""Tells whether two frames locate the same sounds, and where, without knowing how they lie to each other."""

import math

import numpy as np

from soundfix.calibrate.resect.search import pile_sizes
from soundfix.model.arrays import Floats, Ints, Table

# Frames are on the service's clock to within the first. With no times of receipt, it is the second.
_USUAL_LAG_S = 0.4
_LONGEST_LAG_S = 3.5
_LONGEST_LINK_S = 60.0  # no link holds every report for longer, and each for just as long
_SAME_LAG_S = 0.12  # of two doubles; a sound that is placed too far off is also too early
_MAX_COINCIDENCES = 150_000  # bounds the work on a large frame
# Sounds are compared in squares of about one earshot, and only the guest's newest so many.
_SQUARE_M = 500.0
_MAX_SHARED_SOUNDS = 1500
# So many sounds must agree in one pair of squares at one lag, and beat chance by these nats.
_MIN_SHARED = 4
_SHARED_SURPRISE = 14.0
_BURST_S = 2.0  # two bursts of fire meet many times by one chance, so doubles this close count as one
_CHANCE_LAGS = 10  # chance is counted over lags this many times those of doubles
# With fewer doubles than this, setting arrays aside would lose more sounds than it saves.
_SHARED_SHARE = 0.03
TELLING_SOUNDS = _MIN_SHARED / _SHARED_SHARE
"""A frame with fewer sounds can share more than that share of them, and yet too few to show it."""


def shared_places_m(guest: Table, host: Table, link_s: float = 0.0) -> Floats:
    """Return (n, 2): where the guest locates sounds that the host does too, if those are more than a few.

    It counts near coincidences by the square that each frame puts the sound in. `link_s` is the lag
    that `link_lag_s` gives.
    """
    guest = guest[-_MAX_SHARED_SOUNDS:].copy()
    guest["time_s"] += link_s * (abs(link_s) > _LONGEST_LAG_S / 2)
    in_guest, in_host = _coincidences(guest, host, _LONGEST_LAG_S)
    squares = (
        np.column_stack([guest["position_m"][in_guest, :2], host["position_m"][in_host, :2]]) // _SQUARE_M
    )
    pair = np.unique(squares.astype(np.int64) @ (1 << 15) ** np.arange(4), return_inverse=True)[1]
    lag_s, doubled = host["time_s"][in_host] - guest["time_s"][in_guest], np.zeros(len(pair), bool)
    num_bins, burst = _LONGEST_LAG_S / _SAME_LAG_S, guest["time_s"][in_guest] // _BURST_S
    for phase in (0.0, 0.5):
        bins = pair * 4 * math.ceil(num_bins) + np.floor(lag_s / (2 * _SAME_LAG_S) + phase).astype(np.int64)
        _, of_pair, counts = np.unique(bins, return_inverse=True, return_counts=True)
        count = counts[of_pair]
        chance = (np.bincount(pair)[pair] - count + 1) / num_bins
        num_bursts = np.bincount(np.unique(of_pair + 1j * burst).real.astype(np.int64))[of_pair]
        doubled |= (num_bursts >= _MIN_SHARED) & (_surprise(count, chance) > _SHARED_SURPRISE)
    rows = np.unique(in_guest[doubled])
    return np.asarray(guest["position_m"][rows if len(rows) > _SHARED_SHARE * len(guest) else [], :2])


def link_lag_s(guest: Table, host: Table) -> float:
    """Return how much later the host has the guest's sounds, if that is more than receipts allow; or 0.

    Each frame takes its time from its own receipts, so two whose links differ are that far apart.
    """
    in_guest, in_host = _coincidences(guest := guest[-_MAX_SHARED_SOUNDS:], host, _LONGEST_LINK_S)
    if not len(lags_s := host["time_s"][in_host] - guest["time_s"][in_guest]):
        return 0.0
    piled = np.abs(lags_s - lags_s[pile_sizes(lags_s, _SAME_LAG_S).argmax()]) <= _SAME_LAG_S
    lag_s, num_bursts = np.median(lags_s[piled]), len(np.unique(guest["time_s"][in_guest[piled]] // _BURST_S))
    # Chance is counted beside the pile, since short or bursty records have more pairs at some lags.
    beside = ~piled & (np.abs(lags_s - lag_s) < _LONGEST_LAG_S)
    chance = (beside.sum() + 1) * _SAME_LAG_S / (_LONGEST_LAG_S - _SAME_LAG_S)
    is_shared = num_bursts >= _MIN_SHARED and _surprise(piled.sum(), chance) > _SHARED_SURPRISE
    return float(lag_s) if is_shared and abs(lag_s) > _USUAL_LAG_S else 0.0


def coincide_often(guest_s: Floats, host_s: Floats) -> bool:
    """Whether two rising series of times meet far more often than they do when one is shifted."""
    lags_s = np.array(
        [[-_CHANCE_LAGS * _USUAL_LAG_S], [-_USUAL_LAG_S], [_USUAL_LAG_S], [_CHANCE_LAGS * _USUAL_LAG_S]]
    )
    before, count, after = np.diff(np.searchsorted(host_s, guest_s + lags_s).sum(axis=1))
    chance = (before + after + 1) / (_CHANCE_LAGS - 1)
    return bool(count > chance and _surprise(count, chance) > _SHARED_SURPRISE)


def _surprise(count: Ints, chance: Floats) -> Floats:
    """In nats, of a Poisson count."""
    return np.asarray(count * np.log(count / chance) - count + chance)


def _coincidences(guest: Table, host: Table, within_s: float) -> tuple[Ints, Ints]:
    """Return the rows of each pair of sounds close in time; if too many, of the guest's outer sounds."""
    first, stop = np.searchsorted(host["time_s"], [guest["time_s"] - within_s, guest["time_s"] + within_s])
    rows = np.argsort(-guest["sigma_m"] * guest["weight"], kind="stable")
    rows = rows[np.cumsum((stop - first)[rows]) <= _MAX_COINCIDENCES]
    counts = (stop - first)[rows]
    return np.repeat(rows, counts), np.arange(counts.sum()) + np.repeat(
        stop[rows] - np.cumsum(counts), counts
    )
