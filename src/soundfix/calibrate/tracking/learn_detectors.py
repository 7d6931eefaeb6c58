"""Learns the site's dead time, and the gaps at which each array retriggers, from the reports' own times."""

from dataclasses import replace

import numpy as np

from soundfix.locate.detectors import SAME_PULSE_S
from soundfix.locate.retriggers import CHAINS, follow_chain, has_shown
from soundfix.model.arrays import Floats, Ints, Table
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
    retrigger_s = np.array(retrigger_s)
    _follow_chains(reports, placement, shortest_s, np.zeros(len(retrigger_s), CHAINS), retrigger_s)
    if len(seen_s := shortest_s[shortest_s < LONGEST_DEAD_S]):
        short_s = gaps_s[own & (gaps_s < LONGEST_DEAD_S)]
        dead_s = min(np.quantile(seen_s, _ARRAYS_QUANTILE), np.quantile(short_s, _GAPS_QUANTILE))
        # One short gap disproves a long dead time, but a few long ones may be chance.
        past = _PRIOR_GAPS + memory * len(short_s) if dead_s > noise.dead_s else _FREAK_GAPS
        weight = len(short_s) / (len(short_s) + past)
        noise = replace(noise, dead_s=float(noise.dead_s * (dead_s / noise.dead_s) ** weight))
    return noise, retrigger_s


@compiled
def _follow_chains(
    reports: Table, placement: Ints, shortest_s: Floats, chains: Table, retrigger_s: Floats
) -> None:
    for row in range(len(reports)):
        follow_chain(chains[placement[row]], reports[row], shortest_s[placement[row]])
    for row in range(len(chains)):
        if has_shown(chains[row]):
            retrigger_s[row] = chains[row]["window_s"]
