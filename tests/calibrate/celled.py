"""Drives the calibrators of a world that is cut into cells, and the stitch between them."""

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions
from soundfix.calibrate.publishing.anchors import Stitch
from soundfix.calibrate.stitching.pieces import condense
from soundfix.calibrate.stitching.stitcher import Stitcher
from soundfix.model.calibration import NO_ROW, position_covariance_m2
from soundfix.model.earth import projection
from soundfix.model.location import SIGMAS_95
from soundfix.model.numbering import UNNUMBERED, Numbering
from soundfix.model.report import Roster
from soundfix.site.seeding import seed_for
from tests.calibrate.driving import true_xy

STITCH_EVERY_S = 10.0


def cut(xy, columns, rows):
    """Return each point's cell, from 1."""
    column = xy.real.argsort().argsort() * columns // len(xy)
    return 1 + np.lexsort((xy.imag, column)).argsort() * columns * rows // len(xy)


def margins_of(xy, homes, cell, width_m):
    """Return, for each other cell, its points within a width of this one's."""
    near = np.abs(xy[:, None] - xy[homes == cell]).min(axis=1) < width_m
    return [np.flatnonzero(near & (homes == other)) for other in np.unique(homes) if other != cell]


class Cell:
    """It hears its own arrays and its margins from `start_s` on."""

    def __init__(self, world, parent, number, own, margins, start_s):
        site = world.roster.arrays
        self.world, self.now_s, self.stitch, self.num_told = world, start_s, Stitch(), 0
        self.own, *self.margins = ([site.names[array] for array in group] for group in (own, *margins))
        wanted = [site.names[array] for array in np.concatenate([own, *margins])]
        seeded, self.last = seed_for(parent, site.names, wanted, number)
        self.roster = Roster(kinds=world.roster.kinds)
        for name in dict.fromkeys(seeded + wanted):
            self.roster.arrays.add(name)
        self.numbering = Numbering(np.array([site.index[name] for name in self.roster.arrays.names]))
        heard = self.numbering.of(world.reports["array"]) != UNNUMBERED
        heard &= world.reports["received_s"] > world.header.start + start_s
        self.reports = self.numbering.reports(world.reports[heard]).copy()
        self.reports["id"], self._next = np.arange(len(self.reports)), 0
        self.restart()

    def restart(self):
        self.calibrator = Calibrator(self.roster, self.last, CalibratorOptions())
        if self.num_told:
            self.calibrator.set_stitch(self.stitch)

    def until(self, end_s):
        while self.now_s < end_s:
            now_s = self.world.header.start + self.now_s
            stop = np.searchsorted(self.reports["received_s"], now_s, "right")
            self.calibrator.observe(self.reports[self._next : stop])
            result, self._next = self.calibrator.run(now_s), stop
            self.last = result.calibration or self.last
            self.now_s += result.delay_s + result.pause_s

    def pieces(self, ties):
        return condense(self.last, self.roster.arrays.names, self.own, self.margins, ties, self.stitch)

    def tell(self, stitch):
        self.stitch, self.num_told = stitch, self.num_told + 1
        self.calibrator.set_stitch(stitch)


class Celled:
    """Times are seconds from the world's start."""

    def __init__(self, world, parent, start_s, shape, width_m=1200.0, ties=()):
        xy = true_xy(world, np.arange(len(world.roster.arrays)))
        self.world, self.now_s, self.ties, self.homes = world, start_s, list(ties), cut(xy, *shape)
        self.stitcher = Stitcher(CalibratorOptions().thermometer_error_c)
        self.cells = {
            cell: Cell(
                world,
                parent,
                cell,
                np.flatnonzero(self.homes == cell),
                margins_of(xy, self.homes, cell, width_m),
                start_s,
            )
            for cell in np.unique(self.homes).tolist()
        }

    def until(self, end_s):
        while self.now_s < end_s:
            self.now_s += STITCH_EVERY_S
            for cell in self.cells.values():
                cell.until(self.now_s)
            pieces = {number: cell.pieces(self.ties) for number, cell in self.cells.items()}
            for number, verdict in self.stitcher.stitch(
                pieces, self.ties, self.world.header.start + self.now_s
            ).items():
                cell = self.cells[number]
                if verdict.is_news or verdict.stitch.rejected_ties != cell.stitch.rejected_ties:
                    cell.tell(verdict.stitch)
        return self

    def views(self):
        """Return each cell's calibration in the world's numbers."""
        return {number: cell.numbering.widen(cell.last) for number, cell in self.cells.items()}

    def published(self):
        """Return `published` for each array from its home."""
        parts = [published(view, self.homes == number) for number, view in self.views().items()]
        return tuple(np.concatenate(column) for column in zip(*parts, strict=True))

    def disagreements_m(self):
        """Return how far each array of a margin is from where its home has it."""
        arrays, xy, _, _ = self.published()
        at_home = np.full(len(self.homes), np.nan, complex)
        at_home[arrays] = xy
        seen = [published(view, self.homes != number) for number, view in self.views().items()]
        apart_m = np.concatenate([np.abs(there - at_home[arrays]) for arrays, there, _, _ in seen])
        return apart_m[~np.isnan(apart_m)]


def published(calibration, wanted=None):
    """Return the placed arrays, their places as complex numbers, their covariances and their frames."""
    arrays = np.flatnonzero(calibration.arrays["placement"] != NO_ROW)
    arrays = arrays if wanted is None else arrays[wanted[arrays]]
    rows = calibration.placements[calibration.arrays["placement"][arrays]]
    frames = np.array(calibration.frames)[calibration.regions["frame"][rows["region"]]]
    return arrays, rows["position_m"][:, :2] @ [1, 1j], position_covariance_m2(calibration, rows), frames


def judge(true, xy, covariance_m2, tied):
    """Return the errors, which are outside their 95% ellipses, and those ellipses' semi-major axes.

    A map that is not tied is first laid over the truth by one turn and one shift.
    """
    if not tied:
        xy, true = xy - xy.mean(), true - true.mean()
        true = true * np.exp(1j * np.angle(np.vdot(true, xy)))
    error_m = np.column_stack([(xy - true).real, (xy - true).imag])
    sigmas2 = np.vecdot(error_m, np.linalg.solve(covariance_m2, error_m[:, :, None])[:, :, 0])
    return (
        np.abs(xy - true),
        sigmas2 > SIGMAS_95**2,
        SIGMAS_95 * np.linalg.eigvalsh(covariance_m2)[:, 1] ** 0.5,
    )


def score(world, arrays, xy, covariance_m2, frames):
    """Return `judge` for all the frames of `published`. Arrays that ever moved are left out."""
    first, counts = np.unique(world.placements["array"], return_index=True, return_counts=True)[1:]
    true_m, names, parts = world.placements["position_m"][first[arrays]], [each.name for each in frames], []
    for name, frame in dict(zip(names, frames, strict=True)).items():
        own = (np.array(names) == name) & (counts[arrays] == 1)
        x_m, y_m = true_m[own, :2].T
        if frame.origin_lat_lon:
            lon, lat = world.header.origin.projection()(x_m, y_m, inverse=True)
            x_m, y_m = projection(frame.origin_lat_lon)(lon, lat)
        parts.append(judge(x_m + 1j * y_m, xy[own], covariance_m2[own], bool(frame.origin_lat_lon)))
    return tuple(np.concatenate(column) for column in zip(*parts, strict=True))
