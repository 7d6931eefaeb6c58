"""Gives each clock one offset for each shift, which is a stretch of a few hours, and takes them back.

Where sounds are few, a tracked clock follows the errors of the map and the air, beside its crystal. A solve
that trusts such times over days bends the map to fit them, and the tracker then follows the bend.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.solve.problem import Problem

_SHORTEST_SHIFT_S = 7200.0  # a clock's error lasts about this long, and shorter shifts only add noise
_OBSERVATIONS_PER_SHIFT = 10  # of a usual clock, so that its offsets take a tenth of what its times tell
_OFFSET_SIGMA_S = 0.05  # well above a tracked clock's error; it keeps each shift's time from floating


def in_shifts(problem: Problem) -> Problem:
    """Return the problem with more clocks after its own, which keep the first shift. None may be drifting."""
    heard, time_s = problem.observations.copy(), problem.sounds["time_s"]
    most = np.median(np.bincount(heard["clock"])) // _OBSERVATIONS_PER_SHIFT
    count = int(min(np.ptp(time_s) // _SHORTEST_SHIFT_S, most))
    if count < 2 or problem.clocks["drift_sigma"].any():
        return problem
    shift, size = time_s.argsort().argsort() * count // len(time_s), len(problem.clocks)
    key = shift[heard["sound"]] * size + heard["clock"]
    keys = np.union1d(np.arange(size), key)
    clocks, heard["clock"] = problem.clocks[keys % size], np.searchsorted(keys, key)
    clocks["offset_sigma_s"] = _OFFSET_SIGMA_S
    return replace(problem, clocks=clocks, observations=heard)


def out_of_shifts(problem: Problem, fitted: Problem) -> Problem:
    """Return a fit of `in_shifts(problem)`, row for row with `problem`. Each clock takes its mean offset."""
    if len(fitted.clocks) == len(problem.clocks):
        return fitted
    clocks, clock = problem.clocks.copy(), problem.observations["clock"]
    offset_s = fitted.clocks["offset_s"][fitted.observations["clock"]]
    total_s, count = (np.bincount(clock, weights, len(clocks)) for weights in (offset_s, None))
    clocks["offset_s"] = np.where(count > 0, total_s / np.maximum(count, 1), clocks["offset_s"])
    return replace(fitted, clocks=clocks, observations=problem.observations)
