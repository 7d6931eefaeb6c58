"""Finds which missed reports are worth a full look, in a window whose sounds have mostly been located.

Such a report is a straggler, or its array was placed late. It nearly always belongs to a sound that is
already located, or to none. So those that fit a located sound are let go, and the rest are tried against the
free reports alone. Only those that make a sound of them get the full look, which can tell an echo from a new
sound. So do those that an event took with a clock or a placement that has since been replaced, as that event
may be a second copy, and those that an event holds and does not fit, as after a fault of the map.
"""

from itertools import chain
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.site.backfill.past import UNNOTICED_S, WHOLE_BOX, Past, pairs
from soundfix.site.backfill.past_calibration import reading_error_s
from soundfix.site.backfill.stragglers import Arrivals, could_share_sound

FEW_SHARE = 0.1
"""With more of the reports of their time and place missed, they are a backlog, and are not screened."""

# A report's source is about this far along its bearing, and the nearest others to hear it are in this box.
_SOURCE_HALF_RANGES, _SOURCE_BOX = 0.6, (1.5, 1.5, 3.0)
# Once all of a sound's reports are known, any sound that they may be echoes or leftovers of is in this box.
_PARENT_BOX = (1.2, 1.2, 3.5)
_COPY_BOX = (0.4, 0.4, 1.0)  # Two views of a sound, from the two sides of a seam, are this near.
# An event with this many reports gains little from more. A report is one more if it is this near in
# time, which allows for a saw's late onset, and its direction's cosine is this high.
_AMPLE_REPORTS, _FIT_S, _FIT_COSINE = 6, 0.12, 0.93
_MOST_OFF_SHARE = 0.25  # Fewer of a sound's reports have a late onset or a wild direction.
_LEAST_LEVEL_COSINE = 0.7  # of an elevation; the bearing of a steeper direction says little
_SURE_HEADING_RAD = 0.1  # nor does that of an array whose heading has a larger sigma


class _Sources(NamedTuple):
    """The located events of the present frames."""

    points: Floats
    """As `Past.points`."""
    is_ample: Mask
    rows: Ints
    """By index in `Past.located`: its row here, or NO_ROW. A last entry serves a report with no holder."""


def screen(past: Past, missed: Mask) -> tuple[Mask, Mask]:
    """Return the reports that the full look must associate, and the missed ones that are worth it."""
    sources, free = _sources(past), missed & ~past.held
    unfit = free & ~_fit_events(past, free, sources)
    misread, amiss = missed & _held_since_a_change(past), _held_amiss(past, missed & past.held, sources)
    new = past.of_sounds(past.sounds_with(_free_round(past, unfit), unfit))
    known = new | np.isin(past.holders, past.holders[amiss])
    return past.round_about(misread) | past.round_about(known, _PARENT_BOX), misread | amiss | unfit & new


def _fit_events(past: Past, free: Mask, sources: _Sources) -> Mask:
    """Return those of some free reports that fit an event which is well located already."""
    rows, ample, found = np.flatnonzero(free), sources.points[sources.is_ample], np.zeros_like(free)
    report, source = pairs(past.points[rows], ample, WHOLE_BOX)
    found[rows[report[_fit(past, rows[report], ample[source])]]] = True
    return found


def _held_amiss(past: Past, held: Mask, sources: _Sources) -> Mask:
    """Return those of some held reports whose event is in a former frame, does not fit, or may be a copy."""
    own = sources.rows[past.holders]
    found, rows = held & (own == NO_ROW), np.flatnonzero(held & (own != NO_ROW))
    fellows = np.flatnonzero(np.isin(own, own[rows]))
    is_off = ~_fit(past, fellows, sources.points[own[fellows]])
    is_strained = np.bincount(own[fellows], is_off - _MOST_OFF_SHARE) >= 0
    found[fellows[is_off & held[fellows] & is_strained[own[fellows]]]] = True
    report, other = pairs(sources.points[own[rows]], sources.points, _COPY_BOX)
    rows, other = (each[own[rows[report]] != other] for each in (rows[report], other))
    # Few reports give a rough place, which those of its other half need not fit.
    found[rows[_fit(past, rows, sources.points[other]) | ~sources.is_ample[own[rows]]]] = True
    return np.asarray(found)


def _fit(past: Past, rows: Ints, points: Floats) -> Mask:
    """Return whether each of some reports is on time for a sound at its own point, and comes from there."""
    calibration, paths = past.epoch.calibration, points - past.points[rows]
    speeds_mps = calibration.regions["speed_mps"][calibration.placements["region"]][past.placements[rows]]
    half_ranges = np.hypot(paths[:, 0], paths[:, 1])
    fits: Mask = np.abs(paths[:, 2] + half_ranges * past.half_range_m / speeds_mps) < _FIT_S
    toward = past.toward(rows[fits])[:, :2]
    fits[fits] = np.vecdot(toward, paths[fits, :2]) >= _FIT_COSINE * half_ranges[fits] * np.hypot(*toward.T)
    return fits


def _held_since_a_change(past: Past) -> Mask:
    """Return the reports that an event holds, although their array had just stepped, moved or turned."""
    changes, reports = past.epoch.calibration.changes, past.reports
    lately = changes["time_s"] > past.window.since_s - UNNOTICED_S
    changes = changes[lately & (changes["first_id"] != NO_ROW) & (changes["what"] != Reason.REBOOTED)]
    first_ids = np.full(len(past.epoch.calibration.arrays), np.inf)
    np.minimum.at(first_ids, changes["array"], changes["first_id"])
    changed: Mask = reports["id"] >= first_ids[reports["array"]]
    return changed & past.held if changed.any() else changed


def _free_round(past: Past, wanted: Mask) -> Mask:
    """Return the free reports that may bear on wanted ones. Round a backlog, that is all the near ones."""
    sources = past.points[wanted] + past.toward(wanted) * (_SOURCE_HALF_RANGES, _SOURCE_HALF_RANGES, 0.0)
    own, rows, chosen = np.flatnonzero(wanted), np.flatnonzero(~past.held), wanted.copy()
    source, other = pairs(sources, past.points[rows], _SOURCE_BOX)
    other = rows[other]
    in_backlog = np.bincount(source, wanted[other] - FEW_SHARE, len(own))[source] >= 0
    chosen[other[in_backlog]] = True
    is_open = ~chosen[other]
    ones, others, paired = own[source[is_open]], other[is_open], wanted.copy()
    paired[others] = True
    places = np.cumsum(paired) - 1
    chosen[others[could_share_sound(_arrivals(past, paired), places[ones], places[others])]] = True
    return chosen


def _arrivals(past: Past, chosen: Mask) -> Arrivals:
    calibration, reports = past.epoch.calibration, past.reports.compress(chosen)
    level, placements = past.toward(chosen)[:, :2], past.placements[chosen]
    length = np.hypot(*level.T)
    aimed = (reports["reliability"] > 0) & (length > _LEAST_LEVEL_COSINE)
    aimed &= calibration.placements["heading_sigma_rad"][placements] < _SURE_HEADING_RAD
    return Arrivals(
        past.epoch.ground_m[placements],
        past.points[chosen, 2],
        reading_error_s(reports, calibration.clocks, past.clocks[chosen]),
        level / np.where(aimed, length, np.nan)[:, None],
    )


def _sources(past: Past) -> _Sources:
    regions = {frame.name: row for row, frame in enumerate(past.epoch.region_frames)}
    rows = [
        (line.x, line.y, line.time, regions[line.frame], index, len(event.report_ids))
        for index, event in enumerate(past.located)
        if (line := event.location).frame in regions
    ]
    table = np.fromiter(chain.from_iterable(rows), np.float64).reshape(-1, 6)
    own_regions, events, counts = table[:, 3:].astype(np.int64).T
    xy_m = past.epoch.on_plane(table[:, :2], own_regions)
    places = np.full(len(past.located) + 1, NO_ROW)
    places[events] = np.arange(len(events))
    points = np.column_stack([xy_m / past.half_range_m, table[:, 2]])
    return _Sources(points, counts >= _AMPLE_REPORTS, places)
