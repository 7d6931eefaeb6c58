"""How the inner steps of locating are compiled.

A kernel is compiled into the `compiled` entry points that call it, and is plain Python when Python calls
it. It allocates nothing, so it needs no reference counts, which would cost more than its arithmetic.
"""

from collections.abc import Callable
from typing import Any, TypeVar

from soundfix.model.jit import link_into_callers

Record = Any
"""One row of a structured array. Writing to a field writes to the array."""

_Function = TypeVar("_Function", bound=Callable[..., object])


def kernel(function: _Function) -> _Function:
    return link_into_callers(function, forceinline=False)
