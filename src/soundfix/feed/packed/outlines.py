"""The columns by which lines are filtered and indexed, read from their bodies by compiled code."""

from typing import NamedTuple

import numpy as np

from soundfix.feed.packed.integers import Bytes, get_varint, has_bytes
from soundfix.feed.packed.layout import (
    MASKS,
    NUM_PIECES,
    PIECES,
    SCALES,
    STATUS_BITS,
    STATUSES,
    piece_of,
)
from soundfix.feed.packed.rendering import is_spelt, read_pieces
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief
from soundfix.model.location import Location

OUTLINE = np.dtype(
    [
        ("time", "f8"),  # Each number is exactly that of the line's JSON, or NaN if it has none.
        ("published", "f8"),
        ("x", "f8"),
        ("y", "f8"),
        ("lat", "f8"),
        ("lon", "f8"),
        ("semi_major_m", "f8"),
        ("kind", "i4"),  # These two are places in `Outlines.words`.
        ("frame", "i4"),
        ("solved_epoch", "i8"),  # This is 0 if it has none.
        ("status", "i4"),  # This is a place in `STATUSES`.
        ("is_run", "?"),  # A run's line has a `sort`.
    ],
    align=True,
)

_OWN_WORDS = (None, "gunshot", "chainsaw", "other")
_OWN_KIND_MASKS = np.array([0, *(MASKS[piece_of(f',"kind":"{kind}"')] for kind in _OWN_WORDS[1:])])
_TIME, _X, _Y, _LAT, _LON = (piece_of(f',"{field}":') for field in ("time", "x", "y", "lat", "lon"))
_SEMI_MAJOR = piece_of(',"ellipse":{"semi_major_m":')
_SOLVED_EPOCH = piece_of(',"solved_epoch":')
_SORTS_MASK = sum(1 << piece.bit for piece in PIECES if piece.opening.startswith(',"sort":'))
_KIND = piece_of(',"kind":"')
_FRAME = piece_of(',"frame":"')


class Outlines(NamedTuple):
    """An `OUTLINE` row for each of some lines."""

    rows: Table
    words: list[str | None]

    def fill(self, row: int, line: Location) -> None:
        """Set a row from a decoded line."""
        self.words.extend({line.kind, line.frame}.difference(self.words))
        place = line.x, line.y, line.lat, line.lon, line.ellipse and line.ellipse.semi_major_m
        words = self.words.index(line.kind), self.words.index(line.frame)
        rest = line.solved_epoch or 0, STATUSES.index(line.status), line.sort is not None
        self.rows[row] = line.time, line.published, *place, *words, *rest


def read_outlines(heads: Table, bodies: Bytes) -> tuple[Outlines, Ints]:
    """Return the outlines, and the rows that are still to be filled because their lines are `SPELT`."""
    rows = np.empty(len(heads), OUTLINE)
    spans, spelt = _read(heads, bodies, rows)
    words = (bodies[start:stop].tobytes().decode() for start, stop in spans.tolist())
    return Outlines(rows, [*_OWN_WORDS, *words]), spelt


@kernel
def _number(mask: int, values: Ints, piece: int) -> float:
    return float(values[piece] / SCALES[piece]) if mask & MASKS[piece] else np.nan


@kernel
def _word(bodies: Bytes, at: int, spans: Ints, num_spans: int) -> tuple[int, int]:
    """Return a text's place among the words, and the number of `spans`, to which it is added if it is new."""
    size, start = get_varint(bodies, at)
    span = 0
    while span < num_spans and not (
        spans[span, 1] - spans[span, 0] == size
        and has_bytes(bodies, start, bodies, spans[span, 0], spans[span, 1])
    ):
        span += 1
    spans[span, 0], spans[span, 1] = start, start + size
    return len(_OWN_KIND_MASKS) + span, max(num_spans, span + 1)


@brief
def _read(heads: Table, bodies: Bytes, rows: Table) -> tuple[Ints, Ints]:
    """Fill the rows of the `PIECED` lines. Return the span of each further word, and the other rows."""
    values, spans = np.empty(NUM_PIECES, np.int64), np.empty((2 * len(heads), 2), np.int64)
    spelt, num_spelt, num_spans = np.empty(len(heads), np.int64), 0, 0
    for line in range(len(heads)):
        head, row = heads[line], rows[line]
        if is_spelt(head, bodies):
            spelt[num_spelt], num_spelt = line, num_spelt + 1
            continue
        mask = read_pieces(head, bodies, values)
        row["status"] = bodies[head["start"]] & (1 << STATUS_BITS) - 1
        row["time"], row["published"] = _number(mask, values, _TIME), head["published_s"]
        row["x"], row["y"] = _number(mask, values, _X), _number(mask, values, _Y)
        row["lat"], row["lon"] = _number(mask, values, _LAT), _number(mask, values, _LON)
        row["semi_major_m"] = _number(mask, values, _SEMI_MAJOR)
        row["solved_epoch"] = values[_SOLVED_EPOCH] if mask & MASKS[_SOLVED_EPOCH] else 0
        row["is_run"] = mask & _SORTS_MASK != 0
        row["kind"] = row["frame"] = 0
        for word in range(len(_OWN_KIND_MASKS)):
            if mask & _OWN_KIND_MASKS[word]:
                row["kind"] = word
        if mask & MASKS[_KIND]:
            row["kind"], num_spans = _word(bodies, values[_KIND], spans, num_spans)
        if mask & MASKS[_FRAME]:
            row["frame"], num_spans = _word(bodies, values[_FRAME], spans, num_spans)
    return spans[:num_spans], spelt[:num_spelt]
