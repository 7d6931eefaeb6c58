"""Guesses at the clocks of some streams before any sound is matched, for the vote on headings.

A guess is each stream's origin, which is the time on its clock at one instant that all share.
"""

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import find_rows, ranks

_PROMPT_SHARE = 0.6  # A radio's delay has a long tail, so only this share of an array's quickest are used.
_SIGMAS_PER_SPREAD = 2.0  # The mean of those is this much less sure than their own spread would suggest.
_TAUGHT_S = 0.04  # A clock that is surer than this has been set by sounds.
_BACKLOG_S = 1.5  # A stream whose usual delay is this far from the others' keeps the origin that it has.


def guess_clocks(streams: Table, reports: Table, clocks: Table) -> tuple[list[Floats], float]:
    """Return the guesses, the likeliest first, and the usual error that the radio's unevenness leaves.

    `reports` are those that the streams were made from. `clocks` has any known `CLOCK` rows, by rising array.
    """
    origins_s, sigma_s = _by_receipts(streams, reports)
    rows = find_rows(clocks["array"], streams["array"])
    known = np.flatnonzero((rows != NO_ROW) & (np.append(clocks["boot"], NO_ROW)[rows] == streams["boot"]))
    if not len(known):
        return [origins_s], sigma_s
    clocks, later_s = clocks[rows[known]], np.zeros(len(streams))
    site_s = origins_s[known] - clocks["offset_s"]
    site_s -= clocks["drift"] * (origins_s[known] - clocks["reference_array_time_s"])
    later_s[known] = np.median(site_s) - site_s
    later_s[np.abs(later_s) > _BACKLOG_S] = 0.0
    # A known clock has older receipts behind it, and may also have learned its radio's steady lag.
    shares = np.full(len(streams), 0.5)
    shares[known[clocks["offset_sigma_s"] < _TAUGHT_S]] = 1.0
    return [origins_s + shares * later_s, origins_s + later_s], sigma_s


def _by_receipts(streams: Table, reports: Table) -> tuple[Floats, float]:
    """A stream's own origin rests on one quick delivery, and the mean of many is steadier."""
    own = find_rows(streams["array"], reports["array"])
    used = (own != NO_ROW) & (reports["boot"] == streams["boot"][own])
    own, origins_s = own[used], streams["origin_array_time_s"]
    delays_s = reports["received_s"][used] - (reports["array_time_s"][used] - origins_s[own])
    order = np.argsort(delays_s, kind="stable")
    order = order[ranks(own[order]) < _PROMPT_SHARE * np.bincount(own)[own[order]]]
    own, delays_s = own[order], delays_s[order] - np.median(delays_s)
    counts = np.bincount(own)
    means_s = np.bincount(own, delays_s) / counts
    spreads_s = np.sqrt(np.bincount(own, (delays_s - means_s[own]) ** 2) / counts)
    means_s -= np.median(means_s)
    sigma_s = _SIGMAS_PER_SPREAD * float(np.median(spreads_s / np.sqrt(counts)))
    return origins_s - means_s * (np.abs(means_s) < _BACKLOG_S), min(sigma_s, _BACKLOG_S)
