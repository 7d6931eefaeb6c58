"""The steps of a `Feed` record, and how a core's batch becomes some.

A step is one byte that says whether its batch goes on, and then a piece of a `PackedBatch`. In formats 1
and 2 it was an `OldStep`, whose first byte is neither of those.
"""

import math
from collections.abc import Iterator

import msgspec

from soundfix.feed.history import Batch, Transactions
from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.packing import JsonLine, pack
from soundfix.model.location import RegionState
from soundfix.model.report import Roster
from soundfix.store.schema.records import PART_BYTES

GOES_ON = 0
ENDS = 1


class RegionChanges(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """How a part's regions differ from those of its last batch that had any."""

    changed: list[RegionState]
    gone: list[str] | None
    """None stands for all that have not `changed`."""


class PackedBatch(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A `Batch` as the log holds it."""

    epoch: int
    published_s: float
    seen: int = 0
    """Its writer knew the feed up to this cursor, and numbered its lines from the next."""
    heads: bytes = b""
    bodies: bytes = b""
    """These two are as `PackedLines.encode` gives them."""
    transactions: Transactions = Transactions()
    frames: list[str] = []
    """Those of its lines, but for the retractions."""
    regions: RegionChanges | None = None
    checkpoint: bytes | None = None
    plan: int = 0
    is_pipelined: bool = False
    closed_s: float = 0.0
    """When its writer had finished it. Its lines are stamped no earlier, and judged late by that."""

    def lines(self) -> PackedLines:
        """Return its lines with their writer's own numbers."""
        return PackedLines.decode(self.heads, self.bodies, self.seen + 1, self.epoch, self.published_s)

    def steps(self) -> Iterator[bytes]:
        """Yield it in steps of PART_BYTES. It takes effect with the last."""
        decode_batch(whole := _encode(self))
        for start in range(0, len(whole), PART_BYTES):
            mark = GOES_ON if start + PART_BYTES < len(whole) else ENDS
            yield bytes([mark]) + whole[start : start + PART_BYTES]


class OldStep(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A batch of formats 1 and 2, or a piece of a large one. Its sole writer numbered the lines itself."""

    epoch: int
    published_s: float
    lines: list[JsonLine] = []
    regions: list[RegionState] | None = None
    checkpoint: bytes | None = None
    checkpoint_continues: bool = False
    """Whether the next step has more of it."""


_encode = msgspec.msgpack.Encoder().encode
decode_batch = msgspec.msgpack.Decoder(PackedBatch).decode
decode_old_step = msgspec.msgpack.Decoder(OldStep).decode


def encode_steps(batch: Batch, roster: Roster | None = None, closed_s: float = 0.0) -> Iterator[bytes]:
    """Yield a batch's steps, which may go into several records. The `roster` is needed for any `labels`.

    Raises `msgspec.ValidationError` for what no node could read back, such as NaN in a line. In the log,
    that would stop every node for good.
    """
    assert math.isfinite(batch.published_s), "a batch has no time"
    revisions, names = batch.revisions, roster.arrays.names if roster else ()
    seen = int(revisions[0].location.cursor) - 1 if revisions else 0
    assert not revisions or int(revisions[-1].location.cursor) == seen + len(revisions), "a cursor is skipped"
    heads, bodies = pack(revisions, names, batch.epoch, batch.published_s).encode()
    frames = {each.location.frame or "" for each in revisions if each.report_ids}
    rest = (
        batch.transactions,
        sorted(frames),
        _region_changes(batch),
        batch.checkpoint,
        batch.plan,
        batch.is_pipelined,
        closed_s,
    )
    return PackedBatch(batch.epoch, batch.published_s, seen, heads, bodies, *rest).steps()


def _region_changes(batch: Batch) -> RegionChanges | None:
    if batch.regions is None:
        return None
    if batch.earlier_regions is None:
        return RegionChanges(batch.regions, None)
    earlier = {each.region: each for each in batch.earlier_regions}
    changed = [
        each
        for each in batch.regions
        if (old := earlier.pop(each.region, None)) is None
        or msgspec.structs.replace(old, published=each.published) != each
    ]
    return RegionChanges(changed, list(earlier))
