"""Finds the reports that one archive has and another lacks, though their ids differ. Every call blocks."""

import contextlib
from pathlib import Path

import msgspec

from soundfix.model.report import Names
from soundfix.store.archive import Archive
from soundfix.store.archive_files import read_catalogue
from soundfix.store.export import StoredReport, export_reports
from soundfix.store.reports.drafts import Draft
from soundfix.store.segments.directory import Series
from soundfix.store.segments.files import span_of
from soundfix.store.senders import SENDER_PREFIX, WITHDRAWAL_PREFIX, Withdrawal, read_all

_decode_lines = msgspec.json.Decoder(StoredReport).decode_lines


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


def lacking_reports(path: Path, ids: range, other_path: Path, patience_s: float) -> list[StoredReport]:
    """Return those of these reports that the other lacks, and would have neither deleted nor withdrawn."""
    with contextlib.closing(Archive(path, 0)) as archive:
        senders = Names(["", *read_all(archive.settings(), SENDER_PREFIX, str)])
        reports = _decode_lines(export_reports(archive, ids, None, archive.roster().kinds, senders, ()))
    with contextlib.closing(Archive(other_path, patience_s)) as other, other.snapshot():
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
        and (received_s := report.received or 0.0) >= kept_s
        and not any(each.covers(report.token, report.array, received_s) for each in withdrawals)
    ]
