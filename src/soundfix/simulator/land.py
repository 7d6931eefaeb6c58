"""The ground of a world: its outline, hills and reflectors. Metres, x east, y north, z up."""

from dataclasses import dataclass, replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats
from soundfix.simulator.scenario import Scenario

_RASTER_CELLS = 400  # across the outline's bounding square
_REFLECTORS_PER_M2 = 20e-6
_STRIP_WIDTH_M = 450.0  # room for a single loose file of arrays
_STEEPEST_GRADE = 0.5  # root mean square; it lowers the mountains of a site too small to hold them


@dataclass(frozen=True, slots=True)
class Waves:
    """A smooth random field with mean 0 and variance 1."""

    wavenumbers: Floats  # (dimensions, waves), radians a unit
    phases: Floats
    amplitudes: Floats

    @classmethod
    def draw(cls, rng: np.random.Generator, shortest: float, longest: float, count: int = 10) -> "Waves":
        """A field over the plane, whose waves are as tall as they are long."""
        lengths = np.exp(rng.uniform(np.log(shortest), np.log(longest), count))
        wavenumbers = unit_circle(rng.uniform(0, 2 * np.pi, count)).T * 2 * np.pi / lengths
        return cls(wavenumbers, rng.uniform(0, 2 * np.pi, count), lengths * np.sqrt(2 / (lengths @ lengths)))

    def at(self, points: Floats) -> Floats:
        # Single precision makes the cosine several times as fast, and costs millimetres.
        return np.cos((points @ self.wavenumbers + self.phases).astype(np.float32)) @ self.amplitudes


@dataclass(frozen=True, slots=True)
class Land:
    cells_m: Floats  # (n, 2) centres of the raster cells inside the outline
    cell_size_m: float
    hills: Waves
    relief_m: float  # standard deviation of the ground's height
    massifs: tuple[Waves, ...] = ()  # larger landforms under the hills, with amplitudes in metres
    grade: tuple[float, float] = (0.0, 0.0)  # the rise of the whole site, eastward and northward

    def ground_m(self, xy_m: Floats) -> Floats:
        ground_m: Floats = self.relief_m * self.hills.at(xy_m) + xy_m @ self.grade
        return ground_m + sum(massif.at(xy_m) for massif in self.massifs)

    def above_ground(self, xy_m: Floats, height_m: Floats) -> Floats:
        """(n, 3) points at these heights over the ground."""
        return np.column_stack([xy_m, self.ground_m(xy_m) + height_m])

    def scatter(self, rng: np.random.Generator, count: int, cell_weights: Floats | None = None) -> Floats:
        """(count, 2) random points inside the outline."""
        shares = None if cell_weights is None else cell_weights / cell_weights.sum()
        cells = rng.choice(len(self.cells_m), count, p=shares)
        return self.cells_m[cells] + rng.uniform(-0.5, 0.5, (count, 2)) * self.cell_size_m

    def draw_reflectors(self, rng: np.random.Generator) -> Floats:
        """(n, 3) crags and trunks that throw echoes. Neighbouring arrays share them."""
        count = round(len(self.cells_m) * self.cell_size_m**2 * _REFLECTORS_PER_M2)
        return self.above_ground(self.scatter(rng, count), rng.uniform(2, 20, count))


def unit_circle(angle_rad: Floats) -> Floats:
    """(n, 2) unit vectors, anticlockwise from +x."""
    return np.column_stack([np.cos(angle_rad), np.sin(angle_rad)])


def draw_land(scenario: Scenario, rng: np.random.Generator) -> Land:
    radius_m = np.sqrt(scenario.area_m2 / np.pi)
    axis_m, cell_size_m = np.linspace(-2.4 * radius_m, 2.4 * radius_m, _RASTER_CELLS, retstep=True)
    grid_m = np.stack(np.meshgrid(axis_m, axis_m), axis=-1).reshape(-1, 2)
    if scenario.two_parts:
        apart_m = np.array([1.15 * radius_m, 0.0])
        inside = (np.abs(grid_m) < [apart_m[0], _STRIP_WIDTH_M / 2]).all(axis=1)
        for centre_m in (-apart_m, apart_m):
            inside |= _lobe_radius(rng, grid_m - centre_m) < 0.68 * radius_m
    else:
        inside = _lobe_radius(rng, grid_m) < radius_m
    stretch = np.sqrt(scenario.area_m2 / inside.sum()) / cell_size_m
    return Land(
        cells_m=grid_m[inside] * stretch,
        cell_size_m=float(cell_size_m * stretch),
        hills=Waves.draw(rng, 500.0, 5000.0),
        relief_m=rng.uniform(12, 30),
    )


def as_islands(land: Land, scenario: Scenario, rng: np.random.Generator) -> Land:
    """The same area as a chain of two or three lobes. Sound crosses a gap seldom, as a hinge, or never."""
    count = int(rng.integers(2, 4))
    radius_m = np.sqrt(scenario.area_m2 / count / np.pi)
    axis_m, cell_size_m = np.linspace(-2.4 * radius_m, 2.4 * radius_m, _RASTER_CELLS // 2, retstep=True)
    grid_m = np.stack(np.meshgrid(axis_m, axis_m), axis=-1).reshape(-1, 2)
    lobes_m = [grid_m[_lobe_radius(rng, grid_m) < radius_m] for _ in range(count)]
    headings = unit_circle(rng.uniform(0, 2 * np.pi) + rng.uniform(-0.5, 0.5, count))
    for number in range(1, count):
        gap_m = rng.uniform(450, 900) if rng.random() < 0.5 else rng.uniform(1600, 4000)
        shore = KDTree(np.concatenate(lobes_m[:number]))
        lobes_m[number] += lobes_m[number - 1].mean(axis=0) + headings[number] * (4 * radius_m + gap_m)
        while (spare_m := shore.query(lobes_m[number][::7])[0].min() - gap_m) > cell_size_m:
            lobes_m[number] -= headings[number] * spare_m
    cells_m = np.concatenate(lobes_m)
    return replace(land, cells_m=cells_m - cells_m.mean(axis=0), cell_size_m=float(cell_size_m))


def with_massif(land: Land, relief_m: float, rng: np.random.Generator) -> Land:
    """Adds ridges and valleys that span this height within the site."""
    shape = Waves.draw(rng, 2000.0, 9000.0, 6)
    grade = np.linalg.norm(shape.wavenumbers * shape.amplitudes) / np.sqrt(2)
    scale_m = min(relief_m / np.ptp(shape.at(land.cells_m)), _STEEPEST_GRADE / grade)
    return replace(land, massifs=(*land.massifs, replace(shape, amplitudes=scale_m * shape.amplitudes)))


def with_slope(land: Land, rng: np.random.Generator) -> Land:
    ((east, north),) = np.tan(np.radians(rng.uniform(16, 24))) * unit_circle(rng.uniform(0, 2 * np.pi, 1))
    return replace(land, grade=(east, north))


def _lobe_radius(rng: np.random.Generator, xy_m: Floats) -> Floats:
    """Distance from the centre, warped so that its contours have bays and headlands."""
    harmonics = np.arange(2, 7)
    angles = np.arctan2(xy_m[:, 1], xy_m[:, 0])[:, None] * harmonics + rng.uniform(0, 2 * np.pi, 5)
    radius_m: Floats = np.hypot(*xy_m.T) / (1 + np.cos(angles) @ (rng.uniform(0.1, 0.4, 5) / harmonics))
    return radius_m
