"""Takes the uplinks that nodes have confirmed, and that the log lacks, through a backup and its restore."""

import contextlib
import dataclasses
import logging
import sqlite3
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec.structs import asdict, replace

from soundfix.cluster.backup.stopped import History, readable_folder
from soundfix.cluster.files.carried import Carried
from soundfix.formats.frames import decode_frame
from soundfix.model.errors import InputError
from soundfix.model.report import Report
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.senders import HELD_PREFIX, WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.queries.export import StoredReport
from soundfix.store.recovery.lacking import stored_reports
from soundfix.store.reports.drafts import Draft
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.records import encode_entry, encode_record
from soundfix.store.schema.state import Setting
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


def held_reports(folder: Path) -> list[StoredReport]:
    """Return those of a stopped node's uplinks, each as received when it was heard, if that is known."""
    uplinks, heard_s = held_in([folder], folder.parent), dict[Uplink, float]()
    with contextlib.suppress(*_FAULTS), contextlib.closing(UplinkFile(folder / HOLD_FILE)) as file:
        heard_s = file.read_times(uplinks)[0] if uplinks else {}
    return [
        StoredReport(**asdict(replace(report, received=heard_s.get(each))), token=each.sender)
        for each in uplinks
        for report in _reports_of(each)
    ]


def find_doubted(
    carried: Carried, settings: Mapping[str, Setting], source: History, survivors: list[History]
) -> set[Uplink]:
    """Return those of a backup's uplinks that an admin has withdrawn since, or may have.

    They all came before the backup, so a withdrawal of a later time takes none, unless a survivor shows that
    its log got one that late. One whose span ended after the backup may have taken any that it names.
    """
    made = [each for each in read_all(settings, WITHDRAWAL_PREFIX, Withdrawal) if not each.cancelled]
    spanning = [each for each in made if each.until and each.since <= carried.taken_s <= each.until]
    later = [each for each in made if each.since > carried.taken_s]
    doubted, named = _named_by(spanning, carried.uplinks), _named_by(spanning + later, carried.uplinks)
    for survivor in survivors:
        if named and survivor.covers(source):
            with contextlib.suppress(InputError, *_FAULTS):
                verdicts = _were_withdrawn(named, spanning + later, source, survivor)
                doubted = {each for each in named if verdicts.get(each, each in doubted)}
    return doubted


def with_uplinks(
    source: History, carried: Carried, settings: Mapping[str, Setting], doubted: set[Uplink]
) -> History:
    """Return the history with the other uplinks' reports, as received when the backup was taken.

    Their tokens are then judged as they stood at that time. With new receipts, whatever an admin has
    withdrawn or revoked since would take them too.
    """
    received_s = max(min(carried.taken_s, time.time()), source.state.received_s)
    made = read_all(settings, WITHDRAWAL_PREFIX, Withdrawal)
    found: dict[object, tuple[Report, str]] = {}
    for uplink in carried.uplinks:
        if not (
            uplink in doubted or any(each.covers(uplink.sender, uplink.array, received_s) for each in made)
        ):
            for report in _reports_of(uplink):
                found.setdefault(_key_of(report), (report, uplink.sender))
    if source.rest or not found:
        return source
    with contextlib.closing(Archive(source.path)) as archive:
        reports, senders = zip(*found.values(), strict=True)
        draft = Draft(reports, senders, archive.roster())
        if (is_stored := draft.rows["array"] < draft.num_known).any():
            is_stored[is_stored.copy()] = archive.holds(draft.rows[is_stored])
    if is_stored.all():
        return source
    record = draft.record(draft.rows[~is_stored], received_s, source.state.next_report_id)
    return dataclasses.replace(
        source, rest=[(source.state.position + 1, encode_entry([encode_record(record)]))]
    )


def hold_again(folder: Path, carried: Carried, doubted: set[Uplink]) -> Counter[str]:
    """Have a stopped node store a backup's uplinks once it serves. The log passes over those that it has.

    The doubted get a sender that no token has, and so are stored as withdrawn. Return how many those are,
    by the token that their withdrawal will name.
    """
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


def _were_withdrawn(
    uplinks: set[Uplink], withdrawals: list[Withdrawal], source: History, survivor: History
) -> dict[Uplink, bool]:
    """Return, for those whose reports the log took after the backup, whether a withdrawal covers any."""
    first_id = source.state.next_report_id
    ids = range(first_id, min(first_id + _SOUGHT_REPORTS, survivor.state.next_report_id))
    covered = {
        (report.token, _key_of(report)): any(
            each.covers(report.token, report.array, report.received or 0.0) for each in withdrawals
        )
        for report in stored_reports(survivor.path, ids)
    }
    found = {
        each: [covered.get((each.sender, _key_of(one))) for one in _reports_of(each)] for each in uplinks
    }
    return {each: any(own) for each, own in found.items() if any(own) or (own and None not in own)}


def _key_of(report: Report) -> tuple[str, int, int, float]:
    return report.array, report.boot, report.seq, report.time


def _reports_of(uplink: Uplink) -> list[Report]:
    try:
        return decode_frame(uplink.array, uplink.frame)
    except InputError:
        return []
