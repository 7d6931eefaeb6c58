"""Writes the feed's lines: cursors, event ids, revision numbers, epochs and the `delayed` mark.

They go into the view's draft, numbered as if no other part wrote meanwhile. The ledger may renumber them.
Which event a line is for is the arbiter's business.
"""

import math
from collections.abc import Iterable, Set
from itertools import islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import force_setattr, replace

from soundfix.feed.history import Head, Revision, Transactions
from soundfix.feed.packed.layout import ANY_ARRAY
from soundfix.locate.proposal import SORT_NAMES, Proposal
from soundfix.model.calibration import Calibration
from soundfix.model.ids import make_id
from soundfix.model.location import Ellipse, Location, MayBe, RegionReason, RegionState
from soundfix.model.report import Roster
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.outages import USUAL_DOUBT_S, Outages
from soundfix.site.dating.time_bounds import Bounds, Dated, Onsets
from soundfix.site.epochs.epoch import Epoch, geolocate
from soundfix.site.feed.doubts import Doubts, Later
from soundfix.site.feed.earshot import is_widened, rests_on_doubted_map, usable, widened_to_earshot
from soundfix.site.feed.kinds import with_site_kind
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
        self.transactor = Transactor(published)
        self.epoch = head.epoch
        self.now_s = head.published_s
        self.degraded: Set[str] = frozenset()
        """The names of the degraded regions."""
        self._reasons: dict[str, str | None] = {}
        self.lost_sounds = LostSounds()
        self.repeats = Repeats(published, labels)
        self.doubts = Doubts(published, labels)
        self.outages = Outages(Epoch(0, Calibration()), [])
        self._wide: dict[int, tuple[Revision, Onsets]] = {}
        self._undated: list[tuple[Proposal, Revision, Epoch]] = []
        """The newest lines, which lack their bounds on time. Those are quicker to find for many lines at
        once, and the arbiter does not need them."""

    @property
    def wide(self) -> dict[int, tuple[Revision, Onsets]]:
        """Oldest first and by first report: lines whose bounds on time may be narrowed, if they stand."""
        self._date()
        return self._wide

    def finish(self) -> tuple[list[Revision], Transactions]:
        """Complete the lines that have not been sent, and return them as a batch has them."""
        self._date()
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
        cursor = self._next_cursor()
        old = previous.location if previous else None
        proposal = with_site_kind(proposal, old, solved, self.labels)
        event = old.event if old else make_id("e", cursor)
        frame, region = solved.region_frames[proposal.region], solved.region_names[proposal.region]
        kind, time_s, fix = self._kinds[proposal.kind], round(proposal.time_s, 4), usable(proposal.fix)
        if is_absurd := proposal.fix and not fix:
            if previous and previous.report_ids == proposal.report_ids:
                return previous.location
            proposal = replace(proposal, fix=None)
        x_m = y_m = z_m = lat = lon = ellipse = box_m = box = None
        delayed = True
        if fix is None:
            box_m, box = region_boxes(solved).get(proposal.region, (None, None))
        else:
            # Rounding to a whole number is five times as quick as to decimals, and never gives -0.0.
            x_m, y_m, z_m = round(fix.x_m * 100) / 100, round(fix.y_m * 100) / 100, round(fix.z_m * 100) / 100
            lat, lon, north_deg = geolocate(frame, fix.x_m, fix.y_m)
            ellipse = Ellipse.from_covariance(*fix.covariance_m2, north_deg)
            if old and old.status == "located":
                late = old.delayed or self._proves_late(old, time_s)
            else:
                late = self.outages.may_precede(proposal, solved, self.now_s - PROMISE_S)
            delayed = bool(late) or region in self.degraded
        ids, reason = proposal.report_ids, self._reasons.get(region)
        # Only another calibration can answer the doubts that an earlier line was widened for.
        is_wide = bool(old and is_widened(old) and old.solved_epoch == solved.number)
        if reason == RegionReason.UNLOCATED:
            is_wide |= rests_on_doubted_map(ids, previous, self.labels, self.lost_sounds.arrays)
        if ellipse and is_wide:
            ellipse = widened_to_earshot(ellipse)
        is_doubted = fix and (
            frame.ties_unchecked
            or is_wide
            or reason in _DOUBTING_REASONS
            or (frame.is_surveyed and solved.doubts_ties(self.labels.local_arrays(ids)))
        )
        location = Location(
            event=event,
            revision=self._next_revision(old),
            epoch=self.epoch,
            solved_epoch=solved.number if fix else None,
            status="located" if fix else "delayed",
            delayed=delayed,
            kind=kind,
            incident=old.incident if old and not fix else None,
            sort=SORT_NAMES[proposal.sort],
            time=time_s,
            published=self.now_s,
            frame=frame.name,
            region=region,
            x=x_m,
            y=y_m,
            z=z_m,
            z_unsure=(fix is not None and frame.z_unsure) or None,
            unconfirmed=True if is_doubted else None,
            lat=lat,
            lon=lon,
            ellipse=ellipse,
            region_bbox_m=box_m,
            region_bbox=box,
            heard_by=len(proposal.report_ids),
            cursor=str(cursor),
        )
        revision = Revision(location, ids, self.labels.labelled(ids))
        if fix is not None:
            owners = self._published.owning(proposal.kin_ids) if proposal.kin_ids else []
            name = self._published.incidents.choose(location, old, [(kin.location, n) for kin, n in owners])
            force_setattr(location, "incident", name or make_id("i", cursor))
        elif is_absurd and not location.incident:
            force_setattr(location, "incident", make_id("i", cursor))
        force_setattr(location, "may_be", self.doubts.of_located(proposal, revision, old, solved))
        if fix and location.sort is None and self.repeats.may_repeat(revision, old, frame.by_receipts):
            force_setattr(location, "may_repeat", True)
        if self._undated and solved is not self._undated[0][2]:
            self._date()
        self._published.record(revision)
        self._undated.append((proposal, revision, solved))
        return location

    def narrow(self, standing: Revision, onsets: Onsets, bounds: Bounds) -> None:
        """Publish one of the `wide` lines again, with other bounds on its time."""
        revision = self._amend(standing, time_earliest=bounds.earliest_s, time_latest=bounds.latest_s)
        if _is_wide(revision.location, bounds):
            self._note_wide(revision, onsets)

    def widen(self, standing: Revision) -> None:
        """Publish a located line again, as known only to be within earshot of its position."""
        if (ellipse := standing.location.ellipse) and not is_widened(standing.location):
            self._date()
            self._amend(standing, ellipse=widened_to_earshot(ellipse), unconfirmed=True)

    def write_unlocated(self, sound: Unlocated, previous: Revision | None, incident: str | None) -> None:
        """Publish a `delayed` line that belongs to no frame. With no `incident`, it begins one."""
        self._date()
        cursor = self._next_cursor()
        old, time_s = previous.location if previous else None, round(sound.time_s, 4)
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
        self._date()
        self._amend(
            Revision(standing.location, kept_ids, self.labels.labelled(kept_ids)), heard_by=len(kept_ids)
        )

    def doubt(self, later: Later, epoch: Epoch) -> None:
        """Publish some lines again, with a doubt that has only since arisen."""
        self._date()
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
            self._date()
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
        return revision

    def _next_cursor(self) -> int:
        return self._published.cursor + len(self._published.draft) + 1

    def _next_revision(self, old: Location | None) -> int:
        if old is None:
            return 1
        from_before_restore = int(old.cursor) <= self._head.floor_cursor
        return max(old.revision, self._head.revision_floor if from_before_restore else 0) + 1

    def _date(self) -> None:
        """Complete the undated lines. That is done in place, since `Published` has them already."""
        if not (undated := self._undated):
            return
        self._undated, sounds = [], [(proposal, line.location.ellipse) for proposal, line, _ in undated]
        reports = self.labels.reports([each for proposal, _ in sounds for each in proposal.report_ids])
        dated = Dated(sounds, reports, undated[0][2], self._spans)
        for row, ((_, line, _), bounds) in enumerate(zip(undated, dated.bounds, strict=True)):
            force_setattr(line.location, "time_earliest", bounds.earliest_s)
            force_setattr(line.location, "time_latest", bounds.latest_s)
            force_setattr(line.location, "steady_link_assumed", bounds.assumes_steady_link or None)
            confidence, source_db = dated.plausibilities[row]
            if may_be := line.location.may_be:
                confidence = min(confidence, MOST_CONFIDENCE.get(may_be, 1.0))
            force_setattr(line.location, "confidence", confidence)
            force_setattr(line.location, "source_db", source_db)
            if _is_wide(line.location, bounds):
                self._note_wide(line, dated.onsets(row))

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
        self._wide.pop(revision.report_ids[0], None)
        self._wide[revision.report_ids[0]] = revision, onsets
        if len(self._wide) > _MOST_WIDE:
            del self._wide[next(iter(self._wide))]


def _is_wide(line: Location, bounds: Bounds) -> bool:
    return bounds.is_open and bounds.latest_s - bounds.earliest_s > _WIDE_S and line.status == "located"
