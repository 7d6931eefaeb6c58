"""The ways in which hot loops are compiled.

They check each index, as NumPy does, unless their names say otherwise. A wrong one would end the process, or
change another table's memory and go unnoticed.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from numba.extending import register_jitable

from soundfix.compiler.cache import DigestCache
from soundfix.compiler.linking import KernelCompiler, WholeTreeCompiler

_Function = TypeVar("_Function", bound=Callable[..., object])


def compiled(function: _Function) -> _Function:
    """Compile on first use and cache on disk. Division by zero gives inf or NaN, as in NumPy."""
    return _cached(function)


def compiled_whole(function: _Function) -> _Function:
    """The same for the root of a large tree of kernels, which gets its own faster copy of each.

    There a product and a sum may round as one, and a division may multiply by a reciprocal. Sums keep their
    order, and NaN and inf their meaning.
    """
    liberties = dict.fromkeys(("contract", "arcp", "nsz"), True)
    return _cached(function, fastmath=liberties, pipeline_class=WholeTreeCompiler)


def brief(function: _Function) -> _Function:
    """Like `compiled`, for microseconds of work on an event loop.

    It keeps Python's lock. Getting that back from another thread would take longer than the work.
    """
    return _cached(function, nogil=False)


def compiled_unchecked(function: _Function) -> _Function:
    """Like `compiled`, for a loop that checks would keep from being vectorised. Its callers check instead."""
    return _cached(function, boundscheck=False)


def inlined_unchecked(function: _Function) -> _Function:
    """Like `inlined`, for the steps of such a loop."""
    return link_into_callers(function, forceinline=True, boundscheck=False)


def _cached(function: _Function, nogil: bool = True, boundscheck: bool = True, **options: Any) -> _Function:
    dispatcher = numba.njit(nogil=nogil, error_model="numpy", boundscheck=boundscheck, **options)(function)
    dispatcher._cache = DigestCache(dispatcher)
    return cast(_Function, dispatcher)


def inlined(function: _Function) -> _Function:
    """Compile into each compiled caller, which then pays only for the results that it uses.

    It is plain Python when Python calls it, and may not allocate.
    """
    return link_into_callers(function, forceinline=True)


def link_into_callers(function: _Function, *, forceinline: bool, boundscheck: bool = True) -> _Function:
    """Let compiled code call the function, with no reference counts."""
    options = {
        "_nrt": False,
        "no_cfunc_wrapper": True,
        "error_model": "numpy",
        "boundscheck": boundscheck,
        "forceinline": forceinline,
    }
    function.jit_options = options  # type: ignore[attr-defined]  # for the cache's digest
    return cast(_Function, register_jitable(pipeline_class=KernelCompiler, **options)(function))
