"""For each recent line of the feed, the box round all the places that its event has had. No I/O.

A line passes a filter if any revision of its event matches, and looking those up is costly.
These boxes rule out nearly every line of a large site for a small area, at a few nanoseconds each.
Invariant: a line's box holds that line and all the earlier ones of its event. It may hold more.
"""

import math
from collections.abc import Iterable

import numpy as np

from soundfix.feed.packed.layout import DELAYED, RETRACTED
from soundfix.feed.packed.lines import NO_LINES
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Ints, Table
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.jit import brief
from soundfix.model.location import RegionState
from soundfix.store.feed.stretch import Stretch
from soundfix.store.queries.types import Box

# The columns. Each is a greatest value, so a west and a south are negated, and two boxes join by `max`.
IN_METRES = 0
IN_DEGREES = 4
"""Each of these is followed by the south, the east and the north."""
REACH_DEG = 8
"""The longest semi-major axis. It is infinite if a line may be anywhere on the Earth."""
_COLUMNS = 9

_LEAST_LINES, _MOST_LINES = 2**16, 2**21  # The most are 100 s of the largest site, and take 75 MB.
_KEPT_S = 60.0


class EventBoxes:
    """A ring, which grows until it has at least a minute of the feed."""

    def __init__(self) -> None:
        self._ring = np.empty((_LEAST_LINES, _COLUMNS), np.float32)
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
        if lines.last_cursor >= self._lap[0] + len(self._ring):
            if published_s < self._lap[1] + _KEPT_S and len(self._ring) < _MOST_LINES:
                # A line's row is its cursor modulo the length, so each is now in the right one of two copies.
                self._ring = np.concatenate([self._ring, self._ring])
            else:
                self._lap = first, published_s
        self._last = lines.last_cursor
        self._after = max(self._after, self._last - len(self._ring))
        _add(self._ring, self._after, heads, lines.lines.outlines().rows)

    def narrow(self, lines: Stretch) -> None:
        """Work out the boxes that were the whole world, from those lines among the ones just added."""
        if lines.revisions.heads["cursor"].item(0) <= self._after:
            heads, (_, order) = lines.revisions.heads, lines.by_event
            _narrow(self._ring, self._after, heads, lines.outlines.rows, order, len(lines))

    def near(self, areas: Table, after: int, last: int, most: int) -> Ints:
        """Return the first cursors with after < cursor <= last whose boxes meet any of these `AREA` rows."""
        return _near(self._ring, self._after, self._last, areas, after, last, most)


AREA = np.dtype([("axes", "i8"), ("least", "f4", 4), ("shrink", "f8")])
"""Some ground. A box meets it if its four columns from `axes` on are no less than these.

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
    """Return a box for each, in the same columns. One of unknown extent is the whole world."""
    rows = [(*_sides(each.bbox_m), *_sides(each.bbox), 0.0) for each in regions]
    return np.array(rows, np.float32).reshape(-1, _COLUMNS)


def _sides(box: Box | None) -> Box:
    west, south, east, north = box or (-math.inf, -math.inf, math.inf, math.inf)
    return (-west, -south, east, north) if west <= east else (math.inf, -south, math.inf, north)


@kernel
def _widen(box: Table, line: Record) -> None:
    """Make a box hold a line. A NaN changes nothing."""
    reach_deg = line["semi_major_m"] / METRES_A_DEGREE
    x, y, lon, lat = line["x"], line["y"], line["lon"], line["lat"]
    if math.isnan(lat + lon + reach_deg):
        reach_deg = math.nan if line["status"] == RETRACTED else math.inf
    values = (-x, -y, x, y, -lon, -lat, lon, lat, reach_deg)
    for column in range(_COLUMNS):
        value = math.inf if line["status"] == DELAYED else values[column]
        if value > box[column]:
            box[column] = value


@kernel
def _fill(box: Table, value: float) -> None:
    for column in range(_COLUMNS):
        box[column] = value


@brief
def _add(ring: Table, after: int, heads: Table, lines: Table) -> None:
    """The box of an event's first line is widened by each later one, so that no links are needed."""
    mask = len(ring) - 1
    for row in range(len(heads)):
        cursor, event = heads[row]["cursor"], heads[row]["event"]
        if not after < event <= cursor:
            _fill(ring[cursor & mask], math.inf)
            continue
        if event == cursor:
            _fill(ring[cursor & mask], -math.inf)
        _widen(ring[event & mask], lines[row])
        for column in range(_COLUMNS):
            ring[cursor & mask, column] = ring[event & mask, column]


@brief
def _narrow(ring: Table, after: int, heads: Table, lines: Table, order: Ints, count: int) -> None:
    """The lines are some revisions, of which the last `count` are new. `order` is by event."""
    box, event = np.empty(_COLUMNS, np.float32), -1
    for row in order:
        if heads[row]["event"] != event:
            _fill(box, -math.inf)
        event, cursor = heads[row]["event"], heads[row]["cursor"]
        _widen(box, lines[row])
        if row >= len(heads) - count and event <= after < cursor:
            for column in range(_COLUMNS):
                ring[cursor & len(ring) - 1, column] = box[column]


@kernel
def _meets(ring: Table, row: int, area: Record) -> bool:
    axes, least, reach_deg, across_deg = area["axes"], area["least"], 0.0, 0.0
    if area["shrink"]:
        reach_deg = ring[row, REACH_DEG] + 1e-4  # That is more than any rounding.
        if reach_deg == math.inf:
            return True
        across_deg = reach_deg / area["shrink"]
    return bool(
        (ring[row, axes] + across_deg >= least[0])
        & (ring[row, axes + 1] + reach_deg >= least[1])
        & (ring[row, axes + 2] + across_deg >= least[2])
        & (ring[row, axes + 3] + reach_deg >= least[3])
    )


@kernel
def _meets_any(boxes: Table, row: int, areas: Table) -> bool:
    for place in range(len(areas)):  # noqa: SIM110 - compiled code has no generators
        if _meets(boxes, row, areas[place]):
            return True
    return False


@brief
def rows_near(boxes: Table, areas: Table) -> Ints:
    """Return the rows of the boxes that meet any of some areas."""
    rows, count = np.empty(len(boxes), np.int64), 0
    for row in range(len(boxes)):
        rows[count], count = row, count + _meets_any(boxes, row, areas)
    return rows[:count]


@brief
def _near(ring: Table, known: int, newest: int, areas: Table, after: int, last: int, most: int) -> Ints:
    cursors, count = np.empty(max(min(most, last - after), 0), np.int64), 0
    for cursor in range(after + 1, last + 1):
        if count == len(cursors):
            break
        is_near = not known < cursor <= newest or _meets_any(ring, cursor & len(ring) - 1, areas)
        cursors[count], count = cursor, count + is_near
    return cursors[:count]


def warm_up_boxes() -> None:
    """Compile this code, or load it from the cache."""
    ring, areas, lines = boxes_of_regions(()), np.zeros(0, AREA), NO_LINES.outlines().rows
    _add(ring, 0, NO_LINES.heads, lines)
    _narrow(ring, 0, NO_LINES.heads, lines, _near(ring, 0, 0, areas, 0, 0, 0), len(rows_near(ring, areas)))
