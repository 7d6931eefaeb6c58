"""Places and bearings at the ends of a site that is 340 km from west to east."""

import numpy as np
import pyproj
import pytest

from soundfix.model import earth
from soundfix.model.calibration import Frame
from soundfix.site.epochs.epoch import geolocate
from tests.support.districts.drawn import DrawnSite
from tests.support.districts.stitcher import stitched

WGS84 = pyproj.Geod(ellps="WGS84")


@pytest.mark.parametrize("num_ties", [8, 1500])
def test_latitudes_and_longitudes_hold_at_the_ends(num_ties):
    """The best single scale would leave 9 m there."""
    found = stitched(site := DrawnSite(28, 1, 200, num_ties, 0.0, seed=4))
    (frame,), arrays = found.frames, found.placements["array"]
    lon, lat = earth.projection(frame.origin_lat_lon)(*found.placements["position_m"].T[:2], inverse=True)
    assert WGS84.inv(lon, lat, site.lon[arrays], site.lat[arrays])[2].max() < 3.0


@pytest.mark.parametrize("noise", [0.0, 1.0])
def test_many_ties_do_not_tilt_a_long_site(noise):
    """The ground is level. Its ends were once 3 km apart in height."""
    found = stitched(DrawnSite(28, 2, 200, 3000, noise, seed=4))
    assert np.ptp(found.placements["position_m"][:, 2]) < 200.0


@pytest.mark.parametrize("origin", [(-24.0, 31.5), (65.0, 179.0)])
def test_true_north_holds_at_a_far_corner(origin):
    frame = Frame("f1", origin)
    lat, lon, north_deg = geolocate(frame, 175e3, -175e3)
    next_lat, next_lon, _ = geolocate(frame, 175e3, -174e3)
    assert WGS84.inv(lon, lat, next_lon, next_lat)[0] == pytest.approx(-north_deg, abs=0.01)
    assert abs(north_deg) > 0.5
