"""Fits sounds to their sightings, with the stations held as their other sightings put them."""

import numpy as np

from soundfix.calibrate.tied.errors import SOUND_TERMS, compare
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.ground import HEIGHT_SIGMA_M

_DAMPING_M = 300.0  # This keeps a fit solvable when the sightings leave a direction free.
_DAMPING_S = 2.0
_LONGEST_STEP_M = 60.0  # Directions are far from linear over a longer step.
_NEAR_M = 80.0  # Stations within about this distance of a sound say equally much of its height.
_WIND_DOF = 4.0  # The wind's law has heavy tails. Otherwise the map would bend to suit a gale.
# Nothing is heard in a stronger wind. A sound that needs one is made of echoes, and says nothing of the air.
_STORM_MPS = 25.0
_MOST_LEVERAGE = 1 - 1e-6
_LEAST_KNOWN = 1e-3  # the share of a prior's variance that the sightings are taken to remove


def fit_sounds(evidence: Evidence, sounds: Ints) -> Ints:
    """Take one Gauss-Newton step for each of some rising rows of `sounds`. Return their sightings' rows."""
    seen, stations = evidence.seen, evidence.stations
    rows = np.flatnonzero(np.isin(seen["sound"], sounds) & stations["placed"][seen["station"]])
    if not len(rows):
        return rows
    sounds, starts, sound = np.unique(seen["sound"][rows], return_index=True, return_inverse=True)
    errors, slopes, _ = compare(evidence, rows)
    errors += seen["station_shift"][rows]
    precisions = seen["weight"][rows] / (seen["noise"][rows] + seen["station_variance"][rows])
    table = evidence.sounds[sounds]
    misfits, sigmas, _ = sound_priors(evidence, table, stations[seen["station"][rows]], sound)
    weighted = slopes * precisions[:, :, None]
    information = np.add.reduceat(weighted.mT @ slopes, starts) + np.eye(SOUND_TERMS) / sigmas[:, None] ** 2
    covariances = np.linalg.inv(information)
    steps = -np.matvec(
        covariances, np.add.reduceat(np.vecmat(errors, weighted), starts) + misfits / sigmas**2
    )
    steps *= np.minimum(1.0, _LONGEST_STEP_M / (np.linalg.norm(steps[:, :3], axis=1) + 1e-9))[:, None]
    table["position_m"] += steps[:, :3]
    table["time_s"] += steps[:, 3]
    table["air_mps"] += steps[:, 4:]
    table["sigma_m"] = np.sqrt((covariances[:, 0, 0] + covariances[:, 1, 1]) / 2)
    known = (1 - np.diagonal(covariances, axis1=1, axis2=2) / sigmas**2)[:, 4:].clip(_LEAST_KNOWN)
    table["air_seen_mps"] = evidence.spreads.air_mps + (misfits + steps)[:, 4:] / known
    table["air_precision"] = known / (1 - known) / sigmas[:, 4:] ** 2
    table["air_precision"][np.linalg.norm(table["air_mps"][:, 1:], axis=1) > _STORM_MPS] = 0.0
    evidence.sounds[sounds] = table
    errors += np.matvec(slopes, steps[sound])
    spreads = np.vecdot(slopes @ covariances[sound], slopes)
    unfollowed = 1 - np.minimum(precisions * spreads, _MOST_LEVERAGE)
    seen["surprise"][rows] = errors / unfollowed
    seen["sound_shift"][rows], seen["sound_variance"][rows] = (
        errors / unfollowed - errors,
        spreads / unfollowed,
    )
    return rows


def sound_priors(
    evidence: Evidence, sounds: Table, hearers: Table, sound: Ints
) -> tuple[Floats, Floats, Floats]:
    """Return (sounds, SOUND_TERMS): how far each unknown is from its prior, and that prior's sigma.

    Last comes each hearer's share in the height of the ground under its sound.
    """
    misfits, sigmas = np.zeros((2, len(sounds), SOUND_TERMS))
    known, spreads = sounds["fix_sigma_m"] > 0, evidence.spreads
    misfits[known, :2] = sounds["position_m"][known, :2] - sounds["fix_m"][known]
    sigmas[:, :2], sigmas[:, 3] = np.where(known, sounds["fix_sigma_m"], _DAMPING_M)[:, None], _DAMPING_S
    ranges_m2 = np.square(hearers["position_m"] - sounds["position_m"][sound])[:, :2].sum(axis=1)
    weights = 1 / (ranges_m2 + _NEAR_M**2) ** 2
    weights /= np.bincount(sound, weights)[sound]
    misfits[:, 2] = sounds["position_m"][:, 2] - np.bincount(sound, weights * hearers["position_m"][:, 2])
    doubts_m2 = evidence.noise.ground_roughness**2 * ranges_m2 + weights * hearers["height_sigma_m"] ** 2
    sigmas[:, 2] = np.sqrt(HEIGHT_SIGMA_M**2 + np.bincount(sound, weights * doubts_m2))
    misfits[:, 4:], sigmas[:, 4:] = sounds["air_mps"] - spreads.air_mps, spreads.air_sigma_mps
    misfits[:, 4] -= sounds["told_speed_mps"]
    sigmas[:, 5:] = np.sqrt(
        sigmas[:, 5:] ** 2 + np.square(misfits[:, 5:]).sum(axis=1, keepdims=True) / _WIND_DOF
    )
    return misfits, sigmas, weights
