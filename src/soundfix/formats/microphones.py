"""The places of an array's microphones: a CSV file with `x,y,z` in metres, and a row for each channel."""

import math

import numpy as np

from soundfix.formats.fix_files import Columns, csv_rows, decode_text, optional_number
from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError

_COLUMNS = Columns("microphone", ("x", "y", "z"), ())


def parse_microphones(data: bytes) -> Floats:
    """Return the places as (channels, 3)."""
    rows = []
    for place, cells in csv_rows(decode_text(data, _COLUMNS), _COLUMNS):
        try:
            row = [optional_number(cells, axis, "m", (-math.inf, math.inf)) for axis in _COLUMNS.required]
        except InputError as error:
            raise InputError(f"{place}: {error}") from None
        if None in row:
            raise InputError(f"{place}: `{_COLUMNS.required[row.index(None)]}` is empty")
        if row in rows:
            raise InputError(f"{place}: another microphone has this very place")
        rows.append(row)
    return np.array(rows, float).reshape(-1, 3)
