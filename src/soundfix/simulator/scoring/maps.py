"""Scores calibration: the arrays' positions in each epoch and after each step, and the cold start."""

from bisect import bisect_right
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.errors import InputError
from soundfix.model.location import Ellipse
from soundfix.model.report import Names
from soundfix.simulator.fleet import row_in_force
from soundfix.simulator.scoring.alignment import Alignment, align, offsets_on_earth, outside
from soundfix.simulator.scoring.feed import ellipse_row
from soundfix.simulator.scoring.figures import Figures, median, percentile, prefixed, share
from soundfix.simulator.world import World, read_batches, read_lines

USABLE_SHARE = 0.9
RIGHT_WITHIN_M = 50.0
_MIN_ARRAYS = 3  # fewer do not fix a rotation

_ARRAY = np.dtype(
    [
        ("epoch", "i8"),
        ("published_s", "f8"),
        ("frame", "i8"),
        ("region", "i8"),
        ("array", "i8"),
        ("calibrated", "?"),
        ("position_m", "f8", 3),
        ("lon_lat", "f8", 2),
        ("ellipse", "f8", 3),
        ("orientation", "f8", 4),
    ]
)


class _ArrayLine(msgspec.Struct, gc=False):
    epoch: int
    published: float
    array: str
    state: str
    frame: str = ""
    region: str = ""
    x: float | None = None
    y: float | None = None
    z: float | None = None
    lat: float | None = None
    lon: float | None = None
    ellipse: Ellipse | None = None
    orientation: tuple[float, float, float, float] = (np.nan,) * 4


class _StepLine(msgspec.Struct):
    published: float
    step: str
    arrays: list[str]
    positions: list[tuple[float, float, float]]


@dataclass(frozen=True, slots=True, kw_only=True)
class Map:
    """The placed arrays of one frame in one epoch."""

    epoch: int
    published_s: float
    frame: int
    arrays: Table
    true_m: Floats  # (n, 3) where they stood at `published_s`; NaN for a stranger
    alignment: Alignment
    similarity: Alignment  # with a scale as well, which never serves to judge an ellipse
    shape_offset_m: Floats  # as `offset_m`, but after fitting the scale if there are no ties
    offset_m: Floats  # (n, 2) from the truth: on the Earth if tied, else in the aligned frame

    @property
    def right(self) -> Mask:
        """The arrays that are called calibrated, and are near enough for a usable map."""
        right: Mask = self.arrays["calibrated"] & (np.hypot(*self.shape_offset_m.T) <= RIGHT_WITHIN_M)
        return right

    @property
    def wrong(self) -> Mask:
        """The arrays that are called calibrated, although they are far out and outside their ellipses."""
        far = ~(np.hypot(*self.offset_m.T) <= RIGHT_WITHIN_M)
        wrong: Mask = self.arrays["calibrated"] & far & outside(self.arrays["ellipse"], self.offset_m)
        return wrong


def load_maps(path: Path, world: World, frames: Names, regions: Names) -> list[Map]:
    """In order of epoch."""
    tables = [np.zeros(0, _ARRAY)]
    for batch in read_batches(path, _ArrayLine):
        rows = [
            (
                *(line.epoch, line.published, frames.add(line.frame), regions.add(line.region)),
                *(_array(world, line.array), line.state == "calibrated", (line.x, line.y, line.z)),
                *((line.lon, line.lat), ellipse_row(line.ellipse), line.orientation),
            )
            for line in batch
            if None not in (line.x, line.y, line.z)
        ]
        tables.append(np.array(rows, _ARRAY))
    table = np.concatenate(tables)
    keys = [table[name] for name in ("frame", "published_s", "epoch")]
    order = np.lexsort(keys)
    cuts = np.flatnonzero(np.any([np.diff(key[order]) for key in keys], axis=0)) + 1
    blocks = [
        arrays for arrays in np.split(table[order], cuts) if _one_device(world, arrays).sum() >= _MIN_ARRAYS
    ]
    return [_map(world, arrays, arrays["published_s"][0]) for arrays in blocks]


def num_arrays(world: World) -> int:
    """The names that can be calibrated: those of exactly one device."""
    return len(np.setdiff1d(world.placements["array"], world.namesakes))


def calibrated_at_s(world: World, maps: list[Map], *, one_frame: bool = True) -> float:
    """When one frame, or all of an epoch's together, first held nine tenths of the arrays rightly; or inf."""
    needed, pool = USABLE_SHARE * num_arrays(world), max if one_frame else sum
    usable_s = (
        published_s
        for published_s, frames in _epochs(maps).items()
        if pool(int(each.right.sum()) for each in frames) >= needed
    )
    return min(usable_s, default=np.inf)


def cold_start_end_s(world: World, maps: list[Map]) -> float:
    """A site that never calibrates is judged on all its sounds, and not excused from them."""
    since_s = calibrated_at_s(world, maps, one_frame=False)
    return since_s if since_s < world.header.end else world.header.start


def _epochs(maps: list[Map]) -> dict[float, list[Map]]:
    epochs: dict[float, list[Map]] = {}
    for each in sorted(maps, key=lambda each: each.published_s):
        epochs.setdefault(each.published_s, []).append(each)
    return epochs


def _wrong_spans_s(world: World, maps: list[Map]) -> Floats:
    """By array: the longest unbroken time for which it was wrongly called calibrated; NaN if it never was.

    An epoch stands until the next, so it is judged again whenever an array moves under it.
    """
    epochs = _epochs(maps)
    published_s = list(epochs)
    moves_s = world.changes["time_s"][world.changes["change"] == "move"]
    moments_s = np.union1d(published_s, moves_s[moves_s > published_s[0]]).tolist()
    since_s, longest_s = np.full((2, len(world.roster.arrays)), np.nan)
    for from_s, until_s in pairwise([*moments_s, max(world.header.end, moments_s[-1])]):
        wrong = np.zeros(len(since_s), bool)
        for standing in epochs[published_s[bisect_right(published_s, from_s) - 1]]:
            judged = standing if from_s in epochs else _map(world, standing.arrays, from_s)
            wrong[judged.arrays["array"][judged.wrong]] = True
        since_s = np.where(wrong, np.fmin(since_s, from_s), np.nan)
        longest_s = np.fmax(longest_s, until_s - since_s)
    spans_s: Floats = longest_s
    return spans_s


def main_map(maps: list[Map]) -> Map:
    """The largest frame of the last epoch."""
    return max(maps, key=lambda each: (each.epoch, each.published_s, each.arrays["calibrated"].sum()))


def map_figures(world: World, maps: list[Map]) -> Figures:
    figures = {"cold_start_s": calibrated_at_s(world, maps) - world.header.start}
    if not maps:
        return figures | {"arrays.calibrated": 0.0}
    last = main_map(maps)
    calibrated = last.arrays["calibrated"]
    frame_m, true_m, offset_m = last.arrays["position_m"], last.true_m, last.offset_m[calibrated]
    similar, wrong_s = last.similarity, _wrong_spans_s(world, maps)
    slides_m = [
        median(np.hypot(*(each.alignment.apply(each.true_m) - last.alignment.apply(each.true_m)).T[:2]))
        for each in maps
        if each.frame == last.frame
    ]
    arrays = {
        "calibrated": last.right.sum() / num_arrays(world),
        "ever_wrong": np.isfinite(wrong_s).sum(),
        "wrong_for_s": np.nan_to_num(wrong_s).max(),
        "wrongly_calibrated": share(np.concatenate([each.wrong[each.arrays["calibrated"]] for each in maps])),
        "median_m": median(np.hypot(*offset_m.T)),
        "p95_m": percentile(np.hypot(*offset_m.T), 95),
        "height_median_m": median(np.abs(frame_m - last.alignment.apply(true_m))[calibrated, 2]),
        "shape_median_m": median(np.hypot(*(frame_m - similar.apply(true_m))[calibrated, :2].T)),
        "scale_error": similar.scale - 1,
        "misses": share(outside(last.arrays["ellipse"][calibrated], offset_m)),
        "frames": sum(each.published_s == last.published_s for each in maps),
        "slide_m": max(slides_m),
    }
    return figures | prefixed("arrays", arrays)


def step_figures(path: Path, world: World) -> Figures:
    """Each step's error, on the first of its runs with the most arrays. Directions alone give no scale."""
    steps = [line for line in read_lines(path, _StepLine, optional=True) if len(line.arrays) >= _MIN_ARRAYS]
    figures: Figures = {}
    for name in dict.fromkeys(line.step for line in steps):
        line = max((line for line in steps if line.step == name), key=lambda line: len(line.arrays))
        frame_m = np.array(line.positions)
        true_m = _true_positions(
            world, np.array([_array(world, each) for each in line.arrays]), line.published
        )
        frame_m, true_m = frame_m[~np.isnan(true_m[:, 0])], true_m[~np.isnan(true_m[:, 0])]
        if len(true_m) < _MIN_ARRAYS:
            continue
        alignment = align(true_m, frame_m, scaled=name == "directions")
        error_m = np.hypot(*(frame_m - alignment.apply(true_m))[:, :2].T) / alignment.scale
        figures |= prefixed(f"steps.{name}", {"median_m": median(error_m), "arrays": len(error_m)})
    return figures


def _array(world: World, name: str) -> int:
    if name not in world.roster.arrays.index:
        raise InputError(f"the result names array {name!r}, which is not in this world")
    return world.roster.arrays.index[name]


def _true_positions(world: World, array: Ints, time_s: float, *, namesake: bool = False) -> Floats:
    """NaN for a stranger. With `namesake`, a shared name stands for the other of its two devices."""
    row = row_in_force(world.placements, array, np.array(time_s))
    # Until the second device is switched on, the row before is another array's.
    both_on = (row > 0) & (world.placements["array"].take(row - 1, mode="clip") == array)
    row -= namesake & np.isin(array, world.namesakes) & both_on
    true_m: Floats = world.placements["position_m"].take(row, axis=0, mode="clip")
    true_m[~np.isin(array, world.placements["array"])] = np.nan
    return true_m


def _one_device(world: World, arrays: Table) -> Mask:
    return np.isin(arrays["array"], np.setdiff1d(world.placements["array"], world.namesakes))


def _trusted(world: World, arrays: Table) -> Mask:
    """The arrays to align by: those called calibrated, if there are enough."""
    known = _one_device(world, arrays)
    calibrated: Mask = known & arrays["calibrated"]
    return calibrated if calibrated.sum() >= _MIN_ARRAYS else known


def _map(world: World, arrays: Table, at_s: float) -> Map:
    true_m, frame_m = _true_positions(world, arrays["array"], at_s), arrays["position_m"]
    trusted = _trusted(world, arrays)
    alignment = align(true_m[trusted], frame_m[trusted])
    similarity = align(true_m[trusted], frame_m[trusted], scaled=True)
    # A name that two devices bear vouches for the reports of both, so it is judged by the farther.
    other_m = _true_positions(world, arrays["array"], at_s, namesake=True)
    errors_m = [np.linalg.norm(frame_m - alignment.apply(each_m), axis=1) for each_m in (true_m, other_m)]
    true_m = np.where((errors_m[1] > errors_m[0])[:, None], other_m, true_m)
    tied, earth_m = ~np.isnan(arrays["lon_lat"]), offsets_on_earth(world, arrays["lon_lat"], true_m)
    return Map(
        epoch=int(arrays["epoch"][0]),
        published_s=float(arrays["published_s"][0]),
        frame=int(arrays["frame"][0]),
        arrays=arrays,
        true_m=true_m,
        alignment=alignment,
        similarity=similarity,
        offset_m=np.where(tied, earth_m, (frame_m - alignment.apply(true_m))[:, :2]),
        shape_offset_m=np.where(
            tied, earth_m, (frame_m - similarity.apply(true_m))[:, :2] / similarity.scale
        ),
    )
