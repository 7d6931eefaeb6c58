"""The inverse of `earth.projection` for compiled code, by Krüger's series.

It agrees with the library to well under a micrometre, whose call costs more than all else in a new line.
"""

import functools
import math

import pyproj

from soundfix.model.jit import inlined

_ELLIPSOID = pyproj.Geod(ellps="WGS84")
_N = _ELLIPSOID.f / (2 - _ELLIPSOID.f)  # the third flattening
_MERIDIAN_RADIUS_M = _ELLIPSOID.a / (1 + _N) * (1 + _N**2 / 4 + _N**4 / 64)
# These are the factors of the sines of 2, 4, 6, 8 and 10 times an angle.
_TO_SPHERE = (
    -_N / 2 + 2 * _N**2 / 3 - 37 * _N**3 / 96 + _N**4 / 360 + 81 * _N**5 / 512,
    -(_N**2) / 48 - _N**3 / 15 + 437 * _N**4 / 1440 - 46 * _N**5 / 105,
    -17 * _N**3 / 480 + 37 * _N**4 / 840 + 209 * _N**5 / 4480,
    -4397 * _N**4 / 161280 + 11 * _N**5 / 504,
    -4583 * _N**5 / 161280,
)
_TO_LATITUDE = (
    2 * _N - 2 * _N**2 / 3 - 2 * _N**3 + 116 * _N**4 / 45 + 26 * _N**5 / 45,
    7 * _N**2 / 3 - 8 * _N**3 / 5 - 227 * _N**4 / 45 + 2704 * _N**5 / 315,
    56 * _N**3 / 15 - 136 * _N**4 / 35 - 1262 * _N**5 / 105,
    4279 * _N**4 / 630 - 332 * _N**5 / 35,
    4174 * _N**5 / 315,
)


@functools.lru_cache(maxsize=64)
def from_equator_m(lat: float) -> float:
    """Return how far north of the equator a latitude is, along a meridian."""
    return math.copysign(_ELLIPSOID.inv(0.0, 0.0, 0.0, lat)[2], lat)


@inlined
def lat_lon_at(origin_lon: float, east_m: float, north_m: float) -> tuple[float, float]:
    """Return a point of a tied frame in degrees. `north_m` is its y plus the origin's `from_equator_m`."""
    angle = _with_series(complex(north_m, east_m) / _MERIDIAN_RADIUS_M, _TO_SPHERE)
    along, across = math.cos(angle.real), math.sinh(angle.imag)
    conformal_rad = math.atan2(math.sin(angle.real), math.hypot(along, across))
    lon = origin_lon + math.degrees(math.atan2(across, along))
    lat = math.degrees(_with_series(complex(conformal_rad, 0.0), _TO_LATITUDE).real)
    return lat, lon - 360 * (lon > 180) + 360 * (lon < -180)


@inlined
def _with_series(angle: complex, factors: tuple[float, ...]) -> complex:
    """Add a series of sines to an angle, by Clenshaw's recurrence."""
    sin, cos, rise = math.sin(2 * angle.real), math.cos(2 * angle.real), math.sinh(2 * angle.imag)
    cosh = math.sqrt(1 + rise * rise)
    last = before = 0j
    for term in range(len(factors) - 1, -1, -1):
        last, before = 2 * complex(cos * cosh, -sin * rise) * last - before + factors[term], last
    return angle + complex(sin * cosh, cos * rise) * last
