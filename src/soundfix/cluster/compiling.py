"""Compiles the locator, and a node's own kernels, ahead of their use. Each entry point gets a core.

An entry point's argument types are known only from a call. Each helper therefore calls `warm_up`,
and runs all entry points but its own as plain Python.
"""

import gc
import os
import time
from collections.abc import Callable
from multiprocessing.connection import Connection, wait
from typing import Any

import numpy as np

from soundfix.cluster.helpers import Helper
from soundfix.cluster.serving.warm import KERNELS, compile_kernels
from soundfix.compiler.cache import is_cached, sole_compiler, writable_folder
from soundfix.site.warm import ENTRY_POINTS, warm_up

_TELL_EVERY_S = 10.0
_POLL_S = 0.5
_NODE = "node"  # The name of the job that compiles all the kernels of the node's own process.


def compile_locator(tell: Callable[[str], None]) -> bool:
    """Fill the cache with whatever it lacks, and tell of the progress. Return whether there was any work."""
    if not lacking():
        return False
    if (folder := writable_folder()) is None:
        tell("No folder can keep compiled code, so each start compiles for minutes. Set NUMBA_CACHE_DIR.")
        return False
    tell("Compiling the locator, once. That takes two or three minutes.")
    with sole_compiler(folder, [*ENTRY_POINTS.values(), *KERNELS]):
        _compile_side_by_side(lacking(), tell)
    return True


def lacking() -> list[str]:
    """Return the names of the jobs whose code has not been compiled."""
    entries = [name for name, entry in ENTRY_POINTS.items() if not is_cached(entry)]
    return entries + [_NODE] * (not all(map(is_cached, KERNELS)))


def _compile_side_by_side(waiting: list[str], tell: Callable[[str], None]) -> None:
    num_cores = len(os.sched_getaffinity(0))
    began_s = told_s = time.monotonic()
    total, running = len(waiting), list[Helper]()
    try:
        while waiting or running:
            while waiting and len(running) < num_cores:
                running.append(Helper(_compile, waiting.pop(0)))
            # A helper that has failed leaves its work to the first real call, which will show the cause.
            ended = wait([helper.pipe for helper in running], _POLL_S)  # A pipe closes with its helper.
            for helper in [each for each in running if each.pipe in ended]:
                running.remove(helper)
                helper.close()
            if ended or time.monotonic() > told_s + _TELL_EVERY_S:
                told_s, done = time.monotonic(), total - len(waiting) - len(running)
                tell(f"{told_s - began_s:4.0f} s: {done} of {total} parts compiled")
    finally:
        for helper in running:
            helper.close()


def _compile(_: Connection, name: str) -> None:
    gc.disable()  # The compiler makes millions of objects, and this process ends with it.
    if name == _NODE:
        compile_kernels()
        os._exit(0)
    for other in ENTRY_POINTS.keys() - {name}:
        _run_as_python(ENTRY_POINTS[other])
    with np.errstate(all="ignore"):
        warm_up()
    os._exit(0)


def _run_as_python(dispatcher: Any) -> None:
    dispatcher._compile_for_args = lambda *_, **__: dispatcher.py_func
