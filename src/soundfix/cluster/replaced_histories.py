"""What was confirmed in a history that a recovery has replaced, and the site may lack.

Replicas that were only cut off go on confirming reports after the site was recovered without them. A node
that is still one of the site's sets such a history aside, and gives the reports back itself. A machine that
was replaced sends them to a node of the later history before it exits, with the uplinks that it holds.
Either way the history goes as the same `parcels_of`, which `giving_back` takes.
"""

import asyncio
import contextlib
import functools
import logging
import sqlite3
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path

import aiohttp
import msgspec

from soundfix.cluster.backup.held_uplinks import held_reports
from soundfix.cluster.backup.stopped import History, read_survivors
from soundfix.cluster.backup.told_records import told_since
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.last_requests import last_requests_files, read_last_requests
from soundfix.cluster.files.origin import Origin, load_origin, replaced_archives, write_durably
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.giving_back import Parcel, take_parcel
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.replaced_changes import own_settings, read_changes
from soundfix.cluster.service import Service
from soundfix.cluster.serving.intake import MAX_REQUEST_REPORTS
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.settings import REVOKED_PREFIX, token_keys
from soundfix.store.queries.export import StoredReport
from soundfix.store.recovery.archive_files import RESTORED_POSITION, ledger_after
from soundfix.store.recovery.lacking import deliveries_since, stored_deliveries, unshared_ids
from soundfix.store.schema.blocks import ArchiveDamaged

DONE_FILE = "given-back"
"""Beside an archive that has nothing more to give."""
UNREADABLE = (OSError, sqlite3.Error, ArchiveDamaged)

_OLDEST_FORMAT = 4  # An earlier archive is readable only once a node has brought it up to date.
_RETRY_S = 2.0
_PAGES = 64  # A parcel has so many of the tools' records.
_DAMAGED = "some of this machine's reports cannot be read, so the site may lack them: %s"

Pending = Parcel | Callable[[], Parcel]
"""A parcel, or what reads one. That blocks, and raises one of `UNREADABLE`."""

_logger = logging.getLogger(__name__)


class Handover:
    """One history on its way to the site, in order."""

    def __init__(self, parcels: Iterable[Pending]) -> None:
        self._left = deque(parcels)
        self.count = 0
        """The sum of what `send` has returned."""
        self.damage: ArchiveDamaged | None = None
        """What kept a parcel from being read. It does not hold the others back."""

    async def finish(self, send: Callable[[Parcel], Awaitable[int]]) -> None:
        """Send each parcel that is left. After an error, it can be called again."""
        while self._left:
            try:
                parcel = await asyncio.to_thread(first) if callable(first := self._left[0]) else first
            except ArchiveDamaged as error:
                self.damage = error
            else:
                self.count += await send(parcel)
            self._left.popleft()


def owed_archives(node_dir: Path, site: int) -> dict[Path, float]:
    """Return those that the folder has set aside for a later log, and has yet to give back. It blocks.

    Each comes with its `TheirChanges.since_s`.
    A restore is a step back that the operator chose, so it is owed only what went on serving after it.
    """
    paths, owed = replaced_archives(node_dir), {}
    origins = [*(load_origin(path.parent) for path in paths), load_origin(node_dir)]
    for index, path in enumerate(paths, 1):
        histories = [] if path.with_name(DONE_FILE).exists() else read_survivors([path.parent])
        for history in histories:
            if _is_real(history, site) and all(_is_owed(history, later) for later in origins[index:]):
                owed[path] = max(map(_restored_s, origins[index:]))
    return owed


def parcels_of(
    path: Path, site_archive: Path, since_s: float | None, held: Sequence[StoredReport] = ()
) -> list[Pending]:
    """Return all that an archive, the end of its log and the `held` uplinks may have beyond the site's.

    A history that only differed from the site's has no `since_s`. It followed the same log, so it has
    nothing to give but reports. It blocks.
    """
    histories, step = read_survivors([path.parent]), MAX_REQUEST_REPORTS
    first: list[Parcel] = []
    last: list[Parcel] = []
    with contextlib.closing(Archive(site_archive if since_s is None else path, 0)) as archive:
        settings = archive.settings()
    for history in histories if since_s is not None else ():
        settings, first = history.settings, precautions_of(history, site_archive)
        last = [Parcel(changes=read_changes(history, site_archive, since_s or 0.0))]
    keys = token_keys(settings)

    def acknowledged(reports: list[StoredReport]) -> Parcel:
        names = {each.token for each in reports if each.token in keys}
        wanted = (key for name in names if name for key in (keys[name], REVOKED_PREFIX + name))
        return Parcel(reports=reports, tokens={key: settings[key] for key in wanted if key in settings})

    def stored(ids: range) -> Parcel:
        return acknowledged(stored_deliveries(path, ids))

    logged = [report for history in histories for report in _deliveries_in_log(history)]
    files = last_requests_files(path.parent)
    doubtful = [*(report for each in files for report in read_last_requests(each).reports), *held]
    return [
        *first,
        *(functools.partial(stored, ids) for ids in unshared_ids(path, site_archive, step)),
        *(acknowledged(logged[start : start + step]) for start in range(0, len(logged), step)),
        *(Parcel(reports=doubtful[start : start + step]) for start in range(0, len(doubtful), step)),
        *last,
    ]


def precautions_of(history: History, site_archive: Path) -> list[Parcel]:
    """Return the first parcels, which are owed even by a history that a restore has given up. It blocks."""
    site, pages = history.state.cursor_base, told_since(history, site_archive)
    return [
        Parcel(site=site, restrictions=list(own_settings(history).values())),
        *(Parcel(site=site, told=pages[at : at + _PAGES]) for at in range(0, len(pages), _PAGES)),
    ]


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
    async with contextlib.aclosing(Peers(identity_of(settings.keys, node.name))) as peers:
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
                        with folder.scratch_file() as copy:
                            await peers.fetch_archive(taker, copy)
                            whole = folder.archive, copy, _restored_s(ready[taker.name].origin), held
                            handover = Handover(await asyncio.to_thread(parcels_of, *whole))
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


def _is_owed(history: History, later: Origin) -> bool:
    return not _restored_s(later) or history.state.active_s > _restored_s(later)


def _restored_s(origin: Origin) -> float:
    """Return when a restore began this log, or 0 if a recovery did."""
    return 0.0 if origin.base > RESTORED_POSITION else origin.begun_s


def _deliveries_in_log(history: History) -> list[StoredReport]:
    with contextlib.closing(Archive(history.path, 0)) as archive:
        return deliveries_since(archive, ledger_after(archive, history.rest), archive.state().next_report_id)
