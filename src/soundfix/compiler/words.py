"""Lets compiled code read and write eight bytes at once, and find a word's lowest and highest bit."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, type_callable

WORD_BYTES = 8


def word_at(data: Any, at: int) -> int:
    """Return eight bytes of a contiguous array as a signed number, the lowest first. Nothing checks `at`."""
    return int.from_bytes(data[at : at + WORD_BYTES].tobytes(), "little", signed=True)


def set_word(data: Any, at: int, word: int) -> None:
    """Write what `word_at` reads. Nothing checks `at`."""
    data[at : at + WORD_BYTES] = list(int(word).to_bytes(WORD_BYTES, "little", signed=True))


def highest_bit(word: int) -> int:
    """Return the place of the highest bit that is set in a positive word."""
    return int(word).bit_length() - 1


def lowest_bit(word: int) -> int:
    """Return the place of the lowest bit that is set. There must be one."""
    return (int(word) & -int(word)).bit_length() - 1


@type_callable(word_at)  # type: ignore[untyped-decorator]
def _type_word_at(_: Any) -> Any:
    return lambda data, at: types.int64 if (data.dtype, data.layout) == (types.uint8, "C") else None


@lower_builtin(word_at, types.Array, types.Integer)  # type: ignore[untyped-decorator]
def _lower_word_at(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    return builder.load(_word_pointer(context, builder, signature, values), align=1)


@type_callable(lowest_bit)  # type: ignore[untyped-decorator]
def _type_lowest_bit(_: Any) -> Any:
    return lambda word: types.int64 if word == types.int64 else None


@lower_builtin(lowest_bit, types.int64)  # type: ignore[untyped-decorator]
def _lower_lowest_bit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
    return builder.cttz(values[0], cgutils.true_bit)


@type_callable(set_word)  # type: ignore[untyped-decorator]
def _type_set_word(_: Any) -> Any:
    return lambda data, at, word: types.none if (data.dtype, data.layout) == (types.uint8, "C") else None


@lower_builtin(set_word, types.Array, types.Integer, types.int64)  # type: ignore[untyped-decorator]
def _lower_set_word(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    builder.store(values[2], _word_pointer(context, builder, signature, values), align=1)
    return context.get_dummy_value()


@type_callable(highest_bit)  # type: ignore[untyped-decorator]
def _type_highest_bit(_: Any) -> Any:
    return lambda word: types.int64 if word == types.int64 else None


@lower_builtin(highest_bit, types.int64)  # type: ignore[untyped-decorator]
def _lower_highest_bit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
    return builder.sub(values[0].type(63), builder.ctlz(values[0], cgutils.true_bit))


def _word_pointer(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    first = context.make_array(signature.args[0])(context, builder, values[0]).data
    at = context.cast(builder, values[1], signature.args[1], types.int64)
    return builder.bitcast(builder.gep(first, [at]), ir.IntType(64).as_pointer())
