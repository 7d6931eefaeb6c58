"""A record of reports, of any format, in the one form that the ledger applies.

This is the only code that knows the records of formats 1 and 2. They named everything, so each becomes a
record that was drafted on an empty roster.
"""

from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.report import REPORT, Names
from soundfix.store.reports.drafts import ORIGINAL
from soundfix.store.reports.packing import unpack_rows
from soundfix.store.schema.copies import COPY
from soundfix.store.schema.records import (
    Copy,
    GivenReports,
    GuardedReports,
    PackedReports,
    Quotas,
    Reports,
    RosterSize,
)

# A report in the earlier formats. `array` and `kind` index the record's own lists of names.
_EARLIER_ROW = np.dtype(
    [
        ("array", "<i4"),
        ("kind", "<u1"),
        ("boot", "<i8"),
        ("seq", "<i8"),
        ("array_time_s", "<f8"),
        ("doa", "<f4", 3),
        ("reliability", "<f4"),
        ("level_db", "<f4"),
        ("temperature_c", "<f4"),
        ("duration_s", "<f4"),
    ]
)


class Opened(NamedTuple):
    """A record with its tables unpacked. Their numbers for names are still the record's own."""

    record: PackedReports
    rows: Table
    """`REPORT` rows, each with its place in the record for its `id`.

    Here and in `copies`, `received_s` is the first receipt of a row that was given back, and otherwise 0.
    """
    copies: tuple[Table, Table] | None
    """The `REPORT` rows that repeat another sender's reports below `checked_id`, and a `COPY` for each."""
    is_unguarded: bool = False
    """Before tokens were judged, even the names that no row had were enrolled, and no copies were kept."""


def open_record(record: PackedReports | Reports) -> Opened:
    """Unpack a record."""
    if isinstance(record, Reports):
        return _translate(record)
    rows = unpack_rows(record.rows, record.num_rows, record.received_s)
    if isinstance(record, GivenReports):
        rows["received_s"] = np.frombuffer(record.first_s)
    if record.copies is None:
        return Opened(record, rows, None)
    copies = _widened(np.frombuffer(record.copies.originals, ORIGINAL), COPY)
    deliveries = unpack_rows(record.copies.rows, len(copies), record.received_s)
    if record.copies.first_s:
        deliveries["received_s"] = np.frombuffer(record.copies.first_s)
    return Opened(record, rows, (deliveries, copies))


def _translate(earlier: Reports) -> Opened:
    rows = _widened(np.frombuffer(earlier.rows, _EARLIER_ROW), REPORT)
    rows["id"] = np.arange(len(rows))
    senders, start = Names(), 0
    for name, count in earlier.senders:
        rows["sender"][start : (start := start + count)] = senders.add(name)
    rows["sender"][start:] = senders.add("")
    names = {"array": [*earlier.arrays], "kind": [*earlier.kinds], "sender": senders.names}
    record = PackedReports(earlier.received_s, earlier.checked_id, RosterSize(), names, len(rows), b"")
    if not isinstance(earlier, GuardedReports):
        record.quotas = Quotas(earlier.num_absent)
        return Opened(record, rows, None, is_unguarded=True)
    record.quotas = Quotas(earlier.num_absent, earlier.num_known, earlier.room, earlier.regained)
    rows["age_s"], record.hints = earlier.ages_s or 0.0, earlier.hints
    return Opened(record, rows, _translate_copies(earlier.copies, names) if earlier.copies else None)


def _translate_copies(earlier: list[Copy], names: dict[str, list[str]]) -> tuple[Table, Table]:
    packed = b"".join(each.row or bytes(_EARLIER_ROW.itemsize) for each in earlier)
    rows = _widened(np.frombuffer(packed, _EARLIER_ROW), REPORT)
    for column, listed in names.items():
        rows[column] = len(listed) + np.arange(len(rows))
        listed.extend(getattr(each, column) for each in earlier)
    originals = np.array([(each.id, each.owner, each.first_s, bool(each.row)) for each in earlier], ORIGINAL)
    rows["kind"][~originals["differs"]] = -1  # An exact copy named no kind.
    return rows, _widened(originals, COPY)


def _widened(table: Table, dtype: np.dtype[np.void]) -> Table:
    result = np.zeros(len(table), dtype)
    result[list(table.dtype.names or ())] = table
    return result
