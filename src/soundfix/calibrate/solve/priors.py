"""What is believed of the shared unknowns apart from the sounds."""

import numpy as np
from scipy import sparse
from scipy.spatial.transform import Rotation

from soundfix.calibrate.solve.gauge import gauge_weights, is_anchored, is_synchronised, timing_counts
from soundfix.calibrate.solve.problem import Problem
from soundfix.calibrate.solve.system import count_unknowns, split
from soundfix.calibrate.solve.ties import tie_rows
from soundfix.model.arrays import Floats

# Each step is damped as if by these sigmas, so that an unknown which nothing pins stays where it is.
# They are far above any real error, because their sum over a site must not resist its unbending.
_POSE_DAMPING = np.array([3e3, 3e3, 3e3, 3.0, 3.0, 3.0])  # metres, radians
_OFFSET_DAMPING_S = 10.0
_DRIFT_DAMPING = 1e-3
_AIR_DAMPING_MPS = 300.0
# A sigma of 0 counts as this share of the damping's: micrometres and nanoseconds.
_HELD = 1e-9
_NUM_BRAKED = 24  # poses at the middle; a row over all would fill the prior's matrix
# Sigmas of x, y, z, tilt and heading. The tilt's is weak, since the arrays' tops and the wind tell of it.
_POSE_BRAKES = (1.0, 1.0, 1.0, 1e-2, 1e-2, 1e-4)
_OFFSET_BRAKE_S = 3e-3  # a metre of sound
_CRYSTAL_DRIFT_SIGMA = 20e-6  # the tolerance of a cheap crystal
# Arrays stand within about 30 degrees of upright. That stops a wide flat site from curling like a dish.
_LEAN_SIGMA_RAD = 0.3
_MIN_UPRIGHT = 0.7  # the cosine of 45 degrees: beyond it an array has fallen, and says nothing of up
_LOCAL_SPEED_SIGMA_MPS = 0.1  # a sixth of a degree between one area and the next
_LOCAL_SPEED_DOF = 3.0
# Two hangings on one tree differ by a Student-t law with this scale and these degrees of freedom.
_REHUNG_SIGMA_M = 1.5
_REHUNG_DOF = 3.0
_MEDIAN_SQUARE = 1.39  # of a distance on the level, in squared sigmas of one axis
_LATENESS_SIGMA_S = 0.01  # for each term, at a sound's reach; measured ones are 1 to 5 ms


def priors(start: Problem, now: Problem) -> tuple[sparse.csr_array, Floats]:
    """Return the priors' weighted rows, and their gradient at `now`."""
    sigma, damping, error = np.zeros((3, count_unknowns(start)))
    poses, clocks, air, lateness = split(start, sigma)
    poses[:, :2], poses[:, 2] = start.poses["position_sigma_m"][:, None], start.poses["height_sigma_m"]
    poses[:, 3:5], poses[:, 5] = start.poses["tilt_sigma_rad"][:, None], start.poses["heading_sigma_rad"]
    clocks[:, 0], clocks[:, 1] = start.clocks["offset_sigma_s"], start.clocks["drift_sigma"]
    air[:, 0], air[:, 1:] = start.air["speed_sigma_mps"], start.air["wind_sigma_mps"][:, None]
    lateness[:] = _LATENESS_SIGMA_S

    poses, clocks, air, lateness = split(start, damping)
    poses[:], clocks[:] = _POSE_DAMPING, (_OFFSET_DAMPING_S, _DRIFT_DAMPING)
    air[:], lateness[:] = _AIR_DAMPING_MPS, _OFFSET_DAMPING_S

    poses, clocks, air, lateness = split(start, error)
    poses[:, :3] = now.poses["position_m"] - start.poses["position_m"]
    turn = now.poses["frame_from_array"] @ start.poses["frame_from_array"].mT
    poses[:, 3:] = Rotation.from_matrix(turn, assume_valid=True).as_rotvec()
    clocks[:, 0] = now.clocks["offset_s"] - start.clocks["offset_s"]
    clocks[:, 1] = now.clocks["drift"] - start.clocks["drift"]
    air[:, 0] = now.air["speed_mps"] - start.air["speed_mps"]
    air[:, 1:] = now.air["wind_mps"] - start.air["wind_mps"]
    lateness[:] = now.lateness

    information = np.maximum(sigma, _HELD * damping) ** -2.0
    gradient = information * error
    _add_nature(now, information, gradient)
    links = _speed_links(start, air[:, 0])
    (ties, missed), (spots, apart) = tie_rows(now), _spot_links(now)
    rows = [sparse.diags_array(np.sqrt(information + damping**-2.0)), links, ties, spots, _brakes(start)]
    gradient += (links @ error) @ links + missed @ ties + apart @ spots
    return sparse.vstack(rows, format="csr"), gradient


def _spot_links(now: Problem) -> tuple[sparse.csr_array, Floats]:
    """Return weighted rows that hold the poses of one spot together, and their errors.

    Such poses share no sound. Without these rows, a site whose arrays were all rehung is two maps that swing.
    They hold as loosely as the arrays scatter, or the few that happen to lie close would set the swing.
    """
    spot, size = now.poses["spot"], count_unknowns(now)
    order = np.argsort(spot, kind="stable")
    same = (spot[order[1:]] == spot[order[:-1]]) & (spot[order[1:]] > 0)
    one, other = order[1:][same], order[:-1][same]
    apart_m = now.poses["position_m"][one] - now.poses["position_m"][other]
    apart_m2 = np.square(apart_m).sum(axis=1)
    scatter_m2 = max(_REHUNG_SIGMA_M**2, np.median(apart_m2) / _MEDIAN_SQUARE if len(one) else 0.0)
    root = np.repeat((scatter_m2 + apart_m2 / _REHUNG_DOF) ** -0.5, 3)
    columns, rows = split(now, np.arange(size))[0][:, :3], np.arange(len(root))
    ends = (sparse.csr_array((root, (rows, columns[end].ravel())), (len(root), size)) for end in (one, other))
    return next(ends) - next(ends), root * apart_m.ravel()


def _brakes(start: Problem) -> sparse.csr_array:
    """Return rows that stop a step from moving the frame's middle, in each way that no prior holds.

    Moving the whole frame is free to first order, so steps would wander, and a turn costs at second order.
    """
    weights, positions_m = gauge_weights(start), start.poses["position_m"]
    distance_m = np.linalg.norm(positions_m - weights @ positions_m, axis=1)
    weights[np.argsort(distance_m / np.maximum(weights, 1e-12))[_NUM_BRAKED:]] = 0
    rows = np.zeros((len(_POSE_BRAKES) + 1, count_unknowns(start)))
    if not is_anchored(start):
        for axis, sigma in enumerate(_POSE_BRAKES):
            split(start, rows[axis])[0][:, axis] = weights / weights.sum() / sigma
    if not is_synchronised(start):
        say = timing_counts(start) * weights[start.clocks["pose"]]
        split(start, rows[-1])[1][:, 0] = say / max(say.sum(), 1e-12) / _OFFSET_BRAKE_S
    return sparse.csr_array(rows)


def _speed_links(start: Problem, strayed_mps: Floats) -> sparse.csr_array:
    """Return rows that hold each speed to its period's mean, under a Student-t law that lets a front pass.

    Left free, one area's speed trades against its scale, and the map bends at the borders.
    """
    period, rows = np.unique(start.air["period"], return_inverse=True)[1], np.arange(len(start.air))
    members = sparse.csr_array((np.bincount(period)[period] ** -0.5, (rows, period)))
    apart = sparse.eye_array(len(rows)) - members @ members.T
    weights = 1 / np.sqrt(_LOCAL_SPEED_SIGMA_MPS**2 + (apart @ strayed_mps) ** 2 / _LOCAL_SPEED_DOF)
    size = count_unknowns(start)
    columns = split(start, np.arange(size))[2][:, 0]
    speeds = sparse.csr_array((np.ones(len(rows)), (rows, columns)), shape=(len(rows), size))
    return sparse.diags_array(weights) @ apart @ speeds


def _add_nature(now: Problem, information: Floats, gradient: Floats) -> None:
    """Add what holds at any site: crystals keep good time, and arrays are put down upright.

    It moves only what was heard from.
    """
    heard = np.bincount(now.observations["clock"], minlength=len(now.clocks)) > 0
    pose_information, clock_information, _, _ = split(now, information)
    pose_gradient, clock_gradient, _, _ = split(now, gradient)
    unknown = (now.clocks["drift_sigma"] == np.inf) / _CRYSTAL_DRIFT_SIGMA**2
    clock_information[:, 1] += unknown
    clock_gradient[:, 1] += heard * unknown * now.clocks["drift"]
    if now.outdoors:
        x, y, z = now.poses["frame_from_array"][:, :, 2].T
        upright = ((z > _MIN_UPRIGHT) / _LEAN_SIGMA_RAD**2)[:, None]
        pose_information[:, 3:5] += upright
        active = np.bincount(now.clocks["pose"], heard, len(now.poses)) > 0
        pose_gradient[:, 3:5] += upright * active[:, None] * np.column_stack([-y, x])
