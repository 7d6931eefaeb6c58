"""Lets a kernel work on several records at once, with the processor's vector instructions.

A table at a vector of indices gives a stand-in for WIDTH records. Its fields are vectors, on which
arithmetic, comparisons, `min`, `max`, `abs` and a few functions of `math` work as on numbers. So a kernel
that is written for one record, with `where` in place of its branches, serves for several too.

Vectors exist only in compiled code. An index in one cannot raise an error: if it is out of bounds, it reads
the last row of its table, which must not be empty.
"""

import math
import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AbstractTemplate, infer, signature
from numba.extending import lower_builtin, lower_cast, models, register_model, type_callable

WIDTH = 8

_INTEGERS = ir.VectorType(cgutils.intp_t, WIDTH)
_FLOATS, _FLAGS = ir.VectorType(ir.DoubleType(), WIDTH), ir.VectorType(ir.IntType(1), WIDTH)
_LIBERTIES = ("contract", "arcp")  # as in `compiled_whole`


def repeated(record: Any) -> Any:
    """Return a stand-in for one record, WIDTH times over."""
    raise NotImplementedError


def from_index(first: int) -> Any:
    """Return the vector of WIDTH indices that rise from this one."""
    raise NotImplementedError


def put(array: Any, first: int, values: Any) -> None:
    """Write a vector into an array, from this place on."""
    raise NotImplementedError


def keep(kept: Any, count: int, values: Any, wanted: Any) -> int:
    """Add the wanted values to `count` in an array, and return the new count. It needs WIDTH spare places."""
    raise NotImplementedError


def total(values: Any) -> Any:
    """Return the sum of a vector of numbers."""
    raise NotImplementedError


def where(condition: Any, chosen: Any, other: Any) -> Any:
    """Return `chosen if condition else other`, place by place."""
    return chosen if condition else other


class _Vector(types.Type):  # type: ignore[misc]
    def __init__(self, of: Any) -> None:
        self.of = of
        """A number's type. The vector of a record, or of an array in one, holds addresses."""
        super().__init__(f"vector({of})")

    def unify(self, _: Any, other: Any) -> Any:
        """A sum may begin as a number."""
        is_number = isinstance(other, types.Number | types.Boolean | _Vector)
        return _Vector(_common(self, other)) if is_number else None


def _form(of: Any) -> Any:
    return _FLOATS if of == types.float64 else _FLAGS if of == types.boolean else _INTEGERS


@register_model(_Vector)
class _Model(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector: _Vector) -> None:
        super().__init__(manager, vector, _form(vector.of))


def _common(*kinds: Any, least: Any = types.boolean) -> Any:
    """Return the type of number that some vectors and numbers are all turned into."""
    kinds = (least, *(kind.of if isinstance(kind, _Vector) else kind for kind in kinds))
    if any(isinstance(kind, types.Float) for kind in kinds):
        return types.float64
    return types.intp if any(isinstance(kind, types.Integer) for kind in kinds) else types.boolean


def _converted(context: Any, builder: Any, value: Any, kind: Any, to: Any) -> Any:
    if not isinstance(kind, _Vector):
        one = builder.insert_element(
            _form(to)(None), context.cast(builder, value, kind, to), cgutils.int32_t(0)
        )
        return builder.shuffle_vector(one, one, ir.VectorType(cgutils.int32_t, WIDTH)(None))
    if kind.of == to:
        return value
    if kind.of == types.boolean:
        return builder.select(value, _form(to)([1] * WIDTH), _form(to)(None))
    return builder.sitofp(value, _FLOATS) if to == types.float64 else builder.fptosi(value, _INTEGERS)


def _cast(context: Any, builder: Any, kind: Any, vector: _Vector, value: Any) -> Any:
    return _converted(context, builder, value, kind, vector.of)


for _kind in (types.Number, types.Boolean, _Vector):
    lower_cast(_kind, _Vector)(_cast)


def _intrinsic(builder: Any, name: str, result: Any, *values: Any) -> Any:
    form = ir.FunctionType(result, [value.type for value in values])
    return builder.call(cgutils.get_or_insert_function(builder.module, form, name), values)


def _define(function: Any, arity: int, least: Any, lower: Callable[..., Any], result: Any = None) -> None:
    """Extend a function to vectors. `lower` gets the builder and the arguments, as vectors of one type."""

    def type_of(*kinds: Any) -> Any:
        is_ours = len(kinds) == arity and any(isinstance(kind, _Vector) for kind in kinds)
        return _Vector(result or _common(*kinds, least=least)) if is_ours else None

    def call(context: Any, builder: Any, form: Any, values: Any) -> Any:
        to = _common(*form.args, least=least)
        return lower(
            builder,
            *(_converted(context, builder, *each, to) for each in zip(values, form.args, strict=True)),
        )

    type_callable(function)(lambda _: (lambda a, b: type_of(a, b)) if arity == 2 else lambda a: type_of(a))
    lower_builtin(function, *[_Vector] * arity)(call)
    for scalar in (types.Number, types.Boolean) if arity == 2 else ():
        lower_builtin(function, _Vector, scalar)(call)
        lower_builtin(function, scalar, _Vector)(call)


def _arithmetic(name: str) -> Callable[..., Any]:
    def lower(builder: Any, a: Any, b: Any) -> Any:
        if a.type == _FLOATS:
            return getattr(builder, "f" + name)(a, b, flags=_LIBERTIES)
        return getattr(builder, name)(a, b)

    return lower


def _comparison(sign: str) -> Callable[..., Any]:
    def lower(builder: Any, a: Any, b: Any) -> Any:
        if a.type != _FLOATS:
            return builder.icmp_signed(sign, a, b)
        return (builder.fcmp_unordered if sign == "!=" else builder.fcmp_ordered)(sign, a, b)

    return lower


def _choice(sign: str) -> Callable[..., Any]:
    return lambda builder, a, b: builder.select(_comparison(sign)(builder, b, a), b, a)


def _of_floats(name: str) -> Callable[..., Any]:
    return lambda builder, *values: _intrinsic(builder, f"llvm.{name}.v{WIDTH}f64", _FLOATS, *values)


for _name in ("add", "sub", "mul"):
    for _prefix in ("", "i"):
        _define(getattr(operator, _prefix + _name), 2, types.intp, _arithmetic(_name))
for _function in (operator.truediv, operator.itruediv):
    _define(_function, 2, types.float64, _arithmetic("div"))
for _function in (operator.and_, operator.iand):
    _define(_function, 2, types.boolean, ir.IRBuilder.and_)
for _function in (operator.or_, operator.ior):
    _define(_function, 2, types.boolean, ir.IRBuilder.or_)
for _name, _sign in {"lt": "<", "le": "<=", "gt": ">", "ge": ">=", "eq": "==", "ne": "!="}.items():
    _define(getattr(operator, _name), 2, types.intp, _comparison(_sign), types.boolean)
_define(operator.invert, 1, types.boolean, ir.IRBuilder.not_)
_define(min, 2, types.intp, _choice("<"))
_define(max, 2, types.intp, _choice(">"))
_define(operator.neg, 1, types.float64, ir.IRBuilder.fneg)
_define(abs, 1, types.float64, _of_floats("fabs"))
_define(math.sqrt, 1, types.float64, _of_floats("sqrt"))
_define(math.copysign, 2, types.float64, _of_floats("copysign"))
_define(math.isnan, 1, types.float64, lambda builder, a: builder.fcmp_unordered("uno", a, a), types.boolean)
_define(float, 1, types.float64, lambda _, a: a)
_define(bool, 1, types.boolean, lambda _, a: a)
_define(
    int,
    1,
    types.intp,
    lambda builder, a: builder.fptosi(a, _INTEGERS) if a.type == _FLOATS else a,
    types.intp,
)


@type_callable(operator.pow)  # type: ignore[untyped-decorator]
def _type_power(_: Any) -> Any:
    def result(base, power):  # type: ignore[no-untyped-def]
        is_whole = isinstance(power, types.IntegerLiteral) and power.literal_value > 0
        return base if is_whole and base == _Vector(types.float64) else None

    return result


@lower_builtin(operator.pow, _Vector, types.IntegerLiteral)  # type: ignore[untyped-decorator]
def _lower_power(_context: Any, builder: Any, form: Any, values: Any) -> Any:
    product = values[0]
    for _ in range(1, form.args[1].literal_value):
        product = builder.fmul(product, values[0], flags=_LIBERTIES)
    return product


@type_callable(where)  # type: ignore[untyped-decorator]
def _type_where(_: Any) -> Any:
    def result(condition, chosen, other):  # type: ignore[no-untyped-def]
        is_vector = any(isinstance(kind, _Vector) for kind in (condition, chosen, other))
        return _Vector(_common(chosen, other)) if is_vector else _common(chosen, other)

    return result


@lower_builtin(where, types.Any, types.Any, types.Any)  # type: ignore[untyped-decorator]
def _lower_where(context: Any, builder: Any, form: Any, values: Any) -> Any:
    to = _common(form.return_type)
    each = zip(values, form.args, (types.boolean, to, to), strict=True)
    if isinstance(form.return_type, _Vector):
        return builder.select(*(_converted(context, builder, *one) for one in each))
    return builder.select(*(context.cast(builder, *one) for one in each))


def _found_at(kind: Any) -> _Vector:
    """Return the vector that is read from the addresses of things of one type."""
    return _Vector(kind if isinstance(kind, types.Record | types.NestedArray) else _common(kind))


def _read(context: Any, builder: Any, addresses: Any, offset: int, kind: Any) -> Any:
    """Read what lies so many bytes past each address, one by one. The instructions that gather are slower."""
    if isinstance(kind, types.Record | types.NestedArray):
        return builder.add(addresses, _INTEGERS([offset] * WIDTH))
    values = ir.VectorType(context.get_data_type(kind), WIDTH)(None)
    for lane in map(cgutils.int32_t, range(WIDTH)):
        start = builder.inttoptr(builder.extract_element(addresses, lane), cgutils.voidptr_t)
        place = builder.bitcast(
            builder.gep(start, [cgutils.intp_t(offset)]), values.type.element.as_pointer()
        )
        values = builder.insert_element(values, builder.load(place, align=1), lane)
    if kind == types.boolean:
        return builder.icmp_unsigned("!=", values, values.type(None))
    return (
        builder.fpext(values, _FLOATS) if isinstance(kind, types.Float) else builder.sext(values, _INTEGERS)
    )


@infer
class _Field(AbstractTemplate):  # type: ignore[misc]
    key = "static_getitem"

    def generic(self, arguments: Any, _: Any) -> Any:
        vector, key = arguments
        if isinstance(vector, _Vector):
            kind = vector.of.typeof(key) if isinstance(key, str) else vector.of.dtype
            return signature(_found_at(kind), *arguments)
        return None


@lower_builtin("static_getitem", _Vector, types.Literal)  # type: ignore[untyped-decorator]
def _lower_field(context: Any, builder: Any, form: Any, values: Any) -> Any:
    of, (addresses, key) = form.args[0].of, values
    if isinstance(key, str):
        return _read(context, builder, addresses, of.offset(key), of.typeof(key))
    return _read(context, builder, addresses, range(*of.shape)[key] * of.strides[0], of.dtype)


@type_callable(operator.getitem)  # type: ignore[untyped-decorator]
def _type_look_up(_: Any) -> Any:
    def result(table, indices):  # type: ignore[no-untyped-def]
        is_ours = isinstance(table, types.Array) and table.ndim == 1 and indices == _Vector(types.intp)
        return _found_at(table.dtype) if is_ours else None

    return result


@lower_builtin(operator.getitem, types.Array, _Vector)  # type: ignore[untyped-decorator]
def _lower_look_up(context: Any, builder: Any, form: Any, values: Any) -> Any:
    table = context.make_array(form.args[0])(context, builder, values[0])
    numbers = (
        builder.ptrtoint(table.data, cgutils.intp_t),
        builder.sub(table.nitems, cgutils.intp_t(1)),
        builder.extract_value(table.strides, 0),
    )
    start, last, stride = (_converted(context, builder, each, types.intp, types.intp) for each in numbers)
    if form.args[0].layout == "C":
        stride = _INTEGERS([context.get_abi_sizeof(context.get_data_type(form.args[0].dtype))] * WIDTH)
    indices = builder.select(builder.icmp_unsigned("<", values[1], last), values[1], last)
    return _read(context, builder, builder.add(start, builder.mul(indices, stride)), 0, form.args[0].dtype)


@type_callable(repeated)  # type: ignore[untyped-decorator]
def _type_repeated(_: Any) -> Any:
    return lambda record: _Vector(record)


@lower_builtin(repeated, types.Record)  # type: ignore[untyped-decorator]
def _lower_repeated(context: Any, builder: Any, _form: Any, values: Any) -> Any:
    return _converted(context, builder, builder.ptrtoint(values[0], cgutils.intp_t), types.intp, types.intp)


@type_callable(from_index)  # type: ignore[untyped-decorator]
def _type_from_index(_: Any) -> Any:
    return lambda first: _Vector(types.intp)


@lower_builtin(from_index, types.Integer)  # type: ignore[untyped-decorator]
def _lower_from_index(context: Any, builder: Any, form: Any, values: Any) -> Any:
    return builder.add(
        _converted(context, builder, values[0], form.args[0], types.intp), _INTEGERS(list(range(WIDTH)))
    )


@type_callable(total)  # type: ignore[untyped-decorator]
def _type_total(_: Any) -> Any:
    return lambda values: values.of


@lower_builtin(total, _Vector)  # type: ignore[untyped-decorator]
def _lower_total(_context: Any, builder: Any, _form: Any, values: Any) -> Any:
    terms = [builder.extract_element(values[0], cgutils.int32_t(lane)) for lane in range(WIDTH)]
    while len(terms) > 1:
        terms = list(map(builder.fadd if values[0].type == _FLOATS else builder.add, terms[::2], terms[1::2]))
    return terms[0]


def _with_room(context: Any, builder: Any, kind: Any, array: Any, first: Any) -> Any:
    """Return where an array begins, having checked that it has WIDTH places from the `first`."""
    array = context.make_array(kind)(context, builder, array)
    for end in (first, builder.add(first, first.type(WIDTH - 1))):
        cgutils.do_boundscheck(context, builder, end, array.nitems)
    return array.data


@type_callable(put)  # type: ignore[untyped-decorator]
def _type_put(_: Any) -> Any:
    return lambda array, first, values: types.none if values == _Vector(array.dtype) else None


@lower_builtin(put, types.Array, types.Integer, _Vector)  # type: ignore[untyped-decorator]
def _lower_put(context: Any, builder: Any, form: Any, arguments: Any) -> Any:
    array, first, values = arguments
    address = builder.gep(_with_room(context, builder, form.args[0], array, first), [first])
    builder.store(values, builder.bitcast(address, values.type.as_pointer()), align=1)
    return context.get_dummy_value()


@type_callable(keep)  # type: ignore[untyped-decorator]
def _type_keep(_: Any) -> Any:
    return lambda kept, count, values, wanted: types.intp if values == _Vector(kept.dtype) else None


@lower_builtin(keep, types.Array, types.Integer, _Vector, _Vector)  # type: ignore[untyped-decorator]
def _lower_keep(context: Any, builder: Any, form: Any, arguments: Any) -> Any:
    kind, (kept, count, values, wanted) = form.args[0], arguments
    data = _with_room(context, builder, kind, kept, count)
    for lane in map(cgutils.int32_t, range(WIDTH)):
        builder.store(builder.extract_element(values, lane), builder.gep(data, [count]))
        count = builder.add(count, builder.zext(builder.extract_element(wanted, lane), count.type))
    return count
