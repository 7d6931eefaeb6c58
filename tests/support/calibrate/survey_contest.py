"""A survey to set against a map from sounds."""

import numpy as np

from soundfix.model import earth
from soundfix.model.tie import Tie


def survey(plain, slip=0):
    places = np.roll(list(plain.places.values()), slip)
    lons, lats = earth.projection((54.3, -2.5))(places.real, places.imag, inverse=True)
    return [Tie(f"a{k}", float(lats[k]), float(lons[k]), 4.0) for k in plain.places]
