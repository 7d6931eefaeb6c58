"""Writes the `reports` field into rendered lines. A line of a running saw may list hundreds of reports."""

import numpy as np

from soundfix.model.arrays import Ints
from soundfix.model.jit import brief, inlined
from soundfix.site.feed.packed.integers import Bytes, put_bytes
from soundfix.site.feed.packed.layout import LABELS
from soundfix.site.feed.packed.rendering import put_number

_QUOTE, _BACKSLASH, _COMMA, _OPEN, _CLOSE = b'"\\,[]'
_MOST_LABEL_BYTES = 45  # Besides its name, a label has two numbers of up to 20 characters, and five marks.


@brief
def with_labels(text: Bytes, field: Bytes, names: Bytes, edges: Ints, labels: Ints) -> Bytes:
    """Return the text, with the field and a line's labels in place of each `LABELS` mark.

    `edges` and `labels` are as `read_labels` gives them. `names` is a JSON list of each label's array.
    """
    size = len(text) + len(names) + len(edges) * (len(field) + 1) + len(labels) * _MOST_LABEL_BYTES
    out, at, line, name_at = np.empty(size, np.uint8), 0, 0, 1
    for byte in text:
        if byte != LABELS:
            out[at], at = byte, at + 1
            continue
        while edges[line] == edges[line + 1]:
            line += 1
        at = put_bytes(out, at, field, 0, len(field))
        for row in range(edges[line], edges[line + 1]):
            out[at], out[at + 1] = _OPEN if row == edges[line] else _COMMA, _OPEN
            stop = _end_of_string(names, name_at)
            at, name_at = put_bytes(out, at + 2, names, name_at, stop), stop + 1
            for column in (1, 2):
                out[at] = _COMMA
                at = _put_counter(out, at + 1, labels[row, column])
            out[at], at = _CLOSE, at + 1
        out[at], at, line = _CLOSE, at + 1, line + 1
    return out[:at]


@inlined
def _end_of_string(text: Bytes, start: int) -> int:
    at = start + 1
    while text[at] != _QUOTE:
        at += 2 if text[at] == _BACKSLASH else 1
    return at + 1


@inlined
def _put_counter(out: Bytes, at: int, number: int) -> int:
    if number > -10:
        return put_number(out, at, number, 0)
    # The lowest 64-bit number cannot be negated, so a negative one's last digit is written apart.
    last = (10 - number % 10) % 10
    return put_number(out, put_number(out, at, (number + last) // 10, 0), last, 0)
