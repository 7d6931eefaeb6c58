"""The method: geometry from directions, then scale and clocks from times, then everything together.

Each step is a pure function, and returns its input row for row with other values.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.solve.descent import descend
from soundfix.calibrate.solve.gauge import pin_space, pin_time, size_ratio, speed_ratio
from soundfix.calibrate.solve.measurement import Weighting
from soundfix.calibrate.solve.problem import AIR, Problem, Solution, Steps, blank
from soundfix.calibrate.solve.relief import COST_ITERATIONS, is_blind, right_way_up, with_relief
from soundfix.calibrate.solve.system import System
from soundfix.calibrate.workers import Workers

# Steps stop once they move the unknowns by less than this many sigmas. The first two only start the third.
_ROUGHLY = 0.3
_FINELY = 0.05
# Shares of a sound's reach. Directions alone place a sound far worse than times do.
_DIRECTIONS_NEAR_SHARE = 0.4
_JOINT_NEAR_SHARE = 0.1


def calibrate(problem: Problem, workers: Workers | None = None) -> Steps:
    """Run all three steps from a rough start."""
    directions = fit_directions(problem, workers)
    timing = fit_timing(directions.fitted, workers)
    return Steps(directions, timing, refine(timing.fitted, workers))


def fit_directions(problem: Problem, workers: Workers | None = None) -> Solution:
    """Step 1: positions and orientations by von Mises-Fisher likelihood, at the scale of the start.

    It reads no time and no clock. A direction's concentration is 2 / (azimuth sigma² + elevation sigma²).
    """
    heard = problem.observations.copy()
    sigma_rad = np.hypot(heard["azimuth_sigma_rad"], heard["elevation_sigma_rad"]) / np.sqrt(2)
    heard["azimuth_sigma_rad"] = heard["elevation_sigma_rad"] = sigma_rad
    heard["time_sigma_s"] = np.inf
    air = problem.air.copy()
    air["wind_sigma_mps"] = 0.0  # with no times, a wind looks like a shift of all the sounds
    weighting = Weighting(1.0, np.inf, problem.direction_dof, problem.time_dof, _DIRECTIONS_NEAR_SHARE, True)
    solution = descend(System(replace(problem, air=air, observations=heard), workers), weighting, _ROUGHLY)
    fitted = replace(problem, poses=solution.fitted.poses, sounds=solution.fitted.sounds)
    fitted = pin_space(problem, fitted, size_ratio(problem, fitted))
    return replace(solution, fitted=replace(fitted, air=problem.air))


def fit_timing(problem: Problem, workers: Workers | None = None) -> Solution:
    """Step 2: the scale and the clock offsets, by reweighted least squares with the shape held.

    Each sound's own time is eliminated, which leaves the differences between its arrivals. The scale is
    found as the speed of sound in the frame's metres.
    """
    heard, sounds, clocks = problem.observations.copy(), problem.sounds.copy(), problem.clocks.copy()
    heard["azimuth_sigma_rad"] = heard["elevation_sigma_rad"] = np.inf
    air = blank(AIR, 1)
    air["speed_mps"] = problem.air["speed_mps"][sounds["air"]].mean()
    air["wind_mps"] = problem.air["wind_mps"][sounds["air"]].mean(axis=0)
    air["speed_sigma_mps"], air["wind_sigma_mps"] = air["speed_mps"] / 2, 0.0
    sounds["air"], clocks["drift_sigma"] = 0, 0.0
    # No report holds the poses in this step, so ties alone would move them.
    poses = problem.poses.copy()
    poses["tie_sigma_m"] = np.inf
    start = replace(
        problem, poses=poses, clocks=clocks, air=air, sounds=sounds, observations=heard, outdoors=False
    )
    weighting = Weighting(np.inf, 1.0, problem.direction_dof, problem.time_dof, 0.0, False)
    solution = descend(System(start, workers), weighting, _ROUGHLY)

    clocks, sounds = problem.clocks.copy(), problem.sounds.copy()
    clocks["offset_s"], sounds["time_s"] = (
        solution.fitted.clocks["offset_s"],
        solution.fitted.sounds["time_s"],
    )
    fitted = pin_time(problem, replace(problem, clocks=clocks, sounds=sounds))
    fitted = pin_space(problem, fitted, speed_ratio(start, solution.fitted))
    return replace(solution, fitted=replace(fitted, air=problem.air))


def refine(problem: Problem, workers: Workers | None = None) -> Solution:
    """Step 3: all unknowns together, from directions and times, under Student-t laws.

    A frame of flat arrays is also solved from a fresh guess at its relief, and the better fit is kept.
    """
    solution = refine_system(System(problem, workers))
    if not is_blind(problem):
        return solution
    guess = with_relief(solution.fitted)
    rival = refine_system(System(right_way_up(guess, problem), workers))
    best = min(solution, rival, key=_misfit)
    count = solution.num_iterations + COST_ITERATIONS + rival.num_iterations
    return replace(best, fitted=right_way_up(best.fitted, problem), num_iterations=count)


def _misfit(solution: Solution) -> float:
    """Return the Student-t cost of the times and the azimuths, up to a factor."""
    heard, residuals = solution.fitted.observations, solution.residuals
    sigmas = [
        residuals["time_s"] / heard["time_sigma_s"],
        residuals["azimuth_rad"] / heard["azimuth_sigma_rad"],
    ]
    return float(np.nansum(np.log1p(np.square(sigmas, dtype=np.float64) / solution.fitted.time_dof)))


def refine_system(system: System) -> Solution:
    """`refine`, with the linear solver given."""
    problem = system.start
    solution = descend(system, joint_weighting(problem), _FINELY)
    fitted = pin_space(problem, solution.fitted, speed_ratio(problem, solution.fitted))
    return replace(solution, fitted=pin_time(problem, fitted))


def joint_weighting(problem: Problem) -> Weighting:
    return Weighting(1.0, 1.0, problem.direction_dof, problem.time_dof, _JOINT_NEAR_SHARE, True)
