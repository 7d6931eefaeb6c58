"""What an operator can do that the nodes will not do by themselves."""

import asyncio
import contextlib
import sqlite3
import time
from collections.abc import Sequence
from pathlib import Path

import aiohttp
from aetcd import rpc

from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.origin import ARCHIVE_FILE, EMBEDDED_LOG_FILE, declare_origin
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import Majority, connect, find_majority
from soundfix.cluster.quorum.rejoin import majority
from soundfix.model.errors import InputError
from soundfix.store.archive import Archive
from soundfix.store.archive_files import check_archive, jump_archive
from soundfix.store.archive_writer import ArchiveWriter
from soundfix.store.blocks import ArchiveDamaged
from soundfix.store.etcd_quorum import Identity, Member
from soundfix.store.ledger import Ledger
from soundfix.store.log import Trimmed
from soundfix.store.records import decode_entry
from soundfix.store.sqlite_log import SqliteLog

_FEWEST_VOTERS = 3
# The replica that has just been stopped may have led, and a read fails while the others elect another.
_SEARCHES = 8


async def go_on_without(settings: Settings, lost: Sequence[str]) -> list[str]:
    """Tells every other replica to stop waiting for the `lost` ones, and returns their names."""
    lost_nodes = [settings.node(name) for name in lost]
    left = [node for node in settings.replicas if node not in lost_nodes]
    if len(left) < majority(len(settings.replicas)):
        raise InputError("that leaves no majority: start empty nodes in their place, and use --from-archive")
    async with contextlib.aclosing(Peers(_any_identity(settings))) as peers:
        for node in left:
            try:
                await peers.tell_to_go_on(node, lost)
            except (aiohttp.ClientError, OSError) as error:
                raise InputError(f"{node.name} must be running, but did not answer: {error}") from error
    return [node.name for node in left]


async def begin_from_archive(node: NodeSettings) -> int:
    """Makes a stopped node's archive the start of a new log, and returns its position.

    Clients may have seen more than the archive holds, so cursors, epochs and revisions jump as in a restore.
    """
    path = node.dir / ARCHIVE_FILE
    if not path.exists():
        raise InputError(f"there is no archive at {path}: run this on the machine of {node.name}")
    with locked(node.dir):
        try:
            if (node.dir / EMBEDDED_LOG_FILE).exists():
                await _archive_rest(node.dir / EMBEDDED_LOG_FILE, path)
            if not (position := check_archive(path)):
                raise InputError(f"{path} is empty: use another node's, or a backup")
            # In this order, an archive that has jumped never meets the old log.
            declare_origin(node.dir, position)
            jump_archive(path, position, time.time())
        except (ArchiveDamaged, Trimmed) as error:
            raise InputError(f"{path} is damaged ({error}): use another node's, or a backup") from error
        except sqlite3.OperationalError as error:
            raise InputError(f"cannot write {path} ({error}): run this again once it can be") from error
    return position


async def _archive_rest(log_path: Path, path: Path) -> None:
    """A single node that was killed has its last acknowledged reports only in its log."""
    with contextlib.closing(Archive(path)) as archive, contextlib.closing(ArchiveWriter(path)) as writer:
        ledger = Ledger(archive)
        log = SqliteLog(log_path, ledger.state.position)
        try:
            batches = log.follow(ledger.state.position)
            while ledger.state.position < await log.head():
                for position, entry in await anext(batches):
                    for record in decode_entry(entry):
                        ledger.apply(position, record)
        finally:
            await log.close()
        writer.write(ledger.take_changes())
        writer.sync()


async def remove_replica(settings: Settings, name: str) -> None:
    url = raft_url(settings.node(name))
    async with connect(settings, _any_identity(settings)) as members:
        others = [member for other, member in members.items() if other != name]
        live = await _await_majority(others, settings.log.election_timeout_s)
        try:
            places = await live.places()
            if sum(place.url != url and not place.learner for place in places) < _FEWEST_VOTERS:
                raise InputError(f"that leaves fewer than {_FEWEST_VOTERS} voters: replace {name} instead")
            for place in places:
                if place.url == url:
                    await live.remove(place)
        except rpc.AioRpcError as error:
            raise InputError(f"etcd refused: {error.details()}") from error


async def _await_majority(members: Sequence[Member], election_timeout_s: float) -> Majority:
    for _ in range(_SEARCHES):
        if (live := await find_majority(members, election_timeout_s)) is not None:
            return live
        await asyncio.sleep(election_timeout_s)
    raise InputError("no majority of the replicas is running")


def _any_identity(settings: Settings) -> Identity:
    """Any node's key will do, and a machine has only its own."""
    for node in settings.nodes:
        identity = identity_of(settings.keys, node.name)
        if identity.key.exists():
            return identity
    raise InputError(f"{settings.keys} holds no node's key")
