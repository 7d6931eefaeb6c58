"""What was confirmed in a history that a recovery has replaced, and the site may lack.

Replicas that were only cut off go on confirming reports after the site was recovered without them. A node
that is still one of the site's sets such a history aside, and gives the reports back itself. A machine that
was replaced sends them to a node of the later history before it exits, with the uplinks that it holds.
Either way the history goes by one `Handover`.
"""

import asyncio
import contextlib
import functools
import logging
import sqlite3
from collections.abc import Mapping, Sequence
from pathlib import Path

import aiohttp
import msgspec

from soundfix.cluster.backup.held_uplinks import held_reports
from soundfix.cluster.backup.restore_notes import given_up_s
from soundfix.cluster.backup.stopped import History, read_history, read_survivors
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.origin import Origin, load_origin, replaced_archives, write_durably
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.giving_back import Parcel, take_parcel
from soundfix.cluster.handover import Handover, replaced_steps
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.service import Service
from soundfix.store.recovery.archive_files import RESTORED_POSITION
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import Setting

DONE_FILE = "given-back"
"""Beside an archive that has nothing more to give."""
UNREADABLE = (OSError, sqlite3.Error, ArchiveDamaged)

_OLDEST_FORMAT = 4  # An earlier archive is readable only once a node has brought it up to date.
_RETRY_S = 2.0
_DAMAGED = "some of this machine's reports cannot be read, so the site may lack them: %s"

_logger = logging.getLogger(__name__)


def owed_archives(node_dir: Path, site: int, site_settings: Mapping[str, Setting]) -> dict[Path, float]:
    """Return those that the folder has set aside for a later log, and has yet to give back. It blocks.

    Each comes with its `TheirChanges.since_s`.
    """
    paths, owed = replaced_archives(node_dir), {}
    origins = [*(load_origin(path.parent) for path in paths), load_origin(node_dir)]
    for index, path in enumerate(paths, 1):
        histories = [] if path.with_name(DONE_FILE).exists() else read_survivors([path.parent])
        for history in histories:
            since_s = _since_s(history, site_settings, origins[index:])
            if _is_real(history, site) and (not since_s or history.state.active_s > since_s):
                owed[path] = since_s
    return owed


async def take_reports(service: Service, archive: Path, sent: bytes) -> bool:
    """Implement `TakeReports`."""
    with contextlib.suppress(Unavailable, Overloaded, *UNREADABLE):
        if count := await take_parcel(service, archive, msgspec.json.decode(sent, type=Parcel)):
            _logger.warning("took %d reports and changes that only a replaced machine had", count)
        return True
    return False


async def hand_in(settings: Settings, node: NodeSettings) -> None:
    """Return once a later history has all that this machine can read of its own, or is another site's.

    The node's folder is locked, and nothing of the node runs.
    """
    folder, others = NodeFolder(node.dir), [each for each in settings.nodes if each.name != node.name]
    histories = await asyncio.to_thread(read_survivors, [node.dir])
    if not histories or not _is_real(history := histories[0], site := histories[0].state.cursor_base):
        return
    # Started again out of the site's reach, it may confirm more.
    held, done = await asyncio.to_thread(held_reports, node.dir), node.dir / DONE_FILE
    reached = folder.origin.encode() + b"%d %d" % (history.state.position, len(held))
    if done.exists() and done.read_bytes() == reached:
        return
    _logger.warning("this machine was replaced, and exits once it has given the site its reports")
    handover: Handover | None = None
    async with contextlib.AsyncExitStack() as stack:
        peers = Peers(identity_of(settings.keys, node.name))
        stack.push_async_callback(peers.aclose)
        while True:
            answers = (await peers.progress(others)).items()
            ready = {
                name: each for name, each in answers if each and each.is_ready and each.origin > folder.origin
            }
            takers = [name for name, each in ready.items() if each.site == site and not each.is_trial]
            if ready and not takers:
                return
            for taker in map(settings.node, takers):
                try:
                    if handover is None:
                        with contextlib.ExitStack() as scratch:
                            await peers.fetch_archive(
                                taker, copy := scratch.enter_context(folder.scratch_file())
                            )
                            stack.enter_context(scratch.pop_all())
                        site_settings = (await asyncio.to_thread(read_history, copy)).settings
                        since_s = _since_s(history, site_settings, [ready[taker.name].origin])
                        handover = Handover(replaced_steps(history, copy, since_s, held))
                    await handover.finish(functools.partial(_send, peers, taker))
                    if handover.damage:
                        _logger.error(_DAMAGED, handover.damage)
                    write_durably(done, reached)
                    _logger.warning("the site has this machine's reports")
                    return
                except (aiohttp.ClientError, *UNREADABLE) as error:
                    _logger.warning("could not yet give %s this machine's reports: %r", taker.name, error)
            await asyncio.sleep(_RETRY_S)


async def _send(peers: Peers, taker: NodeSettings, parcel: Parcel) -> int:
    await peers.give_reports(taker, msgspec.json.encode(parcel))
    return len(parcel.reports)


def _is_real(history: History, site: int) -> bool:
    state = history.state
    is_own = state.cursor_base == site and not history.is_trial()
    return is_own and state.format >= _OLDEST_FORMAT and history.has_served()


def _since_s(history: History, site_settings: Mapping[str, Setting], later: Sequence[Origin]) -> float:
    """Return until when restores have given a history up, or 0 if only recoveries have followed it."""
    if (noted_s := given_up_s(history, site_settings)) is not None:
        return noted_s
    # A restore by a release up to 0.8.0 left no note, and shows only in the origin of its log.
    return max((each.begun_s for each in later if each.base <= RESTORED_POSITION), default=0.0)
