"""Starts Python functions in processes of their own, which are all forked from one server.

A process with threads or an open database cannot safely fork. So a fresh interpreter, the *fork server*,
loads the code once and does nothing but fork. Its children start in milliseconds and share that memory.
See `fork_server.py` for its side, and journal/one-loaded-process.md.

Each child has a *lifeline*, which is a socket to the process that asked for it. The child's id and its exit
code come by that, and the child is killed when it closes. Children ask the same server for their own.
"""

import asyncio
import contextlib
import logging
import os
import pickle
import resource
import runpy
import select
import signal
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from soundfix.cluster import children

NEWS = struct.Struct("=?i")
"""A message on a lifeline: whether the child has ended, and then its exit code, or else its id."""
FORK, FORK_WHEN_LOADED, LOAD = b"f", b"w", b"l"
"""The requests that the server takes."""

_SERVER = "soundfix.cluster.fork_server"
# The server's command line is this long, since each child writes its own title over it.
_TITLE_BYTES = 80
_RESTART_S = 1.0  # The server starts no more often than this.
_PAUSED_S = 1.0
_LIMITS = [getattr(resource, name) for name in dir(resource) if name.startswith("RLIMIT_")]

_logger = logging.getLogger(__name__)


class Heritage(NamedTuple):
    """What a child takes from the thread that asks for it, as if that had started it as a program."""

    title: str
    niceness: int
    cpus: set[int]
    limits: dict[int, tuple[int, int]]
    environment: dict[str, str]
    umask: int
    folder: str
    preparation: dict[str, Any]
    """The search path for modules, and the main module, as `multiprocessing.spawn.prepare` takes them."""


class Forked:
    """Runs `run(descriptors, *arguments)`, which must be importable by name, in a new process.

    It gets copies of `descriptors`, perhaps under other numbers, and has at least `niceness`. `title` is its
    command line in `ps`. It ignores Ctrl-C, and is killed when this process ends, even if it is paused then.
    """

    def __init__(
        self,
        title: str,
        run: Callable[..., object],
        *arguments: object,
        descriptors: Sequence[int] = (),
        niceness: int = 0,
        can_wait: bool = False,
    ) -> None:
        """One that `can_wait` begins only when the server has taken the later steps of its loading."""
        self.returncode: int | None = None
        """As in `subprocess.Popen`. A child that was lost with the server counts as killed."""
        self._title = title
        self._pid: int | None = None
        self._reading = threading.Lock()
        self._lifeline, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs, os.fdopen(os.memfd_create("soundfix-call"), "wb") as call:
            pickle.dump(_heritage(title, niceness, needs_main=run is not _run_module), call)
            pickle.dump((run, arguments), call)
            call.flush()
            given = [theirs.fileno(), call.fileno(), 1, 2, *descriptors]
            socket.send_fds(fork_server.requests(), [FORK_WHEN_LOADED if can_wait else FORK], given)

    def __del__(self) -> None:
        with contextlib.suppress(AttributeError):  # No socket could be made.
            self._lifeline.close()

    @property
    def pid(self) -> int:
        """Waits while the server loads. Raises `ProcessLookupError` if the child never began."""
        while self._is_awaited():
            self._wait_for_news()
        if self._pid is None:
            raise ProcessLookupError("the process could not be started")
        return self._pid

    async def until_begun(self) -> None:
        """Wait until `pid` need not."""
        loop, has_news = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._lifeline, has_news.set)
        try:
            while self._is_awaited():
                await has_news.wait()
                has_news.clear()
        finally:
            loop.remove_reader(self._lifeline)

    def poll(self) -> int | None:
        """Return the exit code, or None if it has not ended."""
        with self._reading, contextlib.suppress(BlockingIOError):
            while self.returncode is None:
                news = self._lifeline.recv(NEWS.size, socket.MSG_DONTWAIT)
                # The child keeps the server's end open too, so it has gone if that is closed.
                has_ended, number = NEWS.unpack(news) if news else (True, -signal.SIGKILL)
                if has_ended:
                    self.returncode = number
                else:
                    self._pid = number
                    children.register(self, self._title)
        return self.returncode

    def wait(self) -> int:
        """Return the exit code, once it has ended."""
        while (code := self.poll()) is None:
            self._wait_for_news()
        return code

    def kill(self) -> None:
        """End it, or keep it from beginning. The second needs no word from a server that may be busy."""
        if self._is_awaited():
            # A child that cannot tell its id does not begin, and the server kills one that just has.
            self._lifeline.shutdown(socket.SHUT_RDWR)
        elif self.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)

    def _is_awaited(self) -> bool:
        if self._pid is None:
            self.poll()
        return self._pid is None and self.returncode is None

    def _wait_for_news(self) -> None:
        (poll := select.poll()).register(self._lifeline, select.POLLIN)
        poll.poll(100)  # Another thread may read the news first.


def fork_module(module: str, descriptors: Sequence[int], *words: str, can_wait: bool = False) -> Forked:
    """Run a module as `python -m` would. Its arguments are the numbers of `descriptors`, and then `words`."""
    return Forked(module, _run_module, module, words, descriptors=descriptors, can_wait=can_wait)


def _run_module(descriptors: list[int], module: str, words: Sequence[str]) -> None:
    sys.argv[1:] = [*map(str, descriptors), *words]
    sys.modules.pop(module, None)  # The server imported it only for the sake of its imports.
    runpy.run_module(module, run_name="__main__", alter_sys=True)


def _heritage(title: str, niceness: int, needs_main: bool) -> Heritage:
    main, folder = sys.modules["__main__"], ""
    preparation: dict[str, Any] = {"sys_path": sys.path}
    if needs_main and main.__spec__:
        preparation["init_main_from_name"] = main.__spec__.name
    elif needs_main and hasattr(main, "__file__"):
        preparation["init_main_from_path"] = main.__file__
    with contextlib.suppress(OSError):  # It has been deleted.
        folder = os.getcwd()
    os.umask(umask := os.umask(0o077))  # It can be read only by setting it.
    return Heritage(
        title,
        max(niceness, os.getpriority(os.PRIO_PROCESS, 0)),
        os.sched_getaffinity(0),
        {limit: resource.getrlimit(limit) for limit in _LIMITS},
        dict(os.environ),
        umask,
        folder,
        preparation,
    )


class _Server:
    """This process's way to its fork server. The first process that needs one starts it, and keeps it."""

    def __init__(self) -> None:
        self.title = ""
        """This process's own, if it was forked."""
        self._preload = ""
        self._requests: socket.socket | None = None
        self._starting = threading.Lock()

    def start(self, preload: str) -> None:
        """Start it before its first use. It imports the module `preload`, and calls that module's `load`.

        That returns an iterator. The server takes its short steps for the first child that `can_wait`, and
        starts other children in between.
        """
        self._preload = preload
        self.requests()

    def load_again(self) -> None:
        """Have it call `load` once more, since there is more to load now."""
        self.requests().send(LOAD)

    def adopt(self, requests: socket.socket) -> None:
        """In a new child that has imported its main module, use the server that it came from."""
        self._requests = requests

    def requests(self) -> socket.socket:
        """Return the socket that takes requests. They wait in it while the server loads."""
        with self._starting:
            if self._requests is None:
                if self.title:
                    raise RuntimeError("a main module must not start processes while it is imported")
                self._requests, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
                # The server dies with the thread that starts it, so this one lasts as long as the process.
                threading.Thread(target=self._keep, args=[theirs, self._requests], daemon=True).start()
            return self._requests

    def _keep(self, theirs: socket.socket, ours: socket.socket) -> None:
        ends = [theirs.fileno(), ours.fileno()]
        while True:
            began_s = time.monotonic()
            try:
                cause = f"exit code {self._run(ends)}"
            except OSError as error:
                cause = str(error)
            _logger.error("the fork server ended with all its children, and will be restarted: %s", cause)
            _refuse_requests(theirs)
            time.sleep(max(began_s + _RESTART_S - time.monotonic(), 0.0))

    def _run(self, ends: list[int]) -> int:
        words = [*map(str, ends), self._preload.ljust(_TITLE_BYTES)]
        server = children.spawn([sys.executable, "-P", "-m", _SERVER, *words], pass_fds=ends)
        while server.poll() is None:
            change = os.waitid(os.P_PID, server.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
            if change and change.si_code == os.CLD_STOPPED:
                # No child can start meanwhile. If the whole node is paused, so is this thread.
                time.sleep(_PAUSED_S)
                server.send_signal(signal.SIGCONT)
        return server.wait()


def _refuse_requests(requests: socket.socket) -> None:
    """Nobody then waits for ever on a server that cannot start."""
    with contextlib.suppress(BlockingIOError):
        while True:
            requests.recv(1, socket.MSG_DONTWAIT)  # This closes the descriptors that came with it.


fork_server = _Server()
