"""Says what else a line `may_be` of, than one sound of its kind at its place.

To lose a shot is worse than to publish thunder, so a doubt never keeps a line back. A line has room for one
doubt, and gets the first that applies. See journal/what-else-a-line-may-be.md.
"""

from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from soundfix.feed.history import Revision
from soundfix.locate.proposal import Proposal
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import Location, MayBe
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.incidents import ALERT_KINDS, agree
from soundfix.site.feed.places import SAW, SHOT
from soundfix.site.feed.published import Published
from soundfix.site.feed.storms import RUMBLE_S, SOUNDING_S, Box, Located, Peal, Storms
from soundfix.site.storage.labels import Labels

# Four ghosts in five have no more reports than this and lower log odds, as has one real first line in sixty.
_FEW_REPORTS, _WEAK_ODDS = 4, 5.0
VAGUE_M = 500.0
"""On a quiet site, a noise's strays now and then fit a place, but seldom with a shorter semi-major."""
_FEW_VAGUE_REPORTS = 8  # So many can be the first drops of a shower, before anything else shows it.
_SAME_MOMENT_S = 0.5  # On vague clocks, the fits of a sound and of its image are within this time.
_VAGUEST_MOMENT_S, _SPEED_MPS = 1.5, 340.0
_MOST_AT_ONCE = 8  # Among more sounds than this in some seconds, two are often of one moment by chance.
_LEAST_DETOUR_M = 30.0  # A detector is still deaf for an echo that has gone less far out of its way.
_BEHIND_SHARE = 0.8  # The rest of an image's reports may be strangers.
_SAW_S, _SAW_LEAD_S = 60.0, 5.0  # A saw may be running so long after a line's time, and so long before it.
_STRAY_COSINE = 0.7  # A noisy direction is within 45° of the others from its source.


class Later(NamedTuple):
    """A doubt on the lines of a span of time that some arrays heard, or on one of its events."""

    may_be: MayBe
    since_s: float
    until_s: float
    event: str | None = None
    arrays: frozenset[int] = frozenset()
    """By the site's numbers."""


def is_weak(bang: Proposal) -> bool:
    """Return whether its reports may well have met by chance."""
    return bool(bang.fix and len(bang.report_ids) <= _FEW_REPORTS and bang.fix.log_odds < _WEAK_ODDS)


def _are_together(one: Location, other: Location) -> bool:
    """Return whether two located bangs may be of one moment. A far one's time is as vague as its range."""
    major_m = max(each.ellipse.semi_major_m for each in (one, other) if each.ellipse)
    slack_s = min(max(major_m / _SPEED_MPS, _SAME_MOMENT_S), _VAGUEST_MOMENT_S)
    return abs((one.time or 0.0) - (other.time or 0.0)) < slack_s


class Doubts:
    """One leader's. Show its `storms` every report of its own arrays."""

    def __init__(self, published: Published, labels: Labels) -> None:
        self._published, self._labels = published, labels
        self.storms = Storms()
        self.has_gap = True
        """Whether the `storms` have just gained or lost arrays, or been skipped. The leader sets it."""
        self._images: list[Location] = []
        """Lines that were published before the shots whose echoes they may be."""

    def of_located(
        self, proposal: Proposal, new: Revision, old: Location | None, solved: Epoch, has_stayed: bool
    ) -> MayBe | None:
        """Return the doubt on the line of a proposal, which revises `old` if any.

        `has_stayed` says that it is of a saw whose incident was heard at its spot long before.
        """
        line, fix = new.location, proposal.fix
        # A run of shots is a volley. A refit knows less of a run than the line that it revises.
        if line.sort and (line.kind == SHOT or (old and old.may_be == MayBe.SEVERAL)):
            return MayBe.SEVERAL
        if line.sort:
            had_stayed = old and old.sort and old.kind == SAW and not old.may_be
            is_settled = proposal.may_be == MayBe.ENGINE and (had_stayed or line.kind != SAW)
            return None if is_settled else proposal.may_be
        if (old and old.may_be == MayBe.THUNDER) or self._may_be_thunder(new):
            return MayBe.THUNDER
        if proposal.may_be:
            return proposal.may_be
        # A joint solution sharpens a place. Only further reports can answer a doubt on what made the sound.
        if (
            proposal.is_joint
            and old
            and old.may_be
            and old.ellipse
            and len(new.report_ids) <= (old.heard_by or 0)
        ):
            return MayBe(old.may_be)
        is_quiet = solved.region_frames[proposal.region].by_receipts
        is_vague = is_quiet and line.ellipse and line.ellipse.semi_major_m > VAGUE_M
        if is_weak(proposal) or (is_vague and len(new.report_ids) <= _FEW_VAGUE_REPORTS):
            return MayBe.NOISE
        if line.kind == SAW:
            # A saw that is heard rev by rev has no run, so its incident must show that it has stayed put.
            return None if has_stayed else MayBe.ENGINE
        return self._compare_shots(new, solved) if fix and is_quiet and line.kind == SHOT else None

    def of_unlocated(self, new: Revision, known: MayBe | None) -> MayBe | None:
        """Return the doubt on a line that belongs to no frame, given any that its finder has."""
        if new.location.kind == SAW:
            return MayBe.ENGINE
        if self._may_be_thunder(new):
            return MayBe.THUNDER
        return MayBe.NOISE if self._points_to_saw(new) else known

    def take_later(self, now_s: float, epoch: Epoch) -> list[Later]:
        """Return the doubts that have arisen since their lines were written. Call it about once a second."""
        if self.has_gap:
            self.storms.begin(now_s)
        images, self._images, self.has_gap = self._images, [], False
        peals = groupby(sorted(self.storms.advance(now_s, epoch, self._located)), attrgetter("time_s"))
        return [
            *(self._of_peals(at_s, together, now_s) for at_s, together in peals),
            *(Later(MayBe.ECHO, line.time or 0.0, line.time or 0.0, line.event) for line in images),
        ]

    def lines_lacking(self, later: Later, epoch: Epoch) -> list[Revision]:
        """Return this part's standing lines that must gain a later doubt.

        Doubts arise only among the arrays that it had at the time, so the past of any others is not read.
        """
        for time_s in (later.since_s, (later.since_s + later.until_s) / 2, later.until_s):
            self._published.recall(time_s, thoroughly=False)
        return [
            each
            for each in self._published.between(later.since_s, later.until_s, thoroughly=False)
            if each.location.kind in ALERT_KINDS and each.location.may_be not in (later.may_be, MayBe.THUNDER)
            if (each.location.event == later.event if later.event else self._is_bang_of(each, later))
            if self.may_revise(each, epoch)
        ]

    def _of_peals(self, time_s: float, peals: Iterable[Peal], now_s: float) -> Later:
        arrays = frozenset(self._labels.ground.in_site(self.storms.arrays_of(peals)).tolist())
        return Later(MayBe.THUNDER, time_s - RUMBLE_S, min(time_s + 2 * RUMBLE_S, now_s), arrays=arrays)

    def _is_bang_of(self, line: Revision, later: Later) -> bool:
        if line.location.sort or (line.location.time or 0.0) <= later.since_s:
            return False
        return not later.arrays.isdisjoint(line.arrays or self._labels.arrays(line.report_ids).tolist())

    def _located(self, since_s: float, until_s: float, box_m: Box) -> Iterator[Located]:
        """Yield the sounds of a span and a box that are not taken for thunder, and then its other engines.

        A shot or a saw counts though it may be thunder, or one false peal would bring on the next.
        """
        spans_s = (since_s, until_s), (since_s - SOUNDING_S, since_s), (until_s, until_s + SOUNDING_S)
        seen, (west_m, south_m, east_m, north_m) = set[str](), box_m
        for span_s in spans_s:
            for line in [
                at
                for each in self._published.between(*span_s, thoroughly=False)
                if west_m < ((at := each.location).x or 0.0) < east_m and south_m < (at.y or 0.0) < north_m
            ]:
                is_engine = bool(line.sort) or line.kind == SAW
                is_thunder = line.kind not in ALERT_KINDS and MayBe.THUNDER in (line.kind, line.may_be)
                is_wanted = (is_engine or span_s is spans_s[0]) and not is_thunder and line.event not in seen
                if line.ellipse and is_wanted:
                    seen.add(line.event)
                    place = line.frame, line.x or 0.0, line.y or 0.0, line.ellipse.semi_major_m
                    yield Located(line.time or 0.0, *place, line.kind == SHOT, is_engine)

    def may_revise(self, line: Revision, epoch: Epoch) -> bool:
        """A line of a former frame awaits the backfill, and a neighbour may be revising one of its ground."""
        is_current = line.location.frame is None or line.location.frame in epoch.frame_names
        is_followed = self._published.followed.report_ids(line) == line.report_ids
        return is_current and is_followed and self._published.is_newest(line) and self._labels.is_home(line)

    def _may_be_thunder(self, line: Revision) -> bool:
        """Return whether a line is of a bang in a storm, and is not called thunder."""
        if not self.storms.has_peals:
            return False
        kind, time_s = line.location.kind, line.location.time or 0.0
        is_bang = not line.location.sort and kind != MayBe.THUNDER
        return is_bang and self.storms.may_be_thunder(
            time_s, self._labels.local_arrays(line.report_ids), is_named=kind in ALERT_KINDS
        )

    def _points_to_saw(self, new: Revision) -> bool:
        """Detectors call some of a saw's reports shots, and those whose directions stray pass for one."""
        time_s = new.location.time or 0.0
        recent, arrays = self._published.lasting_between(time_s - _SAW_S, time_s + _SAW_LEAD_S), new.arrays
        saws = (each for each in recent if each.location.kind == SAW and not arrays.isdisjoint(each.arrays))
        theirs = self._labels.reports([each for saw in saws for each in saw.report_ids])
        own = self._labels.reports(new.report_ids)
        is_alike = (own["array"][:, None] == theirs["array"]) & (own["doa"] @ theirs["doa"].T > _STRAY_COSINE)
        return bool(is_alike.any(axis=1).mean() > 1 / 2)

    def _compare_shots(self, new: Revision, solved: Epoch) -> MayBe | None:
        """A rock face mirrors a shot at its own moment, and all who hear the image are nearer to the shot."""
        line, time_s = new.location, new.location.time or 0.0
        others = self._published.between(time_s, time_s)
        for other in others if len(others) <= _MOST_AT_ONCE else ():
            shot = other.location
            is_alike = shot.ellipse and (shot.kind, shot.frame, shot.sort) == (SHOT, line.frame, None)
            if is_alike and shot.event != line.event and _are_together(shot, line) and not agree(shot, line):
                if self._lies_behind(new, shot, solved):
                    return MayBe.ECHO
                if self._labels.is_home(other) and self._lies_behind(other, line, solved):
                    self._images.append(shot)
        return None

    def _lies_behind(self, image: Revision, shot: Location, solved: Epoch) -> bool:
        clocks, found = solved.clock_index.read(self._labels.reports(image.report_ids))[0], solved.calibration
        xy_m = found.placements["position_m"][found.clocks["placement"][clocks], :2]
        image_m, shot_m = (np.hypot(*(xy_m - (each.x, each.y)).T) for each in (image.location, shot))
        return bool(np.mean((clocks != NO_ROW) & (image_m > shot_m + _LEAST_DETOUR_M)) >= _BEHIND_SHARE)
