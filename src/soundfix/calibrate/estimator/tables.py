"""Writes the belief as the tables of a calibration, for the locators."""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import HEADING, HEIGHT, LAG, TILT_X, TILT_Y, WIND_X, Belief
from soundfix.calibrate.estimator.gaussians import positive_part
from soundfix.calibrate.estimator.offsets import foretell
from soundfix.calibrate.estimator.prediction import frame_from_array
from soundfix.calibrate.estimator.search import expected_speed_mps
from soundfix.calibrate.estimator.silences import are_doubted
from soundfix.calibrate.tied.lead_fit import AHEAD_S, write_lines
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import (
    ARRAY,
    CLOCK,
    NO_ROW,
    PLACEMENT,
    REGION,
    UNKNOWN_HEADING_RAD,
    Reason,
    Refusal,
    State,
)
from soundfix.model.fix_error import SIGMAS_68, shared_variance_m2
from soundfix.model.tables import equal_pairs, recast

_VAGUEST_HEADING_RAD = 0.5  # A heading with a larger sigma is of no use to a locator.
# So many direct reports, which alone would place an array to so many metres, rule out a gross blunder of its
# tie, and a slight one. The figures are in journal/trusting-ties.md.
_CONFIRMING, _TESTING = (4, 17.0), (7, 7.0)
_UNHEARD_S = 86_400.0  # A run may have begun this long before it was first heard.
_COVERED_SHARE = 0.6  # Neighbours step alike, so only this share of a step, as a sigma, covers a fix.
_WIND_SOUNDS = 20
_WIND_SIGMA_MPS = 1.5  # One sound shows its wind about so well.


def placements_of(belief: Belief, regions: Ints) -> Table:
    """Return a `PLACEMENT` row for each of the belief's. `regions` has each tie's."""
    own, ties = belief.placements, belief.ties
    placements, sigmas = recast(own, PLACEMENT), np.sqrt(own["own_variance"])
    if not len(own):
        return placements
    placements["region"] = regions[KDTree(ties["prior_m"][:, :2]).query(own["state"][:, :2])[1]]
    placements["position_m"], placements["frame_from_array"] = (
        own["state"][:, :3],
        frame_from_array(own["state"]),
    )
    placements["position_sigma_m"] = np.sqrt(own["own_variance"][:, :2].mean(axis=1))
    placements["height_sigma_m"] = sigmas[:, HEIGHT]
    placements["tilt_sigma_rad"] = np.sqrt(own["own_variance"][:, [TILT_X, TILT_Y]].mean(axis=1))
    is_aimed = sigmas[:, HEADING] < _VAGUEST_HEADING_RAD
    placements["heading_sigma_rad"] = np.where(is_aimed, sigmas[:, HEADING], UNKNOWN_HEADING_RAD)
    bias_m2 = shared_variance_m2(SIGMAS_68 * ties["prior_sigma_m"], ties["prior_sigma_m"] ** -2.0) * np.eye(2)
    bending_m2 = belief.options.patch.shared_margin * positive_part(own["shared_m2"] - bias_m2)
    bending_m2 += positive_part(belief.options.reports.detour_sigma_m**2 * np.eye(2) - bias_m2 - bending_m2)
    placements["bending_covariance_m2"], placements["shared_covariance_m2"] = bending_m2, bending_m2 + bias_m2
    placements["lag_slope_sigma_s_per_m"] = np.sqrt(own["slope_variance"])
    placements["provisional"], placements["num_observations"] = (
        _are_untested(own, _TESTING),
        own["num_aimed"],
    )
    return placements


def clocks_of(belief: Belief, receipts: Receipts) -> Table:
    """Return a `CLOCK` row for each run in each placement of its array that it may have overlapped."""
    run, placement = equal_pairs(receipts.runs["array"].astype(np.int64), belief.placements["array"])
    runs, own = receipts.runs[run], belief.placements[placement]
    clocks = recast(runs, CLOCK)
    is_newest = receipts.present(int(receipts.runs["array"].max()) + 1)[runs["array"]] == run
    if not receipts.true_clocks:
        if not belief.sounds:
            # A rare steep lag widens the shared error. In each clock's too, it would let more strays fit.
            own["lag_offset_covariance_s2"] = own["lag_offset_covariance_s2"].clip(max=belief.lag_sigma_s**2)
        times_s = runs["reference_array_time_s"][:, None] + [0.0, AHEAD_S]
        write_lines(clocks, times_s[:, 0], *foretell(receipts, run, own, times_s))
        clocks["offset_s"] += receipts.usual_delay_s
        unclear_s = _COVERED_SHARE * receipts.unclear_step_s * is_newest
        clocks["offset_sigma_s"] = np.hypot(clocks["offset_sigma_s"], unclear_s)
        clocks[runs["stored"]] = recast(runs[runs["stored"]], CLOCK)
    else:
        clocks["offset_sigma_s"] = np.sqrt(clocks["offset_sigma_s"] ** 2 + own["own_variance"][:, LAG])
    from_s, until_s = (own[end] + clocks["offset_s"] for end in ("from_s", "until_s"))
    clocks["placement"] = placement
    # A start long before the run would be read by the run's line far from its reports, so it bounds nothing.
    is_near = receipts.true_clocks | (runs["first_s"] < from_s + _UNHEARD_S)
    clocks["from_array_time_s"][is_near] = np.maximum(clocks["from_array_time_s"], from_s)[is_near]
    clocks["until_array_time_s"] = np.minimum(clocks["until_array_time_s"], until_s)
    overlaps = receipts.true_clocks | ((runs["first_s"] < until_s) & (is_newest | (runs["last_s"] >= from_s)))
    return np.asarray(clocks[overlaps & ~runs["queued"]])


def arrays_of(belief: Belief, receipts: Receipts, clocks: Table, is_doubted: Mask, count: int) -> Table:
    """Return an `ARRAY` row for each array of the roster. The doubted placements are `unconfirmed`."""
    arrays, numbers = np.zeros(count, ARRAY), np.arange(count)
    arrays["boot"], arrays["clock"] = np.append(receipts.runs["boot"], 0)[receipts.present(count)], NO_ROW
    arrays["placement"] = belief.rows_at(numbers, np.inf)
    own = arrays[clocks["array"]]
    running = np.flatnonzero((clocks["placement"] == own["placement"]) & (clocks["boot"] == own["boot"]))
    arrays["clock"][clocks["array"][running]] = running
    is_timed = arrays["clock"] != NO_ROW
    was_placed = np.isin(numbers, np.append(belief.ties["array"], belief.placements["array"]))
    is_lost = was_placed & (arrays["placement"] == NO_ROW)
    arrays["state"] = np.select([is_timed, is_lost], [State.CALIBRATED, State.SUSPECT], State.CALIBRATING)
    is_unconfirmed = np.append(is_doubted | _are_unconfirmed(belief, arrays["boot"]), False)
    arrays["state"][is_timed & is_unconfirmed[arrays["placement"]]] = State.UNCONFIRMED
    arrays["reason"] = np.select([is_timed, is_lost], [Reason.NONE, Reason.RESIDUALS], Reason.UNLINKED)
    arrays["refusal"] = np.where(
        ~is_timed & np.isin(numbers, list(receipts.heard)), Refusal.FEW_SPOTS, Refusal.NONE
    )
    return arrays


def regions_of(belief: Belief, count: int, told_speed_mps: float, now_s: float) -> Table:
    """Return so many `REGION` rows, each with the air that the next sound is expected to have."""
    regions, priors, sounds = np.zeros(count, REGION), belief.options.priors, belief.sounds[-_WIND_SOUNDS:]
    regions["number"], regions["air_time_s"] = np.arange(1, count + 1), now_s
    regions["speed_mps"] = expected_speed_mps(belief, told_speed_mps)
    known_mps2 = 1 / (belief.told_sigma_mps**-2 + len(sounds) / (4 * priors.speed_swing_mps) ** 2)
    regions["speed_sigma_mps"] = np.sqrt(known_mps2 + priors.speed_swing_mps**2 + priors.speed_sigma_mps**2)
    times_s = np.array([*(sound.time_s for sound in sounds), now_s])
    winds_mps2 = belief.wind_covariance_mps2(times_s, sounds[-1].time_s if sounds else now_s)
    gains = np.linalg.solve(
        winds_mps2[:-1, :-1] + _WIND_SIGMA_MPS**2 * np.eye(len(sounds)), winds_mps2[-1, :-1]
    )
    regions["wind_mps"] = gains @ np.reshape([sound.state[WIND_X:] for sound in sounds], (-1, 2))
    regions["wind_sigma_mps"] = np.sqrt(winds_mps2[-1, -1] - gains @ winds_mps2[-1, :-1])
    return regions


def _are_untested(placements: Table, limits: tuple[int, float]) -> Mask:
    return np.asarray((placements["num_direct"] < limits[0]) | (placements["tested_sigma_m"] > limits[1]))


def _are_unconfirmed(belief: Belief, boots: Ints) -> Mask:
    """A place is confirmed by reports that fit sounds, and stays so until later sounds speak against it.

    A site with true clocks was surveyed, so its arrays at their ties need no sound to bear them out.
    One that has reported a sound, and has fitted none, is in doubt all the same.
    """
    placements = belief.placements
    is_surveyed = belief.true_clocks & (placements["tie"] != NO_ROW)
    if (is_unproven := is_surveyed & (placements["num_direct"] == 0)).any():
        is_surveyed &= ~(is_unproven & (belief.num_reported() > 0))
    return np.asarray((_are_untested(placements, _CONFIRMING) & ~is_surveyed) | are_doubted(belief, boots))
