"""The process from which all others are forked. See `forking.py`.

It has one thread, and opens no file or database of the site. Its arguments are the two ends of the socket
that brings requests, and the module to preload, if any.
"""

import contextlib
import ctypes
import faulthandler
import gc
import importlib
import itertools
import multiprocessing.spawn
import os
import pickle
import resource
import select
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

from soundfix.cluster import children
from soundfix.cluster.forking import FORK_WHEN_LOADED, LOAD, NEWS, Heritage, fork_server

_DONE = object()
_MOST_DESCRIPTORS = 16
_ARGUMENTS_FIELD = 45  # In /proc/self/stat, counted from the state. It and the next bound the command line.


class _Server:
    def __init__(self, requests: socket.socket, for_children: socket.socket) -> None:
        self._requests, self._for_children = requests, for_children
        self._lifelines: dict[int, socket.socket] = {}
        """By the id of the child."""
        self._steps = _load()
        self._waiting: list[list[int]] = []
        """The descriptors of each request that waits for the last of those steps."""
        self._poll = select.poll()
        self._signals = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(self._signals[1], warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        for each in (requests, self._signals[0]):
            self._poll.register(each, select.POLLIN)

    def run(self) -> NoReturn:
        while True:
            ready = dict(self._poll.poll(0 if self._waiting else None))
            for pid, lifeline in self._lifelines.items():
                if lifeline.fileno() in ready:
                    os.kill(pid, signal.SIGKILL)
                    self._poll.unregister(lifeline)
            if self._signals[0] in ready:
                os.read(self._signals[0], 4096)
                self._reap()
            if self._requests.fileno() in ready:
                self._take(*socket.recv_fds(self._requests, 1, _MOST_DESCRIPTORS)[:2])
            elif self._waiting and self._steps and next(self._steps, _DONE) is _DONE:
                self._steps = None
            while self._waiting and not self._steps:
                self._fork(self._waiting.pop(0))

    def _take(self, request: bytes, descriptors: list[int]) -> None:
        if request == LOAD:
            self._steps = _load()
        elif request == FORK_WHEN_LOADED:
            self._waiting.append(descriptors)
        else:
            self._fork(descriptors)

    def _reap(self) -> None:
        while self._lifelines and (ended := os.waitpid(-1, os.WNOHANG))[0]:
            with self._lifelines.pop(ended[0]) as lifeline:
                with contextlib.suppress(KeyError):  # It was killed above.
                    self._poll.unregister(lifeline)
                with contextlib.suppress(ConnectionError):
                    lifeline.send(NEWS.pack(True, os.waitstatus_to_exitcode(ended[1])))

    def _fork(self, descriptors: list[int]) -> None:
        lifeline, server = socket.socket(fileno=descriptors.pop(0)), os.getpid()
        # A collection writes to each object that it visits, which would give every child a copy of them all.
        gc.freeze()
        try:
            pid = os.fork()
        except OSError as error:  # The other children go on, and this one counts as killed.
            print(f"soundfix cannot start a process: {error}", file=sys.stderr)
            lifeline.close()
        else:
            if not pid:
                self._be_child(server, lifeline, descriptors)
            self._lifelines[pid] = lifeline
            self._poll.register(lifeline, select.POLLRDHUP)
        for descriptor in descriptors:
            os.close(descriptor)

    def _be_child(self, server: int, lifeline: socket.socket, descriptors: list[int]) -> NoReturn:
        code = 1
        try:
            children.die_with_parent()
            if os.getppid() == server:
                self._leave_server()
                _live(self._for_children, lifeline, *descriptors)
                code = 0
        except SystemExit as ending:
            code = ending.code if isinstance(ending.code, int) else int(ending.code is not None)
        except BaseException:
            traceback.print_exc()
        finally:
            with contextlib.suppress(Exception):
                sys.stdout.flush()
            os._exit(code)

    def _leave_server(self) -> None:
        # Python 3.11 would go on giving the server's id for this thread, and priorities are set by that id.
        vars(threading.main_thread())["_native_id"] = os.getpid()
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for each in (self._requests, *self._lifelines.values()):
            each.close()
        for end in itertools.chain(self._signals, *self._waiting):
            os.close(end)


def _live(requests: socket.socket, lifeline: socket.socket, call: int, *descriptors: int) -> None:
    for standard, given in zip((1, 2), descriptors, strict=False):
        os.dup2(given, standard)
        os.close(given)
    for descriptor in (requests.fileno(), lifeline.fileno(), *descriptors[2:]):
        os.set_inheritable(descriptor, False)
    with os.fdopen(call, "rb") as file:
        file.seek(0)
        _inherit(heritage := pickle.load(file))
        try:
            lifeline.send(NEWS.pack(False, os.getpid()))
        except ConnectionError:  # It is no longer wanted.
            return
        sys.modules.pop(heritage.preparation.get("init_main_from_name"), None)  # Or `runpy` warns.
        multiprocessing.spawn.prepare(heritage.preparation)
        fork_server.adopt(requests)
        run, arguments = pickle.load(file)
    run(list(descriptors[2:]), *arguments)


def _inherit(heritage: Heritage) -> None:
    _set_title(heritage.title)
    fork_server.title = heritage.title
    children.lower_priority(0, heritage.niceness)
    os.sched_setaffinity(0, heritage.cpus)
    for limit, values in heritage.limits.items():
        with contextlib.suppress(ValueError):  # The server's is lower, and may not be raised.
            resource.setrlimit(limit, values)
    with contextlib.suppress(OSError):  # It has been deleted, or is closed to this user.
        os.chdir(heritage.folder)
    os.umask(heritage.umask)
    os.environ.clear()
    os.environ.update(heritage.environment)
    # Python seeds its own generator anew after a fork, but NumPy does not.
    if "numpy.random" in sys.modules:
        sys.modules["numpy.random"].seed()
    gc.enable()


def _set_title(title: str) -> None:
    """Write over the command line that `ps` shows. Python has its own copy of that."""
    fields = Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()
    start, stop = map(int, fields[_ARGUMENTS_FIELD : _ARGUMENTS_FIELD + 2])
    ctypes.memmove(start, title.encode()[: stop - start - 1].ljust(stop - start, b"\0"), stop - start)


def _load() -> Iterator[object] | None:
    preload = sys.argv[3].strip()
    return importlib.import_module(preload).load() if preload else None


def main() -> NoReturn:
    """Load the code, and then serve until killed."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    faulthandler.enable()  # A fatal signal then leaves each thread's stack in the log.
    gc.disable()
    _Server(*(socket.socket(fileno=int(each)) for each in sys.argv[1:3])).run()


if __name__ == "__main__":
    main()
