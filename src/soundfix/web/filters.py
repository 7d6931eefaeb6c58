"""Which of the feed's filters a line passes. No I/O.

A line passes if it, or any earlier revision of its event, matches. That needs no memory of what a client
was sent, so it gives the same answer live, after a resume, and on any node.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np

from soundfix.connectors.sections import Section, is_in_any
from soundfix.feed.packed.layout import DELAYED, RETRACTED
from soundfix.feed.packed.lines import NO_LINES
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.jit import brief
from soundfix.model.kinds import kind_key
from soundfix.model.location import Location, RegionState
from soundfix.model.tables import widened
from soundfix.store.feed.stretch import Stretch
from soundfix.store.queries.types import Box, overlap
from soundfix.web.event_boxes import AREA, EVERYWHERE, IN_DEGREES, IN_METRES, NOWHERE, area_row, warm_up_boxes

_FILTER = np.dtype(
    [
        ("box", "f8", 4),
        ("sections_box", "f8", 4),  # This holds all of its sections.
        ("shrink", "f8"),  # This is the least `Section.shrink` among them, or 0 if it has none.
        ("axes", "i8"),
    ]
)
# The values of `axes`. The first two are also rows of the tables that `_candidates` takes.
_METRES = 0
_DEGREES = 1
_NO_BOX = 2
_FREE_SLOT = 3
# What a word of a line means to a filter, as bits.
_ITS_KIND = 1
_ITS_FRAME = 2
_ROUNDING_DEG = 1e-9  # The rough test of a section must pass all that the exact one does.


class FeedFilter(NamedTuple):
    """What one client wants. The box is in metres if there is a frame, else in degrees."""

    kinds: frozenset[str] = frozenset()
    """Each is a `kind_key`."""
    box: Box | None = None
    frame: str | None = None
    sections: tuple[Section, ...] = ()

    def covers(self, region: RegionState) -> bool:
        """Return whether a region may have ground that it wants. One of unknown extent may."""
        extent = region.bbox_m if self.frame else region.bbox
        if self.box and extent and not (self.frame in (None, region.frame) and overlap(extent, self.box)):
            return False
        return not (self.sections and region.bbox) or any(
            each.overlaps(region.bbox) for each in self.sections
        )


EVERYTHING = FeedFilter()


class FilterIndex:
    """A set of filters, each in a slot of a table that compiled code compares with the lines' columns."""

    def __init__(self) -> None:
        self._slots: dict[FeedFilter, int] = {}
        self._filters: dict[int, FeedFilter] = {}
        self._table = np.zeros(0, _FILTER)
        self.areas = np.zeros(0, AREA)
        """For each slot, ground that holds all that its filter wants."""
        self._meanings: dict[str | None, Table] = {}
        """For each word that lines have had: what it means to the filter in each slot."""

    def __len__(self) -> int:
        return len(self._slots)

    def add(self, wanted: FeedFilter) -> None:
        """Add a filter that it does not have."""
        if len(self._slots) == len(self._table):
            self._table, self._meanings = widened(self._table, 2 * len(self._slots) + 1), {}
            self._table["axes"][len(self._slots) :] = _FREE_SLOT
            self.areas = widened(self.areas, len(self._table))
            self.areas[len(self._slots) :] = NOWHERE
        slot = self._slots[wanted] = int((self._table["axes"] == _FREE_SLOT).argmax())
        self._filters[slot], self._table[slot], self.areas[slot] = wanted, _row_of(wanted), _area_of(wanted)
        for word, meanings in self._meanings.items():
            meanings[slot] = _meaning(word, wanted)

    def remove(self, wanted: FeedFilter) -> None:
        """Remove a filter that was added."""
        del self._filters[slot := self._slots.pop(wanted)]
        self._table["axes"][slot], self.areas[slot] = _FREE_SLOT, NOWHERE

    def shares(self, stretch: Stretch) -> dict[FeedFilter, list[int]]:
        """Return the rows of the lines that pass, in order, for each filter that any of them passes."""
        return self._match(stretch) if self._slots and stretch else {}

    def _match(self, stretch: Stretch) -> dict[FeedFilter, list[int]]:
        outlines, words = stretch.outlines
        meanings = np.array([self._meanings_of(word) for word in words])
        slots, rows, unsure = _candidates(self._table, meanings, outlines, *stretch.northward)
        if len(unsure):
            failed = unsure[~self._are_matches(stretch, slots[unsure], rows[unsure])]
            slots, rows = np.delete(slots, failed), np.delete(rows, failed)
        passes = _pass_later_lines(slots, rows, *stretch.by_event, count := len(stretch))
        passes.sort()
        return {
            self._filters[slot]: [each % count for each in own]
            for slot, own in itertools.groupby(passes.tolist(), count.__rfloordiv__)
        }

    def _meanings_of(self, word: str | None) -> Table:
        if word not in self._meanings:
            meanings = self._meanings[word] = np.zeros(len(self._table), np.uint8)
            meanings[list(self._filters)] = [_meaning(word, wanted) for wanted in self._filters.values()]
        return self._meanings[word]

    def _are_matches(self, stretch: Stretch, slots: Ints, rows: Ints) -> Mask:
        """Decide the pairs of a slot and a revision that need a section's outline, or a region's box."""
        outlines, matches = stretch.outlines.rows.take(rows), np.zeros(len(rows), np.bool_)
        places = np.array([outlines["semi_major_m"], outlines["lat"], outlines["lon"]])
        is_vague = np.isnan(places).any(axis=0) | (outlines["status"] == DELAYED)
        vague, placed = np.flatnonzero(is_vague), np.flatnonzero(~is_vague)
        for own in np.split(placed, np.flatnonzero(np.diff(slots[placed])) + 1) if len(placed) else ():
            for section in self._filters[slots[own[0]]].sections:
                matches[own] |= section.are_within(*places[:, own])
        distinct, numbers = np.unique(rows[vague], return_inverse=True)
        lines = stretch.revisions.take(distinct).locations()
        pairs = zip(slots[vague].tolist(), numbers.tolist(), strict=True)
        matches[vague] = [_may_be_within(lines[number], self._filters[slot]) for slot, number in pairs]
        return matches


def warm_up_filters() -> None:
    """Compile the code that filters lines, or load it from the cache, so that no client waits for that."""
    FilterIndex()._match(Stretch(NO_LINES, lambda lines: lines, []))
    warm_up_boxes()


def areas_of(wanted: FeedFilter) -> Table:
    """Return the `AREA` of one filter."""
    return np.array([_area_of(wanted)], AREA)


def _area_of(wanted: FeedFilter) -> tuple[object, ...]:
    if wanted.box:
        return area_row(IN_METRES if wanted.frame else IN_DEGREES, wanted.box)
    return area_row(IN_DEGREES, *_round_sections(wanted)) if wanted.sections else EVERYWHERE


def _round_sections(wanted: FeedFilter) -> tuple[Box, float]:
    """Return the box that holds all of a filter's sections, and the least `shrink` among them."""
    wests, souths, easts, norths = zip(*[each.box for each in wanted.sections] or [(0.0,) * 4], strict=True)
    shrink = min((section.shrink for section in wanted.sections), default=0.0)
    return (min(wests), min(souths), max(easts), max(norths)), shrink


def _row_of(wanted: FeedFilter) -> tuple[object, ...]:
    axes = _NO_BOX if wanted.box is None else _METRES if wanted.frame else _DEGREES
    return wanted.box or 0.0, *_round_sections(wanted), axes


def _meaning(word: str | None, wanted: FeedFilter) -> int:
    is_its_kind = not wanted.kinds or kind_key(word) in wanted.kinds
    return _ITS_KIND * is_its_kind + _ITS_FRAME * (word == wanted.frame)


def _may_be_within(line: Location, wanted: FeedFilter) -> bool:
    """Return whether a line with no place on the Earth may be on a filter's ground.

    If it has a position in metres, that is known to be in the filter's box.
    """
    touches = wanted.box is None or line.status != "delayed" or _touches(line, wanted.box, wanted.frame)
    return touches and is_in_any(wanted.sections, line)


def _touches(delayed: Location, box: Box, frame: str | None) -> bool:
    """Return whether a line with no position may be in a box. If it gives no region's, it may be in any."""
    if delayed.frame is None:
        return bool(frame) or delayed.region_bbox is None or overlap(delayed.region_bbox, box)
    if frame not in (None, delayed.frame):
        return False
    region_box = delayed.region_bbox_m if frame else delayed.region_bbox
    return delayed.region_bbox_m is None or (region_box is not None and overlap(region_box, box))


@kernel
def _first_from(values: Floats, order: Ints, least: float) -> int:
    """Return the first place in the order of some values whose value is not below `least`."""
    low, high = 0, len(order)
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if values[order[middle]] < least else (low, middle)
    return low


@kernel
def _is_between_sides(wanted: Record, line: Record, frame_meaning: int) -> bool:
    """Return whether a line is between the west and the east side of a filter's box."""
    west, east, is_in_metres = wanted["box"][0], wanted["box"][2], wanted["axes"] == _METRES
    if is_in_metres and not frame_meaning & _ITS_FRAME:
        return False
    at = line["x"] if is_in_metres else line["lon"]
    return bool(west <= at <= east if west <= east else at >= west or at <= east)


@kernel
def _add_in_box(
    rows: Ints, count: int, wanted: Record, meanings: Table, lines: Table, norths: Floats, order: Ints
) -> int:
    """Add to so many rows those of the lines with a position in a filter's box. Return the new count."""
    for place in range(_first_from(norths, order, wanted["box"][1]), len(lines)):
        line = lines[order[place]]
        if not norths[order[place]] <= wanted["box"][3]:
            break
        if line["status"] != DELAYED and _is_between_sides(wanted, line, meanings[line["frame"]]):
            rows[count], count = order[place], count + 1
    return count


@kernel
def _is_near_sections(wanted: Record, line: Record) -> bool:
    """Return whether a line's ellipse may reach the box around a filter's sections."""
    box, reach_deg = wanted["sections_box"], line["semi_major_m"] / METRES_A_DEGREE + _ROUNDING_DEG
    if math.isnan(line["lat"] + line["lon"] + reach_deg):
        return bool(line["status"] != RETRACTED)
    across_deg = max(box[0] - line["lon"], line["lon"] - box[2]) * wanted["shrink"]
    return bool(max(box[1] - line["lat"], line["lat"] - box[3], across_deg) <= reach_deg)


@brief
def _candidates(
    filters: Table, meanings: Table, lines: Table, norths: Floats, orders: Ints
) -> tuple[Ints, Ints, Ints]:
    """Return the slots and the rows of the pairs that may match, by slot, and which of the pairs are unsure.

    `norths` has the lines' y and their latitude. By their `orders`, a box tries only the lines in its band.
    """
    delayed, num_delayed = np.empty(len(lines), np.int64), 0
    for row in range(len(lines)):
        delayed[num_delayed], num_delayed = row, num_delayed + (lines[row]["status"] == DELAYED)
    # Each list begins with an item that is dropped at the end, which tells the compiler its type.
    slots, rows, unsure, near = [0], [0], [0], np.empty(len(lines), np.int64)
    for slot in range(len(filters)):
        wanted, axes, count = filters[slot], filters[slot]["axes"], 0
        if axes == _NO_BOX:
            for row in range(len(lines)):
                near[count], count = row, count + 1
        elif axes != _FREE_SLOT:
            for place in range(num_delayed):
                near[count], count = delayed[place], count + 1
            count = _add_in_box(near, count, wanted, meanings[:, slot], lines, norths[axes], orders[axes])
        for place in range(count):
            line, has_sections = lines[near[place]], wanted["shrink"] > 0
            if meanings[line["kind"], slot] & _ITS_KIND and (
                not has_sections or _is_near_sections(wanted, line)
            ):
                if has_sections or (line["status"] == DELAYED and axes != _NO_BOX):
                    unsure.append(len(rows) - 1)
                slots.append(slot)
                rows.append(near[place])
    return np.array(slots)[1:], np.array(rows)[1:], np.array(unsure)[1:]


@brief
def _pass_later_lines(slots: Ints, rows: Ints, events: Ints, by_event: Ints, count: int) -> Ints:
    """Return slot * count + line, once each, for the lines that are matching revisions or come after one.

    The lines are the last `count` of the revisions, and `by_event` is the stable order of their `events`.
    """
    following, last_slots = np.empty(len(events), np.int64), np.empty(len(events), np.int64)
    for place in range(len(events)):
        row, is_last = by_event[place], place + 1 == len(events)
        following[row] = -1 if is_last or events[by_event[place + 1]] != events[row] else by_event[place + 1]
        last_slots[row] = -1
    passes, num_earlier = [0], len(events) - count
    for pair in range(len(slots)):
        slot, row = slots[pair], rows[pair]
        while row >= 0 and last_slots[row] != slot:
            if row >= num_earlier:
                passes.append(slot * count + row - num_earlier)
            last_slots[row] = slot
            row = following[row]
    return np.array(passes)[1:]
