"""Starts a district from the site's map, so that an array's past follows it to a new home.

A district needs a seed when it is new, or when it becomes home to an array whose placements, clocks or
changes it lacks. Its calibrator then restarts, as it would after a crash.
"""

from dataclasses import replace

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from soundfix.calibrate.georeference.pairing import SHIFT_S
from soundfix.calibrate.state.working_map import site_time_s
from soundfix.districts.assignment import Assignment
from soundfix.districts.excerpts import excerpt
from soundfix.districts.stitching.site_ties import reprojection
from soundfix.districts.version import REGIONS_A_DISTRICT, Version
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import (
    GAP,
    NO_ROW,
    REGION_LETTER,
    SURVEY_LETTER,
    Calibration,
    Frame,
    Reason,
    State,
    frames_of_regions,
    last_numbers,
)
from soundfix.model.numbering import Numbering
from soundfix.model.tables import joined

_NEIGHBOURS = 8  # An array is cut off from its ground if its district reads none of so many nearest.
_FRAMES_APART_M = 1e7  # This is wider than any site.
# Two districts' views of one kept sound agree to within these.
_SAME_SOUND_S = 0.5
_SAME_SOUND_M = 170.0
_LEAST_SIGHTINGS = 3  # Fewer do not locate a sound.
_ORIGIN_DECIMALS = 2  # This is about a kilometre, so that an origin gives away no array.


class Seeder:
    """Cuts seeds from one calibration of the site. It need hold only the districts that the seeds overlap."""

    def __init__(self, site: Calibration, num_arrays: int) -> None:
        self._site, self._num_arrays = _with_whole_sounds(site), num_arrays
        self._frames = site.regions["frame"][site.placements["region"]]
        self._pasts = _pasts(site, num_arrays)
        self._present = np.flatnonzero(site.placements["until_s"] == np.inf)
        points_m = np.column_stack([site.placements["position_m"][:, :2], _FRAMES_APART_M * self._frames])
        self._tree = KDTree(points_m[self._present])

    def has_pasts(self, version: Version, arrays: Ints) -> bool:
        """Return whether a version knows as much of some arrays' pasts as the site's map does."""
        gained = arrays[self._pasts[arrays].any(axis=1)]
        count = len(version.arrays)
        known = _pasts(version.calibration, count + 1)[Numbering(version.arrays).of(gained).clip(max=count)]
        return np.allclose(known, self._pasts[gained], 0, 0.5)

    def seed(self, assignment: Assignment, version: Version) -> Version:
        """Return what a district starts from, in place of its last version. It has no pieces yet."""
        site, read = self._site, assignment.read(self._num_arrays)
        # A calibrator carries on either a map from ties or maps from sounds, so the commoner kind is taken.
        surveyed = np.array([frame.is_surveyed for frame in frames_of_regions(site)], bool)[
            site.placements["region"]
        ]
        own = assignment.owns(site.placements["array"])
        seen = site.sightings[np.isin(site.sightings["array"], read)]
        site = replace(site, sightings=seen[np.bincount(seen["sound"])[seen["sound"]] >= _LEAST_SIGHTINGS])
        found = excerpt(site, read, np.arange(len(read)), surveyed == (2 * surveyed[own].sum() > own.sum()))
        numbers = last_numbers(site) | {REGION_LETTER: last_numbers(version.calibration)[REGION_LETTER]}
        if not len(found.placements):
            empty = Calibration(last_numbers=numbers)
            return Version(assignment.district, calibration=empty, seed_plan=assignment.plan)
        frames = frames_of_regions(found)
        _, firsts, found.regions["frame"] = np.unique(
            found.regions["frame"], return_index=True, return_inverse=True
        )
        homes, found.regions["number"] = np.divmod(found.regions["number"], REGIONS_A_DISTRICT)
        foreign = homes != assignment.district
        found.regions["number"][foreign] = numbers[REGION_LETTER] + 1 + np.arange(foreign.sum())
        found = replace(found, frames=tuple(_unstitched(frames[row]) for row in firsts), last_numbers=numbers)
        if found.frames[0].is_surveyed:
            found = _about_own_origin(found)
        else:
            found = _vacated(found, self._are_cut_off(read))
        found.arrays["state"][found.arrays["placement"] == NO_ROW] = State.CALIBRATING
        inherited = int(found.changes["number"].max(initial=0))
        return Version(assignment.district, 0, 0, read, found, assignment.plan, inherited)

    def _are_cut_off(self, read: Ints) -> Mask:
        """Return which of some arrays stand, by the site's map, among none of the others."""
        arrays = self._site.placements["array"][self._present]
        is_read = np.isin(arrays, read)
        if len(arrays) <= _NEIGHBOURS:
            return np.zeros(len(read), bool)
        nearest = self._tree.query(self._tree.data[is_read], range(2, _NEIGHBOURS + 2))[1]
        return np.isin(read, arrays[is_read][~is_read[nearest].any(axis=1)])


def _unstitched(frame: Frame) -> Frame:
    """Return a site's frame as a calibrator knows it, for which a map from ties must be named as one."""
    if not frame.surveyed_regions:
        return frame
    return Frame(
        f"{SURVEY_LETTER}0",
        frame.origin_lat_lon,
        mirrored=frame.mirrored,
        air_lasts_s=frame.air_lasts_s,
        by_receipts=frame.by_receipts,
    )


def _pasts(calibration: Calibration, num_arrays: int) -> Floats:
    """Return (arrays, 4): a summary of each array's past, in which two that agree differ by under a half."""
    placements, clocks = calibration.placements, calibration.clocks
    clocks = clocks[clocks["from_array_time_s"] < clocks["until_array_time_s"]]
    counts = [
        np.bincount(each["array"], minlength=num_arrays) for each in (placements, clocks, calibration.changes)
    ]
    starts = np.bincount(placements["array"], placements["from_s"].clip(0) / SHIFT_S, num_arrays)
    return np.column_stack([*counts, starts])


def _vacated(found: Calibration, arrays: Mask) -> Calibration:
    """End the present placements of some arrays, which have been carried here from other ground.

    The calibrator could not find that out, since it hears none of the sounds that they now miss.
    """
    placements, clocks = found.placements, found.clocks
    left = arrays[placements["array"]] & (placements["until_s"] == np.inf)
    running = left[clocks["placement"]] & (clocks["until_array_time_s"] == np.inf)
    ends_s = np.maximum(clocks["reference_array_time_s"], clocks["from_array_time_s"])
    clocks["until_array_time_s"][running] = ends_s[running]
    # A clock from receipts only stood in while the array's place was in doubt, and now covers nothing.
    clocks["from_array_time_s"][running & clocks["rough"]] = ends_s[running & clocks["rough"]]
    heard = clocks[left[clocks["placement"]] & ~clocks["rough"]]
    placements["until_s"][left] = placements["from_s"][left].clip(0)
    np.maximum.at(placements["until_s"], heard["placement"], site_time_s(heard, heard["until_array_time_s"]))
    gaps, moved = np.zeros(left.sum(), GAP), placements["array"][left]
    gaps["array"], gaps["from_s"] = moved, placements["until_s"][left]
    gaps["until_s"], gaps["rebooted_s"] = np.inf, -np.inf
    found.arrays["placement"][moved] = found.arrays["clock"][moved] = NO_ROW
    found.arrays["reason"][moved] = Reason.MOVED
    return replace(found, gaps=joined(found.gaps, gaps))


def _about_own_origin(found: Calibration) -> Calibration:
    """Return part of a map from ties about an origin in its middle, since its calibrator keeps no far one."""
    (frame, *_), present = found.frames, found.placements["until_s"] == np.inf
    if frame.origin_lat_lon is None or not present.any():
        return found
    middle_m = np.median(found.placements["position_m"][present], axis=0)
    lon, lat = earth.projection(frame.origin_lat_lon)(float(middle_m[0]), float(middle_m[1]), inverse=True)
    origin = round(lat, _ORIGIN_DECIMALS), round(lon, _ORIGIN_DECIMALS)
    motion = reprojection(frame.origin_lat_lon, origin, middle_m)
    found.kept_sounds["position_m"] = motion.apply(found.kept_sounds["position_m"])
    return replace(
        found,
        frames=(replace(frame, origin_lat_lon=origin), *found.frames[1:]),
        placements=motion.placements(found.placements),
        regions=motion.air(found.regions),
    )


def _with_whole_sounds(site: Calibration) -> Calibration:
    """Return the site with each kept sound once, oldest first. One on a border comes from both districts."""
    sounds, sightings = site.kept_sounds, site.sightings.copy()
    if not len(sounds):
        return site
    points = np.column_stack([sounds["time_s"] / _SAME_SOUND_S, sounds["position_m"][:, :2] / _SAME_SOUND_M])
    pairs = KDTree(points).query_pairs(1.0, output_type="ndarray")
    # The shots of one volley are as close, but the same arrays have heard them.
    heard = coo_array((np.ones(len(sightings)), (sightings["sound"], sightings["array"]))).tocsr()
    pairs = pairs[(heard[pairs[:, 0]] * heard[pairs[:, 1]]).sum(axis=1) == 0]
    labels = connected_components(coo_array((np.ones(len(pairs)), pairs.T), (len(sounds),) * 2))[1]
    firsts = np.unique(labels, return_index=True)[1]
    order = np.argsort(sounds["time_s"][firsts], kind="stable")
    sightings["sound"] = np.argsort(order)[labels[sightings["sound"]]]
    # A volley on a border runs together here, and is left out.
    both, counts = np.unique(sightings[["sound", "array"]], return_counts=True)
    sightings = sightings[~np.isin(sightings["sound"], both["sound"][counts > 1])]
    rows = np.argsort(sightings["sound"], kind="stable")
    return replace(site, kept_sounds=sounds[firsts[order]], sightings=sightings[rows])
