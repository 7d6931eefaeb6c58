"""Folds a flood of incidents into one message, so that a peak does not ring a phone all night. No I/O.

A new gunshot is never folded. Only openings that have arrived count toward a limit, each toward its own
table's, and gunshots apart from other kinds.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Literal

from soundfix.connectors.alert import Area, Notice, Traits, box_round
from soundfix.connectors.outbox import NEW_S, Outbox, is_shot
from soundfix.connectors.retries import Failures
from soundfix.connectors.told import Told
from soundfix.model.ids import number_of
from soundfix.site.feed.incidents import Incident

PERIOD_S = 600.0
"""A table's `limit` is for so long, and so long passes between two messages about a flood."""
SHOWN_S = 4 * 3600.0
"""A tool that goes on showing such a message is told after so long that it is over."""
_GATHER_S = 60.0  # From the first incident that is left out to the first such message.
_RETRY_S = 120.0
_UNDECIDED_S = 0.5  # An opening waits so long for those that are on their way to arrive or fail.
_MARGIN_DEG = 0.001  # About 100 m round the incidents, so that a single one has an area too.


class Flood:
    """One tool's openings, and the incidents that were left out. Both are known from its records."""

    def __init__(self, outbox: Outbox, now_s: float) -> None:
        self._outbox, self._records = outbox, outbox.records
        self._openings = defaultdict[tuple[str, bool], list[str]](list)
        """By table, and by whether they are gunshots: the incidents that were lately admitted."""
        for name, told in self._records.items():
            if told.table and told.opened_s > now_s - PERIOD_S:
                self._openings[told.table, is_shot(told.kind)].append(name)
        self.folded = [name for name, told in self._records.items() if told.folded]
        """The incidents that were left out since the last message, oldest first."""
        self._num_counted = 0
        """So many of them are in the message that is on its way."""
        self._due_s = now_s if self.folded else -math.inf
        self._failures: Failures | None = None

    def has_room(self, told: Told, table: str, limit: int | None, now_s: float) -> bool:
        """Return whether a table's limit allows another opening like this one."""
        openings = self._openings[table, is_shot(told.kind)]
        openings[:] = [each for each in openings if self._counts(each, now_s)]
        return limit is None or len(openings) < limit

    def admit(
        self, incident: Incident, table: str, limit: int | None, now_s: float
    ) -> Literal["admitted", "put back", "folded"]:
        """Decide on an opening that is due. Unless it is admitted, the outbox has been told."""
        if limit is None:
            return "admitted"
        name, told = incident.incident, self._records[incident.incident]
        has_room, openings = (
            self.has_room(told, table, limit, now_s),
            self._openings[table, is_shot(told.kind)],
        )
        arrived = [each for each in openings if self._records[each].opened]
        # By the latest that it may have been fired, since an array's clock may not be known yet.
        fired_s = max(incident.time_latest or 0.0, incident.last_time or 0.0)
        if has_room or (is_shot(incident.kind) and now_s < min(fired_s, told.heard_s) + NEW_S):
            if len(arrived) > limit:
                openings.remove(arrived[0])
            openings.append(name)
            told.table = table
            return "admitted"
        if len(arrived) < limit:
            self._outbox.put_back(name, now_s + _UNDECIDED_S)
            return "put back"
        if not self.folded:
            self._due_s = max(self._due_s, now_s + _GATHER_S)
        if not told.folded:
            told.folded = True
            self.folded.append(name)
        self._outbox.pass_over(incident, for_good=True)
        return "folded"

    def _counts(self, name: str, now_s: float) -> bool:
        told = self._records.get(name)
        return self._outbox.is_on_its_way(name) or bool(
            told and told.opened and told.opened_s > now_s - PERIOD_S
        )

    def forget(self, names: set[str]) -> None:
        """Leave incidents that have been retracted out of the next message."""
        for name in names:
            told = self._records.touch(name)
            told.folded, told.last_event = False, 0
        self.folded = [name for name in self.folded if name not in names]

    def is_due(self, now_s: float) -> bool:
        """Return whether it is time for a message."""
        return bool(self.folded) and now_s >= self._due_s

    def notice(self, newest: Sequence[Incident], link: str, now_s: float) -> Notice:
        """Return the message, given the newest of those incidents. Unless `told`, it is soon due again."""
        self._due_s, self._num_counted = now_s + _RETRY_S, len(self.folded)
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
        for name in self.folded[: self._num_counted]:
            self._records.touch(name).folded = False
        self.folded, self._due_s, self._failures = self.folded[self._num_counted :], now_s + PERIOD_S, None

    def failed(self, traits: Traits, began_s: float, now_s: float, refused: bool) -> None:
        """The tool has not acknowledged the message."""
        self._failures = self._failures or Failures(began_s)
        self._failures.add(traits, began_s, now_s, refused)
        self._due_s = max(self._due_s, self._failures.rest_until_s)
