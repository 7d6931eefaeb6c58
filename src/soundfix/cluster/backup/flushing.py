"""How `soundfix backup` learns that a running node's archive has everything that the site has acknowledged.

The command leaves an empty file in the node's folder. The node removes it once it has caught up with the log
and stored that. So the request needs no port, no token and no room on the disk.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from soundfix.cluster.errors import Unavailable
from soundfix.store.log.rest import Rest

_REQUEST_PREFIX = "flush-"
_ANSWER_EVERY_S = 0.25
_RESTING_ANSWER_EVERY_S = 2.0
_LOOK_EVERY_S = 0.05


async def answer_flushes(
    node_dir: Path, until_archived: Callable[[], Awaitable[None]], rest: Rest | None = None
) -> None:
    """Runs until cancelled."""
    rest = rest or Rest()
    while True:
        await rest.sleep(_ANSWER_EVERY_S, _RESTING_ANSWER_EVERY_S)
        with contextlib.suppress(Unavailable, OSError):
            if requests := await asyncio.to_thread(list, node_dir.glob(f"{_REQUEST_PREFIX}*")):
                await until_archived()
                for request in requests:
                    await asyncio.to_thread(request.unlink, missing_ok=True)


def first_to_flush(node_dirs: Sequence[Path], timeout_s: float) -> Path | None:
    """Returns the folder of a running node whose archive has all that was acknowledged before the call."""
    requests = [node_dir / f"{_REQUEST_PREFIX}{secrets.token_hex(8)}" for node_dir in node_dirs]
    deadline_s = time.monotonic() + timeout_s
    try:
        for request in requests:
            request.touch()
        while time.monotonic() < deadline_s:
            time.sleep(_LOOK_EVERY_S)
            for request in requests:
                if not request.exists():
                    return request.parent
        return None
    finally:
        for request in requests:
            request.unlink(missing_ok=True)
