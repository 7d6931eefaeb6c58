"""Work on the archive that moves from a thread to a process of its own while there is much of it.

A thread that works holds Python's lock, which the event loop then waits for at every turn. A process costs
memory, and time for each message. So work begins on the caller's thread, and goes back there if the process
ends or stalls. A small site never starts one.
"""

import contextlib
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any, Generic, NamedTuple, Protocol, TypeVar
from weakref import WeakSet

from soundfix.cluster.helpers import Helper, receive_large
from soundfix.cluster.vitals import LOOK_EVERY_S

_STARTING_S = 30.0


class _Closable(Protocol):
    def close(self) -> None: ...


_Resource = TypeVar("_Resource", bound=_Closable)
_Result = TypeVar("_Result")


class Terms(NamedTuple):
    """When some work gets a process, and how that is run."""

    worth_s: float
    """It gets one once it has taken so much CPU time, besides the next."""
    free_cores: float
    """So much is not worth a process. That ends once the work has taken less for a while."""
    niceness: int
    look_every_s: float = LOOK_EVERY_S
    """A process that five such looks find still is given up."""


class Offloaded(Generic[_Resource]):
    """A resource that is open here, and at times in a helper too. Only one of the two works at a time.

    It belongs to one thread. Its calls block.
    """

    def __init__(
        self, opener: Callable[[], _Resource], terms: Terms, warm_up: Callable[[], object] = int
    ) -> None:
        """Like all work, the two functions must be importable by name."""
        self.resource = opener()
        self.helpers_cpu_s = 0.0
        """The CPU time of all the work that helpers have done."""
        self._start, self._terms = (opener, warm_up), terms
        self._spent_s, self._counted_s = 0.0, time.monotonic()
        self._helper: Helper | None = None
        self._helper_is_up = self._is_kept = False
        _all.add(self)

    def here(self, work: Callable[..., _Result], *arguments: Any) -> _Result:
        """Return `work(resource, *arguments)`, from this thread."""
        return work(self.resource, *arguments)

    def anywhere(self, work: Callable[..., _Result], *arguments: Any) -> _Result:
        """The same, from either place. It may be run here after a helper has done it, or some of it."""
        if (reply := self._ask_helper(work, arguments)) is None:
            reply = _timed(work, self.resource, arguments)
        else:
            self.helpers_cpu_s += reply[1]
        result: _Result | Exception = reply[0]
        self._count(reply[1])
        if isinstance(result, Exception):
            raise result
        return result

    def elsewhere(self, work: Callable[..., _Result], *arguments: Any) -> _Result:
        """The same for work that is known to be long. It waits for a helper to start."""
        with contextlib.suppress(OSError):
            helper = self._helper = self._helper or self._new_helper()
            if not self._helper_is_up:
                helper.pipe.poll(_STARTING_S)
        return self.anywhere(work, *arguments)

    def keep_helper(self) -> None:
        """Start a process, and keep it however little work there is."""
        self._is_kept = True
        with contextlib.suppress(OSError):
            self._helper = self._helper or self._new_helper()

    def close(self) -> None:
        """End the process, and release the resource."""
        self._end_helper()
        self.resource.close()

    def _count(self, spent_s: float) -> None:
        terms, now_s = self._terms, time.monotonic()
        spent_s += self._spent_s - terms.free_cores * (now_s - self._counted_s)
        self._spent_s, self._counted_s = min(max(spent_s, 0.0), terms.worth_s), now_s
        if spent_s < 0 and not self._is_kept:
            self._end_helper()

    def _ask_helper(self, *question: object) -> tuple[Any, float] | None:
        try:
            if self._helper is None and self._spent_s >= self._terms.worth_s:
                self._helper = self._new_helper()
            if self._helper is not None and (self._helper_is_up or self._helper.pipe.poll()):
                self._helper_is_up = self._helper_is_up or self._helper.receive()
                self._helper.send_large(question)
                reply: tuple[Any, float] = self._helper.receive()
                return reply
        except (EOFError, OSError):
            self._end_helper()
        return None

    def _new_helper(self) -> Helper:
        terms = self._terms
        return Helper(_serve, *self._start, look_every_s=terms.look_every_s, niceness=terms.niceness)

    def _end_helper(self) -> None:
        """It has gone when this returns, so it can write no more."""
        if self._helper is not None:
            self._helper.close()
        self._helper, self._helper_is_up, self._spent_s = None, False, 0.0


_all = WeakSet[Offloaded[Any]]()


def helpers_cpu_s() -> float:
    """Return the CPU time of all the work that this process has had helpers do."""
    return sum(each.helpers_cpu_s for each in list(_all))


def _timed(work: Callable[..., object], resource: object, arguments: tuple[Any, ...]) -> tuple[Any, float]:
    began_s = time.thread_time()
    try:
        return work(resource, *arguments), time.thread_time() - began_s
    except Exception as error:  # The caller raises it again.
        return error, time.thread_time() - began_s


def _serve(pipe: Connection, opener: Callable[[], _Closable], warm_up: Callable[[], object]) -> None:
    with contextlib.suppress(EOFError, ConnectionError), contextlib.closing(opener()) as resource:
        warm_up()
        pipe.send(True)
        while True:
            work, arguments = receive_large(pipe)
            pipe.send(_timed(work, resource, arguments))
