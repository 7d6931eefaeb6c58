"""Plays a world to a running service in real time.

The load is open-loop: a report falls due at its world's `received` time however slow the service is, and
waits are counted from then. Another process makes the world, so that its bursts of work delay no report.
"""

import asyncio
import bisect
import re
import time
from collections.abc import AsyncGenerator, Iterator
from contextlib import aclosing, closing
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from soundfix.cluster.helpers import Stream
from soundfix.model.arrays import Floats, Table
from soundfix.model.errors import InputError
from soundfix.model.report import Report
from soundfix.simulator.districts import Districts
from soundfix.simulator.folder import report_lines, written_deliveries
from soundfix.simulator.radio import deliveries
from soundfix.simulator.scoring.figures import Figures, percentile
from soundfix.simulator.senders import (
    GATEWAY_WAYS,
    SEND_COLUMNS,
    UPLINK_WAYS,
    Destination,
    Due,
    Sender,
    Way,
    as_uplink,
    sending,
)
from soundfix.simulator.stage import Stage

LEAD_S = 5.0
"""How far ahead a world should start, so that its first slice is ready in time."""

_NODE_URL = re.compile(r"https?://[^\s/@?#]+(/[^\s?#]*)?")
_BROKER_URL = re.compile(r"mqtts?://[^\s/@?#:]+(:[0-9]{1,5})?/?")
_TICK_S = 0.004
_PIECE_LINES = 2000  # taking over a piece this small holds the loop for about a millisecond
_PIECES_AHEAD = 30

_Piece = tuple[list[float], list[int], list[str], list[bytes]]
"""The columns of some `Due` reports, which pass between processes faster than their rows would."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Playback(Destination):
    way: Way = "batches"
    shard: tuple[int, int] = (0, 1)  # see `shard_deliveries`
    out: Path | None = None  # gets the whole world, and sends.csv with this player's requests

    def __post_init__(self) -> None:
        if self.way == "mqtt":
            if len(self.urls) != 1 or not _BROKER_URL.fullmatch(self.urls[0]):
                raise InputError("give one broker's address, such as mqtt://127.0.0.1:1883")
        elif not all(map(_NODE_URL.fullmatch, self.urls)):
            raise InputError(
                "a node's address looks like http://127.0.0.1:8401. For a broker, give --via mqtt"
            )
        elif not re.fullmatch(r"[!-~]+", self.token):
            raise InputError("playing needs a device token: give --token, or set SOUNDFIX_TOKEN")


async def play(stage: Stage, playback: Playback) -> Figures:
    """Return, with the counts and waits of the run, once every report has been sent."""
    assert stage.scenario.framed or playback.way not in UPLINK_WAYS, "the world must hold what frames carry"
    async with sending(playback.way, playback) as sender, aclosing(_fetch_pieces(stage, playback)) as pieces:
        async for piece in pieces:
            await _send_when_due(piece, sender)
    sends = np.reshape(sender.sends, (-1, len(SEND_COLUMNS)))
    if playback.out:
        header = ",".join(SEND_COLUMNS)
        np.savetxt(playback.out / "sends.csv", sends, "%.15g", ",", header=header, comments="")
    return _figures(sends)


async def _send_when_due(piece: _Piece, sender: Sender) -> None:
    due_s, reports, first = piece[0], list(map(Due, *piece)), 0
    while first < len(reports):
        await asyncio.sleep(max(due_s[first] - time.time(), _TICK_S))
        await sender.until_room()
        last = max(bisect.bisect(due_s, time.time()), first + 1)
        await sender.take(reports[first:last])
        first = last


def _figures(sends: Floats) -> Figures:
    due_s, sent_s, acknowledged_s, reports, rejected = sends.T
    figures = {
        "reports": reports.sum(),
        "rejected": rejected.sum(),
        "unacknowledged": reports[np.isnan(acknowledged_s)].sum(),
        "ack_p50_s": percentile(acknowledged_s - sent_s, 50),
        "ack_p99_s": percentile(acknowledged_s - sent_s, 99),
        "ack_worst_s": percentile(acknowledged_s - sent_s, 100),
        "send_lag_p99_s": percentile(sent_s - due_s, 99),
    }
    return {name: float(value) for name, value in figures.items()} | {"batches": len(sends)}


async def _fetch_pieces(stage: Stage, playback: Playback) -> AsyncGenerator[_Piece, None]:
    """The maker's pieces, each fetched while the one before is played."""
    loop = asyncio.get_running_loop()
    with closing(
        Stream(_PIECES_AHEAD, _make_pieces, stage, playback.way, playback.shard, playback.out)
    ) as pieces:
        fetching = loop.run_in_executor(None, next, pieces, None)
        try:
            while piece := await fetching:
                fetching = loop.run_in_executor(None, next, pieces, None)
                yield piece
        finally:
            fetching.cancel()


def shard_deliveries(
    stage: Stage, shard: tuple[int, int], out: Path | None = None, *, by_gateway: bool = False
) -> Iterator[Table]:
    """Yield the deliveries of shard I of N: of each district, gateway or array whose number is I modulo N.

    Other districts are made only if the whole world is to be written.
    """
    unit = stage.fleet.devices["gateway"] if by_gateway else np.arange(len(stage.fleet.names))
    slices = written_deliveries(stage, out) if out else deliveries(stage)
    if stage.scenario.district_arrays:
        districts = Districts(stage)
        unit, slices = districts.of_array, slices if out else districts.merged(districts.shard(*shard))
    for delivered in slices:
        yield delivered.compress(unit[delivered["detection"]["array"]] % shard[1] == shard[0])


def _make_pieces(stage: Stage, way: Way, shard: tuple[int, int], out: Path | None) -> Iterator[_Piece]:
    fleet, decode = stage.fleet, msgspec.json.Decoder(Report).decode
    for own in shard_deliveries(stage, shard, out, by_gateway=way in GATEWAY_WAYS):
        for first in range(0, len(own), _PIECE_LINES):
            piece = own[first : first + _PIECE_LINES]
            arrays, lines = (
                piece["detection"]["array"],
                report_lines(stage, piece, received=False).splitlines(True),
            )
            yield (
                (stage.start_unix_s + piece["received_s"]).tolist(),
                fleet.devices["gateway"][arrays].tolist(),
                [fleet.names[array] for array in arrays.tolist()],
                [as_uplink(decode(line)) for line in lines] if way in UPLINK_WAYS else lines,
            )
