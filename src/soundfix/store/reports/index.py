"""The ledger's recent reports, with a hash table that finds one by its identity in constant time."""

import secrets

import numpy as np
from numpy.typing import NDArray

from soundfix.compiler.prefetch import fetch_at
from soundfix.model.arrays import Table
from soundfix.model.jit import brief, inlined
from soundfix.model.report import REPORT
from soundfix.site.storage.repeats import is_same_report
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.recent import RecentReports
from soundfix.store.mappings import Ring
from soundfix.store.reports.repeats import NEW, REPEAT, UNSURE

_BUCKET_BITS = 18  # At the reserve's peak a bucket then holds three reports, and the table fits the cache.
_NONE = -1
_BUCKET = np.dtype([("newest", "i8")])

IndexTables = tuple[Table, Table, Table, int]


class IndexedReports(RecentReports):
    """Each bucket of the table is a chain of ids, from its newest report back to its oldest."""

    def __init__(self, archive: Archive, first_id: int) -> None:
        super().__init__(archive, first_id)
        # No answer depends on the hash, so each process draws its own, and no sender can aim at a bucket.
        self._factor = secrets.randbits(62) | 1 << 62 | 1
        self._index_all()

    def append(self, rows: Table, verdicts: NDArray[np.uint8], checked_id: int, received_s: float) -> int:
        """Store the `REPORT` rows that are new, giving each its id and receipt, and return how many were.

        An UNSURE row is new unless it repeats a report from `checked_id` on, which must be in memory.
        Afterwards exactly the stored rows have the verdict NEW.
        """
        tables = self.tables(len(rows))
        count = append_rows(rows, verdicts, max(checked_id, self.first_id), self.next_id, received_s, *tables)
        self.next_id += count
        return count

    def tables(self, num_more: int = 0) -> IndexTables:
        """Return what `append_rows` needs to add so many rows. Its caller then moves `next_id` on."""
        if self._make_room(num_more):
            self._index_all()
        return self._ring.rows, self._earlier.rows, self._buckets, self._factor

    def repeated_by(self, rows: Table, first_id: int = 0) -> Table:
        """Return the reports in memory that these repeat, leaving out those below an id."""
        tables, found = self.tables(), np.empty(len(rows), REPORT)
        while (count := _find_all(rows, max(first_id, self.first_id), found, *tables)) > len(found):
            found = np.empty(count, REPORT)
        return found[:count]

    def recall(self, first_id: int) -> None:
        """Have in memory the reports from this id on."""
        if first_id < self.first_id:
            self._make_room(self.first_id - first_id)
            self._ring.write(first_id, self._archive.reports_by_id(first_id, self.first_id).tobytes())
            self.first_id = first_id
            self._index_all()

    def forget(self, stop_id: int) -> None:
        super().forget(stop_id)
        self._release(self._earlier)

    def _index_all(self) -> None:
        self._earlier = Ring(np.dtype(np.int64), len(self._ring.rows))
        self._buckets = np.full(1 << _BUCKET_BITS, _NONE).view(_BUCKET)
        _link_all(
            self.first_id, self.next_id, self._ring.rows, self._earlier.rows, self._buckets, self._factor
        )


@brief
def append_rows(
    rows: Table,
    verdicts: NDArray[np.uint8],
    checked_id: int,
    next_id: int,
    received_s: float,
    ring: Table,
    earlier: Table,
    buckets: Table,
    factor: int,
) -> int:
    """Do as `IndexedReports.append`."""
    count, places = 0, np.empty(len(rows), np.int64)
    for i in range(len(rows)):
        places[i] = _bucket_of(rows[i], factor)
        fetch_at(buckets[places[i]], 0)
    for i in range(len(rows)):
        row, bucket = rows[i], buckets[places[i]]
        if verdicts[i] == UNSURE:
            verdicts[i] = NEW if _find(row, bucket["newest"], checked_id, ring, earlier) == _NONE else REPEAT
        if verdicts[i] == NEW:
            row["id"], row["received_s"] = next_id + count, received_s
            slot = _slot_of(row["id"], ring)
            ring[slot], earlier[slot], bucket["newest"] = row, bucket["newest"], row["id"]
            count += 1
    return count


@brief
def _link_all(first_id: int, stop_id: int, ring: Table, earlier: Table, buckets: Table, factor: int) -> None:
    for report_id in range(first_id, stop_id):
        slot = _slot_of(report_id, ring)
        bucket = buckets[_bucket_of(ring[slot], factor)]
        earlier[slot], bucket["newest"] = bucket["newest"], report_id


@brief
def _find_all(
    rows: Table, first_id: int, stored: Table, ring: Table, earlier: Table, buckets: Table, factor: int
) -> int:
    """Return how many there are, and fill `stored` with as many as it has room for."""
    count = 0
    for row in rows:
        found = _find(row, buckets[_bucket_of(row, factor)]["newest"], first_id, ring, earlier)
        while found != _NONE:
            if count < len(stored):
                stored[count] = ring[_slot_of(found, ring)]
            count += 1
            found = _find(row, earlier[_slot_of(found, ring)], first_id, ring, earlier)
    return count


@inlined
def _find(row: np.void, report_id: int, first_id: int, ring: Table, earlier: Table) -> int:
    """Follow a chain from one id back to another, and return the first id with the row's identity."""
    while report_id >= first_id:
        if is_same_report(ring[_slot_of(report_id, ring)], row):
            return report_id
        report_id = earlier[_slot_of(report_id, ring)]
    return _NONE


@inlined
def _slot_of(report_id: int, ring: Table) -> int:
    return report_id & len(ring) - 1


@inlined
def _bucket_of(row: np.void, factor: int) -> int:
    # Adding zero makes -0.0 into 0.0, which is the same time.
    mixed = np.float64(row["array_time_s"] + 0.0).view(np.int64)
    for number in (np.int64(row["array"]), row["boot"], row["seq"]):
        mixed = (mixed ^ mixed >> 32) * factor + number
    return int((mixed ^ mixed >> 32) * factor >> 64 - _BUCKET_BITS & (1 << _BUCKET_BITS) - 1)
