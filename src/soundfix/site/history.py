"""What the core commits, and what it may ask about the past.

The archive answers for a running node, and memory answers in a replay. Both hold only what is committed.
"""

from collections.abc import Callable
from typing import Protocol

import msgspec

from soundfix.model.arrays import Table
from soundfix.model.location import Location, RegionState

MOST_LINES_FOLLOWED = 20_000
"""A standby that is further behind the feed than this does better to read the present afresh."""


class Revision(msgspec.Struct, frozen=True, gc=False):
    """A line of the feed. `report_ids` matches `location.reports` one for one, where that is kept.

    Every line has `time`, `kind`, `frame` and `region`, a retraction too. An event's id is "e" and
    the cursor of its first line in base 36; an incident's is "i" and that of its first event.
    """

    location: Location
    report_ids: list[int]

    def outline(self) -> "Revision":
        """Return it without the names of its reports, which are most of its memory. The core goes by ids."""
        return Revision(msgspec.structs.replace(self.location, reports=None), self.report_ids)


class Batch(msgspec.Struct, frozen=True):
    """One step of the feed, committed whole or not at all. Cursors rise by one from line to line."""

    epoch: int
    """A stored calibration comes into force with the first batch that names it."""
    published_s: float
    revisions: list[Revision]
    regions: list[RegionState] | None = None
    """Every region's state, whenever any has changed."""
    checkpoint: bytes | None = None
    """The core's own note of its progress. The newest is handed back in `Head`."""


class Head(msgspec.Struct, frozen=True):
    """Where the committed feed ends."""

    cursor: int = 0
    """The next line's cursor is one more."""
    epoch: int = 0
    published_s: float = 0.0
    revision_floor: int = 0
    """A further revision of an event from before a restore must exceed this."""
    floor_cursor: int = 0
    """The cursor at that restore. Events first published after it are not affected."""
    next_report_id: int = 0
    regions: list[RegionState] = []
    checkpoint: bytes | None = None


class History(Protocol):
    """Read access to the committed past. Tables are `REPORT` rows in rising order of id."""

    def head(self) -> Head:
        """Return the end of the feed and of the reports."""

    def reports_by_id(self, first_id: int, stop_id: int) -> Table:
        """Return the reports with first_id <= id < stop_id."""

    def reports_around(self, since_s: float, until_s: float) -> Table:
        """Return the reports whose `received_s` or `array_time_s` is in [since_s, until_s)."""

    def events_between(self, since_s: float, until_s: float) -> list[Revision]:
        """Return the newest revision of each event whose `time` is in [since_s, until_s), retracted too."""

    def lines_between(self, after: int, last: int) -> list[Revision]:
        """Return the lines with after < cursor <= last, which are among the newest MOST_LINES_FOLLOWED."""

    def lines_before(self, cursor: int) -> list[Revision]:
        """Return a few of the last lines before a cursor, in order; none only if history has none."""

    def opener(self) -> Callable[[], "History"]:
        """Return what gives the backfill's executor, wherever it runs, at least all that is here now."""
