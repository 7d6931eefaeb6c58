"""A site's history held in memory, for a replay."""

import bisect
import math
from array import array
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import compress
from typing import Any

import msgspec
import numpy as np

from soundfix.feed.history import (
    LAST_CURSOR,
    SCAN_REPORTS,
    Batch,
    Following,
    Head,
    History,
    News,
    Page,
    Revision,
    Verdict,
    showing,
)
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.ids import number_of
from soundfix.model.tables import ranks

_BUCKET_S = 0.5
# A report whose own time is this near its receipt is found by its receipt. Only the others are indexed.
_NEAR_S = 8.0
_LINES_AT_ONCE = 256
# A large site's epochs take megabytes each. Past so many rows of clocks, the closest in time are let go.
_KEPT_CLOCKS = 200_000

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Revision).decode


class Shelf:
    """Keeps encoded lines, each for a ticket. Here the ticket is the line itself."""

    def put(self, line: bytes) -> Any:
        return line

    def get(self, ticket: Any) -> bytes:
        return bytes(ticket)


class MemoryHistory:
    """Implements `History` over a recording, of which only the reports received so far can be seen."""

    def __init__(self, reports: Table, shelf: Shelf | None = None) -> None:
        """`reports` are `REPORT` rows, each at the index of its id."""
        self._shelf = shelf or Shelf()
        self._reports = reports
        self._far_ids = np.zeros(0, np.int64)
        self._far_times_s = np.zeros(0)
        """The times of the far reports among the first `_num_indexed`, row for row and rising."""
        self._num_indexed = 0
        self._next_report_id = 0
        self._head = Head()
        self._buckets = defaultdict[int, "array[int]"](lambda: array("q"))
        """By bucket of time: the cursors of its lines, but for retractions."""
        self._newest: dict[int, int] = {}
        """By the number of each event that has been revised: the cursor of its newest line."""
        self._stood_until = array("q")
        """For every line: the last cursor at which it was its event's newest."""
        self._lines: list[Any] = []
        """The shelf's ticket for every line."""
        self._arrays, self._edges = array("i"), array("q", [0])
        """The arrays that each line lists or frees, end to end, and where each line's begin."""
        self._plan: tuple[int, list[int]] = 0, [0]
        self._accounted: dict[int, int] = {}
        """By part: the `plan` of its last checkpoint."""
        self._epochs: list[tuple[float, int, Calibration]] = [(-math.inf, 0, Calibration())]

    def receive_until(self, now_s: float) -> Table:
        """Return the further reports received by this time, which are then part of history."""
        first_id = self._next_report_id
        self._next_report_id = bisect.bisect_right(self._reports["received_s"], now_s, first_id)
        return self._reports[first_id : self._next_report_id]

    def store(self, epoch: int, calibration: Calibration, published_s: float) -> None:
        """Keep an epoch that comes into force at this time."""
        epochs = self._epochs
        epochs.append((published_s, epoch, calibration))
        if len(epochs) > max(_KEPT_CLOCKS // max(len(calibration.clocks), 1), 4):
            times_s = np.array([each[0] for each in epochs[1:]])
            del epochs[2 + int((times_s[2:] - times_s[:-2]).argmin())]

    def note_plan(self, number: int, parts: list[int]) -> None:
        """Say which parts there are. Others' checkpoints and regions go once these have taken over."""
        self._plan = number, parts

    def commit(self, batch: Batch) -> None:
        """Store the next batch of the feed. It is for writers that take turns, and voids nothing."""
        for cursor, revision in enumerate(batch.revisions, self._head.cursor + 1):
            at, event = (
                msgspec.structs.replace(revision.location, reports=None),
                number_of(revision.location.event),
            )
            assert at.cursor == str(cursor), "the batch does not follow the feed's end"
            self._lines.append(self._shelf.put(_encode(Revision(at, revision.report_ids))))
            self._stood_until.append(LAST_CURSOR)
            self._arrays.fromlist([*memoryview(revision.labels).cast("q")[::3], *revision.freed_arrays])
            self._edges.append(len(self._arrays))
            if event < cursor:
                self._stood_until[self._newest.get(event, event) - 1], self._newest[event] = (
                    cursor - 1,
                    cursor,
                )
            if revision.report_ids:
                self._buckets[math.floor((at.time or 0.0) / _BUCKET_S)].append(cursor)
        head, (plan, parts) = self._head, self._plan
        regions, checkpoints = head.regions, head.checkpoints
        if batch.regions is not None:
            regions = regions | {batch.part: batch.regions}
        if batch.checkpoint:
            checkpoints, self._accounted[batch.part] = (
                checkpoints | {batch.part: batch.checkpoint},
                batch.plan,
            )
            if plan and all(self._accounted.get(part) == plan for part in parts):
                regions = {part: regions[part] for part in parts if part in regions}
                checkpoints = {part: checkpoints[part] for part in parts}
        self._head = Head(
            cursor=head.cursor + len(batch.revisions),
            epoch=max(head.epoch, batch.epoch),
            published_s=batch.published_s,
            regions=regions,
            checkpoints=checkpoints,
        )

    def head(self) -> Head:
        return msgspec.structs.replace(self._head, next_report_id=self._next_report_id)

    def reports_by_id(self, first_id: int, stop_id: int) -> Table:
        return self._reports[first_id : min(stop_id, self._next_report_id)]

    def reports_with_ids(self, ids: Ints) -> Table:
        return self._reports[: self._next_report_id].take(ids)

    def first_id_since(self, received_s: float, stop_id: int) -> int:
        return bisect.bisect_left(self._reports["received_s"], received_s, 0, stop_id)

    def scan(self, first_id: int, stop_id: int) -> tuple[Table, int]:
        return self.reports_by_id(first_id, next_id := min(first_id + SCAN_REPORTS, stop_id)), next_id

    def reports_around(self, since_s: float, until_s: float) -> Table:
        self._index_far_reports()
        received_s = self._reports["received_s"][: self._next_report_id]
        first, stop = (
            bisect.bisect_left(received_s, at_s) for at_s in (since_s - _NEAR_S, until_s + _NEAR_S)
        )
        near = self._reports[first:stop]
        inside = (since_s <= near["received_s"]) & (near["received_s"] < until_s)
        inside |= (since_s <= near["array_time_s"]) & (near["array_time_s"] < until_s)
        far = np.sort(self._far_ids[slice(*self._far_times_s.searchsorted([since_s, until_s]))])
        return self._reports.take(
            np.concatenate([far[far < first], first + np.flatnonzero(inside), far[far >= stop]])
        )

    def reports_showing(self, spans_s: Floats, first_id: int, stop_id: int) -> Table:
        reports = self.reports_by_id(first_id, stop_id)
        return reports.compress(showing(reports, spans_s))

    def calibrations(self, first: int, stop: int) -> Iterator[tuple[int, Calibration]]:
        return ((number, calibration) for _, number, calibration in self._epochs if first <= number < stop)

    def calibration_at(self, time_s: float) -> Calibration:
        return self._epochs[bisect.bisect_right(self._epochs, time_s, key=lambda each: each[0]) - 1][2]

    def events_between(
        self, since_s: float, until_s: float, cursor: int = LAST_CURSOR, arrays: Mask | None = None
    ) -> list[Revision]:
        buckets = range(math.floor(since_s / _BUCKET_S), math.ceil(until_s / _BUCKET_S))
        cursors = (each for bucket in buckets for each in self._buckets.get(bucket, ()))
        revisions = self._read(
            (each for each in cursors if each <= cursor <= self._stood_until[each - 1]), arrays
        )
        return [found for found in revisions if since_s <= (found.location.time or 0.0) < until_s]

    def lasting_between(self, since_s: float, until_s: float, cursor: int, arrays: Mask) -> list[Revision]:
        return self.events_between(since_s, until_s, cursor, arrays)

    def read_back(self, since_s: float) -> bool:
        return True

    def page_before(self, cursor: int, arrays: Mask | None = None) -> Page:
        stop = min(cursor, self._head.cursor + 1)
        if not (cursors := range(max(stop - _LINES_AT_ONCE, 1), stop)):
            return Page([], 0, -math.inf)
        return Page(
            self._read(cursors, arrays), cursors[0], self._read(cursors[:1], None)[0].location.published
        )

    def news(self, after: int | None, sent: list[Batch], arrays: Mask | None = None) -> News | None:
        head, verdict = self._head, None
        after = head.cursor if after is None else after
        if count := sum(len(batch.revisions) for batch in sent):
            if head.cursor < after + count:
                return None
            verdict, after = (
                Verdict(sent[0].published_s, list(range(after + 1, after + count + 1))),
                after + count,
            )
        return News(
            head.cursor,
            head.epoch,
            head.cursor,
            self._read(range(after + 1, head.cursor + 1), arrays),
            verdict,
            [],
        )

    def of(self, arrays: Ints) -> History:
        return MemoryView(self, arrays)

    def opener(self) -> Callable[[], History]:
        return lambda: self

    def _read(self, cursors: Iterable[int], arrays: Mask | None) -> list[Revision]:
        """Return those of some lines that may concern the `arrays`, which are as in `Following`."""
        if arrays is not None and (cursors := list(cursors)):
            edges = np.frombuffer(self._edges, np.int64)
            starts, stops = edges[np.subtract(cursors, 1)], edges[cursors]
            rows = np.repeat(np.arange(len(starts)), stops - starts)
            listed = np.frombuffer(self._arrays, np.int32)[starts[rows] + ranks(rows)]
            concern = np.bincount(rows, arrays.take(listed, mode="clip"), len(starts)) + (starts == stops)
            cursors = compress(cursors, concern.tolist())
        return [_decode(self._shelf.get(self._lines[cursor - 1])) for cursor in cursors]

    def _index_far_reports(self) -> None:
        new, self._num_indexed = self._reports[self._num_indexed : self._next_report_id], self._next_report_id
        far = new.compress(np.abs(new["array_time_s"] - new["received_s"]) >= _NEAR_S)
        far = far.take(np.argsort(far["array_time_s"]))
        places = self._far_times_s.searchsorted(far["array_time_s"])
        self._far_ids = np.insert(self._far_ids, places, far["id"])
        self._far_times_s = np.insert(self._far_times_s, places, far["array_time_s"])


class MemoryView:
    """A `MemoryHistory` that gives only the lines which concern some arrays."""

    def __init__(self, history: MemoryHistory, arrays: Ints | None = None) -> None:
        self._history = history
        self._arrays: Ints | None = None
        self._mask: Mask | None = None
        self._told: Mask | None = None
        """The mask by which the last news was chosen."""
        self.follow(arrays)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._history, name)

    def follow(self, arrays: Ints | None) -> None:
        """Change the arrays. None stands for all."""
        if arrays is not self._arrays:
            self._arrays = arrays
            self._mask = None if arrays is None else np.append(np.bincount(arrays) > 0, False)

    def events_between(
        self, since_s: float, until_s: float, cursor: int = LAST_CURSOR, arrays: Mask | None = None
    ) -> list[Revision]:
        return self._history.events_between(
            since_s, until_s, cursor, self._mask if arrays is None else arrays
        )

    def page_before(self, cursor: int) -> Page:
        return self._history.page_before(cursor, self._mask)

    def news(self, after: int | None, sent: list[Batch]) -> News | None:
        news = self._history.news(after, sent, self._told)
        if news and self._told is not self._mask:
            self._told = self._mask
            news.changes.append(Following(self._mask, self._history.head().next_report_id, []))
        return news
