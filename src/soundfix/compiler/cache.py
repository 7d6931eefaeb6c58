"""Keeps compiled functions on disk, under a digest of everything that went into them.

Numba's own cache looks only at the file that defines a function. It goes stale when a function that is called
from there changes, or a constant does, and it is thrown away when a comment changes. The digest here covers
the code of the function and of all that it calls, the constants that they name, the types of the arguments,
and the compiler. A file therefore never changes, and many processes and checkouts can share a folder.

A wheel also carries such files, compiled for any x86-64 processor with AVX2. See `scripts/build-wheel`.
"""

import contextlib
import enum
import fcntl
import functools
import hashlib
import inspect
import os
import pickle
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

import llvmlite.binding
import numba
import numpy as np
from numba.core import caching, compiler, serialize
from numba.core.dispatcher import Dispatcher
from numba.core.types.containers import BaseTuple
from numba.core.typing import Signature

# Code that was compiled from an earlier source is kept this long, for whoever switches between branches.
_KEEP_S = 7 * 86400.0
_LIBRARIES = frozenset({"numba", "numpy", "scipy", *sys.stdlib_module_names})
SHIPPED = Path(__file__).with_name("shipped")
_SHIPPED_CPU = "x86-64-v3"
_SHIPPED_FEATURES = ("avx", "avx2", "bmi", "bmi2", "f16c", "fma", "lzcnt", "movbe", "xsave")

_dispatchers: list[Any] = []


def cache_folders() -> list[Path]:
    """Return where compiled code is sought. It is kept in the first folder that can be written."""
    if numba.config.CACHE_DIR:
        return [Path(numba.config.CACHE_DIR)]
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return [Path(__file__).parents[1] / "__pycache__" / "compiled", Path(home) / "soundfix"]


def writable_folder() -> Path | None:
    """Return the first of the folders to which this user can write."""
    for folder in cache_folders():
        with contextlib.suppress(OSError):
            folder.mkdir(parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=folder).close()
            return folder
    return None


def is_cached(dispatcher: Any) -> bool:
    """Return whether the function's present code has been compiled, for any types of argument."""
    places = dispatcher._cache.places(dispatcher.targetctx.codegen())
    found = (folder.glob(f"{prefix}-*") for folder, prefix in places if os.access(folder, os.R_OK))
    return any(path.stat().st_size for paths in found for path in paths)  # A power cut may leave one empty.


def load_cached(dispatchers: Iterable[Any] = _dispatchers) -> Iterator[None]:
    """Load some functions, or all, for every type that they have been compiled for. Yield after each."""
    for dispatcher in list(dispatchers):
        for folder, prefix in dispatcher._cache.places(dispatcher.targetctx.codegen()):
            loaded = {_file_name(prefix, signature) for signature in dispatcher.signatures}
            for path in folder.glob(f"{prefix}-*") if os.access(folder, os.R_OK) else ():
                # The file may be short, or be for a type of argument that no longer exists.
                with contextlib.suppress(Exception):
                    if path.name not in loaded and (signature := _signature_in(path, prefix)):
                        dispatcher.compile(signature)
        yield


def _signature_in(path: Path, prefix: str) -> Any:
    """Return the types that a file is for, unless they have changed so that the file would not be found."""
    (signature,) = (each for each in pickle.loads(path.read_bytes()) if isinstance(each, Signature))
    return signature.args if _file_name(prefix, signature) == path.name else None


@contextlib.contextmanager
def sole_compiler(folder: Path, dispatchers: Iterable[Any]) -> Iterator[None]:
    """Wait until no other process is compiling the same code for the same folder."""
    name = _digest(*(each._cache.prefix(each.targetctx.codegen().magic_tuple()) for each in dispatchers))
    with (folder / f"{name}.lock").open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


@functools.cache
def _runs_shipped_code() -> bool:
    features = llvmlite.binding.get_host_cpu_features()
    return SHIPPED.is_dir() and all(features.get(name) for name in _SHIPPED_FEATURES)


class DigestCache(caching.NullCache):  # type: ignore[misc]
    """The cache of one function, in the form that a Numba dispatcher asks for."""

    def __init__(self, dispatcher: Any) -> None:
        function = self._function = dispatcher.py_func
        self._options = sorted(dispatcher.targetoptions.items())
        self._name = f"{function.__module__}.{function.__qualname__}"
        _dispatchers.append(dispatcher)

    def load_overload(self, signature: Any, context: Any) -> Any:
        context.refresh()
        for folder, prefix in self.places(context.codegen()):
            name = _file_name(prefix, signature)
            # A file that a power cut left short is compiled again.
            with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
                return compiler.CompileResult._rebuild(context, *pickle.loads((folder / name).read_bytes()))
        return None

    def save_overload(self, signature: Any, result: Any) -> None:
        if result.library.has_dynamic_globals:
            return
        prefix = self.prefix(result.codegen.magic_tuple())
        name, data = _file_name(prefix, signature), serialize.dumps(result._reduce())
        for folder in cache_folders():
            # A user with no home, as the service's is, may have nowhere to write. Each run then compiles.
            with contextlib.suppress(OSError):
                _write_whole(folder / name, data)
                for path in folder.glob(f"{self._name}-*"):
                    if path.stat().st_mtime < time.time() - _KEEP_S and not path.name.startswith(prefix):
                        path.unlink()
                return

    def places(self, codegen: Any) -> Iterator[tuple[Path, str]]:
        """Yield each folder that may have code for this machine, and how its files' names would begin."""
        machine = codegen.magic_tuple()
        if _runs_shipped_code():
            yield SHIPPED, self.prefix((machine[0], _SHIPPED_CPU, ""))
        prefix = self.prefix(machine)
        yield from ((folder, prefix) for folder in cache_folders())

    def prefix(self, machine: tuple[str, str, str]) -> str:
        """Return how the names begin of the files with its present code, for a system, CPU and features."""
        target = (sys.version_info[:2], numba.__version__, np.__version__, machine)
        options = self._options, numba.config.BOUNDSCHECK  # The environment can overrule that option.
        code = _digest(repr(target), repr(options), *describe(self._function, set()))
        return f"{self._name}-{code}"


def _file_name(prefix: str, signature: Any) -> str:
    arguments, _ = numba.core.sigutils.normalize_signature(signature)
    return f"{prefix}-{_digest(*map(_describe_type, arguments))}.nbc"


def describe(value: object, seen: set[object]) -> Iterator[str]:
    """Yield all that compiled code can take from the value, in words that are the same in every process."""
    value = value.py_func if isinstance(value, Dispatcher) else value
    if isinstance(value, FunctionType) and value.__module__.partition(".")[0] not in _LIBRARIES:
        yield f"{value.__module__}.{value.__qualname__}"
        if value not in seen:
            seen.add(value)
            cells = [cell.cell_contents for cell in value.__closure__ or ()]
            yield from describe((value.__defaults__, cells, getattr(value, "jit_options", None)), seen)
            yield from _describe_code(value.__code__, value, seen)
            if "lower_builtin" in value.__globals__:
                # Such a module gives the compiler code of its own for the function.
                yield inspect.getsource(sys.modules[value.__module__])
    elif isinstance(value, numba.core.extending._Intrinsic):
        yield inspect.getsource(sys.modules[value._defn.__module__])
    elif isinstance(value, np.ndarray):
        yield f"{value.dtype} {value.shape} {hashlib.sha256(value.tobytes()).hexdigest()}"
    elif isinstance(value, tuple | list):
        yield f"{len(value)} {getattr(value, '_fields', '')}"
        for item in value:
            yield from describe(item, seen)
    elif isinstance(value, frozenset):
        yield repr(sorted(map(repr, value)))
    elif isinstance(value, enum.EnumType):
        yield repr(list(value))
    elif isinstance(value, ModuleType) or hasattr(value, "__qualname__"):
        yield repr([getattr(value, name, None) for name in ("__name__", "_fields", "_field_defaults")])
    else:
        yield repr(value)


def _describe_code(code: CodeType, function: FunctionType, seen: set[object]) -> Iterator[str]:
    yield f"{code.co_code.hex()} {code.co_names} {code.co_varnames} {code.co_argcount}"
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _describe_code(constant, function, seen)
        elif constant is None or constant is not function.__doc__:
            yield from describe(constant, seen)
    for name in code.co_names:
        value = function.__globals__.get(name)
        yield from describe(value, seen)
        if isinstance(value, ModuleType) and value.__name__.partition(".")[0] not in _LIBRARIES:
            yield from describe([vars(value).get(attribute) for attribute in code.co_names], seen)


def _describe_type(argument: Any) -> str:
    """Numba's name for a named tuple's type leaves out its module and fields, which cached code names."""
    if isinstance(argument, BaseTuple):
        names = getattr(argument, "instance_class", ""), getattr(argument, "fields", "")
        return f"{names} {[_describe_type(item) for item in argument]}"
    return str(argument)


def _digest(*words: str) -> str:
    return hashlib.sha256("\n".join(words).encode()).hexdigest()[:16]


def _write_whole(path: Path, data: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=path.parent) as scratch:
        (Path(scratch) / path.name).write_bytes(data)
        (Path(scratch) / path.name).replace(path)
