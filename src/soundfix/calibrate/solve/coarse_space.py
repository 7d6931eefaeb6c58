"""The stitch: a small system in which each patch of neighbouring arrays moves as one piece.

It carries the errors that span the site, which no array can correct by looking at its neighbours. A patch may
shift, turn and swell, and its clocks' offsets and drifts may rise or slope together. The air and the lateness
are carried as they are. The stitch only speeds the solve up, and never changes its answer.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from soundfix.calibrate.solve.measurement import (
    AIR_SIZE,
    DRIFT,
    HEIGHT,
    NODE_SIZE,
    OFFSET,
    Evidence,
    Rows,
)
from soundfix.calibrate.solve.problem import NUM_LATENESS_TERMS
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled_unchecked, inlined_unchecked

NUM_MODES = 13
_NUM_POSE_MODES = 7
_NUM_SHARED = AIR_SIZE + NUM_LATENESS_TERMS
# A patch of few arrays has modes that repeat each other. This much of the diagonal keeps them apart.
_RIDGE = 1e-11


def similarity_modes(arm_m: Floats) -> Floats:
    """Return (poses, 6, 7): how poses this far from a centre move as all shift, turn about it, or swell."""
    modes = np.zeros((len(arm_m), 6, _NUM_POSE_MODES))
    modes[:, :, :6] = np.eye(6)
    for axis, one, other in ((0, 1, 2), (1, 2, 0), (2, 0, 1)):
        modes[:, one, 3 + axis], modes[:, other, 3 + axis] = -arm_m[:, other], arm_m[:, one]
    modes[:, :3, 6] = arm_m
    return modes


def patch_modes(nodes: Table, patch: Ints) -> Floats:
    """Return (nodes, NODE_SIZE, NUM_MODES): how each node moves with each mode of its patch."""
    reference_s = nodes["reference_array_time_s"] - nodes["offset_s"]
    place = np.column_stack([nodes["position_m"], reference_s])
    count = np.bincount(patch)[patch]
    x, y, z, since_s = (column - np.bincount(patch, column)[patch] / count for column in place.T)
    modes = np.zeros((len(nodes), NODE_SIZE, NUM_MODES))
    modes[:, :6, :_NUM_POSE_MODES] = similarity_modes(np.column_stack([x, y, z]))
    plane = np.column_stack([np.ones(len(nodes)), x, y])
    modes[:, OFFSET, 7:10] = modes[:, DRIFT, 10:13] = plane
    modes[:, OFFSET, 10:13] = plane * since_s[:, None]
    return modes


class Stitch:
    """Solves the reduced system within the modes."""

    def __init__(self, basis: sparse.csr_array, lower: sparse.csr_array) -> None:
        """`basis` takes modes to unknowns, and `lower` is that triangle of the system between modes."""
        diagonal = lower.diagonal()
        self._scale = 1 / np.sqrt(np.where(diagonal > 0, diagonal, 1.0))
        self._basis = (basis @ sparse.diags_array(self._scale)).tocsr()
        self._basis_t = self._basis.T.tocsr()
        below = sparse.tril(lower, -1)
        below.data *= self._scale[below.row] * self._scale[below.col]
        balanced = below + below.T + (1 + _RIDGE) * sparse.eye_array(len(diagonal))
        self._factor = splu(
            balanced.tocsc(), "MMD_AT_PLUS_A", diag_pivot_thresh=0.0, options={"SymmetricMode": True}
        )

    def sigmas_alone(self) -> Floats:
        """Return each mode's sigma with all others held. The air and the lateness come last."""
        sigmas: Floats = self._scale
        return sigmas

    def solve(self, gradient: Floats) -> Floats:
        step: Floats = self._basis @ self._factor.solve(self._basis_t @ gradient)
        return step


@compiled_unchecked
def reduce_to_modes(
    evidence: Evidence, rows: Rows, covariance: Floats, patch: Ints, modes: Floats, size: int
) -> Floats:
    """Return a region's reduced matrix between its patches' modes, then its air, then the lateness.

    Each pair of columns is entered once, on either side of the diagonal. The caller checks every index.
    """
    matrix, num_patches = np.zeros((size, size)), patch.max() + 1
    # The columns of one sound are packed: the shared ones, then those of each patch that it touches.
    column, slot = np.empty(size, np.int64), np.full(num_patches, -1)
    coupling, moved = np.zeros((5, size)), np.zeros((3, NUM_MODES + _NUM_SHARED))
    by_node = rows.by_node
    for j in range(len(covariance)):
        air = NUM_MODES * num_patches + AIR_SIZE * evidence.sounds[j]["air"]
        for k in range(_NUM_SHARED):
            column[k] = air + k if k < AIR_SIZE else size - _NUM_SHARED + k
        width = _NUM_SHARED
        for i in range(evidence.starts[j], evidence.starts[j + 1]):
            n = evidence.node[i]
            if slot[patch[n]] < 0:
                slot[patch[n]] = width
                for m in range(NUM_MODES):
                    column[width + m] = NUM_MODES * patch[n] + m
                width += NUM_MODES
            _rows_by_modes(rows, i, modes, n, moved)
            _add_observation(matrix, moved, NUM_MODES * patch[n], column)
            ground = -rows.ground_weight[j] * evidence.ground_share[i]
            for m in range(NUM_MODES + _NUM_SHARED):
                c = np.uint64(slot[patch[n]] + m if m < NUM_MODES else m - NUM_MODES)
                for a in range(3):
                    for k in range(3):
                        coupling[a, c] += by_node[i, k, a] * moved[k, m]
                coupling[3, c] += by_node[i, 2, OFFSET] * moved[2, m]
                coupling[4, c] += ground * modes[n, HEIGHT, m] if m < NUM_MODES else 0.0
        _take_out_sound(matrix, coupling, column, width, covariance[j], rows.ground_weight[j])
        for k in range(_NUM_SHARED, width, NUM_MODES):
            slot[column[k] // NUM_MODES] = -1
    return matrix


@inlined_unchecked
def _rows_by_modes(rows: Rows, i: int, modes: Floats, n: int, moved: Floats) -> None:
    """Fill `moved` with one observation's rows, by its patch's modes and then by the shared unknowns."""
    for k in range(3):
        for m in range(_NUM_POSE_MODES):
            total = np.float64(rows.by_node[i, k, m]) if 3 <= m < 6 else 0.0
            for c in range(3):
                total += rows.by_node[i, k, c] * modes[n, c, m]
            moved[k, m] = total
    for m in range(_NUM_POSE_MODES, NUM_MODES):
        by_offset, by_drift = rows.by_node[i, 2, OFFSET], rows.by_node[i, 2, DRIFT]
        moved[2, m] = by_offset * modes[n, OFFSET, m] + by_drift * modes[n, DRIFT, m]
    for k in range(2):
        moved[k, NUM_MODES + 1], moved[k, NUM_MODES + 2] = rows.by_wind[i, k, 0], rows.by_wind[i, k, 1]
    for c in range(_NUM_SHARED):
        moved[2, NUM_MODES + c] = rows.by_air[i, c]


@inlined_unchecked
def _add_observation(matrix: Floats, moved: Floats, first: int, column: Ints) -> None:
    """Add A'A."""
    for m in range(NUM_MODES + _NUM_SHARED):
        row = np.uint64(first + m if m < NUM_MODES else column[m - NUM_MODES])
        u, v, w = moved[0, m], moved[1, m], moved[2, m]
        for n in range(m, NUM_MODES + _NUM_SHARED):
            other = np.uint64(first + n if n < NUM_MODES else column[n - NUM_MODES])
            matrix[row, other] += u * moved[0, n] + v * moved[1, n] + w * moved[2, n]


@inlined_unchecked
def _take_out_sound(
    matrix: Floats, coupling: Floats, column: Ints, width: int, covariance: Floats, ground_weight: float
) -> None:
    """Take away A'B inverse(H) B'A, and clear `coupling`: B'A, then the ground's row."""
    for c in range(width):
        coupling[HEIGHT, c] -= ground_weight * coupling[4, c]
    for c in range(width):
        x = y = z = t = 0.0
        for a in range(4):
            x, y = x + covariance[0, a] * coupling[a, c], y + covariance[1, a] * coupling[a, c]
            z, t = z + covariance[2, a] * coupling[a, c], t + covariance[3, a] * coupling[a, c]
        row, ground = np.uint64(column[c]), coupling[4, c]
        for d in range(c + 1):
            absorbed = x * coupling[0, d] + y * coupling[1, d] + z * coupling[2, d] + t * coupling[3, d]
            matrix[row, np.uint64(column[d])] += ground * coupling[4, d] - absorbed
    for a in range(5):
        for c in range(width):
            coupling[a, c] = 0.0
