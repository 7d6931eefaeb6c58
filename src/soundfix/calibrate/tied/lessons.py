"""Turns the sounds that the map has located into sightings, with the reports that nothing could match."""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.tied.errors import LEAST_WEIGHT
from soundfix.calibrate.tied.evidence import SEEN, SOUND, SPOT_M, Evidence
from soundfix.calibrate.tied.stations import present
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, clock_sigma_s, has_heading
from soundfix.model.noise import LONGEST_DEAD_S
from soundfix.model.report import GUNSHOT_KIND
from soundfix.model.tables import recast, renumbering

LEAST_SUPPORT = 4
"""Fewer reports of a sound cannot check each other."""

_SAME_VISIT_S = 600.0  # A second sound from one spot says nothing new within this time, as in a volley.
_VOLLEY_S = 30.0  # Within this time, two sounds are of one spot unless they are `_SAME_SIGMAS` apart.
_SAME_SIGMAS = 2.0
_VOLLEY_HEARERS = 1.9  # A volley has fewer than so many times the hearers of its best shot.
_RIVAL_SHARE = 0.7  # A sound with under this share of another's reports may be made of its echoes.
# Two shots of a volley have bearings with at least this cosine, at more than this share of their hearers.
_SAME_SIDE, _SAME_SIDE_SHARE = 0.97, 0.6
_AIMED_SHARE = 1 / 3  # Bearings from this share of its hearers keep a sound from a false place.
_VAGUE_M = 120.0  # With so great a sigma, a sound gives its nearer hearers no bearing.
_MOST_SOUNDS = 40  # One lesson takes no more than these, which have the most reports.
_EARLY_S = 0.5  # A report may seem this much earlier than its sound, by a rough clock.
_REACH_HALF_RANGES = 2.0  # No report comes from farther away.
_MOST_CHANCE = 0.1  # An array's chance of a stray while a sound travels, beyond which none is guessed at.
_SETTLED_SIGHTINGS = 3  # A station that so many bear out is taken to have heard only what was in reach.


def with_echoes(heard: Association, done: Mask) -> Mask:
    """Add to some reports the unmatched ones that may be echoes of their sounds.

    Left for the next lesson, where nothing explains them, a wall's echoes would make a sound of their own.
    A report with a direction stays, since it may be of a volley's next shot.
    """
    arrays, times_s = heard.reports["array"], heard.matches["site_time_s"]
    is_free, last_s = heard.matches["sound"] == NO_ROW, np.full(arrays.max() + 1, -np.inf)
    np.maximum.at(last_s, arrays[done & ~is_free], times_s[done & ~is_free])
    is_blind = heard.reports["reliability"] == 0
    return np.asarray(done | (is_free & is_blind & (times_s < last_s[arrays] + LONGEST_DEAD_S)))


def disputes_m(heard: Association, trusted: Mask, calibration: Calibration) -> Floats:
    """Return, by sound, how far apart times alone have put the shots of its volley, or 0 if they agree.

    Some of those places are wrong, and the sharpest is as likely to be as any other.
    """
    sounds, reports = heard.sounds, heard.reports
    hearers = np.zeros((len(sounds) + 1, len(arrays := np.unique(reports["array"]))))
    hearers[heard.matches["sound"], arrays.searchsorted(reports["array"])] = 1.0
    together = trusted & (np.abs(np.subtract.outer(sounds["time_s"], sounds["time_s"])) < _VOLLEY_S)
    # Where other arrays hear other sounds meanwhile, the site is busy, and two sounds need be no volley.
    most = (together * sounds["support"]).max(axis=1, initial=0)
    is_volley = (together @ hearers[:-1] > 0).sum(axis=1) < _VOLLEY_HEARERS * most
    spots, spreads_m2 = sounds["position_m"][:, :2] @ [1, 1j], _spreads_m2(sounds)
    doubts_m = SPOT_M + _SAME_SIGMAS * np.sqrt(np.add.outer(spreads_m2, spreads_m2))
    strong = trusted & (sounds["support"] >= _RIVAL_SHARE * most)
    apart_m = np.abs(spots[:, None] - spots)
    are_rivals = together & strong & (apart_m > doubts_m) & together[is_volley].any(axis=0)[:, None]
    are_rivals[are_rivals] = _come_from_one_side(heard, *np.nonzero(are_rivals))
    rivals_m = strong * (apart_m * are_rivals).max(axis=1, initial=0)
    placements = calibration.placements[calibration.clocks["placement"][heard.matches["clock"]]]
    is_unaimed = heard.mean(1.0 * has_heading(placements)) < _AIMED_SHARE
    return np.asarray((is_volley & is_unaimed) * (together * rivals_m).max(axis=1, initial=0))


def _come_from_one_side(heard: Association, ones: Ints, others: Ints) -> Mask:
    """Return the pairs of sounds that most of their common hearers had from one side, unlike two guns."""
    arrays, own = np.unique(heard.reports["array"], return_inverse=True)
    x, y, _ = heard.reports["doa"].T
    bearings_rad = np.full((len(heard.sounds) + 1, len(arrays)), np.nan)
    bearings_rad[heard.matches["sound"], own] = np.where(
        heard.reports["reliability"] > 0, np.arctan2(y, x), np.nan
    )
    cosines = np.cos(bearings_rad[ones] - bearings_rad[others])
    return np.asarray(
        (cosines > _SAME_SIDE).sum(axis=1) > _SAME_SIDE_SHARE * np.isfinite(cosines).sum(axis=1)
    )


def are_guesses(sounds: Table) -> Mask:
    """Return the vague sounds that are no shots.

    Their times may be those of the timers by which arrays report a saw. Their hearers would then learn
    headings that bear a wrong place out.
    """
    return np.asarray((_spreads_m2(sounds) > _VAGUE_M**2) & (sounds["kind"] != GUNSHOT_KIND))


def worth_keeping(evidence: Evidence, sounds: Table, trusted: Mask) -> Mask:
    """Return the trusted sounds that have enough reports, and are the sharpest of a visit to their spots."""
    kept = trusted & (sounds["support"] >= LEAST_SUPPORT)
    kept &= KDTree(_points(evidence.sounds)).query(_points(sounds), distance_upper_bound=1.0)[0] == np.inf
    known = evidence.sounds[evidence.sounds["time_s"] > sounds["time_s"].min(initial=np.inf) - _SAME_VISIT_S]
    spots = np.append(known["position_m"], sounds["position_m"], axis=0)[:, :2] @ [1, 1j]
    times_s = np.append(known["time_s"], sounds["time_s"])
    spreads_m2 = np.append(known["sigma_m"] ** 2, _spreads_m2(sounds))
    taken = list(range(len(known)))
    for row in sorted((np.flatnonzero(kept) + len(known)).tolist(), key=lambda row: spreads_m2[row]):
        # The shots of a volley may be located far apart while the map is vague.
        doubts_m = _SAME_SIGMAS * np.sqrt(spreads_m2[taken] + spreads_m2[row])
        apart_s, apart_m = np.abs(times_s[taken] - times_s[row]), np.abs(spots[taken] - spots[row])
        if ((apart_s < _SAME_VISIT_S) & (apart_m < SPOT_M + doubts_m * (apart_s < _VOLLEY_S))).any():
            kept[row - len(known)] = False
        else:
            taken.append(row)
    kept[np.argsort(-sounds["support"] * kept, kind="stable")[_MOST_SOUNDS:]] = False
    return np.asarray(kept)


def are_from_new_spots(evidence: Evidence, sounds: Table) -> Mask:
    """Return the sounds that share their paths, and so their shadows and echoes, with no kept sound."""
    tree = KDTree(evidence.sounds["position_m"][:, :2])
    return np.asarray(tree.query(sounds["position_m"][:, :2])[0] > SPOT_M)


def as_evidence(heard: Association, kept: Mask, regions: Table, usual_delay_s: float) -> tuple[Table, Ints]:
    """Return some associated sounds as `SOUND` rows, and for each report its row among them or NO_ROW."""
    found = heard.sounds[kept]
    sounds, air = recast(found, SOUND), regions[found["region"]]
    sounds["time_s"] += usual_delay_s
    sounds["air_mps"] = np.column_stack([air["speed_mps"], air["wind_mps"]])
    sounds["sigma_m"] = np.sqrt(_spreads_m2(found))
    return sounds, renumbering(kept)[heard.matches["sound"]]


def sightings(
    evidence: Evidence, runs: Table, reports: Table, sounds: Table, sound: Ints, free: Mask, others: Table
) -> Table:
    """Return `SEEN` rows for the reports that have a `sound`, and for those `free` ones that may be of one.

    Those come from arrays that have no place, or a wrong one, or that heard only an echo. Each array's first
    report while a sound travels is taken, unless one of the `others` was earlier or from elsewhere.
    """
    run, times_s = ClockIndex(runs).read(reports)
    sound, free = np.where(run == NO_ROW, NO_ROW, sound), free & (run != NO_ROW)
    stations = evidence.stations[
        present(evidence.stations, int(evidence.stations["array"].max()) + 1)[reports["array"]]
    ]
    settled = stations["placed"] & (stations["num_direct"] >= _SETTLED_SIGHTINGS)
    for row, each in enumerate(sounds):
        reach_m = _REACH_HALF_RANGES * evidence.noise.half_range_m[each["kind"]]
        travel_s = reach_m / each["air_mps"][0]
        apart_m = np.linalg.norm(others["position_m"] - each["position_m"], axis=1)
        before_s = each["time_s"] - others["time_s"]
        elsewhere = apart_m > 2 * SPOT_M + 2 * _SAME_SIGMAS * each["sigma_m"]
        rivals = (np.abs(before_s) < travel_s) & (elsewhere | (before_s > 2 * _EARLY_S))
        if evidence.noise.clutter_hz * travel_s > _MOST_CHANCE or (rivals & (apart_m < 2 * reach_m)).any():
            continue
        after_s = times_s - each["time_s"]
        near = np.linalg.norm(stations["position_m"] - each["position_m"], axis=1) < reach_m
        wanted = free & (after_s > -_EARLY_S) & (after_s < travel_s) & (near | ~settled) & (sound == NO_ROW)
        rows = np.flatnonzero(wanted & ~np.isin(reports["array"], reports["array"][sound == row]))
        rows = rows[np.argsort(times_s[rows], kind="stable")]
        sound[rows[np.unique(reports["array"][rows], return_index=True)[1]]] = row
    rows = np.flatnonzero(sound != NO_ROW)
    rows = rows[np.argsort(sound[rows], kind="stable")]
    seen = recast(reports[rows], SEEN)
    seen["sound"], seen["lead_s"] = sound[rows], seen["array_time_s"] - times_s[rows]
    seen["lead_sigma_s"], seen["weight"] = clock_sigma_s(runs[run[rows]], seen["array_time_s"]), LEAST_WEIGHT
    seen["sound_variance"] = _first_variances(sounds[seen["sound"]], stations[rows])
    return seen


def _first_variances(sounds: Table, stations: Table) -> Floats:
    """Return (n, 3): what the errors of sounds that the locator alone has placed do to their sightings."""
    ranges_m = np.linalg.norm(sounds["position_m"] - stations["position_m"], axis=1) + 1.0
    per_unit = np.column_stack([sounds["air_mps"][:, 0], ranges_m, ranges_m])
    return np.asarray(np.square(sounds["sigma_m"][:, None] / per_unit))


def _spreads_m2(located: Table) -> Floats:
    return np.asarray(np.trace(located["covariance_m2"], axis1=1, axis2=2) / 2)


def _points(sounds: Table) -> Floats:
    return np.column_stack([sounds["position_m"][:, :2] / SPOT_M, sounds["time_s"] / _SAME_VISIT_S])
