"""From a report's id to its row, and to the array, boot and seq by which the feed names it.

Rows have the core's local numbers for arrays. Labels have the site's, since other cores read them.
"""

from collections import deque
from itertools import accumulate, chain, repeat

import numpy as np

from soundfix.feed.history import History, Revision, arrays_listed
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief
from soundfix.model.report import REPORT, Roster
from soundfix.model.search import first_near
from soundfix.model.tables import rows_of
from soundfix.site.parts.ground import Ground

Label = tuple[str, int, int]

_KEEP_S = 30.0  # longer than any track stays open; older reports are read from history
_FIRST_ROOM, _SPARE_ROOM, _MOST_GROWTH = 1024, 1.25, 4.0
_KEPT_RECALLS = 4  # One batch has the sounds of no more steps of the backfill than this.


class Labels:
    """Holds the recent reports in a ring. A standby makes no tuples."""

    def __init__(self, roster: Roster, history: History, *, are_named: bool = True) -> None:
        self.are_named = are_named
        """Whether new lines get `reports`. The log needs only `Revision.labels`, which cost far less."""
        self.ground = Ground()
        """The core's present one."""
        self._roster = roster
        self._history = history
        self._ring = np.zeros(_FIRST_ROOM, REPORT)
        self._ids = np.zeros(2 * _FIRST_ROOM, np.int64)
        """The ring's ids twice over, so that those in use are one slice."""
        self._first = self._next = 0
        """The reports are counted as they come, and the ring has those from the first up to the next."""
        self._marks: deque[tuple[float, int]] = deque()
        self._recalled = deque[tuple[Table, Ints]](maxlen=_KEPT_RECALLS)
        self._expected: dict[int, tuple[list[int], Ints, int]] = {}
        """By the `id` of a list of report ids: that list, some arrays, and where its own end among those."""

    def extend(self, reports: Table) -> None:
        """Take the next reports, whose ids rise."""
        if (size := self._next + len(reports) - self._first) > len(self._ring):
            kept = rows_of(self._ring, np.arange(self._first, self._next) % len(self._ring))
            # Fresh memory is dear to touch, so it goes at once to about what the present pace will need.
            span_s = float(reports[-1]["received_s"] - (kept if len(kept) else reports)[0]["received_s"])
            size = round(size * _SPARE_ROOM * min(max(_KEEP_S / max(span_s, 1.0), 1.0), _MOST_GROWTH))
            self._ring, self._next = np.zeros(size, REPORT), self._first
            self._ids = np.zeros(2 * len(self._ring), np.int64)
            self.extend(kept)
        _put(self._ring, self._ids, self._next, reports)
        self._next += len(reports)

    def trim(self, now_s: float) -> None:
        """Forget old reports. Call it about once a second."""
        self._expected.clear()
        self._marks.append((now_s, self._next))
        while self._marks[0][0] < now_s - _KEEP_S:
            self._first = self._marks.popleft()[1]

    def recall(self, reports: Table) -> None:
        """Have these older reports at hand for a while."""
        if len(reports):
            ids, rows = np.unique(reports["id"], return_index=True)
            self._recalled.appendleft((rows_of(reports, rows), ids))

    def reports(self, report_ids: list[int]) -> Table:
        """Return the `REPORT` rows of these ids, which may be in any order."""
        ids, start = np.array(report_ids, np.int64), self._first % len(self._ring)
        reports, lacking = _look_up(
            self._ring, self._ids[start : start + self._next - self._first], start, ids
        )
        for older, older_ids in self._recalled:
            if len(lacking):
                reports[lacking], still_lacking = _look_up(older, older_ids, 0, ids[lacking])
                lacking = lacking[still_lacking]
        if len(lacking):
            wanted, rows = np.unique(ids[lacking], return_inverse=True)
            reports[lacking] = rows_of(self._history.reports_with_ids(wanted), rows)
        return reports

    def expect(self, sounds: list[list[int]]) -> Table:
        """Return the rows of some sounds' reports, end to end, and keep their `local_arrays` at hand."""
        reports = self.reports(list(chain.from_iterable(sounds)))
        stops = accumulate(map(len, sounds))
        self._expected.update(zip(map(id, sounds), zip(sounds, repeat(reports["array"]), stops), strict=True))
        return reports

    def labelled(self, report_ids: list[int]) -> bytes:
        """Return the `Revision.labels` of these reports."""
        return self.numbered(self.reports(report_ids))

    def local_arrays(self, report_ids: list[int]) -> list[int]:
        """Return the local number for the array of each of these reports."""
        if known := self._expected.get(id(report_ids)):
            return known[1][known[2] - len(report_ids) : known[2]].tolist()  # type: ignore[no-any-return]
        return self.reports(report_ids)["array"].tolist()  # type: ignore[no-any-return]

    def arrays(self, report_ids: list[int]) -> Ints:
        """Return the site's number for the array of each of these reports."""
        return self.ground.in_site(self.reports(report_ids)["array"])

    def arrays_of(self, line: Revision) -> Ints:
        """Return the local numbers of a line's arrays. Its labels spare reading an old line's reports."""
        if line.labels:
            return self.ground.local(arrays_listed([line]))
        return np.asarray(self.reports(line.report_ids)["array"])

    def is_home(self, line: Revision) -> bool:
        """Return whether this part is home to the first report of a live line."""
        return bool(self.ground.owns(self.first_arrays([line]))[0])

    def first_arrays(self, lines: list[Revision]) -> Ints:
        """Return the local number for the array of each of some live lines' first reports."""
        if all(line.labels for line in lines):
            return self.ground.local(np.frombuffer(b"".join([line.labels[:8] for line in lines]), np.int64))
        return np.asarray(self.reports([line.report_ids[0] for line in lines])["array"])

    def of(self, reports: Table) -> list[Label]:
        """Return the labels of some `REPORT` rows, with their arrays' names."""
        names = map(self._roster.arrays.names.__getitem__, reports["array"].tolist())
        return list(zip(names, reports["boot"].tolist(), reports["seq"].tolist(), strict=True))

    def numbered(self, reports: Table) -> bytes:
        """Return the labels of some `REPORT` rows as `Revision.labels` has them."""
        columns = self.ground.in_site(reports["array"]), reports["boot"], reports["seq"]
        return np.array(columns, np.int64).T.tobytes()


@brief
def _put(ring: Table, ids: Ints, first: int, reports: Table) -> None:
    for row in range(len(reports)):
        place = (first + row) % len(ring)
        ring[place] = reports[row]
        ids[place] = ids[place + len(ring)] = reports[row]["id"]


@brief
def _look_up(ring: Table, held_ids: Ints, start: int, ids: Ints) -> tuple[Table, Ints]:
    """Return a row for each id, and the places of those that are not among a ring's from `start` on."""
    reports, lacking, num_lacking = np.empty(len(ids), ring.dtype), np.empty(len(ids), np.int64), 0
    # Ids come at a steady pace, so each is near where its distance from the last one found puts it.
    place, pace = len(held_ids), len(held_ids) / (held_ids[-1] - held_ids[0] + 1) if len(held_ids) else 0.0
    last_id = held_ids[-1] if len(held_ids) else 0
    for row in range(len(ids)):
        place, last_id = first_near(held_ids, ids[row], place + int(pace * (ids[row] - last_id))), ids[row]
        if place < len(held_ids) and held_ids[place] == ids[row]:
            reports[row] = ring[(start + place) % len(ring)]
        else:
            lacking[num_lacking], num_lacking = row, num_lacking + 1
    return reports, lacking[:num_lacking]
