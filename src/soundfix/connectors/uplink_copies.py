"""Copies of held uplinks, which nodes keep for each other so that none rests on one disk.

A copy is held like any other uplink, until the log has its reports. The log counts them once.
"""

import asyncio
import contextlib
import functools
import itertools
import time
from typing import NamedTuple, NoReturn

import msgspec

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.quorum.holders import Holders
from soundfix.cluster.tasks import keep_running
from soundfix.connectors.hold import Held, Hold
from soundfix.connectors.uplinks import Arrival, Uplinks
from soundfix.store.uplink_file import Uplink

_BATCH_UPLINKS = 5000
_RETRY_S = 0.2
_TOP_UP_S = 2.0


class _Copy(NamedTuple):
    """An `Arrival` with an age in place of its time, since the nodes may have no clock in common."""

    uplink: Uplink
    age_s: float | None
    gateways: tuple[str, ...]
    battery_percent: float | None


async def exchange_uplinks(uplinks: Uplinks, holders: Holders) -> None:
    """Send copies and take them, until cancelled."""
    holders.receive = functools.partial(_receive, uplinks)
    await keep_running(functools.partial(_keep_sending, uplinks.hold, holders))


async def _keep_sending(hold: Hold, holders: Holders) -> NoReturn:
    short: dict[frozenset[str], list[Held]] = {}  # These may need more copies, and go by who has one.
    try:
        while True:
            if not hold.uncopied:
                hold.note_copies([], is_alone=False)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_TOP_UP_S if short else None):
                        await hold.until(lambda: hold.uncopied)
            # The newest go first, since radio servers are waiting to hear of those.
            batch = list(itertools.islice(reversed(hold.uncopied), 1 if hold.is_alone else _BATCH_UPLINKS))
            if not (sent := batch or _one_of(short)):
                continue
            names = await holders.send(_encode(sent))
            hold.is_in_minority = not (names and await holders.reaches_majority())
            hold.note_copies(batch if names else [], is_alone=not names)
            if not names:
                await asyncio.sleep(_RETRY_S)
            elif batch and (len(names) < holders.num_wanted or hold.is_in_minority):
                short.setdefault(names, []).extend(batch)
            for earlier in [each for each in short if names - each]:
                hold.uncopied = dict.fromkeys(_unsettled(short.pop(earlier))) | hold.uncopied
            if sum(map(len, short.values())) > 2 * hold.num_reports:
                short = {each: _unsettled(group) for each, group in short.items()}
    finally:
        hold.note_copies([], is_alone=True)


def _unsettled(uplinks: list[Held]) -> list[Held]:
    return [held for held in uplinks if not held.settled]


def _one_of(short: dict[frozenset[str], list[Held]]) -> list[Held]:
    """Return one that is still held, to find out who takes copies now. If none is, forget them all."""
    for held in itertools.chain.from_iterable(short.values()):
        if not held.settled:
            return [held]
    short.clear()
    return []


def _encode(batch: list[Held]) -> bytes:
    now_s = time.monotonic()
    return msgspec.msgpack.encode(
        [
            _Copy(
                held.uplink,
                held.checked_heard_s and now_s - held.checked_heard_s,
                held.gateways,
                held.battery_percent,
            )
            for held in batch
        ]
    )


async def _receive(uplinks: Uplinks, copies: bytes) -> bool:
    now_s = time.monotonic()
    try:
        batch = [
            uplinks.take_copy(Arrival(uplink, None if age_s is None else now_s - age_s, gateways, battery))
            for uplink, age_s, gateways, battery in msgspec.msgpack.decode(copies, type=list[_Copy])
        ]
    except Overloaded:
        return False
    await uplinks.hold.until(lambda: uplinks.hold.failure or all(held.safe for held in batch))
    return all(held.safe for held in batch)
