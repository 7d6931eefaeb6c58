"""Lays out a station for each placement of each array that has reported, and keeps what is known of it."""

import math
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.georeference.carrying import taken_s
from soundfix.calibrate.georeference.georeference import project, sigmas_m
from soundfix.calibrate.tied.evidence import STATION
from soundfix.calibrate.tied.following import follow_ties
from soundfix.calibrate.tied.headings import heading_rad
from soundfix.calibrate.tied.layout import Stay, lay_out
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, has_heading
from soundfix.model.fix_error import own_sigma_m
from soundfix.model.tables import extended, joined, recast

SAME_PLACE_M = 50.0
"""A tie that is put farther than this from where it was is of another place, and nothing learned holds."""

_HEIGHT_PER_HORIZONTAL = 2.0  # Satellites are only ever overhead, so a fix is worse in height.
_OTHER_SIGMAS = 2.0  # Stations that are mostly this far from their altitudes were not fitted to them.
_GIVEN = (
    "region",
    "until_s",
    "fix_m",
    "fix_sigma_m",
    "altitude_sigma_m",
    "taken_s",
    "tied_from_s",
    "retied_m",
    "retied_sigma_m",
    "exchanged",
)

LISTED = extended(STATION, ("given_rad", "f8"))
"""A station as its tie gives it, with that tie's own heading or NaN."""


def listed(stays: Sequence[Stay], origin: tuple[float, float]) -> Table:
    """Return a `LISTED` row for each stay, without its array."""
    placements, surveyed = lay_out(stays, origin)
    rows, ties = recast(placements, LISTED), [stay.tie for stay in stays]
    rows["fix_m"], rows["fix_sigma_m"] = rows["position_m"], own_sigma_m([tie.accuracy_m for tie in ties])
    rows["altitude_sigma_m"] = np.where(surveyed, _HEIGHT_PER_HORIZONTAL * rows["fix_sigma_m"], np.inf)
    rows["given_rad"] = rows["compass_rad"] = np.where(has_heading(rows), heading_rad(rows), np.nan)
    rows["anchored"] = rows["placed"] = True
    rows["taken_s"], rows["tied_from_s"] = taken_s(ties), rows["from_s"]
    earlier = [stay.earlier or stay.tie for stay in stays]
    retied_m = project(origin, ties) - project(origin, earlier)
    rows["retied_m"] = np.column_stack([retied_m.real, retied_m.imag])
    rows["retied_sigma_m"] = np.hypot(sigmas_m(ties), sigmas_m(earlier))
    return rows


def of_arrays(tied: Table, arrays: Ints, changes: Mapping[int, Iterable[float]]) -> Table:
    """Return the `LISTED` stations of these arrays, in order of array and time.

    `tied` has the stations that ties give. An array that sounds have shown to have turned or moved gets
    another at each of its `changes`, which begins with the same tie but without that tie's heading.
    """
    untied = np.zeros(len(lacking := np.setdiff1d(arrays, tied["array"])), LISTED)
    untied["array"], untied["from_s"], untied["until_s"], untied["fix_m"] = lacking, -np.inf, np.inf, np.nan
    untied["altitude_sigma_m"] = np.inf
    rows = joined(tied[np.isin(tied["array"], arrays)], unoriented(untied))
    later = []
    for array, times_s in changes.items():
        own = rows[rows["array"] == array]
        for time_s in times_s:
            later.append(unoriented(own[(own["from_s"] < time_s) & (time_s < own["until_s"])]))
            later[-1]["from_s"] = time_s
    rows = joined(rows, *later)
    rows = rows[np.lexsort((rows["from_s"], rows["array"]))]
    rows["until_s"][:-1] = np.where(np.diff(rows["array"]) == 0, rows["from_s"][1:], np.inf)
    return np.asarray(rows)


def carried_over(old: Table, new: Table) -> tuple[Table, Floats, Floats]:
    """Return `new` as stations with what `old` has learned, and how far the ties of those that it has moved.

    Last come the moves for `following.move_sounds`.
    A station that follows one which was not at its tie is not taken to be there either.
    """
    stations, (before, after) = recast(new, STATION), matched(old, new)
    moved_m = np.linalg.norm(new["fix_m"][after, :2] - old["fix_m"][before, :2], axis=1)
    untied = np.isnan(new["fix_m"][after, 0])
    # A tie that is taken away leaves its array where sounds have put it, if they have said enough.
    same = np.where(
        untied,
        np.isnan(old["fix_m"][before, 0]),
        moved_m < np.where(old["anchored"][before], SAME_PLACE_M, 0.01),
    )
    stations[after[same]] = old[before[same]]
    for name in _GIVEN:
        stations[name] = new[name]
    if (moved_m > 0).any():
        # The fit that follows finds a seam again, unless these ties have mended it.
        stations["seam_m"], stations["seam_is_long"] = 0.0, False
    for row in np.setdiff1d(np.arange(1, len(new)), after).tolist():
        follows = (
            new["array"][row] == new["array"][row - 1] and (new["fix_m"][row] == new["fix_m"][row - 1]).all()
        )
        if follows and not stations["anchored"][row - 1]:
            stations["anchored"][row] = stations["placed"][row] = False
    return stations, moved_m[~np.isnan(moved_m)], follow_ties(stations, after[same], old[before[same]])


def resumed(placements: Table, new: Table, refuted: Mask) -> Table:
    """Return `new` as stations with the poses of an earlier epoch's `placements`, for `carried_over`.

    `refuted` says, for each row of `new`, whether that epoch had set its tie aside.
    """
    stations, (before, after) = recast(new, STATION), matched(placements, new)
    apart_m = np.linalg.norm(placements["position_m"][before, :2] - new["fix_m"][after, :2], axis=1)
    stations["anchored"] &= ~refuted & ~np.isin(_keys(new, "from_s"), _keys(placements, "until_s"))
    stations["anchored"][after] = ~refuted[after] & (apart_m < SAME_PLACE_M)
    stations["placed"] = stations["anchored"]
    # A placement that is far from a tie which was not set aside has either moved, or been given a new tie.
    kept = stations["anchored"][after] | refuted[after] | np.isnan(apart_m) | (new["from_s"][after] > -np.inf)
    for name in placements.dtype.names or ():
        stations[name][after[kept]] = placements[name][before[kept]]
    stations["placed"][after], stations["anchored"][after[~kept]] = True, True
    _recall_ties(stations, after[kept & stations["anchored"][after]])
    # One that the epoch did not have is as new as one that has just reported, unless it is set aside.
    return np.asarray(stations[np.isin(np.arange(len(new)), after[kept]) | ~stations["placed"]])


def changes_of(placements: Table) -> dict[int, set[float]]:
    """Return, by array, the times at which an earlier epoch's placements begin or end."""
    changes = dict[int, set[float]]()
    for array, *ends_s in placements[["array", "from_s", "until_s"]].tolist():
        if finite_s := set(filter(math.isfinite, ends_s)):
            changes.setdefault(array, set()).update(finite_s)
    return changes


def present(stations: Table, num_arrays: int) -> Ints:
    """Return each array's last station, or NO_ROW."""
    rows = np.full(num_arrays, NO_ROW)
    rows[stations["array"]] = np.arange(len(stations))
    return rows


def nearest_ties(tied: Table, places_m: Floats) -> Ints:
    """Return the row of `tied` that is at each place, or NO_ROW. A place may be NaN."""
    rows, known = np.full(len(places_m), NO_ROW), ~np.isnan(places_m[:, 0])
    apart_m, nearest = KDTree(tied["fix_m"][:, :2]).query(places_m[known, :2])
    rows[known] = np.where(apart_m < SAME_PLACE_M, nearest, NO_ROW)
    return rows


def matched(old: Table, new: Table) -> tuple[Ints, Ints]:
    """Return the rows of two tables of placements that have the same array and start."""
    _, before, after = np.intersect1d(_keys(old, "from_s"), _keys(new, "from_s"), return_indices=True)
    return before, after


def _keys(placements: Table, end: str) -> Floats:
    return np.asarray(placements["array"] + 1j * placements[end].clip(-1e18, 1e18))


def _recall_ties(stations: Table, rows: Ints) -> None:
    """Give some resumed stations the ties that they were fitted to, if theirs have all changed since.

    An epoch does not keep those. But a fit leaves its stations round their ties, and never all to one side.
    """
    tied = stations[rows]
    off_m, surveyed = tied["position_m"] - tied["fix_m"], tied["altitude_sigma_m"] < np.inf
    if len(rows) and np.hypot(*(aside_m := np.median(off_m[:, :2], axis=0))) > np.median(tied["fix_sigma_m"]):
        stations["fix_m"][rows, :2] += aside_m
    if (
        surveyed.any()
        and np.median((np.abs(off_m[:, 2]) / tied["altitude_sigma_m"])[surveyed]) > _OTHER_SIGMAS
    ):
        stations["altitude_sigma_m"][rows] = np.inf


def unoriented(rows: Table) -> Table:
    rows["frame_from_array"], rows["heading_sigma_rad"] = np.eye(3), UNKNOWN_HEADING_RAD
    rows["given_rad"] = rows["compass_rad"] = np.nan
    return rows
