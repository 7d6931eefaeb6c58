"""An epoch as the API's calibration lines, one an array."""

import math

import msgspec
import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.model.arrays import Table
from soundfix.model.calibration import (
    EVERY_BOOT,
    MIRROR,
    NO_ROW,
    Calibration,
    Reason,
    Refusal,
    State,
    are_mirrored,
    are_unconfirmed,
    has_heading,
    position_covariance_m2,
)
from soundfix.model.location import Ellipse
from soundfix.model.report import Roster
from soundfix.site.epochs.array_ellipse import vouched_covariance_m2
from soundfix.site.epochs.epoch import Epoch, geolocate

_OF_WORKING_ARRAYS = Refusal.CLOCK_RESTARTS, Refusal.UNPADDED_TIMES, Refusal.TORN_TIMES


class ChangeLine(msgspec.Struct, omit_defaults=True, kw_only=True):
    """Something that happened to an array."""

    what: str
    time: float
    step_s: float | None = None
    """How far forward its clock went."""
    moved_m: float | None = None
    turned_deg: float | None = None


class TieLine(msgspec.Struct, omit_defaults=True, kw_only=True):
    """A tie that is in use, or was set aside."""

    lat: float
    lon: float
    accuracy_m: float
    time: float | None = None
    rejected: str | None = None
    """Why it was set aside."""


class ArrayLine(msgspec.Struct, omit_defaults=True, kw_only=True):
    """One array in one epoch. Fields that are not known are None."""

    epoch: int
    published: float
    frame: str | None = None
    region: str | None = None
    array: str
    boot: int | None = None
    """Absent if its clock runs on from boot to boot, or if the epoch of a live line does not know it."""
    state: str
    reason: str | None = None
    """Why the state is not `calibrated`."""
    last_heard: float | None = None
    """In live lines only: when its newest report or heartbeat was received."""
    state_since: float | None = None
    """In live lines only, like the next five: since when it has been in this state."""
    gateway: str | None = None
    battery_percent: float | None = None
    battery_v: float | None = None
    battery_days: float | None = None
    """How long the battery will last at its recent drain."""
    battery_low: bool | None = None
    refusal: str | None = None
    """Why the last attempt to place it or to find its clock was declined."""
    at_tie: bool | None = None
    """In live lines only: it has no place yet, and `lat`, `lon` and `ellipse` are its newest tie's."""
    provisional: bool | None = None
    """Its position is in use, but rests on few spots, so its ellipse is wide."""
    x: float | None = None
    y: float | None = None
    z: float | None = None
    z_unsure: bool | None = None
    """True if its frame's arrays are flat, so that `z` may be upside down."""
    lat: float | None = None
    lon: float | None = None
    ellipse: Ellipse | None = None
    orientation: list[float] | None = None
    mirrored: bool | None = None
    """True if the ties showed the array's axes to be left-handed. `orientation` then has its y reversed."""
    clock_offset_s: float | None = None
    clock_drift_ppm: float | None = None
    tie_rejected: str | None = None
    """Why one of this array's ties was set aside."""
    ties: list[TieLine] | None = None
    changes: list[ChangeLine] | None = None
    """Its newest few of each kind, oldest first."""


def calibration_lines(
    epoch: int, published_s: float, calibration: Calibration, roster: Roster, *, widened: bool = True
) -> list[ArrayLine]:
    """Return a line for each array that the calibration knows of.

    Unless `widened`, they are as release 0.4.0 gives them: plain 95% regions, and no ties or second names.
    """
    arrays = calibration.arrays
    rejected_ties = dict(calibration.rejected_ties)
    lines = [
        ArrayLine(
            epoch=epoch,
            published=published_s,
            array=roster.arrays.names[array],
            boot=None if boot == EVERY_BOOT else boot,
            state=State(state).name.lower(),
            reason=Reason(reason).name.lower() if reason else None,
            refusal=Refusal(refusal).name.lower()
            if refusal and (reason or refusal in _OF_WORKING_ARRAYS)
            else None,
            tie_rejected=rejected_ties.get(array),
        )
        for array, (boot, state, reason, refusal) in enumerate(
            arrays[["boot", "state", "reason", "refusal"]].tolist()
        )
    ]
    if widened:
        _add_ties(lines, calibration)
        for array in np.flatnonzero(arrays["second_name"]).tolist():
            lines[array].reason, lines[array].refusal = "second_name", None
    _add_placements(lines, Epoch(epoch, calibration), widened)
    for array in np.flatnonzero(are_unconfirmed(arrays)).tolist():
        line = lines[array]
        line.reason = line.reason or ("few_sounds" if line.provisional else "misses_sounds")
    _add_clocks(lines, calibration, published_s)
    _add_changes(lines, calibration.changes)
    # A row with no boot only fills the place of a name that the calibrator was not told of.
    return [line for line in lines if line.boot != NO_ROW]


def _add_ties(lines: list[ArrayLine], calibration: Calibration) -> None:
    for row in calibration.ties.tolist():
        lines[row[0]].ties = [*(lines[row[0]].ties or ()), tie_line(row, calibration)]


def tie_line(row: tuple[int, int, float, float, float, float], calibration: Calibration) -> TieLine:
    """Return one of a calibration's `JUDGED_TIE` rows as the API gives it."""
    _, rejection, lat, lon, accuracy_m, time_s = row
    return TieLine(
        lat=lat,
        lon=lon,
        accuracy_m=accuracy_m,
        time=time_s if time_s > -math.inf else None,
        rejected=None if rejection == NO_ROW else calibration.rejected_ties[rejection][1],
    )


def _add_changes(lines: list[ArrayLine], changes: Table) -> None:
    fields = ["array", "what", "time_s", "step_s", "moved_m", "turned_rad"]
    for array, what, time_s, step_s, moved_m, turned_rad in np.sort(changes, order="time_s")[fields].tolist():
        change = ChangeLine(
            what=Reason(what).name.lower(),
            time=round(time_s, 1),
            step_s=round(step_s, 3) or None,
            moved_m=round(moved_m, 1) or None,
            turned_deg=round(math.degrees(turned_rad), 1) or None,
        )
        lines[array].changes = [*(lines[array].changes or ()), change]


def _add_placements(lines: list[ArrayLine], epoch: Epoch, widened: bool) -> None:
    if not len(epoch.placed):
        return
    placements = epoch.calibration.placements[epoch.calibration.arrays["placement"][epoch.placed]]
    covariance_m2 = vouched_covariance_m2 if widened else position_covariance_m2
    axes, mirrored = placements["frame_from_array"], are_mirrored(placements)
    rotations = Rotation.from_matrix(axes * np.where(mirrored[:, None, None], MIRROR, 1.0))
    for array in placements["array"][mirrored].tolist():
        lines[array].mirrored = True
    for array in placements["array"][placements["provisional"]].tolist():
        lines[array].provisional = True
    for array, region, position_m, ((xx, xy), (_, yy)), orientation in zip(
        epoch.placed.tolist(),
        placements["region"].tolist(),
        placements["position_m"].round(2).tolist(),
        covariance_m2(epoch.calibration, placements).tolist(),
        rotations.as_quat(canonical=True, scalar_first=True).round(6).tolist(),
        strict=True,
    ):
        line, frame = lines[array], epoch.region_frames[region]
        line.frame, line.region = frame.name, epoch.region_names[region]
        (line.x, line.y, line.z), line.z_unsure = position_m, frame.z_unsure or None
        line.lat, line.lon, north_deg = geolocate(frame, position_m[0], position_m[1])
        line.ellipse = Ellipse.from_covariance(xx, xy, yy, north_deg)
        line.orientation = orientation
    for array in epoch.placed[~has_heading(placements)].tolist():
        lines[array].orientation = None


def _add_clocks(lines: list[ArrayLine], calibration: Calibration, site_time_s: float) -> None:
    timed = np.flatnonzero(calibration.arrays["clock"] != NO_ROW)
    clocks = calibration.clocks[calibration.arrays["clock"][timed]]
    since_s = site_time_s + clocks["offset_s"] - clocks["reference_array_time_s"]
    offsets_s = (clocks["offset_s"] + clocks["drift"] * since_s).round(6)
    drifts_ppm = (clocks["drift"] * 1e6).round(3)
    for array, offset_s, drift_ppm in zip(
        timed.tolist(), offsets_s.tolist(), drifts_ppm.tolist(), strict=True
    ):
        lines[array].clock_offset_s, lines[array].clock_drift_ppm = offset_s, drift_ppm
