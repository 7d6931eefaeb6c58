"""An array counts as carried off only if it misses sounds from many spots."""

from types import SimpleNamespace

import numpy as np
import pytest

from soundfix.calibrate.tied.misses import Silences
from tests.open_bugs import open_case


def row(**cells):
    fields = [(name, np.asarray(cell).dtype, np.shape(cell)) for name, cell in cells.items()]
    return np.array([tuple(cells.values())], fields)


@pytest.mark.parametrize(
    ("turn_rad", "is_gone"),
    [(0.5, True), open_case(0.0, False, reason="journal/bugs/one-stand-unseats-good-arrays.md")],
)
def test_a_ridge_towards_one_stand_is_no_move(turn_rad, is_gone):
    station = row(array=0, placed=True, from_s=0.0, until_s=np.inf, num_direct=9, position_m=np.zeros(3))
    evidence = SimpleNamespace(stations=station, noise=SimpleNamespace(half_range_m=np.array([800.0])))
    silences, deaf = Silences(), {}
    for shot in range(1, 17):
        silences.observe(beat := row(array=0, received_s=720.0 * shot))
        place_m = 400 * np.array([np.cos(shot * turn_rad), np.sin(shot * turn_rad), 0])
        heard = SimpleNamespace(
            sounds=row(kind=0, position_m=place_m), reports=beat[:0], matches=row(sound=0)[:0]
        )
        deaf |= silences.deaf(heard, np.array([True]), evidence, [], 720.0 * shot + 10)
    assert bool(deaf) == is_gone
