"""Districts' versions that are drawn from the truth, so that a site of any size can be stitched at once.

The arrays stand on the real Earth. Each district sees them in a level Cartesian frame of its own, on a time
of its own, with its own errors of scale and shape.
"""

import numpy as np
import pyproj

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.sim3 import Sim3, tied_axes
from soundfix.districts.assignment import assign
from soundfix.districts.epochs import EpochMaker, SiteEpoch
from soundfix.districts.plan import Plan
from soundfix.districts.stitching.pieces import condense, with_clocks
from soundfix.districts.version import Version
from soundfix.model import earth
from soundfix.model.calibration import ARRAY, CLOCK, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.tie import Tie

NOW_S = 1.8e9
ORIGIN = -24.0, 31.5
MARGIN_M = 1400.0
SPEED_MPS = 345.0


class DrawnSite:
    """A grid of square districts. With a `noise` of 0 their maps, clocks and ties are exact."""

    def __init__(self, columns, rows, own_arrays, num_ties, noise, seed, side_m=12_250.0):
        self.rng, self.noise, count = np.random.default_rng(seed), noise, columns * rows * own_arrays
        cells = self.rng.uniform(0, (columns, rows), (count, 2))
        self.lon, self.lat = earth.projection(ORIGIN)(
            *(side_m * (cells - (columns / 2, rows / 2))).T, inverse=True
        )
        home, margins = cells.astype(int) @ [rows, 1], {}
        for district in range(columns * rows):
            away_m = side_m * (np.abs(cells - divmod(district, rows) - 0.5).max(axis=1) - 0.5)
            margins[district] = np.flatnonzero((away_m < MARGIN_M) & (home != district))
        self.plan, self.offsets_s = Plan(home, margins), self.rng.uniform(-2, 2, count)
        self.ties = {}
        for array in self.rng.choice(count, num_ties, replace=False).tolist():
            north, east = self.rng.normal(0, noise * 4.6 / earth.METRES_A_DEGREE, 2)
            self.ties[array] = Tie(str(array), self.lat[array] + north, self.lon[array] + east, 7.0)
        self.versions = [self.version(assignment) for assignment in assign(self.plan, 1)]

    def version(self, assignment):
        rng, noise, arrays = self.rng, self.noise, assignment.read(len(self.lat))
        lon, lat, rows = self.lon[arrays], self.lat[arrays], np.arange(len(arrays))
        level = f"+step +proj=topocentric +ellps=WGS84 +lon_0={lon.mean()} +lat_0={lat.mean()}"
        to_level = pyproj.Transformer.from_pipeline(f"+proj=pipeline +step +proj=cart +ellps=WGS84 {level}")
        true_m = np.column_stack(to_level.transform(lon, lat, 0 * lat))
        x, y = (true_m[:, :2] / np.abs(true_m).max()).T
        bent_m = np.column_stack([x * x, x * y, y * y]) @ rng.normal(0, 2.0, (3, 3))
        axes = Sim3(
            1 + noise * rng.normal(0, 1e-3),
            tied_axes((0, 0), rng.uniform(0, 7), False),
            rng.normal(0, 1e3, 3),
        )
        placements, clocks, table = (np.zeros(len(rows), dtype) for dtype in (PLACEMENT, CLOCK, ARRAY))
        placements["array"] = clocks["array"] = clocks["placement"] = table["clock"] = table["placement"] = (
            rows
        )
        placements["position_m"] = axes.apply(true_m + noise * (bent_m + rng.normal(0, 0.6, true_m.shape)))
        placements["from_s"], placements["until_s"], placements["frame_from_array"] = (
            -np.inf,
            np.inf,
            axes.rotation,
        )
        placements["position_sigma_m"], placements["bending_covariance_m2"] = 0.6, 3.0 * np.eye(2)
        # A wind that it has wrongly found makes its time slope.
        regions, wind_mps = np.zeros(1, REGION), rng.normal(0, 0.1, 2)
        regions["number"], regions["speed_mps"], regions["wind_mps"] = 1, SPEED_MPS, wind_mps
        clocks["from_array_time_s"], clocks["until_array_time_s"] = -np.inf, np.inf
        clocks["offset_s"] = (
            self.offsets_s[arrays] + rng.uniform(-0.15, 0.15) + true_m[:, :2] @ wind_mps / SPEED_MPS**2
        )
        clocks["offset_s"] += noise * rng.normal(0, 2e-3, len(rows))
        clocks["reference_array_time_s"], clocks["drift"], clocks["offset_sigma_s"] = (
            NOW_S,
            rng.normal(0, 2e-6),
            2e-3,
        )
        found = Calibration((Frame("f1", scale_sigma=5e-4),), axes.air(regions), table, placements, clocks)
        ties = [(row, self.ties[array]) for row, array in enumerate(arrays.tolist()) if array in self.ties]
        errors, pieces = condense(found, arrays, assignment, ties)
        pieces = tuple(with_clocks(piece, found, arrays) for piece in pieces)
        return Version(assignment.district, 1, 1, arrays, found, shape_errors=errors, pieces=pieces)

    def maker(self):
        """Return a stitcher that has every version, and has yet to make an epoch."""
        maker = EpochMaker(CalibratorOptions(), SiteEpoch(), ())
        maker.follow(1, self.plan, NOW_S)
        for version in self.versions:
            maker.offer(version, NOW_S)
        return maker

    def errors_m(self, found):
        """Return (placements, 2): how far a tied calibration's placements are from the truth."""
        arrays = found.placements["array"]
        true_m = earth.projection(found.frames[0].origin_lat_lon)(self.lon[arrays], self.lat[arrays])
        return found.placements["position_m"][:, :2] - np.column_stack(true_m)
