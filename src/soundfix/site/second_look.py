"""Finds the sounds that some missed reports belong to, looking at no more than could have shared them.

These are the backfill's jobs. They may run in another process, so they read history for themselves, and
take and return little.
"""

import pickle
from collections import Counter
from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.slices import associate_in_slices
from soundfix.calibrate.workers import Workers
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, Reason, clock_sigma_s
from soundfix.model.numbering import Numbering, arrays_known
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.epoch import Epoch
from soundfix.site.history import History, Revision

# The other reports of a sound, and of any sound that it may be an echo of, lie within this span of one.
BEFORE_S, AFTER_S = 6.0, 4.0
# Arrays that hear one sound are within this many half-ranges of each other.
_WHOLE_BOX = (2.5, 2.5, (BEFORE_S + AFTER_S) / 2)
# A report's source is about this far along its bearing, and the nearest others to hear it are in this box.
_SOURCE_HALF_RANGES, _SOURCE_BOX = 0.6, (1.5, 1.5, 3.0)
# Missed reports fewer than this share of those of their time are stragglers, not a backlog.
_STRAGGLER_SHARE = 0.1
_WHOLE_WINDOW_SHARE = 0.6  # with more missed, finding the few reports far from them costs more than it saves
# An event with this many reports gains little from more. A report is one more if it is this near in
# time, which allows for a saw's late onset, and its direction's cosine is this high.
_AMPLE_REPORTS, _FIT_S, _FIT_COSINE = 6, 0.12, 0.93
# A clock read back to a time at which it is this unsure cannot tell a volley's shots apart.
_VAGUE_S = 0.03
_WHOLE_SHARE = 0.7  # of an event's reports; a sound that takes so many is the same one
# A sweep leaves the last stretch to the live locator, so that the two never work on one sound.
SETTLE_S = Locator.HORIZON_S + 8.0
# Late reports are filed by their array's clock, which history is searched this far round.
_CLOCK_SLACK_S = 4.0
# A change is noticed within a few sounds, and in a quiet forest those may take this long.
_UNNOTICED_S = 86_400.0
_SCAN_REPORTS = 10_000  # a megabyte at a time
_GROUP_REPORTS = 400_000  # with fewer, the margins of the largest site's windows are most of the work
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


def gather_debts(
    opener: Opener, calibration: Calibration, spans: Table, first_id: int, stop_id: int
) -> tuple[Ints, Floats, Ints, int]:
    """Return the ids of the next group of owed reports, and their rising site times.

    Then those among them of a boot that the calibrator has yet to hear of, and the id to go on from.
    """
    known_boots, premature = np.append(calibration.arrays["boot"], np.iinfo(np.int64).max), list[Ints]()
    history, clocks, ids, times_s = opener(), ClockIndex(calibration.clocks), list[Ints](), list[Floats]()
    while first_id < stop_id and sum(map(len, ids)) < _GROUP_REPORTS:
        reports = history.reports_by_id(first_id, first_id := min(first_id + _SCAN_REPORTS, stop_id))
        span = spans.take(reports["array"], mode="clip")
        owed = (reports["id"] >= span["first_id"]) & (reports["id"] <= span["last_id"])
        reports = reports.compress(
            owed & (reports["array"] < len(spans)) & (reports["kind"] != HEARTBEAT_KIND)
        )
        ids.append(reports["id"].copy())
        times_s.append(clocks.read(reports)[1])
        newer = reports["boot"] > known_boots.take(reports["array"], mode="clip")
        premature.append(ids[-1][newer & np.isnan(times_s[-1])])
    site_time_s = np.concatenate(times_s)
    order = np.argsort(site_time_s, kind="stable")
    return np.concatenate(ids)[order], site_time_s[order], np.concatenate(premature), first_id


def look_again(
    opener: Opener, calibration: Calibration, window: Window, shunned: Mask, workers: Workers
) -> list[bytes]:
    """Return parcels of the sounds that hold a missed report.

    `shunned` says whose reports to leave out, by array; its last entry stands for all further ones.

    A straggler nearly always belongs to a sound that is already located, or to none. So those that fit a
    located sound are let go, and the rest are tried against the free reports alone. Only those that make
    a sound of them get the full look, which can tell an echo from a new sound. So do those that an event
    took with a clock or a placement that has since been replaced, as that event may be a second copy,
    and those that an event holds and does not fit, as after a fault of the map.
    """
    past = _Past(opener(), Epoch(0, calibration), window, shunned, workers)
    wanted = np.isin(past.reports["id"], window.missed_ids)
    if wanted.sum() < _STRAGGLER_SHARE * len(wanted):
        misread = wanted & past.held_since_a_change()
        wanted[wanted] = ~past.fit_located(wanted)
        new = np.isin(past.reports["id"], _ids_of(past.sounds_among_free(wanted)))
        wanted = misread | wanted & (new | past.held())
    return _parcels(past.sounds_among_all(wanted), past.reports)


def open_parcel(parcel: bytes) -> tuple[list[Proposal], Table]:
    """Return a few sounds, and their reports. A whole window's would take the core too long to unpack."""
    contents: tuple[list[Proposal], Table] = pickle.loads(parcel)
    return contents


class _Past:
    """A window's reports that have a clock, in order of id, and the events located in it."""

    def __init__(
        self, history: History, epoch: Epoch, window: Window, shunned: Mask, workers: Workers
    ) -> None:
        self._history, self._epoch, self._window, self._workers = history, epoch, window, workers
        reports, calibration = _heard_around(history, window), epoch.calibration
        clocks, time_s = epoch.clock_index.read(reports)
        kept = (window.since_s <= time_s) & (time_s <= window.until_s) | np.isin(
            reports["id"], window.missed_ids
        )
        kept &= (clocks != NO_ROW) & ~shunned.take(reports["array"], mode="clip")
        order = np.argsort(reports["id"])
        order = order[kept[order]]
        self.reports, self._clocks = reports.take(order), clocks[order]
        self._placements = calibration.clocks["placement"][self._clocks]
        self._half_range_m = calibration.noise.half_range_m.max()
        self._points = np.column_stack([epoch.ground_m[self._placements] / self._half_range_m, time_s[order]])
        """Place in half-ranges, and site time."""

    def fit_located(self, chosen: Mask) -> Mask:
        """Return which of some reports fit an event that is well located already."""
        (sources, events), calibration = self._sources(), self._epoch.calibration
        points, fits = self._points[chosen], np.zeros(chosen.sum(), bool)
        pairs = KDTree(points / _WHOLE_BOX).sparse_distance_matrix(
            KDTree(sources / _WHOLE_BOX), 1.0, p=np.inf, output_type="ndarray"
        )
        paths, placements = sources[pairs["j"]] - points[pairs["i"]], self._placements[chosen][pairs["i"]]
        half_ranges = np.hypot(paths[:, 0], paths[:, 1])
        speed_mps = calibration.regions["speed_mps"][calibration.placements["region"][placements]]
        timely = np.abs(paths[:, 2] + half_ranges * self._half_range_m / speed_mps) < _FIT_S
        toward = self._toward(chosen)[pairs["i"], :2]
        aligned = np.vecdot(toward, paths[:, :2]) >= _FIT_COSINE * half_ranges * np.hypot(*toward.T)
        # A report that fits one event while another holds it shows a sound that came out double.
        holders = np.array(
            [self._holders.get(each, NO_ROW) for each in self.reports["id"][chosen].tolist()], np.int64
        )
        rightful = (holders[pairs["i"]] == NO_ROW) | (holders[pairs["i"]] == events[pairs["j"]])
        fits[pairs["i"][timely & aligned & rightful]] = True
        return fits

    def held_since_a_change(self) -> Mask:
        """Return the reports that an event holds, although their array had just stepped, moved or turned."""
        changes, reports = self._epoch.calibration.changes, self.reports
        lately = changes["time_s"] > self._window.since_s - _UNNOTICED_S
        changes = changes[lately & (changes["first_id"] != NO_ROW) & (changes["what"] != Reason.REBOOTED)]
        first_ids = np.full(len(self._epoch.calibration.arrays), np.inf)
        np.minimum.at(first_ids, changes["array"], changes["first_id"])
        changed: Mask = reports["id"] >= first_ids[reports["array"]]
        return changed & np.isin(reports["id"], list(self._holders)) if changed.any() else changed

    def held(self) -> Mask:
        """Return the reports that a located event holds."""
        return np.isin(self.reports["id"], list(self._holders))

    def sounds_among_free(self, wanted: Mask) -> list[Proposal]:
        """Return the sounds that wanted reports make with near ones that no event holds."""
        free = ~self.held()
        sources = self._points[wanted] + self._toward(wanted) * (
            _SOURCE_HALF_RANGES,
            _SOURCE_HALF_RANGES,
            0.0,
        )
        free[free] = _near(self._points[free], sources, _SOURCE_BOX)
        return self._sounds_with(free, wanted)

    def sounds_among_all(self, wanted: Mask) -> list[Proposal]:
        """Return the sounds that hold a wanted report.

        An event that was located with the clocks of its own time is not broken up on the word of vague ones.
        """
        near, centres = wanted.copy(), self._points[wanted] - (0.0, 0.0, (BEFORE_S - AFTER_S) / 2)
        whole = wanted.sum() > _WHOLE_WINDOW_SHARE * len(wanted)
        near[~wanted] = whole or _near(self._points[~wanted], centres, _WHOLE_BOX)
        clocks = self._epoch.calibration.clocks.take(self._clocks[near])
        vague = clock_sigma_s(clocks, self.reports["array_time_s"][near]) > _VAGUE_S
        vague_ids = set(self.reports["id"][near][vague].tolist())
        return [
            sound
            for sound in self._sounds_with(near, wanted)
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

    def _breaks_up_event(self, sound: Proposal) -> bool:
        taken = Counter(self._holders[each] for each in sound.report_ids if each in self._holders)
        return any(
            count < _WHOLE_SHARE * len(self._located[index].report_ids) for index, count in taken.items()
        )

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

    def _sounds_with(self, chosen: Mask, wanted: Mask) -> list[Proposal]:
        if not wanted.any():
            return []
        wanted_ids = set(self.reports["id"][wanted].tolist())
        numbering = Numbering(arrays_known(self._epoch.calibration))
        reports, calibration = numbering.reports(self.reports.compress(chosen)), self._epoch.calibration
        sounds = associate_in_slices(reports, numbering.narrow(calibration), self._workers, options=_OPTIONS)
        return [sound for sound in sounds.proposals() if not wanted_ids.isdisjoint(sound.report_ids)]


def _parcels(proposals: list[Proposal], reports: Table) -> list[bytes]:
    ids = reports["id"].copy()
    parts = (proposals[at : at + _SOUNDS_A_PARCEL] for at in range(0, len(proposals), _SOUNDS_A_PARCEL))
    return [pickle.dumps((part, reports.take(ids.searchsorted(_ids_of(part))))) for part in parts]


def _ids_of(proposals: list[Proposal]) -> list[int]:
    return [report_id for proposal in proposals for report_id in proposal.report_ids]


def _heard_around(history: History, window: Window) -> Table:
    parts = [history.reports_around(window.since_s - _CLOCK_SLACK_S, window.until_s + SETTLE_S)]
    unfiled = window.known_ids[~np.isin(window.known_ids, parts[0]["id"])]
    for first_id in (np.unique(unfiled // _SCAN_REPORTS) * _SCAN_REPORTS).tolist():
        reports = history.reports_by_id(first_id, min(first_id + _SCAN_REPORTS, int(unfiled.max()) + 1))
        parts.append(reports[np.isin(reports["id"], unfiled)])
    return np.concatenate(parts, dtype=parts[0].dtype) if len(unfiled) else parts[0]


def _near(points: Floats, centres: Floats, box: tuple[float, float, float]) -> Mask:
    """Return which points (n, 3) lie in the box, given by its half sides, round any centre."""
    apart, _ = KDTree(centres / box).query(points / box, p=np.inf, distance_upper_bound=1.0)
    return np.asarray(np.isfinite(apart))
