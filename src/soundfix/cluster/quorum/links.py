"""How far away the replicas are, and the timeouts that follow from that.

A round trip is timed on a thread, and to the other node's etcd member if that runs. So it shows the link, and
not how busy either node's event loop is.
"""

import contextlib
import http.client
import ssl
import threading
import time
from collections.abc import Callable, Collection, Sequence
from typing import NoReturn

from soundfix.cluster.files.keys import tls_context
from soundfix.cluster.files.settings import LogSettings, NodeSettings
from soundfix.store.log.etcd_quorum import Identity
from soundfix.store.log.rest import Rest

SATELLITE_S = 0.7
"""A round trip by a geostationary satellite. A command that measures none allows for this."""

_PROBE_EVERY_S = 1.0
_RESTING_PROBE_EVERY_S = 60.0  # A link that becomes slow wakes the node.
_PROBE_TIMEOUT_S = 5.0  # etcd itself gives up on a link that is silent for this long.
# Whatever else holds a probe up only adds to its time. So one that is not quick is the least of a few.
_QUICK_S = 0.02
_NUM_PROBES = 3
_PARTIAL_SHARE = 0.75
_ROUND_TRIPS_A_CALL = 4  # A new connection takes three to give its first answer.
# A member must hear from a majority once in each election timeout, so that must exceed their delay by the
# first factor. Candidates seldom split the vote if it does so by the second.
_LEAST_DELAYS = 1.5
_CHOSEN_DELAYS = 4
_LONGEST_ELECTION_TIMEOUT_S = 20.0


class Links:
    """One for each node. It measures nothing unless it runs."""

    def __init__(self, identity: Identity, log: LogSettings, assumed_s: float = 0.0) -> None:
        """`assumed_s` stands for the round trips until one is known."""
        self.delay_s = 0.0
        """How long its member must wait for a majority to store a vote or an entry, and to answer."""
        self.own_sync_s = 0.0
        self.syncs_s: dict[str, float] | None = None
        """By name: the disks of the other replicas that answer. None if they have not been asked."""
        self._round_trips_s: dict[str, float] = {}
        self._heard_s: dict[str, float] = {}
        self._silent_since_s: dict[str, float] = {}
        self._assumed_s = assumed_s
        self._least_timeout_s = log.election_timeout_s
        self._tls = tls_context(identity, ssl.Purpose.SERVER_AUTH)
        self._probes: dict[str, threading.Thread] = {}
        self._idle: dict[str, http.client.HTTPSConnection] | None = None
        """While it runs: the connections that no probe is using."""

    @property
    def election_timeout_s(self) -> float:
        """The one that suits the present delay."""
        return self._timeout_for(self.delay_s)

    @property
    def patience_s(self) -> float:
        """What stands for that timeout in this node's own waits for etcd, which its own disk delays too."""
        return self._timeout_for(self.delay_s + self.own_sync_s)

    def is_too_short(self, timeout_s: float) -> bool:
        """Return whether a member with this election timeout is likely to keep losing its leader."""
        return timeout_s < min(_LEAST_DELAYS * self.delay_s, _LONGEST_ELECTION_TIMEOUT_S)

    def is_too_long(self, timeout_s: float) -> bool:
        """Return whether a shorter one would do even if the delay doubled."""
        return timeout_s > self._timeout_for(2 * self.delay_s)

    def reaches_all(self, nodes: Sequence[NodeSettings]) -> bool:
        """Return whether each of these replicas answered its last probe."""
        return all(node.name in self._round_trips_s for node in nodes)

    def silences_s(self) -> dict[str, float]:
        """Return, by name, for how long each replica that missed its last probe has answered none."""
        return {name: time.monotonic() - since_s for name, since_s in dict(self._silent_since_s).items()}

    def allow_s(self, near_s: float) -> float:
        """Return how long to wait for a call that gets this long on a quick network."""
        return near_s + _ROUND_TRIPS_A_CALL * max([*self._round_trips_s.values()], default=self._assumed_s)

    def way_back_s(self, name: str, took_s: float) -> float:
        """Return how old a node's answer is, if the call took so long. That may include connecting."""
        known_s = dict(self._round_trips_s)
        return min(known_s.get(name, max(known_s.values(), default=0.0)), took_s) / 2

    def reckon(self, others: Collection[str]) -> None:
        """Bring `delay_s` up to date. With a vote of its own, a node needs half of the other replicas.

        etcd's timers stand still while it syncs. So another disk counts only as far as it is the slower.
        """
        syncs_s = dict.fromkeys(others, 0.0) if self.syncs_s is None else self.syncs_s
        round_trips_s = dict(self._round_trips_s)
        delays_s = sorted(
            round_trips_s[name] + max(syncs_s[name] - self.own_sync_s, 0.0)
            for name in syncs_s.keys() & round_trips_s
        )
        self.delay_s = max(delays_s[: (len(others) + 1) // 2], default=0.0)

    async def run(self, others: Callable[[], Sequence[NodeSettings]], rest: Rest) -> NoReturn:
        """Time the links to the other replicas, until cancelled."""
        self._idle = idle = dict[str, http.client.HTTPSConnection]()
        try:
            while True:
                for node in (nodes := others()):
                    if node.name not in self._probes or not self._probes[node.name].is_alive():
                        self._probes[node.name] = threading.Thread(
                            target=self._probe, args=[node], daemon=True
                        )
                        self._probes[node.name].start()
                for name in self._probes.keys() - (names := {node.name for node in nodes}):
                    for known in (self._round_trips_s, self._heard_s, self._silent_since_s):
                        known.pop(name, None)
                self.reckon(names)
                await rest.sleep(_PROBE_EVERY_S, _RESTING_PROBE_EVERY_S)
        finally:
            self._idle = None
            _close_all(idle)

    def _timeout_for(self, delay_s: float) -> float:
        if _LEAST_DELAYS * delay_s <= self._least_timeout_s:
            return self._least_timeout_s
        return min(_CHOSEN_DELAYS * delay_s, _LONGEST_ELECTION_TIMEOUT_S)

    def _probe(self, node: NodeSettings) -> None:
        if (idle := self._idle) is None:
            return
        heard_s = self._heard_s.setdefault(node.name, time.monotonic())
        for address in map(node.address, (node.etcd_peer_port, node.peer_port)):
            link = idle.pop(address, None) or http.client.HTTPSConnection(
                address, timeout=_PROBE_TIMEOUT_S, context=self._tls
            )
            try:
                self._round_trips_s[node.name] = _time_round_trip(link)
            except (OSError, http.client.HTTPException):
                link.close()
                continue
            idle[address] = link
            self._heard_s[node.name] = time.monotonic()
            self._silent_since_s.pop(node.name, None)
            if self._idle is None:
                _close_all(idle)
            return
        self._round_trips_s.pop(node.name, None)
        self._silent_since_s[node.name] = heard_s


def _time_round_trip(link: http.client.HTTPSConnection) -> float:
    """Any answer will do. The node's own port has no such page."""
    times_s: list[float] = []
    while len(times_s) < _NUM_PROBES and all(each_s > _QUICK_S for each_s in times_s):
        asked_s = time.monotonic()
        link.request("GET", "/version")
        link.getresponse().read()
        times_s.append(time.monotonic() - asked_s)
        # The link may have turned slow while the first was on its way, which then shows half of the delay.
        if len(times_s) == _NUM_PROBES and times_s[0] < _PARTIAL_SHARE * min(times_s[1:]):
            del times_s[0]
    return min(times_s)


def _close_all(links: dict[str, http.client.HTTPSConnection]) -> None:
    with contextlib.suppress(KeyError):
        while True:
            links.popitem()[1].close()
