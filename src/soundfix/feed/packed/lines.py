"""Some packed lines, and what can be read from them. Nothing is made for a line until it is asked for."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from soundfix.feed.packed.concerns import concern_bits
from soundfix.feed.packed.integers import (
    MOST_VARINT_BYTES,
    Bytes,
    get_signed,
    get_varint,
    put_bytes,
    put_signed,
    put_varint,
)
from soundfix.feed.packed.layout import HEAD, LABELS, STATUS_BITS
from soundfix.feed.packed.outlines import Outlines, read_outlines
from soundfix.feed.packed.rendering import read_labels, read_report_ids, render
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import brief
from soundfix.model.location import Location
from soundfix.model.name_table import NameTable

LABELS_MARK = bytes([LABELS])

_NUMBERS_A_HEAD = 4  # The log has a body's size and the three ids.
_NO_LABELS = np.zeros(0, np.int64), np.zeros((0, 3), np.int64), np.zeros(0, np.uint8), np.zeros(0, np.int64)
_decode_lines = msgspec.json.Decoder(Location).decode_lines


@dataclass(frozen=True, slots=True, eq=False)
class PackedLines:
    """Once they are handed on, neither array may be changed, since other lines may share it."""

    heads: Table
    """A `HEAD` row for each."""
    bodies: Bytes
    """It may hold other lines' bodies too."""

    def __len__(self) -> int:
        return len(self.heads)

    def __getitem__(self, rows: slice) -> "PackedLines":
        return PackedLines(self.heads[rows], self.bodies)

    def take(self, rows: Ints | list[int]) -> "PackedLines":
        """Return the lines in these rows."""
        return PackedLines(self.heads.take(rows), self.bodies)

    @classmethod
    def join(cls, parts: Sequence["PackedLines"]) -> "PackedLines":
        """Return a copy of some lines, end to end, that shares no memory with them."""
        heads = np.empty(sum(map(len, parts)), HEAD)
        bodies = np.empty(sum(_num_bytes(part.heads) for part in parts), np.uint8)
        row = at = 0
        for part in parts:
            at, row = copy_lines(part.heads, part.bodies, heads[row:], bodies, at), row + len(part)
        return cls(heads, bodies)

    def concerning(self, arrays: Mask | None) -> "PackedLines":
        """Return a copy of those that list or free a report of these arrays. See `Following.arrays`."""
        if arrays is None:
            return PackedLines.join([self])
        rows = concern_bits(self.heads, self.bodies, arrays.view(np.uint8)).nonzero()[0]
        return PackedLines.join([self.take(rows)])

    def encode(self) -> tuple[bytes, bytes]:
        """Return the sizes and ids of consecutive lines, and their bodies. The rest of a head is left out."""
        heads, bodies = _encode(self.heads, self.bodies)
        return heads.tobytes(), bodies.tobytes()

    @classmethod
    def decode(
        cls, heads: bytes, bodies: bytes, first: int, epoch: int = 0, published_s: float = 0.0
    ) -> "PackedLines":
        """Return what `encode` was given, from the first line's cursor and the stamps that all share."""
        data, rows = np.frombuffer(bytearray(heads), np.uint8), np.empty(len(heads) // _NUMBERS_A_HEAD, HEAD)
        count = _decode_heads(data, first, epoch, float(published_s), rows)
        return cls(rows[:count], np.frombuffer(bytearray(bodies), np.uint8))

    def statuses(self) -> Bytes:
        """Return each line's place in `STATUSES`."""
        return self.bodies.take(self.heads["start"]) & np.uint8((1 << STATUS_BITS) - 1)

    def outlines(self) -> Outlines:
        """Return the columns that filters and indexes go by."""
        outlines, spelt = read_outlines(self.heads, self.bodies)
        if len(spelt):
            for row, line in zip(spelt.tolist(), self.take(spelt).locations(), strict=True):
                outlines.fill(row, line)
        return outlines

    def times_s(self) -> Floats:
        """Return each line's `time`."""
        return self.outlines().rows["time"].copy()

    def viewer_json(self) -> list[bytes]:
        """Return each line as published, but for its `reports`."""
        return self.written(None, False)[0].tobytes().split(b"\n")[:-1]

    def json(self, array_names: Sequence[str] | NameTable) -> list[bytes]:
        """Return each line as published, given the names in the site's roster."""
        return self.written(array_names, False)[0].tobytes().split(b"\n")[:-1]

    def written(self, array_names: Sequence[str] | NameTable | None, as_events: bool) -> tuple[Bytes, Ints]:
        """Return what `render` does. Without the roster's names, the lines lack their `reports`."""
        if array_names is None:
            return render(self.heads, self.bodies, *_NO_LABELS, as_events)
        edges, labels = read_labels(self.heads, self.bodies)
        if not isinstance(array_names, NameTable):
            arrays, labels[:, 0] = np.unique(labels[:, 0], return_inverse=True)
            array_names = NameTable([array_names[array] for array in arrays.tolist()])
        array_names.catch_up()
        starts = array_names.starts[: len(array_names) + 1]
        return render(self.heads, self.bodies, edges, labels, array_names.text, starts, as_events)

    def locations(self) -> list[Location]:
        """Return the lines decoded, without their `reports`."""
        return _decode_lines(self.written(None, False)[0].data)

    def report_ids(self) -> tuple[Ints, Ints]:
        """Return where each line's reports begin among all, with one edge more for the end, and their ids."""
        return read_report_ids(self.heads, self.bodies)

    def report_id_lists(self) -> list[list[int]]:
        """Return the ids of each line's reports."""
        edges, ids = (each.tolist() for each in self.report_ids())
        return [ids[first:stop] for first, stop in itertools.pairwise(edges)]

    def labels(self) -> list[bytes]:
        """Return each line's `Revision.labels`, which are empty if it is `SPELT`."""
        edges, labels = read_labels(self.heads, self.bodies)
        data, places = labels.tobytes(), (edges * labels.strides[0]).tolist()
        return [data[first:stop] for first, stop in itertools.pairwise(places)]


NO_LINES = PackedLines(np.zeros(0, HEAD), np.zeros(0, np.uint8))


def warm_up_reading() -> None:
    """Compile, or load from the cache, all the code that reads lines."""
    lines = PackedLines.join([PackedLines.decode(*NO_LINES.encode(), 0)])
    lines.outlines()
    lines.json([])
    lines.concerning(np.zeros(1, np.bool_)).report_ids()


@brief
def _num_bytes(heads: Table) -> int:
    size = 0
    for head in heads:
        size += int(head["size"])
    return size


@brief
def copy_lines(heads: Table, bodies: Bytes, new_heads: Table, new_bodies: Bytes, at: int) -> int:
    """Copy lines to the first of some heads, and to a place among some bodies. Return the next place."""
    for row in range(len(heads)):
        head = heads[row]
        new_heads[row] = head
        new_heads[row]["start"] = at
        at = put_bytes(new_bodies, at, bodies, head["start"], head["start"] + head["size"])
    return at


@brief
def _encode(heads: Table, bodies: Bytes) -> tuple[Bytes, Bytes]:
    """An id is near its line's cursor, so the distance is stored. That skips 0, which stands for none."""
    at = body_at = 0
    data = np.empty(_NUMBERS_A_HEAD * MOST_VARINT_BYTES * len(heads), np.uint8)
    own_bodies = np.empty(_num_bytes(heads), np.uint8)
    for head in heads:
        at = put_varint(data, at, int(head["size"]))
        for number in (head["event"], head["incident"], head["merged_into"]):
            back = head["cursor"] - number
            at = put_signed(data, at, back + (back >= 0) if number else 0)
        body_at = put_bytes(own_bodies, body_at, bodies, head["start"], head["start"] + head["size"])
    return data[:at], own_bodies


@brief
def _decode_heads(data: Bytes, first: int, epoch: int, published_s: float, heads: Table) -> int:
    """Fill the first of some heads, and return how many there are."""
    at = row = start = 0
    while at < len(data):
        head, cursor = heads[row], first + row
        size, at = get_varint(data, at)
        event, at = get_signed(data, at)
        incident, at = get_signed(data, at)
        merged_into, at = get_signed(data, at)
        head["event"] = cursor - event + (event > 0) if event else 0
        head["incident"] = cursor - incident + (incident > 0) if incident else 0
        head["merged_into"] = cursor - merged_into + (merged_into > 0) if merged_into else 0
        head["cursor"], head["epoch"], head["published_s"] = cursor, epoch, published_s
        head["start"], head["size"], head["restamped_s"] = start, size, 0
        row, start = row + 1, start + size
    return row
