"""Says when the calibrator's next round is worth its cost. A node and a replay both go by it.

A busy site is never held back. In a quiet one a sound brings rounds at once, and they then thin out. A lone
array's new clock brings one round, but only so often, since each may make an epoch that is stored for ever.
"""

import math

from soundfix.calibrate.calibrator import Round
from soundfix.calibrate.signs import Sign
from soundfix.model.arrays import Table

AWAKE_S = 20.0  # after a sound, by when all but its latest reports have come and been weighed
_REST_PER_QUIET = 2.0  # a rest lasts this many times as long as the site has been quiet
_LONGEST_REST_S = 1800.0  # an unknown drift of 20 ppm costs 36 ms in this time
_EPOCH_GAP_S = 1500.0  # the mean gap between epochs, below which new clocks wait for one another
_EPOCH_BURST = 8  # so many epochs may come ahead of that pace
_MANY_SHARE = 0.1  # of the arrays; so many new clocks never wait, as the site would locate badly without them
_LEAST_MANY = 3


class Pace:
    """Times are on the clock of `received_s`."""

    def __init__(self) -> None:
        self._ran_s = self._stirred_s = -math.inf
        """The last round's, and when last a sound was heard or many clocks were new."""
        self._is_urgent = self._has_changed = True
        self._num_new_clocks = 0
        self._paid_until_s = -math.inf
        """When the epochs so far would have ended, had they kept their mean gap."""

    @property
    def due_s(self) -> float:
        """The time before which no round is needed, unless more signs come. It may be in the past."""
        if self._is_urgent or self._has_changed or self._ran_s < self._stirred_s + AWAKE_S:
            return -math.inf
        rested_s = self._ran_s + min(_REST_PER_QUIET * (self._ran_s - self._stirred_s), _LONGEST_REST_S)
        affordable_s = self._paid_until_s - _EPOCH_BURST * _EPOCH_GAP_S
        return min(rested_s, affordable_s) if self._num_new_clocks else rested_s

    def note(self, signs: Table, num_arrays: int) -> None:
        """Take the `SIGN` rows of the reports that the calibrator has been given."""
        self._num_new_clocks += int((signs["sign"] == Sign.CLOCK).sum())
        many = self._num_new_clocks >= max(_MANY_SHARE * num_arrays, _LEAST_MANY)
        if len(stirring := signs[signs["sign"] >= (Sign.CLOCK if many else Sign.SOUND)]):
            self._stirred_s, self._is_urgent = float(stirring["received_s"][-1]), True

    def wake(self) -> None:
        """Say that the calibrator has been told something that no report shows, such as new ties."""
        self._has_changed = True

    def ran(self, now_s: float, done: Round) -> None:
        """Take note of a round that began at this time."""
        if self._has_changed:
            self._stirred_s = now_s
        if done.calibration is not None:
            owed_s = min(max(self._paid_until_s - now_s, 0.0), _EPOCH_BURST * _EPOCH_GAP_S)
            self._paid_until_s = now_s + owed_s + _EPOCH_GAP_S
        self._ran_s, self._num_new_clocks = now_s, 0
        self._is_urgent, self._has_changed = not done.pause_s, False
