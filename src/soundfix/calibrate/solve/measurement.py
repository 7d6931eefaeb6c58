"""The measurement model: what each observation should have been, and how that depends on the unknowns.

An observation has three rows: two of direction and one of time. The direction rows are the chord between
predicted and measured, so half their squared length over sigma² is the von Mises-Fisher cost
kappa (1 - cos angle). Each sound has one more row, for its height over the ground. Rows are stored divided by
their sigma and multiplied by the root of their Student-t weight.

A node is a clock with its pose. Its eight unknowns are a shift, a small turn about the frame's axes, the
offset and the drift. Moving a sound is moving all its nodes the other way, and delaying it is raising all
their offsets, so the derivatives by the sound are not stored apart.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

NODE_SIZE = 8
AIR_SIZE = 3  # speed, and wind along x and y
HEIGHT, OFFSET, DRIFT = 2, 6, 7

NODE = np.dtype(
    [
        ("pose", "i8"),
        ("position_m", "f8", 3),
        ("frame_from_array", "f8", (3, 3)),
        ("reference_array_time_s", "f8"),
        ("offset_s", "f8"),
        ("drift", "f8"),
    ],
    align=True,
)

# Beyond 120 degrees a direction says nothing, and near 180 its derivative has no bound.
_MIN_COSINE = -0.5
MIN_RANGE_M = 1e-3
_GROUND_DOF = 4.0  # heavy tails, for cliffs and treetops

_Vector = tuple[float, float, float]
Singles = NDArray[np.float32]


class Evidence(NamedTuple):
    """One region's sounds. Those of sound j are observations[starts[j]:starts[j + 1]]."""

    sounds: Table
    starts: Ints
    observations: Table
    node: Ints
    reach_m: Floats
    """By sound: the mean range of the arrays that heard it."""
    faintness: Singles
    """(observations, terms): an onset is late by this times the lateness."""
    ground_share: Floats
    """By observation: its array's share in the height of the ground under the sound."""
    ground_sigma_m: Floats


class State(NamedTuple):
    """The unknowns that sounds share, as one region sees them."""

    nodes: Table
    air: Table
    lateness: Floats


class Weighting(NamedTuple):
    """Which rows count, and how much. A spread multiplies the sigmas; inf turns those rows off."""

    direction_spread: float
    time_spread: float
    direction_dof: float
    time_dof: float
    near_share: float
    """Within this share of a sound's reach its directions swing with any small move, and count for less."""
    moves_geometry: bool


class Rows(NamedTuple):
    """The weighted rows, at one state. Single precision halves the memory that each round reads."""

    by_node: Singles
    """(observations, 3, NODE_SIZE)"""
    by_air: Singles
    """(observations, AIR_SIZE + terms): the time row, by its air and by the lateness."""
    by_wind: Singles
    """(observations, 2, 2): the direction rows, by the wind."""
    error: Floats
    """(observations, 3)"""
    residual: Floats
    """(observations, 3), in radians and seconds, without weights."""
    ground_weight: Floats
    ground_error: Floats


@compiled
def measure_directions(evidence: Evidence, state: State, weighting: Weighting, rows: Rows) -> None:
    """Fill in the first two rows of each observation. A wavefront's centre drifts with the wind."""
    for i in range(len(evidence.observations)):
        heard = evidence.observations[i]
        node, sound = state.nodes[evidence.node[i]], evidence.sounds[heard["sound"]]
        air = state.air[sound["air"]]
        range_m, source = _path(node["position_m"], sound["position_m"])
        wind = _scaled(1 / air["speed_mps"], (air["wind_mps"][0], air["wind_mps"][1], 0.0))
        drifted = _sum(1.0, source, 1.0, wind)
        length = math.sqrt(_dot(drifted, drifted))
        toward = _scaled(1 / length, drifted)
        doa, across, upward = _basis(node["frame_from_array"], _vector(heard["doa"]))
        cosine = _dot(doa, toward)
        stretch = math.sqrt(2 / max(1 + cosine, 1e-12))
        errors = (stretch * _dot(across, toward), stretch * _dot(upward, toward))
        nearness = weighting.near_share * evidence.reach_m[heard["sound"]] / range_m
        widening = weighting.direction_spread**2 * (1 + nearness**2)
        precisions = (
            1 / (widening * heard["azimuth_sigma_rad"] ** 2),
            1 / (widening * heard["elevation_sigma_rad"] ** 2),
        )
        misfit = errors[0] ** 2 * precisions[0] + errors[1] ** 2 * precisions[1]
        trust = _trust(misfit, 2, weighting.direction_dof) if cosine > _MIN_COSINE else 0.0
        for k in range(2):
            weight = math.sqrt(trust * precisions[k])
            pull = -weight * errors[k] * stretch * stretch / 4
            slope = _sum(weight * stretch, upward if k else across, pull, doa)
            turn = _cross(slope, toward)
            slope = _sum(1 / length, slope, -_dot(slope, toward) / length, toward)
            shift = _sum(-1 / range_m, slope, _dot(slope, source) / range_m, source)
            for axis in range(2):
                rows.by_wind[i, k, axis] = slope[axis] / air["speed_mps"]
            for axis in range(3):
                rows.by_node[i, k, axis], rows.by_node[i, k, 3 + axis] = shift[axis], turn[axis]
            rows.residual[i, k], rows.error[i, k] = errors[k], weight * errors[k]


@compiled
def measure_times(evidence: Evidence, state: State, weighting: Weighting, rows: Rows) -> None:
    """Fill in the third row of each observation."""
    for i in range(len(evidence.observations)):
        heard = evidence.observations[i]
        node, sound = state.nodes[evidence.node[i]], evidence.sounds[heard["sound"]]
        air = state.air[sound["air"]]
        range_m, toward = _path(node["position_m"], sound["position_m"])
        wind = (air["wind_mps"][0], air["wind_mps"][1], 0.0)
        headwind = _dot(wind, toward)
        slowness = 1 / (air["speed_mps"] - headwind)
        since_s = heard["array_time_s"] - node["reference_array_time_s"]
        error_s = sound["time_s"] - heard["array_time_s"] + node["offset_s"] + node["drift"] * since_s
        error_s += range_m * slowness
        for k in range(len(state.lateness)):
            error_s += evidence.faintness[i, k] * state.lateness[k]
        precision = 1 / (heard["time_sigma_s"] * weighting.time_spread) ** 2
        weight = math.sqrt(precision * _trust(error_s * error_s * precision, 1, weighting.time_dof))
        rows.residual[i, 2], rows.error[i, 2] = error_s, weight * error_s

        shift = _sum(headwind * slowness - 1, toward, -slowness, wind)
        for axis in range(3):
            rows.by_node[i, 2, axis] = weight * slowness * shift[axis] if weighting.moves_geometry else 0.0
        rows.by_node[i, 2, OFFSET], rows.by_node[i, 2, DRIFT] = weight, weight * since_s
        by_speed = -weight * range_m * slowness * slowness
        rows.by_air[i, 0] = by_speed
        rows.by_air[i, 1], rows.by_air[i, 2] = -by_speed * toward[0], -by_speed * toward[1]
        for k in range(len(state.lateness)):
            rows.by_air[i, AIR_SIZE + k] = weight * evidence.faintness[i, k]


@compiled
def measure_heights(evidence: Evidence, state: State, rows: Rows) -> None:
    """Fill in each sound's own row."""
    for j in range(len(evidence.sounds)):
        height_m = evidence.sounds[j]["position_m"][HEIGHT]
        for i in range(evidence.starts[j], evidence.starts[j + 1]):
            node = state.nodes[evidence.node[i]]
            height_m -= evidence.ground_share[i] * node["position_m"][HEIGHT]
        precision = 1 / evidence.ground_sigma_m[j] ** 2
        weight = math.sqrt(precision * _trust(height_m * height_m * precision, 1, _GROUND_DOF))
        rows.ground_weight[j], rows.ground_error[j] = weight, weight * height_m


@compiled
def _path(array_m: Floats, sound_m: Floats) -> tuple[float, _Vector]:
    """Return the range, and the unit vector toward the sound."""
    path = _sum(1.0, _vector(sound_m), -1.0, _vector(array_m))
    range_m = max(math.sqrt(_dot(path, path)), MIN_RANGE_M)
    return range_m, _scaled(1 / range_m, path)


@compiled
def _trust(misfit: float, dimensions: int, dof: float) -> float:
    """The Student-t weight of an error whose square is `misfit` sigmas²."""
    return (1 + dimensions / dof) / (1 + misfit / dof)


@compiled
def _basis(frame_from_array: Floats, doa: _Vector) -> tuple[_Vector, _Vector, _Vector]:
    """Return, in the frame, a measured direction and the ways in which its azimuth and elevation grow."""
    flat = math.sqrt(doa[0] * doa[0] + doa[1] * doa[1])
    across = (-doa[1] / flat, doa[0] / flat, 0.0) if flat > 0 else (0.0, 1.0, 0.0)
    doa, across = _turned(frame_from_array, doa), _turned(frame_from_array, across)
    return doa, across, _cross(doa, across)


@compiled
def _vector(values: Floats) -> _Vector:
    return np.float64(values[0]), np.float64(values[1]), np.float64(values[2])


@compiled
def _turned(m: Floats, v: _Vector) -> _Vector:
    return (
        m[0, 0] * v[0] + m[0, 1] * v[1] + m[0, 2] * v[2],
        m[1, 0] * v[0] + m[1, 1] * v[1] + m[1, 2] * v[2],
        m[2, 0] * v[0] + m[2, 1] * v[1] + m[2, 2] * v[2],
    )


@compiled
def _scaled(a: float, u: _Vector) -> _Vector:
    return a * u[0], a * u[1], a * u[2]


@compiled
def _sum(a: float, u: _Vector, b: float, v: _Vector) -> _Vector:
    return a * u[0] + b * v[0], a * u[1] + b * v[1], a * u[2] + b * v[2]


@compiled
def _dot(u: _Vector, v: _Vector) -> float:
    return u[0] * v[0] + u[1] * v[1] + u[2] * v[2]


@compiled
def _cross(u: _Vector, v: _Vector) -> _Vector:
    return u[1] * v[2] - u[2] * v[1], u[2] * v[0] - u[0] * v[2], u[0] * v[1] - u[1] * v[0]
