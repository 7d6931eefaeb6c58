"""A first guess at the heights and tilts of a frame of flat arrays, which no descent finds from level.

Turning the ground over, with every array's lean, changes none of their reports. So a level map is a saddle,
and a descent from near it turns some hills up and others down, and stays so. But to second order a report
depends only on products of two slopes. With `rise` the sound's, and `ahead` and `aside` the array's own:

    azimuth     = bearing + heading - aside * (rise + ahead / 2)
    |elevation| = |rise + ahead|

Each height and lean is therefore given several components, and the products become scalar products, as in
Burer and Monteiro's relaxation. A hill can then turn over by degrees. All but one are then squeezed out.
"""

from dataclasses import replace

import numpy as np
from scipy import sparse
from scipy.spatial.transform import Rotation

from soundfix.calibrate.solve.gauge import is_anchored
from soundfix.calibrate.solve.problem import Problem
from soundfix.model.arrays import Floats
from soundfix.model.ground import plane_matrix
from soundfix.model.measurement import MIN_RANGE_M, Sensing

_TELLING_SHARE = 0.1  # of the arrays; so many full ones give the heights of the rest
# With fewer poses, or fewer observations for each, noise passes for hills.
_LEAST_POSES = 12
_LEAST_OBSERVATIONS = 10
# Each stage has these factors on the priors of the components, weakest component first, and so many steps.
_STAGES = ((10, 10, 10), (10, 10, 3), (30, 30, 1), (300, 300, 1))
_STEPS = 80
COST_ITERATIONS = 25
"""A guess takes as long as this many iterations of a solve."""
_FIRST_SLOPE = 0.05  # of the random start
# Sigmas: of the ground's slope, of what a plane leaves of that, and of an array's lean from the mean top.
_SLOPE = 0.3
_ROUGHNESS = 0.15
_LEAN_RAD = 0.25
_SHARED_LEAN = 0.95  # the share of the mean lean that is free, since a level map may lie on a hillside
_NEAR_M = 200.0  # nearer than this, a direction swings with the errors of the map
# These are the errors of the model itself.
_AZIMUTH_SIGMA_RAD = 0.02
_ELEVATION_SIGMA_RAD = 0.1
_ROUNDED_RAD = 0.03  # smooths the corner of an elevation's size
_STEEPEST_COSINE = 0.7  # a steeper direction is no small angle
_DOF = 4.0
_HEADING_UNIT_RAD = 0.3  # makes a heading about as stiff as a lean
_COLDER_SIGMAS = 2.0  # thermometers turn the ground over if they are this sure that its heights are warmer


def is_blind(problem: Problem) -> bool:
    """Whether the frame's arrays are nearly all flat, and there is enough to guess its relief from."""
    poses = problem.poses
    enough = len(poses) >= _LEAST_POSES and len(problem.observations) >= _LEAST_OBSERVATIONS * len(poses)
    flat = (poses["sensing"] == Sensing.FULL).mean() <= _TELLING_SHARE
    return bool(flat and enough and problem.outdoors and not is_anchored(problem))


def with_relief(problem: Problem) -> Problem:
    """Return the problem with its heights and orientations guessed afresh, either way up."""
    from scipy.optimize import minimize  # slow to import, and most sites never need it

    model, count = _Lifted(problem), len(problem.poses)
    heading = np.zeros(count)
    lifted = np.random.default_rng(0).normal(0, _FIRST_SLOPE, (3 * count, len(_STAGES[0])))
    for factors in _STAGES:
        slopes = model.slopes @ lifted
        start = np.append(heading, lifted @ np.linalg.eigh(slopes.T @ slopes)[1])
        found = minimize(
            model.cost, start, np.array(factors), "L-BFGS-B", True, options={"maxiter": _STEPS}
        ).x
        heading, lifted = found[:count], found[count:].reshape(lifted.shape)
    height, east, north = lifted[:, -1].reshape(3, count)
    poses, sounds, still = problem.poses.copy(), problem.sounds.copy(), np.zeros(count)
    poses["position_m"][:, 2] = model.spacing_m * height
    sounds["position_m"][:, 2] = model.ground @ poses["position_m"][:, 2]
    lean = Rotation.from_rotvec(np.column_stack([-north, east, still]))
    turn = Rotation.from_rotvec(np.column_stack([still, still, -_HEADING_UNIT_RAD * heading]))
    poses["frame_from_array"] = (lean * turn).as_matrix() @ model.level_from_array
    return replace(problem, poses=poses, sounds=sounds)


def right_way_up(problem: Problem, before: Problem) -> Problem:
    """Turn the ground over if its heights are clearly the warmer, or else if they were hollows `before`."""
    z_m, warmth_c = problem.poses["position_m"][:, 2], problem.poses["temperature_c"]
    upright = np.cov(z_m, before.poses["position_m"][:, 2])[0, 1]
    read = ~np.isnan(warmth_c)
    if read.sum() > 2 and z_m[read].std() * warmth_c[read].std() > 0:
        colder = -np.corrcoef(z_m[read], warmth_c[read])[0, 1] * np.sqrt(read.sum())
        upright = colder if abs(colder) > _COLDER_SIGMAS or not upright else upright
    if upright >= 0:
        return problem
    poses, sounds, over = problem.poses.copy(), problem.sounds.copy(), np.array([1.0, 1.0, -1.0])
    poses["position_m"] *= over
    poses["frame_from_array"] *= np.outer(over, over)
    sounds["position_m"] *= over
    return replace(problem, poses=poses, sounds=sounds)


class _Lifted:
    """Unknowns are headings, then (3 * poses, components): heights in spacings, and leans along x and y."""

    def __init__(self, problem: Problem) -> None:
        heard = problem.observations[problem.observations["azimuth_sigma_rad"] < np.inf]
        poses, pose = problem.poses, problem.clocks["pose"][heard["clock"]]
        xy_m, sound_m = poses["position_m"][:, :2], problem.sounds["position_m"][:, :2]
        self.ground = plane_matrix(xy_m, sound_m, _ROUGHNESS, _SLOPE)
        self.level_from_array = _levelled(poses["frame_from_array"])
        self._pose, each = pose, sparse.eye_array(len(poses), format="csr")
        self._bends = (each - plane_matrix(xy_m, None, _ROUGHNESS, _SLOPE)) / _ROUGHNESS

        path_m = (sound_m[heard["sound"]] - xy_m[pose]) @ [1, 1j]
        range_m = np.abs(path_m) + MIN_RANGE_M
        self.spacing_m = float(np.median(range_m)) / 1.5
        east, north = (sparse.diags_array(part / range_m) @ each[pose] for part in (path_m.real, path_m.imag))
        per_spacing = sparse.diags_array(self.spacing_m / np.maximum(range_m, _NEAR_M / 2))
        rise = per_spacing @ (self.ground[heard["sound"]] - each[pose])
        self.slopes = sparse.block_array(
            [[rise, None, None], [None, east, north], [None, -north, east]]
        ).tocsr()
        self._by_slopes = self.slopes.T.tocsr()

        x, y, z = np.matvec(self.level_from_array[pose], heard["doa"]).T
        self._azimuth_rad = np.angle((x + 1j * y) * path_m.conj())
        self._elevation = np.abs(z) / np.maximum(np.hypot(x, y), _STEEPEST_COSINE)
        widening = _DOF * (1 + (_NEAR_M / range_m) ** 2)
        self._azimuth_scale = widening * (heard["azimuth_sigma_rad"] ** 2 + _AZIMUTH_SIGMA_RAD**2)
        self._elevation_scale = widening * (heard["elevation_sigma_rad"] ** 2 + _ELEVATION_SIGMA_RAD**2)
        self._elevation_scale[poses["sensing"][pose] == Sensing.AZIMUTH] = np.inf

    def cost(self, unknowns: Floats, factors: Floats) -> tuple[float, Floats]:
        """Return the negative log likelihood and its gradient. `factors` are on each component's priors."""
        count = self._bends.shape[0]
        heading, lifted = unknowns[:count], unknowns[count:].reshape(3 * count, -1)
        rise, ahead, aside = (self.slopes @ lifted).reshape(3, len(self._pose), -1)
        half, whole = rise + ahead / 2, rise + ahead
        size = np.sqrt(np.einsum("ij,ij->i", whole, whole) + _ROUNDED_RAD**2)
        turned_rad = _HEADING_UNIT_RAD * heading[self._pose] - np.einsum("ij,ij->i", aside, half)
        azimuth_cost, by_azimuth = _student(turned_rad - self._azimuth_rad, self._azimuth_scale)
        elevation_cost, by_size = _student(size - self._elevation, self._elevation_scale)
        by_whole, by_half = (by_size / size)[:, None] * whole, -by_azimuth[:, None] * aside
        by_rise = factors * (count / len(self._pose) / _SLOPE**2) * rise
        gradient = self._by_slopes @ np.vstack(
            [by_whole + by_half + by_rise, by_whole + by_half / 2, -by_azimuth[:, None] * half]
        )
        lean = lifted[count:].reshape(2, count, -1)
        by_lean = (factors * lean - _SHARED_LEAN * lean.mean(axis=1, keepdims=True)) / _LEAN_RAD**2
        by_prior = np.vstack([self._bends.T @ (self._bends @ lifted[:count]), *by_lean])
        total = azimuth_cost + elevation_cost + (np.vdot(by_rise, rise) + np.vdot(by_prior, lifted)) / 2
        by_heading = _HEADING_UNIT_RAD * np.bincount(self._pose, by_azimuth, count)
        return float(total), np.append(by_heading, gradient + by_prior)


def _student(error: Floats, scale: Floats) -> tuple[float, Floats]:
    """Return the errors' cost and its slopes. `scale` is their variance times the degrees of freedom."""
    return (_DOF + 1) / 2 * np.log1p(error**2 / scale).sum(), (_DOF + 1) * error / (scale + error**2)


def _levelled(frame_from_array: Floats) -> Floats:
    """Return the nearest orientations that are upright, or exactly upside down."""
    x, y, z = (frame_from_array[:, :, 2] * np.copysign(1.0, frame_from_array[:, 2:, 2])).T
    return np.asarray(
        Rotation.from_quat(np.column_stack([y, -x, 0 * x, 1 + z])).as_matrix() @ frame_from_array
    )
