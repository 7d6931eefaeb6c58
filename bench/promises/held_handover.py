"""Runs a node that can be told to linger in a handover, which otherwise passes before a fault can meet it.

python -m bench.promises.held_handover node --settings ...
"""

import asyncio
import sys
from pathlib import Path

from soundfix.cli.main import main
from soundfix.cluster.cells.directory import Move
from soundfix.cluster.cells.handover import Handovers

ASKED, HELD = "hold-handover", "handover-held"
"""Files in the site's folder. The first becomes the second, which holds the number of the giver."""
_HOLD_S = 0.5


def _linger_after_the_seal(folder: Path) -> None:
    write = Handovers._write

    async def write_later(self: Handovers, move: Move, writes_so_far: int) -> None:
        if writes_so_far and (folder / ASKED).exists():
            (folder / ASKED).write_text(str(move.giver))
            (folder / ASKED).replace(folder / HELD)
            await asyncio.sleep(_HOLD_S)
        await write(self, move, writes_so_far)

    Handovers._write = write_later


if __name__ == "__main__":
    _linger_after_the_seal(Path(sys.argv[sys.argv.index("--settings") + 1]).parent)
    main()
