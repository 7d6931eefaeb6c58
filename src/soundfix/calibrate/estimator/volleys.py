"""Finds a sound's candidates, and the further shots that make it a volley.

An array times the gaps between shots on its own clock, so they agree to milliseconds however vague the
clocks are. A volley is therefore one sound with several times, and a candidate holds one report of each.
"""

from itertools import pairwise

import numpy as np

from soundfix.calibrate.estimator.belief import CANDIDATE, FIRST_CHANCE, MOST_SHOTS, Belief, Sound
from soundfix.calibrate.estimator.detections import Window
from soundfix.calibrate.estimator.laws import bearing_ratio, normal, wrapped
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW

EARLIEST_S, LATEST_S = 2.5, 6.5
"""A candidate is dated within these times before and after its shot, which leaves room for a wrong clock."""

_SAME_CANDIDATE_S = 0.03
_REDATED_S = 0.2
_OVERDUE_S = 0.5  # A report of a later shot is missing only if it would have come so long ago.
_MOST_CANDIDATES = 12  # of one array
_MOST_TRIED_GAPS = 400
_SAME_GAP_SIGMAS = 3.0
_UNREAD_SIGMA_S = 0.2  # of a lead, until a fit reads it from the receipts
_PROVEN_LOG_ODDS, _PROVEN_LEAD = 12.0, 3.0  # Retriggers that are so likely, and so far ahead, are remembered.
_SAME_DELAY, _SAME_DELAY_ODDS = 0.35, 50.0  # A delay within that logarithm of one of those gains these odds.
_MOST_REMEMBERED = 20


def renew_candidates(sound: Sound, window: Window, gains_s: Floats, belief: Belief) -> None:
    """List the candidates afresh. One that was in the fit stays there."""
    rows, gains_s = window.rows[gains_s > 0], gains_s[gains_s > 0]
    starts = np.append(np.flatnonzero(np.diff(rows["array"], prepend=-1)), len(rows))
    found = [
        candidate
        for start, stop in pairwise(starts)
        for candidate in _candidates_of(rows[start:stop], gains_s[start:stop], sound, window.now_s, belief)
    ]
    candidates = np.array(found, CANDIDATE)
    for old in sound.candidates[sound.candidates["chance"] > 0]:
        gaps_s = np.abs(candidates["array_time_s"] - old["array_time_s"])
        if len(same := np.flatnonzero((candidates["array"] == old["array"]) & (gaps_s < _SAME_CANDIDATE_S))):
            best = same[candidates["log_gain"][same].argmax()]
            candidates["chance"][best], candidates["weight"][best] = FIRST_CHANCE, old["weight"]
            if old["lead_sigma_s"] > 0:
                candidates[["lead_s", "lead_sigma_s"]][best] = old[["lead_s", "lead_sigma_s"]]
    sound.candidates, sound.listening = candidates, window.listening


def are_alike(old: Table, new: Table) -> bool:
    """Return whether two lists of candidates have the same reports, by the same clocks."""
    if len(old) != len(new):
        return False
    old, new = (each[np.lexsort((each["array_time_s"], each["id"]))] for each in (old, new))
    is_redated = (np.abs(old["lead_s"] - new["lead_s"]) > _REDATED_S) & (old["chance"] == 0)
    return np.array_equal(old["shot_ids"], new["shot_ids"]) and not is_redated.any()


def add_shots(sound: Sound, window: Window, gains_s: Floats, belief: Belief) -> bool:
    """Add each further shot from the same spot that the hearers bear out. Return whether there was one."""
    count = len(sound.gaps_s)
    while len(sound.gaps_s) < MOST_SHOTS and (gap_s := _likeliest_gap_s(sound, window, gains_s, belief)):
        gaps_s = np.sort(np.append(sound.gaps_s, gap_s))
        sound.shift(float(gaps_s[0]))
        sound.gaps_s = gaps_s - gaps_s[0]
    return len(sound.gaps_s) > count


def _candidates_of(
    rows: Table, gains_s: Floats, sound: Sound, now_s: float, belief: Belief
) -> list[tuple[object, ...]]:
    """Return one array's candidates. Each begins with its earliest report, and takes the best of the rest."""
    gaps_s, heard_share = sound.gaps_s, belief.options.volleys.heard_again_share
    since_s = rows["time_s"][:, None] - gaps_s - sound.time_s
    row, shot = np.nonzero((since_s > -EARLIEST_S) & (since_s < LATEST_S))
    firsts_s, trials = rows["array_time_s"][row] - gaps_s[shot], np.arange(len(row))
    errors_s = rows["array_time_s"] - (firsts_s[:, None] + gaps_s)[:, :, None]
    turns_rad = rows["azimuth_rad"] - rows["azimuth_rad"][row, None]
    ratios = gains_s * _gap_density(errors_s, belief) * _direction_ratio(turns_rad, belief)[:, None]
    picks, ratios = ratios.argmax(axis=2), ratios.max(axis=2)
    picks[trials, shot], ratios[trials, shot] = row, gains_s[row]
    is_heard = ratios > 1
    is_heard[trials, shot] = True
    received_s = rows["received_s"][row] - gaps_s[shot]
    is_missing = ~is_heard & (received_s[:, None] + gaps_s < now_s - _OVERDUE_S)
    counts = is_heard.sum(axis=1)
    log_gains = np.log(np.where(is_heard, ratios, 1.0)).sum(axis=1) + (counts - 1) * np.log(heard_share)
    log_gains += is_missing.sum(axis=1) * np.log(1 - heard_share)
    kept, found = np.flatnonzero(is_heard.argmax(axis=1) == shot), list[tuple[object, ...]]()
    for trial in kept[np.argsort(-log_gains[kept], kind="stable")[:_MOST_CANDIDATES]]:
        first, own, ids = rows[row[trial]], rows[picks[trial, is_heard[trial]]], np.full(MOST_SHOTS, NO_ROW)
        ids[np.flatnonzero(is_heard[trial])] = own["id"]
        dates = firsts_s[trial], received_s[trial], first["array_time_s"] - first["time_s"], _UNREAD_SIGMA_S
        angles = _median_rad(own["azimuth_rad"]), _median_rad(own["elevation_rad"]), own["reliability"].max()
        found.append(
            (
                first["array"],
                first["boot"],
                first["id"],
                *dates,
                *angles,
                ids,
                len(own),
                log_gains[trial],
                0,
                0,
                0,
            )
        )
    return found


def _median_rad(angles_rad: Floats) -> float:
    angles_rad = angles_rad[~np.isnan(angles_rad)]
    if len(angles_rad) < 2:
        return float(angles_rad[0]) if len(angles_rad) else np.nan
    middle_rad = angles_rad[np.abs(wrapped(angles_rad[:, None] - angles_rad)).sum(axis=1).argmin()]
    return float(middle_rad + np.median(wrapped(angles_rad - middle_rad)))


def _gap_density(errors_s: Floats, belief: Belief) -> Floats:
    options = belief.options.volleys
    loose = options.loose_share * normal(errors_s, options.loose_gap_sigma_s**2)
    return np.asarray((1 - options.loose_share) * normal(errors_s, options.gap_sigma_s**2) + loose)


def _direction_ratio(turns_rad: Floats, belief: Belief) -> Floats:
    return np.asarray(
        np.nan_to_num(bearing_ratio(turns_rad, 2.5 * belief.learned.azimuth_sigma_rad**2), nan=1.0)
    )


def _likeliest_gap_s(sound: Sound, window: Window, gains_s: Floats, belief: Belief) -> float | None:
    """Return the time after the first shot of another that beats both chance and retriggers, if any does."""
    options, rows = belief.options.volleys, window.rows
    hearers = sound.candidates[sound.candidates["chance"] > 0]
    hearer, row = np.nonzero((hearers["array"][:, None] == rows["array"]) & (gains_s > 0))
    gaps_s = rows["array_time_s"][row] - hearers["array_time_s"][hearer]
    is_new = np.abs(gaps_s[:, None] - sound.gaps_s).min(axis=1) > options.least_gap_s
    hearer, row, gaps_s = hearer[is_new], row[is_new], gaps_s[is_new]
    is_tried = (gaps_s < sound.gaps_s[-1] + options.longest_gap_s) & (gaps_s > -options.longest_gap_s)
    if not len(tried_s := np.sort(gaps_s[is_tried])[:_MOST_TRIED_GAPS]):
        return None
    errors_s, by_hearer = gaps_s - tried_s[:, None], hearer[:, None] == np.arange(len(hearers))
    turns_rad = rows["azimuth_rad"][row] - hearers["azimuth_rad"][hearer]
    ratios = options.heard_again_share * gains_s[row] * _direction_ratio(turns_rad, belief)
    is_overdue = hearers["received_s"] + tried_s[:, None] < window.now_s - _OVERDUE_S
    absent = np.where(is_overdue, 1 - options.heard_again_share, 1.0)
    log_odds = np.log(absent + (ratios * _gap_density(errors_s, belief)) @ by_hearer).sum(axis=1)
    if log_odds.max() < options.least_log_odds:
        return None

    # The rival is that detectors fire again, each about so long after its last report.
    is_same, follows_s = np.abs(errors_s) < _SAME_GAP_SIGMAS * options.gap_sigma_s, rows["follows_s"][row]
    delays_s = np.array([np.median(follows_s[same]) for same in is_same])
    can_retrigger = np.isfinite(delays_s)
    delays_s = np.where(can_retrigger, delays_s, 1.0)[:, None]
    spreads_s2 = (options.retrigger_scatter * delays_s) ** 2 + 2 * options.gap_sigma_s**2
    densities = normal(follows_s - delays_s, spreads_s2) * (np.abs(errors_s) < delays_s / 2)
    rivals = np.where(can_retrigger, np.log(absent + (ratios * densities) @ by_hearer).sum(axis=1), -np.inf)
    likeliest_s = float(delays_s[rivals.argmax(), 0])
    is_near = np.abs(tried_s - tried_s[:, None]) < np.where(can_retrigger[:, None], delays_s / 3, 1.0)
    rivals = np.where(is_near, rivals, -np.inf).max(axis=1)
    known = belief.learned.retriggers_s
    if (rivals - log_odds.clip(0)).max() > _PROVEN_LEAD and rivals.max() > _PROVEN_LOG_ODDS:
        known[sound.number] = likeliest_s
        for number in list(known)[:-_MOST_REMEMBERED]:
            del known[number]
    is_known = can_retrigger[:, None] & (np.abs(np.log([*known.values()] / delays_s)) < _SAME_DELAY)
    rivals += np.log1p(_SAME_DELAY_ODDS * is_known.sum(axis=1)) + options.retrigger_log_odds
    log_odds -= (rivals + options.fast_log_odds * (delays_s[:, 0] < options.fastest_gun_s)).clip(0)
    if log_odds.max() < options.least_log_odds:
        return None
    return float(np.median(gaps_s[is_same[log_odds.argmax()]]))
