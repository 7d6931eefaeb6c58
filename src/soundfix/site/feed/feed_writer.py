"""Writes the feed's lines: cursors, event ids, revision numbers, epochs and the `delayed` mark.

They go into the view's draft, numbered as if no other part wrote meanwhile. The ledger may renumber them.
Which event a line is for is the arbiter's business.
"""

import math
from collections.abc import Iterable, MutableMapping, Set
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import force_setattr, replace

from soundfix.feed.history import LABEL_BYTES, Head, Revision, Transactions
from soundfix.feed.packed.layout import ANY_ARRAY
from soundfix.locate.proposal import SORT_NAMES, Proposal
from soundfix.model.calibration import Calibration
from soundfix.model.ids import make_id
from soundfix.model.location import Ellipse, Location, MayBe, RegionReason, RegionState
from soundfix.model.report import Roster
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.outages import USUAL_DOUBT_S, Outages
from soundfix.site.dating.time_bounds import Bounds, Onsets
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.doubts import Doubts, Later
from soundfix.site.feed.drafting import TIME_DECIMALS, Drafts, Wanted
from soundfix.site.feed.earshot import is_widened, rests_on_doubted_map, usable, widened_to_earshot
from soundfix.site.feed.grouping import Beside, Kin
from soundfix.site.feed.plausibility import MOST_CONFIDENCE
from soundfix.site.feed.published import Published
from soundfix.site.feed.repeats import Repeats
from soundfix.site.feed.transactor import Transactor
from soundfix.site.health.lost_sounds import LostSounds
from soundfix.site.health.regions import UNPLACED, region_boxes
from soundfix.site.storage.labels import Labels

PROMISE_S = 2.0
"""An event first located longer than this after its sound is marked `delayed`."""
_WIDE_S = 10.0  # closer bounds on a time are not worth a revision of their own
_MOST_WIDE = 20_000  # lines that wait to be narrowed, at 3 kB each
_DOUBTING_REASONS = (RegionReason.DEAFENED, RegionReason.UNLOCATED)

Box = tuple[float, float, float, float]


class Unlocated(NamedTuple):
    """A sound that is known only from the receipt of its reports."""

    report_ids: list[int]
    kind: str
    time_s: float
    time_doubt_s: float
    area: Box | None
    """West, south, east and north in degrees."""
    earliest_s: float = math.inf
    """If it came late and no clock dates it: a time that it may have been as early as."""
    may_be: MayBe | None = None
    may_repeat: bool = False


class FeedWriter:
    """One leader's. Only work that its `transactor` is doing may write."""

    def __init__(
        self, head: Head, roster: Roster, labels: Labels, spans: LiveSpans, published: Published
    ) -> None:
        self._spans = spans
        self._head = head
        self._kinds = roster.kinds.names
        self.labels = labels
        self._published = published
        self._queued: dict[int, tuple[Wanted, MutableMapping[int, Location]]] = {}
        """By track, in order: the lines that wait for `flush`, each with where it is then to be noted."""
        self._queued_ids: set[int] = set()
        """Their reports, and those of the lines that they revise."""
        self._solved = Epoch(0, Calibration())
        """The epoch that they were all located by."""
        self.transactor = Transactor(published, self._queued, self.flush)
        self.epoch = head.epoch
        self.now_s = head.published_s
        self.degraded: Set[str] = frozenset()
        """The names of the degraded regions."""
        self._reasons: dict[str, str | None] = {}
        self.lost_sounds = LostSounds()
        self.repeats = Repeats(published, labels)
        self.doubts = Doubts(published, labels)
        self.outages = Outages(self._solved, [])
        self.wide: dict[int, tuple[Revision, Onsets]] = {}
        """Oldest first and by first report: lines whose bounds on time may be narrowed, if they stand."""

    def finish(self) -> tuple[list[Revision], Transactions]:
        """Complete the lines that have not been sent, and return them as a batch has them."""
        unsent = slice(self.transactor.num_sent, None)
        lines, transactions = self._published.draft[unsent], Transactions(self.transactor.joined, {}, [])
        for row, (line, old) in enumerate(zip(lines, self._published.replaced[unsent], strict=True)):
            if old is None:
                continue
            if old.location.status != "located":
                transactions.first_fixes.append(row)
            if old.report_ids == line.report_ids[: len(old.report_ids)]:
                continue
            if freed := set(old.report_ids).difference(line.report_ids):
                transactions.freed[row] = sorted(freed)
                force_setattr(
                    line, "freed_arrays", sorted(old.arrays - line.arrays if old.labels else [ANY_ARRAY])
                )
        return self._named(lines) if self.labels.are_named and lines else lines, transactions

    def advance(self, now_s: float) -> None:
        """Stamp further lines with this time, unless it is earlier than the last."""
        self.now_s = max(self.now_s, now_s)

    def note_regions(self, states: Iterable[RegionState]) -> None:
        """Mark further lines by these states of their regions."""
        self._reasons = {state.region: state.reason for state in states if state.state == "degraded"}
        self.degraded = self._reasons.keys()

    def write(self, proposal: Proposal, solved: Epoch, previous: Revision | None) -> Location:
        """Publish a proposal as a revision of `previous`, or as a new event. Return the line."""
        lines = dict[int, Location]()
        self.queue(proposal, solved, previous, lines)
        self.flush()
        return lines[proposal.track]

    def queue(
        self,
        proposal: Proposal,
        solved: Epoch,
        previous: Revision | None,
        lines: MutableMapping[int, Location],
    ) -> None:
        """Do as `write` at the next `flush`, which then puts the line in `lines`, under its track.

        Until then the view lacks it. So nothing else may be written, nor queued if it `may_change` that.
        """
        ids, fix, old = proposal.report_ids, usable(proposal.fix), previous.location if previous else None
        if proposal.fix and not fix and previous and previous.report_ids == ids:
            lines[proposal.track] = previous.location
            return
        if solved is not self._solved:
            self.flush()
            self._solved = solved
        # Only another calibration can answer the doubts that an earlier line was widened for.
        is_wide = bool(old and old.unconfirmed and is_widened(old) and old.solved_epoch == solved.number)
        if self._reasons.get(solved.region_names[proposal.region]) == RegionReason.UNLOCATED:
            is_wide |= rests_on_doubted_map(ids, previous, self.labels, self.lost_sounds.arrays)
        kin: Kin = ()
        if proposal.kin_ids:
            kin = [(each.location, count) for each, count in self._published.owning(proposal.kin_ids)]
        self._queued[proposal.track] = Wanted(proposal, fix, previous, is_wide, kin, self.now_s), lines
        self._queued_ids.update(ids, previous.report_ids if previous else ())

    def may_change(self, proposal: Proposal, own: Revision | None) -> bool:
        """Return whether the queued lines bear on a proposal, whose track's event the view has as `own`."""
        ids = self._queued_ids
        return proposal.track in self._queued or not (
            ids.isdisjoint(proposal.report_ids)
            and ids.isdisjoint(proposal.kin_ids)
            and not (own and own.report_ids[0] in ids)
        )

    def flush(self) -> None:
        """Add the queued lines to the draft."""
        if not self._queued:
            return
        wanted, notes = zip(*self._queued.values(), strict=True)
        self._queued.clear()
        self._queued_ids.clear()
        reports = self.labels.expect([each.proposal.report_ids for each in wanted])
        labels, start, cursor = self.labels.numbered(reports), 0, self._next_cursor()
        view = self._solved, self._kinds, self._spans, self._published.incidents
        drafts = Drafts(wanted, reports, cursor, *view)
        for row, (each, found, lines) in enumerate(zip(wanted, drafts, notes, strict=True)):
            stop = start + LABEL_BYTES * len(each.proposal.report_ids)
            revision, is_open = self._record(each, found, cursor + row, labels[start:stop])
            lines[each.proposal.track], start = revision.location, stop
            if is_open and _is_wide(revision.location):
                self._note_wide(revision, drafts.onsets(row))

    def _record(
        self, wanted: Wanted, found: tuple[Any, ...], cursor: int, labels: bytes
    ) -> tuple[Revision, bool]:
        """Add one line of some `Drafts` to the draft. Return it, and its `Bounds.is_open`."""
        (
            time_s, x_m, y_m, z_m, lat, lon, major_m, minor_m, azimuth_deg, earliest_s, latest_s, is_open,
            assumes_steady_link, confidence, source_db, incident, has_stayed, other, silence_s, span_s,
        ) = found  # fmt: skip
        proposal, fix, previous, now_s = wanted.proposal, wanted.fix, wanted.previous, wanted.now_s
        old, solved, ids = previous.location if previous else None, self._solved, proposal.report_ids
        frame, region = solved.region_frames[proposal.region], solved.region_names[proposal.region]
        event, ellipse, box_m, box = old.event if old else make_id("e", cursor), None, None, None
        name: str | None
        if fix:
            if old and old.status == "located":
                late = old.delayed or self._proves_late(old, time_s)
            else:
                late = self.outages.may_precede(proposal, solved, now_s - PROMISE_S)
            ellipse, name = Ellipse(major_m, minor_m, azimuth_deg), make_id("i", incident)
        else:
            late, name, x_m, y_m, z_m = True, old.incident if old else None, None, None, None
            box_m, box = region_boxes(solved).get(proposal.region, (None, None))
            if proposal.fix:
                proposal, name = replace(proposal, fix=None), name or make_id("i", cursor)
        is_doubted = fix and (
            frame.ties_unchecked
            or wanted.is_wide
            or self._reasons.get(region) in _DOUBTING_REASONS
            or (frame.is_surveyed and solved.doubts_ties(self.labels.local_arrays(ids)))
        )
        is_tied = fix and frame.origin_lat_lon
        location = Location(
            event=event,
            revision=self._next_revision(old),
            epoch=self.epoch,
            solved_epoch=solved.number if fix else None,
            status="located" if fix else "delayed",
            delayed=bool(late) or region in self.degraded,
            kind=self._kinds[proposal.kind],
            sort=SORT_NAMES[proposal.sort],
            incident=name,
            time=time_s,
            time_earliest=earliest_s,
            time_latest=latest_s,
            steady_link_assumed=True if assumes_steady_link else None,
            published=now_s,
            frame=frame.name,
            region=region,
            x=x_m,
            y=y_m,
            z=z_m,
            z_unsure=(fix is not None and frame.z_unsure) or None,
            unconfirmed=True if is_doubted else None,
            confidence=confidence,
            source_db=source_db or None,
            lat=lat if is_tied else None,
            lon=lon if is_tied else None,
            ellipse=ellipse,
            region_bbox_m=box_m,
            region_bbox=box,
            heard_by=len(ids),
            cursor=str(cursor),
        )
        revision = Revision(location, ids, labels)
        if may_be := self.doubts.of_located(proposal, revision, old, solved, has_stayed):
            force_setattr(location, "may_be", may_be)
            force_setattr(location, "confidence", min(confidence, MOST_CONFIDENCE.get(may_be, 1.0)))
        if fix and location.sort is None:
            beside = Beside(make_id("e", other), silence_s, span_s) if other else None
            if self.repeats.may_repeat(revision, old, beside, frame.by_receipts):
                force_setattr(location, "may_repeat", True)
        self._published.record(revision)
        return revision, is_open

    def narrow(self, standing: Revision, onsets: Onsets, bounds: Bounds) -> None:
        """Publish one of the `wide` lines again, with other bounds on its time."""
        revision = self._amend(standing, time_earliest=bounds.earliest_s, time_latest=bounds.latest_s)
        if bounds.is_open and _is_wide(revision.location):
            self._note_wide(revision, onsets)

    def widen(self, standing: Revision) -> None:
        """Publish a located line again, as known only to be within earshot of its position."""
        if (ellipse := standing.location.ellipse) and not is_widened(standing.location):
            self._amend(standing, ellipse=widened_to_earshot(ellipse), unconfirmed=True)

    def write_unlocated(self, sound: Unlocated, previous: Revision | None, incident: str | None) -> None:
        """Publish a `delayed` line that belongs to no frame. With no `incident`, it begins one."""
        cursor = self._next_cursor()
        old, time_s = previous.location if previous else None, round(sound.time_s, TIME_DECIMALS)
        reports = self.labels.reports(sound.report_ids)
        bounds = Onsets(time_s, sound.time_doubt_s, reports, np.full(len(reports), time_s)).bounds(
            self._spans
        )
        location = Location(
            event=old.event if old else make_id("e", cursor),
            revision=self._next_revision(old),
            epoch=self.epoch,
            status="delayed",
            delayed=True,
            kind=sound.kind,
            incident=incident or make_id("i", cursor),
            time=time_s,
            time_earliest=min(bounds.earliest_s, round(sound.earliest_s, 2)),
            time_latest=bounds.latest_s,
            steady_link_assumed=bounds.assumes_steady_link or None,
            published=self.now_s,
            region=UNPLACED,
            may_repeat=sound.may_repeat or None,
            region_bbox=sound.area,
            heard_by=len(sound.report_ids),
            cursor=str(cursor),
        )
        revision = Revision(location, sound.report_ids, self.labels.numbered(reports))
        force_setattr(location, "may_be", self.doubts.of_unlocated(revision, sound.may_be))
        self._published.record(revision)

    def free(self, standing: Revision, kept_ids: list[int]) -> None:
        """Publish a `delayed` line again, with only some of its reports."""
        self._amend(
            Revision(standing.location, kept_ids, self.labels.labelled(kept_ids)), heard_by=len(kept_ids)
        )

    def doubt(self, later: Later, epoch: Epoch) -> None:
        """Publish some lines again, with a doubt that has only since arisen."""
        for each in self.doubts.lines_lacking(later, epoch):
            may_repeat = each.location.may_repeat or later.may_be == MayBe.ECHO or None
            confidence = each.location.confidence and min(
                each.location.confidence, MOST_CONFIDENCE[later.may_be]
            )
            self._amend(each, may_be=later.may_be, may_repeat=may_repeat, confidence=confidence)

    def retract(self, previous: Revision, merged_into: str | None = None) -> None:
        """Withdraw an event, which frees its reports."""
        cursor = self._next_cursor()
        old = previous.location
        location = Location(
            event=old.event,
            revision=self._next_revision(old),
            epoch=self.epoch,
            status="retracted",
            kind=old.kind,
            incident=old.incident,
            time=old.time,
            published=self.now_s,
            frame=old.frame,
            region=old.region,
            merged_into=merged_into,
            cursor=str(cursor),
        )
        self._published.record(Revision(location, []))

    def merge(self, copy: Revision, kept: Revision, epoch: Epoch) -> None:
        """Retract a copy. If that was surely a sound of its own, then so is the event that is kept."""
        self.retract(copy, merged_into=kept.location.event)
        is_sure = not copy.location.may_repeat and kept.location.may_be != MayBe.ECHO
        if kept.location.may_repeat and is_sure and self.doubts.may_revise(kept, epoch):
            self._amend(kept, may_repeat=None)

    def _proves_late(self, old: Location, time_s: float) -> bool:
        """Return whether an event that seemed prompt was first located too long after this new time."""
        if old.time is None or time_s >= old.time:
            return False
        limit_s = PROMISE_S - USUAL_DOUBT_S
        latest_s = min(old.published, old.time + limit_s)
        first_s = self._published.first_published_s(old.event, thoroughly=latest_s - time_s > PROMISE_S)
        return latest_s - time_s > PROMISE_S if first_s is None else first_s - time_s > limit_s

    def _amend(self, standing: Revision, **changes: object) -> Revision:
        old, cursor = standing.location, str(self._next_cursor())
        number = self._next_revision(old)
        location = replace(
            old, revision=number, epoch=self.epoch, published=self.now_s, cursor=cursor, **changes
        )
        self._published.record(revision := Revision(location, standing.report_ids, standing.labels))
        self._published.incidents.learn(location, is_draft=True)
        return revision

    def _next_cursor(self) -> int:
        assert not self._queued, "a line was written before those that are queued"
        return self._published.cursor + len(self._published.draft) + 1

    def _next_revision(self, old: Location | None) -> int:
        if old is None:
            return 1
        from_before_restore = int(old.cursor) <= self._head.floor_cursor
        return max(old.revision, self._head.revision_floor if from_before_restore else 0) + 1

    def _named(self, lines: list[Revision]) -> list[Revision]:
        """Return copies that have `reports`. The view keeps none, since they are most of a line's memory."""
        labels = iter(
            self.labels.of(self.labels.reports([each for line in lines for each in line.report_ids]))
        )
        return [
            replace(
                line,
                location=replace(line.location, reports=list(islice(labels, len(line.report_ids))) or None),
            )
            for line in lines
        ]

    def _note_wide(self, revision: Revision, onsets: Onsets) -> None:
        self.wide.pop(revision.report_ids[0], None)
        self.wide[revision.report_ids[0]] = revision, onsets
        if len(self.wide) > _MOST_WIDE:
            del self.wide[next(iter(self.wide))]


def _is_wide(line: Location) -> bool:
    return line.status == "located" and (line.time_latest or 0.0) - (line.time_earliest or 0.0) > _WIDE_S
