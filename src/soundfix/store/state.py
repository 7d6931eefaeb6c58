"""What the ledger knows at one position of the log, and what it hands the archive to store."""

import zlib
from dataclasses import dataclass, field

import msgspec
import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.location import RegionState
from soundfix.model.tables import extended
from soundfix.site.feed.packed.lines import NO_LINES, PackedLines
from soundfix.site.storage.history import Head
from soundfix.store.records import CALIBRATOR, LEADER, DeviceHints, SeatName

NOBODY = 0
PAGE_PREFIX = "value/told/"
"""Settings with pages of what tools were told. They grow for ever, so only the archive has them."""

MARK = np.dtype(
    [
        ("count", "i8"),
        ("time_s", "f8"),
        ("boot", "i8"),
        ("boot_time_s", "f8"),
        # Open spans with no report: before its first, and in its longest leap. Each shrinks from below.
        ("gap_from_s", "f8", 2),
        ("gap_until_s", "f8", 2),
    ]
)
"""What bounds the times and boots of all of an array's reports."""
LAST_HEARD = np.dtype([("received_s", "f8"), ("sender", "i4")], align=True)
"""Of an array's newest report."""
STORED_MARK = extended(MARK, ("received_s", "f8"), ("sender", "i4"))


class Seat(msgspec.Struct):
    """A job that one node has at a time."""

    term: int = 0
    """Rises with each claim."""
    node: str = ""
    origin: int = NOBODY
    sequence: int = 0
    """What the holder's next record must carry."""
    pulse: int = 0
    """Counts the holder's signs of life in this term."""
    parts: tuple[bytes, ...] = ()
    """Of a calibration or a checkpoint that has not all arrived."""

    def gather(self, part: bytes, last: bool) -> bytes | None:
        """Take the next part, and with the last return the whole."""
        parts = (*self.parts, part)
        self.parts = () if last else parts
        return b"".join(parts) if last else None


def fingerprint(position: int, entry: bytes) -> tuple[int, int]:
    """Return what tells an entry from another log's at the same position."""
    return position, zlib.crc32(entry)


class State(msgspec.Struct):
    """The small part of the ledger, stored whole with every write to the archive."""

    position: int = 0
    """Of the last entry applied."""
    last_entry: tuple[int, int] = (0, 0)
    """Its `fingerprint`, unless an earlier release applied it."""
    format: int = 0
    """The latest that an entry of the log has had, from format 3 on."""
    cursor_base: int = 0
    """The site's first line has the next cursor. 0 until the site is founded."""
    gaps: list[tuple[int, int]] = []
    """For each restore, (a, b): no line has a < cursor <= b."""
    lost_lines: list[tuple[int, int]] = []
    """The same for those that were lost to damage."""
    cursor: int = 0
    epoch: int = 0
    """In force. epoch <= stored_epoch."""
    stored_epoch: int = 0
    published_s: float = 0.0
    received_s: float = 0.0
    revision_floor: int = 0
    next_report_id: int = 0
    checks: tuple[tuple[int, float], ...] = ()
    """`next_report_id` and `received_s` at two recent moments. A record checked before the first is void."""
    regions: list[RegionState] = []
    checkpoint: bytes | None = None
    seats: dict[SeatName, Seat] = msgspec.field(default_factory=lambda: {LEADER: Seat(), CALIBRATOR: Seat()})

    @property
    def floor_cursor(self) -> int:
        """The cursor that the last restore jumped to; 0 if there was none."""
        return self.gaps[-1][1] if self.gaps else 0

    @property
    def least_checked_id(self) -> int:
        """Applying a record needs no report below this id."""
        return self.checks[0][0] if self.checks else self.next_report_id

    @property
    def holes(self) -> list[tuple[int, int]]:
        """The `gaps` and the `lost_lines`, in order."""
        return sorted([*self.gaps, *self.lost_lines])

    @property
    def active_s(self) -> float:
        """When the site last published or received anything."""
        return max(self.published_s, self.received_s)

    @property
    def num_lines(self) -> int:
        """How many lines the feed has."""
        return self.cursor - self.cursor_base - sum(stop - start for start, stop in self.holes)

    def head(self) -> Head:
        """Return the end of the feed, as the core sees it."""
        return Head(
            cursor=self.cursor,
            epoch=self.epoch,
            published_s=self.published_s,
            revision_floor=self.revision_floor,
            floor_cursor=self.floor_cursor,
            next_report_id=self.next_report_id,
            regions=self.regions,
            checkpoint=self.checkpoint,
        )


class Setting(msgspec.Struct, frozen=True):
    """A value and the count of writes to it. A deleted one stays, so that a stale write cannot revive it."""

    key: str
    version: int = 0
    value: bytes | None = None


@dataclass(slots=True)
class Changes:
    """Everything between two positions of the log. The archive stores it whole or not at all."""

    state: State = field(default_factory=State)
    """At the later position."""
    arrays: list[str] = field(default_factory=list)
    kinds: list[str] = field(default_factory=list)
    """New names, in the roster's order."""
    reports: Table | None = None
    copies: list[Table] = field(default_factory=list)
    """`COPY` rows."""
    marks: tuple[int, Table] | None = None
    """Now and then, a report id, and for each array a `STORED_MARK` that covers the reports below it."""
    hints: DeviceHints = field(default_factory=DeviceHints)
    """Those that have changed, and perhaps others."""
    hint_blocks_kept: int | None = None
    """If given, only so many of the blocks of hints before this one are still needed."""
    lines: PackedLines = NO_LINES
    calibrations: list[tuple[int, bool, bytes]] = field(default_factory=list)
    """Epoch, whether it is a key frame, and block."""
    in_force: list[tuple[int, int, float]] = field(default_factory=list)
    """For each change of the epoch in force: from which, to which, and when."""
    settings: dict[str, Setting] = field(default_factory=dict)
