"""Puts right an event that rests on reports which do not count, or which were read with a wrong clock.

It is located again from what is left of its own reports. If those are too few, the free reports round it
join them, since a line often lists only the first few. If its good reports lack clocks today, the epoch
that located it is used again. Only if all that fails is it retracted. If the look round it cannot be made at
all, all the reports there are then owed one.
"""

from collections import deque
from collections.abc import Callable

from soundfix.feed.history import Revision, is_deleted
from soundfix.locate.proposal import Proposal
from soundfix.site.backfill.missing_clocks import are_unjudged, solving_epoch
from soundfix.site.backfill.second_look import look_round
from soundfix.site.backfill.windows import AFTER_S, BEFORE_S
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.arbiter import Arbiter, Refit, sort_of
from soundfix.site.feed.published import Published
from soundfix.site.feed.refit import read_reports, refit
from soundfix.site.jobs import Jobs, Steps

Found = tuple[Proposal, Epoch]

_TRIES = 3  # a job fails once if its process has died at any time since the last
_KEPT_PAUSES = 8  # Fewer corrections than this are under way at once.


class Corrections:
    """One leader's."""

    def __init__(
        self,
        published: Published,
        arbiter: Arbiter,
        refit: Refit,
        jobs: Jobs,
        owe: Callable[[list[int]], None],
    ) -> None:
        """`owe` is given the good reports of each event that is retracted."""
        self._published, self._arbiter, self._refit, self._jobs, self._owe = (
            published,
            arbiter,
            refit,
            jobs,
            owe,
        )
        self._paused = deque[Revision](maxlen=_KEPT_PAUSES)
        """The last lines whose corrections have paused to read the feed."""

    def is_newest(self, line: Revision) -> bool:
        """Return whether a line that `standing` has just given still stands."""
        return self._published.is_newest(line)

    def standing(self, line: Revision) -> Steps[Revision | None]:
        """Return a line's event as it stands, if that is live, near the line's time, and not expired.

        It waits for the verdict on any draft of it, since a caller keeps the event over several steps.
        """
        assert line.location.time is not None
        while True:
            for _ in self._published.prepare(line.location.time):
                yield True
            self._published.recall(line.location.time)
            event = self._published.events.get(line.location.event)
            if event is None or int(event.location.cursor) <= self._published.cursor:
                break
            yield True
        if not (event and event.report_ids):
            return None
        # Without its reports it could only be retracted, however right it is.
        first = self._jobs.history.reports_by_id(first_id := min(event.report_ids), first_id + 1)
        return None if is_deleted(first).any() else event

    def put_right(self, event: Revision, good_ids: list[int], found: Found | None = None) -> Steps[bool]:
        """Revise or retract a standing event, unless something else revises it meanwhile.

        Return False if it has only read the feed. That took a while, so the event must be judged afresh.
        These steps must be among those given to `Transactor.until_it_stands`.
        """
        found = found or self._refit(good_ids, sort_of(event))
        if not found and event.location.status == "located":
            for _ in range(_TRIES):
                if looked := (yield from self._jobs.run(look_round, event, good_ids, self._jobs.workers)):
                    break
            if not ((yield from self.standing(event)) and self.is_newest(event)):
                return True
            if looked and (sound := looked[0]) and self._jobs.keeps(looked[1]):
                found = sound, looked[1]
            elif not looked or looked[0]:
                good_ids = self._with_those_round(event, good_ids)
        found = found or self._refit_as_solved(event, good_ids)
        if found and (yield from self._pause_to_read(event, found[0])):
            return False
        if not self._arbiter.correct(event, found):
            self._owe(good_ids)
        yield True
        return True

    def _pause_to_read(self, event: Revision, sound: Proposal) -> Steps[bool]:
        """Read in small steps the events round a sound's new time and its receipts, if that is much to read.

        Return whether it was. A line pauses only once, so that its correction cannot be put off for ever.
        """
        times_s = [*self._arbiter.times_to_recall_s(sound), event.location.time or 0.0]
        if event in self._paused or not self._published.is_dear(*times_s):
            return False
        self._paused.append(event)
        yield from (True for _ in self._published.prepare(*times_s))
        return True

    def _refit_as_solved(self, event: Revision, good_ids: list[int]) -> Found | None:
        history, own_ids = self._jobs.history, sorted(set(good_ids).intersection(event.report_ids))
        if (
            not own_ids
            or not are_unjudged(event, read_reports(own_ids, history), history, self._jobs.epoch).any()
        ):
            return None
        then = solving_epoch(event, history)
        return (sound, then) if then and (sound := refit(own_ids, history, then, sort_of(event))) else None

    def _with_those_round(self, event: Revision, good_ids: list[int]) -> list[int]:
        time_s = event.location.time
        assert time_s is not None
        near = self._jobs.history.reports_around(time_s - BEFORE_S, time_s + BEFORE_S + AFTER_S)
        return sorted({*good_ids, *near["id"].tolist()})
