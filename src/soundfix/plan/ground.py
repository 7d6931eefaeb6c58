"""A site's outline in metres, and points that are spread evenly over it."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import shapely
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats
from soundfix.model.earth import projection
from soundfix.model.errors import InputError

# One map projection serves the whole plan. At this distance from its middle it is 0.2% out of scale.
MAX_REACH_M = 400_000.0
_LEAST_AREA_M2 = 10_000.0
_MOST_GRID_POINTS = 30_000_000
_CELLS_PER_POINT = 12
_LEAST_CELLS = 20_000
_NUM_RELAXATIONS = 20
# A shot at the edge has arrays on one side only. Ground there therefore weighs this much more, which
# falls off over this share of the spacing.
_EDGE_WEIGHT = 20.0
_EDGE_DEPTH = 0.2
_GAP_SPACINGS = 3.0  # A lane with a wider gap has left the site there.


@dataclass(frozen=True, slots=True)
class Ground:
    """An outline, with x east and y north of `origin`, which is a latitude and a longitude."""

    origin: tuple[float, float]
    outline_m: shapely.Geometry

    @classmethod
    def of(cls, outlines: Sequence[shapely.Geometry]) -> "Ground":
        """Join polygons that are in degrees."""
        lon, lat = np.radians(shapely.get_coordinates(outlines)).T
        if not len(lon):
            raise InputError("its outline encloses no ground")
        # The mean of unit vectors is right on both sides of the 180th meridian.
        origin = round(math.degrees(lat.mean()), 4), round(math.degrees(np.angle(np.exp(1j * lon).sum())), 4)
        flat = shapely.transform(outlines, lambda points: np.column_stack(projection(origin)(*points.T)))
        if not np.abs(shapely.get_coordinates(flat)).max() <= MAX_REACH_M:
            raise InputError(
                f"it reaches over {MAX_REACH_M / 1000:.0f} km from its middle: plan each site by itself"
            )
        outline_m = shapely.union_all(shapely.make_valid(flat, method="structure"))
        if outline_m.area < _LEAST_AREA_M2:
            raise InputError(f"it encloses only {outline_m.area:.0f} m², and a site needs a hectare or more")
        return cls(origin, outline_m)

    def degrees(self, points_m: Floats) -> Floats:
        """Return (n, 2) latitudes and longitudes."""
        lon, lat = projection(self.origin)(points_m[:, 0], points_m[:, 1], inverse=True)
        return np.column_stack([lat, lon]).round(6)

    def cells(self, count: int) -> tuple[Floats, float]:
        """Return the centres of about this many square cells inside the outline, and a cell's side."""
        side_m = math.sqrt(self.outline_m.area / count)
        return self._lattice(side_m, side_m, 0.0), side_m

    def spread(self, count: int) -> Floats:
        """Return (count, 2) points, in an order that a crew can walk.

        They start on a hexagonal lattice, which leaves the smallest gaps. Each then moves to the middle of
        the ground that is nearest to it (Lloyd's algorithm), which fits them to the outline.
        """
        cells_m, _ = self.cells(max(_CELLS_PER_POINT * count, _LEAST_CELLS))
        spacing_m = spacing_of(self.outline_m.area, count)
        while len(points_m := self._lattice(spacing_m, spacing_m * math.sqrt(0.75), 0.5)) < count:
            spacing_m *= 0.99
        edge = KDTree(shapely.get_coordinates(shapely.segmentize(self.outline_m.boundary, spacing_m / 10)))
        # Any that are too many are taken evenly from all over.
        points_m = np.delete(
            points_m, np.linspace(0, len(points_m), len(points_m) - count + 2, dtype=int)[1:-1], axis=0
        )
        inward_m = edge.query(cells_m, distance_upper_bound=2 * spacing_m, workers=-1)[0]
        weights = 1 + _EDGE_WEIGHT * np.exp(-inward_m / (_EDGE_DEPTH * spacing_m))
        for _ in range(_NUM_RELAXATIONS):
            nearest = KDTree(points_m).query(cells_m, workers=-1)[1]
            sums_m = np.column_stack([np.bincount(nearest, weights * axis_m, count) for axis_m in cells_m.T])
            sizes = np.bincount(nearest, weights, count)[:, None]
            points_m = np.where(sizes > 0, sums_m / np.maximum(sizes, 1), points_m)
        # The middle of a curved piece of ground may be outside it.
        outside = ~shapely.contains_xy(self.outline_m, *points_m.T)
        points_m[outside] = cells_m[KDTree(cells_m).query(points_m[outside])[1]]
        lane = np.rint((points_m[:, 1] - points_m[:, 1].min()) / (spacing_m * math.sqrt(0.75)))
        order = np.lexsort((points_m[:, 0], lane))
        is_cut = (np.diff(lane[order]) > 0) | (np.diff(points_m[order, 0]) > _GAP_SPACINGS * spacing_m)
        return _walk(np.split(points_m[order], np.flatnonzero(is_cut) + 1))

    def _lattice(self, across_m: float, up_m: float, stagger: float) -> Floats:
        parts = []
        for part in shapely.get_parts(self.outline_m):
            west, south, east, north = part.bounds
            columns = np.arange(math.floor(west / across_m) - 1, east / across_m + 1)
            rows = np.arange(math.floor(south / up_m), north / up_m + 1)[:, None]
            if len(columns) * len(rows) > _MOST_GRID_POINTS:
                raise InputError("its outline is too thin for its length: widen it, or plan it in pieces")
            x_m, y_m = np.broadcast_arrays(
                (columns + 0.5 + stagger * (rows % 2)) * across_m, (rows + 0.5) * up_m
            )
            inside = shapely.contains_xy(part, x_m, y_m)
            parts.append(np.column_stack([x_m[inside], y_m[inside]]))
        return np.concatenate(parts)


def _walk(stretches_m: list[Floats]) -> Floats:
    """Join stretches of lanes into one walk, which goes on from each to the nearest end of another."""
    ends_m, walk_m = np.array([each[[0, -1]] for each in stretches_m]), [stretches_m[0]]
    ends_m[0] = np.inf
    for _ in stretches_m[1:]:
        nearest, is_reversed = divmod(int(np.linalg.norm(ends_m - walk_m[-1][-1], axis=2).argmin()), 2)
        walk_m.append(stretches_m[nearest][:: -1 if is_reversed else 1])
        ends_m[nearest] = np.inf
    return np.concatenate(walk_m)


def spacing_of(area_m2: float, count: int) -> float:
    """Return the distance between neighbours in a hexagonal lattice."""
    return math.sqrt(area_m2 / count / math.sqrt(0.75))
