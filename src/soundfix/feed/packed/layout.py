"""The layout of a packed line, which says exactly which JSON it stands for.

A line has a head and a body. The head is a `HEAD` row with all that the ledger may change as it commits the
line: its cursor, the ids, the epoch and `published`. The body is a string of bytes that never changes:

1. One byte with the body's version and the line's status.
2. The number of its reports, the first one's id, and the steps from each id to the next.
3. In version `PIECED`, a mask of the `PIECES` that the line has, and then their values. In version `SPELT`,
   the JSON itself. That holds whatever the pieces cannot give back byte for byte.
4. In version `PIECED`, the arrays of the reports that the line frees. Its JSON does not show them.

A published line must never change. So never edit or remove a piece, and never use its bit again. To give
`Location` a field, add a piece at that field's place with the next free bit. Any other change to the JSON
needs a new version of the body, beside these.
"""

from typing import NamedTuple, get_args

import numpy as np

from soundfix.model.location import Location, Status

HEAD = np.dtype(
    [
        ("cursor", "i8"),
        ("event", "i8"),  # These three ids are the cursors that they were made from, or 0 for none.
        ("incident", "i8"),
        ("merged_into", "i8"),
        ("epoch", "i8"),
        ("published_s", "f8"),
        ("start", "i8"),  # This is where the body begins, among the bodies of some lines.
        ("size", "i4"),
        ("restamped_s", "i4"),  # The ledger raised the whole seconds of `published_s` by so many.
    ]
)
ANY_ARRAY = -1
"""Among the arrays that a line frees, this stands for those of a line that did not number its own."""

SPELT = 0
PIECED = 1
STATUS_BITS = 2
"""The status is in so many low bits of a body's first byte, and the version is in the rest."""
STATUSES: tuple[Status, ...] = ("located", "delayed", "retracted")
DELAYED = STATUSES.index("delayed")
RETRACTED = STATUSES.index("retracted")

# The forms of a piece's value. The first six are read from the head. In a `SPELT` body, a byte with one of
# those six values stands for that value. JSON has no such bytes of its own.
EVENT = 1
INCIDENT = 2
MERGED_INTO = 3
EPOCH = 4
PUBLISHED = 5
CURSOR = 6
LABELS = 7
"""Each report's array, by its number in the roster, its boot and its seq. A roster never changes a number.
In a `SPELT` body, this byte stands on both sides of the field `reports`."""
NOTHING = 8
NUMBER = 9
TIME = 10
"""A number that is stored as its distance from the whole second in which the line was written."""
TEXT = 11
COUNT = 12
"""The number of the line's reports."""


class Piece(NamedTuple):
    """A stretch of a line's JSON: a fixed opening, a value and a fixed closing."""

    bit: int
    opening: str
    form: int = NOTHING
    closing: str = ""
    decimals: int = 0
    """A number is stored as a whole number of these places. It is written with no needless zeros."""


PIECES = (
    Piece(32, '{"event":"e', EVENT, '"'),
    Piece(33, ',"revision":', NUMBER),
    Piece(34, ',"epoch":', EPOCH),
    Piece(14, ',"solved_epoch":', NUMBER),
    Piece(15, ',"status":"located"'),
    Piece(16, ',"status":"delayed"'),
    Piece(17, ',"status":"retracted"'),
    Piece(7, ',"delayed":false'),
    Piece(8, ',"delayed":true'),
    Piece(0, ',"kind":"gunshot"'),
    Piece(1, ',"kind":"chainsaw"'),
    Piece(2, ',"kind":"other"'),
    Piece(9, ',"kind":"', TEXT, '"'),
    Piece(3, ',"sort":"lasting"'),
    Piece(10, ',"sort":"moving"'),
    Piece(18, ',"incident":"i', INCIDENT, '"'),
    Piece(35, ',"time":', TIME, decimals=4),
    Piece(19, ',"time_earliest":', TIME, decimals=2),
    Piece(20, ',"time_latest":', TIME, decimals=2),
    Piece(40, ',"steady_link_assumed":true'),
    Piece(36, ',"published":', PUBLISHED),
    Piece(21, ',"frame":"', TEXT, '"'),
    Piece(22, ',"region":"', TEXT, '"'),
    Piece(23, ',"x":', NUMBER, decimals=2),
    Piece(24, ',"y":', NUMBER, decimals=2),
    Piece(25, ',"z":', NUMBER, decimals=2),
    Piece(4, ',"z_unsure":true'),
    Piece(11, ',"unconfirmed":true'),
    Piece(38, ',"may_repeat":true'),
    Piece(39, ',"may_be":"', TEXT, '"'),
    Piece(41, ',"confidence":', NUMBER, decimals=2),
    Piece(42, ',"source_db":', NUMBER),
    Piece(5, ',"lat":', NUMBER, decimals=7),
    Piece(6, ',"lon":', NUMBER, decimals=7),
    Piece(26, ',"ellipse":{"semi_major_m":', NUMBER, decimals=2),
    Piece(27, ',"semi_minor_m":', NUMBER, decimals=2),
    Piece(28, ',"azimuth_deg":', NUMBER, "}", decimals=1),
    Piece(12, ',"region_bbox_m":[', TEXT, "]"),
    Piece(13, ',"region_bbox":[', TEXT, "]"),
    Piece(29, ',"heard_by":', COUNT),
    Piece(30, "", LABELS),
    Piece(31, ',"merged_into":"e', MERGED_INTO, '"'),
    Piece(37, ',"cursor":"', CURSOR, '"}'),
)
"""In the order of `Location`'s fields."""
USUAL_MASK = 0x3F_7FFC_C0E0
"""The pieces of a located, tied line. A mask is stored as its difference from this, mostly in one byte."""

# `reports` is the piece with no opening, and only history gives `as_published`.
_FIELDS = {piece.opening.split('"')[1] for piece in PIECES if piece.opening} | {"reports", "as_published"}
assert set(Location.__struct_fields__) <= _FIELDS, "a field of `Location` has no piece in `PIECES`"
assert set(STATUSES) == set(get_args(Status)), "a status has no number in `STATUSES`"
assert len({piece.bit for piece in PIECES}) == len(PIECES), "two pieces share a bit"


def piece_of(opening: str) -> int:
    """Return the place in `PIECES` of the piece with this opening."""
    return [piece.opening for piece in PIECES].index(opening)


# The pieces as compiled code reads them. Piece i opens with FIXED_TEXT[EDGES[2i] : EDGES[2i + 1]], and closes
# with what follows that, up to EDGES[2i + 2].
_FIXED = [text for piece in PIECES for text in (piece.opening, piece.closing)]
FIXED_TEXT = np.array(list("".join(_FIXED).encode()), np.uint8)
EDGES = np.cumsum([0, *map(len, _FIXED)])
MASKS = np.array([1 << piece.bit for piece in PIECES])
FORMS = np.array([piece.form for piece in PIECES])
DECIMALS = np.array([piece.decimals for piece in PIECES])
SCALES = 10**DECIMALS
NUM_PIECES = len(PIECES)
LABELS_PIECE = piece_of("")
END_PIECE = piece_of(',"cursor":"')
"""A body has no value for this piece, so readers note under it where the values end."""
MOST_GROWTH_BYTES = len(FIXED_TEXT) + 32 * NUM_PIECES
"""A line's JSON, without labels, is at most this much longer than its body. No number takes 32 characters."""
