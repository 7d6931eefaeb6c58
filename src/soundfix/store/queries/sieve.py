"""Finds the events that are in a box once restated, though the archive's index has them as published.

The index is sifted by one rough motion for each frame, with slack for all that the frame has done under its
name. Only the events that pass are restated, and tested exactly. On a site of districts, a frame that is
in force gets a wide slack and no motion, and `Strays` finds the events that have come from further away.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from soundfix.model import earth
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import Frame
from soundfix.model.location import Location, Position
from soundfix.site.epochs.restating import LEAST_SHARED, Points, Similarity
from soundfix.store.queries.areas import REACH_M, Area, meets
from soundfix.store.queries.atlas import Atlas
from soundfix.store.queries.strays import Strays
from soundfix.store.queries.types import Box, Query, halves, holds
from soundfix.store.segments.directory import Directory
from soundfix.store.segments.lines import BOUNDS, code_of

# Between the epochs that are sampled, a frame can move and come back without a new name. An epoch records how
# far, but one of a release up to 0.4.0 does not, so what one change of ties can do is always allowed.
_LEAST_STRAYED_M = 50.0
_OUTSIDE_M = 25.0  # for sounds outside the arrays, and for the rounding of that record
_ELLIPSE_GROWTH = 3.0  # Restating is taken to widen no ellipse more, besides the slack for its move.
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
        self._area = Area(query.bbox, query.frame)
        self._strays = Strays(atlas, self._area) if atlas.is_cut else None
        self._terms: dict[int, list[_Term]] = {}
        """By the `code_of` each frame that is being sifted. The events of any other all pass."""

    def of_new_frames(self, rows: Table) -> list[int]:
        """Return the cursor of one located line of each frame that has yet to be learned."""
        new = rows.compress(~(np.isin(rows["frame"], [0, *self._terms]) | np.isnan(rows["x"])))
        return list(map(int, new["cursor"][np.unique(new["frame"], return_index=True)[1]]))

    def learn(self, line: Location) -> None:
        """Begin to sift the events of a located line's frame."""
        atlas, name, epoch = self._atlas, line.frame or "", line.solved_epoch
        terms = self._terms[code_of(name)] = list[_Term]()
        if epoch is None or atlas.is_steady(name):
            return
        in_force = [frame for frame in atlas.surveys.frames(atlas.epoch) if frame.name == name]
        if not atlas.is_cut:
            terms += self._fitted(name, epoch)
        elif in_force:
            slack_m = (REACH_M + atlas.strayed_m(name)) * np.array([-1, -1, 1, 1])
            terms += [_Term(1, tuple(box_m + slack_m)) for box_m in self._area.in_metres(in_force[0])]

    def _fitted(self, frame: str, epoch: int) -> list[_Term]:
        """Return a frame's terms by how its arrays have moved throughout its life."""
        atlas, strayed_m = self._atlas, _LEAST_STRAYED_M
        samples: dict[str, list[tuple[Frame, Points, Points]]] = {}
        for number in sorted(atlas.life_of(frame, epoch)):
            strayed_m = max(strayed_m, atlas.surveys.around(number, None).strayed_m.get(frame, 0.0))
            passage = atlas.passage(number, frame)
            for pair in passage.pairs() if passage else ():
                if len(pair[1]) >= LEAST_SHARED:
                    samples.setdefault(pair[0].name, []).append(pair)
        return [
            _term(pairs, box_m, strayed_m)
            for pairs in samples.values()
            for box_m in self._area.in_metres(pairs[0][0])
        ]

    def tiles(self, directory: Directory) -> Mask:
        """Return which tiles of the index may have an event that is in the box."""
        return self.may_hold(*_bounds_of(directory))

    def may_hold(self, lows: Table, highs: Table) -> Mask:
        """Return which rectangles, given as their `BOUNDS`, may reach the box. One with no position may."""
        middle_and_half = partial(_middle_and_half, lows, highs)
        x_m, y_m = (middle_and_half(field, _ROUNDING_M) for field in ("x", "y"))
        in_degrees = (middle_and_half(field, _ROUNDING_DEG) for field in ("lon", "lat"))
        across, along = in_degrees if self._frame is None else (x_m, y_m)
        found: Mask = np.isnan(lows["x"]) | ~np.isin(lows["frame"], list(self._terms))
        for box in halves(self._box):
            found |= meets(box, *across, *along)
        middle_m, radius_m = x_m[0] + 1j * y_m[0], np.hypot(x_m[1], y_m[1])
        for frame, terms in self._terms.items():
            for turn, box_m in terms:
                turned_m, reach_m = turn * middle_m, abs(turn) * radius_m
                found |= (lows["frame"] == frame) & meets(
                    box_m, turned_m.real, reach_m, turned_m.imag, reach_m
                )
        return _with_strays(found, self._strays, lows, highs)

    def holds(self, line: Location) -> bool:
        """Return whether a restated line is in the box. Metres of a former frame mean it as published."""
        if self._frame is None:
            return line.lon is not None and line.lat is not None and holds(self._box, line.lon, line.lat)
        place = line.as_published if line.frame != self._frame else Position.of(line)
        return place is not None and place.frame == self._frame and holds(self._box, place.x, place.y)


def _term(pairs: list[tuple[Frame, Points, Points]], box_m: Box, strayed_m: float) -> _Term:
    fit = Similarity.fit(*(np.concatenate([pair[side] for pair in pairs]) for side in (1, 2)))
    # Fewer placements than this, that have moved by themselves, take no sound with them.
    slack_m = max(np.sort(fit.misses_m(old_m, new_m))[-LEAST_SHARED] for _, old_m, new_m in pairs)
    slack_m += strayed_m + _OUTSIDE_M
    turn, shift_m = fit.turn, fit.to_m - fit.turn * fit.from_m
    west, south, east, north = np.array(box_m) - [shift_m.real, shift_m.imag] * 2
    return _Term(turn, (west - slack_m, south - slack_m, east + slack_m, north + slack_m))


class RoughSieve:
    """Leaves out the events of a site of districts that are far from a box in degrees, ellipse and all."""

    def __init__(self, atlas: Atlas, box: Box) -> None:
        tied = [frame.name for frame in atlas.surveys.frames(atlas.epoch) if frame.origin_lat_lon]
        self._box, self._frames = box, list(map(code_of, tied))
        self._strays = Strays(atlas, Area(box))
        self._slack_m = REACH_M + max(map(atlas.strayed_m, tied), default=0.0)

    def tiles(self, directory: Directory) -> Mask:
        """As in `Sieve`."""
        return self.may_hold(*_bounds_of(directory))

    def may_hold(self, lows: Table, highs: Table) -> Mask:
        """As in `Sieve`."""
        reach_deg = (self._slack_m + _ELLIPSE_GROWTH * highs["semi_major_m"]) / earth.METRES_A_DEGREE
        (lon, across), (lat, along) = (_middle_and_half(lows, highs, field, 0.0) for field in ("lon", "lat"))
        is_near = meets(self._box, lon, across + reach_deg / np.cos(np.radians(lat)), lat, along + reach_deg)
        found = is_near | np.isnan(lat + reach_deg) | ~np.isin(lows["frame"], self._frames)
        return _with_strays(found, self._strays, lows, highs)


def _with_strays(found: Mask, strays: Strays | None, lows: Table, highs: Table) -> Mask:
    if strays and not found.all():
        found[~found] = strays.may_hold(lows.compress(~found), highs.compress(~found))
    return found


def _bounds_of(directory: Directory) -> tuple[Table, Table]:
    lows, highs = np.full((2, len(directory)), np.nan, [(field, "f8") for field in BOUNDS])
    for field, column in BOUNDS.items():
        rows, *ends = directory.ranges(column)
        lows[field][rows], highs[field][rows] = ends
    return lows, highs


def _middle_and_half(lows: Table, highs: Table, field: str, rounding: float) -> tuple[Floats, Floats]:
    low, high = lows[field].astype(np.float64), highs[field].astype(np.float64)
    return (low + high) / 2, (high - low) / 2 + rounding
