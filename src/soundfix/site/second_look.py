"""Finds the sounds that some missed reports belong to, looking at no more than could have shared them.

These are the backfill's jobs. They may run in another process, so they read history for themselves, and
take and return little.
"""

import pickle
from collections.abc import Callable

import numpy as np
from scipy.spatial import cKDTree

from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.epoch import Epoch
from soundfix.site.history import History

# The other reports of a sound, and of any sound that it may be an echo of, lie within this span of one.
BEFORE_S, AFTER_S = 6.0, 4.0
# Arrays that hear one sound are within this many half-ranges of each other.
_WHOLE_BOX = (2.5, 2.5, (BEFORE_S + AFTER_S) / 2)
# A report's source is about this far along its bearing, and the nearest others to hear it are in this box.
_SOURCE_HALF_RANGES, _SOURCE_BOX = 0.6, (1.5, 1.5, 3.0)
# Missed reports fewer than this share of those of their time are stragglers, not a backlog.
_STRAGGLER_SHARE = 0.1
# A sweep leaves the last stretch to the live locator, so that the two never work on one sound.
SETTLE_S = Locator.HORIZON_S + 8.0
# Late reports are filed by their array's clock, which history is searched this far round.
_CLOCK_SLACK_S = 4.0
_SCAN_REPORTS = 10_000
_GROUP_REPORTS = 400_000  # with fewer, the margins of the largest site's windows are most of the work
_SOUNDS_A_PARCEL = 50
_AS_LIVE = LocatorOptions()  # a late sound needs no more evidence than a prompt one

Opener = Callable[[], History]


def gather_debts(
    opener: Opener, calibration: Calibration, first_ids: Ints, last_ids: Ints, first_id: int, stop_id: int
) -> tuple[Ints, Floats, int]:
    """Return the ids of the next group of owed reports, their rising site times, and the id to go on from.

    `first_ids` and `last_ids` are by array, and their last entries stand for all further arrays.
    """
    history, clocks, ids, times_s = opener(), ClockIndex(calibration.clocks), list[Ints](), list[Floats]()
    while first_id < stop_id and sum(map(len, ids)) < _GROUP_REPORTS:
        reports = history.reports_by_id(first_id, first_id := min(first_id + _SCAN_REPORTS, stop_id))
        rows = np.minimum(reports["array"], len(first_ids) - 1)
        owed = (reports["id"] >= first_ids[rows]) & (reports["id"] <= last_ids[rows])
        reports = reports.compress(owed & (reports["kind"] != HEARTBEAT_KIND))
        ids.append(reports["id"].copy())
        times_s.append(clocks.read(reports)[1])
    site_time_s = np.concatenate(times_s)
    order = np.argsort(site_time_s, kind="stable")
    return np.concatenate(ids)[order], site_time_s[order], first_id


def look_again(
    opener: Opener,
    calibration: Calibration,
    missed_ids: Ints,
    known_ids: Ints,
    since_s: float,
    until_s: float,
) -> list[bytes]:
    """Return parcels of the sounds that hold a missed report. History may file the known elsewhere.

    A straggler nearly always belongs to a sound that is already located, or to none. So stragglers are
    first tried against the free reports alone, and only those that make a sound of them get the full
    look, which can tell an echo from a new sound.
    """
    history, epoch = opener(), Epoch(0, calibration)
    reports = _heard_around(history, known_ids, since_s, until_s)
    clocks, site_time_s = epoch.clock_index.read(reports)
    during = (since_s <= site_time_s) & (site_time_s <= until_s) | np.isin(reports["id"], missed_ids)
    order = np.argsort(reports["id"])
    order = order[(during & (clocks != NO_ROW))[order]]
    reports = reports.take(order)
    placements = calibration.clocks["placement"][clocks[order]]
    points = np.column_stack(
        [epoch.ground_m[placements] / calibration.noise.half_range_m.max(), site_time_s[order]]
    )
    wanted = np.isin(reports["id"], missed_ids)
    if wanted.sum() < _STRAGGLER_SHARE * len(wanted):
        turns = calibration.placements["frame_from_array"][placements[wanted]]
        toward = np.matvec(turns, reports["doa"][wanted]) * (_SOURCE_HALF_RANGES, _SOURCE_HALF_RANGES, 0.0)
        free = ~np.isin(reports["id"], _located_ids(history, since_s - BEFORE_S, until_s))
        free[free] = _near(points[free], points[wanted] + toward, _SOURCE_BOX)
        found = _sounds_with(reports, free, wanted, epoch)
        wanted &= np.isin(reports["id"], _ids_of(found))
    near = wanted.copy()
    near[~wanted] = _near(points[~wanted], points[wanted] - (0.0, 0.0, (BEFORE_S - AFTER_S) / 2), _WHOLE_BOX)
    return _parcels(_sounds_with(reports, near, wanted, epoch), reports)


def open_parcel(parcel: bytes) -> tuple[list[Proposal], Table]:
    """Return a few sounds, and their reports. A whole window's would take the core too long to unpack."""
    contents: tuple[list[Proposal], Table] = pickle.loads(parcel)
    return contents


def _parcels(proposals: list[Proposal], reports: Table) -> list[bytes]:
    ids = reports["id"].copy()
    parts = (proposals[at : at + _SOUNDS_A_PARCEL] for at in range(0, len(proposals), _SOUNDS_A_PARCEL))
    return [pickle.dumps((part, reports.take(ids.searchsorted(_ids_of(part))))) for part in parts]


def _ids_of(proposals: list[Proposal]) -> list[int]:
    return [report_id for proposal in proposals for report_id in proposal.report_ids]


def _heard_around(history: History, known_ids: Ints, since_s: float, until_s: float) -> Table:
    parts = [history.reports_around(since_s - _CLOCK_SLACK_S, until_s + SETTLE_S)]
    unfiled = known_ids[~np.isin(known_ids, parts[0]["id"])]
    for first_id in (np.unique(unfiled // _SCAN_REPORTS) * _SCAN_REPORTS).tolist():
        reports = history.reports_by_id(first_id, min(first_id + _SCAN_REPORTS, int(unfiled.max()) + 1))
        parts.append(reports[np.isin(reports["id"], unfiled)])
    return np.concatenate(parts, dtype=parts[0].dtype) if len(unfiled) else parts[0]


def _located_ids(history: History, since_s: float, until_s: float) -> list[int]:
    events = history.events_between(since_s, until_s)
    return [i for event in events if event.location.status == "located" for i in event.report_ids]


def _near(points: Floats, centres: Floats, box: tuple[float, float, float]) -> Mask:
    """Return which points (n, 3) lie in the box, given by its half sides, round any centre."""
    apart, _ = cKDTree(centres / box).query(points / box, p=np.inf, distance_upper_bound=1.0)
    return np.asarray(np.isfinite(apart))


def _sounds_with(reports: Table, chosen: Mask, wanted: Mask, epoch: Epoch) -> list[Proposal]:
    if not wanted.any():
        return []
    wanted_ids = set(reports["id"][wanted].tolist())
    proposals = associate(reports.compress(chosen), epoch.calibration, options=_AS_LIVE).proposals()
    return [proposal for proposal in proposals if not wanted_ids.isdisjoint(proposal.report_ids)]
