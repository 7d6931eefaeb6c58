"""Moves etcd's lead to the replica that `placing` finds best for it."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from aetcd import rpc

from soundfix.cluster.files.settings import Settings
from soundfix.cluster.quorum.channel import Peers, Progress
from soundfix.cluster.quorum.membership import find_majority
from soundfix.cluster.quorum.placing import LEAVING, Burden, better_place
from soundfix.store.log.etcd import EtcdLog
from soundfix.store.log.etcd_quorum import Member
from soundfix.store.log.rest import Rest

_PLACE_EVERY_S = 0.5
_RESTING_PLACE_EVERY_S = 60.0  # A change of seats wakes the site.
# Handing over etcd's lead holds writes up for a moment, so it is not tried again sooner than this.
_PLACE_REST_S = 5.0
_SLOW_LEAD_S = 30.0  # A busy loop keeps the lead this long, or on full machines it would go round and round.
_STALLING_PAUSE_S = 0.03  # Gathering does not make a sound machine's timers so late.
_UNREADY_LEAD_S = 3.0  # After a start or a stall, sound nodes are ready within this of each other.
_STEP_BACK_S = 2.0  # That allows for one peer that does not answer. Failing this, etcd holds an election.

_logger = logging.getLogger(__name__)


@dataclass
class Lead:
    """One node's. `_leads` says whether its member is known to lead."""

    _settings: Settings
    _name: str
    _members: dict[str, Member]
    _peers: Peers
    _progress: Callable[[], Progress]
    _live_peers: Callable[[], Awaitable[dict[str, Progress]]]
    _leads: Callable[[], bool]

    async def run(self, log: EtcdLog, rest: Rest) -> None:
        """While this node's member leads etcd, looks for a replica that should do so instead."""
        followed_s = fit_s = time.monotonic()
        while True:
            await rest.sleep(_PLACE_EVERY_S, _RESTING_PLACE_EVERY_S)
            if log.leader is not self._members[self._name]:
                followed_s, fit_s = time.monotonic() if log.leader else followed_s, time.monotonic()
                continue
            others, own = await self._burdens(), self._progress().burden
            # A machine can be too slow for its node to be ready, and yet etcd holds no election.
            if own or not others:
                fit_s = time.monotonic()
            elif time.monotonic() < fit_s + _UNREADY_LEAD_S:
                continue
            if own and fit_s < followed_s + _SLOW_LEAD_S and own.pause_s < _STALLING_PAUSE_S:
                own = Burden(own.sync_s, own.seats)
            name = better_place(own or LEAVING, others)
            # Where the others are slow to answer, a handover holds writes up for seconds.
            if name and not self._peers.links.is_too_short(self._settings.log.election_timeout_s):
                await self._hand_lead_to(name)
                await asyncio.sleep(_PLACE_REST_S)

    async def step_back(self) -> None:
        """Hands the lead on, if that is quick."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_STEP_BACK_S):
                await self.pass_lead()

    async def pass_lead(self) -> None:
        """Hands the lead to another replica, if this one has it."""
        if self._leads() and (name := better_place(LEAVING, await self._burdens())):
            await self._hand_lead_to(name)
            # The other nodes relay their records through this one until they have learned of it.
            await asyncio.sleep(2 * self._settings.log.election_timeout_s)

    async def _burdens(self) -> dict[str, Burden]:
        return {name: peer.burden for name, peer in (await self._live_peers()).items() if peer.burden}

    async def _hand_lead_to(self, name: str) -> None:
        timeout_s = self._peers.links.election_timeout_s
        # A refusal means that the lead or the members have changed, and the next look will show how.
        with contextlib.suppress(rpc.AioRpcError):
            # etcd takes no write while it waits for a member that is behind, as a ready node's may be.
            await self._members[name].catch_up(timeout_s)
            live = await find_majority([self._members[self._name]], timeout_s)
            if live is not None and await live.hand_lead_to(name):
                _logger.info("handed etcd's lead to %s", name)
