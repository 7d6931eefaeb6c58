"""Takes the uplinks that nodes have confirmed, and that the log lacks, through a backup and its restore."""

import contextlib
import logging
import sqlite3
from collections.abc import Iterable, Mapping
from pathlib import Path

from soundfix.cluster.backup.stopped import readable_folder
from soundfix.cluster.files.carried import Carried
from soundfix.model.errors import InputError
from soundfix.store.blocks import ArchiveDamaged
from soundfix.store.senders import WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.state import Setting
from soundfix.store.uplink_file import HOLD_FILE, Uplink, UplinkFile

_DOUBTED = "restored/"
_FAULTS = (ArchiveDamaged, sqlite3.Error, OSError)

_logger = logging.getLogger(__name__)


def held_in(folders: Iterable[Path], spare: Path) -> list[Uplink]:
    """Call this before the archive is copied, since an uplink leaves its file once the log has it."""
    found: dict[Uplink, None] = {}
    for folder in folders:
        try:
            with readable_folder(folder, spare, HOLD_FILE) as readable:
                for uplink in UplinkFile(readable / HOLD_FILE).look():
                    found[uplink] = None
        except _FAULTS as error:
            # The history matters more, so the backup goes on.
            _logger.warning("the backup may lack uplinks of %s: %s", folder / HOLD_FILE, error)
    return list(found)


def hold_again(folder: Path, carried: Carried, settings: Mapping[str, Setting]) -> None:
    """Have a stopped node store a backup's uplinks once it serves. The log passes over those that it has.

    They get new receipts, past the end of a withdrawal that may have covered them in the lost history. Any
    such get a sender that no token has, and so are stored as withdrawn.
    """
    ended = [
        each
        for each in read_all(settings, WITHDRAWAL_PREFIX, Withdrawal)
        if not each.cancelled and each.until is not None and each.until >= carried.taken_s
    ]
    senders, arrays = {each.token for each in ended}, {each.array for each in ended}
    uplinks = [
        each._replace(sender=_DOUBTED + each.sender)
        if each.sender in senders or each.array in arrays
        else each
        for each in carried.uplinks
    ]
    try:
        with contextlib.closing(UplinkFile(folder / HOLD_FILE)) as file:
            _, leads_s = file.read_times(())
            file.change((), dict.fromkeys(uplinks), leads_s)
    except _FAULTS as error:
        raise InputError(f"cannot add the backup's uplinks to {folder / HOLD_FILE}: {error}") from error
