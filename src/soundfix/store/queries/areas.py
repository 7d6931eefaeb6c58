"""A piece of ground that a caller asks about, and the arrays on it. No I/O."""

from typing import NamedTuple

import numpy as np

from soundfix.districts.overview import Overview
from soundfix.model import earth
from soundfix.model.arrays import Floats, Mask
from soundfix.model.calibration import Frame
from soundfix.store.queries.types import Box, halves

REACH_M = 1000.0
"""On a site of districts, restating seldom moves a sound further than this within one frame."""

# No site reaches this far from its frame's origin, and the projection is well behaved within it.
_REACH_DEG = 10.0


class Area(NamedTuple):
    """A box: in a frame's metres, or with no frame in degrees."""

    box: Box
    frame: str | None = None

    def in_metres(self, frame: Frame) -> list[Box]:
        """Return boxes in a frame that hold all the ground which it has in the area."""
        if self.frame is not None:
            return [self.box] if frame.name == self.frame else []
        if frame.origin_lat_lon is None:
            return []
        lat, lon = frame.origin_lat_lon
        boxes_m = []
        for west, south, east, north in halves(self.box):
            for turn_deg in (-360, 0, 360):
                lons = np.clip([west + turn_deg, east + turn_deg], lon - _REACH_DEG, lon + _REACH_DEG)
                lats = np.clip([south, north], lat - _REACH_DEG, lat + _REACH_DEG)
                if lons[0] < lon + _REACH_DEG and lons[1] > lon - _REACH_DEG:
                    # A box's sides bulge most on the central meridian, and on the equator.
                    grid = np.meshgrid([*lons, np.clip(lon, *lons)], [*lats, np.clip(0, *lats)])
                    x_m, y_m = earth.projection(frame.origin_lat_lon)(*grid)
                    boxes_m.append((x_m.min(), y_m.min(), x_m.max(), y_m.max()))
        return boxes_m

    def holds(self, across: Floats, along: Floats) -> Mask:
        """Return which points are in it, given their x and y, or their longitudes and latitudes."""
        return np.asarray(np.any([meets(half, across, 0.0, along, 0.0) for half in halves(self.box)], axis=0))

    def arrays_near(self, overview: Overview, reach_m: float) -> Mask:
        """Return at least those of an epoch's arrays that are placed within some distance of it."""
        rows, found = overview.arrays, np.zeros(len(overview.arrays), np.bool_)
        for index, frame in enumerate(overview.frames):
            for box_m in self.in_metres(frame):
                x_m, y_m, _ = rows["position_m"][own := np.flatnonzero(rows["frame"] == index)].T
                found[own[meets(box_m, x_m, reach_m, y_m, reach_m)]] = True
        return found

    def arrays_in(self, overview: Overview) -> Mask:
        """Return which of an epoch's arrays are placed in it, to within a metre or two."""
        found = self.arrays_near(overview, 0.0)
        if self.frame is None:
            lat, lon = overview.lat_lon(np.flatnonzero(found)).T
            found[found] = self.holds(lon, lat)
        return found


def meets(box: Box, x: Floats, half_x: Floats | float, y: Floats, half_y: Floats | float) -> Mask:
    """Return which rectangles reach a box, given their middles and half their sides."""
    west, south, east, north = box
    return (x + half_x >= west) & (x - half_x <= east) & (y + half_y >= south) & (y - half_y <= north)
