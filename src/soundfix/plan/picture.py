"""A picture of a plan: the expected ellipse everywhere, the gaps, the drop points and the test sounds."""

from pathlib import Path

import numpy as np
import shapely
from matplotlib import colormaps
from matplotlib.colors import BoundaryNorm, ListedColormap
from matplotlib.figure import Figure

from soundfix.formats.plans import Plan
from soundfix.plan.forecast import Forecast
from soundfix.plan.ground import Ground
from soundfix.plan.planner import GAP_CHANCE

_LEVELS_M = (5, 8, 10, 12, 15, 20, 30, 50, 100)
_GAP_COLOUR = "#d7301f"
_MOST_DRAWN = 5000  # More points than this would hide the ground.


def draw_plan(ground: Ground, plan: Plan, result: Forecast, path: Path) -> None:
    """Save it in the format that the path's suffix names."""
    figure = Figure(figsize=(10, 9), layout="constrained")
    axes = figure.add_subplot(aspect="equal", xlabel="km east", ylabel="km north")
    axes.set_title(f"{len(plan.arrays):,} arrays round {plan.origin[0]}, {plan.origin[1]}")
    cells_m = np.array(plan.cells)
    corner_m = cells_m.min(axis=0)
    columns, rows = np.rint((cells_m - corner_m) / plan.cell_m).astype(int).T
    sizes_m, gaps = np.full((2, rows.max() + 1, columns.max() + 1), np.nan)
    sizes_m[rows, columns] = np.minimum(result.semi_major_m, 2 * _LEVELS_M[-1])
    gaps[rows, columns] = np.where(result.heard < GAP_CHANCE, 1.0, np.nan)
    (west, south), (east, north) = (
        (corner_m - plan.cell_m / 2) / 1e3,
        (cells_m.max(axis=0) + plan.cell_m / 2) / 1e3,
    )
    colours, extent = colormaps["YlGnBu"], (west, east, south, north)
    norm = BoundaryNorm(_LEVELS_M, colours.N, extend="max")
    image = axes.imshow(sizes_m, colours, norm, origin="lower", extent=extent)
    axes.imshow(gaps, ListedColormap([_GAP_COLOUR]), origin="lower", extent=extent)
    figure.colorbar(image, label="Expected 95% semi-major axis, m", shrink=0.6)
    for ring in shapely.get_rings(shapely.get_parts(ground.outline_m)):
        axes.plot(*shapely.get_coordinates(ring).T / 1e3, color="black", linewidth=1)
    if len(plan.arrays) <= _MOST_DRAWN:
        size = min(6.0, 100 / np.sqrt(len(plan.arrays)))
        axes.plot(
            *np.array([*plan.arrays.values()]).T / 1e3, ".", color="black", markersize=size, label="Array"
        )
        axes.plot(
            *np.array(plan.test_sounds).T / 1e3, "x", color="darkorange", markersize=size, label="Test sound"
        )
    axes.plot([], [], "s", color=_GAP_COLOUR, label="Gap: over one shot in ten is missed")
    figure.legend(loc="outside lower center", ncols=3)
    figure.savefig(path, dpi=120)
