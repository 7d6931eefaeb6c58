"""A first guess at a link, from random triples of its pairs of picks (RANSAC).

Three matches fix the baseline and the lag, and their parallaxes then give the heading with two to spare.
Those two throw most false triples out before they cost a score.
"""

import math

import numpy as np

from soundfix.calibrate.link.link import (
    BASE_X,
    BASE_Y,
    BEARING_SIGMA_RAD,
    HEADING,
    LAG,
    ONSET_SIGMA_S,
    RANGE_SPREAD,
    RangeAndNoise,
)
from soundfix.calibrate.link.streams import Singles
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

# With a third of the likely pairs true, about ten of these triples are wholly true and well spread.
# The same draws serve every link, so a link's fit does not depend on which job it falls in.
DRAWS = np.random.default_rng(0).random((384, 3))
# So many triples that pass are scored. The urn that they are drawn from has this many slots for each pair.
_GUESSES = 64
_SLOTS_A_PAIR = 4
# Twice the area between three bearings on the unit circle. Below it, noise swamps the baseline.
_MIN_SPREAD = 0.25
# Arrays further apart than this many ranges share too few sounds.
_MAX_BASELINE_RANGES = 2.0
# 95% of true triples' parallaxes agree this well.
_MAX_PARALLAX_CHI2 = 6.0
# A pair adds to a guess's score within this many of its errors, which leaves room for the guess's own.
_SCORE_SIGMAS = 2.5


@compiled
def search(pairs: Table, association: RangeAndNoise, draws: Floats, value: Floats) -> bool:
    """Write the best guess into `value`, at whose heading the pairs were gathered. Say if there was one."""
    if len(pairs) == 0:
        return False
    urn = _urn(pairs, value[LAG], association.range_s)
    guesses = np.zeros((LAG + 1, _GUESSES), np.float32)
    count = 0
    for draw in draws:
        a, b, c = urn[int(draw[0] * len(urn))], urn[int(draw[1] * len(urn))], urn[int(draw[2] * len(urn))]
        count += _solve_triple(pairs[a], pairs[b], pairs[c], association, guesses[:, count])
        if count == _GUESSES:
            break
    if count == 0:
        return False
    score, best = _score(pairs, guesses, association), 0
    for k in range(count):
        best = k if score[k] > score[best] else best
    value[HEADING] += guesses[HEADING, best]
    for unknown in (BASE_X, BASE_Y, LAG):
        value[unknown] = guesses[unknown, best]
    return True


@compiled
def _urn(pairs: Table, lag_s: float, range_s: float) -> Ints:
    """Return indices of pairs to draw from. Lone sounds of one kind, near the lag and heading, recur most."""
    appeal, total = np.empty(len(pairs)), 0.0
    for k in range(len(pairs)):
        off = ((pairs[k]["apart_s"] - lag_s) / range_s) ** 2 + (2 * pairs[k]["half_sin"]) ** 2
        total += pairs[k]["weight"] * pairs[k]["prior_odds"] / (1 + off * off)
        appeal[k] = total
    urn, k = np.empty(_SLOTS_A_PAIR * len(pairs), np.int64), 0
    for slot in range(len(urn)):
        while appeal[k] < (slot + 0.5) / len(urn) * total:
            k += 1
        urn[slot] = k
    return urn


@compiled
def _solve_triple(a: Table, b: Table, c: Table, association: RangeAndNoise, guess: Singles) -> bool:
    """Write the change of heading, the baseline and the lag that three pairs give, if all can be true."""
    x, y = a["cos"] / a["half_cos"], a["sin"] / a["half_cos"]
    xb, yb = b["cos"] / b["half_cos"] - x, b["sin"] / b["half_cos"] - y
    xc, yc = c["cos"] / c["half_cos"] - x, c["sin"] / c["half_cos"] - y
    spread = xb * yc - xc * yb
    if abs(spread) < _MIN_SPREAD:
        return False
    tb, tc = a["apart_s"] - b["apart_s"], a["apart_s"] - c["apart_s"]
    base_x, base_y = (tb * yc - tc * yb) / spread, (xb * tc - xc * tb) / spread
    if base_x**2 + base_y**2 > (_MAX_BASELINE_RANGES * association.range_s) ** 2:
        return False
    weights, turns, squares = 0.0, 0.0, 0.0
    for pair in (a, b, c):
        parallax = (base_x * pair["sin"] - base_y * pair["cos"]) / association.range_s
        weight = 1 / (2 * (BEARING_SIGMA_RAD * association.noise) ** 2 + (RANGE_SPREAD * parallax) ** 2)
        turn = parallax - 2 * pair["half_sin"]
        weights, turns, squares = weights + weight, turns + weight * turn, squares + weight * turn * turn
    if squares - turns * turns / weights > _MAX_PARALLAX_CHI2:
        return False
    guess[HEADING], guess[BASE_X], guess[BASE_Y] = turns / weights, base_x, base_y
    guess[LAG] = a["apart_s"] + base_x * x + base_y * y
    return True


@compiled
def _score(pairs: Table, guesses: Singles, association: RangeAndNoise) -> Singles:
    """Return a smooth count of the pairs near each guess. Guesses are the inner loop, which vectorises."""
    single = np.float32
    score = np.zeros(_GUESSES, single)
    bearing_rad = _SCORE_SIGMAS * association.noise * BEARING_SIGMA_RAD
    onset_s = _SCORE_SIGMAS * association.noise * ONSET_SIGMA_S
    # One width of time serves every guess: that of a baseline of half the range, seen from the side.
    per_s = single(1 / math.hypot(2 * onset_s, bearing_rad * association.range_s / 2))
    floor, spread = single(3 * bearing_rad**2), single((_SCORE_SIGMAS * RANGE_SPREAD) ** 2)
    nearness = single(1 / association.range_s)
    for pair in pairs:
        cos, sin, apart_s = single(pair["cos"]), single(pair["sin"]), single(pair["apart_s"])
        secant, chord = single(1 / pair["half_cos"]), single(2 * pair["half_sin"])
        gain = single(pair["weight"] * math.log(1 + pair["prior_odds"]))
        for g in range(_GUESSES):
            base_x, base_y = guesses[BASE_X, g], guesses[BASE_Y, g]
            late = (apart_s - guesses[LAG, g] + (base_x * cos + base_y * sin) * secant) * per_s
            parallax = (base_x * sin - base_y * cos) * nearness
            aside = chord + guesses[HEADING, g] - parallax
            miss = late * late + aside * aside / (floor + spread * parallax * parallax)
            score[g] += gain * max(single(0.0), single(1.0) - miss)
    return score
