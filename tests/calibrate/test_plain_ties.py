"""Pairing ties by whole columns gives what pairing each by itself does."""

import numpy as np

from soundfix.calibrate.georeference import pairing
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import ARRAY, CLOCK, GAP, NO_ROW, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.earth import projection
from soundfix.model.tie import Tie


def test_the_quick_path_agrees_with_the_careful_one(monkeypatch):
    rng, placements, gaps = np.random.default_rng(0), np.zeros(240, PLACEMENT), np.zeros(30, GAP)
    placements["array"] = np.append(np.arange(200), np.arange(40))
    placements["position_m"][:, :2] = rng.uniform(0, 4000, (240, 2))
    placements["from_s"] = rng.choice([-np.inf, 300.0], 240, p=[0.8, 0.2])
    placements["until_s"] = rng.choice([np.inf, 700.0], 240, p=[0.8, 0.2])
    gaps["array"], gaps["from_s"], gaps["until_s"] = rng.choice(200, 30), 400.0, 600.0
    working_map = WorkingMap.resume(
        Calibration(
            (Frame("f1"),),
            np.zeros(1, REGION),
            np.zeros(200, ARRAY),
            placements,
            np.zeros(1, CLOCK),
            gaps=gaps,
        )
    )
    working_map.arrays["clock"] = rng.choice([0, NO_ROW], 200)
    working_map.gaps.heard_s[:] = rng.uniform(300, 1200, len(working_map.gaps.heard_s))
    rows = rng.choice(240, 300)
    fixes_m = placements["position_m"][rows, :2] + rng.choice([0, 300], (300, 1), p=[0.8, 0.2])
    lon, lat = projection((10.0, 20.0))(*fixes_m.T, inverse=True)
    ties = [Tie("", lat[k], lon[k], 5.0, rng.uniform(0, 1000) if k % 4 else None) for k in range(300)]
    arrays = [NO_ROW, *placements["array"][rows[1:]].tolist()]
    question = ties, arrays, working_map, np.array([0.002])

    quick = pairing.pair_ties(*question)
    assert 0.2 < np.mean(pairing._Pairing(*question).plain_rows() != NO_ROW) < 0.8
    monkeypatch.setattr(pairing._Pairing, "plain_rows", lambda self: np.full(len(self.placed), NO_ROW))
    careful = pairing.pair_ties(*question)

    assert quick.rows.tolist() == careful.rows.tolist()
    assert quick.held == careful.held != []
