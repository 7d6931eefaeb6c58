"""Finds the events that are in a box once restated, though the archive's index has them as published.

The index is sifted by one rough motion for each frame, with slack for all that the frame has done under its
name. Only the events that pass are restated, and tested exactly.
"""

import numpy as np

from soundfix.model import earth
from soundfix.model.calibration import Frame
from soundfix.model.location import Location, Position
from soundfix.site.epochs.restating import LEAST_SHARED, Points, Similarity
from soundfix.store.atlas import Atlas
from soundfix.store.queries import Box, Query, halves, holds

# Between the epochs that are sampled, a frame can move and come back without a new name. An epoch records how
# far, but one of a release up to 0.4.0 does not, so what one change of ties can do is always allowed.
_LEAST_STRAYED_M = 50.0
_OUTSIDE_M = 25.0  # for sounds outside the arrays, and for the rounding of that record
# No site reaches this far from its frame's origin, and the projection is well behaved within it.
_REACH_DEG = 10.0


class Sieve:
    """One query's box. It learns each frame when the search first meets it."""

    def __init__(self, atlas: Atlas, query: Query) -> None:
        assert query.bbox is not None
        self._atlas, self._box, self._frame = atlas, query.bbox, query.frame
        self._terms: dict[str, str] = {}
        """By frame: an SQL condition on x and y."""

    def knows(self, frame: str) -> bool:
        """Return whether a frame's events are being sifted. Those of any other all pass."""
        return frame in self._terms

    def learn(self, frame: str, epoch: int | None) -> None:
        """Begin to sift a frame's events, given an epoch that has it."""
        samples: dict[str, list[tuple[Frame, Points, Points]]] = {}
        strayed_m = _LEAST_STRAYED_M
        if epoch is not None and not self._atlas.is_steady(frame):
            for number in sorted(self._atlas.life_of(frame, epoch)):
                strayed_m = max(strayed_m, self._atlas.survey(number).strayed_m.get(frame, 0.0))
                passage = self._atlas.passage(number, frame)
                for pair in passage.pairs() if passage else ():
                    if len(pair[1]) >= LEAST_SHARED:
                        samples.setdefault(pair[0].name, []).append(pair)
        terms = [
            _term(pairs, box_m, strayed_m)
            for pairs in samples.values()
            for box_m in self._in_metres(pairs[0][0])
        ]
        self._terms[frame] = " OR ".join(terms) or "false"

    def condition(self) -> tuple[str, list[object]]:
        """Return SQL, and its values, that is true of at least the located events that are in the box."""
        west, south, east, north = self._box
        x, y = ("lon", "lat") if self._frame is None else ("x", "y")
        published = f"({x} >= ? {'AND' if west <= east else 'OR'} {x} <= ?) AND {y} BETWEEN ? AND ?"
        cases = "".join(f" WHEN ? THEN {term}" for term in self._terms.values())
        restated = f"CASE frame{cases} ELSE true END" if cases else "true"
        return f"({published} OR {restated})", [west, east, south, north, *self._terms]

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


def _term(pairs: list[tuple[Frame, Points, Points]], box_m: Box, strayed_m: float) -> str:
    fit = Similarity.fit(*(np.concatenate([pair[side] for pair in pairs]) for side in (1, 2)))
    # Fewer placements than this, that have moved by themselves, take no sound with them.
    slack_m = max(np.sort(fit.misses_m(old_m, new_m))[-LEAST_SHARED] for _, old_m, new_m in pairs)
    slack_m += strayed_m + _OUTSIDE_M
    turn, shift_m = fit.turn, fit.to_m - fit.turn * fit.from_m
    west, south, east, north = np.array(box_m) - [shift_m.real, shift_m.imag] * 2
    return (
        f"{turn.real} * x - {turn.imag} * y BETWEEN {west - slack_m} AND {east + slack_m} AND "
        f"{turn.imag} * x + {turn.real} * y BETWEEN {south - slack_m} AND {north + slack_m}"
    )
