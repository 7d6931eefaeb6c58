"""Finds a saw that began unnoticed, by the way that it goes on: arrays keep hearing it from one side.

Rain comes from all sides. Birds keep to their perches, but few of their songs are called saws.
"""

from collections.abc import Iterator

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.model.report import CHAINSAW_KIND
from soundfix.site.bursts.search import (
    LEAST_ARRAYS,
    SAME_WAY,
    WINDOW_S,
    Burst,
    Role,
    are_near,
    is_steep,
    pairs_by_array,
)

SAW_GAP_S = 10.0
"""between two searches"""

_LEAST_REPORTS = 4  # from one side of an array, in half a minute
_SAW_SHARE = 0.75  # of an array's reports from that side, of those that no other event holds


def steady_saws(heard: Table, now_s: float, places_m: Floats) -> Iterator[Burst]:
    """Yield the newest reports of each group of neighbours that hear a saw of which no event has a report.

    `heard` has the `DETECTION` rows of the last half minute, in order, with `owned` up to date.
    """
    is_saw = heard["kind"] == CHAINSAW_KIND
    saws = heard[is_saw & ~heard["owned"] & (heard["made_s"] > now_s - 2 * SAW_GAP_S)]
    if len(saws) < 2 * LEAST_ARRAYS:
        return
    heard = heard[is_saw | ~heard["owned"]]
    rows, others = pairs_by_array(saws["array"], heard["array"])
    ways = saws["doa"][rows]
    is_alike = (np.vecdot(ways, heard["doa"][others]) > SAME_WAY) | ~ways.any(axis=1)
    num_alike, num_saws, num_owned = (
        np.bincount(rows[is_alike & chosen], minlength=len(saws))
        for chosen in (True, heard["kind"][others] == CHAINSAW_KIND, heard["owned"][others])
    )
    saws = saws[(num_saws >= np.maximum(_LEAST_REPORTS, _SAW_SHARE * num_alike)) & (num_owned == 0)]
    # The locator may yet take the newest.
    saws = saws[saws["made_s"] < now_s - SAW_GAP_S]
    while len(saws):
        is_near = are_near(places_m[saws["array"]], places_m[saws["array"][0]])
        own, saws = saws[is_near], saws[~is_near]
        hearers, counts = np.unique(own["array"], return_counts=True)
        if len(hearers) >= LEAST_ARRAYS and not is_steep(own):
            hearers, heard_s = hearers[np.argsort(-counts, kind="stable")], float(own["made_s"][0]) + WINDOW_S
            yield Burst(sorted(own["id"].tolist()), [], hearers, CHAINSAW_KIND, heard_s, True, Role.STEADY)
