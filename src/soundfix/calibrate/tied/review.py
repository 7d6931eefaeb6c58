"""Looks at each station whose sightings do not fit it: it may have turned, or moved, or have a wrong tie."""

import numpy as np

from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.gate import count_spots
from soundfix.calibrate.tied.evidence import SPOT_M, Evidence
from soundfix.calibrate.tied.headings import first_turned
from soundfix.calibrate.tied.search import FEWEST_SIGHTINGS, seek
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, has_heading

_MISFITS = 3  # One sighting in ten is an echo or a stray, so this many in a row show a change.
_FITTING_SHARE = 0.65  # A station in its right place has more of its sightings direct, and pointing right.
_STRAINED_SIGMAS = 3.0  # A station that sounds have drawn so far from its tie may be somewhere else.
_YOUNG_SIGHTINGS = 8  # Until a place from sounds has so many, it is sought again with each.
_REFIT_M = 40.0  # A station is put where the search found it, unless it is already this near.
_SEARCH_VOTES = 4e6  # A search costs about as much as so many votes.
_AHEAD_S = 5.0  # A change is dated this much earlier, since site time and a young clock's line are rough.
_PROVING_SPOTS = 3
_BRIEF_S = 3 * 3600.0  # This leaves an hour for the work, between hourly heartbeats.
_HABIT_S = 2 * 86_400.0
SAME_BOOT_S = 60.0  # Later fits of its clock change the date of a boot by far less than this.


def find_changes(evidence: Evidence, stations: Ints, runs: Table) -> list[tuple[int, float]]:
    """Return the array and the time for each of these stations that has turned or moved.

    A change is dated to a reboot if `runs` has one since the station was last borne out, and otherwise to
    just before the first sighting that misfits.
    """
    stations, changes = stations[evidence.stations["placed"][stations]], []
    grid = evidence.grid(stations)
    for rows, turned in zip(grid, first_turned(evidence, grid).tolist(), strict=True):
        seen = evidence.seen[rows[rows != NO_ROW]]
        fitting = np.flatnonzero(np.where(seen["reliability"] > 0, seen["aimed"], seen["direct"]) > 0.5)
        first = turned if turned != NO_ROW and np.mean(seen["direct"][:turned]) > _FITTING_SHARE else NO_ROW
        if len(fitting) >= _MISFITS and _num_new_misfits(evidence, seen, fitting) >= _MISFITS:
            first = fitting[-1] + 1
        if first != NO_ROW:
            array, times_s = int(seen["array"][0]), evidence.sounds["time_s"][seen["sound"]]
            own = runs[(runs["array"] == array) & (runs["boot"] == seen["boot"][first])]
            boot_s = (own["first_s"] - own["offset_s"]).min(initial=np.inf)
            is_between = times_s[first - 1] < boot_s < times_s[first]
            changes.append((array, float(boot_s if is_between else times_s[first]) - _AHEAD_S))
    return changes


def _num_new_misfits(evidence: Evidence, seen: Table, fitting: Ints) -> int:
    """Count a station's sightings since the last that fitted.

    Only an echo may ever reach it from some spot. So a spot counts once, unless its sounds used to fit.
    """
    spots = evidence.sounds["position_m"][seen["sound"], :2] @ [1, 1j]
    alike = np.abs(spots[(first := fitting[-1] + 1) :, None] - spots) < SPOT_M
    return int((alike[:, fitting].any(axis=1) | ~np.tril(alike[:, first:], -1).any(axis=1)).sum())


def barely_heard_boots(evidence: Evidence, runs: Table) -> dict[int, float]:
    """Return the arrays that were rehung, and that sounds from only a few spots have fitted since.

    A bearing that is as before shows at once that an array was not touched. Without one there are only times,
    and one spot's times also fit arrays that have each moved one place along.
    """
    stations, seen = evidence.stations, evidence.seen[evidence.seen["direct"] > 0.5]
    paths_m = evidence.sounds["position_m"][seen["sound"]] - stations["position_m"][seen["station"]]
    wanted = stations["anchored"] & (stations["until_s"] == np.inf)
    wanted &= stations["from_s"] > stations["tied_from_s"]
    wanted &= count_spots(paths_m, seen["station"], len(stations)) < _PROVING_SPOTS
    first_s = np.full(len(stations), np.inf)
    np.minimum.at(first_s, seen["station"], evidence.sounds["time_s"][seen["sound"]])
    (boots, begun_s), found = _reboots(runs), dict[int, float]()
    for row in np.flatnonzero(wanted & np.isin(stations["array"], boots["array"])).tolist():
        array, from_s, tied_s, taken_s = stations[["array", "from_s", "tied_from_s", "taken_s"]][row].item()
        own = (boots["array"] == array) & (begun_s > max(from_s - SAME_BOOT_S, tied_s, taken_s))
        if (own & (begun_s < first_s[row])).any():
            found[array] = from_s
    return found


def unproven_boots(evidence: Evidence, runs: Table) -> dict[int, float]:
    """Return the placed arrays that no sound has borne out since they rebooted, and just when they did."""
    stations, seen = evidence.stations, evidence.seen[evidence.seen["direct"] > 0.5]
    stations = stations[stations["placed"] & (stations["until_s"] == np.inf)]
    proven_s = dict(stations[["array", "from_s"]].tolist())
    proofs = sorted(
        zip(evidence.sounds["time_s"][seen["sound"]].tolist(), seen[["array", "boot"]].tolist(), strict=True)
    )
    newest = {
        array: (boot, time_s) for time_s, (array, boot) in proofs if time_s >= proven_s.get(array, np.inf)
    }
    boots_s = dict[int, float]()
    for array, boot, first_s, offset_s in runs[["array", "boot", "first_s", "offset_s"]].tolist():
        if array in newest and boot > newest[array][0]:
            boot_s = max(first_s - offset_s - _AHEAD_S, newest[array][1] + _AHEAD_S)
            boots_s[array] = min(boot_s, boots_s.get(array, np.inf))
    return boots_s


def last_reboots_s(runs: Table, arrays: Ints) -> Floats:
    """Return a time just before each array's newest boot, or -inf if it is the first that is known."""
    boots, begun_s = _reboots(runs)
    newest_s = dict(zip(boots["array"].tolist(), begun_s.tolist(), strict=True))
    return np.array([newest_s.get(array, -np.inf) for array in arrays.tolist()])


def brief_reboots_s(runs: Table, arrays: Ints) -> Floats:
    """Return `last_reboots_s`, or NaN for an array that was off for long or that often reboots.

    One that was off for long may only then have been taken out to its tie.
    """
    (boots, begun_s), last_s = _reboots(runs), last_reboots_s(runs, arrays)
    lately = np.isin(boots["array"], arrays)
    own = arrays.searchsorted(boots["array"][lately])
    num_boots = np.bincount(own, begun_s[lately] > last_s[own] - _HABIT_S, len(arrays))
    runs, heard_s = runs[np.isin(runs["array"], arrays)], np.full(len(arrays), -np.inf)
    own, ended_s = arrays.searchsorted(runs["array"]), runs["last_s"] - runs["offset_s"]
    np.maximum.at(heard_s, own, np.where(ended_s < last_s[own] + _AHEAD_S / 2, ended_s, -np.inf))
    return np.where((num_boots == 1) & (last_s < heard_s + _BRIEF_S), last_s, np.nan)


def _reboots(runs: Table) -> tuple[Table, Floats]:
    """Return the first run of each boot but an array's first, in order, and a time just before it began."""
    boots = runs[np.unique(runs["array"] + 1j * runs["boot"], return_index=True)[1]]
    boots = boots[1:][np.diff(boots["array"]) == 0]
    return boots, boots["first_s"] - boots["offset_s"] - _AHEAD_S


def fitted_spots(evidence: Evidence, arrays: Ints, from_s: Floats, until_s: float) -> Floats:
    """Return from how many spots sounds have fitted each of some rising arrays, since its own time."""
    seen = evidence.seen[(evidence.seen["direct"] > 0.5) & np.isin(evidence.seen["array"], arrays)]
    sounds, own = evidence.sounds[seen["sound"]], arrays.searchsorted(seen["array"])
    during = (from_s[own] < sounds["time_s"]) & (sounds["time_s"] < until_s)
    paths_m = sounds["position_m"] - evidence.stations["position_m"][seen["station"]]
    return count_spots(paths_m[during], own[during], len(arrays))


def relocate(evidence: Evidence, stations: Ints, effort: Effort) -> Ints:
    """Seek those of some stations that have no place or do not fit theirs. Return those that it changed."""
    changed = []
    for row, rows in zip(stations.tolist(), evidence.grid(stations), strict=True):
        station, rows = evidence.stations[row], rows[rows != NO_ROW]
        if len(rows) < FEWEST_SIGHTINGS - 1 or not _is_in_doubt(station, evidence.seen[rows]):
            continue
        effort.spend(Task.VOTE, _SEARCH_VOTES)
        if _take_place(evidence, station, rows):
            changed.append(row)
    return np.array(changed, np.int64)


def _is_in_doubt(station: Table, seen: Table) -> bool:
    if not station["placed"] or np.mean(seen["direct"]) < _FITTING_SHARE:
        return True
    if not station["anchored"]:
        return len(seen) <= _YOUNG_SIGHTINGS
    strained = (
        np.hypot(*(station["position_m"] - station["fix_m"])[:2]) > _STRAINED_SIGMAS * station["fix_sigma_m"]
    )
    pointing = seen["aimed"][seen["reliability"] > 0] * has_heading(station)
    return bool(strained or (len(pointing) >= FEWEST_SIGHTINGS and np.mean(pointing) < _FITTING_SHARE))


def _take_place(evidence: Evidence, station: Table, rows: Ints) -> bool:
    """Put a station where the search finds it, or take it out of use if that refutes its tie."""
    found = seek(evidence, station, evidence.seen[rows])
    if (found.at_tie > 0.5 and found.position_m is not None) or (
        station["anchored"] and not found.refutes_tie
    ):
        anchored, place_m = True, None if station["anchored"] else station["fix_m"]
    else:
        anchored, place_m = False, found.position_m
    before = station["anchored"], station["placed"]
    if place_m is None:
        station["anchored"] = anchored
        station["placed"] = anchored or (
            not before[0] and before[1] and np.mean(evidence.seen["direct"][rows]) > 0.5
        )
    elif not station["placed"] or np.hypot(*(place_m - station["position_m"])[:2]) > _REFIT_M:
        station["anchored"], station["placed"], station["position_m"] = anchored, True, place_m
        station["heading_sigma_rad"], station["lag_s"] = UNKNOWN_HEADING_RAD, 0.0
        for name in ("weight", "surprise", "station_shift", "sound_shift"):
            evidence.seen[name][rows] = 0.0
        evidence.seen["weight"][rows] = 1e-4
        return True
    else:
        station["anchored"] = anchored
    return bool(before != (station["anchored"], station["placed"]))
