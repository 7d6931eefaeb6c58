"""What a node does while it runs no etcd member: it follows who the replicas are, and may become one.

Nothing here bears on safety. Any number of nodes may claim one empty place, and `has_room` lets one vote.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Mapping, Sequence

from aetcd import rpc

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.settings import NodeSettings
from soundfix.cluster.quorum.channel import Peers, Progress
from soundfix.cluster.quorum.etcd_member import find_etcd, raft_url
from soundfix.cluster.quorum.fetching import has_room_for_all
from soundfix.cluster.quorum.membership import Majority, Place, find_majority
from soundfix.cluster.quorum.rejoin import majority
from soundfix.cluster.quorum.roster import Roster
from soundfix.cluster.quorum.succession import has_room, owners
from soundfix.model.errors import InputError
from soundfix.store.log.rest import Rest

_LOOK_EVERY_S = 1.0
_RESTING_LOOK_EVERY_S = 30.0  # A lost majority wakes the node.
# Of `take_vote_after_s`: a place that has been empty for so long is not that of a replica which restarts.
_VACANT_SHARE = 0.05
_SIT_OUT_S = 3600.0

_logger = logging.getLogger(__name__)


class Standby:
    """`progress` gives this node's."""

    def __init__(
        self,
        node: NodeSettings,
        folder: NodeFolder,
        replicas: Roster,
        peers: Peers,
        progress: Callable[[], Progress],
    ) -> None:
        self.is_chosen = False
        """Whether it is to take an empty place, and so fetches all of history."""
        self.could_vote = False
        """Whether it has etcd, and room for all of history."""
        self._node, self._folder, self._replicas, self._peers = node, folder, replicas, peers
        self._settings, self._progress = replicas.settings, progress
        self._vacancy: tuple[set[Place], set[str]] | None = None
        """While a place is empty: the places, and the nodes that claim one."""
        self._vacant_since_s = self._unfit_until_s = 0.0
        try:
            self.has_etcd = bool(find_etcd(self._settings.log))
        except InputError:
            self.has_etcd = False

    def sit_out(self) -> None:
        """Leave empty places to other nodes for a while."""
        self.could_vote, self._unfit_until_s = False, time.monotonic() + _SIT_OUT_S

    async def until_needed(self, rest: Rest) -> None:
        """Return once this node should run a member."""
        self.is_chosen, self._vacancy = False, None
        while True:
            with contextlib.suppress(rpc.AioRpcError, OSError):
                if await self._look() and self.has_etcd:
                    return
            await rest.sleep(_LOOK_EVERY_S, _LOOK_EVERY_S if self.is_chosen else _RESTING_LOOK_EVERY_S)

    async def _look(self) -> bool:
        replicas, name, patience_s = self._replicas, self._node.name, self._peers.links.patience_s
        may_vote = self.has_etcd and time.monotonic() > self._unfit_until_s
        self.could_vote = may_vote and await asyncio.to_thread(has_room_for_all, self._folder)
        live = await find_majority(replicas.members[:1], patience_s)
        if (live := live or await replicas.find_majority()) is None:
            self.is_chosen, self._vacancy = False, None
            answers = await replicas.ask(replicas.everyone_else)
            return any(each.is_replica and name in each.lineup for each in answers.values())
        replicas.follow(places := await live.applied_places(), claims=False)
        if name in owners(self._settings, places):
            return has_room(self._settings, name, places)
        if len(places) >= len(replicas.names) or not self.could_vote or live.origin != self._folder.origin:
            self.is_chosen, self._vacancy = False, None
            return False
        answers = await replicas.ask(replicas.everyone_else) | {name: self._progress()}
        was_chosen, self.is_chosen = self.is_chosen, await self._is_next(live, places, answers)
        if self.is_chosen and not was_chosen:
            _logger.warning("a replica's place is empty, and this node takes it once it has all of history")
        # A segment that every voter lacks is lost, and must not keep the place empty.
        lacking = [each.num_lacking for each in answers.values() if each.voting and each.archived]
        own = answers[name]
        return self.is_chosen and own.is_ready and own.num_lacking <= min(lacking, default=0)

    async def _is_next(
        self, live: Majority, places: Sequence[Place], answers: Mapping[str, Progress]
    ) -> bool:
        replicas, placed = self._replicas, owners(self._settings, places)
        voters = [each for name, each in answers.items() if each.voting and name in placed]
        claimants = {name for name, each in answers.items() if each.is_replica} - placed
        if self._vacancy != ({*places}, claimants):
            self._vacancy, self._vacant_since_s = ({*places}, claimants), time.monotonic()
        # A replica that answers may only be slow to join.
        wait_s = self._settings.log.take_vote_after_s * (1.0 if claimants else _VACANT_SHARE)
        # The operator is changing the replicas while these differ, or one of the settings' is dismissed.
        if (
            time.monotonic() - self._vacant_since_s < wait_s
            or len(voters) < majority(len(places))
            or any(each.layout != replicas.layout for each in voters)
        ):
            return False
        dismissed = await live.dismissed(map(raft_url, self._settings.nodes))
        hosts = {self._settings.node(name).host for name in placed}
        ranks = [
            (node.host in hosts, answer.num_lacking, not node.replica, node.name)
            for node in self._settings.nodes
            if (answer := answers.get(node.name)) and answer.is_ready_spare(replicas.layout)
            if raft_url(node) not in dismissed
        ]
        return (
            dismissed.isdisjoint(replicas.listed.values())
            and bool(ranks)
            and min(ranks)[-1] == self._node.name
        )
