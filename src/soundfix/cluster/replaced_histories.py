"""What was confirmed in a history that a recovery has replaced, and the site may lack.

Replicas that were only cut off go on confirming reports after the site was recovered without them. A node
that is still one of the site's sets such a history aside, and gives the reports back itself. A machine that
was replaced sends them to a node of the later history before it exits, with the uplinks that it holds.
Either way, `replaced_changes` then makes what people changed there.
"""

import asyncio
import contextlib
import functools
import logging
import sqlite3
from collections.abc import Callable, Sequence
from pathlib import Path

import aiohttp
import msgspec

from soundfix.cluster.backup.held_uplinks import held_reports
from soundfix.cluster.backup.stopped import History, read_survivors
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.last_requests import last_requests_files, read_last_requests
from soundfix.cluster.files.origin import Origin, load_origin, replaced_archives, write_durably
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.giving_back import give_lacking
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.replaced_changes import TheirChanges, read_changes, take_changes
from soundfix.cluster.service import Service
from soundfix.cluster.serving.intake import MAX_REQUEST_REPORTS
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.queries.export import StoredReport, as_reports
from soundfix.store.recovery.archive_files import RESTORED_POSITION, ledger_after
from soundfix.store.recovery.lacking import stored_reports, unshared_ids
from soundfix.store.schema.blocks import ArchiveDamaged

DONE_FILE = "given-back"
"""Beside an archive that has nothing more to give."""
UNREADABLE = (OSError, sqlite3.Error, ArchiveDamaged)

_OLDEST_FORMAT = 4  # An earlier archive is readable only once a node has brought it up to date.
_RETRY_S = 2.0

Batch = Callable[[], list[StoredReport]]
"""Reads up to `MAX_REQUEST_REPORTS` reports. It blocks, and raises one of `UNREADABLE`."""

_logger = logging.getLogger(__name__)


class _Given(msgspec.Struct):
    """One request of a machine that was replaced."""

    reports: list[StoredReport] = []
    changes: TheirChanges | None = None
    """They come last, since they may revoke the reports' tokens."""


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


def batches_of(path: Path, other_path: Path, held: Sequence[StoredReport] = ()) -> list[Batch]:
    """Return all that an archive and the end of its log may have beyond another. It blocks."""
    last: list[StoredReport] = []
    withdrawals: list[Withdrawal] = []
    for history in read_survivors([path.parent]):
        last, withdrawals = (
            _reports_in_log(history),
            read_all(history.settings, WITHDRAWAL_PREFIX, Withdrawal),
        )
    for each in last_requests_files(path.parent):
        last += read_last_requests(each).reports
    last += held

    def counting(read: Batch) -> list[StoredReport]:
        return [
            report
            for report in read()
            if not any(
                each.covers(report.token, report.array, report.received or 0.0) for each in withdrawals
            )
        ]

    step = MAX_REQUEST_REPORTS
    reads: list[Batch] = [
        *(functools.partial(stored_reports, path, ids) for ids in unshared_ids(path, other_path, step)),
        *(last[start : start + step].copy for start in range(0, len(last), step)),
    ]
    return [functools.partial(counting, read) for read in reads]


async def take_reports(service: Service, archive: Path, sent: bytes) -> bool:
    """Implement `TakeReports`."""
    with contextlib.suppress(Unavailable, Overloaded, *UNREADABLE):
        given = msgspec.json.decode(sent, type=_Given)
        if count := await give_lacking(service, given.reports, archive, is_doubtful=True):
            _logger.warning("took %d reports that only a replaced machine had", count)
        if given.changes:
            await take_changes(service, archive, given.changes)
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
    batches: list[Batch] = []
    changes: TheirChanges | None = None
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
                    if changes is None:
                        with folder.scratch_file() as copy:
                            await peers.fetch_archive(taker, copy)
                            batches = await asyncio.to_thread(batches_of, folder.archive, copy, held)
                            since_s = _restored_s(ready[taker.name].origin)
                            changes = await asyncio.to_thread(read_changes, history, copy, since_s)
                    while batches:
                        given = _Given(await asyncio.to_thread(_read_past_damage, batches[0]))
                        await peers.give_reports(taker, msgspec.json.encode(given))
                        del batches[0]
                    await peers.give_reports(taker, msgspec.json.encode(_Given(changes=changes)))
                    write_durably(done, reached)
                    _logger.warning("the site has this machine's reports")
                    return
                except (aiohttp.ClientError, *UNREADABLE) as error:
                    _logger.warning("could not yet give %s this machine's reports: %r", taker.name, error)
            await asyncio.sleep(_RETRY_S)


def _read_past_damage(batch: Batch) -> list[StoredReport]:
    """Damage in one batch must not keep the others back."""
    try:
        return batch()
    except ArchiveDamaged as error:
        _logger.error("some of this machine's reports cannot be read, so the site may lack them: %s", error)
        return []


def _is_real(history: History, site: int) -> bool:
    state = history.state
    is_own = state.cursor_base == site and not history.is_trial()
    return is_own and state.format >= _OLDEST_FORMAT and history.has_served()


def _is_owed(history: History, later: Origin) -> bool:
    return not _restored_s(later) or history.state.active_s > _restored_s(later)


def _restored_s(origin: Origin) -> float:
    """Return when a restore began this log, or 0 if a recovery did."""
    return 0.0 if origin.base > RESTORED_POSITION else origin.begun_s


def _reports_in_log(history: History) -> list[StoredReport]:
    with contextlib.closing(Archive(history.path, 0)) as archive:
        first_id, ledger = archive.state().next_report_id, ledger_after(archive, history.rest)
        rows, roster = ledger.reports.by_id(first_id, ledger.state.next_report_id), ledger.roster
    return list(as_reports(rows, roster.arrays.names, roster.kinds, roster.senders))
