"""Learns the site's dead time, and the gaps at which each array retriggers, from the reports' own times."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from soundfix.locate.clutter.detectors import SAME_PULSE_S
from soundfix.locate.clutter.retriggers import (
    CHAINS,
    LONGEST_GAP_S,
    follow_chains,
    gap_slack_s,
    has_shown,
    is_unshared,
    point_alike,
)
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled
from soundfix.model.noise import LONGEST_DEAD_S, Noise
from soundfix.model.report import GUNSHOT_KIND

# An array's shortest gap is longer than its dead time until it has sent many reports. So the site's dead time
# is this low quantile of them, which a few quick detectors do not set either.
_ARRAYS_QUANTILE = 0.25
# Where each array has only a gap or two, this quantile of all the gaps is nearer.
_GAPS_QUANTILE = 0.03
# The previous dead time is worth at least this many gaps that are longer.
_PRIOR_GAPS = 30.0
# It is worth this many that are shorter, so that one faulty report does not set it.
_FREAK_GAPS = 3.0


class Located(NamedTuple):
    """The sounds of a batch, and for each report its match and the (reports, 3) position of its array."""

    sounds: Table
    matches: Table
    array_m: Floats


def learn_detectors(
    reports: Table, placement: Ints, located: Located, noise: Noise, retrigger_s: Floats, memory: float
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
    sound, bearing_rad = located.matches["sound"][order], np.full(len(order), np.nan)
    members = np.flatnonzero(sound != NO_ROW)
    members = members[np.argsort(sound[members], kind="stable")]
    toward_m = located.sounds["position_m"][sound[members]] - located.array_m[order[members]]
    bearing_rad[members] = np.arctan2(toward_m[:, 1], toward_m[:, 0])
    starts = np.searchsorted(sound[members], np.arange(len(located.sounds) + 1))
    unshared = _find_unshared(reports, placement, located.matches["sigma"][order, 0] ** 2, members, starts)
    return noise, _learn_retriggers(reports, placement, bearing_rad, unshared, retrigger_s)


@compiled
def _find_unshared(reports: Table, placement: Ints, onset_var: Floats, members: Ints, starts: Ints) -> Mask:
    """Return which reports of shots are followed at a gap that few of the shot's other arrays have.

    Reports are in order of placement and time. A sound's are in `members`, from its start to the next one's.
    """
    unshared, time_s = np.zeros(len(reports), np.bool_), reports["array_time_s"]
    for sound in range(len(starts) - 1):
        rows = members[starts[sound] : starts[sound + 1]]
        for row in rows:
            for again in _following(time_s, placement, row, 0.0, LONGEST_GAP_S):
                if reports[row]["kind"] == GUNSHOT_KIND and point_alike(reports[row], reports[again]):
                    gap_s, num_sharing = time_s[again] - time_s[row], 0
                    for other in rows:
                        slack_s = gap_slack_s(onset_var[row], onset_var[other])
                        shared = _following(time_s, placement, other, gap_s - slack_s, gap_s + slack_s)
                        num_sharing += other != row and len(shared) > 0
                    unshared[row] = is_unshared(num_sharing, len(rows) - 1)
                    break
    return unshared


@kernel
def _following(time_s: Floats, placement: Ints, row: int, from_s: float, until_s: float) -> range:
    """Return the rows of the same placement that follow a row by a gap in this span."""
    first = stop = row + 1
    while stop < len(time_s) and placement[stop] == placement[row] and time_s[stop] - time_s[row] <= until_s:
        first += time_s[stop] - time_s[row] < max(from_s, SAME_PULSE_S)
        stop += 1
    return range(first, stop)


def _learn_retriggers(
    reports: Table, placement: Ints, bearing_rad: Floats, unshared: Mask, stored_s: Floats
) -> Floats:
    """Follow the chains twice if need be, since what some arrays prove is then enough for the others."""
    known_s, chains = np.array(stored_s, np.float64), np.zeros(len(stored_s), CHAINS)
    shown = _follow_all(reports, placement, bearing_rad, unshared, known_s, chains)
    if len(proven_s := np.concatenate([chains["window_s"][chains["proven"]], stored_s[stored_s[:, 1] > 0]])):
        known_s[known_s[:, 1] == 0] = usual_s = np.median(proven_s, axis=0)
        chains = np.zeros(len(stored_s), CHAINS)
        shown = _follow_all(reports, placement, bearing_rad, unshared, known_s, chains)
        # Most detectors of a site are alike, so one that has sent too little is taken to be like most.
        if 2 * np.count_nonzero(chains["window_s"][:, 1]) > shown.sum():
            stored_s = np.where(stored_s > 0, stored_s, usual_s)
    return np.where(shown[:, None], chains["window_s"], stored_s)


@compiled
def _follow_all(
    reports: Table, placement: Ints, bearing_rad: Floats, unshared: Mask, known_s: Floats, chains: Table
) -> Mask:
    """Give each placement's reports to its chains, and return which of them have shown their window."""
    for row in range(len(reports)):
        own = placement[row]
        follow_chains(chains[own], reports[row], known_s[own], bearing_rad[row], unshared[row])
    return np.array([has_shown(chains[row]) for row in range(len(chains))], np.bool_)
