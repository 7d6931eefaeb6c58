"""Cells whose maps are drawn from a known truth, each in axes of its own and bent as much as it claims."""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.publishing.anchors import Stitch
from soundfix.calibrate.publishing.tying import Tying
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.stitching.pieces import condense
from soundfix.calibrate.stitching.stitcher import Stitcher
from soundfix.model.calibration import ARRAY, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.earth import projection
from soundfix.model.measurement import Sensing
from soundfix.model.report import Roster
from soundfix.model.tables import recast
from soundfix.model.tie import Tie
from tests.calibrate.celled import cut, judge, published

ORIGIN, SPACING_M, MARGIN_M, OWN_SIGMA_M, SCALE_SIGMA = (10.0, 20.0), 270.0, 900.0, 0.7, 0.002


class SketchedCell:
    def __init__(self, number, true_m, homes, bending_m, rng):
        own = homes == number
        near = KDTree(true_m[own]).query(true_m, distance_upper_bound=MARGIN_M)[0] < np.inf
        self.arrays, self.roster, self.stitch = np.flatnonzero(near), Roster(), Stitch()
        self.is_own, self.own = own[near], [f"a{array}" for array in np.flatnonzero(own)]
        others = set(homes[near].tolist()) - {number}
        self.margins = [[f"a{array}" for array in np.flatnonzero(near & (homes == each))] for each in others]
        placements, arm_m = np.zeros(near.sum(), PLACEMENT), true_m[near] - true_m[near].mean(axis=0)
        place = arm_m[:, :2] @ [1, 1j] / arm_m[:, :2].std()
        shapes = np.column_stack([place.conj(), place**2, place.conj() ** 2, np.abs(place) ** 2 - 2]) / 4
        bent_m = bending_m * shapes @ (rng.normal(size=(4, 2)) @ [1, 1j])
        arm_m += np.column_stack([bent_m.real, bent_m.imag, 0 * bent_m.real])
        arm_m += rng.normal(0, OWN_SIGMA_M, arm_m.shape)
        turn = Rotation.from_euler("xyz", [*rng.normal(0, 0.005, 2), rng.uniform(0, 2 * np.pi)])
        placements["position_m"] = rng.normal(1, SCALE_SIGMA) * turn.apply(arm_m) + rng.normal(0, 500, 3)
        placements["position_sigma_m"] = placements["height_sigma_m"] = OWN_SIGMA_M
        bending_m2 = 2 * bending_m**2 * np.square(np.abs(shapes)).sum(axis=1)  # with the solver's margin
        placements["bending_covariance_m2"] = bending_m2[:, None, None] * np.eye(2)
        placements["array"] = [self.roster.arrays.add(f"a{array}") for array in self.arrays]
        placements["frame_from_array"], placements["sensing"] = np.eye(3), Sensing.FULL
        placements["until_s"] = np.inf
        regions, arrays = np.zeros(1, REGION), np.zeros(len(placements), ARRAY)
        regions["speed_mps"], arrays["placement"] = 343.0, placements["array"]
        frames = (Frame(f"own{number}", scale_sigma=SCALE_SIGMA),)
        self.last = Calibration(frames, regions, arrays, placements, cell=number)
        self.chart = Chart.resume(self.last)
        self._tying = Tying(self.chart, self.roster, frames, 0.0)

    def pieces(self, ties):
        return condense(self.last, self.roster.arrays.names, self.own, self.margins, ties, self.stitch)

    def publish(self):
        self._tying.set_stitch(self.stitch)
        tied = self._tying.apply(self.chart.placements["shown"])
        placements = recast(tied.placements, PLACEMENT)
        self.last = replace(self.last, frames=tied.frames, placements=placements, rejected_ties=tied.rejected)


class Sketch:
    def __init__(self, columns, rows, arrays_a_cell=150, bending_m=2.0, seed=0):
        self.rng, count = np.random.default_rng(seed), columns * rows * arrays_a_cell
        size_m = SPACING_M * arrays_a_cell**0.5 * np.array([columns, rows, 0])
        self.true_m = self.rng.uniform(-size_m / 2, size_m / 2, (count, 3))
        self.true_m[:, 2] = 10 * np.sin(self.true_m[:, 0] / 900)
        homes = cut(self.true_m[:, :2] @ [1, 1j], columns, rows)
        self.cells = {
            number: SketchedCell(number, self.true_m, homes, bending_m, self.rng)
            for number in np.unique(homes).tolist()
        }
        self.now_s = 1.8e9

    def ties(self, count, accuracy_m=6.0):
        arrays = self.rng.choice(len(self.true_m), count, replace=False)
        fixes_m = self.true_m[arrays, :2] + self.rng.normal(0, accuracy_m / 1.51, (count, 2))
        lon, lat = np.array(projection(ORIGIN)(*fixes_m.T, inverse=True)).tolist()
        return [Tie(f"a{array}", *each, accuracy_m) for array, *each in zip(arrays, lat, lon, strict=True)]

    def stitch(self, ties=(), told=None):
        """Run a round on a new stitcher, as after a takeover. Return the cells that had news."""
        self.now_s += 100
        pieces = {number: cell.pieces(ties) for number, cell in self.cells.items()}
        verdicts = Stitcher(0.0).stitch(pieces, ties, self.now_s)
        for number in self.cells if told is None else told:
            self.cells[number].stitch = verdicts[number].stitch
            self.cells[number].publish()
        return {number for number, verdict in verdicts.items() if verdict.is_news}

    def names(self):
        return {number: cell.last.frames[0].name for number, cell in self.cells.items()}

    def judge(self, numbers=None):
        """Return `judge` for the own arrays of some cells, which must be in one frame."""
        cells = [self.cells[number] for number in numbers or self.cells]
        (origin,) = {cell.last.frames[0].origin_lat_lon for cell in cells}
        _, xy, covariance_m2, _ = zip(*(published(cell.last, cell.is_own) for cell in cells), strict=True)
        x_m, y_m, _ = self.true_m[np.concatenate([cell.arrays[cell.is_own] for cell in cells])].T
        if origin:
            x_m, y_m = projection(origin)(*projection(ORIGIN)(x_m, y_m, inverse=True))
        return judge(x_m + 1j * y_m, np.concatenate(xy), np.concatenate(covariance_m2), bool(origin))
