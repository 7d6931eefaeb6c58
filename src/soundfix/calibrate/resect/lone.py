"""Tells an array's lone sounds from those that a source beside it keeps repeating.

Birds, insects and running saws can make fifty reports for each one of use to a calibration. They show
themselves by recurring from one bearing, at one level and length. So each report is taken to be either lone,
from any bearing, or a repeat of one of the reports round it. How many of each label are lone is found by
expectation-maximisation, as in the stochastic declustering of earthquakes. No label means anything here until
the reports show that it does.
"""

import math

import numpy as np

from soundfix.calibrate.resect.level import levelling
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

# A report that is less likely to be lone than this adds only work.
LEAST_LONE = 0.01
# A source fades from memory over this many reports, a minute or two of a chorus, and is then forgotten.
_MEMORY_REPORTS = 120.0
_FORGOTTEN_REPORTS = 300
# Two reports of one source differ by about this much in bearing, in decibels, and in the log of their length.
_SPREAD_RAD = math.radians(5.0)
_SPREAD_DB = 4.0
_SPREAD_LOG = 0.3
_FAR_SPREADS = 5.0  # the density is under a hundredth of its peak here
_SHORTEST_S = 1e-3  # keeps the log of a length finite
# Reports nearer in time than this may be a volley or an echo, which other arrays hear too.
_VOLLEY_S = 4.0
_SAMPLE_REPORTS = 32  # against so many, a level and a length are judged to be usual or not
_ROUNDS = 30  # fewer leave the densest chorus's label with too many lone reports
# Lone sounds from a busy bearing pass for repeats, so the fit finds too few of them by about this factor.
_HIDDEN = 2.5


def lone_shares(reports: Table) -> Floats:
    """Return the chance that each of one array's reports, in order of time, is of a lone sound.

    A report without a direction cannot be judged, and gets the mean of the others.
    """
    if not len(aimed := reports.compress(reports["reliability"] > 0)):
        return np.ones(len(reports))
    doa = aimed["doa"].astype(np.float64)
    x, y, _ = levelling(doa) @ doa.T
    traits = traits_of(aimed)
    traits[:, 0] = np.arctan2(y, x)
    lone = judge_lone(aimed["array_time_s"].copy(), traits, np.unique(aimed["kind"], return_inverse=True)[1])
    shares = np.full(len(reports), lone.mean())
    shares[reports["reliability"] > 0] = lone
    return shares


def traits_of(reports: Table) -> Floats:
    """Return (reports, 3): room for the levelled bearing, the level, and the log of the length."""
    length = np.log(np.maximum(reports["duration_s"], _SHORTEST_S))
    return np.column_stack([np.zeros(len(reports)), reports["level_db"], length])


@compiled
def judge_lone(time_s: Floats, traits: Floats, kind: Ints) -> Floats:
    """`lone_shares` of reports that have directions. It changes the traits. Kinds must be small numbers."""
    for i in range(len(traits)):
        for trait, spread in enumerate((_SPREAD_RAD, _SPREAD_DB, _SPREAD_LOG)):
            traits[i, trait] /= spread
    return _decluster(_likeness(time_s, traits, kind), kind)


@compiled
def _likeness(time_s: Floats, traits: Floats, kind: Ints) -> Floats:
    """Return how much denser than lone sounds the repeats are at each report: of its label, and of others."""
    count, turn = len(time_s), math.tau / _SPREAD_RAD
    fading = np.exp(-np.arange(_FORGOTTEN_REPORTS) / _MEMORY_REPORTS)
    sums, around = np.zeros((count, 2)), np.ones(count)
    for i in range(count):
        for j in range(i + 1, min(i + _FORGOTTEN_REPORTS, count)):
            weight = fading[j - i] * (time_s[j] - time_s[i] > _VOLLEY_S)
            around[i], around[j] = around[i] + weight, around[j] + weight
            apart = abs(traits[i, 0] - traits[j, 0])
            apart = min(apart, turn - apart)
            if apart < _FAR_SPREADS:
                weight *= turn * _density(apart) * _alike(traits, i, j)
                source = 0 if kind[i] == kind[j] else 1
                sums[i, source], sums[j, source] = sums[i, source] + weight, sums[j, source] + weight
    sample = np.arange(0, count, count // _SAMPLE_REPORTS + 1)
    for i in range(count):
        usual = _alike(traits, i, i)
        for other in sample:
            usual += _alike(traits, i, int(other))
        for source in range(2):
            sums[i, source] *= (len(sample) + 1) / usual / around[i]
    return sums


@compiled
def _alike(traits: Floats, i: int, j: int) -> float:
    return _density(traits[i, 1] - traits[j, 1]) * _density(traits[i, 2] - traits[j, 2])


@compiled
def _density(spreads: float) -> float:
    """Return that of Student's t with four degrees of freedom. What is not reported counts as alike."""
    tail = 1 / (1 + spreads * spreads / 4) if math.isfinite(spreads) else 1.0
    return 3 / 8 * tail * tail * math.sqrt(tail)


@compiled
def _decluster(likeness: Floats, kind: Ints) -> Floats:
    """Fit each label's rates of lone sounds, of repeats of its own, and of mislabelled repeats."""
    count, sizes = len(kind), np.bincount(kind)
    rates, lone = np.ones((len(sizes), 3)), np.empty(count)
    for _ in range(_ROUNDS):
        sums = np.ones((len(sizes), 3))
        for i in range(count):
            alone = rates[kind[i], 0]
            own, other = rates[kind[i], 1] * likeness[i, 0], rates[kind[i], 2] * likeness[i, 1]
            for source, density in enumerate((alone, own, other)):
                sums[kind[i], source] += density / (alone + own + other)
            lone[i] = _HIDDEN * alone / (_HIDDEN * alone + own + other)
        for k in range(len(sizes)):
            for source, parents in enumerate((count, sizes[k], count - sizes[k])):
                rates[k, source] = sums[k, source] / (parents + 1)
    return lone
