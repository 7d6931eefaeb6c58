"""Packs lines. Nothing is rounded here: a line is `PIECED` only if that gives its JSON back byte for byte."""

import itertools
import struct
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

from soundfix.feed.history import LABEL_BYTES, Revision
from soundfix.feed.packed import layout
from soundfix.feed.packed.digits import LETTER_A, MINUS, POINT, ZERO
from soundfix.feed.packed.integers import (
    MOST_VARINT_BYTES,
    Bytes,
    has_bytes,
    put_bytes,
    put_column,
    put_signed,
    put_varint,
)
from soundfix.feed.packed.layout import (
    DECIMALS,
    EDGES,
    FIXED_TEXT,
    FORMS,
    HEAD,
    MASKS,
    MOST_GROWTH_BYTES,
    NUM_PIECES,
    SCALES,
    STATUS_BITS,
    STATUSES,
    USUAL_MASK,
)
from soundfix.feed.packed.lines import LABELS_MARK, PackedLines
from soundfix.feed.packed.rendering import (
    LINE_END,
    REPORTS_FIELD,
    put_pieces,
    written_s,
)
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Ints, Table
from soundfix.model.ids import number_of
from soundfix.model.jit import brief
from soundfix.model.location import Location

_EXACT_BELOW = 10**15  # A float holds any number of so many digits exactly.
_LARGEST_ID = 2**56  # One more digit of base 36 then still fits 62 bits.
_EARLIEST_S = 2.0**29  # A time before this, in 1987, may have more decimals than are written from a head.
_LABEL_COLUMNS = LABEL_BYTES // 8
_BACKSLASH = ord("\\")
_STATUS_NUMBERS = {status: number for number, status in enumerate(STATUSES)}
_SHAPE = np.dtype([(name, "i8") for name in ("version", "status", "num_reports", "has_labels", "num_freed")])

# NumPy takes several times as long to make rows from numbers.
_pack_shape, _pack_head = (
    struct.Struct("".join(dtype[name].char for name in dtype.names or ())).pack for dtype in (_SHAPE, HEAD)
)

_json = msgspec.json.Encoder()
decode_location = msgspec.json.Decoder(Location).decode


class JsonLine(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A line as formats 1 and 2 stored it."""

    json: bytes
    report_ids: list[int]


def pack(
    revisions: Sequence[Revision], array_names: Sequence[str], epoch: int, published_s: float
) -> PackedLines:
    """Return new lines packed, given the names in the roster and the stamps of their batch.

    A line that has `reports` but no `labels` is `SPELT`. Raises `msgspec.ValidationError` for one that
    could not be read back, such as one with NaN.
    """
    ids, labels, lines, rows, freed = list[int](), bytearray(), [], bytearray(), list[int]()
    for each in revisions:
        line, count = each.location, len(each.report_ids)
        ids += each.report_ids
        labels += each.labels or bytes(LABEL_BYTES * count)
        lines.append(msgspec.structs.replace(line, reports=None) if line.reports and each.labels else line)
        status = _STATUS_NUMBERS[line.status]
        rows += _pack_shape(layout.PIECED, status, count, len(each.labels), len(each.freed_arrays))
        freed += each.freed_arrays
    text, shapes = _json.encode_lines(lines), np.frombuffer(rows, _SHAPE)
    heads = np.frombuffer(bytearray(_pack_head(0, 0, 0, 0, epoch, published_s, 0, 0, 0)) * len(lines), HEAD)
    reports = _as_table(ids), np.frombuffer(labels, np.int64), _as_table(freed)
    bodies, unfit = _pack(np.frombuffer(bytearray(text), np.uint8), shapes, *reports, heads)
    if len(unfit):
        texts = text.split(b"\n")[:-1]
        for row in unfit.tolist():
            decode_location(_json.encode(line := _with_names(revisions[row], array_names)))
            texts[row], shapes["version"][row] = _spell(line, epoch, published_s), layout.SPELT
            heads[row] = _head_of(line, epoch, published_s)
        bodies, _ = _pack(_end_to_end(texts), shapes, *reports, heads)
    return PackedLines(heads, bodies)


def keep_json(stored: Sequence[JsonLine]) -> PackedLines:
    """Return lines that formats 1 and 2 stored as JSON, which is kept as it was served."""
    lines, texts, report_ids = [], [], [each.report_ids for each in stored]
    for each in stored:
        before, reports, after = _cut_at_reports(each.json)
        lines.append(decode_location(before + after))
        if reports and lines[-1].heard_by is None:
            # Releases up to 0.3.0 stored no count, and later ones served these lines with one.
            before += b',"heard_by":%d' % len(msgspec.json.decode(reports.removeprefix(REPORTS_FIELD)))
        texts.append(LABELS_MARK.join((before, reports, after)))
    heads = np.array([_head_of(line, line.epoch, line.published) for line in lines], HEAD)
    ids = np.fromiter(itertools.chain(*report_ids), np.int64)
    shapes = np.zeros(len(lines), _SHAPE)
    shapes["version"], shapes["status"] = layout.SPELT, [_STATUS_NUMBERS[line.status] for line in lines]
    shapes["num_reports"] = list(map(len, report_ids))
    bodies, _ = _pack(_end_to_end(texts), shapes, ids, ids[:0], ids[:0], heads)
    return PackedLines(heads, bodies.copy())


def warm_up_packing() -> None:
    """Compile, or load from the cache, the code that packs lines."""
    keep_json([])


def _cut_at_reports(line: bytes) -> tuple[bytes, bytes, bytes]:
    """Return what comes before a line's `reports`, that field with its leading comma, and what follows."""
    # No string can hold these quotes bare, and no list follows this one.
    if (start := line.find(REPORTS_FIELD)) < 0:
        return line, b"", b""
    stop = line.rindex(b"]") + 1
    return line[:start], line[start:stop], line[stop:]


def _with_names(revision: Revision, array_names: Sequence[str]) -> Location:
    labels = np.frombuffer(revision.labels, np.int64).reshape(-1, 3).tolist()
    named = [(array_names[array], boot, seq) for array, boot, seq in labels]
    return msgspec.structs.replace(revision.location, reports=named) if named else revision.location


def _spell(line: Location, epoch: int, published_s: float) -> bytes:
    """Return a line as a `SPELT` body has it."""
    marks = {
        "event": b'"e%c"' % layout.EVENT,
        "cursor": b'"%c"' % layout.CURSOR,
        "incident": b'"i%c"' % layout.INCIDENT if line.incident else b"",
        "merged_into": b'"e%c"' % layout.MERGED_INTO if line.merged_into else b"",
        "epoch": b"%c" % layout.EPOCH if line.epoch == epoch else b"",
        "published": b"%c" % layout.PUBLISHED if line.published == published_s > _EARLIEST_S else b"",
    }
    fields: dict[str, Any] = {field: msgspec.Raw(mark) for field, mark in marks.items() if mark}
    return LABELS_MARK.join(_cut_at_reports(_json.encode(msgspec.structs.replace(line, **fields))))


def _head_of(line: Location, epoch: int, published_s: float) -> tuple[float, ...]:
    ids = (number_of(name) if name else 0 for name in (line.event, line.incident, line.merged_into))
    return int(line.cursor), *ids, epoch, published_s, 0, 0, 0


def _as_table(numbers: list[int]) -> Ints:
    return np.frombuffer(bytearray(struct.pack(f"{len(numbers)}q", *numbers)), np.int64)


def _end_to_end(texts: list[bytes]) -> Bytes:
    return np.frombuffer(bytearray(b"\n").join([*texts, b""]), np.uint8)


@kernel
def _read_digits(text: Bytes, at: int, base: int, value: int) -> tuple[int, int]:
    """Return a number with the digits at a place added to it, and the place after them."""
    while value < _LARGEST_ID:
        byte = int(text[at])
        digit = byte - LETTER_A + 10 if byte >= LETTER_A else byte - ZERO if byte < ZERO + 10 else -1
        if not 0 <= digit < base:
            break
        value, at = value * base + digit, at + 1
    return value, at


@kernel
def _read_number(text: Bytes, at: int, base: int, decimals: int) -> tuple[int, int]:
    """Return a number in whole units of its last decimal place, or 0 if it has too many digits."""
    sign = -1 if text[at] == MINUS else 1
    value, at = _read_digits(text, at + (sign < 0), base, 0)
    if text[at] == POINT:
        value, stop = _read_digits(text, at + 1, base, value)
        for _ in range(decimals - (stop - at - 1)):
            value = min(10 * value, _EXACT_BELOW)
        return sign * value if value < _EXACT_BELOW else 0, stop
    return sign * value, at


@kernel
def _put_labels(data: Bytes, at: int, labels: Ints, first: int, stop: int) -> int:
    """Write the size of some reports' labels, and then the labels."""
    start = end = at + MOST_VARINT_BYTES
    for column in range(_LABEL_COLUMNS):
        end = put_column(
            data, end, labels[_LABEL_COLUMNS * first + column : _LABEL_COLUMNS * stop : _LABEL_COLUMNS]
        )
    return put_bytes(data, put_varint(data, at, end - start), data, start, end)


@kernel
def _note_in_head(head: Record, form: int, value: int) -> None:
    if form == layout.EVENT:
        head["event"] = value
    elif form == layout.INCIDENT:
        head["incident"] = value
    elif form == layout.MERGED_INTO:
        head["merged_into"] = value
    elif form == layout.CURSOR:
        head["cursor"] = value


@kernel
def _parse_value(text: Bytes, at: int, piece: int, head: Record, data: Bytes, size: int) -> tuple[int, int]:
    """Move a piece's value from the text to the head or to `data`. Return the next place in each."""
    form, start = FORMS[piece], at
    if form == layout.TEXT:
        # A text with an escape stops short, so that a `PIECED` text can be read as it stands.
        while (
            text[at] != FIXED_TEXT[EDGES[2 * piece + 1]] and text[at] != LINE_END and text[at] != _BACKSLASH
        ):
            at += 1
        size = put_bytes(data, put_varint(data, size, at - start), text, start, at)
    elif form != layout.NOTHING:
        value, at = _read_number(text, at, 36 if form <= layout.MERGED_INTO else 10, DECIMALS[piece])
        _note_in_head(head, form, value)
        if form in (layout.NUMBER, layout.TIME):
            size = put_signed(
                data, size, value - (written_s(head) * SCALES[piece] if form == layout.TIME else 0)
            )
    return at, size


@kernel
def _parse(text: Bytes, head: Record, labels: Ints, first: int, stop: int, data: Bytes) -> tuple[int, int]:
    """Put the values of one line's pieces in `data`, and return their mask and their size.

    The reports from `first` to `stop` give its labels. Nothing is checked: the caller renders the result.
    """
    at = mask = size = 0
    for piece in range(NUM_PIECES):
        opening, closing, end = EDGES[2 * piece], EDGES[2 * piece + 1], EDGES[2 * piece + 2]
        if FORMS[piece] == layout.LABELS:
            if first < stop:
                mask, size = mask | MASKS[piece], _put_labels(data, size, labels, first, stop)
        elif has_bytes(text, at, FIXED_TEXT, opening, closing):
            at, size = _parse_value(text, at + closing - opening, piece, head, data, size)
            mask, at = mask | MASKS[piece], at + end - closing
    return mask, size


@kernel
def _put_ids(bodies: Bytes, at: int, ids: Ints, steps: Ints) -> int:
    """Write a line's report ids. `steps` is room to work in."""
    at = put_varint(bodies, at, len(ids))
    if len(ids) == 0:
        return at
    for row in range(1, len(ids)):
        steps[row] = ids[row] - ids[row - 1]
    return put_column(bodies, put_signed(bodies, at, ids[0]), steps[1 : len(ids)])


@brief
def _pack(
    text: Bytes, shapes: Table, ids: Ints, labels: Ints, freed: Ints, heads: Table
) -> tuple[Bytes, Ints]:
    """Return the bodies of some lines of text, and the rows that cannot be `PIECED`. It completes the heads.

    The three lists have all their `report_ids`, `labels` and `freed_arrays`. If none has labels, those may be
    left out.
    """
    room = len(text) + 8 * (len(ids) + len(labels) + len(freed)) + MOST_GROWTH_BYTES * (len(heads) + 1)
    bodies, scratch = np.empty(room, np.uint8), np.empty(room, np.uint8)
    values, steps = np.empty(NUM_PIECES, np.int64), np.empty(len(ids), np.int64)
    unfit, num_unfit, start, at, first = np.empty(len(heads), np.int64), 0, 0, 0, 0
    for row in range(len(heads)):
        head, shape, end = heads[row], shapes[row], start
        while text[end] != LINE_END:
            end += 1
        head["start"], stop = at, first + shape["num_reports"]
        bodies[at] = shape["version"] << STATUS_BITS | shape["status"]
        at = _put_ids(bodies, at + 1, ids[first:stop], steps)
        if shape["version"] == layout.SPELT:
            at = put_bytes(bodies, at, text, start, end)
        else:
            labelled = stop if shape["has_labels"] else first
            mask, size = _parse(text[start : end + 1], head, labels, first, labelled, scratch)
            at = put_bytes(bodies, put_varint(bodies, at, mask ^ USUAL_MASK), scratch, 0, size)
            for array in freed[: shape["num_freed"]]:
                at = put_signed(bodies, at, array)
            size = put_pieces(scratch, 0, head, bodies, values)
            fits = size == end - start and has_bytes(scratch, 0, text, start, end)
            unfit[num_unfit], num_unfit = row, num_unfit + (not fits)
        head["size"], start, first = at - head["start"], end + 1, stop
        freed = freed[shape["num_freed"] :]
    return bodies[:at], unfit[:num_unfit]
