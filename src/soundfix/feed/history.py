"""What the core commits, and what it may ask about the past.

The archive answers for a running node, and memory answers in a replay. Both hold only what is committed.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import chain, compress
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.location import Location, RegionState

LABEL_BYTES = 24
LAST_CURSOR = 2**62
"""It is beyond any line's."""
SCAN_REPORTS = 10_000
"""This is about a megabyte."""
AT_HAND_S = 240.0
"""`read_back` reaches so far. A straggler is located in half of it, and its incident may be as old again."""
BACKLOG_AT_HAND_S = 900.0
"""It reaches so far for as long as it is asked to. That is 130 MB of the largest part's lines at its peak."""
CLOCK_SLACK_S = 5.0
"""A line is stamped by the leader's clock and a report by its node's, and they agree far better than this."""


class Revision(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A line of the feed. `report_ids` matches `location.reports` one for one, where that is kept.

    Every line has `time`, `kind`, `frame` and `region`, a retraction too. An event's id is "e" and
    the cursor of its first line in base 36; an incident's is "i" and that of its first event.
    """

    location: Location
    report_ids: list[int]
    labels: bytes = b""
    """Each report's array, by the site's number, boot and seq, in 8 bytes each. A line may lack them."""
    freed_arrays: Sequence[int] = ()
    """For a new line: the arrays that its event's last line listed, and that this one does not."""

    @property
    def arrays(self) -> set[int]:
        """The arrays among its `labels`."""
        return set(self.listed_arrays)

    @property
    def listed_arrays(self) -> Sequence[int]:
        """The same, report by report."""
        return memoryview(self.labels).cast("q")[:: LABEL_BYTES // 8]


class Transactions(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What the ledger must know of transactions besides its lines. Most are one line that frees nothing."""

    joined: list[int] = []
    """The rows that belong to the transaction of the row before them."""
    freed: dict[int, list[int]] = {}
    """By row: the reports that its event had, and that this line does not list."""
    first_fixes: list[int] = []
    """The rows that revise an event which had no position."""


class Batch(msgspec.Struct, frozen=True):
    """One step of a part's leader. Its lines are numbered on from the last that the leader knew of.

    The ledger may renumber or void them. So the next batch waits for the `Verdict`, unless it `is_pipelined`.
    """

    epoch: int
    """A stored calibration comes into force with the first batch that names it."""
    published_s: float
    revisions: list[Revision]
    regions: list[RegionState] | None = None
    """The states of all its part's regions, whenever any has changed."""
    checkpoint: bytes | None = None
    """The core's own note of its progress. The newest is handed back in `Head`."""
    part: int = 0
    plan: int = 0
    """The number of the last plan whose ground the checkpoint accounts for in full."""
    transactions: Transactions = Transactions()
    earlier_regions: list[RegionState] | None = None
    """The part's last `regions`, if they are known to have been committed."""
    is_pipelined: bool = False
    """Whether its lines are void unless those of the batch before it stood exactly as written."""


class Verdict(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What the ledger has made of a batch's lines. Its checkpoint counts only if none is void."""

    written_s: float
    """The batch's `published_s`."""
    cursors: list[int]
    """By row: the line's cursor, or 0 if it is void."""
    marked: list[int] = []
    """The rows that have been given the `delayed` mark."""
    least_epoch: int = 0
    """Such lines are void until their writer has entered this epoch."""
    published_s: float = 0.0
    """What its lines were stamped with, which is later than `written_s` if another part's clock is ahead."""

    def is_for(self, batch: Batch) -> bool:
        """Return whether it is for this batch, and not one of an earlier term."""
        return (self.written_s, len(self.cursors)) == (batch.published_s, len(batch.revisions))


class Following(NamedTuple):
    """A change of the arrays whose lines a core is told of."""

    arrays: Mask | None
    """By the site's numbers. The last entry stands for all further arrays, and None for every one."""
    from_report_id: int
    """The core is told of every line that lists one of their reports from this one on."""
    lines: list[Revision]
    """Those that concern the new arrays, from the first that history may lack."""


class News(NamedTuple):
    """What has been committed since a core last asked. History's other answers may lag behind it."""

    cursor: int
    epoch: int
    stored_cursor: int
    """Those answers have the lines up to here."""
    lines: list[Revision]
    """Those that concern the core, in order and until the first change, but for the verdict's."""
    verdict: Verdict | None
    changes: list[Following]


class Page(NamedTuple):
    """A short stretch of the feed."""

    lines: list[Revision]
    """At least those that concern the reader, in order."""
    cursor: int
    published_s: float
    """These two are of its first line. They are 0 and minus infinity if the feed has none so early."""
    arrays: Mask | None = None
    """The reader's, as in `Following`."""

    def report_ids(self, first_id: int) -> list[int]:
        """Return the rising ids of its reports from one on. Other ground's are dear to read, and left out."""
        ids = {each for line in self.lines for each in line.report_ids if each >= first_id}
        if ids and self.arrays is not None:
            numbered = [line for line in self.lines if line.labels]
            is_foreign = ~self.arrays.take(arrays_listed(numbered), mode="clip")
            ids.difference_update(
                compress(chain(*(line.report_ids for line in numbered)), is_foreign.tolist())
            )
        return sorted(ids)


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
    regions: dict[int, list[RegionState]] = {}
    checkpoints: dict[int, bytes] = {}
    """Both are by part, and of one moment."""
    kept_from_s: float = -np.inf
    """Retention has deleted the reports from before this time, so no earlier sound may be located again."""
    first_report_id: int = 0
    """The first that it has left."""


class History(Protocol):
    """Read access to the committed past. Tables are `REPORT` rows in rising order of id."""

    def head(self) -> Head:
        """Return the end of the feed and of the reports."""

    def reports_by_id(self, first_id: int, stop_id: int) -> Table:
        """Return the reports with first_id <= id < stop_id."""

    def reports_with_ids(self, ids: Ints) -> Table:
        """Return the reports with these ids, which rise."""

    def first_id_since(self, received_s: float, stop_id: int) -> int:
        """Return the id of the first report received at or after this time; `stop_id` if none before it."""

    def scan(self, first_id: int, stop_id: int) -> tuple[Table, int]:
        """Return up to about SCAN_REPORTS from the start of a range of ids, and the id to go on from."""

    def reports_around(self, since_s: float, until_s: float) -> Table:
        """Return the reports whose `received_s` or `array_time_s` is in [since_s, until_s)."""

    def reports_showing(self, spans_s: Floats, first_id: int, stop_id: int) -> Table:
        """Return the reports in this range of ids that are `showing` a time in these spans."""

    def calibrations(self, first: int, stop: int) -> Iterator[tuple[int, Calibration]]:
        """Yield the kept epochs with first <= number < stop, in order. A restore leaves a gap in them."""

    def calibration_at(self, time_s: float) -> Calibration:
        """Return the epoch that was in force at this time. The caller must not change it."""

    def events_between(
        self, since_s: float, until_s: float, cursor: int = LAST_CURSOR, arrays: Mask | None = None
    ) -> list[Revision]:
        """Return the live events whose `time` is in [since_s, until_s), as they stood at a cursor.

        It may leave out those that do not concern `arrays`, which is as in `Following`, or else the reader.
        """

    def lasting_between(self, since_s: float, until_s: float, cursor: int, arrays: Mask) -> list[Revision]:
        """Do the same, but it may leave out every event that has a position, and is no saw's and no run's."""

    def read_back(self, since_s: float) -> bool:
        """Return whether the reader's own lines since this time are cheap to read. If not, prepare a few."""

    def page_before(self, cursor: int) -> Page:
        """Return the stretch of the feed that ends just before a cursor."""

    def news(self, after: int | None, sent: list[Batch]) -> News | None:
        """Return what has been committed since the last news, whose cursor is `after`; or None to wait.

        A new reader gives None, and gets all that the other answers may lack. One that has `sent` batches
        with lines waits for all their verdicts, and gets them as one.
        """

    def of(self, arrays: Ints) -> "History":
        """Return a view that may leave out whatever does not concern these arrays, unless it is named by id.

        Where arrays have the site's numbers, its calibrations cover the whole of their districts.
        """

    def opener(self) -> Callable[[], "History"]:
        """Return what gives the backfill's executor, wherever it runs, at least all that is here now."""


def arrays_listed(lines: Sequence[Revision]) -> Ints:
    """Return the array of each of some lines' `labels`, end to end."""
    return np.frombuffer(b"".join([line.labels for line in lines]), np.int64)[:: LABEL_BYTES // 8]


def merged_regions(by_part: Mapping[int, list[RegionState]]) -> list[RegionState]:
    """Return every region's state. One that has just changed parts is listed by both, and has the newer."""
    merged: dict[str, RegionState] = {}
    for _, regions in sorted(by_part.items()):
        for region in regions:
            if region.published > merged.setdefault(region.region, region).published:
                merged[region.region] = region
    return list(merged.values())


def is_deleted(reports: Table) -> Mask:
    """Return which rows only keep the id of a report that retention has deleted. They have no receipt."""
    return np.asarray((reports["seq"] < 0) & (reports["received_s"] == 0))


def showing(reports: Table, spans_s: Floats) -> Mask:
    """Return which reports' `array_time_s` is in any of some (n, 2) spans, which rise and do not overlap."""
    return np.asarray(spans_s.ravel().searchsorted(reports["array_time_s"], "right") % 2 == 1)
