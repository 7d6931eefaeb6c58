"""The ways in which hot loops are compiled."""

import contextlib
from collections.abc import Callable
from typing import TypeVar, cast

import numba
from numba.extending import register_jitable

_Function = TypeVar("_Function", bound=Callable[..., object])


def compiled(function: _Function) -> _Function:
    """Compile on first use and cache on disk. Division by zero gives inf or NaN, as in NumPy."""
    dispatcher = numba.njit(nogil=True, error_model="numpy")(function)
    # A user with no home, as the service's is, may have nowhere to write. Each run then compiles afresh.
    with contextlib.suppress(RuntimeError):
        dispatcher.enable_caching()
    return cast(_Function, dispatcher)


def inlined(function: _Function) -> _Function:
    """Compile into each compiled caller, which then pays only for the results that it uses.

    It is plain Python when Python calls it, and may not allocate.
    """
    jitable = register_jitable(_nrt=False, no_cfunc_wrapper=True, error_model="numpy", forceinline=True)
    return cast(_Function, jitable(function))
