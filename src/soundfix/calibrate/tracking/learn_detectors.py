"""Learns the site's dead time, and the gaps at which each array retriggers, from the reports' own times."""

from dataclasses import replace

import numpy as np

from soundfix.locate.clutter.detectors import SAME_PULSE_S
from soundfix.locate.clutter.retriggers import CHAINS, follow_chains, has_shown
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import compiled
from soundfix.model.noise import LONGEST_DEAD_S, Noise

# An array's shortest gap is longer than its dead time until it has sent many reports. So the site's dead time
# is this low quantile of them, which a few quick detectors do not set either.
_ARRAYS_QUANTILE = 0.25
# Where each array has only a gap or two, this quantile of all the gaps is nearer.
_GAPS_QUANTILE = 0.03
# The previous dead time is worth at least this many gaps that are longer.
_PRIOR_GAPS = 30.0
# It is worth this many that are shorter, so that one faulty report does not set it.
_FREAK_GAPS = 3.0


def learn_detectors(
    reports: Table, placement: Ints, noise: Noise, retrigger_s: Floats, memory: float
) -> tuple[Noise, Floats]:
    """Return the laws with a new `dead_s`, and (placements, 2) new windows of retriggers.

    `placement` is each report's, and `memory` is what the past is worth against all these reports.
    """
    order = np.lexsort((reports["array_time_s"], placement))
    reports, placement = reports.take(order), placement[order].astype(np.int64)
    gaps_s, shortest_s = np.diff(reports["array_time_s"]), np.full(len(retrigger_s), LONGEST_DEAD_S)
    own = (np.diff(placement) == 0) & (gaps_s > SAME_PULSE_S)
    np.minimum.at(shortest_s, placement[1:][own], gaps_s[own])
    if len(seen_s := shortest_s[shortest_s < LONGEST_DEAD_S]):
        short_s = gaps_s[own & (gaps_s < LONGEST_DEAD_S)]
        dead_s = min(np.quantile(seen_s, _ARRAYS_QUANTILE), np.quantile(short_s, _GAPS_QUANTILE))
        # One short gap disproves a long dead time, but a few long ones may be chance.
        past = _PRIOR_GAPS + memory * len(short_s) if dead_s > noise.dead_s else _FREAK_GAPS
        weight = len(short_s) / (len(short_s) + past)
        noise = replace(noise, dead_s=float(noise.dead_s * (dead_s / noise.dead_s) ** weight))
    return noise, _learn_retriggers(reports, placement, retrigger_s)


def _learn_retriggers(reports: Table, placement: Ints, stored_s: Floats) -> Floats:
    """Follow the chains twice if need be, since what some arrays prove is then enough for the others."""
    known_s, chains = np.array(stored_s, np.float64), np.zeros(len(stored_s), CHAINS)
    shown = _follow_all(reports, placement, known_s, chains)
    if len(proven_s := np.concatenate([chains["window_s"][chains["proven"]], stored_s[stored_s[:, 1] > 0]])):
        known_s[known_s[:, 1] == 0] = usual_s = np.median(proven_s, axis=0)
        chains = np.zeros(len(stored_s), CHAINS)
        shown = _follow_all(reports, placement, known_s, chains)
        # Most detectors of a site are alike, so one that has sent too little is taken to be like most.
        if 2 * np.count_nonzero(chains["window_s"][:, 1]) > shown.sum():
            stored_s = np.where(stored_s > 0, stored_s, usual_s)
    return np.where(shown[:, None], chains["window_s"], stored_s)


@compiled
def _follow_all(reports: Table, placement: Ints, known_s: Floats, chains: Table) -> Mask:
    """Give each placement's reports to its chains, and return which of them have shown their window."""
    for row in range(len(reports)):
        follow_chains(chains[placement[row]], reports[row], known_s[placement[row]])
    return np.array([has_shown(chains[row]) for row in range(len(chains))], np.bool_)
