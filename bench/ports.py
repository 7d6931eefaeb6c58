"""Ports that stay one process's own, even while its site is down, so that runs can share a machine."""

import atexit
import functools
import itertools
from collections.abc import Iterator

from soundfix.cluster.files.settings import LOOPBACK
from soundfix.cluster.ports import Ports

_PER_SITE = 33
_SITES = 3
# Below the ports that `up` picks for itself, and those of outgoing connections.
_BLOCKS = range(10_000, 20_000, _SITES * _PER_SITE + 1)


@functools.cache
def _firsts() -> Iterator[int]:
    """A block belongs to the process that has claimed its first port."""
    claims = Ports()
    atexit.register(claims.close)
    block = claims.claim_first(LOOPBACK, _BLOCKS)
    return itertools.cycle(range(block + 1, block + _BLOCKS.step, _PER_SITE))


def ports_for_a_site() -> range:
    first = next(_firsts())
    return range(first, first + _PER_SITE)
