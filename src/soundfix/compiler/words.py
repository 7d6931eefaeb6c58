"""Lets compiled code read eight bytes at once, and find a word's lowest bit."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, type_callable

WORD_BYTES = 8


def word_at(data: Any, at: int) -> int:
    """Return eight bytes of a contiguous array as a signed number, the lowest first. Nothing checks `at`."""
    return int.from_bytes(data[at : at + WORD_BYTES].tobytes(), "little", signed=True)


def lowest_bit(word: int) -> int:
    """Return the place of the lowest bit that is set. There must be one."""
    return (int(word) & -int(word)).bit_length() - 1


@type_callable(word_at)  # type: ignore[untyped-decorator]
def _type_word_at(_: Any) -> Any:
    return lambda data, at: types.int64 if (data.dtype, data.layout) == (types.uint8, "C") else None


@lower_builtin(word_at, types.Array, types.Integer)  # type: ignore[untyped-decorator]
def _lower_word_at(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    first = context.make_array(signature.args[0])(context, builder, values[0]).data
    at = context.cast(builder, values[1], signature.args[1], types.int64)
    return builder.load(builder.bitcast(builder.gep(first, [at]), ir.IntType(64).as_pointer()), align=1)


@type_callable(lowest_bit)  # type: ignore[untyped-decorator]
def _type_lowest_bit(_: Any) -> Any:
    return lambda word: types.int64 if word == types.int64 else None


@lower_builtin(lowest_bit, types.int64)  # type: ignore[untyped-decorator]
def _lower_lowest_bit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
    return builder.cttz(values[0], cgutils.true_bit)
