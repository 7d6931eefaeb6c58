"""Takes the uplinks that nodes have confirmed, and that the log lacks, through a backup and its restore."""

import contextlib
import logging
import sqlite3
from collections import Counter
from collections.abc import Iterable, Mapping
from pathlib import Path

from soundfix.cluster.backup.stopped import History, readable_folder
from soundfix.cluster.files.carried import Carried
from soundfix.formats.frames import decode_frame
from soundfix.model.errors import InputError
from soundfix.store.blocks import ArchiveDamaged
from soundfix.store.lacking import stored_reports
from soundfix.store.senders import HELD_PREFIX, WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.state import Setting
from soundfix.store.uplink_file import HOLD_FILE, Uplink, UplinkFile

_DOUBTED = "restored/"
_SOUGHT_REPORTS = 250_000  # Held uplinks are among the first that a log takes once it can.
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


def hold_again(
    folder: Path, carried: Carried, settings: Mapping[str, Setting], source: History, survivors: list[History]
) -> Counter[str]:
    """Have a stopped node store a backup's uplinks once it serves. The log passes over those that it has.

    They get new receipts, past the end of a withdrawal that may have covered them in the lost history. Unless
    a survivor shows that none did, they get a sender that no token has, and so are stored as withdrawn.
    Return how many those are, by the token that their withdrawal will name.
    """
    made = [each for each in read_all(settings, WITHDRAWAL_PREFIX, Withdrawal) if not each.cancelled]
    ended = [each for each in made if each.until is not None and each.until >= carried.taken_s]
    doubted = _named_by(ended, carried.uplinks)
    for survivor in survivors:
        if doubted and survivor.covers(source):
            with contextlib.suppress(InputError, *_FAULTS):
                doubted -= _never_withdrawn(doubted, ended, source, survivor)
    # One that began later and has no end covers the new receipts, although it may not have covered the old.
    doubted |= _named_by(
        [each for each in made if each.until is None and each.since > carried.taken_s], carried.uplinks
    )
    uplinks = [
        each._replace(sender=_DOUBTED + each.sender) if each in doubted else each for each in carried.uplinks
    ]
    try:
        with contextlib.closing(UplinkFile(folder / HOLD_FILE)) as file:
            _, leads_s = file.read_times(())
            file.change((), dict.fromkeys(uplinks), leads_s)
    except _FAULTS as error:
        raise InputError(f"cannot add the backup's uplinks to {folder / HOLD_FILE}: {error}") from error
    return Counter(HELD_PREFIX + _DOUBTED + each.sender for each in doubted)


def _named_by(withdrawals: list[Withdrawal], uplinks: list[Uplink]) -> set[Uplink]:
    senders, arrays = {each.token for each in withdrawals}, {each.array for each in withdrawals}
    return {each for each in uplinks if each.sender in senders or each.array in arrays}


def _never_withdrawn(
    uplinks: set[Uplink], withdrawals: list[Withdrawal], source: History, survivor: History
) -> set[Uplink]:
    """Return those whose reports the log took after the backup, at moments that no withdrawal covers."""
    first_id = source.state.next_report_id
    ids = range(first_id, min(first_id + _SOUGHT_REPORTS, survivor.state.next_report_id))
    standing = {
        (report.token, report.array, report.boot, report.seq, report.time)
        for report in stored_reports(survivor.path, ids)
        if not any(each.covers(report.token, report.array, report.received or 0.0) for each in withdrawals)
    }
    return {
        each
        for each in uplinks
        if all(
            (each.sender, each.array, report.boot, report.seq, report.time) in standing
            for report in decode_frame(each.array, each.frame)
        )
    }
