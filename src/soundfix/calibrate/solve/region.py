"""One region's share of a solve. It owns its sounds, and sees every array that heard them.

Each sound is in exactly one region, so the regions' reduced systems sum to the joint one. A region lives
with a worker for the length of a solve, and only vectors over its own nodes travel.
"""

import numpy as np
from scipy import sparse

from soundfix.calibrate.solve.coarse_space import NUM_MODES, reduce_to_modes
from soundfix.calibrate.solve.elimination import check_indexes, diagonal_blocks, eliminate, invert_sounds
from soundfix.calibrate.solve.measurement import (
    AIR_SIZE,
    NODE_SIZE,
    OFFSET,
    Rows,
    State,
    Weighting,
    measure_directions,
    measure_heights,
    measure_times,
)
from soundfix.calibrate.solve.problem import RESIDUAL
from soundfix.calibrate.solve.surroundings import survey
from soundfix.model.arrays import Floats, Ints, Table

BINS_PER_OCTAVE = 4
NUM_BINS = 80
"""Residuals are counted in bins that start at one sigma, so that regions can pool their medians."""
# A sound moves at most this share of its reach at a time, because its rows bend over that distance.
_MAX_SOUND_STEP = 0.3

# Sounds in one square of this side reach an array by the same path, and this share of their errors'
# variance is the path's own. It repeats, so a thousand sounds from a camp are worth little more than one.
_PATH_CELL_M = 200.0
_REPEATING_SHARE = 0.5


class Region:
    """`observations` are in order of sound, and name the region's own sounds, and its nodes as `clock`."""

    def __init__(self, sounds: Table, observations: Table, outdoors: bool, crest_share: float) -> None:
        self._sounds, self._observations, self._outdoors = sounds, observations, outdoors
        self._crest_share, self._last_step_m = crest_share, np.zeros((len(sounds), 3))

    def survey(self, state: State) -> None:
        """Take in the surroundings of the sounds. It must come before the other calls."""
        heard, num_sounds = self._observations, len(self._sounds)
        starts = np.searchsorted(heard["sound"], np.arange(num_sounds + 1))
        self._evidence, self._lowering_rad = survey(
            self._sounds, starts, heard, state.nodes, self._outdoors, self._crest_share
        )
        check_indexes(self._evidence, len(state.nodes), len(state.air))
        self._first_air = NODE_SIZE * len(state.nodes)
        self._still = np.zeros(self._first_air + AIR_SIZE * len(state.air) + len(state.lateness))
        self._pose, self._path = state.nodes["pose"][self._evidence.node], np.zeros(0, np.int64)
        self._covariance = np.empty((num_sounds, 4, 4))
        self._rows = Rows(
            by_node=np.zeros((len(heard), 3, NODE_SIZE), np.float32),
            by_air=np.zeros((len(heard), AIR_SIZE + len(state.lateness)), np.float32),
            by_wind=np.zeros((len(heard), 2, 2), np.float32),
            error=np.zeros((len(heard), 3)),
            residual=np.zeros((len(heard), 3)),
            ground_weight=np.zeros(num_sounds),
            ground_error=np.zeros(num_sounds),
        )

    def linearise(self, state: State, weighting: Weighting) -> Floats:
        """Measure the rows at this state, and return the reduced gradient."""
        evidence, rows = self._evidence, self._rows
        if weighting.direction_spread < np.inf:
            measure_directions(evidence, state, weighting, rows)
        if weighting.time_spread < np.inf:
            measure_times(evidence, state, weighting, rows)
        if weighting.direction_spread < np.inf and weighting.time_spread < np.inf:
            measure_heights(evidence, state, rows)
        invert_sounds(evidence.starts, rows, self._covariance)
        return self._eliminate(rows, self._still, errors=True)[0]

    def count_misfits(self) -> Ints:
        """Return (2, NUM_BINS): the azimuth and the time residuals, counted by size."""
        counts = np.zeros((2, NUM_BINS), np.int64)
        for count, row, name in ((counts[0], 0, "azimuth_sigma_rad"), (counts[1], 2, "time_sigma_s")):
            sigma = self._observations[name]
            size = (np.abs(self._rows.residual[:, row]) / sigma)[sigma < np.inf].astype(np.float32)
            bins = np.minimum(BINS_PER_OCTAVE * np.log2(np.maximum(size, 1)), NUM_BINS - 1)
            count += np.bincount(bins.astype(np.int64), minlength=NUM_BINS)
        return counts

    def multiply(self, step: Floats) -> Floats:
        """Return the reduced matrix times a step."""
        return self._eliminate(self._rows, step, errors=False)[0]

    def blocks(self) -> Floats:
        """Return the reduced matrix between each node and itself."""
        blocks = np.zeros((self._first_air // NODE_SIZE, NODE_SIZE, NODE_SIZE))
        diagonal_blocks(self._evidence, self._rows, self._covariance, blocks)
        return blocks + np.tril(blocks, -1).mT

    def reduce_to_modes(self, patch: Ints, modes: Floats) -> sparse.coo_array:
        """Return the lower triangle of this region's part of the stitch."""
        if patch.min() < 0 or not len(patch) == len(modes) == self._first_air // NODE_SIZE:
            raise IndexError("the patches do not have one row for each of the region's nodes")
        size = NUM_MODES * (patch.max() + 1) + len(self._still) - self._first_air
        half = reduce_to_modes(self._evidence, self._rows, self._covariance, patch, modes, size)
        return sparse.coo_array(np.tril(half) + np.triu(half, 1).T)

    def draw_gradient(self, seed: int) -> Floats:
        """Return the reduced gradient of random errors, some of which repeat along each path."""
        rng = np.random.default_rng(seed)
        if not len(self._path):
            cells = self._sounds["position_m"][:, :2] // _PATH_CELL_M
            cell = np.unique(cells @ [1, 1j], return_inverse=True)[1][self._observations["sound"]]
            self._path = np.unique(self._pose * len(self._sounds) + cell, return_inverse=True)[1]
        error = np.sqrt(1 - _REPEATING_SHARE) * rng.standard_normal((len(self._path), 3))
        error += np.sqrt(_REPEATING_SHARE) * rng.standard_normal((self._path.max() + 1, 3))[self._path]
        rows = self._rows._replace(error=error, ground_error=rng.standard_normal(len(self._sounds)))
        return self._eliminate(rows, self._still, errors=True)[0]

    def lower_directions(self) -> tuple[Floats, float, float]:
        """Treat the share by which directions are lowered from their crests as one more unknown.

        Return the reduced matrix between it and the others, and then its own entry and its gradient.
        """
        if self._lowering_rad is None:
            return self._still, 0.0, 0.0
        by_node = self._rows.by_node
        slope = np.matvec(by_node[:, :, 3:6], self._lowering_rad)
        by_sound = np.add.reduceat(np.vecmat(slope, by_node[:, :, :3]), self._evidence.starts[:-1])
        absorbed = float(np.vdot(by_sound, np.matvec(self._covariance[:, :3, :3], by_sound)))
        rows = self._rows._replace(error=slope, ground_error=np.zeros(len(self._sounds)))
        coupling = self._eliminate(rows, self._still, errors=True)[0]
        return coupling, float(np.vdot(slope, slope)) - absorbed, float(np.vdot(slope, self._rows.error))

    def follow(self, step: Floats) -> None:
        """Move the sounds to where they fit best once the shared unknowns have taken this step."""
        answer = self._eliminate(self._rows, step, errors=True)[1]
        starts, node = self._evidence.starts, self._evidence.node
        shift_m = step[: self._first_air].reshape(-1, NODE_SIZE)[node, :3]
        carried_m = np.add.reduceat(shift_m, starts[:-1]) / np.diff(starts)[:, None]
        own_m = shortened(answer[:, :3] - carried_m, _MAX_SOUND_STEP * self._evidence.reach_m)
        # Beside an array the rows bend sharply, and full steps would swing a sound to and fro for ever.
        own_m[np.vecdot(own_m, self._last_step_m) < 0] /= 2
        self._sounds["position_m"] += carried_m + own_m
        self._last_step_m = own_m
        self._sounds["time_s"] -= answer[:, 3]

    def outcome(self) -> tuple[Table, Table]:
        """Return the sounds, and the residuals as last measured."""
        rows, heard = self._rows, self._observations
        residuals = np.zeros(len(heard), RESIDUAL)
        aimed, timed = heard["azimuth_sigma_rad"] < np.inf, heard["time_sigma_s"] < np.inf
        for row, name, present in (
            (0, "azimuth_rad", aimed),
            (1, "elevation_rad", aimed),
            (2, "time_s", timed),
        ):
            residuals[name] = np.where(present, rows.residual[:, row], np.nan)
        by_sound = rows.by_node[:, :, [0, 1, 2, OFFSET]].astype(np.float64)
        residuals["leverage"] = np.einsum(
            "ika,ika->ik", by_sound @ self._covariance[heard["sound"]], by_sound
        )
        return self._sounds, residuals

    def _eliminate(self, rows: Rows, step: Floats, errors: bool) -> tuple[Floats, Floats]:
        if len(step) != len(self._still):
            raise IndexError("a step does not have one row for each of the region's unknowns")
        return eliminate(self._evidence, self._first_air, rows, self._covariance, step, errors)


def shortened(vectors: Floats, limit: Floats | float) -> Floats:
    """Return the vectors, with none longer than its limit."""
    length = np.linalg.norm(vectors, axis=1)
    scaled: Floats = (
        vectors * np.divide(limit, length, out=np.ones(len(length)), where=length > limit)[:, None]
    )
    return scaled
