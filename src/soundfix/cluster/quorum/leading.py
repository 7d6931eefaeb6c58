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
_SLOWEST_WRITE_S = 1.0  # A site whose writes take this long needs a better leader most.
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
    _live_replicas: Callable[[], Awaitable[dict[str, Progress]]]
    _leads: Callable[[], bool]
    _is_heard: Callable[[str], bool]
    """Whether another node's beats say that it is ready, so that it need not be asked."""

    async def run(self, log: EtcdLog, rest: Rest) -> None:
        """Looks for a replica that should lead etcd instead, if this one does or the leader's node is unfit.

        A machine can be too slow for its node to do anything, while etcd sees no reason for an election.
        """
        followed_s = fit_s = time.monotonic()
        while True:
            await rest.sleep(_PLACE_EVERY_S, _RESTING_PLACE_EVERY_S)
            leader = next((name for name, member in self._members.items() if member is log.leader), None)
            followed_s = followed_s if leader in (None, self._name) else time.monotonic()
            if leader is None or self._is_heard(leader) or not (own := self._progress().burden):
                fit_s = time.monotonic()
                continue
            if leader == self._name:
                is_held = time.monotonic() < followed_s + _SLOW_LEAD_S and own.pause_s < _STALLING_PAUSE_S
                name = better_place(Burden(own.sync_s, own.seats) if is_held else own, await self._burdens())
                fit_s = time.monotonic()
            elif leader in (burdens := await self._burdens()):
                name, fit_s = None, time.monotonic()
            else:
                is_due = time.monotonic() > fit_s + _UNREADY_LEAD_S
                name = better_place(LEAVING, burdens | {self._name: own}) if is_due else None
            # Where the others are slow to answer, a handover holds writes up for seconds.
            is_safe = not self._peers.links.is_too_short(self._settings.log.election_timeout_s)
            if name and self._name in (leader, name) and is_safe:
                await self._hand_lead_to(name, leader)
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
        return {name: peer.burden for name, peer in (await self._live_replicas()).items() if peer.burden}

    async def _hand_lead_to(self, name: str, leader: str | None = None) -> None:
        """The leader is this node, unless another is named."""
        timeout_s, leading = self._peers.links.election_timeout_s, self._members[leader or self._name]
        # etcd takes no write while it waits for a member that is behind, as a ready node's may be.
        # When all writes are slow, a member is behind only by as much as its own is slower than the leader's.
        write = asyncio.create_task(self._members[name].catch_up())
        try:
            # A refusal means that the lead or the members have changed, and the next look will show how.
            with contextlib.suppress(rpc.AioRpcError, TimeoutError):
                await leading.catch_up(timeout_s + _SLOWEST_WRITE_S)
                async with asyncio.timeout(timeout_s):
                    await write
                live = await find_majority([leading], timeout_s + _SLOWEST_WRITE_S)
                if live is not None and await live.hand_lead_to(name):
                    _logger.info("handed etcd's lead to %s", name)
        finally:
            write.cancel()
            await asyncio.gather(write, return_exceptions=True)
