"""Detectors that fire twice."""

import numpy as np


def retriggers(reports, gap_s, fainter_db=0.0, seed=0):
    rng, again = np.random.default_rng(seed), reports.copy()
    gaps_s = gap_s * rng.uniform(0.93, 1.07, len(again))
    again["array_time_s"] += gaps_s
    again["received_s"] += gaps_s
    again["level_db"] -= fainter_db
    doa = again["doa"] + rng.normal(0, 0.03, (len(again), 3))
    again["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    return again
