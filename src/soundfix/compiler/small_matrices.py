"""Arithmetic on small matrices of doubles, which compiled code does a whole row at a time.

LLVM cannot tell that two rows of a record do not overlap, so by itself it works one number at a time.
Each function here has a plain form, for Python, and one in vector instructions. Rows must be contiguous.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, type_callable

_FUSED = ("contract",)
_DOUBLE_BYTES = 8


def add_multiple(row: Any, factor: float, values: tuple[float, ...]) -> None:
    """Add a multiple of some values to the first entries of a row."""
    for place, value in enumerate(values):
        row[place] += factor * value


def invert(matrix: Any, size: int) -> float:
    """Invert a positive definite matrix in place by Gauss-Jordan, and return its determinant.

    In compiled code `size` must be a constant.
    """
    determinant = 1.0
    for pivot in range(size):
        determinant *= matrix[pivot, pivot]
        scale, matrix[pivot, pivot] = 1 / matrix[pivot, pivot], 1.0
        matrix[pivot, :size] *= scale
        for i in range(size):
            if i != pivot:
                factor, matrix[i, pivot] = matrix[i, pivot], 0.0
                matrix[i, :size] -= factor * matrix[pivot, :size]
    return determinant


@type_callable(add_multiple)  # type: ignore[untyped-decorator]
def _type_add_multiple(_: Any) -> Any:
    return lambda row, factor, values: types.none if row.dtype == types.float64 else None


@type_callable(invert)  # type: ignore[untyped-decorator]
def _type_invert(_: Any) -> Any:
    def result(matrix, size):  # type: ignore[no-untyped-def]
        fits = matrix.dtype == types.float64 and isinstance(size, types.IntegerLiteral)
        return types.float64 if fits else None

    return result


@lower_builtin(add_multiple, types.Array, types.float64, types.UniTuple)  # type: ignore[untyped-decorator]
def _lower_add_multiple(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    size, row = len(signature.args[2]), context.make_array(signature.args[0])(context, builder, arguments[0])
    address = _as_vector(builder, row.data, size)
    values = _vector(builder, cgutils.unpack_tuple(builder, arguments[2]))
    total = _plus_multiple(builder, builder.load(address, align=_DOUBLE_BYTES), arguments[1], values)
    builder.store(total, address, align=_DOUBLE_BYTES)
    return context.get_dummy_value()


@lower_builtin(invert, types.Array, types.IntegerLiteral)  # type: ignore[untyped-decorator]
def _lower_invert(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    kind, size = signature.args[0], signature.args[1].literal_value
    matrix, index = context.make_array(kind)(context, builder, arguments[0]), cgutils.intp_t
    starts = [
        cgutils.get_item_pointer(context, builder, kind, matrix, [index(i), index(0)]) for i in range(size)
    ]
    addresses = [_as_vector(builder, start, size) for start in starts]
    rows = [builder.load(address, align=_DOUBLE_BYTES) for address in addresses]
    determinant = one = ir.DoubleType()(1.0)
    for pivot in range(size):
        diagonal = builder.extract_element(rows[pivot], index(pivot))
        determinant, scale = builder.fmul(determinant, diagonal), builder.fdiv(one, diagonal)
        rows[pivot] = builder.insert_element(rows[pivot], one, index(pivot))
        rows[pivot] = builder.fmul(rows[pivot], _vector(builder, [scale] * size))
        for i in range(size):
            if i != pivot:
                factor = builder.fneg(builder.extract_element(rows[i], index(pivot)))
                cleared = builder.insert_element(rows[i], ir.DoubleType()(0.0), index(pivot))
                rows[i] = _plus_multiple(builder, cleared, factor, rows[pivot])
    for row, address in zip(rows, addresses, strict=True):
        builder.store(row, address, align=_DOUBLE_BYTES)
    return determinant


def _as_vector(builder: Any, address: Any, size: int) -> Any:
    return builder.bitcast(address, ir.VectorType(ir.DoubleType(), size).as_pointer())


def _vector(builder: Any, values: list[Any]) -> Any:
    vector = ir.VectorType(ir.DoubleType(), len(values))(None)
    for place, value in enumerate(values):
        vector = builder.insert_element(vector, value, cgutils.intp_t(place))
    return vector


def _plus_multiple(builder: Any, vector: Any, factor: Any, other: Any) -> Any:
    multiple = builder.fmul(_vector(builder, [factor] * other.type.count), other, flags=_FUSED)
    return builder.fadd(vector, multiple, flags=_FUSED)
