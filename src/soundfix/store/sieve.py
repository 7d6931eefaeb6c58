"""Finds the events that are in a box once restated, though the archive's index has them as published.

The index is sifted by one rough motion for each frame, with slack for all that the frame has done under its
name. Only the events that pass are restated, and tested exactly.
"""

from typing import NamedTuple

import numpy as np

from soundfix.model import earth
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import Frame
from soundfix.model.location import Location, Position
from soundfix.site.epochs.restating import LEAST_SHARED, Points, Similarity
from soundfix.store.atlas import Atlas
from soundfix.store.queries import Box, Query, halves, holds
from soundfix.store.segments.directory import Directory
from soundfix.store.segments.lines import BOUNDS, code_of

# Between the epochs that are sampled, a frame can move and come back without a new name. An epoch records how
# far, but one of a release up to 0.4.0 does not, so what one change of ties can do is always allowed.
_LEAST_STRAYED_M = 50.0
_OUTSIDE_M = 25.0  # for sounds outside the arrays, and for the rounding of that record
# No site reaches this far from its frame's origin, and the projection is well behaved within it.
_REACH_DEG = 10.0
# The index rounds a position by less than these.
_ROUNDING_M = 2.0
_ROUNDING_DEG = 2e-5


class _Term(NamedTuple):
    """A published position may be in the query's box if, once it is turned and scaled, it is in this one."""

    turn: complex
    box_m: Box


class Sieve:
    """One query's box. It learns each frame when the search first meets it."""

    def __init__(self, atlas: Atlas, query: Query) -> None:
        assert query.bbox is not None
        self._atlas, self._box, self._frame = atlas, query.bbox, query.frame
        self._terms: dict[int, list[_Term]] = {}
        """By the `code_of` each frame that is being sifted. The events of any other all pass."""

    def of_new_frames(self, rows: Table) -> list[int]:
        """Return the cursor of one located line of each frame that has yet to be learned."""
        new = rows.compress(~(np.isin(rows["frame"], [0, *self._terms]) | np.isnan(rows["x"])))
        return list(map(int, new["cursor"][np.unique(new["frame"], return_index=True)[1]]))

    def learn(self, line: Location) -> None:
        """Begin to sift the events of a located line's frame."""
        frame, epoch = line.frame or "", line.solved_epoch
        samples: dict[str, list[tuple[Frame, Points, Points]]] = {}
        strayed_m = _LEAST_STRAYED_M
        if epoch is not None and not self._atlas.is_steady(frame):
            for number in sorted(self._atlas.life_of(frame, epoch)):
                strayed_m = max(strayed_m, self._atlas.survey(number).strayed_m.get(frame, 0.0))
                passage = self._atlas.passage(number, frame)
                for pair in passage.pairs() if passage else ():
                    if len(pair[1]) >= LEAST_SHARED:
                        samples.setdefault(pair[0].name, []).append(pair)
        self._terms[code_of(frame)] = [
            _term(pairs, box_m, strayed_m)
            for pairs in samples.values()
            for box_m in self._in_metres(pairs[0][0])
        ]

    def tiles(self, directory: Directory) -> Mask:
        """Return which tiles of the index may have an event that is in the box."""
        lows, highs = np.full((2, len(directory)), np.nan, [(field, "f8") for field in BOUNDS])
        for field, column in BOUNDS.items():
            rows, *ends = directory.ranges(column)
            lows[field][rows], highs[field][rows] = ends
        return self.may_hold(lows, highs)

    def may_hold(self, lows: Table, highs: Table) -> Mask:
        """Return which rectangles, given as their `BOUNDS`, may reach the box. One with no position may."""

        def middle_and_half(field: str, rounding: float) -> tuple[Floats, Floats]:
            low, high = lows[field].astype(np.float64), highs[field].astype(np.float64)
            return (low + high) / 2, (high - low) / 2 + rounding

        x_m, y_m = (middle_and_half(field, _ROUNDING_M) for field in ("x", "y"))
        in_degrees = (middle_and_half(field, _ROUNDING_DEG) for field in ("lon", "lat"))
        across, along = in_degrees if self._frame is None else (x_m, y_m)
        found: Mask = np.isnan(lows["x"]) | ~np.isin(lows["frame"], list(self._terms))
        for box in halves(self._box):
            found |= _meets(box, *across, *along)
        middle_m, radius_m = x_m[0] + 1j * y_m[0], np.hypot(x_m[1], y_m[1])
        for frame, terms in self._terms.items():
            for turn, box_m in terms:
                turned_m, reach_m = turn * middle_m, abs(turn) * radius_m
                found |= (lows["frame"] == frame) & _meets(
                    box_m, turned_m.real, reach_m, turned_m.imag, reach_m
                )
        return found

    def holds(self, line: Location) -> bool:
        """Return whether a restated line is in the box. Metres of a former frame mean it as published."""
        if self._frame is None:
            return line.lon is not None and line.lat is not None and holds(self._box, line.lon, line.lat)
        place = line.as_published if line.frame != self._frame else Position.of(line)
        return place is not None and place.frame == self._frame and holds(self._box, place.x, place.y)

    def _in_metres(self, frame: Frame) -> list[Box]:
        if self._frame is not None:
            return [self._box] if frame.name == self._frame else []
        if frame.origin_lat_lon is None:
            return []
        lat, lon = frame.origin_lat_lon
        boxes_m = []
        for west, south, east, north in halves(self._box):
            for turn_deg in (-360, 0, 360):
                lons = np.clip([west + turn_deg, east + turn_deg], lon - _REACH_DEG, lon + _REACH_DEG)
                lats = np.clip([south, north], lat - _REACH_DEG, lat + _REACH_DEG)
                if lons[0] < lon + _REACH_DEG and lons[1] > lon - _REACH_DEG:
                    # A box's sides bulge most on the central meridian, and on the equator.
                    grid = np.meshgrid([*lons, np.clip(lon, *lons)], [*lats, np.clip(0, *lats)])
                    x_m, y_m = earth.projection(frame.origin_lat_lon)(*grid)
                    boxes_m.append((x_m.min(), y_m.min(), x_m.max(), y_m.max()))
        return boxes_m


def _term(pairs: list[tuple[Frame, Points, Points]], box_m: Box, strayed_m: float) -> _Term:
    fit = Similarity.fit(*(np.concatenate([pair[side] for pair in pairs]) for side in (1, 2)))
    # Fewer placements than this, that have moved by themselves, take no sound with them.
    slack_m = max(np.sort(fit.misses_m(old_m, new_m))[-LEAST_SHARED] for _, old_m, new_m in pairs)
    slack_m += strayed_m + _OUTSIDE_M
    turn, shift_m = fit.turn, fit.to_m - fit.turn * fit.from_m
    west, south, east, north = np.array(box_m) - [shift_m.real, shift_m.imag] * 2
    return _Term(turn, (west - slack_m, south - slack_m, east + slack_m, north + slack_m))


def _meets(box: Box, x: Floats, half_x: Floats, y: Floats, half_y: Floats) -> Mask:
    west, south, east, north = box
    return (x + half_x >= west) & (x - half_x <= east) & (y + half_y >= south) & (y - half_y <= north)
