"""Runs a node with a bug put in, to show that the check can fail. The product has no such switch.

python -m bench.promises.broken BREAKAGE node --settings ...
"""

import asyncio
import contextlib
import sys

import msgspec

from soundfix.cli.main import main
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import Seats
from soundfix.store.ledger import Ledger
from soundfix.web.hub import Hub

_WRITE_BEHIND_S = 1.0


def _break_term_check() -> None:
    """A former holder's records pass, and it is not told that its term is over."""
    pass_fence = Ledger._pass_fence
    Ledger._pass_fence = lambda self, record: pass_fence(self, record) or True
    Seats._check_terms = lambda self: None


def _break_fence() -> None:
    """As well as that, the ledger numbers whatever lines it is given, and no longer checks their order."""
    _break_term_check()
    add_step = Ledger._add_step

    def add_any_step(self, step, outcome):
        state = self.state
        state.epoch, state.published_s = (
            min(state.epoch, step.epoch),
            min(state.published_s, step.published_s),
        )
        for index, entry in enumerate(step.entries):
            line = msgspec.json.decode(entry.json) | {"cursor": str(state.cursor + 1 + index)}
            step.entries[index] = msgspec.structs.replace(entry, json=msgspec.json.encode(line))
        return add_step(self, step, outcome)

    Ledger._add_step = add_any_step


def _acknowledge_early() -> None:
    """Reports are acknowledged from memory, and written a moment later."""
    submit, writes = Service.submit, set()

    async def write_behind(service, reports, sender):
        await asyncio.sleep(_WRITE_BEHIND_S)
        with contextlib.suppress(Unavailable, Overloaded):
            await submit(service, reports, sender)

    async def acknowledge(service, reports, sender):
        writes.add(write := asyncio.create_task(write_behind(service, reports, sender)))
        write.add_done_callback(writes.remove)
        return {}

    Service.submit = acknowledge


def _read_stale() -> None:
    """Reads do not wait for the log's end."""
    Replica.barrier = lambda self: asyncio.sleep(0)


def _keep_streams() -> None:
    """A node that is cut off leaves its streams open."""
    Hub.cut_off = lambda self: None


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
