"""Says when the tracker of a large, busy map hears all of it, and what it hears meanwhile.

Such a map has several times the sounds that its clocks and its air need. So it is heard whole for a turn, and
then rests. During a rest only the ground round needy arrays is heard: those that may have changed, and those
of a quiet tract into which the map is still growing. Receipts show reboots and steps all the while.
"""

import numpy as np

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.working_map import PlacementState, WorkingMap
from soundfix.calibrate.tracking.watch import MISFIT_ALARM
from soundfix.model.arrays import Floats, Mask
from soundfix.model.calibration import NO_ROW, Reason

_RATE_S = 60.0  # Rates are taken over this long.
_NEIGHBOURS = 16  # Their median rate is that of the ground, whatever one saw or bird adds.
_SEARCH_REPORTS = 80  # An array that so many have not repaired can wait for the next turn.
_ALARM_S = 90.0  # So can one whose run of strays has gone unexplained for this long.
_GROWING_SHARE = 0.03  # A map is still growing while this share of its arrays is not shown.
_EARSHOT_HALF_RANGES = 1.2  # The arrays this near to a needy one locate the sounds that it hears.


class Turns:
    """Times are those of receipts."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake = working_map, intake
        self.is_resting = self._is_doubled = False
        self.num_matched = 0
        """The tracker adds the reports that it matches with sounds. A spot's repeats count for little."""
        self.until_s = -np.inf
        """When the turn or the rest ends."""
        self.woke_s = -np.inf
        """When the last rest ended."""

    def advance(self, now_s: float, is_alert: bool) -> None:
        """Move on to this time. A turn is doubled if the checker `is_alert` at its end."""
        was_resting, arrays = self.is_resting, self._working_map.arrays
        # An array that has been carried here may be anywhere.
        is_adrift = (arrays["placement"] == NO_ROW) & (arrays["reason"] == Reason.MOVED) & self._are_sought()
        if is_adrift.any() or not is_large(self._working_map):
            self.is_resting, self.until_s = False, np.inf
        elif now_s >= self.until_s or self.until_s == np.inf:
            needed = SAMPLING.tracked_hz * SAMPLING.turn_s * max(np.sum(arrays["clock"] != NO_ROW), 1)
            excess, self.num_matched = float(self.num_matched / needed) - 1, 0
            self.is_resting = not was_resting and bool(np.isfinite(self.until_s)) and excess > 1 / 2
            self._is_doubled = (
                self.is_resting and is_alert and not self._is_doubled and not self._has_pass_due()
            )
            self.is_resting &= not self._is_doubled
            rest_s = min(excess * SAMPLING.turn_s, SAMPLING.longest_rest_s)
            self.until_s = now_s + (rest_s if self.is_resting else SAMPLING.turn_s)
        if was_resting and not self.is_resting:
            self.woke_s = now_s

    def catch_up(self, received_s: Floats) -> int:
        """Given the receipts of the reports that are owed, return how many to pass over as a rest.

        On a slow machine, each long round would otherwise leave more to hear in the next.
        """
        count = SAMPLING.growing_reports if self._has_pass_due() else SAMPLING.owed_reports
        first = len(received_s) - count * len(self._working_map.arrays)
        if first <= 0 or received_s[-1] - received_s[0] < SAMPLING.turn_s or not is_large(self._working_map):
            return 0
        self.is_resting, self.num_matched = False, 0
        self.woke_s, self.until_s = received_s[first], np.nextafter(received_s[-1], np.inf)
        return first

    def needy(self, now_s: float) -> tuple[Mask, Mask]:
        """Return the needy arrays, and all that are heard for their sake."""
        working_map, arrays = self._working_map, self._working_map.arrays
        states = working_map.placement_states()
        # Most of the reports of an array that is not shown may be strays, whether or not it has changed.
        is_alarmed = (arrays["misfit"] > MISFIT_ALARM) & (states > PlacementState.ROUGH)
        is_alarmed &= arrays["since_id"] >= self._intake.first_id_after(now_s - _ALARM_S)
        placed = np.flatnonzero(is_placed := arrays["placement"] != NO_ROW)
        needy = is_alarmed | (is_placed & (arrays["clock"] == NO_ROW) & self._are_sought())
        is_growing = np.mean(states[arrays["num_reports"] > 0] <= PlacementState.ROUGH) > _GROWING_SHARE
        # A pass that is due will hear the quiet ground anyway.
        if is_growing and not self._has_pass_due():
            rates_hz = self._rates_hz(now_s)[working_map.nearest(placed, placed, _NEIGHBOURS)]
            needy[placed] |= np.median(rates_hz, axis=1) < SAMPLING.quiet_hz
        reach_m = _EARSHOT_HALF_RANGES * working_map.half_range_m
        return needy, working_map.arrays_near(np.flatnonzero(needy), reach_m) if needy.any() else needy

    def _has_pass_due(self) -> bool:
        working_map = self._working_map
        return any(working_map.frame_states[frame].passes_due for frame in working_map.frames()[:1])

    def _are_sought(self) -> Mask:
        arrays = self._working_map.arrays
        is_heard = arrays["last_received_s"] > arrays["last_received_s"].max() - _RATE_S
        return np.asarray(is_heard & (arrays["num_reports"] - arrays["since_reports"] < _SEARCH_REPORTS))

    def _rates_hz(self, now_s: float) -> Floats:
        intake = self._intake
        recent, later = (intake.since(intake.first_id_after(time_s)) for time_s in (now_s - _RATE_S, now_s))
        arrays = recent["array"][: len(recent) - len(later)]
        return np.bincount(arrays, minlength=len(self._working_map.arrays)) / _RATE_S
