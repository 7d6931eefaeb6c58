"""The archive's lines as the epoch in force gives them.

Nothing here is stored. Every answer follows from the archive alone, so it is the same on every node, and
archives of earlier releases need no migration. What is kept in memory only saves time.
"""

import bisect
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import partial

import msgspec
import numpy as np
from cachetools import LRUCache

from soundfix.districts.overview import Overview
from soundfix.feed.packed.packing import decode_location
from soundfix.model.arrays import Ints
from soundfix.model.location import Location
from soundfix.model.report import Names
from soundfix.model.tie import Tie
from soundfix.site.epochs.restating import LEAST_SHARED, EpochPlacements, Passage, has_moved
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.fix_sets import TIES, KeptSet
from soundfix.store.queries.areas import REACH_M, Area
from soundfix.store.queries.surveys import Maps, Surveys
from soundfix.store.queries.types import Line
from soundfix.store.schema.blocks import unseal
from soundfix.store.schema.state import Setting

_KEPT_PAIRS = 600_000  # Of placements, in passages. That is the largest site twice over.
_LEAST_PAIRS = 2000  # Whatever its size, a passage counts as so many.
_KEPT_VERDICTS = 4096  # Each open map asks about one epoch and a few districts.
# Comparing one district's maps takes up to 0.1 s. If more have changed, one is taken to have moved a sound.
_MOST_COMPARED_DISTRICTS = 16
# A map that has grown this many times is taken to have moved, so that callers ask from a newer epoch.
_MOST_JOININGS = 16
# New ties are in force within this time, and in one of the next few epochs.
_TYING_S, _TYING_EPOCHS = 600.0, 3

_atlases: "weakref.WeakKeyDictionary[Archive, Atlas]" = weakref.WeakKeyDictionary()


def atlas_of(archive: Archive) -> "Atlas":
    """Return the atlas that goes with a reader, as of the reader's snapshot."""
    if archive not in _atlases:
        _atlases[archive] = Atlas(weakref.proxy(archive))
    return _atlases[archive].catch_up()


def moved_since(archive: Archive, epoch: int, area: Area | None = None) -> tuple[int, bool]:
    """Return the epoch in force, and whether it gives positions otherwise than an earlier one did."""
    atlas = atlas_of(archive)
    if 0 < epoch < atlas.epoch and not archive.select("SELECT 1 FROM epochs WHERE epoch = ?", epoch):
        return atlas.epoch, True  # A restore has lost it, so it may have said anything.
    return atlas.epoch, epoch < atlas.epoch and atlas.has_moved_since(epoch, area)


def have_tied_frames_changed(archive: Archive, epoch: int) -> bool:
    """Return whether the site has tied frames, and not just those that it had in an epoch."""
    atlas = atlas_of(archive)
    old, new = (
        {at.name for at in atlas.surveys.frames(each) if at.origin_lat_lon} for each in (epoch, atlas.epoch)
    )
    return bool(new and new != old)


class Atlas:
    """It belongs to its archive's thread."""

    def __init__(self, archive: Archive) -> None:
        self.epoch = 0
        """In force."""
        self._archive = archive
        self.surveys = Surveys(archive)
        self._passages: LRUCache[tuple[Maps, str, Maps], Passage | None] = LRUCache(_KEPT_PAIRS, _cost)
        self._moved: LRUCache[tuple[int, Maps], bool] = LRUCache(_KEPT_VERDICTS)
        self._names, self._overview = Names(), Overview()

    def catch_up(self) -> "Atlas":
        """Learn which epoch is in force, and return self."""
        sql = "SELECT epoch FROM epochs WHERE published_s NOT NULL ORDER BY epoch DESC LIMIT 1"
        for (epoch,) in self._archive.select(sql):
            self.epoch = epoch
        return self

    @property
    def is_cut(self) -> bool:
        """Whether the site has districts in the epoch in force."""
        return self.surveys.is_cut(self.epoch)

    def restate(self, line: Line) -> Line:
        """Return a line with its position by the epoch in force, and the original in `as_published`."""
        at = line.location
        if at.status != "located" or at.solved_epoch in (None, self.epoch) or self.is_steady(at.frame):
            return line
        assert at.solved_epoch is not None and at.frame is not None
        heard_by = self._heard_by(whole := decode_location(line.json))
        districts = self.surveys.homes(at.solved_epoch, np.array(heard_by, np.int64)) if heard_by else None
        passage = self.passage(at.solved_epoch, at.frame, districts)
        if passage is None or self.is_lost(at.solved_epoch):
            return line
        if (restated := passage.restate(whole, heard_by)) is whole:
            return line
        return Line.of(line.cursor, restated)

    def is_lost(self, epoch: int) -> bool:
        """If an epoch was lost to damage, the one before it may have had other ties.

        Retention deletes an epoch only if the last one that it keeps has the same map.
        """
        is_stored = self._archive.select("SELECT 1 FROM epochs WHERE epoch = ?", epoch)
        return not is_stored and epoch >= self._archive.horizon().epoch

    def has_moved_since(self, epoch: int, area: Area | None = None) -> bool:
        """Return whether the map has moved. On a site of districts, only those near an area may count."""
        if not self.is_cut:
            return self._has_map_moved(epoch, self.surveys.maps(self.epoch))
        frames = self.surveys.frames(self.epoch)
        if {each.name for each in frames} != {each.name for each in self.surveys.frames(epoch)}:
            return True
        if not any(each.origin_lat_lon for each in frames):
            return False
        maps = self.surveys.maps(self.epoch, area and self.surveys.homes(self.epoch, self.arrays_near(area)))
        changed = [(district, since) for district, since in maps if since > epoch]
        return len(changed) > _MOST_COMPARED_DISTRICTS or any(
            self._has_map_moved(epoch, (at,)) for at in changed
        )

    def arrays_near(self, area: Area, reach_m: float = 2 * REACH_M) -> Ints:
        """Return the arrays that may have heard a sound which is now in an area."""
        return np.flatnonzero(area.arrays_near(self.overview(self.epoch), reach_m))

    def overview(self, epoch: int) -> Overview:
        """Return an epoch in brief, or the last before it that is stored."""
        if epoch != self.epoch:
            return self._archive.overview(self._archive.districts.kept(epoch))
        if self._overview.number != epoch:
            self._overview = self._archive.overview(epoch)
        return self._overview

    def stored_between(self, first: int, last: int) -> list[int]:
        """Return the stored epochs from one to another."""
        sql = "SELECT epoch FROM epochs WHERE epoch BETWEEN ? AND ?"
        return [epoch for (epoch,) in self._archive.select(sql, first, last)]

    def _has_map_moved(self, epoch: int, maps: Maps) -> bool:
        """A placement that came later is compared with its first self."""
        if (epoch, maps) not in self._moved:
            now = self.surveys.of(maps)
            survey = partial(self.surveys.around, arrays=now.arrays)
            self._moved[epoch, maps] = self._has_moved_since(epoch, now, survey) or any(
                has_moved(survey(each), now) for each in self._beside_new_ties(epoch)
            )
        return self._moved[epoch, maps]

    def _beside_new_ties(self, epoch: int) -> Iterator[int]:
        """Yield the later epochs just before and after each change of ties, which may since be undone."""
        select = self._archive.select
        published = select("SELECT published_s FROM epochs WHERE epoch = ?", epoch)
        since_s = (published[0][0] or 0.0) if published else 0.0
        for (block,) in select("SELECT block FROM settings WHERE key GLOB ?", f"{TIES.author_prefix}*"):
            time_s = msgspec.msgpack.decode(unseal(block, Setting).value or b"", type=KeptSet[Tie]).time
            if time_s is not None and time_s > since_s - _TYING_S:
                for side, order, count in (("<=", "DESC", 1), (">", "ASC", _TYING_EPOCHS)):
                    sql = f"""SELECT epoch FROM epochs WHERE epoch > ? AND published_s {side} ?
                        ORDER BY epoch {order} LIMIT {count}"""
                    yield from (number for (number,) in select(sql, epoch, time_s))

    def _has_moved_since(
        self, epoch: int, now: EpochPlacements, survey: Callable[[int], EpochPlacements]
    ) -> bool:
        later = now.keys

        def has_one(number: int) -> bool:
            return bool(np.isin(later, survey(number).keys).any())

        for _ in range(_MOST_JOININGS):
            if has_moved(old := survey(epoch), now):
                return True
            if not len(later := np.setdiff1d(later, old.keys)):
                return False
            epoch += 1 + bisect.bisect_left(range(epoch + 1, self.epoch), True, key=has_one)
        return True

    def is_steady(self, frame: str | None) -> bool:
        """Return whether a frame is in force and has no ties, so that nothing in it is ever restated."""
        frames = self.surveys.frames(self.epoch)
        return any(each.name == frame and each.origin_lat_lon is None for each in frames)

    def passage(self, epoch: int, frame: str, districts: Collection[int] | None = None) -> Passage | None:
        """Return the way from a frame of an epoch to the newest map that has its arrays, if that is another.

        Given some of that epoch's districts, it has only their arrays.
        """
        surveys, reader = self.surveys, self._archive.districts
        old, cuts = (
            surveys.maps(epoch, districts),
            [reader.cut(reader.kept(at)) for at in (epoch, self.epoch)],
        )
        if len({cut and cut.plan for cut in cuts}) > 1:
            districts = surveys.homes(self.epoch, surveys.of(old).arrays)
        if (new := surveys.maps(self.epoch, districts)) == old and cuts[1]:
            return None
        if (old, frame, new) not in self._passages:
            self._passages[old, frame, new] = self._find_passage(
                epoch, surveys.of(old), frame, surveys.of(new)
            )
        return self._passages[old, frame, new]

    def with_like_maps(self, epochs: Iterable[int]) -> list[int]:
        """Return for each epoch one that stands for all with its maps. The one in force is preferred."""
        firsts = {self.surveys.maps(self.epoch): self.epoch}
        return [
            at if not at or self.is_lost(at) else firsts.setdefault(self.surveys.maps(at), at)
            for at in epochs
        ]

    def life_of(self, frame: str, epoch: int) -> Iterator[int]:
        """Yield epochs that span a frame's life, given one. They are densest early, while a map settles."""

        def has_it(number: int) -> bool:
            return any(each.name == frame for each in self.surveys.frames(number))

        first = bisect.bisect_left(range(epoch), True, key=has_it)
        later = range(epoch + 1, self.epoch + 1)
        last = (
            self.epoch
            if has_it(self.epoch)
            else epoch + bisect.bisect(later, False, key=lambda n: not has_it(n))
        )
        yield from {first + 2**power - 1 for power in range((last - first).bit_length())} | {epoch, last}

    def strayed_m(self, frame: str) -> float:
        """Return how far a stitched frame in force has ever been from where it was first published."""
        return self._archive.districts.site_epoch(self.epoch).stitch.strayed_m.get(frame, 0.0)

    def _find_passage(
        self, epoch: int, old: EpochPlacements, frame: str, new: EpochPlacements
    ) -> Passage | None:
        if len(old.rows_of_frame(frame)) < LEAST_SHARED:
            return None

        def passage_to(number: int) -> Passage:
            return Passage(old, frame, self.surveys.around(number, old.arrays))

        if len(passage := Passage(old, frame, new)) >= LEAST_SHARED:
            return passage
        # The arrays are withheld or gone. What was last known of them is still better than what was first.
        later = range(epoch + 1, self.epoch)
        return passage_to(
            epoch + bisect.bisect(later, False, key=lambda at: len(passage_to(at)) < LEAST_SHARED)
        )

    def _heard_by(self, line: Location) -> list[int]:
        names, index = [array for array, _, _ in line.reports or ()], self._names.index
        if not all(name in index for name in names):
            for name in self._archive.array_names()[len(self._names) :]:
                self._names.add(name)
        return [index[name] for name in names if name in index]


def _cost(passage: Passage | None) -> int:
    return min(max(len(passage or ()), _LEAST_PAIRS), _KEPT_PAIRS)
