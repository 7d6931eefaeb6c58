"""Reads and changes who is in the etcd cluster, through a member that has just shown it has a majority."""

import asyncio
import contextlib
import hashlib
from collections.abc import AsyncIterator, Iterable, Sequence
from dataclasses import dataclass

from aetcd import rpc

from soundfix.cluster.files.origin import Origin
from soundfix.cluster.files.settings import Settings
from soundfix.store.log.etcd_quorum import Identity, Member

# Long enough for an election that is under way, in election timeouts.
_SEARCH_TIMEOUT = 4
# A change that a new leader dropped is never answered. In election timeouts.
_CHANGE_TIMEOUT = 10
# The longest lease that etcd grants.
_FOR_EVER_S = 9_000_000_000


@dataclass(frozen=True)
class Place:
    """A place in the cluster. It has no name until its member has first started."""

    id: int
    name: str
    url: str
    learner: bool


@dataclass(frozen=True)
class Majority:
    """Every call may raise `rpc.AioRpcError`, after which the change may or may not have been made."""

    via: Member
    # None while the cluster is being founded.
    origin: Origin | None
    timeout_s: float
    # As `Member.read_origin`.
    stamp: bytes = b""

    async def places(self) -> list[Place]:
        # etcd 3.4 lists members from local state, so that is first brought up to date.
        await self.via.catch_up(self.timeout_s)
        return await self.applied_places()

    async def applied_places(self) -> list[Place]:
        """As `places`, but it makes no write, and may be a moment behind."""
        answer = await self.via.cluster.MemberList(rpc.MemberListRequest(), timeout=self.timeout_s)
        return [Place(m.ID, m.name, m.peerURLs[0], m.isLearner) for m in answer.members]

    async def cluster_id(self) -> int:
        status = await self.via.maintenance.Status(rpc.StatusRequest(), timeout=self.timeout_s)
        return int(status.header.cluster_id)

    async def remove(self, place: Place) -> None:
        """It can hold the other members up, unless it comes by way of `RaftPorts.remove`."""
        await self.via.cluster.MemberRemove(rpc.MemberRemoveRequest(ID=place.id), timeout=self.timeout_s)

    async def choose_leaver(self, places: Sequence[Place], wanted: Place) -> Place | None:
        """Returns the one of these places that may be removed, or None if they may have changed.

        etcd cannot make a removal depend on the members, so two that were each decided on the same list
        could both land. It does refuse a second lease with one id. So the first to ask decides for that
        list, and the lease's length says which place it chose.
        """
        ids, lease = sorted(place.id for place in places), _lease_of_list(places)
        index = ids.index(wanted.id)
        try:
            request = rpc.LeaseGrantRequest(ID=lease, TTL=_FOR_EVER_S - index)
            await self.via.lease.LeaseGrant(request, timeout=self.timeout_s)
        except rpc.AioRpcError as error:
            if "lease already exists" not in (error.details() or ""):
                raise
            question = rpc.LeaseTimeToLiveRequest(ID=lease)
            answer = await self.via.lease.LeaseTimeToLive(question, timeout=self.timeout_s)
            index = _FOR_EVER_S - answer.grantedTTL
        # The lease is revoked once its list is past, so it decides only if that list still holds.
        present = sorted(await self.places(), key=lambda place: place.id)
        return present[index] if index < len(ids) and {*present} == {*places} else None

    async def find_leaver(self, places: Sequence[Place]) -> Place | None:
        """Returns the one that has been chosen from these places, if any."""
        is_chosen = _lease_of_list(places) in await self._leases()
        return await self.choose_leaver(places, places[0]) if is_chosen else None

    async def forget_leaver(self, places: Sequence[Place]) -> None:
        """Only once the chosen place has been removed."""
        request = rpc.LeaseRevokeRequest(ID=_lease_of_list(places))
        await self.via.lease.LeaseRevoke(request, timeout=self.timeout_s)

    async def dismiss(self, url: str) -> None:
        """Records that the machine at this address has been taken out, and is not just between two places.

        The record is a lease, as a key would take a position in the log.
        """
        if not await self.dismissed([url]):
            request = rpc.LeaseGrantRequest(ID=_lease_of(url), TTL=_FOR_EVER_S)
            await self.via.lease.LeaseGrant(request, timeout=self.timeout_s)

    async def dismissed(self, urls: Iterable[str]) -> set[str]:
        """Returns those of which there is such a record. It is as fresh as the last `places`."""
        leases = await self._leases()
        return {url for url in urls if _lease_of(url) in leases}

    async def _leases(self) -> set[int]:
        answer = await self.via.lease.LeaseLeases(rpc.LeaseLeasesRequest(), timeout=self.timeout_s)
        return {lease.ID for lease in answer.leases}

    async def readmit(self, url: str) -> None:
        await self.via.lease.LeaseRevoke(rpc.LeaseRevokeRequest(ID=_lease_of(url)), timeout=self.timeout_s)

    async def add_learner(self, url: str) -> None:
        request = rpc.MemberAddRequest(peerURLs=[url], isLearner=True)
        await self.via.cluster.MemberAdd(request, timeout=self.timeout_s)

    async def committed(self) -> int:
        """Returns the index of the last Raft entry that is known to be committed."""
        return int((await self.via.maintenance.Status(rpc.StatusRequest(), timeout=self.timeout_s)).raftIndex)

    async def hand_lead_to(self, name: str) -> bool:
        """Returns whether there is such a voter. `via` must be the leader."""
        for place in await self.places():
            if place.name == name and not place.learner:
                request = rpc.MoveLeaderRequest(targetID=place.id)
                await self.via.maintenance.MoveLeader(request, timeout=self.timeout_s)
                return True
        return False

    async def promote(self, place: Place) -> None:
        await self.via.cluster.MemberPromote(rpc.MemberPromoteRequest(ID=place.id), timeout=self.timeout_s)


def _lease_of(name: str) -> int:
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:7])


def _lease_of_list(places: Sequence[Place]) -> int:
    return _lease_of(str(sorted(place.id for place in places)))


@contextlib.asynccontextmanager
async def connect(settings: Settings, identity: Identity) -> AsyncIterator[dict[str, Member]]:
    """Yields a connection to the member of each node, whether or not it runs one, by name."""
    members = {node.name: Member(node.address(node.etcd_port), identity) for node in settings.nodes}
    try:
        yield members
    finally:
        await asyncio.gather(*(member.aclose() for member in members.values()))


async def find_majority(members: Sequence[Member], election_timeout_s: float) -> Majority | None:
    """Returns the majority behind the first of `members` that proves one."""

    async def ask(member: Member) -> Majority:
        try:
            stored, _ = await member.read_origin(_SEARCH_TIMEOUT * election_timeout_s)
        except rpc.AioRpcError as error:
            # etcd fails the reads that waited through an election, just when it has a majority again.
            if "leader changed" not in (error.details() or ""):
                raise
            return await ask(member)
        origin = None if stored is None else Origin.decode(stored.splitlines(keepends=True)[0])
        return Majority(member, origin, _CHANGE_TIMEOUT * election_timeout_s, stored or b"")

    asking = [asyncio.create_task(ask(member)) for member in members]
    try:
        for answer in asyncio.as_completed(asking):
            with contextlib.suppress(rpc.AioRpcError):
                return await answer
        return None
    finally:
        for task in asking:
            task.cancel()
        await asyncio.gather(*asking, return_exceptions=True)
