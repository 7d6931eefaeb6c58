"""A calibrated plain, and one whose arrays are rehung."""

import numpy as np

from tests.support.calibrate.plain import Plain

ARRAYS, NEW_ARRAYS = range(25), range(25, 50)
CALIBRATED_S, LATER_S = 120.0, 200.0


def calibrated_plain(seed=1):
    plain = Plain(seed)
    plain.put(ARRAYS, plain.grid())
    plain.sounds(0, CALIBRATED_S - 5, 1.5)
    return plain


def rehung_nearby(seed, shifts_m):
    """Return each array's first and last placement, after all were moved and all but one turned."""
    plain = calibrated_plain(seed)
    turns = plain.rng.uniform(0.4, np.pi, len(ARRAYS)) * plain.rng.choice([-1, 1], len(ARRAYS))
    turns[0] = np.radians(3)
    plain.put(ARRAYS, shifts_m + list(plain.places.values()), turns + list(plain.headings.values()))
    plain.sounds(LATER_S, LATER_S + 400, 1.5)
    placements = plain.drive(LATER_S + 400).last.placements
    rows = np.array([np.flatnonzero(placements["array"] == each)[[0, -1]] for each in ARRAYS])
    assert len(placements) > 1.8 * len(ARRAYS)
    return placements[rows.T]
