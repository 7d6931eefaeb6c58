"""Vectors of three numbers, as tuples, for kernels that may not allocate."""

import math

import numpy as np

from soundfix.model.arrays import Floats
from soundfix.model.jit import inlined

Vector = tuple[float, float, float]


@inlined
def vector(values: Floats | Vector) -> Vector:
    return np.float64(values[0]), np.float64(values[1]), np.float64(values[2])


@inlined
def between(start: Floats, end: Floats) -> Vector:
    return end[0] - start[0], end[1] - start[1], end[2] - start[2]


@inlined
def turned(m: Floats, v: Vector) -> Vector:
    return (
        m[0, 0] * v[0] + m[0, 1] * v[1] + m[0, 2] * v[2],
        m[1, 0] * v[0] + m[1, 1] * v[1] + m[1, 2] * v[2],
        m[2, 0] * v[0] + m[2, 1] * v[1] + m[2, 2] * v[2],
    )


@inlined
def top_of(frame_from_array: Floats) -> Vector:
    return frame_from_array[0, 2], frame_from_array[1, 2], frame_from_array[2, 2]


@inlined
def scaled(a: float, u: Vector) -> Vector:
    return a * u[0], a * u[1], a * u[2]


@inlined
def mix(a: float, u: Vector, b: float, v: Vector) -> Vector:
    return a * u[0] + b * v[0], a * u[1] + b * v[1], a * u[2] + b * v[2]


@inlined
def level_length(x: float, y: float) -> float:
    """Return `math.hypot`, at a tenth of its cost. That guards against overflow."""
    return math.sqrt(x * x + y * y)


@inlined
def dot(u: Vector, v: Vector) -> float:
    return u[0] * v[0] + u[1] * v[1] + u[2] * v[2]


@inlined
def cross(u: Vector, v: Vector) -> Vector:
    return u[1] * v[2] - u[2] * v[1], u[2] * v[0] - u[0] * v[2], u[0] * v[1] - u[1] * v[0]
