"""Compares the reports that some shots' events have left over with those shots.

Most are theirs after all: direct ones that a line had no need of, echoes, and retriggers. But a further shot
from the same spot reaches every array after one and the same gap, from the same side, and about as loud.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np
from scipy.special import logsumexp, pdtrc

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.location import Location
from soundfix.model.report import GUNSHOT_KIND
from soundfix.site.bursts.dissent import FAINTER_DB, TAIL_S, arrivals, heard_apart, point_same_way
from soundfix.site.bursts.leftovers import PASSING_S
from soundfix.site.bursts.origins import sole_place_m
from soundfix.site.bursts.rounds import rounds_without_lines
from soundfix.site.bursts.search import LEAST_ARRAYS, WINDOW_S, pairs_by_array
from soundfix.site.bursts.second_gun import fits_second_gun
from soundfix.site.epochs.epoch import Epoch

Shots = list[tuple[Location, Table]]
"""Lines, each with its `REPORT` rows."""

_GAP_SLACK_S = 0.02  # Arrays time a gap this alike, though the gun has moved a step or two.
_ROUGH_GAP_S = 0.15  # Retriggers have gaps that are only this alike.
_CHANCE = 0.01  # Rain or echoes may give so many arrays one gap with this chance.
_APART_M = 250.0  # Scattered echoes fit some place that is nearer to their shot than this.
_RADIO_SLACK_S = 0.3  # One report may be this much quicker or slower on its way than most of its neighbours'.
_LEAST_TIMING = 2  # So many arrays that heard both shots rule out an error of the clocks.
_MOST_TIMED = 4  # shots, beside which a second gun is sought by its gaps
_LEAST_GAP_S = 0.06  # No gun fires faster.
_IN_STEP_SHARE = 0.8  # Retriggers and echoes are too rough for this share of the arrays to have one gap.
# The sigmas of a gap between shots, for sharp and for blunt detectors. That of a retrigger is a share of it.
_SHOT_SIGMAS_S, _TAIL_SPREAD, _LEAST_TAIL_SIGMA_S = (0.005, 0.012), 0.16, 0.025
_TAIL_SIGMAS, _NUM_GAPS = 2.5, 25  # Tails within so many sigmas are weighed, against so many true gaps.
_FITTING_SHARE = 0.85  # of the reports with about one gap; the rest are echoes
_SURE_NATS = 3.0  # With lower log odds against retriggers, a line says that it may repeat its shot.


class Proof(IntEnum):
    NONE = 0
    DOUBTFUL = 1
    """It rests on the map. Arrays on a slower link, or a wall's echoes, would look the same."""
    SURE = 2


class _Timing(NamedTuple):
    """Some reports beside one line."""

    late_s: Floats
    slack_s: Floats
    is_alike: Mask
    """It may be from the line's spot."""
    is_listed: Mask
    """Its array has a report of the line's shot, so its own clock times the gap. Others rely on the map."""
    fall_db: Floats


def well_timed(shots: Shots, free: Table, epoch: Epoch) -> Table:
    """Return some `REPORT` rows, without those whose receipts show that their clocks are out.

    By a clock that has stepped, a shot's own report would pass for another shot's.
    """
    free_s, is_off = free["received_s"] - epoch.clock_index.read(free)[1], np.zeros(len(free), np.bool_)
    for _, own in shots:
        own_s = own["received_s"] - epoch.clock_index.read(own)[1]
        if len(own_s := own_s[np.isfinite(own_s)]):
            low_s, high_s = np.quantile(own_s, [0.25, 0.75])
            is_off |= np.abs(free_s - (low_s + high_s) / 2) > _RADIO_SLACK_S + 1.5 * (high_s - low_s)
    return free[~is_off]


def overlaps(shots: Shots, free: Table, epoch: Epoch) -> tuple[Mask, Mask]:
    """Return which `REPORT` rows may be a shot's own or its echoes, and which may be its cracks too."""
    is_own, is_passing = np.zeros((2, len(free)), np.bool_)
    for line, own in shots:
        late_s, slack_s, _ = arrivals(line, free, epoch)
        is_near = np.abs(free["received_s"] - np.median(own["received_s"])) < WINDOW_S / 2
        is_own |= np.where(np.isnan(late_s), is_near, (late_s > -slack_s) & (late_s < TAIL_S))
        is_passing |= (np.abs(late_s) < slack_s + PASSING_S) | (not heard_apart(own, free))
    return is_own, is_own | is_passing


def further_rounds(shots: Shots, free: Table) -> Proof:
    """Return how surely some `REPORT` rows hold rounds of automatic fire that no line is of.

    They need not be well timed: a burst's reports queue on the radio, and no clock's error gives a cadence.
    """
    count = rounds_without_lines(list({line.event: own for line, own in shots}.values()), free)
    # One round more may have a line after all, if that line has few of the near arrays.
    return Proof(min(count, Proof.SURE))


def further_shot(shots: Shots, free: Table, epoch: Epoch) -> Proof:
    """Return how surely some `REPORT` rows hold a shot that none of the lines is of."""
    timings, is_spare = [], np.ones(len(free), np.bool_)
    for line, own in shots:
        # An array that a line lacks may have one report of its shot.
        late_s, slack_s, _ = arrivals(line, free, epoch)
        rows = np.flatnonzero(is_spare & (np.abs(late_s) < slack_s) & ~np.isin(free["array"], own["array"]))
        rows = rows[np.argsort(np.abs(late_s[rows]))]
        is_spare[rows := rows[np.unique(free["array"][rows], return_index=True)[1]]] = False
        timings.append(_timing(line, np.concatenate([own, free[rows]]), free, epoch))
    heard = np.concatenate([free, *(own for _, own in shots)])
    rows, others = pairs_by_array(free["array"], heard["array"])
    gaps_s = free["array_time_s"][rows] - heard["array_time_s"][others]
    tails_s = np.full(len(free), np.inf)
    np.minimum.at(tails_s, rows[follows := (gaps_s > 0) & (gaps_s < TAIL_S)], gaps_s[follows])
    is_tail = np.isfinite(tails_s)
    # The map is too vague to vouch for a report that has another label, follows another, or is of thunder.
    listed = set(heard["array"][len(free) :].tolist())
    is_calm = len(set(free["array"].tolist()) - listed) <= len(listed)
    is_vouched = (free["kind"] == GUNSHOT_KIND) & ~is_tail & is_calm
    proof = max(
        _common_gap(each, free["array"], is_spare & (each.is_listed | is_vouched), tails_s)
        for each in timings
    )
    if proof:
        return proof
    # In a longer volley, the gaps after some shot would fit some place by chance.
    for (line, _), timing in zip(shots, timings, strict=True) if len(shots) <= _MOST_TIMED else ():
        rows = is_spare & timing.is_listed & (free["kind"] == GUNSHOT_KIND)
        if fits_second_gun(line, free[rows], timing.late_s[rows], epoch):
            return Proof.DOUBTFUL
    return Proof(_is_another_gun(shots, free, epoch))


def _is_another_gun(shots: Shots, free: Table, epoch: Epoch) -> bool:
    """Return whether some `REPORT` rows fit one place, well away from the shots. A wall's echoes may too."""
    place_m = sole_place_m(free[free["kind"] == GUNSHOT_KIND], epoch)
    places_m = [complex(line.x, line.y) for line, _ in shots if line.x is not None and line.y is not None]
    return place_m is not None and all(abs(place_m - each) > _APART_M for each in places_m)


def _common_gap(timing: _Timing, arrays: Ints, is_spare: Mask, tails_s: Floats) -> Proof:
    """A report in another's tail counts only if its fellows are too loud or too even for retriggers.

    `tails_s` is each report's gap after its array's last one, and is infinite beyond that one's tail.
    """
    late_s, is_fit = timing.late_s, is_spare & timing.is_alike & (np.abs(timing.late_s) > _LEAST_GAP_S)
    is_tail, proof = np.isfinite(tails_s), Proof.NONE
    least_in_step = _IN_STEP_SHARE * len(set(arrays[is_fit & is_tail].tolist()))
    for gap_s in late_s[is_fit].tolist():
        agrees = is_fit & (np.abs(late_s - gap_s) < timing.slack_s)
        count, by_chance = (
            len(set(arrays[agrees].tolist())),
            timing.slack_s[is_fit & ~agrees].sum() / WINDOW_S,
        )
        if count < LEAST_ARRAYS or pdtrc(count - 2, by_chance) * is_fit.sum() >= _CHANCE:
            continue
        is_sure = np.count_nonzero(agrees & timing.is_listed) >= _LEAST_TIMING
        if len(set(arrays[agrees & ~is_tail].tolist())) < LEAST_ARRAYS:
            # Among many retriggers a few are loud by chance, so all of about this gap are asked.
            is_like = is_fit & (np.abs(late_s - gap_s) < _ROUGH_GAP_S) & ~np.isnan(timing.fall_db)
            falls_db = timing.fall_db[is_like]
            is_loud = 2 * np.count_nonzero(falls_db < FAINTER_DB) > len(falls_db)
            is_even = np.count_nonzero(agrees & is_tail) >= max(least_in_step, LEAST_ARRAYS)
            nats = _odds_on_shot(tails_s[is_spare], float(np.median(tails_s[agrees & is_tail])))
            if not ((is_loud or is_even) if nats > 0 else is_loud and falls_db.mean() < FAINTER_DB):
                continue
            is_sure &= nats > _SURE_NATS
        if is_sure:
            return Proof.SURE
        proof = Proof.DOUBTFUL
    return proof


def _odds_on_shot(tails_s: Floats, gap_s: float) -> float:
    """Return the log odds that the tails of about some length are a shot's, and not retriggers.

    Those after every shot of the volley are weighed together, since retriggers follow each of them.
    """
    tail_sigma_s = max(_TAIL_SPREAD * gap_s, _LEAST_TAIL_SIGMA_S)
    gaps_s = gap_s + tail_sigma_s * np.linspace(-1, 1, _NUM_GAPS)
    off_s = tails_s[np.abs(tails_s - gap_s) < _TAIL_SIGMAS * tail_sigma_s] - gaps_s[:, None]
    sigmas_s = np.array([*_SHOT_SIGMAS_S, tail_sigma_s])[:, None, None]
    densities = _FITTING_SHARE * np.exp(-((off_s / sigmas_s) ** 2) / 2) / (sigmas_s * np.sqrt(2 * np.pi))
    densities += (1 - _FITTING_SHARE) / (2 * _TAIL_SIGMAS * tail_sigma_s)
    nats = logsumexp(np.log(densities).sum(axis=2), axis=1)
    return float(nats[:-1].max() - nats[-1])


def _timing(line: Location, own: Table, free: Table, epoch: Epoch) -> _Timing:
    late_s, slack_s, is_astray = arrivals(line, free, epoch)
    is_alike, fall_db = ~is_astray & ~np.isnan(late_s), np.full(len(free), np.nan)
    rows, others = pairs_by_array(free["array"], own["array"])
    again, first = free[rows], own[others]
    late_s[rows], slack_s[rows] = again["array_time_s"] - first["array_time_s"], _GAP_SLACK_S
    is_alike[rows] = point_same_way(again, first)
    fall_db[rows] = first["level_db"] - again["level_db"]
    return _Timing(late_s, slack_s, is_alike, np.isin(free["array"], own["array"]), fall_db)
