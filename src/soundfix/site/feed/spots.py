"""Where and when each incident has been heard. A spot is one incident in one frame.

An old line that is read again must not hide a place in a newer frame, which is why frames are kept apart.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.jit import brief, compiled
from soundfix.model.tables import rows_of, widened
from soundfix.site.feed.places import PLACE, SHOT_KIND, is_apart, is_engine

_CELL_M = 200.0  # A bang's search then takes in at most four cells.
# An incident's spot moves to a newer event whose ellipse is at most this much wider.
_FOLLOW_M = 5.0
_RECENT_LINES = 4  # two each, of two runs

_SPOT = np.dtype(
    [
        ("place", PLACE),  # This is its sharpest recent event, or a vehicle's latest.
        ("first", PLACE),  # This is its earliest event.
        ("recent", PLACE, _RECENT_LINES),  # These are an engine's newest events on the feed, in no order.
        ("num_engine_lines", "i8"),
        ("last_s", "f8"),
        ("next", "i8", 2),  # In each of the two indexes, this spot follows it in its chain.
        ("touched", "?"),
        ("has_several", "?"),  # It has had more than one event.
    ],
    align=True,
)
NO_SPOT = -1
_NO_FRAME = -1  # No search finds a spot with this frame.
_BY_INCIDENT = 0
_BY_CELL = 1
_SCATTER = 92_821  # This prime mixes a key's numbers, so that neighbours fall in different chains.


class Spots(NamedTuple):
    """Rows of spots, with two hash indexes."""

    rows: Table
    chains: Ints
    """(2, len(rows)): the first spot of each chain, by incident and by cell."""
    size: Ints
    """Its one element is the number of rows in use."""

    @classmethod
    def empty(cls) -> "Spots":
        """Return none, and no room for any."""
        return cls(np.zeros(1, _SPOT), np.full((2, 1), NO_SPOT), np.zeros(1, np.int64))

    def only(self, kept: Mask, room: int) -> "Spots":
        """Return some of those in use, with room for so many more."""
        count = int(np.count_nonzero(kept))
        rows = widened(rows_of(self.rows, np.flatnonzero(kept)).view((np.void, _SPOT.itemsize)), count + room)
        spots = Spots(rows.view(_SPOT), np.full((2, len(rows)), NO_SPOT), np.array([count]))
        _enter_all(spots)
        return spots


@kernel
def silence_s(spot: Record, time_s: float) -> float:
    """Return how far a time is outside the span in which the incident was heard."""
    return float(max(spot["first"]["time_s"] - time_s, time_s - spot["last_s"], 0.0))


@kernel
def num_recent(spot: Record) -> int:
    """Return how many of a spot's `recent` places are filled."""
    return int(min(spot["num_engine_lines"], _RECENT_LINES))


@kernel
def _chain(spots: Spots, frame: int, high: int, low: int) -> int:
    return ((int(frame) * _SCATTER + high) * _SCATTER + low) % len(spots.rows)


@kernel
def _cell(place: Record) -> tuple[int, int]:
    return math.floor(place["x_m"] / _CELL_M), math.floor(place["y_m"] / _CELL_M)


@kernel
def _relink(spots: Spots, index: int, place: Record, old: int, new: int) -> None:
    """In a place's chain of an index, make what leads to one spot lead to another."""
    high, low = _cell(place)
    if index == _BY_INCIDENT:
        high, low = 0, int(place["incident"])
    chain = _chain(spots, place["frame"], high, low)
    at = spots.chains[index, chain]
    if at == old:
        spots.chains[index, chain] = new
        return
    while spots.rows[at]["next"][index] != old:
        at = spots.rows[at]["next"][index]
    spots.rows[at]["next"][index] = new


@kernel
def _enter(spots: Spots, index: int, at: int) -> None:
    spots.rows[at]["next"][index] = NO_SPOT
    _relink(spots, index, spots.rows[at]["place"], NO_SPOT, at)


@compiled
def _enter_all(spots: Spots) -> None:
    for at in range(spots.size[0]):
        for index in range(2):
            _enter(spots, index, at)


@kernel
def find(spots: Spots, incident: int, frame: int) -> int:
    """Return the row of an incident's spot in a frame, or NO_SPOT."""
    at = int(spots.chains[_BY_INCIDENT, _chain(spots, frame, 0, incident)])
    while at != NO_SPOT:
        if spots.rows[at]["place"]["incident"] == incident and spots.rows[at]["place"]["frame"] == frame:
            break
        at = spots.rows[at]["next"][_BY_INCIDENT]
    return at


@kernel
def around(spots: Spots, place: Record, reach_m: float, found: Ints) -> int:
    """Put in `found` the rows of the spots in the cells that a circle may touch, and return how many."""
    x_m, y_m, frame, count = place["x_m"], place["y_m"], place["frame"], 0
    for column in range(math.floor((x_m - reach_m) / _CELL_M), math.floor((x_m + reach_m) / _CELL_M) + 1):
        for row in range(math.floor((y_m - reach_m) / _CELL_M), math.floor((y_m + reach_m) / _CELL_M) + 1):
            at = spots.chains[_BY_CELL, _chain(spots, frame, column, row)]
            while at != NO_SPOT:
                known = spots.rows[at]["place"]
                if known["frame"] == frame and _cell(known) == (column, row):
                    found[count], count = at, count + 1
                at = spots.rows[at]["next"][_BY_CELL]
    return count


@kernel
def _replaces(place: Record, known: Record) -> bool:
    """Return whether a line says better than an earlier one where their incident is."""
    if place["event"] == known["event"]:
        return True
    if known["kind"] == SHOT_KIND and place["kind"] != SHOT_KIND:
        return False
    if is_engine(known) and not is_engine(place):
        return False
    if place["is_moving"] or (known["is_moving"] and place["is_run"]):
        return bool(place["time_s"] >= known["time_s"])
    if is_engine(place) > is_engine(known) or (place["is_run"] and known["is_rough"]):
        return True
    if is_engine(known) and not known["is_rough"] and is_apart(place, known):
        return False
    return bool(place["semi_major_m"] <= known["semi_major_m"] + _FOLLOW_M)


@kernel
def learn(spots: Spots, place: Record) -> None:
    """Take note of a published line. There must be room for a new spot."""
    at = find(spots, place["incident"], place["frame"])
    if at == NO_SPOT:
        at, spots.size[0] = spots.size[0], spots.size[0] + 1
        spots.rows[at]["place"], spots.rows[at]["first"], spots.rows[at]["last_s"] = place, place, -np.inf
        spots.rows[at]["has_several"] = False
        for index in range(2):
            _enter(spots, index, at)
    elif _replaces(place, spots.rows[at]["place"]):
        _relink(spots, _BY_CELL, spots.rows[at]["place"], at, spots.rows[at]["next"][_BY_CELL])
        spots.rows[at]["place"] = place
        _enter(spots, _BY_CELL, at)
    spot = spots.rows[at]
    spot["has_several"] |= place["event"] != spot["first"]["event"]
    if place["time_s"] < spot["first"]["time_s"] or place["event"] == spot["first"]["event"]:
        spot["first"] = place
    if is_engine(place):
        spot["recent"][spot["num_engine_lines"] % _RECENT_LINES] = place
        spot["num_engine_lines"] += 1
    spot["last_s"], spot["touched"] = max(spot["last_s"], place["time_s"]), True


@brief
def renumber(rows: Table, chains: Ints, size: Ints, places: Table, seen: int, cursors: Ints) -> None:
    """Replace the ids above `seen` in the spots of these places. An incident that a void line began ends."""
    spots, changed = Spots(rows, chains, size), {NO_SPOT}
    for place in places:
        changed.add(find(spots, place["incident"], place["frame"]))
    changed.remove(NO_SPOT)
    for at in changed:
        spot, known = rows[at], rows[at]["place"]
        _relink(spots, _BY_INCIDENT, known, at, spot["next"][_BY_INCIDENT])
        _renumber(known, seen, cursors)
        _renumber(spot["first"], seen, cursors)
        for each in range(num_recent(spot)):
            _renumber(spot["recent"][each], seen, cursors)
        if not known["incident"]:
            _relink(spots, _BY_CELL, known, at, spot["next"][_BY_CELL])
            known["frame"], spot["touched"] = _NO_FRAME, False
            _enter(spots, _BY_CELL, at)
        _enter(spots, _BY_INCIDENT, at)


@kernel
def _renumber(place: Record, seen: int, cursors: Ints) -> None:
    place["event"] = final_id(place["event"], seen, cursors)
    place["incident"] = final_id(place["incident"], seen, cursors)


@kernel
def final_id(number: int, seen: int, cursors: Ints) -> int:
    """Return an id's number, once the lines that were written to follow `seen` have these cursors."""
    return int(cursors[number - seen - 1]) if seen < number <= seen + len(cursors) else number
