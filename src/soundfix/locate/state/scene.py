"""A calibration laid out for the kernels: noise laws as tables, and placements on a grid.

The grid wraps around in both directions and all frames share it, so its size does not depend on the
site's, and a search must check the frame and the distance of whatever it finds.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soundfix.compiler.simd import where
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.options import LocatorOptions
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, REGION, Calibration
from soundfix.model.handling import with_doubts
from soundfix.model.jit import inlined
from soundfix.model.noise import RANGE_KNOTS, RELIABILITY_KNOTS, Noise, with_defaults
from soundfix.model.report import HEARTBEAT_KIND, MAX_KINDS
from soundfix.model.tables import counterparts, extended, recast, rows_of

# The commonest kinds have a family each, and the rest share the last.
FAMILIES = 8
# No label is taken for rarer than this, or two wrong labels that agree would prove a sound.
_LEAST_LABEL_SHARE = 0.1
# A wrong label is any of this many others, however rare the sounds that they name.
_OTHER_LABELS = 2
# A rarer family's blurred onsets do not widen every search.
_COMMON_SHARE = 0.1 / FAMILIES
MAX_NEAR = 1024
# Arrays lie unevenly. A circle is drawn to fill at most this share of `near`, and to hold this many times
# the posts wanted. Until it holds this share of them, its radius grows so as to double its area.
_FULLEST, _SPARE, _ENOUGH, _GROWTH = 0.7, 1.3, 0.8, 1.4
# Changes of calibration smaller than these are lost in the noise of one report.
_STEADY_S, _STEADY_M, _STEADY_RAD = 1e-3, 0.3, 0.005
_GRID = 128
ARRAYS_PER_CELL = 3.0
_CELL_M = (5.0, 600.0)
# The cache lines of the posts in a column of a usual circle.
_COLUMN_LINES = 12
# A circle is widened by this many cells, so that rounding cannot lose a post on its edge.
_ROUNDING_CELLS = 1e-3
_KNOTS_PER_HALF_RANGE = 1 / float(RANGE_KNOTS[1])
_LAST_KNOT = len(RANGE_KNOTS) - 1
REACH = float(RANGE_KNOTS[-1])
"""No report is sought beyond this many half ranges."""

_DOFS = ("direction_dof", "time_dof")
_SCALARS = (
    "late_share",
    "late_s",
    "path_sigma_s_per_m",
    "wrong_label_share",
    "echo_share",
    "echo_delay_s",
    "dead_s",
    "clutter_hz",
    "forerunner_hz",
    "sounds_hz_per_km2",
    "ground_slope",
    "ground_roughness",
)
_BY_RELIABILITY = ("azimuth_sigma_rad", "elevation_sigma_rad")
_BY_RANGE = ("direction_by_range", "onset_by_range", "lag_s", "detection")
_BY_FAMILY = ("onset_sigma_s", "half_range_m", "kind_share")
_BY_CUE = ("cue_mean", "cue_sigma")

# The fields of Noise, and what follows from them.
LAWS = np.dtype(
    [
        *((name, "i8") for name in _DOFS),
        *((name, "f8") for name in _SCALARS),
        *((name, "f8", len(RELIABILITY_KNOTS)) for name in _BY_RELIABILITY),
        *((name, "f8", len(RANGE_KNOTS)) for name in _BY_RANGE),
        *((name, "f8", FAMILIES) for name in _BY_FAMILY),
        *((name, "f8", (2, len(RANGE_KNOTS) + 1)) for name in _BY_CUE),
        ("learned", "?"),
        ("family", "i4", MAX_KINDS),
        ("label_share", "f8", FAMILIES),  # of chance reports
        ("label_odds", "f8", (2, FAMILIES)),  # of each label, wrong and then right, against a chance report's
        ("label_worth", "f8"),  # how much likelier a label is from its own family than from another
        ("time_peak", "f8"),  # the density of the unit Student-t law at zero
        ("cue_peak", "f8", 2),  # the highest density that each cue has at any range
        ("typical_half_range_m", "f8"),
        ("widest_onset_sigma_s", "f8"),
        ("cell_m", "f8"),
    ]
)

# A placement, as much of it as a search needs.
POST = np.dtype(
    [
        ("x_m", "f8"),
        ("y_m", "f8"),
        ("z_m", "f8"),
        ("from_s", "f8"),
        ("until_s", "f8"),
        ("range_scale", "f4"),
        ("clutter_hz", "f4"),
        ("array", "i4"),
        ("frame", "i4"),
    ]
)

# A region, with what the kernels need to know of its frame.
_SCALED_REGION = extended(
    REGION,
    ("stretch_sigma", "f8"),
    ("middle_m", "f8", 2),
    ("air_lasts_s", "f8"),
    ("by_receipts", "?"),
    ("is_surveyed", "?"),
)


class Scene(NamedTuple):
    """Everything that the kernels read and never write."""

    options: Record
    laws: Record
    regions: Table
    """As in the calibration, but `frame` holds the locator's own lasting number for it."""
    placements: Table
    clocks: Table
    posts: Table
    """Sorted by cell: those of cell c are posts[cell_starts[c]:cell_starts[c + 1]]."""
    cell_starts: Ints


def lay_out(calibration: Calibration, frame_numbers: Sequence[int], options: LocatorOptions) -> Scene:
    """`frame_numbers` gives a lasting number for each of the calibration's frames."""
    noise = calibration.noise
    regions = recast(calibration.regions, _SCALED_REGION)
    placements = with_doubts(with_defaults(calibration.placements, noise))
    for region in regions:
        frame = calibration.frames[region["frame"]].in_region(region["number"])
        region["stretch_sigma"], region["middle_m"] = frame.stretch_sigma, frame.middle_m
        region["air_lasts_s"], region["by_receipts"] = frame.air_lasts_s, frame.by_receipts
        region["is_surveyed"] = frame.is_surveyed
    regions["frame"] = np.asarray(frame_numbers, np.int64)[regions["frame"]]
    posts = _make_posts(
        placements.take(np.flatnonzero(np.bincount(calibration.clocks["placement"]))), regions
    )
    laws = _tabulate_laws(noise)
    laws["cell_m"] = _choose_cell_m(posts)
    column, row = (np.floor(posts[axis] / laws["cell_m"]).astype(np.int64) for axis in ("x_m", "y_m"))
    cells = _cell(posts["frame"], column, row)
    cell_starts = np.concatenate([[0], np.cumsum(np.bincount(cells, minlength=_GRID**2))])
    posts = posts.take(np.argsort(cells, kind="stable"))
    return Scene(options.record(), laws, regions, placements, calibration.clocks.copy(), posts, cell_starts)


def steady_arrays(old: Scene, new: Scene, placement_rows: Ints, num_arrays: int) -> Mask:
    """Return, by array, whether its reports read as good as the same in both scenes.

    `placement_rows` are the `counterparts` of the old placements.
    """
    if not len(new.clocks) or (old.laws["family"] != new.laws["family"]).any():
        return np.zeros(num_arrays, np.bool_)
    before, after = old.clocks, rows_of(new.clocks, clock_rows := counterparts(old.clocks, new.clocks))
    same = (clock_rows != NO_ROW) & (placement_rows[before["placement"]] == after["placement"])
    for name in ("boot", "from_array_time_s", "until_array_time_s"):
        same &= before[name] == after[name]
    since_s = after["reference_array_time_s"] - before["reference_array_time_s"]
    same &= np.abs(before["offset_s"] + before["drift"] * since_s - after["offset_s"]) < _STEADY_S
    then, now = rows_of(old.placements, before["placement"]), rows_of(new.placements, after["placement"])
    same &= old.regions["frame"][then["region"]] == new.regions["frame"][now["region"]]
    for name, limit in (("position_m", _STEADY_M), ("frame_from_array", _STEADY_RAD)):
        change = np.abs(now[name] - then[name])
        same &= (change < limit).all(axis=tuple(range(1, change.ndim)))
    steady = np.ones(num_arrays, np.bool_)
    steady[before["array"][~same]] = False
    return steady


def _make_posts(placements: Table, regions: Table) -> Table:
    posts = np.zeros(len(placements), POST)
    posts["x_m"], posts["y_m"], posts["z_m"] = placements["position_m"].T
    for name in ("from_s", "until_s", "range_scale", "clutter_hz", "array"):
        posts[name] = placements[name]
    posts["frame"] = regions["frame"][placements["region"]]
    return posts


def _choose_cell_m(posts: Table) -> float:
    """Return a cell that holds a few arrays, judged from how crowded the largest cells would be."""
    if not len(posts):
        return _CELL_M[1]
    column, row = (np.floor(posts[axis] / _CELL_M[1]).astype(np.int64) for axis in ("x_m", "y_m"))
    counts = np.bincount(_cell(posts["frame"], column, row))
    crowd = (counts**2).sum() / counts.sum()
    return float(np.clip(_CELL_M[1] * math.sqrt(ARRAYS_PER_CELL / crowd), *_CELL_M))


def _tabulate_laws(noise: Noise) -> Record:
    laws = np.zeros(1, LAWS)[0]
    for name in (*_DOFS, *_SCALARS, *_BY_RELIABILITY, *_BY_RANGE, *_BY_CUE):
        laws[name] = getattr(noise, name)
    laws["learned"] = noise.evidence > 0
    by_share = np.argsort(-noise.kind_share, kind="stable")
    kinds = np.sort(by_share[by_share != HEARTBEAT_KIND][:FAMILIES])
    laws["family"] = FAMILIES - 1
    laws["family"][kinds] = np.arange(FAMILIES)
    for name in _BY_FAMILY:
        laws[name] = getattr(noise, name)[kinds]
    share = laws["kind_share"] = laws["kind_share"] / laws["kind_share"].sum()
    wrong = noise.wrong_label_share
    right, mistaken = 1 - wrong, wrong / _OTHER_LABELS
    by_chance = np.maximum(right * share + mistaken * (1 - share), _LEAST_LABEL_SHARE)
    laws["label_share"] = by_chance
    laws["label_odds"], laws["label_worth"] = np.outer([mistaken, right], 1 / by_chance), right / mistaken
    dof = laws["time_dof"]
    laws["time_peak"] = math.exp(math.lgamma((dof + 1) / 2) - math.lgamma(dof / 2)) / math.sqrt(dof * math.pi)
    laws["cue_peak"] = 1 / laws["cue_sigma"].min(axis=1)
    laws["typical_half_range_m"] = share @ laws["half_range_m"]
    laws["widest_onset_sigma_s"] = laws["onset_sigma_s"][share >= _COMMON_SHARE].max()
    return laws


@kernel
def _cell(frame: Record, column: Record, row: Record) -> Record:
    # Every frame lies about its own origin, so each is shifted to keep them out of each other's cells.
    return ((column + 37 * frame) & (_GRID - 1)) * _GRID + ((row + 59 * frame) & (_GRID - 1))


@inlined
def by_range(table: Floats, relative_range: float) -> float:
    """Interpolate a table over RANGE_KNOTS."""
    knot = relative_range * _KNOTS_PER_HALF_RANGE
    knot = where(knot < _LAST_KNOT, knot, _LAST_KNOT)
    below = min(max(int(knot), 0), _LAST_KNOT - 1)
    low, high = table[below], table[below + 1]
    return float(low + (knot - below) * (high - low))


@kernel
def label_odds(laws: Record, family: int, label: int) -> float:
    """Return how much likelier a label is from a source of this family than by chance."""
    return float(where(label == family, laws["label_odds"][1][label], laws["label_odds"][0][label]))


@kernel
def find_district(scene: Scene, scratch: Record, heard: Record, wanted: int) -> None:
    """Put in `scratch` about this many of the posts nearest to a report's array."""
    point, radii_m = scratch["point"], (0.0, REACH * scene.laws["typical_half_range_m"])
    point[0], point[1], point[3] = heard["x_m"], heard["y_m"], heard["time_s"]
    scratch["num_near"] = find_near(scene, heard["frame"], point, wanted, radii_m, scratch["near"])


@kernel
def find_near(
    scene: Scene, frame: int, point: Floats, wanted: int, radii_m: tuple[float, float], near: Ints
) -> int:
    """Fill `near` with the posts in a circle about `point` (x, y, z, time), and return their number.

    The circle is about wide enough for `wanted` posts, but its radius is kept between the two given.
    """
    cell_m = scene.laws["cell_m"]
    # Beyond this the posts would not fit in `near`, or the search would go right round the grid.
    least_m = min(radii_m[0], cell_m * math.sqrt(_FULLEST * MAX_NEAR / (math.pi * ARRAYS_PER_CELL)))
    limit_m = min(radii_m[1], (_GRID / 2 - 1) * cell_m)
    radius_m = min(max(cell_m * math.sqrt(_SPARE * wanted / (math.pi * ARRAYS_PER_CELL)), least_m), limit_m)
    while True:
        count = _find_within(scene, frame, point, radius_m, near)
        if count >= _ENOUGH * wanted or radius_m >= limit_m:
            return count
        radius_m = min(_GROWTH * radius_m, limit_m)


@kernel
def _find_within(scene: Scene, frame: int, point: Floats, radius_m: float, near: Ints) -> int:
    x_m, y_m, time_s = point[0], point[1], point[3]
    per_m, posts, starts, count = 1 / scene.laws["cell_m"], scene.posts, scene.cell_starts, 0
    columns = range(math.floor((x_m - radius_m) * per_m), math.floor((x_m + radius_m) * per_m) + 1)
    for column in columns if len(posts) else range(0):
        first = starts[_cell(frame, column, math.floor((y_m - radius_m) * per_m))]
        fetch(posts[min(first, len(posts) - 1)], _COLUMN_LINES)  # type: ignore[call-overload]
    for column in columns:
        aside = max(column - x_m * per_m, x_m * per_m - column - 1, 0.0)
        rise = math.sqrt(max((radius_m * per_m) ** 2 - aside**2, 0.0)) + _ROUNDING_CELLS
        row, stop = math.floor(y_m * per_m - rise), math.floor(y_m * per_m + rise) + 1
        # A column's cells follow each other, so it is one run of posts, or two if it wraps around.
        while row < stop:
            cell = _cell(frame, column, row)
            rows = min(stop - row, _GRID - cell % _GRID)
            for index in range(starts[cell], starts[cell + rows]):
                post = posts[np.uintp(index)]
                inside = (post["x_m"] - x_m) ** 2 + (post["y_m"] - y_m) ** 2 <= radius_m**2
                present = (post["frame"] == frame) & (post["from_s"] <= time_s) & (time_s < post["until_s"])
                near[np.uintp(min(count, MAX_NEAR - 1))] = index
                count += inside & present
            row += rows
    return min(count, MAX_NEAR - 1)
