"""A map to put on the Earth."""

import numpy as np
import pyproj

from soundfix.calibrate.georeference.georeference import georeference
from soundfix.model.earth import projection
from soundfix.model.location import SIGMAS_95
from soundfix.model.tie import Tie


class Site:
    """Arrays on the Earth, and in a frame that is turned, shifted and off in scale."""

    def __init__(self, seed=0, centre=(54.3, -2.4), scale=1.0, count=200):
        self.rng = np.random.default_rng(seed)
        east_north_m = self.rng.uniform(-3900, 3900, (count, 2))
        self.plane = pyproj.Proj(proj="aeqd", lat_0=centre[0], lon_0=centre[1], ellps="WGS84")
        self.true = east_north_m @ [1, 1j]
        place = scale * self.true * np.exp(2j * np.pi * self.rng.random()) + (900 - 400j)
        self.frame_m = np.column_stack([place.real, place.imag, np.zeros(count)])

    def fit(self, offsets_m, scale_sigma=0.002, accuracy_m=8.0, **more):
        fixes = self.true[: len(offsets_m)] + offsets_m
        lon, lat = self.plane(fixes.real, fixes.imag, inverse=True)
        ties = [Tie(f"a{i}", lat[i], lon[i], accuracy_m) for i in range(len(fixes))]
        return georeference(self.frame_m[: len(ties)], ties, scale_sigma, np.zeros((len(ties), 2, 2)), **more)

    def phone_errors_m(self, count, accuracy_m=8.0):
        return self.rng.normal(0, accuracy_m / 1.51, (count, 2)) @ [1, 1j]

    def errors_m(self, fit):
        lon_lat = self.plane(self.true.real, self.true.imag, inverse=True)
        return fit.apply(self.frame_m)[:, :2] - np.column_stack(projection(fit.origin_lat_lon)(*lon_lat))

    def misses(self, fit):
        error_m = self.errors_m(fit)[:, :, None]
        return np.mean(error_m.mT @ np.linalg.solve(fit.covariance_m2(self.frame_m), error_m) > SIGMAS_95**2)
