"""How fast one array may add reports to the site.

An array is charged only for reports that were stored, and meanwhile for those that are on their way. So
sending a request again, whole, never keeps any of its arrays over the limit. A request that the
burst has no room for stores the new reports that fit, and is refused, so each resend gets further.

Each array has three leaky buckets. A report is judged by one, and also fills those after it. So a backlog
gets what is left of an allowance, and never keeps a live report out.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np

from soundfix.cluster.errors import Overloaded
from soundfix.model.arrays import Mask, Table
from soundfix.model.jit import brief
from soundfix.model.report import Names, Report
from soundfix.store.mappings import Growing

# No array hears this many sounds a second for long. The burst lets hours of one array's backlog through.
REPORTS_PER_S = 100.0
BURST_REPORTS = 10_000
LIVE_S = 60.0
"""A report that is further than this from now is a backlog's, or comes from a clock that is badly wrong."""
# With less room a large request is refused unread, or a flood would be looked up as often as it is sent.
_LEAST_STEP = 1000
# The buckets: for recent reports, for old ones in small requests, which may be live, and for backlogs.
_RECENT, _PERHAPS_LIVE, _BACKLOG = range(3)


class Flooding(Overloaded):
    """Some arrays must wait. The others' reports are durable, but for the arrays in `refused`, by cause."""

    def __init__(self, arrays: frozenset[str], refused: Mapping[str, str]) -> None:
        super().__init__(f"array {min(arrays)!r} sends over {REPORTS_PER_S:.0f} reports a second")
        self.arrays, self.refused = arrays, refused


class FloodGate:
    """The buckets of a roster's arrays. `clock_s` is on the service's clock, and `now_s` is monotonic.

    An array with no number yet has none. Fewer reports than a burst can be on their way to the log at once.
    """

    def __init__(self, arrays: Names) -> None:
        self._arrays = arrays
        self._empty_at_s = Growing(np.dtype((np.float64, _BACKLOG + 1)))

    def waiting(self, reports: Sequence[Report], is_backlog: bool, clock_s: float, now_s: float) -> set[str]:
        """Return the arrays that have so little room that their reports are not worth looking at."""
        old = {report.array for report in reports if abs(report.time - clock_s) > LIVE_S}
        empty_at_s, waiting = self._empty_at_s.rows, set()
        for name, count in Counter([report.array for report in reports]).items():
            if (array := self._arrays.index.get(name, len(empty_at_s))) < len(empty_at_s):
                bucket = _RECENT if name not in old else _BACKLOG if is_backlog else _PERHAPS_LIVE
                level = round(max(0.0, empty_at_s.item(array, bucket) - now_s) * REPORTS_PER_S)
                if BURST_REPORTS - level < min(count, _LEAST_STEP):
                    waiting.add(name)
        return waiting

    def charge(
        self, rows: Table, num_known: int, is_backlog: bool, clock_s: float, now_s: float, sign: int = 1
    ) -> Mask | None:
        """Charge the `REPORT` rows that fit, or with a `sign` of -1 give their room back.

        Return which fit, or None if all do. The rows of arrays from `num_known` on are free.
        """
        self._empty_at_s.make_room(num_known)
        fit, old_bucket = np.empty(len(rows), np.bool_), _BACKLOG if is_backlog else _PERHAPS_LIVE
        count = _charge(rows, num_known, old_bucket, clock_s, now_s, sign, self._empty_at_s.rows, fit)
        return None if count == len(rows) else fit


@brief
def _charge(
    rows: Table,
    num_known: int,
    old_bucket: int,
    clock_s: float,
    now_s: float,
    sign: int,
    empty_at_s: Table,
    fit: Mask,
) -> int:
    count = 0
    for i in range(len(rows)):
        array = rows[i]["array"]
        first = _RECENT if abs(rows[i]["array_time_s"] - clock_s) <= LIVE_S else old_bucket
        is_free = array >= num_known
        fit[i] = (
            is_free or sign < 0 or (empty_at_s[array, first] - now_s) * REPORTS_PER_S < BURST_REPORTS - 0.5
        )
        if fit[i] and not is_free:
            for bucket in range(first, _BACKLOG + 1):
                empty_at_s[array, bucket] = max(empty_at_s[array, bucket], now_s) + sign / REPORTS_PER_S
        count += int(fit[i])
    return count
