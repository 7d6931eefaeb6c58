"""Solves each array by itself, with all others held: the fine half of the preconditioner.

An array's block is its pose with all its clocks. Clocks meet only through the pose, so they go first.
"""

import numpy as np
from scipy import sparse

from soundfix.model.arrays import Floats, Ints


class ArrayBlocks:
    """The covariances are those of each array given the others."""

    def __init__(self, blocks: Floats, pose: Ints, pose_prior: Floats, clock_prior: Floats) -> None:
        """`blocks` (clocks, 8, 8) are by node; the priors (poses, 6) and (clocks, 2) add to the diagonal."""
        self._pose = pose
        self._clock_alone = _inverse(blocks[:, 6:, 6:] + clock_prior[:, :, None] * np.eye(2))
        self._clock_by_pose = self._clock_alone @ blocks[:, 6:, :6]
        information = pose_prior[:, :, None] * np.eye(6)
        np.add.at(information, pose, blocks[:, :6, :6] - blocks[:, :6, 6:] @ self._clock_by_pose)
        self.pose_covariance = _inverse(information)
        self._poses = _block_rows(self.pose_covariance, np.arange(len(information)), len(information))
        self._clocks = _block_rows(self._clock_alone, np.arange(len(pose)), len(pose))
        self._passed_on = _block_rows(self._clock_by_pose, pose, len(information)).T

    def clock_covariance(self) -> Floats:
        passed_on = self._clock_by_pose @ self.pose_covariance[self._pose] @ self._clock_by_pose.mT
        covariance: Floats = self._clock_alone + passed_on
        return covariance

    def solve(self, gradient: Floats) -> Floats:
        """Vectors hold the poses, then the clocks. The answer is zero in any further unknowns."""
        lanes, first_clock = gradient.reshape(len(gradient), -1), 6 * len(self.pose_covariance)
        stop, step = first_clock + 2 * len(self._pose), np.zeros_like(lanes)
        by_clock = lanes[first_clock:stop]
        poses = self._poses @ (lanes[:first_clock] - self._passed_on @ by_clock)
        step[:first_clock], step[first_clock:stop] = (
            poses,
            self._clocks @ by_clock - self._passed_on.T @ poses,
        )
        return step.reshape(gradient.shape)


def _inverse(matrices: Floats) -> Floats:
    inverse = np.linalg.inv(matrices).astype(np.float64)
    return (inverse + inverse.mT) / 2


def _block_rows(blocks: Floats, columns: Ints, num_columns: int) -> sparse.csr_array:
    """Return the matrix that has one block in each row of blocks."""
    shape = len(blocks) * blocks.shape[1], num_columns * blocks.shape[2]
    return sparse.bsr_array((blocks, columns, np.arange(len(blocks) + 1)), shape=shape).tocsr()
