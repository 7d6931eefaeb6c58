"""Gives compiled code the processor's instruction to load a cache line ahead of its use."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, type_callable

# The arguments of `llvm.prefetch` that mean: for reading, into every level, as data.
_HINTS = (0, 3, 1)


def fetch_at(record: Any, offset: int) -> None:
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
