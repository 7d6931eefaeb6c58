"""Stored reports as the JSON Lines that they came in, which a replay takes."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.kinds import HEARTBEAT
from soundfix.model.report import Names, Report
from soundfix.site.feed.withdrawals import Withdrawn, is_lost, is_reserve, is_withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.reports.first_receipts import FirstReceipts

# Measurements are stored to 16 bits, which is a little under five digits.
_DIGITS = 4
_NONE_GIVEN = FirstReceipts({})
_encode_lines = msgspec.json.Encoder().encode_lines


class StoredReport(Report, frozen=True, omit_defaults=True, kw_only=True, gc=False):
    """A report, with what the service knows of it."""

    token: str | None = None
    """The id of the token that brought it, or `mqtt/NAME`."""
    also: list[str] = msgspec.field(default_factory=list)
    """The others that brought the same."""
    withdrawn: bool = False
    first_received: float | None = None
    """If a replaced history gave it back: when that received it. Withdrawals go by this time."""


def export_reports(
    archive: Archive,
    ids: range,
    arrays: Ints | None,
    kinds: Names,
    senders: Names,
    withdrawals: Sequence[Withdrawn],
    receipts: FirstReceipts = _NONE_GIVEN,
) -> bytes:
    """Return the reports with these ids, of some arrays or all. A reserve is among them only if it counts."""
    first_id, stop_id = ids.start, ids.stop
    rows = (
        archive.reports_by_id(first_id, stop_id)
        if arrays is None
        else archive.reports_of(arrays, first_id, stop_id)
    )
    rows = rows.compress(~(is_lost(rows) | is_reserve(rows) & is_withdrawn(rows, withdrawals)))
    also = defaultdict(list)
    for owner in np.unique(rows["sender"][~is_reserve(rows)]).tolist():
        for copies in archive.copies(owner, first_id, stop_id):
            for report_id, sender in copies[~copies["differs"]][["id", "sender"]].tolist():
                also[report_id].append(senders.names[sender])
    return _encode_lines(as_reports(rows, archive.array_names(), kinds, senders, withdrawals, also, receipts))


def as_reports(
    rows: Table,
    names: Sequence[str],
    kinds: Names,
    senders: Names,
    withdrawals: Sequence[Withdrawn] = (),
    also: Mapping[int, list[str]] = {},
    receipts: FirstReceipts = _NONE_GIVEN,
    *,
    is_rounded: bool = True,
) -> Iterator[StoredReport]:
    """Return `REPORT` rows with names in place of their numbers. `also` is by id."""
    columns = [rows[name].tolist() for name in ("array", "kind", "boot", "seq", "array_time_s", "received_s")]
    doa = rows["doa"].astype(np.float64)
    columns.append((doa.round(_DIGITS) if is_rounded else doa).tolist())
    for name in ("reliability", "level_db", "temperature_c", "duration_s"):
        values = _rounded(rows[name]) if is_rounded else rows[name]
        columns.append([None if math.isnan(value) else value for value in values.tolist()])
    columns.append([senders.names[sender] or None for sender in np.abs(rows["sender"]).tolist()])
    columns.append(is_withdrawn(rows, withdrawals).tolist())
    columns.append([also.get(report_id, []) for report_id in rows["id"].tolist()])
    columns.append([age_s or None for age_s in rows["age_s"].tolist()])
    columns.append(receipts.of(rows["id"], rows["received_s"]).tolist())
    return (
        StoredReport(
            array=names[array],
            boot=boot,
            seq=seq,
            time=time_s,
            doa=doa if reliability else None,
            reliability=None if kinds.names[kind] == HEARTBEAT else reliability,
            kind=kinds.names[kind],
            level_db=more[0],
            temperature_c=more[1],
            duration_s=more[2],
            age_s=more[6],
            received=received_s,
            token=more[3],
            withdrawn=more[4],
            also=more[5],
            first_received=more[7] if more[7] != received_s else None,
        )
        for array, kind, boot, seq, time_s, received_s, doa, reliability, *more in zip(*columns, strict=True)
    )


def _rounded(column: Table) -> Floats:
    """Return the values to _DIGITS significant digits."""
    values = column.astype(np.float64)
    scale = 10.0 ** (_DIGITS - 1 - np.floor(np.log10(np.where(np.abs(values) > 0, np.abs(values), 1.0))))
    return np.asarray(np.round(values * scale) / scale)
