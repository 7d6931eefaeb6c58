"""Draws a summary's hot spots over the site's sections."""

import math
from pathlib import Path
from typing import Any

import shapely
from matplotlib.collections import PatchCollection
from matplotlib.figure import Figure
from matplotlib.patches import Rectangle
from matplotlib.ticker import MaxNLocator
from shapely.geometry import shape

from soundfix.model.earth import METRES_A_DEGREE


def draw_hot_spots(summary: dict[str, Any], sections: dict[str, Any], title: str, path: Path) -> None:
    """The map is the Earth if any spot is tied to it, and otherwise the busiest spot's frame."""
    spots, cell_m = summary["hot_spots"], summary["cell_m"]
    frame = None if not spots or any("lat" in spot for spot in spots) else spots[0]["frame"]
    spots = [spot for spot in spots if spot.get("frame") == frame]
    figure = Figure(figsize=(8, 7), layout="constrained")
    axes = figure.subplots()
    squares = PatchCollection([_square(spot, cell_m) for spot in spots], cmap="YlOrRd")
    counts = [spot["incidents"] for spot in spots]
    squares.set(array=counts, clim=(0, max(counts, default=1)))
    axes.add_collection(squares)
    label = f"Incidents in a {cell_m} m square, without the false ones"
    figure.colorbar(squares, label=label, ticks=MaxNLocator(integer=True))
    for feature in () if frame else sections["features"]:
        outline = shape(feature["geometry"])
        for ring in shapely.get_rings(shapely.get_parts(outline)):
            axes.plot(*ring.xy, color="black", linewidth=0.8)
        inside, name = outline.point_on_surface(), feature["properties"]["name"]
        axes.text(inside.x, inside.y, name, ha="center", parse_math=False)
    axes.autoscale_view()
    axes.ticklabel_format(useOffset=False)
    axes.locator_params(nbins=5)
    if frame:
        axes.set(aspect=1, xlabel=f"x in frame {frame}, m", ylabel="y, m")
    else:
        aspect = 1 / math.cos(math.radians(sum(axes.get_ylim()) / 2))
        axes.set(aspect=aspect, xlabel="Longitude", ylabel="Latitude")
    figure.suptitle(title)
    figure.savefig(path, dpi=150)


def _square(spot: dict[str, Any], cell_m: float) -> Rectangle:
    if "lat" not in spot:
        return Rectangle((spot["x"] - cell_m / 2, spot["y"] - cell_m / 2), cell_m, cell_m)
    height = cell_m / METRES_A_DEGREE
    width = height / math.cos(math.radians(spot["lat"]))
    return Rectangle((spot["lon"] - width / 2, spot["lat"] - height / 2), width, height)
