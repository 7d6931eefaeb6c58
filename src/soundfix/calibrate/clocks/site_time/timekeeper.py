"""Keeps the time of each settled frame on the service's clock, by the receipts of its live reports."""

import numpy as np

from soundfix.calibrate.clocks.receipts.radio_delay import LONGEST_LAG_S
from soundfix.calibrate.clocks.site_time.lag_cause import kept_the_beat, may_have_stepped_again
from soundfix.calibrate.clocks.site_time.site_clock import lag_began, live_lag_s
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import SHARED_DRIFT_SIGMA, WorkingMap, array_time_s, site_time_s
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import NO_ROW, Reason

# Crystals drift by 12 ms between checks. So many reports an array hold a prompt one, and more add nothing.
_CLOCK_CHECK_S = 600.0
_CLOCK_CHECK_REPORTS = 30
_CLOCK_READ_REPORTS = 120
_CLOCK_TOLERANCE_S = 0.15  # a radio's least delay is known no better
# A backlog looks like a site clock that is behind. But it drains, so a lag beyond this must be seen twice.
_DOUBTFUL_LAG_S = 0.5
_SECOND_CHECK_S = 60.0
_SECOND_CHECK_REPORTS = 10
_MOST_SHARED_DRIFT = 3 * SHARED_DRIFT_SIGMA
# A quiet frame would wait days for that many reports. After this long, a few sounds' worth will do. Their
# median is known to within this share of the radio's spread.
_OVERDUE_S = 3 * 3600.0
_OVERDUE_REPORTS = 60
_OVERDUE_SIGMAS = 0.5


class Timekeeper:
    """Owns the schedule of those checks."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._checked: dict[int, tuple[float, int]] = {}
        """By frame: when its clocks were last checked, and the newest report's id then."""
        self._early_s: dict[int, float] = {}
        """By frame: the least of `Radio.early_s` since then."""
        self._met_s: dict[int, float] = {}
        self._measured_s: dict[int, float] = {}
        """By frame: when the reports of its last check came. On a quiet site that may be days before it."""
        self._doubted_s: dict[int, float] = {}
        self._excused_s: dict[int, float] = {}
        """By frame: the lag that is put down to its link, and is not followed."""

    def check_clocks(self, now_s: float) -> bool:
        """Put the frames' clocks back on the service's, if that is due. Return whether any was shifted."""
        working_map, shifted = self._working_map, False
        for frame in working_map.frames():
            # A restarted calibrator has the last reports of a quiet site, however old they are.
            self._met_s.setdefault(frame, float(self._intake.reports["received_s"][:1].min(initial=now_s)))
            since_s = self._measured_s.setdefault(frame, self._met_s[frame])
            is_guessed = working_map.are_unanchored()[working_map.frame_of_arrays() == frame].any()
            if (shift_s := self._gain_s(frame) or self._shift_due_s(frame, now_s)) is not None:
                drifted_s = _MOST_SHARED_DRIFT * (self._measured_s[frame] - since_s)
                sudden = abs(shift_s) > _DOUBTFUL_LAG_S + drifted_s
                if not (sudden or working_map.radio.shared_lags.is_gain(shift_s)):
                    self._shift(frame, shift_s, was_right=not is_guessed)
                elif not self._follow(frame, shift_s):
                    continue
                shifted = True
        working_map.note_slow_spell(not self._excused_s.keys().isdisjoint(working_map.frames()))
        return shifted

    def _shift(self, frame: int, shift_s: float, *, was_right: bool) -> None:
        self._working_map.shift_time(frame, shift_s, was_right=was_right)
        self._evidence.transform(frame, Sim3(), shift_s)

    def _follow(self, frame: int, shift_s: float) -> bool:
        """Follow a sudden lag as a step, unless it is seen to be the link's. Return whether it was."""
        working_map = self._working_map
        intake = self._intake
        own = self._working_map.frame_of_arrays() == frame
        if (first := lag_began(own, shift_s, working_map, intake)) is None:
            # Of a frame that is older than every report held, the past is not known to have had the lag.
            first = intake.reports[:1]
            if not len(first) or first["received_s"][0] < working_map.frame_states[frame].founded_s:
                self._shift(frame, shift_s, was_right=False)
                return True
        excused_s = self._excused_s.get(frame, 0.0) + shift_s
        may_be_link = (
            shift_s > 0 and excused_s < LONGEST_LAG_S and not working_map.radio.shared_lags.is_gain(shift_s)
        )
        if may_be_link and kept_the_beat(own, first, intake):
            self._excused_s[frame] = excused_s
            return False
        self._step(frame, shift_s, first)
        working_map.radio.shared_lags.follow(first["received_s"][0], shift_s)
        return True

    def _gain_s(self, frame: int) -> float | None:
        """Return what the service's clock has gained on uptime, once a frame's receipts show as much."""
        working_map = self._working_map
        intake = self._intake
        own = self._working_map.frame_of_arrays() == frame
        if (gain := working_map.radio.shared_lags.gain) is None:
            return None
        reports = intake.of(own, intake.first_id_after(gain[1]), _CLOCK_READ_REPORTS * int(own.sum()))
        lag_s = (live_lag_s(own, reports, working_map, intake) or 0.0) - self._excused_s.get(frame, 0.0)
        return gain[0] if working_map.radio.shared_lags.is_gain(lag_s) else None

    def _step(self, frame: int, shift_s: float, first: Table) -> None:
        """Repair a lag from one report on, as a step of all the clocks, which leaves the past as it was."""
        working_map, own = self._working_map, self._working_map.frame_of_arrays() == frame
        first_id, began_s = int(first["id"][0]), float(first["received_s"][0]) - working_map.radio.excess_s
        clocks = working_map.clocks
        later = (clocks["first_id"] > first_id) | (
            site_time_s(clocks, clocks["from_array_time_s"].clip(-1e10)) > began_s
        )
        in_frame = (working_map.frame_of_placements() == frame)[clocks["placement"]]
        # A receipt clock has been on the service's clock all along.
        working_map.shift_clocks(later & in_frame & ~clocks["rough"], -shift_s)
        arrays = np.flatnonzero(own & ~np.append(later, True)[working_map.arrays["clock"]])
        rows = self._intake.end_segments(arrays, began_s, first_id)
        working_map.note_steps(arrays, array_time_s(working_map.clocks[rows], began_s) - shift_s)
        working_map.step_clocks(rows, -shift_s, 0.0)
        # A clock that is too vague about that time to show a step of its own has taken this one too.
        for array in arrays.tolist():
            working_map.changes.add(array, Reason.CLOCK_STEPPED, began_s, first_id, -shift_s)
        self._evidence.forget_span(frame, began_s)

    def _shift_due_s(self, frame: int, now_s: float) -> float | None:
        """Check a frame's clocks if it is time to, and return any shift that they need."""
        working_map, intake = self._working_map, self._intake
        own = working_map.frame_of_arrays() == frame
        if working_map.are_unanchored()[own].any():
            self._measured_s[frame] = now_s
            return self._replace_guess(frame, own)
        checked_s, checked_id = self._checked.get(frame, (-np.inf, 0))
        soon = frame in self._doubted_s or may_have_stepped_again(own, checked_s, working_map, intake)
        # A step forward within the radio's spread shows only as reports that come before their sounds.
        early_s = working_map.radio.early_s
        self._early_s[frame] = min(self._early_s.get(frame, early_s), early_s)
        soon |= early_s > self._early_s[frame] + _CLOCK_TOLERANCE_S
        if now_s - checked_s < (_SECOND_CHECK_S if soon else _CLOCK_CHECK_S):
            return None
        unchecked_s = now_s - max(checked_s, self._met_s[frame])
        count, few = int(own.sum()), unchecked_s > _OVERDUE_S
        # The few reports that end a busy spell or trickle in through a silence are late ones.
        reports = intake.of(own, checked_id, _CLOCK_READ_REPORTS * count)
        least = _SECOND_CHECK_REPORTS if frame in self._doubted_s else _CLOCK_CHECK_REPORTS
        if len(reports) < (_OVERDUE_REPORTS if few else least * count):
            return None
        # The clocks have drifted on since any older ones.
        reports = reports[reports["received_s"] > reports["received_s"][-_OVERDUE_REPORTS:][0] - _OVERDUE_S]
        if (shift_s := live_lag_s(own, reports, working_map, intake, few)) is None:
            return None
        self._checked[frame] = now_s, intake.last_id
        self._early_s[frame] = early_s
        self._measured_s[frame] = float(np.median(reports["received_s"][-_OVERDUE_REPORTS:]))
        tolerance_s = max(_CLOCK_TOLERANCE_S, few * _OVERDUE_SIGMAS * working_map.radio.sigma_s)
        if shift_s < _DOUBTFUL_LAG_S:
            self._excused_s.pop(frame, None)
        elif frame in self._excused_s:
            self._excused_s[frame] = min(self._excused_s[frame], shift_s)
            shift_s -= self._excused_s[frame]
        believed = self._is_believed(frame, shift_s, tolerance_s, _MOST_SHARED_DRIFT * unchecked_s)
        return shift_s if believed and abs(shift_s) > tolerance_s else None

    def _replace_guess(self, frame: int, own: Mask) -> float | None:
        """Return the shift that a frame from a backlog needs, once its arrays deliver live."""
        working_map, timed = self._working_map, own & (self._working_map.arrays["clock"] != NO_ROW)
        reports = self._intake.of(timed, 0, _CLOCK_READ_REPORTS * int(timed.sum()))
        if (shift_s := live_lag_s(timed, reports, working_map, self._intake)) is not None:
            working_map.anchor_time(frame)
        return shift_s

    def _is_believed(self, frame: int, shift_s: float, tolerance_s: float, drifted_s: float) -> bool:
        before_s = self._doubted_s.pop(frame, np.inf)
        if shift_s < _DOUBTFUL_LAG_S + drifted_s or abs(shift_s - before_s) < tolerance_s + drifted_s:
            return True
        self._doubted_s[frame] = shift_s
        return False
