"""Fits stations to their priors and their sightings, with the sounds held as their other sightings put them.

A station's unknowns are its position, its orientation, and its clock's error at the time of each sighting.
That error is the array's steady lag over the radio, plus whatever its receipts have left unknown.
"""

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.tied.errors import ABSENT, compare
from soundfix.calibrate.tied.evidence import AZIMUTH, TIME, Evidence
from soundfix.calibrate.tied.headings import COMPASS_SIGMA_RAD, HANGING_SIGMA_RAD, heading_rad, wrapped
from soundfix.calibrate.tied.lags import LAG_DOF
from soundfix.calibrate.tied.receipts import AHEAD_S, Receipts
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, has_heading

_POSE_TERMS = 6  # x, y, z, and a turn about each axis
_FREE_M = 300.0  # This keeps the fit of a station with no tie solvable.
_FIX_DOF = 6.0  # A fix's error has heavy tails, since a phone's claim of accuracy is only a guess.
_HEIGHT_SIGMA_M = 25.0  # With no altitude, an array may be this far above or below its neighbours.
_NEIGHBOURS = 4
_LEAD_MEMORY_S = 6 * 3600.0  # The error of a lead from receipts is renewed in about this time.
_LEAST_CORRECTION_S = 0.25
_CORRECTION_SIGMAS = 6.0
_LONGEST_STEP_M = 60.0
_LONGEST_TURN_RAD = 0.4
_MOST_LEVERAGE = 1 - 1e-6
_CHUNK = 2000  # So many stations are fitted at a time, which takes about 100 MB.


def fit_stations(evidence: Evidence, receipts: Receipts, stations: Ints) -> Ints:
    """Take one Gauss-Newton step for each of some placed stations. Return their sightings' rows."""
    grid, ground_m = evidence.grid(stations), _ground_m(evidence.stations, stations)
    for first in range(0, len(stations), _CHUNK):
        part = slice(first, first + _CHUNK)
        _fit(evidence, receipts, stations[part], grid[part], ground_m[part])
    return np.asarray(grid[grid != NO_ROW])


def _fit(evidence: Evidence, receipts: Receipts, stations: Ints, grid: Ints, ground_m: Floats) -> None:
    seen, table, filled, width = evidence.seen, evidence.stations[stations], grid != NO_ROW, grid.shape[1]
    rows = grid[filled]
    leads_s, clock_s2 = _clock_prior(evidence, receipts, table, grid)
    found = compare(evidence, rows)
    errors, slopes = np.zeros((*grid.shape, 3)), np.zeros((*grid.shape, 3, _POSE_TERMS))
    errors[filled] = found.errors + seen["sound_shift"][rows]
    errors[:, :, TIME] += filled * (usual_s := table["usual_lag_s"][:, None])
    slopes[filled] = np.concatenate([-found.by_sound[:, :, :3], found.by_turn], axis=2)
    variances = np.full(errors.shape, ABSENT)
    repeats = evidence.repeat_factors(grid)[filled, None]
    variances[filled] = repeats * (seen["noise"][rows] + seen["sound_variance"][rows]) / seen["weight"][rows]

    # The times' errors are correlated through the clock, and the angles' are independent.
    by_time, by_angles = slopes[:, :, TIME], slopes[:, :, AZIMUTH:].reshape(len(grid), -1, _POSE_TERMS)
    time_precision = np.linalg.inv(clock_s2[:, :width, :width] + variances[:, :, TIME, None] * np.eye(width))
    time_pull = time_precision @ by_time
    angle_pull = by_angles / variances[:, :, AZIMUTH:].reshape(len(grid), -1, 1)
    misfits, sigmas = station_priors(table, ground_m)
    covariances = np.linalg.inv(
        by_time.mT @ time_pull + by_angles.mT @ angle_pull + np.eye(_POSE_TERMS) / sigmas[:, None] ** 2
    )
    gradients = np.vecmat(errors[:, :, TIME], time_pull) + misfits / sigmas**2
    gradients += np.vecmat(errors[:, :, AZIMUTH:].reshape(len(grid), -1), angle_pull)
    steps = -np.matvec(covariances, gradients)
    lengths = np.linalg.norm(steps.reshape(-1, 2, 3), axis=2) / [_LONGEST_STEP_M, _LONGEST_TURN_RAD]
    steps /= np.maximum(lengths.max(axis=1), 1.0)[:, None]
    errors += np.matvec(slopes, steps[:, None])

    spreads = np.vecdot(slopes @ covariances[:, None], slopes)
    unfollowed = 1 - np.minimum(spreads / variances, _MOST_LEVERAGE)
    surprises, spreads = errors / unfollowed, spreads / unfollowed
    pulls = np.matvec(time_precision, errors[:, :, TIME])
    time_precision -= time_pull @ covariances @ time_pull.mT
    own_precision = np.diagonal(time_precision, axis1=1, axis2=2)
    surprises[:, :, TIME] = pulls / own_precision
    spreads[:, :, TIME] = (1 / own_precision - variances[:, :, TIME]).clip(0)
    seen["surprise"][rows], seen["station_variance"][rows] = surprises[filled], spreads[filled]
    errors[:, :, TIME] -= usual_s
    seen["station_shift"][rows] = (surprises - errors)[filled]

    shared_s2 = clock_s2[:, width:, :width]
    errors_s = usual_s - np.matvec(shared_s2, pulls)
    errors_s2 = clock_s2[:, width:, width:] - shared_s2 @ time_precision @ shared_s2.mT
    table["offsets_s"], table["offset_covariance_s2"] = leads_s + errors_s[:, :2], errors_s2[:, :2, :2]
    table["lag_s"], table["lag_variance_s2"] = errors_s[:, 2], errors_s2[:, 2, 2].clip(0)
    _move(table, steps, covariances)
    _count(
        table,
        np.nonzero(filled)[0],
        seen[rows],
        evidence.sounds["sigma_m"][seen["sound"][rows]],
        repeats[:, 0],
    )
    evidence.stations[stations] = table


def _count(stations: Table, owners: Ints, seen: Table, sounds_m: Floats, repeats: Floats) -> None:
    """Note what each station rests on, given its sightings and their sounds' sigmas."""
    size, weights = len(stations), seen["direct"] / repeats
    stations["num_direct"] = np.bincount(owners, seen["direct"] > 0.5, size)
    stations["num_observations"] = np.bincount(
        owners, (seen["aimed"] > 0.5) & (seen["reliability"] > 0), size
    )
    taught_m2 = np.bincount(owners, weights * sounds_m**2, size)
    stations["taught_m2"] = taught_m2 / (1 + np.bincount(owners, weights, size)) ** 2


def _clock_prior(
    evidence: Evidence, receipts: Receipts, stations: Table, grid: Ints
) -> tuple[Floats, Floats]:
    """Read the sightings' leads again, and return the (n, 2) present leads and the clocks' prior covariance.

    That is among each station's k sightings, its two present leads, and last the lag alone. Receipts that are
    in hand give it exactly. Of an older sighting only its lead and sigma are known. Receipts only add to each
    other, so two such leads share the error of the sharper, for as long as they rest on the same receipts.
    """
    seen, filled, width = evidence.seen, grid != NO_ROW, grid.shape[1]
    run_rows = receipts.present(int(evidence.stations["array"].max()) + 1)[stations["array"]]
    runs = receipts.runs[run_rows]
    now_s = runs["reference_array_time_s"][:, None]
    times_s = np.broadcast_to(now_s, grid.shape).copy()
    boots = np.full(grid.shape, NO_ROW)
    sigmas_s = 0.0 * grid
    rows = grid[filled]
    times_s[filled], boots[filled] = seen["array_time_s"][rows], seen["boot"][rows]
    own = boots == runs["boot"][:, None]
    # A clock that has stepped back shows some times twice, so the run is told by the sound's own time.
    begun_s = np.broadcast_to((runs["from_array_time_s"] - runs["offset_s"])[:, None], grid.shape)
    own[filled] &= evidence.sounds["time_s"][seen["sound"][rows]] >= begun_s[filled]
    wanted_s = np.hstack([np.where(own, times_s, now_s), now_s + np.array([0.0, AHEAD_S])])
    leads_s, exact_s2, exact = receipts.posterior(run_rows, wanted_s)
    # A sound keeps the time that its sightings' clocks gave it. If one of those has since been corrected by
    # more than its error, as for a step, the new lead would make the station seem to be somewhere else.
    corrections_s = np.abs(leads_s[:, :width][filled] - seen["lead_s"][rows])
    own[filled] &= corrections_s < np.maximum(
        _LEAST_CORRECTION_S, _CORRECTION_SIGMAS * seen["lead_sigma_s"][rows]
    )
    exact[:, :width] &= own
    exact[:, width:] = True
    read = exact[:, :width]
    seen["lead_s"][grid[read]] = leads_s[:, :width][read]
    seen["lead_sigma_s"][grid[read]] = np.sqrt(
        np.diagonal(exact_s2, axis1=1, axis2=2)[:, :width][read].clip(0)
    )
    sigmas_s[filled & ~read] = seen["lead_sigma_s"][grid[filled & ~read]]
    fading = np.exp(-np.abs(times_s[:, :, None] - times_s[:, None]) / _LEAD_MEMORY_S)
    fading *= boots[:, :, None] == boots[:, None]
    unusual_s = stations["lag_s"] - stations["usual_lag_s"]
    stations["lag_prior_s2"] = evidence.spreads.lag_sigma_s**2 + unusual_s**2 / LAG_DOF
    clock_s2 = stations["lag_prior_s2"][:, None, None] * np.ones((width + 3, width + 3))
    clock_s2[:, :-1, :-1] += exact_s2 * (exact[:, :, None] & exact[:, None])
    clock_s2[:, :width, :width] += np.minimum(sigmas_s[:, :, None], sigmas_s[:, None]) ** 2 * fading
    return leads_s[:, width:], clock_s2


def _ground_m(everyone: Table, stations: Ints) -> Floats:
    """Return the height of the fitted ground at each station, or else the one that its neighbours suggest."""
    places_m = everyone["position_m"][everyone["placed"]]
    count = min(_NEIGHBOURS + 1, len(places_m))
    nearest = KDTree(places_m[:, :2]).query(everyone["position_m"][stations, :2], range(1, count + 1))[1]
    heights_m = places_m[nearest[:, min(1, count - 1) :], 2].mean(axis=1)
    return np.where(everyone["has_fields"][stations], everyone["ground_m"][stations], heights_m)


def station_priors(stations: Table, ground_m: Floats) -> tuple[Floats, Floats]:
    """Return (n, 6): how far each unknown is from its prior, and that prior's sigma."""
    misfits, sigmas = np.zeros((2, len(stations), _POSE_TERMS))
    anchored, tops = stations["anchored"], stations["frame_from_array"][:, :, 2]
    misfits[anchored, :3] = (stations["position_m"] - stations["fix_m"])[anchored]
    tails_m2 = np.square(misfits[:, :2]).sum(axis=1) / _FIX_DOF
    sigmas[:, :2] = np.where(anchored, np.sqrt(stations["fix_sigma_m"] ** 2 + tails_m2), _FREE_M)[:, None]
    surveyed = anchored & (stations["altitude_sigma_m"] < np.inf)
    misfits[~surveyed, 2] = (stations["position_m"][:, 2] - ground_m)[~surveyed]
    sigmas[:, 2] = np.where(surveyed, stations["altitude_sigma_m"], _HEIGHT_SIGMA_M)
    misfits[:, 3], misfits[:, 4], sigmas[:, 3:5] = -tops[:, 1], tops[:, 0], HANGING_SIGMA_RAD
    misfits[:, 5] = np.nan_to_num(wrapped(heading_rad(stations) - stations["compass_rad"]))
    sigmas[:, 5] = np.where(np.isnan(stations["compass_rad"]), UNKNOWN_HEADING_RAD, COMPASS_SIGMA_RAD)
    return misfits, sigmas


def _move(stations: Table, steps: Floats, covariances: Floats) -> None:
    variances = np.diagonal(covariances, axis1=1, axis2=2)
    stations["position_m"] += steps[:, :3]
    stations["frame_from_array"] = (
        Rotation.from_rotvec(steps[:, 3:]).as_matrix() @ stations["frame_from_array"]
    )
    stations["position_sigma_m"] = np.sqrt(variances[:, :2].mean(axis=1))
    stations["height_sigma_m"] = np.sqrt(variances[:, 2])
    stations["tilt_sigma_rad"] = np.sqrt(variances[:, 3:5].mean(axis=1))
    # Whether a heading is known at all is for `headings.choose_headings` to say.
    sigmas_rad = np.minimum(np.sqrt(variances[:, 5]), UNKNOWN_HEADING_RAD / 3)
    stations["heading_sigma_rad"] = np.where(has_heading(stations), sigmas_rad, UNKNOWN_HEADING_RAD)
