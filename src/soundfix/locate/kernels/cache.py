"""Lays records out on cache lines, and asks the processor for lines before they are needed.

A report is compared with dozens of arrays, and on a large site their records have left the cache since they
were last read. Fetched one at a time they cost more than the arithmetic. Fetched together they overlap.
Nothing here changes a result.
"""

from typing import Any

import numpy as np

from soundfix.compiler.prefetch import fetch_at
from soundfix.locate.kernels.kernel import Record
from soundfix.model.arrays import Table
from soundfix.model.jit import inlined

LINE_BYTES = 64


def in_lines(fields: list[Any]) -> np.dtype[Any]:
    """Return a record that fills an odd number of lines, so that its rows use all of a cache's sets."""
    spare = (LINE_BYTES - np.dtype(fields, align=True).itemsize) % (2 * LINE_BYTES)
    return np.dtype([*fields, ("spare", "u1", spare)] if spare else fields, align=True)


def zeros_on_lines(count: int, dtype: np.dtype[Any]) -> Table:
    """Return a table of zeros that begins where a line does. Its `base` is the same table."""
    space = np.zeros(count * dtype.itemsize + LINE_BYTES, np.uint8)
    return np.frombuffer(space.data, dtype, count, -space.ctypes.data % LINE_BYTES)[:]


def offset_of(dtype: np.dtype[Any], field: str) -> int:
    """Return the number of bytes before a field of a record."""
    assert dtype.fields
    return dtype.fields[field][1]


def lines_before(dtype: np.dtype[Any], field: str) -> int:
    """Return the number of lines that hold all that comes before a field of a record."""
    return -(-offset_of(dtype, field) // LINE_BYTES)


@inlined
def fetch(record: Record, lines: int) -> None:
    """Start to load a record's first few lines."""
    for line in range(lines):
        fetch_at(record, line * LINE_BYTES)
