"""The archive's epochs as restating needs them, and its lines as the epoch in force gives them.

Nothing here is stored. Every answer follows from the archive alone, so it is the same on every node, and
archives of earlier releases need no migration. What is kept in memory only saves time.
"""

import bisect
import weakref
from collections.abc import Iterator

import msgspec
import numpy as np
from cachetools import LRUCache

from soundfix.model.location import Location
from soundfix.model.tie import Tie
from soundfix.site.epochs.restating import LEAST_SHARED, EpochPlacements, Passage, has_moved
from soundfix.site.feed.packed.packing import decode_location
from soundfix.store.archive import Archive
from soundfix.store.blocks import unseal
from soundfix.store.fix_sets import TIES, KeptSet
from soundfix.store.queries import Line
from soundfix.store.state import Setting

_TABLES = ("placements", "regions")
# A placement takes 52 bytes in a survey. Whatever its size, a survey costs as much again as this many.
_KEPT_PLACEMENTS, _OVERHEAD_PLACEMENTS = 500_000, 50
_LEAST_KEPT = 4  # the two epochs of a passage, and room to search for a third
_KEPT_PASSAGES = 16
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


def moved_since(archive: Archive, epoch: int) -> tuple[int, bool]:
    """Return the epoch in force, and whether it gives positions otherwise than an earlier one did."""
    atlas = atlas_of(archive)
    if 0 < epoch < atlas.epoch and not archive.select("SELECT 1 FROM epochs WHERE epoch = ?", epoch):
        return atlas.epoch, True  # A restore has lost it, so it may have said anything.
    return atlas.epoch, epoch < atlas.epoch and atlas.has_moved_since(epoch)


class Atlas:
    """It belongs to its archive's thread."""

    def __init__(self, archive: Archive) -> None:
        self.epoch = 0
        """In force."""
        self._archive = archive
        self._surveys: LRUCache[int, EpochPlacements] = LRUCache(_KEPT_PLACEMENTS, _cost)
        self._passages: LRUCache[tuple[int, str], Passage | None] = LRUCache(_KEPT_PASSAGES)
        self._moved: LRUCache[int, bool] = LRUCache(_KEPT_PASSAGES)
        self._arrays: dict[str, int] = {}

    def catch_up(self) -> "Atlas":
        """Learn which epoch is in force, and return self."""
        sql = "SELECT epoch FROM epochs WHERE published_s NOT NULL ORDER BY epoch DESC LIMIT 1"
        for (epoch,) in self._archive.select(sql):
            if epoch != self.epoch:
                self.epoch = epoch
                self._passages.clear()
                self._moved.clear()
        return self

    def restate(self, line: Line) -> Line:
        """Return a line with its position by the epoch in force, and the original in `as_published`."""
        at = line.location
        if at.status != "located" or at.solved_epoch in (None, self.epoch) or self.is_steady(at.frame):
            return line
        assert at.solved_epoch is not None and at.frame is not None
        passage = self.passage(at.solved_epoch, at.frame)
        if passage is None or self.is_lost(at.solved_epoch):
            return line
        whole = decode_location(line.json)
        if (restated := passage.restate(whole, self._heard_by(whole))) is whole:
            return line
        return Line.of(line.cursor, restated)

    def is_lost(self, epoch: int) -> bool:
        """If an epoch was lost to damage, the one before it may have had other ties.

        Retention deletes an epoch only if the last one that it keeps has the same map.
        """
        is_stored = self._archive.select("SELECT 1 FROM epochs WHERE epoch = ?", epoch)
        return not is_stored and epoch >= self._archive.horizon().epoch

    def has_moved_since(self, epoch: int) -> bool:
        """Return whether the map has moved. A placement that came later is compared with its first self."""
        if epoch not in self._moved:
            now, between = self.survey(self.epoch), self._beside_new_ties(epoch)
            self._moved[epoch] = self._has_moved_since(epoch) or any(
                has_moved(self.survey(each), now) for each in between
            )
        return self._moved[epoch]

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

    def _has_moved_since(self, epoch: int) -> bool:
        now = self.survey(self.epoch)
        later = now.keys

        def has_one(number: int) -> bool:
            return bool(np.isin(later, self.survey(number).keys).any())

        for _ in range(_MOST_JOININGS):
            if has_moved(old := self.survey(epoch), now):
                return True
            if not len(later := np.setdiff1d(later, old.keys)):
                return False
            epoch += 1 + bisect.bisect_left(range(epoch + 1, self.epoch), True, key=has_one)
        return True

    def is_steady(self, frame: str | None) -> bool:
        """Return whether a frame is in force and has no ties, so that nothing in it is ever restated."""
        frames = self.survey(self.epoch).frames
        return any(each.name == frame and each.origin_lat_lon is None for each in frames)

    def passage(self, epoch: int, frame: str) -> Passage | None:
        """Return the way from a frame of an epoch to the newest map that has its arrays."""
        if (epoch, frame) not in self._passages:
            self._passages[epoch, frame] = self._find_passage(epoch, frame)
        return self._passages[epoch, frame]

    def life_of(self, frame: str, epoch: int) -> Iterator[int]:
        """Yield epochs that span a frame's life, given one. They are densest early, while a map settles."""

        def has_it(number: int) -> bool:
            return any(each.name == frame for each in self.survey(number).frames)

        first = bisect.bisect_left(range(epoch), True, key=has_it)
        later = range(epoch + 1, self.epoch + 1)
        last = (
            self.epoch
            if has_it(self.epoch)
            else epoch + bisect.bisect(later, False, key=lambda n: not has_it(n))
        )
        yield from {first + 2**power - 1 for power in range((last - first).bit_length())} | {epoch, last}

    def survey(self, epoch: int) -> EpochPlacements:
        """Return the survey of an epoch. A number that a restore passed over gives the one before it."""
        if epoch not in self._surveys:
            stored = self._archive.select("SELECT max(epoch) FROM epochs WHERE epoch <= ?", epoch)[0][0] or 0
            self._surveys[epoch] = EpochPlacements(self._archive.calibration(stored, _TABLES))
        return self._surveys[epoch]

    def _find_passage(self, epoch: int, frame: str) -> Passage | None:
        old = self.survey(epoch)
        if len(old.rows_of_frame(frame)) < LEAST_SHARED:
            return None

        def lost_in(number: int) -> bool:
            return len(Passage(old, frame, self.survey(number))) < LEAST_SHARED

        if len(passage := Passage(old, frame, self.survey(self.epoch))) >= LEAST_SHARED:
            return passage
        # The arrays are withheld or gone. What was last known of them is still better than what was first.
        last = epoch + bisect.bisect(range(epoch + 1, self.epoch), False, key=lost_in)
        return Passage(old, frame, self.survey(last))

    def _heard_by(self, line: Location) -> list[int]:
        names = [array for array, _, _ in line.reports or ()]
        if not all(name in self._arrays for name in names):
            self._arrays = self._archive.roster().arrays.index
        return [self._arrays[name] for name in names if name in self._arrays]


def _cost(survey: EpochPlacements) -> int:
    return min(len(survey) + _OVERHEAD_PLACEMENTS, _KEPT_PLACEMENTS // _LEAST_KEPT)
