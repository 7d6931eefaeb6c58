"""Counts the rounds of automatic fire by their cadence, to see whether the lines are fewer.

Each array times the cadence by its own clock, so this needs no map. An array that misses some rounds still
shows how many were fired between its first and its last. See journal/the-last-account.md.
"""

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.model.report import GUNSHOT_KIND
from soundfix.site.bursts.dissent import FAINTER_DB, point_same_way

_PERIODS_S = np.geomspace(0.25, 0.06, 300)  # from 240 to 1,000 rounds a minute
_LONGEST_GAP_S = 0.5  # An array that misses rounds for longer begins a new run.
_SLACK_S = 0.015  # of a gap between two rounds
_CADENCE_SIGMAS = 3.5  # The gaps must fit one period so much better than random ones would.
_TIED_SHARE = 0.95  # Half of the true period fits as well, so the longest that fits this well is taken.
_LEAST_RUN = 3  # A shot and its retrigger are two.
_LEAST_SPARE = 2  # So many arrays must have a round that no line lists.
_LEAST_OWN = 2  # A line is of a round if so many of its reports are in runs.


def rounds_without_lines(owns: list[Table], free: Table) -> int:
    """Return how many more rounds were fired than there are lines. Each line has a table of `REPORT` rows.

    It is 0 unless enough arrays have `free` reports of rounds.
    """
    heard = np.concatenate([free, *owns])
    line = np.repeat(np.arange(-1, len(owns)), [len(each) for each in (free, *owns)])
    order = np.lexsort((heard["array_time_s"], heard["array"]))
    order = order[heard["kind"][order] == GUNSHOT_KIND]
    heard, line = heard[order], line[order]
    gaps_s = np.diff(heard["array_time_s"])
    # Reports of one instant would fit every period.
    follows = (np.diff(heard["array"]) == 0) & (gaps_s > _SLACK_S) & (gaps_s < _LONGEST_GAP_S)
    follows &= point_same_way(heard[1:], heard[:-1])
    if (period_s := _period_s(gaps_s[follows])) is None:
        return 0
    steps = np.rint(gaps_s / period_s) * follows
    steps[np.abs(gaps_s - steps * period_s) > _SLACK_S] = 0
    # The gaps of a slower volley, fired by hand, are multiples of some period too.
    if np.count_nonzero((steps > 0) & (gaps_s < _PERIODS_S[0])) <= np.count_nonzero(steps) / 2:
        return 0
    steps = np.append(0, steps)
    run = np.cumsum(steps == 0)
    is_round = np.bincount(run)[run] >= _LEAST_RUN
    if len(np.unique(heard["array"][is_spare := is_round & (line < 0)])) < _LEAST_SPARE:
        return 0
    falls_db = (heard["level_db"][run.searchsorted(run)] - heard["level_db"])[is_spare & (steps > 0)]
    if 2 * np.count_nonzero(falls_db > FAINTER_DB) > len(falls_db):
        return 0
    # The longest run may end in an echo that is on the cadence by chance.
    num_rounds = 1 + int(np.sort(np.bincount(run[is_round], steps[is_round]))[-2])
    return max(num_rounds - int(np.sum(np.bincount(line[is_round & ~is_spare]) >= _LEAST_OWN)), 0)


def _period_s(gaps_s: Floats) -> float | None:
    """Return the period of which most of some gaps are multiples, if there is one."""
    fits = np.cos(2 * np.pi * gaps_s / _PERIODS_S[:, None]).sum(axis=1)
    if fits.max() <= _CADENCE_SIGMAS * np.sqrt(len(gaps_s) / 2):
        return None
    rough_s = _PERIODS_S[np.argmax(fits >= _TIED_SHARE * fits.max())]
    return float(np.median(gaps_s / np.rint(gaps_s / rough_s).clip(1)))
