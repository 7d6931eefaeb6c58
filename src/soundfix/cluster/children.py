"""Child processes that cannot outlive their parent, even when it is killed outright."""

import asyncio
import contextlib
import ctypes
import os
import signal
import struct
import subprocess
import sys
import threading
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, Protocol
from weakref import WeakKeyDictionary

from soundfix.cluster.vitals import cpu_ns

# Asks Linux for a signal at the parent's death, and then becomes the child. A `preexec_fn` would do the same,
# but needs a fork, which is not safe in a process with threads.
_TIE_TO_PARENT = """
import ctypes, os, sys
PR_SET_PDEATHSIG, PR_SET_TIMERSLACK = 1, 29
ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, ctypes.c_ulong(int(sys.argv[3])))
ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, int(sys.argv[2]))
if os.getppid() == int(sys.argv[1]):
    os.execvp(sys.argv[4], sys.argv[4:])
"""
_PR_SET_PDEATHSIG = 1
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}  # Most C libraries have no function for this call.
_SCHED_ATTR = struct.Struct("=I12xi4xQ16x")  # Its size, the niceness and the slice. The policy is the usual.
_SLICE_NS = 300_000
# How often a child is checked for having ended: at first, and once it has shown that it is in no hurry.
_POLL_S, _SLOWEST_POLL_S = 0.02, 0.25


class Child(Protocol):
    """A program that was spawned, or a function that was forked. Its members are as in `subprocess.Popen`."""

    @property
    def pid(self) -> int: ...

    @property
    def returncode(self) -> int | None: ...

    def poll(self) -> int | None: ...

    def kill(self) -> None: ...


_commands: WeakKeyDictionary[Child, str] = WeakKeyDictionary()
_listing = threading.Lock()  # Any thread may start a helper.


def spawn(
    argv: Sequence[str], orphaned: int = signal.SIGKILL, timer_slack_ns: int = 0, **options: Any
) -> subprocess.Popen[bytes]:
    """Starts a child that gets the signal `orphaned` when the calling thread ends. `options` are Popen's.

    Linux may end its sleeps up to `timer_slack_ns` late. With 0 it has the usual slack.
    """
    tie = [sys.executable, "-I", "-S", "-c", _TIE_TO_PARENT, str(os.getpid()), str(int(orphaned))]
    child = subprocess.Popen([*tie, str(timer_slack_ns), *argv], **options)
    register(child, os.path.basename(argv[0]))
    return child


def register(child: Child, name: str) -> None:
    """Has `pids` find a child that has begun."""
    with _listing:
        _commands[child] = name


def die_with_parent() -> None:
    """Has this process killed when the thread that started it ends, even if it is paused then."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))


def pids(word: str) -> list[int]:
    """Returns those of the running children whose program or Python module has this in its name."""
    with _listing:
        named = [child for child, name in _commands.items() if word in name]
    return [child.pid for child in named if child.returncode is None]


def cpu_s(word: str) -> float:
    """Returns the CPU time that those children have taken."""
    total_ns = 0
    for pid in pids(word):
        with contextlib.suppress(OSError):  # It has just ended.
            total_ns += cpu_ns(pid)
    return total_ns / 1e9


def lower_priority(task: int, niceness: int) -> None:
    """Gives a thread, or a process's first, at least this niceness."""
    with contextlib.suppress(ProcessLookupError):
        os.setpriority(os.PRIO_PROCESS, task, max(niceness, os.getpriority(os.PRIO_PROCESS, task)))


def run_promptly(pid: int, niceness: int) -> None:
    """Has a new process's threads take a processor as soon as they wake, even on a full machine.

    Linux from 6.12 lets a thread with a shorter slice go first, as long as it has had no more than its share.
    A negative niceness enlarges that share, and takes a privilege or a `LimitNICE`.
    """
    with contextlib.suppress(OSError):  # It has just ended.
        for task in map(int, os.listdir(f"/proc/{pid}/task")):
            with contextlib.suppress(PermissionError):
                os.setpriority(os.PRIO_PROCESS, task, niceness)
            attributes = _SCHED_ATTR.pack(_SCHED_ATTR.size, os.getpriority(os.PRIO_PROCESS, task), _SLICE_NS)
            if call := _SCHED_SETATTR.get(os.uname().machine):
                ctypes.CDLL(None).syscall(call, task, attributes, 0)


async def until_exit(child: Child, sleep: Callable[[float], Awaitable[None]] = asyncio.sleep) -> int:
    waited_s = 0.0
    while (code := child.poll()) is None:
        await sleep(wait_s := min(max(_POLL_S, waited_s / 10), _SLOWEST_POLL_S))
        waited_s += wait_s
    return code


async def stop(child: subprocess.Popen[bytes], grace_s: float) -> None:
    """Asks the child to end, and kills it if it has not within `grace_s`."""
    child.terminate()
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(grace_s):
                await until_exit(child)
    finally:
        child.kill()
    await until_exit(child)


def try_to_pause(process: subprocess.Popen[bytes]) -> bool:
    """Returns whether all its threads have stopped. On a busy machine, some run on after SIGSTOP."""
    process.send_signal(signal.SIGSTOP)
    options = os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
    return process.returncode is not None or os.waitid(os.P_PID, process.pid, options) is not None
