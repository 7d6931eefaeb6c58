"""The rows of a solve: each observation's errors under `model.measurement`, and their slopes.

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
from soundfix.model.jit import compiled, inlined
from soundfix.model.measurement import (
    Path,
    aim,
    angle_by_sound,
    angle_by_turn,
    angle_by_wind,
    read_direction,
    student_weight,
    time_by_air,
    time_by_sound,
    trace,
    travel_s,
)
from soundfix.model.vectors import between, top_of, turned, vector

NODE_SIZE = 8
AIR_SIZE = 3  # speed, and wind along x and y
HEIGHT = 2
OFFSET = 6
DRIFT = 7

NODE = np.dtype(
    [
        ("pose", "i8"),
        ("position_m", "f8", 3),
        ("frame_from_array", "f8", (3, 3)),
        ("sensing", "i8"),
        ("reference_array_time_s", "f8"),
        ("offset_s", "f8"),
        ("drift", "f8"),
    ],
    align=True,
)

# Beyond 120 degrees a direction says nothing, and near 180 its derivative has no bound.
_MIN_COSINE = -0.5
_GROUND_DOF = 4.0  # heavy tails, for cliffs and treetops
# Arrays hang from 0 to 6 m higher than sounds are made. A solve that held the two level would explain why all
# arrays look down by bending the site into a dome, of 30 m at 3 km.
_MAST_M = 3.0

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
    """Fill in the first two rows of each observation."""
    for i in range(len(evidence.observations)):
        heard, node = evidence.observations[i], state.nodes[evidence.node[i]]
        path, turn = _path(node, evidence.sounds[heard["sound"]], state.air), node["frame_from_array"]
        seen = aim(path, read_direction(turned(turn, vector(heard["doa"])), top_of(turn), node["sensing"]))
        nearness = weighting.near_share * evidence.reach_m[heard["sound"]] / path.range_m
        widening = weighting.direction_spread**2 * (1 + nearness**2)
        precisions = (
            1 / (widening * heard["azimuth_sigma_rad"] ** 2),
            seen.elevation_worth / (widening * heard["elevation_sigma_rad"] ** 2),
        )
        misfit = seen.azimuth.error_rad**2 * precisions[0] + seen.elevation.error_rad**2 * precisions[1]
        trust = student_weight(misfit, 1 + seen.elevation_worth, weighting.direction_dof)
        for k in range(2):
            angle = seen.elevation if k else seen.azimuth
            weight = math.sqrt(trust * precisions[k]) if seen.cosine > _MIN_COSINE else 0.0
            by_sound, by_turn = angle_by_sound(path, angle), angle_by_turn(path, angle)
            for axis in range(2):
                rows.by_wind[i, k, axis] = weight * angle_by_wind(path, angle)[axis]
            for axis in range(3):
                rows.by_node[i, k, axis] = -weight * by_sound[axis]
                rows.by_node[i, k, 3 + axis] = weight * by_turn[axis]
            rows.residual[i, k], rows.error[i, k] = angle.error_rad, weight * angle.error_rad


@compiled
def measure_times(evidence: Evidence, state: State, weighting: Weighting, rows: Rows) -> None:
    """Fill in the third row of each observation."""
    for i in range(len(evidence.observations)):
        heard = evidence.observations[i]
        node, sound = state.nodes[evidence.node[i]], evidence.sounds[heard["sound"]]
        path, since_s = _path(node, sound, state.air), heard["array_time_s"] - node["reference_array_time_s"]
        error_s = sound["time_s"] - heard["array_time_s"] + node["offset_s"] + node["drift"] * since_s
        error_s += travel_s(path)
        for k in range(len(state.lateness)):
            error_s += evidence.faintness[i, k] * state.lateness[k]
        precision = 1 / (heard["time_sigma_s"] * weighting.time_spread) ** 2
        weight = math.sqrt(precision * student_weight(error_s * error_s * precision, 1, weighting.time_dof))
        rows.residual[i, 2], rows.error[i, 2] = error_s, weight * error_s

        by_sound, by_air = time_by_sound(path), time_by_air(path)
        for axis in range(3):
            rows.by_node[i, 2, axis] = -weight * by_sound[axis] if weighting.moves_geometry else 0.0
            rows.by_air[i, axis] = weight * by_air[axis]
        rows.by_node[i, 2, OFFSET], rows.by_node[i, 2, DRIFT] = weight, weight * since_s
        for k in range(len(state.lateness)):
            rows.by_air[i, AIR_SIZE + k] = weight * evidence.faintness[i, k]


@compiled
def measure_heights(evidence: Evidence, state: State, rows: Rows) -> None:
    """Fill in each sound's own row."""
    for j in range(len(evidence.sounds)):
        height_m = evidence.sounds[j]["position_m"][HEIGHT] + _MAST_M
        for i in range(evidence.starts[j], evidence.starts[j + 1]):
            node = state.nodes[evidence.node[i]]
            height_m -= evidence.ground_share[i] * node["position_m"][HEIGHT]
        precision = 1 / evidence.ground_sigma_m[j] ** 2
        weight = math.sqrt(precision * student_weight(height_m * height_m * precision, 1, _GROUND_DOF))
        rows.ground_weight[j], rows.ground_error[j] = weight, weight * height_m


@inlined
def _path(node: Table, sound: Table, airs: Table) -> Path:
    air = airs[sound["air"]]
    return trace(between(node["position_m"], sound["position_m"]), air["speed_mps"], air["wind_mps"])
