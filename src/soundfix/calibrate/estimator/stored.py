"""Writes the belief's evidence into an epoch, and takes it up again after a restart.

An epoch's estimates are only where the next fit starts. Its covariances are never a prior, since they
already hold the ties and the sightings, which would then count twice.
"""

import math

import numpy as np

from soundfix.calibrate.estimator.belief import (
    AZIMUTH,
    CANDIDATE,
    FIRST_CHANCE,
    FIRST_SIGMAS,
    GATE_SIGMAS,
    HEADING,
    LAG,
    ORIGIN,
    PLACED,
    SPEED,
    TERMS,
    TILT_X,
    TIME,
    Belief,
    Sound,
    new_label,
)
from soundfix.calibrate.estimator.crews import recall_crews
from soundfix.calibrate.estimator.detections import angles_of_directions
from soundfix.calibrate.estimator.laws import wrapped
from soundfix.calibrate.estimator.prediction import angles_of, predict
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, Calibration, has_heading
from soundfix.model.sightings import KEPT_SOUND, SIGHTING
from soundfix.model.tables import joined, recast

_NO_REPORT = np.iinfo(np.int64).max  # A stored sighting has no id, and any run may take it.
_LOG_GAIN = 4.0  # A sighting was believed once, so it was about so surprising.
_SAME_SPOT_M = 25.0


def evidence_of(belief: Belief) -> tuple[Table, Table]:
    """Return `kept_sounds` and `sightings`. Each array's likeliest candidate of a sound is kept."""
    sounds, sightings = np.zeros(len(belief.sounds), KEPT_SOUND), [np.zeros(0, SIGHTING)]
    for row, sound in enumerate(belief.sounds):
        sounds[row] = sound.time_s, sound.state[:3], sound.state[SPEED:], sound.told_speed_mps, sound.kind
        own = sound.candidates
        own = own[np.lexsort((-own["log_gain"], -own["chance"], own["array"]))]
        own = own[np.unique(own["array"], return_index=True)[1]]
        # An array with no place needs its reports to find one.
        own = own[(own["chance"] > 0) | (belief.rows_at(own["array"], sound.time_s) == NO_ROW)]
        seen, azimuths_rad, elevations_rad = (
            recast(own, SIGHTING),
            own["azimuth_rad"],
            np.nan_to_num(own["elevation_rad"]),
        )
        level = np.cos(elevations_rad)
        directions = np.column_stack(
            [level * np.cos(azimuths_rad), level * np.sin(azimuths_rad), np.sin(elevations_rad)]
        )
        seen["sound"], seen["doa"] = row, np.nan_to_num(directions)
        sightings.append(seen)
    return sounds, joined(*sightings)


def resume(belief: Belief, previous: Calibration) -> None:
    """Give a first belief the placements and the evidence of a map from ties. The survey gives the priors."""
    stored = previous.placements[np.lexsort((previous.placements["from_s"], previous.placements["array"]))]
    belief.placements = placements = recast(stored, PLACED)
    placements["state"][:, :3] = stored["position_m"]
    if len(stored):
        placements["state"][:, TILT_X : HEADING + 1] = angles_of(stored["frame_from_array"])
    placements["own_variance"][:, :2] = stored["position_sigma_m"][:, None] ** 2
    placements["sighted_array_time_s"], placements["compass_rad"], placements["is_stale"] = (
        np.nan,
        np.nan,
        True,
    )
    placements["distrusts_compass"] = ~has_heading(stored)
    sightings = previous.sightings
    candidates = recast(sightings, CANDIDATE)
    candidates["id"], candidates["shot_ids"], candidates["count"] = _NO_REPORT, NO_ROW, 1
    candidates["received_s"], candidates["log_gain"] = (
        sightings["array_time_s"] - sightings["lead_s"],
        _LOG_GAIN,
    )
    candidates["azimuth_rad"], candidates["elevation_rad"] = angles_of_directions(sightings["doa"])
    states = np.zeros((len(previous.kept_sounds), TERMS))
    states[:, :3], states[:, ORIGIN], states[:, SPEED:] = (
        previous.kept_sounds[name] for name in ("position_m", "time_s", "air_mps")
    )
    starts, rows = (
        sightings["sound"].searchsorted(np.arange(len(states) + 1)),
        np.full(len(sightings), NO_ROW),
    )
    for number, state in enumerate(states):
        span = slice(starts[number], starts[number + 1])
        rows[span] = belief.rows_at(sightings["array"][span], state[ORIGIN])
    placed = np.flatnonzero(rows != NO_ROW)
    found = predict(placements["state"][rows[placed]], states[sightings["sound"][placed]])
    residuals = (
        np.column_stack([candidates["received_s"], candidates["azimuth_rad"]])[placed] - found.values[:, :2]
    )
    # An epoch states no lags, so each is the median of its placement's residuals.
    for row in np.unique(rows[placed]).tolist():
        own_rows = rows[placed] == row
        placements["state"][row, LAG] = lag_s = np.median(residuals[own_rows, TIME])
        placements["num_direct"][row] = own_rows.sum()
        residuals[own_rows, TIME] -= lag_s
        turns_rad = residuals[own_rows & ~np.isnan(residuals[:, AZIMUTH]), AZIMUTH]
        if len(turns_rad) and not has_heading(stored[row]):
            placements["state"][row, HEADING] -= turns_rad[-1]
            residuals[own_rows, AZIMUTH] -= turns_rad[-1]
    residuals[:, AZIMUTH] = wrapped(residuals[:, AZIMUTH])
    sigmas = np.tile(FIRST_SIGMAS, (len(placed), 1))
    sigmas[:, TIME] = np.hypot(sigmas[:, TIME], candidates["lead_sigma_s"][placed])
    fits = np.logical_and.accumulate(np.abs(residuals) < GATE_SIGMAS * sigmas, axis=1)
    candidates["weight"][placed, :2], candidates["chance"][placed] = (
        fits / sigmas**2,
        FIRST_CHANCE * fits[:, TIME],
    )
    _label(belief)
    recall_crews(belief, previous)
    for number, kept in enumerate(previous.kept_sounds):
        kind, own = int(kept["kind"]), candidates[starts[number] : starts[number + 1]].copy()
        sound = Sound(
            number + 1,
            kind,
            states[number].copy(),
            float(kept["told_speed_mps"]),
            belief.learned.half_range_m,
            own,
            own["array"].astype(np.int64),
        )
        sound.log_rate, sound.place_m = belief.options.search.log_rate(kind), sound.state[:2].copy()
        belief.sounds.append(sound)


def _label(belief: Belief) -> None:
    """Have an array's successive placements share a spot and a link, where their estimates agree."""
    placements = belief.placements
    for row, placement in enumerate(placements):
        before, array = placements[row - 1], int(placement["array"])
        follows = row > 0 and before["array"] == array
        is_near = math.dist(placement["state"][:2], before["state"][:2]) < _SAME_SPOT_M
        is_alike = abs(placement["state"][LAG] - before["state"][LAG]) < belief.options.faults.same_lag_s
        is_alike |= not (placement["num_direct"] and before["num_direct"])
        for column, is_same in (("spot", is_near), ("link", is_alike)):
            earlier = placements[max(row - 1, 0) : row]
            placement[column] = before[column] if follows and is_same else new_label(earlier, column, array)
