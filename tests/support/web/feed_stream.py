"""Lines enough to fill a client's buffers."""

import asyncio

from tests.support.web.scripted import wait_for

BULK = [("a" * 60, 1, number) for number in range(100)]  # makes an admin's line 7 kB


def forget(node, last):
    """Leave the lines up to this one only in the archive."""
    asyncio.run_coroutine_threadsafe(node.service._archiver.flush(), node._loop).result()
    node.on_loop(node.service._replica.ledger.feed.lines.forget, int(last.cursor))
    wait_for(lambda: node.service.feed.forgotten == int(last.cursor))
