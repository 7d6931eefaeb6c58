"""A divided site's long answers, its reports and its calibration, streamed from its cells.

Every cell is asked something before the first line is given, so one that is down costs a status, not a file.
"""

import asyncio
import bisect
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from dataclasses import dataclass, field

from soundfix.cluster.cells import reads
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.tasks import all_of


@dataclass(slots=True)
class _Source:
    """What is left of one cell's reports."""

    cell: int
    next_id: int
    stop_id: int
    lines: list[bytes] = field(default_factory=list)
    received_s: list[float] = field(default_factory=list)

    @property
    def known_until_s(self) -> float:
        """None of those that are still to be fetched was received earlier."""
        return self.received_s[-1] if self.next_id < self.stop_id else math.inf

    async def fill(self, cells: CellClient, decrees: int) -> None:
        while not self.lines and self.next_id < self.stop_id:
            request = reads.ExportReports(decrees, self.next_id, self.stop_id)
            chunk, self.next_id = await cells.ask(self.cell, request)
            self.lines, self.received_s = chunk.lines.splitlines(keepends=True), chunk.received_s

    def take(self, until_s: float) -> list[tuple[float, bytes]]:
        count = bisect.bisect(self.received_s, until_s)
        taken = list(zip(self.received_s[:count], self.lines[:count], strict=True))
        del self.received_s[:count], self.lines[:count]
        return taken


async def merged_reports(
    cells: CellClient, numbers: Sequence[int], request: reads.FindReports
) -> AsyncIterator[bytes]:
    """Yield the reports of these cells in order of receipt, each from its home. It holds a chunk of each."""
    spans = await all_of(cells.ask(cell, request) for cell in numbers)
    sources = [_Source(cell, *span) for cell, span in zip(numbers, spans, strict=True)]
    while True:
        await all_of(source.fill(cells, request.decrees) for source in sources)
        if not (sources := [source for source in sources if source.lines]):
            return
        yield await asyncio.to_thread(_merge, sources)


def _merge(sources: list[_Source]) -> bytes:
    until_s = min(source.known_until_s for source in sources)
    taken = [each for source in sources for each in source.take(until_s)]
    return b"".join(line for _, line in sorted(taken, key=lambda each: each[0]))


async def merged_calibration(
    cells: CellClient,
    epoch: int,
    published_s: float,
    local_epochs: Mapping[int, int],
    homes_of: Callable[[str], list[int]],
) -> AsyncIterator[bytes]:
    """Yield an epoch's lines, each array's from the last of its homes whose own epoch has a line for it."""
    lists = await all_of(cells.ask(cell, reads.ListCalibrated(local)) for cell, local in local_epochs.items())
    shares = await asyncio.to_thread(share_out, dict(zip(local_epochs, lists, strict=True)), homes_of)
    for cell, arrays in sorted(shares.items()):
        yield await cells.ask(cell, reads.PrintEpoch(local_epochs[cell], epoch, published_s, arrays))


def share_out(known: Mapping[int, list[str]], homes_of: Callable[[str], list[int]]) -> dict[int, list[str]]:
    """Return, by cell, the arrays that it speaks for. A cell also knows those of its margin."""
    sets = {cell: set(arrays) for cell, arrays in known.items()}
    shares = defaultdict[int, list[str]](list)
    for cell, arrays in known.items():
        for array in arrays:
            if (
                next((home for home in reversed(homes_of(array)) if array in sets.get(home, ())), None)
                == cell
            ):
                shares[cell].append(array)
    return shares
