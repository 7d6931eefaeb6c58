"""Lays records out on cache lines, and asks the processor for lines before they are needed.

A report is compared with dozens of arrays, and on a large site their records have left the cache since they
were last read. Fetched one at a time they cost more than the arithmetic. Fetched together they overlap.
Nothing here changes a result.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, type_callable

from soundfix.locate.kernel import Record
from soundfix.model.arrays import Table
from soundfix.model.jit import inlined

LINE_BYTES = 64
# The arguments of `llvm.prefetch` that mean: for reading, into every level, as data.
_HINTS = (0, 3, 1)


def in_lines(fields: list[Any]) -> np.dtype[Any]:
    """Return a record that fills an odd number of lines, so that its rows use all of a cache's sets."""
    spare = (LINE_BYTES - np.dtype(fields, align=True).itemsize) % (2 * LINE_BYTES)
    return np.dtype([*fields, ("spare", "u1", spare)] if spare else fields, align=True)


def zeros_on_lines(count: int, dtype: np.dtype[Any]) -> Table:
    """Return a table of zeros that begins where a line does."""
    space = np.zeros(count * dtype.itemsize + LINE_BYTES, np.uint8)
    return np.frombuffer(space.data, dtype, count, -space.ctypes.data % LINE_BYTES)


def offset_of(dtype: np.dtype[Any], field: str) -> int:
    """Return the number of bytes before a field of a record."""
    assert dtype.fields
    return dtype.fields[field][1]


@inlined
def fetch(record: Record, lines: int) -> None:
    """Start to load a record's first few lines."""
    for line in range(lines):
        fetch_at(record, line * LINE_BYTES)


def fetch_at(record: Record, offset: int) -> None:
    """In compiled code, start to load the line that lies this many bytes into a record."""


@type_callable(fetch_at)  # type: ignore[untyped-decorator]
def _type_fetch(_: Any) -> Any:
    return lambda record, offset: types.none


@lower_builtin(fetch_at, types.Record, types.Integer)  # type: ignore[untyped-decorator]
def _lower_fetch(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
    address = builder.gep(builder.bitcast(values[0], cgutils.voidptr_t), [values[1]])
    signature = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * len(_HINTS)])
    function = cgutils.get_or_insert_function(builder.module, signature, "llvm.prefetch.p0")
    builder.call(function, [address, *map(cgutils.int32_t, _HINTS)])
    return context.get_dummy_value()
