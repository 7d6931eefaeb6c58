"""Compares archives that have numbered their reports differently. Every call blocks."""

import contextlib
import math
from pathlib import Path

import msgspec
import numpy as np

from soundfix.model.report import Names
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.senders import SENDER_PREFIX, WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.queries.deletion import reports_at
from soundfix.store.queries.export import StoredReport, export_reports
from soundfix.store.recovery.archive_files import read_catalogue
from soundfix.store.reports.drafts import Draft
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.segments.directory import Series
from soundfix.store.segments.files import span_of

_decode_lines = msgspec.json.Decoder(StoredReport).decode_lines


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


def stored_reports(path: Path, ids: range) -> list[StoredReport]:
    """Return an archive's reports with these ids, with none marked as withdrawn."""
    with contextlib.closing(Archive(path, 0)) as archive:
        senders = Names(["", *read_all(archive.settings(), SENDER_PREFIX, str)])
        return _decode_lines(export_reports(archive, ids, None, archive.roster().kinds, senders, ()))


def lacking_among(reports: list[StoredReport], path: Path, patience_s: float) -> list[StoredReport]:
    """Return those of these reports that an archive lacks, and would have neither deleted nor withdrawn."""
    with contextlib.closing(Archive(path, patience_s)) as other, other.snapshot():
        draft = Draft(reports, [""] * len(reports), other.roster())
        if (is_held := draft.rows["array"] < draft.num_known).any():
            is_held[is_held.copy()] = other.holds(draft.rows[is_held])
        kept_s, withdrawals = (
            other.horizon().time_s,
            read_all(other.settings(), WITHDRAWAL_PREFIX, Withdrawal),
        )
    return [
        report
        for report, held in zip(reports, is_held, strict=True)
        if not held
        and (received_s := report.received or math.inf) >= kept_s
        and not any(each.covers(report.token, report.array, received_s) for each in withdrawals)
    ]
