"""Decides when a part's core is so far behind that it should skip to the newest reports.

Skipping leaves some seconds of sounds to the backfill, which is far later still. So a core that will soon
have caught up does not skip, nor does one whose reports are late only because the log is slow.
"""

import math

LONGEST_LAG_S = 3.0
"""A core may be this far behind the reports that its node could give it."""
_CATCHING_UP_S = 6.0  # It may be further behind if, at its present pace, that will end within this.
_LOOK_S = 1.0  # Its pace is judged over this long.
_CAUGHT_UP_S = 0.3  # Reports that are no later than this are fresh.
_MARKED_S = 30.0  # The backfill makes up for a gap after about this long.


class Lateness:
    """One core's. Times are on the service's clock."""

    def __init__(self) -> None:
        self._is_skipping = False
        self._skipped_s = -math.inf
        self._least_s = 0.0
        """The lag that skipping could not remove."""
        self._look: tuple[float, float] | None = None
        """While it is behind: a recent time, and the lag then."""

    def note_gap(self, now_s: float) -> None:
        """Say that the core has skipped while it leads. What a standby skips is missing from no feed."""
        self._skipped_s = now_s

    def has_skipped(self, now_s: float) -> bool:
        """Return whether sounds that it has lately skipped may still be missing from the feed."""
        return now_s < self._skipped_s + _MARKED_S

    def judge_afresh(self) -> None:
        """Say that the core begins to lead. Its pace as a standby says nothing of that."""
        self._is_skipping, self._look = False, None

    def must_skip(self, now_s: float, received_s: float) -> bool:
        """Return whether to skip the next reports, of which the first was received at this time."""
        lag_s = now_s - received_s
        self._least_s = max(min(self._least_s, lag_s), 0.0)
        if lag_s <= self._least_s + (_CAUGHT_UP_S if self._is_skipping else LONGEST_LAG_S):
            self._is_skipping, self._look = False, None
        elif self._look is None:
            self._look = now_s, lag_s
        elif (span_s := now_s - self._look[0]) >= _LOOK_S:
            gained_s, self._look = self._look[1] - lag_s, (now_s, lag_s)
            if not self._is_skipping:
                self._is_skipping = gained_s / span_s * _CATCHING_UP_S < lag_s - self._least_s
            elif gained_s < _CAUGHT_UP_S:
                self._is_skipping, self._least_s = False, lag_s
        return self._is_skipping
