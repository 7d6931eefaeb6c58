"""A forest in which rain begins."""

import numpy as np

from soundfix.model.report import REPORT
from tests.support.locate.forest import GUNSHOT, RADIO_S, START_S, forest

SITE = forest(side=12)
EVERY_ARRAY = np.arange(144)


def drops(rate_hz, from_s, until_s, arrays=EVERY_ARRAY, seed=0):
    """False reports that look like shots, at random moments and from all round."""
    rng, count = np.random.default_rng(seed), round(rate_hz * len(arrays) * (until_s - from_s))
    reports, onset_s = np.zeros(count, REPORT), START_S + rng.uniform(from_s, until_s, count)
    reports["array"], reports["kind"], reports["level_db"] = rng.choice(arrays, count), GUNSHOT, np.nan
    reports["array_time_s"] = onset_s + SITE.clocks["offset_s"][reports["array"]]
    reports["received_s"], reports["reliability"] = onset_s + RADIO_S, rng.uniform(0.3, 1, count)
    toward = rng.normal(0, [1, 1, 0.3], (count, 3))
    toward /= np.linalg.norm(toward, axis=1, keepdims=True)
    reports["doa"] = np.vecmat(toward, SITE.placements["frame_from_array"][reports["array"]])
    return reports
