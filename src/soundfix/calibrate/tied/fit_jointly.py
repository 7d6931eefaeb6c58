"""Fits a patch of stations, their sounds and their `Fields` all at once.

Fitting stations and sounds in turn hardly moves what they all share, such as the map's shift, turn and tilt,
or a lag that grows across it. One joint step does, and shows how much of the fields is still unknown.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.linalg import cho_factor, cho_solve
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.tied.errors import SOUND_TERMS, compare
from soundfix.calibrate.tied.evidence import TIME, Evidence
from soundfix.calibrate.tied.fields import Fields
from soundfix.calibrate.tied.fit_sounds import sound_priors
from soundfix.calibrate.tied.fit_stations import station_priors
from soundfix.calibrate.tied.lags import LAG_DOF
from soundfix.calibrate.tied.seams import mark_seam
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import has_heading

_TERMS = 7  # A station's unknowns are x, y, z, a turn about each axis, and its lag.
_Z, _HEADING, _LAG = 2, 5, 6
_PATCH = 90  # The cost grows with the cube of the number of stations.
_CORE = 45  # So many in the middle of a patch have all their neighbours in it.
_LEAST_LAG_SIGMA_S = 1e-4  # True clocks have no lag.
_LONGEST_STEP_M = 100.0  # Directions are far from linear over a longer step of a sound against its hearer.
# A typical fix has so many hearers, and these errors in each report.
_HEARERS = 12
_TIME_SIGMA_S, _AZIMUTH_SIGMA_RAD, _SPEED_MPS = 0.01, 0.07, 340.0
_BESIDE_M = 120.0  # It is about this far from the nearest.
_FREE_M = 1000.0  # This keeps it solvable among very few stations.


class _Equations(NamedTuple):
    """Misfits in sigmas, and their slopes by the unknowns of a patch's stations and of their sounds."""

    misfits: Floats
    by_stations: sparse.csr_array
    by_sounds: sparse.csr_array


class _Reduced(NamedTuple):
    """A patch's normal equations, solved for all but the fields' weights."""

    sound_steps: Floats
    following: sparse.csr_array
    """What a step of the stations takes from those."""
    off: Floats
    precisions: Floats
    """These two are of the stations' priors."""
    factor: tuple[Floats, bool]
    alone: Floats
    by_weights: Floats
    """These two are the stations' step with no fields, and its slopes by their weights."""
    fields: Fields
    of_fields: tuple[Floats, Floats]


def patches(stations: Table, wanted: Ints, most: int) -> list[Ints]:
    """Return rising rows of placed stations, in patches round the `wanted` ones whose fields are vaguest."""
    placed, found = np.flatnonzero(stations["placed"]), list[Ints]()
    if len(placed) <= _PATCH:
        return [placed] if len(wanted) else []
    places_m = stations["position_m"][:, :2]
    tree = KDTree(places_m[placed])
    doubts_m2 = np.where(stations["has_fields"], np.trace(stations["fields_m2"], axis1=1, axis2=2), np.inf)
    while len(wanted) and len(found) < most:
        middle = wanted[doubts_m2[wanted].argmax()]
        near = placed[tree.query(places_m[middle], _PATCH)[1]]
        found.append(np.sort(near))
        wanted = np.setdiff1d(wanted, np.append(near[:_CORE], middle))
    return found


def fit_jointly(evidence: Evidence, patch: Ints, lag_sigma_s: float) -> float:
    """Take one Gauss-Newton step. Return how far it moved any sound against one of its hearers.

    `lag_sigma_s` is how far a station's lag may be from the field's. It is zero with true clocks.
    """
    seen, table = evidence.seen, evidence.stations[patch]
    sounds = np.unique(seen["sound"][np.isin(seen["station"], patch)])
    rows = np.flatnonzero(np.isin(seen["sound"], sounds) & evidence.stations["placed"][seen["station"]])
    found, level_m = _reduced(evidence, patch, rows, lag_sigma_s), table["position_m"][:, _Z].mean()
    fields, by_weights, following, sound_steps = (
        found.fields,
        found.by_weights,
        found.following,
        found.sound_steps,
    )
    weights, covariance = fields.weigh(*found.of_fields)
    steps = found.alone + by_weights @ weights
    sound_steps, steps = (sound_steps - following @ steps).reshape(-1, SOUND_TERMS), steps.reshape(-1, _TERMS)

    own = seen[rows[np.isin(seen["station"][rows], patch)]]
    apart_m = (
        sound_steps[sounds.searchsorted(own["sound"]), :3] - steps[patch.searchsorted(own["station"]), :3]
    )
    longest_m = float(np.linalg.norm(apart_m, axis=1).max())
    share = _LONGEST_STEP_M / max(longest_m, _LONGEST_STEP_M)
    # The fields are left as far short of their goal as the stations are.
    table["ground_m"] = level_m + fields.heights @ weights - (1 - share) * steps[:, _Z]
    table["usual_lag_s"] = fields.lags @ weights - (1 - share) * steps[:, _LAG]
    shifts = _shifts_of_fixes(table, by_weights.reshape(len(patch), _TERMS, -1))
    table["fields_m2"], table["has_fields"] = shifts @ covariance @ shifts.mT, True
    evidence.stations[patch] = table
    _move(evidence, patch, share * steps, sounds, share * sound_steps)
    return longest_m


def seek_seam(evidence: Evidence, patch: Ints, lag_sigma_s: float) -> None:
    """Test a fitted patch's ties by its own sightings alone, and mark any seam between them.

    The stations outside would hold each side at its ties, whose error they may share.
    """
    table, rows = evidence.stations[patch], np.flatnonzero(np.isin(evidence.seen["station"], patch))
    if not len(rows):
        return
    found = _reduced(evidence, patch, rows, lag_sigma_s)
    # The covariance over all strengths belongs to no one Gaussian, and can make `resisting` negative.
    weights, covariance = found.fields.weigh_strongest(*found.of_fields)
    # The stations and the fields would follow a shift of some ties in part.
    xy = (_TERMS * np.flatnonzero(table["anchored"])[:, None] + np.arange(2)).ravel()
    held, by_fields = np.diag(found.precisions)[:, xy], found.precisions[xy, None] * found.by_weights[xy]
    resisting = held[xy] - held.T @ cho_solve(found.factor, held) - by_fields @ covariance @ by_fields.T
    pull = found.precisions * (found.off + found.alone + found.by_weights @ weights)
    places_m = table["position_m"][:, :2]
    ranks = np.linalg.norm(places_m - places_m.mean(axis=0), axis=1).argsort().argsort()
    is_whole = len(patch) == evidence.stations["placed"].sum()
    mark_seam(table, is_whole | (ranks < _CORE), resisting, pull[xy])
    evidence.stations[patch] = table


def _reduced(evidence: Evidence, patch: Ints, rows: Ints, lag_sigma_s: float) -> _Reduced:
    """Eliminate the sounds of some sightings, and then the stations, which leaves the fields' weights."""
    table, sounds = evidence.stations[patch], np.unique(evidence.seen["sound"][rows])
    misfits, by_stations, by_sounds = _equations(evidence, patch, sounds, rows)
    sound_covariance, coupling = _inverse(by_sounds.T @ by_sounds), by_sounds.T @ by_stations
    sound_steps, following = -sound_covariance @ (by_sounds.T @ misfits), sound_covariance @ coupling
    information = (by_stations.T @ by_stations - coupling.T @ following).toarray()
    pull = -by_stations.T @ misfits - coupling.T @ sound_steps

    fields = Fields.over(table["position_m"][:, :2], lag_sigma_s > 0)
    off, precisions, shapes = _priors(table, fields, table["position_m"][:, _Z].mean(), lag_sigma_s)
    drawn, factor = precisions[:, None] * shapes, cho_factor(information + np.diag(precisions))
    alone, by_weights = cho_solve(factor, pull - precisions * off), cho_solve(factor, drawn)
    of_fields = drawn.T @ (shapes - by_weights), drawn.T @ (off + alone)
    return _Reduced(sound_steps, following, off, precisions, factor, alone, by_weights, fields, of_fields)


def _equations(evidence: Evidence, patch: Ints, sounds: Ints, rows: Ints) -> _Equations:
    """Return three equations for each sighting, and then each sound's priors.

    A station outside the patch is held as its other sightings put it.
    """
    found = compare(evidence, rows)
    seen, grid, repeats = evidence.seen[rows], evidence.grid(patch), np.ones(len(evidence.seen))
    repeats[grid[grid >= 0]] = evidence.repeat_factors(grid)[grid >= 0]
    inside, sound = np.isin(seen["station"], patch), sounds.searchsorted(seen["sound"])
    hearers, station = evidence.stations[seen["station"]], patch.searchsorted(seen["station"]) * inside
    shifts, variances = (seen[name] * ~inside[:, None] for name in ("station_shift", "station_variance"))
    shifts[inside, TIME], variances[inside, TIME] = (
        hearers["lag_s"][inside],
        seen["lead_sigma_s"][inside] ** 2,
    )
    scales = np.sqrt(seen["weight"] / (repeats[rows, None] * (seen["noise"] + variances)))
    by_lag = np.broadcast_to(np.eye(3)[:, [TIME]], (len(rows), 3, 1))
    by_station = np.concatenate([-found.by_sound[:, :, :3], found.by_turn, by_lag], axis=2)

    off, sigmas, shares = sound_priors(evidence, evidence.sounds[sounds], hearers, sound)
    by_ground = sparse.coo_array(
        (-shares * inside / sigmas[sound, _Z], (SOUND_TERMS * sound + _Z, _TERMS * station + _Z)),
        shape=(off.size, _TERMS * len(patch)),
    )
    by_stations = _blocks(by_station * (scales * inside[:, None])[:, :, None], station, len(patch))
    by_sounds = _blocks(found.by_sound * scales[:, :, None], sound, len(sounds))
    return _Equations(
        np.append((found.errors + shifts) * scales, off / sigmas),
        sparse.vstack([by_stations, by_ground], format="csr"),
        sparse.vstack([by_sounds, sparse.diags_array(1 / sigmas.ravel())], format="csr"),
    )


def _priors(
    stations: Table, fields: Fields, level_m: float, lag_sigma_s: float
) -> tuple[Floats, Floats, Floats]:
    """Return how far each unknown is from its prior with no fields, its precision, and the fields' shapes."""
    off, sigmas = station_priors(stations, np.full(len(stations), level_m))
    lags_s2 = lag_sigma_s**2 + (stations["lag_s"] - stations["usual_lag_s"]) ** 2 / LAG_DOF
    variances = np.column_stack([sigmas**2, lags_s2 + _LEAST_LAG_SIGMA_S**2])
    shapes = np.zeros((len(stations), _TERMS, len(fields.parts)))
    shapes[:, _Z], shapes[:, _LAG] = fields.heights, fields.lags
    shapes[stations["anchored"] & (stations["altitude_sigma_m"] < np.inf), _Z] = 0.0
    return np.column_stack([off, stations["lag_s"]]).ravel(), 1 / variances.ravel(), np.vstack(list(shapes))


def _shifts_of_fixes(stations: Table, moves: Floats) -> Floats:
    """Return (n, 2, k): how a typical fix beside each station follows (n, `_TERMS`, k) moves of them all."""
    places_m = stations["position_m"]
    near = KDTree(places_m[:, :2]).query(places_m[:, :2], range(1, min(_HEARERS, len(stations)) + 1))[1]
    hearers, moves, paths_m = stations[near], moves[near], places_m[:, None] - places_m[near]
    ranges_m = np.hypot(np.linalg.norm(paths_m, axis=2), _BESIDE_M)
    along = paths_m / ranges_m[:, :, None] / _SPEED_MPS
    across = np.cross([0.0, 0.0, 1.0], paths_m) / ranges_m[:, :, None] ** 2
    # The sound is on the ground, so it rises with the station beside it.
    moves[:, :, _Z] -= moves[:, :1, _Z].copy()
    times, azimuths = (np.vecmat(each, moves[:, :, :3]) for each in (along, across))
    errors = np.hstack([times - moves[:, :, _LAG], azimuths + moves[:, :, _HEADING]])
    times_s2 = _TIME_SIGMA_S**2 + hearers["offset_covariance_s2"][:, :, 0, 0]
    times_s2 += (hearers["position_sigma_m"] / _SPEED_MPS) ** 2
    azimuths_rad2 = _AZIMUTH_SIGMA_RAD**2 + hearers["heading_sigma_rad"] ** 2
    along[:, :, 2] = 1 / _SPEED_MPS  # The fix's third unknown is its time, in metres.
    slopes = np.hstack([along, across])
    weighted = slopes * np.hstack([1 / times_s2, has_heading(hearers) / azimuths_rad2])[:, :, None]
    return np.linalg.solve(weighted.mT @ slopes + np.eye(3) / _FREE_M**2, weighted.mT @ errors)[:, :2]


def _move(evidence: Evidence, patch: Ints, steps: Floats, sounds: Ints, sound_steps: Floats) -> None:
    stations, turns = evidence.stations, Rotation.from_rotvec(steps[:, 3:_LAG]).as_matrix()
    stations["position_m"][patch] += steps[:, :3]
    stations["frame_from_array"][patch] = turns @ stations["frame_from_array"][patch]
    stations["lag_s"][patch] += steps[:, _LAG]
    evidence.sounds["position_m"][sounds] += sound_steps[:, :3]
    evidence.sounds["time_s"][sounds] += sound_steps[:, 3]
    evidence.sounds["air_mps"][sounds] += sound_steps[:, 4:]


def _blocks(blocks: Floats, columns: Ints, width: int) -> sparse.csr_array:
    """Return a matrix of `width` columns of blocks, with one block in each row of them."""
    count, high, wide = blocks.shape
    return sparse.bsr_array(
        (blocks, columns, np.arange(count + 1)), shape=(count * high, width * wide)
    ).tocsr()


def _inverse(information: sparse.csr_array) -> sparse.csr_array:
    """Return the inverse of the sounds' information, which has one block for each."""
    blocks = np.linalg.inv(information.tobsr((SOUND_TERMS, SOUND_TERMS)).data)
    return _blocks(blocks, np.arange(len(blocks)), len(blocks))
