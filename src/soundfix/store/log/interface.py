"""The one ordered log that holds everything a site knows, as both back ends present it.

Records are opaque. Positions are dense and rise by one, and every node sees the same record at the same
position. A record may land more than once, and may land although its `append` failed or was cancelled, so
applying one again must be harmless. Appends that overlap in time may land in either order, and a second
copy may land after records that were appended later.
"""

from collections.abc import AsyncGenerator
from typing import Protocol

# etcd refuses requests above 1.5 MiB.
MAX_RECORD_BYTES = 1 << 20

# A position and the record at it.
Entry = tuple[int, bytes]


class Unavailable(Exception):
    """The log cannot answer now: no majority is in reach, or the disk refuses. The message says which."""


class Trimmed(Exception):
    """The records asked for have left the log, and must come from an archive."""


class Log(Protocol):
    """Every method must be called on the event loop that opened the log."""

    async def append(self, record: bytes) -> int:
        """Returns a position of `record` once it is durable on a majority, or raises Unavailable."""

    def follow(self, after: int) -> AsyncGenerator[list[Entry], None]:
        """Yields non-empty batches from position `after + 1` on, for ever, with no gap or repeat.

        Only durable records appear. It waits through outages, and raises only Trimmed, or InputError
        if another log has taken this one's place.
        """

    async def head(self) -> int:
        """Returns a position at or past every one that any node had seen when the call began.

        Concurrent calls share one round trip. Raises Unavailable.
        """

    async def trim(self, through: int) -> None:
        """Lets go of the records up to and including `through`. Raises Unavailable."""

    @property
    def connected(self) -> bool:
        """Whether a majority answered lately. A hint for readiness; only `head` proves a read fresh."""

    async def close(self) -> None:
        """Releases the log. Stop following it first."""


def check_size(record: bytes) -> None:
    assert len(record) <= MAX_RECORD_BYTES, f"a record of {len(record)} bytes is too large for the log"
