"""Finds the arrays whose reports a fit does not explain, and tries a change on each.

Faults come in groups, as when a crew rehangs a district. So the prior chance of a change rises with the
share of the neighbours whose newest reports misfit, or that have lately changed.
"""

from collections.abc import Sequence

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator.belief import HEADING, Belief, Sound, stand_at
from soundfix.calibrate.estimator.bursts import Burst
from soundfix.calibrate.estimator.changes import Trial
from soundfix.calibrate.estimator.crews import hang_afresh, sighted_s, untested_reboots
from soundfix.calibrate.estimator.laws import bearing_ratio, wrapped
from soundfix.calibrate.estimator.silences import are_lone, set_absent_aside
from soundfix.calibrate.state.effort import Effort
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import equal_pairs

_RECENT_SOUNDS = 4
_MISFITS_TO_MOVE = 2
_FITS, _POINTS = 0.6, 0.3  # A report fits if it has these chances of being direct, and rightly aimed.
_FIRST_NEIGHBOURS = 3.0  # So many neighbours that fit are added to each share.
_LATELY_S = 86_400.0
_MIRROR_VARIANCE = 0.15**2


def mend(belief: Belief, fresh: Sequence[Sound], reboots: Table, effort: Effort) -> bool:
    """Try a change on each of the fresh sounds' hearers that misfits. Return whether any was made."""
    # The locator has told a crowd's sounds apart. The grid search may have mixed them.
    if not (
        fresh := [
            each
            for each, is_lone in zip(fresh, are_lone(fresh, belief), strict=True)
            if is_lone or each.is_sampled
        ]
    ):
        return False
    arrays = np.unique(np.concatenate([sound.candidates["array"] for sound in fresh])).astype(np.int64)
    misfits, newest = _misfits(belief, arrays)
    rows = belief.rows_at(arrays, np.inf)
    chances = belief.options.faults.change_chance + change_shares(belief, rows, newest, fresh[-1].time_s)
    has_changed = set_absent_aside(belief, reboots) | _return_to_ties(belief)
    rows = belief.rows_at(arrays, np.inf)
    for array, row, count, chance in zip(arrays.tolist(), rows, misfits, chances, strict=True):
        if (count or row == NO_ROW) and (trial := Trial(belief, array)).is_possible:
            reboots_s = reboots["on_s"][reboots["array"] == array]
            has_changed |= trial.make_move(
                row == NO_ROW or count >= _MISFITS_TO_MOVE, chance, reboots_s, effort
            )
    return has_changed


def _return_to_ties(belief: Belief) -> bool:
    free = np.flatnonzero(belief.placements["tie"] == NO_ROW)
    row, tie = equal_pairs(belief.placements["array"][free], belief.ties["array"])
    apart_m = np.linalg.norm(
        belief.placements["state"][free[row], :2] - belief.ties["prior_m"][tie, :2], axis=1
    )
    is_at = apart_m < belief.options.faults.at_tie_m
    placements = belief.placements[rows := free[row[is_at]]]
    stand_at(placements, belief.ties[tie[is_at]])
    belief.placements[rows] = placements
    return bool(len(rows))


def change_shares(belief: Belief, rows: Ints, misfits: Floats, now_s: float) -> Floats:
    """Return, for some placements, the share of their neighbours that have changed, beyond chance.

    `misfits` is 1 where a placement's newest report misfits, 0 where it fits, and NaN if it is untested.
    """
    placements = belief.placements[rows]
    changed = np.where(placements["from_s"] > now_s - _LATELY_S, 1.0, misfits)
    is_near = cdist(placements["state"][:, :2], placements["state"][:, :2]) < 2 * belief.learned.half_range_m
    is_near &= (rows != NO_ROW) & ~np.isnan(changed) & ~np.eye(len(rows), dtype=bool)
    shares = is_near @ np.nan_to_num(changed) / (is_near.sum(axis=1) + _FIRST_NEIGHBOURS)
    return np.asarray((shares - belief.options.faults.usual_misfit_share).clip(0))


def _turns_rad(belief: Belief, sound: Sound) -> tuple[Ints, Floats]:
    """Return the placements that gave a proposed sound a time and a direction, and its errors."""
    own = sound.direct[~np.isnan(sound.direct["azimuth_rad"])]
    rows = belief.rows_at(own["array"], sound.time_s)
    states = belief.placements["state"][rows]
    paths_m = sound.state[:2] - states[:, :2]
    turns_rad = wrapped(np.arctan2(paths_m[:, 1], paths_m[:, 0]) - states[:, HEADING] - own["azimuth_rad"])
    return rows, turns_rad


def doubts_compasses(belief: Belief, sound: Sound) -> bool:
    """Return whether most untested compasses point away from a sound that was proposed by its times."""
    rows, turns_rad = _turns_rad(belief, sound)
    turns_rad, limit_rad = (
        turns_rad[_have_untested_compasses(belief)[rows]],
        belief.options.faults.same_heading_rad,
    )
    # They may all be out alike by a little, as when the declination was left out.
    return any(
        _are_most(each, belief)
        for each in (np.abs(turns_rad) > 2 * limit_rad, turns_rad > limit_rad / 2, -turns_rad > limit_rad / 2)
    )


def doubts_headings(belief: Belief, burst: Burst) -> bool:
    """Return whether most of a burst's hearers that have taught headings point at none of its sounds."""
    onsets = burst.onsets[~np.isnan(burst.onsets["azimuth_rad"])]
    is_taught = (
        np.append(belief.placements["num_aimed"], 0)[belief.rows_at(onsets["array"], burst.time_s)] > 0
    )
    aimed = [
        each.candidates["array"][each.candidates["aimed"] > _POINTS]
        for each in burst.sounds_among(belief.sounds)
    ]
    return _are_most(~np.isin(onsets["array"][is_taught], np.concatenate([[], *aimed])), belief)


def forget_headings(belief: Belief, reboots: Table) -> None:
    """Have a search go by times alone, and allow for arrays that may have been hung on other trees."""
    has_rebooted = ~np.isnan(untested_reboots(belief, reboots)["on_s"])
    belief.placements["own_variance"][has_rebooted, :2] += belief.options.priors.rehung_sigma_m**2
    belief.placements["num_aimed"] = 0


def _are_most(is_wrong: Mask, belief: Belief) -> bool:
    return bool(is_wrong.sum() >= belief.options.association.fewest_hearers and is_wrong.mean() > 1 / 2)


def turn_hearers(belief: Belief, sound: Sound, reboots: Table) -> float:
    """Hang afresh the hearers that point away from a proposed sound. Return the prior log odds of that.

    If they have rebooted, a crew has been round, so the same goes for all that no sound has tested since.
    """
    options, (rows, turns_rad), own = belief.options.faults, _turns_rad(belief, sound), belief.placements
    is_wrong = np.abs(turns_rad) > 2 * options.same_heading_rad
    is_open = (
        (own["num_aimed"][rows] > 0)
        & (sighted_s(own[rows]) < sound.time_s)
        & (own["until_s"][rows] == np.inf)
    )
    if not (_are_most(is_wrong[is_open], belief) and are_lone([sound], belief).all()):
        return -np.inf
    rows = rows[is_wrong & is_open]
    from_s = untested_reboots(belief, reboots[reboots["on_s"] < sound.time_s])["on_s"] - 1
    has_rebooted = ~np.isnan(from_s)
    if is_round := 2 * has_rebooted[rows].sum() > len(rows):
        rows = np.union1d(rows, np.flatnonzero(has_rebooted))
    from_s[~has_rebooted] = np.fmax(sound.time_s - options.ahead_s, (sighted_s(own) + sound.time_s) / 2)[
        ~has_rebooted
    ]
    hang_afresh(belief, rows, from_s[rows], has_rebooted[rows])
    return options.rehung_log_odds if is_round else options.turned_log_odds


def drop_untested_compasses(belief: Belief) -> None:
    belief.placements["compass_rad"][_have_untested_compasses(belief)] = np.nan


def _have_untested_compasses(belief: Belief) -> Mask:
    return np.asarray(~np.isnan(belief.placements["compass_rad"]) & (belief.placements["num_aimed"] == 0))


def looks_mirrored(belief: Belief) -> bool:
    """Return whether directions turn against the bearings of their sounds, which times cannot show."""
    rows, headings_rad = [np.zeros(0, np.int64)], [np.zeros((2, 0))]
    for sound in belief.sounds:
        own = sound.direct[~np.isnan(sound.direct["azimuth_rad"])]
        rows.append(belief.rows_at(own["array"], sound.time_s))
        paths_m = sound.state[:2] - belief.placements["state"][rows[-1], :2]
        headings_rad.append(np.arctan2(paths_m[:, 1], paths_m[:, 0]) + np.outer([-1, 1], own["azimuth_rad"]))
    placement, heading_rad = np.concatenate(rows), np.hstack(headings_rad)
    one, other = equal_pairs(placement, placement)
    is_pair = (one < other) & (placement[one] != NO_ROW)
    one, other = one[is_pair], other[is_pair]
    # An array's k reports give k (k - 1) / 2 pairs, but only k - 1 independent checks.
    weights = 2 / np.bincount(placement + 1)[placement[one] + 1]
    plain, mirrored = (
        np.log(bearing_ratio(heading_rad[:, one] - heading_rad[:, other], _MIRROR_VARIANCE)) @ weights
    )
    return bool(mirrored - plain > belief.options.faults.mirror_log_odds)


def _misfits(belief: Belief, arrays: Ints) -> tuple[Ints, Floats]:
    """Return how many of each array's last few sounds it misfits, and `change_shares`'s `misfits`."""
    counts, num_seen, newest = np.zeros(len(arrays), np.int64), np.zeros(len(arrays)), np.zeros(len(arrays))
    for sound in reversed(belief.sounds):
        own = sound.candidates
        fitting = own["array"][
            (own["chance"] > _FITS) & ((own["aimed"] > _POINTS) | np.isnan(own["azimuth_rad"]))
        ]
        is_seen = np.isin(arrays, own["array"]) & (num_seen < _RECENT_SOUNDS)
        misfits = is_seen & ~np.isin(arrays, fitting)
        # An array that gave only an echo has not been tested.
        is_tested = (num_seen == 0) & np.isin(arrays, own["array"][own["chance"] > _FITS])
        newest = np.where(num_seen == 0, np.where(is_tested, misfits, np.nan), newest)
        counts, num_seen = counts + misfits, num_seen + is_seen
    return counts, np.where(num_seen > 1, newest, np.nan)
