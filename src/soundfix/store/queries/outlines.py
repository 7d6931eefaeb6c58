"""Incidents in outline, worked out from the index alone, so that millions can be counted.

An outline has an incident's kind and first time exactly, and bounds on its position and on the size of its
ellipse. The bounds hold because `summarise` places an incident at a mean of its events, and gives it one of
their ellipses, widened by their spread. Where bounds are not enough, the caller reads the incident itself.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.model import earth
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import Frame
from soundfix.model.ids import number_of
from soundfix.model.location import SIGMAS_95
from soundfix.site.epochs.restating import Passage, Points, Similarity
from soundfix.site.feed.incidents import ALERT_KINDS, Incident
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.atlas import Atlas, atlas_of
from soundfix.store.queries.events import lines_at
from soundfix.store.queries.search import find_members
from soundfix.store.queries.succession import heirs_among
from soundfix.store.queries.types import Query
from soundfix.store.segments.directory import runs_of
from soundfix.store.segments.lines import code_of

OUTLINE = np.dtype(
    [
        ("incident", "i8"),
        ("first_time_s", "f8"),
        ("kind", "u4"),  # This and the next are keys of `Outlines.names`.
        ("frame", "u4"),
        # Each of the rest has the least and the most that it can be, or NaN if the incident lacks it.
        *((name, "f8", 2) for name in ("x", "y", "lat", "lon", "semi_major_m")),
    ]
)

_ROUNDING_M = 1.5  # The index rounds a position, in metres or in degrees, and an axis by less.
_NEIGHBOURS = 24  # Restating goes by 8 arrays round one that heard the sound, and these include them.
_MOST_LOCAL_SCALE = (
    1.5  # Ground that has stretched more than this has moved too far for an outline to decide.
)
_EXACT_A_DISTRICT = 32  # Reading so many incidents costs what a district adds to a survey of the whole site.
_LEVER = 3.0  # A sound outside those arrays moves by less than so many times as far as any of them.


class Outlines(NamedTuple):
    """One page of incidents."""

    rows: Table
    names: dict[int, str | None]
    others: list[int]
    """The incidents that have no outline, or may have a mark."""
    next: str | None = None


def exact_outlines(incidents: Sequence[Incident]) -> Outlines:
    """Return the outlines of incidents that have been read."""
    rows, names = [], dict[int, str | None]()
    for at in incidents:
        names |= {code_of(at.kind): at.kind, code_of(at.frame): at.frame}
        values = at.x, at.y, at.lat, at.lon, at.ellipse and at.ellipse.semi_major_m
        rows.append(
            (
                number_of(at.incident),
                at.first_time or 0.0,
                code_of(at.kind),
                code_of(at.frame),
                *((each, each) for each in values),
            )
        )
    return Outlines(np.array(rows, OUTLINE), names, [])


def find_outlines(archive: Archive, query: Query, marked: Sequence[str]) -> Outlines:
    """Return a large page of the incidents that `find_incidents` gives. The query must have no box."""
    members, following = find_members(archive, query)
    located = members.compress(~members["retracted"] & ~np.isnan(members["x"]))
    alerts = np.isin(located["spelling"], list(map(code_of, ALERT_KINDS)))
    # The last of each incident's events is then the one that gives it its kind, as in `summarise`.
    events = located.take(
        np.lexsort([located["cursor"], located["is_run"] | alerts, alerts, located["incident"]])
    )
    incidents, starts, counts = np.unique(events["incident"], return_index=True, return_counts=True)
    rows, names = np.zeros(len(incidents), OUTLINE), dict[int, str | None]()
    for field in ("spelling", "frame"):
        for line in lines_at(
            archive, events["cursor"][np.unique(events[field], return_index=True)[1]].tolist()
        ):
            names |= {code_of(name): name for name in (line.location.kind, line.location.frame)}
    bounds = _restated(atlas_of(archive), events, names)
    rows["incident"], rows["kind"], rows["frame"] = (
        incidents,
        events["spelling"][starts + counts - 1],
        bounds["frame"][starts],
    )
    rows["first_time_s"] = np.minimum.reduceat(events["time_us"], starts) / 1e6
    for field in ("x", "y", "lat", "lon", "semi_major_m"):
        rows[field][:, 0] = np.minimum.reduceat(bounds[field][:, 0], starts)
        rows[field][:, 1] = np.maximum.reduceat(bounds[field][:, 1], starts)
    spread_m = np.hypot(np.ptp(rows["x"], axis=1), np.ptp(rows["y"], axis=1)) / 2
    rows["semi_major_m"][:, 1] = np.hypot(rows["semi_major_m"][:, 1], SIGMAS_95 * spread_m)
    is_sure = np.logical_and.reduceat(bounds["frame"] == np.repeat(rows["frame"], counts), starts)
    is_sure &= ~np.isnan(spread_m) & ~np.isin(incidents, _with_marks(archive, marked, members))
    others = np.setdiff1d(members["incident"][~members["retracted"]], incidents[is_sure])
    return Outlines(rows.compress(is_sure), names, others.tolist(), following)


def _with_marks(archive: Archive, marked: Sequence[str], members: Table) -> list[int]:
    if not (marked and len(members)):
        return []
    times_s = members["time_us"] / 1e6
    heirs = heirs_among(archive, marked, members["incident"], times_s.min(), times_s.max())
    return list(map(number_of, set(marked).union(*heirs.values())))


def _restated(atlas: Atlas, events: Table, names: dict[int, str | None]) -> Table:
    """Return an `OUTLINE` for each event, by the epoch in force. Any new frame is added to the names."""
    events, slack_m = events.copy(), np.full(len(events), _ROUNDING_M)
    semi_major_m = events["semi_major_m"][:, None] + [-_ROUNDING_M, _ROUNDING_M]
    epochs, rows = np.unique(events["solved_epoch"], return_inverse=True)
    events["solved_epoch"] = np.array(atlas.with_like_maps(epochs.tolist()), np.int64)[rows]
    order = np.lexsort([events["frame"], events["solved_epoch"]])
    for start, stop in runs_of(events[["solved_epoch", "frame"]][order]):
        own, (epoch, code) = order[start:stop], events[["solved_epoch", "frame"]][order[start]].item()
        name = names[code] or ""
        if epoch in (0, atlas.epoch) or atlas.is_steady(name):
            continue
        if len(own) < _EXACT_A_DISTRICT * (len(atlas.surveys.maps(epoch)) - 1):
            slack_m[own] = np.nan
            continue
        if not (passage := atlas.passage(epoch, name)):
            continue
        moves = _rough_moves(passage, name, events["x"][own] + 1j * events["y"][own].astype(np.float64))
        if moves is None or atlas.is_lost(epoch):
            slack_m[own] = np.nan
            continue
        slack_m[own] += moves.slack_m
        semi_major_m[own] = np.outer(moves.scale * semi_major_m[own, 1] + moves.widening_m, [0, 1])
        if (frame := moves.frame).name != name:
            names[code_of(frame.name)], events["frame"][own] = frame.name, code_of(frame.name)
            events["x"][own], events["y"][own] = xy_m = moves.xy_m.real, moves.xy_m.imag
            degrees = frame.origin_lat_lon and earth.projection(frame.origin_lat_lon)(*xy_m, inverse=True)
            events["lon"][own], events["lat"][own] = degrees or (np.nan, np.nan)
    bounds = np.zeros(len(events), OUTLINE)
    bounds["frame"], bounds["semi_major_m"] = events["frame"], semi_major_m
    slack_deg: Floats = slack_m / earth.METRES_A_DEGREE
    slacks = {
        "x": slack_m,
        "y": slack_m,
        "lat": slack_deg,
        "lon": slack_deg / np.cos(np.radians(events["lat"])),
    }
    for field, slack in slacks.items():
        bounds[field] = events[field][:, None] + np.outer(slack, [-1, 1])
    return bounds


class _Moves(NamedTuple):
    frame: Frame
    xy_m: Points
    slack_m: Floats
    """How far from `xy_m` each restated sound can be."""
    scale: float
    widening_m: Floats
    """The most that restating can add to each semi-major axis, once that is scaled."""


def _rough_moves(passage: Passage, name: str, xy_m: Points) -> _Moves | None:
    """Move sounds by one motion for their whole frame. Return None if that frame has become several."""
    (frame, from_m, to_m), *more = passage.pairs()
    if more:
        return None
    fit = Similarity(1, 0, 0, 1) if frame.name == name else Similarity.fit(from_m, to_m)
    arrays_m, sounds_m = (np.column_stack([each.real, each.imag]) for each in (from_m, xy_m))
    _, near = KDTree(arrays_m).query(sounds_m, list(range(1, min(_NEIGHBOURS, len(from_m)) + 1)))
    slack_m, new_m = (
        _LEVER * fit.misses_m(from_m, to_m)[near].max(axis=1),
        fit.turn * (xy_m - fit.from_m) + fit.to_m,
    )
    sigma_m = passage.most_shared_m + frame.stretch_sigma * np.abs(new_m - complex(*frame.middle_m)) + slack_m
    return _Moves(frame, new_m, slack_m, _MOST_LOCAL_SCALE * abs(fit.turn), SIGMAS_95 * sigma_m)
