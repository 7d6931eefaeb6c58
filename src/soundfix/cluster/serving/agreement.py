"""Finds out whether this node has made the same of the log as the others have. No I/O.

Each beat carries its node's `State.digest` after some entry, and every node compares that with the digest
that it had itself after the same entry. Digests that differ once differ from then on.

A node is *confirmed* up to the last position at which a majority of the replicas had its digest. It is *in
doubt* while a replica differs from it at a later position, and *outvoted* once a node that differs from it
is confirmed past the point where they differed. If every replica has been heard and no digest has a majority,
the one with the first name counts as confirmed. Any choice would do, as the others give their reports back.

Lines name their reports by id. So if only one side of a split numbers its reports as the feed does, that side
counts, whatever its size.
"""

import logging
from collections.abc import Callable
from typing import NamedTuple

from cachetools import FIFOCache

from soundfix.store.schema.records import Applied, Beat
from soundfix.store.schema.state import State

# A beat comes back within seconds, and the busiest log has some hundreds of entries in each.
_ENTRIES_REMEMBERED = 8192

_logger = logging.getLogger(__name__)


class _Peer(NamedTuple):
    origin: int
    applied: Applied
    differs_at: int
    """The first position at which this run of the node was seen to differ, or 0 if it agrees."""


class Agreement:
    """One node's view. `state` is its ledger's."""

    def __init__(self, name: str, state: State, num_replicas: int) -> None:
        self._name, self._state, self._num_replicas = name, state, num_replicas
        self.is_replica: Callable[[], bool] = lambda: True
        self.is_at_odds = False
        self._digests: FIFOCache[tuple[int, int], int] = FIFOCache(_ENTRIES_REMEMBERED)
        self._peers: dict[str, _Peer] = {}
        self._chosen_at = 0
        """Where this node broke a tie."""
        self.outvoted_by: set[str] = set()
        """The nodes whose history it must take. There is no way back once there are any."""
        self.fault: str | None = None
        """Why it must not serve, while it is in doubt or outvoted."""

    def note_entry(self) -> None:
        """Take note that the ledger has applied the whole of an entry."""
        self._digests[self._state.last_entry] = self._state.digest

    def applied(self) -> Applied:
        """Return what this node's next beat says."""
        state, standing = self._state, (self._confirmed(), self._is_tied(), self.is_at_odds)
        return Applied(state.last_entry, state.digest, self.is_replica(), *standing)

    def hear(self, beat: Beat) -> None:
        """Take any node's beat, as it is applied."""
        name, applied, last = beat.node, beat.applied, self._peers.get(beat.node)
        # A deposed member's log may end with beats that speak of entries which it never had.
        if name == self._name or applied is None or (own := self._digests.get(applied.entry)) is None:
            return
        differs_at = applied.position
        if last is not None and last.origin == beat.origin:
            if applied.position < last.applied.position:
                return
            differs_at = last.differs_at or differs_at
        self._peers[name] = _Peer(beat.origin, applied, 0 if applied.digest == own else differs_at)
        yields = applied.confirmed >= differs_at if applied.is_at_odds == self.is_at_odds else self.is_at_odds
        if applied.digest != own and yields:
            self.outvoted_by.add(name)
        if applied.digest != own or self.fault:
            self._judge()

    def yield_to(self, names: set[str]) -> None:
        """Take note that these nodes' history, which counts, has been found to differ in another way."""
        self.outvoted_by |= names
        self._judge()

    def _judge(self) -> None:
        replicas, fault = self._replicas(), None
        is_first = self.is_replica() and all(self._name < name for name in replicas)
        if is_first and self._is_tied() and all(each.applied.is_tied for each in replicas.values()):
            self._chosen_at = self._state.position
        if self.outvoted_by:
            fault = f"its history differs from that of {', '.join(sorted(self.outvoted_by))}, which counts"
        elif self._disputed() > self._confirmed():
            others = ", ".join(sorted(name for name, each in replicas.items() if each.differs_at))
            fault = f"its history differs from that of {others}: start every replica, to show which counts"
        if fault and fault != self.fault:
            _logger.error("%s", fault)
        self.fault = fault

    def _replicas(self) -> dict[str, _Peer]:
        return {name: each for name, each in self._peers.items() if each.applied.is_replica}

    def _disputed(self) -> int:
        return max((each.differs_at for each in self._replicas().values()), default=0)

    def _confirmed(self) -> int:
        positions = [each.applied.position for each in self._replicas().values() if not each.differs_at]
        positions = sorted(positions + [self._state.position] * self.is_replica(), reverse=True)
        return 0 if self.outvoted_by else max([self._chosen_at, *positions[self._num_replicas // 2 :]])

    def _is_tied(self) -> bool:
        replicas, disputed = self._replicas().values(), self._disputed()
        num_known = sum(bool(each.differs_at) or each.applied.position >= disputed for each in replicas)
        return disputed > self._confirmed() and num_known + 1 >= self._num_replicas and not self.outvoted_by
