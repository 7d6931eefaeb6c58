"""Reports as a node puts them into a record: rows that have the site's numbers for the names that it knows.

A name that the roster lacks gets a number past the roster's end, and goes with the record. The ledger
gives it its real number.
"""

import math
import zlib
from collections.abc import Sequence

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.kinds import kind_of
from soundfix.model.report import Names, Report, Roster, unnumbered_rows
from soundfix.store.reports.first_receipts import GivenReport
from soundfix.store.reports.packing import pack_rows, round_measurements
from soundfix.store.schema.copies import COPY
from soundfix.store.schema.records import GivenReports, PackedCopies, PackedReports, RosterSize

NAMED_COLUMNS = ("array", "kind", "sender")
ORIGINAL = np.dtype([(name, COPY[name]) for name in ("id", "owner", "first_s", "differs")])
"""What a record says of the stored report that a copy repeats."""

# Times of receipt are kept to about a millisecond, in binary so that the bits below cost nothing.
_TICKS_PER_S = 1024
_GIVEN = -1  # In a draft, the `id` of a `GivenReport`.


def lists_of(roster: Roster) -> tuple[Names, Names, Names]:
    """Return the names behind each of the `NAMED_COLUMNS`."""
    return roster.arrays, roster.kinds, roster.senders


def size_of(roster: Roster, counts: Sequence[int]) -> RosterSize | None:
    """Return the roster's size when its lists were so long, or None if they have never been."""
    checksum = 0
    for names, count in zip(lists_of(roster), counts, strict=True):
        if count > len(names.names):
            return None
        checksum = zlib.crc32(names.names[count - 1].encode(), checksum) if count else checksum
    return RosterSize(tuple(counts), checksum)


class Draft:
    """`senders` has the name of each report's. The roster is only read.

    In place of reports it may be given `rows` that are numbered and rounded already.
    """

    def __init__(
        self, reports: Sequence[Report], senders: Sequence[str], roster: Roster, rows: Table | None = None
    ) -> None:
        self.rows = unnumbered_rows(reports) if rows is None else rows
        """`REPORT` rows, with their measurements as they will be stored."""
        size = size_of(roster, [len(names.names) for names in lists_of(roster)])
        assert size is not None
        self._size, self.num_known = size, len(roster.arrays)
        self._new_names: dict[str, list[str]] = {}
        if rows is None:
            round_measurements(self.rows)
            if GivenReport in set(map(type, reports)):
                self.rows["id"][[type(report) is GivenReport for report in reports]] = _GIVEN
            self.arrays = self._number("array", roster.arrays, [report.array for report in reports])
            """That column, as a list."""
            self._number("kind", roster.kinds, [kind_of(report.kind) for report in reports])
            self._number("sender", roster.senders, senders)

    def is_current(self, roster: Roster) -> bool:
        """Return whether the roster has gained no name since."""
        return self._size.counts == tuple(map(len, lists_of(roster)))

    def _number(self, column: str, known: Names, names: Sequence[str]) -> list[int]:
        index = known.index
        try:
            numbers = list(map(index.__getitem__, names))
        except KeyError:
            new = Names()
            numbers = [index[name] if name in index else len(index) + new.add(name) for name in names]
            self._new_names[column] = new.names
        self.rows[column] = numbers
        return numbers

    def record(self, rows: Table, received_s: float, checked_id: int) -> PackedReports:
        """Return the record of some of the rows."""
        received_s = math.floor(received_s * _TICKS_PER_S) / _TICKS_PER_S
        packed = pack_rows(rows, received_s)
        fields = received_s, checked_id, self._size, self._new_names, len(rows), packed
        first_s = _first_receipts(rows)
        return GivenReports(*fields, first_s=first_s) if first_s else PackedReports(*fields)


def _first_receipts(rows: Table) -> bytes:
    is_given = rows["id"] == _GIVEN
    return np.where(is_given, rows["received_s"], 0.0).tobytes() if np.count_nonzero(is_given) else b""


def pack_copies(deliveries: Table, copies: Table, received_s: float) -> PackedCopies:
    """Return `REPORT` rows and their `COPY` rows for the record of this time. The former are changed."""
    # Of an exact copy only the array and the sender matter, and these values take the least room.
    exact = ~copies["differs"]
    for name in ("kind", "boot", "seq", "age_s", "doa", "reliability"):
        deliveries[name][exact] = 0
    for name in ("level_db", "temperature_c", "duration_s"):
        deliveries[name][exact] = np.nan
    deliveries["array_time_s"][exact] = received_s
    originals = copies[list(ORIGINAL.names or ())].astype(ORIGINAL)
    return PackedCopies(pack_rows(deliveries, received_s), originals.tobytes(), _first_receipts(deliveries))
