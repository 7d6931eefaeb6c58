"""Whether this machine may take its node's place among the replicas, which another may have had."""

import contextlib
from collections.abc import Callable

from soundfix.cluster.files.origin import ETCD_FOLDER
from soundfix.cluster.files.settings import NodeSettings
from soundfix.cluster.quorum.channel import Peers, Progress
from soundfix.cluster.quorum.copied_folder import note_old
from soundfix.cluster.quorum.etcd_member import EtcdMember, raft_url
from soundfix.cluster.quorum.membership import Majority, Place
from soundfix.cluster.quorum.rejoin import Holding, Wait
from soundfix.cluster.quorum.roster import Roster
from soundfix.cluster.quorum.superseded import LeftOut, why_superseded
from soundfix.model.errors import InputError


class Admission:
    """A machine that was removed or replaced stays out for as long as it has its etcd folder."""

    def __init__(
        self,
        node: NodeSettings,
        member: EtcdMember,
        replicas: Roster,
        peers: Peers,
        progress: Callable[[], Progress],
    ) -> None:
        self._node, self._member, self._replicas, self._peers = node, member, replicas, peers
        self._progress = progress

    def refusal(self, *, by_later_log: bool = False) -> InputError:
        """Return what such a machine says."""
        return (LeftOut if by_later_log else InputError)(
            f"{self._node.name} at this address was removed from the site, or replaced by another machine. "
            f"To add it again, move {self._node.dir / ETCD_FOLDER} away"
        )

    async def claim_name(self, live: Majority, places: list[Place], dismissed: set[str]) -> Wait | None:
        """Dismiss any machine that this one replaces. Raises InputError if it is this one that must go."""
        name, own_url = self._node.name, raft_url(self._node)
        rivals = {place.url for place in places if place.name == name} - {own_url}
        has_place = any(place.url == own_url for place in places)
        if self._member.has_folder and not has_place and (rivals or own_url in dismissed):
            # A disk that has voted at the other address is that node's own, which has moved.
            had = {
                self._member.joined_at,
                *(() if own_url in dismissed else (await self._member.read()).voters),
            }
            if not rivals & had:
                # This keeps it out also while its replacement is between two places.
                await live.dismiss(own_url)
                raise self.refusal()
        for url in rivals:
            if await self._peers.etcd.members([url]):
                raise InputError(f"another machine is running as {name}, at {url}: stop one of the two")
            if not self._member.has_folder and (wait := await self._wait_for_copies()):
                return wait
            await live.dismiss(url)
        if own_url in dismissed:
            await live.readmit(own_url)
        return None

    async def wait_if_left_behind(
        self, heard: list[NodeSettings], holdings: dict[str, Holding]
    ) -> Wait | None:
        """Machines that the site has gone on without can be a majority by their own settings."""
        peers, url = await self._replicas.ask([*heard, *self._replicas.workers]), raft_url(self._node)
        if reason := why_superseded(self._progress(), url, peers):
            # Otherwise its next start could pass over the node that has the later history.
            with contextlib.suppress(OSError):
                note_old(self._node.dir / ETCD_FOLDER)
            self.leave_if_left_out(peers)
            return Wait(str(reason))
        own = holdings[self._node.name]
        for name in (node.name for node in heard):
            if name not in peers:
                return Wait(f"{name} has stopped answering")
            other = holdings[name]
            is_newer = own.end and other.end and (other.origin, other.end) > (own.origin, own.end)
            if (
                is_newer
                and other.site == own.site
                and url not in (*peers[name].replicas.values(), *other.voters)
            ):
                return Wait(str(self.refusal()))
        return None

    async def wait_beside_replaced(self) -> Wait | None:
        """A node that has the only disk of a later history stays, since the others stop once they see it."""
        name, own = self._node.name, self._progress()
        if not (peers := await self._replicas.ask(self._replicas.others)):
            return Wait("no other replica answers")
        urls = self._replicas.urls
        if any(why_superseded(each, urls.get(other, ""), {name: own}) for other, each in peers.items()):
            return Wait(
                f"the other replicas have gone back to a history that was replaced, and only {name} has the "
                f"later one. Stop every node, run `soundfix recover --from-archive {name}`, and start them"
            )
        return None

    def leave_if_left_out(self, peers: dict[str, Progress]) -> None:
        """It does so only once a node of the later history can take its reports."""
        ready = {name: each for name, each in peers.items() if each.is_ready}
        if isinstance(reason := why_superseded(self._progress(), raft_url(self._node), ready), LeftOut):
            raise reason

    async def wait_for_removed(self, voters: list[Place], own: Holding) -> Wait | None:
        """A replica whose member runs on without a place could be elected by this one's old log."""
        outside = [
            node for node in self._replicas.everyone_else if node.name not in {place.name for place in voters}
        ]
        answers = (await self._peers.holdings(outside)).items()
        if names := [n for n, each in answers if (each.running and not each.learner if each else own.copied)]:
            return Wait(
                f"its log may be old, and {', '.join(names)} may still count on its vote: start that node"
            )
        return None

    async def _wait_for_copies(self) -> Wait | None:
        others, name = await self._replicas.ask(self._replicas.others), self._node.name
        if copying := [other for other, each in others.items() if each.lacks_history(others.values())]:
            return Wait(
                f"{', '.join(copying)} has yet to copy all of history, so the earlier machine of {name} is "
                f"still needed. Start that instead, or if it is lost, run `soundfix recover --without {name}`"
            )
        return None
