"""A world folder read back as tables. Any generator's folder will do, if it keeps to the format.

Times are true Unix seconds, which is also the service's clock. `array` and `kind` columns index the roster.
"""

import csv
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.errors import InputError
from soundfix.model.report import REPORT, Report, Roster, tabulate
from soundfix.model.tie import Tie
from soundfix.simulator import lines
from soundfix.simulator.fleet import CHANGE, PLACEMENT, row_in_force
from soundfix.simulator.laws import DIRECT, PATHS, SORTS

NO_EVENT = NO_PLACEMENT = -1
ORIGIN = np.dtype(
    [
        ("event", "i8"),  # a row of World.events, or NO_EVENT
        ("placement", "i8"),  # a row of World.placements, or NO_PLACEMENT for a stranger
        ("path", "i8"),  # index into laws.PATHS
        ("time_s", "f8"),  # the reported onset on the true clock
        ("sigma_time_s", "f8"),  # this and the next two are NaN unless the path is direct
        ("sigma_azimuth_rad", "f8"),
        ("sigma_elevation_rad", "f8"),
    ]
)
EVENT = np.dtype(
    [
        ("time_s", "f8"),
        ("position_m", "f8", 3),
        ("kind", "i8"),
        ("speed_mps", "f8"),
        ("wind_mps", "f8", 2),
        ("sort", "U7"),  # one of laws.SORTS
        ("own", "?"),  # one of the sounds that its scenario is about
        ("optional", "?"),  # need not be located
        ("until_s", "f8"),  # equals `time_s` unless the source lasts
    ]
)

_LINES_PER_READ = 100_000
_Line = TypeVar("_Line")


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class World:
    header: lines.Header
    roster: Roster
    reports: Table  # model REPORT rows in order of receipt, without repeats
    origins: Table  # ORIGIN, row for row with `reports`
    events: Table  # EVENT
    tracks: dict[int, Floats]  # by row of `events`: (n, 4) time of emission, x, y and z
    placements: Table  # fleet.PLACEMENT, in order of array, then time
    changes: Table  # fleet.CHANGE
    ties: list[Tie]
    has_received: bool  # if not, `received_s` is the newest true onset so far

    @property
    def direct(self) -> Mask:
        """Which reports came straight from a sound."""
        direct: Mask = self.origins["path"] == DIRECT
        return direct

    @property
    def bangs(self) -> Mask:
        """Which events are one sound, from one point near the ground."""
        return np.isin(self.events["sort"], ("bang", "rifle"))

    @property
    def namesakes(self) -> Ints:
        """The names that two devices bear at once."""
        return np.unique(self.placements["array"][_overlapping(self.placements)])

    def first_direct(self) -> Ints:
        """The rows of each array's first direct report of each event, in order of receipt."""
        rows = np.flatnonzero(self.direct)
        pair = self.origins["event"][rows] * len(self.roster.arrays) + self.reports["array"][rows]
        return np.sort(rows[np.unique(pair, return_index=True)[1]])

    def num_direct(self) -> Ints:
        """For each event, how many arrays reported it directly."""
        return np.bincount(self.origins["event"][self.first_direct()], minlength=len(self.events))

    def during(self, time_s: Floats, *what: str) -> Mask:
        """Whether each time is in a spell of one of these kinds."""
        within = np.zeros(len(time_s), bool)
        for spell in self.header.spells:
            within |= (spell.what in what) & (time_s >= spell.since) & (time_s <= spell.until)
        return within

    def made_in(self, *what: str) -> Mask:
        """Which events were made in such a spell, and where it could be heard."""
        made: Mask = self.events["own"] & self.during(self.events["time_s"], *what)
        return made

    def cut_off(self, array: Ints, time_s: Floats) -> Mask:
        """Whether each array's radio was down at that time. The arguments are broadcast together."""
        outages = self.changes[self.changes["change"] == "outage"]
        array, time_s = np.broadcast_arrays(array, time_s)
        # Each outage's start and end sort side by side, so a time within one has an odd number before it.
        edges = np.sort(
            np.concatenate([outages["array"] + 1j * outages[end] for end in ("time_s", "until_s")])
        )
        down: Mask = np.searchsorted(edges, array + 1j * time_s, side="right") % 2 == 1
        return down


def read_batches(path: Path, line: type[_Line]) -> Iterator[list[_Line]]:
    """A JSON Lines file, decoded a batch at a time."""
    decoder = msgspec.json.Decoder(line)
    with path.open("rb") as file:
        while batch := b"".join(islice(file, _LINES_PER_READ)):
            try:
                yield decoder.decode_lines(batch)
            except msgspec.DecodeError as error:
                raise InputError(f"{path}: {error}") from error


def read_lines(path: Path, line: type[_Line], *, optional: bool = False) -> list[_Line]:
    if optional and not path.exists():
        return []
    return [row for batch in read_batches(path, line) for row in batch]


def load_world(folder: Path | str) -> World:
    truth = Path(folder) / "truth"
    (header,) = read_lines(truth / "world.json", lines.Header)
    if header.format != lines.FORMAT:
        raise InputError(f"{folder} is a world of format {header.format}; this version reads {lines.FORMAT}")
    roster = Roster()
    batches = read_batches(truth.parent / "reports.jsonl", Report)
    tables = [np.zeros(0, REPORT)]
    for batch in batches:
        tables.append(tabulate(batch, roster))
        for array, report in zip(tables[-1]["array"].tolist(), batch, strict=True):
            if report.gateway is not None:
                roster.gateways.setdefault(array, str(report.gateway))
    reports = np.concatenate(tables)
    del tables
    events, tracks, event_rows = _read_events(truth, roster)
    origins = _read_origins(truth, event_rows)
    if len(origins) != len(reports):
        raise InputError(f"{folder} has {len(reports)} reports, but {len(origins)} origins")
    has_received = not np.isnan(reports["received_s"]).any()
    if not has_received:
        reports["received_s"] = np.maximum.accumulate(origins["time_s"])
    placements = _read_placements(truth, roster)
    origins["placement"] = _senders(placements, reports["array"].astype(np.int64), origins, events)
    kept = _first_deliveries(reports)
    reports = reports.take(kept)
    reports["id"] = np.arange(len(reports))
    return World(
        header=header,
        roster=roster,
        reports=reports,
        origins=origins.take(kept),
        events=events,
        tracks=tracks,
        placements=placements,
        changes=_read_changes(truth, roster),
        ties=_read_ties(truth.parent),
        has_received=has_received,
    )


def _overlapping(placements: Table) -> Ints:
    """The rows that begin while the row before, of the same name, still stands."""
    same = np.diff(placements["array"]) == 0
    return np.flatnonzero(same & (placements["from_s"][1:] < placements["until_s"][:-1])) + 1


def _senders(placements: Table, array: Ints, origins: Table, events: Table) -> Ints:
    """The placement behind each report. Of two namesakes, it is taken to be the nearer to the sound."""
    row = np.where(
        np.isin(array, placements["array"]), row_in_force(placements, array, origins["time_s"]), NO_PLACEMENT
    )
    shared = np.flatnonzero(np.isin(row, _overlapping(placements)) & (origins["event"] != NO_EVENT))
    source_m = events["position_m"][origins["event"][shared]]
    range_m = np.linalg.norm(placements["position_m"][[row[shared], row[shared] - 1]] - source_m, axis=2)
    row[shared] -= range_m.argmin(axis=0)
    return row


def _first_deliveries(reports: Table) -> Ints:
    keys = [reports[name] for name in ("seq", "boot", "array_time_s", "array")]
    order = np.lexsort(keys)
    first = np.ones(len(reports), bool)
    first[1:] = np.any([np.diff(key[order]) != 0 for key in keys], axis=0)
    return np.sort(order[first])


def _read_events(truth: Path, roster: Roster) -> tuple[Table, dict[int, Floats], dict[int | None, int]]:
    rows = read_lines(truth / "events.jsonl", lines.EventLine)
    if unknown := {e.sort for e in rows}.difference(SORTS):
        raise InputError(f"{truth / 'events.jsonl'}: {min(unknown)!r} is not one of {', '.join(SORTS)}")
    events = [
        (
            *(e.time, (e.x, e.y, e.z), roster.add_kind(e.kind), e.speed_mps, e.wind_mps),
            *(e.sort, e.own, e.optional, e.until or e.time),
        )
        for e in rows
    ]
    tracks = {row: np.array(e.track) for row, e in enumerate(rows) if e.track}
    return np.array(events, EVENT), tracks, {None: NO_EVENT} | {e.event: row for row, e in enumerate(rows)}


def _read_origins(truth: Path, event_rows: dict[int | None, int]) -> Table:
    tables = [np.zeros(0, ORIGIN)]
    for batch in read_batches(truth / "origins.jsonl", lines.OriginLine):
        table = np.zeros(len(batch), ORIGIN)
        table["event"] = [event_rows[line.event] for line in batch]
        table["path"] = [PATHS.index(line.path) for line in batch]
        table["time_s"] = [line.time for line in batch]
        table["sigma_time_s"] = [line.sigma_time_s for line in batch]
        table["sigma_azimuth_rad"] = [line.sigma_azimuth_rad for line in batch]
        table["sigma_elevation_rad"] = [line.sigma_elevation_rad for line in batch]
        tables.append(table)
    return np.concatenate(tables)


def _read_placements(truth: Path, roster: Roster) -> Table:
    rows = [
        (roster.arrays.add(p.array), p.since, p.until or np.inf, (p.x, p.y, p.z), p.orientation)
        for p in read_lines(truth / "arrays.jsonl", lines.PlacementLine)
    ]
    return np.array(sorted(rows), PLACEMENT)


def _read_changes(truth: Path, roster: Roster) -> Table:
    rows = read_lines(truth / "changes.jsonl", lines.ChangeLine, optional=True)
    return np.array([(roster.arrays.add(c.array), c.change, c.time, c.until or np.inf) for c in rows], CHANGE)


def _read_ties(folder: Path) -> list[Tie]:
    with (folder / "ties.csv").open(newline="") as file:
        rows = [{name: cell or None for name, cell in row.items()} for row in csv.DictReader(file)]
    return msgspec.convert(rows, list[Tie], strict=False)
