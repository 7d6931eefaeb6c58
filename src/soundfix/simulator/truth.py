"""For tests and benchmarks: a small world in one call, and the calibration that its truth implies."""

import tempfile
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.model import calibration as model
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import Calibration, Frame, State
from soundfix.model.noise import RELIABILITY_KNOTS, Noise
from soundfix.simulator.folder import write_world
from soundfix.simulator.laws import ECHO, FALSE
from soundfix.simulator.oracle import Sightings
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.world import NO_PLACEMENT, World, load_world

__all__ = ["World", "load_world", "make_world", "true_calibration"]

_ARRAYS_PER_REGION = 200
_CLOCK_PIECE_S = 1800.0  # a straight line follows a wandering clock this long to a fraction of a millisecond
_CLOCK_JUMP_S = 0.001  # between two reports, beyond what drift explains
_MAX_DRIFT = 50e-6
_MEDIAN_PER_SCALE = 0.741  # of the size of a Student-t error with 4 degrees of freedom
_NOISE_SAMPLE = 200_000
_MIN_SAMPLE = 30


def make_world(scenario: str = "grove", seed: int = 1, folder: Path | None = None, **changes: Any) -> World:
    """Make a world, with `changes` to the fields of its `Scenario`. Its files stay only if given a folder.

    Any `effects` are added to the scenario's own.
    """
    if "effects" in changes:
        changes["effects"] = SCENARIOS[scenario].effects.union(changes["effects"])
    stage = draw_stage(replace(SCENARIOS[scenario], **changes), seed)
    with tempfile.TemporaryDirectory() as scratch:
        write_world(stage, folder or Path(scratch))
        return load_world(folder or scratch)


def true_calibration(world: World, noise_from: World | None = None) -> Calibration:
    """One untied frame in the truth's own axes. Its placements are row for row with the world's."""
    position_m = world.placements["position_m"]
    region = _tiles(position_m)
    clocks = _clocks(world)
    return Calibration(
        frames=(Frame("truth"),),
        regions=_regions(
            world, region[KDTree(position_m).query(world.events["position_m"])[1]], region.max() + 1
        ),
        arrays=_arrays(world, clocks),
        placements=_placements(world, region),
        clocks=clocks,
        noise=_noise(noise_from or world),
    )


def _tiles(position_m: Floats) -> Ints:
    """Columns, then rows, of about equal numbers of arrays."""
    side = max(1, round(np.sqrt(len(position_m) / _ARRAYS_PER_REGION)))
    column = position_m[:, 0].argsort().argsort() * side // len(position_m)
    tile: Ints = np.lexsort((position_m[:, 1], column)).argsort() * side**2 // len(position_m)
    return tile


def _regions(world: World, event_region: Ints, count: int) -> Table:
    regions = np.zeros(count, model.REGION)
    for number in range(count):
        events = world.events[event_region == number]
        speed_mps, wind_mps = events["speed_mps"], events["wind_mps"]
        air = (speed_mps.mean(), wind_mps.mean(axis=0), events["time_s"].mean())
        sigmas_mps = speed_mps.std(), wind_mps.std(axis=0).mean()
        regions[number] = (number, 0, *air, *sigmas_mps, model.Reason.NONE)
    return regions


def _placements(world: World, region: Ints) -> Table:
    true = world.placements
    first = np.diff(true["array"], prepend=-1) != 0
    stray = np.isin(world.origins["path"], (FALSE, ECHO)) & (world.origins["placement"] != NO_PLACEMENT)
    standing_s = np.minimum(true["until_s"], world.header.end) - true["from_s"]
    placements = np.zeros(len(true), model.PLACEMENT)
    for name in ("array", "until_s", "position_m"):
        placements[name] = true[name]
    placements["region"] = region
    placements["from_s"] = np.where(first, -np.inf, true["from_s"])
    placements["frame_from_array"] = Rotation.from_quat(true["orientation"], scalar_first=True).as_matrix()
    placements["direction_scale"] = placements["range_scale"] = 1
    placements["clutter_hz"] = (
        np.bincount(world.origins["placement"][stray], minlength=len(true)) + 1
    ) / standing_s
    return placements


def _clocks(world: World) -> Table:
    """Straight lines through each array's clock error, broken at every boot, step and placement."""
    order = np.lexsort((world.origins["time_s"], world.reports["array"]))
    order = order[world.origins["placement"][order] != NO_PLACEMENT]
    reports, origins = world.reports[order], world.origins[order]
    time_s, error_s = reports["array_time_s"], reports["array_time_s"] - origins["time_s"]
    same_boot = (np.diff(reports["array"]) == 0) & (np.diff(reports["boot"]) == 0)
    smooth = np.abs(np.diff(error_s)) < _CLOCK_JUMP_S + _MAX_DRIFT * np.diff(origins["time_s"])
    same_piece = np.diff((origins["time_s"] - world.header.start).clip(0) // _CLOCK_PIECE_S) == 0
    begins = np.append(True, ~(same_boot & smooth & same_piece & (np.diff(origins["placement"]) == 0)))
    first, piece = np.flatnonzero(begins), np.cumsum(begins) - 1

    def mean(values: Floats) -> Floats:
        """By piece; taken about its first value, as Unix times are too large to sum."""
        means: Floats = values[first] + np.bincount(piece, values - values[first][piece]) / np.bincount(piece)
        return means

    clocks = np.zeros(len(first), model.CLOCK)
    clocks["array"], clocks["boot"] = reports["array"][first], reports["boot"][first]
    clocks["placement"] = origins["placement"][first]
    clocks["reference_array_time_s"], clocks["offset_s"] = mean(time_s), mean(error_s)
    since_s = time_s - clocks["reference_array_time_s"][piece]
    clocks["drift"] = mean(since_s * (error_s - clocks["offset_s"][piece])) / (mean(since_s**2) + 1e-3)
    continues = np.append(False, same_boot)[first]
    clocks["from_array_time_s"] = np.where(continues, time_s[first], -np.inf)
    clocks["until_array_time_s"] = np.roll(np.where(continues, time_s[first], np.inf), -1)
    return clocks


def _arrays(world: World, clocks: Table) -> Table:
    """Every array as the world ends."""
    arrays = np.zeros(len(world.roster.arrays), model.ARRAY)
    arrays["state"], arrays["clock"] = State.SILENT, model.NO_ROW
    arrays["placement"][world.placements["array"]] = np.arange(len(world.placements))
    for name, values in (
        ("clock", np.arange(len(clocks))),
        ("boot", clocks["boot"]),
        ("state", State.CALIBRATED),
    ):
        arrays[name][clocks["array"]] = values
    return arrays


def _noise(world: World) -> Noise:
    """The model's noise laws, measured from the direct reports' errors."""
    ordinary = world.bangs & ~world.events["optional"]
    rows = np.flatnonzero(world.direct & ordinary[world.origins["event"]])[:_NOISE_SAMPLE]
    sightings = Sightings(world, rows)
    scales = np.abs(sightings.linearise(sightings.true_source)[0]) / _MEDIAN_PER_SCALE
    range_m = np.linalg.norm(sightings.true_source[:, :3] - sightings.listener_m, axis=1)
    noise = Noise(path_sigma_s_per_m=0.0)
    reliability = world.reports["reliability"][rows]
    aimed = np.flatnonzero(reliability > 0)
    for knot, value in enumerate(RELIABILITY_KNOTS):
        nearest = aimed[np.argsort(np.abs(reliability[aimed] - value))[: len(aimed) // 10 + 1]]
        noise.azimuth_sigma_rad[knot], noise.elevation_sigma_rad[knot] = np.median(
            scales[nearest, 1:], axis=0
        )
    kinds = world.events["kind"][sightings.event]
    for kind in np.flatnonzero(np.bincount(kinds) >= _MIN_SAMPLE):
        noise.onset_sigma_s[kind] = np.median(scales[kinds == kind, 0])
        # Arrays spread evenly over a disc have a median range of its radius over root two.
        noise.half_range_m[kind] = np.sqrt(2) * np.median(range_m[kinds == kind])
    return noise
