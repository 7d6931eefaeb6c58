"""A link: two nodes' relative heading, baseline and clock, and the pairs of picks that it rests on.

Lengths are in seconds of sound. With e the mean of a sound's two bearings, δ the second less the first
(the parallax), and B the baseline from the first node to the second, a true match obeys

    t₂ - t₁ = lag + drift · t - B·e / cos(δ/2)        sharply, and
    2 sin(δ/2) = cross(B, e) / range                  as loosely as the sounds' ranges vary.

B and e are in the frame halfway between the two headings, where an error of heading hardly moves them.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

# The second node's x axis is HEADING anticlockwise from the first's, and its clock is LAG ahead at time 0.
HEADING, BASE_X, BASE_Y, LAG, DRIFT = range(5)
UNKNOWNS = 5

# A guess that two nodes share sounds, at about this lag and heading.
CANDIDATE = np.dtype([("first", "i8"), ("second", "i8"), ("lag_s", "f8"), ("heading_rad", "f8")])

LINK = np.dtype(
    [
        ("first", "i8"),
        ("second", "i8"),
        ("value", "f8", UNKNOWNS),
        ("information", "f8", (UNKNOWNS, UNKNOWNS)),
        ("evidence", "f8"),  # the log of the likelihood ratio against chance, in nats
        ("all_round", "f8"),  # the part of that from the side on which it has fewest sounds
        ("shared", "f8"),  # the share of picks that match
        ("range_s", "f8"),  # this and the next are as in `RangeAndNoise`
        ("noise", "f8"),
        ("turned_heading_rad", "f8"),  # at which most of its matches would hold with `second` turned over
    ],
    align=True,
)

# A pick of each node that could be one sound.
PAIR = np.dtype(
    [
        ("first", "i4"),
        ("second", "i4"),
        ("time_s", "f8"),
        ("apart_s", "f8"),
        ("cos", "f8"),  # of the mean bearing
        ("sin", "f8"),
        ("half_cos", "f8"),  # of half the parallax
        ("half_sin", "f8"),
        ("weight", "f8"),
        ("prior_odds", "f8"),
        ("odds", "f8"),  # of a match, once the link is refined
    ],
    align=True,
)


class RangeAndNoise(NamedTuple):
    """What is assumed of a site. The defaults only start the learning."""

    range_s: float = 1.4
    """The usual way from a sound to two arrays that both hear it."""
    noise: float = 1.0
    """Its errors, as a multiple of BEARING_SIGMA_RAD and ONSET_SIGMA_S."""


# Middling errors of one report.
BEARING_SIGMA_RAD = math.radians(3.0)
ONSET_SIGMA_S = 0.018
# The ranges of shared sounds vary by about this share, on any site where they are spread over an area.
RANGE_SPREAD = 0.3
# Beyond this the sound lies between the arrays, where the mean bearing says little.
_MAX_PARALLAX_RAD = math.radians(130.0)
_LEAST_HALF_COS = math.cos(_MAX_PARALLAX_RAD / 2)
# Labels are wrong one time in ten or so. These are the odds that two agree or differ, against chance.
_SAME_KIND = 2.2
_OTHER_KIND = 0.3


def ends_of(links: Table) -> Ints:
    """Return the links' first and second ends, shaped (n, 2)."""
    return np.stack([links["first"], links["second"]], axis=1)


def baselines(values: Floats) -> Table:
    """Return the baselines of some links' values, as complex numbers."""
    return np.asarray(values[:, BASE_X] + 1j * values[:, BASE_Y])


def candidates(first: Ints, second: Ints, lag_s: Floats, heading_rad: Floats) -> Table:
    """Return `CANDIDATE` rows."""
    found = np.zeros(len(first), CANDIDATE)
    found["first"], found["second"], found["lag_s"], found["heading_rad"] = first, second, lag_s, heading_rad
    return found


def signs(tails: Ints, heads: Ints) -> Floats:
    """Return the factors that turn a link between two nodes into the same from its lower stream, standing.

    They also turn it back. Read backward, every unknown changes sign; with both nodes turned over, a
    link is its own mirror image.
    """
    factors = np.repeat(np.where(tails < heads, 1.0, -1.0)[:, None], UNKNOWNS, axis=1)
    mirrored = np.minimum(tails, heads) % 2 == 1
    factors[:, [HEADING, BASE_Y]] *= np.where(mirrored, -1.0, 1.0)[:, None]
    return factors


def reread(links: Table, first: Ints, second: Ints) -> Table:
    """Return the same links as read between other nodes of their streams."""
    factors = signs(links["first"], links["second"]) * signs(first, second)
    links = links.copy()
    links["first"], links["second"] = first, second
    links["value"] *= factors
    links["information"] *= factors[:, :, None] * factors[:, None, :]
    return links


def half_turns(picks: Table) -> Table:
    """Return the unit complex number at half of each pick's bearing. No pair then needs a sine."""
    half_rad = picks["bearing_rad"] / 2
    return np.asarray(np.cos(half_rad) + 1j * np.sin(half_rad))


@compiled
def gather(
    first: Table, second: Table, halves: tuple[Table, Table], value: Floats, reach_s: float, room: Table
) -> Table:
    """Return as many `PAIR` rows as fit in the room, within reach of the time that the value predicts.

    `halves` has each node's `half_turns`.
    """
    half_heading = complex(math.cos(value[HEADING] / 2), math.sin(value[HEADING] / 2))
    widest_s = reach_s + math.hypot(value[BASE_X], value[BASE_Y])
    count, start = 0, 0
    for a in range(len(first)):
        one, own_half = first[a], np.complex128(halves[0][a])
        back = half_heading * own_half.conjugate()
        due_s = one["time_s"] * (1 + value[DRIFT]) + value[LAG]
        while start < len(second) and second[start]["time_s"] < due_s - widest_s:
            start += 1
        for b in range(start, len(second)):
            two = second[b]
            if two["time_s"] > due_s + widest_s or count == len(room):
                break
            # The half turns give half the parallax and the mean bearing, but for one sign that they share.
            half, mean = halves[1][b] * back, halves[1][b] * own_half
            half_cos, sign = abs(half.real), math.copysign(1.0, half.real)
            toward_s = sign * (value[BASE_X] * mean.real + value[BASE_Y] * mean.imag)
            is_timely = abs((two["time_s"] - due_s) * half_cos + toward_s) <= reach_s * half_cos
            if not is_timely & (half_cos >= _LEAST_HALF_COS):
                continue
            pair = room[count]
            pair["cos"], pair["sin"] = sign * mean.real, sign * mean.imag
            pair["half_cos"], pair["half_sin"] = half_cos, sign * half.imag
            pair["first"], pair["second"] = a, b
            pair["time_s"], pair["apart_s"] = one["time_s"], two["time_s"] - one["time_s"]
            pair["weight"] = math.sqrt(one["weight"] * two["weight"])
            kind = _SAME_KIND if one["kind"] == two["kind"] else _OTHER_KIND
            pair["prior_odds"] = kind * one["odds"] * two["odds"]
            count += 1
    return room[:count]


@compiled
def wrap(angle_rad: float) -> float:
    """Return the same angle between -π and π."""
    return angle_rad - math.tau * math.floor(angle_rad / math.tau + 0.5)


@compiled
def solve_small(matrix: Floats, vector: Floats) -> Floats:
    """Return the solution of a small positive definite system."""
    work, answer = matrix.copy(), vector.copy()
    for pivot in range(len(answer)):
        for row in range(len(answer)):
            if row != pivot:
                factor = work[row, pivot] / work[pivot, pivot]
                answer[row] -= factor * answer[pivot]
                for column in range(pivot, len(answer)):
                    work[row, column] -= factor * work[pivot, column]
    for row in range(len(answer)):
        answer[row] /= work[row, row]
    return answer
