"""From one plan to the next: arrays are housed, and districts are founded, split, merged and straightened.

Each step leaves alone whatever is good enough, so that a site which does not change soon keeps one plan.
"""

import itertools
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from soundfix.districts.cutting.graph import NO_LABEL
from soundfix.districts.cutting.layout import Layout
from soundfix.districts.cutting.places import are_known, around
from soundfix.districts.plan import NO_DISTRICT, Plan
from soundfix.model.arrays import Floats, Ints, Mask

# These are shares of a district's intended size. The halves of a split are far from being merged again.
_SPLIT_ABOVE = 1.5
_SPARED_UP_TO = 2.5
_LEAST_FIRST_SIZE = 0.5
_MERGE_BELOW = 0.4
_FOUND_FROM = 0.1
_AMPLE_SHARED = 40  # So many of a neighbour's arrays stitch a district to it.
_SMALLEST_ISLAND = 4  # Fewer arrays cannot map themselves.
_WORTH_RECUTTING = 0.85  # A fresh cut must bring the arrays that districts read down to this share.
# Districts touch within the first share of a margin's width, and a thin margin has the second.
_TOUCHING_MARGINS = 0.35
_THIN_MARGINS = 0.55
_FEWEST_TOUCHING = 4  # Fewer arrays are not worth a new plan.

_NO_ARRAYS = np.zeros(0, np.int64)


def redrawn(
    plan: Plan, layout: Layout, is_island: Mask, own_arrays: int, numbers: Iterator[int], is_starting: bool
) -> Plan:
    """Return the plan that follows one. New districts take their numbers from `numbers`.

    `is_island` marks arrays that need wait no longer for neighbours, so that even a few may found a district.
    While the site `is_starting`, no district is split or merged, since it would lose its work.
    """
    spared = set(plan.margins if is_starting else ())
    home = layout.housed(plan.homes(len(layout.known)))
    if (layout.known & (home == NO_DISTRICT)).any():
        body = layout.bodies(home == NO_DISTRICT)
        known, ready = (np.bincount(body + 1, layout.known & some)[body + 1] for some in (True, is_island))
        # In a cold start a small body soon joins a large one, and would only have to be merged with it.
        fewest = (_MERGE_BELOW if is_starting else _FOUND_FROM) * own_arrays
        founds = (known >= fewest) | (ready >= np.maximum(_SMALLEST_ISLAND, known / 2))
        for own in members(np.where(founds, body, NO_LABEL)).values():
            home[own] = next(numbers)
    # A cold site's first districts leave room for the quiet arrays that have yet to show where they are.
    size = own_arrays * (max(float(np.mean(home != NO_DISTRICT)), _LEAST_FIRST_SIZE) if is_starting else 1.0)
    for district, own in members(home).items():
        if len(own) > (_SPARED_UP_TO * own_arrays if district in spared else _SPLIT_ABOVE * size):
            piece = layout.pieces(own, round(len(own) / size))
            home[own] = _numbered(piece, home[own], numbers)
            home[own[(piece == NO_LABEL) & ~layout.known[own]]] = NO_DISTRICT
    margins = _margins(home, plan, layout)
    for district in spared & margins.keys():
        if not layout.is_mapped(own := np.flatnonzero(home == district)):
            gained = layout.linked(own[plan.home_of(own) != district])
            kept = _with_new_borders(plan.margins[district], margins[district], home)
            margins[district] = np.setdiff1d(np.append(kept, gained), own)
    _merge_small(home, margins, layout, own_arrays, spared)
    return Plan(home, margins)


def recut(plan: Plan, layout: Layout, own_arrays: int, numbers: Iterator[int]) -> Plan:
    """Return a fresh cut of a mapped site if its margins are much smaller, and otherwise the same plan."""
    home, housed = plan.home.copy(), np.flatnonzero(plan.home != NO_DISTRICT)
    if not layout.is_mapped(housed):
        return plan
    piece = layout.pieces(housed, round(len(housed) / own_arrays))
    home[housed] = _numbered(piece, home[housed], numbers)
    fresh = Plan(home, _margins(home, Plan(), layout))
    before, after = (len(housed) + sum(map(len, each.margins.values())) for each in (plan, fresh))
    return fresh if after < _WORTH_RECUTTING * before else plan


def with_contacts(plan: Plan, points_m: Floats, margin_m: float) -> Plan:
    """Return a plan with a thin margin wherever these points show that districts touch without one.

    Edges miss whole stretches of a border. Nothing would stitch those, and two parts that met there would
    each publish the sounds between them.
    """
    placed, margins = np.flatnonzero(are_known(points_m)), dict(plan.margins)
    for district, rows in members(plan.home_of(placed)).items():
        near, away_m = around(points_m, placed[rows], np.delete(placed, rows), _THIN_MARGINS * margin_m)
        if (
            len(np.setdiff1d(near[away_m < _TOUCHING_MARGINS * margin_m], margins[district]))
            >= _FEWEST_TOUCHING
        ):
            margins[district] = np.union1d(margins[district], near)
    return replace(plan, margins=margins)


def are_alike(one: Plan, other: Plan) -> bool:
    """Return whether two plans give every district the same arrays."""
    num_arrays = max(len(one.home), len(other.home)) + 1
    return (
        one.districts == other.districts
        and np.array_equal(one.homes(num_arrays), other.homes(num_arrays))
        and all(np.array_equal(margin, other.margins[district]) for district, margin in one.margins.items())
    )


def members(labels: Ints) -> dict[int, Ints]:
    """Return the indices that have each label, rising."""
    order = np.argsort(labels, kind="stable")
    found, starts = np.unique(labels[order], return_index=True)
    spans = zip(found.tolist(), itertools.pairwise([*starts, len(order)]), strict=True)
    return {label: order[start:stop] for label, (start, stop) in spans if label != NO_LABEL}


def _numbered(piece: Ints, before: Ints, numbers: Iterator[int]) -> Ints:
    """Return the homes of arrays that were cut into pieces. A piece with half of a district keeps its number.

    An array in no piece goes where most of its district went.
    """
    home, sizes, taken = before.copy(), np.bincount(before[piece != NO_LABEL]), set[int]()
    for rows in members(piece).values():
        shared = np.bincount(before[rows])
        heir = int(shared.argmax())
        number = heir if heir not in taken and shared[heir] >= sizes[heir] // 2 else next(numbers)
        home[rows] = number
        taken.add(number)
    for rows in members(before).values():
        if (is_cut := piece[rows] != NO_LABEL).any():
            home[rows[~is_cut]] = np.bincount(home[rows[is_cut]]).argmax()
    return home


def _margins(home: Ints, before: Plan, layout: Layout) -> dict[int, Ints]:
    return {
        district: layout.margin(own, before.margins.get(district, _NO_ARRAYS))
        for district, own in members(home).items()
    }


def _with_new_borders(old: Ints, fresh: Ints, home: Ints) -> Ints:
    """Return a starting district's margin, with the fresh one's arrays of neighbours of which it has few.

    Each screen adds edges, by which a whole fresh margin would grow to more than the district's own arrays.
    """
    neighbours, counts = np.unique(home[old], return_counts=True)
    return np.union1d(old, fresh[~np.isin(home[fresh], neighbours[counts >= _AMPLE_SHARED])])


def _merge_small(
    home: Ints, margins: dict[int, Ints], layout: Layout, own_arrays: int, spared: set[int]
) -> None:
    """Give each small district to the neighbour that has room for it and owns most of its margin."""
    sizes = np.bincount(home[home != NO_DISTRICT])
    for district in sorted((each for each in margins if each not in spared), key=sizes.__getitem__):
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
