"""Robust Gauss-Newton over all regions: reweight, solve, step, until a step gains nothing worth having.

While the fit is far worse than the stated noise, the sigmas are spread to match it. Otherwise a rough start
would make nearly every observation an outlier, and the fit would lock on to the few that happen to agree.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.solve.measurement import Weighting
from soundfix.calibrate.solve.priors import priors
from soundfix.calibrate.solve.problem import Problem, Solution
from soundfix.calibrate.solve.region import BINS_PER_OCTAVE, shortened
from soundfix.calibrate.solve.system import System, count_unknowns, split
from soundfix.model.arrays import Floats, Ints

_MAX_ITERATIONS = 40  # a rough start takes about 13, and a published map about 5
_LINEAR_TOLERANCE = 1e-3  # of the cost that a step could gain; reweighting changes more than that
# The last step is solved to this share of one settled unknown's cost, because the preconditioner
# underrates a hinge between two parts of a site a thousandfold.
_LAST_COST = 0.1
_STALE_ROUNDS = 30  # about what a new preconditioner costs
_MAX_TURN_RAD = 0.5  # beyond it a linear step is no guide to a turn
_NUM_NEIGHBOURS = 8  # their median step is what an array is carried by
# Near the answer, steps fall short by about this factor: the loss is flatter than its weights say.
_STRIDE = 1.25


def descend(system: System, weighting: Weighting, settled_sigmas: float) -> Solution:
    """Fit until the unknowns' root mean square step is below `settled_sigmas`. The gauge is free."""
    start = now = system.start
    neighbours = _neighbours(start.poses["position_m"])
    enough = settled_sigmas**2 * count_unknowns(start)
    stale, converged, iteration = True, False, 0
    while not converged and iteration < _MAX_ITERATIONS:
        prior, pull = priors(start, now)
        gradient = system.linearise(now, weighting, prior)
        if iteration == 0 or any(1 < spread < np.inf for spread in weighting[:2]):
            fitting = fitting_spread(weighting, system.count_misfits())
            if (fitting := _narrowed(weighting, fitting) if iteration else fitting) != weighting:
                weighting, stale = fitting, True
                if iteration:
                    system.survey(now)
                gradient = system.linearise(now, weighting, prior)
        if stale:
            system.precondition(now)
        gradient += pull
        rounds = system.num_rounds
        step = system.solve(gradient, _LINEAR_TOLERANCE, enough * _LINEAR_TOLERANCE)
        stale = system.num_rounds - rounds > _STALE_ROUNDS
        if -gradient @ step < enough:
            step += system.solve(gradient + system.multiply(step), 0.0, _LAST_COST * settled_sigmas**2)
        gain = -float(gradient @ step)
        converged = gain < enough
        step *= _STRIDE if gain < len(step) else 1.0
        _restrain(split(now, step)[0], *neighbours)
        system.follow(step)
        now, iteration = advanced(now, step), iteration + 1
    system.linearise(now, weighting, prior)
    sounds, residuals = system.outcome()
    return Solution(replace(now, sounds=sounds), residuals, converged, iteration, system.num_rounds)


def fitting_spread(weighting: Weighting, counts: Ints) -> Weighting:
    """Return the weighting whose sigmas are no less than the median residuals."""
    below = counts.cumsum(axis=1)
    direction, time = 2.0 ** ((below < below[:, -1:] / 2).sum(axis=1) / BINS_PER_OCTAVE)
    return weighting._replace(
        direction_spread=float(direction) if weighting.direction_spread < np.inf else np.inf,
        time_spread=float(time) if weighting.time_spread < np.inf else np.inf,
    )


def _narrowed(weighting: Weighting, measured: Weighting) -> Weighting:
    """Spreads only fall, so that they cannot swing between two values."""
    return weighting._replace(
        direction_spread=min(weighting.direction_spread, measured.direction_spread),
        time_spread=min(weighting.time_spread, measured.time_spread),
    )


def _neighbours(positions_m: Floats) -> tuple[Floats, Ints]:
    """Return each array's mean distance to its nearest few, and which they are, itself among them."""
    distance_m, nearest = KDTree(positions_m).query(
        positions_m, range(1, min(_NUM_NEIGHBOURS, len(positions_m)) + 1)
    )
    return distance_m.mean(axis=1), nearest


def _restrain(poses: Floats, spacing_m: Floats, nearest: Ints) -> None:
    """Stop an array that few sounds hold from leaping out of its neighbourhood on one linearisation."""
    carried_m = np.median(poses[nearest, :3], axis=1)
    poses[:, :3] = carried_m + shortened(
        poses[:, :3] - carried_m, np.where(spacing_m > 0, spacing_m / 2, np.inf)
    )
    poses[:, 3:] = shortened(poses[:, 3:], _MAX_TURN_RAD)


def advanced(now: Problem, step: Floats) -> Problem:
    """Return the problem after a step of its shared unknowns."""
    by_pose, by_clock, by_air, lateness = split(now, step)
    poses, clocks, air = now.poses.copy(), now.clocks.copy(), now.air.copy()
    poses["position_m"] += by_pose[:, :3]
    poses["frame_from_array"] = Rotation.from_rotvec(by_pose[:, 3:]).as_matrix() @ poses["frame_from_array"]
    clocks["offset_s"] += by_clock[:, 0]
    clocks["drift"] += by_clock[:, 1]
    air["speed_mps"] += by_air[:, 0]
    air["wind_mps"] += by_air[:, 1:]
    return replace(now, poses=poses, clocks=clocks, air=air, lateness=now.lateness + lateness)
