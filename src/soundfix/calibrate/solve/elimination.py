"""A region's reduced system: its rows with the sounds eliminated.

With A the rows by the shared unknowns, B those by one sound and H = B'B, the reduced matrix is the sum over
sounds of A'A - A'B inverse(H) B'A. It is applied without being formed, so time and memory are linear in the
observations. A vector holds the region's nodes, then its rows of air, then the lateness.
"""

import math

import numpy as np

from soundfix.calibrate.solve.measurement import (
    AIR_SIZE,
    DRIFT,
    HEIGHT,
    NODE_SIZE,
    OFFSET,
    Evidence,
    Rows,
    Singles,
)
from soundfix.calibrate.solve.problem import NUM_LATENESS_TERMS
from soundfix.compiler.small_matrices import invert
from soundfix.model.arrays import Floats, Ints
from soundfix.model.jit import compiled, compiled_unchecked, inlined_unchecked

_NUM_SHARED = AIR_SIZE + NUM_LATENESS_TERMS
# Only so that a sound which its rows leave free has an inverse. Stiffer, it would slow the site's bending.
_SOUND_DAMPING = (1e-8, 1e-8, 1e-8, 1e-3)  # per m², and per s²


@compiled
def invert_sounds(starts: Ints, rows: Rows, covariance: Floats) -> None:
    """Fill `covariance` (sounds, 4, 4) with the inverse of each H, by minus the position and by the time."""
    by_node, matrix = rows.by_node, np.empty((4, 4))
    for j in range(len(starts) - 1):
        xx = xy = xz = yy = yz = zz = xt = yt = zt = tt = 0.0
        for i in range(starts[j], starts[j + 1]):
            for k in range(3):
                x = np.float64(by_node[i, k, 0])
                y = np.float64(by_node[i, k, 1])
                z = np.float64(by_node[i, k, 2])
                xx, xy, xz = xx + x * x, xy + x * y, xz + x * z
                yy, yz, zz = yy + y * y, yz + y * z, zz + z * z
            t = np.float64(by_node[i, 2, OFFSET])
            xt, yt, zt, tt = xt + x * t, yt + y * t, zt + z * t, tt + t * t
        zz += rows.ground_weight[j] ** 2
        for a, row in enumerate(((xx, xy, xz, xt), (xy, yy, yz, yt), (xz, yz, zz, zt), (xt, yt, zt, tt))):
            for b in range(4):
                matrix[a, b] = row[b]
            matrix[a, a] += _SOUND_DAMPING[a]
        invert(matrix, 4)
        for a in range(4):
            for b in range(4):
                covariance[j, a, b] = matrix[a, b]


def check_indexes(evidence: Evidence, num_nodes: int, num_air: int) -> None:
    """Raise IndexError unless `eliminate`, which checks nothing, would stay within its tables."""
    for name, index, count in (
        ("node", evidence.node, num_nodes),
        ("row of air", evidence.sounds["air"], num_air),
        ("sound", evidence.observations["sound"], len(evidence.sounds)),
    ):
        if len(index) and not 0 <= index.min() <= index.max() < count:
            raise IndexError(f"a solve names a {name} that it does not have")
    if (np.diff(evidence.observations["sound"]) < 0).any():
        raise IndexError("a solve's observations are not in order of sound")


def eliminate(
    evidence: Evidence, first_air: int, rows: Rows, covariance: Floats, step: Floats, errors: bool
) -> tuple[Floats, Floats]:
    """Return the reduced gradient after a step of the shared unknowns, and each sound's answer to the step.

    Without the rows' `errors`, that gradient is the reduced matrix times the step.
    The answer (sounds, 4) is to be added to the position and taken from the time.
    A step may have a last axis of lanes, and then so has each result. Lanes share the reading of the rows.
    """
    lanes = step.shape[1:]
    gradient, answer = _eliminate(
        evidence, first_air, rows, covariance, step.ravel(), float(errors), (0,) * math.prod(lanes)
    )
    return gradient.reshape(step.shape), answer.reshape(-1, 4, *lanes)


@compiled_unchecked
def _eliminate(
    evidence: Evidence,
    first_air: int,
    rows: Rows,
    covariance: Floats,
    step: Floats,
    errors: float,
    lanes: tuple[int, ...],
) -> tuple[Floats, Floats]:
    """The lanes' number is a tuple's length and arrays are flat, so the compiler knows every stride."""
    starts, width = evidence.starts, len(lanes)
    by_node, by_air, by_wind = rows.by_node, rows.by_air, rows.by_wind
    gradient, answer = np.zeros(len(step)), np.empty((len(starts) - 1) * 4 * width)
    left = np.empty(np.diff(starts).max() * 3 * width)
    # Of the sound in hand: its sums (x, y, z, time, ground), and its air and lateness, in and out.
    own, shared, pull = np.empty(5 * width), np.empty(_NUM_SHARED * width), np.empty(_NUM_SHARED * width)
    first_term = len(step) // width - NUM_LATENESS_TERMS
    for j in range(len(starts) - 1):
        air, weight = first_air + AIR_SIZE * evidence.sounds[j]["air"], rows.ground_weight[j]
        for c in range(_NUM_SHARED):
            row = air + c if c < AIR_SIZE else first_term + c - AIR_SIZE
            for k in range(width):
                shared[c * width + k], pull[c * width + k] = step[_at(row, 0, k, width)], 0.0
        for k in range(5 * width):
            own[k] = errors * rows.ground_error[j] if k >= 4 * width else 0.0
        for i in range(starts[j], starts[j + 1]):
            n = NODE_SIZE * evidence.node[i]
            m = 3 * (i - starts[j])
            height = weight * evidence.ground_share[i]
            a, b, d = _eight(by_node, i, 0), _eight(by_node, i, 1), _eight(by_node, i, 2)
            wind, slow = _four(by_wind, i), _six(by_air, i)
            error = errors * rows.error[i, 0], errors * rows.error[i, 1], errors * rows.error[i, 2]
            for k in range(width):
                u = error[0] + wind[0] * shared[width + k] + wind[1] * shared[2 * width + k]
                v = error[1] + wind[2] * shared[width + k] + wind[3] * shared[2 * width + k]
                w = error[2] + _dot6(slow, shared, k, width)
                s = _column(step, n, k, width)
                u += a[0] * s[0] + a[1] * s[1] + a[2] * s[2] + (a[3] * s[3] + a[4] * s[4] + a[5] * s[5])
                v += b[0] * s[0] + b[1] * s[1] + b[2] * s[2] + (b[3] * s[3] + b[4] * s[4] + b[5] * s[5])
                w += d[0] * s[0] + d[1] * s[1] + d[2] * s[2] + (d[OFFSET] * s[OFFSET] + d[DRIFT] * s[DRIFT])
                own[k] += a[0] * u + b[0] * v + d[0] * w
                own[width + k] += a[1] * u + b[1] * v + d[1] * w
                own[2 * width + k] += a[2] * u + b[2] * v + d[2] * w
                own[3 * width + k] += d[OFFSET] * w
                own[4 * width + k] -= height * s[HEIGHT]
                left[_at(m, 0, k, width)], left[_at(m, 1, k, width)], left[_at(m, 2, k, width)] = u, v, w
        for k in range(width):
            x, y, t = own[k], own[width + k], own[3 * width + k]
            z = own[2 * width + k] - weight * own[4 * width + k]
            for c in range(4):
                own[c * width + k] = answer[_at(4 * j, c, k, width)] = (
                    covariance[j, c, 0] * x
                    + covariance[j, c, 1] * y
                    + covariance[j, c, 2] * z
                    + covariance[j, c, 3] * t
                )
            own[4 * width + k] += weight * own[2 * width + k]
        for i in range(starts[j], starts[j + 1]):
            n = NODE_SIZE * evidence.node[i]
            m = 3 * (i - starts[j])
            height = weight * evidence.ground_share[i]
            a, b, d = _eight(by_node, i, 0), _eight(by_node, i, 1), _eight(by_node, i, 2)
            wind, slow = _four(by_wind, i), _six(by_air, i)
            for k in range(width):
                x, y, z, t = own[k], own[width + k], own[2 * width + k], own[3 * width + k]
                u = left[_at(m, 0, k, width)] - a[0] * x - a[1] * y - a[2] * z
                v = left[_at(m, 1, k, width)] - b[0] * x - b[1] * y - b[2] * z
                w = left[_at(m, 2, k, width)] - d[0] * x - d[1] * y - d[2] * z - d[OFFSET] * t
                gradient[_at(n, 0, k, width)] += a[0] * u + b[0] * v + d[0] * w
                gradient[_at(n, 1, k, width)] += a[1] * u + b[1] * v + d[1] * w
                gradient[_at(n, 2, k, width)] += a[2] * u + b[2] * v + d[2] * w - height * own[4 * width + k]
                gradient[_at(n, 3, k, width)] += a[3] * u + b[3] * v
                gradient[_at(n, 4, k, width)] += a[4] * u + b[4] * v
                gradient[_at(n, 5, k, width)] += a[5] * u + b[5] * v
                gradient[_at(n, OFFSET, k, width)] += d[OFFSET] * w
                gradient[_at(n, DRIFT, k, width)] += d[DRIFT] * w
                pull[k] += slow[0] * w
                pull[width + k] += slow[1] * w + wind[0] * u + wind[2] * v
                pull[2 * width + k] += slow[2] * w + wind[1] * u + wind[3] * v
                pull[3 * width + k] += slow[3] * w
                pull[4 * width + k] += slow[4] * w
                pull[5 * width + k] += slow[5] * w
        for c in range(_NUM_SHARED):
            row = air + c if c < AIR_SIZE else first_term + c - AIR_SIZE
            for k in range(width):
                gradient[_at(row, 0, k, width)] += pull[c * width + k]
    return gradient, answer


@inlined_unchecked
def _at(first: int, row: int, lane: int, width: int) -> np.uint64:
    """Unsigned, so that no index is checked for counting from the end."""
    return np.uint64((first + row) * width + lane)


@inlined_unchecked
def _column(step: Floats, n: int, k: int, width: int) -> tuple[float, ...]:
    return (
        step[_at(n, 0, k, width)],
        step[_at(n, 1, k, width)],
        step[_at(n, 2, k, width)],
        step[_at(n, 3, k, width)],
        step[_at(n, 4, k, width)],
        step[_at(n, 5, k, width)],
        step[_at(n, 6, k, width)],
        step[_at(n, 7, k, width)],
    )


@inlined_unchecked
def _dot6(by: tuple[float, ...], values: Floats, k: int, width: int) -> float:
    air = by[0] * values[k] + by[1] * values[width + k] + by[2] * values[2 * width + k]
    late = by[3] * values[3 * width + k] + by[4] * values[4 * width + k] + by[5] * values[5 * width + k]
    return float(air + late)


@inlined_unchecked
def _eight(by: Singles, i: int, k: int) -> tuple[float, ...]:
    return (
        by[i, k, 0],
        by[i, k, 1],
        by[i, k, 2],
        by[i, k, 3],
        by[i, k, 4],
        by[i, k, 5],
        by[i, k, 6],
        by[i, k, 7],
    )


@inlined_unchecked
def _six(by: Singles, i: int) -> tuple[float, ...]:
    return by[i, 0], by[i, 1], by[i, 2], by[i, 3], by[i, 4], by[i, 5]


@inlined_unchecked
def _four(by: Singles, i: int) -> tuple[float, ...]:
    return by[i, 0, 0], by[i, 0, 1], by[i, 1, 0], by[i, 1, 1]


@compiled
def diagonal_blocks(evidence: Evidence, rows: Rows, covariance: Floats, blocks: Floats) -> None:
    """Add to the lower triangles of `blocks` the reduced matrix between each node and itself."""
    own, coupling, absorbed = np.empty((3, NODE_SIZE)), np.empty((4, NODE_SIZE)), np.empty(4)
    for j in range(len(covariance)):
        weight = rows.ground_weight[j]
        for i in range(evidence.starts[j], evidence.starts[j + 1]):
            n, share = evidence.node[i], evidence.ground_share[i]
            for c in range(NODE_SIZE):
                for k in range(3):
                    own[k, c] = rows.by_node[i, k, c]
            for c in range(NODE_SIZE):
                for a in range(3):
                    coupling[a, c] = own[0, a] * own[0, c] + own[1, a] * own[1, c] + own[2, a] * own[2, c]
                coupling[3, c] = own[2, OFFSET] * own[2, c]
            coupling[HEIGHT, HEIGHT] += weight * weight * share
            blocks[n, HEIGHT, HEIGHT] += (weight * share) ** 2
            for c in range(NODE_SIZE):
                for a in range(4):
                    absorbed[a] = _row_times(covariance, j, a, coupling, c)
                for d in range(c + 1):
                    total = own[0, c] * own[0, d] + own[1, c] * own[1, d] + own[2, c] * own[2, d]
                    for a in range(4):
                        total -= absorbed[a] * coupling[a, d]
                    blocks[n, c, d] += total


@compiled
def _row_times(covariance: Floats, j: int, a: int, columns: Floats, c: int) -> float:
    total = 0.0
    for b in range(4):
        total += covariance[j, a, b] * columns[b, c]
    return total
