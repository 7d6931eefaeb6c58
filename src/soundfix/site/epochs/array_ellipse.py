"""The ellipse that is published for an array.

An array that is called calibrated is within 50 m of its place, or inside its ellipse. A 95% region cannot
promise that: a site has hundreds of arrays, and one in twenty is outside its own for as long as the map
stands. So wherever an error of 50 m is credible, the ellipse is a region that holds the array all but surely.
Fixes do not inherit this, since their promise is a share of many.
"""

import math

import numpy as np

from soundfix.calibrate.estimator.gaussians import positive_part
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import Calibration, position_covariance_m2
from soundfix.model.location import SIGMAS_95

_FAR_M = 50.0  # a ranger who is sent this far from an array does not find it
# One normal error in 100,000 is beyond so many sigmas. Arrays over 50 m out have reached 3.4.
_SURE_SIGMAS = math.sqrt(2 * math.log(1e5))
# Widening begins at this share of the sigma at which it is needed, so that no ellipse jumps between epochs.
_ONSET_SHARE = 0.75
# A wrong scale is not quite even, as thermometers and paths differ from place to place. So a part of the
# error that it makes lies across its line, which no solve's covariance shows.
_LEAST_WIDTH_SHARE = 0.1


def vouched_covariance_m2(calibration: Calibration, placements: Table) -> Floats:
    """Return (n, 2, 2), whose 95% regions are the ellipses of some of a calibration's `PLACEMENT` rows."""
    # On a young map from ties, most of the bending is that of unknown lags, which move fixes and no array.
    by_receipts = np.array([frame.by_receipts for frame in calibration.frames], bool)
    is_young = placements["provisional"] & by_receipts[calibration.regions["frame"][placements["region"]]]
    placements = placements.copy()
    rest_m2 = placements["shared_covariance_m2"] - placements["bending_covariance_m2"]
    placements["shared_covariance_m2"][is_young] = positive_part(rest_m2[is_young])
    confirmed = placements.copy()
    # The doubt of a provisional placement is a bound on the worst case already, so it is not widened.
    confirmed["provisional"] = False
    measured_m2 = position_covariance_m2(calibration, confirmed)
    major_m = np.sqrt(np.linalg.eigvalsh(measured_m2)[:, -1])
    share = np.interp(_SURE_SIGMAS * major_m / _FAR_M, (_ONSET_SHARE, 1.0), (0.0, 1.0))
    added_m2 = ((_SURE_SIGMAS / SIGMAS_95) ** 2 - 1) * measured_m2
    added_m2 += (_LEAST_WIDTH_SHARE * _SURE_SIGMAS / SIGMAS_95 * major_m)[:, None, None] ** 2 * np.eye(2)
    return np.asarray(position_covariance_m2(calibration, placements) + share[:, None, None] * added_m2)
