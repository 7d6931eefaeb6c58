"""Which etcd member a worker reads the log from.

That is the leader, so that no follower's failure holds a worker up. But the leader would send the largest
site's workers 135 MB a second, which takes most of its machine. So the workers of a busy log are shared among
the followers, but for any on a slow machine. `Quorum` leaves one that is lost or late.
See journal/the-log-on-twenty-nodes.md.
"""

import time
from collections.abc import Collection, Sequence

from soundfix.store.log.etcd_quorum import Member

_LEADERS_BYTES_PER_S = 20e6  # Sending this to the workers takes the leader about a quarter of a core.
_MEASURED_OVER_S = 3.0


class FanOut:
    """One worker's."""

    def __init__(self) -> None:
        self._measured_s, self._num_bytes, self._is_busy = time.monotonic(), 0, False

    def follower(
        self,
        members: Sequence[Member],
        leader: Member | None,
        rank: int,
        num_workers: int,
        num_bytes: int,
        slow: Collection[Member] = (),
    ) -> Member | None:
        """Return the member for the worker of this rank, which has read so many bytes. None is the leader."""
        if (span_s := time.monotonic() - self._measured_s) >= _MEASURED_OVER_S:
            # Each move costs a read, so the workers come back only at half the rate.
            most = _LEADERS_BYTES_PER_S / (2 if self._is_busy else 1) * span_s
            self._is_busy = num_workers * (num_bytes - self._num_bytes) > most
            self._measured_s, self._num_bytes = time.monotonic(), num_bytes
        followers = sorted((each for each in members if each is not leader), key=lambda each: each.address)
        if not self._is_busy or not (quick := [each for each in followers if each not in slow]):
            return None
        # Only the workers of a slow follower move.
        turn, place = divmod(rank, len(followers))
        return followers[place] if followers[place] in quick else quick[(place + turn) % len(quick)]
