"""How much of the log may go. A record leaves only once a majority of the replicas have archived it."""

import bisect
from collections.abc import Sequence

from soundfix.cluster.files.settings import LogSettings

# An archive is copied, sent and checked whole at least this fast. Meanwhile its reader needs the log kept.
_REFILL_BYTES_PER_S = 5e6
# etcd maps its whole database into memory. So `keep_s` and `hold_s` end once the log has grown by these.
_KEEP_BYTES = 128 << 20
_HOLD_BYTES = 1 << 30


class Trimmer:
    """Remembers when each position became safe to drop, on any steady clock."""

    def __init__(self, settings: LogSettings) -> None:
        self._settings = settings
        # (time_s, the position that a majority had archived by then, the bytes logged by then), oldest first.
        self._history: list[tuple[float, int, int]] = []

    def trim_through(
        self,
        now_s: float,
        archived: Sequence[int],
        needs_after: int,
        archive_bytes: int = 0,
        logged_bytes: int = 0,
    ) -> int:
        """`archived` has every replica's position, or 0. `needs_after` is the slowest live node's.

        `logged_bytes` counts all that has entered the log, from any beginning.
        """
        safe = sorted(archived)[(len(archived) - 1) // 2]
        self._history.append((now_s, safe, logged_bytes))
        kept = self._safe_at(now_s - self._settings.keep_s, logged_bytes - _KEEP_BYTES)
        hold_s = self._settings.hold_s + archive_bytes / _REFILL_BYTES_PER_S
        held = max(needs_after, self._safe_at(now_s - hold_s, logged_bytes - _HOLD_BYTES))
        oldest_s = now_s - max(self._settings.keep_s, hold_s)
        del self._history[: max(self._count_until(oldest_s) - 1, 0)]
        # What was safe once is not safe now if a disk has been lost since.
        return min(safe, kept, held)

    def _safe_at(self, time_s: float, logged_bytes: int) -> int:
        """Returns what was safe at that time, or when so much had been logged, whichever came later."""
        by_bytes = bisect.bisect_right(self._history, logged_bytes, key=lambda mark: mark[2])
        count = max(self._count_until(time_s), by_bytes)
        return self._history[count - 1][1] if count else 0

    def _count_until(self, time_s: float) -> int:
        return bisect.bisect_right(self._history, time_s, key=lambda mark: mark[0])
