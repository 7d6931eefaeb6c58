"""A result's locations as tables, each tied to the reports that it cites and the true event behind them."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.errors import InputError
from soundfix.model.location import Ellipse, Location
from soundfix.model.report import Names
from soundfix.simulator.world import NO_EVENT, World, read_batches

STATUSES = ("located", "delayed", "retracted")
LOCATED, DELAYED, RETRACTED = range(len(STATUSES))
UNKNOWN = -1

LINE = np.dtype(
    [
        ("event", "i8"),  # the service's event ids, numbered from 0
        ("incident", "i8"),  # numbered likewise; an event that names none is its own
        ("cursor", "i8"),  # numbered likewise
        ("revision", "i8"),
        ("epoch", "i8"),
        ("solved_epoch", "f8"),  # floats are NaN when absent
        ("status", "i8"),
        ("delayed", "?"),
        ("kind", "i8"),
        ("frame", "i8"),
        ("time_s", "f8"),
        ("time_bounds_s", "f8", 2),
        ("published_s", "f8"),
        ("seen_s", "f8"),  # when a client had it; in a replay, when it was published
        ("position_m", "f8", 3),
        ("lon_lat", "f8", 2),
        ("ellipse", "f8", 3),  # semi-major m, semi-minor m, azimuth in degrees
    ]
)
_CITATION = np.dtype([("line", "i8"), ("array", "i8"), ("boot", "i8"), ("seq", "i8")])
_NO_ELLIPSE = Ellipse(np.nan, np.nan, np.nan)


class SeenLocation(Location, frozen=True, kw_only=True):
    """A feed line, to which a live client adds the time at which it arrived."""

    seen: float | None = None


@dataclass(frozen=True, slots=True, kw_only=True)
class Feed:
    lines: Table  # LINE, in feed order
    frames: Names
    citing_line: Ints  # one entry for each report that a live line cites, in order of line
    cited_report: Ints  # a row of the world's reports, or UNKNOWN
    true_event: Ints  # by line: the event that gave more than half of its reports, or NO_EVENT
    heard_s: Floats  # by line: the mean true onset of its reports; NaN without any
    next_line: Ints  # by line: its event's next, or len(lines)
    counted: Mask | np.bool_ = np.True_  # by line: false where another tile answers for it

    @property
    def located(self) -> Mask:
        located: Mask = (self.lines["status"] == LOCATED) & self.counted
        return located

    @property
    def first(self) -> Mask:
        """Each event's first located line."""
        located = np.flatnonzero(self.located)
        first = np.zeros(len(self.lines), bool)
        first[located[np.unique(self.lines["event"][located], return_index=True)[1]]] = True
        return first

    @property
    def final(self) -> Mask:
        """The located lines that nothing revised or retracted."""
        final: Mask = self.located & (self.next_line == len(self.lines))
        return final


def load_feed(path: Path, world: World) -> Feed:
    events, incidents, cursors, frames = Names(), Names(), Names(), Names()
    rows, cited = [np.zeros(0, LINE)], [np.zeros(0, _CITATION)]
    for batch in read_batches(path, SeenLocation):
        if any(line.heard_by and line.reports is None for line in batch):
            raise InputError(
                f"the lines in {path} do not name their reports, so they cannot be scored: "
                "record them with an admin's token"
            )
        cited.append(_citations(batch, sum(map(len, rows)), world))
        rows.append(np.array([_row(line, world, events, incidents, cursors, frames) for line in batch], LINE))
    lines, citations = np.concatenate(rows), np.concatenate(cited)
    near_s = np.where(np.isnan(lines["time_s"]), lines["published_s"], lines["time_s"])
    report = _find_reports(world, citations, near_s[citations["line"]])
    event = np.append(world.origins["event"], NO_EVENT)[report]
    by_event = np.argsort(lines["event"], kind="stable")
    same = np.diff(lines["event"][by_event]) == 0
    next_line = np.full(len(lines), len(lines))
    next_line[by_event[:-1][same]] = by_event[1:][same]
    known = report != UNKNOWN
    citing, onset_s = citations["line"][known], world.origins["time_s"][report[known]]
    with np.errstate(invalid="ignore"):
        heard_s = np.bincount(citing, onset_s, len(lines)) / np.bincount(citing, minlength=len(lines))
    return Feed(
        heard_s=heard_s,
        lines=lines,
        frames=frames,
        citing_line=citations["line"],
        cited_report=report,
        true_event=_majority(citations["line"], event, len(lines)),
        next_line=next_line,
    )


def ellipse_row(ellipse: Ellipse | None) -> tuple[float, float, float]:
    ellipse = ellipse or _NO_ELLIPSE
    return ellipse.semi_major_m, ellipse.semi_minor_m, ellipse.azimuth_deg


def _row(
    line: SeenLocation, world: World, events: Names, incidents: Names, cursors: Names, frames: Names
) -> tuple[object, ...]:
    return (
        events.add(line.event),
        incidents.add(line.incident or line.event),
        cursors.add(line.cursor),
        line.revision,
        line.epoch,
        line.solved_epoch,
        STATUSES.index(line.status),
        bool(line.delayed),
        world.roster.add_kind(line.kind or "other"),
        frames.add(line.frame or ""),
        line.time,
        (line.time_earliest, line.time_latest),
        line.published,
        line.seen or line.published,
        (line.x, line.y, line.z),
        (line.lon, line.lat),
        ellipse_row(line.ellipse),
    )


def _citations(batch: list[SeenLocation], first_line: int, world: World) -> Table:
    arrays = world.roster.arrays.index
    cited = [
        (number, arrays.get(array, UNKNOWN), boot, seq)
        for number, line in enumerate(batch, first_line)
        if line.status != "retracted"
        for array, boot, seq in line.reports or ()
    ]
    return np.array(cited, _CITATION)


def _find_reports(world: World, citations: Table, near_s: Floats) -> Ints:
    """The report with these counters; where they have wrapped, the one nearest in time."""
    count = len(world.reports)
    key = np.zeros(count + len(citations), np.int64)
    for name in ("array", "boot", "seq"):
        values, rank = np.unique(np.concatenate([world.reports[name], citations[name]]), return_inverse=True)
        key = key * len(values) + rank
    known_key, cited_key = np.split(np.unique(key, return_inverse=True)[1], [count])
    time_s = np.ascontiguousarray(world.origins["time_s"])
    known, cited = np.split(
        np.concatenate([known_key, cited_key]) * (count + 1)
        + np.sort(time_s).searchsorted(np.concatenate([time_s, near_s])),
        [count],
    )
    # Looking up in rising order keeps a search of millions in the cache.
    order, asked, after = np.argsort(known), np.argsort(cited), np.zeros(len(cited), np.int64)
    after[asked] = np.searchsorted(known[order], cited[asked])
    candidates = order[np.clip([after - 1, after], 0, count - 1)]
    gap_s = np.where(known_key[candidates] == cited_key, np.abs(time_s[candidates] - near_s), np.inf)
    return np.where(np.isinf(gap_s).all(axis=0), UNKNOWN, np.choose(gap_s.argmin(axis=0), candidates))


def _majority(line: Ints, event: Ints, num_lines: int) -> Ints:
    """A value that fills more than half of a sorted list is also its middle one."""
    counts = np.bincount(line, minlength=num_lines)
    ordered = np.append(event[np.lexsort((event, line))], NO_EVENT)
    middle = ordered[np.cumsum(counts) - counts + counts // 2]
    votes = np.bincount(line[event == middle[line]], minlength=num_lines)
    return np.where(2 * votes > counts, middle, NO_EVENT)
