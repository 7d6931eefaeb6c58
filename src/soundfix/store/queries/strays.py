"""Finds where else the sounds of an area may have been published, on a site of districts.

A sound is restated as the arrays round it have moved. So one that was published far from where it now lies,
or in another frame, was published beside a *stray*: an array that its epoch had far from where it now lies,
or in that other frame.
"""

from collections.abc import Iterator
from functools import cached_property

import numpy as np
from cachetools import LRUCache
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.store.queries.areas import REACH_M, Area
from soundfix.store.queries.atlas import Atlas
from soundfix.store.queries.surveys import Maps
from soundfix.store.segments.lines import code_of

_LEAST_STRAYED_M = REACH_M / 4  # A sound outside its arrays moves up to three times as far as they do.
_HEARD_M = 3 * REACH_M  # A located sound lies no further from the arrays by which it is restated.
_KEPT_TREES = 256  # An incident's lines seldom span more changes of the map.


class Strays:
    """One query's. It looks at each epoch that the search meets, and at no other."""

    def __init__(self, atlas: Atlas, area: Area) -> None:
        self._atlas, self._area = atlas, area
        self._in_force = {code_of(frame.name): frame for frame in atlas.surveys.frames(atlas.epoch)}
        self._trees: LRUCache[tuple[int, Maps], KDTree | None] = LRUCache(_KEPT_TREES)

    def may_hold(self, lows: Table, highs: Table) -> Mask:
        """Return which rectangles of the index, given as their `BOUNDS`, are near a stray of their epochs."""
        found, placed = np.zeros(len(lows), np.bool_), ~np.isnan(lows["x"])
        corners_m = np.array([[each["x"], each["y"]] for each in (lows, highs)], np.float64)
        middles_m, radii_m = corners_m.mean(axis=0).T, np.hypot(*np.ptp(corners_m, axis=0)) / 2
        for code in map(int, np.unique(lows["frame"][placed])):
            rows = np.flatnonzero(placed & (lows["frame"] == code))
            firsts, lasts = lows["solved_epoch"][rows], highs["solved_epoch"][rows]
            for epoch in self._epochs(firsts, lasts):
                if (tree := self._tree(code, epoch)) is not None:
                    own = rows[(firsts <= epoch) & (epoch <= lasts)]
                    found[own] |= tree.query(middles_m[own])[0] <= _HEARD_M + radii_m[own]
        return found

    def _epochs(self, firsts: Ints, lasts: Ints) -> list[int]:
        """Return, rising, the first of each span of epochs and those in it that are stored."""
        epochs = set(map(int, np.unique(firsts)))
        if (lasts > firsts).any():
            epochs.update(self._atlas.stored_between(min(epochs), int(lasts.max())))
        return sorted(epochs - {0, self._atlas.epoch})

    @cached_property
    def _near(self) -> Ints:
        return self._atlas.arrays_near(self._area, _HEARD_M)

    def _tree(self, code: int, epoch: int) -> KDTree | None:
        surveys, frame = self._atlas.surveys, self._in_force.get(code)
        if frame and frame.origin_lat_lon is None:
            return None
        maps = surveys.maps(epoch, surveys.homes(epoch, self._near) if frame else None)
        if (key := (code, maps)) not in self._trees:
            parts = self._moved_far(epoch, frame.name, maps) if frame else self._of_former(epoch, code)
            points_m = np.concatenate([np.zeros((0, 2)), *parts])
            self._trees[key] = KDTree(points_m) if len(points_m) else None
        return self._trees[key]

    def _moved_far(self, epoch: int, frame: str, maps: Maps) -> Iterator[Floats]:
        for district, _ in maps:
            passage = self._atlas.passage(epoch, frame, [district])
            for now, old_m, new_m in passage.pairs() if passage else ():
                strays_m = old_m[(np.abs(new_m - old_m) > _LEAST_STRAYED_M) | (now.name != frame)]
                yield np.column_stack([strays_m.real, strays_m.imag])

    def _of_former(self, epoch: int, code: int) -> Iterator[Floats]:
        """An array that has since lost every place may last have been anywhere."""
        then = self._atlas.overview(epoch)
        chosen = ~self._atlas.overview(self._atlas.epoch).padded(len(then.arrays))["was_placed"]
        chosen[self._near[self._near < len(chosen)]] = True
        for index, frame in enumerate(then.frames):
            if code_of(frame.name) == code:
                yield then.arrays["position_m"][chosen & (then.arrays["frame"] == index), :2]
