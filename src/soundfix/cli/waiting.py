"""A line that shows on a terminal that a command is working. It is erased, and a script never gets it."""

import contextlib
import sys
import threading
import time
from collections.abc import Callable, Iterator

import click

_REDRAW_S = 0.5  # A shorter wait shows nothing.
_ERASE_LINE = "\r\x1b[K"


@contextlib.contextmanager
def waiting(describe: Callable[[], str] = lambda: "Asking the site") -> Iterator[None]:
    """Show what is being done, and for how long, until the block ends. The block should print nothing."""
    done, began_s = threading.Event(), time.monotonic()

    def draw() -> None:
        while not done.wait(_REDRAW_S):
            click.echo(f"{_ERASE_LINE}{describe()} ({time.monotonic() - began_s:.0f} s)", err=True, nl=False)
        if time.monotonic() - began_s >= _REDRAW_S:
            click.echo(_ERASE_LINE, err=True, nl=False)

    with contextlib.ExitStack() as stack:
        if sys.stderr.isatty():
            (drawer := threading.Thread(target=draw)).start()
            stack.callback(drawer.join)
            stack.callback(done.set)
        yield
