"""How late a client of the whole feed gets its lines, from one node of a large site whose machine is slow.

    python -m bench.slow_node 0.43 --arrays 260000 --nodes 20 --parts 30 --tls --slow 2

The first argument is the share of its time that the machine loses, in bursts. The rest are those of
`bench.whole_node`. With --slow it is stopped for longer, so that its speed is the same beside the load.
The client knows only this node, so it stays even if it is told to leave.
"""

import asyncio
import contextlib
import functools
import os
import re
import ssl
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from bench import whole_node
from bench.park.thief import Thief
from bench.whole_node import serve, use
from soundfix.client import Client, ClientOptions
from soundfix.cluster.files.keys import identity_of, tls_context

PUBLISHED = re.compile(rb'"time_latest":[0-9.]+,"published":([0-9.]+)')


async def witness(options, settings, port, start_s):
    tls = tls_context(identity_of(settings.keys, "n1"), ssl.Purpose.SERVER_AUTH) if options.tls else None
    url, from_s = f"http{'s' * options.tls}://127.0.0.1:{port}", start_s + options.warm_up
    ages_s, counts, told_s = [np.nan], [0], []
    with contextlib.suppress(TimeoutError):
        async with (
            asyncio.timeout(from_s + options.duration - time.time()),
            Client([url], options.role, ClientOptions(tls=tls, silence_s=5.0)) as client,
        ):
            async for piece in client.follow_bytes():
                if isinstance(piece, bytes) and time.time() > from_s:
                    if found := PUBLISHED.search(piece):
                        ages_s.append((time.time() - float(found[1])) / options.slow)
                        counts.append(piece.count(b"\ndata:"))
                    told_s += [f"{time.time() - from_s:.1f} s, {ages_s[-1]:.2f} s behind"] * (
                        b": lagging" in piece
                    )
    usual_s, slow_s = np.percentile(np.repeat(ages_s, counts), [50, 99])
    print(
        f"The whole feed: {sum(counts) * options.slow / options.duration:,.0f} lines a second, "
        f"{usual_s:.2f} s after they were published, p99 {slow_s:.2f} s. Told to leave: {told_s or 'never'}",
        flush=True,
    )


async def use_beside_thief(stolen, options, settings, port, start_s):
    """The node's process group has its number in a file, since this process is not its parent."""
    group, share = int((settings.keys.parent / "group").read_text()), 1 - (1 - stolen) / options.slow
    with Thief(group, share, start_s + options.warm_up) if stolen else contextlib.nullcontext():
        await asyncio.gather(*(work(options, settings, port, start_s) for work in (use, witness)))


async def serve_in_own_group(options, settings, folder, pipe):
    os.setpgid(0, 0)
    (settings.keys.parent / "group").write_text(str(os.getpid()))
    await serve(options, settings, folder, pipe)


if __name__ == "__main__":
    whole_node.use = functools.partial(use_beside_thief, float(sys.argv.pop(1)))
    whole_node.serve = serve_in_own_group
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(whole_node.script(whole_node.parse_arguments(), Path(scratch)))
