"""Watches the replicas, and on the node that leads etcd, makes the changes that `succession` chooses.

A replica's absence is timed only while this node votes. So a power cut, or this node's own isolation, never
counts against another.
"""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Callable, Mapping
from typing import NoReturn

from aetcd import rpc

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.replica_set import Cause
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Peers, Progress
from soundfix.cluster.quorum.etcd_member import find_etcd, raft_url
from soundfix.cluster.quorum.membership import Majority, find_majority
from soundfix.cluster.quorum.replica_tracker import ReplicaTracker
from soundfix.cluster.quorum.succession import Room, Survey, next_change, rank_spares, wanted_spares
from soundfix.model.errors import InputError
from soundfix.store.rest import Rest

_LOOK_EVERY_S = 5.0  # It bounds how long a side that was given up goes on serving once it is in reach.
_UNSETTLED_LOOK_EVERY_S = 1.0  # A replacement takes three or four looks, with the site a vote short.
_RESTING_LOOK_EVERY_S = 60.0  # A node that comes or goes wakes the site.
_LOOKS_PER_WAIT = 4  # At the least, so that a short `replace_after_s` is kept to.
_LEAST_TO_JOIN_S = 300.0  # A node that answers may be copying the longest log over a link of 30 Mbit/s.
_LOOKS_BETWEEN_SEARCHES = 10  # Measuring a node's room reads the size of every segment.

_logger = logging.getLogger(__name__)


class Replacer:
    def __init__(
        self, settings: Settings, name: str, folder: NodeFolder, tracker: ReplicaTracker, peers: Peers
    ) -> None:
        self.given_up: set[str] = set()
        """The replicas that the operator has called lost, until they are removed or vote again."""
        self._settings = settings
        self._name = name
        self._folder = folder
        self._tracker = tracker
        self._peers = peers
        self._absent_since_s: dict[str, float] = {}
        self._unfit: list[NodeSettings] = []
        self._looks_to_search = 0

    async def run(self, progress: Callable[[], Progress], leads: Callable[[], bool], rest: Rest) -> NoReturn:
        tracker, longest_s = self._tracker, self._settings.log.replace_after_s / _LOOKS_PER_WAIT
        while True:
            # A node that has lost the log may know none of the present replicas.
            asks_all, asked_s = tracker.is_replica or not progress().following, time.monotonic()
            answers = await tracker.ask(None if asks_all else tracker.nodes)
            own = answers[self._name] = progress()
            if own.following:
                tracker.checked_s = asked_s
            self._time_absences(answers)
            if own.voting:
                with contextlib.suppress(rpc.AioRpcError, OSError):  # The next look shows what was done.
                    await self._look(answers, leads())
            is_whole = len(tracker.names) == len(self._settings.replicas) and not self._absent_since_s
            is_settled = is_whole and own.following and own.voting == tracker.is_replica
            wait_s = _LOOK_EVERY_S if is_settled else _UNSETTLED_LOOK_EVERY_S
            await rest.sleep(min(wait_s, longest_s), min(_RESTING_LOOK_EVERY_S, longest_s))

    async def room(self) -> Room:
        return await asyncio.to_thread(lambda: Room(self._has_etcd, *self._folder.measure()))

    @functools.cached_property
    def _has_etcd(self) -> bool:
        try:
            return bool(find_etcd(self._settings.log))
        except InputError as error:
            _logger.warning("this node cannot become a replica: %s", error)
            return False

    def _time_absences(self, answers: Mapping[str, Progress]) -> None:
        if not answers[self._name].voting:
            self._absent_since_s = {}
            return
        now_s, origin = time.monotonic(), self._folder.origin
        voting = {name for name, each in answers.items() if each.voting and each.origin == origin}
        absent = set(self._tracker.names) - voting
        self._absent_since_s = {name: self._absent_since_s.get(name, now_s) for name in absent}
        self.given_up &= absent

    def _overdue(self, answers: Mapping[str, Progress]) -> dict[str, Cause]:
        now_s, wait_s = time.monotonic(), self._settings.log.replace_after_s
        return {
            name: Cause.ABSENT
            for name, since_s in self._absent_since_s.items()
            if now_s - since_s >= (max(wait_s, _LEAST_TO_JOIN_S) if name in answers else wait_s)
        } | dict.fromkeys(self.given_up, Cause.LOST)

    async def _look(self, answers: Mapping[str, Progress], leads: bool) -> None:
        live = await find_majority([self._tracker.own_member], self._peers.links.patience_s)
        if live is None:
            self._absent_since_s = {}
        elif not await self._tracker.settle(live) and leads:
            await self._change(live, answers)

    async def _change(self, live: Majority, answers: Mapping[str, Progress]) -> None:
        tracker, replicas, names = self._tracker, self._folder.replica_set, self._tracker.names
        spares = await self._spares(answers)
        placed = {tracker.name_of(place) for place in await live.places() if not place.learner}
        listed = [raft_url(node) for node in tracker.nodes if node.replica]
        if not placed <= set(names) or await live.dismissed(listed):
            return  # The operator is changing the number of replicas.
        current = {name: answers[name] for name in names if name in answers}
        voting = {name: each for name, each in current.items() if each.voting and each.has_set(replicas)}
        survey = Survey(
            voting=voting,
            placed=placed,
            overdue=self._overdue(answers),
            are_complete=all(each.is_complete for each in voting.values()),
        )
        if change := next_change(self._settings, replicas, survey, spares):
            await tracker.propose(live, replicas.number, *change)

    async def _spares(self, answers: Mapping[str, Progress]) -> list[NodeSettings]:
        """A spare must be following the log, and be in the settings of each replica."""
        replicas = self._folder.replica_set
        lists = [answers[name].nodes for name in self._tracker.names if name in answers]
        nodes = [
            node
            for node in wanted_spares(self._settings, replicas)
            if (answer := answers.get(node.name)) and answer.following and answer.has_set(replicas)
            if all(node.name in each for each in lists)
        ]
        self._looks_to_search -= 1
        if not nodes or (nodes == self._unfit and self._looks_to_search > 0):
            return []
        ranked = rank_spares(replicas, await self._peers.rooms(nodes), await self.room())
        if not ranked and nodes != self._unfit:
            names = ", ".join(node.name for node in nodes)
            _logger.warning("%s cannot become a replica, for want of etcd or of room on the disk", names)
        self._unfit, self._looks_to_search = [] if ranked else nodes, _LOOKS_BETWEEN_SEARCHES
        return [self._settings.node(name) for name in ranked]
