"""Heights and tilts, from the elevations of matched picks on a finished flat map.

A sound at ranges r₁ and r₂ gives z₂ - z₁ = r₁ tan(elevation₁) - r₂ tan(elevation₂), where each
elevation is short by its array's remaining slope toward the sound. That is linear in heights and slopes.
"""

import math

import numpy as np

from soundfix.calibrate.link.graph import assemble, factor
from soundfix.calibrate.link.link import HEADING, RANGE_SPREAD, baselines, ends_of
from soundfix.calibrate.link.streams import Picks
from soundfix.model.arrays import Floats, Table

# Of the difference of two elevations. It allows for each pick being used by several links.
_ELEVATION_SIGMA_RAD = math.radians(10.0)
_PARALLAX_SIGMA_RAD = math.radians(4.0)
# The plane of an array's sounds follows the ground, and this is how steep a forest's ground may be.
_SLOPE_SIGMA = 0.1
# Heights and slopes trade against each other, so errors are larger than each one's own term says.
_SIGMA_FACTOR = 1.5
# Each takes about half a kilobyte while it is summed.
_MATCHES_AT_ONCE = 100_000


def solve_heights(picks: Picks, poses: Floats, links: Table, matches: Table) -> tuple[Floats, Floats]:
    """Return each pose's height in seconds and slope along x and y, and their sigmas given its neighbours.

    `picks` has a run for each pose, and the matches are by rising link. Both results are shaped (poses, 3).
    """
    ends = ends_of(links)
    blocks, pulls = np.zeros((len(links), 6, 6)), np.zeros((len(links), 6))
    for start in range(0, len(matches), _MATCHES_AT_ONCE):
        some = matches[start : start + _MATCHES_AT_ONCE]
        rows, misses = _equations(picks, poses, links, some)
        weighted = rows / (_ELEVATION_SIGMA_RAD**2 + misses**2)[:, None]
        link, firsts = np.unique(some["link"], return_index=True)
        pulls[link] += np.add.reduceat(weighted * misses[:, None], firsts)
        blocks[link] += np.add.reduceat(weighted[:, :, None] * rows[:, None, :], firsts)
    degree = 2 * len(links) / len(poses)
    level = 1 / (degree * _SLOPE_SIGMA**2 * (np.abs(baselines(links["value"])) ** 2 + 1e-4))
    blocks[:, ::3, ::3] += level[:, None, None] * np.array([[1.0, -1.0], [-1.0, 1.0]])
    prior = np.tile([0.0, _SLOPE_SIGMA**-2, _SLOPE_SIGMA**-2], len(poses))
    prior[0] = 1.0
    matrix = assemble(len(poses), ends, blocks)
    matrix.setdiag(matrix.diagonal() + prior)
    gradient = np.zeros((len(poses), 3))
    np.add.at(gradient, ends, pulls.reshape(-1, 2, 3))
    sigmas = _SIGMA_FACTOR * matrix.diagonal().reshape(-1, 3) ** -0.5
    return factor(matrix)(gradient.ravel()).reshape(-1, 3), sigmas


def _equations(picks: Picks, poses: Floats, links: Table, matches: Table) -> tuple[Floats, Floats]:
    """Return each match's six coefficients and its right side, all divided by the sound's mean range."""
    first, second = links["first"][matches["link"]], links["second"][matches["link"]]
    one = picks.rows.take(picks.starts[first] + matches["first"])
    two = picks.rows.take(picks.starts[second] + matches["second"])
    u = np.exp(1j * (one["bearing_rad"] + poses[first, HEADING]))
    v = np.exp(1j * (two["bearing_rad"] + poses[second, HEADING]))
    half = np.sqrt(v / u)
    places = baselines(poses)
    seen = (places[second] - places[first]).conj() * u * half
    # Parallax gives the range well only across the baseline. Along it, the link's usual range stands in.
    usual = 1 / links["range_s"][matches["link"]]
    doubt = (_PARALLAX_SIGMA_RAD / RANGE_SPREAD / usual) ** 2
    nearness = np.maximum((2 * half.imag * seen.imag + doubt * usual) / (seen.imag**2 + doubt), 0.0)
    lean = nearness * seen.real / np.maximum(half.real, 0.1) / 2
    u, v = u * (1 + lean), v * (1 - lean)
    rows = np.column_stack([-nearness, -u.real, -u.imag, nearness, v.real, v.imag])
    misses = (1 + lean) * one["elevation_rad"] - (1 - lean) * two["elevation_rad"]
    return rows * ~np.isnan(misses)[:, None], np.nan_to_num(misses)
