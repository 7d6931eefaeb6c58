"""Keeps the cells in one frame. Each condenses its map, and the root's leader fits those together."""

import asyncio
import contextlib
import logging
from typing import NoReturn

import msgspec

from soundfix.calibrate.publishing.anchors import Stitch, read_stitch
from soundfix.calibrate.stitching.pieces import Piece, condense
from soundfix.calibrate.stitching.stitcher import Stitcher, of_the_whole
from soundfix.cluster.cells.answers import PutSetting
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.planner import FOUNDING_KEY, Founding
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call
from soundfix.model.tie import Tie
from soundfix.store.cells import ROOT, ground_of
from soundfix.store.ledger import Outcome
from soundfix.store.records import Put, Record
from soundfix.store.settings import STITCH_KEY, TIES_KEY, read_ties

_EVERY_S = 10.0  # about a calibrator's round
_ANSWER_S = 8.0  # a cell that takes longer is stitched by what it said before
# Until every cell has been heard, the rest would pass for the whole site. They are left as they are for this
# many rounds, and after that they are corrected but not renamed.
_PATIENT_ROUNDS = 3

_logger = logging.getLogger(__name__)


class Condensed(msgspec.Struct, frozen=True):
    """A cell's map, and the ties that it has been told are rejected."""

    pieces: list[Piece]
    rejected_ties: tuple[tuple[str, str], ...]


class Condense(Call[Condensed]):
    """Ask a cell for what the stitch needs, given all the site's ties."""

    patience_s = 3.0
    ties: list[Tie]


def answer_stitcher(service: Service) -> None:
    """Have a cell answer `Condense`."""

    async def answer(request: Condense) -> Condensed:
        epoch, ledger = await service.calibration(), service.replica.ledger
        if epoch is None or not epoch.number or (ground := ground_of(ledger.settings)) is None:
            raise Unavailable("the cell has no ground yet")
        stitch = read_stitch(value) if (value := ledger.setting(STITCH_KEY).value) else Stitch()
        names, margins = service.roster.arrays.names[:], list(ground.read.values())
        pieces = await asyncio.to_thread(
            condense, epoch.calibration, names, ground.own, margins, request.ties, stitch
        )
        return Condensed(pieces, stitch.rejected_ties)

    service.calls.add(Condense, answer)


class Stitching:
    """The root's side."""

    def __init__(self, root: Service, cells: CellClient, thermometer_error_c: float) -> None:
        self._root, self._cells, self._stitcher = root, cells, Stitcher(thermometer_error_c)
        self._heard: dict[int, Condensed] = {}
        self._settled: object = None
        """What the last round that changed nothing was given."""
        self._told_root: object = None
        self._num_waits = 0
        self._ties_changed = asyncio.Event()
        root.replica.observers.append(self._observe)

    async def run(self) -> NoReturn:
        """Stitch for one term as the leader."""
        self._heard, self._num_waits, self._told_root = {}, 0, None
        while True:
            self._ties_changed.clear()
            await self.run_round()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_EVERY_S):
                    await self._ties_changed.wait()

    async def run_round(self) -> None:
        """Ask every cell, and tell those whose axes or errors have changed."""
        setting, cells = self._root.replica.ledger.setting, list(self._cells.specs)
        founding = setting(FOUNDING_KEY).value
        # While arrays are handed over, some may be in no cell's answer. At the division most are.
        if not cells or (founding and msgspec.msgpack.decode(founding, type=Founding).parent == ROOT):
            return
        ties = read_ties(setting(TIES_KEY).value)
        answered = await asyncio.gather(*(self._hear(cell, ties) for cell in cells))
        heard = self._heard = {cell: self._heard[cell] for cell in cells if cell in self._heard}
        whole = len(heard) == len(cells) and not founding and not setting(FOUNDING_KEY).value
        self._num_waits = 0 if whole else self._num_waits + 1
        if 0 < self._num_waits <= _PATIENT_ROUNDS or (ties, heard) == self._settled:
            return
        pieces = {cell: each.pieces for cell, each in heard.items()}
        verdicts = await asyncio.to_thread(self._stitcher.stitch, pieces, ties, self._root.now_s())
        news = {
            cell: verdict
            for cell, verdict in verdicts.items()
            if verdict.is_news or verdict.stitch.rejected_ties != heard[cell].rejected_ties
        }
        # The root's own map serves only its history, which is restated for new ties and new frames alone.
        of_root = of_the_whole(verdict.stitch for verdict in verdicts.values())
        gist = ties, {anchoring.frame.name for anchoring in of_root.anchorings}
        if whole and gist != self._told_root and await self._tell(ROOT, of_root):
            self._told_root = gist
        self._settled = None if news or (whole and gist != self._told_root) else (ties, dict(heard))
        due = [cell for cell, did in zip(cells, answered, strict=True) if did and cell in news]
        await asyncio.gather(
            *(self._tell(cell, news[cell].stitch) for cell in due if whole or not news[cell].renames)
        )

    async def _hear(self, cell: int, ties: list[Tie]) -> bool:
        try:
            async with asyncio.timeout(_ANSWER_S):
                self._heard[cell] = await self._cells.ask(cell, Condense(ties))
        except (Unavailable, Overloaded, TimeoutError) as error:
            _logger.info("cell %d is stitched without news of it: %s", cell, str(error) or "it is slow")
            return False
        return True

    async def _tell(self, cell: int, stitch: Stitch) -> bool:
        with contextlib.suppress(Unavailable, Overloaded, TimeoutError):
            async with asyncio.timeout(_ANSWER_S):
                await self._cells.ask(cell, PutSetting(STITCH_KEY, msgspec.msgpack.encode(stitch)))
            return True
        return False

    def _observe(self, record: Record, _: Outcome) -> None:
        if isinstance(record, Put) and record.key == TIES_KEY:
            self._ties_changed.set()
