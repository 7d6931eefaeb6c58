"""A stitch: where each piece lies in the site's frames, and on the site's time.

It is stored beside the districts' rows, which stay in their own axes. So a new stitch rewrites no row.
"""

import math
from dataclasses import dataclass, field

import numpy as np
from scipy.interpolate import RegularGridInterpolator

from soundfix.calibrate.state.sim3 import Sim3, tying_of
from soundfix.districts.stitching.pieces import Piece
from soundfix.districts.stitching.times import TimeShift
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import Frame

_GRID_KNOTS = 5  # on each axis; between them the error is overstated by a few hundredths at most
_GRID_BEYOND_M = 1.0  # This gives the grid an area, even if its piece is one array.


@dataclass(frozen=True, slots=True, eq=False)
class Alignment:
    """How one piece is published."""

    frame: int
    """An index into `Stitch.frames`."""
    site_from_district: Sim3
    """From the axes of the district's own rows."""
    added_m2: Floats | None = None
    """(points, 2, 2): the error of the stitch and of the site's ties, at each point of the piece's `grid_m`.
    None for a map from ties, which is on the Earth already and keeps its own errors."""
    distortion_share: float = 1.0
    shift_share: float = 1.0
    bending_share: float = 1.0
    """These three are as in `TieFit`."""
    verdicts: tuple[str, ...] = ()
    """The cause against each of the piece's first ties, or "". They overrule the district's own."""
    time: TimeShift = field(default_factory=TimeShift)
    bumps_m: Floats | None = None
    """(n, 3): the x, y and height of each bell-shaped bump that is added to the district's heights."""
    steps_m: Floats | None = None
    """(n, 4): the x and y of points on its neighbours' ground, then how far that may lie aside and above."""

    def site_from_piece(self, piece: Piece) -> Sim3:
        """Return the change from the piece's untied axes."""
        return self.site_from_district.after(tying_of(piece.frame))

    def site_clocks(self, piece: Piece) -> Table:
        """Return the piece's clocks on the site's time."""
        own_m = piece.compared["position_m"][piece.clocks["placement"]]
        return self.time.clocks(piece.clocks, self.site_from_piece(piece).apply(own_m))


@dataclass(frozen=True, slots=True, eq=False)
class Stitch:
    """It holds for exactly the versions whose pieces it was fitted to."""

    frames: tuple[Frame, ...] = ()
    alignments: dict[tuple[int, int], Alignment] = field(default_factory=dict)
    """By `Piece.key`."""
    last_numbers: dict[str, int] = field(default_factory=dict)
    strayed_m: dict[str, float] = field(default_factory=dict)
    """These two are as in `Calibration`."""
    first_m: dict[str, dict[int, tuple[float, float, float]]] = field(default_factory=dict)
    """By frame, then by a few of its arrays: x and y when the array was first noted there, and how far the
    frame had strayed by then."""
    outdated_s: float = math.inf
    """When a map first changed a little without being fitted again, or when a young one was fitted. Times
    are fitted for every epoch."""


def grid_m(piece: Piece) -> Floats:
    """Return (points, 3): a grid over a piece's own placements, in the axes of the district's rows."""
    x_m, y_m = np.meshgrid(*_knots_m(piece), indexing="ij")
    height_m = tying_of(piece.frame).apply(piece.middle_m)[2]
    return np.column_stack([x_m.ravel(), y_m.ravel(), np.full(x_m.size, height_m)])


def between_grid_m2(piece: Piece, on_grid_m2: Floats, positions_m: Floats) -> Floats:
    """Return covariances at own placements, given those at `grid_m`. Being convex, none is understated."""
    x_m, y_m = _knots_m(piece)
    values_m2 = on_grid_m2.reshape(len(x_m), len(y_m), 2, 2).astype(np.float64)
    xy_m = positions_m[:, :2].clip([x_m[0], y_m[0]], [x_m[-1], y_m[-1]])
    return np.asarray(RegularGridInterpolator((x_m, y_m), values_m2)(xy_m))


def _knots_m(piece: Piece) -> list[Floats]:
    """A place that an array has left may be far outside its district, and gets a knot of its own."""
    bounds_m = piece.bounds_m + _GRID_BEYOND_M * np.array([[-1], [-1], [1], [1]])
    return [np.union1d(axis[[0, 3]], np.linspace(axis[1], axis[2], _GRID_KNOTS)) for axis in bounds_m.T]
