"""For each recent line of the feed, the box round all the places that its event has had. No I/O.

A line passes a filter if any revision of its event matches, and looking those up is costly.
These boxes rule out nearly every line of a large site for a small area, in under a nanosecond each.
Invariant: a line's box holds that line and all the earlier ones of its event. It may hold more.
"""

import math
from collections.abc import Iterable

import numpy as np

from soundfix.feed.packed.layout import DELAYED, RETRACTED
from soundfix.feed.packed.lines import NO_LINES
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.jit import brief, inlined_unchecked
from soundfix.model.location import RegionState
from soundfix.store.feed.stretch import Stretch
from soundfix.store.queries.types import Box

# Boxes are kept in a table with a row for each of their numbers, so that many are compared at once.
# These are the rows. Each is a greatest value, so a west and a south are negated.
IN_METRES = 0
IN_DEGREES = 4
"""Each of these is followed by the south, the east and the north."""
REACH_DEG = 8
"""The longest semi-major axis. It is infinite if a line may be anywhere on the Earth."""
_NUMBERS = 9

_LEAST_LINES, _MOST_LINES = 2**16, 2**20  # The most are 50 s of the largest site, and take 38 MB.
_KEPT_S = 60.0
_ROUNDING_DEG = 1e-4  # That is more than 32 bits lose.
_COMPARED_AT_ONCE = 2**15


class EventBoxes:
    """A ring, which grows until it has a minute of the feed, or its most lines."""

    def __init__(self) -> None:
        self._ring = np.empty((_NUMBERS, _LEAST_LINES), np.float32)
        self._after = self._last = 0
        """It has the lines with after < cursor <= last."""
        self._lap = 0, -math.inf
        """The cursor and the `published` at which it last began to fill the ring again."""

    def add(self, lines: Stretch) -> None:
        """Take the next lines. The box of one whose event began before them all is the whole world."""
        heads = lines.lines.heads
        first, published_s = heads["cursor"].item(0), heads["published_s"].item(0)
        if first != self._last + 1:
            self._after = self._last = first - 1
            self._lap = first, published_s
        if lines.last_cursor >= self._lap[0] + (length := self._ring.shape[1]):
            if published_s < self._lap[1] + _KEPT_S and length < _MOST_LINES:
                # A line's place is its cursor modulo the length, so each is in the right one of two copies.
                self._ring = np.tile(self._ring, 2)
            else:
                self._lap = first, published_s
        self._last = lines.last_cursor
        self._after = max(self._after, self._last - self._ring.shape[1])
        _add(self._ring, self._after, heads, lines.lines.outlines().rows)

    def narrow(self, lines: Stretch) -> None:
        """Work out the boxes that were the whole world, from those lines among the ones just added."""
        if lines.revisions.heads["cursor"].item(0) <= self._after:
            heads, (_, order) = lines.revisions.heads, lines.by_event
            _narrow(self._ring, self._after, heads, lines.outlines.rows, order, len(lines))

    def near(self, areas: Table, after: int, last: int, most: int) -> Ints:
        """Return the first cursors with after < cursor <= last whose boxes meet any of these `AREA` rows."""
        known = last if last > self._last else min(max(self._after, after), last)
        found, length = [np.arange(after + 1, min(known, after + most) + 1)], self._ring.shape[1]
        while known < last and sum(map(len, found)) < most:
            start = (known + 1) % length
            count = min(last - known, length - start, _COMPARED_AT_ONCE)
            found.append(known + 1 + _near(self._ring, start, count, areas))
            known += count
        return np.concatenate(found)[:most]


AREA = np.dtype([("axes", "i8"), ("least", "f4", 4), ("shrink", "f8")])
"""Some ground. A box meets it if its four numbers from `axes` on are no less than these.

If `shrink` is not 0, the box is first widened by its reach. See `Section.shrink`.
"""


EVERYWHERE = IN_METRES, -math.inf, 0.0
NOWHERE = IN_METRES, math.nan, 0.0
"""These two are `AREA` rows."""


def area_row(axes: int, box: Box, shrink: float = 0.0) -> tuple[object, ...]:
    """Return the `AREA` of a west, south, east and north. One across the 180th meridian goes all round."""
    less_west, less_south, east, north = _sides(box)
    # Rounding keeps the order of two numbers, so it makes no box miss an area that it meets.
    return axes, np.clip([-east, -north, -less_west, -less_south], -1e30, 1e30), shrink


def boxes_of_regions(regions: Iterable[RegionState]) -> Table:
    """Return a box for each, in the same kind of table. One of unknown extent is the whole world."""
    rows = [(*_sides(each.bbox_m), *_sides(each.bbox), 0.0) for each in regions]
    return np.array(rows, np.float32).reshape(-1, _NUMBERS).T.copy()


def _sides(box: Box | None) -> Box:
    west, south, east, north = box or (-math.inf, -math.inf, math.inf, math.inf)
    return (-west, -south, east, north) if west <= east else (math.inf, -south, math.inf, north)


def places_near(boxes: Table, areas: Table) -> Ints:
    """Return the places of the boxes that meet any of some areas."""
    return _near(boxes, 0, boxes.shape[1], areas)


def warm_up_boxes() -> None:
    """Compile this code, or load it from the cache."""
    ring, lines = np.empty((_NUMBERS, 2), np.float32), NO_LINES.outlines().rows
    _add(ring, 0, NO_LINES.heads, lines)
    _narrow(ring, 0, NO_LINES.heads, lines, places_near(ring, np.zeros(0, AREA)), 0)


@kernel
def _widen(boxes: Table, place: int, line: Record) -> None:
    """Make a box hold a line. A NaN changes nothing."""
    reach_deg = line["semi_major_m"] / METRES_A_DEGREE
    x, y, lon, lat = line["x"], line["y"], line["lon"], line["lat"]
    if math.isnan(lat + lon + reach_deg):
        reach_deg = math.nan if line["status"] == RETRACTED else math.inf
    values = (-x, -y, x, y, -lon, -lat, lon, lat, reach_deg)
    for row in range(_NUMBERS):
        value = math.inf if line["status"] == DELAYED else values[row]
        if value > boxes[row, place]:
            boxes[row, place] = value


@kernel
def _fill(boxes: Table, place: int, value: float) -> None:
    for row in range(_NUMBERS):
        boxes[row, place] = value


@kernel
def _copy(boxes: Table, place: int, others: Table, other_place: int) -> None:
    for row in range(_NUMBERS):
        others[row, other_place] = boxes[row, place]


@brief
def _add(ring: Table, after: int, heads: Table, lines: Table) -> None:
    """The box of an event's first line is widened by each later one, so that no links are needed."""
    mask = ring.shape[1] - 1
    for row in range(len(heads)):
        cursor, event = heads[row]["cursor"], heads[row]["event"]
        if not after < event <= cursor:
            _fill(ring, cursor & mask, math.inf)
            continue
        if event == cursor:
            _fill(ring, cursor & mask, -math.inf)
        _widen(ring, event & mask, lines[row])
        _copy(ring, event & mask, ring, cursor & mask)


@brief
def _narrow(ring: Table, after: int, heads: Table, lines: Table, order: Ints, count: int) -> None:
    """The lines are some revisions, of which the last `count` are new. `order` is by event."""
    box, event = np.empty((_NUMBERS, 1), np.float32), -1
    for row in order:
        if heads[row]["event"] != event:
            _fill(box, 0, -math.inf)
        event, cursor = heads[row]["event"], heads[row]["cursor"]
        _widen(box, 0, lines[row])
        if row >= len(heads) - count and event <= after < cursor:
            _copy(box, 0, ring, cursor & ring.shape[1] - 1)


@inlined_unchecked
def _mark(boxes: Table, start: int, area: Record, are_near: Mask) -> None:
    """Mark those of some consecutive boxes that meet an area."""
    axes, least, shrink = area["axes"], area["least"], area["shrink"]
    wests, souths = boxes[axes][start:], boxes[axes + 1][start:]
    easts, norths, reaches = boxes[axes + 2][start:], boxes[axes + 3][start:], boxes[REACH_DEG][start:]
    west, south, east, north = least[0], least[1], least[2], least[3]
    if not shrink:
        for at in range(len(are_near)):
            is_across = (wests[at] >= west) & (easts[at] >= east)
            are_near[at] |= is_across & (souths[at] >= south) & (norths[at] >= north)
        return
    for at in range(len(are_near)):
        reach = reaches[at] + _ROUNDING_DEG
        is_across = (wests[at] + reach / shrink >= west) & (easts[at] + reach / shrink >= east)
        is_along = (souths[at] + reach >= south) & (norths[at] + reach >= north)
        are_near[at] |= (is_across & is_along) | (reach == math.inf)


@brief
def _near(boxes: Table, start: int, count: int, areas: Table) -> Ints:
    """Return which of so many boxes from a place on meet any area, counted from that place."""
    assert len(boxes) == _NUMBERS and 0 <= start <= start + count <= boxes.shape[1]
    are_near = np.zeros(count, np.bool_)
    for area in areas:
        _mark(boxes, start, area, are_near)
    return np.nonzero(are_near)[0]
