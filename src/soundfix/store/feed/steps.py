"""The steps of a `Feed` record, and how a core's batch becomes some."""

import math
from collections.abc import Iterator

import msgspec

from soundfix.model.location import RegionState
from soundfix.model.report import Roster
from soundfix.site.feed.packed.lines import NO_LINES, PackedLines
from soundfix.site.feed.packed.packing import JsonLine, keep_json, pack
from soundfix.site.storage.history import Batch
from soundfix.store.feed.races import Deals
from soundfix.store.records import PART_BYTES


class NewLines(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Lines as `PackedLines.encode` gives them."""

    seen: int
    """Their writer knew the feed up to this cursor, and numbered them from the next."""
    heads: bytes
    bodies: bytes
    deals: Deals | None = None
    """They are given by a writer that others may overtake. Without them, `seen` must be the feed's end."""


class Step(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A `Batch` of the core's, or a piece of a large one."""

    epoch: int
    published_s: float
    json_lines: list[JsonLine] = []
    """Its lines, in formats 1 and 2."""
    regions: list[RegionState] | None = None
    checkpoint: bytes | None = None
    checkpoint_continues: bool = False
    """Whether the next step has more of it."""
    lines: NewLines | None = None

    def lines_after(self, cursor: int) -> PackedLines | None:
        """Return its lines, unless they were written to follow another cursor."""
        if self.json_lines:
            lines = keep_json(self.json_lines)
            follow = lines.heads["cursor"].tolist() == list(range(cursor + 1, cursor + 1 + len(lines)))
            return lines if follow else None
        if self.lines is None:
            return NO_LINES
        return self.as_written(self.lines) if self.lines.seen == cursor else None

    def as_written(self, lines: NewLines) -> PackedLines:
        """Return its `lines` with their writer's own numbers."""
        return PackedLines.decode(lines.heads, lines.bodies, lines.seen + 1, self.epoch, self.published_s)


_encode = msgspec.msgpack.Encoder().encode
decode_step = msgspec.msgpack.Decoder(Step).decode


def encode_steps(batch: Batch, roster: Roster | None = None) -> Iterator[bytes]:
    """Yield a batch in steps of about PART_BYTES. Regions and checkpoint take effect with the last.

    The `roster` is needed if any line has `labels`.

    Raises `msgspec.ValidationError` for what no node could read back, such as NaN in a line. In the log,
    that would stop every node for good.
    """
    for step in _split(batch, _packed(batch, roster)):
        decode_step(encoded := _encode(step))
        yield encoded


def encode_deals(batch: Batch, deals: Deals, roster: Roster) -> bytes:
    """Return the lines of a writer that others may overtake, as one step. See `races.py`.

    They must be numbered from the cursor after the last committed line that the writer has read. So it learns
    what became of one such batch before it writes the next, and it keeps each small enough for a record.
    """
    assert batch.regions is None and batch.checkpoint is None, "these would count even if lines were void"
    lines = _packed(batch, roster)
    new = NewLines(int(lines.heads["cursor"][0]) - 1, *lines.encode(), deals)
    return _encode(Step(batch.epoch, batch.published_s, lines=new))


def _packed(batch: Batch, roster: Roster | None) -> PackedLines:
    assert math.isfinite(batch.published_s), "a batch has no time"
    return pack(batch.revisions, roster.arrays.names if roster else (), batch.epoch, batch.published_s)


def _split(batch: Batch, lines: PackedLines) -> Iterator[Step]:
    cursors, start, size = lines.heads["cursor"].tolist(), 0, 0

    def new_lines(stop: int) -> NewLines | None:
        return NewLines(cursors[start] - 1, *lines[start:stop].encode()) if start < stop else None

    for row, line_size in enumerate(lines.heads["size"].tolist()):
        assert cursors[row] == cursors[0] + row, "a batch's cursors must rise by one"
        if size >= PART_BYTES:
            yield Step(batch.epoch, batch.published_s, lines=new_lines(row))
            start, size = row, 0
        size += line_size
    checkpoint, rest = batch.checkpoint, new_lines(len(lines))
    while checkpoint and size + len(checkpoint) > PART_BYTES:
        room = max(PART_BYTES - size, 0)
        yield Step(batch.epoch, batch.published_s, [], None, checkpoint[:room], True, rest)
        rest, size, checkpoint = None, 0, checkpoint[room:]
    yield Step(batch.epoch, batch.published_s, [], batch.regions, checkpoint, False, rest)
