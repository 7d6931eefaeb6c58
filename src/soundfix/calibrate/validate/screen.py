"""Screens the plain sounds of a resting map for faults. It decides nothing, since those sounds are only some.

An array that misses nearly all of them is audited. Whatever else the checker might act on ends the rest.
"""

import math

import numpy as np

from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import spot_weights
from soundfix.calibrate.state.working_map import ClockState, WorkingMap, grown
from soundfix.calibrate.tracking.watch import MISFIT_ALARM, SCREENED_MISFIT
from soundfix.calibrate.validate.findings import Findings
from soundfix.calibrate.validate.trials import Window, apart_by_frame, hold_trials, trials_of
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled
from soundfix.model.tables import find_rows, recast, stable_order

_SOUNDS = 12  # of each array, which is half a minute at peak
# An array's usual share of misses is that of its last trials, and of so many more with the first share.
_MEMORY_TRIALS = 200.0
_PRIOR_TRIALS = 40.0
_FIRST_SHARE = 0.2
_USUAL_SHARES = (0.15, 0.6)
_CHANGED_SHARE = 0.8  # One that has changed still matches a few sounds, near and far, by chance.
_CHANGED_NATS = 9.0
# On quiet ground those odds take minutes. A run that has lasted so long is audited at each miss beyond these.
_SLOW_RUN_S, _SLOW_NATS = 25.0, 3.5
_WILD_SIGMAS = 3.0  # A report that is so far out in time or bearing counts as a miss.
# A conflict, a shortfall and a strain: the nats at which plain sounds have a place heard whole, and those at
# which it then ends the rest. The first rise each time that it does not, and fall again look by look.
_DOUBTED_NATS = np.array([7.5, 9.0, 6.5])
_CONFIRMED_NATS = np.array([5.0, 9.0, 6.0])
_RISE, _FALL = 1.25, 0.99
_PLACE_HALF_RANGES = 1.8  # The sounds within this of that place are judged, and heard from the next.
_EARSHOT_HALF_RANGES = 3.0
_PLACE_REPORTS = 24  # for each array, which covers the window
_SOUND_SPAN_S = 4.0

_RUN = np.dtype(
    [
        ("clock_id", "i8"),
        ("tried", "f8"),  # these two fade
        ("missed", "f8"),
        ("nats", "f8"),  # a cumulative sum of the evidence that its array has changed, and when that began
        ("since_s", "f8"),
    ],
    align=True,
)


class Screen:
    """Holds a window of trials, and each array's run of misses."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake = working_map, intake
        self._window, self._runs = Window(_SOUNDS), np.zeros(0, _RUN)
        self._caution = _RISE

    def note(self, heard: Association, misses: Table) -> None:
        """Take some plain sounds, and their `MISS` rows."""
        working_map, matches = self._working_map, heard.matches
        missers = working_map.arrays["placement"][misses["array"]]
        self._window.add(trials_of(heard, misses["sound"], missers, working_map))
        runs = self._runs = grown(self._runs, len(working_map.arrays))
        clock_ids = np.append(working_map.clocks["id"], NO_ROW)[working_map.arrays["clock"]]
        runs["nats"], runs["clock_id"] = runs["nats"] * (runs["clock_id"] == clock_ids), clock_ids
        is_wild = (np.abs(matches["residual"][:, :2]) > _WILD_SIGMAS * matches["sigma"][:, :2]).any(axis=1)
        sound = np.append(matches["sound"], misses["sound"])
        order, places = stable_order(sound), recast(heard.sounds, LANDMARK)
        before = runs["nats"].copy()
        _follow_runs(
            np.append(heard.reports["array"], misses["array"])[order],
            np.append(is_wild, np.ones(len(misses), bool))[order],
            places["time_s"][sound[order]],
            spot_weights(places, places, per_spot=1)[sound[order]],
            runs,
        )
        is_slow = runs["since_s"] < places["time_s"].max(initial=-np.inf) - _SLOW_RUN_S
        is_slow &= runs["nats"] > np.maximum(before, _SLOW_NATS)
        changed = np.flatnonzero((is_sure := runs["nats"] > _CHANGED_NATS) | is_slow)
        runs["nats"][is_sure] = 0.0
        changed = changed[working_map.arrays["misfit"][changed] <= MISFIT_ALARM]
        since_ids = [self._intake.first_id_after(since_s) for since_s in runs["since_s"][changed]]
        working_map.suspect(changed, SCREENED_MISFIT, np.array(since_ids, np.int64))

    def shows_fault(self, judged_ids: Ints, miss_weights: Floats, effort: Effort) -> bool:
        """Return whether the trials of these placements call for the checker. See `Findings`."""
        if not self._window.is_due(at_once=False, may_wait=True):
            return False
        nats, rows = self._signs(self._window.trials(judged_ids), miss_weights, effort)
        self._caution = max(_FALL * self._caution, 1.0)
        if nats[worst := (nats / _DOUBTED_NATS).argmax()] < self._caution * _DOUBTED_NATS[worst]:
            return False
        trials = self._hear_round(int(rows[worst]), effort)
        trials = trials.compress(find_rows(judged_ids, trials["placement_id"]) != NO_ROW)
        is_confirmed = bool((self._signs(trials, miss_weights, effort)[0] > _CONFIRMED_NATS).any())
        self._caution *= 1.0 if is_confirmed else _RISE
        return is_confirmed

    def _signs(self, trials: Table, miss_weights: Floats, effort: Effort) -> tuple[Floats, Ints]:
        """Return the worst conflict, shortfall and strain, and the row of a placement where each is."""
        if not len(trials):
            return np.zeros(3), np.zeros(3, np.int64)
        effort.spend(Task.TRIAL, len(trials))
        placements = self._working_map.placements
        places_m = apart_by_frame(placements["position_m"], self._working_map.frame_of_placements())
        found = Findings(trials, find_rows(placements["id"], trials["placement_id"]), places_m, miss_weights)
        by_placement = np.array([found.worst_conflict_nats(), found.shortfall_nats, found.strain_nats()])
        return by_placement.max(axis=1), by_placement.argmax(axis=1)

    def _hear_round(self, row: int, effort: Effort) -> Table:
        """Return the trials of the newest sounds round a placement, heard whole."""
        working_map, placement = self._working_map, self._working_map.placements[row]
        offsets_m = (
            working_map.placements["position_m"][working_map.arrays["placement"]] - placement["position_m"]
        )
        near = np.hypot(*offsets_m[:, :2].T) < _EARSHOT_HALF_RANGES * working_map.half_range_m
        near &= working_map.frame_of_arrays() == working_map.frame_of_placements()[row]
        near &= working_map.clock_states() > ClockState.FRESH
        heard = Association.of(
            self._intake.of(near, 0, _PLACE_REPORTS * int(near.sum())), working_map, effort
        )
        sounds, received_s = heard.sounds, heard.reports["received_s"]
        range_m = np.hypot(*(sounds["position_m"] - placement["position_m"])[:, :2].T)
        is_inside = np.append(range_m < _PLACE_HALF_RANGES * working_map.half_range_m, False)
        # The first and the last sounds lack hearers.
        is_whole = heard.settled(received_s[-1:].sum() - _SOUND_SPAN_S)
        is_whole &= ~heard.settled(received_s[:1].sum() + _SOUND_SPAN_S / 2)
        return hold_trials(
            heard, heard.part(is_inside[heard.matches["sound"]] & is_whole).trusted(), working_map
        )

    def forget(self) -> None:
        """Begin a new window, since the checker has been given the sounds of this one."""
        self._window = Window(_SOUNDS)


@compiled
def _follow_runs(arrays: Ints, are_misses: Mask, time_s: Floats, weights: Floats, runs: Table) -> None:
    for i in range(len(arrays)):
        run, weight, is_miss = runs[arrays[i]], weights[i], are_misses[i]
        usual = (run["missed"] + _PRIOR_TRIALS * _FIRST_SHARE) / (run["tried"] + _PRIOR_TRIALS)
        usual = min(max(usual, _USUAL_SHARES[0]), _USUAL_SHARES[1])
        if run["nats"] == 0:
            run["since_s"] = time_s[i]
        odds = _CHANGED_SHARE / usual if is_miss else (1 - _CHANGED_SHARE) / (1 - usual)
        run["nats"] = max(run["nats"] + weight * math.log(odds), 0.0)
        if run["nats"] < _CHANGED_NATS / 2:
            kept = 1 - weight / _MEMORY_TRIALS
            run["tried"], run["missed"] = (
                kept * run["tried"] + weight,
                kept * run["missed"] + weight * is_miss,
            )
