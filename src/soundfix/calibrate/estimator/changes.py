"""The one move for an array's own faults: from some sound on, it has another heading, lag or place.

Every start and every place is weighed against no change, with the sounds held where the other arrays put
them. The same move places an array that has no tie, and corrects a first heading that an echo gave.
"""

import math
from itertools import compress
from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import cdist
from scipy.special import logsumexp

from soundfix.calibrate.estimator import grid
from soundfix.calibrate.estimator.belief import (
    AZIMUTH,
    FIRST_CHANCE,
    FIRST_SIGMAS,
    GATE_SIGMAS,
    HEADING,
    LAG,
    ORIGIN,
    PLACED,
    SPEED,
    TILT_X,
    TIME,
    Belief,
    Sound,
    new_label,
    stand_at,
    stand_free,
)
from soundfix.calibrate.estimator.laws import (
    USUAL_SPEED_MPS,
    VAGUE_FADE,
    bearing_ratio,
    detection,
    heavy_tailed,
    normal,
    wrapped,
)
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import joined

_CANDIDATES_EACH = 2
_MOST_LOG_GAIN = 40.0
_DRIFT_SIGMA = 2e-7  # of a lead's error
_INDIRECT_SHARE, _INDIRECT_S = 0.05, 0.4
_FARTHEST_HALF_RANGES = 1.4
_BLUNDER_LOG_ODDS = -3.0  # that a placement has been wrong from its start


class _Places(NamedTuple):
    """An array's likelihood at some places. An *anchor* is the report that gives it its lag and heading."""

    places_m: Floats
    log_ratios: Floats
    """(places, anchors, sounds)."""
    lags_s: Floats
    headings_rad: Floats
    """These two are (places, anchors)."""


class _Move(NamedTuple):
    log_odds: float
    start: int
    places: _Places
    row: int
    tie: int | None
    """The tie of the new place, which may be NO_ROW. None if the array stays where it is."""


class Trial:
    """One array against the newest sounds that it may have heard. It is of use only if `is_possible`."""

    def __init__(self, belief: Belief, array: int) -> None:
        self._belief, self._array, self._options = belief, array, belief.options.faults
        placements = belief.placements
        own = np.flatnonzero((placements["array"] == array) & (placements["from_s"] < placements["until_s"]))
        self._last = int(own[belief.placements["from_s"][own].argmax()]) if len(own) else NO_ROW
        self._is_placed = bool(len(own)) and belief.placements["until_s"][self._last] == np.inf
        end = "from_s" if self._is_placed else "until_s"
        self._since_s = float(belief.placements[end][self._last]) if len(own) else -math.inf
        sounds = from_distinct_spots([each for each in belief.sounds if each.time_s >= self._since_s], belief)
        rows = [np.flatnonzero(sound.candidates["array"] == array) for sound in sounds]
        heard = [number for number, each in enumerate(rows) if len(each)][-self._options.most_sounds :]
        self.is_possible = len(heard) >= (2 if self._is_placed else self._options.fewest_sounds - 1)
        if not self.is_possible:
            return
        self._sounds = sounds[heard[0] :]
        self._rows = [
            each[
                np.argsort(-sound.candidates["log_gain"][each] - sound.candidates["chance"][each])[
                    :_CANDIDATES_EACH
                ]
            ]
            for sound, each in zip(self._sounds, rows[heard[0] :], strict=True)
        ]
        self._reports = joined(
            *(sound.candidates[each] for sound, each in zip(self._sounds, self._rows, strict=True))
        )
        self._sound = np.repeat(np.arange(len(self._sounds)), [len(each) for each in self._rows])
        self._states = np.array([sound.state for sound in self._sounds])
        self._blurs_m2 = np.array([np.trace(sound.covariance_m2) / 4 for sound in self._sounds])[self._sound]
        times_s, boots = self._states[self._sound, ORIGIN], self._reports["boot"]
        self._variances_s2 = (self._blurs_m2 + self._blurs_m2[:, None]) / USUAL_SPEED_MPS**2
        self._variances_s2 += (
            self._options.time_sigma_s**2 + (_DRIFT_SIGMA * (times_s - times_s[:, None])) ** 2
        )
        leads_s2 = self._reports["lead_sigma_s"] ** 2
        self._variances_s2 += (boots != boots[:, None]) * self._options.other_run_sigma_s**2
        self._variances_s2 += (leads_s2 + leads_s2[:, None]) * ((boots != boots[:, None]) + 1) / 2

    def make_move(self, may_move: bool, chance: float, reboots_s: Floats, effort: Effort) -> bool:
        """Make the likeliest change, unless that is none. `chance` is that of a change between two sounds."""
        starts, times_s = np.unique(self._sound), self._states[:, ORIGIN]
        moves, before = list[_Move](), dict.fromkeys(starts[:1].tolist(), 0.0)
        if self._is_placed:
            placement = self._belief.placements[self._last]
            here = self._at(
                placement["state"][None, :3], float(placement["own_variance"][0]), is_present=True
            )
            before[0] = _BLUNDER_LOG_ODDS
            for previous, start in zip(starts[:-1].tolist(), starts[1:].tolist(), strict=True):
                has_rebooted = ((reboots_s > times_s[previous]) & (reboots_s < times_s[start])).any()
                odds = min(chance + self._options.rebooted_chance * has_rebooted, 1.0)
                before[start] = self._best(here, 0, start)[0][0] + math.log(odds)
            moves = [
                _Move((start > 0) * before[start] + self._best(here, start)[0][0], start, here, 0, None)
                for start in before
            ]
        if may_move:
            moves += self._moves_elsewhere(before, effort)
        return bool(moves) and self._apply(max(moves, key=lambda move: move.log_odds), reboots_s)

    def _moves_elsewhere(self, before: dict[int, float], effort: Effort) -> list[_Move]:
        """Return the best new place from each start, among the cells of a grid and the ties' spots."""
        belief, options, newest = self._belief, self._options, self._sounds[self._sound[-1]]
        cell_m, reach_m = belief.options.search.cell_m, _FARTHEST_HALF_RANGES * newest.half_range_m
        cells_m = grid.lattice_m(newest.state[None, :2], cell_m, reach_m)
        ties = belief.ties[np.linalg.norm(belief.ties["prior_m"][:, :2] - newest.state[:2], axis=1) < reach_m]
        places_m = np.vstack([cells_m, ties["prior_m"][:, :2]])
        there = self._at(
            np.column_stack([places_m, belief.ground_m(places_m)]), grid.CELL_SIGMA_M**2, is_present=False
        )
        effort.spend(Task.SEARCH_PAIR, len(places_m) * len(self._reports) ** 2)
        area_m2 = options.site_area_m2 / (5 if self._is_placed else 1)
        spot_chance = options.known_spot_share / max(len(ties), 1) * (self._last != NO_ROW)
        log_priors = np.log(np.repeat([cell_m**2 / area_m2, spot_chance + 1e-300], [len(cells_m), len(ties)]))
        moves = []
        for start, log_before in before.items():
            log_odds = self._best(there, start)[0] + log_priors
            row, total = int(log_odds.argmax()), float(logsumexp(log_odds))
            is_near = np.linalg.norm(places_m - places_m[row], axis=1) < options.same_place_m
            if logsumexp(log_odds[is_near]) - total > math.log(options.sure_share) and total > 0:
                tie = NO_ROW if row < len(cells_m) else int(ties["tie"][row - len(cells_m)])
                moves.append(_Move(log_before + total, start, there, row, tie))
        return [
            move for move in moves if len(set(self._sound[self._fitting(move)[2]])) >= options.fewest_sounds
        ]

    def _at(self, places_m: Floats, blur_m2: float, is_present: bool) -> _Places:
        reports, sound, states, options = self._reports, self._sound, self._states, self._options
        paths_m = states[:, :3] - places_m[:, None]
        ranges_m = np.linalg.norm(paths_m, axis=2) + 1
        flights_s = ranges_m[:, sound] / states[sound, SPEED]
        lags_s = reports["array_time_s"] - reports["lead_s"] - states[sound, ORIGIN] - flights_s
        headings_rad = np.arctan2(paths_m[:, sound, 1], paths_m[:, sound, 0]) - reports["azimuth_rad"]
        spreads = options.bearing_sigma_rad**2 + (self._blurs_m2 + blur_m2) / ranges_m[:, None, sound] ** 2
        pointing = bearing_ratio(headings_rad[:, None] - headings_rad[:, :, None], spreads)
        timing = normal(
            lags_s[:, None] - lags_s[:, :, None], self._variances_s2 + 2 * blur_m2 / USUAL_SPEED_MPS**2
        )
        ratios = timing * np.nan_to_num(pointing, nan=1.0) * (sound != sound[:, None])
        others_s, anchors = self._belief.placements["state"][:, LAG], np.arange(len(sound))
        spreads_s2 = others_s.var() + options.lag_sigma_s**2 + reports["lead_sigma_s"] ** 2
        anchoring = heavy_tailed(lags_s - others_s.mean(), spreads_s2)
        if self._last != NO_ROW:
            # An array keeps its link when it is rehung, so its lag is likely to be as it was.
            last = self._belief.placements[self._last]
            spreads_s2 = (
                np.diag(self._variances_s2) + last["own_variance"][LAG] + blur_m2 / USUAL_SPEED_MPS**2
            )
            alike = normal(lags_s - last["state"][LAG], spreads_s2 + options.same_lag_s**2 * (not is_present))
            anchoring = options.same_lag_share * alike + (1 - options.same_lag_share) * anchoring
        ratios[:, anchors, anchors] = anchoring
        indirect = _INDIRECT_SHARE * np.exp(-np.abs(lags_s - others_s.mean()) / _INDIRECT_S)
        ratios = self._belief.options.reports.direct_share * ratios + indirect[:, None]
        ratios *= np.exp(reports["log_gain"].clip(max=_MOST_LOG_GAIN))
        heard = detection(ranges_m, np.array([each.half_range_m for each in self._sounds]), VAGUE_FADE)[
            :, None
        ]
        was_listening = np.array([self._array in each.listening for each in self._sounds])
        by_sound = ratios @ (sound[:, None] == np.arange(len(states)))
        return _Places(places_m, np.log(1 - heard * was_listening + heard * by_sound), lags_s, headings_rad)

    def _best(self, places: _Places, start: int, stop: int | None = None) -> tuple[Floats, Floats]:
        """Return each place's log likelihood over some of the sounds, and its best anchor among them."""
        is_within = (self._sound >= start) & (self._sound < (stop or len(self._sounds)))
        totals = np.where(is_within, places.log_ratios[:, :, start:stop].sum(axis=2), -np.inf)
        return totals.max(axis=1), totals.argmax(axis=1)

    def _fitting(self, move: _Move) -> tuple[int, Mask, Mask]:
        """Return a move's anchor, the reports whose times agree with it, and those whose bearings do too."""
        anchor = int(self._best(move.places, move.start)[1][move.row])
        lags_s, headings_rad = move.places.lags_s[move.row], move.places.headings_rad[move.row]
        is_timed = np.abs(lags_s - lags_s[anchor]) < GATE_SIGMAS * np.sqrt(self._variances_s2[anchor])
        is_timed &= self._sound >= move.start
        is_turned = (
            np.abs(wrapped(headings_rad - headings_rad[anchor]))
            > GATE_SIGMAS * self._options.bearing_sigma_rad
        )
        return anchor, is_timed, is_timed & ~is_turned

    def _apply(self, move: _Move, reboots_s: Floats) -> bool:
        belief, options, (anchor, is_timed, is_aimed) = self._belief, self._options, self._fitting(move)
        lag_s, heading_rad = move.places.lags_s[move.row, anchor], move.places.headings_rad[move.row, anchor]
        placement = belief.placements[[self._last]] if self._last != NO_ROW else self._first_placement()
        is_turned = abs(wrapped(heading_rad - placement["state"][0, HEADING])) > options.same_heading_rad
        is_relagged = abs(lag_s - placement["state"][0, LAG]) > options.same_lag_s
        if move.tie is None and not (is_turned or (move.start and is_relagged)):
            return False
        if move.tie is not None:
            placement["state"][:, :3] = move.places.places_m[move.row]
            if move.tie == NO_ROW:
                stand_free(placement, belief)
            else:
                stand_at(placement, belief.ties[move.tie])
        if is_turned or move.tie is not None:
            placement["state"][:, TILT_X : HEADING + 1] = 0.0, 0.0, np.nan_to_num(heading_rad)
            placement["compass_rad"] = np.nan
        if move.start and is_relagged:
            placement["link"], placement["state"][:, LAG] = (
                new_label(belief.placements, "link", self._array),
                lag_s,
            )
        if self._is_placed and not move.start:
            belief.placements[self._last] = placement[0]
        else:
            placement["from_s"], placement["until_s"] = self._start_s(move.start, reboots_s), np.inf
            has_rebooted = (np.abs(reboots_s - placement["from_s"][0]) < 2).any()
            if (is_turned and has_rebooted) or move.tie not in (None, NO_ROW):
                placement["hung_s"] = placement["from_s"]
            if self._is_placed:
                belief.placements["until_s"][self._last] = placement["from_s"][0]
            belief.add(placement)
        self._take(move.start, is_timed, is_aimed)
        return True

    def _first_placement(self) -> Table:
        placement = np.zeros(1, PLACED)
        placement["array"], placement["sighted_array_time_s"] = self._array, np.nan
        placement["link"] = new_label(self._belief.placements, "link", self._array)
        return placement

    def _start_s(self, start: int, reboots_s: Floats) -> float:
        """Return when a placement begins whose first sound this is: at any reboot just before it."""
        if not start:
            return self._since_s
        after_s, time_s = (
            self._states[self._sound[self._sound < start].max(), ORIGIN],
            self._states[start, ORIGIN],
        )
        between_s = reboots_s[(reboots_s > after_s) & (reboots_s < time_s)]
        return float(
            between_s[-1] - 1
            if len(between_s)
            else max(time_s - self._options.ahead_s, (after_s + time_s) / 2)
        )

    def _take(self, start: int, is_timed: Mask, is_aimed: Mask) -> None:
        """Put the reports that fit the move into the next fit, in the place of the array's others."""
        from_s = self._sounds[start].time_s if start else self._since_s
        for sound in self._belief.sounds:
            own = (sound.candidates["array"] == self._array) & (sound.time_s >= from_s)
            sound.candidates["chance"][own] = sound.candidates["weight"][own] = 0.0
        for number in np.unique(self._sound[is_timed]).tolist():
            report = int(np.flatnonzero(is_timed & (self._sound == number))[0])
            candidate = self._sounds[number].candidates[
                self._rows[number][report - self._sound.searchsorted(number)]
            ]
            candidate["chance"], candidate["weight"][TIME] = FIRST_CHANCE, FIRST_SIGMAS[TIME] ** -2
            candidate["weight"][AZIMUTH] = is_aimed[report] * FIRST_SIGMAS[AZIMUTH] ** -2


def from_distinct_spots(sounds: list[Sound], belief: Belief) -> list[Sound]:
    """Return each spot's newest sound. All a spot's sounds have one echo, so they prove no change."""
    places_m = np.reshape([sound.state[:2] for sound in sounds], (-1, 2))
    has_later = np.triu(cdist(places_m, places_m) < belief.options.patch.spot_m, 1).any(axis=1)
    return list(compress(sounds, ~has_later))
