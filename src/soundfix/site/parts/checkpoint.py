"""What the feed does not say about a part's progress, and how that passes to whoever takes its arrays over.

A checkpoint names some arrays, and says what was still to be done for them. That never becomes false: an old
one only asks for more work. So whoever gains an array, as a standby or by a new plan, takes the checkpoint of
the latest plan that names it. An array that none names is owed from its first report.

Invariant: once a stored checkpoint names an array, one always does. A part that loses arrays carries its last
word on them within its later checkpoints, until it sees that of a later plan.
"""

import zlib
from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from soundfix.feed.history import LAST_CURSOR
from soundfix.locate.habits import CRAG_BYTES
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.numbering import UNNUMBERED
from soundfix.model.tables import joined
from soundfix.site.backfill.ranges import STORED_DEBT, SUSPECT, as_ranges, pack_ranges, unpack_ranges
from soundfix.site.backfill.unread_reports import Doubt
from soundfix.site.feed.storms import PastPeal
from soundfix.site.health.lost_sounds import LostSound
from soundfix.site.health.reachability import Verdicts
from soundfix.site.parts.ground import Ground

_MOST_PARTS_CACHED = 64

_Value = TypeVar("_Value")
_Spans = dict[int, tuple[int, int]]
"""By array: a first and a last id."""
_Shared = tuple[int, int, bytes]
"""The same for many arrays, which follow by `pack_numbers`."""


class _Named(Verdicts, frozen=True):
    """The fields of a `Checkpoint` that say which arrays it names, and those that operators are shown."""

    plan_number: int = 0
    """That of the last plan whose ground its writer had taken over in full."""
    arrays: bytes = b""
    """The site's number for each local one, by `pack_numbers`. It is empty if they are the same."""
    own: bytes = b""
    """A bit for each local number: whether it names that array."""
    owns_from: int = 0
    """It also names every array whose number in the site is at least this."""
    withdrawals: dict[str, int] = msgspec.field(default_factory=dict)
    """`Withdrawals.progress`."""
    owed: bytes = b""
    """The backfill's debts, as `STORED_DEBT` rows by `pack_ranges`."""
    old_owed: bytes = b""
    """The same, for what has been set apart as old."""


class _Outline(_Named, msgspec.Struct, frozen=True):
    """As much of a stored `Checkpoint` as is quick to read."""

    former: list[_Named] = []


class Checkpoint(_Named, msgspec.Struct, frozen=True):
    """A later release may add fields, but not `unresolved` or `plan`, which stored ones may have.

    It may be some seconds behind the feed, so it says how far it has got with reports, epochs and lines.
    Arrays go by its writer's local numbers.
    """

    former: "list[Checkpoint]" = []
    """Those of the arrays that its part has lost, and that no other has yet been seen to take."""
    unread: bytes = b""
    """A bit for each local number: whether its writer was locating without that array."""
    done_report_id: int = 0
    """Every earlier report is on the feed, or is of no use, or is among the debts or doubts."""
    doubts: list[Doubt] = []
    suspected: bytes = b""
    """`Misreadings.progress`."""
    epoch: int = 0
    """The reports that the epochs up to this one have shown to be spoiled are done with, or are owed."""
    seams_epoch: int | None = None
    """The same for their slight seams, whose search for twins may be further behind. None means `epoch`."""
    last_change: int = 0
    """The same for the arrays' changes up to this number."""
    settled_cursor: int = 0
    """`Unsettled.settled_cursor`."""
    lost_sounds: list[LostSound] = []
    """`LostSounds.open`."""
    peals: list[PastPeal] = []
    """`Storms.going_on`."""
    unsearched: list[tuple[int, int]] = []
    """`Unplaced.unsearched`."""
    lags_s: dict[int, float] = {}
    """This and the next three are the properties of `LiveSpans`."""
    unseen_s: dict[int, float] = {}
    good_ages: list[int] = []
    raised_s: float = 0.0
    site_habits: dict[str, bytes] = {}
    crag_arrays: bytes = b""
    crag_codes: bytes = b""
    """These three are for `Locator.learn`."""
    debts: _Spans = {}
    shared_debts: list[_Shared] = []
    old_debts: _Spans = {}
    old_shared_debts: list[_Shared] = []
    suspects: _Spans = {}
    """Releases up to 0.8.0 stored these five, which `decode` turns into ranges."""

    @classmethod
    def decode(cls, stored: bytes | None) -> "Checkpoint":
        """Read one of `Head.checkpoints`."""
        return msgspec.msgpack.decode(stored, type=cls)._with_ranges() if stored else cls()

    def _with_ranges(self) -> "Checkpoint":
        """How far out an earlier release's suspects were is not known, nor how far they had been read."""
        suspects = _as_ranges(SUSPECT, self.suspects, [], cursor=LAST_CURSOR, is_gross=True)
        return replace(
            self,
            owed=self.owed or pack_ranges(_as_ranges(STORED_DEBT, self.debts, self.shared_debts)),
            old_owed=self.old_owed
            or pack_ranges(_as_ranges(STORED_DEBT, self.old_debts, self.old_shared_debts)),
            suspected=self.suspected or pack_ranges(suspects),
            former=[each._with_ranges() for each in self.former],
            debts={},
            shared_debts=[],
            old_debts={},
            old_shared_debts=[],
            suspects={},
        )

    def with_habits(self, site_habits: dict[str, bytes], arrays: Ints, crags: Ints) -> "Checkpoint":
        """Return it with what its locator has learned."""
        codes = crags.astype(np.uint8).tobytes()
        return replace(self, site_habits=site_habits, crag_arrays=pack_numbers(arrays), crag_codes=codes)

    def crags(self) -> tuple[Ints, Ints]:
        """Return the arrays and the crags of `with_habits`."""
        codes = np.frombuffer(self.crag_codes, np.uint8).reshape(-1, CRAG_BYTES)
        return unpack_numbers(self.crag_arrays), codes.astype(np.int64)

    def were_unread(self, arrays: Ints) -> Mask:
        """Return which of some local numbers are `unread`."""
        return np.unpackbits(np.frombuffer(self.unread + b"\0", np.uint8)).take(arrays, mode="clip") > 0

    def renumbered(self, numbers: Ints) -> "Checkpoint":
        """Return it with each array's entries under a new number, or without them where that is NO_ROW."""
        table = np.append(numbers, NO_ROW)

        def each_of(arrays: Ints | list[int]) -> Ints:
            return table.take(np.asarray(arrays, np.int64), mode="clip")

        def kept(arrays: Ints | list[int]) -> Ints:
            return np.sort((new := each_of(arrays))[new != NO_ROW])

        def keyed(values: dict[int, _Value]) -> dict[int, _Value]:
            pairs = zip(each_of(list(values)).tolist(), values.values(), strict=True)
            return {array: value for array, value in pairs if array != NO_ROW}

        def ranged(packed: bytes, dtype: np.dtype[np.void]) -> bytes:
            ranges = unpack_ranges(packed, dtype)
            ranges["array"] = each_of(ranges["array"])
            return pack_ranges(ranges.compress(ranges["array"] != NO_ROW))

        def moved(codes: bytes) -> bytes:
            new = np.zeros(table.max() + 2, np.uint8)
            new[each_of(np.arange(len(codes)))] = np.frombuffer(codes, np.uint8)
            return new[:NO_ROW].tobytes().rstrip(b"\0")

        doubted = zip(self.doubts, each_of([doubt.array for doubt in self.doubts]).tolist(), strict=True)
        with_crags, codes = self.crags()
        with_crags = each_of(with_crags)
        return replace(
            self,
            unreachable=kept(self.unreachable).tolist(),
            beat_gaps=moved(self.beat_gaps),
            patiences=moved(self.patiences),
            overdue=_as_bits(kept(self.overdue_arrays())),
            owed=ranged(self.owed, STORED_DEBT),
            old_owed=ranged(self.old_owed, STORED_DEBT),
            doubts=[replace(doubt, array=array) for doubt, array in doubted if array != NO_ROW],
            suspected=ranged(self.suspected, SUSPECT),
            lost_sounds=[
                replace(each, arrays=kept(each.arrays).tolist(), unproven=kept(each.unproven).tolist())
                for each in self.lost_sounds
            ],
            peals=[replace(each, arrays=kept(each.arrays).tolist()) for each in self.peals],
            lags_s=keyed(self.lags_s),
            unseen_s=keyed(self.unseen_s),
            good_ages=kept(self.good_ages).tolist(),
        ).with_habits(self.site_habits, with_crags[with_crags != NO_ROW], codes[with_crags != NO_ROW])

    def naming(self, own: Mask, ground: Ground, plan_number: int, covered: Ground) -> "Checkpoint":
        """Return it as that of some of a ground's own arrays, given by local number.

        Its writer locates with the arrays of the ground that its epoch has `covered`.
        """
        if ground.site_numbers is None:
            return replace(self, plan_number=plan_number)
        has_all, arrays = plan_number == ground.assignment.plan, np.arange(len(ground.site_numbers))
        return replace(
            self,
            plan_number=plan_number,
            arrays=_packed_ground(ground),
            own=_as_bits(np.flatnonzero(own)),
            unread=_as_bits(arrays[~(ground.reads(arrays) & covered.reads(arrays))]),
            owns_from=ground.assignment.owns_from if has_all else UNNUMBERED,
        )

    def succeeding(self, last: "Checkpoint", stored: Mapping[int, bytes], num_arrays: int) -> "Checkpoint":
        """Return it with all that its part's last one says of arrays that nobody else has taken over."""
        former = []
        for each in (last, *last.former):
            if (each.arrays, each.own, each.owns_from) == (self.arrays, self.own, self.owns_from):
                continue
            numbers, was_own = _scope(each, num_arrays)
            own = was_own & ~_names(self, numbers)
            for later in (scope for packed in stored.values() for scope in _scopes(packed)):
                if later.plan_number > each.plan_number and own.any():
                    own[own] = ~_names(later, numbers[own])
            if own.any() and each is not last and np.array_equal(own, was_own):
                former.append(each)
            elif own.any():
                rest = each.renumbered(np.where(own | ~was_own, np.arange(len(own)), NO_ROW))
                former.append(
                    replace(rest, own=_as_bits(np.flatnonzero(own)), owns_from=UNNUMBERED, former=[])
                )
        return replace(self, former=former)


def last_checkpoints(
    stored: Mapping[int, bytes], ground: Ground, arrays: Ints
) -> Iterator[tuple[Ints, Checkpoint | None]]:
    """Yield some local numbers in groups, each with the checkpoint that last named it, if any did.

    That is in the ground's local numbers. Besides the group's entries, it has those of its writer's margin
    which the ground reads, since a correction may owe a look to any report of an event.
    Its `unread` are among all the arrays that the ground numbers.
    """
    site_numbers = arrays if ground.site_numbers is None else ground.site_numbers[arrays]
    count = ground.num_site_arrays if ground.site_numbers is None else len(ground.site_numbers)
    scopes = [(scope, packed, k) for packed in stored.values() for k, scope in enumerate(_scopes(packed))]
    for scope, packed, k in sorted(scopes, key=lambda each: -each[0].plan_number):
        if len(arrays) and (named := _names(scope, site_numbers)).any():
            whole = Checkpoint.decode(packed)
            numbers, own = _scope(scope, max(ground.num_site_arrays, int(site_numbers.max()) + 1))
            numbers = ground.local(numbers)
            wanted = np.isin(numbers, arrays[named]) | (~own & ground.reads(numbers))
            found = (whole, *whole.former)[k]
            read = numbers[~found.were_unread(np.arange(len(numbers)))]
            unread = np.ones(count, np.bool_)
            unread[read[read < len(unread)]] = False
            found = replace(found, unread=np.packbits(unread).tobytes())
            yield arrays[named], found.renumbered(np.where(wanted, numbers, NO_ROW))
            arrays, site_numbers = arrays[~named], site_numbers[~named]
    if len(arrays):
        yield arrays, None if stored else Checkpoint()


def site_verdicts(stored: Mapping[int, bytes], num_arrays: int) -> Verdicts:
    """Return which arrays are unreachable and overdue, each by the part that last owned it."""
    unreachable, overdue = np.zeros((2, num_arrays), np.bool_)
    for each in sorted(map(_decode_outline, stored.values()), key=lambda each: each.plan_number):
        numbers, own = _scope(each, num_arrays)
        rows = np.flatnonzero(own & (numbers < num_arrays))
        unreachable[numbers[rows]] = np.isin(rows, each.unreachable)
        overdue[numbers[rows]] = np.isin(rows, each.overdue_arrays())
    return Verdicts(np.flatnonzero(unreachable).tolist(), overdue=np.packbits(overdue).tobytes())


def neighbours_unreachable(stored: Mapping[int, bytes], ground: Ground) -> Iterator[tuple[Ints, int]]:
    """Yield each other part's own unreachable arrays, by a ground's local numbers, and its `judged_id`."""
    for arrays, judged_id in (_own_unreachable(each) for part, each in stored.items() if part != ground.part):
        yield ground.local(arrays), judged_id


def withdrawals_progress(stored: Mapping[int, bytes]) -> list[dict[str, int]]:
    """Return `Checkpoint.withdrawals` for each part."""
    return [_decode_outline(packed).withdrawals for packed in stored.values()] or [{}]


class Backlog(msgspec.Struct, frozen=True):
    """What the backfill could locate now, and has not yet."""

    arrays: int
    """How many arrays have such reports."""
    age_s: float
    """How long the oldest of them has been waiting for its turn."""


def site_backlog(stored: Mapping[int, bytes], now_s: float) -> Backlog | None:
    """Return what all the parts owe, if anything. Reports that wait for a clock do not count."""
    arrays, due_s = np.concatenate([np.zeros((2, 0), np.int64), *map(_due_debts, stored.values())], axis=1)
    if not (is_due := due_s <= now_s).any():
        return None
    return Backlog(int(np.count_nonzero(np.bincount(arrays[is_due]))), round(now_s - float(due_s.min())))


def pack_numbers(numbers: Ints) -> bytes:
    """Return some arrays' numbers in about a byte each, if they mostly rise."""
    steps = np.diff(numbers, prepend=0).astype("<i4")
    return zlib.compress(steps.view(np.uint8).reshape(-1, 4).T.tobytes(), 1)


def unpack_numbers(packed: bytes) -> Ints:
    """Undo `pack_numbers`."""
    planes = np.frombuffer(packed and zlib.decompress(packed), np.uint8).reshape(4, -1)
    return np.cumsum(np.frombuffer(planes.T.tobytes(), "<i4"), dtype=np.int64)


@lru_cache(maxsize=1)
def _packed_ground(ground: Ground) -> bytes:
    return b"" if ground.site_numbers is None else pack_numbers(ground.site_numbers)


_decode_outline = msgspec.msgpack.Decoder(_Outline).decode


@lru_cache(maxsize=_MOST_PARTS_CACHED)
def _own_unreachable(packed: bytes) -> tuple[Ints, int]:
    outline = _decode_outline(packed)
    listed = np.array(outline.unreachable, np.int64)
    numbers, own = _scope(outline, int(listed.max(initial=0)) + 1)
    listed = listed[listed < len(numbers)]
    return numbers[listed[own[listed]]], outline.judged_id


def _scopes(packed: bytes) -> list[_Named]:
    outline = _decode_outline(packed)
    return [outline, *outline.former]


@lru_cache(maxsize=_MOST_PARTS_CACHED)
def _due_debts(packed: bytes) -> Ints:
    """Return (2, n): the site's number and `due_s` of each debt with a clock in a stored checkpoint."""
    found = []
    for scope in _scopes(packed):
        debts = joined(*(unpack_ranges(each, STORED_DEBT) for each in (scope.owed, scope.old_owed)))
        debts = debts.compress(debts["due_s"] > 0)
        numbers, _ = _scope(scope, int(debts["array"].max(initial=0)) + 1)
        found.append([numbers.take(debts["array"], mode="clip"), debts["due_s"]])
    return np.concatenate(found, axis=1)


def _scope(checkpoint: _Named, num_arrays: int) -> tuple[Ints, Mask]:
    """Return, by its writer's local number, each array's number in the site and whether it is named."""
    numbers = unpack_numbers(checkpoint.arrays) if checkpoint.arrays else np.arange(num_arrays)
    bits = np.frombuffer(checkpoint.own + b"\0", np.uint8)
    return numbers, (np.unpackbits(bits, count=len(numbers)) > 0) | (numbers >= checkpoint.owns_from)


def _names(checkpoint: _Named, arrays: Ints) -> Mask:
    """Return which of some arrays, given by the site's numbers, a checkpoint names."""
    numbers, own = _scope(checkpoint, 8 * len(checkpoint.own))
    return np.asarray(np.isin(arrays, numbers[own], kind="table") | (arrays >= checkpoint.owns_from))


def _as_ranges(dtype: np.dtype[np.void], single: _Spans, shared: list[_Shared], **columns: object) -> Table:
    first_ids, last_ids = np.array(list(single.values()), np.int64).reshape(-1, 2).T
    return joined(
        as_ranges(dtype, np.array(list(single), np.int64), first_ids, last_ids, **columns),
        *(as_ranges(dtype, unpack_numbers(arrays), first, last, **columns) for first, last, arrays in shared),
    )


def _as_bits(arrays: Ints) -> bytes:
    return np.packbits(np.bincount(arrays) > 0).tobytes()
