"""Stray reports over a site."""

import numpy as np

from soundfix.model.report import OTHER_KIND, REPORT
from tests.support.locate.forest import RADIO_S, START_S, forest

SITE = forest(side=9)


def strays(rng, until_s, rate_hz):
    """False reports, from near the horizon."""
    reports = np.zeros(round(rate_hz * until_s * len(SITE.placements)), REPORT)
    arrays = reports["array"] = rng.integers(len(SITE.placements), size=len(reports))
    onset_s = START_S + rng.uniform(0, until_s, len(reports))
    reports["kind"], reports["reliability"], reports["level_db"] = OTHER_KIND, 0.8, np.nan
    reports["array_time_s"], reports["received_s"] = (
        onset_s + SITE.clocks["offset_s"][arrays],
        onset_s + RADIO_S,
    )
    toward = rng.normal(0, [1, 1, 0.15], (len(reports), 3))
    toward /= np.linalg.norm(toward, axis=1, keepdims=True)
    reports["doa"] = np.vecmat(toward, SITE.placements["frame_from_array"][arrays])
    return reports
