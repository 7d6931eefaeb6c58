"""The errors of a tied map."""

import numpy as np

from soundfix.model import earth
from tests.support.calibrate.driving import calibrated, grove, present


def tied_errors_m(calibration):
    world, arrays = grove(), calibrated(calibration)
    true_m = world.placements[np.argsort(world.placements["array"])][arrays]["position_m"]
    origin = world.header.origin
    lon, lat = earth.projection((origin.lat, origin.lon))(true_m[:, 0], true_m[:, 1], inverse=True)
    expected_m = np.column_stack(earth.projection(calibration.frames[0].origin_lat_lon)(lon, lat))
    return np.linalg.norm(present(calibration, arrays)["position_m"][:, :2] - expected_m, axis=1)
