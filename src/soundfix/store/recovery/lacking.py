"""Compares archives that have numbered their reports differently. Every call blocks."""

import bisect
import contextlib
import dataclasses
import logging
import math
import zlib
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from soundfix.model.arrays import Table
from soundfix.model.report import REPORT, Names, Roster
from soundfix.site.feed.withdrawals import is_lost
from soundfix.site.storage.repeats import IDENTITY
from soundfix.store.archive.reader import Archive, copies_key
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.senders import SENDER_PREFIX
from soundfix.store.queries.deletion import reports_at
from soundfix.store.queries.export import StoredReport, as_reports, export_reports
from soundfix.store.recovery.archive_files import read_catalogue
from soundfix.store.reports.drafts import Draft
from soundfix.store.reports.first_receipts import FirstReceipts
from soundfix.store.schema.blocks import ArchiveDamaged, OldBlockDamaged, join
from soundfix.store.schema.copies import COPY
from soundfix.store.segments.directory import Series
from soundfix.store.segments.files import folder_of, names_in, span_of
from soundfix.store.segments.reports import CHUNK_REPORTS

_decode_lines = msgspec.json.Decoder(StoredReport).decode_lines
_logger = logging.getLogger(__name__)


def is_at_odds_with_feed(archive: Archive) -> bool:
    """Return whether the last lines give ids to other reports than this archive does.

    They were then written on the other side of a split, which release 0.6.0 had only under retention.
    """
    if not (kept_id := archive.horizon().report_id):
        return False
    with contextlib.suppress(ArchiveDamaged):
        lines = archive.lines_before((state := archive.state()).cursor + 1)
        cited = {
            (report_id, *label)
            for ids, labels in zip(lines.report_id_lists(), lines.labels(), strict=True)
            for report_id, label in zip(
                ids, np.frombuffer(labels, np.int64).reshape(-1, 3).tolist(), strict=False
            )
            if report_id >= kept_id
        }
        rows = reports_at(archive, sorted({each[0] for each in cited if each[0] < state.next_report_id}))
        return not cited.issubset(rows[["id", "array", "boot", "seq"]].tolist())
    return False


def unshared_ids(path: Path, other_path: Path, step: int) -> list[range]:
    """Return an archive's ids of reports, so many at a time, but for the segments that the other has too."""
    with contextlib.closing(Archive(path)) as archive:
        next_id, stop_id = archive.horizon().report_id, archive.state().next_report_id
    names = read_catalogue(path).keys() & read_catalogue(other_path).keys()
    shared = sorted((first, stop) for series, first, stop in map(span_of, names) if series is Series.REPORTS)
    found = []
    for first, stop in [*shared, (stop_id, stop_id)]:
        found += [range(start, min(start + step, first)) for start in range(next_id, first, step)]
        next_id = stop
    return found


def ids_copied_since(path: Path, other_path: Path, step: int) -> list[range]:
    """Return the ids that `unshared_ids` leaves out, where this archive may know of further senders.

    A copy can come long after its report's segment was sealed. A node that is no replica may lack that
    segment, and the replicas then give those copies.
    """
    own, other = (_copies_digests(each) for each in (path, other_path))
    chunks = sorted({key % copies_key(1, 0) for key, digest in own.items() if other.get(key) != digest})
    names = read_catalogue(path).keys() & read_catalogue(other_path).keys() & names_in(folder_of(path))
    found = []
    for first, stop in sorted(span[1:] for span in map(span_of, names) if span[0] is Series.REPORTS):
        low, high = (
            bisect.bisect_left(chunks, at / CHUNK_REPORTS) for at in (first + 1 - CHUNK_REPORTS, stop)
        )
        for start in (chunk * CHUNK_REPORTS for chunk in chunks[low:high]):
            ids = range(max(start, first), min(start + CHUNK_REPORTS, stop))
            found += [ids[at : at + step] for at in range(0, len(ids), step)]
    return found


def _copies_digests(path: Path) -> dict[int, int]:
    with contextlib.closing(Archive(path, 0)) as archive:
        blocks = archive.scan("SELECT key, block FROM copies") if archive.has("copies") else ()
        return {key: zlib.crc32(block) for key, block in blocks}


def stored_reports(path: Path, ids: range) -> list[StoredReport]:
    """Return an archive's reports with these ids, with none marked as withdrawn."""
    with contextlib.closing(Archive(path, 0)) as archive:
        senders = _senders_in(archive)
        return _decode_lines(export_reports(archive, ids, None, archive.roster().kinds, senders, ()))


def stored_deliveries(path: Path, ids: range) -> list[StoredReport]:
    """Return an archive's reports with these ids, once for each sender that brought them."""
    with contextlib.closing(Archive(path, 0)) as archive:
        rows, settings = archive.reports_by_id(ids.start, ids.stop), archive.settings()
        roster = dataclasses.replace(archive.roster(), senders=_senders_in(archive))
        copies = _exact_copies(archive, rows)
    return _deliveries(
        rows, rows[rows["id"].searchsorted(copies["id"])], copies, roster, FirstReceipts(settings)
    )


def deliveries_since(archive: Archive, ledger: Ledger, first_id: int) -> list[StoredReport]:
    """Return the same of a ledger's reports from an id on, and of its copies since `take_changes`."""
    rows = ledger.reports.by_id(first_id, ledger.state.next_report_id)
    copies = join(ledger.take_changes().copies, COPY)
    copies = copies.compress(~copies["differs"] & (copies["id"] >= archive.horizon().report_id))
    ids, stored_id = np.unique(copies["id"]), archive.state().next_report_id
    known = ledger.reports.by_id(stored_id, ledger.state.next_report_id)
    try:
        known = join([reports_at(archive, ids[ids < stored_id].tolist()), known], REPORT)
    except OldBlockDamaged as error:  # That must not cost the reports themselves.
        _logger.warning("cannot tell which stored reports further tokens have brought: %s", error)
        copies = copies.compress(copies["id"] >= stored_id)
    originals = known[known["id"].searchsorted(copies["id"])]
    return _deliveries(rows, originals, copies, ledger.roster, ledger.applier.receipts)


def lacking_among(deliveries: list[StoredReport], path: Path, patience_s: float) -> list[StoredReport]:
    """Return those that an archive lacks from that very sender, and that it would not have deleted."""
    with contextlib.closing(Archive(path, patience_s)) as other, other.snapshot():
        draft = Draft(deliveries, [""] * len(deliveries), other.roster())
        known = draft.rows[draft.rows["array"] < draft.num_known]
        stored = other.repeated_by(known) if len(known) else known
        copies = _exact_copies(other, stored)
        names, kept_s = _senders_in(other).names, other.horizon().time_s
    identities = dict(zip(stored["id"].tolist(), stored[IDENTITY].tolist(), strict=True))
    brought = defaultdict(set)
    for report_id, sender in (*stored[["id", "sender"]].tolist(), *copies[["id", "sender"]].tolist()):
        brought[identities[report_id]].add(names[abs(sender)])

    def is_held(token: str | None, senders: set[str]) -> bool:
        """An unknown sender's report has no copies, and makes none."""
        return bool(senders) and (not token or token in senders or "" in senders)

    return [
        each
        for each, identity in zip(deliveries, draft.rows[IDENTITY].tolist(), strict=True)
        if not is_held(each.token, brought[identity])
        and (each.first_received or each.received or math.inf) >= kept_s
    ]


def _senders_in(archive: Archive) -> Names:
    return Names(["", *(msgspec.msgpack.decode(each) for each in archive.values_under(SENDER_PREFIX))])


def _exact_copies(archive: Archive, rows: Table) -> Table:
    """A copy that differs is among the reports already, as a reserve."""
    found = []
    for owner in np.unique(rows["sender"][rows["sender"] > 0]).tolist():
        ids = np.sort(rows["id"][rows["sender"] == owner])
        for run in np.split(ids, np.flatnonzero(np.diff(ids) > CHUNK_REPORTS) + 1):
            chunks = archive.copies(owner, int(run[0]), int(run[-1]) + 1)
            found += [each.compress(~each["differs"] & np.isin(each["id"], run)) for each in chunks]
    return join(found, COPY)


def _deliveries(
    rows: Table, originals: Table, copies: Table, roster: Roster, receipts: FirstReceipts
) -> list[StoredReport]:
    """Each report's deliveries are in the order in which they came, and nothing of them is rounded."""
    originals["sender"] = copies["sender"]
    first_s = np.concatenate([receipts.of(rows["id"], rows["received_s"]), copies["received_s"]])
    # A copy came before the report that has its `next_id`.
    order = np.concatenate([rows["id"], copies["next_id"] - 0.5]).argsort(kind="stable")
    rows, first_s = join([rows, originals], REPORT)[order], first_s[order]
    rows, first_s = rows[~is_lost(rows)], first_s[~is_lost(rows)]
    reports = as_reports(rows, roster.arrays.names, roster.kinds, roster.senders, is_rounded=False)
    return [replace(each, first_received=at_s) for each, at_s in zip(reports, first_s.tolist(), strict=True)]
