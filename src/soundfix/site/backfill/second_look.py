"""Finds the sounds that some missed reports belong to, looking at no more than could have shared them.

These are the backfill's jobs. They may run in another process, so they read history for themselves, and
take and return little.
"""

import math
import pickle
from collections import Counter
from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.spatial import KDTree

from soundfix.calibrate.state.slices import associate_in_slices
from soundfix.calibrate.workers import Workers
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, Reason, clock_sigma_s
from soundfix.model.location import Ellipse, MayBe
from soundfix.model.numbering import Numbering, arrays_known
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND, HEARTBEAT_KIND
from soundfix.model.tables import joined
from soundfix.site.backfill.backfill_queue import in_spans
from soundfix.site.backfill.listeners import silent_listeners
from soundfix.site.backfill.mixtures import is_elsewhere, without_mixtures
from soundfix.site.backfill.past_calibration import as_of, postdated, read_past, reading_error_s, shown_at
from soundfix.site.backfill.stragglers import Arrivals, could_share_sound
from soundfix.site.backfill.unread_reports import find_doubts
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.restating import LEAST_SHARED, EpochPlacements, Passage
from soundfix.site.feed.doubts import VAGUE_M
from soundfix.site.feed.refit import read_reports
from soundfix.site.feed.storms import RUMBLE_S, Storms, bangs_of
from soundfix.site.storage.history import History, Revision

# The other reports of a sound, and of any sound that it may be an echo of, lie within this span of one.
BEFORE_S, AFTER_S = 6.0, 4.0
# Arrays that hear one sound are within this many half-ranges of each other.
_WHOLE_BOX = (2.5, 2.5, (BEFORE_S + AFTER_S) / 2)
# The live locator knows a noise from this long before a sound, and from the arrays in this box round it.
_LEAD_IN_S, _DISTRICT_BOX = 60.0, (6.0, 6.0, 1.0)
_ONE_LABEL_SHARE = 0.7  # In a noise, a vague fix needs one label on this share of its reports.
_MOST_QUIET_SOUNDS = 30  # A window with more is of a busy spell, and too dear to look at twice.
# A report's source is about this far along its bearing, and the nearest others to hear it are in this box.
_SOURCE_HALF_RANGES, _SOURCE_BOX = 0.6, (1.5, 1.5, 3.0)
# Missed reports fewer than this share of those of their time are stragglers, not a backlog.
_STRAGGLER_SHARE = 0.1
_WHOLE_WINDOW_SHARE = 0.6  # with more missed, finding the few reports far from them costs more than it saves
# An event with this many reports gains little from more. A report is one more if it is this near in
# time, which allows for a saw's late onset, and its direction's cosine is this high.
_AMPLE_REPORTS, _FIT_S, _FIT_COSINE = 6, 0.12, 0.93
_LEAST_LEVEL_COSINE = 0.7  # of an elevation; the bearing of a steeper direction says little
_SURE_HEADING_RAD = 0.1  # nor does that of an array whose heading has a larger sigma
# A clock read back to a time at which it is this unsure cannot tell a volley's shots apart.
VAGUE_S = 0.03
_VAGUER_FACTOR = 1.5  # an event whose own clocks were so much less sure is no better than a new look
_WHOLE_SHARE = 0.7  # of an event's reports; a sound that takes so many, or all but one, is the same one
_FEWEST_REPORTS = 3  # Fewer cannot be located.
_MOST_QUIET_ARRAYS = 500  # More arrays have three strays in nearly any window.
_BEYOND_CHANCE = 5  # so many reports of different sounds hardly ever fit one place
_SAME_SOUND_S = 1.0  # two fixes at one place are of one sound if their times are this near
# A sweep leaves the last stretch to the live locator, so that the two never work on one sound.
SETTLE_S = Locator.HORIZON_S + 8.0
# Late reports are filed by their array's clock, which history is searched this far round.
_CLOCK_SLACK_S = 4.0
# A change is noticed within a few sounds, and in a quiet forest those may take this long.
_UNNOTICED_S = 86_400.0
# A takeover loses the work on a group. With fewer, the margins of a busy part's windows are most of the work.
_GROUP_REPORTS = 200_000
_SOUNDS_A_PARCEL = 50  # a few milliseconds of the core's time
# All the evidence is in and this is its last chance, so a sound need only be likelier than not.
_OPTIONS = LocatorOptions(publish_odds=0.0, closing_odds=0.0)

Opener = Callable[[], History]


class Window(NamedTuple):
    """A stretch of site time, and the missed reports in the middle of it."""

    missed_ids: Ints
    known_ids: Ints
    """All the owed reports of the stretch. History may file them elsewhere, by a clock that was wrong."""
    since_s: float
    until_s: float


class Gathered(NamedTuple):
    """A group of owed reports."""

    ids: Ints
    """Those that can be read, in order of the next."""
    site_time_s: Floats
    doubts: Table
    next_id: int
    """The id to go on from."""
    arrays: Ints
    """Those of the `ids`."""


def gather_debts(
    opener: Opener, calibration: Calibration, spans: Table, first_id: int, stop_id: int, now_s: float
) -> Gathered:
    """Return the next group of owed reports."""
    history, epoch, doubts = opener(), Epoch(0, calibration), list[Table]()
    ids, arrays, times_s, head = list[Ints](), list[Ints](), list[Floats](), history.head()
    first_id = max(first_id, min(head.first_report_id, stop_id - 1))
    debtors = history.of(np.flatnonzero(spans["last_id"] >= 0))
    while first_id < stop_id and sum(map(len, ids)) < _GROUP_REPORTS:
        reports, first_id = debtors.scan(first_id, stop_id)
        reports = reports.compress(reports["kind"] != HEARTBEAT_KIND)
        reports = reports.compress(in_spans(reports, spans) & ~_old_strays(reports, epoch, now_s))
        time_s = read_past(reports, history, calibration)
        forgotten = np.isfinite(time_s) & (epoch.clock_index.read(reports)[0] == NO_ROW)
        doubts.append(find_doubts(reports.compress(~forgotten), epoch, now_s))
        possible = (time_s >= head.kept_from_s) & (time_s < now_s + Locator.HORIZON_S)
        ids.append(reports["id"][possible])
        arrays.append(reports["array"][possible])
        times_s.append(time_s[possible])
    site_time_s = np.concatenate(times_s)
    order = np.argsort(site_time_s, kind="stable")
    return Gathered(
        np.concatenate(ids)[order],
        site_time_s[order],
        joined(*doubts),
        first_id,
        np.concatenate(arrays)[order],
    )


def _old_strays(detections: Table, epoch: Epoch, now_s: float) -> Mask:
    """Return which of some consecutive detections are over a day old, came promptly, and came alone.

    A quiet site's past is mostly these. None can be part of a sound, and each would cost a look.
    """
    received_s = detections["received_s"]
    strays = received_s < now_s - _UNNOTICED_S
    if strays.any():
        # One at either end may have company beyond it.
        apart = np.diff(received_s, prepend=received_s[0], append=received_s[-1]) > SETTLE_S
        strays &= apart[:-1] & apart[1:]
        strays &= ~(received_s - epoch.clock_index.read(detections)[1] > Locator.HORIZON_S)
    return np.asarray(strays)


def look_again(
    opener: Opener, calibration: Calibration, window: Window, shunned: Mask, workers: Workers | None
) -> list[bytes]:
    """Return parcels of the sounds that hold a missed report.

    `shunned` says whose reports to leave out, by array; its last entry stands for all further ones.

    A straggler nearly always belongs to a sound that is already located, or to none. So those that fit a
    located sound are let go, and the rest are tried against the free reports alone. Only those that make
    a sound of them get the full look, which can tell an echo from a new sound. So do those that an event
    took with a clock or a placement that has since been replaced, as that event may be a second copy,
    and those that an event holds and does not fit, as after a fault of the map.
    """
    if _is_lone(history := opener(), window, calibration):
        return []
    past = _Past(history, calibration, window, shunned, workers)
    wanted = np.isin(past.reports["id"], window.missed_ids)
    if wanted.sum() < _STRAGGLER_SHARE * len(wanted):
        misread = wanted & past.held_since_a_change()
        wanted[wanted] = ~past.fit_located(wanted)
        new = np.isin(past.reports["id"], _ids_of(past.sounds_among_free(wanted)))
        wanted = misread | wanted & (new | past.held)
    sounds = past.sounds_among_all(wanted)
    if past.are_in_noise(sounds):
        wider = window._replace(since_s=window.since_s - _LEAD_IN_S, until_s=window.until_s + RUMBLE_S)
        wanted_ids = np.intersect1d(past.reports["id"][wanted], _ids_of(sounds))
        past = _Past(opener(), calibration, wider, shunned, workers)
        sounds = past.sounds_in_noise(np.isin(past.reports["id"], wanted_ids), sounds)
    return _parcels(sounds, past.reports)


def _is_lone(history: History, window: Window, calibration: Calibration) -> bool:
    """Return whether a window has too few detections for a sound, as most of a quiet site's have."""
    if len(window.known_ids) >= _FEWEST_REPORTS or len(calibration.arrays) > _MOST_QUIET_ARRAYS:
        return False
    reports = _heard_around(history, window, Epoch(0, calibration))
    return bool(np.count_nonzero(reports["kind"] != HEARTBEAT_KIND) < _FEWEST_REPORTS)


def look_round(
    opener: Opener, calibration: Calibration, event: Revision, good_ids: list[int], workers: Workers | None
) -> Proposal | None:
    """Return an event's sound, located from some of its own reports and all the free ones round it."""
    history, line, own_ids = opener(), event.location, np.array(event.report_ids)
    assert line.time is not None and line.ellipse is not None
    # A backlog with more of its reports may have come at any time since.
    known_ids = np.union1d(own_ids, [history.head().next_report_id - 1])
    window = Window(own_ids[:0], known_ids, line.time - BEFORE_S, line.time + BEFORE_S + AFTER_S)
    past = _Past(history, calibration, window, np.zeros(1, bool), workers)
    ids, arrays = past.reports["id"], read_reports(event.report_ids, history)["array"]
    chosen = np.where(np.isin(ids, own_ids), np.isin(ids, good_ids), ~past.held) & past.near_arrays(arrays)
    for _, then in history.calibrations(line.solved_epoch or 0, (line.solved_epoch or 0) + 1):
        if (
            len(passage := Passage(EpochPlacements(then), line.frame or "", EpochPlacements(calibration)))
            >= LEAST_SHARED
        ):
            line = passage.restate(line, arrays.tolist())

    def likeness(sound: Proposal) -> tuple[int, float]:
        """Return how many reports it shares, and by how much it is nearer than it need be."""
        assert sound.fix and line.ellipse and line.time is not None
        frame = calibration.frames[calibration.regions["frame"][sound.region]].name
        apart_m = (
            math.dist((sound.fix.x_m, sound.fix.y_m), (line.x or 0, line.y or 0))
            if frame == line.frame
            else math.inf
        )
        reach_m = line.ellipse.semi_major_m + Ellipse.from_covariance(*sound.fix.covariance_m2).semi_major_m
        margin = 1 - max(apart_m / reach_m, abs(sound.time_s - line.time) / _SAME_SOUND_S)
        return len(set(good_ids).intersection(sound.report_ids)), margin

    def is_borne_out(sound: Proposal) -> bool:
        """A withdrawal leaves scraps of many sounds free, and a few of those may fit a place by chance."""
        return len(sound.report_ids) >= _BEYOND_CHANCE or abs(sound.time_s - (line.time or 0.0)) < _FIT_S / 2

    sounds = [
        each
        for each in past.sounds_with(chosen, chosen)
        if (each.sort == Sort.BANG) == (line.sort is None) and is_borne_out(each)
    ]
    return max((each for each in sounds if likeness(each) > (0, 0.0)), key=likeness, default=None)


def open_parcel(parcel: bytes) -> tuple[list[Proposal], Table]:
    """Return a few sounds, and their reports. A whole window's would take the core too long to unpack."""
    contents: tuple[list[Proposal], Table] = pickle.loads(parcel)
    return contents


class _Past:
    """A window's reports that have a clock, in order of id, and the events located in it."""

    def __init__(
        self,
        history: History,
        calibration: Calibration,
        window: Window,
        shunned: Mask,
        workers: Workers | None,
    ) -> None:
        epoch = Epoch(0, as_of(history, calibration, (window.since_s + window.until_s) / 2))
        self._history, self._epoch, self._window, self._workers = history, epoch, window, workers
        reports, calibration = _heard_around(history, window, epoch), epoch.calibration
        clocks, time_s = epoch.clock_index.read(reports)
        kept = (window.since_s <= time_s) & (time_s <= window.until_s) | np.isin(
            reports["id"], window.missed_ids
        )
        kept &= (clocks != NO_ROW) & ~shunned.take(reports["array"], mode="clip")
        kept &= ~postdated(reports, calibration.clocks, clocks, time_s, history)
        order = np.argsort(reports["id"])
        order = order[kept[order]]
        self.reports, self._clocks = reports.take(order), clocks[order]
        self._placements = calibration.clocks["placement"][self._clocks]
        self._half_range_m = calibration.noise.half_range_m.max()
        self._points = np.column_stack([epoch.ground_m[self._placements] / self._half_range_m, time_s[order]])
        """Place in half-ranges, and site time."""
        self._silent = silent_listeners(history, calibration, reports, window.since_s)
        self._former_clocks: dict[int, ClockIndex | None] = {}
        """By epoch, as far as they have been read."""

    def fit_located(self, chosen: Mask) -> Mask:
        """Return which of some reports fit an event that is well located already."""
        (sources, events), calibration = self._sources(), self._epoch.calibration
        points, fits = self._points[chosen], np.zeros(chosen.sum(), bool)
        report, source = _pairs(points, sources, _WHOLE_BOX)
        paths, placements = sources[source] - points[report], self._placements[chosen][report]
        half_ranges = np.hypot(paths[:, 0], paths[:, 1])
        speed_mps = calibration.regions["speed_mps"][calibration.placements["region"][placements]]
        timely = np.abs(paths[:, 2] + half_ranges * self._half_range_m / speed_mps) < _FIT_S
        toward = self._toward(chosen)[report, :2]
        aligned = np.vecdot(toward, paths[:, :2]) >= _FIT_COSINE * half_ranges * np.hypot(*toward.T)
        # A report that fits one event while another holds it shows a sound that came out double.
        holders = np.array(
            [self._holders.get(each, NO_ROW) for each in self.reports["id"][chosen].tolist()], np.int64
        )
        rightful = (holders[report] == NO_ROW) | (holders[report] == events[source])
        fits[report[timely & aligned & rightful]] = True
        fits[report[timely & aligned & ~rightful]] = False
        return fits

    def held_since_a_change(self) -> Mask:
        """Return the reports that an event holds, although their array had just stepped, moved or turned."""
        changes, reports = self._epoch.calibration.changes, self.reports
        lately = changes["time_s"] > self._window.since_s - _UNNOTICED_S
        changes = changes[lately & (changes["first_id"] != NO_ROW) & (changes["what"] != Reason.REBOOTED)]
        first_ids = np.full(len(self._epoch.calibration.arrays), np.inf)
        np.minimum.at(first_ids, changes["array"], changes["first_id"])
        changed: Mask = reports["id"] >= first_ids[reports["array"]]
        return changed & self.held if changed.any() else changed

    @cached_property
    def held(self) -> Mask:
        """The reports that a located event holds."""
        return np.isin(self.reports["id"], list(self._holders))

    def near_arrays(self, arrays: Ints) -> Mask:
        """Return the reports of the arrays that could hear a sound with any of these."""
        places = self._epoch.ground_m[np.isin(self._epoch.calibration.placements["array"], arrays)]
        centres = np.pad(places / self._half_range_m, ((0, 0), (0, 1)))
        return _near(self._points * (1, 1, 0), centres, _WHOLE_BOX)

    def sounds_among_free(self, wanted: Mask) -> list[Proposal]:
        """Return the sounds that wanted reports make with near ones that no event holds."""
        free, own = ~self.held, np.flatnonzero(wanted)
        sources = self._points[own] + self._toward(wanted) * (_SOURCE_HALF_RANGES, _SOURCE_HALF_RANGES, 0.0)
        free[free] = _near(self._points[free], sources, _SOURCE_BOX)
        return self.sounds_with(free & self._of_use(wanted, sources, free | wanted), wanted)

    def _of_use(self, wanted: Mask, sources: Floats, near: Mask) -> Mask:
        """Return the near reports that may bear on wanted ones. Round a backlog, that is all of them."""
        rows = np.flatnonzero(near)
        source, other = _pairs(sources, self._points[rows], _SOURCE_BOX)
        is_wanted, own = wanted[rows], np.flatnonzero(wanted[rows])
        in_backlog = np.bincount(source, is_wanted[other] - _STRAGGLER_SHARE, len(own))[source] >= 0
        of_use = wanted.copy()
        of_use[rows[other[in_backlog]]] = True
        source, other = source[~in_backlog], other[~in_backlog]
        of_use[rows[other[could_share_sound(self._arrivals(near), own[source], other)]]] = True
        return of_use

    def _arrivals(self, chosen: Mask) -> Arrivals:
        calibration, reports = self._epoch.calibration, self.reports.compress(chosen)
        level, placements = self._toward(chosen)[:, :2], self._placements[chosen]
        length = np.hypot(*level.T)
        aimed = (reports["reliability"] > 0) & (length > _LEAST_LEVEL_COSINE)
        aimed &= calibration.placements["heading_sigma_rad"][placements] < _SURE_HEADING_RAD
        return Arrivals(
            self._epoch.ground_m[placements],
            self._points[chosen, 2],
            reading_error_s(reports, calibration.clocks, self._clocks[chosen]),
            level / np.where(aimed, length, np.nan)[:, None],
        )

    def are_in_noise(self, sounds: list[Proposal]) -> bool:
        """Return whether these sounds and the events explain few of a quiet district's reports."""
        is_quiet = any(frame.by_receipts for frame in self._epoch.calibration.frames)
        if not (is_quiet and 0 < len(sounds) <= _MOST_QUIET_SOUNDS):
            return False
        found = np.isin(self.reports["id"], _ids_of(sounds))
        return bool(np.mean((found | self.held)[self._in_district(found)]) < 1 / 2)

    def _in_district(self, chosen: Mask) -> Mask:
        """Return the detections of the arrays that share their weather with those of some reports."""
        places = self._points * (1, 1, 0)
        is_detection: Mask = self.reports["kind"] != HEARTBEAT_KIND
        return _near(places, places[chosen], _DISTRICT_BOX) & is_detection

    def sounds_in_noise(self, wanted: Mask, first: list[Proposal]) -> list[Proposal]:
        """Return what is left of the sounds of a `first` look, to one who has listened to their district.

        A vague saw that has sounded for long gets few lines, or none. So those of the first look are kept,
        and are doubted if this look finds no run at their arrays.
        """
        district, wanted_ids = self._in_district(wanted), set(self.reports["id"][wanted].tolist())
        found = self.sounds_among_all(district, district)
        sounds = [each for each in found if not wanted_ids.isdisjoint(each.report_ids)]
        taken_ids = set(_ids_of(sounds))
        run_arrays = self._arrays_of([each for each in found if each.sort != Sort.BANG])
        sounds += [
            saw if self._arrays_of([saw]) & run_arrays else replace(saw, may_be=MayBe.NOISE)
            for saw in first
            if saw.sort != Sort.BANG and saw.kind == CHAINSAW_KIND and taken_ids.isdisjoint(saw.report_ids)
        ]
        storms = Storms()
        storms.begin(self._window.since_s)
        storms.hear(self.reports)
        storms.advance(self._window.until_s, self._epoch, lambda *_: bangs_of(found, self._epoch))
        return [judged for sound in sounds if (judged := self._judged_in_noise(sound, storms))]

    def _arrays_of(self, sounds: list[Proposal]) -> set[int]:
        return set(self.reports["array"][np.isin(self.reports["id"], _ids_of(sounds))].tolist())

    def _judged_in_noise(self, sound: Proposal, storms: Storms) -> Proposal | None:
        """Now and then a dozen strays of a noise fit some far place by their times. Their labels differ."""
        if sound.sort != Sort.BANG or sound.fix is None:
            return sound
        own = self.reports.compress(np.isin(self.reports["id"], sound.report_ids))
        is_vague = Ellipse.from_covariance(*sound.fix.covariance_m2).semi_major_m > VAGUE_M
        if is_vague and np.mean(own["kind"] == sound.kind) < _ONE_LABEL_SHARE:
            return None
        is_named = sound.kind in (GUNSHOT_KIND, CHAINSAW_KIND)
        if storms.may_be_thunder(sound.time_s, lambda: own["array"], is_named=is_named):
            return replace(sound, may_be=MayBe.THUNDER)
        return replace(sound, may_be=MayBe.NOISE) if is_vague else sound

    def sounds_among_all(self, wanted: Mask, near: Mask | None = None) -> list[Proposal]:
        """Return the sounds that hold a wanted report, among these or those that could share its sound.

        An event is not broken up on the word of vague clocks, unless those of its own time were vaguer.
        """
        if not wanted.any():
            return []
        if near is None:
            near, centres = wanted.copy(), self._points[wanted] - (0.0, 0.0, (BEFORE_S - AFTER_S) / 2)
            whole = wanted.sum() > _WHOLE_WINDOW_SHARE * len(wanted)
            near[~wanted] = whole or _near(self._points[~wanted], centres, _WHOLE_BOX)
        vague_ids = set(self.reports["id"][near & (self._sigmas_s > VAGUE_S)].tolist())
        wanted_ids = set(self.reports["id"][wanted].tolist())
        arrays = dict(self.reports[["id", "array"]][self.held].tolist())
        return [
            sound
            for sound in without_mixtures(
                self.sounds_with(near, near), self._located, self._holders, arrays, self._epoch
            )
            if not wanted_ids.isdisjoint(sound.report_ids)
            if vague_ids.isdisjoint(sound.report_ids) or not self._breaks_up_event(sound)
        ]

    @cached_property
    def _located(self) -> list[Revision]:
        events = self._history.events_between(self._window.since_s - BEFORE_S, self._window.until_s)
        return [event for event in events if event.location.status == "located"]

    @cached_property
    def _holders(self) -> dict[int, int]:
        """By report id: its event's index in `_located`."""
        return {each: index for index, event in enumerate(self._located) for each in event.report_ids}

    @cached_property
    def _sigmas_s(self) -> Floats:
        return clock_sigma_s(self._epoch.calibration.clocks.take(self._clocks), self.reports["array_time_s"])

    def _breaks_up_event(self, sound: Proposal) -> bool:
        taken = Counter(self._holders[each] for each in sound.report_ids if each in self._holders)
        events = ((self._located[index], count) for index, count in taken.items())
        return any(
            count < self._least_shared(sound, event) and not self._had_vaguer_clocks(event)
            for event, count in events
        )

    def _least_shared(self, sound: Proposal, event: Revision) -> float:
        """Return how many of an event's reports a sound needs to be the same one: all, if it is elsewhere."""
        count = len(event.report_ids)
        if is_elsewhere(sound, event.location, self._epoch):
            return count
        return min(_WHOLE_SHARE * count, count - 1)

    def _had_vaguer_clocks(self, event: Revision) -> bool:
        """Return whether it was located with clocks that were clearly less sure than the present ones."""
        if (number := event.location.solved_epoch or 0) not in self._former_clocks:
            found = self._history.calibrations(number, number + 1)
            self._former_clocks[number] = next((ClockIndex(then.clocks) for _, then in found), None)
        if (index := self._former_clocks[number]) is None:
            return False
        own = np.flatnonzero(np.isin(self.reports["id"], event.report_ids))
        rows = index.read(self.reports[own])[0]
        own, rows = own[rows != NO_ROW], rows[rows != NO_ROW]
        then_s = clock_sigma_s(index.clocks[rows], self.reports["array_time_s"][own])
        return bool(then_s.sum() > _VAGUER_FACTOR * self._sigmas_s[own].sum())

    def _sources(self) -> tuple[Floats, Ints]:
        """Return the present frames' events that have ample reports, as `_points` and in `_located`."""
        regions = {frame.name: row for row, frame in enumerate(self._epoch.region_frames)}
        rows = [
            (line.x, line.y, line.time, regions[line.frame], index)
            for index, event in enumerate(self._located)
            if len(event.report_ids) >= _AMPLE_REPORTS and (line := event.location).frame in regions
        ]
        table = np.array(rows).reshape(-1, 5)
        xy_m = self._epoch.on_plane(table[:, :2], table[:, 3].astype(np.int64))
        return np.column_stack([xy_m / self._half_range_m, table[:, 2]]), table[:, 4].astype(np.int64)

    def _toward(self, chosen: Mask) -> Floats:
        turns = self._epoch.calibration.placements["frame_from_array"][self._placements[chosen]]
        return np.asarray(np.matvec(turns, self.reports["doa"][chosen]))

    def sounds_with(self, chosen: Mask, wanted: Mask) -> list[Proposal]:
        """Return the sounds among the chosen reports that hold a wanted one."""
        if not wanted.any() or chosen.sum() < _FEWEST_REPORTS:
            return []
        wanted_ids = set(self.reports["id"][wanted].tolist())
        numbering = Numbering(arrays_known(self._epoch.calibration))
        reports, calibration = numbering.reports(self.reports.compress(chosen)), self._epoch.calibration
        listening = numbering.mask(
            np.bincount(np.append(self._silent, self.reports["array"][chosen])) > 0, False
        )
        sounds = associate_in_slices(
            reports, numbering.narrow(calibration), self._workers, options=_OPTIONS, reachable=listening
        )
        return [sound for sound in sounds.proposals() if not wanted_ids.isdisjoint(sound.report_ids)]


def _parcels(proposals: list[Proposal], reports: Table) -> list[bytes]:
    ids = reports["id"].copy()
    parts = (proposals[at : at + _SOUNDS_A_PARCEL] for at in range(0, len(proposals), _SOUNDS_A_PARCEL))
    return [pickle.dumps((part, reports.take(ids.searchsorted(np.unique(_ids_of(part)))))) for part in parts]


def _ids_of(proposals: list[Proposal]) -> list[int]:
    return [report_id for proposal in proposals for report_id in proposal.report_ids]


def _heard_around(history: History, window: Window, epoch: Epoch) -> Table:
    """Return the reports of a window, and some others. Any that came after its known ones may be missing."""
    reports = history.reports_around(window.since_s - _CLOCK_SLACK_S, window.until_s + SETTLE_S)
    if len(spans_s := _shown_by_absent(reports, window, epoch)):
        stop_id = int(window.known_ids.max()) + 1
        late = history.reports_showing(spans_s, history.first_id_since(window.since_s, stop_id), stop_id)
        reports = joined(reports, late.compress(~np.isin(late["id"], reports["id"])))
    if len(unfiled := np.sort(window.known_ids[~np.isin(window.known_ids, reports["id"])])):
        reports = joined(reports, read_reports(unfiled.tolist(), history))
    return reports


def _shown_by_absent(reports: Table, window: Window, epoch: Epoch) -> Floats:
    """Return (n, 2): what far-off clocks showed in a window, if their arrays may have had a backlog."""
    clocks, (rows, time_s) = epoch.calibration.clocks, epoch.clock_index.read(reports)
    since_s, until_s = shown_at(clocks, window.since_s), shown_at(clocks, window.until_s)
    absent = np.abs(since_s - window.since_s) > _CLOCK_SLACK_S
    absent &= (since_s < clocks["until_array_time_s"]) & (until_s >= clocks["from_array_time_s"])
    # A radio that was delivering at both ends of the window had no outage worth the name within it.
    early, late = (np.abs(time_s - at_s) < AFTER_S for at_s in (window.since_s, window.until_s))
    absent[np.intersect1d(rows[early], rows[late])] = False
    order = np.flatnonzero(absent)[np.argsort(since_s[absent])]
    since_s, until_s = since_s[order], np.maximum.accumulate(until_s[order])
    apart = np.append(True, since_s[1:] > until_s[:-1])[: len(order)]
    return np.column_stack([since_s[apart], until_s[np.roll(apart, -1)]])


def _pairs(ones: Floats, others: Floats, box: tuple[float, float, float]) -> tuple[Ints, Ints]:
    """Return the rows of all pairs of points (n, 3) of which each lies in the box round the other."""
    pairs = KDTree(ones / box).sparse_distance_matrix(KDTree(others / box), 1.0, np.inf, "ndarray")
    return pairs["i"], pairs["j"]


def _near(points: Floats, centres: Floats, box: tuple[float, float, float]) -> Mask:
    """Return which points (n, 3) lie in the box, given by its half sides, round any centre."""
    apart, _ = KDTree(centres / box).query(points / box, p=np.inf, distance_upper_bound=1.0)
    return np.asarray(np.isfinite(apart))
