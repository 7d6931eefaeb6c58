"""Writes an epoch as JSON Lines, off the event loop."""

import asyncio
import dataclasses
from collections.abc import AsyncIterator

import msgspec
import numpy as np

from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.report import Roster
from soundfix.site.calibration_lines import calibration_lines
from soundfix.store.epochs import StoredEpoch

# Small enough that a client which reads slowly is noticed, and holds little memory.
_CHUNK_BYTES = 2**20


class EpochPrinter:
    """It keeps the last that it wrote, since every open map asks for the same."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._last: tuple[object, bytes] = None, b""

    async def lines(self, epoch: StoredEpoch, arrays: list[str] | None = None) -> bytes:
        """Return the lines of these arrays, by default all. An epoch's number must stand for one content."""
        if self._last[0] != (key := (epoch.number, arrays)):
            self._last = key, await asyncio.to_thread(self._encode, epoch, arrays)
        return self._last[1]

    async def chunks(self, epoch: StoredEpoch) -> AsyncIterator[bytes]:
        """Yield all the lines."""
        lines = await self.lines(epoch)
        for start in range(0, len(lines), _CHUNK_BYTES):
            yield lines[start : start + _CHUNK_BYTES]

    def arrays_of(self, calibration: Calibration) -> list[str]:
        """Return the arrays that have a line."""
        names = self._roster.arrays.names
        return [names[array] for array in np.flatnonzero(calibration.arrays["boot"] != NO_ROW).tolist()]

    def _encode(self, epoch: StoredEpoch, arrays: list[str] | None) -> bytes:
        calibration = epoch.calibration
        if arrays is not None:
            rows, others = calibration.arrays.copy(), np.ones(len(calibration.arrays), np.bool_)
            others[[self._roster.arrays.index[name] for name in arrays]] = False
            for column in ("boot", "placement", "clock"):
                rows[column][others] = NO_ROW
            calibration = dataclasses.replace(calibration, arrays=rows)
        lines = calibration_lines(
            epoch.number, epoch.published_s, calibration, self._roster, widened=epoch.widened
        )
        return msgspec.json.Encoder().encode_lines(lines)
