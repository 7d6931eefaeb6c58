"""The archive's epochs as restating needs them: the placements of some districts, which is a *survey*.

While a district's map is steady, its survey is that of the epoch in which it last moved. So most epochs cost
nothing to survey, and two that have the same `Maps` need no comparing. Nothing here is stored.
"""

from collections.abc import Collection

import numpy as np
from cachetools import LRUCache

from soundfix.model.arrays import Ints
from soundfix.model.calibration import Frame
from soundfix.site.epochs.restating import EpochPlacements
from soundfix.store.archive.reader import Archive

Maps = tuple[tuple[int, int], ...]
"""What names a survey: each district, with the epoch whose map of it is taken."""

_TABLES = ("placements", "regions")
_KEPT_PLACEMENTS = 1_200_000  # Each takes 52 bytes. That is the largest site twice over, in two forms.
_OVERHEAD_PLACEMENTS = 120  # Whatever its size, a survey costs as much again as this many.
_LEAST_KEPT = 4  # That is the two epochs of a passage, and room to search for a third.
_KEPT_EPOCHS = 256  # A search for the span of one frame's life asks about 50 epochs.


class Surveys:
    """It belongs to its archive's thread. An epoch that is not stored stands for the last one before it."""

    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._surveys: LRUCache[Maps, EpochPlacements] = LRUCache(_KEPT_PLACEMENTS, _cost)
        self._steady_since: LRUCache[int, dict[int, int]] = LRUCache(_KEPT_EPOCHS)
        self._frames: LRUCache[int, tuple[Frame, ...]] = LRUCache(_KEPT_EPOCHS)

    def is_cut(self, epoch: int) -> bool:
        """Return whether the site had districts in an epoch."""
        return self._archive.districts.cut(self._archive.districts.kept(epoch)) is not None

    def homes(self, epoch: int, arrays: Ints) -> list[int]:
        """Return the districts that were home to some arrays in an epoch."""
        reader = self._archive.districts
        return list(map(int, np.unique(reader.plan_of(reader.kept(epoch)).home_of(arrays))))

    def maps(self, epoch: int, districts: Collection[int] | None = None) -> Maps:
        """Name the survey of these districts in an epoch, or of all. An uncut site's is always whole."""
        reader = self._archive.districts
        if (cut := reader.cut(epoch := reader.kept(epoch))) is None:
            return ((0, epoch),)
        if (since := self._steady_since.get(epoch)) is None:
            # The epoch in which a map last moved may have been lost to damage.
            stored = {each for each in set(cut.steady_since.values()) if reader.kept(each) == each}
            since = {district: at if at in stored else epoch for district, at in cut.steady_since.items()}
            self._steady_since[epoch] = since
        return tuple(
            (each, since[each]) for each in sorted(since if districts is None else districts) if each in since
        )

    def of(self, maps: Maps) -> EpochPlacements:
        """Return a survey. One of districts has only the frames that they are in."""
        if (found := self._surveys.get(maps)) is None:
            if len(maps) != 1:
                found = EpochPlacements.joined(
                    [self.of((each,)) for each in sorted(maps, key=lambda at: at[1])]
                )
            else:
                ((district, epoch),), reader = maps, self._archive.districts
                found = EpochPlacements(reader.of_districts(reader.kept(epoch), [district], _TABLES))
                found = EpochPlacements.joined([found]) if self.is_cut(epoch) else found
            self._surveys[maps] = found
        return found

    def around(self, epoch: int, arrays: Ints | None) -> EpochPlacements:
        """Return the survey of these arrays' homes in an epoch, or of the whole site."""
        return self.of(self.maps(epoch, None if arrays is None else self.homes(epoch, arrays)))

    def frames(self, epoch: int) -> tuple[Frame, ...]:
        """Return all the site's frames in an epoch."""
        if epoch not in self._frames:
            reader = self._archive.districts
            whole = (
                reader.site_epoch(reader.kept(epoch)).stitch
                if self.is_cut(epoch)
                else self.around(epoch, None)
            )
            self._frames[epoch] = whole.frames
        return self._frames[epoch]


def _cost(survey: EpochPlacements) -> int:
    return min(len(survey) + _OVERHEAD_PLACEMENTS, _KEPT_PLACEMENTS // _LEAST_KEPT)
