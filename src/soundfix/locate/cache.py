"""Lays records out on cache lines, and asks the processor for lines before they are needed.

A report is compared with dozens of arrays, and on a large site their records have left the cache since they
were last read. Fetched one at a time they cost more than the arithmetic. Fetched together they overlap.
Nothing here changes a result.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, overload

from soundfix.locate.kernel import Record
from soundfix.model.arrays import Table

LINE_BYTES = 64
# The arguments of `llvm.prefetch`: for reading, into every level, as data.
_HINTS = (0, 3, 1)


def in_lines(fields: list[Any]) -> np.dtype[Any]:
    """Return a record that fills an odd number of lines, so that its rows use all of a cache's sets."""
    size = np.dtype(fields, align=True).itemsize
    spare = (LINE_BYTES - size) % (2 * LINE_BYTES)
    return np.dtype([*fields, ("spare", "u1", spare)] if spare else fields, align=True)


def zeros_on_lines(count: int, dtype: np.dtype[Any]) -> Table:
    """Return a table of zeros that begins where a line does."""
    space = np.zeros(count * dtype.itemsize + LINE_BYTES, np.uint8)
    return np.frombuffer(space.data, dtype, count, -space.ctypes.data % LINE_BYTES)


def fetch(record: Record, lines: int) -> None:
    """In compiled code, start to load a record's first few lines."""


@overload(fetch, jit_options={"_nrt": False, "no_cfunc_wrapper": True, "forceinline": True})  # type: ignore[untyped-decorator]
def _compile_fetch(record, lines) -> Callable[..., None]:  # type: ignore[no-untyped-def]
    def fetch_lines(record, lines) -> None:  # type: ignore[no-untyped-def]
        for line in range(lines):
            _prefetch(record, line * LINE_BYTES)

    return fetch_lines


@intrinsic  # type: ignore[untyped-decorator]
def _prefetch(_: Any, record: Any, _offset: Any) -> Any:
    def lower(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        address = builder.gep(builder.bitcast(values[0], cgutils.voidptr_t), [values[1]])
        signature = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * len(_HINTS)])
        function = cgutils.get_or_insert_function(builder.module, signature, "llvm.prefetch.p0")
        builder.call(function, [address, *map(cgutils.int32_t, _HINTS)])
        return context.get_dummy_value()

    return types.none(record, types.intp), lower
