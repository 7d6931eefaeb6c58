"""Folds a flood of incidents into one message, so that a peak does not ring a phone all night. No I/O."""

import math
from collections import Counter, deque
from collections.abc import Sequence

from soundfix.connectors.alert import Area, Notice, box_round
from soundfix.connectors.told import Records, Told
from soundfix.model.ids import number_of
from soundfix.site.feed.incidents import Incident

PERIOD_S = 600.0
"""A table's `limit` is for so long, and so long passes between two messages about a flood."""
_GATHER_S = 60.0  # From the first incident that is left out to the first such message.
_RETRY_S = 120.0
_MARGIN_DEG = 0.001  # About 100 m round the incidents, so that a single one has an area too.


def _waits(told: Told | None) -> bool:
    return told is not None and told.owed and not told.opened


class Flood:
    """One tool's openings, and the incidents that were left out. Both are known from its records."""

    def __init__(self, records: Records, now_s: float) -> None:
        self._records = records
        self._openings_s = deque(
            sorted(t.opened_s for t in records.values() if t.opened_s > now_s - PERIOD_S)
        )
        self._waiting = [name for name, told in records.items() if told.sent and _waits(told)]
        self.folded = [name for name, told in records.items() if told.folded]
        """The incidents that were left out since the last message, oldest first."""
        self._due_s = now_s if self.folded else -math.inf

    def admits(self, name: str, limit: int | None, now_s: float) -> bool:
        """Return whether an incident may be opened. If not, it is counted in the next message."""
        while self._openings_s and self._openings_s[0] <= now_s - PERIOD_S:
            self._openings_s.popleft()
        if limit is None:
            return True
        # Those that wait count too, or all that an outage has held up would arrive together.
        self._waiting = [each for each in self._waiting if _waits(self._records.get(each))]
        if max(len(self._openings_s), len(self._waiting)) < limit:
            self._openings_s.append(now_s)
            self._waiting.append(name)
            return True
        if not self.folded:
            self._due_s = max(self._due_s, now_s + _GATHER_S)
        if not self._records[name].folded:
            self._records.touch(name).folded = True
            self.folded.append(name)
        return False

    def is_due(self, now_s: float) -> bool:
        """Return whether it is time for a message."""
        return bool(self.folded) and now_s >= self._due_s

    def notice(self, newest: Sequence[Incident], link: str, now_s: float) -> Notice:
        """Return the message, given the newest of those incidents. Unless `told`, it is soon due again."""
        self._due_s = now_s + _RETRY_S
        records = [self._records[name] for name in self.folded]
        kinds = ", ".join(
            f"{count:,} {kind}" for kind, count in Counter(each.kind for each in records).most_common()
        )
        since_s, areas = min(each.heard_s for each in records), list(filter(None, map(Area.of, newest)))
        boxes = [
            (lon - _MARGIN_DEG, lat - _MARGIN_DEG, lon + _MARGIN_DEG, lat + _MARGIN_DEG)
            for lat, lon, _ in areas
        ]
        return Notice(
            id=f"flood-{min(self.folded, key=number_of)}-{since_s:.0f}",
            topic="flood",
            title=f"Too many or too old to send one by one: {kinds}",
            since=since_s,
            revision=1,
            bbox=box_round(boxes),
            link=link,
        )

    def told(self, now_s: float) -> None:
        """The tool has the message."""
        for name in self.folded:
            self._records.touch(name).folded = False
        self.folded, self._due_s = [], now_s + PERIOD_S
