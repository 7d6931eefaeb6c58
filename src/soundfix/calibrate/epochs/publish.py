"""Decides what of the working map becomes an epoch, and when.

Epochs are stored for ever as differences, so a row keeps its published bytes until it is wrong by a fair
share of its own sigma, and only a change of state is published at once.
"""

from collections.abc import Callable, Sequence
from dataclasses import fields

import numpy as np

from soundfix.calibrate.epochs.straying import Straying
from soundfix.calibrate.georeference.tying import Tying
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import PLACED, TRACKED, WorkingMap, site_time_s
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import (
    ARRAY,
    CLOCK,
    FRAME_LETTER,
    MAP_FAULTS,
    NO_ROW,
    PLACEMENT,
    REGION,
    REGION_LETTER,
    Calibration,
    Handling,
    Reason,
    State,
    clock_sigma_s,
    last_numbers,
)
from soundfix.model.noise import Noise
from soundfix.model.report import Roster
from soundfix.model.tables import find_rows, put_rows, recast, renumbering, rows_of
from soundfix.model.tie import Tie

_ROUTINE_GAP_S = 30.0
_WEATHER_GAP_S = 6.0
# With nothing else to say, the air is restated after this long and this many reports an array.
_RESTATE_S = 60.0
_RESTATE_REPORTS = 30
# The share of rows that makes an epoch; and of clocks, while arrays have sent fewer reports than this.
_STALE_SHARE = 0.05
_VERY_STALE_SHARE = 0.3
_ROUTINE_REPORTS = 20
# A row is stale when a value is off by this share of its sigma plus a floor, or a sigma by this ratio.
_SIGMAS = 0.5
_RATIO = 1.3
_FLOOR_M = 0.1
_FLOOR_RAD = 1e-3
_FLOOR_S = 4e-4
_FLOOR_MPS = 0.15
_NOISE_RATIO = 0.1
_VAGUE_S = 0.25  # the core does not trust what so unsure a clock has read
_STATE_FIELDS = ["state", "reason", "second_name"]
_HANDLING_FIELDS = ["handling", "unproven"]
_FLOOR_TURN_RAD = 0.05  # a heading's sigma matters little below a report's own error
_LOOK_AHEAD_S = 2 * _ROUTINE_GAP_S
_DRAFT_S = 300.0  # Nothing checks a draft, and a map is begun within half of this time.


def is_draft(calibration: Calibration) -> bool:
    """Return whether a map from sounds rests on none yet. See `mapping.draft`."""
    placements = calibration.placements
    is_untaught = placements["provisional"].all() and not placements["num_observations"].any()
    return bool(len(placements) and is_untaught and State.CALIBRATED not in calibration.arrays["state"])


def without_draft(previous: Calibration) -> Calibration:
    """Return what a restart carries on from. Of a draft, that is only which names have been used."""
    return Calibration(last_numbers=last_numbers(previous)) if is_draft(previous) else previous


class Publisher:
    """Remembers what was last published."""

    def __init__(
        self,
        working_map: WorkingMap,
        intake: Intake,
        roster: Roster,
        previous: Calibration,
        options: CalibratorOptions,
    ) -> None:
        self._working_map, self._intake, self._last = working_map, intake, previous
        self._roster, self._options, self._ties = roster, options, tuple[Tie, ...]()
        self._draft_until_s = _DRAFT_S + previous.regions["air_time_s"].max() if is_draft(previous) else None
        """If a draft is in force: when it is withdrawn, unless a map is under way."""
        last_frame = max(last_numbers(previous)[FRAME_LETTER], options.frame_floor)
        self._tying = Tying(
            working_map,
            roster,
            without_draft(previous).frames,
            options.thermometer_error_c,
            last_frame,
            left_handed=options.left_handed,
        )
        self._straying = Straying(previous)
        # The published rows, with their ids.
        own = without_draft(previous)
        self._placements, self._clocks = recast(own.placements, PLACED), recast(own.clocks, TRACKED)
        for own_rows, rows in (
            (self._placements, working_map.placements),
            (self._clocks, working_map.clocks),
        ):
            own_rows["id"] = rows["id"][: len(own_rows)]
        self._published_s, self._checked_s, self._published_id = -np.inf, -np.inf, -1
        self._air = working_map.regions.copy()
        """The working map's own regions, as they were when last published."""

    def set_ties(self, ties: Sequence[Tie]) -> None:
        self._tying.set_ties(ties)
        self._ties, self._checked_s = tuple(ties), -np.inf

    def keep_origin(self, origin: tuple[float, float] | None) -> None:
        """Have frames tied about this point."""
        self._tying.origin = origin

    def publish_draft(self, draft: WorkingMap, now_s: float) -> Calibration | None:
        """Return the calibration of a draft, which is in force until the working map shows something."""
        if self._draft_until_s is not None:
            draft.note_published(draft.frames()[0], self._last.frames[0])
        blank = Calibration(last_numbers=last_numbers(self._last))
        drafter = Publisher(draft, self._intake, self._roster, blank, self._options)
        drafter.set_ties(self._ties)
        drafter.keep_origin(self._tying.origin)
        if not (calibration := drafter.publish(now_s, np.zeros(len(draft.placements), bool))):
            return None
        self._tying.last_number = calibration.last_numbers[FRAME_LETTER]
        self._working_map.skip_region_numbers(draft.last_region)
        self._last, self._draft_until_s = self._straying.noted(calibration), now_s + _DRAFT_S
        return self._last

    def forget_draft(self) -> None:
        """Take note that another map is in force."""
        self._draft_until_s = None

    def geometry_changed(self) -> None:
        """Have the next round look at every row."""
        self._checked_s = -np.inf

    def publish(
        self, now_s: float, hidden: Mask, hidden_clocks: Mask | bool = False, doubts_m: Floats | float = 0.0
    ) -> Calibration | None:
        """Return a new calibration, if one is worth its epoch, without the `hidden` placements and clocks.

        `doubts_m` is, by placement, a sigma of a further error that it may share with its neighbours.
        """
        working_map = self._working_map
        shown = working_map.placements["shown"] & ~working_map.placements["withheld"] & ~hidden
        frame_states = [working_map.frame_states[frame] for frame in working_map.frames()]
        renaming = any(frame_state.seamed and frame_state.published is None for frame_state in frame_states)
        if renaming or not (shown.any() or len(self._last.placements)):
            return None
        if was_draft := self._draft_until_s is not None:
            if shown.any():
                largest = int(np.bincount(working_map.frame_of_placements()[shown]).argmax())
                working_map.note_published(largest, self._last.frames[0])
            elif frame_states or now_s < self._draft_until_s:
                return None
            self.forget_draft()
        timed = shown[working_map.clocks["placement"]] & np.logical_not(hidden_clocks)
        arrays = self._arrays(shown, timed, now_s)
        urgent = was_draft or self._states_changed(arrays, timed) or self._handling_changed(shown)
        doubts_m = np.broadcast_to(doubts_m, len(shown))[shown]
        shared_m2 = np.trace(self._placements["shared_covariance_m2"], axis1=1, axis2=2) / 2
        urgent |= len(shared_m2) == len(doubts_m) and bool((doubts_m**2 > _RATIO * shared_m2).any())
        urgent |= bool((working_map.regions["fault"][: len(self._air)] != self._air["fault"]).any())
        urgent |= now_s - self._published_s >= _WEATHER_GAP_S and self._weather_changed()
        if not urgent and now_s - self._checked_s < _ROUTINE_GAP_S:
            return None
        self._checked_s = now_s
        tied = self._tying.apply(shown, now_s)
        tied.placements["shared_covariance_m2"] += doubts_m[:, None, None] ** 2 * np.eye(2)
        placements, num_placements = _refreshed(self._placements, tied.placements, _placements_differ)
        clocks = working_map.clocks.compress(timed)
        clocks["placement"] = renumbering(shown)[clocks["placement"]]
        clocks, num_clocks = _refreshed(
            self._clocks, clocks, lambda old, new: _clocks_differ(old, new, now_s)
        )
        urgent |= tied.frames not in ((), self._last.frames) or tied.rejected != self._last.rejected_ties
        urgent |= not np.array_equal(tied.ties, self._last.ties)
        heard = self._intake.last_id - self._published_id > _ROUTINE_REPORTS * len(arrays)
        stale = num_placements > _STALE_SHARE * len(placements)
        stale |= num_clocks > (_STALE_SHARE if heard else _VERY_STALE_SHARE) * len(clocks)
        stale |= _any_regained(self._clocks, clocks)
        if not (urgent or stale or self._restatement_due(arrays, now_s)):
            return None
        noise = working_map.calibration.noise
        numbers = {FRAME_LETTER: self._tying.last_number, REGION_LETTER: working_map.last_region}
        calibration = Calibration(
            tied.frames or self._last.frames,  # an earlier release resumes its names from these
            recast(tied.regions, REGION),
            arrays,
            recast(placements, PLACEMENT),
            recast(clocks, CLOCK),
            noise if _noise_differs(self._last.noise, noise) else self._last.noise,
            tied.rejected,
            working_map.changes.table,
            working_map.gaps.table,
            last_numbers(self._last) | numbers,
            ties=tied.ties,
            unheard=working_map.gaps.unheard(
                clocks["array"], site_time_s(clocks, clocks["reference_array_time_s"])
            ),
            proven_lag=working_map.radio.shared_lags.proven,
            radio_delays_s=working_map.radio.known_s,
            lags=working_map.radio.links.table(working_map.radio.usual_s),
        )
        self._last = self._straying.noted(calibration)
        self._placements, self._clocks, self._air = placements, clocks, working_map.regions.copy()
        self._published_s, self._published_id = now_s, self._intake.last_id
        return self._last

    def _arrays(self, shown: Mask, timed: Mask, now_s: float) -> Table:
        arrays = recast(self._working_map.arrays, ARRAY)
        weak = arrays["placement"] != NO_ROW
        arrays["placement"] = renumbering(shown)[arrays["placement"]]
        arrays["clock"] = renumbering(timed)[arrays["clock"]]
        arrays["boot"] = arrays["boot"].clip(0)
        placed = arrays["placement"] != NO_ROW
        arrays["reason"][weak & ~placed & ~np.isin(arrays["reason"], MAP_FAULTS)] = Reason.WEAK_GEOMETRY
        refuted = np.append(self._working_map.placements["handling"] == Handling.DISPLACED, False)
        waiting = (arrays["reason"] == Reason.REBOOTED) & ~refuted[self._working_map.arrays["placement"]]
        in_use = np.where(arrays["state"] == State.UNCONFIRMED, State.UNCONFIRMED, State.CALIBRATED)
        arrays["state"] = np.select(
            [arrays["clock"] != NO_ROW, placed & ~waiting],
            [np.where(self._intake.silent(now_s), State.SILENT, in_use), State.SUSPECT],
            State.CALIBRATING,
        )
        return arrays

    def _states_changed(self, arrays: Table, timed: Mask) -> bool:
        """Falling silent changes nothing that locating needs, so it waits."""
        last = self._last.arrays
        clocks, published = self._working_map.clocks.compress(timed), self._clocks
        if not np.array_equal(clocks["id"], published["id"]) or _cover_differs(published, clocks).any():
            return True
        changed = (arrays["clock"][: len(last)] != last["clock"]) | (
            arrays["placement"][: len(last)] != last["placement"]
        )
        return bool(changed.any())

    def _handling_changed(self, shown: Mask) -> bool:
        new, old = self._working_map.placements[_HANDLING_FIELDS][shown], self._placements[_HANDLING_FIELDS]
        return len(new) == len(old) and any((new[name] != old[name]).any() for name in _HANDLING_FIELDS)

    def _weather_changed(self) -> bool:
        old, new = self._air, self._working_map.regions[: len(self._air)]
        speed = np.abs(new["speed_mps"] - old["speed_mps"]) > old["speed_sigma_mps"] + _FLOOR_MPS
        wind = (
            np.abs(new["wind_mps"] - old["wind_mps"]).max(axis=1) > 1.5 * old["wind_sigma_mps"] + _FLOOR_MPS
        )
        rougher = new["speed_sigma_mps"] > 1.5 * old["speed_sigma_mps"] + _FLOOR_MPS
        rougher |= new["wind_sigma_mps"] > 1.5 * old["wind_sigma_mps"] + _FLOOR_MPS
        return bool((speed | wind | rougher).any())

    def _restatement_due(self, arrays: Table, now_s: float) -> bool:
        if not np.array_equal(arrays[_STATE_FIELDS], self._last.arrays[_STATE_FIELDS]):
            return True
        heard = (
            self._working_map.regions["air_time_s"].max()
            > self._air["air_time_s"].max() + _RESTATE_S - _WEATHER_GAP_S
        )
        return bool(heard and self._intake.last_id - self._published_id > _RESTATE_REPORTS * len(arrays))


def _refreshed(old: Table, new: Table, differ: Callable[[Table, Table], Mask]) -> tuple[Table, int]:
    """Return `new`, with the old bytes for each row that has not changed enough, and how many have."""
    rows = find_rows(old["id"], new["id"])
    known = np.flatnonzero(rows != NO_ROW)
    same = known[~differ(rows_of(old, rows[known]), rows_of(new, known))]
    put_rows(new, same, rows_of(old, rows[same]))
    return new, len(new) - len(same)


def _placements_differ(old: Table, new: Table) -> Mask:
    differ = (
        (old["region"] != new["region"])
        | (old["sensing"] != new["sensing"])
        | (old["from_s"] != new["from_s"])
        | (old["provisional"] != new["provisional"])
        | (old["until_s"] != new["until_s"])
        | (old["handling"] != new["handling"])
        | (old["unproven"] != new["unproven"])
    )
    moved_m = np.abs(new["position_m"] - old["position_m"])
    differ |= moved_m[:, :2].max(axis=1) > _SIGMAS * new["position_sigma_m"] + _FLOOR_M
    shifted_m = np.abs(new["era_shift_m"] - old["era_shift_m"])[:, :2].max(axis=1)
    differ |= shifted_m > _SIGMAS * new["position_sigma_m"] + _FLOOR_M
    differ |= moved_m[:, 2] > _SIGMAS * new["height_sigma_m"] + _FLOOR_M
    turned_rad = np.abs(new["frame_from_array"] - old["frame_from_array"]).max(axis=(1, 2))
    differ |= turned_rad > _SIGMAS * new["tilt_sigma_rad"] + _FLOOR_RAD
    old_m, new_m = (np.sqrt(np.trace(rows["shared_covariance_m2"], axis1=1, axis2=2)) for rows in (old, new))
    differ |= _apart(old_m + _FLOOR_M, new_m + _FLOOR_M, _RATIO**0.5)
    differ |= _apart(
        old["heading_sigma_rad"] + _FLOOR_TURN_RAD, new["heading_sigma_rad"] + _FLOOR_TURN_RAD, _RATIO
    )
    differ |= _apart(old["position_sigma_m"], new["position_sigma_m"], _RATIO)
    for name in ("direction_scale", "range_scale"):
        differ |= _apart(old[name], new[name], _RATIO)
    differ |= _apart(old["retrigger_s"], new["retrigger_s"], _RATIO).any(axis=1)
    return np.asarray(differ | _apart(old["clutter_hz"], new["clutter_hz"], _RATIO**3))


def _clocks_differ(old: Table, new: Table, now_s: float) -> Mask:
    """A clock is judged a little past its last report, and a closed one where it ended."""
    time_s = np.minimum(
        np.minimum(now_s + new["offset_s"], new["updated_array_time_s"] + _LOOK_AHEAD_S) + _LOOK_AHEAD_S,
        new["until_array_time_s"],
    )
    (old_s, old_sigma_s), (new_s, new_sigma_s) = (_reading(rows, time_s) for rows in (old, new))
    differ = np.abs(new_s - old_s) > _SIGMAS * new_sigma_s + _FLOOR_S
    differ |= _apart(old_sigma_s + 2 * _FLOOR_S, new_sigma_s + 2 * _FLOOR_S, _RATIO)
    return np.asarray(differ | (old["placement"] != new["placement"]) | _cover_differs(old, new))


def _any_regained(old: Table, new: Table) -> bool:
    """Return whether any clock that had run on until it was useless has been set again.

    One shot in a quiet forest sets only a few, and it cannot be located until they are published.
    """
    rows = find_rows(old["id"], new["id"])
    old, new = rows_of(old, rows[rows != NO_ROW]), new.compress(rows != NO_ROW)
    old_s, new_s = (clock_sigma_s(each, new["reference_array_time_s"]) for each in (old, new))
    return bool((old_s > np.maximum(_VAGUE_S, 2 * new_s)).any())


def _cover_differs(old: Table, new: Table) -> Mask:
    """Return which clocks read other reports than they did, or are no longer rough."""
    names = ("from_array_time_s", "until_array_time_s", "first_id", "rough")
    return np.asarray(np.any([old[name] != new[name] for name in names], axis=0))


def _reading(clocks: Table, array_time_s: Floats) -> tuple[Floats, Floats]:
    since_s = array_time_s - clocks["reference_array_time_s"]
    return clocks["offset_s"] + clocks["drift"] * since_s, clock_sigma_s(clocks, array_time_s)


def _apart(one: Floats, other: Floats, ratio: float) -> Mask:
    return np.asarray(np.maximum(one, other) > ratio * np.minimum(one, other))


def _noise_differs(old: Noise, new: Noise) -> bool:
    names = [field.name for field in fields(Noise) if field.name != "evidence"]
    return not all(np.allclose(getattr(old, name), getattr(new, name), _NOISE_RATIO, 1e-7) for name in names)
