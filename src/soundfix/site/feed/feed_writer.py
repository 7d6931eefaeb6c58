"""Writes the feed's lines: cursors, event ids, revision numbers, epochs and the `delayed` mark.

Invariants: cursors rise by one; `epoch` and `published` never fall; an event's revisions rise.
Which event a line is for is the arbiter's business.
"""

from collections.abc import Set
from typing import NamedTuple

import msgspec
import numpy as np

from soundfix.locate.proposal import SORT_NAMES, Proposal
from soundfix.model.calibration import Calibration
from soundfix.model.ids import make_id
from soundfix.model.location import Ellipse, Location
from soundfix.model.report import Roster
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.outages import Outages
from soundfix.site.dating.time_bounds import Bounds, Onsets
from soundfix.site.epochs.epoch import Epoch, geolocate
from soundfix.site.feed.published import Published
from soundfix.site.health.regions import UNPLACED, region_boxes
from soundfix.site.storage.history import Head, Revision
from soundfix.site.storage.labels import Labels

PROMISE_S = 2.0
"""An event first located longer than this after its sound is marked `delayed`."""
_WIDE_S = 10.0  # closer bounds on a time are not worth a revision of their own
_MOST_WIDE = 20_000  # lines that wait to be narrowed, at 3 kB each

Box = tuple[float, float, float, float]


class Unlocated(NamedTuple):
    """A sound that is known only from the receipt of its reports."""

    report_ids: list[int]
    kind: str
    time_s: float
    time_doubt_s: float
    area: Box | None
    """West, south, east and north in degrees."""


class FeedWriter:
    """Continues the feed from its head. Lines gather in `written` until they are taken."""

    def __init__(
        self, head: Head, roster: Roster, labels: Labels, spans: LiveSpans, published: Published
    ) -> None:
        self._spans = spans
        self._head = head
        self._kinds = roster.kinds.names
        self._labels = labels
        self._published = published
        self._cursor = head.cursor
        self.epoch = head.epoch
        self.now_s = head.published_s
        self.degraded: Set[str] = frozenset()
        """The names of the degraded regions."""
        self.outages = Outages(Epoch(0, Calibration()), [])
        self.written: list[Revision] = []
        self.wide: dict[str, tuple[Revision, Onsets]] = {}
        """By event, oldest first: the standing lines whose bounds on time may yet be narrowed."""

    @property
    def cursor(self) -> int:
        """That of the last line written."""
        return self._cursor

    def advance(self, now_s: float) -> None:
        """Stamp further lines with this time, unless it is earlier than the last."""
        self.now_s = max(self.now_s, now_s)

    def write(self, proposal: Proposal, solved: Epoch, previous: Revision | None) -> str:
        """Publish a proposal as a revision of `previous`, or as a new event. Return the event's id."""
        self._cursor += 1
        old = previous.location if previous else None
        event = old.event if old else make_id("e", self._cursor)
        frame, region = solved.region_frames[proposal.region], solved.region_names[proposal.region]
        kind, time_s, fix = self._kinds[proposal.kind], round(proposal.time_s, 4), proposal.fix
        x_m = y_m = z_m = lat = lon = ellipse = box_m = box = None
        delayed = True
        if fix is None:
            box_m, box = region_boxes(solved).get(proposal.region, (None, None))
        else:
            # Adding zero makes 0.0 of -0.0, which a whole number of centimetres cannot hold.
            x_m, y_m, z_m = round(fix.x_m, 2) + 0.0, round(fix.y_m, 2) + 0.0, round(fix.z_m, 2) + 0.0
            lat, lon, north_deg = geolocate(frame, fix.x_m, fix.y_m)
            ellipse = Ellipse.from_covariance(*fix.covariance_m2, north_deg)
            if old and old.status == "located":
                late = old.delayed
            else:
                late = self.outages.may_precede(proposal, solved, self.now_s - PROMISE_S)
            delayed = bool(late) or region in self.degraded
        reports = self._labels.reports(proposal.report_ids)
        onsets = Onsets.of(proposal, ellipse, reports, solved)
        bounds = onsets.bounds(self._spans)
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
            time_earliest=bounds.earliest_s,
            time_latest=bounds.latest_s,
            published=self.now_s,
            frame=frame.name,
            region=region,
            x=x_m,
            y=y_m,
            z=z_m,
            z_unsure=(fix is not None and frame.z_unsure) or None,
            unconfirmed=(fix is not None and frame.is_surveyed and solved.doubts_ties(reports["array"]))
            or None,
            lat=lat,
            lon=lon,
            ellipse=ellipse,
            region_bbox_m=box_m,
            region_bbox=box,
            heard_by=len(proposal.report_ids),
            reports=self._labels.of(reports),
            cursor=str(self._cursor),
        )
        if fix is not None:
            owners = self._published.owning(proposal.kin_ids) if proposal.kin_ids else []
            name = self._published.incidents.choose(location, old, [(kin.location, n) for kin, n in owners])
            location = msgspec.structs.replace(location, incident=name or make_id("i", self._cursor))
        self._commit_bounded(Revision(location, proposal.report_ids), onsets, bounds)
        return event

    def narrow(self, standing: Revision, onsets: Onsets, bounds: Bounds) -> None:
        """Publish one of the `wide` lines again, with other bounds on its time."""
        self._cursor += 1
        location = msgspec.structs.replace(
            standing.location,
            revision=self._next_revision(standing.location),
            epoch=self.epoch,
            time_earliest=bounds.earliest_s,
            time_latest=bounds.latest_s,
            published=self.now_s,
            cursor=str(self._cursor),
        )
        self._commit_bounded(Revision(location, standing.report_ids), onsets, bounds)

    def write_unlocated(self, sound: Unlocated, previous: Revision | None, incident: str | None) -> None:
        """Publish a `delayed` line that belongs to no frame. With no `incident`, it begins one."""
        self._cursor += 1
        old, time_s = previous.location if previous else None, round(sound.time_s, 4)
        reports = self._labels.reports(sound.report_ids)
        bounds = Onsets(time_s, sound.time_doubt_s, reports, np.full(len(reports), time_s)).bounds(
            self._spans
        )
        location = Location(
            event=old.event if old else make_id("e", self._cursor),
            revision=self._next_revision(old),
            epoch=self.epoch,
            status="delayed",
            delayed=True,
            kind=sound.kind,
            incident=incident or make_id("i", self._cursor),
            time=time_s,
            time_earliest=bounds.earliest_s,
            time_latest=bounds.latest_s,
            published=self.now_s,
            region=UNPLACED,
            region_bbox=sound.area,
            heard_by=len(sound.report_ids),
            reports=self._labels.of(reports),
            cursor=str(self._cursor),
        )
        self._commit(Revision(location, sound.report_ids))

    def arrays_of(self, report_ids: list[int]) -> set[str]:
        """Return the names of the arrays that made these reports."""
        return {array for array, _, _ in self._labels.of(self._labels.reports(report_ids))}

    def retract(self, previous: Revision, merged_into: str | None = None) -> None:
        """Withdraw an event, which frees its reports."""
        self._cursor += 1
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
            cursor=str(self._cursor),
        )
        self._commit(Revision(location, []))

    def _next_revision(self, old: Location | None) -> int:
        if old is None:
            return 1
        from_before_restore = int(old.cursor) <= self._head.floor_cursor
        return max(old.revision, self._head.revision_floor if from_before_restore else 0) + 1

    def _commit_bounded(self, revision: Revision, onsets: Onsets, bounds: Bounds) -> None:
        self._commit(revision)
        is_wide = bounds.is_open and bounds.latest_s - bounds.earliest_s > _WIDE_S
        if is_wide and revision.location.status == "located":
            self.wide[revision.location.event] = revision, onsets
            if len(self.wide) > _MOST_WIDE:
                del self.wide[next(iter(self.wide))]

    def _commit(self, revision: Revision) -> None:
        self.wide.pop(revision.location.event, None)
        self._published.record(revision.outline())
        self.written.append(revision)
