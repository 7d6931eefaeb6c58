"""Which cell holds each report, and the names by which other cells know it.

A report is held by its home until it is lent, and a loan is only ever returned to the home. So the home
always knows the holder, and any other cell knows only whether it holds the report itself.
This is a cache over `History`, in pages of report ids. A page stays far longer than a commit takes.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np

from soundfix.model.arrays import Table
from soundfix.site.border.notes import Name, Stamped
from soundfix.site.history import History

_PAGE_REPORTS = 1024
_IDLE_AGES = 50  # calls of `age` without use: longer than any sound waits at a border
_STAMP_SLACK_S = 1e-6  # a copy has its original's time
_ROW = np.dtype([("id", "i8"), ("array", "i4"), ("array_time_s", "f8")])


@dataclass(slots=True)
class _Page:
    stop_id: int
    """Its reports before this one have been read."""
    used_age: int
    rows: Table = field(default_factory=lambda: np.zeros(_PAGE_REPORTS, _ROW))


class Holdings:
    """One leader's view. Call `cover` before asking about ids that it has not lately heard of."""

    def __init__(self, cell: int, history: History) -> None:
        self.cell = cell
        self._history = history
        self._pages: dict[int, _Page] = {}
        self._age = 0
        self._names: dict[int, Name] = {}
        """Of the copies, which are the reports that have another home."""
        self._ids: dict[Name, int] = {}
        self._moved: dict[int, int] = {}
        self._changes: dict[int, int] = {}

    def hear(self, reports: Table) -> None:
        """Take the next reports, which saves reading them from history."""
        first_id, stop_id = int(reports["id"][0]), int(reports["id"][-1]) + 1
        for number in range(first_id // _PAGE_REPORTS, (stop_id - 1) // _PAGE_REPORTS + 1):
            page = self._page(number, first_id)
            self._add(page, reports[page.stop_id - first_id : (number + 1) * _PAGE_REPORTS - first_id])

    def cover(self, report_ids: Sequence[int]) -> None:
        """Make sure of these reports."""
        stop_id = max(report_ids, default=0) + 1
        for number in {report_id // _PAGE_REPORTS for report_id in report_ids}:
            self._page(number, stop_id)

    def home(self, report_id: int) -> int:
        name = self._names.get(report_id)
        return name[0] if name else self.cell

    def holder(self, report_id: int) -> int:
        """Return this cell if it holds the report, and otherwise the cell to ask for it."""
        holder = self._moved.get(report_id)
        return self.home(report_id) if holder is None else holder

    def copies(self, report_ids: Iterable[int]) -> list[int]:
        """Return those that have another home."""
        return list(filter(self._names.__contains__, report_ids))

    def missing(self, report_ids: Sequence[int]) -> list[int]:
        """Return those that another cell holds."""
        if self._names.keys().isdisjoint(report_ids) and self._moved.keys().isdisjoint(report_ids):
            return []
        return [report_id for report_id in report_ids if self.holder(report_id) != self.cell]

    def move(self, report_id: int, cell: int) -> None:
        """Record that a report has changed hands."""
        self._moved[report_id] = self._changes[report_id] = cell

    def take_changes(self) -> list[tuple[int, int]]:
        """Return the moves since the last call, for `Batch.holders`."""
        changes, self._changes = self._changes, {}
        return list(changes.items())

    def name(self, report_id: int) -> Name:
        return self._names.get(report_id) or (self.cell, report_id)

    def stamped(self, report_id: int) -> Stamped:
        return *self.name(report_id), float(self._row(report_id)["array_time_s"])

    def rows(self, report_ids: Iterable[int]) -> Table:
        """Return the `id`, `array` and `array_time_s` of these reports."""
        return np.array([self._row(report_id) for report_id in report_ids], _ROW)

    def known(self, names: Iterable[Name]) -> list[int]:
        """Return the ids of those that are this cell's own, or whose copies are at hand."""
        ids = (name[1] if name[0] == self.cell else self._ids.get(name) for name in names)
        return [report_id for report_id in ids if report_id is not None]

    def find(self, report: Stamped) -> int | None:
        """Return a report's id, having covered it, or None if this cell does not have it.

        A cell that was restored from an earlier copy than its neighbour's gives some ids a second time, so
        the time must agree too.
        """
        home, home_id, array_time_s = report
        for report_id in self.known([(home, home_id)]):
            if abs(self._row(report_id)["array_time_s"] - array_time_s) < _STAMP_SLACK_S:
                return report_id
        near = self._history.reports_around(array_time_s - _STAMP_SLACK_S, array_time_s + _STAMP_SLACK_S)
        ids = near["id"][(near["home"] == home + 1) & (near["home_id"] == home_id)].tolist()
        self.cover(ids)
        return ids[-1] if ids else None

    def age(self) -> None:
        """Drop the pages that have gone unused. Call it at most once a second."""
        self._age += 1
        for number, page in list(self._pages.items()):
            if self._age - page.used_age > _IDLE_AGES:
                del self._pages[number]
                span = range(number * _PAGE_REPORTS, (number + 1) * _PAGE_REPORTS)
                for report_id in self.copies(span):
                    self._ids.pop(self._names.pop(report_id), None)
                for report_id in self._moved.keys() & span:
                    del self._moved[report_id]

    def _row(self, report_id: int) -> np.void:
        row: np.void = self._page(report_id // _PAGE_REPORTS, report_id + 1).rows[report_id % _PAGE_REPORTS]
        return row

    def _page(self, number: int, stop_id: int) -> _Page:
        """Return a page, having read at least its reports before `stop_id`."""
        first_id, end_id = number * _PAGE_REPORTS, (number + 1) * _PAGE_REPORTS
        if (page := self._pages.get(number)) is None:
            page = self._pages[number] = _Page(first_id, self._age)
            self._moved.update(self._history.holders(first_id, end_id))
        if page.stop_id < min(stop_id, end_id):
            self._add(page, self._history.reports_by_id(page.stop_id, end_id))
        page.used_age = self._age
        return page

    def _add(self, page: _Page, reports: Table) -> None:
        if not len(reports):
            return
        places = reports["id"] % _PAGE_REPORTS
        for column in ("id", "array", "array_time_s"):
            page.rows[column][places] = reports[column]
        page.stop_id = int(reports["id"][-1]) + 1
        if len(copies := np.flatnonzero(reports["home"])):
            homes, home_ids = (reports["home"][copies] - 1).tolist(), reports["home_id"][copies].tolist()
            ids, names = reports["id"][copies].tolist(), list(zip(homes, home_ids, strict=True))
            self._names.update(zip(ids, names, strict=True))
            self._ids.update(zip(names, ids, strict=True))
