"""Finds the events that a wrong clock made, once the clock has been corrected.

Such an event may stand at any time, so it cannot be found from its reports' true times. The feed is read
backwards instead, to the receipt of the first report in question. Each suspect keeps the cursor that its
reading has come to, so a new owner goes on from there. A sweep could meanwhile put those reports into a
second event, so it leaves them alone if their error is too large for the arbiter to see across.
"""

import math
from collections.abc import Callable, Iterator
from functools import cache, partial

import numpy as np
from cachetools import LRUCache

from soundfix.feed.history import CLOCK_SLACK_S, LAST_CURSOR, History, Revision
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex
from soundfix.model.tables import joined
from soundfix.site.backfill.copies import Copies
from soundfix.site.backfill.corrections import Corrections
from soundfix.site.backfill.missing_clocks import are_unjudged
from soundfix.site.backfill.past_calibration import postdated, reading_error_s, suited_to
from soundfix.site.backfill.ranges import (
    SUSPECT,
    as_ranges,
    finish,
    in_ranges,
    merged,
    pack_ranges,
    unfinished,
    unpack_ranges,
)
from soundfix.site.backfill.unread_reports import GROSS_S, MISREAD_S
from soundfix.site.feed.anchors import are_anchored
from soundfix.site.feed.arbiter import Refit, sort_of
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.refit import read_reports
from soundfix.site.health.regions import UNPLACED
from soundfix.site.jobs import Jobs, Opener, Steps

_IN_FLIGHT_S = 3.0  # the locators may still propose what they read by the old clocks
_RETRY_S = 30.0
_PAGES_A_JOB = 20  # That is at most about 5,000 lines that concern the suspects.
# Where an event's position does not say how long its sound took, a report is within this of its time.
_LONGEST_WAY_S = 12.0
_SPEED_MPS, _SPEED_SHARE = 340.0, 0.15
_SEMI_MAJORS = 2.0
_ALIKE_S, _CACHED_PASTS = 10.0, 8  # Lines that are so near in time are sifted with one set of past clocks.

_Clocks = tuple[Calibration, ClockIndex]


class Misreadings:
    """One leader's. Times are on the clock of `received_s`."""

    def __init__(
        self,
        history: History,
        feed_writer: FeedWriter,
        jobs: Jobs,
        corrections: Corrections,
        copies: Copies,
        refit: Refit,
    ) -> None:
        self._history, self._feed_writer, self._jobs = history, feed_writer, jobs
        self._corrections, self._copies, self._refit = corrections, copies, refit
        self._waiting = self._checking = np.zeros(0, SUSPECT)
        self._reading: Iterator[bool] | None = None
        self._now_s, self._retry_s = -math.inf, -math.inf
        self._gross: Table | None = None
        self.holds_sweeps = self._has_new_gross = False
        """All sweeps wait for the first job on new gross suspects. That is mostly all of their reading."""
        self.num_gross = 0
        """Rises whenever some of what a sweep has found so far may be grossly misdated."""
        self._last_gross = dict[int, int]()
        """By array: `num_gross` when it last rose for that array."""
        self.unlocated: list[Table] = []
        """The reports of events that were retracted as their arrays lost their places. Callers take them."""

    @property
    def progress(self) -> bytes:
        """The reports whose events have yet to be checked, as packed `SUSPECT` rows."""
        return pack_ranges(_compacted(joined(self._waiting, self._checking)))

    @property
    def gross(self) -> Table:
        """The `merged` ranges of the reports that may be in events which the arbiter would not find."""
        if self._gross is None:
            suspects = joined(self._waiting, self._checking)
            self._gross = merged(suspects.compress(suspects["is_gross"] > 0))
        return self._gross if self._now_s >= self._retry_s else self._gross[:0]

    @property
    def settled(self) -> bool:
        """Whether there is nothing to do, but to try again later what has failed."""
        return not self._reading and not (len(self._waiting) and self._now_s >= self._retry_s)

    def have_turned_gross(self, arrays: Ints, num_gross: int) -> bool:
        """Return whether any of some arrays has been grossly suspected since that count."""
        return any(self._last_gross.get(array, 0) > num_gross for array in arrays.tolist())

    def inherit(self, progress: bytes) -> None:
        """Go on from a former owner's."""
        self._add(unpack_ranges(progress, SUSPECT))

    def release(self, arrays: Ints) -> None:
        """Forget these arrays' suspects, which are another part's now. The reading goes on without them."""
        for suspects in (self._waiting, self._checking):
            finish(suspects, np.isin(suspects["array"], arrays))
        self._waiting, self._gross = unfinished(self._waiting), None

    def suspect(
        self, arrays: Ints, first_ids: Ints | int, last_ids: Ints | int, error_s: Floats | float
    ) -> None:
        """Say that these reports of some arrays were read with clocks that were this far out."""
        if len(arrays) and np.any(error_s > GROSS_S):
            self.holds_sweeps = self._has_new_gross = True
        self._add(
            as_ranges(SUSPECT, arrays, first_ids, last_ids, cursor=LAST_CURSOR, is_gross=error_s > GROSS_S)
        )

    def work(self, now_s: float) -> bool:
        """Take one small step. Return whether there is more to do at once."""
        self._now_s = now_s
        if not self._reading and not self.settled:
            self._reading = self._read_back()
        if (busy := next(self._reading, None) if self._reading else None) is None:
            self._reading = None
            self.holds_sweeps = self._has_new_gross and not self.settled
        return bool(busy)

    def _add(self, suspects: Table) -> None:
        self._waiting, self._gross = _compacted(joined(self._waiting, suspects)), None
        if arrays := suspects["array"][suspects["is_gross"] > 0].tolist():
            self.num_gross += 1
            self._last_gross |= dict.fromkeys(arrays, self.num_gross)

    def _read_back(self) -> Steps[None]:
        begun_s = self._now_s
        while self._now_s < begun_s + _IN_FLIGHT_S:
            yield False
        self._has_new_gross = False
        if not len(self._waiting):
            return  # They have become another part's meanwhile.
        self._checking, self._waiting = self._waiting, self._waiting[:0]
        checking, transactor = self._checking, self._feed_writer.transactor
        cursor = yield from transactor.bookmark().until_in(self._history)
        checking["cursor"] = checking["cursor"].clip(max=cursor)
        while len(suspects := unfinished(checking)):
            if not (done := (yield from self._jobs.run(find_misread, suspects))):
                self._waiting = _compacted(joined(self._waiting, checking))
                self._retry_s = self._now_s + _RETRY_S
                break
            (lines, cursor, checked_id), _ = done
            yield from transactor.until_it_stands(self._put_right, lines)
            yield from self._copies.merge(waiting=True)
            finish(checking, checking["first_id"] >= checked_id)
            self.holds_sweeps = self._has_new_gross and not len(unfinished(checking))
            checking["cursor"], self._gross = checking["cursor"].clip(max=cursor), None
        self._checking, self._gross = checking[:0], None

    def _put_right(self, line: Revision) -> Steps[None]:
        if not (event := (yield from self._corrections.standing(line))):
            return
        reports, epoch = read_reports(event.report_ids, self._history), self._jobs.epoch
        is_prompt = abs(reports["received_s"][0] - (event.location.time or 0.0)) < _LONGEST_WAY_S
        are_prompt = are_anchored(reports["received_s"], event.location.time or 0.0)
        if event.location.region == UNPLACED and are_prompt.all():
            # Its time and its area rest on no clock, and the arbiter finds it by its receipts.
            return
        today = epoch.calibration, epoch.clock_index
        misfits = partial(_misfits, event, reports, self._history, today, _past_clocks)
        # The suspects are those of this moment, since a released array has no clock here.
        if not (wrong := in_ranges(reports, merged(self._checking)) & misfits()).any():
            return
        # Reports that agreed while misread, and agree again, show that the others share their old error.
        wrong_ids, sort = reports["id"][wrong].tolist(), sort_of(event)
        found = self._refit(event.report_ids, sort)
        if not found or set(found[0].report_ids).isdisjoint(wrong_ids):
            found = self._refit(wrong_ids, sort) or found
        # Clocks that are missing, or too vague to locate it or to refute it, are no reason to retract it.
        unjudged = partial(are_unjudged, event, reports, self._history, epoch)
        if found or (wrong & misfits(most_error_s=math.inf) & ~unjudged()).any():
            good_ids = reports["id"][~wrong].tolist()
            if not (yield from self._corrections.put_right(event, good_ids, found)):
                yield from self._put_right(line)
                return
        if (now := (yield from self._corrections.standing(event))) and (time_s := now.location.time):
            # At its right time it may be a copy of an event that the other arrays made.
            self._copies.note(time_s, time_s, set(now.report_ids))
        elif is_prompt and epoch.has_set_aside(reports["array"]):
            self.unlocated.append(reports)


def find_misread(
    opener: Opener, calibration: Calibration, suspects: Table
) -> tuple[list[Revision], int, int]:
    """Read on from some `SUSPECT` rows' cursors. Return the lines that they no longer fit, newest first.

    Then the cursor to go on from, and an id from which on no report can be in the remaining lines.
    """
    history, found = opener(), list[Revision]()
    today, pasts = (calibration, ClockIndex(calibration.clocks)), LRUCache[object, _Clocks](_CACHED_PASTS)

    def past_clocks(line: Revision, reports: Table, history: History, today: _Clocks) -> _Clocks:
        if (
            key := ((line.location.time or 0.0) // _ALIKE_S, reports["received_s"][0] // _ALIKE_S)
        ) not in pasts:
            pasts[key] = _past_clocks(line, reports, history, today)
        return pasts[key]

    first_id, cursor = int(suspects["first_id"].min()), int(suspects["cursor"].max())
    since_s = history.reports_by_id(first_id, first_id + 1)["received_s"].min(initial=np.inf) - CLOCK_SLACK_S
    near, ranges = (
        history.of(np.unique(suspects["array"])),
        cache(lambda unread: merged(suspects.compress(suspects["cursor"] >= unread))),
    )
    cursors = np.unique(suspects["cursor"])
    for _ in range(_PAGES_A_JOB):
        page = near.page_before(cursor + 1)
        if ids := page.report_ids(first_id):
            reports = read_reports(ids, near)
            # A suspect joins the reading at its own cursor.
            is_suspect = in_ranges(reports, ranges(int(cursors[cursors.searchsorted(page.cursor)])))
            suspect_ids = set(reports["id"][is_suspect].tolist())
            for line in reversed(page.lines):
                if own_ids := sorted(suspect_ids.intersection(line.report_ids)):
                    own = reports.take(reports["id"].searchsorted(own_ids))
                    found += [line] * bool(_misfits(line, own, history, today, past_clocks).any())
        if page.published_s < since_s or (cursor := page.cursor - 1) <= 0:
            return found, 0, 0
    stop_id = int(suspects["last_id"].max()) + 1
    return found, cursor, history.first_id_since(page.published_s + CLOCK_SLACK_S, stop_id)


def _past_clocks(_: Revision, reports: Table, history: History, today: _Clocks) -> _Clocks:
    calibration = suited_to(reports, history, *today)
    return today if calibration is today[0] else (calibration, ClockIndex(calibration.clocks))


def _misfits(
    event: Revision,
    reports: Table,
    history: History,
    today: _Clocks,
    past_clocks: Callable[[Revision, Table, History, _Clocks], _Clocks],
    most_error_s: float = GROSS_S,
) -> Mask:
    """Return which of an event's reports have no clock, or cannot have been made by a sound at its time."""
    line, calibration, (rows, time_s) = event.location, today[0], today[1].read(reports)
    if not (reading_error_s(reports, calibration.clocks, rows) < GROSS_S).all():
        calibration, index = past_clocks(event, reports, history, today)
        rows, time_s = index.read(reports)
    if (rows == NO_ROW).all():
        return np.ones(len(reports), bool)
    way_s, slack_s = np.zeros(len(reports)), np.full(len(reports), _LONGEST_WAY_S)
    if line.sort is None and line.ellipse:
        placements = calibration.placements[calibration.clocks["placement"][rows]]
        frames = calibration.regions["frame"][placements["region"]].tolist()
        here = np.array([calibration.frames[frame].name == line.frame for frame in frames])
        way_s[here] = np.hypot(*(placements["position_m"][here, :2] - (line.x, line.y)).T) / _SPEED_MPS
        slack_s[here] = (
            MISREAD_S + _SPEED_SHARE * way_s[here] + _SEMI_MAJORS * line.ellipse.semi_major_m / _SPEED_MPS
        )
    # However vague its clock, a sweep would not find an event that is further from a report's reading.
    slack_s += np.minimum(reading_error_s(reports, calibration.clocks, rows), most_error_s)
    fits = np.abs(time_s - way_s - (line.time or 0.0)) <= slack_s
    return np.asarray(~(fits | postdated(reports, calibration.clocks, rows, time_s, history)))


def _compacted(suspects: Table) -> Table:
    """Return `SUSPECT` rows with those of one array, one cursor and one size of error `merged`."""
    kinds = 2 * suspects["cursor"].astype(np.uint64) + suspects["is_gross"].astype(np.uint64)
    return joined(suspects[:0], *(merged(suspects.compress(kinds == kind)) for kind in np.unique(kinds)))
