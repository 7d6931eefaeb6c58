"""A frame's linear system: its regions' reduced systems plus the priors, solved by conjugate gradients.

A vector holds the poses (shift, turn), the clocks (offset, drift), the air (speed, wind) and the lateness.
Regions are summed in a fixed order, so the answer does not depend on where they run.
"""

from dataclasses import dataclass
from typing import TypeVar

import numpy as np
from scipy import sparse
from scipy.spatial import KDTree

from soundfix.calibrate.solve.blocks import ArrayBlocks
from soundfix.calibrate.solve.coarse_space import NUM_MODES, Stitch, patch_modes
from soundfix.calibrate.solve.measurement import AIR_SIZE, NODE, NODE_SIZE, State, Weighting
from soundfix.calibrate.solve.partition import cut
from soundfix.calibrate.solve.problem import RESIDUAL, Problem
from soundfix.calibrate.solve.region import Region
from soundfix.calibrate.workers import InProcess, Workers
from soundfix.model.arrays import Floats, Ints, Table

# Small patches save rounds, above all at a narrow neck, but the stitch's cost grows faster than their number.
_ARRAYS_PER_PATCH = (16, 28)
_FEW_PATCHES = 150
_MAX_ROUNDS = 300  # a thin strip takes about 100
_NEGLIGIBLE_COST = 1e-100

_Vector = TypeVar("_Vector", Floats, Ints)


@dataclass(frozen=True, slots=True)
class _Share:
    """Where one region's rows are in the problem, and its vector in the frame's."""

    sounds: Ints
    observations: Ints
    clocks: Ints
    air: Ints
    columns: Ints


def split(problem: Problem, vector: _Vector) -> tuple[_Vector, _Vector, _Vector, _Vector]:
    """Return views of a vector's parts: (poses, 6), (clocks, 2), (air, 3) and the lateness."""
    ends = np.cumsum([6 * len(problem.poses), 2 * len(problem.clocks), AIR_SIZE * len(problem.air)])
    poses, clocks, air, lateness = np.split(vector, ends)
    return poses.reshape(-1, 6), clocks.reshape(-1, 2), air.reshape(-1, AIR_SIZE), lateness


def count_unknowns(problem: Problem) -> int:
    return (
        6 * len(problem.poses) + 2 * len(problem.clocks) + AIR_SIZE * len(problem.air) + len(problem.lateness)
    )


class System:
    """Hosts a problem's regions with the workers. From then on the regions own the sounds."""

    def __init__(self, problem: Problem, workers: Workers | None = None) -> None:
        assert len(problem.observations), "a problem needs an observation"
        self._workers = workers or InProcess()
        self.start = problem
        self._size = count_unknowns(problem)
        self._pose = problem.clocks["pose"].astype(np.int64)
        poses, clocks, self._air_columns, self._lateness_columns = split(problem, np.arange(self._size))
        self._node_columns = np.hstack([poses[self._pose], clocks])
        dealt = [self._deal(problem, rows) for rows in _observations_by_region(problem)]
        self._shares = [share for share, _ in dealt]
        columns = np.concatenate([share.columns for share in self._shares])
        self._summing = sparse.csc_array(
            (np.ones(len(columns)), columns, np.arange(len(columns) + 1)), shape=(self._size, len(columns))
        )
        self._workers.host([region for _, region in dealt])
        self.num_rounds = 0
        self.survey(problem)

    def survey(self, problem: Problem) -> None:
        """Have the regions take in the ranges and the ground afresh."""
        self._workers.call(Region.survey, [(state,) for state in self._states(problem)])

    def linearise(self, problem: Problem, weighting: Weighting, prior: sparse.csr_array) -> Floats:
        """Return the measurements' reduced gradient here. `prior` holds the priors' weighted rows."""
        self._prior_rows, self._prior = prior, (prior.T @ prior).tocsr()
        arguments = [(state, weighting) for state in self._states(problem)]
        return self._sum(self._workers.call(Region.linearise, arguments))

    def count_misfits(self) -> Ints:
        counts: Ints = np.sum(self._workers.call(Region.count_misfits, [()] * len(self._shares)), axis=0)
        return counts

    def precondition(self, problem: Problem) -> None:
        """Prepare for `solve` from the last linearisation. It stays good while the weights change little."""
        blocks = np.zeros((len(problem.clocks), NODE_SIZE, NODE_SIZE))
        parts = self._workers.call(Region.blocks, [()] * len(self._shares))
        for share, part in zip(self._shares, parts, strict=True):
            blocks[share.clocks] += part
        self.blocks = ArrayBlocks(blocks, self._pose, *split(problem, self._prior.diagonal())[:2])
        self.stitch = self._make_stitch(problem)

    def solve(self, gradient: Floats, tolerance: float, floor: float) -> Floats:
        """Return the step that cancels a gradient, or the steps for (unknowns, lanes) of them.

        It stops once the cost left to gain is below `tolerance` of that at the start, or below `floor`.
        """
        step, left = np.zeros(gradient.shape), -gradient
        direction = self.approximate(left)
        cost = _dots(left, direction)
        goal = np.maximum(tolerance * cost, floor + _NEGLIGIBLE_COST)
        for _ in range(_MAX_ROUNDS):
            if (cost <= goal).all():
                break
            change = self.multiply(direction)
            length = (cost > goal) * cost / _dots(direction, change)
            step += length * direction
            left -= length * change
            guess = self.approximate(left)
            cost, before = _dots(left, guess), cost
            direction = guess + cost / before * direction
            self.num_rounds += 1
        return step

    def approximate(self, gradient: Floats) -> Floats:
        """Return a rough inverse of the system times a gradient."""
        return self.blocks.solve(gradient) + self.stitch.solve(gradient)

    def multiply(self, step: Floats) -> Floats:
        change: Floats = self._prior @ step
        return change + self._sum(self._workers.call(Region.multiply, self._scatter(step)))

    def draw_gradient(self, rng: np.random.Generator) -> Floats:
        """Return the gradient that a fresh draw of all the errors, the priors' too, would give."""
        arguments = [(seed,) for seed in rng.integers(2**63, size=len(self._shares))]
        measured = self._sum(self._workers.call(Region.draw_gradient, arguments))
        gradient: Floats = measured + rng.standard_normal(self._prior_rows.shape[0]) @ self._prior_rows
        return gradient

    def lower_directions(self) -> tuple[Floats, float, float]:
        """Return the sum of `Region.lower_directions`."""
        parts = self._workers.call(Region.lower_directions, [()] * len(self._shares))
        couplings, informations, gradients = zip(*parts, strict=True)
        return self._sum(list(couplings)), sum(informations), sum(gradients)

    def follow(self, step: Floats) -> None:
        """Move the sounds along with a step."""
        self._workers.call(Region.follow, self._scatter(step))

    def outcome(self) -> tuple[Table, Table]:
        """Return the problem's sounds as they now are, and its observations' residuals."""
        sounds, residuals = self.start.sounds.copy(), np.zeros(len(self.start.observations), RESIDUAL)
        parts = self._workers.call(Region.outcome, [()] * len(self._shares))
        for share, (own_sounds, own_residuals) in zip(self._shares, parts, strict=True):
            for name in ("position_m", "time_s"):
                sounds[name][share.sounds] = own_sounds[name]
            residuals[share.observations] = own_residuals
        return sounds, residuals

    def _deal(self, problem: Problem, rows: Ints) -> tuple[_Share, Region]:
        observations = problem.observations.take(rows)
        sound_rows, observations["sound"] = np.unique(observations["sound"], return_inverse=True)
        clock_rows, observations["clock"] = np.unique(observations["clock"], return_inverse=True)
        sounds = problem.sounds.take(sound_rows)
        air_rows, sounds["air"] = np.unique(sounds["air"], return_inverse=True)
        parts = self._node_columns[clock_rows], self._air_columns[air_rows], self._lateness_columns
        share = _Share(sound_rows, rows, clock_rows, air_rows, np.concatenate(parts, axis=None))
        return share, Region(sounds, observations, problem.outdoors, problem.crest_share)

    def _nodes(self, problem: Problem) -> Table:
        nodes = np.zeros(len(problem.clocks), NODE)
        for name in ("position_m", "frame_from_array", "sensing"):
            nodes[name] = problem.poses[name][self._pose]
        for name in ("pose", "reference_array_time_s", "offset_s", "drift"):
            nodes[name] = problem.clocks[name]
        return nodes

    def _states(self, problem: Problem) -> list[State]:
        nodes = self._nodes(problem)
        return [State(nodes.take(s.clocks), problem.air.take(s.air), problem.lateness) for s in self._shares]

    def _scatter(self, vector: Floats) -> list[tuple[Floats]]:
        return [(vector.take(share.columns, axis=0),) for share in self._shares]

    def _sum(self, parts: list[Floats]) -> Floats:
        total: Floats = self._summing @ np.concatenate(parts)
        return total

    def _make_stitch(self, problem: Problem) -> Stitch:
        size = np.clip(len(problem.poses) // _FEW_PATCHES, *_ARRAYS_PER_PATCH)
        patch = cut(problem.poses["position_m"], size)[self._pose]
        modes = patch_modes(self._nodes(problem), patch)
        mode_columns = np.arange(NUM_MODES * (patch.max() + 1)).reshape(-1, NUM_MODES)
        first_air = 6 * len(problem.poses) + 2 * len(problem.clocks)
        to_mode = mode_columns.size - first_air
        basis = self._basis(modes, mode_columns[patch], first_air, to_mode)

        own = [np.unique(patch[share.clocks], return_inverse=True) for share in self._shares]
        arguments = [(number, modes[s.clocks]) for s, (_, number) in zip(self._shares, own, strict=True)]
        parts = self._workers.call(Region.reduce_to_modes, arguments)
        entries = []
        for share, (patches, _), part in zip(self._shares, own, parts, strict=True):
            shared = share.columns[NODE_SIZE * len(share.clocks) :] + to_mode
            columns = np.concatenate([mode_columns[patches].ravel(), shared])
            entries.append((part.data, columns[part.row], columns[part.col]))
        values, rows, columns = map(np.concatenate, zip(*entries, strict=True))
        measured = sparse.csr_array((values, (rows, columns)), shape=(basis.shape[1],) * 2)
        return Stitch(basis, measured + sparse.tril(basis.T @ self._prior @ basis))

    def _basis(self, modes: Floats, mode_columns: Ints, first_air: int, to_mode: int) -> sparse.csr_array:
        """Return the matrix from modes to unknowns. A pose with several clocks is counted once."""
        counted = modes != 0
        repeats = np.ones(len(modes), bool)
        repeats[np.unique(self._pose, return_index=True)[1]] = False
        counted[repeats, :6] = False
        node, part, mode = np.nonzero(counted)
        shared = np.arange(first_air, self._size)
        values = np.concatenate([modes[counted], np.ones(len(shared))])
        rows = np.concatenate([self._node_columns[node, part], shared])
        columns = np.concatenate([mode_columns[node, mode], shared + to_mode])
        return sparse.csr_array((values, (rows, columns)), shape=(self._size, self._size + to_mode))


def _dots(one: Floats, other: Floats) -> Floats:
    """By lane, and never zero, since a lane may have nothing to solve."""
    return np.asarray(np.einsum("i...,i...->...", one, other) + _NEGLIGIBLE_COST)


def _observations_by_region(problem: Problem) -> list[Ints]:
    """Return each region's rows in order of sound. A sound belongs with the array nearest to it."""
    nearest = KDTree(problem.poses["position_m"]).query(problem.sounds["position_m"])[1]
    sound = problem.observations["sound"]
    region = problem.poses["region"][nearest][sound].astype(np.int64)
    order = np.argsort(region * len(problem.sounds) + sound, kind="stable")
    return np.split(order, np.flatnonzero(np.diff(region[order])) + 1)
