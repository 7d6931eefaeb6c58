"""Whether this machine may take its node's place among the running replicas, which another may have had."""

from soundfix.cluster.files.origin import ETCD_FOLDER
from soundfix.cluster.files.settings import NodeSettings
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.quorum.etcd_member import EtcdMember, raft_url
from soundfix.cluster.quorum.membership import Majority, Place
from soundfix.cluster.quorum.rejoin import Wait
from soundfix.cluster.quorum.roster import Roster
from soundfix.model.errors import InputError


class Admission:
    """A machine that was removed or replaced stays out for as long as it has its etcd folder."""

    def __init__(self, node: NodeSettings, member: EtcdMember, replicas: Roster, peers: Peers) -> None:
        self._node, self._member, self._replicas, self._peers = node, member, replicas, peers

    def refusal(self) -> InputError:
        """Return what such a machine says."""
        return InputError(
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

    async def _wait_for_copies(self) -> Wait | None:
        others, name = await self._replicas.ask(self._replicas.others), self._node.name
        if copying := [other for other, each in others.items() if each.lacks_history(others.values())]:
            return Wait(
                f"{', '.join(copying)} has yet to copy all of history, so the earlier machine of {name} is "
                f"still needed. Start that instead, or if it is lost, run `soundfix recover --without {name}`"
            )
        return None
