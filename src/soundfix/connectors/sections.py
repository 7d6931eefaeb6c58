"""Sections: the named parts of a site, such as rangers' beats, from the polygons of a GeoJSON or KML file."""

import math
import unicodedata
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
import shapely

from soundfix.feed.packed.layout import RETRACTED
from soundfix.formats.outlines import read_polygons
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.errors import InputError
from soundfix.model.location import Location
from soundfix.site.feed.incidents import Incident
from soundfix.store.queries.areas import REACH_M, Area, meets
from soundfix.store.queries.types import Box, halves, overlap


class Section:
    """One named piece of ground, in degrees of longitude and latitude."""

    def __init__(self, name: str, outline: shapely.Geometry) -> None:
        self.name, self.outline = name, outline
        west, south, east, north = shapely.bounds(outline).tolist()
        self.box: Box = west, south, east, north
        """Most sounds are outside this, which is far quicker to ask than the outline."""
        # With longitudes shrunk by this, a degree is as long in every direction.
        self.shrink = math.cos(math.radians((south + north) / 2))
        self._shrunk = shapely.transform(outline, lambda points: points * (self.shrink, 1.0))
        shapely.prepare([outline, self._shrunk])

    def is_within(self, distance_m: float, lat: float, lon: float) -> bool:
        """Return whether a point is in it, or no further from it than this."""
        (west, south, east, north), degrees = self.box, distance_m / METRES_A_DEGREE
        if max(south - lat, lat - north, (west - lon) * self.shrink, (lon - east) * self.shrink) > degrees:
            return False
        return bool(self.are_within(*np.array([distance_m, lat, lon])))

    def are_within(self, distances_m: Floats, lats: Floats, lons: Floats) -> Mask:
        """Return `is_within` for many points."""
        points = shapely.points(lons * self.shrink, lats)
        return np.asarray(shapely.dwithin(self._shrunk, points, distances_m / METRES_A_DEGREE))

    def overlaps(self, box: Box) -> bool:
        """Return whether it has ground in a box of west, south, east and north."""
        near = (half for half in halves(box) if half[1] <= self.box[3] and half[3] >= self.box[1])
        return any(overlap(half, self.box) and self.outline.intersects(shapely.box(*half)) for half in near)

    def may_hold(self, sound: Location | Incident) -> bool:
        """Return whether a sound may be in it. One whose place on the Earth is not known may be in any."""
        if sound.lat is not None and sound.lon is not None and sound.ellipse:
            return self.is_within(sound.ellipse.semi_major_m, sound.lat, sound.lon)
        return sound.status != "retracted" and (sound.region_bbox is None or self.overlaps(sound.region_bbox))


def is_in_any(sections: Sequence[Section], sound: Location | Incident) -> bool:
    """Return whether a sound may be in one of these sections. If none is given, the whole site is meant."""
    return not sections or any(section.may_hold(sound) for section in sections)


def may_come_into(sections: Sequence[Section], outlines: Table) -> Mask:
    """Return which lines are in one of these sections, or so near that restating may put them there."""
    if not sections:
        return np.ones(len(outlines), np.bool_)
    lats, lons, reach_m = outlines["lat"], outlines["lon"], outlines["semi_major_m"] + REACH_M
    found = np.isnan(lats + reach_m) & (outlines["status"] != RETRACTED)
    for section in sections:
        reach_deg = reach_m / METRES_A_DEGREE
        if len(near := np.flatnonzero(meets(section.box, lons, reach_deg / section.shrink, lats, reach_deg))):
            found[near] |= section.are_within(reach_m[near], lats[near], lons[near])
    return np.asarray(found)


def box_of(sections: Sequence[Section]) -> Box | None:
    """Return the box that holds some sections. If none is given, the whole site is meant."""
    return tuple(shapely.total_bounds([each.outline for each in sections]).tolist()) if sections else None


def area_round(sections: Sequence[Section]) -> Area | None:
    """Return the same as an area."""
    return Area(box) if (box := box_of(sections)) else None


def tidy_name(name: str) -> str:
    """Return a name with one form of each accent, and with none of the padding that exports leave."""
    return " ".join(unicodedata.normalize("NFC", name).replace("\0", " ").split())


def read_sections(data: bytes) -> dict[str, Section]:
    """Return a file's sections by name. Polygons with one name make one section. Raises `InputError`."""
    parts = defaultdict(list)
    for number, (name, outline) in enumerate(read_polygons(data), 1):
        if not (name := tidy_name(name)):
            raise InputError(f"its polygon {number} has no `name`")
        if outline.is_empty:
            raise InputError(f"a polygon of {name!r} has no area")
        parts[name].append(outline)
    return {name: Section(name, shapely.union_all(outlines)) for name, outlines in parts.items()}
