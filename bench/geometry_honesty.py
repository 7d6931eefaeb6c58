"""Checks the calibration's stated uncertainty: `python -m bench.geometry_honesty [--exact] WORLD ...`.

For each world it prints the arrays' errors, and the share of them outside their 95% ellipses, without ties
and with them. The speed of sound is given exactly, so no margin for it hides the solver's own errors.
`--exact` also compares the sampled uncertainty with that from the dense inverse.
"""

import argparse
from pathlib import Path

import numpy as np
import pyproj
from scipy import linalg

from bench.alternatives.stitchers import written_out
from bench.geometry_problem import align, errors, spoiled, true_problem
from soundfix.calibrate.georeference.georeference import georeference
from soundfix.calibrate.solve.problem import Problem, Uncertainty
from soundfix.calibrate.solve.stages import calibrate
from soundfix.calibrate.solve.system import System
from soundfix.calibrate.solve.uncertainty import (
    NUM_SAMPLES,
    TOLERANCE,
    assess,
    settle,
    smoother,
    summarise,
)
from soundfix.model.arrays import Floats
from soundfix.model.earth import projection
from soundfix.model.location import SIGMAS_95
from soundfix.simulator.truth import World, load_world

THERMOMETER_SCALE_SIGMA = 1.5e-3  # what the ties are told of the scale, as on a site with thermometers


def judge(error_m: Floats, covariance_m2: Floats) -> str:
    distance = np.vecdot(error_m, np.linalg.solve(covariance_m2, error_m[:, :, None])[:, :, 0])
    major_m = SIGMAS_95 * np.sqrt(np.linalg.eigvalsh(covariance_m2)[:, 1])
    return f"misses {np.mean(distance > SIGMAS_95**2):5.1%}, semi-major {np.median(major_m):4.1f} m"


def own_covariance_m2(found: Uncertainty) -> Floats:
    even_m2 = found.hidden_bow_m2 + found.position_sigma_m**2
    return found.bending_covariance_m2 + even_m2[:, None, None] * np.eye(2)


def whole_covariance_m2(found: Uncertainty, positions_m: Floats) -> Floats:
    """At a known speed of sound, and without ties."""
    arm_m = positions_m[:, :2] - positions_m[:, :2].mean(axis=0)
    variance = found.scale_sigma**2 + found.hidden_scale_sigma**2
    return own_covariance_m2(found) + variance * arm_m[:, :, None] * arm_m[:, None]


def untied(fitted: Problem, truth: Problem, found: Uncertainty) -> str:
    judged, ours_m = errors(fitted, truth).judged, fitted.poses["position_m"]
    true_m = truth.poses["position_m"][judged]
    error_m = (ours_m[judged] - align(true_m, ours_m[judged]).apply(true_m))[:, :2]
    covariance_m2 = whole_covariance_m2(found, ours_m)
    local_m = error_m - smoother(true_m, np.ones(len(judged))) @ error_m
    local = np.sqrt(np.mean((local_m / found.position_sigma_m[judged, None]) ** 2))
    return f"{judge(error_m, covariance_m2[judged])}, local error {local:.2f} sigmas"


def tied(world: World, fitted: Problem, truth: Problem, found: Uncertainty) -> str:
    ours_m, covariance_m2 = fitted.poses["position_m"], own_covariance_m2(found)
    rows = np.searchsorted(
        world.placements["array"], [world.roster.arrays.index[t.array] for t in world.ties]
    )
    scale_sigma = float(np.hypot(found.scale_sigma, THERMOMETER_SCALE_SIGMA))
    fit = georeference(ours_m[rows], world.ties, scale_sigma, covariance_m2[rows])
    if fit is None:
        return "declined"
    origin, judged = world.header.origin, errors(fitted, truth).judged
    truth_plane = pyproj.Proj(proj="aeqd", lat_0=origin.lat, lon_0=origin.lon, ellps="WGS84")
    lon_lat = truth_plane(*truth.poses["position_m"][:, :2].T, inverse=True)
    error_m = fit.apply(ours_m)[:, :2] - np.column_stack(projection(fit.origin_lat_lon)(*lon_lat))
    turn = fit.rotation[:2, :2]
    covariance_m2 = turn @ covariance_m2 @ turn.T + fit.covariance_m2(ours_m)
    return f"{judge(error_m[judged], covariance_m2[judged])}, {len(fit.rejected)} set aside"


def against_exact(fitted: Problem) -> str:
    """Both sides take the errors as independent, which is what an inverse assumes."""
    system = System(fitted)
    settle(system)
    factor = linalg.cholesky(written_out(system).toarray(), lower=True)
    root = linalg.solve_triangular(factor, np.eye(len(factor)), lower=True).T
    exact = summarise(system, root * np.sqrt(len(root)))
    draws = factor @ np.random.default_rng(0).standard_normal((len(factor), NUM_SAMPLES))
    sampled = summarise(system, np.column_stack([system.solve(draw, TOLERANCE, 0.0) for draw in draws.T]))
    shipped, lines = assess(fitted), []
    for name, sigma in (
        ("position", lambda u: u.position_sigma_m),
        ("heading", lambda u: u.heading_sigma_rad),
        ("bending", lambda u: np.sqrt(np.trace(u.bending_covariance_m2, axis1=1, axis2=2))),
    ):
        ratios = (
            np.quantile(sigma(u) / sigma(exact), [0.05, 0.5, 0.95]).round(2) for u in (sampled, shipped)
        )
        lines.append("    {} over exact (5%, 50%, 95%): {}; with repeating errors {}".format(name, *ratios))
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("worlds", nargs="+", type=Path)
    parser.add_argument("--sounds-per-array", type=float, default=6.25)
    parser.add_argument("--exact", action="store_true")
    arguments = parser.parse_args()
    for folder in arguments.worlds:
        world = load_world(folder)
        truth = true_problem(world, round(arguments.sounds_per_array * len(world.placements)))
        fitted = calibrate(spoiled(truth)).joint.fitted
        found = assess(fitted)
        print(f"{folder.name}: {errors(fitted, truth)}")
        print(
            f"    untied: {untied(fitted, truth, found)}; tied: {tied(world, fitted, truth, found)}",
            flush=True,
        )
        if arguments.exact:
            print(against_exact(fitted))


if __name__ == "__main__":
    main()
