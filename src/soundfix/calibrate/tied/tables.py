"""Writes stations and runs as the tables of a calibration."""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.tied.checks import Checks
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.calibrate.tied.receipts import Receipts, write_lines
from soundfix.calibrate.tied.stations import present
from soundfix.calibrate.tied.unsteadiness import COVERED_SHARE
from soundfix.calibrate.tied.wind import present_wind_mps
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import ARRAY, CLOCK, NO_ROW, PLACEMENT, REGION, Reason, Refusal, State
from soundfix.model.fix_error import SIGMAS_68, shared_variance_m2
from soundfix.model.location import SIGMAS_95
from soundfix.model.tables import recast, renumbering

# Sounds take a station's own error out, and leave it that of the mean of about this many ties round it.
_TIES_SHARED = 10.0
_TAUGHT_MARGIN = 2.0  # Neighbours learn from the same sounds, so those sounds' errors are not independent.
# A fix takes its shared error from its nearest array, which may have learned nothing. But it rests on about
# so many, and the mean of what they have taken over counts by this margin: see journal/quiet-misses.md.
_HEARERS = 12
_HEARERS_MARGIN = 4.0
# Stations that sounds have placed, one from another, bend away by this share of their distance from the ties.
_UNTIED_BEND = 0.02
_HOLDING = 3  # So many tied neighbours within the next distance hold a station in place.
_HELD_M = 300.0
_CONFIRMED_SIGHTINGS = 6  # Until so many bear it out, a place that rests on sounds alone is provisional.
_SETTLING_SIGHTINGS = 2  # Until it has so many, a fix beside a station may be out by its `disputed_m`.
_UNHEARD_S = 86_400.0  # A run may have begun this long before it was first heard.


def placements_of(stations: Table, checks: Checks, misfits_m: Floats) -> Table:
    """Return a `PLACEMENT` row for each station that has a place. `misfits_m` is by `misfit_doubts_m`."""
    placed = stations[stations["placed"]]
    placements, tied = recast(placed, PLACEMENT), placed[placed["anchored"]]
    if len(tied):
        nearest = KDTree(tied["position_m"][:, :2]).query(placed["position_m"][:, :2])[1]
        placements["region"], fixes_m2 = tied["region"][nearest], np.median(tied["fix_sigma_m"]) ** 2
        learned_m2 = (fixes_m2 - placed["position_sigma_m"] ** 2).clip(0) / _TIES_SHARED
        bias_m2 = shared_variance_m2(SIGMAS_68 * tied["fix_sigma_m"], tied["fix_sigma_m"] ** -2.0)
        shared_m2 = bias_m2 + learned_m2 + _taught_m2(placed)
        shared_m2 += _bent_m2(placed)
        disputed_m = placed["disputed_m"] * (placed["num_direct"] < _SETTLING_SIGHTINGS)
        disputed_m = np.maximum(disputed_m, misfits_m[stations["placed"]])
        bending_m2 = placed["fields_m2"] + np.square(disputed_m / SIGMAS_95)[:, None, None] * np.eye(2)
        placements["shared_covariance_m2"] = shared_m2[:, None, None] * np.eye(2) + bending_m2
        placements["bending_covariance_m2"] = bending_m2
    placements["provisional"] = ~placed["anchored"] & (placed["num_direct"] < _CONFIRMED_SIGHTINGS)
    placements["provisional"] |= checks.provisional[stations["placed"]]
    return placements


def _bent_m2(placed: Table) -> Floats:
    """Return the variance that each station owes to its distance from the arrays that still stand at ties."""
    holding_m = placed["position_m"][placed["anchored"] & (placed["until_s"] == np.inf), :2]
    if not len(holding_m):
        return np.zeros(len(placed))
    apart_m = KDTree(holding_m).query(placed["position_m"][:, :2], [min(_HOLDING, len(holding_m))])[0][:, 0]
    return np.asarray((_UNTIED_BEND * (apart_m - _HELD_M).clip(0) * ~placed["anchored"]) ** 2)


def _taught_m2(placed: Table) -> Floats:
    """Return the variance that a fix beside each station inherits from the sounds that taught its hearers."""
    places_m, own_m2 = placed["position_m"][:, :2], placed["taught_m2"]
    near = KDTree(places_m).query(places_m, range(1, min(_HEARERS, len(placed)) + 1))[1]
    return np.asarray(_TAUGHT_MARGIN * own_m2 + _HEARERS_MARGIN * own_m2[near].mean(axis=1))


def clocks_of(stations: Table, receipts: Receipts, unsteadiness_s: float) -> Table:
    """Return a `CLOCK` row for each run in each placed station of its array that it may have overlapped."""
    runs, placed = receipts.runs, stations[stations["placed"]]
    starts, stops = (np.searchsorted(placed["array"], runs["array"], side) for side in ("left", "right"))
    run = np.repeat(np.arange(len(runs)), stops - starts)
    station = np.arange(len(run)) + np.repeat(stops - np.cumsum(stops - starts), stops - starts)
    pairs, own = runs[run], placed[station]
    clocks = recast(pairs, CLOCK)
    newest = receipts.present(int(stations["array"].max()) + 1)[pairs["array"]] == run
    if not receipts.true_clocks:
        clocks["offset_s"] += own["lag_s"]
        clocks["offset_sigma_s"] = np.sqrt(clocks["offset_sigma_s"] ** 2 + own["lag_variance_s2"])
        sharp = clocks[live := newest & (own["until_s"] == np.inf)]
        write_lines(
            sharp, sharp["reference_array_time_s"], own["offsets_s"][live], own["offset_covariance_s2"][live]
        )
        unsteadiness_s = max(unsteadiness_s, COVERED_SHARE * receipts.unclear_step_s)
        sharp["offset_sigma_s"] = np.hypot(sharp["offset_sigma_s"], unsteadiness_s)
        clocks[live] = sharp
        clocks["offset_s"] += receipts.usual_delay_s
        clocks[pairs["stored"]] = recast(pairs[pairs["stored"]], CLOCK)
    from_s, until_s = (own[end] + clocks["offset_s"] for end in ("from_s", "until_s"))
    clocks["placement"] = station
    # A station's start long before the run bounds nothing. As a bound it would be read by the run's line
    # weeks from its reports, where each refit moves it by seconds, and that passes for a repaired clock.
    near = receipts.true_clocks | (pairs["first_s"] < from_s + _UNHEARD_S)
    clocks["from_array_time_s"][near] = np.maximum(clocks["from_array_time_s"], from_s)[near]
    clocks["until_array_time_s"] = np.minimum(clocks["until_array_time_s"], until_s)
    overlaps = receipts.true_clocks | ((pairs["first_s"] < until_s) & (newest | (pairs["last_s"] >= from_s)))
    return np.asarray(clocks[overlaps & ~pairs["queued"]])


def arrays_of(stations: Table, receipts: Receipts, clocks: Table, num_arrays: int, checks: Checks) -> Table:
    """Return an `ARRAY` row for each array of the roster."""
    arrays, rows = np.zeros(num_arrays, ARRAY), present(stations, num_arrays)
    arrays["boot"], arrays["clock"] = (
        np.append(receipts.runs["boot"], 0)[receipts.present(num_arrays)],
        NO_ROW,
    )
    arrays["placement"] = renumbering(stations["placed"])[rows]
    running = np.flatnonzero(
        (clocks["placement"] == arrays["placement"][clocks["array"]])
        & (clocks["boot"] == arrays["boot"][clocks["array"]])
    )
    arrays["clock"][clocks["array"][running]] = running
    timed, tied = arrays["clock"] != NO_ROW, np.append(~np.isnan(stations["fix_m"][:, 0]), False)[rows]
    # An array that has its place, and only waits for a clock, is under no suspicion.
    tied &= arrays["placement"] == NO_ROW
    arrays["state"] = np.select([timed, tied], [State.CALIBRATED, State.SUSPECT], State.CALIBRATING)
    arrays["state"][timed & checks.unconfirmed[rows]] = State.UNCONFIRMED
    arrays["reason"] = np.select([timed, tied], [Reason.NONE, Reason.RESIDUALS], Reason.UNLINKED)
    arrays["refusal"] = np.where(~timed & (rows != NO_ROW), Refusal.FEW_SPOTS, Refusal.NONE)
    return arrays


def regions_of(evidence: Evidence, count: int, told_speed_mps: float, now_s: float) -> Table:
    """Return so many `REGION` rows, each with the site's present air."""
    regions, spreads = np.zeros(count, REGION), evidence.spreads
    regions["number"], regions["air_time_s"] = np.arange(1, count + 1), now_s
    regions["speed_mps"] = told_speed_mps + spreads.air_mps[0]
    regions["speed_sigma_mps"] = spreads.air_sigma_mps[0]
    regions["wind_mps"], regions["wind_sigma_mps"] = present_wind_mps(evidence, now_s)
    return regions
