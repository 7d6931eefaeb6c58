"""Makes seats move less readily once they have moved to no purpose. No I/O.

A takeover costs its new holder seconds of CPU time. On full machines that makes another holder late, which
loses its seat in turn. So, as TCP does after needless retransmissions, the nodes then wait longer.
"""

import math
from collections import deque

from soundfix.store.schema.records import SeatName

# A takeover was needless if the same run of the former holder beats within this long of its last sign.
# A machine that is silent for longer has had an outage, even if it comes back.
_NEEDLESS_WITHIN_S = 6.0
# So many needless takeovers within so long show that the site is overloaded. A faulty machine causes fewer.
_NUM_NEEDLESS = 3
_TOGETHER_S = 45.0
_SAME_OCCASION_S = 1.0  # One node's seats are all taken within this long.
# The extra patience outlasts the silences that were seen by this factor, within these bounds.
_MARGIN = 1.5
_LEAST_EXTRA_S = 0.5
_MOST_EXTRA_S = 8.0
# A machine that really fails meanwhile costs the extra patience, so that fades unless holders still need it.
_HALF_LIFE_S = 60.0
# A node waits this long to take back a seat that it has lost, since whatever held it up may well recur.
# The wait doubles with each loss, up to the longest, and starts afresh after the last time without one.
_PROBATION_S = 30.0
_LONGEST_PROBATION_S = 240.0
_FORGIVEN_S = 300.0
# Once full machines have lost one of their number, the others may be silent for seconds as they take on its
# work. A further takeover would only add to that, so they are given this much more patience for this long.
_WARY_EXTRA_S, _WARY_S = 3.0, 30.0


class Damping:
    """Every node sees the same takeovers, and so comes to about the same patience."""

    def __init__(self) -> None:
        self._ousted: dict[int, float] = {}
        """By origin: the last sign of life before a seat was taken from it."""
        self._needless: deque[tuple[float, float]] = deque(maxlen=_NUM_NEEDLESS)
        """When each needless takeover was found out, and how long the silence had been."""
        self._extra_s, self._raised_s = 0.0, -math.inf
        self._lost_origin, self._wary_until_s = 0, -math.inf
        self._losses: dict[SeatName, tuple[float, float]] = {}
        """When this node last lost each seat, and how long it waits from then."""

    def extra_patience_s(self, now_s: float) -> float:
        """Return how much longer than usual a holder may be silent."""
        return self._extra_s * math.exp2((self._raised_s - now_s) / _HALF_LIFE_S)

    def wariness_s(self, origin: int, now_s: float) -> float:
        """Return how much longer still this holder may be silent, because another has just been lost."""
        return _WARY_EXTRA_S if now_s < self._wary_until_s and origin != self._lost_origin else 0.0

    def note_loss_when_full(self, origin: int, now_s: float) -> None:
        """Note that a seat was taken from a silent holder while the machines were full."""
        self._lost_origin, self._wary_until_s = origin, now_s + _WARY_S

    def note_takeover(self, origin: int, heard_s: float, now_s: float) -> None:
        """Note that a seat was taken from a holder that had been silent since `heard_s`."""
        ousted = {origin: heard_s} | self._ousted
        self._ousted = {each: at_s for each, at_s in ousted.items() if now_s - at_s < _NEEDLESS_WITHIN_S}

    def note_beat(self, origin: int, now_s: float) -> None:
        """Note that a node is alive."""
        silent_s = now_s - self._ousted.pop(origin, -math.inf)
        is_counted = bool(self._needless) and now_s - self._needless[-1][0] < _SAME_OCCASION_S
        if silent_s >= _NEEDLESS_WITHIN_S or is_counted:
            return
        self._needless.append((now_s, silent_s))
        if len(self._needless) == _NUM_NEEDLESS and now_s - self._needless[0][0] < _TOGETHER_S:
            longest_s = max(each_s for _, each_s in self._needless)
            extra_s = max(2 * self.extra_patience_s(now_s), _MARGIN * longest_s, _LEAST_EXTRA_S)
            self._extra_s, self._raised_s = min(extra_s, _MOST_EXTRA_S), now_s

    def note_late_sign(self, late_s: float, now_s: float) -> None:
        """Note that a holder kept its seat, though silent for so much longer than the usual patience."""
        if _LEAST_EXTRA_S / 2 < self.extra_patience_s(now_s) < _MARGIN * late_s < _MOST_EXTRA_S:
            self._extra_s, self._raised_s = _MARGIN * late_s, now_s

    def note_loss(self, seat: SeatName, now_s: float) -> None:
        """Note that a seat has gone from this node to another."""
        self._losses = {name: loss for name, loss in self._losses.items() if now_s - loss[0] < _FORGIVEN_S}
        wait_s = 2 * self._losses[seat][1] if seat in self._losses else _PROBATION_S
        self._losses[seat] = now_s, min(wait_s, _LONGEST_PROBATION_S)

    def may_take_back(self, seat: SeatName, now_s: float) -> bool:
        """Return whether this node may take a seat from a holder that is alive."""
        lost_s, wait_s = self._losses.get(seat, (-math.inf, 0.0))
        return now_s - lost_s >= wait_s
