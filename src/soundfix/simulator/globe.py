"""The real Earth under a large world.

A world's x and y are the length and the azimuth of the geodesic from its origin, and z is height. On a small
site those are as good as a plane. On a large one, sound goes straight between the true points in space, and
each array hangs by its own vertical. No map projection plays a part.
"""

import numpy as np
from pyproj import Geod

from soundfix.model.arrays import Floats

ROUND_BEYOND_M = 36_000.0  # Within this reach of the origin, a plane is true to 5 mm a kilometre.

_WGS84 = Geod(ellps="WGS84")


def paths_m(origin_deg: tuple[float, float], source_m: Floats, listener_m: Floats) -> Floats:
    """Return (n, 3): the straight way from each source to its listener, in the world's axes there."""
    (from_m, _), (to_m, axes) = (_in_space(origin_deg, each_m) for each_m in (source_m, listener_m))
    return np.asarray(np.einsum("ijn,jn->ni", axes, to_m - from_m))


def _in_space(origin_deg: tuple[float, float], position_m: Floats) -> tuple[Floats, Floats]:
    """Return (3, n) points from the Earth's centre, and (3, 3, n) for the world's x, y and z axes at each."""
    x_m, y_m, height_m = position_m.T
    lat_deg, lon_deg = np.outer(origin_deg, np.ones(len(x_m)))
    outward_deg = np.degrees(np.arctan2(x_m, y_m))
    lon, lat, back = np.radians(_WGS84.fwd(lon_deg, lat_deg, outward_deg, np.hypot(x_m, y_m)))
    up = np.array([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    east = np.array([-np.sin(lon), np.cos(lon), np.zeros(len(lon))])
    north = np.cross(up, east, axis=0)
    normal_m = _WGS84.a / np.sqrt(1 - _WGS84.es * up[2] ** 2)
    points_m = (np.outer([1, 1, 1 - _WGS84.es], normal_m) + height_m) * up
    # The geodesic keeps its angle to the world's axes, while its azimuth changes by this much.
    turn = back + np.pi - np.radians(outward_deg)
    cos, sin = np.cos(turn), np.sin(turn)
    return points_m, np.array([cos * east - sin * north, sin * east + cos * north, up])
