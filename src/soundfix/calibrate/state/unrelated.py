"""Finds the sounds that vague clocks have made out of a lasting source's unrelated reports.

Such reports all point to one place, so any that seem to come together pass for a bang, and would teach the
clocks nonsense. The gaps between one array's reports need no clock: a volley's are the same at every array,
and a running saw's are not.
"""

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import CHAINSAW_KIND

# A report is repeated by one from the same direction that is further off than an echo, and within the second.
_GAPS_S = (0.75, 4.0)
_SAME_WAY_COSINE = np.cos(np.radians(12.0))
_MOST_BETWEEN = 4  # reports of one array
_STEADY_REPEATS = 2  # Chance seldom gives a report so many.
_SAME_GAP_S = 0.04
_REPEATED_SHARE = 1 / 3  # of a sound's reports; the others' repeats may not have come yet


def are_unrelated(reports: Table, sound: Ints, num_sounds: int) -> Mask:
    """Return the sounds whose reports are repeated, mostly after gaps of their own.

    `sound` gives each report's, or NO_ROW.
    """
    rows, gaps_s = _repeats(reports)
    rows, gaps_s = rows[sound[rows] != NO_ROW], gaps_s[sound[rows] != NO_ROW]
    keys = sound[rows] + 1j * gaps_s
    first, stop = (np.searchsorted(np.sort(keys), keys + 1j * lag_s) for lag_s in (-_SAME_GAP_S, _SAME_GAP_S))
    num_alike = np.zeros(num_sounds, np.int64)
    np.maximum.at(num_alike, sound[rows], stop - first)
    num_repeated, support = (
        np.bincount(each, minlength=num_sounds) for each in (sound[np.unique(rows)], sound[sound != NO_ROW])
    )
    # Some of a saw's many gaps are alike by chance, and it fires no volleys.
    num_saws = np.bincount(
        sound[(sound != NO_ROW) & (reports["kind"] == CHAINSAW_KIND)], minlength=num_sounds
    )
    num_alike[2 * num_saws > support] = 0
    return np.asarray((num_repeated >= _REPEATED_SHARE * support) & (num_repeated >= 2 * num_alike.clip(1)))


def _repeats(reports: Table) -> tuple[Ints, Floats]:
    """Return a report's row for each repeat of it, earlier or later, and the signed gap to that.

    A busy array has repeats by chance, so they count only where they outnumber its other reports.
    A second saw's are left out of that count.
    """
    order, lead = np.lexsort((reports["array_time_s"], reports["array"])), np.zeros(len(reports), np.int64)
    rows, gaps_s, unlike = [], [], []
    for step in range(1, _MOST_BETWEEN + 1):
        one, other = order[:-step], order[step:]
        gap_s = reports["array_time_s"][other] - reports["array_time_s"][one]
        near = (reports["array"][one] == reports["array"][other]) & (gap_s < _GAPS_S[1])
        same = np.vecdot(reports["doa"][one], reports["doa"][other]) > _SAME_WAY_COSINE
        for each in (one, other):
            lead[each] += near & same
        unlike += [np.stack(pair)[:, near & ~same] for pair in ((one, other), (other, one))]
        same &= near & (gap_s > _GAPS_S[0])
        rows += [one[same], other[same]]
        gaps_s += [gap_s[same], -gap_s[same]]
    own, others = np.hstack(unlike)
    is_steady = (lead >= _STEADY_REPEATS) & (reports["kind"] == CHAINSAW_KIND)
    lead -= np.bincount(own[~is_steady[others]], minlength=len(lead))
    row, gap_s = np.concatenate(rows), np.concatenate(gaps_s)
    return row[lead[row] > 0], gap_s[lead[row] > 0]
