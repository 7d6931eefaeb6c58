"""What the ledger knows at one position of the log, and what it hands the archive to store."""

import zlib
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property

import msgspec
import numpy as np

from soundfix.feed.history import Head, merged_regions
from soundfix.feed.packed.lines import NO_LINES, PackedLines
from soundfix.model.arrays import Table
from soundfix.model.location import RegionReason, RegionState
from soundfix.model.tables import extended
from soundfix.store.schema.district_state import Districts, Link
from soundfix.store.schema.records import (
    CALIBRATOR,
    LEADER,
    DeviceHints,
    SeatName,
    district_seat,
    part_seat,
    seat_kind,
)

NOBODY = 0
MOST_EPOCHS_BEHIND = 32
"""The lines of a writer that is further behind are void. A cut site makes so many in two minutes."""
MOST_UNSEEN_LINES = 2**16
"""A batch that has missed more lines is void. The largest site publishes so many in 3 s."""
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
    """The pieces of a block, such as a checkpoint, that has not all arrived."""
    other_parts: dict[str, tuple[bytes, ...]] = {}
    """The same by topic, for what the holder sends meanwhile."""
    stood_as_written: bool = False
    """Whether the ledger changed nothing that the holder knew of its last batch of lines."""

    def gather(self, part: bytes, last: bool, topic: str = "") -> bytes | None:
        """Take the next piece, and with the last return the whole. Blocks of different topics may overlap."""
        if last and not (topic or self.parts):
            return part
        parts = (*(self.other_parts.get(topic, ()) if topic else self.parts), part)
        if topic:
            self.other_parts = self.other_parts | {topic: () if last else parts}
        else:
            self.parts = () if last else parts
        return b"".join(parts) if last else None


def fingerprint(position: int, entry: bytes) -> tuple[int, int]:
    """Return what tells an entry from another log's at the same position."""
    return position, zlib.crc32(entry)


class State(msgspec.Struct, dict=True):
    """The small part of the ledger, stored whole with every write to the archive.

    Its lists and mappings are replaced, and never changed, so that a copy may share them.
    """

    position: int = 0
    """Of the last entry applied."""
    last_entry: tuple[int, int] = (0, 0)
    """Its `fingerprint`, unless an earlier release applied it."""
    format: int = 0
    """The latest that an entry of the log has had, from format 3 on."""
    digest: int = 0
    """A running checksum of what each record did. Nodes that have applied the same entries have the same."""
    cursor_base: int = 0
    """The site's first line has the next cursor. 0 until the site is founded."""
    gaps: list[tuple[int, int]] = []
    """For each restore, (a, b): no line has a < cursor <= b."""
    lost_lines: list[tuple[int, int]] = []
    """The same for those that were lost to damage."""
    num_lost_reports: int = 0
    cursor: int = 0
    epoch: int = 0
    """In force. epoch <= stored_epoch."""
    stored_epoch: int = 0
    districts: Districts = msgspec.field(default_factory=Districts)
    published_s: float = 0.0
    received_s: float = 0.0
    revision_floor: int = 0
    next_report_id: int = 0
    moments: tuple[tuple[int, float], ...] = ()
    """`cursor` and `published_s` at two recent moments. A batch that had not seen the first is void."""
    frames: list[str] = []
    """The names of those of `stored_epoch`."""
    ended_frames: dict[int, list[str]] = {}
    """By recent epoch: those that the epoch before it had, and that it has not."""
    checks: tuple[tuple[int, float], ...] = ()
    """`next_report_id` and `received_s` at two recent moments. A record checked before the first is void."""
    site_regions: list[RegionState] = msgspec.field(default_factory=list, name="regions")
    site_checkpoint: bytes | None = msgspec.field(default=None, name="checkpoint")
    """Formats 1 and 2 have these two, which become part 0's."""
    part_regions: dict[int, list[RegionState]] = {}
    checkpoints: dict[int, bytes] = {}
    """By part. That of a former part stays until `forget_part`."""
    checkpoint_plans: dict[int, int] = {}
    """By part: the `Batch.plan` of its checkpoint."""
    seats: dict[SeatName, Seat] = msgspec.field(default_factory=lambda: {LEADER: Seat(), CALIBRATOR: Seat()})
    closed_term: int = 0
    """The highest of any seat that has closed. New seats begin there, so a name may be used again."""
    placing: dict[SeatName, list[str]] = {}
    """As in the last `Placing`."""

    def __post_init__(self) -> None:
        if self.site_regions:
            self.put_regions(0, self.site_regions)
        if self.site_checkpoint:
            self.put_checkpoint(0, self.site_checkpoint)
        self.site_regions, self.site_checkpoint = [], None

    def __reduce__(self) -> tuple[object, ...]:
        """Pickle's own way would hold Python's lock for milliseconds on a large site."""
        return _decode_state, (msgspec.msgpack.encode(self), type(self))

    @cached_property
    def regions(self) -> list[RegionState]:
        """Every region's state. Where several parts list one, as when it has moved, the newest counts."""
        return merged_regions(self.part_regions)

    def put_regions(self, part: int, changed: list[RegionState], gone: Collection[str] | None = None) -> None:
        """Change some of a part's regions, and drop those that are `gone`; by default, all the others."""
        if gone is not None and not gone and self._update_regions(part, changed):
            return
        if gone is not None:
            kept = {each.region: each for each in self.part_regions.get(part, ()) if each.region not in gone}
            changed = list((kept | {each.region: each for each in changed}).values())
        self._replace_regions(part, self.part_regions | {part: changed})

    @cached_property
    def _region_places(self) -> dict[str, int]:
        return {each.region: place for place, each in enumerate(self.regions)}

    def _update_regions(self, part: int, changed: list[RegionState]) -> bool:
        """Take later states of regions that are shown as this part has them, or else return False.

        Nearly every change is such, and the others cost a pass over all of the site's regions.
        """
        own, shown = {each.region: each for each in self.part_regions.get(part, ())}, list(self.regions)
        for each in changed:
            old = own.get(each.region)
            if old is None or each.published < old.published:
                return False
            if shown[place := self._region_places[each.region]] is not old:
                return False
            own[each.region] = shown[place] = each
        self.part_regions, vars(self)["regions"] = self.part_regions | {part: list(own.values())}, shown
        return True

    def _replace_regions(self, part: int, by_part: dict[int, list[RegionState]]) -> None:
        """Take lists that differ only in this part's. An older state that now shows is dated anew."""
        listed_s = {each.region: each.published for each in self.part_regions.get(part, ())}
        self.part_regions = by_part
        for cached in ("regions", "_region_places"):
            vars(self).pop(cached, None)
        if anew := {
            each: msgspec.structs.replace(each, published=max(self.published_s, listed_s[each.region]))
            for each in self.regions
            if each.published < listed_s.get(each.region, 0.0)
        }:
            self.part_regions = {key: [anew.get(each, each) for each in own] for key, own in by_part.items()}
            vars(self).pop("regions")

    def served_regions(self, part: int) -> list[RegionState]:
        """Return the regions that are shown as a part has them, but for those already marked as unserved."""
        shown = set(self.regions).intersection(self.part_regions.get(part, ()))
        return [each for each in self.regions if each in shown and each.reason != RegionReason.UNSERVED]

    def put_checkpoint(self, part: int, checkpoint: bytes) -> None:
        """Replace a part's checkpoint."""
        self.checkpoints = self.checkpoints | {part: checkpoint}

    def add_epoch(self, frames: list[str]) -> None:
        """Count an epoch that has been stored, given the names of its frames."""
        self.stored_epoch += 1
        ended = self.ended_frames | {self.stored_epoch: sorted(set(self.frames).difference(frames))}
        oldest = self.epoch - MOST_EPOCHS_BEHIND
        self.ended_frames = {epoch: names for epoch, names in ended.items() if names and epoch > oldest}
        self.frames = frames

    def forget_part(self, part: int) -> None:
        """Drop the checkpoint and the regions of a former part, whose ground others have taken over."""
        self.checkpoints = {each: kept for each, kept in self.checkpoints.items() if each != part}
        self._replace_regions(part, {each: kept for each, kept in self.part_regions.items() if each != part})

    def set_seats(self, kind: SeatName, numbers: Iterable[int]) -> None:
        """Make these parts' or districts' the only seats of their kind, but for the one that names it."""
        names = [kind, *map(part_seat if kind == LEADER else district_seat, numbers)]
        closed = {name for name in self.seats if seat_kind(name) == kind}.difference(names)
        self.closed_term = max([self.closed_term, *(self.seats[name].term for name in closed)])
        opened = {name: Seat(self.closed_term) for name in names if name not in self.seats}
        self.seats = {name: seat for name, seat in self.seats.items() if name not in closed} | opened

    def seats_of(self, node: str, kind: SeatName) -> list[SeatName]:
        """Return the seats of a kind that a node should hold or stand by for."""
        listed = (name for name, nodes in self.placing.items() if node in nodes)
        return [name for name in listed if name in self.seats and seat_kind(name) == kind]

    @property
    def floor_cursor(self) -> int:
        """The cursor that the last restore jumped to; 0 if there was none."""
        return self.gaps[-1][1] if self.gaps else 0

    @property
    def least_checked_id(self) -> int:
        """Applying a record needs no report below this id."""
        return self.checks[0][0] if self.checks else self.next_report_id

    @property
    def least_seen(self) -> int:
        """Judging a batch needs no line up to this cursor."""
        first = self.moments[0][0] if self.moments else self.cursor
        oldest = max(first, self.cursor - MOST_UNSEEN_LINES, self.cursor_base)
        if self.gaps or self.lost_lines:
            oldest = max(oldest, *(stop for _, stop in self.holes))
        return min(oldest, self.cursor)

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

    @property
    def num_lost_lines(self) -> int:
        """How many it has lost to damage."""
        return sum(stop - start for start, stop in self.lost_lines)

    def head(self) -> Head:
        """Return the end of the feed, as a part's core sees it."""
        return Head(
            cursor=self.cursor,
            epoch=self.epoch,
            published_s=self.published_s,
            revision_floor=self.revision_floor,
            floor_cursor=self.floor_cursor,
            next_report_id=self.next_report_id,
            regions=self.part_regions,
            checkpoints=self.checkpoints,
        )


class _ToStore(State):
    """A state that is only to be stored. The process that stores it leaves its largest fields encoded."""

    districts: msgspec.Raw = msgspec.Raw()  # type: ignore[assignment]
    part_regions: msgspec.Raw = msgspec.Raw()  # type: ignore[assignment]
    seats: msgspec.Raw = msgspec.Raw()  # type: ignore[assignment]
    placing: msgspec.Raw = msgspec.Raw()  # type: ignore[assignment]


def _decode_state(data: bytes, kind: type[State]) -> State:
    return msgspec.msgpack.decode(data, type=kind)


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
    links: list[tuple[int, Link]] = field(default_factory=list)
    """The districts' plans and versions, each with its block number."""
    in_force: list[tuple[int, int, float]] = field(default_factory=list)
    """For each change of the epoch in force: from which, to which, and when."""
    settings: dict[str, Setting] = field(default_factory=dict)
    same_checkpoints: frozenset[int] = frozenset()
    """The parts whose checkpoints the archive has, and which are empty in `state`."""

    def without_checkpoints(self, stored: Mapping[int, bytes]) -> "Changes":
        """Return the changes for an archive that has written these checkpoints. They may take megabytes."""
        own = self.state.checkpoints
        same = frozenset(part for part, each in own.items() if each is stored.get(part))
        state = _ToStore(**msgspec.structs.asdict(self.state))
        state.checkpoints = own | dict.fromkeys(same, b"")
        return replace(self, state=state, same_checkpoints=same)
