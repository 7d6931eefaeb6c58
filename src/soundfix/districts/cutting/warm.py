"""Compiles, or loads from the cache, the kernels of a screen."""

import numpy as np

from soundfix.districts.cutting.graph import EDGE, NO_LABEL
from soundfix.districts.cutting.screening import Screen, Span
from soundfix.districts.cutting.search import find_edges
from soundfix.model.report import REPORT

_NUM_ARRAYS = 4
_NUM_REPORTS = 100


def warm_up_planner() -> None:
    """Screen a few arrays whose reports are noise."""
    reports, ids = np.zeros(_NUM_REPORTS, REPORT), np.arange(_NUM_REPORTS)
    reports["id"] = reports["array_time_s"] = reports["received_s"] = ids
    reports["array"], reports["reliability"] = ids % _NUM_ARRAYS, 1.0
    reports["doa"][:, 0], reports["doa"][:, 1] = np.cos(ids**2), np.sin(ids**2)
    screen = Screen(
        Span(0, _NUM_REPORTS, np.zeros(_NUM_ARRAYS, np.int64), np.bincount(reports["array"])),
        np.zeros(0, EDGE),
        np.full(_NUM_ARRAYS, NO_LABEL),
        lambda searches: [
            find_edges(search, lambda some, *_: reports[np.isin(reports["array"], some)])
            for search in searches
        ],
    )
    screen.run(everyone := np.ones(_NUM_ARRAYS, bool), ~everyone, ~everyone)
