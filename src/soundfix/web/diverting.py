"""Has a busy node's front process take over gateways' plain requests, and settles those in bundles.

See `cluster/front/`. Tokens are judged here. Any change of one ends every diversion, so each connection's
next request is judged again in the usual way.
"""

import functools
import time
from collections.abc import Callable

from prometheus_client import Gauge

from soundfix.cluster.front.lender import Lender, Settle, refer_all
from soundfix.cluster.service import Service
from soundfix.cluster.serving.archive_work import EARLY_HELPERS_ARRAYS
from soundfix.cluster.serving.plain_uploads import Bundle

# The front is started once a loop has been so busy for so many looks in a row, with so many plain requests.
# Below that it would gain the loop little, and it costs 40 MB.
_BUSY_SHARE, _BUSY_LOOKS, _BUSY_HZ = 0.35, 3, 700.0
_REQUESTS_A_LOOK = 2000
_TOLD_EVERY_S = 0.25  # So often the port hears which connections are in use.


class Diverter:
    """One application's. `answer` gives the whole response to a plain request of so many reports."""

    def __init__(self, lender: Lender, service: Service, answer: Callable[[int], bytes]) -> None:
        self._lender, self._service, self._answer = lender, service, answer
        self._senders: dict[bytes, str] = {}
        self._note_use: dict[bytes, Callable[[], None]] = {}
        """Both are by the connection's label."""
        self._num_token_changes = service.num_token_changes
        self._used, self._told_s = set[bytes](), time.monotonic()
        self._num_requests = self._num_busy_looks = 0
        self._looked_s, self._cpu_s = time.monotonic(), time.thread_time()
        lent = Gauge("soundfix_front_connections", "Served by the front process", registry=service.registry)
        lent.set_function(lender.lent.__len__)
        lender.take_bodies, service.intake.plain.collect = self._take, lender.read_bodies
        self.note_connection()

    def note_connection(self) -> None:
        """Start the front ahead of the load, if the site is large."""
        if len(self._service.roster.arrays) > EARLY_HELPERS_ARRAYS:
            self._lender.wanted.set()

    def close(self) -> None:
        """Take no more bodies."""
        if self._lender.take_bodies == self._take:
            self._lender.take_bodies = refer_all

    def add(self, label: bytes, sender: str, note_use: Callable[[], None]) -> None:
        """Take a lent connection, whose sender's token has just been found in force."""
        self._check_tokens()
        self._senders[label], self._note_use[label] = sender, note_use

    def remove(self, label: bytes) -> None:
        """Forget a connection, if it was known."""
        self._senders.pop(label, None)
        self._note_use.pop(label, None)

    def count_request(self) -> bool:
        """Count a plain request that the node has served itself. Return whether a front could have."""
        self._num_requests += 1
        if self._num_requests == _REQUESTS_A_LOOK:
            now_s, cpu_s = time.monotonic(), time.thread_time()
            span_s, used_s = now_s - self._looked_s, cpu_s - self._cpu_s
            is_busy = used_s > _BUSY_SHARE * span_s and _BUSY_HZ * span_s < _REQUESTS_A_LOOK
            self._num_busy_looks = (self._num_busy_looks + 1) * is_busy
            self._num_requests, self._looked_s, self._cpu_s = 0, now_s, cpu_s
            if self._num_busy_looks >= _BUSY_LOOKS:
                self._lender.wanted.set()
        return self._lender.is_up

    def _check_tokens(self) -> None:
        if self._num_token_changes != (num_changes := self._service.num_token_changes):
            self._num_token_changes, self._senders = num_changes, {}

    def _take(self, labels: list[bytes], bodies: list[bytes], came_s: float, settle: Settle) -> None:
        self._check_tokens()
        respond = functools.partial(self._settle, settle)
        bundle = Bundle(bodies, list(map(self._senders.get, labels)), came_s, respond)
        self._service.intake.plain.offer_bundle(bundle)
        self._used.update(labels)
        if came_s > self._told_s + _TOLD_EVERY_S:
            for note_use in filter(None, map(self._note_use.get, self._used)):
                note_use()
            self._used, self._told_s = set(), came_s

    def _settle(self, settle: Settle, counts: list[int]) -> None:
        """The ledger judged the tokens as it stored the reports, so a later change of one does not count."""
        settle(counts, {count: self._answer(count) for count in set(counts) if count})
