"""Finds the events that a wrong clock made, once the clock has been corrected.

Such an event may stand at any time, so it cannot be found from its reports' true times. The feed is read
backwards instead, to the receipt of the first report in question. A sweep could meanwhile put those reports
into a second event, so sweeps wait whenever the error is too large for the arbiter to see across.
"""

import math
from collections.abc import Iterator
from functools import partial

import numpy as np

from soundfix.feed.history import CLOCK_SLACK_S, History, Revision
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex
from soundfix.site.backfill.backfill_queue import BackfillQueue, as_spans, in_spans
from soundfix.site.backfill.copies import Copies
from soundfix.site.backfill.corrections import Corrections
from soundfix.site.backfill.missing_clocks import are_unjudged
from soundfix.site.backfill.past_calibration import postdated, reading_error_s, suited_to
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
        self._waiting, self._checking = BackfillQueue(), BackfillQueue()
        self._reading: Iterator[bool] | None = None
        self._now_s, self._retry_s = -math.inf, -math.inf
        self._gross_waiting = self._gross_checking = False
        self.num_gross = 0
        """Rises whenever what a sweep has found so far may be grossly misdated."""
        self.unlocated: list[Table] = []
        """The reports of events that were retracted as their arrays lost their places. Callers take them."""

    @property
    def suspects(self) -> BackfillQueue:
        """By array: the reports whose events have yet to be checked."""
        return _merged(self._waiting, self._checking)

    @property
    def holds_sweeps(self) -> bool:
        """Whether a report may be in an event that the arbiter would not find."""
        return self._gross_checking or (self._gross_waiting and self._now_s >= self._retry_s)

    @property
    def settled(self) -> bool:
        """Whether there is nothing to do, but to try again later what has failed."""
        return not self._reading and not (self._waiting and self._now_s >= self._retry_s)

    def inherit(self, suspects: BackfillQueue) -> None:
        """Take a former owner's. How far out their clocks were is not known."""
        for array, (first_id, last_id) in suspects.items():
            self.suspect(array, first_id, last_id, math.inf)

    def release(self, arrays: Ints) -> None:
        """Forget these arrays' suspects, which are another part's now."""
        if self._checking.keys() & arrays.tolist():
            # Without their clocks, the reading in hand would find all their reports misread.
            self._waiting, self._gross_waiting = self.suspects, self._gross_waiting or self._gross_checking
            self._checking, self._gross_checking, self._reading = {}, False, None
        for array in self._waiting.keys() & arrays.tolist():
            del self._waiting[array]
        self._gross_waiting &= bool(self._waiting)

    def suspect(self, array: int, first_id: int, last_id: int, error_s: float) -> None:
        """Say that these reports of an array were read with a clock that was this far out."""
        first, last = self._waiting.get(array, (first_id, last_id))
        self._waiting[array] = min(first, first_id), max(last, last_id)
        if error_s > GROSS_S:
            self._gross_waiting, self.num_gross = True, self.num_gross + 1

    def work(self, now_s: float) -> bool:
        """Take one small step. Return whether there is more to do at once."""
        self._now_s = now_s
        if not self._reading and not self.settled:
            self._reading = self._read_back()
        if (busy := next(self._reading, None) if self._reading else None) is None:
            self._reading = None
        return bool(busy)

    def _read_back(self) -> Steps[None]:
        begun_s = self._now_s
        while self._now_s < begun_s + _IN_FLIGHT_S:
            yield False
        if not self._waiting:
            return  # They have become another part's meanwhile.
        self._checking, self._gross_checking = self._waiting, self._gross_waiting
        self._waiting, self._gross_waiting = {}, False
        spans, transactor = as_spans(self._checking), self._feed_writer.transactor
        cursor = yield from transactor.bookmark().until_in(self._history)
        while cursor:
            if not (done := (yield from self._jobs.run(find_misread, spans, cursor))):
                self._waiting, self._retry_s = self.suspects, self._now_s + _RETRY_S
                self._gross_waiting |= self._gross_checking
                break
            (lines, cursor), _ = done
            yield from transactor.until_it_stands(partial(self._put_right, spans), lines)
        yield from self._copies.merge(waiting=True)
        self._checking, self._gross_checking = {}, False

    def _put_right(self, spans: Table, line: Revision) -> Steps[None]:
        if not (event := (yield from self._corrections.standing(line))):
            return
        reports, epoch = read_reports(event.report_ids, self._history), self._jobs.epoch
        is_prompt = abs(reports["received_s"][0] - (event.location.time or 0.0)) < _LONGEST_WAY_S
        are_prompt = are_anchored(reports["received_s"], event.location.time or 0.0)
        if event.location.region == UNPLACED and are_prompt.all():
            # Its time and its area rest on no clock, and the arbiter finds it by its receipts.
            return
        misfits = partial(_misfits, event, reports, self._history, epoch.calibration, epoch.clock_index)
        if not (wrong := in_spans(reports, spans) & misfits()).any():
            return
        # Reports that agreed while misread, and agree again, show that the others share their old error.
        wrong_ids, sort = reports["id"][wrong].tolist(), sort_of(event)
        found = self._refit(event.report_ids, sort)
        if not found or set(found[0].report_ids).isdisjoint(wrong_ids):
            found = self._refit(wrong_ids, sort) or found
        # Clocks that are missing, or too vague to locate it or to refute it, are no reason to retract it.
        unjudged = partial(are_unjudged, event, reports, self._history, epoch)
        if found or (wrong & misfits(most_error_s=math.inf) & ~unjudged()).any():
            yield from self._corrections.put_right(event, reports["id"][~wrong].tolist(), found)
        if (now := (yield from self._corrections.standing(event))) and (time_s := now.location.time):
            # At its right time it may be a copy of an event that the other arrays made.
            self._copies.note(time_s, time_s, set(now.report_ids))
        elif is_prompt and epoch.has_set_aside(reports["array"]):
            self.unlocated.append(reports)


def find_misread(
    opener: Opener, calibration: Calibration, spans: Table, cursor: int
) -> tuple[list[Revision], int]:
    """Read some lines back from a cursor. Return those that a suspect report no longer fits, newest first.

    Then the cursor to go on from, which is 0 at the end.
    """
    history, index, found = opener(), ClockIndex(calibration.clocks), list[Revision]()
    first_id = int(spans["first_id"].min())
    since_s = history.reports_by_id(first_id, first_id + 1)["received_s"].min(initial=np.inf) - CLOCK_SLACK_S
    suspects = history.of(np.flatnonzero(spans["last_id"] >= 0))
    for _ in range(_PAGES_A_JOB):
        page = suspects.page_before(cursor + 1)
        if ids := page.report_ids(first_id):
            reports = read_reports(ids, suspects)
            suspect_ids = set(reports["id"][in_spans(reports, spans)].tolist())
            for line in reversed(page.lines):
                if own_ids := sorted(suspect_ids.intersection(line.report_ids)):
                    own = reports.take(reports["id"].searchsorted(own_ids))
                    found += [line] * bool(_misfits(line, own, history, calibration, index).any())
        if page.published_s < since_s:
            return found, 0
        cursor = page.cursor - 1
    return found, cursor


def _misfits(
    event: Revision,
    reports: Table,
    history: History,
    calibration: Calibration,
    index: ClockIndex,
    most_error_s: float = GROSS_S,
) -> Mask:
    """Return which of an event's reports have no clock, or cannot have been made by a sound at its time."""
    line, (rows, time_s) = event.location, index.read(reports)
    if not (reading_error_s(reports, calibration.clocks, rows) < GROSS_S).all():
        calibration = suited_to(reports, history, calibration, index)
        rows, time_s = ClockIndex(calibration.clocks).read(reports)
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


def _merged(some: BackfillQueue, others: BackfillQueue) -> BackfillQueue:
    both = {
        array: (min(span[0], others[array][0]), max(span[1], others[array][1]))
        for array, span in some.items()
        if array in others
    }
    return some | others | both
