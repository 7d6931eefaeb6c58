"""Plays a world to a running service in real time.

The load is open-loop: a report falls due at its world's `received` time however slow the service is, and
waits are counted from then. Another process makes the world, so that its bursts of work delay no report.
"""

import asyncio
import logging
import re
import ssl
import time
from array import array
from collections.abc import AsyncGenerator, Iterator
from contextlib import AsyncExitStack, aclosing, closing
from dataclasses import dataclass, field, replace
from itertools import cycle
from pathlib import Path

import numpy as np

from soundfix.client import Client, ClientOptions, Refused, Unreachable
from soundfix.cluster.helpers import Stream
from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError
from soundfix.simulator.folder import report_lines, written_deliveries
from soundfix.simulator.radio import deliveries
from soundfix.simulator.scoring.figures import Figures, percentile
from soundfix.simulator.stage import Stage

LEAD_S = 5.0
"""How far ahead a world should start, so that its first slice is ready in time."""

_LOG = logging.getLogger(__name__)
_NODE_URL = re.compile(r"https?://[^\s/@?#]+(/[^\s?#]*)?")
_TICK_S = 0.004
_GATEWAY = ClientOptions(patience_s=0.1)  # several times a healthy acknowledgement
_WARNING_PERIOD_S = 10.0
_MAX_OPEN_BATCHES = 64  # beyond this, reports that are due wait and leave together
_SEND_COLUMNS = ("due", "sent", "acknowledged", "reports", "rejected")
_PIECE_LINES = 2000  # taking over a piece this small holds the loop for well under a millisecond
_PIECES_AHEAD = 30

_Piece = tuple[Floats, list[bytes]]
"""Report lines, and the Unix times at which they fall due."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Playback:
    urls: tuple[str, ...]
    token: str = field(repr=False)
    shard: tuple[int, int] = (0, 1)  # this player has every array whose number is I modulo N
    out: Path | None = None  # gets the whole world, and sends.csv with this player's batches
    tls: ssl.SSLContext | None = None

    def __post_init__(self) -> None:
        for url in self.urls:
            if not _NODE_URL.fullmatch(url):
                raise InputError("a node's address looks like http://127.0.0.1:8401")
        if not re.fullmatch(r"[!-~]+", self.token):
            raise InputError("playing needs a device token: give --token, or set SOUNDFIX_TOKEN")


class _Uplink:
    """One gateway for each node. Each prefers its own node, and moves on from one that fails."""

    def __init__(self, gateways: list[Client]) -> None:
        self._gateways = cycle(gateways)
        self._warned_s = 0.0
        self.room = asyncio.Semaphore(_MAX_OPEN_BATCHES)
        self.sends = array("d")  # rows of _SEND_COLUMNS, end to end

    async def send(self, due_s: float, lines: list[bytes]) -> None:
        """Send until acknowledged, then give back the room that the caller took."""
        gateway, sent_s, receipt = next(self._gateways), time.time(), None
        while receipt is None:
            try:
                receipt = await gateway.call("POST", "/v1/reports", body=b"".join(lines))
            except Refused as error:
                raise InputError(f"the service refused the reports: {error}") from error
            except Unreachable as error:
                if time.time() - self._warned_s > _WARNING_PERIOD_S:
                    self._warned_s = time.time()
                    _LOG.warning("No node is taking reports; still trying. %s", error)
        self.sends.extend((due_s, sent_s, time.time(), len(lines), len(receipt["rejected"])))
        self.room.release()


async def play(stage: Stage, playback: Playback) -> Figures:
    """Return, with the counts and waits of the run, once every report has been acknowledged."""
    async with AsyncExitStack() as stack:
        urls, token = playback.urls, playback.token
        options = replace(_GATEWAY, tls=playback.tls)
        rotations = [urls[first:] + urls[:first] for first in range(len(urls))]
        uplink = _Uplink([await stack.enter_async_context(Client(own, token, options)) for own in rotations])
        pieces = await stack.enter_async_context(aclosing(_fetch_pieces(stage, playback)))
        try:
            async with asyncio.TaskGroup() as batches:
                async for piece in pieces:
                    await _send_when_due(piece, uplink, batches)
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
    sends = np.reshape(uplink.sends, (-1, len(_SEND_COLUMNS)))
    if playback.out:
        header = ",".join(_SEND_COLUMNS)
        np.savetxt(playback.out / "sends.csv", sends, "%.15g", ",", header=header, comments="")
    return _figures(sends)


async def _send_when_due(piece: _Piece, uplink: _Uplink, batches: asyncio.TaskGroup) -> None:
    due_s, lines = piece
    first = 0
    while first < len(lines):
        await asyncio.sleep(max(due_s[first] - time.time(), _TICK_S))
        await uplink.room.acquire()
        last = max(int(np.searchsorted(due_s, time.time())), first + 1)
        batches.create_task(uplink.send(due_s[first], lines[first:last]))
        first = last


def _figures(sends: Floats) -> Figures:
    due_s, sent_s, acknowledged_s, reports, rejected = sends.T
    return {
        "reports": float(reports.sum()),
        "rejected": float(rejected.sum()),
        "batches": len(sends),
        "ack_p50_s": percentile(acknowledged_s - sent_s, 50),
        "ack_p99_s": percentile(acknowledged_s - sent_s, 99),
        "ack_worst_s": percentile(acknowledged_s - sent_s, 100),
        "send_lag_p99_s": percentile(sent_s - due_s, 99),
    }


async def _fetch_pieces(stage: Stage, playback: Playback) -> AsyncGenerator[_Piece, None]:
    """The maker's pieces, each fetched while the one before is played."""
    loop = asyncio.get_running_loop()
    with closing(Stream(_PIECES_AHEAD, _make_pieces, stage, playback.shard, playback.out)) as pieces:
        fetching = loop.run_in_executor(None, next, pieces, None)
        try:
            while piece := await fetching:
                fetching = loop.run_in_executor(None, next, pieces, None)
                yield piece
        finally:
            fetching.cancel()


def _make_pieces(stage: Stage, shard: tuple[int, int], out: Path | None) -> Iterator[_Piece]:
    for delivered in written_deliveries(stage, out) if out else deliveries(stage):
        own = delivered[delivered["detection"]["array"] % shard[1] == shard[0]]
        for first in range(0, len(own), _PIECE_LINES):
            piece = own[first : first + _PIECE_LINES]
            lines = report_lines(stage, piece, received=False).splitlines(keepends=True)
            yield stage.start_unix_s + piece["received_s"], lines
