"""From one plan to the next: arrays are housed, and districts are founded, split and merged.

Each step leaves alone whatever is good enough, so the same layout gives the same plan again.
"""

from collections.abc import Iterator

import numpy as np

from soundfix.districts.cutting.layout import Layout
from soundfix.districts.plan import NO_DISTRICT, Plan
from soundfix.model.arrays import Ints

# These are shares of a district's intended size. The halves of a split are far from being merged again.
_SPLIT_ABOVE = 1.5
_MERGE_BELOW = 0.4
_FOUND_FROM = 0.05

_NO_ARRAYS = np.zeros(0, np.int64)


def redrawn(plan: Plan, layout: Layout, own_arrays: int, numbers: Iterator[int]) -> Plan:
    """Return the plan that follows one. New districts take their numbers from `numbers`."""
    home = layout.housed(plan.homes(len(layout.known)))
    if plan.default_home != NO_DISTRICT:
        home[~layout.known | (layout.known.sum() < _FOUND_FROM * own_arrays)] = NO_DISTRICT
    homeless = layout.known & (home == NO_DISTRICT)
    if homeless.sum() >= _FOUND_FROM * own_arrays:
        home[homeless] = next(numbers)
    for district, own in _members(home).items():
        if len(own) > _SPLIT_ABOVE * own_arrays:
            pieces = layout.pieces(own, round(len(own) / own_arrays))
            home[own] = NO_DISTRICT
            for index, piece in enumerate(pieces):
                home[piece] = district if index == 0 and len(pieces) <= 2 else next(numbers)
    margins = {
        district: layout.margin(own, plan.margins.get(district, _NO_ARRAYS))
        for district, own in _members(home).items()
    }
    _merge_small(home, margins, layout, own_arrays)
    return Plan(home, margins)


def are_alike(one: Plan, other: Plan) -> bool:
    """Return whether two plans give every district the same arrays."""
    num_arrays = max(len(one.home), len(other.home)) + 1
    return (
        one.districts == other.districts
        and np.array_equal(one.homes(num_arrays), other.homes(num_arrays))
        and all(np.array_equal(margin, other.margins[district]) for district, margin in one.margins.items())
    )


def _members(home: Ints) -> dict[int, Ints]:
    """Return each district's own arrays, rising."""
    order = np.argsort(home, kind="stable")
    districts, starts = np.unique(home[order], return_index=True)
    members = dict(zip(districts.tolist(), np.split(order, starts[1:]), strict=True))
    members.pop(NO_DISTRICT, None)
    return members


def _merge_small(home: Ints, margins: dict[int, Ints], layout: Layout, own_arrays: int) -> None:
    """Give each small district to the neighbour that has room for it and owns most of its margin."""
    sizes = np.bincount(home[home != NO_DISTRICT])
    for district in sorted(margins, key=sizes.__getitem__):
        theirs = home[margins[district]]
        theirs = theirs[
            (theirs != NO_DISTRICT) & (sizes[theirs] + sizes[district] <= _SPLIT_ABOVE * own_arrays)
        ]
        if sizes[district] < _MERGE_BELOW * own_arrays and len(theirs):
            host = int(np.bincount(theirs).argmax())
            home[home == district] = host
            sizes[host] += sizes[district]
            both = np.union1d(margins[host], margins.pop(district))
            margins[host] = layout.margin(np.flatnonzero(home == host), both)
