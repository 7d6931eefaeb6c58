"""Refining a link without deciding any single match, and weighing its evidence.

Each pair of picks has odds of being one sound rather than chance. Steps of expectation and maximisation
raise the whole likelihood ratio, Σ weight · log(1 + odds) less the number of matches expected.
"""

import math

import numpy as np

from soundfix.calibrate.link.link import (
    BASE_X,
    BASE_Y,
    BEARING_SIGMA_RAD,
    DRIFT,
    HEADING,
    LAG,
    ONSET_SIGMA_S,
    RANGE_SPREAD,
    UNKNOWNS,
    RangeAndNoise,
    solve_small,
)
from soundfix.model.arrays import Floats, Table
from soundfix.model.jit import compiled

# Errors are Student-t with this many degrees of freedom, for which the density falls as the tail cubed.
_DOF = 4.0
# Two quartz clocks, each within 20 ppm.
_DRIFT_SIGMA = 25e-6
# A link's own range and noise are drawn toward the site's, as if by this many matches.
_SITE_MATCHES = 8.0
# Neighbours match about this share of their picks. A link's own is drawn toward it, as if by so many.
_SHARED = 0.5
_SHARED_PICKS = 20.0
# Errors start this many times too wide, so that a rough guess still finds its matches.
_WIDENINGS = (2.0, 1.5, 1.2, 1.0, 1.0, 1.0, 1.0)
# A fit with less evidence than this after so many steps is chance, and is given up.
_HOPELESS_NATS = 3.0
_HOPELESS_STEP = 2
# Pairs with lower odds are left out of the step.
_NEGLIGIBLE_ODDS = 0.01
# No link's sounds are taken to be more than this many times further than the site's.
_MAX_RANGES = 10.0
# Keeps the secant finite where a step of heading takes a parallax near half a turn.
_LEAST_HALF_COS = 0.1
# Of bearing, in which a link's poorest side is sought.
_SECTORS = 24

# Sums over the pairs, each weighted by the belief in it.
_MATCHES, _LATE_CHI2, _NEARNESS_GRADIENT, _NEARNESS_INFORMATION = range(4)


@compiled
def refine(pairs: Table, picks: float, association: RangeAndNoise, link: Table) -> None:
    """Fill in a link from the value at which the pairs were gathered. `picks` is each node's weight."""
    value, gathered_rad = link["value"], link["value"][HEADING]
    link["range_s"], link["noise"], link["shared"] = association.range_s, association.noise, _SHARED
    for step, widening in enumerate(_WIDENINGS):
        gradient, sums = np.zeros(UNKNOWNS), np.zeros(4)
        _start_from_priors(link, association, gradient)
        link["evidence"] = -link["shared"] * picks
        _expect(pairs, value[HEADING] - gathered_rad, link["noise"] * widening, link, gradient, sums)
        if step >= _HOPELESS_STEP and link["evidence"] < _HOPELESS_NATS:
            return
        change = solve_small(link["information"], gradient)
        for unknown in range(UNKNOWNS):
            value[unknown] += change[unknown]
        link["shared"] = min(1.0, (sums[_MATCHES] + _SHARED * _SHARED_PICKS) / (picks + _SHARED_PICKS))
        link["range_s"] = _next_range_s(link, sums, association)
        if widening == 1.0:
            # The baseline and the lag use up three matches.
            squares = sums[_LATE_CHI2] * link["noise"] ** 2 + _SITE_MATCHES * association.noise**2
            link["noise"] = math.sqrt(squares / (max(sums[_MATCHES] - 3, 0.0) + _SITE_MATCHES))
    _weigh_sides(pairs, link)


@compiled
def _start_from_priors(link: Table, association: RangeAndNoise, gradient: Floats) -> None:
    """Only the drift's prior pulls. The others keep the system regular when all matches lie one way."""
    information = link["information"]
    information.fill(0.0)
    information[HEADING, HEADING] = 1.0
    for unknown in (BASE_X, BASE_Y, LAG):
        information[unknown, unknown] = 1 / association.range_s**2
    information[DRIFT, DRIFT] = 1 / _DRIFT_SIGMA**2
    gradient[DRIFT] = -link["value"][DRIFT] / _DRIFT_SIGMA**2


@compiled
def _expect(pairs: Table, turn_rad: float, noise: float, link: Table, gradient: Floats, sums: Floats) -> None:
    """Set each pair's odds, and add it to the link's evidence and information, the gradient and the sums."""
    value, information, nearness = link["value"], link["information"], 1 / link["range_s"]
    turn_cos, turn_sin = math.cos(turn_rad / 2), math.sin(turn_rad / 2)
    bearing_var, onset_var = (BEARING_SIGMA_RAD * noise) ** 2, (ONSET_SIGMA_S * noise) ** 2
    for pair in pairs:
        half_sin = pair["half_sin"] * turn_cos + pair["half_cos"] * turn_sin
        half_cos = max(pair["half_cos"] * turn_cos - pair["half_sin"] * turn_sin, _LEAST_HALF_COS)
        secant = 1 / half_cos
        toward_s = (value[BASE_X] * pair["cos"] + value[BASE_Y] * pair["sin"]) * secant
        side_s = value[BASE_X] * pair["sin"] - value[BASE_Y] * pair["cos"]
        late_s = pair["apart_s"] - value[LAG] - value[DRIFT] * pair["time_s"] + toward_s
        aside = 2 * half_sin - nearness * side_s
        lever_s2 = secant**2 * (side_s**2 + (toward_s * half_sin) ** 2)
        per_late = 1 / (2 * onset_var + bearing_var / 2 * lever_s2)
        per_aside = 1 / (2 * bearing_var + (RANGE_SPREAD * nearness * side_s) ** 2)
        tail = 1 / (1 + (late_s**2 * per_late + aside**2 * per_aside) / _DOF)
        density = half_cos * math.sqrt(per_late * per_aside) / math.tau * tail**3
        odds = pair["odds"] = link["shared"] * pair["prior_odds"] * density
        if odds < _NEGLIGIBLE_ODDS:
            link["evidence"] += pair["weight"] * odds
            continue
        link["evidence"] += pair["weight"] * math.log(1 + odds)
        belief = pair["weight"] * odds / (1 + odds)
        robust = belief * tail * (_DOF + 2) / _DOF
        by_heading = -toward_s * half_sin * secant / 2
        slope = (by_heading, -pair["cos"] * secant, -pair["sin"] * secant, 1.0, pair["time_s"])
        for row in range(UNKNOWNS):
            gradient[row] += robust * per_late * slope[row] * late_s
            for column in range(UNKNOWNS):
                information[row, column] += robust * per_late * slope[row] * slope[column]
        # The parallax is left to set the heading and the range. The times know the baseline far better.
        information[HEADING, HEADING] += robust * per_aside * half_cos**2
        gradient[HEADING] -= robust * per_aside * half_cos * aside
        sums[_MATCHES] += belief
        sums[_LATE_CHI2] += robust * per_late * late_s**2
        sums[_NEARNESS_GRADIENT] += robust * per_aside * side_s * aside
        sums[_NEARNESS_INFORMATION] += robust * per_aside * side_s**2


@compiled
def _next_range_s(link: Table, sums: Floats, association: RangeAndNoise) -> float:
    """Take a step in the range's reciprocal, in which the parallax is linear."""
    range_s = link["range_s"]
    # Half of all matches lie too near the baseline to tell a range.
    anchor = _SITE_MATCHES / 2 * (range_s / RANGE_SPREAD) ** 2
    pull = sums[_NEARNESS_GRADIENT] + anchor * (1 / association.range_s - 1 / range_s)
    nearness = 1 / range_s + pull / (sums[_NEARNESS_INFORMATION] + anchor)
    return float(1 / max(nearness, 1 / (_MAX_RANGES * association.range_s)))


@compiled
def _weigh_sides(pairs: Table, link: Table) -> None:
    """Note what the bearings of the matches say of the link's mirror image."""
    sectors, axis = np.zeros(_SECTORS), 0j
    for pair in pairs:
        if pair["odds"] > 1:
            axis += pair["weight"] * complex(pair["cos"], pair["sin"]) ** 2
            sector = math.floor(math.atan2(pair["sin"], pair["cos"]) / math.tau * _SECTORS) % _SECTORS
            sectors[sector] += pair["weight"] * math.log(1 + pair["odds"])
    link["turned_heading_rad"], link["all_round"] = math.atan2(axis.imag, axis.real), np.inf
    for start in range(_SECTORS):
        side = 0.0
        for step in range(_SECTORS // 2 - 1):
            side += sectors[(start + step) % _SECTORS]
        link["all_round"] = min(link["all_round"], side)
