"""Says when the tracker of a large, busy map hears all of it, and what it hears meanwhile.

Plain sounds are enough for such a map's clocks and air, and show whether anything has changed. So it is heard
whole only for a *turn*, which the checker and the noise laws need, and then *rests*. Each rest is longer than
the last while all is well. It ends early if plain sounds grow few or show a fault. During a rest, only the
ground round needy arrays is heard whole: those with no clock, and a quiet tract where the map still grows.
"""

import numpy as np

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.working_map import PlacementState, WorkingMap
from soundfix.model.arrays import Floats, Mask
from soundfix.model.calibration import NO_ROW

_RATE_S = 60.0  # Rates are taken over this long.
_NEIGHBOURS = 16  # Their median rate is that of the ground, whatever one saw or bird adds.
_SEARCH_REPORTS = 80  # An array that so many have not repaired is left to the plain sounds.
_GROWING_SHARE = 0.03  # A map is still growing while this share of its arrays is not shown.
_EARSHOT_HALF_RANGES = 1.2  # The arrays this near to a needy one locate the sounds that it hears.
_RELAPSE_S = 120.0  # After two early ends within this, a rest is firm, so that false signs cannot prevent it.
_RESTING_MARGIN = 1.5  # Plain sounds have fewer of the reports than a turn matches.
_RESTING_OWED = 3  # A rest can afford to catch up on so many times the reports of a turn.


class Turns:
    """Times are those of receipts. A map that was stored begins with the longest rest."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake = working_map, intake
        self._is_doubled = self._is_relapse = False
        self.is_resting = bool(working_map.frames())
        self.num_matched = 0
        """The tracker adds the reports that it matches in a turn. A spot's repeats count for little."""
        self.until_s = np.inf
        """When the turn or the rest ends."""
        self.rested_s = self.woke_s = -np.inf
        """When the last rest began, and when one last ended."""
        self._rest_s = SAMPLING.longest_rest_s if self.is_resting else 0.0
        self._woken_s = self._firm_until_s = -np.inf
        """When a rest was last ended early, and before when this one cannot be."""

    def advance(self, now_s: float, is_alert: bool, is_mending: bool) -> None:
        """Move on to this time. The checker doubles a turn if it `is_alert`, and holds it if `is_mending`."""
        if not is_large(self._working_map):
            self.woke_s = now_s if self.is_resting and self.until_s < np.inf else self.woke_s
            self.is_resting, self.until_s = False, np.inf
        elif self.until_s == np.inf:
            self.until_s = now_s + (self._rest_s if self.is_resting else SAMPLING.turn_s)
        elif now_s >= self.until_s and self.is_resting:
            self._begin_turn(now_s, is_relapse=False)
        elif now_s >= self.until_s and is_mending:
            self.num_matched, self.until_s, self._rest_s = 0, now_s + SAMPLING.turn_s, 0.0
        elif now_s >= self.until_s:
            self._end_turn(now_s, is_alert)

    def wake(self, now_s: float) -> bool:
        """End the rest, unless it is firm. Return whether it has ended."""
        if now_s >= self._firm_until_s and not self._has_pass_due():
            self._begin_turn(now_s, is_relapse=now_s < self._woken_s + _RELAPSE_S)
            self._woken_s = now_s
        return not self.is_resting

    def are_few(self, count: float, span_s: float) -> bool:
        """Return whether so many matched reports in this time are too few to rest on."""
        return count < SAMPLING.resting_hz * span_s * self._num_timed()

    def _num_timed(self) -> int:
        return max(int(np.sum(self._working_map.arrays["clock"] != NO_ROW)), 1)

    def _begin_turn(self, now_s: float, is_relapse: bool) -> None:
        self.is_resting, self._is_relapse, self.num_matched = False, is_relapse, 0
        self.woke_s, self.until_s = now_s, now_s + SAMPLING.turn_s

    def _end_turn(self, now_s: float, is_alert: bool) -> None:
        num_matched, self.num_matched = self.num_matched, 0
        self._is_doubled = is_alert and not self._is_doubled and not self._has_pass_due()
        if self._is_doubled or self.are_few(num_matched / _RESTING_MARGIN, SAMPLING.turn_s):
            self.until_s = now_s + SAMPLING.turn_s
            return
        # After no longer a rest, the turns alone match enough reports.
        affordable_s = num_matched / (SAMPLING.tracked_hz * self._num_timed()) - SAMPLING.turn_s
        self._firm_until_s = now_s + self._is_relapse * min(affordable_s, SAMPLING.first_rest_s)
        longer_s = 0.0 if is_alert else SAMPLING.rest_growth * self._rest_s
        self._rest_s = min(max(longer_s, SAMPLING.first_rest_s), SAMPLING.longest_rest_s)
        self.is_resting, self.rested_s, self.until_s = True, now_s, now_s + self._rest_s

    def catch_up(self, received_s: Floats) -> int:
        """Given the receipts of the reports that are owed, return how many to pass over.

        On a slow machine, each long round would otherwise leave more to hear in the next.
        """
        count = SAMPLING.growing_reports if self._has_pass_due() else SAMPLING.owed_reports
        rests_on = self.is_resting and bool(np.all(received_s[-1:] < self.until_s))
        first = len(received_s) - count * (_RESTING_OWED if rests_on else 1) * len(self._working_map.arrays)
        if first <= 0 or received_s[-1] - received_s[0] < SAMPLING.turn_s or not is_large(self._working_map):
            return 0
        if not rests_on:
            self._begin_turn(received_s[first], is_relapse=False)
            self.until_s = np.nextafter(received_s[-1], np.inf)
        return first

    def needy(self, now_s: float) -> tuple[Mask, Mask]:
        """Return the needy arrays, and all that are heard for their sake."""
        working_map, arrays = self._working_map, self._working_map.arrays
        states = working_map.placement_states()
        placed = np.flatnonzero(is_placed := arrays["placement"] != NO_ROW)
        needy = is_placed & (arrays["clock"] == NO_ROW) & self._are_sought()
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
