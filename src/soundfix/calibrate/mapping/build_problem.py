"""Turns what the reservoir holds of one frame into a problem for the solver.

The solver sees site times, so its clocks are corrections: one offset for each placement, and a drift only
while the clock is fresh.
"""

from dataclasses import dataclass

import numpy as np

from soundfix.calibrate.mapping.thin_evidence import have_thin_evidence
from soundfix.calibrate.mapping.warmth import mean_readings, with_local_speeds
from soundfix.calibrate.solve.problem import AIR, OBSERVATION, POSE, SOUND, TIMEBASE, Problem, blank
from soundfix.calibrate.state.gaps import last_reboots_s
from soundfix.calibrate.state.sound_reservoir import MIN_SUPPORT, SoundReservoir
from soundfix.calibrate.state.working_map import ClockState, WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.earth import projection
from soundfix.model.measurement import MIN_RANGE_M
from soundfix.model.noise import Noise
from soundfix.model.tables import find_rows, renumbering

SIGMAS = ("position_sigma_m", "height_sigma_m", "heading_sigma_rad", "tilt_sigma_rad")
# A published placement rests on at least this many, and is moved by no fewer. The reservoir keeps three
# sounds of a spot, so they come from three spots or more, and its sigmas are as honest as any other's.
SHOWN_OBSERVATIONS = 7
_MIN_SOUNDS = 8  # fewer cannot fix even four arrays
_MIN_OBSERVATIONS = 5  # with fewer, a placement only follows its neighbours
# The air is solved in slices of time, as short as these limits allow. Only within a slice that is longer
# than the weather stays the same are the tracker's changes of air taken out, since it saw them through
# the map's own errors.
_SLICE_S = 90.0
_SLICE_SOUNDS = 12
_MIN_SLICES = 4
_MAX_AIRS = 120
_STEADY_AIR_S = 2400.0
# An inherited prior goes when this many times its evidence is in hand, or as much and a full reservoir.
_OUTGROWN = 3
_AMPLE_OBSERVATIONS = 180
_SAME_SPOT_M = 80.0  # an array that has moved less was meant to go back where it was
_REBOOT_SLACK_S = 5.0  # a reboot is dated by a receipt
_ANCHORING_SHARE = 0.5  # priors on fewer placements would pin the map to their errors, and hide its bending


@dataclass(frozen=True, slots=True, eq=False)
class Job:
    """A problem, and what its rows stand for. It stays good until the map's placements are renumbered."""

    frame: int
    problem: Problem
    placements: Ints
    """The working map's row of each pose."""
    sounds: Table
    """A copy of the reservoir's row for each sound; and next, for each observation."""
    reports: Table
    air_regions: Ints
    """By row of air. A region's rows are in order of time."""
    is_thin: Mask
    """By pose: whether it keeps its inherited place. It is solved too, since it may join two busy tracts."""


def pose_frame(frame: int, working_map: WorkingMap, evidence: SoundReservoir) -> Job | None:
    """Return a frame's problem, or None if it has too few sounds. The evidence must be newly pruned."""
    row = find_rows(working_map.placements["id"], evidence.reports["placement_id"])
    row[_are_astride(frame, row, working_map, evidence)] = NO_ROW
    counts = np.bincount(row + 1, minlength=len(working_map.placements) + 1)[1:]
    inherited, own = working_map.placements["inherited"], working_map.frame_of_placements() == frame
    behind = working_map.placements["num_observations"]
    working_map.disinherit(counts >= np.maximum(behind, np.minimum(_OUTGROWN * behind, _AMPLE_OBSERVATIONS)))
    is_thin = np.zeros(len(own), bool)
    if inherited[own].mean() <= _ANCHORING_SHARE:
        is_thin = have_thin_evidence(row, working_map, evidence)
        working_map.disinherit(own & ~is_thin)
    used = own & (counts >= np.where(working_map.placements["shown"], SHOWN_OBSERVATIONS, _MIN_OBSERVATIONS))
    pose = renumbering(used)[row]
    sound = evidence.reports["sound"]
    heard = np.bincount(sound[pose != NO_ROW], minlength=len(evidence.sounds)) >= MIN_SUPPORT
    if heard.sum() < _MIN_SOUNDS or is_thin[used].all():
        return None
    rows = np.flatnonzero((pose != NO_ROW) & heard[sound])
    placements, kept, reports = working_map.placements[used], evidence.sounds[heard], evidence.reports[rows]
    reports["sound"], pose = renumbering(heard)[reports["sound"]], pose[rows]
    region = np.zeros(len(kept), np.int64)
    region[reports["sound"]] = placements["region"][pose]
    sounds, air, air_regions = _slice_air(kept, region)
    steady = _spans_s(sounds)[sounds["air"]] < _STEADY_AIR_S
    for name in ("speed_mps", "wind_mps"):
        kept[name][steady] = air[name][sounds["air"][steady]]
    local = with_local_speeds(kept, air["period"][sounds["air"]], reports, pose, placements["position_m"])
    fresh = working_map.clock_states()[placements["array"]] == ClockState.FRESH
    noise = working_map.calibration.noise
    sounds["onset_sigma_s"] = noise.onset_sigma_s[kept["kind"]]
    poses = _poses(placements, is_thin[used])
    poses["temperature_c"] = mean_readings(reports["temperature_c"], pose, len(poses))
    problem = Problem(
        poses,
        _timebases(pose, reports["site_time_s"], fresh & (placements["until_s"] == np.inf)),
        air,
        sounds,
        _observations(reports, pose, placements, local, air[sounds["air"]], noise),
        noise.direction_dof,
        noise.time_dof,
        lateness=working_map.frame_states[frame].lateness,
        crest_share=working_map.frame_states[frame].crest_share,
    )
    return Job(frame, problem, np.flatnonzero(used), kept, reports, air_regions, is_thin[used])


def _are_astride(frame: int, row: Ints, working_map: WorkingMap, evidence: SoundReservoir) -> Mask:
    """Return the kept reports that would join a rehung site's old map to its new one by a single pose.

    Where most arrays were turned or moved, so were the rest, if too slightly to show. One that kept its
    placement would turn the whole site by as much. It keeps the reports on one side of its reboot.
    """
    placements = working_map.placements
    used = (working_map.frame_of_placements() == frame) & (
        np.bincount(row + 1, minlength=len(placements) + 1)[1:] > 0
    )
    ended, time_s = placements["until_s"] < np.inf, evidence.reports["site_time_s"]
    if 2 * np.sum(used & ended) <= len(working_map.members(frame)):
        return np.zeros(len(row), bool)
    rebooted_s = last_reboots_s(working_map.changes.table, len(working_map.arrays))[placements["array"]]
    later = time_s > rebooted_s[row] - _REBOOT_SLACK_S
    both = np.all([np.bincount(row + 1, side, len(used) + 1)[1:] > 0 for side in (later, ~later)], axis=0)
    return np.asarray(both[row] & (later == ended[row]))


def _observations(
    reports: Table, pose: Ints, placements: Table, sounds: Table, air: Table, noise: Noise
) -> Table:
    """Times are put as they would have been in `air`, the slice's, and not the sound's own."""
    sound = reports["sound"]
    path_m = sounds["position_m"][sound] - placements["position_m"][pose]
    range_m = np.linalg.norm(path_m, axis=1) + MIN_RANGE_M
    toward = path_m[:, :2] / range_m[:, None]
    own_s, slice_s = (
        range_m / (rows["speed_mps"][sound] - np.vecdot(rows["wind_mps"][sound], toward))
        for rows in (sounds, air)
    )
    scales = placements["direction_scale"][pose]
    time_s, azimuth_rad, elevation_rad = noise.sigmas(
        reports["reliability"], sounds["kind"][sound], range_m, np.where(scales > 0, scales, 1.0)
    )
    observations = blank(OBSERVATION, len(reports))
    observations["sound"], observations["clock"] = sound, pose
    observations["array_time_s"] = reports["site_time_s"] - own_s + slice_s
    observations["doa"] = reports["doa"]
    observations["azimuth_sigma_rad"], observations["elevation_sigma_rad"] = azimuth_rad, elevation_rad
    observations["time_sigma_s"] = np.hypot(time_s, reports["clock_sigma_s"])
    return observations


def _poses(placements: Table, is_thin: Mask) -> Table:
    poses = blank(POSE, len(placements))
    for name in ("position_m", "frame_from_array", "sensing"):
        poses[name] = placements[name]
    poses["region"] = np.unique(placements["region"], return_inverse=True)[1]
    # A frame that has just been taken in may lie far from its place, and would lend the whole a false size.
    poses["gauge_weight"] = placements["shown"] & ~placements["withheld"] & ~is_thin
    poses["spot"] = _spots(placements)
    for name in SIGMAS:
        poses[name] = np.where(placements["inherited"] & ~is_thin, placements[name], np.inf)
    if (tied := placements["tie_sigma_m"] > 0).any():
        lat, lon = placements["tie_lat_lon"][tied].T
        poses["tie_m"][tied] = np.column_stack(projection((lat[0], lon[0]))(lon, lat))
        poses["tie_sigma_m"][tied] = placements["tie_sigma_m"][tied]
    return poses


def _spots(placements: Table) -> Ints:
    """Return a number from 1 for each, which an array keeps from one to the next unless it has moved far."""
    order = np.argsort(placements["array"], kind="stable")
    moved = np.linalg.norm(np.diff(placements["position_m"][order, :2], axis=0), axis=1) > _SAME_SPOT_M
    spots = np.zeros(len(order), np.int64)
    spots[order] = np.cumsum([True, *(moved | (np.diff(placements["array"][order]) > 0))])
    return spots


def _timebases(pose: Ints, site_time_s: Floats, fresh: Mask) -> Table:
    clocks = blank(TIMEBASE, len(fresh))
    clocks["pose"] = np.arange(len(fresh))
    total_s, count = (
        np.bincount(pose, weights, len(fresh)) for weights in (site_time_s - site_time_s[0], None)
    )
    clocks["reference_array_time_s"] = site_time_s[0] + total_s / np.maximum(count, 1)
    clocks["drift_sigma"] = np.where(fresh, np.inf, 0.0)
    return clocks


def _spans_s(sounds: Table) -> Floats:
    """Return how long each row of air lasts."""
    first_s, last_s = np.full((2, sounds["air"].max() + 1), [[np.inf], [-np.inf]])
    np.minimum.at(first_s, sounds["air"], sounds["time_s"])
    np.maximum.at(last_s, sounds["air"], sounds["time_s"])
    return np.asarray(last_s - first_s)


def _slice_air(kept: Table, region: Ints) -> tuple[Table, Table, Ints]:
    """Return the solver's sounds, its air for each region and slice of time, and each air's region."""
    most = min(max(_MAX_AIRS // len(np.unique(region)), _MIN_SLICES), len(kept) // _SLICE_SOUNDS + 1)
    count = int(np.clip(np.ptp(kept["time_s"]) // _SLICE_S, 1, most))
    period = kept["time_s"].argsort().argsort() * count // len(kept)
    period, count = 2 * period + kept["followed"], 2 * count
    keys, row = np.unique(region * count + period, return_inverse=True)
    air, sounds = blank(AIR, len(keys)), blank(SOUND, len(kept))
    # Regions start from one speed, or a stretch of the map would pass for a change in the air.
    air["period"] = np.unique(keys % count, return_inverse=True)[1]
    air["speed_mps"] = (
        np.bincount(period, kept["speed_mps"])[keys % count] / np.bincount(period)[keys % count]
    )
    for axis in range(2):
        air["wind_mps"][:, axis] = np.bincount(row, kept["wind_mps"][:, axis]) / np.bincount(row)
    sounds["position_m"], sounds["time_s"], sounds["air"] = kept["position_m"], kept["time_s"], row
    return sounds, air, keys // count
