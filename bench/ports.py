"""Ports that stay one process's own, even while its site is down, so that runs can share a machine."""

import atexit
import functools
import itertools
from collections.abc import Iterator
from pathlib import Path

from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.settings import LOOPBACK, HttpSettings, NodeSettings
from soundfix.cluster.files.site_folder import count_replicas, create_settings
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


def lay_out(folder: Path, num_nodes: int) -> None:
    """Give a new site ports of its own. Those that `up` picks are anyone's once it has stopped."""
    free, keys = iter(ports_for_a_site()), ("port", "peer_port", "etcd_port", "etcd_peer_port")
    nodes = [
        NodeSettings(
            name=f"n{number}",
            dir=Path(f"n{number}"),
            replica=number <= count_replicas(num_nodes, None),
            **{key: next(free) for key in keys},
        )
        for number in range(1, num_nodes + 1)
    ]
    with locked(folder):
        create_settings(folder, nodes, HttpSettings())
