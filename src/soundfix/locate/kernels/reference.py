"""Hands a named tuple from kernel to kernel as one pointer.

Numba spreads a tuple over its call's arguments, seven words for each array in it. A scene and a memory
are a hundred words, and pushing them for each triple of a search takes as long as all the arithmetic.
A reference lives on the stack of the function that made it, and must not be returned from there.
"""

from typing import Any, TypeVar

import numpy as np
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate
from numba.extending import (
    infer_getattr,
    lower_builtin,
    lower_getattr_generic,
    models,
    register_model,
    type_callable,
)

_Tuple = TypeVar("_Tuple", bound=tuple[Any, ...])


class _Reference(types.Type):  # type: ignore[misc]
    def __init__(self, target: Any) -> None:
        self.target = target
        super().__init__(f"reference({target})")


@register_model(_Reference)
class _Pointer(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, reference: _Reference) -> None:
        super().__init__(manager, reference, manager.lookup(reference.target).get_value_type().as_pointer())


def _holds_record(field: Any) -> bool:
    return isinstance(field, types.Array) and field.ndim == 0


@infer_getattr
class _Attributes(AttributeTemplate):  # type: ignore[misc]
    key = _Reference

    def generic_resolve(self, reference: _Reference, name: str) -> Any:
        field = reference.target[reference.target.fields.index(name)]
        return field.dtype if _holds_record(field) else field


@lower_getattr_generic(_Reference)  # type: ignore[untyped-decorator]
def _load(context: Any, builder: Any, reference: _Reference, pointer: Any, name: str) -> Any:
    index = reference.target.fields.index(name)
    value = builder.load(cgutils.gep_inbounds(builder, pointer, 0, index))
    if _holds_record(field := reference.target[index]):
        data = context.make_array(field)(context, builder, value).data
        return builder.bitcast(data, context.get_value_type(field.dtype))
    if context.enable_nrt:
        context.nrt.incref(builder, reference.target[index], value)
    return value


def as_argument(target: _Tuple) -> _Tuple:
    """Return a named tuple for an entry point to take `by_reference`, with each record as an array of one.

    NumPy describes every field of a bare record whenever Numba asks for its address, which takes 40 µs.
    """
    fields = [np.asarray(each) if type(each) is np.void else each for each in target]
    return tuple.__new__(type(target), fields)


def by_reference(target: Any) -> Any:
    """In compiled code, return a stand-in for a named tuple, with the same attributes."""
    return target


@type_callable(by_reference)  # type: ignore[untyped-decorator]
def _type_reference(_: Any) -> Any:
    return lambda target: _Reference(target)


@lower_builtin(by_reference, types.Any)  # type: ignore[untyped-decorator]
def _make_reference(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
    return cgutils.alloca_once_value(builder, values[0])
