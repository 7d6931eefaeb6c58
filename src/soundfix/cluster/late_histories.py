"""Gives a restored site what admins had taken away in a history that only this node knew.

A restore reads the histories of the nodes that are running when it begins. A node that comes later sets its
own aside, and once it serves, makes any revocation, limit, withdrawal or retirement that the site lacks.
It also brings the successor of an evidence key, and the records of what tools were told. A cancelled
withdrawal is only shown as a fault, since an admin of the restored site may want that withdrawal, and
repeating one that is in force leaves no trace.
"""

import asyncio
import contextlib
import functools
import logging
from pathlib import Path

import msgspec

from soundfix.cluster.backup.stopped import History, read_survivors
from soundfix.cluster.errors import RETRY_AFTER_S, Unavailable
from soundfix.cluster.files.origin import ARCHIVE_FILE, archives_set_aside, write_durably
from soundfix.cluster.giving_back import take_parcel
from soundfix.cluster.handover import Handover, precautions_of
from soundfix.cluster.service import Service
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX, Withdrawal, read_all

_DONE_FILE = "heeded"
_CANCELLED_FILE = "cancelled.json"
_MARKS_TRIALS_FORMAT = 3  # A history of an earlier format may be a trial that has no mark.

_logger = logging.getLogger(__name__)


async def merge_set_aside(node_dir: Path, service: Service) -> None:
    """Do so once for each history that the node has set aside."""
    for done in (path.with_name(_DONE_FILE) for path in archives_set_aside(node_dir)):
        if not done.exists():
            for history in await asyncio.to_thread(read_survivors, [done.parent]):
                is_real = history.state.format >= _MARKS_TRIALS_FORMAT and not history.is_trial()
                if is_real and (count := await _merge(history, service, node_dir / ARCHIVE_FILE)):
                    _logger.warning("keeping %d later settings from %s", count, history.path)
                withdrawals = read_all(history.settings, WITHDRAWAL_PREFIX, Withdrawal)
                if is_real and (cancelled := [each for each in withdrawals if each.cancelled]):
                    data = msgspec.json.encode(cancelled)
                    await asyncio.to_thread(write_durably, done.with_name(_CANCELLED_FILE), data)
            await asyncio.to_thread(write_durably, done, b"")
    noted = await asyncio.to_thread(_read_cancelled, node_dir)
    service.late_fault = lambda: _name_uncancelled(noted, service)


def _read_cancelled(node_dir: Path) -> list[tuple[Path, Withdrawal]]:
    return [
        (path, each)
        for archive in archives_set_aside(node_dir)
        if (path := archive.with_name(_CANCELLED_FILE)).exists()
        for each in msgspec.json.decode(path.read_bytes(), type=list[Withdrawal])
    ]


def _name_uncancelled(noted: list[tuple[Path, Withdrawal]], service: Service) -> str | None:
    for path, withdrawal in noted:
        if service.is_in_force(withdrawal) and path.exists():
            return (
                f"a restore brought back a withdrawal that had been cancelled, so its reports do not count: "
                f"run `soundfix withdraw --cancel {withdrawal.id}`, or remove {path} to keep it"
            )
    return None


async def _merge(history: History, service: Service, archive: Path) -> int:
    handover = Handover(precautions_of(history, archive))
    while True:
        with contextlib.suppress(Unavailable):
            if service.ready:
                await handover.finish(functools.partial(take_parcel, service, archive))
                if handover.damage:
                    raise handover.damage
                return handover.count
        await asyncio.sleep(RETRY_AFTER_S)
