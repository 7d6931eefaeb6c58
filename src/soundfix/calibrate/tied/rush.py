"""Follows a rush of sounds, which the map from sounds is given a while to take on alone.

The map from ties matches reports on times alone, and in a rush that takes longer than they take to come. But
only it can serve ground that stays quiet, or has only strays. So nobody waits unless nearly all the ground
has sounds, and the wait ends early if the map from sounds stops growing while it lacks much of the survey.
"""

import math
from collections.abc import Callable

_WAIT_S = 120.0  # A rush that has given no map in this time is of sounds that give none, such as birds.
# Within each of these times of being noticed, even an uneven rush of sounds shows on so much ground.
_WIDENING = ((6.0, 0.5), (14.0, 0.8))
_LINKED_S = 90.0  # By then linking has given a first map, even where the vote on headings has failed.
# A map with under the first share of the survey has stalled if it has not gained the second in this time.
_STALLED_SHARE, _GROWTH_SHARE, _GROWTH_S = 0.75, 0.05, 25.0


class Rush:
    """Tell it of every round in which the site has a rush."""

    def __init__(self) -> None:
        self._first_s = self._last_s = self._grown_s = -math.inf
        self._mapped_share, self._is_wide, self._is_over = 0.0, False, False
        self._is_proven = False

    def note(self, now_s: float, hearing_share: Callable[[float], float], mapped_share: float) -> None:
        """Take the shares of the survey's arrays that have had sounds since a time, and that those place."""
        if now_s - self._last_s > _WAIT_S:
            self._first_s, self._mapped_share, self._is_over = now_s, -math.inf, False
            self._is_proven = False
        if mapped_share >= self._mapped_share + _GROWTH_SHARE:
            self._grown_s, self._mapped_share = now_s, mapped_share
        self._last_s, age_s = now_s, now_s - self._first_s
        if not self._is_proven and age_s < _WAIT_S:
            least = max((share for after_s, share in _WIDENING if age_s >= after_s), default=0.0)
            self._is_wide = not least or hearing_share(self._first_s) >= least
            self._is_proven = self._is_wide and age_s >= _WIDENING[-1][0]

    def give_up(self) -> None:
        """Wait no longer in this rush."""
        self._is_over = True

    def is_awaited(self, now_s: float) -> bool:
        """Return whether the map from ties should neither start nor learn now."""
        is_young = now_s - self._first_s < _WAIT_S and not self._is_over
        return now_s == self._last_s and self._is_wide and is_young

    def has_stalled(self, now_s: float) -> bool:
        """Return whether the map from sounds has stopped far short of the survey. It says so only once."""
        least_s = 0.0 if self._mapped_share > 0 else _LINKED_S
        if self._is_over or now_s != self._last_s or not least_s < now_s - self._first_s < 2 * _WAIT_S:
            return False
        self._is_over = self._mapped_share < _STALLED_SHARE and now_s - self._grown_s > _GROWTH_S
        return self._is_over
