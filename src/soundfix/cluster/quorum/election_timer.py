"""Keeps the election timeout of a node's etcd member suited to the links and the disks.

etcd reads that timeout only when it starts, so the member is restarted from its own disk. That is done at
once if the timeout is too short and the member has just lost a leader, or a replica is down. Otherwise the
misfit must last, all replicas must vote, and they take turns. The heartbeats stay as frequent as the setting
makes them, so a member with a short timeout can follow a leader with a long one.
"""

import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from aetcd import rpc

from soundfix.cluster.quorum.etcd_member import EtcdMember
from soundfix.cluster.quorum.links import Links
from soundfix.cluster.quorum.placing import DiskTimer
from soundfix.cluster.quorum.roster import Roster
from soundfix.cluster.tasks import running
from soundfix.store.log.rest import Rest

_LOOK_EVERY_S = 0.5
_RESTING_LOOK_EVERY_S = 60.0  # An election wakes the node.
_STATUS_TIMEOUT_S = 2.0  # A member answers between two syncs of its disk.
_TROUBLE_LASTS_S = 10.0  # A slow link or disk has been measured within this long of its first harm.
_LASTING_S = 20.0  # A busy disk is often slow for a few seconds.
_TURN_S = 5.0  # A member is back within this long of its restart.

_logger = logging.getLogger(__name__)


class ElectionTimer:
    """`pass_lead` hands etcd's lead to another replica, if this one has it."""

    def __init__(
        self,
        name: str,
        member: EtcdMember,
        replicas: Roster,
        links: Links,
        pass_lead: Callable[[], Awaitable[None]],
    ) -> None:
        self._name, self._member, self._replicas = name, member, replicas
        self._links, self._pass_lead = links, pass_lead
        self._term = 0
        self._troubled_s = -math.inf
        """When the member last had no leader, or a new one."""
        self._misfit_since_s = math.inf

    async def run(self, disk: DiskTimer, rest: Rest) -> None:
        """Work until cancelled. The disk is timed from when the member first runs."""
        while not self._member.running:
            await rest.sleep(_LOOK_EVERY_S)
        async with running(disk.run(rest)):
            await self._keep_looking(disk, rest)

    async def _keep_looking(self, disk: DiskTimer, rest: Rest) -> NoReturn:
        while True:
            self._links.own_sync_s = disk.working_sync_s
            # A member that is paused or stopped does not answer, and is left to the `Voter`.
            with contextlib.suppress(rpc.AioRpcError):
                await self._look()
            await rest.sleep(_LOOK_EVERY_S, _RESTING_LOOK_EVERY_S if self._fits() else _LOOK_EVERY_S)

    def _fits(self) -> bool:
        timeout_s = self._member.election_timeout_s
        return not (self._links.is_too_short(timeout_s) or self._links.is_too_long(timeout_s))

    async def _look(self) -> None:
        own, links = self._replicas.own_member, self._links
        status = await own.maintenance.Status(rpc.StatusRequest(), timeout=_STATUS_TIMEOUT_S)
        if not status.leader or status.raftTerm != self._term:
            self._term, self._troubled_s = status.raftTerm, time.monotonic()
        is_troubled = time.monotonic() - self._troubled_s < _TROUBLE_LASTS_S
        # With a replica down no turn ever comes, and a timeout that is too short would fail at random.
        is_troubled |= not links.reaches_all(self._replicas.others)
        if is_troubled or self._member.is_lengthened or not self._fits():
            all_vote = await self._ask_others()
        else:
            all_vote, links.syncs_s = False, None
        now_s = time.monotonic()
        self._misfit_since_s = min(self._misfit_since_s, now_s) if not self._fits() else math.inf
        names = sorted(self._replicas.names)
        has_turn = all_vote and names[int(time.time() / _TURN_S) % len(names)] == self._name
        if is_troubled and links.is_too_short(self._member.election_timeout_s):
            await self._restart()
        elif has_turn and now_s - self._misfit_since_s > _LASTING_S:
            await self._pass_lead()
            if await self._ask_others():
                await self._restart()

    async def _ask_others(self) -> bool:
        """Learn how slow the other replicas' disks are. Return whether they all vote."""
        answers = await self._replicas.ask(others := self._replicas.others)
        self._links.syncs_s = {name: each.sync_s for name, each in answers.items() if each.sync_s is not None}
        self._links.reckon([node.name for node in others])
        return sum(each.voting for each in answers.values()) == len(others)

    async def _restart(self) -> None:
        if await self._member.interrupt():
            self._misfit_since_s = math.inf
            _logger.warning(
                "a majority of the replicas takes %.0f ms to store a write, so etcd will start again with "
                "an election timeout of %.0f ms",
                1000 * self._links.delay_s,
                1000 * self._links.election_timeout_s,
            )
