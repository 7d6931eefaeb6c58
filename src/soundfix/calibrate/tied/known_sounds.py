"""A crew's test sounds in a map's frame, where their noted places become priors."""

from collections.abc import Sequence

import numpy as np

from soundfix.model import earth
from soundfix.model.arrays import Table
from soundfix.model.fix_error import own_sigma_m
from soundfix.model.known_sound import KnownSound

NOTED = np.dtype([("from_s", "f8"), ("until_s", "f8"), ("fix_m", "f8", 2), ("fix_sigma_m", "f8")])
"""A test sound in the frame, and the span of time in which it was made."""

_SLACK_S = 3.0  # Site time may differ by this much from the crew's watch, however exact that is.


def noted(sounds: Sequence[KnownSound], origin: tuple[float, float]) -> Table:
    """Return a `NOTED` row for each."""
    rows = np.zeros(len(sounds), NOTED)
    given = [(each.lat, each.lon, each.accuracy_m, each.time, each.time_accuracy_s) for each in sounds]
    lat, lon, accuracy_m, time_s, doubt_s = np.reshape(given, (-1, 5)).T
    rows["fix_m"], rows["fix_sigma_m"] = (
        np.column_stack(earth.projection(origin)(lon, lat)),
        own_sigma_m(accuracy_m),
    )
    rows["from_s"], rows["until_s"] = time_s - doubt_s - _SLACK_S, time_s + doubt_s + _SLACK_S
    return rows
