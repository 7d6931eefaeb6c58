"""All of a site's reports: the newest in memory, because the archive lags, and the rest from the archive."""

from abc import ABC, abstractmethod
from collections.abc import Iterator

from soundfix.model.arrays import Ints, Table
from soundfix.model.report import REPORT
from soundfix.store.archive.reader import Archive, around
from soundfix.store.mappings import Ring
from soundfix.store.reports.first_receipts import FirstReceipts
from soundfix.store.schema.blocks import join
from soundfix.store.schema.copies import COPY, merged

_LEAST_CAPACITY = 2**21  # Ten seconds of the reserve's reports. Room that is not in use takes no memory.


class AllReports(ABC):
    """Invariant: every report below `first_id` is in the archive."""

    def __init__(self, archive: Archive, first_id: int) -> None:
        self._archive = archive
        self.first_id = first_id
        self.next_id = first_id
        """One more than the newest report's id."""

    @abstractmethod
    def by_id(self, first_id: int, stop_id: int) -> Table:
        """Return the reports with first_id <= id < stop_id."""

    def around(self, since_s: float, until_s: float, arrays: Ints | None = None) -> Table:
        """Do as `Archive.reports_around`, but perhaps give the newest reports of other arrays too."""
        older = self._archive.reports_around(since_s, until_s, self.first_id, arrays)
        return join([older, around(self.by_id(self.first_id, self.next_id), since_s, until_s)], REPORT)


class RecentReports(AllReports):
    """Holds those from `first_id` on."""

    def __init__(self, archive: Archive, first_id: int) -> None:
        super().__init__(archive, first_id)
        self._ring = Ring(REPORT, _LEAST_CAPACITY)

    def add(self, rows: bytes) -> None:
        """Take the next `REPORT` rows."""
        self._make_room(count := len(rows) // REPORT.itemsize)
        self._ring.write(self.next_id, rows)
        self.next_id += count

    def forget(self, stop_id: int) -> None:
        """Drop the reports below this id, which the archive now has."""
        if (first_id := min(stop_id, self.next_id)) > self.first_id:
            self.first_id = first_id
            self._release(self._ring)

    def _release(self, ring: Ring) -> None:
        ring.release(self.next_id, self.first_id + len(ring.rows))

    def _make_room(self, count: int) -> bool:
        """See that so many more reports fit, and return whether that moved the others."""
        if (needed := self.next_id - self.first_id + count) <= len(self._ring.rows):
            return False
        rows, self._ring = (
            self._ring.read(self.first_id, self.next_id),
            Ring(REPORT, 1 << needed.bit_length()),
        )
        self._ring.write(self.first_id, rows.tobytes())
        return True

    def view(self, first_id: int, stop_id: int) -> Table:
        """Do as `by_id`, but mostly with no copy. It must not be changed, and lasts until `forget`."""
        start = first_id % len(rows := self._ring.rows)
        is_in_place = self.first_id <= first_id <= stop_id <= min(self.next_id, first_id + len(rows) - start)
        return rows[start : start + stop_id - first_id] if is_in_place else self.by_id(first_id, stop_id)

    def by_id(self, first_id: int, stop_id: int) -> Table:
        recent = self._ring.read(max(first_id, self.first_id), min(stop_id, self.next_id))
        if first_id >= self.first_id:
            return recent
        older = self._archive.reports_by_id(max(first_id, 0), min(stop_id, self.first_id))
        return join([older, recent], REPORT)


class RecentCopies:
    """All of a site's `COPY` rows, in the same way."""

    def __init__(self, archive: Archive, receipts: FirstReceipts) -> None:
        self._archive, self._receipts = archive, receipts
        self._tables: list[tuple[int, Table]] = []

    def add(self, position: int, copies: Table) -> None:
        """Take those of a record at this position of the log."""
        self._tables.append((position, copies))

    def forget(self, position: int) -> None:
        """Drop those through this position, which the archive now has."""
        self._tables = [each for each in self._tables if each[0] > position]

    def stop_after(self, owner: int, first_id: int, num_chunks: int) -> int:
        """As `Archive.copies_stop`."""
        return self._archive.copies_stop(owner, first_id, num_chunks)

    def of(self, owner: int, first_id: int, stop_id: int, until_s: float) -> Iterator[Table]:
        """Yield those of a sender's reports with first_id <= id < stop_id, received before a time.

        They come a chunk at a time, and all those of one report together.
        """

        def wanted(rows: Table) -> Table:
            return rows.compress(
                (first_id <= rows["id"]) & (rows["id"] < stop_id) & (rows["first_s"] < until_s)
            )

        recent = join([table for _, table in self._tables], COPY)
        recent = wanted(recent.compress(recent["owner"] == owner))
        for stored in self._archive.copies(owner, first_id, stop_id):
            # Receipts rise with the id only past the last report that was given back.
            if stored["first_s"][0] >= until_s and stored["id"][0] >= self._receipts.stop_id:
                break
            if (beside := recent["id"] <= stored["id"][-1]).any():
                stored, recent = merged([stored, recent[beside]]), recent[~beside]
            yield wanted(stored)
        yield merged([recent])
