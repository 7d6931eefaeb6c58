"""Runs a node with a bug put in, to show that the check can fail. The product has no such switch.

python -m bench.promises.broken BREAKAGE node --settings ...
"""

import asyncio
import contextlib
import sys
from collections.abc import Callable
from unittest import mock

import numpy as np

from soundfix.cli.main import main
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.plain_uploads import PlainUploads
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import Seats
from soundfix.store.feed.races import Touches
from soundfix.store.ledger.machine import Ledger
from soundfix.web.hub import Hub

_WRITE_BEHIND_S = 1.0


def _replace(owner: type, name: str, method: Callable) -> None:
    """A method that has been renamed must stop the run, or that would pass with no bug in it."""
    mock.patch.object(owner, name, method).start()


def _break_term_check() -> None:
    """A former holder's records pass, and it is not told that its term is over."""
    pass_fence = Ledger._pass_fence
    _replace(Ledger, "_pass_fence", lambda self, record: pass_fence(self, record) or True)
    _replace(Seats, "_check_terms", lambda self: None)


def _break_fence() -> None:
    """As well as that, the ledger takes a line whatever its writer has missed."""
    _break_term_check()
    _replace(Touches, "standing", lambda self, lines, transactions, seen: np.ones(len(lines), np.bool_))


def _acknowledge_early() -> None:
    """Reports are acknowledged from memory, and written a moment later. Plain requests go that way too."""
    submit_soon, writes = Service.submit_soon, set()

    async def write_behind(*arguments):
        await asyncio.sleep(_WRITE_BEHIND_S)
        with contextlib.suppress(Unavailable, Overloaded):
            await submit_soon(*arguments)

    def acknowledge(*arguments):
        writes.add(write := asyncio.create_task(write_behind(*arguments)))
        write.add_done_callback(writes.remove)
        return asyncio.create_task(asyncio.sleep(0, {}))

    _replace(Service, "submit_soon", acknowledge)
    _replace(PlainUploads, "_admit", lambda self, num_lines: False)


def _read_stale() -> None:
    """Reads do not wait for the log's end."""
    _replace(Replica, "barrier", lambda self: asyncio.sleep(0))


def _keep_streams() -> None:
    """A node that is cut off leaves its streams open."""
    _replace(Hub, "cut_off", lambda self: None)


BREAKAGES = {
    "term-check": _break_term_check,
    "fence": _break_fence,
    "early-ack": _acknowledge_early,
    "stale-reads": _read_stale,
    "open-streams": _keep_streams,
}

if __name__ == "__main__":
    BREAKAGES[sys.argv.pop(1)]()
    main()
