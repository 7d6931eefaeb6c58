"""The ways to solve a site that lost to the product's. journal/stitching.md has the measurements."""

from dataclasses import replace

import numpy as np
from scipy import linalg, sparse
from scipy.sparse.csgraph import breadth_first_order, reverse_cuthill_mckee
from scipy.spatial import KDTree

from bench.geometry_problem import align
from soundfix.calibrate.solve.gauge import transformed
from soundfix.calibrate.solve.measurement import AIR_SIZE, HEIGHT, NODE_SIZE, OFFSET
from soundfix.calibrate.solve.problem import Problem
from soundfix.calibrate.solve.region import Region
from soundfix.calibrate.solve.stages import refine
from soundfix.calibrate.solve.system import System, split
from soundfix.model.arrays import Floats, Mask

MARGIN_M = 500.0
_MIN_SHARED = 5


def region_jacobians(region: Region) -> tuple[sparse.csr_array, sparse.csr_array]:
    """Return a region's weighted rows written out: by its shared unknowns, and by its sounds."""
    evidence, rows, size = region._evidence, region._rows, len(region._still)
    sound, num_sounds = evidence.observations["sound"].astype(np.int64), len(evidence.sounds)
    row = np.arange(3 * len(sound)).reshape(-1, 3, 1)
    ground = row.size + np.arange(num_sounds)
    node = NODE_SIZE * evidence.node[:, None, None] + np.arange(NODE_SIZE)
    air = region._first_air + AIR_SIZE * evidence.sounds["air"][sound, None, None] + np.arange(AIR_SIZE)
    terms = np.arange(AIR_SIZE - rows.by_air.shape[1], 0) + size
    shared = [
        (rows.by_node, row, node),
        (rows.by_wind, row[:, :2], air[:, :, 1:]),
        (rows.by_air[:, None, :AIR_SIZE], row[:, 2:], air),
        (rows.by_air[:, AIR_SIZE:], row[:, 2], terms),
        (-rows.ground_weight[sound] * evidence.ground_share, ground[sound], node[:, 0, HEIGHT]),
    ]
    own = [
        (
            rows.by_node[:, :, [0, 1, 2, OFFSET]] * [-1, -1, -1, 1],
            row,
            4 * sound[:, None, None] + np.arange(4),
        ),
        (rows.ground_weight, ground, 4 * np.arange(num_sounds) + HEIGHT),
    ]
    return _matrix(shared, (ground[-1] + 1, size)), _matrix(own, (ground[-1] + 1, 4 * num_sounds))


def _matrix(parts: list[tuple], shape: tuple[int, int]) -> sparse.csr_array:
    flat = [[array.ravel() for array in np.broadcast_arrays(*part)] for part in parts]
    values, rows, columns = map(np.concatenate, zip(*flat, strict=True))
    matrix = sparse.csr_array((values.astype(np.float64), (rows, columns)), shape=shape)
    matrix.eliminate_zeros()
    return matrix


def _reduced(region: Region) -> sparse.coo_array:
    shared, own = region_jacobians(region)
    count = len(region._covariance)
    normal = (own.T @ own + sparse.diags_array(np.tile([1e-8, 1e-8, 1e-8, 1e-3], count))).tobsr((4, 4))
    inverse = sparse.bsr_array((np.linalg.inv(normal.data), normal.indices, normal.indptr)).tocsr()
    coupling = (own.T @ shared).tocsr()
    return (shared.T @ shared - coupling.T @ (inverse @ coupling)).tocoo()


def written_out(system: System) -> sparse.csr_array:
    """Return the matrix that the product only ever multiplies by."""
    parts = system._workers.call(_reduced, [()] * len(system._shares))
    entries = [
        (p.data, s.columns[p.row], s.columns[p.col]) for s, p in zip(system._shares, parts, strict=True)
    ]
    return _matrix(entries, system._prior.shape) + system._prior


class Joint(System):
    """One direct solve of the whole site: a banded Cholesky over the arrays, bordered by the air."""

    def precondition(self, problem: Problem) -> None:
        pass

    def solve(self, gradient: Floats, tolerance: float, floor: float) -> Floats:
        matrix, count = written_out(self), self._air_columns.min()
        order = reverse_cuthill_mckee(sparse.csr_matrix(matrix[:count, :count]), symmetric_mode=True)
        lower = sparse.tril(matrix[order][:, order])
        band = np.zeros(((lower.row - lower.col).max() + 1, count), order="F")
        band[lower.row - lower.col, lower.col] = lower.data
        factor = linalg.cholesky_banded(band, overwrite_ab=True, lower=True, check_finite=False)
        border = matrix[order][:, count:].toarray()
        solved = linalg.cho_solve_banded(
            (factor, True), np.column_stack([gradient[order], border]), check_finite=False
        )
        corner = matrix[count:, count:].toarray() - border.T @ solved[:, 1:]
        step = np.empty(len(gradient))
        step[count:] = np.linalg.solve(corner, gradient[count:] - border.T @ solved[:, 0])
        step[order] = solved[:, 0] - solved[:, 1:] @ step[count:]
        return -step


class Overlapping(System):
    """The stitch with a dense solve of each region and its margin, in place of each array alone."""

    def precondition(self, problem: Problem) -> None:
        super().precondition(problem)
        matrix, self._factors = written_out(self), []
        poses, clocks, _, _ = split(problem, np.arange(matrix.shape[0]))
        for number in np.unique(problem.poses["region"]):
            near = _with_margin(problem, number)
            columns = np.concatenate([poses[near], clocks[near[problem.clocks["pose"]]]], axis=None)
            self._factors.append((columns, linalg.cho_factor(matrix[columns][:, columns].toarray())))

    def approximate(self, gradient: Floats) -> Floats:
        step = self.stitch.solve(gradient)
        for columns, factor in self._factors:
            step[columns] += linalg.cho_solve(factor, gradient[columns], check_finite=False)
        return step


class Unstitched(System):
    """The product's solver without its stitch: every array, and every row of air, by itself."""

    def approximate(self, gradient: Floats) -> Floats:
        step, first = self.blocks.solve(gradient), self._air_columns.min()
        step[first:] = gradient[first:] * self.stitch.sigmas_alone()[first - len(step) :] ** 2
        return step


def _with_margin(problem: Problem, number: int) -> Mask:
    positions_m = problem.poses["position_m"]
    own = KDTree(positions_m[problem.poses["region"] == number])
    return own.query(positions_m, distance_upper_bound=MARGIN_M)[0] < np.inf


def by_similarity_fits(problem: Problem) -> Problem:
    """Solve each region with its margin alone, then lay each on those placed before it, from the middle out.

    Only the poses are joined.
    """
    numbers, region = np.unique(problem.poses["region"], return_inverse=True)
    members = np.array([_with_margin(problem, number) for number in numbers])
    touching = sparse.csr_array(members.astype(float)) @ members.T.astype(float) >= _MIN_SHARED
    positions_m = problem.poses["position_m"]
    first = region[np.linalg.norm(positions_m - positions_m.mean(axis=0), axis=1).argmin()]
    poses, placed = problem.poses.copy(), np.zeros(len(region), bool)
    for number in breadth_first_order(touching, first, return_predecessors=False):
        rows = np.flatnonzero(members[number])
        part = refine(_within(problem, members[number])).fitted
        if (shared := placed[rows]).any():
            part = transformed(
                part, align(part.poses["position_m"][shared], poses["position_m"][rows[shared]], True)
            )
        adopted = ~shared | (region[rows] == number)
        poses[rows[adopted]], placed[rows] = part.poses[adopted], True
    return replace(problem, poses=poses)


def _within(problem: Problem, inside: Mask) -> Problem:
    kept_clocks = inside[problem.clocks["pose"]]
    heard = problem.observations[kept_clocks[problem.observations["clock"]]]
    heard = heard[np.bincount(heard["sound"])[heard["sound"]] >= 4]
    sound_rows, heard["sound"] = np.unique(heard["sound"], return_inverse=True)
    heard["clock"] = (kept_clocks.cumsum() - 1)[heard["clock"]]
    clocks, sounds = problem.clocks[kept_clocks], problem.sounds[sound_rows]
    clocks["pose"] = (inside.cumsum() - 1)[clocks["pose"]]
    air_rows, sounds["air"] = np.unique(sounds["air"], return_inverse=True)
    return replace(
        problem,
        poses=problem.poses[inside],
        clocks=clocks,
        air=problem.air[air_rows],
        sounds=sounds,
        observations=heard,
    )
