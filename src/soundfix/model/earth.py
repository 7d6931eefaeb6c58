"""Between a tied frame's metres and WGS 84 degrees."""

import functools
import math
from collections.abc import Sequence

import numpy as np
import pyproj

from soundfix.model.arrays import Floats

METRES_A_DEGREE = 111_320.0
"""Of latitude, to within 1%."""
_GEOCENTRIC = pyproj.Transformer.from_pipeline("+proj=cart +ellps=WGS84")


@functools.lru_cache(maxsize=64)
def projection(origin_lat_lon: tuple[float, float]) -> pyproj.Proj:
    """Return a tied frame's projection: `p(lon, lat)` gives x, y, and `p(x, y, inverse=True)` lon, lat.

    It is a transverse Mercator about the origin: true to 2 cm a kilometre 40 km away.
    """
    lat, lon = origin_lat_lon
    return pyproj.Proj(proj="tmerc", lat_0=lat, lon_0=lon, k_0=1, ellps="WGS84")


def scale_at(origin_lat_lon: tuple[float, float], xy_m: Floats) -> Floats:
    """Return, at each of (n, 2) points of a tied frame, how many of its metres one on the ground makes."""
    if not len(xy_m):
        return np.zeros(0)
    to_frame = projection(origin_lat_lon)
    return np.asarray(to_frame.get_factors(*to_frame(xy_m[:, 0], xy_m[:, 1], inverse=True)).meridional_scale)


def points_m(lats: Sequence[float], lons: Sequence[float]) -> Floats:
    """Return (n, 3): points at sea level, from the Earth's centre. They know no date line and no pole."""
    return np.column_stack(_GEOCENTRIC.transform(np.array(lons), np.array(lats), np.zeros(len(lats))))


def true_north_deg(origin_lat_lon: tuple[float, float], lat: float, lon: float) -> float:
    """Return true north at a point, clockwise from the frame's +y."""
    east_deg = (lon - origin_lat_lon[1] + 180) % 360 - 180
    return -east_deg * math.sin(math.radians(lat))
