"""Calls the port on which etcd's members talk to each other. It answers even without a majority."""

import asyncio
import contextlib
from collections.abc import Iterable, Sequence

import aiohttp
import msgspec
from aetcd import rpc

from soundfix.cluster.quorum.links import Links
from soundfix.cluster.quorum.membership import Majority, Place

_ANSWER_TIMEOUT_S = 1.0
# A member gives up a write to a dead connection after 5 s, and its closing after 5 s more.
_STREAM_TIMEOUT_S = 12.0
_STREAMS = ("message", "msgapp")
"""What each member holds open toward each other one."""


class _Listed(msgspec.Struct):
    urls: list[str] = msgspec.field(name="peerURLs")


class _Versions(msgspec.Struct):
    member: str = msgspec.field(name="etcdserver")
    cluster: str = msgspec.field(name="etcdcluster")


class RaftPorts:
    """`session` shows the site's certificate, and raises for a refusal."""

    def __init__(self, session: aiohttp.ClientSession, links: Links) -> None:
        self._allow_s = links.allow_s
        self._session = session

    async def members(self, urls: Iterable[str]) -> list[str]:
        """Returns the addresses of all members, as the first of these that answers lists them."""
        listed = msgspec.json.decode(await self._ask(urls, "members") or b"[]", type=list[_Listed])
        return [url for member in listed for url in member.urls]

    async def cluster_version(self, urls: Iterable[str]) -> str:
        """Returns the version of etcd that the members have agreed on, or "" if none answers."""
        versions = await self._versions(urls)
        return versions.cluster if versions else ""

    async def remove(self, live: Majority, place: Place) -> None:
        """Takes a place out of the cluster, without holding the other members up. Raises as `live` does."""
        await self._end_streams_to(live, await live.places(), place)
        await live.remove(place)

    async def vacate(self, live: Majority, places: Sequence[Place], place: Place) -> Place | None:
        """Removes it only if it is the `choose_leaver` of these places, which is returned."""
        if (leaver := await live.choose_leaver(places, place)) == place:
            # One that stays must keep its streams: if it leads, proposals on their way to it would be lost.
            await self._end_streams_to(live, places, place)
            await live.remove(place)
            with contextlib.suppress(rpc.AioRpcError):
                await live.forget_leaver(places)
        return leaver

    async def _end_streams_to(self, live: Majority, places: Sequence[Place], place: Place) -> None:
        """A member applies nothing while it stops its streams to the one that is removed.

        If that machine vanished without closing them, a stream may be stuck in a write for 10 s. So each is
        first replaced by one that ends here.
        """
        others, cluster_id = [each for each in places if each.id != place.id], await live.cluster_id()
        await asyncio.gather(*(self._end_streams(cluster_id, each, place) for each in others))

    async def _end_streams(self, cluster_id: int, sender: Place, receiver: Place) -> None:
        if versions := await self._versions([sender.url]):
            headers = {
                "X-Etcd-Cluster-ID": f"{cluster_id:x}",
                "X-Server-From": f"{receiver.id:x}",
                "X-Raft-To": f"{sender.id:x}",
                "X-Server-Version": versions.member,
            }
            urls = (f"{sender.url}/raft/stream/{kind}/{receiver.id:x}" for kind in _STREAMS)
            await asyncio.gather(*(self._end_stream(url, headers) for url in urls))

    async def _end_stream(self, url: str, headers: dict[str, str]) -> None:
        """A member keeps only the newest stream of a kind. Once one of two has ended, none older is left."""
        timeout = aiohttp.ClientTimeout(self._allow_s(_STREAM_TIMEOUT_S), self._allow_s(_ANSWER_TIMEOUT_S))

        async def read_to_end() -> None:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with self._session.get(url, headers=headers, timeout=timeout) as response:
                    await response.read()

        readers = [asyncio.create_task(read_to_end()) for _ in range(2)]
        try:
            await asyncio.wait(readers, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for reader in readers:
                reader.cancel()
            await asyncio.wait(readers)

    async def _versions(self, urls: Iterable[str]) -> _Versions | None:
        answer = await self._ask(urls, "version")
        return msgspec.json.decode(answer, type=_Versions) if answer else None

    async def _ask(self, urls: Iterable[str], path: str) -> bytes | None:
        timeout = aiohttp.ClientTimeout(self._allow_s(_ANSWER_TIMEOUT_S))
        for url in urls:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with self._session.get(f"{url}/{path}", timeout=timeout) as response:
                    return await response.read()
        return None
