"""Finds a step that is too slight for one clock's receipts to show, but that many leads took together.

A gateway whose link turns slower does that to its arrays, at one moment and by one amount. Each run's step at
that moment is measured against how its crystal may have wandered. Those steps must then fall into two groups,
of which one stood still. The day's warmth, or a setting of the clocks, moves each by its own amount instead.
"""

from functools import cache
from itertools import product
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.tied.clock_fit import ClockFit, Crystals
from soundfix.calibrate.tied.runs import leads_s, least_delays_s, made_s
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.tables import stable_order

SLIGHT_S = 0.06, 0.4
"""A slighter step moves a fix by under 10 m, and each clock shows a greater one alone."""

_SIZES_S = np.linspace(-0.6, 0.6, 121)
_USUAL_SPREADS = 3.0  # A receipt that is later than this and a slight step was held up.
_LONGEST_S, _NUM_POOLS = 16 * 3600.0, 32  # The receipts of up to this long are looked at, in so many pools.
_FEWEST_RECEIPTS, _FEWEST_RUNS = 8, 4
_LEAST_SIGMA_S = 0.01  # One link's arrays change alike to about this.
# A step may be taken by these shares of the runs, with these sigmas among their sizes.
_SHARES, _SCATTERS_S = (0.03, 0.15, 0.35, 0.6, 0.85, 1.0), (0.005, 0.05, 0.1, 0.25)
_ODD_SHARE = 0.02  # of the runs, which step by any amount for causes of their own
_MOST_SQUARE = 36.0  # No one run says more than this, in squared sigmas, of the moment.
_PLAIN_SIGMAS, _NEAR_POOLS = 2.0, 4
_LEAST_NATS = 15.0  # Hundreds of moments are tried each day.
_LEAST_ODDS = 1.5  # A run whose own receipts say less for the step is left as it is.
# The groups are told apart once they are the first of these sigmas apart, or the second after `_PATIENCE_S`.
_CLEAR_SIGMAS, _PATIENCE_S = (4.5, 2.0), 3 * 3600.0


class SlightStep(NamedTuple):
    """The leads of some `runs` rose by `step_s`, at about this time of receipt."""

    runs: Ints
    received_s: float
    step_s: float
    is_clear: bool
    """Otherwise more receipts must show which runs took it."""


class _Series(NamedTuple):
    """For each receipt: its run, numbered from 0; its time less the newest's; and its lead over its line."""

    run: Ints
    ages_s: Floats
    gains_s: Floats


def find_slight_step(receipts: Table, runs: Table, spread_s: float, crystals: Crystals) -> SlightStep | None:
    """Return the step, if any, that some single `RECEIPT` rows of fitted runs show."""
    usual = np.abs(least_delays_s(receipts)) < _USUAL_SPREADS * spread_s + SLIGHT_S[1]
    receipts = receipts.compress(
        usual & (receipts["received_s"] > receipts["received_s"].max(initial=0) - _LONGEST_S)
    )
    receipts = receipts.compress(np.bincount(receipts["run"])[receipts["run"]] >= _FEWEST_RECEIPTS)
    if len(rows := np.unique(receipts["run"])) < 2 * _FEWEST_RUNS or not np.ptp(receipts["received_s"]):
        return None
    receipts = receipts.take(stable_order(receipts["run"]))
    run, now_s = rows.searchsorted(receipts["run"]), float(receipts["received_s"].max())
    gains_s = receipts["lead_s"] - leads_s(runs.take(receipts["run"]), made_s(receipts))
    series = _Series(run, receipts["received_s"] - now_s, gains_s)
    edges_s = np.linspace(series.ages_s.min(), 0.0, _NUM_POOLS + 1)[1:-1]
    steps_s, sigmas_s = _steps_s(series, edges_s, np.arange(len(edges_s)), crystals)
    edge = np.minimum(np.square(steps_s / sigmas_s), _MOST_SQUARE).sum(axis=0).argmax()
    # Pools blur a step that lies between their edges, so the plainest runs first give it its moment.
    if (plain := np.abs(steps_s / sigmas_s)[:, edge] > _PLAIN_SIGMAS).sum() < _FEWEST_RUNS:
        return None
    near = plain[run] & (np.abs(series.ages_s - edges_s[edge]) < _NEAR_POOLS * (edges_s[1] - edges_s[0]))
    if near.any():
        nearby = _Series(*(each[near] for each in series))
        edges_s += _moment_s(nearby, edges_s[edge], steps_s[:, edge]) - edges_s[edge]
    steps_s, sigmas_s = (each[:, 0] for each in _steps_s(series, edges_s, np.array([edge]), crystals))
    if not (found := _two_groups(steps_s, sigmas_s)):
        return None
    stepped, step_s = found
    is_clear = abs(step_s) > _CLEAR_SIGMAS[int(-edges_s[edge] > _PATIENCE_S)] * np.median(sigmas_s[stepped])
    return SlightStep(rows[stepped], now_s + float(edges_s[edge]), step_s, bool(is_clear))


def _moment_s(series: _Series, rough_s: float, steps_s: Floats) -> float:
    """Return the age at which the runs' steps fit best."""
    order = np.argsort(series.ages_s)
    run, ages_s, gains_s = series.run[order], series.ages_s[order], series.gains_s[order]
    sizes_s = steps_s[run]
    before_s = np.bincount(run, gains_s - sizes_s * (ages_s >= rough_s))[run] / np.bincount(run)[run]
    risen = ((gains_s - before_s) / sizes_s).clip(0, 1) - 1 / 2
    return float(ages_s[np.cumsum(risen[::-1])[::-1].argmax()]) - _LEAST_SIGMA_S


def _steps_s(series: _Series, edges_s: Floats, tried: Ints, crystals: Crystals) -> tuple[Floats, Floats]:
    """Return (runs, tried): each run's step at some of the pools' edges, and its sigma."""
    run, ages_s, gains_s = series
    pairs = np.diff(run) == 0
    noise_s2 = np.bincount(run[1:], pairs * np.diff(gains_s) ** 2 / 2) / np.bincount(run[1:], pairs)
    noise_s2 = np.maximum(noise_s2, np.median(noise_s2)) + _LEAST_SIGMA_S**2
    pool = run * _NUM_POOLS + edges_s.searchsorted(ages_s, "right")
    counts, summed_ages_s, sums_s = (
        np.bincount(pool, each, len(noise_s2) * _NUM_POOLS).reshape(-1, _NUM_POOLS)
        for each in (np.ones(len(pool)), ages_s, gains_s)
    )
    divisors = counts.clip(1)
    fit = ClockFit(crystals, summed_ages_s / divisors, sums_s / divisors, counts / noise_s2[:, None])
    steps_s, information = fit.steps(tried)
    return steps_s, np.sqrt(1 / information + _LEAST_SIGMA_S**2)


def _two_groups(steps_s: Floats, sigmas_s: Floats) -> tuple[Ints, float] | None:
    """Return those that stepped and by how much, if one slight step of only some explains these best."""
    fits = np.exp(-np.square((steps_s[:, None] - _SIZES_S) / sigmas_s[:, None]) / 2) + 1e-12
    laws, sizes = _laws()
    odd, still = _ODD_SHARE * fits.mean(axis=1, keepdims=True), fits[:, [len(_SIZES_S) // 2]]
    moved = fits @ sizes.T
    nats = [np.log((odd + (1 - each) * still + each * moved) / (odd + still)).sum(axis=0) for each in _SHARES]
    row, law = np.unravel_index(np.argmax(nats), np.shape(nats))
    share, (size_s, scatter_s) = _SHARES[row], laws[law]
    stepped = np.flatnonzero(moved[:, law] > max(1 / share - 1, _LEAST_ODDS) * still[:, 0])
    is_one_step = share < 1 and scatter_s == _SCATTERS_S[0] and SLIGHT_S[0] <= abs(size_s) <= SLIGHT_S[1]
    is_shown = np.max(nats) > _LEAST_NATS and len(stepped) >= _FEWEST_RUNS
    return (stepped, float(size_s)) if is_one_step and is_shown else None


@cache
def _laws() -> tuple[Floats, Floats]:
    """Return each law's mean and sigma, and the chance that it gives to each of `_SIZES_S`."""
    laws = np.array(list(product(_SIZES_S, _SCATTERS_S)))
    chances = np.exp(-np.square((_SIZES_S - laws[:, :1]) / laws[:, 1:]) / 2)
    return laws, chances / chances.sum(axis=1, keepdims=True)
