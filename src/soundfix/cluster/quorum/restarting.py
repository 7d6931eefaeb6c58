"""What a replica does while no majority runs: it asks what every disk holds, and acts on the answers.

The rules are in `succession`, which finds the replicas, and in `rejoin`, which chooses among them.
"""

from collections.abc import Awaitable, Callable, Set
from dataclasses import dataclass

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import Origin, note_resumption
from soundfix.cluster.files.settings import NodeSettings
from soundfix.cluster.quorum.admission import Admission
from soundfix.cluster.quorum.advice import (
    beside_workers,
    with_workers,
)
from soundfix.cluster.quorum.channel import Histories, Peers
from soundfix.cluster.quorum.etcd_member import EtcdMember, raft_url
from soundfix.cluster.quorum.merging_histories import merge_later
from soundfix.cluster.quorum.rejoin import (
    Holding,
    Start,
    Wait,
    choose_origin,
    decide,
    is_twin,
    proved_outside,
    served_since,
    strangers,
)
from soundfix.cluster.quorum.roster import Roster
from soundfix.cluster.quorum.succession import (
    Lineup,
    hold_back,
    line_up_latest,
    wait_for_outsiders,
)
from soundfix.store.log.etcd import LogReplaced


@dataclass
class Restart:
    """One node's. `_holding` gives what its own disk has."""

    _node: NodeSettings
    _folder: NodeFolder
    _member: EtcdMember
    _replicas: Roster
    _peers: Peers
    _histories: Histories | None
    _admission: Admission
    _holding: Callable[[], Awaitable[Holding]]

    async def join(self, origin: Origin) -> Wait | None:
        """Takes up a generation. A new log has no record of removals, so the others are asked."""
        folder = self._folder
        if origin > folder.origin and (folder.untried or self._member.has_folder):
            peers = (await self._replicas.ask(self._replicas.everyone_else)).values()
            if not (lists := [each.replicas for each in peers if each.origin == origin]):
                return Wait("no replica of the restored site answers")
            is_listed = any(each.get(self._node.name) == raft_url(self._node) for each in lists)
            if self._member.has_folder and self._node.replica and not is_listed:
                raise self._admission.refusal(by_later_log=True)
            if self._member.running:
                raise LogReplaced("the other replicas have begun a new log")
            if any(folder.origin in each.taken_up for each in peers):
                # This is an old copy of a disk, whose restore has been carried out and since replaced.
                folder.forget_untried()
        if origin < folder.origin and (wait := await self._admission.wait_beside_replaced()):
            return wait
        folder.join(origin)
        return None

    async def line_up(self) -> Lineup:
        """Asks every node, and takes the replicas to be those that the disks show."""
        holdings = await self._peers.holdings(self._replicas.everyone_else)
        holdings[self._node.name] = await self._holding()
        lineup = line_up_latest(self._replicas.settings, self._folder.origin, holdings)
        self._replicas.set_names([*lineup.holdings])
        return lineup

    async def compare_disks(self, given_up: Set[str]) -> Start | Wait:
        """Returns whether this node may start its member. The operator has called `given_up` lost."""
        lineup = await self.line_up()
        holdings, everyone = dict(lineup.holdings), lineup.holdings | lineup.outsiders
        heard = [node for node in self._replicas.others if holdings[node.name] is not None]
        if not all(each and each.origin == self._folder.origin for each in holdings.values()):
            self._admission.leave_if_left_out(await self._replicas.ask([*heard, *self._replicas.workers]))
        if self._node.name not in holdings:
            return Wait(f"the replicas are {', '.join(holdings)}, and no majority of them is running")
        if wait := wait_for_outsiders(lineup, given_up):
            return wait
        for name in proved_outside(holdings, self._replicas.urls):
            holdings[name] = Holding(self._folder.origin, archived=0, learner=True)
        for name in given_up & holdings.keys():
            holdings[name] = holdings[name] or Holding(Origin(), archived=0, url=self._replicas.urls[name])
        answers = {name: holding for name, holding in holdings.items() if holding is not None}
        if len(answers) < len(holdings):
            return decide(self._node.name, holdings)
        own = answers[self._node.name]
        if isinstance(origin := choose_origin(answers), Wait):
            if (served_s := served_since(own, answers)) is not None:
                self._folder.note_doubt(served_s)
            return origin
        if isinstance(foreign := strangers(answers, origin), Wait):
            return foreign
        if self._node.name in foreign:
            return Wait(f"{self._folder.archive} is another site's: move {self._node.dir} away")
        if any(
            each.origin == origin and each.untried and each.untried.provisional for each in answers.values()
        ):
            return await merge_later(
                self._folder, origin, self._histories, self._peers, self._replicas, heard
            )
        if is_twin(own, answers, origin):
            self._folder.forget_untried()
        elif own.origin > origin:
            # It stays, since the others need its answer. Once they run, `join` says what to do.
            return await self._admission.wait_beside_replaced() or Wait(
                "the other replicas have a history that this node's does not replace"
            )
        if wait := await self.join(origin):
            return wait
        if lineup.outsiders and lineup.origin != origin:
            return Wait("the history that goes on may have other replicas")
        if own.origin != origin:
            answers[self._node.name] = await self._holding()
        if any(is_twin(each, answers, origin) for each in answers.values()):
            return Wait("another replica was restored from the same backup, and has yet to give way")
        empty = {name: Holding(origin, archived=0, url=url) for name, url in self._replicas.urls.items()}
        usable = {
            name: each for name, each in answers.items() if each.origin == origin and name not in foreign
        }
        step = hold_back(lineup, self._node.name, decide(self._node.name, empty | usable), given_up)
        if isinstance(step, Start) and (wait := await self._admission.wait_if_left_behind(heard, answers)):
            return wait
        if step is Start.FOUND and (wait := await beside_workers(self._replicas, origin)):
            return wait
        if isinstance(step, Start) and not all(map(everyone.get, [*holdings, *self._replicas.listed])):
            note_resumption(self._node.dir, self._folder.served_s)
        return await with_workers(step, self._replicas, origin) if isinstance(step, Wait) else step
