"""What calibration asks of those who share its heavy work, and the way that needs no other process.

Any `Workers` give the same answers in the same order. Functions must be importable by name, and arguments
picklable. One caller at a time: `host` replaces whatever was hosted before.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any, Protocol, TypeVar

_Result = TypeVar("_Result")

# Below this many arrays for each, processes cost more to start and feed than they save.
_ARRAYS_A_PROCESS = 1200
# A third of the work is not shared, so more gain little, and this many fit the advised machine.
_MOST_PROCESSES = 4


class Workers(Protocol):
    """Holds objects between calls, so that only small messages travel."""

    def host(self, objects: Sequence[Any]) -> None:
        """Hand over the objects that `call` works on."""

    def call(self, method: Callable[..., _Result], arguments: Sequence[tuple[Any, ...]]) -> list[_Result]:
        """Return `method(objects[i], *arguments[i])` for each hosted object."""

    def start(self, work: Callable[[Any], _Result], argument: Any) -> Callable[[], _Result]:
        """Begin a long job, apart from what is hosted. Return a function that waits for its result."""

    def is_late(self) -> bool:
        """Return whether that job is still running, and the caller should go on without it.

        Workers whose callers must give the same answers every time never say so.
        """

    def must_give_way(self) -> bool:
        """Return whether others need the processors more, so that a map in use should not be improved now.

        The same holds as for `is_late`.
        """


class InProcess:
    """Runs everything in the caller."""

    def __init__(self) -> None:
        self._objects: Sequence[Any] = ()

    def host(self, objects: Sequence[Any]) -> None:
        self._objects = objects

    def call(self, method: Callable[..., _Result], arguments: Sequence[tuple[Any, ...]]) -> list[_Result]:
        return [method(hosted, *given) for hosted, given in zip(self._objects, arguments, strict=True)]

    def start(self, work: Callable[[Any], _Result], argument: Any) -> Callable[[], _Result]:
        return functools.partial(work, argument)

    def is_late(self) -> bool:
        return False

    must_give_way = is_late


def processes_for(num_arrays: int) -> int:
    """Return how many processes a site of this size is worth."""
    return max(1, min(num_arrays // _ARRAYS_A_PROCESS, _MOST_PROCESSES))
