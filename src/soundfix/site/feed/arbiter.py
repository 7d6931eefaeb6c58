"""Decides which event each proposal is about, and who keeps a contested report.

Proposals come from the live locator, from a former leader's or a neighbour's, and from the backfill. None
knows the feed, so the arbiter recognises an event by its reports. Proposing the same sound again is
therefore harmless, which is what makes a takeover, a restart and a backlog safe.

Invariants: a report is in at most one live event; the line that frees it comes before the line that
takes it; a line lists exactly the reports that its position was computed from.
"""

import math
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from operator import attrgetter

from soundfix.feed.history import Revision
from soundfix.locate.clutter.detectors import SAME_PULSE_S
from soundfix.locate.proposal import SORT_NAMES, Proposal, Sort
from soundfix.model.arrays import Floats
from soundfix.model.location import Ellipse, Location
from soundfix.site.bursts.search import LEAST_HEARERS
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.anchors import times_to_recall_s
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.followed import NEVER
from soundfix.site.feed.kinds import proves_shot
from soundfix.site.feed.published import Published
from soundfix.site.feed.refit import in_place_of

Refit = Callable[[list[int], Sort], tuple[Proposal, Epoch] | None]
"""Locates a sound of this sort from some of these reports and no others, if they are enough."""

# A second opinion is worth a revision when its ellipse is at most this share of the published area.
_SHARPER = 0.5
# A mended map may not have all its arrays back yet, so a fix from so many, this far off, corrects a line.
_CORRECTING_REPORTS, _CORRECTED_SEMI_MAJORS = 5, 2.0
_UNMIXED_SHARE = 0.8  # an event is of one sound if a second look keeps this share of its reports
_SPEED_MPS = 340.0
# A joint solution revises a line that it moves by this share of its semi-major, or shrinks to that.
_JOINT_MOVE, _JOINT_SHRINK = 0.3, 0.75
_MISTIMED_S = 0.5  # two fixes of one sound differ by this much only if its clocks have been corrected


class Arbiter:
    """Turns proposals into lines. Call it only from work that the `transactor` is doing."""

    def __init__(self, published: Published, feed_writer: FeedWriter, refit: Refit) -> None:
        self._published = published
        self._feed_writer = feed_writer
        self._refit = refit
        self.transactor = feed_writer.transactor
        self._track_lines: OrderedDict[int, Location] = OrderedDict()
        """A line of each track's event. It is kept for its id, which the ledger may yet change."""

    def follow(self, proposal: Proposal, solved: Epoch) -> None:
        """Publish the next step of one of the live locator's tracks. An uncontested line is only queued."""
        if not self._recall(proposal, is_live=True):
            return
        writer, own = self._feed_writer, self._event_of(proposal.track)
        if writer.may_change(proposal, own):
            writer.flush()
            own = self._event_of(proposal.track)
        owners = set(map(self._published.owners.get, proposal.report_ids))
        if owners and owners <= {None, own and own.location.event}:
            writer.queue(proposal, solved, own, self._track_lines)
            return
        writer.flush()
        own = self._event_of(proposal.track)
        if not proposal.report_ids:
            if own:
                heir = None if proposal.merged_into is None else self._event_of(proposal.merged_into)
                self._feed_writer.retract(own, heir.location.event if heir and heir is not own else None)
            return
        if own is None:
            own = self._same_sound(proposal)
            if own and set(own.report_ids).issuperset(proposal.report_ids) and not _is_news(proposal, own):
                # Another leader got as far. A track that has seen less must not take the event over.
                if own.report_ids == proposal.report_ids:
                    self._track_lines[proposal.track] = own.location
                return
        if line := self._publish(proposal, solved, own):
            self._track_lines[proposal.track] = line

    def attach(self, proposal: Proposal) -> None:
        """Let a live track go on with the event that has exactly its reports, if there is one."""
        own = self._same_sound(proposal) if self._recall(proposal) else None
        if own and own.report_ids == proposal.report_ids:
            self._track_lines[proposal.track] = own.location

    def offer(self, proposal: Proposal, solved: Epoch) -> None:
        """Publish a sound found afterwards, unless the feed already has it about as well."""
        if not self._recall(proposal):
            return
        twins = self._twins(proposal)
        if twins and proposal.sort != Sort.BANG:
            # The feed has that stretch of the run, though perhaps cut into other events.
            return
        if not twins and self._is_mixture(proposal):
            return
        if proposal.is_joint and self._would_break_up(proposal, twins):
            return
        if swapped := self._swapped(proposal, twins):
            if rest := self._refit(sorted(set(proposal.report_ids) - swapped), proposal.sort):
                self.offer(*in_place_of(proposal, rest))
            return
        if len(twins) != 1 or self._is_better(proposal, twins[0], solved):
            self._publish(proposal, solved, twins[0] if twins else None)

    def has_event(self, proposal: Proposal) -> bool:
        """Return whether the feed has an event for this live track, or for its sound."""
        self._feed_writer.flush()
        is_known = self._recall(proposal, is_live=True)
        return is_known and bool(self._event_of(proposal.track) or self._same_sound(proposal))

    def is_divided(self, proposal: Proposal) -> bool:
        """Return whether several events hold its reports."""
        return len(set(map(self._published.owners.get, proposal.report_ids)) - {None}) > 1

    def correct(self, event: Revision, found: tuple[Proposal, Epoch] | None) -> bool:
        """Replace an event's line with what was found, or else retract it. Return whether it still stands."""
        name = event.location.event
        if found and self._recall(found[0]):
            self._publish(*found, event)
        if self._published.events[name].location.cursor == event.location.cursor:
            self._feed_writer.retract(event)
        return bool(self._published.events[name].report_ids)

    def carries_on(self, proposal: Proposal, solved: Epoch) -> bool:
        """Return whether a still run's event follows one of an engine at its spot."""
        if proposal.sort != Sort.LASTING or (fix := proposal.fix) is None:
            return False
        self._published.recall(proposal.time_s)
        frame = solved.region_frames[proposal.region].name
        return self._published.incidents.awaits_engine(frame, fix.x_m, fix.y_m, proposal.time_s)

    def disown(self, proposal: Proposal) -> None:
        """Retract the event that a withdrawn track had, unless an open track has since taken it over."""
        own = self._same_sound(proposal) if self._recall(proposal) else None
        if (
            own
            and own.report_ids == proposal.report_ids
            and own.location.event not in map(attrgetter("event"), self._track_lines.values())
        ):
            self._feed_writer.retract(own)

    def prepare(self, time_s: float, received_s: Floats) -> Iterator[None]:
        """Read, in small steps, the events that may hold the reports of a sound, given their receipts."""
        return self._published.prepare(*times_to_recall_s(received_s, time_s))

    def times_to_recall_s(self, proposal: Proposal) -> list[float]:
        """Return the times round which events may hold the reports of a sound that was found afterwards."""
        received_s = self._feed_writer.labels.reports(proposal.report_ids)["received_s"]
        return times_to_recall_s(received_s, proposal.time_s)

    def release(self, proposals: Iterable[Proposal]) -> None:
        """Forget which events these tracks have, so that their withdrawal retracts nothing."""
        for proposal in proposals:
            self._track_lines.pop(proposal.track, None)

    def age(self) -> None:
        """Forget the tracks of the events that have left the cache."""
        tracks = self._track_lines
        while tracks and next(iter(tracks.values())).event not in self._published.events:
            tracks.popitem(last=False)

    def _recall(self, proposal: Proposal, *, is_live: bool = False) -> bool:
        """Make sure of the events that may hold its reports. That fails unless all arrays are followed.

        The live locator takes only prompt reports, whose receipts lead to no other time than their sound's.
        """
        published, ids, labels = self._published, proposal.report_ids, self._feed_writer.labels
        thoroughly = bool(ids) and ids[0] < published.followed.steady_from_id
        if thoroughly:
            if NEVER in (from_ids := published.followed.from_ids(labels.arrays(ids)).tolist()):
                return False
            thoroughly = any(map(int.__lt__, ids, from_ids))
        if is_live:
            published.recall(proposal.time_s, thoroughly=thoroughly)
            return True
        for time_s in self.times_to_recall_s(proposal):
            published.recall(time_s, thoroughly=thoroughly)
        return True

    def _event_of(self, track: int) -> Revision | None:
        line = self._track_lines.get(track)
        revision = self._published.events.get(line.event) if line else None
        return revision if revision and revision.report_ids else None

    def _twins(self, proposal: Proposal) -> list[Revision]:
        """Return the events that are this same sound."""
        if self._published.owners.keys().isdisjoint(proposal.report_ids):
            return []
        claims = self._published.owning(proposal.report_ids)
        return [rival for rival, shared in claims if _is_twin(proposal, rival, shared)]

    def _is_better(self, proposal: Proposal, event: Revision, solved: Epoch) -> bool:
        """Return whether a second opinion is worth a revision, for its place or for its kind."""
        if _is_news(proposal, event) or _is_sharper(proposal, event, solved):
            return True
        has_more = len(proposal.report_ids) > len(event.report_ids)
        return has_more and proves_shot(proposal, event.location, solved, self._feed_writer.labels)

    def _is_mixture(self, proposal: Proposal) -> bool:
        """Return whether stronger events hold most of its reports. The rest are then of their sounds."""
        claims = self._published.owning(proposal.report_ids)
        return 2 * sum(shared for rival, shared in claims if _outweighs(rival, proposal)) > len(
            proposal.report_ids
        )

    def _would_break_up(self, proposal: Proposal, twins: list[Revision]) -> bool:
        """Return whether revising a located line would take reports from other events.

        Those are mostly its echoes, and a refit of what is left of them would find a false place.
        """
        located = [twin for twin in twins if twin.location.status == "located"]
        return bool(located) and len(self._published.owning(proposal.report_ids)) > len(located)

    def _swapped(self, proposal: Proposal, twins: list[Revision]) -> set[int]:
        """Return its reports that are a second sound's, which rough clocks have let it take for the first's.

        An array reports a sound once. So where the first event has other reports of those same arrays, the
        second is no copy of it. But two events that each mix both sounds must be let swap.
        """
        swapped: set[int] = set()
        if len(twins) < 2:
            return swapped
        first = twins[0].report_ids
        if len(set(first).intersection(proposal.report_ids)) < _UNMIXED_SHARE * len(first):
            return swapped
        for twin in twins[1:]:
            taken = sorted(set(twin.report_ids).intersection(proposal.report_ids))
            arrays, firsts = (set(self._feed_writer.labels.arrays(ids).tolist()) for ids in (taken, first))
            if twin.location.status == "located" and arrays <= firsts:
                swapped.update(taken)
        return swapped

    def _coincides(self, proposal: Proposal, solved: Epoch, rival: Revision) -> bool:
        """Return whether two bangs would reach any array as one pulse, and no array has a report in each."""
        line, fix = rival.location, proposal.fix
        if not fix or line.x is None or line.y is None or line.sort or proposal.sort != Sort.BANG:
            return False
        apart_s = math.hypot(fix.x_m - line.x, fix.y_m - line.y) / _SPEED_MPS
        if apart_s + abs(proposal.time_s - (line.time or 0.0)) > SAME_PULSE_S:
            return False
        ids = sorted({*proposal.report_ids, *rival.report_ids})
        is_one_each = len(set(self._feed_writer.labels.arrays(ids).tolist())) == len(ids)
        return is_one_each and line.frame == solved.region_frames[proposal.region].name

    def _same_sound(self, proposal: Proposal) -> Revision | None:
        return next(iter(self._twins(proposal)), None)

    def _publish(self, proposal: Proposal, solved: Epoch, own: Revision | None) -> Location | None:
        """Settle contested reports, then write the line. The stronger event keeps them."""
        event = own.location.event if own else None
        rivals = [
            claim for claim in self._published.owning(proposal.report_ids) if claim[0].location.event != event
        ]
        stronger = [rival for rival, _ in rivals if _outweighs(rival, proposal)]
        if stronger:
            taken = {report_id for rival in stronger for report_id in rival.report_ids}
            rest = self._refit(
                [report_id for report_id in proposal.report_ids if report_id not in taken], proposal.sort
            )
            if rest is None or not self._recall(rest[0]):
                return own.location if own else None
            return self._publish(*in_place_of(proposal, rest), own)
        for rival, shared in rivals:
            if _is_twin(proposal, rival, shared) or self._coincides(proposal, solved, rival):
                self._feed_writer.retract(rival, merged_into=event)
                continue
            kept_ids = sorted(set(self._published.followed.report_ids(rival)).difference(proposal.report_ids))
            if rest := self._refit(kept_ids, sort_of(rival)):
                self._feed_writer.write(*rest, rival)
            elif rival.location.status == "delayed" and len(kept_ids) >= LEAST_HEARERS:
                # It never had a position, so it is no less real for having none now.
                self._feed_writer.free(rival, kept_ids)
            else:
                self._feed_writer.retract(rival)
        return self._feed_writer.write(proposal, solved, own)


def sort_of(event: Revision) -> Sort:
    """Return the model that an event was located with."""
    return Sort(SORT_NAMES.index(event.location.sort))


def _is_twin(proposal: Proposal, event: Revision, shared: int) -> bool:
    return 2 * shared > min(len(proposal.report_ids), len(event.report_ids))


def _outweighs(event: Revision, proposal: Proposal) -> bool:
    """A run has reports to spare, and a bang's are the surer, so between the two numbers do not count."""
    if _is_news(proposal, event):
        return False
    if (event.location.sort is None) != (proposal.sort == Sort.BANG):
        return event.location.sort is None
    return len(event.report_ids) >= len(proposal.report_ids)


def _is_news(proposal: Proposal, event: Revision) -> bool:
    """Whether this is the first position for an event that was only `delayed`."""
    return proposal.fix is not None and event.location.status != "located"


def _is_sharper(proposal: Proposal, event: Revision, solved: Epoch) -> bool:
    """Whether a new calibration corrects the time or the place, or more reports give a much better fix."""
    old, fix = event.location, proposal.fix
    if fix and old.solved_epoch != solved.number and abs(proposal.time_s - (old.time or 0.0)) > _MISTIMED_S:
        return len(proposal.report_ids) >= len(event.report_ids)
    if fix is None:
        return False
    assert old.ellipse is not None and old.x is not None and old.y is not None
    new, more = Ellipse.from_covariance(*fix.covariance_m2), len(proposal.report_ids) > len(event.report_ids)
    if (
        more
        and new.semi_major_m * new.semi_minor_m
        < _SHARPER * old.ellipse.semi_major_m * old.ellipse.semi_minor_m
    ):
        return True
    same_frame = old.frame == solved.region_frames[proposal.region].name
    moved = same_frame * math.hypot(fix.x_m - old.x, fix.y_m - old.y) / old.ellipse.semi_major_m
    if proposal.is_joint and same_frame:
        ratio = new.semi_major_m / old.ellipse.semi_major_m
        return moved > _JOINT_MOVE or not _JOINT_SHRINK < ratio < 1 / _JOINT_SHRINK**2
    if old.solved_epoch == solved.number:
        return more and moved > 1
    enough = len(proposal.report_ids) >= min(len(event.report_ids), _CORRECTING_REPORTS)
    return moved > (1 if more else _CORRECTED_SEMI_MAJORS) and enough
