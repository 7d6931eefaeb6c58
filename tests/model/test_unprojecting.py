"""The compiled inverse of a frame's projection gives what the library does."""

import numpy as np
import pytest

from soundfix.model.earth import projection
from soundfix.model.unprojecting import from_equator_m, lat_lon_at


@pytest.mark.parametrize(
    "origin", [(0.0, 0.0), (-24.0, 31.5), (64.8, -147.7), (-16.8, 179.99), (89.5, -180.0)]
)
def test_it_agrees_with_the_library_far_beyond_the_published_digits(origin):
    for x_m, y_m in np.random.default_rng(0).uniform(-300e3, 300e3, (200, 2)).tolist():
        lon, lat = projection(origin)(x_m, y_m, inverse=True)
        found = lat_lon_at(origin[1], x_m, y_m + from_equator_m(origin[0]))
        assert found == pytest.approx((lat, lon), abs=1e-10, rel=0)
