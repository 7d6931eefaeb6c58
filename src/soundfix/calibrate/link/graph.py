"""The pose graph: the headings, places and clocks that best agree with a connected set of links.

A pose has a link's five unknowns, in the frame: BASE_X and BASE_Y are its x and y, in seconds of sound.
Here a link's `first` and `second` index the poses. Pose 0 holds the gauge.
"""

from collections.abc import Callable

import numpy as np
from scipy.sparse import bsr_array, coo_array, csc_array
from scipy.sparse.linalg import LinearOperator, cg, splu

from soundfix.calibrate.link.bind import BINDING_NATS, best_of_each
from soundfix.calibrate.link.link import BASE_X, BASE_Y, DRIFT, HEADING, LAG, UNKNOWNS, baselines, ends_of
from soundfix.model.arrays import Floats, Ints, Mask, Table

# A link has half its weight at this chi-squared on five unknowns.
_HALF_WEIGHT_CHI2 = 10.0
# The fewest and the most Gauss-Newton steps, and the most rounds of conjugate gradients in each.
_STEPS = 4
_MOST_STEPS = 20
_ROUNDS_A_STEP = 20
# A large map starts hundreds of metres out. If it is tested while it still moves, it tears.
_SETTLED_S = 0.01
_SETTLED_SHARE = 0.99
# Of a step's residual, against its gradient; and what keeps the covariance of a pose with no link finite.
_STEP_TOLERANCE = 1e-4
_UNLINKED_INFORMATION = 1e-3
# A pose's links all use the same picks. Its errors are about this many times what their sum suggests.
_SHARED_PICKS_FACTOR = 2.5
# The start is reweighted this often, to shed wrong links before the graph is linearised.
_START_ROUNDS = 3
# There a link has half its weight when off by this angle, or by this share of the usual baseline.
_START_HEADING_RAD = 0.15
_START_SHARE = 0.15
# A link short of binding starts with e times less weight for each so many nats.
_DOUBT_NATS = 2.0
# Inverse iterations, which free the headings from the pose that they were first spread from.
_SMOOTHINGS = 3
LEAST_BASELINE_S = 0.002
"""Onsets cannot show a shorter one. Times that are cut to whole seconds make every baseline seem zero."""


def usual_baseline_s(links: Table) -> float:
    """Return the median length of some links."""
    return float(np.median(np.abs(baselines(links["value"]))))


def assemble(count: int, ends: Ints, blocks: Table) -> csc_array:
    """Sum blocks over the unknowns of two items each. `ends` is (n, 2), and `blocks` (n, 2k, 2k)."""
    size = blocks.shape[1] // 2
    index = (ends[:, :, None] * size + np.arange(size)).reshape(len(ends), -1).astype(np.int32)
    rows, columns = np.repeat(index, 2 * size, axis=1).ravel(), np.tile(index, 2 * size).ravel()
    return coo_array((blocks.ravel(), (rows, columns)), shape=(count * size,) * 2).tocsc()


def factor(matrix: csc_array) -> Callable[[Table], Table]:
    """Return a solver for a sparse positive definite matrix."""
    solver: Callable[[Table], Table] = splu(
        matrix, permc_spec="MMD_AT_PLUS_A", diag_pivot_thresh=0.0, options={"SymmetricMode": True}
    ).solve
    return solver


def predict(poses: Floats, ends: Ints, near_heading_rad: Floats) -> Floats:
    """Return the values of links between poses, each heading within half a turn of the one given."""
    values = poses[ends[:, 1]] - poses[ends[:, 0]]
    values[:, HEADING] -= np.round((values[:, HEADING] - near_heading_rad) / (2 * np.pi)) * 2 * np.pi
    baseline = baselines(values) * np.exp(-1j * (poses[ends[:, 0], HEADING] + values[:, HEADING] / 2))
    values[:, BASE_X], values[:, BASE_Y] = baseline.real, baseline.imag
    return values


def slopes(poses: Floats, ends: Ints, values: Floats) -> Floats:
    """Return the derivatives of predicted values by their first and second poses, shaped (n, 5, 10)."""
    angle = poses[ends[:, 0], HEADING] + values[:, HEADING] / 2
    second = np.tile(np.eye(UNKNOWNS), (len(ends), 1, 1))
    second[:, BASE_X, BASE_X] = second[:, BASE_Y, BASE_Y] = np.cos(angle)
    second[:, BASE_X, BASE_Y], second[:, BASE_Y, BASE_X] = np.sin(angle), -np.sin(angle)
    both = np.concatenate([-second, second], axis=2)
    for heading in (HEADING, UNKNOWNS + HEADING):
        both[:, BASE_X, heading], both[:, BASE_Y, heading] = values[:, BASE_Y] / 2, -values[:, BASE_X] / 2
    return both


def misfits(poses: Floats, links: Table) -> Floats:
    """Return each link's chi-squared against the poses."""
    gap = links["value"] - predict(poses, ends_of(links), links["value"][:, HEADING])
    return np.asarray(np.einsum("ni,nij,nj->n", gap, links["information"], gap))


def start_poses(count: int, links: Table) -> Floats:
    """Return rough poses: headings first, as complex numbers so that no loop can wind, and then the rest."""
    ends, values = ends_of(links), links["value"]
    turn, length_s = np.exp(1j * values[:, HEADING]), max(usual_baseline_s(links), LEAST_BASELINE_S)
    # One false link between far places would twist the whole start, so doubtful links count for very little.
    weight = trust = np.exp(np.minimum(links["evidence"] - BINDING_NATS, 0.0) / _DOUBT_NATS)
    pointer = np.eye(1, count, dtype=complex)[0]
    for _ in range(_START_ROUNDS):
        solve = _averager(count, ends, turn, weight)
        for _ in range(_SMOOTHINGS):
            pointer = solve(pointer)
            pointer /= np.abs(pointer).max()
        heading = np.angle(pointer)
        angle = heading[ends[:, 0]] + values[:, HEADING] / 2
        slip = np.angle(np.exp(1j * (heading[ends[:, 1]] - heading[ends[:, 0]])) / turn)
        baseline = baselines(values) * np.exp(1j * (angle + slip / 2))
        steps = np.column_stack([baseline.real, baseline.imag, values[:, LAG], values[:, DRIFT]])
        pulls = np.zeros((count, UNKNOWNS - 1))
        np.add.at(pulls, ends, np.stack([-steps, steps], axis=1) * weight[:, None, None])
        rest = _averager(count, ends, np.ones(len(ends)), weight)(pulls)
        gap_s = np.linalg.norm((rest[ends[:, 1]] - rest[ends[:, 0]] - steps)[:, :3], axis=1)
        misfit = (slip / _START_HEADING_RAD) ** 2 + (gap_s / (_START_SHARE * length_s)) ** 2
        weight = trust / (1 + misfit)
    return np.column_stack([heading, rest])


def extend_poses(poses: Floats, known: Mask, links: Table) -> Floats:
    """Return the poses with the unknown ones filled in, each along its best link from a known one."""
    poses, known = poses.copy(), known.copy()
    ends = np.concatenate([ends_of(links), ends_of(links)[:, ::-1]])
    values, evidence = np.concatenate([links["value"], -links["value"]]), np.tile(links["evidence"], 2)
    while len(steps := np.flatnonzero(known[ends[:, 0]] & ~known[ends[:, 1]])):
        steps = steps[best_of_each(ends[steps, 1], evidence[steps])]
        (tails, heads), step = ends[steps].T, values[steps]
        baseline = baselines(step) * np.exp(1j * (poses[tails, HEADING] + step[:, HEADING] / 2))
        step[:, BASE_X], step[:, BASE_Y] = baseline.real, baseline.imag
        poses[heads], known[heads] = poses[tails] + step, True
    return poses


def _averager(count: int, ends: Ints, turn: Table, weight: Floats) -> Callable[[Table], Table]:
    """Return a solver of the normal equations of Σ weight |second - turn · first|², held at item 0."""
    slope = np.stack([-turn, np.ones_like(turn)], axis=1)
    matrix = assemble(count, ends, weight[:, None, None] * slope.conj()[:, :, None] * slope[:, None, :])
    matrix[0, 0] += 1.0
    return factor(matrix)


def solve_poses(poses: Floats, links: Table) -> Floats:
    """Return the poses refined under a robust loss."""
    rough = None
    for count in range(1, _MOST_STEPS + 1):
        matrix, gradient = _normal_equations(poses, links)
        # The matrix changes little from step to step, so its factors precondition the next while they can.
        rough = rough or LinearOperator(matrix.shape, factor(matrix.tocsc()), dtype=np.float64)
        step, unfinished = cg(matrix, gradient, M=rough, rtol=_STEP_TOLERANCE, maxiter=_ROUNDS_A_STEP)
        before, poses = poses, poses + step.reshape(poses.shape)
        if count >= _STEPS and _bent_s(before, poses) < _SETTLED_S:
            break
        rough = None if unfinished else rough
    return poses


def _bent_s(before: Floats, after: Floats) -> float:
    """Return how far nearly every pose has moved at most, but for a shift and a turn of the whole."""
    old, new = (places - places.mean() for places in (baselines(before), baselines(after)))
    return float(np.quantile(np.abs(new - old * np.exp(1j * np.angle(np.vdot(old, new)))), _SETTLED_SHARE))


def _normal_equations(poses: Floats, links: Table) -> tuple[bsr_array, Floats]:
    slope, information, gap = _linearise(poses, links)
    weighted = _by_ends(len(poses), ends_of(links), information @ slope).T
    typical = links["information"].diagonal(axis1=1, axis2=2).mean(axis=0)
    first = np.minimum(np.arange(len(poses) + 1), 1)
    gauge = bsr_array((np.diag(typical)[None], [0], first), shape=(poses.size, poses.size))
    return weighted @ _by_ends(len(poses), ends_of(links), slope) + gauge, weighted @ gap.ravel()


def covariances(poses: Floats, links: Table) -> Floats:
    """Return each pose's covariance given its neighbours. It is vast for a pose with no link."""
    slope, information, _ = _linearise(poses, links)
    own = np.tile(_UNLINKED_INFORMATION * np.eye(UNKNOWNS), (len(poses), 1, 1))
    for end, part in zip(ends_of(links).T, np.split(slope, 2, axis=2), strict=True):
        np.add.at(own, end, part.transpose(0, 2, 1) @ information @ part)
    return np.asarray(np.linalg.inv(own) * _SHARED_PICKS_FACTOR**2, np.float64)


def _linearise(poses: Floats, links: Table) -> tuple[Floats, Floats, Floats]:
    """Return the links' slopes, their information under the robust loss, and their gaps from the poses."""
    predicted = predict(poses, ends_of(links), links["value"][:, HEADING])
    misfit = misfits(poses, links)
    # While the poses are rough, every link fits badly, and only the worst are to blame.
    weight = 1 / (1 + misfit / max(_HALF_WEIGHT_CHI2, 2 * np.median(np.append(misfit, 0.0))))
    information = links["information"] * weight[:, None, None]
    return slopes(poses, ends_of(links), predicted), information, links["value"] - predicted


def _by_ends(count: int, ends: Ints, slope: Floats) -> bsr_array:
    """Spread (n, 5, 10) blocks over the columns of the poses at each link's ends."""
    blocks = slope.reshape(-1, UNKNOWNS, 2, UNKNOWNS).transpose(0, 2, 1, 3).reshape(-1, UNKNOWNS, UNKNOWNS)
    rows = 2 * np.arange(len(ends) + 1)
    return bsr_array((blocks, ends.ravel(), rows), shape=(len(ends) * UNKNOWNS, count * UNKNOWNS))
